//! Counts a host's connections and traffic, and delays its first packet to a peer after a silence.

use std::{
    collections::BTreeMap,
    io,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use async_trait::async_trait;
use pagefork_platform::{Environment, Listener, Network, Stream};
use pagefork_simulated_platform::get_current_elapsed_time;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

const SILENCE_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_FIRST_PACKET_DELAY_MILLIS: u64 = 4000;

/// Outlives the host's processes.
#[derive(Default)]
pub struct Traffic {
    pub connection_count: u64,
    /// Each carries the messages that were ready for one peer.
    pub write_count: u64,
    pub sent_bytes: u64,
    /// By address, the time from which packets pass without delay, or else that of the last one.
    link_times: BTreeMap<String, Duration>,
}

#[derive(Clone)]
pub struct MeasuredNetwork {
    pub environment: Environment,
    pub traffic: Arc<Mutex<Traffic>>,
}

struct MeasuredListener(Box<dyn Listener>, MeasuredNetwork);

struct MeasuredStream {
    stream: Box<dyn Stream>,
    traffic: Arc<Mutex<Traffic>>,
    /// `None` for an accepted connection.
    address: Option<String>,
}

impl MeasuredNetwork {
    fn wrap_stream(&self, stream: Box<dyn Stream>, address: Option<String>) -> Box<dyn Stream> {
        self.traffic.lock().connection_count += 1;
        Box::new(MeasuredStream { stream, traffic: self.traffic.clone(), address })
    }
}

#[async_trait]
impl Network for MeasuredNetwork {
    async fn connect(&self, address: &str) -> io::Result<Box<dyn Stream>> {
        let now = get_current_elapsed_time();
        let delay_millis = self.environment.random.generate_u64() % MAX_FIRST_PACKET_DELAY_MILLIS;
        let delayed_time = now + Duration::from_millis(delay_millis);
        let link_time = *(self.traffic.lock().link_times.entry(address.to_owned()))
            .and_modify(|time| {
                *time = if now > *time + SILENCE_TIMEOUT { delayed_time } else { now.max(*time) }
            })
            .or_insert(delayed_time);
        tokio::time::sleep(link_time - now).await;
        let stream = self.environment.network.connect(address).await?;
        Ok(self.wrap_stream(stream, Some(address.to_owned())))
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        Ok(Box::new(MeasuredListener(
            self.environment.network.listen(address).await?,
            self.clone(),
        )))
    }
}

#[async_trait]
impl Listener for MeasuredListener {
    async fn accept(&self) -> io::Result<Box<dyn Stream>> {
        Ok(self.1.wrap_stream(self.0.accept().await?, None))
    }

    fn get_address(&self) -> io::Result<String> {
        self.0.get_address()
    }
}

impl Drop for MeasuredStream {
    fn drop(&mut self) {
        self.traffic.lock().connection_count -= 1;
    }
}

impl AsyncRead for MeasuredStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl AsyncWrite for MeasuredStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let length = ready!(Pin::new(&mut self.stream).poll_write(context, bytes))?;
        let mut traffic = self.traffic.lock();
        // The simulated network splits some writes.
        traffic.write_count += u64::from(length == bytes.len());
        traffic.sent_bytes += length as u64;
        if let Some(time) = self.address.as_ref().and_then(|it| traffic.link_times.get_mut(it)) {
            *time = get_current_elapsed_time();
        }
        Poll::Ready(Ok(length))
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
