//! Attaches PostgreSQL branches as directories of one FUSE mount. `pagefork_pagefs` is the file system;
//! this crate reads and commits its pages, holds the branch's ownership, and answers the kernel.
//!
//! Invariants: a FUSE thread never waits for the network or for a write of the disk.
//! The process that serves the mount never
//! accesses it with a system call, because it could not be killed while it waits for its own reply.

mod authorization;
mod backends;
mod branch;
mod branch_state;
mod branch_table;
mod commit_memory;
mod commit_queues;
mod commits;
mod committed_files;
mod cpu_meter;
mod encoding;
mod fuse;
mod init_forks;
mod mount;
mod ownership;
mod page_index;
mod policy;
mod prefetch;
mod spilling;
mod storage_quota;
mod template;
mod volume;

pub use backends::{ClientBackend, CommitAuthorizer};
pub use committed_files::read_committed_files;
pub use mount::{Mount, MountConfig};
pub use template::Template;
pub use volume::Volume;
