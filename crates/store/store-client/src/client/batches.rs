//! Sends a partition's records, lookups and ownership checks in batches, from one task.
//!
//! Invariant: a batch is formed after its last read was requested, and is confirmed after it was formed,
//! so each read is linearizable.

use std::{
    pin::pin,
    sync::{Arc, Weak},
    time::Duration,
};

use futures_util::{StreamExt, stream::FuturesUnordered};
use pagefork_membership::{Attempts, Cluster, Outcome};
use pagefork_protocol::{
    batch::{Append, BatchReads, BatchSchedule, PartitionBatch, ReadResults},
    lookup::{OpenSnapshot, SnapshotInfo},
    ownership::OwnershipClaim,
    record::AppendResponse,
    tenant::Position,
};
use pagefork_scheduler::{Stage, StageFutureExt};
use pagefork_types::{PartitionId, Result, TenantId, ensure, error};
use parking_lot::{Mutex, RwLock};
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::{
    sync::{Notify, oneshot},
    task::JoinSet,
    time::{self, Instant},
};

use crate::{
    BranchAddress, Client, Snapshot,
    batch_timing::{
        Action, BatchTiming, MAX_APPENDS_PER_BATCH, MAX_LOOKUPS_PER_BATCH, QueueLengths,
    },
    client::{ClientState, lock::LockState},
    leader_confirmation::LeaderConfirmations,
    tenant_view::SharedTenantView,
};

/// From this many unanswered batches of reads on, the leader omits the events that it has already sent.
const MIN_BACKLOGGED_BATCH_COUNT: u32 = 2;

struct LookupWaiter {
    tenant_id: TenantId,
    view: SharedTenantView,
    /// Its release must not overtake the request for it, even if the caller stops waiting.
    _lock: Option<Arc<LockState>>,
    sender: oneshot::Sender<Result<SnapshotInfo>>,
}

struct OwnershipCheck {
    claims: Vec<OwnershipClaim>,
    sender: oneshot::Sender<Result<Vec<bool>>>,
}

#[derive(Default)]
struct Requests {
    appends: Vec<(Append, oneshot::Sender<Outcome<AppendResponse>>)>,
    lookups: Vec<(OpenSnapshot, LookupWaiter)>,
    checks: Vec<OwnershipCheck>,
}

impl Requests {
    fn get_lengths(&self) -> QueueLengths {
        QueueLengths {
            append_count: self.appends.len(),
            lookup_count: self.lookups.len(),
            check_count: self.checks.len(),
        }
    }

    fn has_reads(&self) -> bool {
        !self.lookups.is_empty() || !self.checks.is_empty()
    }

    fn take_batch(&mut self, includes_reads: bool) -> Self {
        let appends = self.appends.drain(..self.appends.len().min(MAX_APPENDS_PER_BATCH));
        let mut batch = Self { appends: appends.collect(), ..Self::default() };
        if includes_reads {
            batch
                .lookups
                .extend(self.lookups.drain(..self.lookups.len().min(MAX_LOOKUPS_PER_BATCH)));
            batch.checks = std::mem::take(&mut self.checks);
        }
        batch
    }
}

#[derive(Default)]
struct RequestQueue {
    requests: Mutex<Requests>,
    /// Notified for the first request of each kind, and for one that fills a batch.
    changed: Notify,
}

struct CompletedBatch {
    append_count: usize,
    has_reads: bool,
    schedule: Option<BatchSchedule>,
    response_time: Instant,
}

pub(crate) struct Batches {
    leader_confirmations: LeaderConfirmations,
    queues: RwLock<FxHashMap<PartitionId, Arc<RequestQueue>>>,
    senders: Mutex<JoinSet<()>>,
}

impl Batches {
    pub fn new(cluster: &Cluster) -> Self {
        let (queues, senders) = Default::default();
        Self { leader_confirmations: LeaderConfirmations::new(cluster), queues, senders }
    }
}

async fn receive_read_result<T>(receiver: oneshot::Receiver<Result<T>>) -> Result<T> {
    receiver.await.map_err(|_| error!(Unavailable, "the node is shutting down"))?
}

impl Client {
    /// Fails with `LockTimeout` unless `lock` is free.
    pub(crate) async fn look_up_head(
        &self,
        branch: &BranchAddress,
        lock: Option<Arc<LockState>>,
    ) -> Result<Snapshot> {
        let BranchAddress { tenant_id, principal, ref name } = *branch;
        let create_request = || OpenSnapshot {
            tenant_id,
            principal,
            branch: name.clone(),
            position: Position::Head,
            lock: lock.as_ref().map(|it| it.create_request(Duration::ZERO)),
            known_lsn: None,
        };
        let view = self.0.views.get_view(tenant_id);
        let queue_lookup = |partition_id| {
            let (sender, receiver) = oneshot::channel();
            let waiter =
                LookupWaiter { tenant_id, view: view.clone(), _lock: lock.clone(), sender };
            self.queue_request(
                partition_id,
                (create_request(), waiter),
                |requests| &mut requests.lookups,
                MAX_LOOKUPS_PER_BATCH,
            );
            receive_read_result(receiver)
        };
        let lookup =
            self.0.cluster.route_to_tenant(tenant_id, queue_lookup).count_as(Stage::Lookup);
        self.create_snapshot(tenant_id, view.clone(), lookup).await
    }

    /// Returns whether each claim is valid. Linearizable. There must be at least one claim, and all of one
    /// tenant.
    pub async fn check_ownership(&self, claims: Vec<OwnershipClaim>) -> Result<Vec<bool>> {
        let (tenant_id, claim_count) = (claims[0].tenant_id, claims.len());
        let queue_check = |partition_id| {
            let (sender, receiver) = oneshot::channel();
            let check = OwnershipCheck { claims: claims.clone(), sender };
            self.queue_request(partition_id, check, |requests| &mut requests.checks, usize::MAX);
            receive_read_result(receiver)
        };
        let results =
            self.0.cluster.route_to_tenant(tenant_id, queue_check).count_as(Stage::Lookup).await?;
        ensure!(results.len() == claim_count, Corrupt, "expected {claim_count} ownership results");
        Ok(results)
    }

    pub(super) async fn append_in_batch(
        &self,
        partition_id: PartitionId,
        append: Append,
    ) -> Outcome<AppendResponse> {
        let (sender, receiver) = oneshot::channel();
        self.queue_request(
            partition_id,
            (append, sender),
            |requests| &mut requests.appends,
            MAX_APPENDS_PER_BATCH,
        );
        receiver.await.unwrap_or_else(|_| {
            Outcome::Unknown(error!(OutcomeUnknown, "the node is shutting down"))
        })
    }

    fn queue_request<T>(
        &self,
        partition_id: PartitionId,
        request: T,
        select_list: fn(&mut Requests) -> &mut Vec<T>,
        full_length: usize,
    ) {
        let batches = &self.0.batches;
        let start_sender = || {
            let queue = Arc::<RequestQueue>::default();
            let sender_id = self.0.environment.random.generate_u64();
            let sender =
                run_sender(Arc::downgrade(&self.0), queue.clone(), partition_id, sender_id);
            batches.senders.lock().spawn_on(sender, &self.0.runtime);
            queue
        };
        let queue = batches.queues.read().get(&partition_id).cloned();
        let queue = queue.unwrap_or_else(|| {
            batches.queues.write().entry(partition_id).or_insert_with(start_sender).clone()
        });
        let length = {
            let mut requests = queue.requests.lock();
            let list = select_list(&mut requests);
            list.push(request);
            list.len()
        };
        if length == 1 || length == full_length {
            queue.changed.notify_one();
        }
    }

    /// Fills the empty `batch` with `requests`, sends it, and answers their callers.
    async fn send_batch(
        self,
        mut batch: PartitionBatch,
        requests: Requests,
        omits_sent_events: bool,
    ) -> CompletedBatch {
        let (append_count, has_reads) = (requests.appends.len(), requests.has_reads());
        let Requests { appends, lookups, checks } = requests;
        let (appends, append_senders): (Vec<_>, Vec<_>) = appends.into_iter().unzip();
        let (mut lookups, waiters): (Vec<_>, Vec<_>) = lookups.into_iter().unzip();
        // The update that a tenant's first lookup receives serves the others too.
        let mut tenant_ids = FxHashSet::default();
        for (lookup, waiter) in lookups.iter_mut().zip(&waiters) {
            lookup.known_lsn =
                tenant_ids.insert(lookup.tenant_id).then(|| waiter.view.read().known_lsn);
        }
        let claims = checks.iter().flat_map(|check| &check.claims).copied().collect();
        let reads = BatchReads { lookups, claims, confirmation_ids: Vec::new(), omits_sent_events };
        (batch.appends, batch.reads) = (appends, has_reads.then_some(reads));

        let confirmations = &self.0.batches.leader_confirmations;
        let terms = confirmations.request_terms(&mut batch);
        let mut attempts = Attempts::default();
        let outcome =
            confirmations.cluster.call_partition(batch.partition_id, &batch, &mut attempts).await;
        let response_time = Instant::now();
        let (reads, schedule) = match outcome.into_response() {
            Ok(response) => {
                for (sender, result) in append_senders.into_iter().zip(response.appends) {
                    let _ = sender.send(Outcome::classify_result(result, attempts.may_be_applied));
                }
                (Ok(response.reads), response.schedule)
            }
            Err(outcome) => {
                append_senders.into_iter().for_each(|sender| _ = sender.send(outcome.clone()));
                (outcome.into_read_result().map(|_| None), None)
            }
        };
        if has_reads {
            let partition_id = batch.partition_id;
            let results = async { confirmations.confirm_reads(batch, reads?, terms).await }.await;
            self.answer_reads(partition_id, waiters, checks, results);
        }
        CompletedBatch { append_count, has_reads, schedule, response_time }
    }

    fn answer_reads(
        &self,
        partition_id: PartitionId,
        waiters: Vec<LookupWaiter>,
        checks: Vec<OwnershipCheck>,
        results: Result<ReadResults>,
    ) {
        match results {
            Ok(ReadResults { lookups, claims, .. }) => {
                let mut claim_results = claims.into_iter();
                for OwnershipCheck { claims, sender } in checks {
                    let results = Vec::from_iter(claim_results.by_ref().take(claims.len()));
                    let _ = sender.send(results.into_iter().collect());
                }
                for (waiter, response) in waiters.into_iter().zip(lookups) {
                    if let Some(update) = &response.update {
                        self.get_request_ids(partition_id).set_generation(update.generation);
                    }
                    let result = self.apply_response(waiter.tenant_id, &waiter.view, response);
                    let _ = waiter.sender.send(result);
                }
            }
            Err(error) => {
                checks.into_iter().for_each(|check| _ = check.sender.send(Err(error.clone())));
                waiters.into_iter().for_each(|waiter| _ = waiter.sender.send(Err(error.clone())));
            }
        }
    }
}

async fn run_sender(
    client: Weak<ClientState>,
    queue: Arc<RequestQueue>,
    partition_id: PartitionId,
    sender_id: u64,
) {
    let mut timing = BatchTiming::new(Instant::now());
    let mut pending_batches = FuturesUnordered::new();
    let mut timer = pin!(time::sleep(Duration::ZERO));
    loop {
        let lengths = queue.requests.lock().get_lengths();
        let deadline = match timing.choose_action(lengths, Instant::now()) {
            Action::Wait(deadline) => deadline,
            Action::Send { includes_reads } => {
                let Some(client) = client.upgrade().map(Client) else { return };
                let mut requests = queue.requests.lock().take_batch(includes_reads);
                // Reads that share a message with records wait for the sync. Only a paced leader needs that
                // saving. The two messages still leave in one write.
                let mut records = Requests::default();
                if !timing.has_schedule() || !requests.checks.is_empty() {
                    records.appends = std::mem::take(&mut requests.appends);
                }
                for requests in [requests, records] {
                    if requests.has_reads() || !requests.appends.is_empty() {
                        let omits_sent_events =
                            timing.pending_read_batch_count >= MIN_BACKLOGGED_BATCH_COUNT;
                        timing.pending_append_count += requests.appends.len();
                        timing.pending_read_batch_count += u32::from(requests.has_reads());
                        let batch = PartitionBatch {
                            partition_id,
                            sender_id,
                            appends: Vec::new(),
                            reads: None,
                        };
                        pending_batches.push(client.clone().send_batch(
                            batch,
                            requests,
                            omits_sent_events,
                        ));
                    }
                }
                continue;
            }
        };
        if let Some(deadline) = deadline.filter(|&deadline| deadline != timer.deadline()) {
            timer.as_mut().reset(deadline);
        }
        tokio::select! {
            biased;
            Some(batch) = pending_batches.next() => {
                let CompletedBatch { append_count, has_reads, schedule, response_time } = batch;
                timing.pending_append_count -= append_count;
                timing.pending_read_batch_count -= u32::from(has_reads);
                timing.set_schedule(schedule, response_time);
            }
            () = &mut timer, if deadline.is_some() => timing.handle_timeout(),
            () = queue.changed.notified() => {}
        }
    }
}
