//! The network namespaces of a zygote's former clones. The kernel takes longer to create and remove one than all the
//! other namespaces together, and its removal waits for every CPU several times.
//!
//! Invariant: a namespace is reused only after all its processes have exited. They had no capability to configure it.

use std::{fs::File, io, os::fd::OwnedFd};

use parking_lot::Mutex;

use crate::Sandbox;

/// Each takes a descriptor. If starts and stops are random and equally frequent, four of five starts find one.
const MAX_NAMESPACE_COUNT: usize = 4;

#[derive(Default)]
pub struct NamespacePool(Mutex<Vec<OwnedFd>>);

impl NamespacePool {
    pub fn take_namespace(&self) -> Option<OwnedFd> {
        self.0.lock().pop()
    }

    pub fn add_namespace(&self, namespace: OwnedFd) {
        let mut namespaces = self.0.lock();
        if namespaces.len() < MAX_NAMESPACE_COUNT {
            namespaces.push(namespace);
        }
    }
}

/// Fails if the sandbox's program has exited.
pub fn open_network_namespace(sandbox: &Sandbox) -> io::Result<OwnedFd> {
    let pid = sandbox.get_process_tree()?.root_pid;
    let file = File::open(format!("/proc/{pid}/ns/net"))?;
    // The ID could have been reused in between.
    match sandbox.get_process_tree()?.root_pid == pid {
        true => Ok(file.into()),
        false => Err(io::ErrorKind::NotFound.into()),
    }
}
