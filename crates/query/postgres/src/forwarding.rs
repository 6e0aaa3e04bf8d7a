//! Carries a session to the query node that owns its branch, over the RPC connection between them.
//!
//! Each direction has at most one chunk in flight, which gives it backpressure. The owner ends a
//! session whose RPC connection closes or that is no longer renewed, so a dead forwarding node holds no
//! locks for long. If the link becomes silent, the session continues on another route.
//!
//! Invariant: each chunk names its offset in its stream, so a resent request neither repeats nor skips a byte.

use std::{
    convert::Infallible,
    future,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use pagefork_membership::Cluster;
use pagefork_platform::Stream;
use pagefork_protocol::{Request, cluster::Ping, define_request};
use pagefork_rpc::{Router, format_relayed_address};
use pagefork_store_client::NodeLease;
use pagefork_types::{Error, PartitionId, Result, ensure, error};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::{
    io::{self, AsyncWriteExt, DuplexStream, ReadHalf, WriteHalf},
    sync::{Mutex as AsyncMutex, Notify, watch},
    time,
};
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use crate::{
    Service,
    protocol_state::ProtocolState,
    relay::{PROBE_INTERVAL, RelayBuffer},
    session::{SessionRequest, serve_session},
};

/// If the owner does not accept a session within this time, the login tries another route.
const OPEN_TIMEOUT: Duration = Duration::from_secs(2);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(2);
const RENEWAL_TIMEOUT: Duration = Duration::from_secs(8);
/// A renewal that is unanswered for this long starts a search for another route.
const REROUTE_TIMEOUT: Duration = Duration::from_secs(1);
const CHUNK_BYTES: usize = 128 * 1024;

/// Random.
type SessionId = u64;
/// The number of earlier bytes in one direction of a session.
type StreamOffset = u64;
/// Counts the changes of a session's route.
type RouteNumber = u64;

/// Is answered at once. The instance may start afterwards.
#[derive(Serialize, Deserialize)]
pub struct OpenSession(SessionId, SessionRequest);
define_request!(420, OpenSession => ());

/// No bytes mean that the client has closed its connection.
#[derive(Serialize, Deserialize)]
pub struct SendRequestBytes(SessionId, StreamOffset, Bytes);
define_request!(421, SendRequestBytes => ());

/// Waits for bytes. None mean that the session has ended.
#[derive(Serialize, Deserialize)]
pub struct ReceiveResponseBytes(SessionId, StreamOffset);
define_request!(422, ReceiveResponseBytes => Bytes);

#[derive(Serialize, Deserialize)]
pub struct RenewSession(SessionId);
define_request!(423, RenewSession => ());

/// Is answered when the session has ended, so that the owner notices the end of the RPC connection.
#[derive(Serialize, Deserialize)]
pub struct WatchSession(SessionId, RouteNumber);
define_request!(426, WatchSession => ());

/// The sessions that other nodes forward to this one.
#[derive(Default)]
pub struct ForwardedSessions(Mutex<FxHashMap<SessionId, Arc<ForwardedSession>>>, TaskTracker);

/// The client's end of an in-memory connection.
struct ForwardedSession {
    reader: AsyncMutex<ResponseReader>,
    writer: AsyncMutex<RequestWriter>,
    route_number: AtomicU64,
    renewal: Notify,
    disconnect: Notify,
    removal: CancellationToken,
}

struct RequestWriter {
    stream: WriteHalf<DuplexStream>,
    offset: StreamOffset,
}

impl RequestWriter {
    /// Writes the part of `bytes` that no earlier call has written. It is cancel-safe.
    async fn write_chunk(&mut self, offset: StreamOffset, bytes: &[u8]) -> Result<()> {
        ensure!(
            offset <= self.offset,
            InvalidArgument,
            "offset={offset}, expected at most {}",
            self.offset
        );
        while let Some(remainder @ [_, ..]) = bytes.get((self.offset - offset) as usize..) {
            // A session that has ended may have left an error for the client.
            self.offset += self.stream.write(remainder).await.unwrap_or(remainder.len()) as u64;
        }
        Ok(())
    }
}

struct ResponseReader {
    stream: ReadHalf<DuplexStream>,
    buffer: RelayBuffer,
    last_offset: StreamOffset,
    last_chunk: Bytes,
}

impl ResponseReader {
    /// `offset` is the start or the end of the last chunk. It is cancel-safe.
    async fn read_chunk(&mut self, offset: StreamOffset) -> Result<Bytes> {
        if offset == self.last_offset + self.last_chunk.len() as u64 {
            (self.last_offset, self.last_chunk) = (offset, Bytes::new());
            self.last_chunk = Bytes::copy_from_slice(
                self.buffer.read_bytes(&mut self.stream).await.unwrap_or_default(),
            );
        }
        ensure!(
            offset == self.last_offset,
            InvalidArgument,
            "offset={offset}, expected {}",
            self.last_offset
        );
        Ok(self.last_chunk.clone())
    }
}

fn split_client_end(stream: DuplexStream) -> (ResponseReader, RequestWriter) {
    let (reader, writer) = io::split(stream);
    (
        ResponseReader {
            stream: reader,
            buffer: RelayBuffer::default(),
            last_offset: 0,
            last_chunk: Bytes::new(),
        },
        RequestWriter { stream: writer, offset: 0 },
    )
}

/// Reports a disconnect if a request's handler is dropped with the RPC connection of the session's current route.
struct DisconnectGuard<'a>(&'a ForwardedSession, RouteNumber);

impl Drop for DisconnectGuard<'_> {
    fn drop(&mut self) {
        if self.0.route_number.load(Relaxed) == self.1 {
            self.0.disconnect.notify_one();
        }
    }
}

impl ForwardedSessions {
    fn insert_session(&self, id: SessionId, client_end: DuplexStream) -> Arc<ForwardedSession> {
        let (reader, writer) = split_client_end(client_end);
        let session = Arc::new(ForwardedSession {
            reader: reader.into(),
            writer: writer.into(),
            route_number: AtomicU64::new(0),
            renewal: Notify::new(),
            disconnect: Notify::new(),
            removal: CancellationToken::new(),
        });
        self.0.lock().insert(id, session.clone());
        session
    }

    fn remove_session(&self, id: SessionId) {
        if let Some(session) = self.0.lock().remove(&id) {
            session.removal.cancel();
        }
    }

    /// Returns when the session is removed. Each route that the session has used can have a pending call.
    async fn watch_session(&self, WatchSession(id, route_number): WatchSession) -> Result<()> {
        let session = self.get_session(id)?;
        session.route_number.fetch_max(route_number, Relaxed);
        let _guard = DisconnectGuard(&session, route_number);
        session.removal.cancelled().await;
        Ok(())
    }

    pub async fn wait_until_ended(&self) {
        self.1.close();
        self.1.wait().await;
    }

    fn get_session(&self, id: SessionId) -> Result<Arc<ForwardedSession>> {
        let session = self.0.lock().get(&id).cloned();
        session.ok_or_else(|| error!(Unavailable, "the forwarded session has expired"))
    }
}

pub fn add_routes(service: &Arc<Service>, router: &mut Router) {
    router.add_route(service.clone(), |service, OpenSession(id, request)| {
        accept_session(service, id, request);
        future::ready(Ok(()))
    });
    router.add_route(service.clone(), |service, SendRequestBytes(id, offset, bytes)| async move {
        let session = service.forwarded_sessions.get_session(id)?;
        if bytes.is_empty() {
            session.disconnect.notify_one();
        }
        let writer = &mut *session.writer.lock().await;
        if bytes.is_empty() {
            let _ = writer.stream.shutdown().await;
        }
        writer.write_chunk(offset, &bytes).await
    });
    router.add_inline_route(
        service.clone(),
        |service, ReceiveResponseBytes(id, offset)| async move {
            let session = service.forwarded_sessions.get_session(id)?;
            session.reader.lock().await.read_chunk(offset).await
        },
    );
    router.add_inline_route(service.clone(), |service, request| async move {
        service.forwarded_sessions.watch_session(request).await
    });
    router.add_route(service.clone(), |service, RenewSession(id)| async move {
        service.forwarded_sessions.get_session(id).map(|session| session.renewal.notify_one())
    });
}

fn accept_session(service: Arc<Service>, id: SessionId, request: SessionRequest) {
    let (client_end, server_end) = io::duplex(CHUNK_BYTES);
    let session = service.forwarded_sessions.insert_session(id, client_end);
    tokio::spawn(async move {
        let wait_for_expiry = async || {
            while time::timeout(RENEWAL_TIMEOUT, session.renewal.notified()).await.is_ok() {}
        };
        // The relay reads the end of the stream only after the backend has read all requests.
        let wait_for_disconnect = async {
            session.disconnect.notified().await;
            time::sleep(PROBE_INTERVAL).await;
        };
        let serve = serve_session(&service, Box::new(server_end), request);
        tokio::select! {
            biased;
            () = wait_for_expiry() => {}
            () = service.forwarded_sessions.1.track_future(serve) => {
                // The last responses may still be unread.
                wait_for_expiry().await;
            }
            () = wait_for_disconnect => {}
        }
        service.forwarded_sessions.remove_session(id);
    });
}

/// A session that this node forwards to the branch's owner. Dropping it closes it.
pub struct RemoteSession {
    cluster: Cluster,
    partition_id: PartitionId,
    /// The address that the owner advertises.
    owner_address: String,
    /// `owner_address`, or its relayed form.
    route_address: watch::Sender<String>,
    node_lease: NodeLease,
    id: SessionId,
    login_response: Bytes,
}

fn create_unreachable_owner_error() -> Error {
    error!(Unavailable, "the query node that runs the branch is unreachable; reconnect")
}

impl RemoteSession {
    /// Returns once the owner has answered the login. Until then the client has seen nothing of it, so
    /// the caller can repeat the call. `failure_count` is the number of earlier calls for this login.
    pub async fn open(
        service: &Service,
        owner_address: &str,
        request: &SessionRequest,
        failure_count: usize,
    ) -> Result<Self> {
        let partition_id = request.branch.tenant_id.get_partition_id();
        let relays = service.cluster.get_map().list_replica_addresses(partition_id);
        // A route search misses a relay whose link is slow, so every second attempt uses one without a search.
        let route_address = match relays.iter().cycle().nth(failure_count / 2) {
            Some(relay) if failure_count % 2 == 1 => format_relayed_address(owner_address, relay),
            _ => service.cluster.find_node_route(owner_address.to_owned(), partition_id).await,
        };
        let mut session = Self {
            cluster: service.cluster.clone(),
            partition_id,
            owner_address: owner_address.to_owned(),
            route_address: watch::Sender::new(route_address.clone()),
            node_lease: service.client.hold_node_lease(partition_id, &service.address),
            id: rand::random(),
            login_response: Bytes::new(),
        };
        let request =
            SessionRequest { forward_count: request.forward_count + 1, ..request.clone() };
        let open_request = OpenSession(session.id, request);
        session.cluster.get_rpc_client().call(&route_address, &open_request, OPEN_TIMEOUT).await?;
        session.notify_owner(WatchSession(session.id, 0));
        session.login_response = tokio::select! {
            bytes = session.call_owner(ReceiveResponseBytes(session.id, 0)) => bytes?,
            Err(error) = session.renew_session() => return Err(error),
        };
        ensure!(!session.login_response.is_empty(), Unavailable, "the owner is stopping");
        Ok(session)
    }

    pub async fn forward_client(
        self,
        client: &mut impl Stream,
        protocol: &ProtocolState,
    ) -> Result<()> {
        let (mut reader, mut writer) = io::split(client);
        let forward_requests = async {
            let (mut buffer, mut offset) = (RelayBuffer::default(), 0);
            while let Some(bytes) = buffer.read_bytes(&mut reader).await {
                protocol.record_request(bytes);
                self.call_owner(SendRequestBytes(self.id, offset, Bytes::copy_from_slice(bytes)))
                    .await?;
                offset += bytes.len() as u64;
            }
            Ok(())
        };
        let forward_responses = async {
            let (mut bytes, mut offset) = (self.login_response.clone(), 0);
            while !bytes.is_empty() {
                protocol.send_response(&mut writer, &bytes).await?;
                offset += bytes.len() as u64;
                bytes = self.call_owner(ReceiveResponseBytes(self.id, offset)).await?;
            }
            Ok(())
        };
        tokio::select! {
            result = forward_requests => result,
            result = forward_responses => result,
            Err(error) = self.renew_session() => Err(error),
            () = self.node_lease.wait_for_peer_expiry(&self.owner_address) => Err(create_unreachable_owner_error()),
        }
    }

    async fn renew_session(&self) -> Result<Infallible> {
        let mut route_number = 0;
        loop {
            time::sleep(RENEWAL_INTERVAL).await;
            tokio::select! {
                result = self.call_owner(RenewSession(self.id)) => result?,
                never = self.search_routes(&mut route_number) => match never {},
            }
        }
    }

    async fn search_routes(&self, route_number: &mut RouteNumber) -> Infallible {
        loop {
            time::sleep(REROUTE_TIMEOUT).await;
            let address =
                self.cluster.find_node_route(self.owner_address.clone(), self.partition_id).await;
            // A search that finds no route returns the direct address.
            if *self.route_address.borrow() != address
                && self
                    .cluster
                    .get_rpc_client()
                    .call(&address, &Ping, REROUTE_TIMEOUT)
                    .await
                    .is_ok()
            {
                self.route_address.send_replace(address);
                *route_number += 1;
                self.notify_owner(WatchSession(self.id, *route_number));
            }
        }
    }

    /// Sends `request` again whenever the route changes.
    async fn call_owner<R: Request>(&self, request: R) -> Result<R::Response> {
        let mut routes = self.route_address.subscribe();
        loop {
            let response =
                self.cluster.get_rpc_client().send_request(&routes.borrow_and_update(), &request);
            tokio::select! {
                biased;
                _ = routes.changed() => {}
                result = response => return result.map_err(|cause| {
                    tracing::debug!(%cause, "lost a forwarded session");
                    create_unreachable_owner_error()
                }),
            }
        }
    }

    /// Queues `request` at once, and ignores its response.
    fn notify_owner(&self, request: impl Request) {
        drop(self.cluster.get_rpc_client().send_request(&self.route_address.borrow(), &request));
    }
}

impl Drop for RemoteSession {
    fn drop(&mut self) {
        // If the request is lost, the session expires.
        self.notify_owner(SendRequestBytes(self.id, 0, Bytes::new()));
    }
}

#[cfg(test)]
mod tests {
    use pagefork_fuzz::fuzz_request;
    use tokio::io::AsyncReadExt;

    use super::*;
    use crate::{cancellation::CancelStatements, fork_preparation::PrepareFork};

    #[tokio::test(start_paused = true)]
    async fn transfer_resent_chunks_once() {
        let (client_end, mut server_end) = io::duplex(4);
        let (mut reader, mut writer) = split_client_end(client_end);
        let mut received = [0; 4];
        time::timeout(OPEN_TIMEOUT, writer.write_chunk(0, b"abcdef")).await.unwrap_err();
        server_end.read_exact(&mut received).await.unwrap();
        for (offset, bytes) in [(0, "abcdef"), (6, "g"), (0, "abcdef"), (7, "h")] {
            writer.write_chunk(offset, bytes.as_bytes()).await.unwrap();
        }
        writer.write_chunk(9, b"j").await.unwrap_err();
        server_end.read_exact(&mut received).await.unwrap();
        assert_eq!(&received, b"efgh");

        server_end.write_all(b"ab").await.unwrap();
        assert_eq!(reader.read_chunk(0).await.unwrap(), "ab");
        server_end.write_all(b"cd").await.unwrap();
        for (offset, expected_bytes) in [(0, "ab"), (2, "cd"), (2, "cd")] {
            assert_eq!(reader.read_chunk(offset).await.unwrap(), expected_bytes);
        }
        reader.read_chunk(0).await.unwrap_err();
    }

    /// A pending watch holds the session's buffers, and one of its connection's request slots.
    #[tokio::test(start_paused = true)]
    async fn end_the_watch_of_each_route_with_the_session() {
        let sessions = ForwardedSessions::default();
        let session = Arc::downgrade(&sessions.insert_session(1, io::duplex(1).0));
        let end_session = async {
            tokio::try_join!(
                biased;
                sessions.watch_session(WatchSession(1, 0)),
                sessions.watch_session(WatchSession(1, 1)),
                async {
                    sessions.remove_session(1);
                    Ok(())
                },
            )
        };
        time::timeout(OPEN_TIMEOUT, end_session).await.unwrap().unwrap();
        assert!(session.upgrade().is_none());
    }

    #[test]
    fn fuzz_requests_and_responses() {
        fuzz_request::<OpenSession>();
        fuzz_request::<SendRequestBytes>();
        fuzz_request::<ReceiveResponseBytes>();
        fuzz_request::<RenewSession>();
        fuzz_request::<PrepareFork>();
        fuzz_request::<CancelStatements>();
        fuzz_request::<WatchSession>();
        fuzz_request::<pagefork_protocol::ownership::RenewNodeLease>();
    }
}
