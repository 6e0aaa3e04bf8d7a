//! Lets an import resolve names as the exported database did.
//! See journal/bugs/import-export/copy-ignores-search-path.md.
//!
//! `pg_dump` empties `search_path`, but qualifies neither the names in a function's body, nor the `=` that
//! `USING`, `IS DISTINCT FROM`, `NULLIF` and `CASE` imply. An export therefore has [`Directive`]s, which other
//! programs read as comments.
//!
//! Invariant: after an import, each object uses the `=` operators that it used in the exported database. One that was
//! defined under another path than the dump's also uses the same other operators and functions.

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
/// Returns how a dump spells each call, by a table or a domain, of a function whose body depends on `search_path`.
const LIST_DEPENDENT_CALLS: &str = "SELECT DISTINCT convert_to(call, getdatabaseencoding()) FROM (
        SELECT tableoid, oid, oid, format('%s.%I(', pronamespace::regnamespace, proname) FROM pg_proc
        UNION ALL
        SELECT tableoid, oid, oprcode, format('OPERATOR(%s.%s)', oprnamespace::regnamespace, oprname) FROM pg_operator
    ) AS calls (class_id, object_id, function_id, call)
        JOIN pg_depend ON refclassid = class_id AND refobjid = object_id
        JOIN pg_proc ON pg_proc.oid = function_id JOIN pg_language ON pg_language.oid = prolang
    WHERE classid = ANY ('{pg_class,pg_attrdef,pg_constraint}'::regclass[]) AND object_id >= 16384
        AND lanname NOT IN ('c', 'internal') ORDER BY 1";
/// The constructs that can imply an operator `=`.
const EQUALITY_KEYWORDS: [&str; 5] = ["CASE", "DISTINCT", "IN", "JOIN", "NULLIF"];
const SET_SEARCH_PATH: &str = "SELECT pg_catalog.set_config('search_path', $1, true)";

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Directive {
    /// The `search_path` of a session, and the schemas that have an operator `=`.
    SearchPaths {
        session: Option<String>,
        operators: Option<String>,
    },
    /// See [`LIST_DEPENDENT_CALLS`].
    DependentCall(String),
    Object(String, ObjectReferences),
}

/// See `list_references.sql`.
#[derive(Serialize, Deserialize)]
struct ObjectReferences {
    equality_operators: String,
    all_references: String,
    /// Whether the import has run one of the object's definitions under another path than the dump's.
    #[serde(skip)]
    has_changed_path: bool,
}

/// The directives of the dump that an import is reading.
#[derive(Default)]
pub struct NameResolution {
    session_path: Option<String>,
    operator_path: Option<String>,
    dependent_calls: Vec<String>,
    objects: BTreeMap<String, ObjectReferences>,
}

/// `client` must come from [`crate::properties::connect_for_catalog_queries`].
pub async fn dump_directives(client: &Client) -> Result<String> {
    let Some(row) = client.query_opt(READ_SEARCH_PATHS, &[]).await.map_err(convert_error)? else {
        return Ok(String::new());
    };
    let paths = Directive::SearchPaths { session: row.try_get(0)?, operators: row.try_get(1)? };
    let calls = client
        .query_scalar::<Vec<u8>, _>(LIST_DEPENDENT_CALLS, &[])
        .await
        .map_err(convert_error)?;
    let calls =
        calls.iter().map(|call| Directive::DependentCall(String::from_utf8_lossy(call).into()));
    let mut operators_by_object = list_references(client, true).await?;
    let objects =
        list_references(client, false).await?.into_iter().map(|(name, all_references)| {
            let equality_operators = operators_by_object.remove(&name).unwrap_or_default();
            Directive::Object(
                name,
                ObjectReferences { equality_operators, all_references, has_changed_path: false },
            )
        });
    let format_line = |it| Ok(format!("{DIRECTIVE_PREFIX}{}\n", serde_json::to_string(&it)?));
    [paths].into_iter().chain(calls).chain(objects).map(format_line).collect()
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
            Directive::DependentCall(call) => self.dependent_calls.push(call),
            Directive::Object(name, references) => drop(self.objects.insert(name, references)),
        }
        Ok(())
    }

    /// Returns the `search_path` for a statement of `pg_dump`, or `None` if the dump's own is right.
    /// A definition gets another only if it needs it, because a visible overload can replace a built-in name.
    pub fn select_search_path(&mut self, sql: &str) -> Option<String> {
        let has_keyword =
            |keywords: &[&str]| list_tokens(sql).any(|token| keywords.contains(&token));
        let format_session_path = || Some(format!("pg_catalog, {}", self.session_path.as_ref()?));
        let evaluates_expressions = match Vec::from_iter(list_tokens(sql).take(2))[..] {
            // These define no expression, but evaluate or plan those of their tables. `UNIQUE KEYS` is part of one.
            ["COPY" | "REFRESH", _] => return format_session_path(),
            ["ALTER", "TABLE" | "INDEX"]
                if has_keyword(&["ATTACH", "KEY", "UNIQUE"]) && !has_keyword(&["KEYS"]) =>
            {
                return format_session_path();
            }
            ["ALTER", "TABLE" | "DOMAIN"] | ["CREATE", "INDEX" | "UNIQUE"] => true,
            ["CREATE", "TABLE" | "UNLOGGED"] => {
                sql.contains("GENERATED ALWAYS AS (") || has_keyword(&["PARTITION"])
            }
            ["ALTER" | "CREATE", _] => false,
            _ => return None,
        };
        let object = self.objects.get_mut(find_object_name(sql)?)?;
        let needs_session_path =
            evaluates_expressions && self.dependent_calls.iter().any(|call| sql.contains(call));
        let needs_operator_path =
            !object.equality_operators.is_empty() && has_keyword(&EQUALITY_KEYWORDS);
        let paths = [
            self.session_path.as_deref().filter(|_| needs_session_path),
            self.operator_path.as_deref().filter(|_| needs_operator_path),
        ];
        let paths = Vec::from_iter(paths.into_iter().flatten());
        object.has_changed_path |= !paths.is_empty();
        (!paths.is_empty()).then(|| format!("pg_catalog, {}", paths.join(", ")))
    }

    /// Follows the dump's last statement. It changes `search_path` until the script's transaction ends.
    pub async fn check_references(&self, client: &Client) -> Result<()> {
        set_local_search_path(client, "pg_catalog").await?;
        for is_equality_only in [true, false] {
            let references_by_object = list_references(client, is_equality_only).await?;
            for (name, object) in &self.objects {
                let expected_references = match is_equality_only {
                    true => &object.equality_operators,
                    false if object.has_changed_path => &object.all_references,
                    false => continue,
                };
                let references = references_by_object.get(name).map_or("", String::as_str);
                ensure!(
                    references == expected_references,
                    "cannot reproduce the function calls or comparisons of {name}: it would use [{references}], \
                     expected [{expected_references}]\n\
                     hint: to import that object as psql does, as after an edit, remove the comment that names \
                     it from the first lines of an export's script"
                );
            }
        }
        Ok(())
    }

    pub fn has_objects(&self) -> bool {
        !self.objects.is_empty()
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
