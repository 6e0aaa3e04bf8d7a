//! Finds the full-text indexes that have the tokens of an earlier SQLite's text of a real number.
//!
//! A deletion removes the tokens of the current version's text, so `MATCH` would still find the row.

use pagefork_sqlite_format::tokenizer::{Tokens, is_any};

/// Selects the name of each FTS5 table, by its shadow table.
pub const FTS5_TABLE_QUERY: &str = "SELECT name FROM sqlite_schema
    WHERE type = 'table' AND rootpage = 0 AND name || '_idx' IN (SELECT name FROM sqlite_schema)";
/// Like [`FTS5_TABLE_QUERY`], for FTS3 and FTS4.
pub(crate) const FTS4_TABLE_QUERY: &str = "SELECT name FROM sqlite_schema
    WHERE type = 'table' AND rootpage = 0 AND name || '_segdir' IN (SELECT name FROM sqlite_schema)";
/// FTS3 and FTS4 read a term's whole document list to match one row.
const MAX_FTS4_LOOKUP_COUNT: i32 = 1000;
/// A shorter text can be that of a rounded number, or occur in another value.
const MIN_UNAMBIGUOUS_TEXT_LENGTH: usize = 15;
/// Such a text has this many digits before or after its point.
const KEY_DIGIT_COUNT: usize = 7;
const MAX_REAL_TEXT_LENGTH: usize = "-1.2345678901234567e-100".len();
/// FTS5 takes a name for the first of these options that begins with it.
const FTS5_OPTIONS: [&str; 10] = [
    "prefix",
    "tokenize",
    "content",
    "contentless_delete",
    "contentless_unindexed",
    "content_rowid",
    "columnsize",
    "locale",
    "detail",
    "tokendata",
];

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum FullTextModule {
    /// Also FTS3.
    Fts4,
    Fts5,
}

/// Returns queries that select a row if it matches the 15 digits of a real number in `column`, and not
/// its current text. Use the first that succeeds: FTS5's `detail` option disables some `MATCH` syntax.
/// Returns none if `table_sql`, which creates `table`, excludes `column` from the index.
pub fn format_stale_row_queries(
    module: FullTextModule,
    table: &str,
    table_sql: &str,
    column: &str,
) -> Vec<String> {
    if is_unindexed_column(module, table_sql, column) {
        return Vec::new();
    }
    let column = quote_identifier(column);
    let source =
        format!("SELECT _rowid_ AS id, {column} AS value FROM main.{}", quote_identifier(table));
    module.format_queries(table, Some(&column), &source)
}

impl FullTextModule {
    /// Returns statements to run in order, if `table` does not return the numbers that a deletion passes to it: it
    /// is contentless, or its content is a view. The last returns a `source` of [`Self::format_queries`] for each
    /// ordinary table.
    ///
    /// Such an index is compared with the numbers of the row that has its rowid. A lookup is slow, so a source has
    /// only the numbers whose digits begin one of the index's terms.
    pub fn format_source_statements(self, table: &str, table_sql: &str) -> Option<Vec<String>> {
        let quote_text = |text: &str| format!("'{}'", text.replace('\'', "''"));
        let content = parse_option(table_sql, "content")?;
        let deletes_by_value = self == Self::Fts5
            && parse_option(table_sql, "contentless_delete").as_deref() != Some("1");
        let condition = match &*content {
            "" if deletes_by_value => "true".to_owned(),
            "" => return None,
            name => format!(
                "{} COLLATE NOCASE IN (SELECT name FROM sqlite_schema WHERE type = 'view')",
                quote_text(name)
            ),
        };
        let vocabulary = match self {
            Self::Fts4 => format!("fts4aux(main, {})", quote_identifier(table)),
            Self::Fts5 => format!("fts5vocab(main, {}, row)", quote_identifier(table)),
        };
        let format_keys = |text: &str| {
            [format!("ltrim({text}, '-')"), format!("substr({text}, instr({text}, '.') + 1)")]
                .map(|digits| format!("substr({digits}, 1, {KEY_DIGIT_COUNT})"))
        };
        let ([term_key, term_fraction_key], [key, fraction_key]) =
            (format_keys("term"), format_keys("text"));
        let digits = "[0-9]".repeat(KEY_DIGIT_COUNT);
        let filter = quote_text(&format!(
            ") WHERE typeof(value) = 'real') WHERE length(text) >= {MIN_UNAMBIGUOUS_TEXT_LENGTH}
                AND ({key} IN temp.pagefork_keys OR {fraction_key} IN temp.pagefork_keys)"
        ));
        Some(vec![
            "DROP TABLE IF EXISTS temp.pagefork_terms".to_owned(),
            "DROP TABLE IF EXISTS temp.pagefork_keys".to_owned(),
            format!("CREATE VIRTUAL TABLE temp.pagefork_terms USING {vocabulary}"),
            "CREATE TABLE temp.pagefork_keys (digits TEXT PRIMARY KEY) WITHOUT ROWID".to_owned(),
            format!(
                "INSERT OR IGNORE INTO temp.pagefork_keys
                SELECT iif(column1, {term_key}, {term_fraction_key})
                FROM temp.pagefork_terms CROSS JOIN (VALUES (true), (false)) WHERE term GLOB '*{digits}*'"
            ),
            format!(
                r#"SELECT format('SELECT * FROM (SELECT *, printf(''%%!.15g'', value) AS text FROM (
                        SELECT source._rowid_ AS id, CASE field.column1 %s END AS value
                        FROM main."%w" AS source CROSS JOIN (VALUES %s) AS field',
                    group_concat(format('WHEN %d THEN source."%w"', cid, field.name), ' '), entry.name,
                    group_concat(format('(%d)', cid))) || {filter}
                FROM main.sqlite_schema AS entry, pragma_table_info(entry.name, 'main') AS field
                WHERE entry.type = 'table' AND rootpage > 0 AND {condition}
                    AND EXISTS (SELECT 1 FROM temp.pagefork_keys)
                    AND entry.name NOT IN (SELECT name FROM pragma_table_list WHERE wr OR type = 'shadow')
                GROUP BY entry.name"#
            ),
        ])
    }

    /// Like [`format_stale_row_queries`]. `source` returns the `id` and a `value` of each document.
    /// `column` is quoted.
    pub fn format_queries(self, table: &str, column: Option<&str>, source: &str) -> Vec<String> {
        let table = quote_identifier(table);
        let format_query = |format_pattern: &dyn Fn(&str) -> String, row_limit: i32| {
            let [old_match, new_match] = ["candidate.old_text", "candidate.new_text"].map(|text| {
                format!(
                    "EXISTS (SELECT 1 FROM main.{table} AS entry
                    WHERE entry.{table} MATCH {} AND entry._rowid_ = candidate.id)",
                    format_pattern(text)
                )
            });
            format!(
            "SELECT old_text FROM (
                SELECT * FROM (SELECT id, printf('%!.15g', value) AS old_text, value || '' AS new_text
                    FROM ({source}) WHERE typeof(value) = 'real')
                WHERE old_text != new_text LIMIT {row_limit}
            ) AS candidate WHERE {old_match} AND NOT {new_match} LIMIT 1"
        )
        };
        let format_phrase = |text: &str| format!(r#"'"' || {text} || '"'"#);
        let column_filter = column.map(|name| name.replace('\'', "''") + ":").unwrap_or_default();
        let format_column_phrase =
            |text: &str| format!("'{column_filter}' || {}", format_phrase(text));
        let format_terms = |text: &str| {
            format_phrase(&format!(
                r#"replace(replace(replace(ltrim({text}, '-'), '.', '" "'), '-', '" "'), '+', '" "')"#
            ))
        };
        // Without `detail=full`, the tokenizer `trigram` accepts only phrases of one token.
        let format_trigrams = |text: &str| {
            let format_trigram = |start| {
                format_phrase(&format!("substr({text}, min({start}, length({text}) - 2), 3)"))
            };
            Vec::from_iter((1..=MAX_REAL_TEXT_LENGTH - 2).map(format_trigram)).join(" || ' ' || ")
        };
        match self {
            Self::Fts4 => vec![format_query(&format_phrase, MAX_FTS4_LOOKUP_COUNT)],
            Self::Fts5 => vec![
                format_query(&format_column_phrase, -1),
                format_query(&format_phrase, -1),
                format_query(&format_terms, -1),
                format_query(&format_trigrams, -1),
            ],
        }
    }
}

fn is_unindexed_column(module: FullTextModule, table_sql: &str, column: &str) -> bool {
    let tokens = Vec::from_iter(Tokens(table_sql));
    tokens.split(|token| is_any(token, &["(", ",", ")"])).any(|argument| {
        let (option, expected_option, name) = match (module, argument) {
            (FullTextModule::Fts4, [option, "=", name @ ..]) => (option, "notindexed", name),
            (FullTextModule::Fts5, [name @ .., option]) => (option, "unindexed", name),
            _ => return false,
        };
        unquote_name(option.to_string()).eq_ignore_ascii_case(expected_option)
            && unquote_name(name.concat()).eq_ignore_ascii_case(column)
    })
}

/// `sql` creates a virtual table. The result is in lower case.
pub fn parse_module_name(sql: &str) -> Option<String> {
    let token = Tokens(sql).skip_while(|token| !is_any(token, &["using"])).nth(1)?;
    Some(unquote_name(token.to_ascii_lowercase()))
}

/// Returns the last value of `option` in `sql`, which creates a full-text table.
pub fn parse_option(sql: &str, option: &str) -> Option<String> {
    let is_fts5 = parse_module_name(sql).as_deref() == Some("fts5");
    let (mut tokens, mut value) = (Tokens(sql), None);
    while let Some(name) = tokens.next().map(str::to_ascii_lowercase) {
        let full_name = FTS5_OPTIONS.into_iter().find(|it| is_fts5 && it.starts_with(&name));
        if full_name.unwrap_or(&name) == option && tokens.accept(&["="]) {
            // `Tokens` splits a quoted name at each doubled quote.
            value = Some(tokens.by_ref().take_while(|token| !is_any(token, &[",", ")"])).collect());
        }
    }
    value.map(unquote_name)
}

pub(crate) fn unquote_name(value: String) -> String {
    match value.as_bytes() {
        [b'\'', .., b'\''] | [b'"', .., b'"'] | [b'`', .., b'`'] | [b'[', .., b']'] => {
            let (name, quote) = value[1..].split_at(value.len() - 2);
            name.replace(&quote.repeat(2), quote)
        }
        _ => value,
    }
}

pub fn quote_identifier(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}
