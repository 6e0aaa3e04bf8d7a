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
    event_loop_index: Option<usize>,
    /// Set once the task has used up a slice.
    pub has_left_event_loop: AtomicBool,
}

impl TaskOwner {
    /// Whether the task's branch is protected is known only after its lookup.
    pub fn new(tenant_id: TenantId) -> Arc<Self> {
        Arc::new(Self {
            tenant_id,
            has_high_priority: true.into(),
            is_in_background: false.into(),
            event_loop_index: crate::event_loop::CURRENT_INDEX.get(),
            has_left_event_loop: false.into(),
        })
    }

    pub fn get_event_loop_index(&self) -> Option<usize> {
        self.event_loop_index.filter(|_| !self.has_left_event_loop.load(Relaxed))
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

    pub fn set_background(&self, is_in_background: bool) {
        self.is_in_background.store(is_in_background, Relaxed);
    }
}
