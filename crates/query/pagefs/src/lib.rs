//! A file system for a PostgreSQL data directory, stored in a timeline's pages. It is synchronous and
//! knows nothing about its callers' requests or the network: an operation that needs a page fails with
//! [`FileError::MissingPages`], changes nothing, and is repeated once the caller has the page.
//!
//! Files belong to one of three [`Domain`]s, which share no page and are committed separately.
//!
//! Invariant: the committed `Data` domain is the directory as it was at one instant, and the committed
//! `Wal` domain holds all WAL from that instant's checkpoint on. That is a base backup with its WAL,
//! so PostgreSQL recovers from it however old the instant is.

mod allocation;
mod base_image;
mod directories;
mod dirty_pages;
mod error;
mod file_system;
mod files;
mod format;
mod init_forks;
mod initialization;
mod namespace;
mod postgres;
mod replication_slots;
mod spill_file;
mod startup;
mod transaction;

pub use base_image::{BaseImage, BaseImageCache};
pub use directories::DirectoryEntry;
pub use dirty_pages::{DirtyPages, MemoryBudget};
pub use error::{FileError, FileResult};
pub use file_system::{Changes, FileSystem, PageSource};
pub use files::PageLocation;
pub use format::{Domain, InodeId, MAX_NAME_BYTES, PAGE_SIZE};
pub use namespace::Metadata;
pub use postgres::ControlState;
pub use spill_file::SpillBatch;
pub use transaction::Transaction;
