//! Forwards an HTTP request to the query node that holds its stream, or that owns its pinned branch.
//!
//! The forwarding node polls for the parts of the reply, and cancels it when its client leaves. The other
//! node also abandons a reply that is no longer polled, so a query stops when the forwarding node fails.
//!
//! Parts are short, so an unread reply stays charged to its tenant on the node that produced it.

mod routes;

use std::sync::Arc;

use bytes::Bytes;
use futures_util::{
    StreamExt,
    stream::{self, BoxStream},
};
use pagefork_membership::Cluster;
use pagefork_protocol::{
    define_request,
    tenant::{Position, Principal},
};
use pagefork_store_client::BranchAddress;
use pagefork_types::{Error, ErrorCode, Lsn, Result, TenantId, error};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::time::{self, Duration, Instant};
use tokio_util::sync::CancellationToken;

pub use self::routes::add_routes;
use crate::{
    Service,
    client_kind::ClientKind,
    http_message::{HttpRequest, Reply},
    limits::{Limiter, TRANSACTION_IDLE_TIMEOUT},
    path::Endpoint,
    session_url::SessionUrl,
};

/// The longest that a poll waits for a part.
const POLL_DURATION: Duration = Duration::from_secs(1);
/// The longest between [`Part::Pending`] and the next poll.
const POLL_TIMEOUT: Duration = Duration::from_secs(2);
/// A longer message would delay the other tenants' on its connection.
const MAX_CHUNK_BYTES: usize = 64 * 1024;
const MEMORY_RETRY_DELAY: Duration = Duration::from_millis(50);

#[derive(Serialize, Deserialize)]
struct StartRequest {
    /// Random.
    reply_id: u64,
    tenant_id: TenantId,
    principal: Principal,
    branch_name: String,
    position: Position,
    /// Verified by the forwarding node. The request stops when it becomes invalid.
    token: String,
    endpoint: Endpoint,
    client_kind: ClientKind,
    session_url: Option<SessionUrl>,
    body: Bytes,
}
define_request!(400, StartRequest => Part);

#[derive(Serialize, Deserialize)]
struct PollReply {
    reply_id: u64,
}
define_request!(401, PollReply => Part);

#[derive(Serialize, Deserialize)]
struct CancelReply {
    reply_id: u64,
}
define_request!(402, CancelReply => ());

/// `Head` comes first. Unless it is complete, chunks and `End` follow.
#[derive(Serialize, Deserialize)]
enum Part {
    Pending,
    Head { status: u16, lsn: Option<Lsn>, is_cursor: bool, body: Bytes, is_complete: bool },
    Chunk(Bytes),
    End,
}

type Parts = BoxStream<'static, Result<Part>>;

struct UnfinishedReply {
    /// Absent during a poll, and after a cancellation.
    parts: Option<Parts>,
    deadline: Instant,
    cancellation: CancellationToken,
}

impl Default for UnfinishedReply {
    fn default() -> Self {
        let deadline = Instant::now() + POLL_DURATION + POLL_TIMEOUT;
        Self { parts: None, deadline, cancellation: CancellationToken::new() }
    }
}

#[derive(Default)]
pub struct ForwardedReplies(Mutex<FxHashMap<u64, UnfinishedReply>>);

impl ForwardedReplies {
    pub fn remove_abandoned_replies(&self) {
        let now = Instant::now();
        // Collected, so that they are dropped outside the lock.
        let replies: Vec<_> = self.0.lock().extract_if(|_, reply| reply.deadline <= now).collect();
        drop(replies);
    }

    /// The entry remains, because the handler of the cancelled request may start later.
    fn cancel_reply(&self, reply_id: u64) {
        let mut replies = self.0.lock();
        let reply = replies.entry(reply_id).or_default();
        reply.cancellation.cancel();
        reply.deadline = Instant::now() + POLL_TIMEOUT;
        let parts = reply.parts.take();
        drop(replies);
        drop(parts);
    }

    fn take_parts(&self, reply_id: u64) -> Option<Parts> {
        let mut replies = self.0.lock();
        let reply = replies.get_mut(&reply_id)?;
        reply.deadline = Instant::now() + POLL_DURATION + POLL_TIMEOUT;
        reply.parts.take()
    }

    async fn produce_part(&self, reply_id: u64, mut parts: Parts) -> Result<Part> {
        let cancellation = self.0.lock().entry(reply_id).or_default().cancellation.clone();
        let next_part = time::timeout(POLL_DURATION, parts.next());
        let part = match cancellation.run_until_cancelled(next_part).await {
            Some(Ok(part)) => part.unwrap_or(Ok(Part::End)),
            Some(Err(_)) => Ok(Part::Pending),
            None => Err(error!(OutcomeUnknown, "the reply was cancelled")),
        };
        let timeout = match part {
            Err(_) | Ok(Part::End | Part::Head { is_complete: true, .. }) => None,
            Ok(Part::Pending) => Some(POLL_TIMEOUT),
            // The next poll waits for the client to read this part.
            Ok(Part::Head { .. } | Part::Chunk(_)) => Some(TRANSACTION_IDLE_TIMEOUT),
        };
        let mut replies = self.0.lock();
        match timeout.filter(|_| !cancellation.is_cancelled()) {
            Some(timeout) => {
                let (parts, deadline) = (Some(parts), Instant::now() + timeout);
                replies.insert(reply_id, UnfinishedReply { parts, deadline, cancellation })
            }
            None => replies.remove(&reply_id),
        };
        part
    }
}

/// Fails with `Unavailable` only if the request was not sent.
pub async fn forward_request(
    service: &Service,
    node_address: String,
    request: &HttpRequest,
) -> Result<Reply> {
    let partition_id = service.cluster.locate_tenant(request.target.branch.tenant_id);
    let node_address = service.cluster.find_node_route(node_address, partition_id).await;
    let BranchAddress { tenant_id, principal, name } = request.target.branch.clone();
    let mut remote_reply = RemoteReply {
        cluster: service.cluster.clone(),
        node_address,
        reply_id: rand::random(),
        is_complete: false,
    };
    let start_request = StartRequest {
        reply_id: remote_reply.reply_id,
        tenant_id,
        principal,
        branch_name: name,
        position: request.target.position,
        token: request.target.context.token.get_token().to_owned(),
        endpoint: request.endpoint,
        client_kind: request.client_kind,
        session_url: request.session_url.clone(),
        body: request.body.clone(),
    };
    let rpc_client = match request.body.len() > MAX_CHUNK_BYTES {
        true => &service.bulk_rpc_client,
        false => service.cluster.get_rpc_client(),
    };
    let part = match rpc_client.send_request(&remote_reply.node_address, &start_request).await {
        Ok(Part::Pending) => remote_reply.fetch_part().await?,
        Ok(part) => part,
        Err(error) if error.code == ErrorCode::Unavailable => {
            return Err(error!(Unavailable, "the query node that holds the stream is unreachable"));
        }
        Err(error) => return Err(convert_lost_reply_error(error)),
    };
    let Part::Head { status, lsn, is_cursor, body, is_complete } = part else {
        return Err(error!(OutcomeUnknown, "the reply to a forwarded request has no head"));
    };
    remote_reply.is_complete = is_complete;
    let fetch_chunk = move |(remote_reply, limiter): (RemoteReply, Arc<Limiter>)| async move {
        let Part::Chunk(bytes) = remote_reply.fetch_part().await? else { return Ok(None) };
        Ok(Some((charge_chunk(&limiter, tenant_id, bytes).await?, (remote_reply, limiter))))
    };
    let remainder = (!is_complete).then(|| {
        stream::try_unfold((remote_reply, service.memory_limiter.clone()), fetch_chunk).boxed()
    });
    Ok(Reply { status, lsn, is_cursor, body, remainder })
}

/// Waits for the tenant's memory, because the request has run and can no longer be refused.
async fn charge_chunk(limiter: &Arc<Limiter>, tenant_id: TenantId, bytes: Bytes) -> Result<Bytes> {
    let deadline = Instant::now() + TRANSACTION_IDLE_TIMEOUT;
    loop {
        match limiter.acquire_permit(tenant_id, bytes.len()) {
            Ok(permit) => return Ok(permit.attach_to_bytes(bytes)),
            Err(error) if Instant::now() >= deadline => return Err(error),
            Err(_) => time::sleep(MEMORY_RETRY_DELAY).await,
        }
    }
}

struct RemoteReply {
    cluster: Cluster,
    node_address: String,
    reply_id: u64,
    /// Whether the head was the whole reply.
    is_complete: bool,
}

impl Drop for RemoteReply {
    fn drop(&mut self) {
        if !self.is_complete {
            // The request is queued at once. If it is lost, the reply expires.
            let request = CancelReply { reply_id: self.reply_id };
            drop(self.cluster.get_rpc_client().send_request(&self.node_address, &request));
        }
    }
}

impl RemoteReply {
    /// Never returns [`Part::Pending`].
    async fn fetch_part(&self) -> Result<Part> {
        let request = PollReply { reply_id: self.reply_id };
        loop {
            match self.cluster.get_rpc_client().send_request(&self.node_address, &request).await {
                Ok(Part::Pending) => {}
                result => return result.map_err(convert_lost_reply_error),
            }
        }
    }
}

fn convert_lost_reply_error(cause: Error) -> Error {
    error!(
        OutcomeUnknown,
        "the request was forwarded to another query node, and may or may not \
         have been applied: {cause}"
    )
}

#[cfg(test)]
mod tests {
    use pagefork_fuzz::fuzz_request;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn drop_a_reply_that_is_cancelled_before_during_or_after_a_poll() {
        for cancellation_delay in [Duration::ZERO, POLL_DURATION * 3 / 2, POLL_DURATION * 5 / 2] {
            let (replies, request) = (ForwardedReplies::default(), Arc::new(()));
            let weak_request = Arc::downgrade(&request);
            let parts = stream::pending().inspect(move |_| drop(request.clone())).boxed();
            let poll_reply = async {
                time::sleep(POLL_DURATION).await;
                replies.produce_part(1, parts).await
            };
            let cancel_reply = async {
                time::sleep(cancellation_delay).await;
                replies.cancel_reply(1);
            };
            let _ = tokio::join!(poll_reply, cancel_reply);
            assert_eq!(weak_request.strong_count(), 0, "cancellation_delay={cancellation_delay:?}");
        }
    }

    #[test]
    fn fuzz_requests_and_responses() {
        fuzz_request::<StartRequest>();
        fuzz_request::<PollReply>();
        fuzz_request::<CancelReply>();
    }
}
