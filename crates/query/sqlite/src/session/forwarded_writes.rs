//! Runs the transactions that other nodes forward to this one, the branch's committer.
//!
//! Invariant: a commit leaves this node only together with its transaction's complete result.

use std::sync::Arc;

use pagefork_protocol::{
    forwarding::{ForwardWrite, ForwardedReply},
    quota::Rate,
    record::FinishedWrite,
    tenant::Position,
};
use pagefork_scheduler::Priority;
use pagefork_store_client::BranchAddress;
use pagefork_types::{ErrorCode, Result, codec};

use super::{Session, SpeculationState};
use crate::{
    AttemptOutcome, SqlError, SqliteEngine,
    forwarding::{
        commit_slot::{CommitSlot, DeferredCommit},
        messages::{FinalError, ForwardedTransaction, ResultRecorder, TransactionResult},
    },
    sql_text::{StatementKind, classify_statement},
};

/// The last attempts wait for the branch lock outside the write queue.
const MAX_ATTEMPT_COUNT: u32 = 6;

impl SqliteEngine {
    /// The `run_write` of [`pagefork_store_client::Client::enable_forwarding`].
    pub async fn run_forwarded_write(
        &self,
        branch: BranchAddress,
        write: ForwardWrite,
    ) -> Result<ForwardedReply> {
        let (engine, tenant_id) = (self.clone(), write.tenant_id);
        let quota = self.get_tenant_quota(tenant_id);
        if quota.admit_work(Rate::SqlCpuMicros, 0, Priority::High).await.is_err() {
            return Ok(ForwardedReply::Refused);
        }
        let task = async move {
            let Ok(transaction) = codec::decode::<ForwardedTransaction>(&write.transaction) else {
                return Ok(ForwardedReply::Refused);
            };
            let state = transaction.state.clone();
            let mut session = engine.restore_session(branch, Position::Head, state);
            session.set_signing_key(transaction.key_id);
            session.run_forwarded_transaction(&write, &transaction).await
        };
        self.run_task(tenant_id, &quota, task).await
    }
}

impl Session {
    async fn run_forwarded_transaction(
        &mut self,
        write: &ForwardWrite,
        transaction: &ForwardedTransaction,
    ) -> Result<ForwardedReply> {
        let mut speculation = self.begin_speculation().expect("the session is new");
        let slot = Arc::<CommitSlot>::default();
        for _ in 0..MAX_ATTEMPT_COUNT {
            self.commit_slot = Some(slot.clone());
            let (mut result, error) = tokio::select! {
                biased;
                outcome = self.record_statements(transaction) => outcome,
                () = slot.wait_for_timeout() => return Ok(ForwardedReply::Refused),
            };
            let is_unavailable = matches!(&error, Some(SqlError::Store(cause)) if cause.code == ErrorCode::Unavailable);
            let has_error = error.is_some();
            result.error = error.and_then(FinalError::from_error);
            let is_complete = has_error == result.error.is_some();

            if let Some(DeferredCommit { mut builder, attributes, lock }) = slot.take_commit() {
                let Some(result) = transaction.encode_result(&result).filter(|_| is_complete)
                else {
                    return Ok(ForwardedReply::Refused);
                };
                builder.set_forwarded_result(write.id, result.clone());
                match builder.commit(attributes, lock).await {
                    Ok(head) => {
                        let commit_lsn = Some(head.get_info().lsn);
                        return Ok(ForwardedReply::Finished(FinishedWrite { commit_lsn, result }));
                    }
                    Err(error) => match error.code {
                        ErrorCode::HeadMoved => {
                            self.speculation = SpeculationState::Failed { is_conflict: true }
                        }
                        ErrorCode::OutcomeUnknown => return Err(error),
                        ErrorCode::Unavailable => return Ok(ForwardedReply::HandedOver),
                        _ => return Ok(ForwardedReply::Refused),
                    },
                }
            }
            match self.validate_speculation(&mut speculation).await {
                AttemptOutcome::Retry => {}
                _ if is_unavailable => return Ok(ForwardedReply::HandedOver),
                AttemptOutcome::Error(_) => return Ok(ForwardedReply::Refused),
                AttemptOutcome::Final => {
                    result.read_lsn = self.take_lsn();
                    let result = transaction.encode_result(&result).filter(|_| is_complete);
                    return Ok(result.map_or(ForwardedReply::Refused, |result| {
                        ForwardedReply::Finished(FinishedWrite { commit_lsn: None, result })
                    }));
                }
            }
            if let Some(reply) = self.engine.0.client.find_obstacle(&self.branch, write) {
                return Ok(reply);
            }
        }
        Ok(ForwardedReply::Refused)
    }

    /// Runs the statements until one fails, and then rolls back. Also returns that statement's error.
    async fn record_statements(
        &mut self,
        transaction: &ForwardedTransaction,
    ) -> (TransactionResult, Option<SqlError>) {
        let (mut result, mut transaction_bytes) = (TransactionResult::default(), 0);
        let statements = &transaction.statements;
        for (index, statement) in statements.iter().enumerate() {
            // A transaction that reads before it takes the lock would fail on a contended branch.
            let get_kind = |index: usize| Some(classify_statement(&statements.get(index)?.sql));
            let locks_early = index == 0
                && get_kind(1) == Some(StatementKind::Query)
                && get_kind(0) != Some(StatementKind::BeginImmediate);
            let sql = if locks_early { "BEGIN IMMEDIATE" } else { &statement.sql };
            let transaction_bytes = &mut transaction_bytes;
            let mut recorder = ResultRecorder { result: Default::default(), transaction_bytes };
            let outcome = self.execute(sql, statement.get_arguments(), &mut recorder).await;
            recorder.result.counters = self.state.counters;
            result.statements.push(recorder.result);
            if let Err(error) = outcome {
                // The client does not expect its deferred `BEGIN` to fail.
                let error = if locks_early { SqlError::create_interrupt() } else { error };
                result.is_open = !self.is_autocommit();
                let rollback = match result.is_open {
                    true => Box::pin(self.execute_sequence("ROLLBACK")).await,
                    false => Ok(()),
                };
                return (result, Some(rollback.err().unwrap_or(error)));
            }
        }
        (result, None)
    }
}
