//! The encoding and the locale of a database, which only `CREATE DATABASE` can set.

use std::{collections::BTreeMap, fmt};

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};
use tokio_postgres::Client;

use super::quote_identifier;
use crate::{session::convert_error, splitter::split_keywords};

/// Starts the line of a plain export that has its locale as JSON.
const COMMENT_PREFIX: &str = "-- Locale of the database: ";
/// The columns differ between versions, so this reads the row as JSON.
const READ_OPTIONS: &str = "SELECT json_strip_nulls(json_build_object(
        'encoding', pg_encoding_to_char(encoding), 'lc_collate', datcollate, 'lc_ctype', datctype,
        'locale_provider', CASE datlocprovider WHEN 'i' THEN 'icu' WHEN 'b' THEN 'builtin' END,
        CASE datlocprovider WHEN 'b' THEN 'builtin_locale' ELSE 'icu_locale' END,
        coalesce(fields ->> 'datlocale', fields ->> 'daticulocale'),
        'icu_rules', fields ->> 'daticurules'))::text
    FROM pg_database, to_json(pg_database) AS fields WHERE datname = current_database()";

/// Options of `CREATE DATABASE` by their names in lower case. `locale_provider` is absent for libc.
#[derive(Serialize, Deserialize)]
pub struct DatabaseLocale(BTreeMap<String, String>);

impl DatabaseLocale {
    /// `client` must come from [`super::connect_for_catalog_queries`].
    pub async fn read_current(client: &Client) -> Result<Self> {
        let json: String =
            client.query_one_scalar(READ_OPTIONS, &[]).await.map_err(convert_error)?;
        Ok(serde_json::from_str(&json)?)
    }

    /// Parses the pairs `NAME = value` that `pg_dump` writes.
    pub fn parse_options(sql: &str) -> Result<Self> {
        let (mut tokens, mut options) =
            (split_keywords(sql).into_iter().peekable(), BTreeMap::new());
        while let Some(name) = tokens.next() {
            let (Some("="), Some(mut value)) = (tokens.next().as_deref(), tokens.next()) else {
                bail!("option {name:?} of CREATE DATABASE has no value");
            };
            // A doubled quote splits a literal into two tokens.
            while let Some(part) = tokens.next_if(|token| token.starts_with(['\'', '"'])) {
                value += &part;
            }
            let text = value.strip_prefix('\'').and_then(|text| text.strip_suffix('\''));
            let value = text.unwrap_or(&value).replace("''", "'");
            let names: &[&str] = match (name.as_str(), value.as_str()) {
                ("locale", _) => &["lc_collate", "lc_ctype"],
                ("locale_provider", "libc") | ("tablespace", _) => &[],
                (name, _) => &[name],
            };
            options.extend(names.iter().map(|&name| (name.to_owned(), value.clone())));
        }
        Ok(Self(options))
    }

    pub fn format_comment(&self) -> Result<String> {
        Ok(format!("{COMMENT_PREFIX}{}\n", serde_json::to_string(self)?))
    }

    /// Returns `None` if `line` is not a result of [`Self::format_comment`].
    pub fn parse_comment(line: &[u8]) -> Result<Option<Self>> {
        let json = line.strip_prefix(COMMENT_PREFIX.as_bytes());
        json.map(serde_json::from_slice).transpose().context("its locale is truncated or corrupt")
    }

    /// libc accepts several spellings of a name, such as `C.UTF-8` and `C.utf8`.
    pub fn is_equivalent(&self, other: &Self) -> bool {
        let normalize_option = |(name, value): (&String, &String)| match name.starts_with("lc_") {
            true => (name.clone(), value.to_ascii_lowercase().replace('-', "")),
            false => (name.clone(), value.clone()),
        };
        self.0.iter().map(normalize_option).eq(other.0.iter().map(normalize_option))
    }

    /// Requires `standard_conforming_strings`.
    pub fn format_options(&self) -> String {
        String::from_iter(self.0.iter().map(|(name, value)| {
            format!(" {} '{}'", quote_identifier(name), value.replace('\'', "''"))
        }))
    }
}

impl fmt::Display for DatabaseLocale {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let options =
            self.0.iter().map(|(name, value)| format!("{}={value:?}", name.escape_debug()));
        formatter.write_str(&Vec::from_iter(options).join(" "))
    }
}
