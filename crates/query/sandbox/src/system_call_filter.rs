//! The system calls of a sandbox. Any other fails with `ENOSYS`, for which libraries have a fallback.
//! That keeps an extension's native code away from io_uring, BPF, `ptrace`, keyrings, user namespaces
//! and network protocols.
//!
//! All sandboxes can write to the node's FIFOs. No permitted call waits while it holds a FIFO's lock, as `splice`
//! would, or changes its capacity, or adds a signal to each of the node's reads.
//!
//! The clones of a zygote share its IPC and network namespaces. They have no call for an object of the first, and no
//! way to reach another's socket: `connect` is refused, and so are datagram sockets, which can send without it.

use std::{collections::BTreeMap, env, io};

use anyhow::{Result, ensure};
use libc::*;
use seccompiler::{
    BpfProgram, SeccompAction, SeccompCmpArgLen,
    SeccompCmpOp::{self, Eq, MaskedEq, Ne},
    SeccompCondition, SeccompFilter, SeccompRule,
};

#[rustfmt::skip]
const PERMITTED_CALLS: &[c_long] = &[
    // Files
    SYS_chdir, SYS_close, SYS_close_range, SYS_copy_file_range, SYS_dup, SYS_dup3, SYS_faccessat,
    SYS_faccessat2, SYS_fallocate, SYS_fchdir, SYS_fchmod, SYS_fchmodat, SYS_fchown, SYS_fchownat,
    SYS_fdatasync, SYS_flock, SYS_fstat, SYS_fstatfs, SYS_fsync, SYS_ftruncate, SYS_getcwd,
    SYS_getdents64, SYS_linkat, SYS_lseek, SYS_mkdirat, SYS_newfstatat, SYS_openat,
    SYS_pipe2, SYS_pread64, SYS_preadv, SYS_preadv2, SYS_pwrite64, SYS_pwritev, SYS_pwritev2, SYS_read,
    SYS_readlinkat, SYS_readv, SYS_renameat2, SYS_statfs, SYS_statx, SYS_symlinkat, SYS_syncfs,
    SYS_truncate, SYS_umask, SYS_unlinkat, SYS_utimensat, SYS_write, SYS_writev,
    // Memory
    SYS_brk, SYS_futex, SYS_madvise, SYS_membarrier, SYS_memfd_create, SYS_mmap, SYS_mprotect,
    SYS_mremap, SYS_msync, SYS_munmap,
    // Processes
    SYS_execve, SYS_exit, SYS_exit_group, SYS_getcpu, SYS_getegid, SYS_geteuid, SYS_getgid,
    SYS_getgroups, SYS_getpgid, SYS_getpid, SYS_getppid, SYS_getpriority, SYS_getrandom, SYS_getresgid,
    SYS_getresuid, SYS_getrusage, SYS_gettid, SYS_getuid, SYS_pidfd_open, SYS_prctl, SYS_prlimit64,
    SYS_getsid, SYS_rseq, SYS_sched_getparam, SYS_sched_getscheduler, SYS_sched_setaffinity,
    SYS_sched_getaffinity, SYS_sched_yield, SYS_set_robust_list, SYS_set_tid_address, SYS_setpgid,
    SYS_setpriority, SYS_setsid, SYS_sysinfo, SYS_times, SYS_uname, SYS_wait4, SYS_waitid,
    // Signals, events and time
    SYS_clock_getres, SYS_clock_gettime, SYS_clock_nanosleep, SYS_epoll_create1, SYS_epoll_ctl,
    SYS_epoll_pwait, SYS_eventfd2, SYS_getitimer, SYS_gettimeofday, SYS_kill, SYS_nanosleep, SYS_ppoll,
    SYS_pselect6, SYS_restart_syscall, SYS_rt_sigaction, SYS_rt_sigpending, SYS_rt_sigprocmask,
    SYS_rt_sigreturn, SYS_rt_sigsuspend, SYS_rt_sigtimedwait, SYS_setitimer, SYS_sigaltstack,
    SYS_signalfd4, SYS_tgkill,
    // Sockets
    SYS_accept, SYS_accept4, SYS_bind, SYS_getpeername, SYS_getsockname, SYS_getsockopt, SYS_listen,
    SYS_recvfrom, SYS_recvmsg, SYS_sendmsg, SYS_sendto, SYS_setsockopt, SYS_shutdown,
    // The setup of a sandbox. They need capabilities, which it drops before it reads its volume.
    SYS_capget, SYS_capset, SYS_mount, SYS_setgroups, SYS_setresgid, SYS_setresuid, SYS_umount2,
];
/// Only a sandbox with its own IPC namespace has them. `initdb` needs them.
const SYSTEM_V_CALLS: &[c_long] = &[
    SYS_semctl,
    SYS_semget,
    SYS_semop,
    SYS_semtimedop,
    SYS_shmat,
    SYS_shmctl,
    SYS_shmdt,
    SYS_shmget,
];
/// The bits of the argument of `socket` that are not flags.
const SOCKET_TYPE_MASK: u64 = 0xf;
#[cfg(target_arch = "x86_64")]
#[rustfmt::skip]
const ARCHITECTURE_CALLS: &[c_long] = &[
    SYS_access, SYS_alarm, SYS_arch_prctl, SYS_chmod, SYS_chown, SYS_dup2, SYS_epoll_wait,
    SYS_fadvise64, SYS_fork, SYS_getpgrp, SYS_getrlimit, SYS_link, SYS_lstat, SYS_mkdir, SYS_open,
    SYS_pipe, SYS_poll, SYS_readlink, SYS_rename, SYS_renameat, SYS_rmdir, SYS_select, SYS_setrlimit,
    SYS_stat, SYS_symlink, SYS_sync_file_range, SYS_time, SYS_unlink, SYS_utime, SYS_vfork,
];
/// `renameat`, `sync_file_range` and `fadvise64` in the kernel's generic table, which `libc` does not name.
#[cfg(not(target_arch = "x86_64"))]
const ARCHITECTURE_CALLS: &[c_long] = &[38, 84, 223];

/// Applies to the calling thread and all that it starts. Requires `CAP_SYS_ADMIN` or `no_new_privs`.
pub fn install_filter(is_zygote: bool) -> Result<()> {
    let mut program = compile_filter(is_zygote)?;
    let header = sock_fprog { len: program.len().try_into()?, filter: program.as_mut_ptr().cast() };
    // Without this flag, Linux before 5.16 disables speculative stores for the process.
    let flags = SECCOMP_FILTER_FLAG_SPEC_ALLOW;
    // SAFETY: `header` describes `program`, which the kernel copies.
    let result = unsafe { syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, flags, &raw const header) };
    ensure!(result == 0, "cannot install the system call filter: {}", io::Error::last_os_error());
    Ok(())
}

fn compile_filter(is_zygote: bool) -> Result<BpfProgram> {
    let system_v_calls = if is_zygote { &[] } else { SYSTEM_V_CALLS };
    let numbers = PERMITTED_CALLS.iter().chain(ARCHITECTURE_CALLS).chain(system_v_calls);
    let mut rules = BTreeMap::from_iter(numbers.map(|&number| (number, Vec::new())));
    // A call is permitted if it meets all conditions of one of its rules. Each compares the argument at an index.
    let create_rule = |conditions: &[(u8, SeccompCmpOp, u64)]| {
        let conditions = conditions.iter().cloned().map(|(index, operator, value)| {
            SeccompCondition::new(index, SeccompCmpArgLen::Dword, operator, value)
        });
        SeccompRule::new(conditions.collect::<Result<_, _>>()?)
    };
    let stream_conditions =
        &[(0, Eq, AF_UNIX as u64), (1, MaskedEq(SOCKET_TYPE_MASK), SOCK_STREAM as u64)];
    for (number, conditions) in [
        (SYS_clone, &[(0, MaskedEq(CLONE_NEWUSER as u64), 0)][..]),
        (SYS_unshare, &[(0, MaskedEq(CLONE_NEWUSER as u64), 0)]),
        (SYS_socket, stream_conditions),
        (SYS_socketpair, stream_conditions),
        (SYS_fcntl, &[(1, Ne, F_SETPIPE_SZ as u64), (1, Ne, F_SETFL as u64)]),
        (SYS_fcntl, &[(1, Eq, F_SETFL as u64), (2, MaskedEq(O_ASYNC as u64), 0)]),
        (SYS_ioctl, &[(1, Ne, FIOASYNC)]),
    ] {
        rules.entry(number).or_default().push(create_rule(conditions)?);
    }
    let refusal = SeccompAction::Errno(ENOSYS as u32);
    Ok(SeccompFilter::new(rules, refusal, SeccompAction::Allow, env::consts::ARCH.try_into()?)?
        .try_into()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuse_calls_that_the_server_does_not_need() {
        let check_calls = || {
            rustix::thread::set_no_new_privs(true).unwrap();
            install_filter(true).unwrap();
            for (number, first_argument, expected_errno) in [
                (SYS_shmget, -1, ENOSYS),
                (SYS_shmat, -1, ENOSYS),
                (SYS_semget, -1, ENOSYS),
                (SYS_msgsnd, -1, ENOSYS),
                (SYS_mq_open, -1, ENOSYS),
                (SYS_sethostname, -1, ENOSYS),
                (SYS_connect, -1, ENOSYS),
                (SYS_clone, CLONE_FS | CLONE_NEWNS, EINVAL),
                (SYS_clone, CLONE_FS | CLONE_NEWUSER, ENOSYS),
                (SYS_unshare, -1, ENOSYS),
                (SYS_setns, -1, ENOSYS),
                (SYS_ptrace, -1, ENOSYS),
                (SYS_io_uring_setup, 0, ENOSYS),
                (SYS_splice, -1, ENOSYS),
                (SYS_vmsplice, -1, ENOSYS),
                (SYS_tee, -1, ENOSYS),
                #[cfg(target_arch = "x86_64")]
                (SYS_sendfile, -1, ENOSYS),
            ] {
                // SAFETY: the arguments are invalid, so each call fails without the filter too.
                assert_eq!(unsafe { syscall(number, first_argument, -1isize, 0usize) }, -1);
                assert_eq!(
                    io::Error::last_os_error().raw_os_error(),
                    Some(expected_errno),
                    "number={number}"
                );
            }
            for (family, socket_type, expected_errno) in [
                (AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, EPROTONOSUPPORT),
                (AF_UNIX, SOCK_DGRAM, ENOSYS),
                // The kernel treats it as a datagram socket.
                (AF_UNIX, SOCK_RAW, ENOSYS),
                (AF_NETLINK, SOCK_STREAM, ENOSYS),
            ] {
                let mut descriptors = [0; 2];
                for number in [SYS_socket, SYS_socketpair] {
                    // SAFETY: the protocol is invalid, and `descriptors` has space for a result.
                    let result =
                        unsafe { syscall(number, family, socket_type, -1, &raw mut descriptors) };
                    let errno = io::Error::last_os_error().raw_os_error();
                    assert_eq!((result, errno), (-1, Some(expected_errno)), "type={socket_type}");
                }
            }
            for (number, command, argument, expected_errno) in [
                (SYS_fcntl, F_GETFL, O_ASYNC, EBADF),
                (SYS_fcntl, F_SETFL, O_NONBLOCK, EBADF),
                (SYS_fcntl, F_SETFL, O_NONBLOCK | O_ASYNC, ENOSYS),
                (SYS_fcntl, F_SETPIPE_SZ, 4096, ENOSYS),
                (SYS_ioctl, FIONBIO as c_int, 0, EBADF),
                (SYS_ioctl, FIOASYNC as c_int, 0, ENOSYS),
            ] {
                // SAFETY: the descriptor is invalid.
                assert_eq!(unsafe { syscall(number, -1, command, argument) }, -1);
                let errno = io::Error::last_os_error().raw_os_error();
                assert_eq!(errno, Some(expected_errno), "number={number}, command={command}");
            }
        };
        std::thread::spawn(check_calls).join().unwrap();
    }
}
