//! The outcomes of requests with an `Idempotency-Key`. See journal/decisions/idempotency.md.
//!
//! Invariants:
//! - The first success or final refusal of a key is its only outcome for [`store::IDEMPOTENCY_WINDOW`], also if
//!   its tenant is purged meanwhile. A request that its token's scope always excludes needs no stored refusal.
//! - No outcome is evicted. When their memory is used up, requests with new keys are refused.

mod migrations;
pub(crate) mod store;
pub(crate) mod transfer;

use pagefork_protocol::{
    record::{FindOutcome, IdempotencyKey, OutcomeLookup, Record, RecordOutcome, StoredOutcome},
    tenant::{Principal, TokenScope},
};
use pagefork_types::{Result, TenantId, ensure};

use crate::{
    Catalog, Effects, RecordCommand,
    access::require_admin,
    idempotency::store::{ReserveKind, compute_key},
};

/// The limit of a partition whose settings are not installed yet.
const MIN_MEMORY_LIMIT_BYTES: u64 = 256 << 10;
/// Holds the outcomes of 500 forks and 500 deletions a second.
const BRANCH_JOB_MEMORY_BYTES: u64 = 96 << 20;
/// Other tenants cannot take this from a tenant. Only the administrator can raise its total, by creating tenants.
const GUARANTEED_TENANT_BYTES: u64 = 8 << 10;

/// `max_backlog_bytes` is half of the partition's share of its node's memory for caches and buffers.
fn compute_memory_limit(max_backlog_bytes: u64) -> u64 {
    let quarter_share_bytes = max_backlog_bytes / 2;
    (BRANCH_JOB_MEMORY_BYTES.clamp(quarter_share_bytes, quarter_share_bytes.saturating_mul(3)))
        .max(MIN_MEMORY_LIMIT_BYTES)
}

/// Returns whether the scope of `principal` excludes `record` in every state of the tenant.
fn is_outside_scope(principal: Principal, record: &Record) -> bool {
    match principal.get_token() {
        Some((_, TokenScope::Read(_) | TokenScope::Replication(_))) => true,
        Some((_, TokenScope::Write(_))) => {
            !matches!(record.strip_precondition(), Record::Commit(_) | Record::StoreOutcome(_))
        }
        _ => false,
    }
}

impl Catalog {
    pub fn find_outcome(&self, request: &FindOutcome) -> Result<OutcomeLookup> {
        let store = &self.outcomes;
        request.tenant_ids.iter().try_for_each(|&id| self.check_residence(id))?;
        request
            .tenant_ids
            .iter()
            .try_for_each(|&id| store.check_legacy_window(id, self.rules_version))?;
        let outcome = (request.tenant_ids.iter())
            .filter_map(|&id| {
                store.find_outcome(id, request.principal, request.key_hash).transpose()
            })
            .min_by_key(|outcome| outcome.as_ref().is_ok_and(StoredOutcome::is_tenant_refusal));
        let mut marked_ids = request.tenant_ids.iter().filter(|&&id| store.is_marked(id));
        let predecessor_ids = (request.tenant_ids.iter().take(1))
            .flat_map(|&id| store.predecessors.range((id, TenantId(0))..=(id, TenantId(u64::MAX))))
            .filter_map(|(&(id, predecessor_id), _)| {
                (id != predecessor_id).then_some(predecessor_id)
            });
        Ok(OutcomeLookup {
            outcome: outcome.transpose()?,
            predecessor_ids: predecessor_ids.collect(),
            has_unknown_predecessors: marked_ids.clone().next().is_some(),
            has_discarded_outcomes: marked_ids.any(|&id| self.is_purged(id)),
        })
    }

    pub(crate) fn apply_record_idempotently(
        &mut self,
        mut command: RecordCommand,
        effects: &mut Effects,
    ) -> Result<RecordOutcome> {
        if !self.rules_version.stores_outcomes_in_partition() {
            return self.apply_record(command, effects);
        }
        let (tenant_id, principal, now) = (command.tenant_id, command.principal, self.get_time());
        if let Record::AddPredecessors(predecessor_ids) = command.record {
            require_admin(principal)?;
            predecessor_ids
                .into_iter()
                .for_each(|id| self.outcomes.add_predecessor((tenant_id, id), now));
            return Ok(RecordOutcome::Done);
        }
        if let Record::AddRefusals(keys) = command.record {
            require_admin(principal)?;
            self.outcomes.add_refusals(tenant_id, keys, now, self.rules_version);
            return Ok(RecordOutcome::Done);
        }
        let key = command.idempotency_key.take();
        let mut reserve_kind = None;
        if let Some(IdempotencyKey { key_hash, request_hash }) = key {
            self.find_tenant(tenant_id, principal)?;
            if self.rules_version.waits_for_legacy_keys() {
                self.outcomes.check_legacy_window(tenant_id, self.rules_version)?;
            }
            if let Some(outcome) = self.outcomes.find_outcome(tenant_id, principal, key_hash)? {
                // The writer would cache its pages at the LSN of the other commit.
                ensure!(
                    !matches!(command.record, Record::Commit(_)),
                    OutcomeUnknown,
                    "another request with this Idempotency-Key ended meanwhile; repeat the request for its outcome"
                );
                return outcome.replay_result(request_hash);
            }
            reserve_kind = self.check_outcome_memory(&command)?;
        }
        let stores_refusal = !is_outside_scope(principal, &command.record);
        let mut result = self.apply_record(command, effects);
        if let (Ok(RecordOutcome::Branch { branch, .. }), Some(tenant)) =
            (&mut result, self.get_tenant(tenant_id))
        {
            tenant.complete_branch_info(branch);
        }
        let is_final = result
            .as_ref()
            .err()
            .is_none_or(|error| stores_refusal && error.code.is_final_refusal());
        let Some(IdempotencyKey { key_hash, request_hash }) = key.filter(|_| is_final) else {
            return result;
        };
        let key = compute_key(principal, key_hash, self.rules_version);
        let outcome = StoredOutcome { request_hash, result };
        self.outcomes.add_outcome(tenant_id, key, &outcome, reserve_kind, now);
        outcome.result
    }

    /// Returns the reserve that the outcome must use, if any. `LowUsage`, a further quarter of the limit, admits
    /// a tenant whose outcomes are no larger than its free part, so it refuses the largest tenants first.
    fn check_outcome_memory(&self, command: &RecordCommand) -> Result<Option<ReserveKind>> {
        let store = &self.outcomes;
        let max_bytes = compute_memory_limit(self.get_settings().max_backlog_bytes);
        // A token cannot block a principal with a wider scope, nor branch operations a revocation.
        let (extra_bytes, is_management) =
            match (command.principal.get_token(), command.record.is_branch_operation()) {
                (None, false) => return Ok(None),
                (None, true) => (max_bytes / 8, false),
                (Some((_, TokenScope::Tenant)), false) => (max_bytes / 16, true),
                (Some((_, TokenScope::Tenant)), true) => (max_bytes / 16, false),
                (Some(_), _) => (0, false),
            };
        let [low_usage_bytes, management_bytes] = store.reserves.each_ref().map(|it| it.size_bytes);
        if store.size_bytes - low_usage_bytes - management_bytes < max_bytes + extra_bytes {
            return Ok(None);
        }
        if is_management && management_bytes < max_bytes / 8 {
            return Ok(Some(ReserveKind::Management));
        }
        let tenant_bytes = store.tenants.get(&command.tenant_id).map_or(0, |it| it.size_bytes);
        let free_bytes = (max_bytes / 4).saturating_sub(low_usage_bytes);
        // Each burst halves `free_bytes`, so a further eighth of the limit is allocated in small shares.
        let min_share_bytes = (max_bytes / 8 * 3).saturating_sub(low_usage_bytes) / 64;
        ensure!(
            tenant_bytes <= free_bytes.max(min_share_bytes)
                || (self.rules_version.guarantees_outcome_memory()
                    && tenant_bytes <= GUARANTEED_TENANT_BYTES),
            QuotaExceeded,
            "the tenant's requests with an Idempotency-Key of the last ten minutes occupy {tenant_bytes} bytes, \
             and its log partition has no memory for more; retry later"
        );
        Ok(Some(ReserveKind::LowUsage))
    }
}
