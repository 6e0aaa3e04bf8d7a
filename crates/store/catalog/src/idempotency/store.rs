//! Holds a partition's outcomes in encoded form, and accounts for their memory.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use imbl::{OrdMap, OrdSet, Vector};
use pagefork_protocol::{
    record::{IdempotencyKey, RecordOutcome, StoredOutcome},
    tenant::Principal,
};
use pagefork_types::{Lsn, Result, TenantId, Timestamp, codec, ensure};
use serde::{Deserialize, Serialize};

use crate::RulesVersion;

pub(crate) const IDEMPOTENCY_WINDOW: Duration = Duration::from_secs(600);
/// The memory of an outcome's allocation header and index entries.
const OUTCOME_OVERHEAD_BYTES: u64 = 88;
const MAX_EXPIRIES_PER_ENTRY: usize = 1024;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct OutcomeStore {
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    pub(super) tenants: OrdMap<TenantId, TenantOutcomes>,
    /// The time at which each key expires, ascending.
    pub(super) expiries: Vector<(Timestamp, TenantId, u64)>,
    pub(super) size_bytes: u64,
    /// Indexed by [`ReserveKind`].
    pub(super) reserves: [Reserve; 2],
    /// The expiry time of each pair of a tenant and its predecessor. A tenant that is paired with itself is *marked*:
    /// the rules before `PartitionOutcomes` have not recorded its predecessors, or have purged it with its outcomes.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    pub(super) predecessors: OrdMap<(TenantId, TenantId), Timestamp>,
    predecessor_expiries: OrdSet<(Timestamp, (TenantId, TenantId))>,
    /// Keys are refused until this time, when the last request under the rules before `PartitionOutcomes` leaves its window.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<5, _, _>")]
    pub(super) legacy_window_end: Option<Timestamp>,
}

#[derive(Clone, Copy)]
pub(super) enum ReserveKind {
    /// For tenants with few outcomes.
    LowUsage,
    /// For tenant tokens' records other than branch operations, such as revocations.
    Management,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Reserve {
    /// In the order of `OutcomeStore::expiries`.
    pub(super) keys: Vector<(TenantId, u64)>,
    /// The part of `OutcomeStore::size_bytes` that belongs to `keys`.
    pub(super) size_bytes: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct TenantOutcomes {
    /// Each value is an encoded `StoredOutcome`, which takes a third of the decoded one's memory. A format
    /// version that adds a field to it must call `convert_outcomes`, and extend `compute_outcome_size`.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    pub(super) by_key: OrdMap<u64, Arc<[u8]>>,
    pub(super) size_bytes: u64,
}

/// Each principal has its own key space, so one token cannot read another's outcomes.
pub(super) fn compute_key(
    principal: Principal,
    key_hash: u128,
    rules_version: RulesVersion,
) -> u64 {
    let key_space =
        if rules_version.separates_keys_by_principal() { principal.compute_key_space() } else { 0 };
    compute_legacy_key(principal, key_hash) ^ key_space
}

/// All admin tokens share one key space, as do all tokens with one ID.
pub(crate) fn compute_legacy_key(principal: Principal, key_hash: u128) -> u64 {
    key_hash as u64 ^ (key_hash >> 64) as u64 ^ principal.get_token().map_or(0, |(id, _)| id.0)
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
    /// Also finds the outcomes of earlier rules, which expire ten minutes after an upgrade.
    pub(crate) fn find_outcome(
        &self,
        tenant_id: TenantId,
        principal: Principal,
        key_hash: u128,
    ) -> Result<Option<StoredOutcome>> {
        match self.get_outcome(tenant_id, compute_legacy_key(principal, key_hash))? {
            None => {
                self.get_outcome(tenant_id, compute_key(principal, key_hash, RulesVersion::CURRENT))
            }
            outcome => Ok(outcome),
        }
    }

    pub(super) fn get_outcome(
        &self,
        tenant_id: TenantId,
        key: u64,
    ) -> Result<Option<StoredOutcome>> {
        let bytes = self.tenants.get(&tenant_id).and_then(|tenant| tenant.by_key.get(&key));
        bytes.map(|bytes| codec::decode(bytes)).transpose()
    }

    pub(super) fn add_outcome(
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

    pub(super) fn add_refusals(
        &mut self,
        tenant_id: TenantId,
        keys: Vec<(Principal, IdempotencyKey)>,
        now: Timestamp,
        rules_version: RulesVersion,
    ) {
        for (principal, IdempotencyKey { key_hash, request_hash }) in keys {
            if self.find_outcome(tenant_id, principal, key_hash) == Ok(None) {
                let key = compute_key(principal, key_hash, rules_version);
                let outcome = StoredOutcome::create_tenant_refusal(request_hash);
                self.add_outcome(tenant_id, key, &outcome, None, now);
            }
        }
    }

    pub(super) fn add_predecessor(&mut self, pair: (TenantId, TenantId), now: Timestamp) {
        self.set_predecessor_expiry(pair, now + IDEMPOTENCY_WINDOW);
    }

    pub(super) fn set_predecessor_expiry(
        &mut self,
        pair: (TenantId, TenantId),
        expiry_time: Timestamp,
    ) {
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
    pub(super) fn remove_outcome(&mut self, tenant_id: TenantId, key: u64) -> u64 {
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

    pub(super) fn is_marked(&self, tenant_id: TenantId) -> bool {
        self.predecessors.contains_key(&(tenant_id, tenant_id))
    }

    /// Fails while a key may have been used under the rules before `PartitionOutcomes`, which kept too few outcomes to tell.
    /// The code is `Overloaded`, because the caller would retry `Unavailable` until its timeout.
    pub(super) fn check_legacy_window(
        &self,
        tenant_id: TenantId,
        rules_version: RulesVersion,
    ) -> Result<()> {
        ensure!(
            self.legacy_window_end.is_none()
                && (rules_version.marks_incomplete_outcomes() || !self.is_marked(tenant_id)),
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
