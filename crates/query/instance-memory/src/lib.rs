//! The memory that a PostgreSQL instance shares with its query node, and the protocol of the requests in it.
//! Both sides compile this crate.
//!
//! A process claims a [`Slot`], writes a [`Request`] into it, and rings a doorbell. A thread of the node copies
//! the request, executes it, and writes the [`Reply`] into the same slot.
//!
//! Invariant: any content is a valid value of each type, because the instance can write all of it.

#![forbid(unsafe_code)]

mod atomic_bytes;
mod client;
pub mod commit_table;
mod doorbell;
mod file_id;
mod listing;
mod memory;
mod messages;
pub mod pool_messages;
mod preload_table;
mod slot;
mod write_queue;

pub use client::{Client, Doorbells};
pub use doorbell::{DOORBELL_DIRECTORY, DoorbellDecoder, DoorbellMessage, FALLBACK_DESCRIPTOR};
pub use file_id::FileId;
pub use listing::{decode_entry, encode_entry};
pub use memory::{BLOCK_BYTES, InstanceMemory, MAX_PROCESS_COUNT, SLOT_COUNT};
pub use messages::{
    FileKind, FileStatus, MAX_HANDLE_COUNT, MAX_PATH_BYTES, OpenFlags, Operation, Reply, Request,
};
pub use preload_table::{
    MAX_PRELOAD_ENTRY_COUNT, PAGE_BYTES, PreloadKey, PreloadTable, PreloadWriter,
};
pub use rustix::io::Errno;
pub use slot::{DATA_BYTES, Slot};
pub use write_queue::{MAX_QUEUED_WRITE_COUNT, WriteQueue};

/// In a sandbox, it has the relcache files that the node has published.
pub const RELCACHE_DIRECTORY: &str = "/pagefork/relcache";
