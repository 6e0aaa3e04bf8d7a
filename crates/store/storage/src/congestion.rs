//! Limits the rate of bulk work to what leaves the disk reads of light tenants fast.
//!
//! A node does not know its disk's limits, and a cloud volume that is throttled delays every request
//! alike. So the rate has no limit until light tenants' reads are slow. It then drops below the
//! throughput at that time, and recovers along a cubic curve: quickly at first, slowly around that
//! throughput, and without bound later. Slow reads count if they exceed the [`LatencyNoise`], or if no fast one follows them.
//!
//! Invariant: the rate is never below `min_bulk_bytes_per_second`, so bulk work does not starve.

use std::time::Duration;

use pagefork_scheduler::TokenBucket;
use pagefork_types::TenantId;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use crate::{StorageConfig, latency_noise::LatencyNoise, pacer::BURST_DURATION};

/// The cost of one disk operation, as the bytes that a typical volume transfers in the same time.
pub(crate) const OPERATION_COST_BYTES: u64 = 32 << 10;

const INTERVAL: Duration = Duration::from_millis(100);
/// A tenant is light while its cost, which halves in each interval, is at most this.
const MAX_LIGHT_COST_BYTES: u64 = 16 * OPERATION_COST_BYTES;
/// The disk is congested once this many reads of an interval, and this fraction of all, were slow.
const MIN_SLOW_READ_COUNT: u32 = 2;
const SLOW_READ_DIVISOR: u32 = 50;
/// The peak throughput decays by this factor in each interval.
const PEAK_DECAY: f64 = 0.9;
/// The disk is idle while its peak load is at most the minimum rate divided by this.
const IDLE_RATE_DIVISOR: u64 = 4;
const RATE_REDUCTION: f64 = 0.25;
/// Bulk work pauses for this long at a reduction, so that the disk's queue empties.
const DRAIN_DURATION: Duration = Duration::from_millis(30);
/// The time after which the rate is back at the throughput that caused the congestion.
const RECOVERY_DURATION: Duration = Duration::from_secs(4);
/// After this long without congestion, the rate has no limit.
const LIMIT_DURATION: Duration = Duration::from_secs(20);
/// A standing queue at the disk is shortened by this factor.
pub(crate) const QUEUE_REDUCTION_FACTOR: u32 = 8;

struct RateLimit {
    congestion_time: Instant,
    congested_bytes_per_second: f64,
    bucket: TokenBucket,
}

pub(crate) struct CongestionControl {
    slow_read_duration: Duration,
    min_bytes_per_second: u64,
    interval_start: Instant,
    tenant_costs: FxHashMap<TenantId, u64>,
    /// Of light tenants, in this interval.
    read_count: u32,
    slow_read_count: u32,
    previous_read_count: u32,
    bulk_bytes: u64,
    /// Of bulk work. The last interval has half of the weight.
    average_bytes_per_second: f64,
    peak_bytes_per_second: f64,
    /// The cost of heavy tenants' small reads in this interval.
    heavy_read_bytes: u64,
    /// Like `peak_bytes_per_second`, with the cost of those reads.
    peak_load_bytes_per_second: f64,
    noise: LatencyNoise,
    /// When the first of the consecutive slow reads of light tenants ended.
    first_slow_time: Option<Instant>,
    limit: Option<RateLimit>,
    /// When a read last ended so fast that it would not have been slow in a queue of full depth.
    fast_read_time: Option<Instant>,
    pub congestion_count: u64,
}

impl CongestionControl {
    pub fn new(config: &StorageConfig, now: Instant) -> Self {
        Self {
            slow_read_duration: config.slow_read_duration,
            min_bytes_per_second: config.min_bulk_bytes_per_second,
            interval_start: now,
            tenant_costs: FxHashMap::default(),
            read_count: 0,
            slow_read_count: 0,
            previous_read_count: 0,
            bulk_bytes: 0,
            average_bytes_per_second: 0.0,
            peak_bytes_per_second: 0.0,
            heavy_read_bytes: 0,
            peak_load_bytes_per_second: 0.0,
            noise: LatencyNoise::default(),
            first_slow_time: None,
            limit: None,
            fast_read_time: None,
            congestion_count: 0,
        }
    }

    /// Returns the permits that one disk read takes. A saturated disk delays every read, whereas a
    /// stall of the process or a sync delays only some, and a shorter queue would not prevent that.
    pub fn get_read_weight(&self, now: Instant) -> u64 {
        let is_saturated = self.fast_read_time.is_none_or(|time| now - time > INTERVAL);
        if self.limit.is_some() && is_saturated { QUEUE_REDUCTION_FACTOR.into() } else { 1 }
    }

    /// Returns the limit on bulk work in bytes per second, if it has one.
    pub fn get_rate_limit(&mut self, now: Instant) -> Option<u64> {
        self.advance_interval(now);
        self.limit.as_ref().map(|_| self.compute_rate(now) as u64)
    }

    /// Records concurrent disk reads of a small page read, which began at `start`.
    pub fn record_reads(&mut self, tenant_id: TenantId, count: u64, start: Instant, now: Instant) {
        self.advance_interval(now);
        if now - start < self.slow_read_duration / QUEUE_REDUCTION_FACTOR {
            self.fast_read_time = Some(now);
        }
        if self.add_cost(tenant_id, count * OPERATION_COST_BYTES) > MAX_LIGHT_COST_BYTES {
            self.heavy_read_bytes += count * OPERATION_COST_BYTES;
            return;
        }
        self.read_count += 1;
        // A read that began just after the last reduction says nothing about the current rate.
        let is_current = |limit: &RateLimit| start >= limit.congestion_time + INTERVAL;
        let is_slow = now - start > self.slow_read_duration;
        self.first_slow_time = is_slow.then(|| self.first_slow_time.unwrap_or(now));
        if is_slow && self.limit.as_ref().is_none_or(is_current) {
            self.slow_read_count += 1;
            let read_count = self.read_count.max(self.previous_read_count);
            if self.slow_read_count >= MIN_SLOW_READ_COUNT.max(read_count / SLOW_READ_DIVISOR) {
                self.noise.mark_interval_slow();
                // A stall delays only the reads that began before its end.
                let is_sustained = self.first_slow_time.is_some_and(|time| start >= time);
                if is_sustained || self.noise.is_exceeded() {
                    self.reduce_rate(now);
                }
            }
        }
    }

    fn reduce_rate(&mut self, now: Instant) {
        let min_rate = self.min_bytes_per_second;
        let throughput =
            self.average_bytes_per_second.max(self.bulk_bytes as f64 / INTERVAL.as_secs_f64());
        // Flushes come in bursts. Slow reads between two have another cause, and a limit at the
        // throughput of that time would be far too low.
        if throughput < self.peak_bytes_per_second / 2.0 {
            return;
        }
        let congested_bytes_per_second =
            throughput.min(self.compute_rate(now)).max(min_rate as f64);
        let create_bucket = || TokenBucket::new(min_rate, BURST_DURATION, now);
        let mut bucket = self.limit.take().map_or_else(create_bucket, |limit| limit.bucket);
        let rate = min_rate.max((congested_bytes_per_second * (1.0 - RATE_REDUCTION)) as u64);
        bucket.set_rate(rate, now);
        if rate > min_rate {
            bucket.consume_tokens((rate as f64 * DRAIN_DURATION.as_secs_f64()) as u64, now);
        }
        self.limit = Some(RateLimit { congestion_time: now, congested_bytes_per_second, bucket });
        self.congestion_count += 1;
        self.slow_read_count = 0;
    }

    /// Records finished bulk work. Returns the time until it is paid for.
    pub fn charge_bulk_work(&mut self, tenant_id: TenantId, bytes: u64, now: Instant) -> Duration {
        self.advance_interval(now);
        self.add_cost(tenant_id, bytes);
        self.bulk_bytes += bytes;
        self.limit.as_mut().map_or(Duration::ZERO, |limit| limit.bucket.consume_tokens(bytes, now))
    }

    fn add_cost(&mut self, tenant_id: TenantId, bytes: u64) -> u64 {
        let cost_bytes = self.tenant_costs.entry(tenant_id).or_default();
        *cost_bytes += bytes;
        *cost_bytes
    }

    fn advance_interval(&mut self, now: Instant) {
        let duration = now.saturating_duration_since(self.interval_start);
        if duration < INTERVAL {
            return;
        }
        let bytes_per_second = self.bulk_bytes as f64 / duration.as_secs_f64();
        self.average_bytes_per_second = self.average_bytes_per_second.midpoint(bytes_per_second);
        let decay = PEAK_DECAY.powi(duration.div_duration_f64(INTERVAL) as i32);
        self.peak_bytes_per_second = bytes_per_second.max(decay * self.peak_bytes_per_second);
        let load_bytes = self.bulk_bytes + std::mem::take(&mut self.heavy_read_bytes);
        self.peak_load_bytes_per_second = (load_bytes as f64 / duration.as_secs_f64())
            .max(decay * self.peak_load_bytes_per_second);
        if self.read_count >= MIN_SLOW_READ_COUNT {
            let max_idle_rate = self.min_bytes_per_second / IDLE_RATE_DIVISOR;
            self.noise.finish_interval(self.peak_load_bytes_per_second <= max_idle_rate as f64);
        }
        self.limit.take_if(|limit| now - limit.congestion_time >= LIMIT_DURATION);
        let rate = self.compute_rate(now);
        if let Some(limit) = &mut self.limit {
            limit.bucket.set_rate(rate as u64, now);
        }
        let interval_count = duration.div_duration_f64(INTERVAL) as u32;
        self.tenant_costs.retain(|_, cost_bytes| {
            *cost_bytes = cost_bytes.unbounded_shr(interval_count);
            *cost_bytes >= OPERATION_COST_BYTES
        });
        self.previous_read_count = std::mem::take(&mut self.read_count);
        (self.interval_start, self.slow_read_count, self.bulk_bytes) = (now, 0, 0);
    }

    /// Returns the limit in bytes per second.
    fn compute_rate(&self, now: Instant) -> f64 {
        let Some(limit) = &self.limit else { return f64::INFINITY };
        let progress = (now - limit.congestion_time).div_duration_f64(RECOVERY_DURATION) - 1.0;
        let rate = limit.congested_bytes_per_second * (1.0 + RATE_REDUCTION * progress.powi(3));
        rate.max(self.min_bytes_per_second as f64)
    }
}

#[cfg(test)]
mod tests {
    use pagefork_simulated_platform::SeededRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const STEP_BYTES: u64 = 512 << 10;
    const STEP_COUNT: usize = 4;
    const TICK: Duration = Duration::from_millis(1);
    const RUN_SECONDS: u32 = 120;

    const IDLE_SECONDS: u32 = 30;
    const STALL_TICKS: u32 = 15;

    fn run_on_capped_disk(disk_bytes_per_second: u64, reader_count: u64) -> (f64, f64) {
        run_with_stalls(disk_bytes_per_second, reader_count, 0.0)
    }

    /// Runs bulk steps without pause, and one read per tick, on a disk that serves them in order
    /// once its burst is used. Returns the fraction of the disk that is used, and of slow reads.
    ///
    /// The steps begin after `IDLE_SECONDS`. Stalls delay reads throughout, and the result does not count those.
    fn run_with_stalls(
        disk_bytes_per_second: u64,
        reader_count: u64,
        stalls_per_second: f64,
    ) -> (f64, f64) {
        let (config, start) = (StorageConfig::default(), Instant::now());
        let mut control = CongestionControl::new(&config, start);
        let mut disk = TokenBucket::new(disk_bytes_per_second, Duration::from_millis(20), start);
        // The time of each step's next event, and whether that is its completion.
        let mut steps = [(start + Duration::from_secs(IDLE_SECONDS.into()), false); STEP_COUNT];
        let (mut random, mut stall_end_tick) = (SeededRandom::seed_from_u64(1), 0);
        let (mut bulk_bytes, mut slow_read_count, tick_count) = (0, 0, RUN_SECONDS * 1000);
        for tick in 0..IDLE_SECONDS * 1000 + tick_count {
            let now = start + TICK * tick;
            for (time, is_running) in &mut steps {
                if *time <= now && std::mem::take(is_running) {
                    *time = now + control.charge_bulk_work(TenantId(0), STEP_BYTES, now);
                    bulk_bytes += STEP_BYTES;
                }
                if *time <= now {
                    (*time, *is_running) = (now + disk.consume_tokens(STEP_BYTES, now), true);
                }
            }
            let (tenant_id, delay) =
                (TenantId(u64::from(tick) % reader_count), disk.get_delay(now));
            if random.random_bool(stalls_per_second * TICK.as_secs_f64()) {
                stall_end_tick = tick + STALL_TICKS;
            }
            let stall_delay = TICK * stall_end_tick.saturating_sub(tick);
            control.record_reads(tenant_id, 1, now - delay.max(stall_delay), now);
            slow_read_count += u32::from(delay > config.slow_read_duration);
        }
        let disk_bytes = disk_bytes_per_second * u64::from(RUN_SECONDS);
        (bulk_bytes as f64 / disk_bytes as f64, f64::from(slow_read_count) / f64::from(tick_count))
    }

    #[test]
    fn stay_just_below_the_cap_of_a_disk() {
        for disk_bytes_per_second in [100 << 20, 250 << 20] {
            let (utilization, slow_ratio) = run_on_capped_disk(disk_bytes_per_second, 1000);
            assert!(utilization > 0.75 && slow_ratio < 0.01, "{utilization} and {slow_ratio}");
        }
    }

    #[test]
    fn use_a_capped_disk_despite_stalls_that_bulk_work_does_not_cause() {
        for disk_bytes_per_second in [100 << 20, 200 << 20] {
            for stalls_per_second in [0.1, 0.3, 1.0, 3.0] {
                let (utilization, slow_ratio) =
                    run_with_stalls(disk_bytes_per_second, 1000, stalls_per_second);
                assert!(utilization > 0.6 && slow_ratio < 0.03, "{utilization} and {slow_ratio}");
            }
        }
    }

    #[test]
    fn shorten_the_queue_only_while_every_read_is_delayed() {
        let (config, start) = (StorageConfig::default(), Instant::now());
        let mut control = CongestionControl::new(&config, start);
        let mut record_read = |tick: u32, duration| {
            let now = start + TICK * tick;
            control.record_reads(TenantId(tick.into()), 1, now - duration, now);
            control.get_read_weight(now)
        };
        for tick in 100..1000 {
            let duration = if tick % 10 > 6 { 20 * TICK } else { TICK / 4 };
            assert_eq!(record_read(tick, duration), 1, "tick={tick}");
        }
        let weights: Vec<_> = (1000..1200).map(|tick| record_read(tick, 4 * TICK)).collect();
        assert_eq!(weights[100..], [8; 100]);
        assert!(control.congestion_count > 0);
    }

    #[test]
    fn keep_the_minimum_rate_and_ignore_the_reads_of_heavy_tenants() {
        let (utilization, _) = run_on_capped_disk(32 << 20, 1000);
        assert!(utilization > 0.99, "utilization={utilization}");
        let (utilization, slow_ratio) = run_on_capped_disk(100 << 20, 1);
        assert!(utilization > 0.99 && slow_ratio > 0.9, "{utilization} and {slow_ratio}");
    }
}
