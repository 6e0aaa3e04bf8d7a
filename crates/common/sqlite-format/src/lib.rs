//! What query nodes and clients both know about SQLite: its file format, its SQL tokens, and the protocol
//! by which the extension accesses a file. This crate performs no I/O, and does not link SQLite.

pub mod file_protocol;
pub mod free_space;
pub mod header;
pub mod record;
pub mod tokenizer;
pub mod tree_page;
mod tree_search;
pub mod varint;
