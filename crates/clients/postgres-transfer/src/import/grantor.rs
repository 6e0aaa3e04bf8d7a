//! Selects the role that runs a `GRANT` or `REVOKE`.
//!
//! A superuser acts as the object's owner. The session user acts as any of its roles that holds the
//! grant option, and a `REVOKE` by the wrong role succeeds without effect.

use anyhow::{Result, ensure};
use tokio_postgres::{Client, types::Type};

use crate::session::convert_error;

/// Returns the owner's quoted name if the statement could otherwise act as another role.
pub async fn find_grantor(client: &Client, tokens: &[&str]) -> Result<Option<String>> {
    let Some((kind, names)) = parse_objects(tokens) else { return Ok(None) };
    let (mut owners, mut has_other_grantor) = (Vec::<String>::new(), false);
    for name in names {
        let parameters = [(&kind as _, Type::TEXT), (&name as _, Type::TEXT)];
        let rows = client.query_typed(include_str!("list_owners.sql"), &parameters).await;
        for row in rows.map_err(convert_error)? {
            if row.try_get("is_superuser")? {
                ensure!(
                    tokens[0] != "revoke",
                    "cannot revoke privileges on {kind} {name}: a superuser owns built-in objects and \
                     those of extensions"
                );
                // Only the session user's own grant option can apply. Without one, the server warns.
                continue;
            }
            has_other_grantor |= row.try_get::<_, bool>("has_other_grantor")?;
            owners.push(row.try_get("owner")?);
        }
    }
    if !has_other_grantor {
        return Ok(None);
    }
    owners.dedup();
    ensure!(
        owners.len() == 1,
        "the objects have grant options and different owners ({}); use one statement per object",
        owners.join(", ")
    );
    Ok(owners.pop())
}

/// Returns whether the statement names one function of a superuser, whose privileges it would not change.
/// `pg_dump` 18 emits such statements after `REASSIGN OWNED`, which changes the grantees in `pg_init_privs`.
pub async fn is_redundant_privilege_change(client: &Client, tokens: &[&str]) -> Result<bool> {
    // It checks all overloads. The subquery is null if the role has no privilege of its own.
    const SQL: &str = "SELECT pg_catalog.bool_and(rolsuper AND role_id IS NOT NULL AND ARRAY[(
            SELECT pg_catalog.bool_or(is_grantable) FROM pg_catalog.aclexplode(proacl)
            WHERE grantee OPERATOR(pg_catalog.=) role_id)] OPERATOR(pg_catalog.=) ARRAY[$3]) IS TRUE
        FROM pg_catalog.pg_proc JOIN pg_catalog.pg_roles ON pg_roles.oid OPERATOR(pg_catalog.=) proowner,
            pg_catalog.parse_ident($1) AS parts, pg_catalog.to_regrole($2) AS role_id
        WHERE proname OPERATOR(pg_catalog.=) parts[2]
            AND pronamespace OPERATOR(pg_catalog.=) pg_catalog.to_regnamespace(pg_catalog.quote_ident(parts[1]))";
    let (role, expected_grant_option) = match tokens {
        ["revoke", "all", "on", "function", .., ")", "from", role] => (role, None),
        ["grant", "all", "on", "function", .., ")", "to", role, "with", "grant", "option"] => {
            (role, Some(true))
        }
        _ => return Ok(false),
    };
    let names = parse_objects(tokens).map(|(_, names)| names).unwrap_or_default();
    let [name] = &names[..] else { return Ok(false) };
    let parameters = [
        (name as _, Type::TEXT),
        (role as _, Type::TEXT),
        (&expected_grant_option as _, Type::BOOL),
    ];
    Ok(client.query_typed_one(SQL, &parameters).await.map_err(convert_error)?.try_get(0)?)
}

/// Returns a kind of `list_owners.sql`, and the names without argument lists.
fn parse_objects(tokens: &[&str]) -> Option<(&'static str, Vec<String>)> {
    let ["grant" | "revoke", tokens @ ..] = tokens else { return None };
    let clause = tokens.split(|token| *token == "on").nth(1)?;
    let clause = clause.split(|token| matches!(*token, "to" | "from")).next()?;
    let (kind, name_tokens) = match clause {
        [_] | [_, "." | ",", ..] => ("table", clause),
        ["all", "tables", "in", "schema", names @ ..] => ("all tables in", names),
        ["all", "sequences", "in", "schema", names @ ..] => ("all sequences in", names),
        ["all", _, "in", "schema", names @ ..] => ("all functions in", names),
        ["table" | "sequence", names @ ..] => ("table", names),
        ["function" | "procedure" | "routine", names @ ..] => ("function", names),
        ["type" | "domain", names @ ..] => ("type", names),
        ["schema", names @ ..] => ("schema", names),
        ["database", names @ ..] => ("database", names),
        ["large", "object", names @ ..] => ("large object", names),
        _ => return None,
    };
    let (mut names, mut depth) = (vec![String::new()], 0);
    for &token in name_tokens {
        match token {
            "(" => depth += 1,
            ")" => depth -= 1,
            _ if depth > 0 => {}
            "," => names.push(String::new()),
            _ => names.last_mut()?.push_str(token),
        }
    }
    Some((kind, names))
}
