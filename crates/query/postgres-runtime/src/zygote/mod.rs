//! Makes the postmaster a zygote if `PAGEFORK_ZYGOTE` is set. It starts on a placeholder data
//! directory, and is suspended at its first `fork`, when shared memory is initialized and recovery has
//! not begun. Each instance is a clone that resumes there. `zygote.rs` of `pagefork-sandbox` has the
//! node's side.
//!
//! Invariant: a clone reads its volume only after it has dropped every capability, and has replaced
//! every writable mapping and open file that it shared with the zygote.

pub mod background_processes;
mod child_scheduling;
mod confinement;
mod control_file;
mod deferred_libraries;
mod descriptors;
mod faults;
mod huge_pages;
mod interposed;
mod messages;
mod predicate_locks;
mod shared_memory;
mod system_v;

use std::{
    env,
    fs::{self, File},
    io,
    os::fd::AsRawFd,
    ptr,
};

use libc::{_exit, LC_COLLATE_MASK, LC_CTYPE_MASK, PR_SET_NAME, STDIN_FILENO, newlocale, prctl};

use self::{messages::*, shared_memory::MemoryImage};
use crate::{bindings::*, collation_probe, files::LOCK_FILE_PATH, global::Global, node};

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
static CONSTRUCTOR: unsafe extern "C" fn() = prepare_postmaster;

unsafe extern "C" fn prepare_postmaster() {
    // Another program could not resolve the library's references to the server.
    env::remove_var("LD_PRELOAD");
    if env::var_os("PAGEFORK_ZYGOTE").is_some() {
        PROCESS_ROLE.set(ProcessRole::Zygote);
        exit_on_error("create the zygote's data directory", control_file::create_placeholder());
    } else {
        exit_on_error("map the node's shared memory", node::connect_to_node());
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
    load_default_locale();
    descriptors::check_all_are_replaceable()?;
    faults::install_handler()?;
    deferred_libraries::unmap_libraries()?;
    confinement::remove_placeholder()?;
    confinement::prepare_temporary_directory()?;
    prctl(PR_SET_NAME, c"postgres-zygote".as_ptr());
    send_success(STDIN_FILENO, [])?;
    loop {
        let Some((request, files)) = receive_message(STDIN_FILENO)? else { _exit(0) };
        // If a step fails, the node reads the end of the clone's channel.
        let Ok([channel, output]) = <[File; 2]>::try_from(files) else { continue };
        if confinement::fork_into_pid_namespace() == 0 {
            descriptors::replace_standard_streams(output)?;
            let memory_files = MemoryImage::create_files()?;
            confinement::enter_mount_namespace()?;
            // Only the instance of an unprotected branch has a lower priority.
            if confinement::enter_sandbox(&request, channel.as_raw_fd())? > 0 {
                background_processes::enable_deferral()?;
            }
            image.restore(memory_files)?;
            return resume_postmaster();
        }
    }
}

/// Each backend selects its database's locale. glibc reads the files of one that is in use only once.
unsafe fn load_default_locale() {
    newlocale(LC_COLLATE_MASK | LC_CTYPE_MASK, c"C.UTF-8".as_ptr(), ptr::null_mut());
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
    descriptors::replace_server_descriptors()?;
    fs::write(&*LOCK_FILE_PATH.to_string_lossy(), format!("{}\n", std::process::id()))?;
    node::connect_to_node()?;
    // A recovery discards the statistics.
    if control_file::load_from_volume()? == DB_SHUTDOWNED {
        background_processes::assume_many_changes();
    }
    // No tenant can write this file, so it normally has only the comments of `initdb`.
    let settings = fs::read_to_string("postgresql.auto.conf")?;
    if settings.lines().any(|line| !line.starts_with('#')) {
        ProcessConfigFile(PGC_SIGHUP);
    }
    collation_probe::print_library_versions();
    Ok(())
}
