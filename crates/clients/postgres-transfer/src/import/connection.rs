//! The session of an import. PostgreSQL reports a `GRANT` or `REVOKE` without effect only as a warning.

use std::{
    sync::{Arc, Mutex},
    time::SystemTime,
};

use anyhow::{Result, ensure};
use pagefork_sdk::ApiClient;
use tokio_postgres::{
    Client,
    error::{DbError, SqlState},
    types::Type,
};

use crate::{session::convert_error, splitter::split_keywords};

const PRIVILEGE_WARNINGS: [SqlState; 2] =
    [SqlState::WARNING_PRIVILEGE_NOT_GRANTED, SqlState::WARNING_PRIVILEGE_NOT_REVOKED];

pub struct ImportConnection {
    pub client: Client,
    privilege_warnings: Arc<Mutex<Vec<DbError>>>,
}

impl ImportConnection {
    pub async fn connect(api_client: &ApiClient, url: &str) -> Result<Self> {
        let privilege_warnings = Arc::new(Mutex::new(Vec::new()));
        let warnings = privilege_warnings.clone();
        let handle_notice = move |notice: DbError| {
            if PRIVILEGE_WARNINGS.contains(notice.code()) {
                warnings.lock().expect("no holder panics").push(notice);
            }
        };
        let result = api_client.connect_postgres_with_notices(url, handle_notice).await;
        Ok(Self { client: result.map_err(convert_error)?, privilege_warnings })
    }

    /// Returns the backend's process ID and start time.
    pub async fn read_backend_id(&self) -> Result<(i32, SystemTime)> {
        const SQL: &str = "SELECT pid, backend_start FROM pg_catalog.pg_stat_get_activity(pg_catalog.pg_backend_pid())";
        let row = self.client.query_typed_one(SQL, &[]).await.map_err(convert_error)?;
        Ok((row.try_get(0)?, row.try_get(1)?))
    }

    /// Fails if `sql` has caused a warning, except about a redundant grant.
    pub(super) async fn check_privilege_warnings(&self, sql: &str) -> Result<()> {
        let warnings =
            std::mem::take(&mut *self.privilege_warnings.lock().expect("no holder panics"));
        for warning in warnings {
            let command = warning.where_().map_or(Some(sql), parse_nested_command);
            ensure!(
                command.is_some_and(is_function_grant) && self.is_grant_redundant(&warning).await?,
                "{}: the current role lacks the grant option, as it does for built-in objects and those \
                 of extensions; remove the GRANT or REVOKE",
                warning.message()
            );
        }
        Ok(())
    }

    /// Returns whether `PUBLIC` may execute the function and a superuser owns it: no session can revoke
    /// that privilege, so the grantee keeps it. A warning has no signature, so this checks each overload
    /// for which the current role lacks the grant option.
    async fn is_grant_redundant(&self, warning: &DbError) -> Result<bool> {
        const SQL: &str = "SELECT pg_catalog.bool_and(
                rolsuper AND pg_catalog.has_function_privilege('public', pg_proc.oid, 'EXECUTE')) IS TRUE
            FROM pg_catalog.pg_proc JOIN pg_catalog.pg_roles ON pg_roles.oid OPERATOR(pg_catalog.=) proowner
            WHERE proname OPERATOR(pg_catalog.=) pg_catalog.split_part($1, '\"', 2)::pg_catalog.name
                AND NOT pg_catalog.has_function_privilege(pg_proc.oid, 'EXECUTE WITH GRANT OPTION')";
        let row = self.client.query_typed_one(SQL, &[(&warning.message(), Type::TEXT)]).await;
        Ok(row.map_err(convert_error)?.try_get(0)?)
    }
}

/// Returns the command of a function or `DO` block that a warning's `context` quotes.
fn parse_nested_command(context: &str) -> Option<&str> {
    Some(context.strip_prefix("SQL statement \"")?.split_once("\"\nPL/pgSQL function ")?.0)
}

/// Returns whether `sql` is one `GRANT` on functions, without the grant option.
fn is_function_grant(sql: &str) -> bool {
    let keywords = split_keywords(sql);
    let tokens = Vec::from_iter(keywords.iter().map(String::as_str));
    let (["grant", _, "on", target @ ..] | ["grant", "all", "privileges", "on", target @ ..]) =
        &tokens[..]
    else {
        return false;
    };
    matches!(
        target,
        ["function" | "procedure" | "routine", ..]
            | ["all", "functions" | "procedures" | "routines", ..]
    ) && !target.contains(&";")
        && !target.contains(&"grant")
}
