//! The most recently used statements of a connection, by their SQL text.

use hashlink::LruCache;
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

    pub fn clear(&mut self) {
        self.statements.clear();
        self.sql_bytes = 0;
    }
}
