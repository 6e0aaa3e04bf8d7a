//! Deployment, crashes and garbage collection, on real clusters.

mod crash_recovery;
mod deployment;
mod fault_test;
mod garbage_collection;
mod storage_memory;
