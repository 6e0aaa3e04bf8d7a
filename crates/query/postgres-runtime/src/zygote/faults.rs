//! The handler of `SIGSEGV`, which provides the memory that a zygote has withheld from its clones.

use std::{io, mem, ptr};

use libc::*;

use super::{deferred_libraries::map_libraries, predicate_locks::restore_tables};
use crate::system::check_result;

/// Runs in the zygote. Its clones and their children inherit the handler.
pub unsafe fn install_handler() -> io::Result<()> {
    let mut action: sigaction = mem::zeroed();
    (action.sa_sigaction, action.sa_flags) = (handle_fault as *const () as usize, SA_SIGINFO);
    // No other handler may see a partial result.
    sigfillset(&mut action.sa_mask);
    // Its handler never returns. It ends the wait for the copy of a process that has been killed.
    sigdelset(&mut action.sa_mask, SIGQUIT);
    check_result("sigaction", sigaction(SIGSEGV, &action, ptr::null_mut())).map(drop)
}

unsafe extern "C" fn handle_fault(_: c_int, info: &siginfo_t, _: *mut c_void) {
    let (errno, address) = (*__errno_location(), info.si_addr().addr());
    // A signal that a process has sent has no address.
    if info.si_code <= 0 || !(map_libraries(address) || restore_tables(address)) {
        signal(SIGSEGV, SIG_DFL);
        raise(SIGSEGV);
    }
    *__errno_location() = errno;
}
