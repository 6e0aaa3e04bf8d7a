//! Runs the real controller, log and storage nodes and the page store client in a seeded simulation,
//! and checks every response against an independent model. `docs/internals/simulator.md` explains how to use it.
//!
//! A run has three phases: a concurrent workload, with or without faults; a check that every replica
//! serves exact data; and a check that deleting everything frees the space. A violation is a panic.

mod cluster;
mod erasure_check;
mod fault_kinds;
mod faults;
mod fence_check;
mod final_checks;
mod membership_changes;
mod model;
mod node_configs;
mod operation_kinds;
mod replacement_checks;
mod runner;
mod scenario;
mod scripts;
mod seed_range;
mod timeouts;
mod workload;

pub use fence_check::create_fence_check;
pub use runner::{RunReport, SeedResult, run_seed};
pub use scenario::Mode;
pub use seed_range::{run_seed_in_process, run_seeds};
