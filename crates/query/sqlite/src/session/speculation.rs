//! Runs a transaction that one request contains through the node's write queue. That saves its lookup, and lets it
//! share an append with the branch's other transactions.
//!
//! Invariant: only a successful commit or a confirmation makes the results from a speculative snapshot final.
//! Otherwise they are discarded, and the transaction runs again or fails as a whole.

use pagefork_protocol::tenant::Position;
use pagefork_store_client::Snapshot;
use pagefork_types::{ErrorCode, Lsn};
use rusqlite::ffi;

use super::{Action, Session, SessionState, TransactionState};
use crate::{
    Arguments, RowVisitor, SqlError, SqlResult,
    forwarding::{messages::ForwardedTransaction, replay_state::Replay},
    sql_text::{StatementKind, classify_statement, may_have_returning_clause},
};

/// After this many conflicts, a transaction waits for the branch lock by itself.
const MAX_ATTEMPT_COUNT: u32 = 4;

/// The progress of the current attempt.
#[derive(Default)]
pub(super) enum SpeculationState {
    /// The results so far are final.
    #[default]
    Inactive,
    /// The next lookup joins the write queue if it takes the lock.
    Requested,
    /// The next statement sends the transaction to the branch's committer.
    Offered(Box<ForwardedTransaction>),
    /// The committer has run the transaction, and the next statements return its results.
    Replaying(Box<Replay>),
    Unconfirmed {
        snapshot: Snapshot,
        /// The first error of a quota or limit. Another attempt would only add to the load.
        refusal: Option<Box<SqlError>>,
    },
    /// The results are invalid, and no further statement may run in this attempt.
    Failed { is_conflict: bool },
    /// Like `Failed`, but no attempt follows: the commit may have been applied, or a timeout has elapsed.
    Abandoned(Box<SqlError>),
}

/// What the caller must do with the results of an attempt.
pub enum AttemptOutcome {
    Final,
    /// Discard them, run the statements again, and validate that attempt.
    Retry,
    /// Discard them, and report this error for the whole transaction.
    Error(SqlError),
}

/// The session as it was before the first attempt.
pub struct Speculation {
    state: SessionState,
    lsns: (Option<Lsn>, Option<Lsn>),
    attempt_count: u32,
}

/// Returns whether `statements` begin and end a transaction, and can run again without a change of the session.
pub fn is_repeatable_transaction<'a>(statements: impl Iterator<Item = &'a str>) -> bool {
    use StatementKind::*;
    let mut kinds = statements.map(classify_statement);
    matches!(kinds.next(), Some(BeginImmediate | BeginDeferred { is_read_only: false }))
        && kinds.find(|kind| !matches!(kind, Query | RowChange)) == Some(EndTransaction)
        && kinds.all(|kind| kind == EndTransaction)
}

pub(super) fn create_speculation_error() -> SqlError {
    SqlError::from_result_code(
        ffi::SQLITE_INTERRUPT,
        "the statement cannot run on a speculative snapshot",
    )
}

impl SpeculationState {
    /// Precedes the replacement of the snapshot. Returns whether the lookup may join the write queue.
    pub fn begin_lookup(&mut self) -> SqlResult<bool> {
        match self {
            Self::Inactive | Self::Requested => Ok(matches!(std::mem::take(self), Self::Requested)),
            _ => Err(create_speculation_error()),
        }
    }

    pub fn is_forwarded(&self) -> bool {
        matches!(self, Self::Offered(_) | Self::Replaying(_))
    }

    /// Fails if no further statement may run in this attempt.
    pub fn check_attempt(&self) -> SqlResult<()> {
        match self {
            Self::Failed { .. } | Self::Abandoned(_) => Err(create_speculation_error()),
            _ => Ok(()),
        }
    }

    pub fn record_error(&mut self, error: &SqlError) {
        use ErrorCode::*;
        let Self::Unconfirmed { refusal, .. } = self else { return };
        *self = match error {
            SqlError::Store(cause) if matches!(cause.code, OutcomeUnknown | Unavailable) => {
                Self::Abandoned(error.clone().into())
            }
            SqlError::Store(cause)
                if matches!(cause.code, Overloaded | QuotaExceeded | StorageFull) =>
            {
                refusal.get_or_insert_with(|| error.clone().into());
                return;
            }
            SqlError::Sql { code, .. }
                if code.starts_with("SQLITE_CONSTRAINT") || *code == "SQLITE_ERROR" =>
            {
                return;
            }
            _ => Self::Failed {
                is_conflict: matches!(error, SqlError::Sql { code: "SQLITE_BUSY", .. }),
            },
        };
    }
}

impl Session {
    /// Lets the next transaction run on a speculative snapshot, if the session allows that. The caller must
    /// withhold all results, errors too, until [`Self::validate_speculation`] declares them final.
    pub fn begin_speculation(&mut self) -> Option<Speculation> {
        let is_plain = self.position == Position::Head
            && self.connection.is_none()
            && self.commit_slot.is_none()
            && self.transaction == TransactionState::Autocommit
            && matches!(self.speculation, SpeculationState::Inactive);
        (is_plain && !self.is_cancelled).then(|| {
            self.speculation = SpeculationState::Requested;
            Speculation {
                state: self.state.clone(),
                lsns: (self.commit_lsn, self.read_lsn),
                attempt_count: 1,
            }
        })
    }

    /// Restores the session unless the attempt's results are final.
    pub async fn validate_speculation(&mut self, speculation: &mut Speculation) -> AttemptOutcome {
        let (is_conflict, error) = match std::mem::take(&mut self.speculation) {
            SpeculationState::Inactive
            | SpeculationState::Requested
            | SpeculationState::Offered(_) => {
                return AttemptOutcome::Final;
            }
            SpeculationState::Replaying(replay) => {
                (false, replay.create_abandonment_error().map(Box::new))
            }
            SpeculationState::Unconfirmed { snapshot, refusal } if self.is_autocommit() => {
                let confirmation = Box::pin(snapshot.confirm_speculation(&self.branch));
                if let Ok(Some(lsn)) = self.interrupt.run_until_requested(confirmation).await {
                    self.read_lsn = Some(lsn);
                    return AttemptOutcome::Final;
                }
                (true, refusal)
            }
            SpeculationState::Unconfirmed { .. } => (false, None),
            SpeculationState::Failed { is_conflict } => (is_conflict, None),
            SpeculationState::Abandoned(error) => (false, Some(error)),
        };
        self.restore_state(speculation.state.clone());
        self.apply_event(super::TransactionEvent::ClientRollback);
        (self.commit_lsn, self.read_lsn) = speculation.lsns;
        if let Some(error) = error {
            return AttemptOutcome::Error(*error);
        }
        if is_conflict && speculation.attempt_count < MAX_ATTEMPT_COUNT {
            speculation.attempt_count += 1;
            self.speculation = SpeculationState::Requested;
        }
        AttemptOutcome::Retry
    }

    pub(super) async fn execute_row_change(
        &mut self,
        sql: &str,
        arguments: Arguments<'_>,
        visitor: &mut impl RowVisitor,
    ) -> SqlResult<()> {
        if visitor.can_discard_result() {
            self.repeat_until_final(sql, arguments, visitor).await
        } else if may_have_returning_clause(sql)
            || self.state.settings.0.contains_key("count_changes")
        {
            self.schedule_action(sql, StatementKind::RowChange, Action::Execute(arguments, visitor))
                .await
        } else {
            self.repeat_until_final(sql, arguments, &mut ()).await?;
            visitor.visit_columns(&[]);
            Ok(())
        }
    }

    async fn repeat_until_final(
        &mut self,
        sql: &str,
        arguments: Arguments<'_>,
        visitor: &mut impl RowVisitor,
    ) -> SqlResult<()> {
        let mut speculation = self.begin_speculation();
        loop {
            let mut is_replayed = Ok(false);
            if speculation.is_some() && self.offer_transaction(|| [(sql, arguments)]) {
                is_replayed = Box::pin(self.replay_statement(sql, visitor)).await;
            }
            let result = match is_replayed {
                Ok(false) => {
                    let action = Action::Execute(arguments, &mut *visitor);
                    self.schedule_action(sql, StatementKind::RowChange, action).await
                }
                result => result.map(drop),
            };
            let Some(speculation) = &mut speculation else { return result };
            match self.validate_speculation(speculation).await {
                AttemptOutcome::Final => return result,
                AttemptOutcome::Retry => visitor.discard_result(),
                AttemptOutcome::Error(error) => {
                    visitor.discard_result();
                    return Err(error);
                }
            }
        }
    }
}
