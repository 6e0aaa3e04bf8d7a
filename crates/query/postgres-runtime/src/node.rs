//! The process's connection to its query node: the memory that they share, and the doorbells.

use std::{
    ffi::c_int,
    io,
    os::fd::{BorrowedFd, IntoRawFd, RawFd},
    process,
};

use pagefork_instance_memory::{
    Client, DOORBELL_DIRECTORY, DoorbellMessage, Doorbells, FALLBACK_DESCRIPTOR, InstanceMemory,
    commit_table::CommitTable,
};
use rustix::fs::{Mode, OFlags};

use crate::{global::Global, system::map_shared_memory};

/// Absent in a zygote.
static MEMORY: Global<Option<&InstanceMemory>> = Global::new(None);
static PROCESS_ID: Global<u32> = Global::new(0);
/// By CPU number, or 0 until the FIFO is open. A child process inherits them.
static DOORBELL_DESCRIPTORS: [Global<RawFd>; libc::CPU_SETSIZE as usize] =
    [const { Global::new(0) }; _];

pub struct SandboxDoorbells;

impl Doorbells for SandboxDoorbells {
    fn ring_local_doorbell(&self, message: DoorbellMessage) -> bool {
        // SAFETY: the call has no arguments.
        let cpu = unsafe { libc::sched_getcpu() };
        find_doorbell(cpu).is_some_and(|descriptor| write_message(descriptor, message.encode()))
    }

    fn ring_fallback_doorbell(&self) {
        write_message(FALLBACK_DESCRIPTOR, 1u64.to_ne_bytes());
    }
}

fn find_doorbell(cpu: c_int) -> Option<RawFd> {
    let descriptor = DOORBELL_DESCRIPTORS.get(cpu as usize)?;
    if descriptor.get() == 0 {
        let flags = OFlags::WRONLY | OFlags::NONBLOCK | OFlags::CLOEXEC;
        let file = rustix::fs::open(format!("{DOORBELL_DIRECTORY}/{cpu}"), flags, Mode::empty());
        descriptor.set(file.ok()?.into_raw_fd());
    }
    Some(descriptor.get())
}

fn write_message(descriptor: RawFd, bytes: [u8; 8]) -> bool {
    // SAFETY: no doorbell is ever closed.
    rustix::io::write(unsafe { BorrowedFd::borrow_raw(descriptor) }, &bytes).is_ok()
}

/// Maps the memory in standard input. Runs in the postmaster, before it accesses its data directory.
pub unsafe fn connect_to_node() -> io::Result<()> {
    MEMORY.set(Some(map_shared_memory(Some(libc::STDIN_FILENO))?));
    record_process_id();
    match libc::pthread_atfork(None, None, Some(record_process_id)) {
        0 => Ok(()),
        errno => Err(io::Error::from_raw_os_error(errno)),
    }
}

extern "C" fn record_process_id() {
    PROCESS_ID.set(process::id());
}

pub fn is_connected() -> bool {
    MEMORY.get().is_some()
}

fn get_memory() -> &'static InstanceMemory {
    MEMORY.get().expect("the process belongs to an instance")
}

pub fn get_client() -> Client<'static, SandboxDoorbells> {
    Client { memory: get_memory(), doorbells: SandboxDoorbells, process_id: PROCESS_ID.get() }
}

pub fn get_commit_table() -> &'static CommitTable {
    &get_memory().commit_table
}
