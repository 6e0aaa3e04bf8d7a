//! Refuses a `DROP TABLE` that changes the rows of another table only because foreign keys are on by default.
//!
//! A client can lose its `PRAGMA foreign_keys = OFF` without noticing. SQLite's documented way to rebuild
//! a table would then delete the child rows. See journal/decisions/sqlite-equivalence.md.

use rusqlite::ffi;

use super::Connection;
use crate::{
    Arguments, SqlError, SqlResult, Value, authorizer_state::SqlSource, coroutine::Runner,
};

/// For each foreign key with an action on the table `?1`, returns the child's name and a query for a row
/// that has a parent. The `LIKE` only saves the pragma for most tables.
const CHILD_QUERY: &str = r#"SELECT child.name,
        format('SELECT 1 FROM main."%w" WHERE %s AND EXISTS (SELECT 1 FROM main."%w") LIMIT 1',
            child.name, group_concat(format('"%w" NOTNULL', key."from"), ' AND '), ?1)
    FROM main.sqlite_schema AS child, pragma_foreign_key_list(child.name, 'main') AS key
    WHERE child.type = 'table' AND upper(child.sql) LIKE '%DELETE%' AND child.name <> ?1
        AND key."table" = ?1 COLLATE NOCASE AND key.on_delete NOT IN ('NO ACTION', 'RESTRICT')
    GROUP BY child.name, key.id"#;

impl Connection {
    /// Called between the compilation and the execution of a schema change.
    pub async fn refuse_cascading_drop(&mut self, runner: &mut Runner<'_>) -> SqlResult<()> {
        let Some(table) = self.get_context().authorizer.dropped_table.take() else { return Ok(()) };
        let mut statement = self.prepare_statement(runner, CHILD_QUERY, SqlSource::Engine).await?;
        let (positional, mut rows) = (&[Value::Text(table.as_str().into())], Vec::new());
        let arguments = Arguments { positional, named: &[] };
        self.run_statement(runner, &mut statement, arguments, &mut rows).await?;
        for row in rows {
            if let [Value::Text(child), Value::Text(sql)] = &row[..]
                && self.query_integer(runner, sql).await?.is_some()
            {
                let message = format!(
                    "dropping {table:?} would delete or change rows of {child:?} through a foreign \
                     key; begin the same script, before any BEGIN, with PRAGMA foreign_keys = OFF \
                     to keep them or PRAGMA foreign_keys = ON to apply the key's action"
                );
                return Err(SqlError::from_result_code(ffi::SQLITE_CONSTRAINT_FOREIGNKEY, message));
            }
        }
        Ok(())
    }
}
