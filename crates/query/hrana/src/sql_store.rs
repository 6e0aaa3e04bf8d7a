//! The SQL texts that a client has stored under IDs.

use std::{borrow::Cow, sync::Arc};

use pagefork_sqlite::{SqlError, SqlResult};
use pagefork_types::error;
use rustc_hash::FxHashMap;

use crate::{
    Service, Target,
    limits::{MAX_STORED_SQL_COUNT, MAX_UNCHARGED_BYTES, Permit},
};

/// Approximates the memory of an entry, apart from its text.
const ENTRY_OVERHEAD_BYTES: usize = 96;
/// A stream with more stored SQL stays on its node.
const MAX_EXPORTED_BYTES: usize = 64 * 1024;

pub enum SqlSource<'a> {
    Text(Cow<'a, str>),
    Stored(i32),
}

struct StoredSql {
    sql: Box<str>,
    permit: Permit,
}

/// Clones share the texts.
#[derive(Clone, Default)]
pub struct SqlStore(FxHashMap<i32, Arc<StoredSql>>);

impl SqlStore {
    pub fn store_sql(
        &mut self,
        service: &Service,
        target: &Target,
        sql_id: i32,
        sql: Box<str>,
    ) -> SqlResult<()> {
        if self.0.contains_key(&sql_id) {
            let message = format!("sql_id={sql_id} is already in use");
            return Err(SqlError::Sql { code: "SQL_ID_IN_USE", message });
        }
        if self.0.len() >= MAX_STORED_SQL_COUNT {
            let error = error!(TooLarge, "cannot store more than {MAX_STORED_SQL_COUNT} SQL texts");
            return Err(error.into());
        }
        let size_bytes = sql.len() + ENTRY_OVERHEAD_BYTES;
        let mut permit = service.memory_limiter.create_empty_permit(target.branch.tenant_id);
        // `@libsql/client` stores each statement before it runs it, so an open transaction needs this allowance.
        if let Err(error) = permit.grow_to(size_bytes)
            && self.count_uncharged_bytes() + size_bytes > MAX_UNCHARGED_BYTES
        {
            return Err(error.into());
        }
        self.0.insert(sql_id, Arc::new(StoredSql { sql, permit }));
        Ok(())
    }

    fn count_uncharged_bytes(&self) -> usize {
        let texts = self.0.values().filter(|stored| stored.permit.get_amount() == 0);
        texts.map(|stored| stored.sql.len() + ENTRY_OVERHEAD_BYTES).sum()
    }

    pub fn remove_sql(&mut self, sql_id: i32) {
        self.0.remove(&sql_id);
    }

    pub fn resolve_sql<'a>(&'a self, source: &'a SqlSource<'_>) -> SqlResult<&'a str> {
        match source {
            SqlSource::Text(sql) => Ok(sql),
            SqlSource::Stored(sql_id) => {
                self.0.get(sql_id).map(|stored| &*stored.sql).ok_or_else(|| SqlError::Sql {
                    code: "SQL_NOT_FOUND",
                    message: format!("no SQL text is stored under sql_id={sql_id}"),
                })
            }
        }
    }

    pub fn may_commit(&self, source: &SqlSource<'_>) -> bool {
        self.resolve_sql(source).is_ok_and(pagefork_sqlite::may_commit)
    }

    /// Returns `None` if the texts are too long for a baton.
    pub fn export_texts(&self) -> Option<Vec<(i32, Box<str>)>> {
        let size_bytes: usize = self.0.values().map(|stored| stored.sql.len()).sum();
        let texts = self.0.iter().map(|(&sql_id, stored)| (sql_id, stored.sql.clone()));
        (size_bytes <= MAX_EXPORTED_BYTES).then(|| texts.collect())
    }
}
