//! Attributes TCP connections to processes.

use std::{
    fs,
    net::{SocketAddr, TcpStream},
};

use rustix::{
    io::Errno,
    process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open},
};

/// Returns whether child process `pid` has the TCP connection from `source` to `target`.
///
/// `/proc/net/tcp` lists every socket of the machine, so reading it would delay the connection for seconds.
pub fn has_connection(pid: u32, source: SocketAddr, target: SocketAddr) -> bool {
    let Ok(files) = fs::read_dir(format!("/proc/{pid}/fd")) else { return false };
    let is_socket = |file: &fs::DirEntry| {
        fs::read_link(file.path()).is_ok_and(|link| link.to_string_lossy().starts_with("socket:"))
    };
    files.flatten().filter(is_socket).any(|file| {
        let descriptor = file.file_name().to_string_lossy().parse().unwrap();
        duplicate_socket(pid, descriptor).is_some_and(|socket| {
            socket.local_addr().ok() == Some(source) && socket.peer_addr().ok() == Some(target)
        })
    })
}

/// Returns `None` if process `pid` has exited, or has closed `descriptor`.
fn duplicate_socket(pid: u32, descriptor: i32) -> Option<TcpStream> {
    let result = pidfd_open(Pid::from_raw(pid as i32)?, PidfdFlags::empty())
        .and_then(|pidfd| pidfd_getfd(pidfd, descriptor, PidfdGetfdFlags::empty()));
    match result {
        Ok(socket) => Some(socket.into()),
        Err(Errno::SRCH | Errno::BADF) => None,
        Err(error) => panic!("cannot duplicate descriptor={descriptor} of pid={pid}: {error}"),
    }
}
