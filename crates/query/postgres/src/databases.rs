//! Lets the node work in every database of a branch before the first session.

use bytes::Bytes;
use pagefork_types::Result;

use crate::server::Server;

/// A `datconnlimit` of -2 marks an interrupted `DROP DATABASE`. `template0` has no object of a tenant.
const LIST_DATABASES: &str =
    "SELECT datname FROM pg_database WHERE datname <> 'template0' AND datconnlimit <> -2";
/// A setting of the superuser marks each opened database, so that the attempt after a crash closes it again.
const OPEN_DATABASES: &str = "WITH opened AS (
        UPDATE pg_database SET datallowconn = true
        WHERE NOT datallowconn AND datname <> 'template0' AND datconnlimit <> -2 RETURNING oid)
    INSERT INTO pg_db_role_setting
    SELECT oid, session_user::regrole, '{application_name=opened_database}' FROM opened";
const CLOSE_DATABASES: &str = "WITH opened AS (
        DELETE FROM pg_db_role_setting WHERE setrole = session_user::regrole RETURNING setdatabase)
    UPDATE pg_database SET datallowconn = false WHERE oid IN (TABLE opened)";

pub async fn list_databases(server: &Server) -> Result<Vec<Bytes>> {
    server.run_admin_sql(LIST_DATABASES).await
}

/// Runs `operation` while the databases with `ALLOW_CONNECTIONS false` allow connections.
pub async fn run_with_open_databases(
    server: &Server,
    operation: impl Future<Output = Result<()>>,
) -> Result<()> {
    server.run_admin_sql(OPEN_DATABASES).await?;
    let result = operation.await;
    server.run_admin_sql(CLOSE_DATABASES).await?;
    result
}
