//! Detects a change of the source's schema.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use tokio_postgres::Client;

use crate::{name_resolution::list_differing_keys, session::convert_error};

/// Returns the JSON of `hash_schema.sql`.
pub async fn hash_schema(source: &Client) -> Result<String> {
    let row = source.query_typed_one(include_str!("hash_schema.sql"), &[]).await;
    Ok(row.map_err(convert_error)?.try_get(0)?)
}

pub fn check_schema_hashes(hashes: &str, expected_hashes: &str) -> Result<()> {
    let parse_hashes = serde_json::from_str::<BTreeMap<String, String>>;
    let names = list_differing_keys(&parse_hashes(hashes)?, &parse_hashes(expected_hashes)?);
    ensure!(names.is_empty(), format_schema_change(&names));
    Ok(())
}

pub fn format_schema_change(names: &str) -> String {
    format!(
        "the source's schema has changed, and an import cannot follow DDL: {names:.500}\n\
         hint: if these objects are new, drop them and repeat the command; otherwise pass --cancel, and \
         import into an empty database again"
    )
}
