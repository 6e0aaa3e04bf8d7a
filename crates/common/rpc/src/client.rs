use std::{
    future::poll_fn,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use bytes::BytesMut;
use pagefork_platform::{Network, follow_load};
use pagefork_protocol::Request;
use pagefork_types::{Error, ErrorCode, Result, codec, ensure, error};
use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;
use tokio::{runtime::Handle, sync::oneshot, time};

use crate::{
    frame::{BULK_METHOD, FrameQueue, FrameReader, PING_METHOD, POLLING_METHOD, split_stream},
    handshake::{Handshake, check_handshakes},
    relayed_address::open_stream,
};

pub(crate) const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// A connection that is silent for this long after a request is pinged, and closed if it stays
/// silent for as long again.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(3);
/// An unused connection is closed after one to two times this. Its peer may have left the cluster.
const IDLE_TIMEOUT: Duration = Duration::from_secs(300);
/// Belongs to no request, so that the response to a ping is discarded.
const PING_REQUEST_ID: u64 = 0;

/// Sends requests over one lazily opened connection per address. Clones share the connections; use
/// [`Self::create_bulk_client`] for traffic that must not delay other requests.
///
/// An address is the one that the peer advertises, or a result of [`crate::format_relayed_address`].
#[derive(Clone)]
pub struct RpcClient {
    network: Arc<dyn Network>,
    connections: Arc<RwLock<FxHashMap<String, Arc<Connection>>>>,
    /// The last handshake from each address, if it did not match.
    refused_peers: Arc<Mutex<FxHashMap<String, Handshake>>>,
    /// The method of each connection's first request, if that tells the server how to serve it.
    first_method: Option<u16>,
    is_urgent: bool,
    idle_timeout: Duration,
    /// Runs the connections. `None` selects the runtime of each connection's first request.
    runtime: Option<Handle>,
}

#[derive(Default)]
struct Connection {
    frames: FrameQueue,
    requests: Mutex<PendingRequests>,
    has_received_frame: AtomicBool,
    /// When bytes last arrived that did not complete their frame.
    partial_frame_time: Mutex<Option<time::Instant>>,
}

#[derive(Default)]
struct PendingRequests {
    senders: FxHashMap<u64, oneshot::Sender<Result<BytesMut>>>,
    last_request_id: u64,
    is_closed: bool,
}

/// Removes a request from its connection when the caller stops waiting.
struct PendingRequest {
    connection: Arc<Connection>,
    request_id: u64,
    receiver: oneshot::Receiver<Result<BytesMut>>,
}

impl Drop for PendingRequest {
    fn drop(&mut self) {
        if !self.receiver.is_terminated() {
            self.connection.requests.lock().senders.remove(&self.request_id);
        }
    }
}

impl RpcClient {
    pub fn new(network: Arc<dyn Network>) -> Self {
        Self {
            network,
            connections: Arc::default(),
            refused_peers: Arc::default(),
            first_method: None,
            is_urgent: false,
            idle_timeout: IDLE_TIMEOUT,
            runtime: None,
        }
    }

    /// Returns a client of the same network that opens connections of its own.
    pub fn create_separate_client(&self) -> Self {
        Self::new(self.network.clone())
    }

    /// Like [`Self::create_separate_client`], for large messages and long requests. Its connections run on
    /// `bulk_runtime` if that is `Some`, and on the bulk runtime of each server.
    pub fn create_bulk_client(&self, bulk_runtime: Option<Handle>) -> Self {
        Self { first_method: Some(BULK_METHOD), ..self.create_client_on_runtime(bulk_runtime) }
    }

    /// Like [`Self::create_separate_client`], for requests that follow each other closely. Each one makes its server
    /// call [`pagefork_platform::extend_polling`].
    pub fn create_polling_client(&self) -> Self {
        Self { first_method: Some(POLLING_METHOD), ..self.create_separate_client() }
    }

    /// Like [`Self::create_separate_client`], and closes a connection that is unused for one to two times
    /// `idle_timeout`.
    pub fn create_client_with_idle_timeout(&self, idle_timeout: Duration) -> Self {
        Self { idle_timeout, ..self.create_separate_client() }
    }

    /// Like [`Self::create_separate_client`], with connections that run on `runtime` if it is `Some`.
    pub fn create_client_on_runtime(&self, runtime: Option<Handle>) -> Self {
        Self { runtime, ..self.create_separate_client() }
    }

    /// Returns a client of the same connections for requests that are batches already. Their write does not wait
    /// for the runtime's other tasks.
    pub fn create_urgent_client(&self) -> Self {
        Self { is_urgent: true, ..self.clone() }
    }

    pub fn count_connections(&self) -> usize {
        self.connections.read().len()
    }

    /// Returns when a part of a response last arrived from `address`.
    pub fn get_partial_response_time(&self, address: &str) -> Option<time::Instant> {
        *self.connections.read().get(address)?.partial_frame_time.lock()
    }

    /// Returns the advertised address of the node that last answered at `address`, if the two differ.
    pub fn resolve_alias(&self, address: &str) -> Option<String> {
        let advertised_address = self.refused_peers.lock().get(address)?.server_address.clone();
        (advertised_address != address).then_some(advertised_address)
    }

    /// Returns whether the node that advertises `address` last answered with another cluster's bootstrap ID.
    pub fn has_foreign_peer(&self, address: &str) -> bool {
        let bootstrap_id = *self.network.subscribe_to_bootstrap_id().borrow();
        self.refused_peers.lock().get(address).is_some_and(|peer| {
            peer.server_address == address && !peer.bootstrap_id.is_compatible_with(bootstrap_id)
        })
    }

    /// Like [`Self::send_request`], and fails with `OutcomeUnknown` after `timeout`.
    pub async fn call<R: Request>(
        &self,
        address: &str,
        request: &R,
        timeout: Duration,
    ) -> Result<R::Response> {
        time::timeout(timeout, self.send_request(address, request)).await.map_err(|_| {
            error!(OutcomeUnknown, "node {address} did not respond within {timeout:?}")
        })?
    }

    /// Queues `request` before it returns, so requests to one address are dispatched in call order.
    ///
    /// Fails with `Unavailable` if the request was not sent, and with `OutcomeUnknown` if the
    /// connection was lost afterwards.
    pub fn send_request<R: Request>(
        &self,
        address: &str,
        request: &R,
    ) -> impl Future<Output = Result<R::Response>> + Send + use<R> {
        let pending_request = self.queue_request(address, request);
        async move {
            let payload = (&mut pending_request?.receiver)
                .await
                .map_err(|_| error!(OutcomeUnknown, "the connection's task was cancelled"))??;
            codec::decode::<Result<R::Response>>(&payload)
                .map_err(|error| Error::new(ErrorCode::OutcomeUnknown, error.message))?
        }
    }

    fn queue_request<R: Request>(&self, address: &str, request: &R) -> Result<PendingRequest> {
        let connection = self.get_connection(address);
        ensure!(
            !connection.frames.is_full(),
            Unavailable,
            "the send queue to node {address} is full"
        );
        let (sender, receiver) = oneshot::channel();
        let mut requests = connection.requests.lock();
        ensure!(!requests.is_closed, Unavailable, "the connection to node {address} is closed");
        requests.last_request_id += 1;
        let request_id = requests.last_request_id;
        requests.senders.insert(request_id, sender);
        drop(requests);
        let pending_request = PendingRequest { connection, request_id, receiver };
        let frames = &pending_request.connection.frames;
        if self.is_urgent {
            frames.mark_urgent();
        }
        frames.push_frame(request_id, R::METHOD, request)?;
        Ok(pending_request)
    }

    fn get_connection(&self, address: &str) -> Arc<Connection> {
        if let Some(connection) = self.connections.read().get(address) {
            return connection.clone();
        }
        let mut connections = self.connections.write();
        let connection = connections.entry(address.to_owned()).or_insert_with(|| {
            let connection = Arc::<Connection>::default();
            if let Some(method) = self.first_method {
                let result = connection.frames.push_frame(PING_REQUEST_ID, method, &());
                result.expect("an empty frame is within the limit");
            }
            let runtime = self.runtime.clone().unwrap_or_else(Handle::current);
            let task = self.clone().run_connection(address.to_owned(), connection.clone());
            runtime.spawn(follow_load(task));
            connection
        });
        connection.clone()
    }

    async fn run_connection(self, address: String, connection: Arc<Connection>) {
        let mut bootstrap_ids = self.network.subscribe_to_bootstrap_id();
        let handshake = Handshake {
            server_address: address.split_once(' ').map_or(&*address, |parts| parts.0).to_owned(),
            bootstrap_id: *bootstrap_ids.borrow_and_update(),
            accepts_upgrading_peers: false,
        };
        let connect = async {
            let mut stream = open_stream(&*self.network, &address).await?;
            let peer = handshake.exchange_with_peer(&mut stream).await?;
            if let Err(error) = check_handshakes(&handshake, &peer) {
                self.refused_peers.lock().insert(address.clone(), peer);
                return Err(error);
            }
            self.refused_peers.lock().remove(&address);
            Ok((peer, split_stream(stream)))
        };
        let error = match time::timeout(CONNECT_TIMEOUT, connect).await {
            Err(_) => {
                error!(Unavailable, "cannot connect to node {address} within {CONNECT_TIMEOUT:?}")
            }
            Ok(Err(cause)) => error!(Unavailable, "cannot connect to node {address}: {cause}"),
            Ok(Ok((peer, (reader, writer)))) => {
                let result = tokio::select! {
                    biased;
                    result = handshake.detect_unverified_peer(&peer, bootstrap_ids) => result,
                    result = connection.frames.write_frames(writer, true) => result,
                    result = connection.read_responses(reader) => result,
                    result = connection.detect_silence() => result,
                    () = self.remove_when_idle(&address, &connection) => return,
                };
                let cause = result.expect_err("the loops end only with an error");
                error!(OutcomeUnknown, "lost the connection to node {address}: {cause}")
            }
        };
        tracing::debug!(%error);
        self.connections.write().remove(&address);
        let mut requests = connection.requests.lock();
        requests.is_closed = true;
        for (_, sender) in requests.senders.drain() {
            let _ = sender.send(Err(error.clone()));
        }
    }

    async fn remove_when_idle(&self, address: &str, connection: &Arc<Connection>) {
        loop {
            let previous_request_id = connection.requests.lock().last_request_id;
            time::sleep(self.idle_timeout).await;
            let mut connections = self.connections.write();
            // Beside the map and the connection's task, each request holds a reference.
            if Arc::strong_count(connection) == 2
                && connection.requests.lock().last_request_id == previous_request_id
            {
                connections.remove(address);
                return;
            }
        }
    }
}

impl Connection {
    async fn read_responses(&self, mut reader: FrameReader) -> Result<()> {
        loop {
            let frame = poll_fn(|context| {
                let previous_byte_count = reader.count_buffered_bytes();
                let poll = pin!(reader.read_frame()).poll(context);
                if poll.is_pending() && reader.count_buffered_bytes() > previous_byte_count {
                    *self.partial_frame_time.lock() = Some(time::Instant::now());
                }
                poll
            })
            .await?;
            self.has_received_frame.store(true, Ordering::Relaxed);
            let sender = self.requests.lock().senders.remove(&frame.request_id);
            if let Some(sender) = sender {
                let _ = sender.send(Ok(frame.payload));
            }
        }
    }

    /// Fails when the peer stops responding, which TCP alone reports only after minutes.
    async fn detect_silence(&self) -> Result<()> {
        let (mut previous_request_id, mut is_ping_pending) = (0, false);
        loop {
            time::sleep(SILENCE_TIMEOUT).await;
            let is_silent = !self.has_received_frame.swap(false, Ordering::Relaxed);
            ensure!(
                !(is_silent && is_ping_pending),
                Unavailable,
                "no response to a ping within {SILENCE_TIMEOUT:?}"
            );
            let requests = self.requests.lock();
            is_ping_pending = is_silent
                && (requests.last_request_id > previous_request_id || !requests.senders.is_empty());
            previous_request_id = requests.last_request_id;
            drop(requests);
            if is_ping_pending {
                self.frames.push_frame(PING_REQUEST_ID, PING_METHOD, &())?;
            }
        }
    }
}
