//! Measures how little idle time the node's cores have, and how much time a hypervisor withholds from them.
//!
//! Unlike the CPU probe, this counts programs with a low CPU weight, such as PostgreSQL instances, and it varies little
//! at a constant load. It does not show a cgroup's quota.

use std::time::{Duration, Instant};

use pagefork_types::{Result, error};
use parking_lot::{Mutex, MutexGuard};
use procfs::{CurrentSI, KernelStats};
use rustix::thread::{CpuSet, sched_getaffinity};

/// The kernel counts ticks of 10 ms.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// The time constant of the moving averages.
const AVERAGE_SECONDS: f32 = 1.5;
const MIN_IDLE_SHARE: f32 = 1.0 / 16.0;
/// The level of a machine that is withheld all the time. Withheld time comes as stalls, which delay requests more than
/// the same share of busy time.
const STOLEN_LEVEL: f32 = 4.0;

pub(crate) struct MachineLoad {
    cores: CpuSet,
    state: Mutex<LoadState>,
}

/// Sums over the node's cores.
#[derive(Clone, Copy, Default)]
struct CpuTicks {
    /// Includes the time of programs with a positive nice value, which give way to requests.
    idle: u64,
    stolen: u64,
    total: u64,
}

struct LoadState {
    sample_time: Instant,
    ticks: CpuTicks,
    idle_share: f32,
    stolen_share: f32,
}

impl LoadState {
    fn new(now: Instant, ticks: CpuTicks) -> Self {
        Self { sample_time: now, ticks, idle_share: 1.0, stolen_share: 0.0 }
    }

    fn add_sample(&mut self, now: Instant, ticks: CpuTicks) {
        let weight = 1.0 - (-(now - self.sample_time).as_secs_f32() / AVERAGE_SECONDS).exp();
        let total = ticks.total.saturating_sub(self.ticks.total);
        let compute_share =
            |new: u64, old| (new.saturating_sub(old) as f32 / total as f32).min(1.0);
        if total > 0 {
            self.idle_share +=
                (compute_share(ticks.idle, self.ticks.idle) - self.idle_share) * weight;
            self.stolen_share +=
                (compute_share(ticks.stolen, self.ticks.stolen) - self.stolen_share) * weight;
        }
        (self.sample_time, self.ticks) = (now, ticks);
    }

    /// The delay of a queue doubles when its server's idle time halves.
    fn compute_level(&self) -> f32 {
        self.idle_share.max(MIN_IDLE_SHARE).recip().log2() + STOLEN_LEVEL * self.stolen_share
    }
}

fn read_ticks(cores: &CpuSet) -> procfs::ProcResult<CpuTicks> {
    let mut ticks = CpuTicks::default();
    let times = (0..CpuSet::MAX_CPU).zip(KernelStats::current()?.cpu_time);
    for (_, time) in times.filter(|&(index, _)| cores.is_set(index)) {
        let [io_wait, irq, soft_irq, stolen] =
            [time.iowait, time.irq, time.softirq, time.steal].map(Option::unwrap_or_default);
        let idle = time.idle + io_wait + time.nice;
        ticks.idle += idle;
        ticks.stolen += stolen;
        ticks.total += idle + stolen + time.user + time.system + irq + soft_irq;
    }
    Ok(ticks)
}

impl MachineLoad {
    /// The node's cores are those on which its main thread may run.
    pub fn new() -> Result<Self> {
        let cores =
            sched_getaffinity(Some(rustix::process::getpid())).map_err(std::io::Error::from)?;
        let ticks = read_ticks(&cores)
            .map_err(|cause| error!(Internal, "cannot read /proc/stat: {cause}"))?;
        Ok(Self { cores, state: LoadState::new(Instant::now(), ticks).into() })
    }

    /// Returns 0 on an idle machine, and 1 more for half the idle time.
    pub fn measure_level(&self) -> f32 {
        self.update_state().compute_level()
    }

    pub fn measure_idle_share(&self) -> f32 {
        self.update_state().idle_share
    }

    fn update_state(&self) -> MutexGuard<'_, LoadState> {
        let (mut state, now) = (self.state.lock(), Instant::now());
        // A node without a free file descriptor keeps its last level.
        if now - state.sample_time >= SAMPLE_INTERVAL
            && let Ok(ticks) = read_ticks(&self.cores)
        {
            state.add_sample(now, ticks);
        }
        state
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn add_one_level_for_half_the_idle_time_and_more_for_stolen_time() {
        let compute_level = |idle, stolen| {
            let start_time = Instant::now();
            let mut state = LoadState::new(start_time, CpuTicks::default());
            let ticks = CpuTicks { idle, stolen, total: 6400 };
            state.add_sample(start_time + Duration::from_secs(64), ticks);
            state.add_sample(start_time + Duration::from_secs(65), ticks);
            state.compute_level()
        };
        assert_eq!([6400, 3200, 1600, 0].map(|idle| compute_level(idle, 0)), [0.0, 1.0, 2.0, 4.0]);
        assert_eq!(compute_level(1600, 1600), 3.0);
    }
}
