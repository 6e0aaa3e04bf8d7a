//! The scheduler: one tokio runtime with a paused clock per process, advanced in lockstep.
//!
//! Invariants: in each step every running process executes up to the same virtual time, in a seeded
//! order, and what it sends arrives in a later step. The wall clock is constant within a step.
//! `journal/decisions/simulator.md` explains why this is not built on turmoil.

pub(crate) mod host;

use std::{cell::Cell, hash::Hasher, ops::RangeInclusive, pin::pin, sync::Arc, time::Duration};

use pagefork_types::Timestamp;
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, seq::SliceRandom};
use tokio::{
    runtime::{self, Handle, Runtime},
    time::{self, Instant},
};

use crate::{
    Host, SeededRandom,
    cpu::TIMER_RESOLUTION,
    network::{NetworkState, SharedNetwork},
    panics::propagate_task_panics,
    process::Process,
};

/// 2030-01-01T00:00:00Z.
const START_TIME: Timestamp = Timestamp(1_893_456_000_000_000);
/// The step while the network is active.
const MIN_STEP: Duration = TIMER_RESOLUTION;
/// The step doubles up to this while the network is idle, which delays the next message as much.
const MAX_STEP: Duration = Duration::from_millis(8);

thread_local! {
    static CURRENT_ELAPSED_TIME: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// Returns the elapsed time of the simulation that runs on this thread, for the timestamps of a log.
pub fn get_current_elapsed_time() -> Duration {
    CURRENT_ELAPSED_TIME.get()
}

/// Controls the hosts and the network. Clones refer to the same simulation.
#[derive(Clone)]
pub struct Simulation {
    pub(crate) network: SharedNetwork,
    state: Arc<Mutex<SchedulerState>>,
}

struct SchedulerState {
    random: SeededRandom,
    elapsed_time: Duration,
    started_processes: Vec<ProcessRuntime>,
}

struct ProcessRuntime {
    host: Host,
    process: Process,
    runtime: Runtime,
    /// The runtime's clock and the simulation's elapsed time when the process started.
    start_instant: Instant,
    start_time: Duration,
    span: tracing::Span,
}

/// Runs `test` on this thread, as the process of a host named `driver`, until it returns.
///
/// Panics if any task of a running process panics. A run is determined by `seed`, which also seeds the
/// generator of `select!` and `watch`.
pub fn run_simulation<T>(seed: u64, test: impl AsyncFnOnce(Simulation) -> T) -> T {
    let mut random = SeededRandom::seed_from_u64(seed);
    let network = Arc::new(Mutex::new(NetworkState::new(SeededRandom::from_rng(&mut random))));
    let state =
        SchedulerState { random, elapsed_time: Duration::ZERO, started_processes: Vec::new() };
    let simulation = Simulation { network, state: Arc::new(Mutex::new(state)) };
    simulation.add_host("driver").start_process();
    let driver = simulation.state.lock().started_processes.remove(0);

    let mut processes = Vec::new();
    let mut test = pin!(test(simulation.clone()));
    let mut step = MIN_STEP;
    loop {
        let start_time = simulation.get_elapsed_time();
        CURRENT_ELAPSED_TIME.set(start_time);
        let is_network_active = NetworkState::deliver_segments(&simulation.network, start_time);
        step = if is_network_active { MIN_STEP } else { MAX_STEP.min(step * 2) };
        let end_time = start_time + step;

        let output = driver.run_step(start_time, end_time, &mut test);
        simulation.update_processes(&mut processes);
        if let Some(output) = output {
            // Crashed processes may panic while their tasks are dropped.
            processes.iter().for_each(|process| process.host.crash_process());
            simulation.update_processes(&mut processes);
            return output;
        }
        for process in &processes {
            let is_occupied = process.process.cpu.lock().is_occupied(start_time);
            if process.process.is_alive() && !process.host.is_paused() && !is_occupied {
                process.run_step(start_time, end_time, std::future::pending::<()>());
            }
        }
        simulation.state.lock().elapsed_time = end_time;
    }
}

impl ProcessRuntime {
    /// Runs the process's tasks and `future` until `end_time` or until `future` completes.
    fn run_step<F: Future>(
        &self,
        start_time: Duration,
        end_time: Duration,
        future: F,
    ) -> Option<F::Output> {
        let _span = self.span.enter();
        let get_instant = |time| self.start_instant + (time - self.start_time);
        let step = async {
            let pause_duration = get_instant(start_time) - Instant::now();
            if !pause_duration.is_zero() {
                time::advance(pause_duration).await;
            }
            time::timeout_at(get_instant(end_time), future).await.ok()
        };
        propagate_task_panics(&self.process, || self.runtime.block_on(step))
    }
}

impl Simulation {
    /// Adds a host that listens on addresses of the form `name:port`.
    pub fn add_host(&self, name: &str) -> Host {
        let seed = self.state.lock().random.random();
        Host::new(self.clone(), name, seed)
    }

    pub(crate) fn add_process(&self, host: Host, process: Process) -> Handle {
        let mut state = self.state.lock();
        let mut builder = runtime::Builder::new_current_thread();
        builder.rng_seed(runtime::RngSeed::from_bytes(&state.random.random::<[u8; 8]>()));
        let runtime = (builder.enable_time().start_paused(true).build())
            .expect("a runtime without I/O needs no OS resources");
        let handle = runtime.handle().clone();
        let start_instant = {
            let _context = handle.enter();
            Instant::now()
        };
        let start_time = state.elapsed_time;
        let span = tracing::error_span!(parent: None, "host", name = host.get_name());
        let process = ProcessRuntime { host, process, runtime, start_instant, start_time, span };
        state.started_processes.push(process);
        handle
    }

    /// Adds started processes, drops crashed ones, and shuffles the rest.
    fn update_processes(&self, processes: &mut Vec<ProcessRuntime>) {
        processes.append(&mut self.state.lock().started_processes);
        for crashed in processes.extract_if(.., |process| !process.process.is_alive()) {
            self.network.lock().close_endpoints_of_crashed_processes();
            propagate_task_panics(&crashed.process, || drop(crashed.runtime));
        }
        processes.shuffle(&mut self.state.lock().random);
    }

    pub fn get_elapsed_time(&self) -> Duration {
        self.state.lock().elapsed_time
    }

    /// Returns the true wall-clock time.
    pub fn get_time(&self) -> Timestamp {
        START_TIME + self.get_elapsed_time()
    }

    /// Returns a hash of the time, connection and content of everything sent so far.
    pub fn get_trace_hash(&self) -> u64 {
        self.network.lock().trace_hasher.finish()
    }

    /// Sets the one-way delay of each segment. The default is 0 to 2 ms.
    pub fn set_network_delay(&self, delay_range: RangeInclusive<Duration>) {
        self.network.lock().delay_range = delay_range;
    }

    /// Adds `delay` to each segment that `host` sends or receives, until [`Self::restore_link`].
    pub fn slow_link(&self, host: &Host, delay: Duration) {
        self.network.lock().link_qualities.entry(host.name.clone()).or_default().delay = delay;
    }

    /// Drops each packet that `host` sends or receives with `probability`, until [`Self::restore_link`]. Its
    /// stream waits for the retransmission.
    pub fn drop_packets(&self, host: &Host, probability: f64) {
        let mut network = self.network.lock();
        network.link_qualities.entry(host.name.clone()).or_default().loss_probability = probability;
    }

    pub fn restore_link(&self, host: &Host) {
        self.network.lock().link_qualities.remove(&host.name);
    }

    /// Holds what `source` sends to `destination` until [`Self::heal_network`].
    pub fn block_link(&self, source: &Host, destination: &Host) {
        self.network.lock().blocked_links.insert((source.name.clone(), destination.name.clone()));
    }

    /// Blocks both directions between each host of `first_side` and each host of `second_side`.
    pub fn partition_network(&self, first_side: &[Host], second_side: &[Host]) {
        for first in first_side {
            for second in second_side {
                self.block_link(first, second);
                self.block_link(second, first);
            }
        }
    }

    /// Adds `delay` to what `client` sends from now on over its open connections to `server`, as a
    /// stalled proxy does. It replaces any earlier delay of those connections. New ones have none.
    pub fn delay_requests(&self, client: &Host, server: &Host, delay: Duration) {
        self.network.lock().set_added_delays((&client.name, &server.name), delay, Duration::ZERO);
    }

    /// Like [`Self::delay_requests`], for the other direction of the same connections.
    pub fn delay_responses(&self, client: &Host, server: &Host, delay: Duration) {
        self.network.lock().set_added_delays((&client.name, &server.name), Duration::ZERO, delay);
    }

    /// Limits what `server` sends over each open connection of `client` to `bytes_per_second`.
    pub fn limit_response_rate(&self, client: &Host, server: &Host, bytes_per_second: u32) {
        self.network.lock().set_response_rate((&client.name, &server.name), bytes_per_second);
    }

    /// Stalls each stream from or to `host` at its first write of over `max_bytes`, as a wrong MTU does.
    pub fn drop_large_segments(&self, host: &Host, max_bytes: usize) {
        self.drop_large_sent_segments(host, max_bytes);
        self.network.lock().max_received_bytes.insert(host.name.clone(), max_bytes);
    }

    /// Like [`Self::drop_large_segments`], only for the writes of `host`.
    pub fn drop_large_sent_segments(&self, host: &Host, max_bytes: usize) {
        self.network.lock().max_sent_bytes.insert(host.name.clone(), max_bytes);
    }

    /// Makes new connections to `dns_name` reach `host`.
    pub fn set_dns_record(&self, dns_name: &str, host: &Host) {
        self.network.lock().dns_records.insert(dns_name.to_owned(), host.name.clone());
    }

    /// Each stream that holds a segment resumes at its next retransmission.
    pub fn heal_network(&self) {
        self.network.lock().unblock_links();
    }

    /// Like a firewall, affects neither open connections nor those to `host`. Lasts until [`Self::heal_network`].
    pub fn block_outbound_connections(&self, host: &Host) {
        self.network.lock().blocked_clients.insert(host.get_name().into());
    }

    pub fn reset_connections(&self, host: &Host) {
        self.network.lock().reset_connections(&host.name);
    }
}
