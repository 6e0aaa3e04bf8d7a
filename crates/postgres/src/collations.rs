//! Keeps indexes and constraints on text correct when a branch moves to a machine with another libc or ICU.
//!
//! Invariant: at every position of a branch, its versions file either names the libraries that ordered
//! all its indexes, or matches no library. No session starts before it names this machine's.

use bytes::Bytes;
use pagefork_types::{Result, error};

use crate::server::{Role, Server};

/// `assets/collation_probe.c` prints it, followed by the versions.
pub const VERSIONS_LINE_PREFIX: &str = "collation libraries: ";
pub const VERSIONS_FILE_NAME: &str = "pagefork.collations";
const MIXED_VERSIONS: &str = "an unfinished rebuild";
/// A `datconnlimit` of -2 marks an interrupted `DROP DATABASE`. `template0` has no index on text.
const LIST_DATABASES: &str =
    "SELECT datname FROM pg_database WHERE datname <> 'template0' AND datconnlimit <> -2";
/// PostgreSQL has recorded ICU's version when the tenant was created, but none for `C.UTF-8`.
const FIND_OUTDATED_COLLATION: &str = "SELECT collname FROM pg_collation
    WHERE collname = 'und-x-icu' AND collversion <> pg_collation_actual_version(oid)";

/// `versions` are those of the running server.
pub async fn update_indexes(server: &Server, versions: &str) -> Result<()> {
    let volume = &server.volume;
    let previous_versions = match volume.read_root_file(VERSIONS_FILE_NAME).await? {
        Some(bytes) if bytes == versions.as_bytes() => return Ok(()),
        Some(bytes) => String::from_utf8_lossy(&bytes).into_owned(),
        // An earlier release has created the branch.
        None if server.run_admin_sql(FIND_OUTDATED_COLLATION).await?.is_empty() => {
            return volume.write_root_file(VERSIONS_FILE_NAME, versions.as_bytes()).await;
        }
        None => "another version of ICU".to_owned(),
    };
    tracing::info!(previous_versions, versions, "rebuilding a branch's indexes on text");
    // The rebuild is durable through its WAL, whereas the file is durable only once it is persisted.
    volume.write_root_file(VERSIONS_FILE_NAME, MIXED_VERSIONS.as_bytes()).await?;
    volume.persist().await?;
    for database in server.run_admin_sql(LIST_DATABASES).await? {
        rebuild_indexes(server, &database).await.map_err(|cause| {
            error!(
                Unavailable,
                "database {database:?} was ordered by {previous_versions}, and cannot be used with \
                 this query node's {versions}; correct it on a node with the former versions: {}",
                cause.message
            )
        })?;
    }
    volume.write_root_file(VERSIONS_FILE_NAME, versions.as_bytes()).await?;
    volume.persist().await.map(drop)
}

async fn rebuild_indexes(server: &Server, database: &Bytes) -> Result<()> {
    let hex_name = String::from_iter(database.iter().map(|byte| format!("{byte:02x}")));
    let set_allows_connections = async |is_allowed: bool| {
        let sql = format!(
            "UPDATE pg_database SET datallowconn = {is_allowed} WHERE datallowconn <> {is_allowed}
                AND convert_to(datname, 'UTF8') = '\\x{hex_name}' RETURNING oid"
        );
        server.run_admin_sql(&sql).await.map(|rows| !rows.is_empty())
    };
    let was_closed = set_allows_connections(true).await?;
    let sql = include_str!("../assets/rebuild_indexes.sql");
    let mut result = server.run_sql(Role::Admin, database, sql).await.map(drop);
    if result.is_ok() {
        result = check_constraints(server, database).await;
    }
    if was_closed {
        set_allows_connections(false).await?;
    }
    result
}

/// The constraints call the tenant's functions, so the superuser only lists them.
async fn check_constraints(server: &Server, database: &Bytes) -> Result<()> {
    let sql = include_str!("../assets/list_constraint_checks.sql");
    let queries = server.run_sql(Role::Admin, database, sql).await?;
    if queries.is_empty() {
        return Ok(());
    }
    let script = format!(
        "BEGIN READ ONLY; SET LOCAL search_path = public; SET LOCAL constraint_exclusion = off; {}; ROLLBACK",
        String::from_utf8_lossy(&queries.join(&b';'))
    );
    match server.run_sql(Role::Owner, database, &script).await?.first() {
        Some(violation) => Err(error!(Unavailable, "{}", String::from_utf8_lossy(violation))),
        None => Ok(()),
    }
}
