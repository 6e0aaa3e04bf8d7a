//! Runs the real controller, log and storage nodes and the page store client in a seeded simulation,
//! and checks every response against an independent model. `docs/testing.md` explains how to use it.
//!
//! A run has three phases: a concurrent workload, with or without faults; a check that every replica
//! serves exact data; and a check that deleting everything frees the space. A violation is a panic.

mod cluster;
mod faults;
mod final_checks;
mod model;
mod node_configs;
mod runner;
mod scenario;
mod workload;

pub use runner::{RunReport, run_seed, run_seeds};
pub use scenario::Mode;
