//! The time slice of the poll that runs on this thread.
//!
//! A SQLite call may resume on another thread, so no function that it calls here is inlined.

use std::{
    cell::{Cell, RefCell},
    future::poll_fn,
    sync::Arc,
    task::Poll,
    time::Instant,
};

use pagefork_scheduler::Priority;
use tokio::task;

use crate::{
    executor::FOREGROUND,
    task_owner::{TaskHandle, TaskOwner, ThreadKind},
};

#[derive(Clone, Copy)]
struct SliceState {
    deadline: Option<Instant>,
    /// `None` for a session that runs outside a task.
    thread_kind: Option<ThreadKind>,
    has_yielded: bool,
    needs_background: bool,
    priority: Option<Priority>,
}

const NO_SLICE: SliceState = SliceState {
    deadline: None,
    thread_kind: None,
    has_yielded: false,
    needs_background: false,
    priority: None,
};

thread_local! {
    static SLICE: Cell<SliceState> = const { Cell::new(NO_SLICE) };
    static OWNER: RefCell<Option<Arc<TaskOwner>>> = const { RefCell::new(None) };
}

pub(crate) struct SliceResult<T> {
    pub output: T,
    /// Whether the task can continue at once.
    pub has_yielded: bool,
    /// Whether the rest of the task may block its thread.
    pub needs_background: bool,
    /// Present if the task has accessed its branch in this slice.
    pub priority: Option<Priority>,
}

pub(crate) fn run_slice<T>(
    owner: &Arc<TaskOwner>,
    deadline: Instant,
    thread_kind: ThreadKind,
    poll_task: impl FnOnce() -> T,
) -> SliceResult<T> {
    SLICE.set(SliceState { deadline: Some(deadline), thread_kind: Some(thread_kind), ..NO_SLICE });
    let previous_owner = OWNER.replace(Some(owner.clone()));
    let output = poll_task();
    OWNER.set(previous_owner);
    let SliceState { has_yielded, needs_background, priority, .. } = SLICE.replace(NO_SLICE);
    SliceResult { output, has_yielded, needs_background, priority }
}

#[inline(never)]
pub fn get_current_task() -> TaskHandle {
    TaskHandle(OWNER.with_borrow(Clone::clone))
}

/// Sets the order of the task's later slices among those of its tenant.
#[inline(never)]
pub fn set_task_priority(priority: Priority) {
    SLICE.set(SliceState { priority: Some(priority), ..SLICE.get() });
}

/// Returns whether the slice has expired. The caller must then yield.
#[inline(never)]
pub fn check_expiry() -> bool {
    let (state, now) = (SLICE.get(), Instant::now());
    let is_expired = state.deadline.is_some_and(|deadline| now >= deadline);
    if is_expired || state.deadline.is_none() {
        // A session outside a task gets its next slice this way.
        let deadline = Some(now + FOREGROUND.slice);
        SLICE.set(SliceState { deadline, has_yielded: is_expired, ..state });
    }
    is_expired
}

/// Keeps the rest of the task on background threads. Returns whether the caller must yield to reach one.
#[inline(never)]
pub fn request_background() -> bool {
    let state = SLICE.get();
    SLICE.set(SliceState { needs_background: true, ..state });
    state.thread_kind == Some(ThreadKind::Foreground)
}

/// Precedes every use of SQLite, and all other work that is not linear in the size of a small request.
pub async fn reach_sql_thread() {
    poll_fn(|context| match SLICE.get().thread_kind {
        Some(ThreadKind::Caller) => {
            // Tokio's own yield would wait until its thread has nothing else to do.
            context.waker().wake_by_ref();
            Poll::Pending
        }
        _ => Poll::Ready(()),
    })
    .await
}

/// Yields if the time slice has expired.
pub async fn yield_after_slice() {
    if check_expiry() {
        task::yield_now().await;
    }
}
