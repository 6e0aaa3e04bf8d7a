//! The forwarding node's side of a forwarded session. [`crate::forwarding`] is the owner's side.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use pagefork_platform::Stream;
use pagefork_rpc::format_relayed_address;
use pagefork_store_client::NodeLease;
use pagefork_types::{Result, ensure};
use tokio::io;
use tokio_util::sync::CancellationToken;

use crate::{
    Service,
    forwarding_protocol::{OpenSession, ReceiveResponseBytes, SendRequestBytes, SessionId},
    owner_link::{OwnerLink, create_unreachable_owner_error},
    protocol_state::ProtocolState,
    relay::{RelayBuffer, get_max_buffer_bytes},
    session_request::SessionRequest,
};

/// If the owner does not accept a session within this time, the login tries another route.
const OPEN_TIMEOUT: Duration = Duration::from_secs(2);

/// A session that this node forwards to the branch's owner. Dropping it closes it.
pub struct RemoteSession {
    link: Arc<OwnerLink>,
    expiry: CancellationToken,
    node_lease: NodeLease,
    id: SessionId,
    login_response: Bytes,
    max_buffer_bytes: usize,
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
        let partition_id = service.cluster.locate_tenant(request.branch.tenant_id);
        let relays = service.cluster.get_map().list_replica_addresses(partition_id);
        // A route search misses a relay whose link is slow, so every second attempt uses one without a search.
        let route_address = match relays.iter().cycle().nth(failure_count / 2) {
            Some(relay) if failure_count % 2 == 1 => format_relayed_address(owner_address, relay),
            _ => service.cluster.find_node_route(owner_address.to_owned(), partition_id).await,
        };
        let mut session = Self {
            link: service.owner_links.get_link(
                &service.cluster,
                partition_id,
                owner_address,
                &route_address,
            ),
            expiry: CancellationToken::new(),
            node_lease: service.client.hold_node_lease(request.branch.tenant_id, &service.address),
            id: rand::random(),
            login_response: Bytes::new(),
            max_buffer_bytes: get_max_buffer_bytes(request),
        };
        let request =
            SessionRequest { forward_count: request.forward_count + 1, ..request.clone() };
        let open_request = OpenSession(session.id, request);
        service.cluster.get_rpc_client().call(&route_address, &open_request, OPEN_TIMEOUT).await?;
        session.link.add_session(session.id, session.expiry.clone());
        session.login_response = tokio::select! {
            bytes = session.link.call_owner(ReceiveResponseBytes(session.id, 0)) => bytes?,
            () = session.expiry.cancelled() => return Err(create_unreachable_owner_error()),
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
            let (mut buffer, mut offset) = (RelayBuffer::new(self.max_buffer_bytes), 0);
            while let Some(bytes) = buffer.read_bytes(&mut reader).await {
                protocol.record_request(bytes);
                self.link
                    .call_owner(SendRequestBytes(self.id, offset, Bytes::copy_from_slice(bytes)))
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
                bytes = self.link.call_owner(ReceiveResponseBytes(self.id, offset)).await?;
            }
            Ok(())
        };
        tokio::select! {
            result = forward_requests => result,
            result = forward_responses => result,
            () = self.expiry.cancelled() => Err(create_unreachable_owner_error()),
            () = self.node_lease.wait_for_peer_expiry(&self.link.owner_address) => Err(create_unreachable_owner_error()),
        }
    }
}

impl Drop for RemoteSession {
    fn drop(&mut self) {
        self.link.remove_session(self.id);
        // If the request is lost, the session expires.
        self.link.notify_owner(SendRequestBytes(self.id, 0, Bytes::new()));
    }
}
