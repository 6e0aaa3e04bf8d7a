//! Enforces a tenant's rate and connection quotas on this node, before work enters a shared queue.
//!
//! The partition leader holds the tenant's token buckets. This node spends from local copies of
//! its share, and reports what it spent in the background. Only the first use of a tenant, and a
//! connection beyond the grant, wait for the leader. While the leader is unreachable, the last grant
//! stays in force.

mod connections;
mod lists;
mod metrics;
mod reporter;

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use pagefork_protocol::{
    metering::{BranchMeters, Meters},
    quota::{PerRate, Quota, QuotaGrant, Rate, StorageState, UsageCounters, UsageReport},
};
use pagefork_scheduler::{
    FairSemaphore, Isolation, Permit, PermitRequest, Priority, SemaphoreConfig, Stage,
    StageFutureExt, TokenBucket,
};
use pagefork_types::{Result, TenantId, ensure, error};
use parking_lot::{Mutex, MutexGuard};
use tokio::{
    sync::Notify,
    time::{self, Instant},
};

pub(crate) use self::reporter::Quotas;
use self::{connections::ConnectionCounts, metrics::QuotaMetrics, reporter::ReportQueue};
pub use self::{connections::ConnectionPermit, lists::ListPermit};

const BURST_DURATION: Duration = Duration::from_secs(1);
/// New work is refused if it would wait longer than this for the tenant's earlier work.
const MAX_ADMISSION_DELAY: Duration = Duration::from_secs(1);
/// Bounds one delay. The debt remains.
const MAX_DELAY: Duration = Duration::from_secs(30);
/// Without a grant within this time, the default quota applies until one arrives.
const FIRST_GRANT_TIMEOUT: Duration = Duration::from_millis(500);
/// Twice what the log admits at once. More would only fill its queue, which then refuses new commits.
const MAX_STAGING_BYTES: u64 = 4 << 20;
/// A tenant is near a rate limit once its unreported use exceeds this part of one second's local share.
const PROMPT_REPORT_SHARE_DIVISOR: u64 = 8;
/// This much unreported use, in the order of `Rate::ALL`, is reported promptly under any limit. Only a grant
/// reveals a lowered quota, a new storage state or a write limit.
const PROMPT_REPORT_COSTS: PerRate<u64> = PerRate([400, 256 << 10, 50, 100_000]);

/// One tenant's quota on this node. Clones share their state.
#[derive(Clone)]
pub struct TenantQuota(Arc<SharedState>);

struct SharedState {
    tenant_id: TenantId,
    metrics: Arc<QuotaMetrics>,
    state: Mutex<QuotaState>,
    /// Notified after each report, and when a connection closes.
    state_changed: Notify,
    /// One permit per byte of the chunks in flight, of all of the tenant's commits.
    staging_permits: OnceLock<FairSemaphore>,
    list_permits: OnceLock<lists::ListPermits>,
}

struct QuotaState {
    quota: Quota,
    buckets: PerRate<TokenBucket>,
    /// When the last admitted work of low priority will have been paid for.
    low_priority_deadlines: PerRate<Instant>,
    unreported_usage: UsageCounters,
    unreported_meters: Meters,
    /// The limits that were in force when `unreported_usage` began.
    unreported_rate_limits: PerRate<u64>,
    connections: ConnectionCounts,
    storage_state: StorageState,
    has_storage_write_limit: bool,
    /// Whether the first report has ended or timed out.
    is_initialized: bool,
    /// That of the tenant's partition.
    report_queue: Arc<ReportQueue>,
    is_report_queued: bool,
    reported_at: Instant,
}

impl QuotaState {
    /// Returns whether the tenant is busy or near a limit, where a late report would make a limit inexact.
    fn needs_prompt_report(&mut self, now: Instant) -> bool {
        let used = self.unreported_usage.used;
        self.has_storage_write_limit
            || self.storage_state != StorageState::WithinQuota
            || !self.connections.has_spares()
            || self.unreported_usage.refusal_count > 0
            || Rate::ALL.into_iter().any(|rate| {
                let bucket = &mut self.buckets[rate];
                used[rate]
                    > PROMPT_REPORT_COSTS[rate].min(bucket.get_rate() / PROMPT_REPORT_SHARE_DIVISOR)
                    || bucket.get_balance(now) < bucket.get_rate() as f64 / 2.0
            })
    }
}

impl TenantQuota {
    fn new(
        tenant_id: TenantId,
        report_queue: Arc<ReportQueue>,
        metrics: Arc<QuotaMetrics>,
    ) -> Self {
        let (quota, now) = (Quota::default(), Instant::now());
        let rate_limits = PerRate::from_fn(|rate| quota.get_rate_limit(rate));
        let state = QuotaState {
            quota,
            buckets: PerRate::from_fn(|rate| {
                TokenBucket::new(rate_limits[rate], BURST_DURATION, now)
            }),
            low_priority_deadlines: PerRate([now; 4]),
            unreported_usage: UsageCounters::default(),
            unreported_meters: Meters::default(),
            unreported_rate_limits: rate_limits,
            connections: ConnectionCounts::default(),
            storage_state: StorageState::WithinQuota,
            has_storage_write_limit: false,
            is_initialized: false,
            report_queue,
            is_report_queued: false,
            reported_at: now,
        };
        let (state, state_changed) = (Mutex::new(state), Notify::new());
        let staging_permits = OnceLock::new();
        Self(Arc::new(SharedState {
            tenant_id,
            metrics,
            state,
            state_changed,
            staging_permits,
            list_permits: OnceLock::new(),
        }))
    }

    /// Waits until the tenant has less than `MAX_STAGING_BYTES` of chunks in flight from this node.
    pub(crate) async fn acquire_staging_permit(
        &self,
        size_bytes: u64,
        priority: Priority,
    ) -> Result<Permit> {
        let config = SemaphoreConfig::new(Isolation::Enabled, MAX_STAGING_BYTES, usize::MAX);
        let permits = self.0.staging_permits.get_or_init(|| FairSemaphore::new(config));
        let tenant_id = self.0.tenant_id;
        let request =
            PermitRequest { tenant_id, priority, cost: size_bytes, permit_count: size_bytes };
        Ok(permits.acquire_permit(request).await?)
    }

    /// Charges new work, and waits until the tenant has paid for it. `cost` may be 0 for work that is
    /// charged afterwards.
    ///
    /// Fails at once with `QuotaExceeded`, and charges nothing, if the tenant's earlier work takes
    /// more than a second to pay for. A single sequential client is therefore only slowed.
    pub async fn admit_work(&self, rate: Rate, cost: u64, priority: Priority) -> Result<()> {
        self.admit_work_within(rate, cost, priority, MAX_ADMISSION_DELAY).await
    }

    /// Charges a part of admitted work, and waits until the tenant has paid for it.
    pub async fn throttle_work(&self, rate: Rate, cost: u64, priority: Priority) {
        let result = self.admit_work_within(rate, cost, priority, Duration::MAX).await;
        result.expect("no delay exceeds Duration::MAX");
    }

    /// Charges finished work. The tenant's next work waits for it.
    pub fn charge_work(&self, rate: Rate, cost: u64) {
        let mut state = self.lock_for_use();
        state.buckets[rate].consume_tokens(cost, Instant::now());
        state.unreported_usage.used[rate] += cost;
    }

    /// Charges the CPU time of [`pagefork_platform::poll_while_busy`]. Returns false if the tenant is in debt.
    pub fn charge_polling(&self, cpu_time: Duration) -> bool {
        self.charge_work(Rate::SqlCpuMicros, cpu_time.as_micros() as u64);
        !self.get_local_rate(Rate::SqlCpuMicros).1
    }

    pub fn add_meters(&self, is_throwaway: bool, values: BranchMeters) {
        let mut state = self.lock_for_use();
        let meters = state.unreported_meters.get_mut(is_throwaway);
        *meters = meters.combine_with(&values, u64::saturating_add);
    }

    /// Counts bytes that a client receives from a branch.
    pub fn add_egress(&self, is_throwaway: bool, size_bytes: usize) {
        self.lock_for_use().unreported_meters.get_mut(is_throwaway).egress_bytes +=
            size_bytes as u64;
    }

    /// Returns this node's share of the rate limit, and whether the tenant is in debt. It serves work
    /// that cannot wait here, such as that of another process.
    pub fn get_local_rate(&self, rate: Rate) -> (u64, bool) {
        let bucket = &mut self.0.state.lock().buckets[rate];
        (bucket.get_rate(), bucket.get_balance(Instant::now()) < 0.0)
    }

    /// Returns whether half of the burst would remain after `cost`.
    pub(crate) fn has_spare_capacity(&self, rate: Rate, cost: u64) -> bool {
        let bucket = &mut self.0.state.lock().buckets[rate];
        let burst = bucket.get_rate() as f64 * BURST_DURATION.as_secs_f64();
        bucket.get_balance(Instant::now()) - cost as f64 >= burst / 2.0
    }

    /// Returns the state at the last report.
    pub fn get_storage_state(&self) -> StorageState {
        self.0.state.lock().storage_state
    }

    /// Fetches the tenant's current quota from the leader.
    pub async fn refresh_grant(&self) {
        self.0.state.lock().is_initialized = false;
        self.wait_for_first_grant().await;
    }

    pub(crate) async fn admit_work_within(
        &self,
        rate: Rate,
        cost: u64,
        priority: Priority,
        max_delay: Duration,
    ) -> Result<()> {
        self.wait_for_first_grant().await;
        let (mut delay, mut limit) = self.reserve_tokens(rate, cost, priority, max_delay)?;
        // A long delay is taken in steps, so that a raised quota shortens it.
        while !delay.is_zero() {
            let step = delay.min(MAX_ADMISSION_DELAY);
            Box::pin(time::sleep(step)).count_as(Stage::Quota).await;
            self.0.metrics.record_delay(rate, step);
            let mut state = self.lock_for_use();
            state.unreported_usage.throttled_micros += step.as_micros() as u64;
            let previous_limit = std::mem::replace(&mut limit, state.quota.get_rate_limit(rate));
            delay = (delay - step).mul_f64((previous_limit as f64 / limit as f64).min(1.0));
        }
        Ok(())
    }

    /// Returns how long the work that is already charged delays new work.
    pub(crate) fn get_delay(&self, rate: Rate) -> Duration {
        self.lock_for_use().buckets[rate].get_delay(Instant::now())
    }

    /// Returns the delay of the work, and the limit from which it was computed.
    fn reserve_tokens(
        &self,
        rate: Rate,
        cost: u64,
        priority: Priority,
        max_delay: Duration,
    ) -> Result<(Duration, u64)> {
        let (mut state, now) = (self.lock_for_use(), Instant::now());
        // The tenant may be within its own quota, so its commits wait as long as they can.
        let is_storage_limit = rate == Rate::WriteBytes && state.has_storage_write_limit;
        let max_delay = if is_storage_limit { max_delay.max(MAX_DELAY) } else { max_delay };
        // Work of high priority overtakes the work of low priority that is still waiting.
        let overtaken_duration = match priority {
            Priority::High => state.low_priority_deadlines[rate].saturating_duration_since(now),
            Priority::Low => Duration::ZERO,
        };
        let overtaken_duration = overtaken_duration.min(MAX_ADMISSION_DELAY);
        if state.buckets[rate].get_delay(now).saturating_sub(overtaken_duration) > max_delay {
            let name = rate.get_quota_name();
            self.record_refusal(&mut state, name);
            let value = state.quota.list_values()[rate as usize];
            ensure!(
                !is_storage_limit,
                QuotaExceeded,
                "storage nodes limit the tenant to {name}={value} until garbage collection or a repair has caught up; retry later"
            );
            return Err(error!(
                QuotaExceeded,
                "the tenant exceeds its quota {name}={value}; retry later"
            ));
        }
        let delay = state.buckets[rate].consume_tokens(cost, now);
        state.unreported_usage.used[rate] += cost;
        if priority == Priority::Low {
            state.low_priority_deadlines[rate] = now + delay;
        }
        let delay = delay.saturating_sub(overtaken_duration).min(MAX_DELAY);
        Ok((delay, state.quota.get_rate_limit(rate)))
    }

    pub(crate) fn record_catalog_refusal(&self, quota_name: &'static str) {
        self.record_refusal(&mut self.lock_for_use(), quota_name);
    }

    fn record_refusal(&self, state: &mut QuotaState, quota_name: &'static str) {
        state.unreported_usage.refusal_count += 1;
        self.0.metrics.record_refusal(quota_name);
    }

    pub(crate) async fn wait_for_first_grant(&self) {
        if self.0.state.lock().is_initialized {
            return;
        }
        let wait_for_report = async {
            loop {
                let state_changed = self.0.state_changed.notified();
                if self.0.state.lock().is_initialized {
                    return;
                }
                self.request_urgent_report();
                state_changed.await;
            }
        };
        let wait_for_report = Box::pin(time::timeout(FIRST_GRANT_TIMEOUT, wait_for_report));
        if wait_for_report.count_as(Stage::Quota).await.is_err() {
            self.0.state.lock().is_initialized = true;
        }
    }

    fn request_urgent_report(&self) {
        self.lock_for_use().report_queue.mark_urgent();
    }

    /// Locks the state, and includes the tenant in the next report.
    fn lock_for_use(&self) -> MutexGuard<'_, QuotaState> {
        let mut state = self.0.state.lock();
        if !std::mem::replace(&mut state.is_report_queued, true) {
            state.report_queue.add_tenant(self.0.tenant_id);
        }
        state
    }

    fn take_report(&self) -> UsageReport {
        let state = &mut *self.0.state.lock();
        state.is_report_queued = false;
        state.reported_at = Instant::now();
        let rate_limits = PerRate::from_fn(|rate| state.quota.get_rate_limit(rate));
        UsageReport {
            tenant_id: self.0.tenant_id,
            usage: std::mem::take(&mut state.unreported_usage),
            meters: std::mem::take(&mut state.unreported_meters),
            rate_limits: std::mem::replace(&mut state.unreported_rate_limits, rate_limits),
            open_connection_count: state.connections.open_count,
            requested_connection_count: state.connections.take_peak_count(),
        }
    }

    /// Adds the usage of a report that reached the wrong partition to the next one.
    fn repeat_report(&self, report: &UsageReport) {
        let mut state = self.lock_for_use();
        state.unreported_usage =
            state.unreported_usage.combine_with(&report.usage, u64::saturating_add);
        state.unreported_meters =
            state.unreported_meters.combine_with(&report.meters, u64::saturating_add);
    }

    /// `grant` is `None` if the report failed, or the tenant does not exist.
    fn apply_grant(&self, grant: Option<QuotaGrant>) {
        let (mut guard, now) = (self.0.state.lock(), Instant::now());
        let state = &mut *guard;
        state.is_initialized = true;
        state.connections.apply_grant(grant.as_ref(), state.quota.max_connections);
        if let Some(QuotaGrant {
            quota,
            balances,
            shares,
            storage_state,
            has_storage_write_limit,
            ..
        }) = grant
        {
            state.has_storage_write_limit = has_storage_write_limit;
            (state.quota, state.storage_state) = (quota, storage_state);
            for rate in Rate::ALL {
                let (limit, share) = (quota.get_rate_limit(rate), f64::from(shares[rate]));
                let unreported_cost = state.unreported_usage.used[rate];
                let previous_limit = &mut state.unreported_rate_limits[rate];
                if unreported_cost == 0 || limit > *previous_limit {
                    *previous_limit = limit;
                }
                let unreported_cost =
                    unreported_cost as f64 * limit as f64 / *previous_limit as f64;
                let local_limit = ((limit as f64 * share) as u64).max(1);
                let balance = f64::from(balances[rate]) * local_limit as f64 / limit as f64;
                state.buckets[rate] = TokenBucket::new(local_limit, BURST_DURATION, now);
                state.buckets[rate].set_balance(balance - unreported_cost, now);
            }
        }
        let needs_report = state.connections.needs_report();
        drop(guard);
        if needs_report {
            drop(self.lock_for_use());
        }
        self.0.state_changed.notify_waiters();
    }
}
