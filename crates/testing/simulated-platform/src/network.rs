//! Byte streams between simulated hosts, with TCP's guarantees.
//!
//! Invariants: a stream delivers a prefix of what was written, in order. A blocked link holds its
//! segments until the first retransmission after it is unblocked. A crashed process sends nothing more,
//! and its peers see a reset.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    hash::{Hash, Hasher},
    io::{self, ErrorKind},
    ops::RangeInclusive,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, Waker, ready},
    time::Duration,
};

use async_trait::async_trait;
use bytes::{Buf, Bytes};
use pagefork_platform::{Listener, Network, Stream};
use parking_lot::Mutex;
use rand::RngExt;
use rustc_hash::FxHasher;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    sync::mpsc,
    time::{self, Sleep},
};

use crate::{SeededRandom, cpu::TIMER_RESOLUTION, process::Process};

const FIRST_EPHEMERAL_PORT: u16 = 32_768;
/// On a link with a rate limit, a larger write arrives in parts.
const MAX_RATE_LIMITED_SEGMENT_BYTES: usize = 64 << 10;
/// Linux's first retransmission timeouts, which double with each attempt.
const DATA_RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
const CONNECT_RETRANSMISSION_TIMEOUT: Duration = Duration::from_secs(1);
const PACKET_BYTES: usize = 1448;
/// The packets of a larger segment cause no further timeouts, because the sender learns of their loss early.
const MAX_DELAYING_PACKET_COUNT: usize = 8;
const MAX_RETRANSMISSION_COUNT: usize = 8;

/// The faults of a host's link, in both directions.
#[derive(Clone, Copy, Default)]
pub(crate) struct LinkQuality {
    pub delay: Duration,
    pub loss_probability: f64,
}

impl LinkQuality {
    /// Returns the link's delay, and the retransmission timeouts until each packet of `segment` has passed.
    fn generate_delay(self, segment: &Segment, random: &mut SeededRandom) -> Duration {
        let mut packet_count = match segment {
            Segment::Data(bytes) => {
                bytes.len().div_ceil(PACKET_BYTES).min(MAX_DELAYING_PACKET_COUNT)
            }
            _ => 1,
        };
        let (mut delay, mut timeout) = (self.delay, segment.get_retransmission_timeout());
        for _ in 0..MAX_RETRANSMISSION_COUNT {
            packet_count =
                (0..packet_count).filter(|_| random.random_bool(self.loss_probability)).count();
            if packet_count == 0 {
                break;
            }
            (delay, timeout) = (delay + timeout, timeout * 2);
        }
        delay
    }
}

pub(crate) type SharedNetwork = Arc<Mutex<NetworkState>>;

pub(crate) struct NetworkState {
    random: SeededRandom,
    time: Duration,
    pub delay_range: RangeInclusive<Duration>,
    /// Pairs of source and destination host names.
    pub blocked_links: BTreeSet<(Arc<str>, Arc<str>)>,
    /// The hosts whose attempts to connect fail.
    pub blocked_clients: BTreeSet<Arc<str>>,
    /// A longer write from such a host stalls its stream for ever.
    pub max_sent_bytes: BTreeMap<Arc<str>, usize>,
    /// So does a longer write to such a host.
    pub max_received_bytes: BTreeMap<Arc<str>, usize>,
    pub link_qualities: BTreeMap<Arc<str>, LinkQuality>,
    /// The names that resolve to a host of another name.
    pub dns_records: BTreeMap<String, Arc<str>>,
    listeners: BTreeMap<String, (Process, mpsc::UnboundedSender<Socket>)>,
    /// A connection's client has the key `2n`, and its server `2n + 1`.
    endpoints: BTreeMap<u64, Endpoint>,
    next_endpoint_id: u64,
    endpoints_with_segments: BTreeSet<u64>,
    pub trace_hasher: FxHasher,
}

enum Segment {
    /// Opens the connection to this address.
    Connect(String),
    Accept,
    Data(Bytes),
    End,
    Reset,
}

impl Segment {
    fn get_retransmission_timeout(&self) -> Duration {
        match self {
            Self::Connect(_) | Self::Accept => CONNECT_RETRANSMISSION_TIMEOUT,
            _ => DATA_RETRANSMISSION_TIMEOUT,
        }
    }
}

struct Endpoint {
    host_name: Arc<str>,
    peer_host_name: Arc<str>,
    /// `None` until the listener has received the connection.
    process: Option<Process>,
    /// Segments on their way to this endpoint, with their arrival times.
    incoming_segments: VecDeque<(Duration, Segment)>,
    /// Added to the delay of each segment that is sent to this endpoint.
    added_delay: Duration,
    /// Limits the data that is sent to this endpoint.
    bytes_per_second: Option<u32>,
    /// When the last segment has passed that limit.
    transmission_end_time: Duration,
    received_data: VecDeque<Bytes>,
    waker: Option<Waker>,
    is_established: bool,
    is_at_end: bool,
    is_reset: bool,
}

impl Endpoint {
    fn new(host_name: &Arc<str>, peer_host_name: &Arc<str>, process: Option<Process>) -> Self {
        Self {
            host_name: host_name.clone(),
            peer_host_name: peer_host_name.clone(),
            process,
            incoming_segments: VecDeque::new(),
            added_delay: Duration::ZERO,
            bytes_per_second: None,
            transmission_end_time: Duration::ZERO,
            received_data: VecDeque::new(),
            waker: None,
            is_established: false,
            is_at_end: false,
            is_reset: false,
        }
    }

    fn receive_segment(&mut self, segment: Segment) {
        match segment {
            Segment::Connect(_) | Segment::Accept => self.is_established = true,
            Segment::Data(_) | Segment::End if self.is_reset => {}
            Segment::Data(bytes) => self.received_data.push_back(bytes),
            Segment::End => self.is_at_end = true,
            Segment::Reset => self.is_reset = true,
        }
        if let Some(waker) = self.waker.take() {
            waker.wake();
        }
    }
}

impl NetworkState {
    pub fn new(random: SeededRandom) -> Self {
        Self {
            random,
            time: Duration::ZERO,
            delay_range: Duration::ZERO..=Duration::from_millis(2),
            blocked_links: BTreeSet::new(),
            blocked_clients: BTreeSet::new(),
            max_sent_bytes: BTreeMap::new(),
            max_received_bytes: BTreeMap::new(),
            link_qualities: BTreeMap::new(),
            dns_records: BTreeMap::new(),
            listeners: BTreeMap::new(),
            endpoints: BTreeMap::new(),
            next_endpoint_id: 0,
            endpoints_with_segments: BTreeSet::new(),
            trace_hasher: FxHasher::default(),
        }
    }

    fn send_segment(&mut self, destination_id: u64, segment: Segment) {
        if let Some(endpoint) = self.endpoints.get_mut(&destination_id) {
            if let (Segment::Data(bytes), Some(_)) = (&segment, endpoint.bytes_per_second)
                && bytes.len() > MAX_RATE_LIMITED_SEGMENT_BYTES
            {
                for chunk in bytes.chunks(MAX_RATE_LIMITED_SEGMENT_BYTES) {
                    self.send_segment(destination_id, Segment::Data(bytes.slice_ref(chunk)));
                }
                return;
            }
            endpoint.transmission_end_time = endpoint.transmission_end_time.max(self.time);
            if let (Segment::Data(bytes), Some(rate)) = (&segment, endpoint.bytes_per_second) {
                endpoint.transmission_end_time += Duration::from_secs(bytes.len() as u64) / rate;
            }
            let mut arrival_time =
                endpoint.transmission_end_time + self.random.random_range(self.delay_range.clone());
            for host_name in [&endpoint.peer_host_name, &endpoint.host_name] {
                if let Some(quality) = self.link_qualities.get(host_name) {
                    arrival_time += quality.generate_delay(&segment, &mut self.random);
                }
            }
            endpoint.incoming_segments.push_back((arrival_time + endpoint.added_delay, segment));
            self.endpoints_with_segments.insert(destination_id);
        }
    }

    fn close_endpoint(&mut self, endpoint_id: u64, last_segment: Segment) {
        if self.endpoints.remove(&endpoint_id).is_some() {
            self.endpoints_with_segments.remove(&endpoint_id);
            self.send_segment(endpoint_id ^ 1, last_segment);
        }
    }

    fn find_endpoints(&self, predicate: impl Fn(&Endpoint) -> bool) -> Vec<u64> {
        self.endpoints.iter().filter(|entry| predicate(entry.1)).map(|entry| *entry.0).collect()
    }

    pub fn close_endpoints_of_crashed_processes(&mut self) {
        let has_crashed =
            |endpoint: &Endpoint| endpoint.process.as_ref().is_some_and(|owner| !owner.is_alive());
        for endpoint_id in self.find_endpoints(has_crashed) {
            self.close_endpoint(endpoint_id, Segment::Reset);
        }
    }

    /// Resets both ends of the host's connections at once, and discards the segments in transit.
    pub fn reset_connections(&mut self, host_name: &Arc<str>) {
        let is_affected = |endpoint: &Endpoint| {
            endpoint.process.is_some()
                && [&endpoint.host_name, &endpoint.peer_host_name].contains(&host_name)
        };
        for endpoint_id in self.find_endpoints(is_affected) {
            let endpoint = self.endpoints.get_mut(&endpoint_id).expect("the endpoint was found");
            endpoint.receive_segment(Segment::Reset);
        }
    }

    /// Applies to the open connections from `client_name` to `server_name`.
    pub fn set_added_delays(
        &mut self,
        (client_name, server_name): (&Arc<str>, &Arc<str>),
        request_delay: Duration,
        response_delay: Duration,
    ) {
        for (endpoint_id, endpoint) in &mut self.endpoints {
            let names = (&endpoint.host_name, &endpoint.peer_host_name);
            match endpoint_id % 2 {
                0 if names == (client_name, server_name) => endpoint.added_delay = response_delay,
                1 if names == (server_name, client_name) => endpoint.added_delay = request_delay,
                _ => {}
            }
        }
    }

    /// Applies to the open connections from `client_name` to `server_name`.
    pub fn set_response_rate(
        &mut self,
        (client_name, server_name): (&Arc<str>, &Arc<str>),
        bytes_per_second: u32,
    ) {
        for (endpoint_id, endpoint) in &mut self.endpoints {
            let names = (&endpoint.host_name, &endpoint.peer_host_name);
            if endpoint_id % 2 == 0 && names == (client_name, server_name) {
                endpoint.bytes_per_second = Some(bytes_per_second);
            }
        }
    }

    pub fn unblock_links(&mut self) {
        self.blocked_clients.clear();
        let blocked_links = std::mem::take(&mut self.blocked_links);
        for endpoint in self.endpoints.values_mut() {
            let link = (endpoint.peer_host_name.clone(), endpoint.host_name.clone());
            if let Some((arrival_time, segment)) = endpoint.incoming_segments.front_mut()
                && blocked_links.contains(&link)
            {
                let mut timeout = segment.get_retransmission_timeout();
                while *arrival_time < self.time {
                    *arrival_time += timeout;
                    timeout *= 2;
                }
            }
        }
    }

    /// Returns the arrival time of the endpoint's next segment, unless its link is blocked.
    fn get_arrival_time(&self, endpoint_id: u64) -> Option<Duration> {
        let endpoint = self.endpoints.get(&endpoint_id)?;
        let (arrival_time, segment) = endpoint.incoming_segments.front()?;
        if let Segment::Data(bytes) = segment
            && (self.max_sent_bytes.get(&endpoint.peer_host_name).into_iter())
                .chain(self.max_received_bytes.get(&endpoint.host_name))
                .any(|&limit| bytes.len() > limit)
        {
            return None;
        }
        let is_blocked = !self.blocked_links.is_empty()
            && (self.blocked_links)
                .contains(&(endpoint.peer_host_name.clone(), endpoint.host_name.clone()));
        (!is_blocked).then_some(*arrival_time)
    }

    /// Delivers the segments that arrive by `time`. Returns whether any was delivered or is in transit.
    pub fn deliver_segments(network: &SharedNetwork, time: Duration) -> bool {
        let mut state = network.lock();
        state.time = time;
        let mut is_active = false;
        let mut accepted_sockets = Vec::new();
        for endpoint_id in state.endpoints_with_segments.clone() {
            while let Some(arrival_time) = state.get_arrival_time(endpoint_id) {
                // A retransmission is too far ahead to need short steps.
                is_active |= arrival_time <= time + *state.delay_range.end();
                if arrival_time > time {
                    break;
                }
                accepted_sockets.extend(state.deliver_segment(network, endpoint_id));
            }
        }
        // A failed send drops its socket, which locks the network.
        drop(state);
        for (sender, socket) in accepted_sockets {
            let _ = sender.send(socket);
        }
        is_active
    }

    fn deliver_segment(
        &mut self,
        network: &SharedNetwork,
        endpoint_id: u64,
    ) -> Option<(mpsc::UnboundedSender<Socket>, Socket)> {
        let endpoint = self.endpoints.get_mut(&endpoint_id)?;
        let (_, segment) = endpoint.incoming_segments.pop_front()?;
        if endpoint.incoming_segments.is_empty() {
            self.endpoints_with_segments.remove(&endpoint_id);
        }
        let Segment::Connect(address) = &segment else {
            endpoint.receive_segment(segment);
            return None;
        };
        let listener = self.listeners.get(address).filter(|listener| is_listening(listener));
        let Some((process, sender)) = listener.cloned() else {
            self.close_endpoint(endpoint_id, Segment::Reset);
            return None;
        };
        endpoint.process = Some(process.clone());
        endpoint.receive_segment(segment);
        self.send_segment(endpoint_id ^ 1, Segment::Accept);
        Some((sender, Socket::new(network.clone(), process, endpoint_id)))
    }
}

fn is_listening((process, sender): &(Process, mpsc::UnboundedSender<Socket>)) -> bool {
    process.is_alive() && !sender.is_closed()
}

fn parse_address(address: &str) -> io::Result<(&str, u16)> {
    let parts = address.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse().ok()?)));
    parts.ok_or_else(|| {
        io::Error::new(ErrorKind::InvalidInput, format!("address {address} is not host:port"))
    })
}

/// The network interface of one process.
pub(crate) struct ProcessNetwork {
    pub network: SharedNetwork,
    pub process: Process,
}

#[async_trait]
impl Network for ProcessNetwork {
    async fn connect(&self, address: &str) -> io::Result<Box<dyn Stream>> {
        let (local_name, (dns_name, port)) = (&self.process.host_name, parse_address(address)?);
        let socket = {
            let mut state = self.network.lock();
            if state.blocked_clients.contains(local_name) {
                return Err(ErrorKind::HostUnreachable.into());
            }
            let remote_name = state.dns_records.get(dns_name).cloned().unwrap_or(dns_name.into());
            let endpoint_id = state.next_endpoint_id;
            state.next_endpoint_id += 2;
            let process = self.process.clone();
            state.endpoints.extend([
                (endpoint_id, Endpoint::new(local_name, &remote_name, Some(process.clone()))),
                (endpoint_id ^ 1, Endpoint::new(&remote_name, local_name, None)),
            ]);
            state.send_segment(endpoint_id ^ 1, Segment::Connect(format!("{remote_name}:{port}")));
            Socket::new(self.network.clone(), process, endpoint_id)
        };
        let poll_connection = |context: &mut Context| {
            socket.poll_endpoint(context, |endpoint| endpoint.is_established.then_some(()))
        };
        std::future::poll_fn(poll_connection).await.map_err(|_| ErrorKind::ConnectionRefused)?;
        Ok(Box::new(socket))
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        let (host_name, port) = parse_address(address)?;
        if *host_name != *self.process.host_name || !self.process.is_alive() {
            return Err(ErrorKind::AddrNotAvailable.into());
        }
        let mut state = self.network.lock();
        let address = if port == 0 { FIRST_EPHEMERAL_PORT..=u16::MAX } else { port..=port }
            .map(|port| format!("{host_name}:{port}"))
            .find(|address| !state.listeners.get(address).is_some_and(is_listening))
            .ok_or(ErrorKind::AddrInUse)?;
        let (sender, receiver) = mpsc::unbounded_channel();
        let previous_listener =
            state.listeners.insert(address.clone(), (self.process.clone(), sender));
        drop(state);
        drop(previous_listener);
        Ok(Box::new(SimulatedListener { address, receiver: receiver.into() }))
    }
}

struct SimulatedListener {
    address: String,
    receiver: tokio::sync::Mutex<mpsc::UnboundedReceiver<Socket>>,
}

#[async_trait]
impl Listener for SimulatedListener {
    async fn accept(&self) -> io::Result<Box<dyn Stream>> {
        Ok(Box::new(self.receiver.lock().await.recv().await.ok_or(ErrorKind::NotConnected)?))
    }

    fn get_address(&self) -> io::Result<String> {
        Ok(self.address.clone())
    }
}

struct Socket {
    network: SharedNetwork,
    process: Process,
    endpoint_id: u64,
    has_handshake: bool,
    /// The received segments for which the CPU has been charged.
    charged_segment_count: usize,
    /// Ends when the CPU has processed those segments.
    cpu_timer: Option<Pin<Box<Sleep>>>,
}

impl Socket {
    fn new(network: SharedNetwork, process: Process, endpoint_id: u64) -> Self {
        Self {
            network,
            process,
            endpoint_id,
            has_handshake: false,
            charged_segment_count: 0,
            cpu_timer: None,
        }
    }

    /// Waits until the host's CPU has processed the first received segment, if there is one.
    fn poll_cpu(&mut self, context: &mut Context) -> Poll<()> {
        if self.charged_segment_count == 0 {
            let state = self.network.lock();
            let endpoint = state.endpoints.get(&self.endpoint_id);
            self.charged_segment_count = endpoint.map_or(0, |it| it.received_data.len());
            let mut delay = Duration::ZERO;
            for _ in 0..self.charged_segment_count {
                let is_handshake = !std::mem::replace(&mut self.has_handshake, true);
                delay = self.process.cpu.lock().queue_segment(state.time, is_handshake);
            }
            self.cpu_timer = (delay >= TIMER_RESOLUTION).then(|| Box::pin(time::sleep(delay)));
        }
        if let Some(timer) = &mut self.cpu_timer {
            ready!(timer.as_mut().poll(context));
            self.cpu_timer = None;
        }
        Poll::Ready(())
    }

    /// Waits until `get_result` returns a value or the connection is reset.
    fn poll_endpoint<T>(
        &self,
        context: &mut Context,
        get_result: impl FnOnce(&mut Endpoint) -> Option<T>,
    ) -> Poll<io::Result<T>> {
        if let Some(endpoint) = self.network.lock().endpoints.get_mut(&self.endpoint_id) {
            if let Some(result) = get_result(endpoint) {
                return Poll::Ready(Ok(result));
            }
            if !endpoint.is_reset {
                endpoint.waker = Some(context.waker().clone());
                return Poll::Pending;
            }
        }
        Poll::Ready(Err(ErrorKind::ConnectionReset.into()))
    }

    fn send_segment(&self, segment: Segment) -> io::Result<()> {
        let state = &mut *self.network.lock();
        let is_open = state.endpoints.get(&self.endpoint_id).is_some_and(|local| !local.is_reset);
        if !is_open || !self.process.is_alive() {
            return Err(ErrorKind::BrokenPipe.into());
        }
        if let Segment::Data(bytes) = &segment {
            (state.time, self.endpoint_id, bytes).hash(&mut state.trace_hasher);
            tracing::trace!(self.endpoint_id, trace_hash = state.trace_hasher.finish(), ?bytes);
        }
        state.send_segment(self.endpoint_id ^ 1, segment);
        Ok(())
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        // The scheduler closes the sockets of a crashed process, in a deterministic order.
        if self.process.is_alive() {
            self.network.lock().close_endpoint(self.endpoint_id, Segment::End);
        }
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        ready!(self.poll_cpu(context));
        let mut is_segment_read = false;
        let result = self.poll_endpoint(context, |endpoint| {
            let Some(bytes) = endpoint.received_data.front_mut() else {
                return endpoint.is_at_end.then_some(());
            };
            let length = bytes.len().min(buffer.remaining());
            buffer.put_slice(&bytes[..length]);
            bytes.advance(length);
            is_segment_read =
                endpoint.received_data.pop_front_if(|bytes| bytes.is_empty()).is_some();
            Some(())
        });
        self.charged_segment_count -= usize::from(is_segment_read);
        result
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, _: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        if bytes.is_empty() {
            return Poll::Ready(Ok(0));
        }
        // An occasional short write lets a fault fall in the middle of a message.
        let length = {
            let random = &mut self.network.lock().random;
            if random.random_bool(0.1) { random.random_range(1..=bytes.len()) } else { bytes.len() }
        };
        let segment = Segment::Data(Bytes::copy_from_slice(&bytes[..length]));
        Poll::Ready(self.send_segment(segment).map(|()| length))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(self.send_segment(Segment::End))
    }
}
