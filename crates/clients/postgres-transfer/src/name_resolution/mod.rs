//! Lets an import resolve names as the exported database did.
//! See journal/bugs/import-export/copy-ignores-search-path.md.
//!
//! `pg_dump` empties `search_path`, but qualifies neither the names in a function's body, nor the `=` that
//! `USING`, `IS DISTINCT FROM`, `NULLIF` and `CASE` imply. An export therefore has [`Directive`]s, which other
//! programs read as comments.
//!
//! Invariant: after an import, each object uses the `=` operators that it used in the exported database.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tokio_postgres::{Client, types::Type};

use crate::{session::convert_error, splitter::list_tokens};

const DIRECTIVE_PREFIX: &str = "-- Pagefork name resolution: ";
/// Returns no row if the database has only built-in functions and operators.
const READ_SEARCH_PATHS: &str = "SELECT nullif(reset_val, ''), (
        SELECT string_agg(DISTINCT oprnamespace::regnamespace::text, ', ')
        FROM pg_operator WHERE oid >= 16384 AND oprname = '=')
    FROM pg_settings WHERE name = 'search_path'
        AND EXISTS (SELECT FROM pg_proc WHERE oid >= 16384 UNION ALL SELECT FROM pg_operator WHERE oid >= 16384)";
const SET_SEARCH_PATH: &str = "SELECT pg_catalog.set_config('search_path', $1, true)";

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Directive {
    /// The `search_path` of a session, and the schemas that have an operator `=`.
    SearchPaths { session: Option<String>, operators: Option<String> },
    /// The `=` operators of an object, other than built-in ones.
    Object { name: String, operators: String },
}

/// The directives of the dump that an import is reading.
#[derive(Default)]
pub struct NameResolution {
    session_path: Option<String>,
    operator_path: Option<String>,
    operators_by_object: BTreeMap<String, String>,
}

/// `client` must come from [`crate::properties::connect_for_catalog_queries`].
pub async fn dump_directives(client: &Client) -> Result<String> {
    let Some(row) = client.query_opt(READ_SEARCH_PATHS, &[]).await.map_err(convert_error)? else {
        return Ok(String::new());
    };
    let paths = Directive::SearchPaths { session: row.try_get(0)?, operators: row.try_get(1)? };
    let objects = list_references(client, true).await?.into_iter();
    let objects = objects.map(|(name, operators)| Directive::Object { name, operators });
    let format_line = |it| Ok(format!("{DIRECTIVE_PREFIX}{}\n", serde_json::to_string(&it)?));
    [paths].into_iter().chain(objects).map(format_line).collect()
}

/// See `list_references.sql`. The session's `search_path` must be `pg_catalog`.
pub async fn list_references(
    client: &Client,
    is_equality_only: bool,
) -> Result<BTreeMap<String, String>> {
    let parameters = [(&is_equality_only as _, Type::BOOL)];
    let rows = client.query_typed(include_str!("list_references.sql"), &parameters).await;
    decode_pairs(&rows.map_err(convert_error)?)
}

/// Each of `rows` has two `bytea` values.
pub fn decode_pairs(rows: &[tokio_postgres::Row]) -> Result<BTreeMap<String, String>> {
    let decode_text = |bytes| String::from_utf8_lossy(bytes).into_owned();
    rows.iter()
        .map(|row| Ok((decode_text(row.try_get(0)?), decode_text(row.try_get(1)?))))
        .collect()
}

impl NameResolution {
    /// Ignores a `line` that is no directive.
    pub fn parse_line(&mut self, line: &[u8]) -> Result<()> {
        let Some(json) = line.strip_prefix(DIRECTIVE_PREFIX.as_bytes()) else { return Ok(()) };
        match serde_json::from_slice(json)
            .context("a comment of the export is truncated or corrupt")?
        {
            Directive::SearchPaths { session, operators } => {
                (self.session_path, self.operator_path) = (session, operators)
            }
            Directive::Object { name, operators } => {
                self.operators_by_object.insert(name, operators);
            }
        }
        Ok(())
    }

    /// Returns the `search_path` for a statement of `pg_dump`, or `None` if the dump's own is right.
    pub fn select_search_path(&self, sql: &str) -> Option<String> {
        let keywords = Vec::from_iter(list_tokens(sql).take(2));
        let (is_definition, calls_functions) = match keywords[..] {
            ["COPY" | "REFRESH", _] => (false, true),
            ["ALTER", "TABLE" | "DOMAIN"]
            | ["CREATE", "TABLE" | "UNLOGGED" | "INDEX" | "UNIQUE"] => (true, true),
            ["ALTER" | "CREATE", _] => (true, false),
            _ => return None,
        };
        // A join that uses the built-in `=` would select another visible one.
        let has_operators = is_definition
            && find_object_name(sql).is_some_and(|it| self.operators_by_object.contains_key(it));
        let paths = [
            self.session_path.as_deref().filter(|_| calls_functions),
            self.operator_path.as_deref().filter(|_| has_operators),
        ];
        let paths = Vec::from_iter(paths.into_iter().flatten());
        (!paths.is_empty()).then(|| format!("pg_catalog, {}", paths.join(", ")))
    }

    /// Follows the dump's last statement. It changes `search_path` until the script's transaction ends.
    pub async fn check_operators(&self, client: &Client) -> Result<()> {
        set_local_search_path(client, "pg_catalog").await?;
        let operators_by_object = list_references(client, true).await?;
        for (name, expected_operators) in &self.operators_by_object {
            let operators = operators_by_object.get(name).map_or("", String::as_str);
            ensure!(
                operators == expected_operators,
                "cannot reproduce the comparisons of {name}: it would use the operators [{operators}], \
                 expected [{expected_operators}]\n\
                 hint: if you have edited that object in the export, remove the comment that names it \
                 from the export's first lines"
            );
        }
        Ok(())
    }

    pub fn has_operators(&self) -> bool {
        !self.operators_by_object.is_empty()
    }
}

pub async fn set_local_search_path(client: &Client, path: &str) -> Result<()> {
    let result = client.query_typed(SET_SEARCH_PATH, &[(&path, Type::TEXT)]).await;
    result.map(drop).map_err(convert_error)
}

/// Returns the first qualified name in `sql`. For a policy, a rule, a trigger or an index, that is its table's.
fn find_object_name(sql: &str) -> Option<&str> {
    let (mut range, mut is_qualified) = (0..0, false);
    for token in list_tokens(sql) {
        let start = token.as_ptr().addr() - sql.as_ptr().addr();
        if start != range.end || matches!(token, "(" | ";") {
            if is_qualified {
                return Some(&sql[range]);
            }
            range.start = start;
        }
        range.end = start + token.len();
        is_qualified |= token == ".";
    }
    None
}
