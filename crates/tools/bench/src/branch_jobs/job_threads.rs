//! The threads that run jobs. A job stays on one thread, with that thread's connections and timers.
//!
//! Jobs use as few threads as their CPU time needs, because a thread that is mostly idle must be woken
//! for each response. See journal/measurements/load-generator.md.

use std::{
    io, thread,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle, Runtime};

/// Above this share of busy time, the wait for the thread would be visible in the latencies.
const MAX_UTILIZATION: f64 = 0.6;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);

/// Dropping it drops every job.
pub struct JobThreads {
    /// Each has one worker thread.
    runtimes: Vec<Runtime>,
    sample: Mutex<LoadSample>,
}

struct LoadSample {
    time: Instant,
    /// The sum over all threads, since they started.
    busy_duration: Duration,
    needed_thread_count: usize,
}

impl JobThreads {
    pub fn start(thread_count: usize) -> io::Result<Self> {
        let sample = LoadSample {
            time: Instant::now(),
            busy_duration: Duration::ZERO,
            needed_thread_count: thread_count,
        };
        let mut threads = Self { runtimes: Vec::new(), sample: Mutex::new(sample) };
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(1).thread_name("jobs").enable_all();
        for _ in 0..thread_count {
            threads.runtimes.push(builder.build()?);
        }
        Ok(threads)
    }

    pub fn choose_thread(&self, job_number: u64) -> &Handle {
        let mut sample = self.sample.lock();
        let interval = sample.time.elapsed();
        if interval >= SAMPLE_INTERVAL {
            let get_busy_duration = |it: &Runtime| it.metrics().worker_total_busy_duration(0);
            let busy_duration: Duration = self.runtimes.iter().map(get_busy_duration).sum();
            let busy_thread_count =
                (busy_duration - sample.busy_duration).div_duration_f64(interval);
            let needed_thread_count = (busy_thread_count / MAX_UTILIZATION).ceil() as usize;
            *sample = LoadSample { time: Instant::now(), busy_duration, needed_thread_count };
        }
        let thread_count = sample.needed_thread_count.clamp(1, self.runtimes.len());
        self.runtimes[job_number as usize % thread_count].handle()
    }
}

impl Drop for JobThreads {
    /// Waits until the jobs have released the backend. Tokio forbids that wait inside a runtime.
    fn drop(&mut self) {
        thread::scope(|scope| drop(scope.spawn(|| self.runtimes.clear())));
    }
}
