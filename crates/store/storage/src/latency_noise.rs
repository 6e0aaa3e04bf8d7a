//! Tells the slow disk reads that a tenant's load causes from those that also occur on an idle disk.
//!
//! A virtual machine that loses CPU time to its host, or shares its disk, has slow reads at any load. A lower rate of
//! bulk work prevents none of them, and one every few seconds would keep that rate at its minimum.
//!
//! An *interval* is that of [`crate::congestion`]. It is *slow* if enough of its reads were.

/// The weight of one interval in the averages.
const SAMPLE_WEIGHT: f64 = 1.0 / 128.0;
/// More slow intervals than this among the recent ones are congestion, whatever an idle disk shows.
const MAX_TOLERATED_COUNT: f64 = 12.0;
const TOLERATED_STANDARD_DEVIATIONS: f64 = 3.0;

#[derive(Default)]
pub(crate) struct LatencyNoise {
    /// One bit for each recent interval with reads, which is set if that was slow. The lowest is the current one.
    recent_intervals: u16,
    /// The fraction of slow intervals among those without heavy load.
    idle_slow_ratio: f64,
    /// The same among all intervals. It bounds an `idle_slow_ratio` that a busy node cannot measure again.
    overall_slow_ratio: f64,
}

impl LatencyNoise {
    pub fn mark_interval_slow(&mut self) {
        self.recent_intervals |= 1;
    }

    /// Returns whether more recent intervals were slow than the noise explains. Without noise, one suffices.
    pub fn is_exceeded(&self) -> bool {
        let ratio = self.idle_slow_ratio.min(self.overall_slow_ratio);
        let expected_count = f64::from(u16::BITS) * ratio;
        let margin = TOLERATED_STANDARD_DEVIATIONS * (expected_count * (1.0 - ratio)).sqrt();
        f64::from(self.recent_intervals.count_ones())
            > (expected_count + margin).min(MAX_TOLERATED_COUNT)
    }

    /// Must be called only for an interval with enough reads to be slow.
    pub fn finish_interval(&mut self, is_idle: bool) {
        let sample = f64::from(self.recent_intervals & 1);
        self.overall_slow_ratio += SAMPLE_WEIGHT * (sample - self.overall_slow_ratio);
        if is_idle {
            self.idle_slow_ratio += SAMPLE_WEIGHT * (sample - self.idle_slow_ratio);
        }
        self.recent_intervals <<= 1;
    }
}
