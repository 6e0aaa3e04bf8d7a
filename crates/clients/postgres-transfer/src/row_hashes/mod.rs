//! Verifies that a dump and its import have not changed a table's values.
//!
//! A dump has the text of each ordinary column, but two kinds of columns are *derived*. An import computes a stored
//! generated column again, with today's functions and the rows that it has loaded so far. And the text of
//! `xml` is exact only with [`RAW_XML_SETTING`]. An export has the hashes of the tables with such columns in a comment.
//!
//! Invariant: an import of an export fails unless each derived column has the exported values.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tokio_postgres::{Client, types::Type};

use crate::{
    name_resolution::{decode_pairs, list_differing_keys, set_local_setting},
    session::convert_error,
    xml_columns::RAW_XML_SETTING,
};

const DIRECTIVE_PREFIX: &str = "-- Pagefork row hash: ";
/// These change the text of values or names.
const SET_OUTPUT_FORMAT: &str = "SET LOCAL search_path = pg_catalog; SET LOCAL timezone = 'UTC';
    SET LOCAL datestyle = 'ISO'; SET LOCAL intervalstyle = postgres; SET LOCAL extra_float_digits = 3;
    SET LOCAL bytea_output = hex; SET LOCAL lc_monetary = 'C'; SET LOCAL quote_all_identifiers = off;
    SET LOCAL standard_conforming_strings = on; SET LOCAL array_nulls = on";
const READ_SETTINGS: &str =
    "SELECT reset_val, getdatabaseencoding()::text FROM pg_settings WHERE name = 'search_path'";

/// The tables to hash. `hash_tables.sql` has the variants' names.
#[derive(Clone, Copy, Debug)]
pub enum Scope {
    All,
    /// Those with a derived column.
    Derived,
    /// Those with a derived column that the current transaction has created.
    Imported,
}

/// The target is hashed with these settings of the source.
#[derive(Default, Serialize, Deserialize)]
pub struct SourceSettings {
    search_path: String,
    encoding: String,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Directive {
    Settings(SourceSettings),
    /// The name of a table or of a derived column, and its hash.
    Hash(String, String),
}

impl SourceSettings {
    /// `client` must come from [`crate::properties::connect_for_catalog_queries`].
    pub async fn read_current(client: &Client) -> Result<Self> {
        let row = client.query_typed_one(READ_SETTINGS, &[]).await.map_err(convert_error)?;
        Ok(Self { search_path: row.try_get(0)?, encoding: row.try_get(1)? })
    }

    /// `client` must be in a transaction, whose settings this changes.
    pub async fn hash_tables(
        &self,
        client: &Client,
        scope: Scope,
    ) -> Result<BTreeMap<String, String>> {
        client.batch_execute(SET_OUTPUT_FORMAT).await.map_err(convert_error)?;
        set_local_setting(client, RAW_XML_SETTING, "on").await?;
        let scope = format!("{scope:?}");
        let parameters =
            [&scope, &self.search_path, &self.encoding].map(|it| (it as _, Type::TEXT));
        let rows = client.query_typed(include_str!("hash_tables.sql"), &parameters).await;
        decode_pairs(&rows.map_err(convert_error).context("cannot hash the tables' rows")?)
    }
}

/// Fails with the names of the tables and columns whose hashes differ.
pub fn compare_hashes(
    hashes: &BTreeMap<String, String>,
    expected_hashes: &BTreeMap<String, String>,
    extra_hint: &str,
) -> Result<()> {
    let names = list_differing_keys(hashes, expected_hashes);
    ensure!(
        names.is_empty(),
        "these tables or columns would have other values than their source: {names:.500}\n\
         hint: a generated column is computed again, so run UPDATE ... SET column = DEFAULT in the source{extra_hint}"
    );
    Ok(())
}

/// `client` must be in the export's transaction. It keeps no lock, also if this fails.
pub async fn dump_row_hashes(client: &Client) -> Result<String> {
    let settings = SourceSettings::read_current(client).await?;
    client.batch_execute("SAVEPOINT hashes").await.map_err(convert_error)?;
    let result = settings.hash_tables(client, Scope::Derived).await;
    client.batch_execute("ROLLBACK TO hashes; RELEASE hashes").await.map_err(convert_error)?;
    let hashes = result?;
    let settings = (!hashes.is_empty()).then_some(Directive::Settings(settings));
    let hashes = hashes.into_iter().map(|(name, hash)| Directive::Hash(name, hash));
    let format_line = |it| Ok(format!("{DIRECTIVE_PREFIX}{}\n", serde_json::to_string(&it)?));
    settings.into_iter().chain(hashes).map(format_line).collect()
}

/// The directives of the dump that an import is reading.
#[derive(Default)]
pub struct RowHashes {
    settings: SourceSettings,
    expected_hashes: BTreeMap<String, String>,
}

impl RowHashes {
    /// Returns whether `line` is a directive.
    pub fn parse_line(&mut self, line: &[u8]) -> Result<bool> {
        let Some(json) = line.strip_prefix(DIRECTIVE_PREFIX.as_bytes()) else { return Ok(false) };
        match serde_json::from_slice(json)
            .context("a comment of the export is truncated or corrupt")?
        {
            Directive::Settings(settings) => self.settings = settings,
            Directive::Hash(name, hash) => drop(self.expected_hashes.insert(name, hash)),
        }
        Ok(true)
    }

    pub fn is_empty(&self) -> bool {
        self.expected_hashes.is_empty()
    }

    /// Follows the dump's last statement. It changes settings until the script's transaction ends.
    pub async fn check_rows(&self, client: &Client) -> Result<()> {
        let mut hashes = self.settings.hash_tables(client, Scope::Imported).await?;
        hashes.retain(|name, _| self.expected_hashes.contains_key(name));
        let hint = "; --skip-row-check accepts the imported values, as after an edit of the dump";
        compare_hashes(&hashes, &self.expected_hashes, hint)
    }
}
