//! Takes one statement through scheduling, retries, compilation and execution.

use std::pin::pin;

use pagefork_executor::{reach_sql_thread, set_task_priority, yield_after_slice};
use pagefork_protocol::tenant::Position;
use pagefork_scheduler::Priority;
use pagefork_types::error;
use rusqlite::ffi;
use tokio::time::Instant;

use super::{Session, SpeculationState, TransactionEvent};
use crate::{
    Arguments, Interrupt, RowVisitor, SqlError, SqlResult, SqliteEngine, StatementDescription,
    authorizer_state::SqlSource,
    coroutine::Runner,
    memory::charge_wait,
    pragma::{InterceptedPragma, PragmaPolicy, get_pragma_policy, parse_timeout_millis},
    sandbox::MAX_SQL_BYTES,
    sql_text::{
        ControlStatement, StatementKind, classify_control_statement, may_add_data, may_create_name,
    },
    statement::Statement,
};

const MAX_BUSY_TIMEOUT_MILLIS: u32 = 600_000;
/// A writer that holds the lock conflicts only if the lock was lost, as in a leader change.
const MAX_CONFLICT_RETRIES: usize = 8;

/// Ends the session unless its statement ran to completion.
struct CancellationGuard<'a>(&'a mut Session);

impl Drop for CancellationGuard<'_> {
    fn drop(&mut self) {
        if self.0.is_cancelled {
            self.0.connection = None;
            self.0.apply_event(TransactionEvent::DropStatement);
        }
    }
}

/// What to do with a statement.
pub(super) enum Action<'a, V> {
    Execute(Arguments<'a>, &'a mut V),
    Describe(&'a mut Option<StatementDescription>),
}

impl Session {
    pub(super) async fn schedule_action<V: RowVisitor>(
        &mut self,
        sql: &str,
        kind: StatementKind,
        action: Action<'_, V>,
    ) -> SqlResult<()> {
        if sql.len() > MAX_SQL_BYTES {
            let message =
                format!("a statement of {} bytes exceeds the limit of {MAX_SQL_BYTES}", sql.len());
            return Err(SqlError::from_result_code(ffi::SQLITE_TOOBIG, message));
        }
        self.speculation.check_attempt()?;
        if std::mem::replace(&mut self.is_cancelled, true) {
            return Err(SqlError::create_cancellation());
        }
        let engine = self.engine.clone();
        let guard = CancellationGuard(self);
        yield_after_slice().await;
        let result = guard.0.retry_action(&engine, sql, kind, action).await;
        guard.0.is_cancelled = false;
        result.inspect_err(|error| guard.0.speculation.record_error(error))
    }

    async fn retry_action<V: RowVisitor>(
        &mut self,
        engine: &SqliteEngine,
        sql: &str,
        kind: StatementKind,
        mut action: Action<'_, V>,
    ) -> SqlResult<()> {
        let has_temporary_database =
            self.connection.as_ref().is_some_and(|connection| connection.has_temporary_database());
        // A write to a temporary table must not wait for the branch lock.
        let mut takes_lock =
            kind.is_write() && (!has_temporary_database || kind == StatementKind::BeginImmediate);
        let is_first_access = !self.has_read();
        let was_autocommit = self.is_autocommit();
        let is_description = matches!(action, Action::Describe(_));
        let defers_foreign_keys =
            self.connection.as_ref().is_some_and(|connection| connection.defers_next_transaction());
        let needs_validation = match is_description {
            true => classify_control_statement(sql).is_none(),
            false => {
                !matches!(kind, StatementKind::EndTransaction | StatementKind::RollbackToSavepoint)
            }
        };
        let mut retry_count = 0;
        let is_rollback = kind == StatementKind::EndTransaction
            && classify_control_statement(sql) == Some(ControlStatement::Rollback);
        loop {
            let interrupt = if is_rollback { Interrupt::default() } else { self.interrupt.clone() };
            let (tenant_id, start_time) = (self.branch.tenant_id, Instant::now());
            let budget = &engine.0.scratch_space.memory_budget;
            let mut memory = budget.create_statement_memory(tenant_id, self.has_lock());
            // A writer queues before it takes the lock, and a reader just before it takes its connection.
            if takes_lock {
                interrupt.run_until_requested(memory.wait_for_start(is_first_access)).await?;
                memory.has_lock = true;
            }
            let transaction = {
                let lookup = pin!(self.look_up_branch(needs_validation, takes_lock));
                interrupt.run_until_requested(charge_wait(Some(&mut memory), lookup)).await??
            };
            reach_sql_thread().await;
            // The end of a transaction frees memory.
            let mut memory = (kind != StatementKind::EndTransaction).then_some(memory);
            if let Some(memory) = &mut memory {
                interrupt.run_until_requested(memory.wait_for_start(is_first_access)).await?;
            }
            let runner = &mut engine.0.stacks.create_runner().await?;
            runner.memory = memory;
            if transaction.is_some() && !takes_lock && self.position == Position::Head {
                engine.0.record_read_start(tenant_id, start_time);
            }
            let mut result =
                self.attach_connection(runner, transaction, kind, is_description).await;
            if let Some(connection) = self.connection.as_mut().filter(|_| defers_foreign_keys) {
                result = result.and(Box::pin(connection.restore_key_deferral(runner)).await);
            }
            if result.is_ok() {
                self.publish_lock(self.has_lock());
                runner.interrupt = interrupt;
                result = self.perform_action(runner, sql, kind, &mut action).await;
                runner.interrupt = Interrupt::default();
            }
            // Compilation can read, as for a virtual table.
            if let Some(connection) =
                self.connection.as_mut().filter(|_| defers_foreign_keys && is_description)
            {
                result = result.and(Box::pin(connection.restore_key_deferral(runner)).await);
            }
            let has_conflict = self.finish_statement(runner, kind, result.is_err()).await;
            self.publish_lock(self.has_lock());
            let can_retry = matches!(self.speculation, SpeculationState::Inactive)
                && is_first_access
                && !self.has_read()
                && self.is_autocommit() == was_autocommit;
            if result.is_ok() || !has_conflict || !can_retry || retry_count == MAX_CONFLICT_RETRIES
            {
                return result;
            }
            (takes_lock, retry_count) = (true, retry_count + 1);
        }
    }

    fn has_lock(&self) -> bool {
        let transaction =
            self.connection.as_ref().and_then(|connection| connection.get_transaction());
        transaction.is_some_and(|it| it.write_access.as_ref().is_some_and(|it| it.lock.is_some()))
    }

    async fn perform_action<V: RowVisitor>(
        &mut self,
        runner: &mut Runner<'_>,
        sql: &str,
        kind: StatementKind,
        action: &mut Action<'_, V>,
    ) -> SqlResult<()> {
        let connection = self.connection.as_mut().expect("a connection was attached");
        if let Some(transaction) = connection.get_transaction() {
            set_task_priority(Priority::from_protection(transaction.get_info().is_protected));
            self.is_throwaway = Some(transaction.get_info().is_throwaway);
        }
        let (cached_sql, mut statement) = match kind
            .is_cacheable()
            .then(|| connection.statements.take_statement(sql))
            .flatten()
        {
            Some((cached_sql, statement)) => (Some(cached_sql), statement),
            None => (None, connection.prepare_statement(runner, sql, SqlSource::Tenant).await?),
        };
        let pragma = connection.get_context().authorizer.intercepted_pragma.take();
        if let Some(pragma) = pragma.filter(|_| !kind.is_cacheable()) {
            if matches!(action, Action::Execute(..)) && !pragma.is_query() {
                self.assign_pragma(runner, &pragma).await?;
            }
            statement = self.prepare_pragma_result(runner, &pragma).await?.unwrap_or(statement);
        }

        let connection = self.connection.as_mut().expect("a connection was attached");
        let (arguments, visitor) = match action {
            Action::Execute(arguments, visitor) => (*arguments, &mut **visitor),
            Action::Describe(description) => {
                **description = Some(statement.describe());
                return Ok(());
            }
        };
        if matches!(kind, StatementKind::SchemaChange { .. }) {
            Box::pin(connection.check_indexed_stored_columns(runner, sql)).await?;
            if !self.state.settings.0.contains_key("foreign_keys") {
                Box::pin(connection.refuse_cascading_drop(runner)).await?;
            }
        }
        if let Some(mut transaction) = connection.get_transaction() {
            transaction.may_add_data |= may_add_data(sql, kind);
            transaction.is_running_query = kind == StatementKind::Query;
        }
        // Neither the keywords nor the authorizer reveal every temporary object.
        let temporary_schema_version = match may_create_name(sql, kind) {
            true => Box::pin(connection.read_temporary_schema_version(runner)).await?,
            false => None,
        };
        connection.load_counters(self.state.counters);
        let result = connection.run_statement(runner, &mut statement, arguments, visitor).await;
        let has_conflict =
            connection.get_transaction().is_some_and(|transaction| transaction.has_conflict);
        if !has_conflict && !matches!(result, Err(SqlError::Sql { code: "ARGS_INVALID", .. })) {
            self.state.counters = connection.read_counters();
        }
        match cached_sql {
            Some(cached_sql) => connection.statements.add_statement(cached_sql, statement),
            None if kind.is_cacheable() => connection.statements.add_statement(sql, statement),
            None => {}
        }
        // No error may follow a commit.
        let is_committed =
            connection.get_transaction().is_some_and(|transaction| transaction.is_committed);
        if temporary_schema_version.is_some() && result.is_ok() && !is_committed {
            self.unused_state.has_new_temporary_object = temporary_schema_version
                != Box::pin(connection.read_temporary_schema_version(runner)).await?;
        }
        result.map_err(|cause| match cause {
            // `OR FAIL` commits the rows that precede the violation.
            SqlError::Sql { code, .. } if code.starts_with("SQLITE_CONSTRAINT") => cause,
            _ if is_committed => {
                error!(OutcomeUnknown, "the statement failed after it had committed: {cause}")
                    .into()
            }
            _ => cause,
        })
    }

    async fn assign_pragma(
        &mut self,
        runner: &mut Runner<'_>,
        pragma: &InterceptedPragma,
    ) -> SqlResult<()> {
        let InterceptedPragma { name, value: Some(value) } = pragma else { return Ok(()) };
        let connection = self.connection.as_mut().expect("a connection was attached");
        // If the parsed schema has no table, SQLite would write text in another encoding than the header's.
        // Outside a transaction, the next statement parses the schema again.
        let has_fixed_encoding = name == "encoding"
            && !connection.is_autocommit()
            && Box::pin(connection.query_integer(runner, "PRAGMA schema_version")).await?
                != Some(0);
        match get_pragma_policy(name) {
            _ if has_fixed_encoding => {}
            PragmaPolicy::Flag if name == "foreign_keys" && !connection.is_autocommit() => {
                return Ok(());
            }
            // The next statement takes a connection that has the new settings.
            PragmaPolicy::Flag
                if connection.is_autocommit() && !connection.may_have_session_state() => {}
            PragmaPolicy::Flag | PragmaPolicy::Setting => {
                connection.get_context().authorizer.has_run_pragma.set(true);
                connection.apply_setting(runner, name, value, true).await?
            }
            _ => {
                if name == "busy_timeout" {
                    self.state.busy_timeout_millis =
                        Some(parse_timeout_millis(value).min(MAX_BUSY_TIMEOUT_MILLIS));
                }
                return Ok(());
            }
        }
        // `auto_vacuum` can be stored in the database.
        let is_stored =
            connection.get_transaction().is_some_and(|transaction| transaction.is_committed);
        if !is_stored {
            self.unused_state.add_setting_name(name);
        }
        self.state.settings.0.insert(name.clone(), value.clone());
        Ok(())
    }

    async fn prepare_pragma_result(
        &mut self,
        runner: &mut Runner<'_>,
        pragma: &InterceptedPragma,
    ) -> SqlResult<Option<Statement>> {
        let connection = self.connection.as_mut().expect("a connection was attached");
        let lsn =
            connection.get_transaction().map_or(0, |transaction| transaction.get_info().lsn.0);
        match pragma.get_result_sql(self.state.get_busy_timeout_millis(), lsn) {
            Some(sql) => {
                connection.prepare_statement(runner, &sql, SqlSource::Engine).await.map(Some)
            }
            None => Ok(None),
        }
    }
}
