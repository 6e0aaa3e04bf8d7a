//! The one loop that sends a record until its outcome is final.
//!
//! Invariant: a record gets a new request ID only after the log has rejected the previous one.

pub(crate) mod staging_window;

use std::{sync::Arc, time::Duration};

use pagefork_membership::{Attempts, LargeRecord, Outcome, Redirects};
use pagefork_protocol::{
    batch::Append,
    lookup::{GetTenantUpdate, LockAndAppend, TenantUpdate},
    ownership::TakeOwnership,
    record::{AppendRecord, AppendResponse, GetSessionGeneration, Record, SessionGeneration},
    routing::Routed,
};
use pagefork_types::{Error, ErrorCode, PartitionId, Result, ensure};
use tokio::time::{self, Instant};

use crate::{
    BranchLock, Client,
    request_ids::{RequestGuard, RequestIds},
};

/// A larger record joins no batch, and uses the bulk connections.
const MAX_SMALL_RECORD_BYTES: usize = 64 * 1024;
pub(crate) const BACKPRESSURE_TIMEOUT: Duration = Duration::from_secs(30);
const MIN_RESEND_DURATION: Duration = Duration::from_secs(120);
pub(crate) const RETRY_DELAY: Duration = Duration::from_millis(20);
/// The pause before a record of an admitted stage is sent to an overloaded leader again.
const MIN_OVERLOAD_DELAY: Duration = Duration::from_millis(100);
const MAX_OVERLOAD_DELAY: Duration = Duration::from_secs(2);

/// The failures that an append outlasts. Each variant includes the earlier ones.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(crate) enum RetryPolicy {
    LeaderChange,
    /// The log refuses the record because of the tenant's backlog, for up to `BACKPRESSURE_TIMEOUT`.
    Backpressure,
    /// The outcome is unknown, for `MIN_RESEND_DURATION` and then for as long as the log remembers it.
    UnknownOutcome,
}

impl Client {
    /// Applies `request` exactly once, or not at all, unless the error is `OutcomeUnknown`. With
    /// `deferred_lock`, the leader takes that lock first.
    pub(crate) async fn send_append(
        &self,
        request: AppendRecord,
        deferred_lock: Option<&BranchLock>,
        policy: RetryPolicy,
    ) -> Result<AppendResponse> {
        let (tenant_id, known_lsn) = (request.tenant_id, request.known_lsn);
        let mut append = match deferred_lock {
            Some(lock) => Append::WithLock(LockAndAppend {
                branch: lock.0.branch.name.clone(),
                node_id: lock.0.node_id,
                append: request,
            }),
            None => Append::Record(request),
        };
        let mut redirects = Redirects::default();
        let mut response = loop {
            let partition_id = self.0.cluster.locate_tenant(tenant_id);
            let results = append.get_record().record.list_forwarded_results();
            ensure!(
                results.iter().all(|it| it.write_id.partition_id == partition_id),
                HeadMoved,
                "the tenant has moved to partition_id={partition_id} since a write was forwarded"
            );
            // Only a log answers `TenantMoved` to a record, after it has looked for the request ID.
            let error = match self.append_to_partition(partition_id, &mut append, policy).await {
                Ok(response) => break response,
                Err(error) => error,
            };
            redirects.follow_redirect(&self.0.cluster, error).await?;
        };
        if let Some(known_lsn) = known_lsn.filter(|_| response.update.is_none()) {
            let commit_lsns = response.outcome.get_commit_lsns();
            let request = GetTenantUpdate { tenant_id, known_lsn, commit_lsns };
            response.update = Box::pin(self.fetch_tenant_update(request, policy)).await?;
        }
        Ok(response)
    }

    /// Follows an applied record, so it fails only with `OutcomeUnknown`.
    async fn fetch_tenant_update(
        &self,
        request: GetTenantUpdate,
        policy: RetryPolicy,
    ) -> Result<Option<TenantUpdate>> {
        loop {
            match self.0.cluster.query_tenant(&request).await {
                Err(error)
                    if error.code == ErrorCode::Unavailable
                        && policy == RetryPolicy::UnknownOutcome =>
                {
                    time::sleep(RETRY_DELAY).await
                }
                result => {
                    return result
                        .map_err(|error| Error::new(ErrorCode::OutcomeUnknown, error.message));
                }
            }
        }
    }

    async fn append_to_partition(
        &self,
        partition_id: PartitionId,
        append: &mut Append,
        policy: RetryPolicy,
    ) -> Result<AppendResponse> {
        let tenant_id = append.get_record().tenant_id;
        let _permit = match append.get_record().record.get_chunk_stage_id() {
            Some(stage_id) => {
                let permit =
                    self.0.staging_window.acquire_permit(partition_id, (tenant_id, stage_id));
                Some(Box::pin(permit).await)
            }
            None => None,
        };
        let (mut start_time, mut overload_delay) = (Instant::now(), MIN_OVERLOAD_DELAY);
        let continues_stage = append.get_record().record.continues_stage();
        let is_branch_operation = append.get_record().record.is_branch_operation();
        let mut guard = self.begin_request(partition_id).await?;
        let (mut attempts, mut is_first_attempt) = (Attempts::default(), true);
        let mut may_resend = policy == RetryPolicy::UnknownOutcome;
        let mut is_resent = false;
        let error = loop {
            append.get_record_mut().request_id = Some(guard.request_id);
            let may_join_batch = std::mem::take(&mut is_first_attempt);
            let attempt = self.attempt_append(partition_id, append, may_join_batch, &mut attempts);
            let outcome = match attempt.await {
                // The refusal may precede the log's deduplication.
                Outcome::Rejected(error) if is_resent && error.code == ErrorCode::QuotaExceeded => {
                    Outcome::Unknown(error)
                }
                outcome => outcome,
            };
            attempts.may_be_applied |= matches!(outcome, Outcome::Unknown(_));
            match outcome {
                Outcome::Retry(_) | Outcome::Unknown(_)
                    if may_join_batch && !attempts.has_timed_out() => {}
                Outcome::Rejected(error)
                    if error.code == ErrorCode::QuotaExceeded
                        && policy >= RetryPolicy::Backpressure
                        && start_time.elapsed() < BACKPRESSURE_TIMEOUT =>
                {
                    time::sleep(RETRY_DELAY).await;
                    guard = self.begin_request(partition_id).await?;
                    attempts = Attempts::default();
                }
                // Only an overloaded leader rejects a record with this code.
                Outcome::Rejected(error)
                    if continues_stage && error.code == ErrorCode::Unavailable =>
                {
                    time::sleep(overload_delay).await;
                    overload_delay = MAX_OVERLOAD_DELAY.min(overload_delay * 2);
                    guard = self.begin_request(partition_id).await?;
                    (attempts, start_time) = (Attempts::default(), Instant::now());
                }
                Outcome::Unknown(_) if may_resend => {
                    time::sleep(RETRY_DELAY).await;
                    // The log forgets no outcome within one generation, however long it is unreachable.
                    may_resend = start_time.elapsed() < MIN_RESEND_DURATION
                        || !(self.fetch_generation(partition_id).await)
                            .is_ok_and(|generation| generation != guard.request_id.generation);
                    is_resent = true;
                    attempts.restart_timeout();
                }
                outcome => match outcome.into_result() {
                    Ok(response) => {
                        guard.owner.set_generation(response.generation);
                        return Ok(response);
                    }
                    Err(error) => break error,
                },
            }
        };
        let record_refusal = |name| self.get_tenant_quota(tenant_id).record_catalog_refusal(name);
        match error.code {
            ErrorCode::OutcomeUnknown => guard.owner.clear_generation(),
            ErrorCode::StorageQuotaExceeded => record_refusal("max_storage_bytes"),
            ErrorCode::QuotaExceeded if is_branch_operation => record_refusal("max_branches"),
            _ => {}
        }
        Err(error)
    }

    async fn attempt_append(
        &self,
        partition_id: PartitionId,
        append: &Append,
        may_join_batch: bool,
        attempts: &mut Attempts,
    ) -> Outcome<AppendResponse> {
        let request = append.get_record();
        let is_bulk = request.record.get_page_bytes() > Some(MAX_SMALL_RECORD_BYTES);
        let cluster = if is_bulk { &self.0.bulk_cluster } else { &self.0.cluster };
        // A staged commit waits for a second entry, which would delay the rest of its batch.
        let is_staged = request.record.list_commits().any(|commit| commit.stage_id.is_some());
        // While a copy to a follower is unanswered, an overloaded leader's refusal would not be definite.
        let large_record = (is_bulk || request.record.continues_stage()).then(|| LargeRecord {
            size_bytes: request.record.get_inline_page_bytes(),
            stage: request.record.get_chunk_stage_id().map(|id| (request.tenant_id, id)),
        });
        match append {
            _ if matches!(request.record, Record::AcquireOwnership { .. }) => {
                let request =
                    Routed { partition_id, request: TakeOwnership { append: request.clone() } };
                Box::pin(cluster.call_partition(partition_id, &request, attempts)).await
            }
            _ if may_join_batch && !is_bulk && !is_staged => {
                self.append_in_batch(partition_id, append.clone()).await
            }
            Append::Record(request) => {
                let request = Routed { partition_id, request: request.clone() };
                Box::pin(cluster.append_to_partition(
                    partition_id,
                    &request,
                    large_record,
                    attempts,
                ))
                .await
            }
            Append::WithLock(request) => {
                let request = Routed { partition_id, request: request.clone() };
                Box::pin(cluster.append_to_partition(
                    partition_id,
                    &request,
                    large_record,
                    attempts,
                ))
                .await
            }
        }
    }

    async fn begin_request(&self, partition_id: PartitionId) -> Result<RequestGuard> {
        let (request_ids, generation) = self.find_generation(partition_id).await?;
        Ok(request_ids.begin_request(generation))
    }

    /// Returns the partition's request IDs, and a recent generation.
    pub(crate) async fn find_generation(
        &self,
        partition_id: PartitionId,
    ) -> Result<(Arc<RequestIds>, SessionGeneration)> {
        let request_ids = self.get_request_ids(partition_id);
        let generation = match request_ids.get_recent_generation() {
            Some(generation) => generation,
            None => {
                let generation = self.fetch_generation(partition_id).await?;
                request_ids.set_generation(generation);
                generation
            }
        };
        Ok((request_ids, generation))
    }

    async fn fetch_generation(&self, partition_id: PartitionId) -> Result<SessionGeneration> {
        let request = GetSessionGeneration { partition_id };
        Box::pin(self.0.cluster.query_partition(partition_id, &request)).await
    }
}
