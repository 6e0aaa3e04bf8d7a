//! SQLite tenants on real clusters: Hrana, the extension, import and export.

mod extension;
mod hrana;
mod sql_equivalence;
#[path = "../shared/sql_generator.rs"]
mod sql_generator;
mod transfer;
