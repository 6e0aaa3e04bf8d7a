//! Keeps indexes and constraints on text correct when a branch moves to a machine with another libc, ICU or
//! signedness of `char`.
//!
//! Invariant: at every position of a branch, its versions file either names the libraries that ordered
//! all its indexes, or matches no library. No session starts before it names this machine's.
//!
//! The planner must not rely on what cannot be verified, so such an index is marked invalid, such a `CHECK`
//! constraint `NOT VALID`, and such a partition's ancestors refuse queries.
//! Only rows that conflict with a key or with their partition's bound fail the start.
//! A table whose key cannot be enforced in the new order accepts no new rows.

use std::time::{Duration, Instant};

use bytes::Bytes;
use pagefork_types::{Result, error};

use crate::{
    databases::{list_databases, run_with_open_databases},
    server::{Role, Server, encode_hex},
};

/// The preloaded library prints it, followed by the versions.
pub const VERSIONS_LINE_PREFIX: &str = "collation libraries: ";
pub const VERSIONS_FILE_NAME: &str = "pagefork.collations";
/// It is followed by the versions with which the last session ran.
const MIXED_VERSIONS_PREFIX: &str = "an unfinished rebuild from ";
/// PostgreSQL has recorded ICU's version when the tenant was created, but none for `C.UTF-8`.
const FIND_OUTDATED_COLLATION: &str = "SELECT collname FROM pg_collation
    WHERE collname = 'und-x-icu' AND collversion <> pg_collation_actual_version(oid)";
const DROP_CHECKER_ROLE: &str = include_str!("../assets/drop_checker_role.sql");
const REFUSE_NEW_KEYS: &str = include_str!("../assets/refuse_new_keys.sql");
/// Adds every schema to `search_path`, unless two of them have a function whose name occurs in a function's body.
const EXTEND_SEARCH_PATH: &str = "SELECT FROM set_config('search_path', concat_ws(', ',
    nullif(current_setting('search_path'), ''),
    (SELECT string_agg(oid::regnamespace::text, ', ') FROM pg_namespace WHERE oid >= 16384 AND NOT EXISTS (
        SELECT FROM pg_proc WHERE oid >= 16384 GROUP BY proname HAVING min(pronamespace) <> max(pronamespace)
            AND EXISTS (SELECT FROM pg_proc AS caller WHERE caller.oid >= 16384 AND caller.probin IS NULL
                AND strpos(lower(caller.prosrc), lower(pg_proc.proname)) > 0)))), true);";
/// In `assets/list_constraint_checks.sql`, it precedes a partition's OID in place of a constraint's.
const PARTITION_ID_PREFIX: char = '0';
/// The SQLSTATE classes of a lack of resources, a shutdown and an I/O error. The next start can succeed.
const TRANSIENT_ERROR_CLASSES: [&str; 3] = ["53", "57", "58"];
/// Bounds the delay of a start without recorded versions, for which usually no library has changed.
const VERIFICATION_TIMEOUT: Duration = Duration::from_secs(30);

/// `char` is signed on x86-64 and unsigned on ARM64. That changes the order of `pg_trgm`'s keys before version 18,
/// and the hash of the type `"char"`.
pub fn add_char_signedness(library_versions: String) -> String {
    if std::ffi::c_char::MIN == 0 {
        format!("{library_versions}, unsigned char")
    } else {
        library_versions
    }
}

/// `versions` are those of the running server.
pub async fn update_indexes(server: &Server, versions: &str) -> Result<()> {
    let volume = &server.volume;
    let previous_versions = match volume.read_root_file(VERSIONS_FILE_NAME).await? {
        Some(bytes) if bytes == versions.as_bytes() => return Ok(()),
        Some(bytes) => String::from_utf8_lossy(&bytes).into_owned(),
        // The branch is a copy of the template, which may predate an upgrade of ICU, or an earlier release has
        // created it. A rebuild can fail although no library has changed.
        None if server.run_admin_sql(FIND_OUTDATED_COLLATION).await?.is_empty() => {
            // The file is persisted first, so that even a crash of the server cannot affect the next start.
            // A new fork must keep deferring, because the verification sets hint bits in its parent's pages.
            volume.write_root_file(VERSIONS_FILE_NAME, versions.as_bytes()).await?;
            if volume.is_empty() {
                return volume.persist_files().await.map(drop);
            }
            volume.persist_within_stop_limit().await?;
            let deadline = Instant::now() + VERIFICATION_TIMEOUT;
            for database in list_databases(server).await? {
                if let Err(error) = rebuild_stale_indexes(server, &database, deadline).await {
                    tracing::warn!(?database, ?error, "cannot verify a database's indexes on text");
                }
            }
            return Ok(());
        }
        None => "another version of ICU".to_owned(),
    };
    let previous_versions = previous_versions.trim_start_matches(MIXED_VERSIONS_PREFIX);
    // With the former versions, the tenant must be able to correct the row that a check has found.
    let must_check = previous_versions != versions;
    tracing::info!(previous_versions, versions, "rebuilding a branch's indexes on text");
    // The rebuild is durable through its WAL, whereas the file is durable only once it is persisted.
    let mixed_versions = format!("{MIXED_VERSIONS_PREFIX}{previous_versions}");
    volume.write_root_file(VERSIONS_FILE_NAME, mixed_versions.as_bytes()).await?;
    volume.persist_files().await?;
    server.run_admin_sql(DROP_CHECKER_ROLE).await?;
    server.run_admin_sql(include_str!("../assets/create_checker_role.sql")).await?;
    let update_databases = async {
        for database in list_databases(server).await? {
            rebuild_and_check(server, &database, must_check).await.map_err(|cause| {
                error!(
                    Unavailable,
                    "database {database:?} was ordered by {previous_versions}, and cannot be used with \
                     this query node's {versions}; correct it on a node with the former versions: {}",
                    cause.message
                )
            })?;
        }
        Ok(())
    };
    run_with_open_databases(server, update_databases).await?;
    server.run_admin_sql(DROP_CHECKER_ROLE).await?;
    volume.write_root_file(VERSIONS_FILE_NAME, versions.as_bytes()).await?;
    volume.persist_files().await.map(drop)
}

/// Changes only indexes that `amcheck` finds corrupt before `deadline`, and runs no code that can depend on a session's settings.
async fn rebuild_stale_indexes(server: &Server, database: &Bytes, deadline: Instant) -> Result<()> {
    let timeout_millis = deadline.saturating_duration_since(Instant::now()).as_millis();
    if timeout_millis == 0 {
        return Ok(());
    }
    let verify_indexes = include_str!("../assets/verify_indexes.sql");
    let sql = format!("SET statement_timeout = {timeout_millis}; {verify_indexes}");
    for index_id in server.run_sql(Role::Admin, database, sql).await? {
        let index_id = String::from_utf8_lossy(&index_id);
        tracing::warn!(?database, %index_id, "rebuilding a corrupt index on text; duplicate keys will invalidate it");
        // No query uses an invalid index.
        let sql = format!(
            "DO $$ DECLARE index_id oid := {index_id}; BEGIN
                EXECUTE format('REINDEX INDEX %s', index_id::regclass);
            EXCEPTION WHEN unique_violation THEN
                UPDATE pg_index SET indisvalid = false WHERE indexrelid = index_id;
                {REFUSE_NEW_KEYS}
            END $$"
        );
        server.run_sql(Role::Admin, database, sql).await?;
    }
    Ok(())
}

/// Returns an SQL expression for the value of `name` with which the tenant's sessions start.
async fn find_tenant_setting(
    server: &Server,
    database: &Bytes,
    name: &str,
    default_value: &str,
) -> Result<String> {
    let sql = format!(
        "SELECT substr(setting, length('{name}=') + 1) FROM pg_db_role_setting, unnest(setconfig) AS setting
        WHERE starts_with(setting, '{name}=') AND setrole IN (0, to_regrole('postgres')::oid)
            AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
        ORDER BY setrole DESC, setdatabase DESC"
    );
    let values = server.run_sql(Role::Admin, database, sql).await?;
    let hex_value = encode_hex(values.first().map_or(default_value.as_bytes(), |value| value));
    Ok(format!("convert_from(decode('{hex_value}', 'hex'), getdatabaseencoding())"))
}

/// The bodies of the tenant's functions are parsed with the tenant's settings.
async fn rebuild_and_check(server: &Server, database: &Bytes, must_check: bool) -> Result<()> {
    let search_path =
        find_tenant_setting(server, database, "search_path", r#""$user", public"#).await?;
    let has_standard_strings =
        find_tenant_setting(server, database, "standard_conforming_strings", "on").await?;
    let apply_settings = format!(
        r#"set_config('search_path', replace({search_path}, '"$user"', '"$user", postgres'), false) AS search_path,
        set_config('standard_conforming_strings', {has_standard_strings}, false)"#
    );
    let sql = include_str!("../assets/rebuild_indexes.sql")
        .replace("{refuse_new_keys}", REFUSE_NEW_KEYS)
        .replace("{must_check}", &must_check.to_string())
        .replace("{apply_tenant_settings}", &apply_settings);
    server.run_sql(Role::Admin, database, sql).await?;
    if must_check {
        check_constraints(server, database, &apply_settings).await?;
    }
    Ok(())
}

/// The constraints call the tenant's functions, even when a bound is formatted, so the superuser only lists them.
async fn check_constraints(server: &Server, database: &Bytes, apply_settings: &str) -> Result<()> {
    let sql = include_str!("../assets/list_constraint_checks.sql");
    let transactions = server.run_sql(Role::Admin, database, sql).await?;
    if transactions.is_empty() {
        return Ok(());
    }
    let mut session = server.open_sql_session(Role::ConstraintChecker, database).await?;
    for check in session.run_sql(&transactions.join(&b';')).await?? {
        let id_length = check.iter().take_while(|byte| byte.is_ascii_digit()).count();
        let (constraint_id, query) =
            (String::from_utf8_lossy(&check[..id_length]), &check[id_length..]);
        // The server parses the whole script before it applies the settings, and the rollback resets them.
        let mut run_check = async |setup_sql: &str| -> Result<_> {
            let prefix = format!(
                "BEGIN READ ONLY; SET constraint_exclusion = off; SELECT FROM {apply_settings}; {setup_sql}"
            );
            let result = session.run_sql(&[prefix.as_bytes(), query].concat()).await?;
            session.run_sql(b"ROLLBACK").await??;
            Ok(result)
        };
        let result = run_check("").await?;
        let partition_id = constraint_id.strip_prefix(PARTITION_ID_PREFIX);
        // The key's function may need the `search_path` of its sessions.
        if partition_id.is_some()
            && result.is_err()
            && run_check(EXTEND_SEARCH_PATH).await?.is_ok_and(|violations| violations.is_empty())
        {
            continue;
        }
        let cause = match result {
            Ok(violations) => {
                let Some(violation) = violations.first() else { continue };
                let error = error!(Unavailable, "{}", String::from_utf8_lossy(violation));
                if partition_id.is_some() {
                    return Err(error);
                }
                error
            }
            Err(error) if error.has_class(&TRANSIENT_ERROR_CLASSES) => return Err(error.into()),
            Err(error) => error.into(),
        };
        if let Some(partition_id) = partition_id {
            tracing::warn!(?database, ?cause.message, "cannot check a partition's bound; refusing its table's queries");
            let sql = include_str!("../assets/mark_unchecked_partition.sql")
                .replace("{partition_id}", partition_id);
            server.run_sql(Role::Admin, database, sql).await?;
        } else {
            tracing::warn!(?database, ?cause.message, "marking a constraint NOT VALID");
            let sql = include_str!("../assets/invalidate_constraint.sql")
                .replace("{constraint_id}", &constraint_id);
            server.run_sql(Role::Admin, database, sql).await?;
        }
    }
    Ok(())
}
