//! Compares the schema and rows of a branch with those of a *base*. See journal/decisions/branch-diff.md.

mod comparison;
mod postgres;
mod sqlite;

pub use comparison::{BranchDiff, ChangeKind, SchemaChange, TableChange};
pub use postgres::diff_postgres_databases;
pub use sqlite::diff_sqlite_branch;
