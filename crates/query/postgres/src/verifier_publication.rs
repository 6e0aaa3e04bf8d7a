//! Rewrites the files from which query nodes check the passwords of a branch's roles.

use pagefork_types::Result;

use crate::server::Server;

/// The commit of the superuser's change to a role completes the directory.
const PUBLISH_SQL: &str =
    "DO $$ BEGIN PERFORM pg_advisory_xact_lock(0); ALTER ROLE pagefork_admin; END $$";

/// Returns once the file of each role with a password is committed.
pub async fn publish_verifiers(server: &Server) -> Result<()> {
    server.run_admin_sql(PUBLISH_SQL).await.map(drop)
}
