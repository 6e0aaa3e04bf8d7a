//! Sends a write to its branch's committer; see [`pagefork_protocol::forwarding`].
//!
//! Invariant: a write runs again, here or elsewhere, only after the committer has declined it or the log has
//! stored its cancellation.

use std::{
    pin::pin,
    sync::{Arc, OnceLock},
    time::Duration,
};

use bytes::Bytes;
use pagefork_membership::Attempts;
use pagefork_protocol::{
    forwarding::{
        COMMITTER_TIMEOUT, ForwardWrite, ForwardedReply, ProbeCommitter, ReplaceCommitter,
        StopForwardedWrite,
    },
    record::{AppendRecord, FinishedWrite, ForwardedWriteId, Record, RecordOutcome},
    routing::Routed,
    tenant::Principal,
};
use pagefork_types::{ErrorCode, NodeId, PartitionId, Result, TenantId, error};
use parking_lot::Mutex;
use prometheus_client::{
    metrics::{counter::Counter, family::Family},
    registry::Registry,
};
use quick_cache::{UnitWeighter, sync::Cache};
use rustc_hash::{FxBuildHasher, FxHashMap};
use tokio::{
    sync::oneshot,
    time::{self, Instant},
};

use super::{route::RemoteCommitter, write_queue::WriteQueue};
use crate::{
    BranchAddress, Client,
    request_ids::{RequestGuard, RequestIds},
};

const MAX_TENANT_COUNT: usize = 4096;
/// Bounds the outcomes that the catalog keeps for one node and tenant.
const MAX_UNACKNOWLEDGED_COUNT: u64 = 1 << 14;
/// The number of committers to which one write is sent.
const MAX_ATTEMPT_COUNT: usize = 4;
const PROBE_TIMEOUT: Duration = Duration::from_millis(500);
/// How long a write waits for an active committer, in addition to its lock timeout.
const REPLY_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) struct Forwarding {
    pub(super) node_address: OnceLock<String>,
    node_id: OnceLock<NodeId>,
    /// By tenant, so that a write that waits for one tenant's lock keeps no outcome of another.
    request_ids: Cache<(TenantId, PartitionId), Arc<RequestIds>, UnitWeighter, FxBuildHasher>,
    /// The writes that other nodes have forwarded, by client ID and sequence number. Removing one stops it.
    pub(super) running_writes: Mutex<FxHashMap<(u64, u64), oneshot::Sender<()>>>,
    /// When each sender last probed this node.
    pub(super) probe_times: Mutex<FxHashMap<NodeId, Instant>>,
    write_counts: Family<[(&'static str, &'static str); 1], Counter>,
}

/// Unless it is `Finished`, the write is not applied, and never will be.
#[derive(Debug)]
pub enum ForwardingOutcome {
    Finished(FinishedWrite),
    /// The branch has no other committer that this node can use. The write should join this node's queue.
    NoCommitter,
    /// The write should take the branch lock, unless it was stopped.
    Refused,
}

/// A write that the committer may have received. Dropping it cancels the write.
struct PendingWrite(Option<Cancellation>);

struct Cancellation {
    client: Client,
    tenant_id: TenantId,
    partition_id: PartitionId,
    committer_id: NodeId,
    guard: RequestGuard,
}

impl Forwarding {
    pub fn new(registry: &mut Registry) -> Self {
        let write_counts = Family::default();
        registry.register(
            "pagefork_forwarded_writes",
            "Transactions that this node sent to the committer of a contended branch",
            write_counts.clone(),
        );
        let (capacity, lifecycle) = (MAX_TENANT_COUNT as u64, Default::default());
        Self {
            node_address: OnceLock::new(),
            node_id: OnceLock::new(),
            request_ids: Cache::with(
                MAX_TENANT_COUNT,
                capacity,
                UnitWeighter,
                FxBuildHasher,
                lifecycle,
            ),
            running_writes: Mutex::default(),
            probe_times: Mutex::default(),
            write_counts,
        }
    }

    fn count_write(&self, outcome: &'static str) {
        self.write_counts.get_or_create(&[("outcome", outcome)]).inc();
    }
}

impl Client {
    /// Returns `None` unless forwarding is enabled.
    pub(super) fn get_node_id(&self) -> Option<NodeId> {
        let Forwarding { node_address, node_id, .. } = &self.0.forwarding;
        node_id.get().copied().or_else(|| {
            let id = self.0.cluster.get_map().find_node(node_address.get()?)?.id;
            Some(*node_id.get_or_init(|| id))
        })
    }

    /// Precedes each write of this node's clients. Returns whether to call [`Self::forward_write`] before
    /// [`Self::join_write_queue`].
    pub fn should_forward_write(&self, branch: &BranchAddress) -> bool {
        let queue = self.0.write_queues.get_queue(branch);
        let mut route = queue.route.lock();
        route.count_own_write();
        route.get_committer().is_some()
    }

    /// Runs `transaction` on the branch's committer, at most once. It may wait `lock_timeout` for the branch lock.
    /// When `stop` resolves, the write is cancelled unless it has committed.
    ///
    /// Fails only if the log does not respond. After `OutcomeUnknown` the write may be applied.
    pub async fn forward_write(
        &self,
        branch: &BranchAddress,
        transaction: Bytes,
        lock_timeout: Duration,
        stop: impl Future,
    ) -> Result<ForwardingOutcome> {
        let (queue, forwarding) = (self.0.write_queues.get_queue(branch), &self.0.forwarding);
        let (deadline, mut stop) = (Instant::now() + lock_timeout + REPLY_TIMEOUT, pin!(stop));
        let BranchAddress { tenant_id, principal, ref name } = *branch;
        for _ in 0..MAX_ATTEMPT_COUNT {
            let committer = queue.route.lock().get_committer();
            let Some((committer, sender_id)) = committer.zip(self.get_node_id()) else {
                return Ok(ForwardingOutcome::NoCommitter);
            };
            let partition_id = self.locate_tenant(tenant_id);
            let guard = self.begin_forwarded_request(tenant_id, partition_id).await?;
            let request_id = guard.request_id;
            if request_id.sequence_number - request_id.acknowledged_below > MAX_UNACKNOWLEDGED_COUNT
            {
                break;
            }
            let request = ForwardWrite {
                id: ForwardedWriteId { partition_id, request_id },
                sender_id,
                tenant_id,
                principal,
                branch: name.clone(),
                transaction: transaction.clone(),
            };
            let (client, committer_id) = (self.clone(), committer.node_id);
            let cancellation =
                Cancellation { client, tenant_id, partition_id, committer_id, guard };
            let mut pending_write = PendingWrite(Some(cancellation));
            let watch = Watch { client: self, queue: &queue, tenant_id, committer, sender_id };
            let (reply, may_continue) = tokio::select! {
                biased;
                reply = self.0.cluster.send_to_node(committer_id, &request) => (Some(reply), true),
                _ = &mut stop => (None, false),
                is_replaced = watch.wait_for_replacement(deadline) => (None, is_replaced),
            };
            // Any other error means that the committer may have the request.
            let is_definite = (reply.as_ref()).is_some_and(|reply| {
                reply.as_ref().err().is_none_or(|error| error.code == ErrorCode::Unavailable)
            });
            pending_write.0.take_if(|_| is_definite);
            match reply {
                Some(Ok(ForwardedReply::Finished(write))) => {
                    queue.route.lock().replace_committer(committer, Some(committer_id));
                    forwarding.count_write("finished");
                    return Ok(ForwardingOutcome::Finished(write));
                }
                Some(Ok(ForwardedReply::Refused)) => {
                    forwarding.count_write("refused");
                    break;
                }
                // The other node's knowledge may be older than this one's.
                Some(Ok(ForwardedReply::Redirected(node_id))) => {
                    let node_id = (node_id != sender_id).then_some(node_id);
                    queue.route.lock().replace_committer(committer, node_id);
                }
                Some(Ok(ForwardedReply::HandedOver) | Err(_)) => Box::pin(watch.take_over()).await,
                None => {}
            }
            if is_definite {
                forwarding.count_write("redirected");
            } else if let Some(write) = Box::pin(pending_write.cancel_write()).await? {
                forwarding.count_write("recovered");
                return Ok(ForwardingOutcome::Finished(write));
            } else {
                forwarding.count_write("cancelled");
            }
            if !may_continue {
                break;
            }
        }
        Ok(ForwardingOutcome::Refused)
    }

    async fn begin_forwarded_request(
        &self,
        tenant_id: TenantId,
        partition_id: PartitionId,
    ) -> Result<RequestGuard> {
        let (_, generation) = self.find_generation(partition_id).await?;
        let create_ids = || Ok(Arc::new(RequestIds::new(self.0.environment.random.generate_u64())));
        let request_ids: Result<_> = self
            .0
            .forwarding
            .request_ids
            .get_or_insert_with(&(tenant_id, partition_id), create_ids);
        Ok(request_ids?.begin_request(generation))
    }
}

/// Supervises the committer while a write waits for it.
struct Watch<'a> {
    client: &'a Client,
    queue: &'a WriteQueue,
    tenant_id: TenantId,
    committer: RemoteCommitter,
    sender_id: NodeId,
}

impl Watch<'_> {
    fn is_current(&self) -> bool {
        self.queue.route.lock().get_committer() == Some(self.committer)
    }

    /// Returns `false` if this node still uses the committer at `deadline`.
    async fn wait_for_replacement(&self, deadline: Instant) -> bool {
        time::sleep(COMMITTER_TIMEOUT).await;
        while self.is_current() {
            if Instant::now() >= deadline {
                return false;
            }
            if self.queue.route.lock().begin_probe() {
                Box::pin(self.probe_committer()).await;
            } else {
                time::sleep(COMMITTER_TIMEOUT / 8).await;
            }
        }
        true
    }

    /// Replaces an inactive committer, and bypasses an active one that this node cannot reach.
    async fn probe_committer(&self) {
        let request = ProbeCommitter { sender_id: self.sender_id };
        let response = self.client.0.cluster.send_to_node(self.committer.node_id, &request);
        self.request_replacement(false).await;
        if self.is_current() && !matches!(time::timeout(PROBE_TIMEOUT, response).await, Ok(Ok(())))
        {
            self.queue.route.lock().bypass_committer(self.committer);
        }
    }

    async fn take_over(&self) {
        if self.is_current() {
            self.request_replacement(true).await;
            // This has an effect only if the leader has not responded.
            self.queue.route.lock().bypass_committer(self.committer);
        }
    }

    async fn request_replacement(&self, is_forced: bool) {
        let RemoteCommitter { node_id: previous_id, timeline_id } = self.committer;
        let Self { tenant_id, sender_id: node_id, .. } = *self;
        let request = ReplaceCommitter { tenant_id, timeline_id, previous_id, node_id, is_forced };
        let response =
            time::timeout(PROBE_TIMEOUT, self.client.0.cluster.submit_to_tenant(&request));
        let committer_id = match response.await {
            Ok(Ok(committer_id)) => committer_id,
            // While the log does not respond, no other node could commit either.
            _ => previous_id,
        };
        let committer_id = (committer_id != node_id).then_some(committer_id);
        self.queue.route.lock().replace_committer(self.committer, committer_id);
    }
}

impl PendingWrite {
    /// Returns the write if it has committed. Otherwise it never will.
    async fn cancel_write(&mut self) -> Result<Option<FinishedWrite>> {
        let result = self.0.as_ref().expect("the write is pending").cancel_write().await;
        self.0 = None;
        result
    }
}

impl Drop for PendingWrite {
    fn drop(&mut self) {
        if let Some(cancellation) = self.0.take() {
            let runtime = cancellation.client.0.runtime.clone();
            runtime.spawn(async move { cancellation.cancel_write().await });
        }
    }
}

impl Cancellation {
    async fn cancel_write(&self) -> Result<Option<FinishedWrite>> {
        let Self { ref client, tenant_id, partition_id, committer_id, ref guard } = *self;
        let cluster = &client.0.cluster;
        // The request is queued at once.
        drop(cluster.send_to_node(committer_id, &StopForwardedWrite(guard.request_id)));
        let request = AppendRecord {
            tenant_id,
            principal: Principal::Admin,
            request_id: Some(guard.request_id),
            idempotency_key: None,
            record: Record::CancelForwardedWrite,
            undelete_lsn: None,
            release_lock: None,
            known_lsn: None,
            author_tokens: Vec::new(),
        };
        let request = Routed { partition_id, request };
        let outcome =
            cluster.call_partition(partition_id, &request, &mut Attempts::default()).await;
        let cause = match outcome.into_result().map(|response| response.outcome) {
            Ok(RecordOutcome::Done) => return Ok(None),
            Ok(RecordOutcome::ForwardedWriteCommitted(write)) => return Ok(Some(write)),
            Ok(outcome) => format!("its cancellation returned {outcome:?}"),
            Err(error) => error.message,
        };
        Err(error!(
            OutcomeUnknown,
            "a write that another query node ran may have been applied: {cause}"
        ))
    }
}
