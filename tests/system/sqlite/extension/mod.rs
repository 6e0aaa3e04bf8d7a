//! The loadable SQLite extension, in Debian's `sqlite3` shell and `python3`, in Ruby and in Node.js.

mod cached_pages;
mod drivers;
mod fixture;
mod indexes;
mod migration_tools;
mod raw_pages;
