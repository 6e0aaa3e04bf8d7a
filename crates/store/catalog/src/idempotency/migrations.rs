//! Takes over the outcomes that earlier releases stored. `crate::migrations` calls these steps.

use pagefork_protocol::record::StoredOutcome;
use pagefork_types::{Result, TenantId, Timestamp, codec};

use crate::{
    Catalog, Effects,
    idempotency::store::{IDEMPOTENCY_WINDOW, OutcomeStore},
};

impl OutcomeStore {
    /// Encodes the outcomes from a snapshot of `format_version` in the current format.
    pub fn convert_outcomes(&mut self, format_version: u32) -> Result<()> {
        for (tenant_id, mut tenant) in std::mem::take(&mut self.tenants) {
            for (key, bytes) in std::mem::take(&mut tenant.by_key) {
                let outcome: StoredOutcome = codec::decode_version(&bytes, format_version)?;
                tenant.by_key.insert(key, codec::encode(&outcome).into());
            }
            self.tenants.insert(tenant_id, tenant);
        }
        Ok(())
    }

    /// Earlier rules refused every key of a marked tenant, and did not mark the purged ones.
    pub fn extend_legacy_window(&mut self) {
        let marks =
            self.predecessors.iter().filter(|((id, predecessor_id), _)| id == predecessor_id);
        self.legacy_window_end = marks.map(|(_, &time)| time).chain(self.legacy_window_end).max();
    }
}

impl Catalog {
    /// `last_entry_time` is that of the last entry under the rules before `PartitionOutcomes`.
    pub(crate) fn start_legacy_window(&mut self, last_entry_time: Timestamp) {
        let end_time = last_entry_time + IDEMPOTENCY_WINDOW;
        self.outcomes.legacy_window_end =
            (self.has_had_tenants() && end_time > self.get_time()).then_some(end_time);
    }

    /// Before `RulesVersion::PartitionOutcomes`, a creation or undelete recorded no predecessors.
    fn list_tenants_with_unknown_predecessors(&self) -> Vec<TenantId> {
        let tenants = self.tenants.values().filter(|tenant| {
            tenant.created_at + IDEMPOTENCY_WINDOW > self.get_time() || tenant.directory_version > 0
        });
        tenants.map(|tenant| tenant.id).collect()
    }

    pub(crate) fn mark_unknown_predecessors(&mut self) {
        for tenant_id in self.list_tenants_with_unknown_predecessors() {
            self.outcomes.add_predecessor((tenant_id, tenant_id), self.get_time());
        }
    }

    /// Also marks the purged tenants, because the same rules discarded a tenant's outcomes with it.
    pub(crate) fn mark_incomplete_outcomes(&mut self, last_entry_time: Timestamp) {
        let end_time = last_entry_time + IDEMPOTENCY_WINDOW;
        if end_time > self.get_time() {
            let tenant_ids = self.list_tenants_with_unknown_predecessors();
            for &tenant_id in tenant_ids.iter().chain(&self.purged_tenants) {
                self.outcomes.set_predecessor_expiry((tenant_id, tenant_id), end_time);
            }
        }
    }

    /// Takes over the outcomes that the tenants kept before `RulesVersion::PartitionOutcomes`.
    pub(crate) fn migrate_outcomes(&mut self, effects: &mut Effects) {
        let now = self.get_time();
        for (&tenant_id, tenant) in &self.tenants {
            for (&key, (request_hash, outcome)) in &tenant.idempotent_outcomes {
                let outcome =
                    StoredOutcome { request_hash: *request_hash, result: Ok(outcome.clone()) };
                self.outcomes.add_outcome(tenant_id, key, &outcome, None, now);
            }
        }
        self.modify_all_tenants(effects, |tenant, _| tenant.idempotent_outcomes.clear());
    }
}
