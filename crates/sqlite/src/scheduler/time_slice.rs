//! The time slice of the poll that runs on this thread.
//!
//! A SQLite call may resume on another thread, so no function that it calls here is inlined.

use std::{cell::Cell, time::Instant};

use pagefork_scheduler::Priority;
use tokio::task;

use super::RUNTIME_SLICE;

/// Work on a larger input may take longer than a slice before it can yield.
const MAX_RUNTIME_INPUT_BYTES: usize = 32 << 10;

#[derive(Clone, Copy)]
struct SliceState {
    deadline: Option<Instant>,
    /// False on a SQL thread, and for a session that runs outside a task.
    can_change_thread: bool,
    has_yielded: bool,
    needs_sql_thread: bool,
    priority: Option<Priority>,
}

const NO_SLICE: SliceState = SliceState {
    deadline: None,
    can_change_thread: false,
    has_yielded: false,
    needs_sql_thread: false,
    priority: None,
};

thread_local! {
    static SLICE: Cell<SliceState> = const { Cell::new(NO_SLICE) };
}

pub(super) struct SliceResult<T> {
    pub output: T,
    /// Whether the task can continue at once.
    pub has_yielded: bool,
    /// Whether the rest of the task may do long work that cannot yield.
    pub needs_sql_thread: bool,
    /// Present if the task has accessed its branch in this slice.
    pub priority: Option<Priority>,
}

pub(super) fn run_slice<T>(
    deadline: Instant,
    can_change_thread: bool,
    poll_task: impl FnOnce() -> T,
) -> SliceResult<T> {
    SLICE.set(SliceState { deadline: Some(deadline), can_change_thread, ..NO_SLICE });
    let output = poll_task();
    let SliceState { has_yielded, needs_sql_thread, priority, .. } = SLICE.replace(NO_SLICE);
    SliceResult { output, has_yielded, needs_sql_thread, priority }
}

/// Sets the order of the task's later slices among those of its tenant.
#[inline(never)]
pub(crate) fn set_task_priority(priority: Priority) {
    SLICE.set(SliceState { priority: Some(priority), ..SLICE.get() });
}

/// Returns whether the slice has expired. The caller must then yield.
#[inline(never)]
pub(crate) fn check_expiry() -> bool {
    let (state, now) = (SLICE.get(), Instant::now());
    let is_expired = state.deadline.is_some_and(|deadline| now >= deadline);
    if is_expired || state.deadline.is_none() {
        // A session outside a task gets its next slice this way.
        let deadline = Some(now + RUNTIME_SLICE);
        SLICE.set(SliceState { deadline, has_yielded: is_expired, ..state });
    }
    is_expired
}

/// Keeps the rest of the task on SQL threads. Returns whether the caller must yield to reach one.
#[inline(never)]
pub(crate) fn request_sql_thread() -> bool {
    let state = SLICE.get();
    let has_yielded = state.has_yielded || state.can_change_thread;
    SLICE.set(SliceState { has_yielded, needs_sql_thread: true, ..state });
    state.can_change_thread
}

/// Precedes work that may be long and cannot yield.
pub(crate) async fn leave_runtime_thread() {
    if request_sql_thread() {
        task::yield_now().await;
    }
}

/// Precedes work in a task that cannot yield, and whose time is linear in `input_bytes`.
pub async fn yield_before_work(input_bytes: usize) {
    if input_bytes > MAX_RUNTIME_INPUT_BYTES && request_sql_thread() || check_expiry() {
        task::yield_now().await;
    }
}
