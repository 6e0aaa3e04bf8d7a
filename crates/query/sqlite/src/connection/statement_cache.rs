//! The most recently used statements of a connection, by their SQL text.

use std::ffi::CStr;

use hashlink::LruCache;
use rusqlite::ffi;
use rustc_hash::FxBuildHasher;

use crate::statement::Statement;

const MAX_STATEMENT_COUNT: usize = 1024;
const MAX_SQL_BYTES: usize = 8 << 10;
/// An estimate of what an entry uses outside SQLite, beside its text.
const ENTRY_OVERHEAD_BYTES: usize = 512;

pub(crate) struct StatementCache {
    statements: LruCache<Box<str>, Statement, FxBuildHasher>,
    sql_bytes: usize,
}

impl StatementCache {
    pub fn new() -> Self {
        Self { statements: LruCache::with_hasher(MAX_STATEMENT_COUNT, FxBuildHasher), sql_bytes: 0 }
    }

    pub fn get_count(&self) -> usize {
        self.statements.len()
    }

    /// Excludes SQLite's own allocations.
    pub fn get_size_bytes(&self) -> usize {
        self.sql_bytes + self.statements.len() * ENTRY_OVERHEAD_BYTES
    }

    /// Also returns `false` for a statement whose key has text after its semicolon.
    ///
    /// # Safety
    ///
    /// `handle` must be live.
    pub unsafe fn contains_handle(&self, handle: *mut ffi::sqlite3_stmt) -> bool {
        // SAFETY: the text is null, or a C string that lives as long as `handle`.
        let sql = unsafe {
            let text = ffi::sqlite3_sql(handle);
            (!text.is_null()).then(|| CStr::from_ptr(text))
        };
        sql.and_then(|sql| self.statements.peek(sql.to_str().ok()?))
            .is_some_and(|statement| statement.handle.as_ptr() == handle)
    }

    /// Returns the key too, so that adding the statement again allocates nothing.
    pub fn take_statement(&mut self, sql: &str) -> Option<(Box<str>, Statement)> {
        self.statements.remove_entry(sql).inspect(|_| self.sql_bytes -= sql.len())
    }

    /// `sql` must not be in the cache.
    pub fn add_statement(&mut self, sql: impl AsRef<str> + Into<Box<str>>, statement: Statement) {
        if sql.as_ref().len() > MAX_SQL_BYTES {
            return;
        }
        if self.statements.len() == MAX_STATEMENT_COUNT
            && let Some((evicted_sql, _)) = self.statements.remove_lru()
        {
            self.sql_bytes -= evicted_sql.len();
        }
        self.sql_bytes += sql.as_ref().len();
        self.statements.insert(sql.into(), statement);
    }

    /// Leaves SQLite's part of each statement to be freed with the connection's other blocks.
    pub fn abandon_statements(&mut self) {
        self.statements.drain().for_each(|(_, statement)| statement.abandon_handle());
    }

    pub fn clear(&mut self) {
        self.statements.clear();
        self.sql_bytes = 0;
    }
}
