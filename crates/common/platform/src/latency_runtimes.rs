//! Keeps a node's latency work on as few threads as its load needs. See journal/decisions/thread-classes.md.
//!
//! Tokio wakes another worker whenever two tasks are ready, which costs more than a page read, and its number
//! of workers is fixed. So a node has runtimes of 1, 2, 4 and more workers, of which one is active.

use std::{
    future::poll_fn,
    io,
    mem::ManuallyDrop,
    num::NonZeroUsize,
    sync::{
        OnceLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    task::Poll,
    thread,
    time::{Duration, Instant},
};

use tokio::runtime::Handle;

use crate::{ThreadClass, run_on_runtime};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
/// The next runtime becomes active once the workers are busy for this fraction of a sample.
const MAX_UTILIZATION: f64 = 0.85;
/// The previous one does after this many consecutive samples that it could have served.
const SAMPLES_BEFORE_REDUCTION: u32 = 10;

static RUNTIMES: OnceLock<LatencyRuntimes> = OnceLock::new();

struct LatencyRuntimes {
    /// By ascending number of workers.
    handles: Vec<Handle>,
    active_index: AtomicUsize,
}

/// Adds runtimes of up to `max_worker_count` workers to the current one, which has a single worker. They serve until
/// the process exits. A later call has no effect.
pub fn start_latency_runtimes(max_worker_count: NonZeroUsize) -> io::Result<()> {
    let (mut handles, mut worker_count) = (vec![Handle::current()], NonZeroUsize::MIN);
    while worker_count < max_worker_count {
        worker_count = worker_count.saturating_add(worker_count.get()).min(max_worker_count);
        let runtime = ManuallyDrop::new(ThreadClass::Latency.create_runtime(worker_count)?);
        handles.push(runtime.handle().clone());
    }
    if handles.len() > 1 {
        let runtimes = RUNTIMES.get_or_init(|| LatencyRuntimes { handles, active_index: 0.into() });
        thread::Builder::new().name("load-monitor".to_owned()).spawn(|| runtimes.monitor_load())?;
    }
    Ok(())
}

/// Runs the long-lived `task` on the active runtime, and moves it at its first poll after a change. On a bulk thread,
/// or without [`start_latency_runtimes`], it runs in place. `task` does not see the caller's task-local values.
pub async fn follow_load<T: Send + 'static>(task: impl Future<Output = T> + Send + 'static) -> T {
    match RUNTIMES.get().filter(|_| ThreadClass::get_current() == ThreadClass::Latency) {
        Some(runtimes) => runtimes.run_task(task).await,
        None => task.await,
    }
}

impl LatencyRuntimes {
    async fn run_task<T: Send + 'static>(
        &'static self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> T {
        let mut task = Box::pin(task);
        loop {
            let index = self.active_index.load(Relaxed);
            let run_while_active = async move {
                let output = poll_fn(|context| match self.active_index.load(Relaxed) == index {
                    true => task.as_mut().poll(context).map(Some),
                    false => Poll::Ready(None),
                });
                output.await.ok_or(task)
            };
            match run_on_runtime(&self.handles[index], run_while_active).await {
                Ok(output) => return output,
                Err(unfinished_task) => task = unfinished_task,
            }
        }
    }

    fn monitor_load(&self) {
        let all_metrics = Vec::from_iter(self.handles.iter().map(Handle::metrics));
        let mut selector =
            RuntimeSelector::new(all_metrics.iter().map(|it| it.num_workers()).collect());
        let (mut previous_time, mut previous_busy_time) = (Instant::now(), Duration::ZERO);
        loop {
            thread::sleep(SAMPLE_INTERVAL);
            let list_busy_times = all_metrics.iter().flat_map(|metrics| {
                (0..metrics.num_workers()).map(|index| metrics.worker_total_busy_duration(index))
            });
            let (time, busy_time) = (Instant::now(), list_busy_times.sum::<Duration>());
            let busy_count =
                (busy_time - previous_busy_time).div_duration_f64(time - previous_time);
            (previous_time, previous_busy_time) = (time, busy_time);
            self.active_index.store(selector.select_runtime(busy_count), Relaxed);
        }
    }
}

struct RuntimeSelector {
    worker_counts: Vec<usize>,
    index: usize,
    low_sample_count: u32,
}

impl RuntimeSelector {
    fn new(worker_counts: Vec<usize>) -> Self {
        Self { worker_counts, index: 0, low_sample_count: 0 }
    }

    /// `busy_count` is the average number of busy workers in the last sample. The same load keeps more of them busy on
    /// a larger runtime, so it does not alternate between two.
    fn select_runtime(&mut self, busy_count: f64) -> usize {
        let can_serve =
            |index: usize| busy_count < MAX_UTILIZATION * self.worker_counts[index] as f64;
        let is_low = self.index > 0 && can_serve(self.index - 1);
        self.low_sample_count = if is_low { self.low_sample_count + 1 } else { 0 };
        if !can_serve(self.index) {
            self.index = (self.index + 1).min(self.worker_counts.len() - 1);
        } else if self.low_sample_count == SAMPLES_BEFORE_REDUCTION {
            (self.index, self.low_sample_count) = (self.index - 1, 0);
        }
        self.index
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::{mpsc, oneshot};

    use super::*;

    #[test]
    fn add_workers_at_once_and_remove_them_slowly() {
        let mut selector = RuntimeSelector::new(vec![1, 2, 3]);
        let mut select_runtimes = |samples: &[f64]| {
            Vec::from_iter(samples.iter().map(|&busy_count| selector.select_runtime(busy_count)))
        };
        assert_eq!(select_runtimes(&[0.8, 0.9, 1.2, 2.0, 3.0]), [0, 1, 1, 2, 2]);
        assert_eq!(select_runtimes(&[[0.1; 9].as_slice(), &[1.8]].concat()), [2; 10]);
        assert_eq!(select_runtimes(&[0.1; 30]), [[2; 9].as_slice(), &[1; 10], &[0; 11]].concat());
    }

    #[test]
    fn move_a_waiting_task_and_drop_it_with_its_caller() {
        let owners =
            [(); 2].map(|()| ThreadClass::Latency.create_runtime(NonZeroUsize::MIN).unwrap());
        let handles = Vec::from_iter(owners.iter().map(|runtime| runtime.handle().clone()));
        let runtimes = &*Box::leak(Box::new(LatencyRuntimes { handles, active_index: 0.into() }));
        let (sender, mut receiver) = mpsc::unbounded_channel::<oneshot::Sender<_>>();
        let caller = owners[0].spawn(runtimes.run_task(async move {
            while let Some(response_sender) = receiver.recv().await {
                response_sender.send(Handle::current().id()).unwrap();
            }
        }));
        for index in [0, 1, 1, 0].repeat(5) {
            runtimes.active_index.store(index, Relaxed);
            // A poll that began before the change sends at most 128 responses, which is its budget in Tokio.
            let runtime_ids = [(); 200].map(|()| {
                let (response_sender, response_receiver) = oneshot::channel();
                sender.send(response_sender).unwrap();
                response_receiver.blocking_recv().unwrap()
            });
            assert_eq!(runtime_ids.last(), Some(&owners[index].handle().id()));
        }
        caller.abort();
        owners[0].block_on(sender.closed());
    }
}
