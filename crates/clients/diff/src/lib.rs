//! Compares the schema and rows of a branch with those of a *base*. See journal/decisions/branch-diff.md.

mod comparison;
mod memory_limit;
mod postgres;
mod row_comparison;
mod sqlite;

pub use memory_limit::MemoryLimit;
pub use postgres::{describe_postgres_schema, diff_postgres_databases};
pub use sqlite::diff_sqlite_branch;
