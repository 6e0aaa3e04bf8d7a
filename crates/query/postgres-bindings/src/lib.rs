//! The interface of the PostgreSQL server, for code that runs inside its processes.
//!
//! # Safety
//!
//! Every `unsafe fn` of this crate and of its dependents has one contract: it runs on the only thread
//! of a server process, and its pointer arguments are those that the server passed to a hook.
//!
//! Invariant: no value with a destructor is live during a call that can raise an error, because the
//! server leaves such a call with `siglongjmp`.

// `cargo test --lib` ignores `test = false`, and a test executable lacks the server's symbols.
#![cfg(not(test))]
#![allow(unsafe_op_in_unsafe_fn, non_upper_case_globals, clippy::missing_safety_doc)]
// A declaration can have different types in different major versions.
#![allow(clippy::unnecessary_cast)]

pub mod bindings;
pub mod global;
pub mod server;
