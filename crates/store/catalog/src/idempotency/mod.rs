//! The outcomes of requests with an `Idempotency-Key`. See journal/decisions/idempotency.md.
//!
//! Invariants:
//! - The first success or final refusal of a key is its only outcome for [`IDEMPOTENCY_WINDOW`], also if
//!   its tenant is purged meanwhile. A request that its token's scope always excludes needs no stored refusal.
//! - No outcome is evicted. When their memory is used up, requests with new keys are refused.

mod migrations;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use imbl::{OrdMap, OrdSet, Vector};
use pagefork_protocol::{
    record::{FindOutcome, IdempotencyKey, OutcomeLookup, Record, RecordOutcome, StoredOutcome},
    tenant::{Principal, TokenScope},
};
use pagefork_types::{Lsn, Result, TenantId, Timestamp, codec, ensure};
use serde::{Deserialize, Serialize};

use crate::{Catalog, Effects, RecordCommand, access::require_admin};

pub(crate) const IDEMPOTENCY_WINDOW: Duration = Duration::from_secs(600);
/// The memory of an outcome's allocation header and index entries.
const OUTCOME_OVERHEAD_BYTES: u64 = 88;
/// The limit of a partition whose settings are not installed yet.
const MIN_MEMORY_LIMIT_BYTES: u64 = 256 << 10;
/// Holds the outcomes of 500 forks and 500 deletions a second.
const BRANCH_JOB_MEMORY_BYTES: u64 = 96 << 20;
/// Other tenants cannot take this from a tenant. Only the administrator can raise its total, by creating tenants.
const GUARANTEED_TENANT_BYTES: u64 = 8 << 10;
const MAX_EXPIRIES_PER_ENTRY: usize = 1024;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct OutcomeStore {
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    tenants: OrdMap<TenantId, TenantOutcomes>,
    /// The time at which each key expires, ascending.
    expiries: Vector<(Timestamp, TenantId, u64)>,
    size_bytes: u64,
    /// Indexed by [`ReserveKind`].
    reserves: [Reserve; 2],
    /// The expiry time of each pair of a tenant and its predecessor. An upgrade to `RulesVersion::OutageDetection` paired
    /// a tenant with itself if its predecessors were unknown.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    predecessors: OrdMap<(TenantId, TenantId), Timestamp>,
    predecessor_expiries: OrdSet<(Timestamp, (TenantId, TenantId))>,
    /// Keys are refused until this time, when the last request under the rules before `PartitionOutcomes` leaves its window.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<5, _, _>")]
    legacy_window_end: Option<Timestamp>,
}

#[derive(Clone, Copy)]
enum ReserveKind {
    /// For tenants with few outcomes.
    LowUsage,
    /// For tenant tokens' records other than branch operations, such as revocations.
    Management,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Reserve {
    /// In the order of `OutcomeStore::expiries`.
    keys: Vector<(TenantId, u64)>,
    /// The part of `OutcomeStore::size_bytes` that belongs to `keys`.
    size_bytes: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct TenantOutcomes {
    /// Each value is an encoded `StoredOutcome`, which takes a third of the decoded one's memory. A format
    /// version that adds a field to it must call `convert_outcomes`, and extend `compute_outcome_size`.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    by_key: OrdMap<u64, Arc<[u8]>>,
    size_bytes: u64,
}

/// Each token has its own key space, so one token cannot read another's outcomes.
pub(crate) fn compute_key(principal: Principal, key_hash: u128) -> u64 {
    key_hash as u64 ^ (key_hash >> 64) as u64 ^ principal.get_token().map_or(0, |(id, _)| id.0)
}

/// `max_backlog_bytes` is half of the partition's share of its node's memory for caches and buffers.
fn compute_memory_limit(max_backlog_bytes: u64) -> u64 {
    let quarter_share_bytes = max_backlog_bytes / 2;
    (BRANCH_JOB_MEMORY_BYTES.clamp(quarter_share_bytes, quarter_share_bytes.saturating_mul(3)))
        .max(MIN_MEMORY_LIMIT_BYTES)
}

/// Returns whether the scope of `principal` excludes `record` in every state of the tenant.
fn is_outside_scope(principal: Principal, record: &Record) -> bool {
    match principal.get_token() {
        Some((_, TokenScope::Read(_))) => true,
        Some((_, TokenScope::Write(_))) => {
            !matches!(record.strip_precondition(), Record::Commit(_) | Record::StoreOutcome(_))
        }
        _ => false,
    }
}

/// Omits the fields that format version 5 added, so that the replay of an earlier release's entries reaches the
/// memory limit at the same entry.
fn compute_outcome_size(outcome: &StoredOutcome, encoded_bytes: usize) -> u64 {
    let added_field = match &outcome.result {
        Ok(RecordOutcome::Branch { branch, .. }) => codec::encode(&branch.ttl_origin),
        Ok(RecordOutcome::Tenant(info)) => codec::encode(&info.restorable_branch_count),
        _ => Vec::new(),
    };
    OUTCOME_OVERHEAD_BYTES + (encoded_bytes - added_field.len()) as u64
}

impl OutcomeStore {
    fn get_outcome(&self, tenant_id: TenantId, key: u64) -> Result<Option<StoredOutcome>> {
        let bytes = self.tenants.get(&tenant_id).and_then(|tenant| tenant.by_key.get(&key));
        bytes.map(|bytes| codec::decode(bytes)).transpose()
    }

    fn add_outcome(
        &mut self,
        tenant_id: TenantId,
        key: u64,
        outcome: &StoredOutcome,
        reserve_kind: Option<ReserveKind>,
        now: Timestamp,
    ) {
        let bytes = codec::encode(outcome);
        let size_bytes = compute_outcome_size(outcome, bytes.len());
        let tenant = self.tenants.entry(tenant_id).or_default();
        tenant.by_key.insert(key, bytes.into());
        tenant.size_bytes += size_bytes;
        self.size_bytes += size_bytes;
        if let Some(kind) = reserve_kind {
            let reserve = &mut self.reserves[kind as usize];
            reserve.keys.push_back((tenant_id, key));
            reserve.size_bytes += size_bytes;
        }
        self.expiries.push_back((now + IDEMPOTENCY_WINDOW, tenant_id, key));
    }

    fn add_refusals(
        &mut self,
        tenant_id: TenantId,
        keys: Vec<(Principal, IdempotencyKey)>,
        now: Timestamp,
    ) {
        for (principal, IdempotencyKey { key_hash, request_hash }) in keys {
            let key = compute_key(principal, key_hash);
            if self.get_outcome(tenant_id, key) == Ok(None) {
                let outcome = StoredOutcome::create_tenant_refusal(request_hash);
                self.add_outcome(tenant_id, key, &outcome, None, now);
            }
        }
    }

    fn add_predecessor(&mut self, pair: (TenantId, TenantId), now: Timestamp) {
        let expiry_time = now + IDEMPOTENCY_WINDOW;
        if let Some(previous_time) = self.predecessors.insert(pair, expiry_time) {
            self.predecessor_expiries.remove(&(previous_time, pair));
        }
        self.predecessor_expiries.insert((expiry_time, pair));
    }

    /// Frees the keys of the commits at `lsns`, which a forced recovery has dropped, so that their retries apply.
    pub fn remove_commit_outcomes(&mut self, tenant_id: TenantId, lsns: &BTreeSet<Lsn>) {
        let Some(tenant) = self.tenants.get(&tenant_id).filter(|_| !lsns.is_empty()).cloned()
        else {
            return;
        };
        for &key in tenant.by_key.keys() {
            if let Ok(Some(outcome)) = self.get_outcome(tenant_id, key)
                && matches!(outcome.result, Ok(RecordOutcome::Committed(lsn)) if lsns.contains(&lsn))
            {
                self.expiries.retain(|it| (it.1, it.2) != (tenant_id, key));
                let size_bytes = self.remove_outcome(tenant_id, key);
                for reserve in &mut self.reserves {
                    if let Some(index) = reserve.keys.index_of(&(tenant_id, key)) {
                        reserve.keys.remove(index);
                        reserve.size_bytes -= size_bytes;
                    }
                }
            }
        }
    }

    /// Returns the outcome's size. The caller updates `expiries` and `reserves`.
    fn remove_outcome(&mut self, tenant_id: TenantId, key: u64) -> u64 {
        let tenant = self.tenants.get_mut(&tenant_id).expect("the tenant has an outcome");
        let bytes = tenant.by_key.remove(&key).expect("a key has one expiry");
        let outcome = codec::decode(&bytes).expect("the outcome has the current format");
        let size_bytes = compute_outcome_size(&outcome, bytes.len());
        tenant.size_bytes -= size_bytes;
        self.size_bytes -= size_bytes;
        if tenant.by_key.is_empty() {
            self.tenants.remove(&tenant_id);
        }
        size_bytes
    }

    pub fn get_next_expiry(&self) -> Option<Timestamp> {
        let outcome_expiry = self.expiries.front().map(|&(time, ..)| time);
        let predecessor_expiry = self.predecessor_expiries.get_min().map(|&(time, _)| time);
        [outcome_expiry, predecessor_expiry, self.legacy_window_end].into_iter().flatten().min()
    }

    /// Fails while a key may have been used under the rules before `PartitionOutcomes`, which kept too few outcomes to tell.
    /// The code is `Overloaded`, because the caller would retry `Unavailable` until its timeout.
    fn check_legacy_window(&self, tenant_id: TenantId) -> Result<()> {
        let marked_until = self.predecessors.get(&(tenant_id, tenant_id)).copied();
        ensure!(
            self.legacy_window_end.or(marked_until).is_none(),
            Overloaded,
            "this Idempotency-Key may have been used before the upgrade; send the request without a key, or \
             ten minutes after the earlier release stopped"
        );
        Ok(())
    }

    pub fn remove_expired_entries(&mut self, now: Timestamp) {
        self.legacy_window_end.take_if(|time| *time <= now);
        while let Some(&(time, pair)) = self.predecessor_expiries.get_min()
            && time <= now
        {
            self.predecessor_expiries.remove_min();
            self.predecessors.remove(&pair);
        }
        for _ in 0..MAX_EXPIRIES_PER_ENTRY {
            let Some(&(_, tenant_id, key)) = self.expiries.front().filter(|it| it.0 <= now) else {
                return;
            };
            self.expiries.pop_front();
            let size_bytes = self.remove_outcome(tenant_id, key);
            for reserve in &mut self.reserves {
                if reserve.keys.front() == Some(&(tenant_id, key)) {
                    reserve.keys.pop_front();
                    reserve.size_bytes -= size_bytes;
                }
            }
        }
    }
}

impl Catalog {
    pub fn find_outcome(&self, request: &FindOutcome) -> Result<OutcomeLookup> {
        let (store, key) = (&self.outcomes, compute_key(request.principal, request.key_hash));
        request.tenant_ids.iter().try_for_each(|&id| store.check_legacy_window(id))?;
        let outcome = (request.tenant_ids.iter())
            .filter_map(|&id| store.get_outcome(id, key).transpose())
            .min_by_key(|outcome| outcome.as_ref().is_ok_and(StoredOutcome::is_tenant_refusal));
        let predecessor_ids = (request.tenant_ids.iter().take(1))
            .flat_map(|&id| store.predecessors.range((id, TenantId(0))..=(id, TenantId(u64::MAX))))
            .map(|(&(_, predecessor_id), _)| predecessor_id);
        Ok(OutcomeLookup {
            outcome: outcome.transpose()?,
            predecessor_ids: predecessor_ids.collect(),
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
            self.outcomes.add_refusals(tenant_id, keys, now);
            return Ok(RecordOutcome::Done);
        }
        let key =
            (command.idempotency_key.take()).map(|IdempotencyKey { key_hash, request_hash }| {
                (compute_key(principal, key_hash), request_hash)
            });
        let mut reserve_kind = None;
        if let Some((key, request_hash)) = key {
            self.find_tenant(tenant_id, principal)?;
            if self.rules_version.waits_for_legacy_keys() {
                self.outcomes.check_legacy_window(tenant_id)?;
            }
            if let Some(outcome) = self.outcomes.get_outcome(tenant_id, key)? {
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
        let Some((key, request_hash)) = key.filter(|_| is_final) else { return result };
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
