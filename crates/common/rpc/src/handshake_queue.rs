//! Bounds the handshakes that a server performs at once.
//!
//! A server that starts every handshake in a burst finishes each after its client has given up, and delays its open
//! connections meanwhile. This queue starts a few at a time, the newest first, and closes the others unread.

use std::{
    collections::VecDeque,
    io,
    pin::Pin,
    task::{Context, Poll, ready},
    time::Duration,
};

use async_trait::async_trait;
use futures_util::{StreamExt, stream::FuturesUnordered};
use pagefork_platform::{Listener, Stream};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    sync::{Mutex, oneshot},
    task,
    time::{self, Instant, Timeout},
};

use crate::client::CONNECT_TIMEOUT;

const MAX_CONCURRENT_HANDSHAKES: usize = 8;
/// A handshake counts for at most this long, so that slow and silent clients cannot block the others.
const MAX_COUNTED_DURATION: Duration = Duration::from_millis(20);
/// The client of an older connection would give up before its handshake ends.
const MAX_WAIT_DURATION: Duration = CONNECT_TIMEOUT.saturating_sub(Duration::from_millis(500));
const MAX_WAITING_STREAMS: usize = 4096;

/// Wraps a listener whose streams perform their handshakes on first use.
pub struct HandshakeQueue {
    listener: Box<dyn Listener>,
    state: Mutex<QueueState>,
}

#[derive(Default)]
struct QueueState {
    /// With their arrival times, the newest last.
    waiting_streams: VecDeque<(Instant, Box<dyn Stream>)>,
    handshakes: FuturesUnordered<Timeout<oneshot::Receiver<()>>>,
}

impl HandshakeQueue {
    pub fn new(listener: Box<dyn Listener>) -> Self {
        Self { listener, state: Mutex::default() }
    }
}

#[async_trait]
impl Listener for HandshakeQueue {
    async fn accept(&self) -> io::Result<Box<dyn Stream>> {
        let QueueState { waiting_streams, handshakes } = &mut *self.state.lock().await;
        loop {
            while waiting_streams
                .pop_front_if(|(time, _)| time.elapsed() > MAX_WAIT_DURATION)
                .is_some()
            {}
            let can_start =
                handshakes.len() < MAX_CONCURRENT_HANDSHAKES && !waiting_streams.is_empty();
            // The kernel's backlog is emptied first, because it yields the oldest connection first. `consume_budget`
            // is pending when `accept` is only because this task has used up its budget.
            tokio::select! {
                biased;
                Some(_) = handshakes.next() => continue,
                result = self.listener.accept() => match result {
                    Ok(stream) => {
                        if waiting_streams.len() == MAX_WAITING_STREAMS {
                            waiting_streams.pop_front();
                        }
                        waiting_streams.push_back((Instant::now(), stream));
                        continue;
                    }
                    // Without free file descriptors, the waiting streams must still be served.
                    Err(_) if can_start => {}
                    Err(error) => return Err(error),
                },
                () = task::coop::consume_budget(), if can_start => {}
            }
            let (_, stream) =
                waiting_streams.pop_back().expect("can_start requires a waiting stream");
            let (sender, receiver) = oneshot::channel();
            handshakes.push(time::timeout(MAX_COUNTED_DURATION, receiver));
            return Ok(Box::new(CountedStream { stream, handshake_guard: Some(sender) }));
        }
    }

    fn get_address(&self) -> io::Result<String> {
        self.listener.get_address()
    }
}

struct CountedStream {
    stream: Box<dyn Stream>,
    /// Dropped by the first completed read, which follows the handshake.
    handshake_guard: Option<oneshot::Sender<()>>,
}

impl AsyncRead for CountedStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let result = ready!(Pin::new(&mut self.stream).poll_read(context, buffer));
        self.handshake_guard = None;
        Poll::Ready(result)
    }
}

impl AsyncWrite for CountedStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, buffer)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
