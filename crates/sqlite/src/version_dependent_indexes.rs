//! Finds the indexes whose entries depend on the conversion of a real number to decimal digits, which
//! differs between versions of SQLite. Only the query nodes' version may read or write such an index.

use std::collections::{HashMap, HashSet};

use pagefork_protocol::file::VersionDependentIndex;
use pagefork_types::error;

use crate::{
    Column, Row, RowVisitor, SqlResult, Value,
    sql_text::{Tokens, is_any},
};

const MAX_INDEX_COUNT: usize = 1000;
/// The functions that convert their arguments to text, beside `json_*` and `jsonb_*`.
const TEXT_FUNCTIONS: &[&str] = &[
    "concat",
    "concat_ws",
    "format",
    "hex",
    "instr",
    "length",
    "lower",
    "ltrim",
    "octet_length",
    "printf",
    "quote",
    "replace",
    "rtrim",
    "substr",
    "substring",
    "trim",
    "upper",
];
const REAL_TYPES: &[&str] = &["real", "float", "float4", "float8", "double", "decimal", "numeric"];
const CONSTRAINT_KEYWORDS: &[&str] = &["constraint", "primary", "unique", "check", "foreign"];

/// Visits the rows of [`Self::QUERY`].
#[derive(Default)]
pub(crate) struct IndexScan {
    pub indexes: Vec<VersionDependentIndex>,
    /// Those of the last table.
    columns: Columns,
}

impl IndexScan {
    /// Each table precedes its indexes. The lengths bound the scan's memory, which is not charged.
    pub const QUERY: &str = "SELECT type = 'table', substr(name, 1, 128), rootpage,
        substr(coalesce(sql, ''), 1, 1000000)
        FROM sqlite_schema WHERE type IN ('table', 'index')
        ORDER BY tbl_name COLLATE NOCASE, type DESC";
}

impl RowVisitor for IndexScan {
    fn visit_columns(&mut self, _columns: &[Column]) {}

    async fn visit_row(&mut self, mut row: Row<'_>) -> SqlResult<()> {
        use Value::{Integer, Text};
        match &Vec::from_iter(row.iter_values())[..] {
            [Integer(1), _, _, Text(sql)] => self.columns = Columns::parse_table(sql),
            [_, Text(name), Integer(root_page), Text(sql)]
                if self.columns.is_dependent_index(sql) =>
            {
                if self.indexes.len() == MAX_INDEX_COUNT {
                    return Err(error!(
                        TooLarge,
                        "over {MAX_INDEX_COUNT} indexes round or format real numbers"
                    )
                    .into());
                }
                let (name, root_page_number) = (name.to_string(), *root_page as u32);
                self.indexes.push(VersionDependentIndex { name, root_page_number });
            }
            _ => {}
        }
        Ok(())
    }
}

/// Names are in lower case.
#[derive(Default)]
struct Columns {
    real_names: HashSet<String>,
    /// Virtual columns. A stored one has the same value for every reader.
    dependent_names: HashSet<String>,
    has_dependent_constraint: bool,
}

impl Columns {
    fn parse_table(sql: &str) -> Self {
        let (mut columns, mut expressions) = (Self::default(), HashMap::new());
        let (mut tokens, mut unique_names) = (Tokens(sql), HashSet::new());
        tokens.find(|token| *token == "(");
        let mut tokens = take_group(&mut tokens);
        while let Some(first_token) = tokens.next() {
            let (name, is_column) =
                (normalize_name(first_token), !is_any(first_token, CONSTRAINT_KEYWORDS));
            if is_column && tokens.clone().next().is_some_and(|token| is_any(token, REAL_TYPES)) {
                columns.real_names.insert(name.clone());
            }
            let mut previous_token = first_token;
            while let Some(token) = tokens.next().filter(|token| *token != ",") {
                if token == "(" {
                    let group = take_group(&mut tokens);
                    if is_any(previous_token, &["unique"]) {
                        unique_names.extend(group.map(normalize_name));
                    } else if is_any(previous_token, &["as"]) && !tokens.accept(&["stored"]) {
                        expressions.insert(name.clone(), group);
                    }
                } else if is_column && is_any(token, &["unique"]) {
                    unique_names.insert(name.clone());
                }
                previous_token = token;
            }
        }
        // A generated column can refer to another one, in any order.
        let mut referrers = HashMap::<_, HashSet<_>>::new();
        for (name, expression) in &expressions {
            for reference in
                expression.clone().map(normalize_name).filter(|it| expressions.contains_key(it))
            {
                referrers.entry(reference).or_default().insert(name);
            }
        }
        let mut pending_names = Vec::from_iter(
            expressions
                .keys()
                .filter(|name| columns.is_dependent_expression(expressions[*name].clone())),
        );
        while let Some(name) = pending_names.pop() {
            columns.dependent_names.insert(name.clone());
            pending_names.extend(referrers.remove(name).unwrap_or_default());
        }
        columns.has_dependent_constraint = !unique_names.is_disjoint(&columns.dependent_names);
        columns
    }

    /// `sql` is empty for the index of a constraint.
    fn is_dependent_index(&self, sql: &str) -> bool {
        let mut tokens = Tokens(sql);
        if !tokens.any(|token| token == "(") {
            return self.has_dependent_constraint;
        }
        let keys = split_list(take_group(&mut tokens), &[","]);
        keys.chain(split_list(tokens, &["and", "or"]))
            .any(|term| self.is_dependent_expression(term))
    }

    fn is_dependent_expression(&self, mut tokens: Tokens<'_>) -> bool {
        let (mut has_real_column, mut has_text_conversion) = (false, false);
        // For each open parenthesis, whether it belongs to `round`.
        let mut is_in_round = Vec::new();
        let mut previous_name = String::new();
        while let Some(token) = tokens.next() {
            let (name, next_token) =
                (normalize_name(token), tokens.clone().next().unwrap_or_default());
            match name.as_str() {
                "(" => is_in_round.push(previous_name == "round"),
                ")" => _ = is_in_round.pop(),
                // Rounding to an integer involves no digits.
                "," if is_in_round.last() == Some(&true)
                    && !tokens.clone().take(2).eq(["0", ")"]) =>
                {
                    return true;
                }
                "printf" | "format"
                    if next_token == "(" && tokens.clone().nth(1).is_some_and(may_format_real) =>
                {
                    return true;
                }
                "|" => has_text_conversion |= next_token == "|",
                "like" | "glob" => has_text_conversion = true,
                "as" => {
                    let type_name = next_token.to_ascii_lowercase();
                    has_text_conversion |=
                        ["char", "clob", "text", "blob"].iter().any(|it| type_name.contains(it));
                }
                _ if next_token == "(" => {
                    has_text_conversion |= is_any(&name, TEXT_FUNCTIONS) || name.starts_with("json")
                }
                _ if self.dependent_names.contains(&name) => return true,
                _ => has_real_column |= self.real_names.contains(&name),
            }
            previous_name = name;
        }
        has_real_column && has_text_conversion
    }
}

/// `format_token` is the first token of the first argument of `printf`.
fn may_format_real(format_token: &str) -> bool {
    let is_real_conversion = |text: &str| {
        text.trim_start_matches(|it: char| !it.is_ascii_alphabetic() || it == 'l')
            .starts_with(['f', 'e', 'E', 'g', 'G'])
    };
    !format_token.starts_with('\'')
        || format_token.replace("%%", "").split('%').skip(1).any(is_real_conversion)
}

fn normalize_name(token: &str) -> String {
    token.trim_matches(['"', '`', '[', ']']).to_ascii_lowercase()
}

/// Follows an opening parenthesis. Consumes its closing one, and returns the tokens between them.
fn take_group<'a>(tokens: &mut Tokens<'a>) -> Tokens<'a> {
    take_until(tokens, &[")"])
}

fn split_list<'a>(mut tokens: Tokens<'a>, separators: &[&str]) -> impl Iterator<Item = Tokens<'a>> {
    std::iter::from_fn(move || tokens.clone().next().map(|_| take_until(&mut tokens, separators)))
}

/// Consumes the first of `terminators` outside parentheses, and returns the tokens before it.
fn take_until<'a>(tokens: &mut Tokens<'a>, terminators: &[&str]) -> Tokens<'a> {
    let (text, mut depth) = (tokens.0, 0);
    while let Some(token) = tokens.next() {
        if depth == 0 && is_any(token, terminators) {
            return Tokens(&text[..text.len() - tokens.0.len() - token.len()]);
        }
        depth += i32::from(token == "(") - i32::from(token == ")");
    }
    Tokens(text)
}
