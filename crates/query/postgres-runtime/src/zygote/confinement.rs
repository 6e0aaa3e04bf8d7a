//! Moves a clone into a sandbox of its own. It inherits the zygote's root directory, resource limits,
//! `no_new_privs`, and its user, network, IPC and UTS namespaces.

use std::{
    ffi::{CStr, CString},
    fs::File,
    io,
    os::fd::{AsRawFd, FromRawFd, RawFd},
    process,
};

use libc::*;
use pagefork_instance_memory::FALLBACK_DESCRIPTOR;

use super::{
    child_scheduling::{CHILD_NICE_VALUE, fork_on_current_cpu},
    messages::*,
};
use crate::{files::DATA_DIRECTORY, system::check_result};

const CAPABILITY_VERSION_3: u32 = 0x2008_0522;

/// Like `fork`. The child is process 1 of its namespace and a child of the spawner, so it can outlive
/// the zygote.
pub unsafe fn fork_into_pid_namespace() -> pid_t {
    let flags = c_long::from(CLONE_PARENT | CLONE_NEWPID | SIGCHLD);
    fork_on_current_cpu(|| syscall(SYS_clone, flags, 0usize, 0usize, 0usize, 0usize) as pid_t)
}

pub unsafe fn enter_mount_namespace() -> io::Result<()> {
    check_result("unshare", unshare(CLONE_NEWNS)).map(drop)
}

fn take_bytes<const N: usize>(message: &mut &[u8]) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    io::Read::read_exact(message, &mut bytes).map(|()| bytes)
}

/// Waits on `channel` until the node sends the files of a volume. `zygote.rs` of `pagefork-sandbox` specifies both
/// messages. Returns the `nice_increment`.
pub unsafe fn enter_sandbox(mut request: &[u8], channel: RawFd) -> io::Result<i32> {
    let user_id = u32::from_le_bytes(take_bytes(&mut request)?);
    let group_id = u32::from_le_bytes(take_bytes(&mut request)?);
    cover_temporary_directory(u64::from_le_bytes(take_bytes(&mut request)?))?;
    let pidfd = syscall(SYS_pidfd_open, process::id() as usize, 0usize);
    let pidfd = File::from_raw_fd(check_result("pidfd_open", pidfd)? as RawFd);
    send_success(channel, [pidfd.as_raw_fd(), File::open("/tmp")?.as_raw_fd()])?;

    let Some((message, mut files)) = receive_message(channel)? else { _exit(0) };
    let (doorbell, input) = files.pop().zip(files.pop()).ok_or(io::ErrorKind::InvalidData)?;
    check_result("dup2", dup2(input.as_raw_fd(), STDIN_FILENO))?;
    check_result("dup2", dup2(doorbell.as_raw_fd(), FALLBACK_DESCRIPTOR))?;
    // The other files are those of its cgroups.
    for mut file in files {
        io::Write::write_all(&mut file, b"0")?;
    }
    let nice_increment = i32::from_le_bytes(take_bytes(&mut &message[..])?);
    nice(nice_increment);
    CHILD_NICE_VALUE.set(nice_increment);
    check_result("setresgid", setresgid(group_id, group_id, group_id))?;
    check_result("setresuid", setresuid(user_id, user_id, user_id))?;
    // Empty permitted and inheritable sets also clear the ambient set.
    check_result("capset", syscall(SYS_capset, &[CAPABILITY_VERSION_3, 0], &[0u32; 6]))?;
    // These two are the effects of `execve`.
    prctl(PR_SET_DUMPABLE, 1usize);
    prctl(PR_SET_NAME, c"postgres".as_ptr());
    Ok(nice_increment)
}

/// Without capabilities, nothing can uncover the zygote's. Its `umount` would wait for all CPUs.
unsafe fn cover_temporary_directory(size_bytes: u64) -> io::Result<()> {
    mount_temporary_directory(0, &CString::new(format!("size={size_bytes}"))?)
}

unsafe fn mount_temporary_directory(flags: c_ulong, options: &CStr) -> io::Result<()> {
    let (path, tmpfs) = (c"/tmp".as_ptr(), c"tmpfs".as_ptr());
    let result = mount(tmpfs, path, tmpfs, flags | MS_NOSUID | MS_NODEV, options.as_ptr().cast());
    check_result("mount of /tmp", result).map(drop)
}

/// Runs in the zygote, whose `/tmp` has the shared memory of all its clones.
pub unsafe fn prepare_temporary_directory() -> io::Result<()> {
    // A kernel without huge pages refuses the option.
    let _ = mount_temporary_directory(MS_REMOUNT, c"huge=advise");
    mount_temporary_directory(MS_REMOUNT, c"size=0")
}

/// Runs in the zygote, whose clones would share that writable directory. It uncovers the empty one.
pub unsafe fn remove_placeholder() -> io::Result<()> {
    check_result("umount of the placeholder", umount2(DATA_DIRECTORY.as_ptr(), MNT_DETACH))?;
    check_result("chdir", chdir(DATA_DIRECTORY.as_ptr())).map(drop)
}
