//! Decides from an index's SQL whether every supported version of SQLite computes the same entries.
//!
//! Versions differ in their conversions between text and real numbers, and in their math, date and JSON
//! functions. An expression is therefore *portable* only if it consists of the parts that this module
//! lists, and none of them can convert between text and a real number. Any other token is refused.

use std::{
    collections::{HashMap, HashSet},
    sync::LazyLock,
};

use pagefork_sqlite_format::tokenizer::{Tokens, is_any};

use crate::full_text_indexes::{quote_identifier, unquote_name};

const MAX_DEPTH: usize = 100;
/// Of generated columns that embed each other's JSON. Each level at least doubles the expression that SQLite compiles.
const MAX_EMBEDDING_DEPTH: usize = 4;
/// Versions that parse with `long double` round twice. That cannot change a number with this few decimals.
const MAX_DECIMAL_COUNT: usize = 4;
/// With more digits, recent versions can format a number with 17 digits, and earlier ones with at most 15.
const MAX_REAL_DIGIT_COUNT: usize = 12;
const TEXT_FUNCTIONS: &[&str] = &["lower", "upper", "trim", "ltrim", "rtrim"];
const COMPARISON_TOKENS: &[&str] = &["=", "<", ">", "!", "is", "not", "in", "distinct", "from"];
const TABLE_CONSTRAINTS: &[&str] = &["constraint", "primary", "unique", "check", "foreign"];
/// These and [`TABLE_CONSTRAINTS`] end a column's type.
const TYPE_TERMINATORS: &[&str] =
    &["(", ",", "as", "collate", "default", "generated", "not", "null", "references"];

/// `None` if SQLite could not list them.
static BUILT_IN_FUNCTIONS: LazyLock<Option<HashSet<String>>> = LazyLock::new(|| {
    let connection = rusqlite::Connection::open_in_memory().ok()?;
    let mut statement = connection.prepare("SELECT name FROM pragma_function_list").ok()?;
    statement.query_map([], |row| row.get(0)).ok()?.collect::<Result<_, _>>().ok()
});

/// SQLite compares two values of one kind without a conversion.
#[derive(Clone, Copy, PartialEq, Eq)]
enum ValueKind {
    /// An integer, a truth value, or a literal that every version converts alike. It fits every kind.
    Exact,
    /// Never a real number.
    Text,
    /// A column with integer, real or numeric affinity.
    Numeric,
    /// Any value without an affinity.
    Untyped,
}

impl ValueKind {
    fn find_common_kind(self, other: Self) -> Option<Self> {
        match (self, other) {
            (Self::Exact, kind) | (kind, Self::Exact) => Some(kind),
            _ => (self == other).then_some(self),
        }
    }

    /// Follows <https://sqlite.org/datatype3.html#determination_of_column_affinity>.
    fn parse_type(type_name: &str, is_strict: bool) -> Self {
        let contains_any = |parts: &[&str]| parts.iter().any(|part| type_name.contains(part));
        match type_name {
            _ if contains_any(&["int"]) => Self::Numeric,
            _ if contains_any(&["char", "clob", "text"]) => Self::Text,
            _ if contains_any(&["blob"]) => Self::Untyped,
            "" => Self::Untyped,
            "any" if is_strict => Self::Untyped,
            _ => Self::Numeric,
        }
    }
}

/// A file is refused with `message` if `query` returns a text.
pub struct ImportCheck {
    pub query: String,
    pub message: String,
    /// Whether an import without the integrity check skips it.
    pub is_optional: bool,
}

#[derive(Default)]
pub struct TableDefinition {
    /// By name in lower case. `None` if the column's default or expression is not portable.
    columns: HashMap<String, Option<ValueKind>>,
    has_portable_constraints: bool,
    has_dependent_default: bool,
    /// The generated columns that are not portable.
    dependent_columns: Vec<GeneratedColumn>,
}

struct GeneratedColumn {
    name: String,
    expression: String,
    is_stored: bool,
}

impl TableDefinition {
    /// `sql` creates the table.
    pub fn parse_sql(sql: &str) -> Self {
        let (mut table, mut unique_names) = (Self::default(), HashSet::new());
        let (mut outer_tokens, mut generated_columns) = (Tokens(sql), Vec::new());
        outer_tokens.find(|token| *token == "(");
        let mut tokens = take_group(&mut outer_tokens);
        let is_strict = outer_tokens.any(|token| is_any(token, &["strict"]));
        while let Some(first_token) = take_whole_token(&mut tokens) {
            let name = normalize_name(first_token);
            let type_tokens = (tokens.clone())
                .take_while(|it| !is_any(it, TYPE_TERMINATORS) && !is_any(it, TABLE_CONSTRAINTS));
            let type_name = Vec::from_iter(type_tokens.map(normalize_name)).join(" ");
            let kind = ValueKind::parse_type(&type_name, is_strict);
            let (mut previous_token, mut is_portable) = (first_token, true);
            while let Some(token) = tokens.next().filter(|token| *token != ",") {
                if token == "(" {
                    let mut group = take_group(&mut tokens);
                    if is_any(previous_token, &["unique"]) {
                        let names = std::iter::from_fn(|| take_whole_token(&mut group));
                        unique_names.extend(names.map(normalize_name));
                    } else if is_any(previous_token, &["as"]) {
                        generated_columns.push((
                            name.clone(),
                            kind,
                            group,
                            tokens.accept(&["stored"]),
                        ));
                        is_portable = false;
                    }
                } else if is_any(token, &["unique"]) {
                    unique_names.insert(name.clone());
                } else if is_any(token, &["default"]) {
                    // A row that precedes `ADD COLUMN` stores no value, so each version parses the default.
                    is_portable &= is_portable_default(tokens.clone(), kind);
                    table.has_dependent_default |= !is_portable;
                }
                previous_token = token;
            }
            if !is_any(first_token, TABLE_CONSTRAINTS) {
                table.columns.insert(name, is_portable.then_some(kind));
            }
        }
        for (name, kind, expression, is_stored) in generated_columns {
            // The column's affinity converts the result.
            let is_portable = (table
                .classify_list(expression.clone(), 0)
                .and_then(find_common_kind))
            .is_some_and(|it| kind == ValueKind::Untyped || it.find_common_kind(kind).is_some());
            if !is_portable {
                let (name, expression) = (name.clone(), expression.0.to_owned());
                table.dependent_columns.push(GeneratedColumn { name, expression, is_stored });
            }
            table.columns.insert(name, is_portable.then_some(kind));
        }
        table.has_portable_constraints =
            unique_names.iter().all(|name| table.columns.get(name) != Some(&None));
        table
    }

    /// `sql` creates an index of this table, or is empty for the index of a constraint.
    pub fn is_portable_index(&self, sql: &str) -> bool {
        let mut tokens = Tokens(sql);
        if !tokens.any(|token| token == "(") {
            return self.has_portable_constraints;
        }
        self.classify_list(take_group(&mut tokens), 0).is_some()
            && (!tokens.accept(&["where"]) || self.classify_list(tokens, 0).is_some())
    }

    /// Returns whether another version can find the `WHERE` clause of the index that `sql` creates false, where this
    /// one finds it true. Its write then reads no page of that index.
    pub fn has_dependent_condition(&self, sql: &str) -> bool {
        let mut tokens = Tokens(sql);
        tokens.find(|token| *token == "(");
        take_group(&mut tokens);
        tokens.accept(&["where"]) && self.classify_list(tokens, 0).is_none()
    }

    /// Returns whether another version's `UPDATE` of any column can change a key of the index that `sql` creates.
    /// It computes the row's stored columns and defaults again, and maintains only the indexes of assigned columns.
    pub fn has_recomputed_key(&self, sql: &str) -> bool {
        if !self.has_dependent_default && !self.dependent_columns.iter().any(|it| it.is_stored) {
            return false;
        }
        let mut tokens = Tokens(sql);
        if !tokens.any(|token| token == "(") {
            return !self.has_portable_constraints;
        }
        std::iter::from_fn(|| take_whole_token(&mut tokens))
            .any(|token| self.columns.get(&normalize_name(token)) == Some(&None))
    }

    /// Returns the checks that an imported index must pass besides `integrity_check`. `index_sql` creates it.
    pub fn list_import_checks(
        &self,
        table: &str,
        index: &str,
        index_sql: &str,
    ) -> Vec<ImportCheck> {
        let (table, index) = (quote_identifier(table), quote_identifier(index));
        let key_tokens = Tokens(index_sql).skip_while(|token| *token != "(").map(normalize_name);
        // libSQL leaves the B-tree of such an index empty, and SQLite would scan it instead of the table.
        if key_tokens.take(3).eq(["(", "libsql_vector_idx", "("]) {
            let message = format!(
                "SQLite cannot use a vector index of libSQL, and would miss its table's rows; run \
                 DROP INDEX {index:.128} in a copy of the file, and import that"
            );
            return vec![ImportCheck { query: "SELECT ''".into(), message, is_optional: false }];
        }
        let create_check = |(column, query): (String, String)| {
            let message = format!(
                "SQLite version {} computes other values for the stored generated column {column:.128} of \
                 {table:.128}, so an UPDATE would corrupt the index {index:.128}; import the output of \
                 `sqlite3 FILE '.dump --preserve-rowids'`, which computes them again",
                rusqlite::version()
            );
            ImportCheck { query, message, is_optional: true }
        };
        self.list_stale_value_queries(&table, index_sql).into_iter().map(create_check).collect()
    }

    /// Returns each stored column whose recomputation can corrupt the index that `index_sql` creates, with a
    /// query that returns a row if a value differs from its expression. `table` and the columns are quoted.
    pub(crate) fn list_stale_value_queries(
        &self,
        table: &str,
        index_sql: &str,
    ) -> Vec<(String, String)> {
        let create_query = |column: &GeneratedColumn| {
            let condition = self.format_stale_value_condition(column);
            let query =
                format!("SELECT '' FROM main.{table} NOT INDEXED WHERE {condition} LIMIT 1");
            (quote_identifier(&column.name), query)
        };
        match self.has_recomputed_key(index_sql) {
            true => {
                self.dependent_columns.iter().filter(|it| it.is_stored).map(create_query).collect()
            }
            false => Vec::new(),
        }
    }

    fn format_stale_value_condition(&self, column: &GeneratedColumn) -> String {
        let (name, expression) = (quote_identifier(&column.name), &column.expression);
        // The unary plus makes the comparison apply the column's affinity. Unlike a `REAL`
        // column, it still rounds no integer.
        let condition = format!(
            "{name} IS NOT +({expression}) COLLATE BINARY
            AND (typeof({name}) <> 'real' OR {name} IS NOT CAST(({expression}) AS REAL) COLLATE BINARY)"
        );
        if !Tokens(expression).any(|token| normalize_name(token).starts_with("json")) {
            return condition;
        }
        // A write passes each generated value on with its subtype, which makes a JSON function embed it. A query
        // reads it as plain text. Each subquery therefore hides the referenced columns behind aliases that compute them.
        let (mut aliased_condition, mut columns) = (condition.clone(), vec![column]);
        for _ in 0..MAX_EMBEDDING_DEPTH {
            columns = self.list_referenced_columns(&columns);
            columns.retain(|it| it.name != column.name);
            if columns.is_empty() {
                break;
            }
            let format_alias = |GeneratedColumn { name, expression, .. }: &GeneratedColumn| {
                let name = quote_identifier(name);
                let is_json = format!("typeof({name}) = 'text' AND subtype(({expression}))");
                format!("iif({is_json}, ({expression}), {name}) AS {name}")
            };
            let aliases = Vec::from_iter(columns.iter().copied().map(format_alias)).join(", ");
            aliased_condition = format!("EXISTS (SELECT {aliases} WHERE {aliased_condition})");
        }
        format!("{condition} AND {aliased_condition}")
    }

    /// Returns the dependent columns whose names occur in the expressions of `columns`.
    fn list_referenced_columns(&self, columns: &[&GeneratedColumn]) -> Vec<&GeneratedColumn> {
        let mut names = HashSet::new();
        for mut tokens in columns.iter().map(|it| Tokens(&it.expression)) {
            names.extend(std::iter::from_fn(|| take_whole_token(&mut tokens)).map(normalize_name));
        }
        self.dependent_columns.iter().filter(|it| names.contains(&it.name)).collect()
    }

    /// Returns the kind of each expression between commas, or `None` if one is not portable.
    fn classify_list(&self, mut tokens: Tokens<'_>, depth: usize) -> Option<Vec<ValueKind>> {
        let mut kinds = Vec::new();
        while tokens.clone().next().is_some() {
            kinds.push(self.classify_expression(&mut tokens, depth)?);
        }
        Some(kinds)
    }

    /// Also consumes the comma. Ignores precedence: all operands between two logical operators need a common kind.
    fn classify_expression(&self, tokens: &mut Tokens<'_>, depth: usize) -> Option<ValueKind> {
        let mut kind = self.classify_operand(tokens, depth)?;
        let (mut is_condition, mut open_between_count) = (false, 0);
        while let Some(token) = tokens.next().filter(|token| *token != ",") {
            match token.to_ascii_lowercase().as_str() {
                "asc" | "desc" => continue,
                "collate" => {
                    take_whole_token(tokens);
                    continue;
                }
                "isnull" | "notnull" | "not" | "null" => {
                    is_condition = true;
                    continue;
                }
                "|" if tokens.accept(&["|"]) => kind = kind.find_common_kind(ValueKind::Text)?,
                "like" | "glob" | "escape" => kind = kind.find_common_kind(ValueKind::Text)?,
                "between" => open_between_count += 1,
                "and" if open_between_count > 0 => open_between_count -= 1,
                "and" | "or" => kind = ValueKind::Exact,
                _ if is_any(token, COMPARISON_TOKENS) => while tokens.accept(COMPARISON_TOKENS) {},
                _ => return None,
            }
            is_condition |= token != "|";
            kind = kind.find_common_kind(self.classify_operand(tokens, depth)?)?;
        }
        Some(if is_condition { ValueKind::Exact } else { kind })
    }

    fn classify_operand(&self, tokens: &mut Tokens<'_>, depth: usize) -> Option<ValueKind> {
        while tokens.accept(&["not"]) {}
        let is_negative = tokens.accept(&["-"]);
        let mut token = take_whole_token(tokens).filter(|_| depth < MAX_DEPTH)?;
        if is_negative || token.starts_with(|it: char| it.is_ascii_digit()) {
            return is_exact_number(token).then_some(ValueKind::Exact);
        }
        if token == "(" {
            return find_common_kind(self.classify_list(take_group(tokens), depth + 1)?);
        }
        let mut may_be_literal = token.starts_with('\'');
        while tokens.accept(&["."]) {
            (token, may_be_literal) = (take_whole_token(tokens)?, false);
        }
        let name = normalize_name(token);
        if tokens.accept(&["("]) {
            let kinds = self.classify_list(take_group(tokens), depth + 1)?;
            return classify_call(&name, find_common_kind(kinds));
        }
        let is_exact = match self.columns.get(&name) {
            // As an index's key, a string literal names a column.
            Some(kind) if may_be_literal => kind.is_some() && is_exact_text(&name),
            Some(kind) => return *kind,
            None if token.starts_with(['\'', '"']) => is_exact_text(&name),
            None => is_any(token, &["null", "true", "false", "rowid"]),
        };
        is_exact.then_some(ValueKind::Exact)
    }
}

/// `argument_kind` is `None` if the arguments have no common kind.
fn classify_call(function_name: &str, argument_kind: Option<ValueKind>) -> Option<ValueKind> {
    match function_name {
        "coalesce" | "ifnull" => match argument_kind {
            Some(ValueKind::Exact | ValueKind::Text) => argument_kind,
            _ => Some(ValueKind::Untyped),
        },
        "length" => argument_kind?.find_common_kind(ValueKind::Text).map(|_| ValueKind::Exact),
        name if TEXT_FUNCTIONS.contains(&name) => argument_kind?.find_common_kind(ValueKind::Text),
        // Only the application evaluates its own function.
        name => (!BUILT_IN_FUNCTIONS.as_ref()?.contains(name)).then_some(ValueKind::Untyped),
    }
}

fn find_common_kind(kinds: Vec<ValueKind>) -> Option<ValueKind> {
    kinds.into_iter().try_fold(ValueKind::Exact, ValueKind::find_common_kind)
}

/// `tokens` follow `DEFAULT`. Only a literal or its cast matters: `ADD COLUMN` accepts no other default on a table
/// with rows, so every row stores the value of any other.
fn is_portable_default(mut tokens: Tokens<'_>, kind: ValueKind) -> bool {
    let mut is_negated = false;
    while let Some(token) = take_whole_token(&mut tokens) {
        let is_text = kind == ValueKind::Text;
        match token.as_bytes()[0] {
            b'(' | b'+' => {}
            b'-' => is_negated = true,
            b'.' => {
                return !is_text
                    && is_exact_number(&format!(".{}", tokens.next().unwrap_or_default()));
            }
            b'0'..=b'9' if is_text => return token.parse::<i32>().is_ok(),
            b'0'..=b'9' => return is_exact_number(token),
            _ if is_any(token, &["true", "false"]) => return !is_text,
            _ if is_negated || is_any(token, &["cast"]) => return false,
            _ => return is_text || is_exact_text(&normalize_name(token)),
        }
    }
    true
}

/// Returns whether `text` is no number, or one that every version converts alike.
fn is_exact_text(text: &str) -> bool {
    let text = text.trim();
    let is_number = text.parse::<f64>().is_ok() && text.contains(|it: char| it.is_ascii_digit());
    !is_number || is_exact_number(text.trim_start_matches(['-', '+']))
}

/// `text` has no sign.
fn is_exact_number(text: &str) -> bool {
    let Some((integer_part, decimals)) = text.split_once('.') else {
        return text.parse::<i64>().is_ok();
    };
    decimals.len() <= MAX_DECIMAL_COUNT
        && integer_part.len() + decimals.len() <= MAX_REAL_DIGIT_COUNT
        && integer_part.bytes().chain(decimals.bytes()).all(|byte| byte.is_ascii_digit())
}

/// [`Tokens`] splits a quoted token at each doubled quote, and a number at its decimal point.
fn take_whole_token<'a>(tokens: &mut Tokens<'a>) -> Option<&'a str> {
    let (text, first_part) = (tokens.0, tokens.next()?);
    let start = text.len() - tokens.0.len() - first_part.len();
    let is_continuation = |character: char| match first_part.as_bytes()[0] {
        quote @ (b'\'' | b'"' | b'`') => character == char::from(quote),
        b'0'..=b'9' => character == '.' || character.is_ascii_alphanumeric(),
        _ => false,
    };
    while tokens.0.starts_with(is_continuation) {
        tokens.next();
    }
    Some(&text[start..text.len() - tokens.0.len()])
}

fn normalize_name(token: &str) -> String {
    unquote_name(token.to_ascii_lowercase())
}

/// Follows an opening parenthesis. Consumes its closing one, and returns the tokens between them.
fn take_group<'a>(tokens: &mut Tokens<'a>) -> Tokens<'a> {
    let (text, mut depth) = (tokens.0, 0);
    while let Some(token) = tokens.next() {
        if depth == 0 && token == ")" {
            return Tokens(&text[..text.len() - tokens.0.len() - token.len()]);
        }
        depth += i32::from(token == "(") - i32::from(token == ")");
    }
    Tokens(text)
}
