//! The client side of import and export for SQLite.
//!
//! Invariants:
//! - An import writes to none of the user's files, and creates none beside them.
//! - An exported file has its final name only once it is complete and synced.

mod branch_copy;
mod deleted_values;
mod dump;
mod error_kinds;
mod export;
mod fts4_segments;
mod fts5_segments;
mod full_text;
mod import;
mod integrity;
mod progress;
mod schema_copy;
mod shared_lock;
mod signals;
mod source;
pub mod sql_splitter;
mod summary;
mod tree_copy;

pub use branch_copy::{BranchCopy, copy_sqlite_branch};
pub use export::{ExportFormat, export_to_file, export_to_writer, write_output_file};
pub use import::{Import, ImportSource};
pub use progress::create_progress_bar;
pub use signals::{SignalListener, run_until_signal};
pub use summary::TransferSummary;
