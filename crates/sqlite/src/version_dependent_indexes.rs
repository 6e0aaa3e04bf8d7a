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
/// Bounds the memory for an expression. A deeper one counts as version-dependent.
const MAX_GROUP_DEPTH: usize = 1000;
/// The functions that convert all their arguments to text, beside `json_*` and `jsonb_*`.
const TEXT_FUNCTIONS: &[&str] = &[
    "concat",
    "concat_ws",
    "hex",
    "instr",
    "length",
    "lower",
    "ltrim",
    "octet_length",
    "quote",
    "replace",
    "rtrim",
    "trim",
    "upper",
];
/// The functions whose result has the type of an argument, and `CASE`.
const TYPE_PRESERVING_FUNCTIONS: &[&str] = &[
    "abs", "case", "coalesce", "if", "ifnull", "iif", "likely", "max", "min", "mod", "nullif",
    "unlikely",
];
/// The functions that return a real number with a fraction, whatever the types of their arguments.
const REAL_FUNCTIONS: &[&str] = &[
    "acos",
    "acosh",
    "asin",
    "asinh",
    "atan",
    "atan2",
    "atanh",
    "cos",
    "cosh",
    "degrees",
    "exp",
    "julianday",
    "ln",
    "log",
    "log10",
    "log2",
    "pi",
    "pow",
    "power",
    "radians",
    "sin",
    "sinh",
    "sqrt",
    "tan",
    "tanh",
];
/// The functions that can return a real number without a fraction. Its text has no rounded digits, but a quotient's has.
const INTEGRAL_REAL_FUNCTIONS: &[&str] = &["ceil", "ceiling", "floor", "mod", "round", "trunc"];
/// The keywords of the operators that are not arithmetic, and the one that begins an index's condition.
const OPERATOR_KEYWORDS: &[&str] = &[
    "and", "between", "case", "else", "glob", "in", "is", "isnull", "like", "not", "notnull", "or",
    "then", "when", "where",
];
/// The tokens that end the type name of a generated column.
const TYPE_TERMINATORS: &[&str] = &["(", ",", "as", "collate", "constraint", "references"];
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
        let mut text_names = HashSet::new();
        tokens.find(|token| *token == "(");
        let mut tokens = take_group(&mut tokens);
        while let Some(first_token) = tokens.next() {
            let (name, is_column) =
                (normalize_name(first_token), !is_any(first_token, CONSTRAINT_KEYWORDS));
            if is_column && tokens.clone().next().is_some_and(|token| is_any(token, REAL_TYPES)) {
                columns.real_names.insert(name.clone());
            }
            let mut type_tokens =
                tokens.clone().take_while(|token| !is_any(token, TYPE_TERMINATORS));
            if is_column && type_tokens.any(is_text_type) {
                text_names.insert(name.clone());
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
        let mut pending_names = Vec::from_iter(expressions.keys().filter(|name| {
            columns.is_dependent_expression(expressions[*name].clone(), text_names.contains(*name))
        }));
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
        self.is_dependent_expression(take_group(&mut tokens), false)
            || self.is_dependent_expression(tokens, false)
    }

    /// Returns whether `tokens` round to digits, or make a real number the operand of a conversion to text.
    /// `has_text_affinity` converts their result.
    fn is_dependent_expression(&self, mut tokens: Tokens<'_>, has_text_affinity: bool) -> bool {
        let (mut group, mut outer_groups) = (Group::default(), Vec::new());
        let (mut previous_name, mut follows_text_operator) = (String::new(), false);
        while let Some(token) = tokens.next() {
            let (name, next_token) =
                (normalize_name(token), tokens.clone().next().unwrap_or_default());
            let mut is_real_operand = false;
            let is_in_case = group.function_name == "case";
            match token {
                _ if outer_groups.len() == MAX_GROUP_DEPTH => return true,
                _ if is_any(token, &["case"]) => {
                    let function_name = name.clone();
                    let inner_group = Group {
                        function_name,
                        follows_text_operator,
                        has_other_operator: true,
                        ..Group::default()
                    };
                    outer_groups.push(std::mem::replace(&mut group, inner_group));
                }
                _ if is_in_case && is_any(token, &["when", "then", "else"]) => {
                    group.finish_argument();
                    // A condition is not a result.
                    group.has_other_operator = name == "when";
                }
                "(" => {
                    let inner_group = Group::new(&previous_name, next_token, follows_text_operator);
                    if is_any(&previous_name, &["printf", "format"]) && may_format_real(next_token)
                    {
                        return true;
                    }
                    outer_groups.push(std::mem::replace(&mut group, inner_group));
                }
                // Rounding to an integer involves no digits.
                "," if group.function_name == "round" && !tokens.clone().take(2).eq(["0", ")"]) => {
                    return true;
                }
                "," | ")" if group.is_real_argument() && group.is_text_argument() => return true,
                "," => {
                    // A condition is not a result. A last argument of even index is the default result.
                    group.has_other_operator |= is_any(&group.function_name, &["if", "iif"])
                        && group.argument_index.is_multiple_of(2);
                    group.finish_argument();
                }
                _ if token == ")" || (is_in_case && is_any(token, &["end"])) => {
                    group.finish_argument();
                    is_real_operand = group.has_real_result;
                    follows_text_operator = group.follows_text_operator;
                    let is_integral_real = group.has_integral_real_result;
                    group = outer_groups.pop().unwrap_or_default();
                    group.has_integral_real_operand |= is_integral_real;
                }
                "/" => group.has_division = true,
                // The JSON operators `->` and `->>` are not comparisons.
                "-" if next_token == ">" => while tokens.accept(&[">"]) {},
                // A unary sign is part of the operand, so `follows_text_operator` keeps its value.
                "+" | "-" if follows_text_operator => continue,
                "=" | "<" | ">" | "&" | "|" | "~" => group.has_other_operator = true,
                _ if is_any(token, OPERATOR_KEYWORDS) => group.has_other_operator = true,
                _ if is_any(token, &["as"]) => {
                    if group.is_real_argument()
                        && (is_text_type(next_token) || is_any(next_token, &["blob"]))
                    {
                        return true;
                    }
                    group.has_real_result = is_any(next_token, REAL_TYPES);
                }
                // The operand is the whole call, so `follows_text_operator` keeps its value.
                _ if next_token == "(" && is_function_name(&name) => {
                    previous_name = name;
                    continue;
                }
                // `Tokens` splits a numeric literal at its decimal point.
                _ if token.starts_with(|it: char| it.is_ascii_digit()) => {
                    let has_exponent = name.contains('e') && !name.starts_with("0x");
                    is_real_operand = has_exponent || previous_name == "." || next_token == ".";
                }
                _ if self.dependent_names.contains(&name) => return true,
                _ => is_real_operand = self.real_names.contains(&name),
            }
            if is_real_operand
                && (follows_text_operator || starts_with_text_operator(tokens.clone()))
            {
                return true;
            }
            group.has_real_operand |= is_real_operand;
            follows_text_operator =
                is_any(token, &["like", "glob"]) || (token == "|" && previous_name == "|");
            previous_name = name;
        }
        has_text_affinity && group.is_real_argument()
    }
}

/// The scan's state within one pair of parentheses or one `CASE`, or outside all of them.
#[derive(Default)]
struct Group {
    /// Empty unless the group is a function call, a `CAST` or a `CASE`.
    function_name: String,
    /// Of the format of `printf`.
    conversion_types: Vec<char>,
    follows_text_operator: bool,
    has_real_result: bool,
    has_integral_real_result: bool,
    argument_index: usize,
    /// Whether the current argument has an operand that is a real number.
    has_real_operand: bool,
    /// Like `has_real_operand`, for a result of [`INTEGRAL_REAL_FUNCTIONS`].
    has_integral_real_operand: bool,
    has_division: bool,
    /// Whether the current argument has an operator other than `+`, `-`, `*`, `/`, `%`, `->` and `->>`.
    has_other_operator: bool,
}

impl Group {
    /// `previous_name` and `first_token` surround the opening parenthesis.
    fn new(previous_name: &str, first_token: &str, follows_text_operator: bool) -> Self {
        let mut group = Self { follows_text_operator, ..Self::default() };
        if is_function_name(previous_name) {
            group.function_name = previous_name.to_owned();
            group.has_real_result = is_any(previous_name, REAL_FUNCTIONS);
            group.has_integral_real_result = is_any(previous_name, INTEGRAL_REAL_FUNCTIONS);
            group.conversion_types = list_conversion_types(first_token);
        }
        group
    }

    fn is_real_argument(&self) -> bool {
        (self.has_real_operand || (self.has_integral_real_operand && self.has_division))
            && !self.has_other_operator
    }

    /// Returns whether the function converts the current argument to text.
    fn is_text_argument(&self) -> bool {
        match self.function_name.as_str() {
            "substr" | "substring" => self.argument_index == 0,
            "printf" | "format" => (self.argument_index.checked_sub(1))
                .and_then(|index| self.conversion_types.get(index))
                .is_some_and(|conversion_type| "szqQw".contains(*conversion_type)),
            name => is_any(name, TEXT_FUNCTIONS) || name.starts_with("json"),
        }
    }

    fn finish_argument(&mut self) {
        if self.function_name.is_empty()
            || (self.function_name == "likelihood" && self.argument_index == 0)
            || is_any(&self.function_name, TYPE_PRESERVING_FUNCTIONS)
        {
            self.has_real_result |= self.is_real_argument();
            self.has_integral_real_result |=
                self.has_integral_real_operand && !self.has_other_operator;
        }
        self.argument_index += 1;
        (self.has_real_operand, self.has_other_operator) = (false, false);
        (self.has_integral_real_operand, self.has_division) = (false, false);
    }
}

/// `name` precedes an opening parenthesis.
fn is_function_name(name: &str) -> bool {
    name.contains(char::is_alphabetic) && !is_any(name, OPERATOR_KEYWORDS)
}

fn is_text_type(type_name: &str) -> bool {
    let type_name = type_name.to_ascii_lowercase();
    ["char", "clob", "text"].iter().any(|it| type_name.contains(it))
}

fn starts_with_text_operator(mut tokens: Tokens<'_>) -> bool {
    while tokens.accept(&["collate"]) {
        tokens.next();
    }
    tokens.accept(&["not"]);
    tokens.accept(&["like", "glob"]) || tokens.take(2).eq(["|", "|"])
}

/// `format_token` is the first token of the first argument of `printf`.
fn may_format_real(format_token: &str) -> bool {
    !format_token.starts_with('\'')
        || list_conversion_types(format_token).iter().any(|it| "feEgG".contains(*it))
}

/// Returns the type of each conversion in `format_token`, such as `d` for `%05lld`.
/// A width or precision of `*` consumes an argument, so it has its own element.
fn list_conversion_types(format_token: &str) -> Vec<char> {
    let is_type = |it: char| it.is_ascii_alphabetic() && it != 'l';
    (format_token.replace("%%", "").split('%').skip(1))
        .filter_map(|text| text.split_inclusive(is_type).next())
        .flat_map(str::chars)
        .filter(|it| *it == '*' || is_type(*it))
        .collect()
}

fn normalize_name(token: &str) -> String {
    token.trim_matches(['"', '`', '[', ']']).to_ascii_lowercase()
}

/// Follows an opening parenthesis. Consumes its closing one, and returns the tokens between them.
fn take_group<'a>(tokens: &mut Tokens<'a>) -> Tokens<'a> {
    take_until(tokens, &[")"])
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
