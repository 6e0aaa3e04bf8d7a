//! Attributes TCP connections to processes.

use std::{fs, net::SocketAddr};

/// Returns whether process `pid` has the TCP connection from `source` to `target`.
pub fn has_connection(pid: u32, source: SocketAddr, target: SocketAddr) -> bool {
    let [source_port, target_port] = [source, target].map(|it| format!(":{:04X}", it.port()));
    let table = fs::read_to_string("/proc/net/tcp").unwrap();
    let link = table.lines().find_map(|line| {
        let fields = Vec::from_iter(line.split_whitespace());
        (fields[1].ends_with(&source_port) && fields[2].ends_with(&target_port))
            .then(|| format!("socket:[{}]", fields[9]))
    });
    let files = fs::read_dir(format!("/proc/{pid}/fd")).unwrap().flatten();
    let mut links = files.filter_map(|file| fs::read_link(file.path()).ok());
    link.is_some_and(|link| links.any(|other| other.as_os_str() == link.as_str()))
}
