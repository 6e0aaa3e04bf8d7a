//! The fault test on real processes. Clients use the public API while nodes fail, every request and
//! reply goes to a history file, and the checker compares that file with docs/reference/guarantees.md.
//!
//! Invariant: the verdict depends only on the history file. Neither the workload nor the checker
//! uses the code of a node or its internal protocol.

mod checker;
mod client;
mod command;
mod database;
mod faults;
mod history;
mod idle_sessions;
mod postgres;
mod postgres_schema;
mod tenant;
mod workload;

pub use command::FaultTestCommand;
