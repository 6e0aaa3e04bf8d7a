//! One SQL connection, and the operations that are the same over HTTP and WebSocket.
//!
//! Invariants:
//! - After the system ends a transaction, the stream is *aborted*. It still appears to be in the
//!   transaction, and refuses every statement until the client sends ROLLBACK or COMMIT.
//! - No statement runs as if a *prerequisite*, such as a savepoint, its rollback or a pragma, had succeeded
//!   when the system failed it. That aborts a transaction. Outside one, it fails the statements that the
//!   client has already sent, except for [`MIGRATION_EPILOGUE`].

use std::sync::Arc;

use pagefork_executor::yield_after_slice;
use pagefork_sqlite::{
    Abort, Arguments, AttemptOutcome, Column, ControlStatement, ExecutionSummary, Row, RowVisitor,
    Session, SessionState, SqlError, SqlResult, TransactionEvent, TransactionState,
    classify_control_statement, is_repeatable_transaction, may_commit, split_first_statement,
};
use pagefork_types::{Error, ErrorCode, Result, error};
use tokio::time::Instant;
use tokio_util::task::task_tracker::TaskTrackerToken;

use crate::{
    Service, Target,
    activity::SessionMonitor,
    client_kind::{MIGRATION_EPILOGUE, MIGRATION_PROLOGUE},
    control_statements::{
        classify_single_statement, is_constraint_error, is_expected_end, is_prerequisite,
        is_system_error,
    },
    limits::{LOCK_IDLE_TIMEOUT, Permit},
    output::{JsonBuffer, Output},
    request::{Batch, SqlOperation, Statement, StepOutcome},
    sql_store::{SqlSource, SqlStore},
    supervision::AuthorizedVisitor,
};

pub struct Stream {
    pub session: Session,
    monitor: SessionMonitor,
    target: Arc<Target>,
    state_before_transaction: Option<SessionState>,
    /// Applies if `state_before_transaction` is `None`.
    settings_before_transaction: SessionState,
    /// Set for a request that may repeat one which committed the transaction before it was lost.
    may_repeat_commit: bool,
    /// Set if the client cannot tell whether a constraint has ended its transaction, as in Hrana 1 and 2.
    pub lacks_get_autocommit: bool,
    admission: Admission,
    /// Of a prerequisite outside a transaction. The transport clears it once the client can know it.
    pub prerequisite_error: Option<SqlError>,
    /// The first statement failure in the current HTTP request.
    first_error: Option<SqlError>,
    /// Set once a statement has failed because a `close` would discard its effect. That `close` must follow.
    pub has_refused_state: bool,
    work_tracker: crate::WorkTracker,
    /// Present during a statement or a transaction, so that a stopping node waits for it.
    work_token: Option<TaskTrackerToken>,
    _permit: Permit,
}

/// Lets an HTTP request whose first statement cannot reach the branch fail as a whole, with the
/// status code of the cause.
#[derive(Clone)]
enum Admission {
    Admitted,
    Pending,
    Refused(Error),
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
            may_repeat_commit: false,
            lacks_get_autocommit: false,
            admission: Admission::Admitted,
            prerequisite_error: None,
            first_error: None,
            has_refused_state: false,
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
            if !Box::pin(self.session.set_principal(target.branch.principal)).await {
                self.release_lock();
            }
        }
    }

    /// Makes the next statement decide the result of [`Self::check_admission`]. If it is refused,
    /// no later statement runs.
    pub fn require_admission(&mut self) {
        self.admission = Admission::Pending;
    }

    fn skip_admission(&mut self) {
        self.admission = Admission::Admitted;
    }

    pub fn check_admission(&self) -> Result<()> {
        match &self.admission {
            Admission::Refused(error) => Err(error.clone()),
            _ => Ok(()),
        }
    }

    pub fn is_autocommit(&self) -> bool {
        *self.session.get_transaction_state() == TransactionState::Autocommit
    }

    fn get_abort(&self) -> Option<&Abort> {
        self.session.get_transaction_state().get_abort()
    }

    /// Called before an HTTP request that contains a commit, or can follow one whose response was lost.
    pub fn record_possible_commit(&mut self) {
        self.may_repeat_commit = self.get_abort().is_some_and(|abort| abort.is_outcome_unknown);
    }

    /// Discards the state that applies to one HTTP request.
    pub fn finish_request(&mut self) {
        self.skip_admission();
        // A cursor reports no LSN, and the next pipeline must report only its own.
        self.session.take_lsn();
        (self.may_repeat_commit, self.prerequisite_error, self.first_error) = (false, None, None);
    }

    pub fn create_checkpoint(&self) -> Checkpoint {
        let is_in_transaction = !self.session.is_autocommit();
        let state = match is_in_transaction {
            // No node could tell that a baton with a state belongs to a terminated session.
            _ if self.is_terminated() => None,
            true => self.state_before_transaction.clone(),
            false => self.session.export_state(),
        };
        Checkpoint { state, is_in_transaction, abort: self.get_abort().cloned() }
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
        if !self.session.is_autocommit() {
            Box::pin(self.abort_transaction(format!("an earlier statement failed: {error}"))).await;
        } else if self.get_abort().is_none() {
            self.prerequisite_error.get_or_insert_with(|| error.clone());
        }
    }

    async fn record_failure(&mut self, sql: &str, error: &SqlError) {
        self.first_error.get_or_insert_with(|| error.clone());
        self.monitor.count_error(error);
        self.abort_if_terminated().await;
        if is_prerequisite(sql) && is_system_error(error, self.session.is_autocommit()) {
            self.fail_prerequisite(error).await;
        }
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

    /// Answers a `close` after which the client's session continues. See [`crate::session_url`].
    ///
    /// After a success the client drops its baton and stores the result of `get_autocommit`. After an error it
    /// keeps its baton and its previous result, which is `was_autocommit`.
    pub fn skip_close(&mut self, was_autocommit: bool) -> SqlResult<()> {
        if self.is_autocommit() {
            return Ok(());
        }
        // Without a baton, Rust's `Transaction::commit` returns success and sends no request.
        if let Some(error) = self.first_error.take().filter(|_| !was_autocommit) {
            return Err(error);
        }
        // Without a baton, the client does not report the end of its connection either.
        self.release_lock();
        Ok(())
    }

    /// Answers a `close` that the Rust client may have sent without its header. That client would not notice the
    /// rollback, and would send the rest of its transaction to a new stream.
    pub async fn refuse_close(&mut self) -> SqlError {
        let reason = "the client closed its stream in the transaction, as the Rust and Python libsql \
                      clients do if a proxy removes their header x-libsql-client-version";
        self.abort_transaction(reason.into()).await;
        let message = format!("the transaction was aborted and must be rolled back: {reason}");
        SqlError::Sql { code: "TRANSACTION_ABORTED", message }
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
        let is_closing = &mut Some(is_closing);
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
        Ok(())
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
        let mut visitor = AuthorizedVisitor::new(&self.target.token, visitor);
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
        self.skip_admission();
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
            self.has_refused_state = true;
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
        self.decide_admission(error);
        if !was_autocommit
            && let Some(error) = error
            && self.session.is_autocommit()
            && !is_expected_end(request_sql, error)
            && (self.lacks_get_autocommit || !is_constraint_error(error))
        {
            let reason = format!("an earlier statement failed: {error}");
            self.record_abort(Abort { reason, is_outcome_unknown: false });
        }
    }

    fn end_work(&mut self) {
        self.monitor.mark_idle(!self.session.is_autocommit());
        self.work_token.take_if(|_| self.session.is_autocommit());
    }

    /// Returns whether the session must run `sql`.
    async fn begin_statement(&mut self, sql: &str) -> SqlResult<bool> {
        self.check_admission()?;
        yield_after_slice().await;
        let control_statement = classify_single_statement(sql);
        if control_statement != Some(ControlStatement::Rollback) || !self.is_terminated() {
            self.session.check_interrupt()?;
        }
        if sql != MIGRATION_EPILOGUE {
            self.prerequisite_error.clone().map_or(Ok(()), Err)?;
        }
        // As in SQLite, a rollback needs no lock. It needs no token either, because it only discards.
        if !matches!(
            control_statement,
            Some(ControlStatement::Rollback | ControlStatement::RollbackToSavepoint)
        ) {
            if matches!(self.session.get_transaction_state(), TransactionState::Unlocked(_)) {
                Box::pin(self.restore_lock()).await?;
            }
            self.target.token.check_key_and_expiry().await?;
        }
        if let Some(&Abort { ref reason, is_outcome_unknown }) = self.get_abort() {
            let mut message =
                format!("the transaction was aborted and must be rolled back: {reason}");
            if is_outcome_unknown {
                message.push_str("; a commit that was sent before that may have been applied");
            }
            let may_repeat_commit = self.may_repeat_commit || is_outcome_unknown && may_commit(sql);
            if control_statement == Some(ControlStatement::Rollback) {
                self.session.apply_event(TransactionEvent::ClientRollback);
                return Ok(!self.session.is_autocommit());
            }
            if control_statement == Some(ControlStatement::Commit) {
                self.session.apply_event(TransactionEvent::ClientCommit);
            }
            return Err(match may_repeat_commit {
                true => create_repeated_commit_error(),
                false => SqlError::Sql { code: "TRANSACTION_ABORTED", message },
            });
        }
        self.save_session();
        Ok(true)
    }

    fn decide_admission(&mut self, error: Option<&SqlError>) {
        use ErrorCode::*;
        self.admission = match (&self.admission, error) {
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
                Admission::Refused(error.clone())
            }
            _ => Admission::Admitted,
        };
    }

    async fn write_statement_result(
        &mut self,
        statement: &Statement<'_>,
        store: &SqlStore,
        output: &mut Output,
    ) -> SqlResult<()> {
        let start_time = Instant::now();
        let mut writer = ResultWriter {
            start_length: output.get_length(),
            output,
            returns_rows: statement.returns_rows,
            row_count: 0,
        };
        let summary = self.execute_statement(statement, store, &mut writer).await?;
        let json = &mut writer.output.json;
        json.write_raw("],");
        json.write_summary(summary);
        json.write_raw(r#","rows_read":"#);
        json.write_json(&writer.row_count);
        json.write_raw(r#","rows_written":"#);
        json.write_json(&summary.affected_row_count);
        json.write_raw(r#","query_duration_ms":"#);
        json.write_json(&(start_time.elapsed().as_micros() as f64 / 1000.0));
        json.write_raw("}");
        Ok(())
    }

    /// A batch that is one whole transaction can join a group commit, because its output can be discarded.
    /// It then fails as a whole if no step's result is final.
    async fn write_batch_result(
        &mut self,
        batch: &Batch<'_>,
        store: &SqlStore,
        output: &mut Output,
        is_closing: &mut Option<impl Future<Output = bool>>,
    ) -> SqlResult<()> {
        let statements = (batch.steps.iter())
            .map(|step| store.resolve_sql(&step.statement.source).unwrap_or_default());
        let mut speculation = is_repeatable_transaction(statements)
            .then(|| self.session.begin_speculation())
            .flatten();
        let start_length = output.get_length();
        let request_state =
            (self.admission.clone(), self.prerequisite_error.clone(), self.first_error.clone());
        loop {
            self.monitor.begin_attempt();
            self.write_step_results(batch, store, output, is_closing).await;
            let outcome = match &mut speculation {
                Some(speculation) => self.session.validate_speculation(speculation).await,
                None => AttemptOutcome::Final,
            };
            let is_final = matches!(outcome, AttemptOutcome::Final);
            self.monitor.finish_attempt(is_final);
            if is_final {
                return Ok(());
            }
            self.end_work();
            output.truncate_to(start_length);
            (self.admission, self.prerequisite_error, self.first_error) = request_state.clone();
            if let AttemptOutcome::Error(error) = outcome {
                self.decide_admission(Some(&error));
                self.monitor.count_error(&error);
                self.first_error.get_or_insert_with(|| error.clone());
                return Err(error);
            }
        }
    }

    async fn write_step_results(
        &mut self,
        batch: &Batch<'_>,
        store: &SqlStore,
        output: &mut Output,
        is_closing: &mut Option<impl Future<Output = bool>>,
    ) {
        let is_setting = |source: &SqlSource<'_>| {
            let sql = store.resolve_sql(source).unwrap_or_default();
            classify_control_statement(sql) == Some(ControlStatement::Setting)
        };
        let mut outcomes = Vec::with_capacity(batch.steps.len());
        let mut errors = JsonBuffer::default();
        errors.write_raw(r#"],"step_errors":["#);
        output.json.write_raw(r#"{"step_results":["#);
        for step in &batch.steps {
            output.json.write_separator();
            errors.write_separator();
            if !step.is_enabled(&outcomes, self.is_autocommit()) {
                output.json.write_raw("null");
                errors.write_raw("null");
                outcomes.push(StepOutcome::Skipped);
                continue;
            }
            let start_length = output.get_length();
            let sql = store.resolve_sql(&step.statement.source).unwrap_or_default();
            let mut result = Ok(());
            // `migrate()` restores `foreign_keys` after its commit.
            if self.session.may_commit_unused_object(sql)
                && batch.ends_after_success(&mut outcomes, true, is_setting)
            {
                result = self.refuse_final_commit(sql, is_closing).await;
            }
            if result.is_ok() {
                result = match output.reserve_bytes(errors.0.len()) {
                    Ok(()) => self.write_statement_result(&step.statement, store, output).await,
                    Err(error) => Err(self.refuse_statement(&step.statement, store, error).await),
                };
            }
            if result.is_ok()
                && batch.ends_after_success(&mut outcomes, self.is_autocommit(), |_| false)
            {
                result = self.refuse_unused_state(is_closing).await;
            }
            if let Err(error) = result {
                output.truncate_to(start_length);
                output.json.write_raw("null");
                // A terminated session runs no later statement, which could miss these settings.
                if [MIGRATION_PROLOGUE, MIGRATION_EPILOGUE].contains(&sql) && self.is_terminated() {
                    errors.write_raw("null");
                    outcomes.push(StepOutcome::Skipped);
                    continue;
                }
                errors.write_error(&error);
                outcomes.push(StepOutcome::Failed);
            } else {
                errors.write_raw("null");
                outcomes.push(StepOutcome::Succeeded);
            }
        }
        output.json.0.append(&mut errors.0);
        output.json.write_raw("]}");
    }
}

pub fn create_repeated_commit_error() -> SqlError {
    let message = "the transaction's stream was lost, as when its query node fails. It was rolled \
                   back, unless an earlier request committed it; send ROLLBACK, and then read the outcome";
    error!(OutcomeUnknown, "{message}").into()
}

struct ResultWriter<'a> {
    output: &'a mut Output,
    /// The length of `output` before the result.
    start_length: usize,
    returns_rows: bool,
    row_count: u64,
}

impl RowVisitor for ResultWriter<'_> {
    fn can_discard_result(&self) -> bool {
        true
    }

    fn discard_result(&mut self) {
        self.output.truncate_to(self.start_length);
        self.row_count = 0;
    }

    fn reserve_columns(&mut self, columns: &[Column]) -> SqlResult<()> {
        Ok(self.output.reserve_columns(columns)?)
    }

    fn visit_columns(&mut self, columns: &[Column]) {
        self.output.json.write_raw("{");
        self.output.json.write_columns(columns);
        self.output.json.write_raw(r#","rows":["#);
    }

    async fn visit_row(&mut self, mut row: Row<'_>) -> SqlResult<()> {
        self.row_count += 1;
        if self.returns_rows {
            self.output.json.write_separator();
            self.output.write_row(&mut row)?;
        }
        Ok(())
    }
}
