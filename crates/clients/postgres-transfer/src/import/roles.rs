//! Gives a statement the effect that it has for a superuser, whom a dump expects, on a server that has
//! the dump's roles.
//!
//! Invariant: the only privileges that remain beyond the script's own are the session user's memberships
//! in the roles that the script names.

use anyhow::{Result, bail, ensure};
use futures_util::future::join3;
use tokio_postgres::{
    Client, Error,
    error::{DbError, SqlState},
};

use super::grantor::{find_grantor, is_redundant_privilege_change};
use crate::{properties::quote_identifier, session::convert_error};

/// `SET ROLE` stands in for `SET SESSION AUTHORIZATION`, so `RESET ROLE` must return to that role.
const RECORD_SESSION_ROLE: &str = "SELECT pg_catalog.set_config(
    'pagefork.session_role', pg_catalog.current_setting('role'), false)";
const RESTORE_SESSION_ROLE: &str = "SELECT pg_catalog.set_config('role',
        CASE WHEN role_name OPERATOR(pg_catalog.<>) '' THEN role_name ELSE 'none' END, false)
    FROM pg_catalog.current_setting('pagefork.session_role', true) AS role_name";
const RESET_OTHER_SETTINGS: &str = "DO $$
    DECLARE role_name pg_catalog.text := pg_catalog.current_setting('pagefork.session_role', true);
    BEGIN RESET ALL; PERFORM pg_catalog.set_config('pagefork.session_role', role_name, false); END $$";
/// Also returns whether the session user's default privileges omit those of `PUBLIC` on functions or types.
const COUNT_EXTENSIONS: &str = "SELECT pg_catalog.count(*), EXISTS (
    SELECT FROM pg_catalog.pg_default_acl
    WHERE pg_catalog.pg_get_userbyid(defaclrole) OPERATOR(pg_catalog.=) SESSION_USER
        AND defaclnamespace OPERATOR(pg_catalog.=) 0 AND defaclobjtype OPERATOR(pg_catalog.=) ANY ('{f,T}')
        AND NOT EXISTS (SELECT FROM pg_catalog.unnest(defaclacl) AS item
            WHERE pg_catalog.starts_with(item::pg_catalog.text, '=')))
    FROM pg_catalog.pg_extension";
/// The server's messages, in versions 15 to 18, up to the quoted name of the role.
const MISSING_MEMBERSHIP_MESSAGES: [&str; 3] =
    ["must be member of role ", "must be able to SET ROLE ", "permission denied to set role "];

/// The server refuses `sql` if it has more than one statement.
pub async fn execute_statement(client: &Client, sql: &str) -> Result<(), Error> {
    client.execute_typed(sql, &[]).await.map(drop)
}

/// Parses the utility statement `sql`, and does not run it. Unlike `Client::prepare`, it takes no statement name.
pub async fn check_syntax(client: &Client, sql: &str) -> Result<()> {
    execute_statement(client, &format!("/* pagefork: check syntax */ {sql}"))
        .await
        .map_err(convert_error)
}

/// `tokens` are those of `sql`.
pub async fn run_with_roles(client: &Client, sql: &str, tokens: &[&str]) -> Result<()> {
    let may_create_extension = match tokens {
        ["create", "extension", ..] => true,
        ["do", ..] => sql.to_ascii_lowercase().contains("extension"),
        _ => false,
    };
    if !may_create_extension {
        return run_adapted_statement(client, sql, tokens).await;
    }
    let count_extensions = async || -> Result<(i64, bool)> {
        let row = client.query_typed_one(COUNT_EXTENSIONS, &[]).await;
        let row = row.map_err(convert_error)?;
        Ok((row.try_get(0)?, row.try_get(1)?))
    };
    let (previous_count, _) = count_extensions().await?;
    run_adapted_statement(client, sql, tokens).await?;
    let (extension_count, omits_public) = count_extensions().await?;
    // An extension's script runs as the real superuser, with that role's default privileges.
    ensure!(
        !omits_public || extension_count <= previous_count,
        "ALTER DEFAULT PRIVILEGES ... REVOKE ... FROM PUBLIC does not apply to an extension's objects; \
         create the extension before that statement or before the import"
    );
    Ok(())
}

async fn run_adapted_statement(client: &Client, sql: &str, tokens: &[&str]) -> Result<()> {
    let final_sql = match tokens {
        ["reset", "session", "authorization"] | ["set", "session", "authorization", "default"] => {
            &format!("RESET ROLE; {RECORD_SESSION_ROLE}")
        }
        ["set", "session", "authorization", role @ ..] => {
            let sql = format!("SET ROLE {}", role.concat());
            run_with_prerequisites(client, &sql, tokens).await?;
            RECORD_SESSION_ROLE
        }
        ["reset", "role"] | ["set", "role", "none"] => RESTORE_SESSION_ROLE,
        // It resets `pagefork.session_role`, but not the session authorization for which that stands.
        ["reset", "all"] => RESET_OTHER_SETTINGS,
        // As for `BEGIN`, the server checks the syntax, and the caller applies `READ ONLY`.
        ["set", "transaction", "isolation", ..] => {
            return check_syntax(client, sql).await;
        }
        ["alter" | "comment" | "create" | "grant" | "reassign" | "revoke" | "set", ..] => {
            if is_redundant_privilege_change(client, tokens).await? {
                return check_syntax(client, sql).await;
            }
            let Some(grantor) = find_grantor(client, tokens).await? else {
                return run_with_prerequisites(client, sql, tokens).await;
            };
            run_with_prerequisites(client, &format!("SET LOCAL ROLE {grantor}"), &[]).await?;
            run_with_prerequisites(client, sql, tokens).await?;
            "SET LOCAL ROLE NONE"
        }
        // A result type such as `aclitem` has no binary format. The check refuses a second statement.
        ["select", ..] => check_syntax(client, &format!("EXPLAIN {sql}")).await.map(|()| sql)?,
        _ => return execute_statement(client, sql).await.map_err(convert_error),
    };
    client.batch_execute(final_sql).await.map_err(convert_error)
}

/// Repeats the statement while it fails for a cause that the session user can remove.
async fn run_with_prerequisites(client: &Client, sql: &str, tokens: &[&str]) -> Result<()> {
    let (mut setup_statements, mut cleanup_statements) = (Vec::new(), Vec::new());
    while let Some(error) = try_statement(client, sql).await? {
        if is_ignorable(&error, tokens) {
            break;
        }
        let Some(Prerequisite { setup_sql, cleanup_sql }) = find_prerequisite(&error, tokens)
        else {
            bail!("{error}");
        };
        ensure!(!setup_statements.contains(&setup_sql), "{error}");
        run_as_session_user(client, &setup_sql).await?;
        setup_statements.push(setup_sql);
        cleanup_statements.extend(cleanup_sql);
    }
    for cleanup_sql in cleanup_statements {
        run_as_session_user(client, &cleanup_sql).await?;
    }
    Ok(())
}

/// Returns the server's error, after which the transaction continues.
async fn try_statement(client: &Client, sql: &str) -> Result<Option<DbError>> {
    // The three requests share one round trip.
    let (begin_result, result, release_result) = join3(
        client.batch_execute("SAVEPOINT pagefork_statement"),
        execute_statement(client, sql),
        client.batch_execute("RELEASE pagefork_statement"),
    )
    .await;
    let Err(error) = begin_result.and(result).and(release_result) else { return Ok(None) };
    let rollback_sql = "ROLLBACK TO pagefork_statement; RELEASE pagefork_statement";
    match (error.as_db_error(), client.batch_execute(rollback_sql).await) {
        (Some(error), Ok(())) => Ok(Some(error.clone())),
        _ => Err(convert_error(error)),
    }
}

async fn run_as_session_user(client: &Client, sql: &str) -> Result<()> {
    let sql = format!(
        "SELECT pg_catalog.set_config('pagefork.role', pg_catalog.current_setting('role'), true);
        SET LOCAL ROLE NONE; {sql};
        SELECT pg_catalog.set_config('role', pg_catalog.current_setting('pagefork.role'), true)"
    );
    client.batch_execute(&sql).await.map_err(convert_error)
}

/// `pg_dump` emits a setting that servers before version 17 lack, and comments on built-in extensions.
fn is_ignorable(error: &DbError, tokens: &[&str]) -> bool {
    matches!(
        (tokens, error.code()),
        (["set", "transaction_timeout", ..], &SqlState::UNDEFINED_OBJECT)
            | (["comment", "on", "extension", ..], &SqlState::INSUFFICIENT_PRIVILEGE)
    )
}

struct Prerequisite {
    setup_sql: String,
    cleanup_sql: Option<String>,
}

/// A session cannot change the language of messages, and they are the only source of these names.
fn find_prerequisite(error: &DbError, tokens: &[&str]) -> Option<Prerequisite> {
    let extract_name = |prefix: &str, suffix: &str| {
        error.message().strip_prefix(prefix)?.strip_suffix(suffix).map(quote_identifier)
    };
    let create_permanent = |setup_sql| Some(Prerequisite { setup_sql, cleanup_sql: None });
    if let Some(role) = extract_name("role \"", "\" does not exist") {
        return create_permanent(format!("CREATE ROLE {role} ROLE SESSION_USER"));
    }
    let extract_role = |prefix: &&str| extract_name(&format!("{prefix}\""), "\"");
    if let Some(role) = MISSING_MEMBERSHIP_MESSAGES.iter().find_map(extract_role) {
        return create_permanent(format!("GRANT {role} TO SESSION_USER"));
    }
    // A new owner needs CREATE on what contains the object. PUBLIC cannot have had it, and no other
    // session sees the uncommitted grant.
    let is_owner_change = tokens.windows(2).any(|window| window == ["owner", "to"]);
    ["schema", "database"].iter().filter(|_| is_owner_change).find_map(|kind| {
        let name = extract_name(&format!("permission denied for {kind} "), "")?;
        Some(Prerequisite {
            setup_sql: format!("GRANT CREATE ON {kind} {name} TO PUBLIC"),
            cleanup_sql: Some(format!("REVOKE CREATE ON {kind} {name} FROM PUBLIC")),
        })
    })
}
