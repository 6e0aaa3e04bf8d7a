//! Attaches PostgreSQL branches, and serves their instances' file operations. `pagefork_pagefs` is the file
//! system; this crate reads and commits its pages, holds the branch's ownership, and answers the requests
//! in each instance's shared memory.
//!
//! Invariant: a doorbell thread never waits for the network, for a write of the disk or for an instance.

mod access_history;
mod authorization;
mod backends;
mod branch;
mod branch_state;
mod commit_queues;
mod commits;
mod committed_files;
mod cpu_meter;
mod encoding;
mod file_server;
mod init_forks;
mod ownership;
mod pending_prefetches;
mod persisted_pages;
mod pinning;
mod policy;
mod prefetch;
mod replication_slots;
mod requests;
mod shared_memory;
mod spilling;
mod storage_quota;
mod template;
mod volume;

pub use backends::{ClientBackend, CommitAuthorizer};
pub use committed_files::read_committed_files;
pub use file_server::{FileServer, FileServerConfig};
pub use shared_memory::SharedMemory;
pub use template::Template;
pub use volume::Volume;
