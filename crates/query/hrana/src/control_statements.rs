//! Decides what the failure of a statement means for its transaction and for the statements after it.

use pagefork_sqlite::{
    ControlStatement, SqlError, classify_control_statement, may_commit, split_first_statement,
};
use pagefork_types::ErrorCode;

use crate::output::get_primary_code;

/// Returns `None` if `sql` has further statements.
pub fn classify_single_statement(sql: &str) -> Option<ControlStatement> {
    let statement = classify_control_statement(sql)?;
    split_first_statement(split_first_statement(sql)?.1).is_none().then_some(statement)
}

/// Returns whether later statements would give other results without the first statement of `sql`.
pub fn is_prerequisite(sql: &str) -> bool {
    classify_control_statement(sql).is_some_and(|statement| statement != ControlStatement::Commit)
}

/// Returns whether `error` of a prerequisite is one that a local database file would not give.
pub fn is_system_error(error: &SqlError, is_autocommit: bool) -> bool {
    match error {
        SqlError::Store(_) => true,
        SqlError::Sql { code, .. } => match get_primary_code(code) {
            "SQLITE_NOMEM" | "SQLITE_IOERR" | "SQLITE_FULL" => true,
            "SQLITE_BUSY" => !is_autocommit,
            _ => false,
        },
    }
}

/// Returns whether the client knows that `error` can end its transaction: `request_sql` is a rollback
/// or a commit that has failed.
pub fn is_expected_end(request_sql: &str, error: &SqlError) -> bool {
    matches!(
        classify_single_statement(request_sql),
        Some(ControlStatement::Commit | ControlStatement::Rollback)
    ) || match error {
        SqlError::Store(error) => {
            error.code == ErrorCode::OutcomeUnknown && may_commit(request_sql)
        }
        SqlError::Sql { .. } => false,
    }
}

/// Such an error ends a transaction only if the SQL asks for that, as `INSERT OR ROLLBACK` does.
pub fn is_constraint_error(error: &SqlError) -> bool {
    matches!(error, SqlError::Sql { code, .. } if get_primary_code(code) == "SQLITE_CONSTRAINT")
}

#[cfg(test)]
mod tests {
    use super::{ControlStatement::*, *};

    #[test]
    fn report_no_abort_after_a_release_with_an_unknown_outcome() {
        let error = pagefork_types::error!(OutcomeUnknown, "the leader did not respond").into();
        assert!(is_expected_end("RELEASE a", &error));
        assert!(!is_expected_end("DELETE FROM t", &error));
    }

    #[test]
    fn recognize_single_control_statements() {
        for (sql, expected) in [
            (" rollback /* a */ ;\n", Some(Rollback)),
            ("END Transaction;", Some(Commit)),
            ("ROLLBACK TO a", Some(RollbackToSavepoint)),
            ("PRAGMA main.Foreign_Keys(0)", Some(Setting)),
            ("PRAGMA table_info(t)", None),
            ("", None),
            ("ROLLBACK; DELETE FROM t", None),
            ("SELECT 'COMMIT'", None),
        ] {
            assert_eq!(classify_single_statement(sql), expected, "{sql}");
        }
    }
}
