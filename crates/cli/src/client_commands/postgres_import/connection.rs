//! The session of an import. PostgreSQL reports a `GRANT` or `REVOKE` without effect only as a warning.

use std::sync::{Arc, OnceLock};

use anyhow::{Result, bail};
use pagefork_sdk::ApiClient;
use tokio_postgres::{
    Client,
    error::{DbError, SqlState},
};

use crate::client_commands::postgres_sql::convert_error;

const PRIVILEGE_WARNINGS: [SqlState; 2] =
    [SqlState::WARNING_PRIVILEGE_NOT_GRANTED, SqlState::WARNING_PRIVILEGE_NOT_REVOKED];

pub struct ImportConnection {
    pub client: Client,
    privilege_warning: Arc<OnceLock<DbError>>,
}

impl ImportConnection {
    pub async fn connect(api_client: &ApiClient, url: &str) -> Result<Self> {
        let privilege_warning = Arc::new(OnceLock::new());
        let first_warning = privilege_warning.clone();
        let handle_notice = move |notice: DbError| {
            if PRIVILEGE_WARNINGS.contains(notice.code()) {
                first_warning.get_or_init(|| notice);
            }
        };
        let result = api_client.connect_postgres_with_notices(url, handle_notice).await;
        Ok(Self { client: result.map_err(convert_error)?, privilege_warning })
    }

    pub(super) fn check_privilege_warnings(&self) -> Result<()> {
        let Some(warning) = self.privilege_warning.get() else { return Ok(()) };
        bail!(
            "{}: the current role lacks the grant option, as it does for built-in objects and those of \
             extensions; remove the GRANT or REVOKE",
            warning.message()
        )
    }
}
