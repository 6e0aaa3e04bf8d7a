//! Deployment, crashes, garbage collection and the benchmarks, on real clusters.

mod benchmarks;
mod crash_recovery;
mod deployment;
mod fault_test;
mod garbage_collection;
mod storage_memory;
