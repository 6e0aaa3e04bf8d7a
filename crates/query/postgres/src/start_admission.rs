//! Refuses forks while instances start more slowly than they are requested, so that the admitted jobs finish.
//! See journal/decisions/postgres-start-costs.md.
//!
//! Invariants:
//! - A burst of starts that ends within [`ACTIVATION_DELAY`] causes no refusal.
//! - The starts of one tenant cause no refusal for a tenant that has none.

use std::time::Duration;

use pagefork_types::TenantId;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

/// The limit is one unfinished start for each core, and at least this.
const MIN_START_LIMIT: usize = 8;
/// Refusals begin once the count of starts has stayed at the limit for this long.
const ACTIVATION_DELAY: Duration = Duration::from_secs(1);
/// For this long after a refusal, the next one needs no [`ACTIVATION_DELAY`].
const DEACTIVATION_DELAY: Duration = Duration::from_secs(4);

pub struct StartAdmission {
    start_limit: usize,
    state: Mutex<AdmissionState>,
}

#[derive(Default)]
struct AdmissionState {
    /// The waiting and running starts.
    tenant_start_counts: FxHashMap<TenantId, usize>,
    start_count: usize,
    /// When `start_count` reached the limit, unless it is below it.
    saturation_time: Option<Instant>,
    refusal_time: Option<Instant>,
}

/// Counts as an unfinished start until it is dropped.
pub struct PendingStart<'a> {
    admission: &'a StartAdmission,
    tenant_id: TenantId,
}

impl AdmissionState {
    fn is_active(&self) -> bool {
        self.saturation_time.is_some_and(|time| time.elapsed() >= ACTIVATION_DELAY)
            || self.refusal_time.is_some_and(|time| time.elapsed() < DEACTIVATION_DELAY)
    }
}

impl StartAdmission {
    pub fn new(core_count: u64) -> Self {
        Self { start_limit: MIN_START_LIMIT.max(core_count as usize), state: Mutex::default() }
    }

    pub fn record_start(&self, tenant_id: TenantId) -> PendingStart<'_> {
        let mut state = self.state.lock();
        *state.tenant_start_counts.entry(tenant_id).or_default() += 1;
        state.start_count += 1;
        if state.start_count == self.start_limit {
            state.saturation_time = Some(Instant::now());
        }
        PendingStart { admission: self, tenant_id }
    }

    pub fn may_refuse_forks(&self) -> bool {
        self.state.lock().is_active()
    }

    pub fn try_admit_fork(&self, tenant_id: TenantId) -> bool {
        let mut state = self.state.lock();
        if state.start_count < self.start_limit || !state.is_active() {
            return true;
        }
        let counts = &state.tenant_start_counts;
        let largest_count = counts.values().copied().max().unwrap_or(0);
        let is_admitted = !counts.contains_key(&tenant_id)
            && state.start_count - largest_count < self.start_limit;
        if !is_admitted {
            state.refusal_time = Some(Instant::now());
        }
        is_admitted
    }
}

impl Drop for PendingStart<'_> {
    fn drop(&mut self) {
        let mut state = self.admission.state.lock();
        let count = state.tenant_start_counts.get_mut(&self.tenant_id).expect("it was counted");
        *count -= 1;
        if *count == 0 {
            state.tenant_start_counts.remove(&self.tenant_id);
        }
        state.start_count -= 1;
        if state.start_count < self.admission.start_limit {
            state.saturation_time = None;
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn refuse_forks_only_during_a_sustained_backlog() {
        let admission = StartAdmission::new(16);
        let record_starts =
            || Vec::from_iter((0..20).map(|id| admission.record_start(TenantId(id))));
        let try_admit_fork = || admission.try_admit_fork(TenantId(99));
        let starts = record_starts();
        assert!(try_admit_fork());
        advance(ACTIVATION_DELAY).await;
        assert!(!try_admit_fork());
        drop(starts);
        assert!(try_admit_fork() && admission.may_refuse_forks());

        let starts = record_starts();
        assert!(!try_admit_fork());
        drop(starts);
        advance(DEACTIVATION_DELAY).await;
        let _starts = record_starts();
        assert!(try_admit_fork() && !admission.may_refuse_forks());
    }

    #[tokio::test(start_paused = true)]
    async fn refuse_only_the_tenant_that_has_the_backlog() {
        let admission = StartAdmission::new(16);
        let _starts = Vec::from_iter((0..100).map(|_| admission.record_start(TenantId(1))));
        advance(ACTIVATION_DELAY).await;
        assert!(!admission.try_admit_fork(TenantId(1)));
        assert!(admission.try_admit_fork(TenantId(2)));
    }
}
