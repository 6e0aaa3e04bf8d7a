//! Lets an import resolve names as the exported database did.
//! See journal/bugs/import-export/copy-ignores-search-path.md.
//!
//! `pg_dump` empties `search_path`, but qualifies neither the names in a function's body, nor the `=` that
//! `USING`, `IS DISTINCT FROM`, `NULLIF` and `CASE` imply, nor the operators of a row comparison's later fields.
//! An export therefore has [`Directive`]s, which other programs read as comments.
//!
//! Invariant: after an import, each object uses the implied operators that it used in the exported database. One that was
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
        FROM pg_operator WHERE oid >= 16384 AND oprname IN ('=', '<>', '<', '<=', '>', '>='))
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
/// Returns how a dump ends a literal whose input runs a domain's check that depends on `search_path`.
const LIST_DEPENDENT_LITERALS: &str = include_str!("list_dependent_literals.sql");
/// The constructs that can imply an operator `=`.
const EQUALITY_KEYWORDS: [&str; 5] = ["CASE", "DISTINCT", "IN", "JOIN", "NULLIF"];
const SET_LOCAL_SETTING: &str = "SELECT pg_catalog.set_config($1, $2, true)";

/// `list_references.sql` has the variants' names.
#[derive(Clone, Copy, Debug)]
pub enum ReferenceKind {
    /// The operators named `=`.
    Equality,
    /// The other operators that a comparison of rows can imply.
    RowComparison,
    /// Scalar operators and functions.
    Call,
    /// Also aggregates, window functions, and the operators that sort and group.
    Any,
}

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
    /// See [`LIST_DEPENDENT_LITERALS`].
    DependentLiteral(String),
    /// A `default_text_search_config` that the dump itself creates. `list_session_statements.sql` writes it.
    TextSearchConfiguration(String),
    Object(String, ObjectReferences),
}

/// See `list_references.sql`.
#[derive(Default, Serialize, Deserialize)]
struct ObjectReferences {
    equality_operators: String,
    #[serde(rename = "all_references")]
    calls: String,
    /// An earlier release's export lacks this field and the next.
    row_operators: Option<String>,
    any_references: Option<String>,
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
    dependent_literals: Vec<String>,
    text_search_configuration: Option<String>,
    objects: BTreeMap<String, ObjectReferences>,
}

/// `client` must come from [`crate::properties::connect_for_catalog_queries`].
pub async fn dump_directives(client: &Client) -> Result<String> {
    let Some(row) = client.query_opt(READ_SEARCH_PATHS, &[]).await.map_err(convert_error)? else {
        return Ok(String::new());
    };
    let paths = Directive::SearchPaths { session: row.try_get(0)?, operators: row.try_get(1)? };
    let list_texts = async |sql| -> Result<_> {
        let values = client.query_scalar::<Vec<u8>, str>(sql, &[]).await.map_err(convert_error)?;
        Ok(values.into_iter().map(|bytes| String::from_utf8_lossy(&bytes).into_owned()))
    };
    let calls = list_texts(LIST_DEPENDENT_CALLS).await?.map(Directive::DependentCall);
    let literals = list_texts(LIST_DEPENDENT_LITERALS).await?.map(Directive::DependentLiteral);
    let mut equality_operators = list_references(client, ReferenceKind::Equality).await?;
    let mut row_operators = list_references(client, ReferenceKind::RowComparison).await?;
    let mut calls_by_object = list_references(client, ReferenceKind::Call).await?;
    let objects = list_references(client, ReferenceKind::Any).await?;
    let objects = objects.into_iter().map(|(name, any_references)| {
        let references = ObjectReferences {
            equality_operators: equality_operators.remove(&name).unwrap_or_default(),
            calls: calls_by_object.remove(&name).unwrap_or_default(),
            row_operators: Some(row_operators.remove(&name).unwrap_or_default()),
            any_references: Some(any_references),
            has_changed_path: false,
        };
        Directive::Object(name, references)
    });
    let format_line = |it| Ok(format!("{DIRECTIVE_PREFIX}{}\n", serde_json::to_string(&it)?));
    [paths].into_iter().chain(calls).chain(literals).chain(objects).map(format_line).collect()
}

/// See `list_references.sql`. The session's `search_path` must be `pg_catalog`.
pub async fn list_references(
    client: &Client,
    kind: ReferenceKind,
) -> Result<BTreeMap<String, String>> {
    let kind = format!("{kind:?}");
    let parameters = [(&kind as _, Type::TEXT)];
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

pub fn list_differing_keys<T: PartialEq>(
    left: &BTreeMap<String, T>,
    right: &BTreeMap<String, T>,
) -> String {
    let keys = left.keys().chain(right.keys().filter(|&key| !left.contains_key(key)));
    Vec::from_iter(keys.filter(|&key| left.get(key) != right.get(key)).map(String::as_str))
        .join(", ")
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
            Directive::DependentLiteral(suffix) => self.dependent_literals.push(suffix),
            Directive::TextSearchConfiguration(name) => self.text_search_configuration = Some(name),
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
        let name = find_object_name(sql)?;
        let has_dependent_literal = self.dependent_literals.iter().any(|it| sql.contains(it));
        if has_dependent_literal {
            // An export lists no object that uses only built-in operators and functions.
            let references =
                ObjectReferences { any_references: Some(String::new()), ..Default::default() };
            self.objects.entry(name.into()).or_insert(references);
        }
        let object = self.objects.get_mut(name)?;
        let needs_session_path = has_dependent_literal
            || evaluates_expressions && self.dependent_calls.iter().any(|call| sql.contains(call));
        let has_equality = !object.equality_operators.is_empty();
        let has_row_operator = object.row_operators.as_ref().is_some_and(|it| !it.is_empty());
        let needs_operator_path = has_equality && has_keyword(&EQUALITY_KEYWORDS)
            || (has_equality || has_row_operator) && has_row_comparison(sql);
        let paths = [
            self.session_path.as_deref().filter(|_| needs_session_path),
            self.operator_path.as_deref().filter(|_| needs_operator_path),
        ];
        let paths = Vec::from_iter(paths.into_iter().flatten());
        object.has_changed_path |= !paths.is_empty();
        (!paths.is_empty()).then(|| format!("pg_catalog, {}", paths.join(", ")))
    }

    /// Returns the `default_text_search_config` for a statement of `pg_dump`, or `None` if the session's is right.
    pub fn select_text_search_configuration(&self, sql: &str) -> Option<String> {
        let name = self.text_search_configuration.as_ref()?;
        let evaluates_rows = match Vec::from_iter(list_tokens(sql).take(2))[..] {
            ["COPY" | "INSERT" | "REFRESH", _] | ["CREATE", "INDEX" | "UNIQUE"] => true,
            ["ALTER", "TABLE"] => list_tokens(sql).any(|token| token == "CONSTRAINT"),
            _ => false,
        };
        evaluates_rows.then(|| name.clone())
    }

    /// Follows the dump's last statement. It changes `search_path` until the script's transaction ends.
    pub async fn check_references(&self, client: &Client) -> Result<()> {
        set_local_setting(client, "search_path", "pg_catalog").await?;
        use ReferenceKind::*;
        for kind in [Equality, RowComparison, Call, Any] {
            let references_by_object = list_references(client, kind).await?;
            for (name, object) in &self.objects {
                let expected_references = match kind {
                    Equality => Some(&object.equality_operators),
                    RowComparison => object.row_operators.as_ref(),
                    Call | Any if !object.has_changed_path => None,
                    Call => Some(&object.calls),
                    Any => object.any_references.as_ref(),
                };
                let Some(expected_references) = expected_references else { continue };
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

/// A dump spells the first field's operator between the rows, and begins a view's subquery with a space.
fn has_row_comparison(sql: &str) -> bool {
    // For each open bracket: whether it can begin a row, and whether it has had a comma.
    let mut brackets = Vec::new();
    list_tokens(sql).any(|token| {
        let (prefix, suffix) = sql.split_at(token.as_ptr().addr() - sql.as_ptr().addr());
        match token {
            "(" => {
                brackets.push((prefix.ends_with([' ', '(', '[']) || prefix.ends_with("ROW"), false))
            }
            "[" => brackets.push((false, false)),
            "," => brackets.last_mut().into_iter().for_each(|(_, has_comma)| *has_comma = true),
            ")" | "]" if brackets.pop() == Some((true, true)) => {
                let operand = suffix.trim_start_matches(") ").trim_start_matches(['<', '=', '>']);
                let operand = operand.trim_start_matches(" ANY").trim_start_matches(" ALL");
                return [" ROW(", " ( ", " (SELECT ", " (WITH ", " (VALUES "]
                    .iter()
                    .any(|prefix| operand.starts_with(prefix));
            }
            _ => {}
        }
        false
    })
}

pub async fn set_local_setting(client: &Client, name: &str, value: &str) -> Result<()> {
    let result =
        client.query_typed(SET_LOCAL_SETTING, &[(&name, Type::TEXT), (&value, Type::TEXT)]).await;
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
