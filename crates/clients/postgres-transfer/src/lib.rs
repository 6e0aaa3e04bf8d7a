//! The client side of import and export for PostgreSQL.

mod branch_copy;
mod export;
mod export_snapshot;
mod extension_tables;
mod import;
mod live;
mod name_resolution;
mod properties;
mod row_hashes;
mod session;
mod splitter;
mod xml_columns;

pub use branch_copy::copy_postgres_branch;
pub use export::{ExportSource, export_dump, select_database};
pub use import::{PostgresImportOptions, check_dump, import_dump};
pub use live::{
    BranchUpgrade, Lag, LiveImport, LiveImportMode, Progress, SourceServer, split_password,
};
pub use properties::connect_for_catalog_queries;
pub use session::{convert_error, take_statement};
pub use splitter::{EncodedStatement, PostgresSplitter};
