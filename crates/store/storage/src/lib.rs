//! The storage node: serves `pagefork_protocol::storage` from a `pagefork_layers::Store`, and
//! schedules that store's flushes, compactions, garbage collection and repairs.
//!
//! Invariants:
//! - Small cached reads run on the connection's task. No read blocks a thread on a data block.
//! - Apart from the log's deliveries, all other work runs on bulk threads, in steps of bounded cost, and
//!   tenants take turns.
//! - The number of tasks and timers does not depend on the number of segments, branches or idle
//!   tenants.
//! - Flushes and reads of known timelines do not depend on the log being available.

pub mod admin;
mod compaction;
mod config;
mod congestion;
mod disk_space;
mod export;
mod flush;
mod ingest;
mod jobs;
mod latency_noise;
mod load_report;
mod node;
mod pacer;
mod policy;
mod provided_ancestries;
mod quarantine;
mod read;
mod repair;
mod replaced;
mod retention;
mod rewrite;
mod startup;
mod sweep;
mod uploads;
mod verification;
mod waiting_reads;
mod work_scheduler;
mod write_limits;

pub use config::{Baselines, StorageConfig, StorageFlags};
pub use pagefork_layers::StoreOptions;
pub use startup::{StorageNode, start_storage_node};
