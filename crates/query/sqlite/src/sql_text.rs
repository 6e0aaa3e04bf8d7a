//! What must be known about SQL before SQLite sees it: where a statement ends, and what it does.
//!
//! The connection that parses a statement is chosen by the lookup, and the lookup takes the branch
//! lock, so whether a statement writes is decided from its keywords. A wrong decision costs a second
//! lookup or a needless lock, and never a wrong result.

use pagefork_sqlite_format::tokenizer::{Tokens, is_any};

use crate::pragma::{PragmaPolicy, get_pragma_policy};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum StatementKind {
    Query,
    /// INSERT, UPDATE, DELETE or REPLACE.
    RowChange,
    /// CREATE, DROP or ALTER.
    SchemaChange {
        is_temporary: bool,
    },
    /// Exactly one well-formed statement. `is_read_only` is libSQL's `BEGIN READONLY`.
    BeginDeferred {
        is_read_only: bool,
    },
    BeginImmediate,
    /// Exactly one well-formed COMMIT, END or ROLLBACK, without a savepoint.
    EndTransaction,
    RollbackToSavepoint,
    Other {
        is_write: bool,
    },
}

impl StatementKind {
    pub fn is_write(self) -> bool {
        matches!(
            self,
            Self::RowChange
                | Self::SchemaChange { is_temporary: false }
                | Self::BeginImmediate
                | Self::Other { is_write: true }
        )
    }

    /// A pragma acts while it is prepared, and EXPLAIN does not notice a schema change.
    pub fn is_cacheable(self) -> bool {
        !matches!(self, Self::SchemaChange { .. } | Self::RollbackToSavepoint | Self::Other { .. })
    }
}

/// Ignores token boundaries, because a missed clause would lose its rows, and [`Tokens`] differs from
/// SQLite after a parameter, as in `?1RETURNING`.
pub(crate) fn may_have_returning_clause(sql: &str) -> bool {
    const KEYWORD: &[u8] = b"RETURNING";
    sql.as_bytes().windows(KEYWORD.len()).any(|word| word.eq_ignore_ascii_case(KEYWORD))
}

pub(crate) fn contains_statement(sql: &str) -> bool {
    Tokens(sql).any(|token| token != ";")
}

/// Returns the first statement and the remaining text, by the rules of `sqlite3_complete`.
pub fn split_first_statement(sql: &str) -> Option<(&str, &str)> {
    let mut tokens = Tokens(sql);
    tokens.skip_semicolons();
    tokens.clone().next()?;
    let text = tokens.0.trim_ascii_start();
    while tokens.accept(&["EXPLAIN", "QUERY", "PLAN"]) {}
    let is_trigger = tokens.accept(&["CREATE"]) && {
        tokens.accept(&["TEMP", "TEMPORARY"]);
        tokens.accept(&["TRIGGER"])
    };
    while tokens.any(|token| token == ";") {
        if !is_trigger || tokens.accept(&["END"]) && tokens.accept(&[";"]) {
            return Some(text.split_at(text.len() - tokens.0.len()));
        }
    }
    Some((text, ""))
}

/// Returns the keyword that names the statement's action, and the tokens after it.
fn find_main_keyword(sql: &str) -> (&str, Tokens<'_>) {
    let mut tokens = Tokens(sql);
    let mut keyword = tokens.find(|token| *token != ";").unwrap_or_default();
    if is_any(keyword, &["WITH"]) {
        // The main statement begins after a closing parenthesis at depth 0.
        let (mut depth, mut follows_parenthesis) = (0_isize, false);
        let is_main_keyword = |token: &&str| {
            let is_found = follows_parenthesis && !is_any(token, &[",", "AS"]);
            depth += isize::from(*token == "(") - isize::from(*token == ")");
            follows_parenthesis = *token == ")" && depth == 0;
            is_found
        };
        keyword = tokens.find(is_main_keyword).unwrap_or_default();
    }
    (keyword, tokens)
}

/// Returns whether the statement writes for another purpose than to remove data.
pub(crate) fn may_add_data(sql: &str, kind: StatementKind) -> bool {
    kind.is_write() && {
        let (keyword, mut tokens) = find_main_keyword(sql);
        !(is_any(keyword, &["BEGIN", "DELETE", "DROP", "VACUUM"])
            || is_any(keyword, &["PRAGMA"])
                && is_any(tokens.accept_pragma_name(), &["incremental_vacuum"]))
    }
}

/// Returns whether the statement can create or rename an object.
pub(crate) fn may_create_name(sql: &str, kind: StatementKind) -> bool {
    matches!(kind, StatementKind::SchemaChange { .. })
        && !is_any(find_main_keyword(sql).0, &["DROP"])
}

/// Returns whether a statement of `sql` can commit an open transaction.
pub fn may_commit(mut sql: &str) -> bool {
    while let Some((statement, remainder)) = split_first_statement(sql) {
        if is_any(find_main_keyword(statement).0, &["COMMIT", "END", "RELEASE"]) {
            return true;
        }
        sql = remainder;
    }
    false
}

pub fn is_query(sql: &str) -> bool {
    classify_statement(sql) == StatementKind::Query
}

pub fn is_write(sql: &str) -> bool {
    classify_statement(sql).is_write()
}

pub(crate) fn is_pragma_assignment(sql: &str) -> bool {
    let (keyword, mut tokens) = find_main_keyword(sql);
    is_any(keyword, &["PRAGMA"])
        && !classify_statement(sql).is_write()
        && tokens.any(|token| token == "=")
}

/// Returns the name and the value in lower case, if `sql` is exactly one assignment of a boolean to a
/// [`PragmaPolicy::Flag`].
pub(crate) fn parse_flag_assignment(sql: &str) -> Option<(String, String)> {
    let mut tokens = Tokens(sql);
    tokens.accept(&["PRAGMA"]).then_some(())?;
    let name = tokens.accept_pragma_name().to_ascii_lowercase();
    let has_parenthesis = tokens.accept(&["("]);
    (has_parenthesis || tokens.accept(&["="])).then_some(())?;
    let value = tokens.accept_name().or_else(|| tokens.next())?;
    let is_match = get_pragma_policy(&name) == PragmaPolicy::Flag
        && is_any(value, &["0", "1", "off", "on", "false", "true", "no", "yes"])
        && tokens.accept(&[")"]) == has_parenthesis
        && !contains_statement(tokens.0);
    is_match.then(|| (name, value.to_ascii_lowercase()))
}

/// A statement whose purpose is to change what the statements around it do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ControlStatement {
    Begin,
    Savepoint,
    Commit,
    Rollback,
    RollbackToSavepoint,
    /// A pragma that sets a value of the session.
    Setting,
}

/// Classifies the first statement of `sql`.
pub fn classify_control_statement(sql: &str) -> Option<ControlStatement> {
    let mut tokens = Tokens(sql);
    let keyword = tokens.find(|token| *token != ";")?;
    if is_any(keyword, &["BEGIN"]) {
        Some(ControlStatement::Begin)
    } else if is_any(keyword, &["SAVEPOINT"]) {
        Some(ControlStatement::Savepoint)
    } else if is_any(keyword, &["COMMIT", "END", "ROLLBACK"]) {
        match classify_statement(split_first_statement(sql)?.0) {
            StatementKind::RollbackToSavepoint => Some(ControlStatement::RollbackToSavepoint),
            StatementKind::EndTransaction if is_any(keyword, &["ROLLBACK"]) => {
                Some(ControlStatement::Rollback)
            }
            StatementKind::EndTransaction => Some(ControlStatement::Commit),
            _ => None,
        }
    } else if is_any(keyword, &["PRAGMA"]) {
        let name = tokens.accept_pragma_name().to_ascii_lowercase();
        let is_setting = name == "defer_foreign_keys"
            || matches!(get_pragma_policy(&name), PragmaPolicy::Flag | PragmaPolicy::Setting);
        (is_setting && tokens.accept(&["=", "("])).then_some(ControlStatement::Setting)
    } else {
        None
    }
}

pub(crate) fn classify_statement(sql: &str) -> StatementKind {
    const QUERY_KEYWORDS: &[&str] = &["SELECT", "VALUES"];
    const ROW_CHANGE_KEYWORDS: &[&str] = &["INSERT", "UPDATE", "DELETE", "REPLACE"];
    let (keyword, mut tokens) = find_main_keyword(sql);
    if is_any(keyword, QUERY_KEYWORDS) {
        StatementKind::Query
    } else if is_any(keyword, ROW_CHANGE_KEYWORDS) {
        StatementKind::RowChange
    } else if is_any(keyword, &["BEGIN"]) && tokens.accept(&["IMMEDIATE", "EXCLUSIVE"]) {
        StatementKind::BeginImmediate
    } else if is_any(keyword, &["BEGIN"]) {
        tokens.accept(&["DEFERRED"]);
        let has_keyword_first = tokens.accept(&["READONLY"]);
        tokens.accept(&["TRANSACTION"]);
        let is_read_only = has_keyword_first || tokens.accept(&["READONLY"]);
        require_end(tokens, StatementKind::BeginDeferred { is_read_only })
    } else if is_any(keyword, &["COMMIT", "END", "ROLLBACK"]) {
        // SQLite ignores a name after `TRANSACTION`.
        if tokens.accept(&["TRANSACTION"]) && !tokens.clone().accept(&["TO", ";"]) {
            tokens.accept_name();
        }
        if is_any(keyword, &["ROLLBACK"]) && tokens.accept(&["TO"]) {
            return StatementKind::RollbackToSavepoint;
        }
        require_end(tokens, StatementKind::EndTransaction)
    } else if is_any(keyword, &["CREATE", "DROP", "ALTER"]) {
        StatementKind::SchemaChange { is_temporary: tokens.accept(&["TEMP", "TEMPORARY"]) }
    } else if is_any(keyword, &["PRAGMA"]) {
        let name = tokens.accept_pragma_name();
        let is_write = is_any(name, &["incremental_vacuum"])
            || is_any(name, &["user_version", "application_id"]) && tokens.accept(&["=", "("]);
        StatementKind::Other { is_write }
    } else {
        StatementKind::Other { is_write: is_any(keyword, &["VACUUM", "ANALYZE", "REINDEX"]) }
    }
}

fn require_end(tokens: Tokens<'_>, kind: StatementKind) -> StatementKind {
    if contains_statement(tokens.0) { StatementKind::Other { is_write: false } } else { kind }
}

#[cfg(test)]
mod tests {
    use super::{StatementKind::*, *};

    #[test]
    fn classify_statements_by_keyword() {
        for (sql, expected) in [
            ("/* insert */ -- update\n select 1", Query),
            (";\u{feff}Insert into t values (1)", RowChange),
            ("WITH replace(a) AS (SELECT ')'), b AS (VALUES (1)) SELECT replace(1, 2, 3)", Query),
            ("WITH a AS MATERIALIZED (SELECT (1)) DELETE FROM t", RowChange),
            ("CREATE TEMP TABLE t(a)", SchemaChange { is_temporary: true }),
            ("begin deferred transaction ; ", BeginDeferred { is_read_only: false }),
            ("BEGIN TRANSACTION READONLY", BeginDeferred { is_read_only: true }),
            ("BEGIN READONLY", BeginDeferred { is_read_only: true }),
            ("BEGIN READONLY TRANSACTION;", BeginDeferred { is_read_only: true }),
            ("BEGIN; SELECT 1", Other { is_write: false }),
            ("BEGIN EXCLUSIVE", BeginImmediate),
            ("END TRANSACTION", EndTransaction),
            ("ROLLBACK TRANSACTION a /* b */", EndTransaction),
            ("ROLLBACK TO a", RollbackToSavepoint),
            ("ROLLBACK TRANSACTION TO a", RollbackToSavepoint),
            ("PRAGMA main.[user_version] = 3", Other { is_write: true }),
            ("PRAGMA temp.user_version = 3", Other { is_write: false }),
            ("PRAGMA user_version", Other { is_write: false }),
            ("PRAGMA user_version = 3", Other { is_write: true }),
            ("'unterminated é", Other { is_write: false }),
        ] {
            assert_eq!(classify_statement(sql), expected, "{sql}");
        }
    }

    #[test]
    fn parse_only_complete_flag_assignments() {
        for sql in ["pragma Foreign_Keys=OFF", "PRAGMA main.[foreign_keys] ('off'); -- a"] {
            assert_eq!(parse_flag_assignment(sql), Some(("foreign_keys".into(), "off".into())));
        }
        for suffix in ["", "=", "(0", "= 0)", "= 0.5", "= -1", "= 'on''a'", "= 0; SELECT 1"] {
            assert_eq!(parse_flag_assignment(&format!("PRAGMA foreign_keys {suffix}")), None);
        }
        assert_eq!(parse_flag_assignment("PRAGMA user_version = 1"), None);
    }

    #[test]
    fn split_statements_outside_quotes_comments_and_triggers() {
        let expected = [
            "SELECT ';''', \";\", [;], `;` /* ; */ -- ;\n;",
            "CREATE TRIGGER a AFTER INSERT ON t BEGIN SELECT CASE 1 WHEN 1 THEN 2 END; END;",
            "SELECT 'é' -- last",
        ];
        let script = expected.join(" ; ");
        let (mut remainder, mut statements) = (script.as_str(), Vec::new());
        while let Some((statement, tail)) = split_first_statement(remainder) {
            statements.push(statement);
            remainder = tail;
        }
        assert_eq!(statements, expected);
    }
}
