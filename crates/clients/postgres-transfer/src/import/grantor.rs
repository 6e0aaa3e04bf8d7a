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
