//! SQLite on the page store.
