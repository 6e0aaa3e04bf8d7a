//! Carries a session to the query node that owns its branch, over the RPC connection between them.
//!
//! Each direction has at most one chunk in flight, which gives it backpressure. The owner ends a
//! session whose RPC connection closes or that is no longer renewed, so a dead forwarding node holds no
//! locks for long.

use std::{convert::Infallible, future, sync::Arc, time::Duration};

use bytes::Bytes;
use pagefork_client::NodeLease;
use pagefork_platform::Stream;
use pagefork_protocol::{Request, define_request};
use pagefork_rpc::{Router, RpcClient, format_relayed_address};
use pagefork_types::{Error, Result, ensure, error};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::{
    io::{self, AsyncWriteExt, DuplexStream, ReadHalf, WriteHalf},
    sync::{Mutex as AsyncMutex, Notify},
    time,
};
use tokio_util::task::TaskTracker;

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
const CHUNK_BYTES: usize = 128 * 1024;

/// Random.
type SessionId = u64;

/// Is answered at once. The instance may start afterwards.
#[derive(Serialize, Deserialize)]
pub struct OpenSession(SessionId, SessionRequest);
define_request!(420, OpenSession => ());

/// No bytes mean that the client has closed its connection.
#[derive(Serialize, Deserialize)]
pub struct SendRequestBytes(SessionId, Bytes);
define_request!(421, SendRequestBytes => ());

/// Waits for bytes. None mean that the session has ended.
#[derive(Serialize, Deserialize)]
pub struct ReceiveResponseBytes(SessionId);
define_request!(422, ReceiveResponseBytes => Bytes);

#[derive(Serialize, Deserialize)]
pub struct RenewSession(SessionId);
define_request!(423, RenewSession => ());

/// Is answered when the session has ended, so that the owner notices the end of the RPC connection.
#[derive(Serialize, Deserialize)]
pub struct WatchSession(SessionId);
define_request!(426, WatchSession => ());

/// The sessions that other nodes forward to this one.
#[derive(Default)]
pub struct ForwardedSessions(Mutex<FxHashMap<SessionId, Arc<ForwardedSession>>>, TaskTracker);

/// The client's end of an in-memory connection.
struct ForwardedSession {
    reader: AsyncMutex<(ReadHalf<DuplexStream>, RelayBuffer)>,
    writer: AsyncMutex<WriteHalf<DuplexStream>>,
    renewal: Notify,
    disconnect: Notify,
    removal: Notify,
}

/// Reports a disconnect if a request's handler is dropped with its RPC connection.
struct DisconnectGuard<'a>(&'a Notify);

impl Drop for DisconnectGuard<'_> {
    fn drop(&mut self) {
        self.0.notify_one();
    }
}

impl ForwardedSessions {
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
    router.add_route(service.clone(), |service, SendRequestBytes(id, bytes)| async move {
        let session = service.forwarded_sessions.get_session(id)?;
        if bytes.is_empty() {
            session.disconnect.notify_one();
        }
        let writer = &mut *session.writer.lock().await;
        // A session that has ended may have left an error for the client.
        let _ =
            if bytes.is_empty() { writer.shutdown().await } else { writer.write_all(&bytes).await };
        Ok(())
    });
    router.add_inline_route(service.clone(), |service, ReceiveResponseBytes(id)| async move {
        let session = service.forwarded_sessions.get_session(id)?;
        let (reader, buffer) = &mut *session.reader.lock().await;
        Ok(Bytes::copy_from_slice(buffer.read_bytes(reader).await.unwrap_or_default()))
    });
    router.add_inline_route(service.clone(), |service, WatchSession(id)| async move {
        let session = service.forwarded_sessions.get_session(id)?;
        let _guard = DisconnectGuard(&session.disconnect);
        session.removal.notified().await;
        Ok(())
    });
    router.add_route(service.clone(), |service, RenewSession(id)| async move {
        service.forwarded_sessions.get_session(id).map(|session| session.renewal.notify_one())
    });
}

fn accept_session(service: Arc<Service>, id: SessionId, request: SessionRequest) {
    let (client_end, server_end) = io::duplex(CHUNK_BYTES);
    let (reader, writer) = io::split(client_end);
    let (reader, writer) = ((reader, RelayBuffer::default()).into(), writer.into());
    let session = Arc::new(ForwardedSession {
        reader,
        writer,
        renewal: Notify::new(),
        disconnect: Notify::new(),
        removal: Notify::new(),
    });
    service.forwarded_sessions.0.lock().insert(id, session.clone());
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
        service.forwarded_sessions.0.lock().remove(&id);
        session.removal.notify_one();
    });
}

/// A session that this node forwards to the branch's owner. Dropping it closes it.
pub struct RemoteSession {
    rpc_client: RpcClient,
    /// The address that the owner advertises.
    owner_address: String,
    /// `owner_address`, or its relayed form.
    route_address: String,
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
            rpc_client: service.cluster.get_rpc_client().clone(),
            owner_address: owner_address.to_owned(),
            route_address,
            node_lease: service.client.hold_node_lease(partition_id, &service.address),
            id: rand::random(),
            login_response: Bytes::new(),
        };
        let request =
            SessionRequest { forward_count: request.forward_count + 1, ..request.clone() };
        let address = &session.route_address;
        session.rpc_client.call(address, &OpenSession(session.id, request), OPEN_TIMEOUT).await?;
        // The request is queued at once, and its response has no meaning.
        drop(session.rpc_client.send_request(address, &WatchSession(session.id)));
        session.login_response = tokio::select! {
            bytes = session.call_owner(ReceiveResponseBytes(session.id)) => bytes?,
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
            let mut buffer = RelayBuffer::default();
            while let Some(bytes) = buffer.read_bytes(&mut reader).await {
                protocol.record_request(bytes);
                self.call_owner(SendRequestBytes(self.id, Bytes::copy_from_slice(bytes))).await?;
            }
            Ok(())
        };
        let forward_responses = async {
            let mut bytes = self.login_response.clone();
            while !bytes.is_empty() {
                protocol.send_response(&mut writer, &bytes).await?;
                bytes = self.call_owner(ReceiveResponseBytes(self.id)).await?;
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
        loop {
            time::sleep(RENEWAL_INTERVAL).await;
            self.call_owner(RenewSession(self.id)).await?;
        }
    }

    async fn call_owner<R: Request>(&self, request: R) -> Result<R::Response> {
        self.rpc_client.send_request(&self.route_address, &request).await.map_err(|cause| {
            tracing::debug!(%cause, "lost a forwarded session");
            create_unreachable_owner_error()
        })
    }
}

impl Drop for RemoteSession {
    fn drop(&mut self) {
        // The request is queued at once. If it is lost, the session expires.
        let request = SendRequestBytes(self.id, Bytes::new());
        drop(self.rpc_client.send_request(&self.route_address, &request));
    }
}

#[cfg(test)]
mod tests {
    use pagefork_fuzz::fuzz_request;

    use super::*;
    use crate::{cancellation::CancelStatements, fork_preparation::PrepareFork};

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
