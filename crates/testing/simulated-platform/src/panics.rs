//! Detects panics in spawned tasks, which tokio catches and would otherwise go unnoticed.

use std::{cell::RefCell, panic, sync::Once};

use crate::process::Process;

thread_local! {
    static RUNNING_PROCESS: RefCell<Option<Process>> = const { RefCell::new(None) };
    static FIRST_PANIC: RefCell<Option<String>> = const { RefCell::new(None) };
}

/// Runs `step`, which executes tasks of `process`, and panics if one of them did.
///
/// Only a process that has already crashed may panic, because a real one would no longer run. A disk
/// error excuses nothing: a node that stops because of one does so by returning the error.
pub(crate) fn propagate_task_panics<T>(process: &Process, step: impl FnOnce() -> T) -> T {
    static HOOK_INSTALLATION: Once = Once::new();
    HOOK_INSTALLATION.call_once(install_panic_hook);
    RUNNING_PROCESS.set(Some(process.clone()));
    let result = panic::catch_unwind(panic::AssertUnwindSafe(step));
    RUNNING_PROCESS.set(None);
    match (result, FIRST_PANIC.take()) {
        (Err(payload), _) => panic::resume_unwind(payload),
        (Ok(_), Some(message)) => panic::resume_unwind(Box::new(message)),
        (Ok(value), None) => value,
    }
}

fn install_panic_hook() {
    let previous_hook = panic::take_hook();
    panic::set_hook(Box::new(move |information| {
        if let Some(process) = RUNNING_PROCESS.with_borrow(Clone::clone) {
            if !process.is_alive() {
                return;
            }
            FIRST_PANIC.with_borrow_mut(|message| {
                message.get_or_insert_with(|| format!("host {}: {information}", process.host_name));
            });
        }
        previous_hook(information);
    }));
}
