//! Refuses a `CREATE INDEX` on stored generated values that this version of SQLite computes differently.
//!
//! The index would get the stored values. An `UPDATE` of any other column computes them again without maintaining it.

use rusqlite::ffi;

use super::Connection;
use crate::{
    Arguments, SqlError, SqlResult, TableDefinition, Value, authorizer_state::SqlSource,
    coroutine::Runner, full_text_indexes::quote_identifier,
};

const TABLE_QUERY: &str = "SELECT sql FROM main.sqlite_schema WHERE type = 'table' AND name = ?1";

impl Connection {
    /// Called between the compilation and the execution of the schema change `sql`.
    pub async fn check_indexed_stored_columns(
        &mut self,
        runner: &mut Runner<'_>,
        sql: &str,
    ) -> SqlResult<()> {
        let Some(name) = self.get_context().authorizer.indexed_table.take() else { return Ok(()) };
        self.check_stored_columns(runner, &name, sql).await
    }

    /// `name` has at most the first 128 characters of the index's name.
    pub async fn check_existing_index(
        &mut self,
        runner: &mut Runner<'_>,
        name: &str,
    ) -> SqlResult<()> {
        let mut fields = [String::new(), String::new()];
        for (field, column) in fields.iter_mut().zip(["tbl_name", "sql"]) {
            let query = format!(
                "SELECT {column} FROM main.sqlite_schema WHERE type = 'index' AND substr(name, 1, 128) = ?1"
            );
            *field = self
                .query_text(runner, &query, &[Value::Text(name.into())])
                .await?
                .unwrap_or_default();
        }
        self.check_stored_columns(runner, &fields[0], &fields[1]).await
    }

    /// `sql` creates an index of the table `name`, or is empty for the index of a constraint.
    async fn check_stored_columns(
        &mut self,
        runner: &mut Runner<'_>,
        name: &str,
        sql: &str,
    ) -> SqlResult<()> {
        let table_sql = self.query_text(runner, TABLE_QUERY, &[Value::Text(name.into())]).await?;
        let (definition, table) =
            (TableDefinition::parse_sql(&table_sql.unwrap_or_default()), quote_identifier(name));
        for (column, query) in definition.list_stale_value_queries(&table, sql) {
            match self.query_text(runner, &query, &[]).await {
                // An expression that fails here, as with an application's function or collation, also fails the `UPDATE`.
                Ok(None)
                | Err(SqlError::Sql {
                    code: "SQLITE_ERROR" | "SQLITE_ERROR_MISSING_COLLSEQ",
                    ..
                }) => {}
                Err(error) => return Err(error),
                Ok(Some(_)) => {
                    let message = format!(
                        "SQLite version {} computes other values for the stored generated column \
                         {column:.128}, so an UPDATE would corrupt this index; first run \
                         UPDATE {table:.128} SET c = c with any ordinary column c, which computes them again",
                        rusqlite::version()
                    );
                    return Err(SqlError::from_result_code(ffi::SQLITE_CONSTRAINT, message));
                }
            }
        }
        Ok(())
    }

    /// Returns the first value of `sql` if that is a text. It has the tenant's rights, because it can contain the schema's text.
    async fn query_text(
        &mut self,
        runner: &mut Runner<'_>,
        sql: &str,
        positional: &[Value<'_>],
    ) -> SqlResult<Option<String>> {
        let mut statement = self.prepare_statement(runner, sql, SqlSource::Tenant).await?;
        let (arguments, mut rows) = (Arguments { positional, named: &[] }, Vec::new());
        self.run_statement(runner, &mut statement, arguments, &mut rows).await?;
        Ok(match rows.into_iter().flatten().next() {
            Some(Value::Text(text)) => Some(text.into_owned()),
            _ => None,
        })
    }
}
