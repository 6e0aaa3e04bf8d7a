//! Moves a clone into a sandbox of its own. It inherits the zygote's root directory, resource limits,
//! `no_new_privs` and user namespace.

use std::{
    env,
    ffi::{CString, c_long},
    fs::File,
    io,
    os::fd::{AsRawFd, FromRawFd, RawFd},
    process, ptr,
};

use super::system::*;
use crate::relation_files::enable_replacements;

pub const DATA_DIRECTORY: &str = "/data";

/// Like `fork`. The child is process 1 of its namespace and a child of the spawner, so it can outlive
/// the zygote.
pub unsafe fn fork_into_pid_namespace() -> c_long {
    syscall(SYS_CLONE, CLONE_PARENT | CLONE_NEWPID | SIGCHLD, 0usize, 0usize, 0usize, 0usize)
}

fn take_bytes<const N: usize>(message: &mut &[u8]) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    io::Read::read_exact(message, &mut bytes).map(|()| bytes)
}

/// Calls `prepare_server` while the node attaches a volume, and then waits on `channel` for its name.
/// `zygote.rs` of `pagefork-sandbox` specifies both messages. Returns the `nice_increment`.
pub unsafe fn enter_sandbox(
    mut request: &[u8],
    cgroup_files: Vec<File>,
    channel: RawFd,
    prepare_server: impl FnOnce() -> io::Result<()>,
) -> io::Result<i32> {
    for mut file in cgroup_files {
        io::Write::write_all(&mut file, b"0")?;
    }
    check_result("unshare", unshare(CLONE_NEWNS | CLONE_NEWNET | CLONE_NEWIPC | CLONE_NEWUTS))?;
    let user_id = u32::from_le_bytes(take_bytes(&mut request)?);
    let group_id = u32::from_le_bytes(take_bytes(&mut request)?);
    replace_temporary_directory(u64::from_le_bytes(take_bytes(&mut request)?))?;
    let pidfd = syscall(SYS_PIDFD_OPEN, process::id() as usize, 0usize);
    let pidfd = File::from_raw_fd(check_result("pidfd_open", pidfd)? as RawFd);
    send_success(channel, [pidfd.as_raw_fd(), File::open("/tmp")?.as_raw_fd()])?;
    prepare_server()?;
    unmount_placeholder()?;

    let Some((message, mut files)) = receive_message(channel)? else { _exit(0) };
    let (page_index, input) = files.pop().zip(files.pop()).ok_or(io::ErrorKind::InvalidData)?;
    check_result("dup2", dup2(input.as_raw_fd(), STANDARD_INPUT))?;
    enable_replacements(page_index)?;
    let mut message = &message[..];
    let nice_increment = i32::from_le_bytes(take_bytes(&mut message)?);
    nice(nice_increment);
    mount_volume(message)?;
    check_result("setresgid", setresgid(group_id, group_id, group_id))?;
    check_result("setresuid", setresuid(user_id, user_id, user_id))?;
    // Empty permitted and inheritable sets also clear the ambient set.
    check_result("capset", capset(&[CAPABILITY_VERSION_3, 0], &[0; 6]))?;
    // These two are the effects of `execve`.
    prctl(PR_SET_DUMPABLE, 1usize);
    prctl(PR_SET_NAME, c"postgres".as_ptr());
    Ok(nice_increment)
}

/// Covers the zygote's directory. To unmount it would wait for an RCU grace period.
unsafe fn replace_temporary_directory(size_bytes: u64) -> io::Result<()> {
    let (path, tmpfs) = (c"/tmp".as_ptr(), c"tmpfs".as_ptr());
    let options = CString::new(format!("size={size_bytes}"))?;
    let result = mount(tmpfs, path, tmpfs, MS_NOSUID | MS_NODEV, options.as_ptr());
    check_result("mount of /tmp", result).map(drop)
}

/// The placeholder covers the directory of all volumes, and afterwards the volume does.
unsafe fn unmount_placeholder() -> io::Result<()> {
    env::set_current_dir("/")?;
    let path = CString::new(DATA_DIRECTORY)?;
    check_result("umount of the placeholder", umount2(path.as_ptr(), MNT_DETACH)).map(drop)
}

unsafe fn mount_volume(name: &[u8]) -> io::Result<()> {
    let source = CString::new([DATA_DIRECTORY.as_bytes(), b"/", name].concat())?;
    let target = CString::new(DATA_DIRECTORY)?;
    let result = mount(source.as_ptr(), target.as_ptr(), ptr::null(), MS_BIND, ptr::null());
    check_result("mount of the volume", result).map(drop)
}
