//! Moves a task that wakes very often to a thread that [polls](crate::extend_polling), and back once it is quiet.
//!
//! Each polling thread is a runtime with one worker, so a task, its sockets and its requests to the log wake no other
//! thread. A thread starts with its first task.
//!
//! Invariant: the tasks of a polling thread are charged for all its CPU time, in equal parts.

use std::{
    cell::Cell,
    future::poll_fn,
    mem::ManuallyDrop,
    num::NonZeroUsize,
    pin::{Pin, pin},
    sync::{
        LazyLock, OnceLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    task::Poll,
    thread,
    time::{Duration, Instant},
};

use tokio::{runtime::Handle, time};

use crate::{ThreadClass, extend_polling, read_thread_cpu_time, run_on_runtime};

pub const MAX_POLLING_THREAD_COUNT: usize = 8;
const CORES_PER_THREAD: usize = 4;
/// A thread gets this many tasks before the next one starts.
const PREFERRED_TASK_COUNT: usize = 6;
const MAX_TASK_COUNT: usize = 12;
const WINDOWS_PER_SECOND: u32 = 4;
const RATE_WINDOW: Duration = Duration::from_millis(1000 / WINDOWS_PER_SECOND as u64);
/// A task whose tenant has exceeded its quota does not poll for this long, so that its statements get that quota.
const DEBT_DELAY: Duration = Duration::from_secs(30);

static THREADS: LazyLock<Vec<PollingThread>> = LazyLock::new(|| {
    let core_count = thread::available_parallelism().map_or(0, NonZeroUsize::get);
    let thread_count = (core_count / CORES_PER_THREAD).min(MAX_POLLING_THREAD_COUNT);
    (0..thread_count).map(|index| PollingThread { index, ..Default::default() }).collect()
});

thread_local! {
    static THREAD_INDEX: Cell<Option<usize>> = const { Cell::new(None) };
}

#[derive(Default)]
struct PollingThread {
    index: usize,
    /// `None` if the thread could not be started.
    runtime: OnceLock<Option<Handle>>,
    task_count: AtomicUsize,
}

/// Counts a task in its thread's `task_count`.
struct Reservation(&'static PollingThread);

impl Drop for Reservation {
    fn drop(&mut self) {
        self.0.task_count.fetch_sub(1, Relaxed);
    }
}

/// Returns a number below [`MAX_POLLING_THREAD_COUNT`] if the caller runs on a polling thread.
pub fn get_polling_thread_index() -> Option<usize> {
    THREAD_INDEX.get()
}

fn reserve_thread(threads: &'static [PollingThread]) -> Option<(Reservation, &'static Handle)> {
    let count_tasks = |thread: &&PollingThread| thread.task_count.load(Relaxed);
    let thread = (threads.iter().find(|it| count_tasks(it) < PREFERRED_TASK_COUNT))
        .or_else(|| threads.iter().min_by_key(count_tasks))?;
    let (task_count, reservation) = (thread.task_count.fetch_add(1, Relaxed), Reservation(thread));
    let runtime = thread.runtime.get_or_init(|| {
        let runtime = ThreadClass::Latency.create_runtime(NonZeroUsize::MIN).ok()?;
        Some(ManuallyDrop::new(runtime).handle().clone())
    });
    Some((reservation, runtime.as_ref().filter(|_| task_count < MAX_TASK_COUNT)?))
}

/// Runs `task` in place, or on a polling thread from `busy_wakes_per_second` until it wakes less than half as often.
/// Each poll of `task` must be short, and it must not use task-local values of the caller. `charge_time` receives its
/// part of a polling thread's CPU time, and returns whether its quota permits more.
pub async fn poll_while_busy<T: Send + 'static>(
    busy_wakes_per_second: u32,
    charge_time: impl Fn(Duration) -> bool + Clone + Send + Sync + 'static,
    task: impl Future<Output = T> + Send + 'static,
) -> T {
    run_task(&THREADS, busy_wakes_per_second / WINDOWS_PER_SECOND, charge_time, Box::pin(task))
        .await
}

/// `busy_wake_count` is for one [`RATE_WINDOW`].
async fn run_task<T: Send + 'static>(
    threads: &'static [PollingThread],
    busy_wake_count: u32,
    charge_time: impl Fn(Duration) -> bool + Clone + Send + Sync + 'static,
    mut task: Pin<Box<impl Future<Output = T> + Send + 'static>>,
) -> T {
    loop {
        if let Some(output) = run_until_busy(task.as_mut(), busy_wake_count).await {
            return output;
        }
        if charge_time(Duration::ZERO)
            && let Some((reservation, runtime)) = reserve_thread(threads)
        {
            let charge_time = charge_time.clone();
            let run = async move {
                THREAD_INDEX.set(Some(reservation.0.index));
                let charge_share =
                    |time| charge_time(time / reservation.0.task_count.load(Relaxed) as u32);
                let output = run_until_quiet(task.as_mut(), busy_wake_count, charge_share).await;
                drop(reservation);
                output.ok_or(task)
            };
            match run_on_runtime(runtime, run).await {
                Ok(output) => return output,
                Err(unfinished_task) => task = unfinished_task,
            }
        }
        if !charge_time(Duration::ZERO)
            && let Ok(output) = time::timeout(DEBT_DELAY, task.as_mut()).await
        {
            return output;
        }
    }
}

async fn run_until_busy<F: Future>(
    mut task: Pin<&mut F>,
    busy_wake_count: u32,
) -> Option<F::Output> {
    let (mut wake_count, mut start_time) = (0, Instant::now());
    poll_fn(|context| {
        wake_count += 1;
        if wake_count == busy_wake_count {
            if start_time.elapsed() <= RATE_WINDOW {
                return Poll::Ready(None);
            }
            (wake_count, start_time) = (0, Instant::now());
        }
        task.as_mut().poll(context).map(Some)
    })
    .await
}

/// Also returns once `charge_time`, which receives the whole thread's CPU time, has returned false.
async fn run_until_quiet<F: Future>(
    mut task: Pin<&mut F>,
    busy_wake_count: u32,
    charge_time: impl Fn(Duration) -> bool,
) -> Option<F::Output> {
    loop {
        let start_cpu_time = read_thread_cpu_time();
        let (mut wake_count, mut window) = (0, pin!(time::sleep(RATE_WINDOW)));
        let output = poll_fn(|context| {
            if window.as_mut().poll(context).is_ready() {
                return Poll::Ready(None);
            }
            wake_count += 1;
            extend_polling();
            task.as_mut().poll(context).map(Some)
        })
        .await;
        let has_quota = charge_time(read_thread_cpu_time().saturating_sub(start_cpu_time));
        if output.is_some() || !has_quota || wake_count < busy_wake_count / 2 {
            return output;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_threads(count: usize) -> &'static [PollingThread] {
        Vec::from_iter((0..count).map(|index| PollingThread { index, ..Default::default() })).leak()
    }

    #[tokio::test]
    async fn move_a_task_only_while_it_is_busy() {
        let threads = create_threads(1);
        let task = async {
            assert_eq!(get_polling_thread_index(), None);
            while get_polling_thread_index().is_none() {
                tokio::task::yield_now().await;
            }
            while get_polling_thread_index().is_some() {
                time::sleep(RATE_WINDOW / 10).await;
            }
        };
        run_task(threads, 100, |_| true, Box::pin(task)).await;
        assert_eq!(threads[0].task_count.load(Relaxed), 0);
    }

    #[tokio::test]
    async fn charge_a_busy_task_and_stop_polling_at_its_quota() {
        static CHARGED_NANOS: AtomicUsize = AtomicUsize::new(0);
        let charge_time = |time: Duration| {
            CHARGED_NANOS.fetch_add(time.as_nanos() as usize, Relaxed);
            CHARGED_NANOS.load(Relaxed) == 0
        };
        let task = async {
            while CHARGED_NANOS.load(Relaxed) == 0 {
                tokio::task::yield_now().await;
            }
            for _ in 0..1000 {
                assert_eq!(get_polling_thread_index(), None);
                tokio::task::yield_now().await;
            }
        };
        run_task(create_threads(1), 100, charge_time, Box::pin(task)).await;
    }

    #[test]
    fn fill_the_first_threads_and_refuse_excess_tasks() {
        let threads = create_threads(2);
        let reservations = Vec::from_iter(std::iter::from_fn(|| reserve_thread(threads)));
        assert_eq!(reservations.len(), 2 * MAX_TASK_COUNT);
        let first_index = reservations.iter().position(|(it, _)| it.0.index == 1);
        assert_eq!(first_index, Some(PREFERRED_TASK_COUNT));
    }
}
