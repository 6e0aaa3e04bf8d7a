//! Unmodified SQLite on the page store.
//!
//! Invariants:
//! - A transaction reads one linearizable snapshot and publishes at most one commit.
//! - A [`Session`] borrows a SQLite connection for one transaction. Idle connections are shared by
//!   all branches of a tenant that have the same schema, and keep nothing of their last session.
//! - SQLite runs on a coroutine inside the caller's task, and waits by suspending it. No thread
//!   waits for the network or for a lock.
//! - SQL reaches no named file, no other database and no process-wide setting.

mod allocator;
mod arena;
mod authorizer_state;
mod compile_options;
mod connection;
mod context;
mod coroutine;
mod counters;
mod database_file;
mod dirty_pages;
mod early_pages;
mod engine;
mod engine_tag;
mod erasure;
mod error;
mod file_connection;
mod file_session;
mod forwarding;
mod full_text_indexes;
mod full_text_writes;
mod functions;
mod global_blocks;
mod import_writer;
mod index_allowlist;
mod index_repair;
mod indexed_tables;
mod interrupt;
mod journal_file;
mod memory;
mod overflow_scan;
mod page_cache_hook;
mod pool;
mod pragma;
mod pragma_tables;
mod read_ahead;
mod sandbox;
mod scan_admission;
mod schema_edits;
mod session;
mod spill_file;
mod sql_text;
mod statement;
mod temporary_file;
mod transfer;
mod upload_spool;
mod value;
mod version_dependent_indexes;
mod vfs;

pub use engine::{EngineConfig, SqliteEngine};
pub use error::{SqlError, SqlResult};
pub use file_session::FileSession;
pub use full_text_indexes::{
    FTS5_TABLE_QUERY, FullTextModule, format_stale_row_queries, parse_module_name, parse_option,
    quote_identifier,
};
pub use functions::provide_math_functions;
pub use index_allowlist::{ImportCheck, TableDefinition};
pub use indexed_tables::IndexedTable;
pub use interrupt::Interrupt;
pub use overflow_scan::{LongRow, OverflowScan, erase_tails};
pub use pagefork_scheduler::limiter::{Limit, Limiter, Permit};
pub use session::{
    Session, SessionState,
    speculation::{AttemptOutcome, Speculation, is_repeatable_transaction},
    transaction_state::{Abort, AccessMode, TransactionEvent, TransactionState},
};
pub use spill_file::SpillFile;
pub use sql_text::{
    ControlStatement, classify_control_statement, is_query, is_write, may_commit,
    split_first_statement,
};
pub use statement::{Row, RowVisitor};
pub use transfer::DatabaseImport;
pub use value::{Arguments, Column, ExecutionSummary, StatementDescription, Value};
