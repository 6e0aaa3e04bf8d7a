//! Makes the postmaster a zygote if the library is in `LD_PRELOAD`. It starts on a placeholder data
//! directory, and is suspended at its first `fork`, when shared memory is initialized and recovery has
//! not begun. Each instance is a clone that resumes there. `zygote.rs` of `pagefork-sandbox` has the
//! node's side.
//!
//! Invariant: a clone reads its volume only after it has dropped every capability, and has replaced
//! every writable mapping and open file that it shared with the zygote.

mod background_processes;
mod confinement;
mod control_file;
mod descriptors;
mod huge_pages;
mod interposed;
mod recovery_checkpoint;
mod shared_memory;
mod system;

use std::{env, fs, io, os::fd::AsRawFd};

use self::{shared_memory::MemoryImage, system::*};
use crate::{bindings::*, collation_probe, global::Global};

/// The lock file protects nothing in a sandbox, so it does not need the page file system.
const LOCK_FILE_PATH: &std::ffi::CStr = c"/tmp/postmaster.pid";

#[derive(Clone, Copy, PartialEq)]
enum ProcessRole {
    /// The postmaster before its first `fork`.
    Zygote,
    ClonedPostmaster,
    Other,
}

static PROCESS_ROLE: Global<ProcessRole> = Global::new(ProcessRole::Other);

#[used]
#[unsafe(link_section = ".init_array")]
static CONSTRUCTOR: unsafe extern "C" fn() = prepare_zygote;

unsafe extern "C" fn prepare_zygote() {
    if env::var_os("LD_PRELOAD").is_some() {
        // Another program could not resolve the library's references to the server.
        env::remove_var("LD_PRELOAD");
        PROCESS_ROLE.set(ProcessRole::Zygote);
        exit_on_error("create the zygote's data directory", control_file::create_placeholder());
    }
}

unsafe fn exit_on_error<T>(operation: &str, result: io::Result<T>) -> T {
    result.unwrap_or_else(|error| {
        eprintln!("cannot {operation}: {error}");
        _exit(1)
    })
}

/// Returns only in a clone. The zygote exits when the node closes the channel in standard input.
unsafe fn serve_clone_requests() -> io::Result<()> {
    PROCESS_ROLE.set(ProcessRole::ClonedPostmaster);
    let image = MemoryImage::capture()?;
    huge_pages::remap_server_code()?;
    descriptors::check_all_are_replaceable()?;
    prctl(PR_SET_NAME, c"postgres-zygote".as_ptr());
    send_success(STANDARD_INPUT, [])?;
    loop {
        let Some((request, mut files)) = receive_message(STANDARD_INPUT)? else { _exit(0) };
        // If a step fails, the node reads the end of the clone's channel.
        let Some((output, channel)) = files.pop().zip(files.pop()) else { continue };
        if confinement::fork_into_pid_namespace() == 0 {
            descriptors::replace_standard_streams(output)?;
            // Only the instance of an unprotected branch has a lower priority.
            if confinement::enter_sandbox(&request, files, channel.as_raw_fd(), || image.restore())?
                > 0
            {
                background_processes::enable_deferral()?;
                recovery_checkpoint::enable_omission();
            }
            return resume_postmaster();
        }
    }
}

unsafe fn resume_postmaster() -> io::Result<()> {
    MyProcPid = std::process::id() as _;
    PostmasterPid = MyProcPid;
    // Seeds the server's random generators.
    InitProcessGlobals();
    #[cfg(not(feature = "postgres15"))]
    InitProcessLocalLatch();
    PgStartTime = GetCurrentTimestamp();
    PgReloadTime = PgStartTime;
    shared_memory::replace_system_v_segment()?;
    descriptors::replace_server_descriptors()?;
    fs::write(&*LOCK_FILE_PATH.to_string_lossy(), format!("{}\n", std::process::id()))?;
    env::set_current_dir(confinement::DATA_DIRECTORY)?;
    control_file::load_from_volume()?;
    // No tenant can write this file, so it normally has only the comments of `initdb`.
    let settings = fs::read_to_string("postgresql.auto.conf")?;
    if settings.lines().any(|line| !line.starts_with('#')) {
        ProcessConfigFile(PGC_SIGHUP);
    }
    collation_probe::print_library_versions();
    Ok(())
}
