//! The part of a task's state that its wakers need.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use async_task::Runnable;
use pagefork_scheduler::Priority;
use pagefork_types::TenantId;

pub(crate) type Task = Runnable<Arc<TaskOwner>>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ThreadKind {
    /// The thread that starts the task.
    Caller,
    Foreground,
    Background,
}

pub(crate) struct TaskOwner {
    pub tenant_id: TenantId,
    has_high_priority: AtomicBool,
    is_in_background: AtomicBool,
    is_resuming: AtomicBool,
    is_cancelled: AtomicBool,
}

/// Refers to the task that was running when it was created, if there was one.
pub struct TaskHandle(pub(crate) Option<Arc<TaskOwner>>);

impl TaskHandle {
    /// Returns whether the caller has dropped the task, whose running poll may continue for long.
    pub fn is_cancelled(&self) -> bool {
        self.0.as_ref().is_some_and(|owner| owner.is_cancelled.load(Relaxed))
    }
}

/// Marks its task as cancelled if it is dropped before [`Self::disarm`].
pub(crate) struct CancellationGuard<'a>(pub &'a TaskOwner);

impl CancellationGuard<'_> {
    pub fn disarm(self) {
        std::mem::forget(self);
    }
}

impl Drop for CancellationGuard<'_> {
    fn drop(&mut self) {
        self.0.is_cancelled.store(true, Relaxed);
    }
}

impl TaskOwner {
    /// Whether the task's branch is protected is known only after its lookup.
    pub fn new(tenant_id: TenantId) -> Arc<Self> {
        Arc::new(Self {
            tenant_id,
            has_high_priority: true.into(),
            is_in_background: false.into(),
            is_resuming: false.into(),
            is_cancelled: false.into(),
        })
    }

    pub fn get_priority(&self) -> Priority {
        if self.has_high_priority.load(Relaxed) { Priority::High } else { Priority::Low }
    }

    pub fn set_priority(&self, priority: Priority) {
        self.has_high_priority.store(priority == Priority::High, Relaxed);
    }

    /// Returns whether the running poll, or else the next one, is on a background thread.
    pub fn is_in_background(&self) -> bool {
        self.is_in_background.load(Relaxed)
    }

    /// Returns whether the task is short, and has begun on a SQL thread.
    pub fn is_resuming(&self) -> bool {
        self.is_resuming.load(Relaxed)
    }

    pub fn set_resuming(&self, is_resuming: bool) {
        self.is_resuming.store(is_resuming, Relaxed);
    }

    pub fn set_background(&self, is_in_background: bool) {
        self.is_in_background.store(is_in_background, Relaxed);
    }
}
