//! One SQL connection, and the operations that are the same over HTTP and WebSocket.
//!
//! [`StreamMachine`] makes the decisions. This module performs them on the session.

mod machine;
mod results;

use std::sync::Arc;

use pagefork_executor::yield_after_slice;
use pagefork_sqlite::{
    Abort, Arguments, ExecutionSummary, Interrupt, RowVisitor, Session, SessionState, SqlError,
    SqlResult, TransactionEvent, TransactionState, split_first_statement,
};
use pagefork_types::{Error, Lsn, Result};
use tokio_util::task::task_tracker::TaskTrackerToken;

pub use self::machine::create_repeated_commit_error;
use self::machine::{AbortTransaction, AbortedStatement, CloseAction, StopState, StreamMachine};
use crate::{
    Service, Target, WorkTracker,
    activity::SessionMonitor,
    client_kind::CloseIntent,
    limits::{LOCK_IDLE_TIMEOUT, Permit},
    output::Output,
    request::{SqlOperation, Statement},
    sql_store::SqlStore,
    supervision::AuthorizedVisitor,
};

pub struct Stream {
    machine: StreamMachine,
    session: Session,
    monitor: SessionMonitor,
    target: Arc<Target>,
    state_before_transaction: Option<SessionState>,
    /// Applies if `state_before_transaction` is `None`.
    settings_before_transaction: SessionState,
    work_tracker: WorkTracker,
    /// Present during a statement or a transaction, so that a stopping node waits for it.
    work_token: Option<TaskTrackerToken>,
    _permit: Permit,
}

/// What a baton needs to know about a stream.
#[derive(Default)]
pub struct Checkpoint {
    /// The current state, or the state before the open transaction. `None` if the session has
    /// temporary objects, or was terminated.
    pub state: Option<SessionState>,
    pub is_in_transaction: bool,
    pub abort: Option<Abort>,
}

impl Stream {
    pub fn open(
        service: &Service,
        target: &Arc<Target>,
        state: SessionState,
        abort: Option<Abort>,
    ) -> Result<Self> {
        let mut session =
            service.engine.restore_session(target.branch.clone(), target.position, state.clone());
        session.set_signing_key(target.context.token.get_key_id());
        if let Some(abort) = abort {
            session.apply_event(TransactionEvent::Abort(abort));
        }
        Ok(Self {
            _permit: service.stream_limiter.acquire_permit(target.branch.tenant_id, 1)?,
            settings_before_transaction: state,
            monitor: SessionMonitor::new(
                &service.activity,
                session.get_branch().clone(),
                session.observe_lock(),
                session.get_interrupt(),
            ),
            session,
            target: target.clone(),
            state_before_transaction: None,
            machine: StreamMachine::default(),
            work_tracker: service.work_tracker.clone(),
            work_token: None,
        })
    }

    pub fn get_target(&self) -> &Target {
        &self.target
    }

    /// Continues the stream, and its open transaction, under the token of `target`.
    pub async fn set_target(&mut self, target: &Arc<Target>) {
        if !Arc::ptr_eq(&self.target, target) {
            self.target = target.clone();
            self.session.set_signing_key(target.context.token.get_key_id());
            if !Box::pin(self.session.set_principal(target.branch.principal)).await {
                self.release_lock();
            }
        }
    }

    /// See [`crate::client_kind::ClientBehavior::lacks_get_autocommit`].
    pub fn set_lacks_get_autocommit(&mut self, lacks_get_autocommit: bool) {
        self.machine.set_lacks_get_autocommit(lacks_get_autocommit);
    }

    /// See [`StreamMachine::require_admission`].
    pub fn require_admission(&mut self) {
        self.machine.require_admission();
    }

    pub fn check_admission(&self) -> Result<()> {
        self.machine.check_admission()
    }

    /// Returns whether statements fail until [`Self::acknowledge_prerequisite_error`].
    pub fn has_prerequisite_error(&self) -> bool {
        self.machine.has_prerequisite_error()
    }

    pub fn acknowledge_prerequisite_error(&mut self) {
        self.machine.handle_error_delivery();
    }

    /// Returns the client's view, in which an aborted transaction is still open.
    pub fn is_autocommit(&self) -> bool {
        *self.session.get_transaction_state() == TransactionState::Autocommit
    }

    /// Returns whether the session has a transaction that is not rolled back.
    pub fn has_transaction(&self) -> bool {
        !self.session.is_autocommit()
    }

    pub fn get_interrupt(&mut self) -> Interrupt {
        self.session.get_interrupt()
    }

    /// See [`Session::take_lsn`].
    pub fn take_lsn(&mut self) -> Option<Lsn> {
        self.session.take_lsn()
    }

    /// Called before an HTTP request that contains a commit, or can follow one whose response was lost.
    pub fn record_possible_commit(&mut self) {
        self.machine.handle_possible_commit(self.session.get_transaction_state());
    }

    /// Discards the state that applies to one HTTP request.
    pub fn finish_request(&mut self) {
        self.machine.handle_request_end();
        // A cursor reports no LSN, and the next pipeline must report only its own.
        self.session.take_lsn();
    }

    pub fn create_checkpoint(&self) -> Checkpoint {
        let is_in_transaction = !self.session.is_autocommit();
        let state = match is_in_transaction {
            // No node could tell that a baton with a state belongs to a terminated session.
            _ if self.is_terminated() => None,
            true => self.state_before_transaction.clone(),
            false => self.session.export_state(),
        };
        let abort = self.session.get_transaction_state().get_abort().cloned();
        Checkpoint { state, is_in_transaction, abort }
    }

    pub fn is_terminated(&self) -> bool {
        self.monitor.is_terminated()
    }

    /// Precedes each request, because one without a statement would keep the lock of a terminated session.
    pub async fn abort_if_terminated(&mut self) {
        if !self.session.is_autocommit() && self.is_terminated() {
            Box::pin(self.abort_transaction("its session was terminated".into())).await;
        }
    }

    /// Lets other writers go first until the next statement.
    pub fn release_lock(&mut self) {
        self.session.release_lock();
    }

    /// Aborts the transaction if another writer has committed since [`Self::release_lock`].
    async fn restore_lock(&mut self) -> SqlResult<()> {
        if !self.session.restore_lock().await? {
            let reason = format!(
                "another transaction committed after it was idle for {LOCK_IDLE_TIMEOUT:?}, or after \
                 a script left it open"
            );
            self.abort_transaction(reason).await;
        }
        Ok(())
    }

    pub async fn abort_transaction(&mut self, reason: String) {
        self.session
            .apply_event(TransactionEvent::Abort(Abort { reason, is_outcome_unknown: false }));
        if !self.session.is_autocommit() {
            // If this fails, the client's own ROLLBACK reaches the session and reports the error.
            let _ = self.session.execute_sequence("ROLLBACK").await;
        }
        self.restore_session();
    }

    /// Aborts a transaction that SQLite has already ended.
    fn record_abort(&mut self, abort: Abort) {
        self.session.apply_event(TransactionEvent::Abort(abort));
        self.restore_session();
    }

    /// Returns the session to its state before the transaction or autocommit statement that has ended.
    fn restore_session(&mut self) {
        if self.session.is_autocommit() {
            match self.state_before_transaction.clone() {
                Some(state) => self.session.restore_state(state),
                None => self.session.restore_settings(self.settings_before_transaction.clone()),
            }
        }
        self.end_work();
    }

    /// Called after a request was interrupted or dropped, which may have left a part of its work in the
    /// transaction. `may_commit` describes that request.
    pub async fn abort_stopped_request(&mut self, reason: String, may_commit: bool) {
        self.session.clear_interrupt();
        self.monitor.replace_interrupt(self.session.get_interrupt());
        self.monitor.finish_attempt(false);
        if !self.session.is_autocommit() {
            self.abort_transaction(reason).await;
        } else if *self.session.get_transaction_state() == TransactionState::Dropped {
            self.record_abort(Abort { reason, is_outcome_unknown: may_commit });
        } else if self.session.is_cancelled() {
            self.restore_session();
        }
    }

    /// Called when the system has failed or refused a prerequisite.
    pub async fn fail_prerequisite(&mut self, error: &SqlError) {
        let transaction = self.session.get_transaction_state();
        let action = self.machine.handle_prerequisite_failure(error, transaction);
        self.perform_abort(action).await;
    }

    async fn perform_abort(&mut self, action: Option<AbortTransaction>) {
        if let Some(AbortTransaction(reason)) = action {
            Box::pin(self.abort_transaction(reason)).await;
        }
    }

    async fn record_failure(&mut self, sql: &str, error: &SqlError) {
        self.monitor.count_error(error);
        self.abort_if_terminated().await;
        let transaction = self.session.get_transaction_state();
        let action = self.machine.handle_statement_failure(sql, error, transaction);
        self.perform_abort(action).await;
    }

    /// Fails `statement` with `error` without running it.
    pub async fn refuse_statement(
        &mut self,
        statement: &Statement<'_>,
        store: &SqlStore,
        error: Error,
    ) -> SqlError {
        let error = error.into();
        self.record_failure(store.resolve_sql(&statement.source).unwrap_or_default(), &error).await;
        error
    }

    /// Answers a `close` over HTTP, and returns whether the stream ends. `was_autocommit` describes the start of the
    /// request.
    pub async fn run_close(
        &mut self,
        intent: CloseIntent,
        was_autocommit: bool,
    ) -> SqlResult<bool> {
        let transaction = self.session.get_transaction_state();
        match self.machine.handle_close(intent, was_autocommit, transaction) {
            CloseAction::Close => Ok(true),
            CloseAction::Continue { releases_lock } => {
                if releases_lock {
                    self.release_lock();
                }
                Ok(false)
            }
            CloseAction::Fail(error) => Err(error),
            CloseAction::AbortAndFail(action, error) => {
                self.perform_abort(Some(action)).await;
                Err(error)
            }
        }
    }

    /// Writes the response object. After an error the output ends in a partial one.
    ///
    /// `is_closing` resolves to whether the client closes the stream before another statement. It is
    /// polled only if the result depends on it.
    pub async fn run_operation(
        &mut self,
        operation: &SqlOperation<'_>,
        store: &SqlStore,
        output: &mut Output,
        is_closing: impl Future<Output = bool>,
    ) -> SqlResult<()> {
        if let Err(error) = output.reserve_bytes(0).map_err(SqlError::from) {
            if operation.list_sources().iter().any(|source| source.is_prerequisite(store)) {
                self.fail_prerequisite(&error).await;
            }
            return Err(error);
        }
        let (is_closing, start_length) = (&mut Some(is_closing), output.get_length());
        match operation {
            SqlOperation::Execute(statement) => {
                output.json.write_raw(r#"{"type":"execute","result":"#);
                self.refuse_final_commit(store.resolve_sql(&statement.source)?, is_closing).await?;
                self.write_statement_result(statement, store, output).await?;
                self.refuse_unused_state(is_closing).await?;
            }
            SqlOperation::Batch(batch) => {
                output.json.write_raw(r#"{"type":"batch","result":"#);
                self.write_batch_result(batch, store, output, is_closing).await?;
            }
            SqlOperation::Sequence(source) => {
                self.execute_sequence(store.resolve_sql(source)?, is_closing).await?;
                self.refuse_unused_state(is_closing).await?;
                output.json.write_raw(r#"{"type":"sequence""#);
            }
            SqlOperation::Describe(source) => {
                self.check_admission()?;
                let sql = store.resolve_sql(source)?;
                let was_autocommit = self.begin_call();
                let result = self.session.describe(sql).await;
                self.finish_call(was_autocommit, "", result.as_ref().err());
                let result = result.and_then(|description| {
                    output.reserve_description(&description)?;
                    Ok(description)
                });
                // The Rust and Python clients do not send a statement whose description has failed.
                if let Err(error) = &result
                    && !self.session.is_autocommit()
                {
                    self.record_failure(sql, error).await;
                }
                output.json.write_raw(r#"{"type":"describe","result":"#);
                output.json.write_description(&result?);
            }
            SqlOperation::GetAutocommit => {
                output.json.write_raw(r#"{"type":"get_autocommit","is_autocommit":"#);
                output.json.write_json(&self.is_autocommit());
            }
        }
        output.json.write_raw("}");
        self.add_egress(output.get_length() - start_length);
        Ok(())
    }

    /// Results that precede the session's first snapshot have no rows of the branch, and are not counted.
    pub fn add_egress(&self, size_bytes: usize) {
        if let Some(is_throwaway) = self.session.is_throwaway() {
            self.target.context.quota.add_egress(is_throwaway, size_bytes);
        }
    }

    pub async fn execute_statement(
        &mut self,
        statement: &Statement<'_>,
        store: &SqlStore,
        visitor: &mut impl RowVisitor,
    ) -> SqlResult<ExecutionSummary> {
        let sql = store.resolve_sql(&statement.source)?;
        let result = self.run_statement(sql, statement, visitor).await;
        if let Err(error) = &result {
            self.record_failure(sql, error).await;
        }
        result
    }

    async fn run_statement(
        &mut self,
        sql: &str,
        statement: &Statement<'_>,
        visitor: &mut impl RowVisitor,
    ) -> SqlResult<ExecutionSummary> {
        if !self.begin_statement(sql).await? {
            visitor.visit_columns(&[]);
            return Ok(ExecutionSummary::default());
        }
        let arguments = Arguments {
            positional: &statement.positional_arguments,
            named: &statement.named_arguments,
        };
        let was_autocommit = self.begin_call();
        let mut visitor = AuthorizedVisitor::new(&self.target.context.token, visitor);
        self.monitor.begin_statement(&self.session, sql);
        let result = self.session.execute(sql, arguments, &mut visitor).await;
        self.finish_call(was_autocommit, sql, result.as_ref().err());
        result
    }

    async fn execute_sequence(
        &mut self,
        mut sql: &str,
        is_closing: &mut Option<impl Future<Output = bool>>,
    ) -> SqlResult<()> {
        let result = self.run_sequence(&mut sql, is_closing).await;
        if let Err(error) = &result {
            self.record_failure(sql, error).await;
        }
        result
    }

    /// After an error, `remaining_sql` starts with the statement that failed.
    async fn run_sequence(
        &mut self,
        remaining_sql: &mut &str,
        is_closing: &mut Option<impl Future<Output = bool>>,
    ) -> SqlResult<()> {
        let sql = *remaining_sql;
        if !self.begin_statement(sql).await? {
            return Ok(());
        }
        // Earlier statements of a sequence that fails may have committed.
        self.machine.skip_admission();
        while let Some((statement, remainder)) = split_first_statement(remaining_sql) {
            if self.session.may_commit_unused_object(statement)
                && split_first_statement(remainder).is_none()
            {
                self.refuse_final_commit(statement, is_closing).await?;
            }
            let was_autocommit = self.begin_call();
            self.monitor.begin_statement(&self.session, statement);
            let result = self.session.execute(statement, Arguments::default(), &mut ()).await;
            self.finish_call(was_autocommit, sql, result.as_ref().err());
            result?;
            *remaining_sql = remainder;
        }
        Ok(())
    }

    /// `@libsql/client` opens a stream for each call, and the Rust client for each transaction object, so the
    /// statements that rely on a pragma or a `BEGIN` would silently run without it.
    async fn refuse_unused_state(
        &mut self,
        is_closing: &mut Option<impl Future<Output = bool>>,
    ) -> SqlResult<()> {
        let error = self.session.find_unused_state().await?;
        self.fail_if_closing(error, is_closing).await
    }

    /// Does the work of [`Self::refuse_unused_state`] before `sql`, because no error may follow a commit.
    async fn refuse_final_commit(
        &mut self,
        sql: &str,
        is_closing: &mut Option<impl Future<Output = bool>>,
    ) -> SqlResult<()> {
        if !self.session.may_commit_unused_object(sql) {
            return Ok(());
        }
        let was_autocommit = self.begin_call();
        let result = Box::pin(self.session.find_overriding_object()).await;
        self.finish_call(was_autocommit, "", result.as_ref().err());
        self.fail_if_closing(result.unwrap_or_else(Some), is_closing).await
    }

    /// Rolls back and returns `error` if the client closes the stream. `is_closing` is `None` once it has
    /// resolved.
    async fn fail_if_closing(
        &mut self,
        error: Option<SqlError>,
        is_closing: &mut Option<impl Future<Output = bool>>,
    ) -> SqlResult<()> {
        if let Some(error) = error
            && let Some(is_closing) = is_closing.take()
            && is_closing.await
        {
            self.machine.handle_refused_state();
            if !self.session.is_autocommit() {
                Box::pin(self.session.execute_sequence("ROLLBACK")).await?;
                self.end_work();
            }
            return Err(error);
        }
        Ok(())
    }

    /// Precedes each call of the session that can begin or end a transaction. Returns the `was_autocommit`
    /// of [`Self::finish_call`].
    fn begin_call(&mut self) -> bool {
        self.work_token.get_or_insert_with(|| self.work_tracker.track_work());
        self.save_session();
        self.session.is_autocommit()
    }

    fn save_session(&mut self) {
        if self.session.is_autocommit() {
            self.state_before_transaction = self.session.export_state();
            if self.state_before_transaction.is_none() {
                self.settings_before_transaction = self.session.copy_settings();
            }
        }
    }

    /// `request_sql` is all that the client's request executes.
    fn finish_call(&mut self, was_autocommit: bool, request_sql: &str, error: Option<&SqlError>) {
        self.end_work();
        let has_ended_transaction = !was_autocommit && self.session.is_autocommit();
        if let Some(AbortTransaction(reason)) =
            self.machine.handle_call_result(request_sql, error, has_ended_transaction)
        {
            self.record_abort(Abort { reason, is_outcome_unknown: false });
        }
    }

    fn end_work(&mut self) {
        self.monitor.mark_idle(!self.session.is_autocommit());
        self.work_token.take_if(|_| self.session.is_autocommit());
    }

    /// Returns whether the session must run `sql`.
    async fn begin_statement(&mut self, sql: &str) -> SqlResult<bool> {
        yield_after_slice().await;
        let stop_state = match self.session.check_interrupt() {
            Ok(()) => StopState::Running,
            Err(error) if self.is_terminated() => StopState::Terminated(error),
            Err(error) => StopState::Interrupted(error),
        };
        let checks =
            self.machine.handle_statement(sql, self.session.get_transaction_state(), stop_state)?;
        if checks.restores_lock {
            Box::pin(self.restore_lock()).await?;
        }
        if checks.checks_token {
            self.target.context.token.check_key_and_expiry().await?;
        }
        match self.machine.handle_checked_statement(sql, self.session.get_transaction_state()) {
            Some(AbortedStatement { event, result }) => {
                event.into_iter().for_each(|event| self.session.apply_event(event));
                result.map(|()| self.has_transaction())
            }
            None => Ok(true),
        }
    }
}
