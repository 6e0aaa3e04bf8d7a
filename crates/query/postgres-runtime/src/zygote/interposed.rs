//! The functions of libc and OpenSSL that the library replaces, because it is in `LD_PRELOAD`. `files` has
//! those that access files.

use std::{
    fs::File,
    os::fd::{AsRawFd, BorrowedFd, RawFd},
    ptr, slice,
    time::Duration,
};

use libc::*;

use super::{
    PROCESS_ROLE, ProcessRole,
    background_processes::{self, prepare_sleep},
    child_scheduling::fork_on_current_cpu,
    descriptors, exit_on_error, huge_pages, serve_clone_requests,
    shared_memory::{self, Mapping},
};
use crate::{
    files,
    global::Global,
    memory_budget,
    system::{create_memory_file, fail_with_errno, find_original, map_memory},
};

/// The limit of `getentropy`.
const MAX_ENTROPY_BYTES: usize = 256;
/// Only the first backends of an instance get a huge page, because the memory limit does not count its unused part.
const MAX_HUGE_HEAP_COUNT: u64 = 4;

static BACKEND_COUNT: Global<u64> = Global::new(0);

fn is_zygote() -> bool {
    PROCESS_ROLE.get() == ProcessRole::Zygote
}

#[unsafe(no_mangle)]
unsafe extern "C" fn fork() -> c_int {
    let original = find_original!(c"fork", unsafe extern "C" fn() -> c_int);
    if is_zygote() {
        exit_on_error("clone the postmaster", serve_clone_requests());
    }
    let is_clone = PROCESS_ROLE.get() == ProcessRole::ClonedPostmaster;
    let is_backend = is_clone && background_processes::HAS_ACCEPTED_CONNECTION.get();
    BACKEND_COUNT.update(|count| count + u64::from(is_backend));
    if is_clone && background_processes::defer_fork() {
        return fail_with_errno(EAGAIN);
    }
    let pid = fork_on_current_cpu(|| original());
    if pid == 0 {
        PROCESS_ROLE.set(ProcessRole::Other);
        if is_backend && BACKEND_COUNT.get() <= MAX_HUGE_HEAP_COUNT {
            huge_pages::start_huge_heap();
        }
    }
    pid
}

#[unsafe(no_mangle)]
unsafe extern "C" fn accept(socket: RawFd, address: *mut c_void, size_bytes: *mut u32) -> RawFd {
    type Signature = unsafe extern "C" fn(RawFd, *mut c_void, *mut u32) -> RawFd;
    let connection = find_original!(c"accept", Signature)(socket, address, size_bytes);
    background_processes::HAS_ACCEPTED_CONNECTION.set(connection >= 0);
    connection
}

#[unsafe(no_mangle)]
unsafe extern "C" fn kill(pid: c_int, signal: c_int) -> c_int {
    background_processes::record_signal(pid, signal);
    // A signal handler can call this function, and must not call `dlsym`.
    syscall(SYS_kill, pid, signal) as c_int
}

#[unsafe(no_mangle)]
unsafe extern "C" fn epoll_wait(
    descriptor: RawFd,
    events: *mut c_void,
    max_count: c_int,
    mut timeout_millis: c_int,
) -> c_int {
    type Signature = unsafe extern "C" fn(RawFd, *mut c_void, c_int, c_int) -> c_int;
    if let Ok(millis @ 1..) = timeout_millis.try_into() {
        timeout_millis = prepare_sleep(Duration::from_millis(millis)).as_millis() as c_int;
    }
    find_original!(c"epoll_wait", Signature)(descriptor, events, max_count, timeout_millis)
}

/// `pg_usleep` calls it since version 16, and may return early.
#[cfg(not(feature = "postgres15"))]
#[unsafe(no_mangle)]
unsafe extern "C" fn nanosleep(time: &timespec, remainder: *mut timespec) -> c_int {
    type Signature = unsafe extern "C" fn(&timespec, *mut timespec) -> c_int;
    let original = find_original!(c"nanosleep", Signature);
    if !remainder.is_null() || time.tv_sec != 0 {
        return original(time, remainder);
    }
    let tv_nsec = prepare_sleep(Duration::from_nanos(time.tv_nsec as u64)).as_nanos() as _;
    original(&timespec { tv_nsec, ..*time }, remainder)
}

/// `pg_usleep` of version 15 calls it without descriptors.
#[cfg(feature = "postgres15")]
#[unsafe(no_mangle)]
unsafe extern "C" fn select(
    count: c_int,
    readers: usize,
    writers: usize,
    errors: usize,
    timeout: *mut timeval,
) -> c_int {
    type Signature = unsafe extern "C" fn(c_int, usize, usize, usize, *mut timeval) -> c_int;
    if let Some(time) = timeout.as_mut().filter(|it| count == 0 && it.tv_sec == 0) {
        time.tv_usec = prepare_sleep(Duration::from_micros(time.tv_usec as u64)).as_micros() as _;
    }
    find_original!(c"select", Signature)(count, readers, writers, errors, timeout)
}

/// Each child of the postmaster calls it, so that one signal reaches its own children too. A session would also get
/// a scheduler group of its own, whose creation visits every CPU, and in which `nice` has no effect.
#[unsafe(no_mangle)]
unsafe extern "C" fn setsid() -> pid_t {
    if setpgid(0, 0) == 0 { getpid() } else { -1 }
}

/// Backs the zygote's anonymous shared memory with a file, whose holes can be found.
#[unsafe(no_mangle)]
unsafe extern "C" fn mmap(
    address: *mut c_void,
    size_bytes: usize,
    protection: c_int,
    flags: c_int,
    descriptor: RawFd,
    offset: i64,
) -> isize {
    if !is_zygote() || flags & MAP_SHARED == 0 || protection & PROT_WRITE == 0 {
        return map_memory(address, size_bytes, protection, flags, descriptor, offset);
    }
    assert_eq!(offset, 0, "a zygote's shared mapping must cover its file");
    let file = match flags & MAP_ANONYMOUS {
        0 => BorrowedFd::borrow_raw(descriptor).try_clone_to_owned().map(File::from),
        _ => create_memory_file(size_bytes),
    };
    let file = exit_on_error("open shared memory", file);
    // A huge page needs an aligned address as well as an aligned offset.
    let address = exit_on_error("reserve addresses", huge_pages::reserve_addresses(size_bytes));
    let result =
        map_memory(address, size_bytes, protection, MAP_SHARED | MAP_FIXED, file.as_raw_fd(), 0);
    if result != -1 {
        shared_memory::record_mapping(Mapping { address: result as *mut u8, size_bytes }, file);
    }
    result
}

/// A server that was built with `_FILE_OFFSET_BITS=64`, as by Meson, calls the names that end in 64.
#[unsafe(no_mangle)]
unsafe extern "C" fn mmap64(
    address: *mut c_void,
    size_bytes: usize,
    protection: c_int,
    flags: c_int,
    descriptor: RawFd,
    offset: i64,
) -> isize {
    mmap(address, size_bytes, protection, flags, descriptor, offset)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn listen(socket: RawFd, backlog: c_int) -> c_int {
    if is_zygote() {
        descriptors::LISTENER.set(socket);
    }
    find_original!(c"listen", unsafe extern "C" fn(RawFd, c_int) -> c_int)(socket, backlog)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn signalfd(descriptor: RawFd, mask: &sigset_t, flags: c_int) -> RawFd {
    type Signature = unsafe extern "C" fn(RawFd, &sigset_t, c_int) -> RawFd;
    let result = find_original!(c"signalfd", Signature)(descriptor, mask, flags);
    if is_zygote() {
        descriptors::SIGNAL_FILE.set(Some((result, *mask)));
    }
    result
}

/// Omits the destructors of libraries, which only touch pages of a process that is about to end.
/// `proc_exit` has already run the server's own callbacks.
#[unsafe(no_mangle)]
unsafe extern "C" fn exit(status: c_int) -> ! {
    memory_budget::leave_budget();
    if !crate::bindings::proc_exit_inprogress {
        find_original!(c"exit", unsafe extern "C" fn(c_int) -> !)(status);
    }
    fflush(ptr::null_mut());
    files::close_all_files();
    _exit(status)
}

/// Reads the kernel's generator. OpenSSL's detects a fork by a new process ID, and the processes of
/// two clones have equal IDs.
#[unsafe(no_mangle)]
unsafe extern "C" fn RAND_bytes(buffer: *mut u8, size_bytes: c_int) -> c_int {
    if size_bytes <= 0 {
        return (size_bytes == 0).into();
    }
    let bytes = slice::from_raw_parts_mut(buffer, size_bytes as usize);
    bytes
        .chunks_mut(MAX_ENTROPY_BYTES)
        .all(|it| getentropy(it.as_mut_ptr().cast(), it.len()) == 0)
        .into()
}

/// The kernel's generator is always seeded.
#[unsafe(no_mangle)]
extern "C" fn RAND_status() -> c_int {
    1
}

#[unsafe(no_mangle)]
extern "C" fn RAND_poll() -> c_int {
    RAND_status()
}
