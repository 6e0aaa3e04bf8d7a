//! A simulated machine: one core, one disk, one wall clock and at most one process at a time.

use std::{ops::RangeInclusive, sync::Arc, time::Duration};

use pagefork_platform::{BlockingExecutor, Clock, Environment, RandomSource};
use pagefork_types::Timestamp;
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use tokio::{runtime::Handle, task::JoinHandle};

use crate::{
    CpuCosts, SeededRandom, SimulatedDisk, Simulation, cpu::Cpu, network::ProcessNetwork,
    process::Process,
};

/// Clones refer to the same host.
#[derive(Clone)]
pub struct Host {
    pub(crate) name: Arc<str>,
    simulation: Simulation,
    disk: SimulatedDisk,
    cpu: Arc<Mutex<Cpu>>,
    state: Arc<Mutex<HostState>>,
}

struct HostState {
    random: SeededRandom,
    process: Option<(Process, Handle)>,
    is_paused: bool,
    clock_offset_micros: i64,
}

impl Host {
    pub(crate) fn new(simulation: Simulation, name: &str, seed: u64) -> Self {
        let mut random = SeededRandom::seed_from_u64(seed);
        let disk = SimulatedDisk::new(random.random());
        let state = HostState { random, process: None, is_paused: false, clock_offset_micros: 0 };
        Self {
            name: name.into(),
            simulation,
            disk,
            cpu: Arc::default(),
            state: Arc::new(Mutex::new(state)),
        }
    }

    pub fn get_name(&self) -> &str {
        &self.name
    }

    /// Crashing the disk's process, losing power, wiping and restoring all crash the host's process.
    pub fn get_disk(&self) -> &SimulatedDisk {
        &self.disk
    }

    /// Crashes any running process, starts one without tasks, and returns its environment.
    pub fn start_process(&self) -> Environment {
        self.crash_process();
        let process_id = self.disk.get_process_id();
        let process = Process {
            host_name: self.name.clone(),
            disk: self.disk.clone(),
            cpu: self.cpu.clone(),
            process_id,
        };
        let handle = self.simulation.add_process(self.clone(), process.clone());
        let mut state = self.state.lock();
        state.process = Some((process.clone(), handle.clone()));
        state.is_paused = false;
        Environment {
            clock: Arc::new(self.clone()),
            random: Arc::new(self.clone()),
            network: Arc::new(ProcessNetwork { network: self.simulation.network.clone(), process }),
            file_system: self.disk.get_file_system(),
            blocking_executor: Arc::new(InlineExecutor { disk: self.disk.clone(), handle }),
            bulk_runtime: None,
        }
    }

    /// Spawns `task` in the latest process. Tasks that it spawns belong to that process too.
    pub fn spawn_task<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> JoinHandle<T> {
        let process = self.state.lock().process.clone();
        process.expect("start_process precedes spawn_task").1.spawn(task)
    }

    /// Like [`Self::spawn_task`], and waits for the result. Panics if the process crashes first.
    pub async fn run_task<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> T {
        let result = self.spawn_task(task).await;
        result.unwrap_or_else(|error| panic!("a task on host {} failed: {error}", self.name))
    }

    /// Returns whether a process was started and has not crashed. It may be paused.
    pub fn is_running(&self) -> bool {
        self.state.lock().process.as_ref().is_some_and(|(process, _)| process.is_alive())
    }

    /// Drops all tasks and resets all connections. Unsynced writes survive, as after `SIGKILL`.
    pub fn crash_process(&self) {
        self.disk.crash_process();
    }

    /// Stops running tasks, as `SIGSTOP` does. Time passes and the network buffers incoming data.
    pub fn pause_process(&self) {
        self.state.lock().is_paused = true;
    }

    pub fn resume_process(&self) {
        self.state.lock().is_paused = false;
    }

    pub fn is_paused(&self) -> bool {
        self.state.lock().is_paused
    }

    /// Runs tasks only for `run_duration` in each `period`, as a CPU quota or a busy hypervisor does.
    pub fn throttle_cpu(&self, run_duration: Duration, period: Duration) {
        self.cpu.lock().quota = Some((run_duration, period));
    }

    pub fn end_cpu_throttling(&self) {
        self.cpu.lock().quota = None;
    }

    /// Makes each received segment occupy the host's one thread, which delays its other connections and its timers.
    pub fn set_cpu_costs(&self, costs: CpuCosts) {
        self.cpu.lock().costs = costs;
    }

    /// Returns how many connections the host's processes have begun to read.
    pub fn count_handshakes(&self) -> u64 {
        self.cpu.lock().handshake_count
    }

    /// Returns how many writes of other hosts the host's processes have begun to read.
    pub fn count_received_segments(&self) -> u64 {
        self.cpu.lock().segment_count
    }

    /// Sets the wall clock's offset from the true time. `tokio::time` is not affected.
    pub fn set_clock_offset(&self, offset_micros: i64) {
        self.state.lock().clock_offset_micros = offset_micros;
    }

    /// Sets how long a blocking job or an asynchronous read waits. The default is 0 to 2 ms.
    pub fn set_job_delay(&self, delay_range: RangeInclusive<Duration>) {
        self.disk.set_delay(delay_range);
    }
}

impl Clock for Host {
    fn get_time(&self) -> Timestamp {
        let offset_micros = self.state.lock().clock_offset_micros;
        Timestamp(self.simulation.get_time().0.saturating_add_signed(offset_micros))
    }
}

impl RandomSource for Host {
    fn generate_u64(&self) -> u64 {
        self.state.lock().random.random()
    }
}

/// Runs each job on the simulation's thread after a random delay, so jobs finish in any order.
struct InlineExecutor {
    disk: SimulatedDisk,
    handle: Handle,
}

impl BlockingExecutor for InlineExecutor {
    fn spawn_job(&self, job: Box<dyn FnOnce() + Send>) {
        let delay = self.disk.generate_delay();
        self.handle.spawn(async move {
            tokio::time::sleep(delay).await;
            job();
        });
    }
}
