//! `openraft`'s Tokio runtime, with randomness from the `Environment`.

use std::{
    convert::Infallible,
    future::{Ready, ready},
    sync::Arc,
    time::Duration,
};

use futures_util::future::Either;
use openraft::{AsyncRuntime, Instant, TokioInstant, TokioRuntime};
use pagefork_platform::{RandomSource, follow_load};

tokio::task_local! {
    /// Set around the creation of a Raft instance, and inherited by the tasks that it spawns.
    pub(crate) static RANDOM_SOURCE: Arc<dyn RandomSource>;
}

pub(crate) struct TaskRng;

impl rand::TryRng for TaskRng {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        self.try_next_u64().map(|value| value as u32)
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        Ok(RANDOM_SOURCE.with(|source| source.generate_u64()))
    }

    fn try_fill_bytes(&mut self, destination: &mut [u8]) -> Result<(), Infallible> {
        rand::rand_core::utils::fill_bytes_via_next_word(destination, || self.try_next_u64())
    }
}

#[derive(Debug)]
pub(crate) struct RaftRuntime(TokioRuntime);

impl AsyncRuntime for RaftRuntime {
    type JoinError = tokio::task::JoinError;
    type JoinHandle<T: Send + 'static> = tokio::task::JoinHandle<T>;
    type Sleep = Either<Ready<()>, tokio::time::Sleep>;
    type Instant = TokioInstant;
    type TimeoutError = tokio::time::error::Elapsed;
    type Timeout<R, T: Future<Output = R> + Send> = tokio::time::Timeout<T>;
    type ThreadLocalRng = TaskRng;
    type Mpsc = <TokioRuntime as AsyncRuntime>::Mpsc;
    type Watch = <TokioRuntime as AsyncRuntime>::Watch;
    type Oneshot = <TokioRuntime as AsyncRuntime>::Oneshot;
    type Mutex<T: Send + 'static> = <TokioRuntime as AsyncRuntime>::Mutex<T>;

    fn spawn<T>(future: T) -> Self::JoinHandle<T::Output>
    where
        T: Future + Send + 'static,
        T::Output: Send + 'static,
    {
        match RANDOM_SOURCE.try_get() {
            Ok(source) => tokio::spawn(follow_load(RANDOM_SOURCE.scope(source, future))),
            Err(_) => tokio::spawn(follow_load(future)),
        }
    }

    fn sleep(duration: Duration) -> Self::Sleep {
        Either::Right(TokioRuntime::sleep(duration))
    }

    /// `openraft` waits up to 1 µs before it reports a sync, which Tokio would round up to 1 ms, so
    /// that wait is skipped. Its election deadlines lie 1 ns after a lease and are not skipped,
    /// because a simulated clock advances only while every task sleeps.
    fn sleep_until(deadline: TokioInstant) -> Self::Sleep {
        match deadline.saturating_duration_since(TokioInstant::now()).as_nanos() {
            2..=1000 => Either::Left(ready(())),
            _ => Either::Right(TokioRuntime::sleep_until(deadline)),
        }
    }

    fn timeout<R, F: Future<Output = R> + Send>(
        duration: Duration,
        future: F,
    ) -> Self::Timeout<R, F> {
        TokioRuntime::timeout(duration, future)
    }

    fn timeout_at<R, F: Future<Output = R> + Send>(
        deadline: TokioInstant,
        future: F,
    ) -> Self::Timeout<R, F> {
        TokioRuntime::timeout_at(deadline, future)
    }

    fn is_panic(join_error: &Self::JoinError) -> bool {
        join_error.is_panic()
    }

    fn thread_rng() -> TaskRng {
        TaskRng
    }

    fn new(thread_count: usize) -> Self {
        Self(TokioRuntime::new(thread_count))
    }

    fn block_on<F: Future<Output = T>, T>(&mut self, future: F) -> T {
        self.0.block_on(future)
    }
}
