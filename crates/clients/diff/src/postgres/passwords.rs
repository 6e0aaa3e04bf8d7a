//! Compares the passwords of roles, and reports neither them nor their verifiers.

use std::collections::BTreeMap;

use anyhow::Result;
use pagefork_postgres_transfer::{connect_for_catalog_queries, convert_error, select_database};
use pagefork_sdk::{ApiClient, ChangeKind, SchemaChange};
use tokio::try_join;
use tokio_postgres::error::SqlState;

use super::decode_text;

const ENABLE_VERIFIERS: &str = "options=-c%20pagefork.can_read_verifiers%3Don";
const LIST_VERIFIERS: &str = r"SELECT decode(replace(rolname, '\', '\\'), 'escape'), sha256(convert_to(rolpassword, 'UTF8'))
    FROM pg_authid WHERE rolpassword IS NOT NULL";
const HIDDEN_DEFINITION: &str = "PASSWORD '********'";

/// Returns `None` if the token may not read verifiers.
pub(super) async fn compare_passwords(
    client: &ApiClient,
    base_url: &str,
    url: &str,
) -> Result<Option<Vec<SchemaChange>>> {
    let hashes = try_join!(hash_verifiers(client, base_url), hash_verifiers(client, url))?;
    let (Some(base), Some(head)) = hashes else { return Ok(None) };
    let names = base.keys().chain(head.keys().filter(|&name| !base.contains_key(name)));
    let changes = names.filter(|&name| base.get(name) != head.get(name)).map(|name| {
        let [base_definition, definition] =
            [&base, &head].map(|side| side.get(name).map(|_| HIDDEN_DEFINITION.to_owned()));
        let change = match (&base_definition, &definition) {
            (None, _) => ChangeKind::Added,
            (_, None) => ChangeKind::Removed,
            _ => ChangeKind::Changed,
        };
        let (object_type, name) = ("password".to_owned(), name.clone());
        SchemaChange { object_type, name, change, base_definition, definition }
    });
    Ok(Some(changes.collect()))
}

/// Uses its own session, because the planning of a table's scan can run the tenant's functions.
async fn hash_verifiers(
    client: &ApiClient,
    url: &str,
) -> Result<Option<BTreeMap<String, Vec<u8>>>> {
    // Roles belong to all databases, and the compared one may admit only one session.
    let url = select_database(url, Some("template1"));
    let separator = if url.contains('?') { '&' } else { '?' };
    let url = format!("{url}{separator}{ENABLE_VERIFIERS}");
    let session = connect_for_catalog_queries(client, &url).await?;
    session.batch_execute("SET ROLE NONE").await.map_err(convert_error)?;
    match session.query(LIST_VERIFIERS, &[]).await {
        Ok(rows) => rows
            .iter()
            .map(|row| Ok((decode_text(row.try_get(0)?, r"\x"), row.try_get(1)?)))
            .collect::<Result<_>>()
            .map(Some),
        Err(error) if error.code() == Some(&SqlState::INSUFFICIENT_PRIVILEGE) => Ok(None),
        Err(error) => Err(convert_error(error)),
    }
}
