//! Moves a tenant's outcomes to another partition. Each keeps its expiry time.

use pagefork_types::{TenantId, Timestamp};
use serde::{Deserialize, Serialize};

use super::store::{OutcomeStore, TenantOutcomes};

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct OutcomeCopy {
    outcomes: Option<TenantOutcomes>,
    /// The expiry time of each key, ascending.
    expiries: Vec<(Timestamp, u64)>,
    /// Each with its expiry time.
    predecessors: Vec<(TenantId, Timestamp)>,
}

impl OutcomeStore {
    pub fn get_tenant_bytes(&self, tenant_id: TenantId) -> u64 {
        self.tenants.get(&tenant_id).map_or(0, |tenant| tenant.size_bytes)
    }

    pub fn copy_tenant(&self, tenant_id: TenantId) -> OutcomeCopy {
        let expiries = self.expiries.iter().filter(|&&(_, id, _)| id == tenant_id);
        let pairs = (tenant_id, TenantId(0))..=(tenant_id, TenantId(u64::MAX));
        let predecessors = self.predecessors.range(pairs).map(|(&(_, id), &time)| (id, time));
        // The target has no legacy window, so it must look for the tenant's unrecorded predecessors.
        let legacy_marker = self.legacy_window_end.map(|time| (tenant_id, time));
        OutcomeCopy {
            outcomes: self.tenants.get(&tenant_id).cloned(),
            expiries: expiries.map(|&(time, _, key)| (time, key)).collect(),
            predecessors: predecessors.chain(legacy_marker).collect(),
        }
    }

    /// The predecessors remain until they expire.
    pub fn remove_tenant(&mut self, tenant_id: TenantId) {
        if !self.tenants.contains_key(&tenant_id) {
            return;
        }
        for index in 0..self.reserves.len() {
            for (id, key) in std::mem::take(&mut self.reserves[index].keys) {
                if id == tenant_id {
                    self.reserves[index].size_bytes -= self.remove_outcome(id, key);
                } else {
                    self.reserves[index].keys.push_back((id, key));
                }
            }
        }
        self.size_bytes -= self.tenants.remove(&tenant_id).map_or(0, |tenant| tenant.size_bytes);
        self.expiries =
            self.expiries.iter().copied().filter(|&(_, id, _)| id != tenant_id).collect();
    }

    pub fn insert_tenant(&mut self, tenant_id: TenantId, copy: &OutcomeCopy) {
        self.remove_tenant(tenant_id);
        for &(predecessor_id, time) in &copy.predecessors {
            self.set_predecessor_expiry((tenant_id, predecessor_id), time);
        }
        let Some(outcomes) = &copy.outcomes else { return };
        self.size_bytes += outcomes.size_bytes;
        self.tenants.insert(tenant_id, outcomes.clone());
        let mut expiries = Vec::from_iter(self.expiries.iter().copied());
        expiries.extend(copy.expiries.iter().map(|&(time, key)| (time, tenant_id, key)));
        // A stable sort keeps the order of the reserves' keys.
        expiries.sort_by_key(|&(time, ..)| time);
        self.expiries = expiries.into();
    }
}
