//! Keeps a task that wakes itself on its thread.
//!
//! Tokio queues such a task behind the others and wakes a second worker for it, which costs more than
//! a cached page read. A connection wakes itself for each response.

use std::{
    future::poll_fn,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU8, Ordering},
    },
    task::{Context, Poll, Wake, Waker},
};

use futures_util::task::AtomicWaker;

/// After this many consecutive polls, the other tasks get the thread.
const MAX_POLL_COUNT: usize = 8;
const IS_POLLING: u8 = 1;
const IS_WOKEN: u8 = 2;

#[derive(Default)]
struct WakeState {
    flags: AtomicU8,
    task_waker: AtomicWaker,
}

impl Wake for WakeState {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if self.flags.fetch_or(IS_WOKEN, Ordering::AcqRel) & IS_POLLING == 0 {
            self.task_waker.wake();
        }
    }
}

/// Runs `future`, and polls it again at once if it is woken during a poll.
pub async fn absorb_self_wakes<F: Future>(future: F) -> F::Output {
    let state = Arc::<WakeState>::default();
    let (mut future, waker) = (pin!(future), Waker::from(state.clone()));
    poll_fn(|context| {
        state.task_waker.register(context.waker());
        for _ in 0..MAX_POLL_COUNT {
            state.flags.swap(IS_POLLING, Ordering::AcqRel);
            let poll = future.as_mut().poll(&mut Context::from_waker(&waker));
            if state.flags.swap(0, Ordering::AcqRel) & IS_WOKEN == 0 || poll.is_ready() {
                return poll;
            }
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn poll_again_without_the_scheduler_up_to_the_limit() {
        let (mut inner_count, mut outer_count) = (0, 0);
        {
            let mut future = pin!(absorb_self_wakes(poll_fn(|context| {
                inner_count += 1;
                context.waker().wake_by_ref();
                if inner_count == 3 * MAX_POLL_COUNT { Poll::Ready(()) } else { Poll::Pending }
            })));
            poll_fn(|context| {
                outer_count += 1;
                future.as_mut().poll(context)
            })
            .await;
        }
        assert_eq!(outer_count, 3);
    }
}
