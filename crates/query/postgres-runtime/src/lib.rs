//! The part of the preloaded library that works below the server: it replaces functions of libc, and
//! makes the postmaster a zygote. The safety contract is that of `pagefork-postgres-bindings`.

// `cargo test --lib` ignores `test = false`, and a test executable lacks the server's symbols.
#![cfg(not(test))]
#![allow(unsafe_op_in_unsafe_fn, non_upper_case_globals, clippy::missing_safety_doc)]
// A declaration can have different types in different major versions.
#![allow(clippy::unnecessary_cast)]

pub mod collation_probe;
mod files;
pub mod memory_budget;
pub mod node;
pub mod node_calls;
mod relcache_files;
pub mod system;
mod zygote;

use pagefork_postgres_bindings::{bindings, global, server};

pub use self::{files::READ_CALLBACK, zygote::background_processes};
