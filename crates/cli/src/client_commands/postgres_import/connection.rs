//! The session of an import. PostgreSQL reports a `GRANT` or `REVOKE` without effect only as a warning.

use std::sync::{Arc, Mutex};

use anyhow::{Result, bail};
use pagefork_sdk::ApiClient;
use tokio_postgres::{
    Client,
    error::{DbError, SqlState},
    types::Type,
};

use crate::client_commands::postgres_sql::convert_error;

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

    fn take_privilege_warnings(&self) -> Vec<DbError> {
        std::mem::take(&mut self.privilege_warnings.lock().expect("no holder panics"))
    }

    /// Follows a `GRANT` on functions. Discards the warnings about those that `PUBLIC` may execute and a
    /// superuser owns: no session can revoke that privilege, so the grantee keeps it. A warning has no
    /// signature, so this checks each overload for which the current role lacks the grant option.
    pub(super) async fn discard_redundant_grant_warnings(&self) -> Result<()> {
        const SQL: &str = "SELECT pg_catalog.bool_and(
                rolsuper AND pg_catalog.has_function_privilege('public', pg_proc.oid, 'EXECUTE')) IS TRUE
            FROM pg_catalog.pg_proc JOIN pg_catalog.pg_roles ON pg_roles.oid = proowner
            WHERE proname = pg_catalog.split_part($1, '\"', 2)::pg_catalog.name
                AND NOT pg_catalog.has_function_privilege(pg_proc.oid, 'EXECUTE WITH GRANT OPTION')";
        for warning in self.take_privilege_warnings() {
            let rows = self.client.query_typed(SQL, &[(&warning.message(), Type::TEXT)]).await;
            if !rows.map_err(convert_error)?[0].try_get::<_, bool>(0)? {
                self.privilege_warnings.lock().expect("no holder panics").push(warning);
            }
        }
        Ok(())
    }

    pub(super) fn check_privilege_warnings(&self) -> Result<()> {
        let Some(warning) = self.take_privilege_warnings().into_iter().next() else {
            return Ok(());
        };
        bail!(
            "{}: the current role lacks the grant option, as it does for built-in objects and those of \
             extensions; remove the GRANT or REVOKE",
            warning.message()
        )
    }
}
