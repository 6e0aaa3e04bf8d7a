//! Splits the text of a statement that SQLite has compiled into tokens.

use rusqlite::ffi::sqlite3_stmt;

use crate::host::{copy_text, get_host};

/// `statement` must be a prepared statement.
pub unsafe fn read_sql(statement: *mut sqlite3_stmt) -> String {
    // SAFETY: by this function's contract. The result is null or a C string.
    unsafe { copy_text((get_host().get_statement_sql)(statement)) }.unwrap_or_default()
}

pub fn starts_with_keyword(sql: &str, keyword: &str) -> bool {
    list_tokens(sql).next().is_some_and(|token| token.eq_ignore_ascii_case(keyword))
}

/// Returns the name in lower case, without its schema and its quotes, if `sql` is a pragma.
pub fn parse_pragma_name(sql: &str) -> Option<String> {
    let name = list_tokens(sql).take_while(|token| !matches!(*token, "=" | "(")).last()?;
    starts_with_keyword(sql, "pragma")
        .then(|| name.trim_matches(['\'', '"', '`', '[', ']']).to_ascii_lowercase())
}

/// Returns each word, quoted text and other character, without comments and semicolons.
pub fn list_tokens(mut sql: &str) -> impl Iterator<Item = &str> {
    std::iter::from_fn(move || {
        sql = skip_separators(sql);
        let find_end = |start: usize, quote| {
            sql[start..].find(quote).map_or(sql.len(), |index| start + index + 1)
        };
        let is_delimiter = |it: char| it.is_ascii() && !it.is_alphanumeric() && !"_$".contains(it);
        let length = match sql.chars().next()? {
            '[' => find_end(1, ']'),
            quote @ ('\'' | '"' | '`') => {
                let mut length = 0;
                // A doubled quote continues the token.
                while sql[length..].starts_with(quote) {
                    length = find_end(length + 1, quote);
                }
                length
            }
            _ => sql.find(is_delimiter).unwrap_or(sql.len()).max(1),
        };
        let token;
        (token, sql) = sql.split_at(length);
        Some(token)
    })
}

fn skip_separators(mut sql: &str) -> &str {
    loop {
        sql = sql.trim_start_matches(|it: char| {
            it.is_ascii_whitespace() || ";\u{b}\u{feff}".contains(it)
        });
        let terminator = match sql.get(..2) {
            Some("--") => "\n",
            Some("/*") => "*/",
            _ => return sql,
        };
        sql = sql[2..].split_once(terminator).unwrap_or_default().1;
    }
}
