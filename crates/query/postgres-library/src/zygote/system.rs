//! The system calls of a zygote, and its messages with file descriptors.

use std::{
    ffi::{c_char, c_int, c_long, c_uint, c_ulong, c_void},
    fs::File,
    io, mem,
    os::fd::{FromRawFd, RawFd},
    ptr,
};

pub use crate::libc::{STANDARD_INPUT, syscall};

pub const SYS_CLONE: c_long = cfg_select! {
    target_arch = "x86_64" => 56,
    any(target_arch = "aarch64", target_arch = "riscv64") => 220,
};
pub const SYS_KILL: c_long = cfg_select! {
    target_arch = "x86_64" => 62,
    any(target_arch = "aarch64", target_arch = "riscv64") => 129,
};
pub const SYS_PIDFD_OPEN: c_long = 434;
pub const CLONE_PARENT: c_long = 0x8000;
pub const CLONE_NEWNS: c_int = 0x2_0000;
pub const CLONE_NEWUTS: c_int = 0x400_0000;
pub const CLONE_NEWIPC: c_int = 0x800_0000;
pub const CLONE_NEWNET: c_int = 0x4000_0000;
pub const CLONE_NEWPID: c_long = 0x2000_0000;
pub const SIGCHLD: c_long = 17;
pub const MS_NOSUID: c_ulong = 2;
pub const MS_NODEV: c_ulong = 4;
pub const MS_BIND: c_ulong = 0x1000;
pub const MNT_DETACH: c_int = 2;
pub const PR_SET_DUMPABLE: c_int = 4;
pub const PR_SET_NAME: c_int = 15;
pub const CAPABILITY_VERSION_3: u32 = 0x2008_0522;
pub const IPC_PRIVATE: c_int = 0;
pub const SHM_REMAP: c_int = 0o40000;
pub const SEEK_DATA: c_int = 3;
pub const SEEK_HOLE: c_int = 4;
pub const ENXIO: c_int = 6;
pub const EAGAIN: c_int = 11;
pub const F_GETFD: c_int = 1;
pub const F_SETFD: c_int = 2;
pub const F_GETFL: c_int = 3;
pub const F_SETFL: c_int = 4;
const SOL_SOCKET: c_int = 1;
const SCM_RIGHTS: c_int = 1;
const MSG_CTRUNC: c_int = 8;
const MSG_TRUNC: c_int = 0x20;
const MAX_DESCRIPTORS: usize = 8;
const MAX_MESSAGE_BYTES: usize = 8192;

pub type SignalSet = [u64; 16];

/// `msghdr`
#[repr(C)]
struct MessageHeader<'a> {
    address: *mut c_void,
    address_bytes: u32,
    buffer: &'a mut io::IoSliceMut<'a>,
    buffer_count: usize,
    control: &'a mut ControlMessage,
    control_bytes: usize,
    flags: c_int,
}

/// `cmsghdr` and its data
#[repr(C)]
#[derive(Default)]
struct ControlMessage {
    size_bytes: usize,
    level: c_int,
    message_type: c_int,
    descriptors: [RawFd; MAX_DESCRIPTORS],
}

const CONTROL_HEADER_BYTES: usize = mem::offset_of!(ControlMessage, descriptors);

unsafe extern "C" {
    pub fn _exit(status: c_int) -> !;
    pub fn capset(header: &[u32; 2], sets: &[u32; 6]) -> c_int;
    pub fn dup2(source: RawFd, target: RawFd) -> c_int;
    pub fn fcntl(descriptor: RawFd, command: c_int, ...) -> c_int;
    pub fn fflush(stream: *mut c_void) -> c_int;
    pub fn getentropy(buffer: *mut u8, size_bytes: usize) -> c_int;
    pub fn lseek(descriptor: RawFd, offset: i64, origin: c_int) -> i64;
    pub fn memfd_create(name: *const c_char, flags: c_uint) -> RawFd;
    pub fn mount(
        source: *const c_char,
        target: *const c_char,
        file_system: *const c_char,
        flags: c_ulong,
        options: *const c_char,
    ) -> c_int;
    pub fn nice(increment: c_int) -> c_int;
    pub fn prctl(operation: c_int, ...) -> c_int;
    pub fn setpgid(pid: c_int, group_id: c_int) -> c_int;
    pub fn setresgid(real_id: u32, effective_id: u32, saved_id: u32) -> c_int;
    pub fn setresuid(real_id: u32, effective_id: u32, saved_id: u32) -> c_int;
    pub fn shmat(id: c_int, address: *mut c_void, flags: c_int) -> isize;
    pub fn shmget(key: c_int, size_bytes: usize, flags: c_int) -> c_int;
    pub fn umount2(target: *const c_char, flags: c_int) -> c_int;
    pub fn unshare(flags: c_int) -> c_int;
    fn recvmsg(socket: RawFd, header: *mut c_void, flags: c_int) -> isize;
    fn sendmsg(socket: RawFd, header: *const c_void, flags: c_int) -> isize;
}

/// Converts the result of the C function `name`, for which -1 means failure.
pub fn check_result<T: PartialEq + From<i8>>(name: &str, result: T) -> io::Result<T> {
    if result != T::from(-1) {
        return Ok(result);
    }
    let cause = io::Error::last_os_error();
    Err(io::Error::new(cause.kind(), format!("{name} failed: {cause}")))
}

impl<'a> MessageHeader<'a> {
    fn new(buffer: &'a mut io::IoSliceMut<'a>, control: &'a mut ControlMessage) -> Self {
        let (address, control_bytes) = (ptr::null_mut(), control.size_bytes);
        Self {
            address,
            address_bytes: 0,
            buffer,
            buffer_count: 1,
            control,
            control_bytes,
            flags: 0,
        }
    }
}

/// Sends the encoding of `Status::Ok`.
pub unsafe fn send_success<const N: usize>(socket: RawFd, files: [RawFd; N]) -> io::Result<()> {
    let mut control = ControlMessage {
        size_bytes: CONTROL_HEADER_BYTES + size_of_val(&files),
        level: SOL_SOCKET,
        message_type: SCM_RIGHTS,
        ..Default::default()
    };
    control.descriptors[..N].copy_from_slice(&files);
    let mut bytes = [0];
    let mut buffer = io::IoSliceMut::new(&mut bytes);
    let header = MessageHeader::new(&mut buffer, &mut control);
    check_result("sendmsg", sendmsg(socket, (&raw const header).cast(), 0)).map(drop)
}

/// Returns `None` once the other end is closed.
pub unsafe fn receive_message(socket: RawFd) -> io::Result<Option<(Vec<u8>, Vec<File>)>> {
    let mut bytes = vec![0; MAX_MESSAGE_BYTES];
    let mut buffer = io::IoSliceMut::new(&mut bytes);
    let mut control =
        ControlMessage { size_bytes: size_of::<ControlMessage>(), ..Default::default() };
    let mut header = MessageHeader::new(&mut buffer, &mut control);
    let size_bytes = check_result("recvmsg", recvmsg(socket, (&raw mut header).cast(), 0))?;
    if header.flags & (MSG_TRUNC | MSG_CTRUNC) != 0 {
        return Err(io::Error::other(format!(
            "a message exceeds {MAX_MESSAGE_BYTES} bytes or {MAX_DESCRIPTORS} descriptors"
        )));
    }
    // `control_bytes` includes padding, and is 0 without a control message.
    let control_bytes = header.control_bytes.min(header.control.size_bytes);
    let count = control_bytes.saturating_sub(CONTROL_HEADER_BYTES) / size_of::<RawFd>();
    let files = control.descriptors[..count].iter().map(|&it| File::from_raw_fd(it)).collect();
    bytes.truncate(size_bytes as usize);
    Ok((size_bytes > 0).then_some((bytes, files)))
}
