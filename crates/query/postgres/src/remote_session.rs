//! The forwarding node's side of a forwarded session. [`crate::forwarding`] is the owner's side.

use std::{convert::Infallible, time::Duration};

use bytes::Bytes;
use pagefork_membership::Cluster;
use pagefork_platform::Stream;
use pagefork_protocol::{Request, cluster::Ping};
use pagefork_rpc::format_relayed_address;
use pagefork_store_client::NodeLease;
use pagefork_types::{Error, PartitionId, Result, ensure, error};
use tokio::{io, sync::watch, time};

use crate::{
    Service,
    forwarding_protocol::{
        OpenSession, ReceiveResponseBytes, RenewSession, RouteNumber, SendRequestBytes, SessionId,
        WatchSession,
    },
    protocol_state::ProtocolState,
    relay::RelayBuffer,
    session_request::SessionRequest,
};

/// If the owner does not accept a session within this time, the login tries another route.
const OPEN_TIMEOUT: Duration = Duration::from_secs(2);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(2);
/// A renewal that is unanswered for this long starts a search for another route.
const REROUTE_TIMEOUT: Duration = Duration::from_secs(1);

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
