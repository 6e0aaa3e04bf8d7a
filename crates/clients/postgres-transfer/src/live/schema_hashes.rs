//! Detects a change of the source's schema.

use std::{collections::BTreeMap, fmt};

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
    ensure!(names.is_empty(), SchemaChange(names));
    Ok(())
}

/// It has the descriptions of the objects that have changed.
#[derive(Debug)]
pub struct SchemaChange(pub String);

impl fmt::Display for SchemaChange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "the schema has changed, and the copy cannot follow DDL: {:.500}", self.0)
    }
}

impl std::error::Error for SchemaChange {}
