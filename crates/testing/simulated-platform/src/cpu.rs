//! A host's single core: when it runs, and how long received data waits for it.

use std::time::Duration;

/// That of tokio. A shorter wait for the CPU is skipped.
pub(crate) const TIMER_RESOLUTION: Duration = Duration::from_millis(1);

/// The CPU time that a host needs for its connections. The default is none.
#[derive(Clone, Copy, Debug, Default)]
pub struct CpuCosts {
    /// For each received segment, including the work and the response that it causes.
    pub message: Duration,
    /// For the first received segment of each connection, as for a TLS handshake.
    pub handshake: Duration,
}

#[derive(Default)]
pub(crate) struct Cpu {
    pub costs: CpuCosts,
    /// The host runs for the first duration in each period of the second.
    pub quota: Option<(Duration, Duration)>,
    pub handshake_count: u64,
    pub segment_count: u64,
    /// When the work that has been queued ends.
    queue_end_time: Duration,
}

impl Cpu {
    /// As in an event loop, no task or timer runs until the segments that have been queued are processed.
    pub fn is_occupied(&self, time: Duration) -> bool {
        self.queue_end_time > time + TIMER_RESOLUTION
            || self.quota.is_some_and(|(run_duration, period)| {
                time.as_nanos() % period.as_nanos() >= run_duration.as_nanos()
            })
    }

    /// Queues the work for one segment behind all earlier work, and returns how long after `time` it ends.
    pub fn queue_segment(&mut self, time: Duration, is_handshake: bool) -> Duration {
        self.handshake_count += u64::from(is_handshake);
        self.segment_count += 1;
        let cost = if is_handshake { self.costs.handshake } else { self.costs.message };
        self.queue_end_time = self.queue_end_time.max(time) + cost;
        self.queue_end_time - time
    }
}
