//! Measures how long new work would wait for a core, by the lateness of a sleeping thread with the lowest priority.
//! That includes other programs, a cgroup's quota and the time that a hypervisor withholds, and no other node's delay.
//!
//! Invariant: the thread holds no lock, because a busy machine can starve it for seconds.

use std::{
    sync::{
        Arc, Weak,
        atomic::{AtomicU32, AtomicU64, Ordering::Relaxed},
    },
    thread::{self, Thread},
    time::{Duration, Instant},
};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(10);
/// The thread sleeps without a timer once nobody has read the level for this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// A sample's level is the binary logarithm of one plus its lateness divided by this.
const UNIT_SECONDS: f32 = 0.0005;
/// Bounds each sample, so that the level recovers soon after a stall.
const MAX_LEVEL: f32 = 6.0;
/// The time constant of the moving average.
const LEVEL_SECONDS: f32 = 0.5;
const LOWEST_PRIORITY: i32 = 19;
/// The value of [`ProbeState::sleep_micros`] while the thread takes no samples.
const PARKED: u64 = u64::MAX;

pub(crate) struct CpuProbe {
    state: Arc<ProbeState>,
    thread: Thread,
}

/// The times count from `start_time`.
struct ProbeState {
    start_time: Instant,
    level_bits: AtomicU32,
    /// When the current sample began.
    sleep_micros: AtomicU64,
    read_micros: AtomicU64,
}

impl ProbeState {
    fn get_micros(&self) -> u64 {
        self.start_time.elapsed().as_micros() as u64
    }

    fn get_time_since(&self, micros: &AtomicU64) -> Duration {
        Duration::from_micros(self.get_micros().saturating_sub(micros.load(Relaxed)))
    }

    /// Includes the current sample as if it ended now, because a starved thread cannot record it.
    fn compute_level(&self) -> f32 {
        let level = f32::from_bits(self.level_bits.load(Relaxed));
        add_sample(level, self.get_time_since(&self.sleep_micros))
    }
}

/// `duration` is how long a sleep of [`SAMPLE_INTERVAL`] has taken.
fn add_sample(level: f32, duration: Duration) -> f32 {
    let lateness = duration.saturating_sub(SAMPLE_INTERVAL).as_secs_f32();
    let sample = (1.0 + lateness / UNIT_SECONDS).log2().min(MAX_LEVEL);
    sample + (level - sample) * (-duration.as_secs_f32() / LEVEL_SECONDS).exp()
}

impl CpuProbe {
    pub fn start() -> std::io::Result<Self> {
        let state = Arc::new(ProbeState {
            start_time: Instant::now(),
            level_bits: 0.into(),
            sleep_micros: PARKED.into(),
            read_micros: 0.into(),
        });
        let thread_state = Arc::downgrade(&state);
        let builder = thread::Builder::new().name("cpu-probe".into());
        Ok(Self { state, thread: builder.spawn(|| take_samples(thread_state))?.thread().clone() })
    }

    /// Returns about 0 on an idle machine, and [`MAX_LEVEL`] if no core ever becomes free.
    pub fn measure_level(&self) -> f32 {
        let now_micros = self.state.get_micros();
        self.state.read_micros.store(now_micros, Relaxed);
        if self.state.sleep_micros.compare_exchange(PARKED, now_micros, Relaxed, Relaxed).is_ok() {
            self.thread.unpark();
        }
        self.state.compute_level()
    }
}

impl Drop for CpuProbe {
    fn drop(&mut self) {
        self.thread.unpark();
    }
}

fn take_samples(state: Weak<ProbeState>) {
    // On Linux this changes only the calling thread.
    if let Err(error) = rustix::process::setpriority_process(None, LOWEST_PRIORITY) {
        tracing::warn!(%error, "cannot lower the priority of the CPU probe");
    }
    while let Some(state) = state.upgrade() {
        if state.sleep_micros.load(Relaxed) == PARKED {
            drop(state);
            thread::park();
            continue;
        }
        thread::sleep(SAMPLE_INTERVAL);
        let (level, micros) = match state.get_time_since(&state.read_micros) < IDLE_TIMEOUT {
            true => (state.compute_level(), state.get_micros()),
            false => (0.0, PARKED),
        };
        state.level_bits.store(level.to_bits(), Relaxed);
        state.sleep_micros.store(micros, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn add_one_level_for_twice_the_lateness_and_recover_after_a_stall() {
        let run_samples = |level, lateness_ms| {
            let duration = SAMPLE_INTERVAL + Duration::from_millis(lateness_ms);
            (0..300).fold(level, |level, _| add_sample(level, duration))
        };
        assert_eq!(run_samples(0.0, 0), 0.0);
        assert!((run_samples(0.0, 16) - run_samples(0.0, 8) - 1.0).abs() < 0.1);
        let stalled_level = add_sample(0.0, Duration::from_secs(60));
        assert_eq!(stalled_level, MAX_LEVEL);
        assert!(run_samples(stalled_level, 0) < 0.1);
    }
}
