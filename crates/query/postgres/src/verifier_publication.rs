//! Rewrites the files from which query nodes check the passwords of a branch's roles.

use pagefork_types::Result;

use crate::{
    collations::LIST_DATABASES,
    server::{Role, Server},
};

/// The commit of the superuser's change to a role completes the directory.
const PUBLISH_SQL: &str =
    "DO $$ BEGIN PERFORM pg_advisory_xact_lock(0); ALTER ROLE pagefork_admin; END $$";
const HIDE_STATISTICS_SQL: &str = include_str!("../assets/hide_verifier_statistics.sql");

/// Returns once the file of each role with a password is committed.
pub async fn publish_verifiers(server: &Server) -> Result<()> {
    for database in server.run_admin_sql(LIST_DATABASES).await? {
        // A concurrent `DROP DATABASE` or publication can make it fail.
        if let Err(error) = server.run_sql(Role::Admin, &database, HIDE_STATISTICS_SQL).await {
            tracing::debug!(%error, "cannot remove the statistics of pg_authid.rolpassword");
        }
    }
    server.run_admin_sql(PUBLISH_SQL).await.map(drop)
}
