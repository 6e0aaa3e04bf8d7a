//! The spawner: a small single-threaded process that forks sandboxes for one query node.
//!
//! Invariant: no sandbox outlives the node. The spawner is process 1 of a PID namespace that contains
//! every sandbox, and it exits when the node's end of its channel closes.

use std::{
    convert::Infallible,
    fs,
    io::{self, Write},
    os::{
        fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd},
        unix::process::CommandExt,
    },
    process::{Command, exit},
};

use anyhow::{Context, Result};
use pagefork_instance_memory::FALLBACK_DESCRIPTOR;
use rustix::{
    fs::{Mode, OFlags},
    process::{self, Gid, Pid, PidfdFlags, Resource, Rlimit, Uid, WaitOptions},
    stdio,
    thread::{self, CapabilitySet, CapabilitySets, UnshareFlags},
};

use crate::{
    EXTRA_RECOVERY_BYTES,
    cgroups::remove_cgroup_tree,
    channel::{
        CreateSandbox, Program, SpawnerConfig, Status, convert_to_array, receive_message,
        send_message,
    },
    root::{enter_root, mount_placeholder_volume, mount_temporary_directory},
    system_call_filter::install_filter,
};

/// Runs the spawner on the channel in standard input. The process must have one thread.
/// `files` has the names and contents that each sandbox sees in [`crate::FILES_DIRECTORY`].
pub fn run_sandbox_spawner(files: &[(String, Vec<u8>)]) -> Result<()> {
    let channel = stdio::stdin();
    let (config, _) = receive_message::<SpawnerConfig>(channel)?;
    // A signal to the node's process group must not prevent the cleanup below.
    process::setsid()?;
    // Sandboxes inherit it. Without memory, the kernel then kills one of their processes instead of the node.
    fs::write("/proc/self/oom_score_adj", "1000").context("cannot raise oom_score_adj")?;
    let result =
        match enter_user_namespace().and_then(|()| fork_into_namespaces(libc::CLONE_NEWPID)) {
            Ok(None) => exit(serve_requests(channel, &config, files).is_err().into()),
            Ok(Some(pid)) => {
                process::waitpid(Some(pid), WaitOptions::empty()).map(drop).map_err(Into::into)
            }
            Err(error) => report_status(channel, Err(error)),
        };
    config.cgroup_directories.iter().for_each(|directory| remove_cgroup_tree(directory));
    result
}

/// Gives an unprivileged process the capabilities to create the other namespaces. A sandbox loses
/// them when it executes its program, because its user is not root.
fn enter_user_namespace() -> Result<()> {
    let (user_id, group_id) = (process::geteuid(), process::getegid());
    if !user_id.is_root() {
        unshare_namespaces(UnshareFlags::NEWUSER).context("cannot create a user namespace")?;
        fs::write("/proc/self/setgroups", "deny")?;
        fs::write("/proc/self/uid_map", format!("{0} {0} 1", user_id.as_raw()))?;
        fs::write("/proc/self/gid_map", format!("{0} {0} 1", group_id.as_raw()))?;
    }
    Ok(())
}

fn unshare_namespaces(flags: UnshareFlags) -> io::Result<()> {
    // SAFETY: only `UnshareFlags::FILES` is unsafe, and no caller passes it.
    Ok(unsafe { thread::unshare_unsafe(flags) }?)
}

/// Returns `None` in the child.
fn fork_into_namespaces(namespace_flags: libc::c_int) -> Result<Option<Pid>> {
    let flags = libc::c_long::from(namespace_flags | libc::SIGCHLD);
    // SAFETY: without a stack argument, clone behaves like fork. The process has one thread, so the
    // child inherits no held lock.
    match unsafe { libc::syscall(libc::SYS_clone, flags, 0usize, 0usize, 0usize, 0usize) } {
        -1 => Err(io::Error::last_os_error()).context("cannot create a PID or user namespace"),
        pid => Ok(Pid::from_raw(pid as i32)),
    }
}

/// Sends the outcome of a step to the node, and returns it.
fn report_status(channel: impl AsFd, result: Result<()>) -> Result<()> {
    let status: Status = result.as_ref().copied().map_err(|error| format!("{error:#}"));
    send_message(channel, &status, &[])?;
    result
}

/// Returns only with an error, such as the end of the node.
fn serve_requests(
    channel: BorrowedFd,
    config: &SpawnerConfig,
    files: &[(String, Vec<u8>)],
) -> Result<Infallible> {
    let result = unshare_namespaces(UnshareFlags::NEWNS).context("cannot create a mount namespace");
    report_status(channel, result.and_then(|()| enter_root(config, files)))?;
    // SAFETY: the handler only makes a system call. `signal` restarts an interrupted call.
    unsafe { libc::signal(libc::SIGCHLD, reap_children as *const () as libc::sighandler_t) };
    loop {
        let (CreateSandbox { user_id, is_zygote, memory_limit_bytes }, descriptors) =
            receive_message(channel)?;
        let [sandbox_channel, output] = convert_to_array(descriptors)?;
        // A zygote has no PID namespace of its own, whose end would kill its clones. It keeps some
        // capabilities, so it must not stay in the host's user namespace.
        let namespace_flags = match (is_zygote, process::geteuid().is_root()) {
            (false, _) => libc::CLONE_NEWPID,
            (true, true) => libc::CLONE_NEWUSER,
            (true, false) => 0,
        };
        let identity =
            Identity { user_id, is_zygote, must_switch_user: process::geteuid().is_root() };
        match fork_into_namespaces(namespace_flags) {
            Ok(Some(_)) => {}
            Ok(None) => {
                let Err(error) =
                    run_sandbox(&sandbox_channel, output, identity, memory_limit_bytes);
                // The node reads the channel before it has sent a program, and the output afterwards.
                let _ = writeln!(io::stderr(), "{error:#}");
                let _ = report_status(&sandbox_channel, Err(error));
                exit(1);
            }
            Err(error) => drop(report_status(&sandbox_channel, Err(error))),
        }
    }
}

/// Unlike ignoring SIGCHLD, this adds the sandboxes' CPU time to that of the spawner's children.
extern "C" fn reap_children(_signal: libc::c_int) {
    while let Ok(Some(_)) = process::wait(WaitOptions::NOHANG) {}
}

struct Identity {
    user_id: u32,
    is_zygote: bool,
    must_switch_user: bool,
}

/// Performs the slow steps before the node names a program, then executes it.
fn run_sandbox(
    channel: &OwnedFd,
    output: OwnedFd,
    Identity { user_id, is_zygote, must_switch_user }: Identity,
    memory_limit_bytes: u64,
) -> Result<Infallible> {
    stdio::dup2_stdin(fs::File::open("/dev/null")?)?;
    stdio::dup2_stdout(&output)?;
    stdio::dup2_stderr(output)?;
    close_other_descriptors_on_exec().context("cannot close inherited descriptors")?;
    unshare_namespaces(
        UnshareFlags::NEWNS | UnshareFlags::NEWNET | UnshareFlags::NEWIPC | UnshareFlags::NEWUTS,
    )
    .context("cannot create the namespaces of a sandbox")?;
    rustix::system::sethostname(b"pagefork")?;
    // A zygote can create no file before the node has mapped its user.
    if !is_zygote {
        mount_temporary_directory(user_id, memory_limit_bytes)?;
    }
    install_filter(is_zygote)?;
    let pidfd = process::pidfd_open(process::getpid(), PidfdFlags::empty())?;
    let directory = rustix::fs::open("/tmp", OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
    send_message(channel, &Status::Ok(()), &[pidfd.as_fd(), directory.as_fd()])?;

    let (program, mut cgroup_files) = receive_message::<Program>(channel)?;
    let (doorbell, input) =
        cgroup_files.pop().zip(cgroup_files.pop()).context("the program has no shared files")?;
    stdio::dup2_stdin(input)?;
    for file in cgroup_files {
        rustix::io::write(file, b"0").context("cannot join a cgroup")?;
    }
    // The preloaded library raises the soft limit of the processes that start during recovery.
    let recovery_bytes = memory_limit_bytes.saturating_add(EXTRA_RECOVERY_BYTES);
    for (resource, soft_limit, hard_limit) in
        [(Resource::Core, 0, 0), (Resource::Data, memory_limit_bytes, recovery_bytes)]
    {
        process::setrlimit(
            resource,
            Rlimit { current: Some(soft_limit), maximum: Some(hard_limit) },
        )?;
    }
    if must_switch_user {
        switch_user(user_id).with_context(|| format!("cannot switch to user_id={user_id}"))?;
    }
    if is_zygote {
        mount_temporary_directory(user_id, memory_limit_bytes)?;
        mount_placeholder_volume()?;
        keep_zygote_capabilities().context("cannot keep the capabilities of a zygote")?;
        stdio::dup2_stdin(channel)?;
    } else {
        pass_doorbell(&doorbell).context("cannot pass the doorbell")?;
    }
    thread::set_no_new_privs(true)?;
    process::nice(program.nice_increment)?;
    let (path, arguments) = program.command.split_first().context("the command is empty")?;
    let error = Command::new(path).args(arguments).env_clear().envs(program.environment).exec();
    Err(error).with_context(|| format!("cannot execute {}", path.display()))
}

/// Replaces whatever file the node has inherited under that number.
fn pass_doorbell(doorbell: &OwnedFd) -> io::Result<()> {
    // SAFETY: the calls take no pointer, and the program's execution is the only later use of a descriptor.
    let is_passed = unsafe {
        libc::dup2(doorbell.as_raw_fd(), FALLBACK_DESCRIPTOR) != -1
            && libc::fcntl(FALLBACK_DESCRIPTOR, libc::F_SETFD, 0) != -1
    };
    if is_passed { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// The node may have inherited open files from the program that started it.
fn close_other_descriptors_on_exec() -> io::Result<()> {
    // SAFETY: the call only sets a flag of each descriptor.
    let result =
        unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_CLOEXEC) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// Makes the capabilities with which a clone enters its sandbox survive `execve`. The switch of users
/// has not cleared them, because the user namespace has no root.
fn keep_zygote_capabilities() -> rustix::io::Result<()> {
    let set = CapabilitySet::SYS_ADMIN | CapabilitySet::SETUID | CapabilitySet::SETGID;
    thread::set_capabilities(
        None,
        CapabilitySets { effective: set, permitted: set, inheritable: set },
    )?;
    set.iter().try_for_each(|it| thread::configure_capability_in_ambient_set(it, true))
}

fn switch_user(user_id: u32) -> rustix::io::Result<()> {
    let (group_id, user_id) = (Gid::from_raw(user_id), Uid::from_raw(user_id));
    thread::set_thread_groups(&[])?;
    thread::set_thread_res_gid(group_id, group_id, group_id)?;
    thread::set_thread_res_uid(user_id, user_id, user_id)
}
