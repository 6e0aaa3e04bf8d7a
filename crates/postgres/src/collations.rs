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
/// The first row is the `search_path` with which the tenant's sessions start.
const LIST_SEARCH_PATHS: &str = "SELECT substr(setting, length('search_path=') + 1)
    FROM pg_db_role_setting, unnest(setconfig) AS setting
    WHERE starts_with(setting, 'search_path=') AND setrole IN (0, to_regrole('postgres')::oid)
        AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
    ORDER BY setrole DESC, setdatabase DESC";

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
        update_database(server, &database).await.map_err(|cause| {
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

fn encode_hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

async fn update_database(server: &Server, database: &Bytes) -> Result<()> {
    let hex_name = encode_hex(database);
    let set_allows_connections = async |is_allowed: bool| {
        let sql = format!(
            "UPDATE pg_database SET datallowconn = {is_allowed} WHERE datallowconn <> {is_allowed}
                AND convert_to(datname, 'UTF8') = '\\x{hex_name}' RETURNING oid"
        );
        server.run_admin_sql(&sql).await.map(|rows| !rows.is_empty())
    };
    let was_closed = set_allows_connections(true).await?;
    let result = rebuild_and_check(server, database).await;
    if was_closed {
        set_allows_connections(false).await?;
    }
    result
}

/// The tenant's functions may name objects without their schema.
async fn rebuild_and_check(server: &Server, database: &Bytes) -> Result<()> {
    let search_paths = server.run_sql(Role::Admin, database, LIST_SEARCH_PATHS).await?;
    let set_search_path = format!(
        "set_config('search_path', convert_from(decode('{}', 'hex'), getdatabaseencoding()), false)",
        encode_hex(search_paths.first().map_or(b"public", |path| path))
    );
    let sql = include_str!("../assets/rebuild_indexes.sql")
        .replace("{set_search_path}", &set_search_path);
    server.run_sql(Role::Admin, database, sql).await?;
    check_constraints(server, database, &set_search_path).await
}

/// The constraints call the tenant's functions, so the superuser only lists them.
async fn check_constraints(server: &Server, database: &Bytes, set_search_path: &str) -> Result<()> {
    let sql = include_str!("../assets/list_constraint_checks.sql");
    let queries = server.run_sql(Role::Admin, database, sql).await?;
    if queries.is_empty() {
        return Ok(());
    }
    let prefix =
        format!("BEGIN READ ONLY; SET constraint_exclusion = off; SELECT FROM {set_search_path};");
    let script = [prefix.as_bytes(), &queries.join(&b';'), b"; ROLLBACK"].concat();
    match server.run_sql(Role::Owner, database, &script).await?.first() {
        Some(violation) => Err(error!(Unavailable, "{}", String::from_utf8_lossy(violation))),
        None => Ok(()),
    }
}
