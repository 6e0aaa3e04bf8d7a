//! Decides what a stream does before and after each statement. It performs no I/O.
//!
//! Each `handle_*` method takes an event together with the session's [`TransactionState`], and returns the action that
//! [`super::Stream`] must perform.
//!
//! Invariants:
//! - After the system ends a transaction, the stream is *aborted*. It still appears to be in the
//!   transaction, and refuses every statement until the client sends ROLLBACK or COMMIT.
//! - No statement runs as if a *prerequisite*, such as a savepoint, its rollback or a pragma, had succeeded
//!   when the system failed it. That aborts a transaction. Outside one, it fails the statements that the
//!   client has already sent, except for [`MIGRATION_EPILOGUE`].

use pagefork_sqlite::{
    Abort, ControlStatement, SqlError, SqlResult, TransactionEvent, TransactionState, may_commit,
};
use pagefork_types::{Error, ErrorCode, Result, error};

use crate::{
    client_kind::{CloseIntent, MIGRATION_EPILOGUE},
    control_statements::{
        classify_single_statement, is_constraint_error, is_expected_end, is_prerequisite,
        is_system_error,
    },
};

const MISSING_HEADER_REASON: &str = "the client closed its stream in the transaction, as the Rust and \
    Python libsql clients do if a proxy removes their header x-libsql-client-version";

#[derive(Default)]
pub struct StreamMachine {
    /// Whether the client cannot tell that a constraint has ended its transaction.
    lacks_get_autocommit: bool,
    /// Whether the request may repeat one which committed the transaction before it was lost.
    may_repeat_commit: bool,
    /// Whether a statement has failed because a `close` would discard its effect. That `close` must follow.
    has_refused_state: bool,
    progress: RequestProgress,
}

/// What the statements of the current request have established. A repeated batch restores it.
#[derive(Clone, Default)]
pub struct RequestProgress {
    admission: Admission,
    /// The error of a pragma or savepoint that failed outside a transaction.
    prerequisite_error: Option<Box<SqlError>>,
    /// The first statement failure in the current HTTP request.
    first_error: Option<Box<SqlError>>,
}

/// Lets an HTTP request whose first statement cannot reach the branch fail as a whole, with the
/// status code of the cause.
#[derive(Clone, Default)]
enum Admission {
    #[default]
    Admitted,
    Pending,
    Refused(Box<Error>),
}

/// Whether the session may run statements.
#[derive(Debug, PartialEq)]
pub enum StopState {
    Running,
    /// The request was stopped. Its statements fail with this error.
    Interrupted(SqlError),
    /// Like `Interrupted`, for all later requests too. The client can still roll back.
    Terminated(SqlError),
}

/// The checks that precede a statement, in this order.
#[derive(Debug, PartialEq)]
pub struct StatementChecks {
    pub restores_lock: bool,
    pub checks_token: bool,
}

/// The answer to a statement in an aborted transaction.
#[derive(Debug)]
pub struct AbortedStatement {
    pub event: Option<TransactionEvent>,
    /// `Ok` acknowledges a rollback.
    pub result: SqlResult<()>,
}

/// Tells the stream to abort its transaction for this reason.
#[derive(Debug, PartialEq)]
#[must_use]
pub struct AbortTransaction(pub String);

#[derive(Debug, PartialEq)]
pub enum CloseAction {
    Close,
    /// Acknowledge the `close`, and keep the stream. See [`crate::session_url`].
    Continue {
        releases_lock: bool,
    },
    Fail(SqlError),
    AbortAndFail(AbortTransaction, SqlError),
}

impl StreamMachine {
    pub fn set_lacks_get_autocommit(&mut self, lacks_get_autocommit: bool) {
        self.lacks_get_autocommit = lacks_get_autocommit;
    }

    /// Makes the next statement decide the result of [`Self::check_admission`]. If it is refused,
    /// no later statement runs.
    pub fn require_admission(&mut self) {
        self.progress.admission = Admission::Pending;
    }

    pub fn skip_admission(&mut self) {
        self.progress.admission = Admission::Admitted;
    }

    pub fn check_admission(&self) -> Result<()> {
        match &self.progress.admission {
            Admission::Refused(error) => Err((**error).clone()),
            _ => Ok(()),
        }
    }

    pub fn has_prerequisite_error(&self) -> bool {
        self.progress.prerequisite_error.is_some()
    }

    /// The client sends its later statements knowing that the prerequisite has failed.
    pub fn handle_error_delivery(&mut self) {
        self.progress.prerequisite_error = None;
    }

    /// Precedes an HTTP request that contains a commit, or can follow one whose response was lost.
    pub fn handle_possible_commit(&mut self, transaction: &TransactionState) {
        self.may_repeat_commit =
            transaction.get_abort().is_some_and(|abort| abort.is_outcome_unknown);
    }

    pub fn handle_request_end(&mut self) {
        (self.may_repeat_commit, self.progress) = Default::default();
    }

    pub fn handle_refused_state(&mut self) {
        self.has_refused_state = true;
    }

    pub fn copy_progress(&self) -> RequestProgress {
        self.progress.clone()
    }

    /// Forgets the statements since [`Self::copy_progress`]. `error` replaces their results.
    pub fn handle_discarded_attempt(
        &mut self,
        progress: RequestProgress,
        error: Option<&SqlError>,
    ) {
        self.progress = progress;
        if let Some(error) = error {
            self.decide_admission(Some(error));
            self.record_first_error(error);
        }
    }

    /// Fails if the statement must not run. Otherwise [`Self::handle_checked_statement`] follows the checks.
    pub fn handle_statement(
        &self,
        sql: &str,
        transaction: &TransactionState,
        stop_state: StopState,
    ) -> SqlResult<StatementChecks> {
        use ControlStatement::{Rollback, RollbackToSavepoint};
        self.check_admission()?;
        let control_statement = classify_single_statement(sql);
        match stop_state {
            StopState::Running => {}
            StopState::Terminated(_) if control_statement == Some(Rollback) => {}
            StopState::Interrupted(error) | StopState::Terminated(error) => return Err(error),
        }
        if let Some(error) = &self.progress.prerequisite_error
            && sql != MIGRATION_EPILOGUE
        {
            return Err((**error).clone());
        }
        // As in SQLite, a rollback needs no lock. It needs no token either, because it only discards.
        let is_rollback = matches!(control_statement, Some(Rollback | RollbackToSavepoint));
        Ok(StatementChecks {
            restores_lock: !is_rollback && matches!(transaction, TransactionState::Unlocked(_)),
            checks_token: !is_rollback,
        })
    }

    /// Returns `None` if the session must run `sql`.
    pub fn handle_checked_statement(
        &self,
        sql: &str,
        transaction: &TransactionState,
    ) -> Option<AbortedStatement> {
        let &Abort { ref reason, is_outcome_unknown } = transaction.get_abort()?;
        let event = match classify_single_statement(sql) {
            Some(ControlStatement::Rollback) => {
                let event = Some(TransactionEvent::ClientRollback);
                return Some(AbortedStatement { event, result: Ok(()) });
            }
            Some(ControlStatement::Commit) => Some(TransactionEvent::ClientCommit),
            _ => None,
        };
        let error = if self.may_repeat_commit || is_outcome_unknown && may_commit(sql) {
            create_repeated_commit_error()
        } else if is_outcome_unknown {
            create_abort_error(&format!(
                "{reason}; a commit that was sent before that may have been applied"
            ))
        } else {
            create_abort_error(reason)
        };
        Some(AbortedStatement { event, result: Err(error) })
    }

    /// Follows each call of the session. `request_sql` is all that the client's request executes, and
    /// `has_ended_transaction` says whether SQLite has ended a transaction during the call.
    pub fn handle_call_result(
        &mut self,
        request_sql: &str,
        error: Option<&SqlError>,
        has_ended_transaction: bool,
    ) -> Option<AbortTransaction> {
        self.decide_admission(error);
        let is_unnoticed = |error: &&SqlError| {
            has_ended_transaction
                && !is_expected_end(request_sql, error)
                && (self.lacks_get_autocommit || !is_constraint_error(error))
        };
        error.filter(is_unnoticed).map(abort_after_error)
    }

    /// Follows each statement that has failed, whether or not it has reached the session.
    pub fn handle_statement_failure(
        &mut self,
        sql: &str,
        error: &SqlError,
        transaction: &TransactionState,
    ) -> Option<AbortTransaction> {
        self.record_first_error(error);
        let is_autocommit = transaction.get_access_mode().is_none();
        (is_prerequisite(sql) && is_system_error(error, is_autocommit))
            .then(|| self.handle_prerequisite_failure(error, transaction))?
    }

    /// The system has failed or refused a prerequisite.
    pub fn handle_prerequisite_failure(
        &mut self,
        error: &SqlError,
        transaction: &TransactionState,
    ) -> Option<AbortTransaction> {
        if transaction.get_access_mode().is_some() {
            return Some(abort_after_error(error));
        }
        if transaction.get_abort().is_none() {
            self.progress.prerequisite_error.get_or_insert_with(|| error.clone().into());
        }
        None
    }

    /// Answers a `close` over HTTP.
    ///
    /// After a success the Rust client drops its baton and stores the result of `get_autocommit`. After an error it
    /// keeps its baton and its previous result, which is `was_autocommit`.
    pub fn handle_close(
        &mut self,
        intent: CloseIntent,
        was_autocommit: bool,
        transaction: &TransactionState,
    ) -> CloseAction {
        let is_autocommit = *transaction == TransactionState::Autocommit;
        match intent {
            // The Rust client would not notice the rollback, and would send the rest of its transaction to a new stream.
            CloseIntent::Unknown if !is_autocommit => CloseAction::AbortAndFail(
                AbortTransaction(MISSING_HEADER_REASON.into()),
                create_abort_error(MISSING_HEADER_REASON),
            ),
            CloseIntent::EndSession | CloseIntent::Unknown => CloseAction::Close,
            CloseIntent::KeepSession if self.has_refused_state => CloseAction::Close,
            CloseIntent::KeepSession if is_autocommit => {
                CloseAction::Continue { releases_lock: false }
            }
            CloseIntent::KeepSession => match self.progress.first_error.take() {
                // Without a baton, Rust's `Transaction::commit` returns success and sends no request.
                Some(error) if !was_autocommit => CloseAction::Fail(*error),
                // Without a baton, the client does not report the end of its connection either.
                _ => CloseAction::Continue { releases_lock: true },
            },
        }
    }

    fn record_first_error(&mut self, error: &SqlError) {
        self.progress.first_error.get_or_insert_with(|| error.clone().into());
    }

    fn decide_admission(&mut self, error: Option<&SqlError>) {
        use ErrorCode::*;
        self.progress.admission = match (&self.progress.admission, error) {
            (Admission::Pending, Some(SqlError::Store(error)))
                if matches!(
                    error.code,
                    Unauthenticated
                        | PermissionDenied
                        | TenantNotFound
                        | BranchNotFound
                        | PositionNotRetained
                        | InvalidArgument
                        | QuotaExceeded
                        | Unavailable
                ) =>
            {
                Admission::Refused(error.clone().into())
            }
            _ => Admission::Admitted,
        };
    }
}

fn abort_after_error(error: &SqlError) -> AbortTransaction {
    AbortTransaction(format!("an earlier statement failed: {error}"))
}

fn create_abort_error(reason: &str) -> SqlError {
    let message = format!("the transaction was aborted and must be rolled back: {reason}");
    SqlError::Sql { code: "TRANSACTION_ABORTED", message }
}

pub fn create_repeated_commit_error() -> SqlError {
    let message = "the transaction's stream was lost, as when its query node fails. It was rolled \
                   back, unless an earlier request committed it; send ROLLBACK, and then read the outcome";
    error!(OutcomeUnknown, "{message}").into()
}

#[cfg(test)]
mod tests {
    use pagefork_sqlite::AccessMode::ReadWrite;

    use super::{TransactionState::*, *};

    fn create_outage() -> SqlError {
        error!(Unavailable, "the log has no leader").into()
    }

    fn create_sql_error(code: &'static str) -> SqlError {
        SqlError::Sql { code, message: "failed".into() }
    }

    fn create_aborted_state(is_outcome_unknown: bool) -> TransactionState {
        Aborted(Abort { reason: "idle".into(), is_outcome_unknown })
    }

    #[test]
    fn refuse_a_request_only_for_the_error_of_its_first_statement() {
        let mut machine = StreamMachine::default();
        machine.require_admission();
        let progress = machine.copy_progress();
        assert_eq!(machine.handle_call_result("SELECT 1", None, false), None);
        assert_eq!(machine.handle_call_result("SELECT 2", Some(&create_outage()), false), None);
        assert_eq!(machine.check_admission(), Ok(()));

        machine.handle_discarded_attempt(progress, Some(&create_outage()));
        let result = machine.handle_statement("SELECT 3", &Autocommit, StopState::Running);
        assert_eq!(result, Err(create_outage()));
        machine.handle_request_end();
        assert_eq!(machine.check_admission(), Ok(()));
    }

    #[test]
    fn fail_the_statements_that_were_sent_before_a_prerequisite_failed() {
        let (mut machine, error) = (StreamMachine::default(), create_outage());
        let is_allowed = |machine: &StreamMachine, sql| {
            machine.handle_statement(sql, &Autocommit, StopState::Running).is_ok()
        };
        assert_eq!(machine.handle_statement_failure("SELECT 1", &error, &Autocommit), None);
        let abort = machine.handle_statement_failure("ROLLBACK TO a", &error, &Open(ReadWrite));
        assert_eq!(abort, Some(abort_after_error(&error)));
        assert!(is_allowed(&machine, "DELETE FROM t"));

        assert_eq!(machine.handle_statement_failure("BEGIN", &error, &Autocommit), None);
        assert!(!is_allowed(&machine, "DELETE FROM t"));
        assert!(is_allowed(&machine, MIGRATION_EPILOGUE));
        machine.handle_error_delivery();
        assert!(is_allowed(&machine, "DELETE FROM t"));
    }

    #[test]
    fn roll_back_without_a_lock_or_a_token_and_after_a_termination() {
        let (machine, transaction) = (StreamMachine::default(), Unlocked(ReadWrite));
        let create_checks = |is_checked| {
            Ok(StatementChecks { restores_lock: is_checked, checks_token: is_checked })
        };
        for (sql, stop_state, expected) in [
            ("COMMIT", StopState::Running, create_checks(true)),
            ("ROLLBACK TO a", StopState::Running, create_checks(false)),
            ("ROLLBACK", StopState::Terminated(create_outage()), create_checks(false)),
            ("ROLLBACK", StopState::Interrupted(create_outage()), Err(create_outage())),
            ("COMMIT", StopState::Terminated(create_outage()), Err(create_outage())),
        ] {
            assert_eq!(machine.handle_statement(sql, &transaction, stop_state), expected, "{sql}");
        }
    }

    #[test]
    fn abort_a_transaction_whose_end_the_client_cannot_notice() {
        let constraint_error = create_sql_error("SQLITE_CONSTRAINT_UNIQUE");
        for (lacks_get_autocommit, sql, error, expects_abort) in [
            (false, "INSERT OR ROLLBACK INTO t VALUES (1)", &constraint_error, false),
            (true, "INSERT OR ROLLBACK INTO t VALUES (1)", &constraint_error, true),
            (false, "DELETE FROM t", &create_outage(), true),
            (true, "COMMIT", &create_outage(), false),
        ] {
            let mut machine = StreamMachine::default();
            machine.set_lacks_get_autocommit(lacks_get_autocommit);
            assert_eq!(machine.handle_call_result(sql, Some(error), false), None, "{sql}");
            let abort = machine.handle_call_result(sql, Some(error), true);
            assert_eq!(abort.is_some(), expects_abort, "{sql}");
        }
    }

    #[test]
    fn end_an_abort_only_with_a_commit_or_a_rollback() {
        let machine = StreamMachine::default();
        assert!(machine.handle_checked_statement("COMMIT", &Open(ReadWrite)).is_none());
        for (sql, is_outcome_unknown, expected_result, expects_end) in [
            ("SELECT 1", false, Err(create_abort_error("idle")), false),
            ("COMMIT", false, Err(create_abort_error("idle")), true),
            ("COMMIT", true, Err(create_repeated_commit_error()), true),
            ("RELEASE a", true, Err(create_repeated_commit_error()), false),
            ("ROLLBACK", true, Ok(()), true),
        ] {
            let transaction = create_aborted_state(is_outcome_unknown);
            let AbortedStatement { event, result } =
                machine.handle_checked_statement(sql, &transaction).unwrap();
            assert_eq!(result, expected_result, "{sql}");
            let transaction = event.into_iter().fold(transaction, TransactionState::apply_event);
            assert_eq!(transaction == Autocommit, expects_end, "{sql}");
        }
    }

    #[test]
    fn keep_the_session_of_a_client_that_closes_after_each_call() {
        use CloseIntent::*;
        let (mut machine, open) = (StreamMachine::default(), Open(ReadWrite));
        assert_eq!(machine.handle_close(EndSession, true, &open), CloseAction::Close);
        assert_eq!(machine.handle_close(Unknown, true, &Autocommit), CloseAction::Close);
        assert!(matches!(
            machine.handle_close(Unknown, true, &open),
            CloseAction::AbortAndFail(..)
        ));
        let action = machine.handle_close(KeepSession, true, &open);
        assert_eq!(action, CloseAction::Continue { releases_lock: true });

        let error = create_sql_error("SQLITE_BUSY");
        assert_eq!(machine.handle_statement_failure("COMMIT", &error, &open), None);
        assert_eq!(machine.handle_close(KeepSession, false, &open), CloseAction::Fail(error));
        machine.handle_refused_state();
        assert_eq!(machine.handle_close(KeepSession, true, &Autocommit), CloseAction::Close);
    }
}
