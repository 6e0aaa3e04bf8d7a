//! Forwards a transaction that one request contains to its branch's committer, and then returns the recorded result
//! of each statement as if it ran here. The caller therefore applies its usual conditions and limits.
//!
//! Invariant: if the caller deviates from the recorded statements, the attempt is invalid. It runs again here
//! if the committer wrote nothing, and otherwise fails with `OutcomeUnknown`.

use pagefork_scheduler::{Stage, StageFutureExt};
use pagefork_store_client::ForwardingOutcome;
use pagefork_types::codec;

use super::{
    Session, SpeculationState, TransactionEvent,
    speculation::{create_speculation_error, is_repeatable_transaction},
};
use crate::{
    Arguments, Row, RowVisitor, SqlError, SqlResult,
    forwarding::{messages::ForwardedTransaction, replay_state::Replay},
    sql_text::{
        ControlStatement, StatementKind, classify_control_statement, classify_statement, is_write,
    },
    statement::RowSource,
};

impl Session {
    /// Precedes each attempt of a speculation. `list_statements` returns those that will run if none fails. Returns
    /// whether the first of them will forward all.
    pub fn offer_transaction<'a, S: AsRef<[(&'a str, Arguments<'a>)]>>(
        &mut self,
        list_statements: impl FnOnce() -> S,
    ) -> bool {
        if !matches!(self.speculation, SpeculationState::Requested)
            || !self.engine.0.client.should_forward_write(&self.branch)
        {
            return false;
        }
        let statements = list_statements();
        let statements = statements.as_ref();
        let list_sql = || statements.iter().map(|(sql, _)| *sql);
        let is_forwardable = match statements {
            [(sql, _)] => classify_statement(sql) == StatementKind::RowChange,
            _ => is_repeatable_transaction(list_sql()) && list_sql().any(is_write),
        };
        let transaction = is_forwardable
            .then(|| ForwardedTransaction::new(&self.state, self.key_id, statements))
            .flatten();
        self.speculation = transaction
            .map_or(SpeculationState::Inactive, |it| SpeculationState::Offered(it.into()));
        self.speculation.is_forwarded()
    }

    /// Returns `false` if the statement must run on this node.
    pub(super) async fn replay_statement(
        &mut self,
        sql: &str,
        visitor: &mut impl RowVisitor,
    ) -> SqlResult<bool> {
        if matches!(self.speculation, SpeculationState::Offered(_)) {
            self.forward_transaction(sql).await?;
        }
        let SpeculationState::Replaying(replay) = &mut self.speculation else { return Ok(false) };
        let visit = async {
            match replay.statements.as_slice() {
                [] if classify_control_statement(sql) == Some(ControlStatement::Rollback) => {
                    visitor.visit_columns(&[]);
                    Ok(())
                }
                [(statement, _)] if statement.sql == sql && replay.error.is_some() => Ok(()),
                [(statement, result), ..] if statement.sql == sql => {
                    let columns = result.list_columns();
                    if !columns.is_empty() {
                        visitor.reserve_columns(&columns)?;
                    }
                    visitor.visit_columns(&columns);
                    let (scratch_space, tenant_id) =
                        (&self.engine.0.scratch_space, self.branch.tenant_id);
                    for values in &result.rows {
                        let row = Row(RowSource::Recorded(values, scratch_space, tenant_id));
                        visitor.visit_row(row).await?;
                    }
                    Ok(())
                }
                _ => Err(create_speculation_error()),
            }
        };
        if let Err(error) = visit.await {
            self.speculation = match replay.create_abandonment_error() {
                Some(error) => SpeculationState::Abandoned(error.into()),
                None => SpeculationState::Failed { is_conflict: false },
            };
            return Err(error);
        }

        match replay.statements.next() {
            Some((_, result)) => self.state.counters = result.counters,
            None => replay.needs_rollback = false,
        }
        let is_last = replay.statements.len() == 0;
        let error = replay.error.take_if(|_| is_last);
        if is_last && !replay.needs_rollback {
            self.end_speculation();
        } else {
            self.apply_event(TransactionEvent::SqliteInTransaction);
        }
        error.map_or(Ok(true), |error| Err(error.into_error()))
    }

    /// Replaces the state `Offered`. `sql` is the caller's first statement.
    async fn forward_transaction(&mut self, sql: &str) -> SqlResult<()> {
        let SpeculationState::Offered(transaction) = std::mem::take(&mut self.speculation) else {
            return Ok(());
        };
        if transaction.statements[0].sql != sql {
            return Ok(());
        }
        self.check_interrupt()?;
        let stop = self.interrupt.run_until_requested(std::future::pending::<()>());
        let (request, timeout) = (codec::encode(&transaction).into(), self.get_busy_timeout());
        let outcome = self.engine.0.client.forward_write(&self.branch, request, timeout, stop);
        let replay = match outcome.count_as(Stage::Append).await {
            Ok(ForwardingOutcome::Finished(write)) => {
                transaction.decode_result(&write.result).map(|result| Replay {
                    statements: Vec::from_iter(
                        transaction.statements.into_iter().zip(result.statements),
                    )
                    .into_iter(),
                    error: result.error,
                    needs_rollback: result.is_open,
                    commit_lsn: write.commit_lsn,
                    read_lsn: result.read_lsn,
                })
            }
            Ok(ForwardingOutcome::NoCommitter) => {
                self.speculation = SpeculationState::Requested;
                return Ok(());
            }
            Ok(ForwardingOutcome::Refused) => return self.check_interrupt(),
            Err(error) => Err(error),
        };
        let replay = replay.map_err(SqlError::from).inspect_err(|error| {
            self.speculation = SpeculationState::Abandoned(error.clone().into());
        })?;
        self.speculation = SpeculationState::Replaying(replay.into());
        Ok(())
    }

    /// A replay then leaves the session as it is after the transaction, which no rollback could undo.
    pub(super) fn end_speculation(&mut self) {
        let SpeculationState::Replaying(mut replay) = std::mem::take(&mut self.speculation) else {
            return;
        };
        if let Some((_, result)) = replay.statements.next_back() {
            self.state.counters = result.counters;
        }
        // The committer has ended its transaction, and a stopped request must abort the client's.
        if !replay.needs_rollback {
            self.apply_event(TransactionEvent::SqliteInAutocommit);
        } else if !self.is_autocommit() {
            self.apply_event(TransactionEvent::DropStatement);
        }
        self.read_lsn = replay.read_lsn.or(self.read_lsn);
        self.commit_lsn = replay.commit_lsn.or(self.commit_lsn);
    }
}
