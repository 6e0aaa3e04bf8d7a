//! Divides the node's file descriptors between the tenants' sessions.
//!
//! Invariant: a tenant gets a session only while it has fewer than remain free, so it cannot take them all.

use std::sync::Arc;

use pagefork_types::{Result, TenantId, ensure};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

/// A session takes three, and an instance four. The rest is for other connections and files.
const DESCRIPTORS_PER_SESSION: u64 = 4;

pub struct DescriptorBudget {
    descriptor_limit: u64,
    counts: Arc<Mutex<SessionCounts>>,
}

#[derive(Default)]
struct SessionCounts {
    total: u64,
    by_tenant: FxHashMap<TenantId, u64>,
}

pub struct DescriptorPermit(Arc<Mutex<SessionCounts>>, TenantId);

impl DescriptorBudget {
    pub fn new(descriptor_limit: u64) -> Self {
        Self { descriptor_limit, counts: Arc::default() }
    }

    /// Returns the number of sessions and instances together.
    pub fn get_capacity(&self) -> u64 {
        self.descriptor_limit / DESCRIPTORS_PER_SESSION
    }

    /// Reaches 0 when the tenant with the most sessions gets no other.
    pub fn measure_free_fraction(&self, instance_count: usize) -> f64 {
        let counts = self.counts.lock();
        let session_count = counts.by_tenant.values().max().unwrap_or(&0);
        let used_count = session_count + counts.total + instance_count as u64;
        1.0 - used_count as f64 / self.get_capacity() as f64
    }

    pub fn acquire_permit(&self, id: TenantId, instance_count: usize) -> Result<DescriptorPermit> {
        let (limit, counts) = (self.descriptor_limit, &mut *self.counts.lock());
        let used_count = counts.total + instance_count as u64;
        let session_count = counts.by_tenant.get(&id).copied().unwrap_or(0);
        ensure!(
            session_count + used_count < self.get_capacity(),
            QuotaExceeded,
            "too many sessions for the query node's limit of {limit} open files: the tenant has \
             session_count={session_count}"
        );
        counts.total += 1;
        counts.by_tenant.insert(id, session_count + 1);
        Ok(DescriptorPermit(self.counts.clone(), id))
    }
}

impl Drop for DescriptorPermit {
    fn drop(&mut self) {
        let counts = &mut *self.0.lock();
        counts.total -= 1;
        if let Some(count @ 2..) = counts.by_tenant.remove(&self.1) {
            counts.by_tenant.insert(self.1, count - 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn leave_descriptors_to_other_tenants() {
        let budget = DescriptorBudget::new(2048);
        let fill_budget = |id| {
            Vec::from_iter(std::iter::from_fn(|| budget.acquire_permit(TenantId(id), 12).ok()))
        };
        let permits = [1, 2].map(fill_budget);
        assert_eq!(permits.each_ref().map(Vec::len), [250, 125]);
        assert!(budget.measure_free_fraction(12) <= 0.0);
        drop(permits);
        assert_eq!(budget.measure_free_fraction(128), 0.75);
        assert_eq!(fill_budget(2).len(), 250);
    }
}
