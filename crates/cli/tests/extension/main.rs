//! The loadable SQLite extension, in Debian's `sqlite3` shell and `python3`, and in Node.js.

mod drivers;
mod fixture;
mod raw_pages;
#[path = "../shared/sql_generator.rs"]
mod sql_generator;
