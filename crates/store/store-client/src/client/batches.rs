//! Sends a partition's records, lookups and ownership checks in batches, from one task.
//!
//! Invariant: a batch is formed after its last read was requested, and is confirmed after it was formed,
//! so each read is linearizable.

use std::{
    pin::pin,
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use futures_util::{FutureExt, StreamExt, stream::FuturesUnordered};
use pagefork_membership::{Attempts, Cluster, Outcome};
use pagefork_platform::get_polling_thread_index;
use pagefork_protocol::{
    batch::{Append, BatchReads, PartitionBatch, ReadResults},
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
    runtime::Handle,
    sync::{Notify, oneshot},
    task::JoinSet,
    time::{self, Instant},
};

use crate::{
    BranchAddress, Client, Snapshot,
    batch_timing::{
        Action, BatchPacing, BatchTiming, ConfirmationMethod, MAX_APPENDS_PER_BATCH,
        MAX_LOOKUPS_PER_BATCH, MIN_OVERLAPPING_LOOKUP_COUNT, RequestCounts,
    },
    client::{ClientState, lock::LockState},
    leader_confirmation::LeaderConfirmations,
    tenant_view::SharedTenantView,
};

/// From this many unanswered batches of reads on, the leader omits the events that it has already sent.
const MIN_BACKLOGGED_BATCH_COUNT: u32 = 2;

/// A lookup that has waited this long for the records of its batch is sent again, because it needs no disk.
const SHARED_LOOKUP_TIMEOUT: Duration = Duration::from_millis(50);

struct LookupWaiter {
    tenant_id: TenantId,
    view: SharedTenantView,
    /// Its release must not overtake the request for it, even if the caller stops waiting.
    lock: Option<Arc<LockState>>,
    /// `None` once the lookup has moved to a later batch.
    sender: Option<oneshot::Sender<Result<SnapshotInfo>>>,
}

impl LookupWaiter {
    fn send_result(self, result: Result<SnapshotInfo>) {
        if let Some(sender) = self.sender {
            let _ = sender.send(result);
        }
    }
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
    fn count_requests(&self) -> RequestCounts {
        RequestCounts {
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
    /// See `BatchTiming::concurrent_request_count`.
    awaited_count: AtomicUsize,
    /// Notified for the first request of each kind, for one that may make a batch due, and at `awaited_count` requests.
    changed: Notify,
}

pub(crate) struct Batches {
    leader_confirmations: LeaderConfirmations,
    queues: RwLock<FxHashMap<PartitionId, Arc<RequestQueue>>>,
    senders: Mutex<JoinSet<()>>,
    pacing: OnceLock<BatchPacing>,
    runtime: Handle,
}

impl Batches {
    /// Its senders run on the current runtime.
    pub fn new(cluster: &Cluster) -> Self {
        let (queues, senders, pacing) = Default::default();
        let (leader_confirmations, runtime) =
            (LeaderConfirmations::new(cluster), Handle::current());
        Self { leader_confirmations, queues, senders, pacing, runtime }
    }
}

async fn receive_read_result<T>(receiver: oneshot::Receiver<Result<T>>) -> Result<T> {
    receiver.await.map_err(|_| error!(Unavailable, "the node is shutting down"))?
}

impl Client {
    /// Lets a busy node with few cores send fewer and larger batches. Must precede the first request.
    pub fn set_batch_pacing(&self, pacing: BatchPacing) {
        let result = self.0.batches.pacing.set(pacing);
        assert!(result.is_ok(), "the pacing is set once, before the first request");
    }

    /// A polling thread has its own senders and connections, so that its requests wake no other thread.
    fn get_batches(&self) -> &Batches {
        let Some(index) = get_polling_thread_index() else { return &self.0.batches };
        self.0.polling_batches[index].get_or_init(|| {
            let cluster = &self.0.cluster;
            Batches::new(&cluster.with_rpc_client(cluster.get_rpc_client().create_polling_client()))
        })
    }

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
            let (view, lock, sender) = (view.clone(), lock.clone(), Some(sender));
            let waiter = LookupWaiter { tenant_id, view, lock, sender };
            self.queue_lookup(partition_id, create_request(), waiter);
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

    fn queue_lookup(&self, partition_id: PartitionId, lookup: OpenSnapshot, waiter: LookupWaiter) {
        self.queue_request(
            partition_id,
            (lookup, waiter),
            |requests| &mut requests.lookups,
            MIN_OVERLAPPING_LOOKUP_COUNT,
        );
    }

    fn queue_request<T>(
        &self,
        partition_id: PartitionId,
        request: T,
        select_list: fn(&mut Requests) -> &mut Vec<T>,
        notification_interval: usize,
    ) {
        let batches = self.get_batches();
        let start_sender = || {
            let queue = Arc::<RequestQueue>::default();
            let sender_id = self.0.environment.random.generate_u64();
            let pacing = *batches.pacing.get_or_init(BatchPacing::default);
            let timing = BatchTiming::new(pacing, Instant::now());
            let client = Arc::downgrade(&self.0);
            let sender = run_sender(client, queue.clone(), timing, partition_id, sender_id);
            batches.senders.lock().spawn_on(sender, &batches.runtime);
            queue
        };
        let queue = batches.queues.read().get(&partition_id).cloned();
        let queue = queue.unwrap_or_else(|| {
            batches.queues.write().entry(partition_id).or_insert_with(start_sender).clone()
        });
        let (length, total_count) = {
            let mut requests = queue.requests.lock();
            let list = select_list(&mut requests);
            list.push(request);
            (list.len(), requests.count_requests().compute_total())
        };
        if length == 1
            || length.is_multiple_of(notification_interval)
            || total_count == queue.awaited_count.load(Ordering::Relaxed)
        {
            queue.changed.notify_one();
        }
    }

    /// Fills the empty `batch` with `requests`, sends it, and answers their callers. Returns the round trip
    /// without the leader's own time, unless the batch has failed.
    async fn send_batch(
        self,
        mut batch: PartitionBatch,
        requests: Requests,
        method: Option<ConfirmationMethod>,
        omits_sent_events: bool,
    ) -> Option<Duration> {
        let has_reads = requests.has_reads();
        let Requests { appends, lookups, checks } = requests;
        let (appends, append_senders): (Vec<_>, Vec<_>) = appends.into_iter().unzip();
        let (mut lookups, mut waiters): (Vec<_>, Vec<_>) = lookups.into_iter().unzip();
        // The update that a tenant's first lookup receives serves the others too.
        let mut tenant_ids = FxHashSet::default();
        for (lookup, waiter) in lookups.iter_mut().zip(&waiters) {
            lookup.known_lsn =
                tenant_ids.insert(lookup.tenant_id).then(|| waiter.view.read().known_lsn);
        }
        let claims = checks.iter().flat_map(|check| &check.claims).copied().collect();
        let reads = BatchReads { lookups, claims, confirmation_ids: Vec::new(), omits_sent_events };
        (batch.appends, batch.reads) = (appends, has_reads.then_some(reads));

        let confirmations = &self.get_batches().leader_confirmations;
        let asks_followers = method == Some(ConfirmationMethod::AskFollowers);
        let terms = confirmations.request_terms(&mut batch, asks_followers);
        let mut attempts = Attempts::default();
        let outcome = {
            let mut call = pin!(confirmations.cluster.call_partition(
                batch.partition_id,
                &batch,
                &mut attempts
            ));
            let is_shared = has_reads && !batch.appends.is_empty();
            tokio::select! {
                biased;
                outcome = &mut call => outcome,
                () = time::sleep(SHARED_LOOKUP_TIMEOUT), if is_shared => {
                    self.requeue_lookups(&batch, &mut waiters);
                    call.await
                }
            }
        };
        let (reads, round_trip) = match outcome.into_response() {
            Ok(response) => {
                let round_trip = attempts.start_time.elapsed().saturating_sub(response.duration);
                for (sender, result) in append_senders.into_iter().zip(response.appends) {
                    let _ = sender.send(Outcome::classify_result(result, attempts.may_be_applied));
                }
                (Ok(response.reads), Some(round_trip))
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
        round_trip
    }

    /// A lookup with a lock stays, because its copy in `batch` could take the lock after its release.
    fn requeue_lookups(&self, batch: &PartitionBatch, waiters: &mut [LookupWaiter]) {
        let lookups = batch.reads.iter().flat_map(|reads| &reads.lookups);
        for (lookup, waiter) in lookups.zip(waiters).filter(|(_, waiter)| waiter.lock.is_none()) {
            let (view, sender) = (waiter.view.clone(), waiter.sender.take());
            let waiter = LookupWaiter { tenant_id: waiter.tenant_id, view, lock: None, sender };
            self.queue_lookup(batch.partition_id, lookup.clone(), waiter);
        }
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
                    waiter.send_result(result);
                }
            }
            Err(error) => {
                checks.into_iter().for_each(|check| _ = check.sender.send(Err(error.clone())));
                waiters.into_iter().for_each(|waiter| waiter.send_result(Err(error.clone())));
            }
        }
    }
}

async fn run_sender(
    client: Weak<ClientState>,
    queue: Arc<RequestQueue>,
    mut timing: BatchTiming,
    partition_id: PartitionId,
    sender_id: u64,
) {
    let mut pending_batches = FuturesUnordered::new();
    let mut timer = pin!(time::sleep(Duration::ZERO));
    loop {
        let (queued, now) = (queue.requests.lock().count_requests(), Instant::now());
        let deadline = match timing.choose_action(queued, now) {
            Action::Wait(deadline) => deadline,
            Action::Send(method) => {
                let Some(client) = client.upgrade().map(Client) else { return };
                let mut requests = queue.requests.lock().take_batch(method.is_some());
                // Two messages still leave in one write.
                let mut records = Requests::default();
                // An ownership check may have arrived since the choice.
                if method != Some(ConfirmationMethod::SharedEntry) || !requests.checks.is_empty() {
                    records.appends = std::mem::take(&mut requests.appends);
                }
                for requests in [requests, records] {
                    let counts = requests.count_requests();
                    if counts.compute_total() == 0 {
                        continue;
                    }
                    let omits_sent_events =
                        timing.pending_read_batch_count >= MIN_BACKLOGGED_BATCH_COUNT;
                    timing.record_send(counts, now);
                    let batch = PartitionBatch {
                        partition_id,
                        sender_id,
                        appends: Vec::new(),
                        reads: None,
                    };
                    let send =
                        client.clone().send_batch(batch, requests, method, omits_sent_events);
                    pending_batches.push(send.map(move |round_trip| (counts, round_trip)));
                }
                continue;
            }
        };
        if let Some(deadline) = deadline.filter(|&deadline| deadline != timer.deadline()) {
            timer.as_mut().reset(deadline);
        }
        tokio::select! {
            biased;
            Some((counts, round_trip)) = pending_batches.next() => {
                timing.record_response(counts, round_trip, queue.requests.lock().count_requests());
                queue.awaited_count.store(timing.concurrent_request_count, Ordering::Relaxed);
            }
            () = &mut timer, if deadline.is_some() => {}
            () = queue.changed.notified() => {}
        }
    }
}
