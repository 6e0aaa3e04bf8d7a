//! The layout of the memory that a PostgreSQL instance shares with its query node. Both sides compile
//! this crate.
//!
//! Invariant: any content is a valid value of each type, because the instance can write all of it.

#![forbid(unsafe_code)]

pub mod commit_table;
pub mod page_index;
