//! Limits the write rate of a tenant that outruns the copy of one of its segments.
//!
//! Each catch-up round halves the limit. A segment that needs another repair soon afterwards resumes its
//! limit, because unlimited writes would outrun that copy too.
//!
//! A replica that is slower than the tenant needs repairs for as long as the tenant writes. Once a repair
//! has been repeated, each period with a limit is therefore followed by a much longer one without.

use std::{collections::BTreeMap, time::Duration};

use pagefork_types::{SegmentIndex, SegmentKey, TenantId};
use parking_lot::Mutex;
use tokio::time::Instant;

/// The first limit is about the rate of a copy, for which verification counts too.
const INITIAL_LIMIT_DIVISOR: u64 = 3;
const MAX_HALVINGS: u32 = 6;
/// A tenant's history is dropped when it has had no repair for this long.
const HISTORY_TTL: Duration = Duration::from_secs(60);
/// The time without a limit, as a multiple of the time with one.
const EXEMPTION_FACTOR: u32 = 9;

/// One tenant's recent repairs.
struct RepairHistory {
    /// The last halving count of each segment whose repair has ended.
    halving_counts: BTreeMap<SegmentIndex, u32>,
    /// The halving count that each running repair applies, if it applies one.
    running_repairs: BTreeMap<SegmentIndex, Option<u32>>,
    has_repeated_repair: bool,
    /// A repair that begins before this time applies no limit.
    exemption_end_time: Instant,
    last_end_time: Instant,
}

pub(crate) struct RepairLimits {
    initial_bytes_per_second: u64,
    histories: Mutex<BTreeMap<TenantId, RepairHistory>>,
}

impl RepairLimits {
    pub fn new(repair_bytes_per_second: u64) -> Self {
        let initial_bytes_per_second = repair_bytes_per_second / INITIAL_LIMIT_DIVISOR;
        Self { initial_bytes_per_second, histories: Mutex::default() }
    }

    /// Returns the limits in bytes per second.
    pub fn list_limits(&self) -> Vec<(TenantId, u64)> {
        let mut histories = self.histories.lock();
        histories.retain(|_, history| {
            !history.running_repairs.is_empty() || history.last_end_time.elapsed() < HISTORY_TTL
        });
        let limits = histories.iter().filter_map(|(&tenant_id, history)| {
            let halving_count = history.running_repairs.values().flatten().max()?;
            Some((tenant_id, self.initial_bytes_per_second >> halving_count))
        });
        limits.collect()
    }

    pub(super) fn begin_repair(&self, key: SegmentKey) -> RepairLimit<'_> {
        let (mut histories, now) = (self.histories.lock(), Instant::now());
        let history = histories.entry(key.tenant_id).or_insert_with(|| RepairHistory {
            halving_counts: BTreeMap::new(),
            running_repairs: BTreeMap::new(),
            has_repeated_repair: false,
            exemption_end_time: now,
            last_end_time: now,
        });
        let is_exempt = now < history.exemption_end_time;
        let halving_count = history.halving_counts.get(&key.index).copied().filter(|_| !is_exempt);
        history.has_repeated_repair |= halving_count.is_some();
        history.running_repairs.insert(key.index, halving_count);
        let start_time = halving_count.map(|_| now);
        RepairLimit { limits: self, key, is_exempt, start_time }
    }
}

/// The limit of one running repair, which ends when this is dropped.
pub(super) struct RepairLimit<'a> {
    limits: &'a RepairLimits,
    key: SegmentKey,
    is_exempt: bool,
    /// When it first applied a limit.
    start_time: Option<Instant>,
}

impl RepairLimit<'_> {
    fn update_history(&self, update: impl FnOnce(&mut RepairHistory)) {
        let mut histories = self.limits.histories.lock();
        update(histories.get_mut(&self.key.tenant_id).expect("a running repair has a history"));
    }

    pub fn begin_round(&mut self) {
        if !self.is_exempt {
            self.start_time.get_or_insert_with(Instant::now);
            self.update_history(|history| {
                let count = history.running_repairs.entry(self.key.index).or_default();
                *count = Some(count.map_or(0, |count| (count + 1).min(MAX_HALVINGS)));
            });
        }
    }
}

impl Drop for RepairLimit<'_> {
    fn drop(&mut self) {
        let (index, now) = (self.key.index, Instant::now());
        self.update_history(|history| {
            let halving_count = history.running_repairs.remove(&index).flatten();
            history.halving_counts.extend(halving_count.map(|count| (index, count)));
            history.last_end_time = now;
            if let Some(start_time) = self.start_time.filter(|_| history.has_repeated_repair) {
                history.exemption_end_time =
                    history.exemption_end_time.max(now) + (now - start_time) * EXEMPTION_FACTOR;
            }
        });
    }
}
