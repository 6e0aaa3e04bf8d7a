//! Runs an autocommit write on the head of this node's last commit, which saves the lookup.
//!
//! Invariant: only a successful commit shows that the guess was right. Any other outcome is discarded,
//! and the statement runs again after a lookup.

use pagefork_protocol::tenant::Position;
use pagefork_types::ErrorCode;

use super::{Action, Session};
use crate::{
    Arguments, SqlError, SqlResult,
    sql_text::{StatementKind, may_have_returning_clause},
};

impl Session {
    /// Returns `None` if the statement has had no effect and must run as usual.
    pub(super) async fn try_optimistic_write(
        &mut self,
        sql: &str,
        arguments: Arguments<'_>,
    ) -> Option<SqlResult<()>> {
        // Rows would reach the client before the commit.
        let may_return_rows =
            may_have_returning_clause(sql) || self.state.settings.0.contains_key("count_changes");
        let is_plain =
            self.position == Position::Head && self.connection.is_none() && self.is_autocommit();
        // SQLite would ignore the interrupt at the guess's deadline, and use the part of the schema
        // that it has parsed.
        let ignores_schema_errors = self.state.settings.0.contains_key("writable_schema");
        if may_return_rows || ignores_schema_errors || !is_plain || self.is_cancelled {
            return None;
        }
        self.guessed_head = Some(self.engine.0.client.get_speculative_head(&self.branch)?);
        self.is_head_confirmed = false;
        let (counters, commit_lsn, read_lsn) =
            (self.state.counters, self.commit_lsn, self.read_lsn);
        let result = self
            .schedule_action(sql, StatementKind::RowChange, Action::Execute(arguments, &mut ()))
            .await;
        self.guessed_head = None;
        let is_independent_of_guess = matches!(
            &result,
            Err(SqlError::Store(error)) if matches!(
                error.code,
                ErrorCode::OutcomeUnknown | ErrorCode::Unavailable | ErrorCode::QuotaExceeded | ErrorCode::StorageFull
            )
        );
        if self.is_head_confirmed || self.commit_lsn != commit_lsn || is_independent_of_guess {
            return Some(result);
        }
        (self.state.counters, self.read_lsn) = (counters, read_lsn);
        None
    }
}
