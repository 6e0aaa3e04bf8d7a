//! One client's view of a branch: settings, counters and at most one transaction.
//!
//! Invariants:
//! - A session holds a snapshot, a branch lock and a connection only while a transaction is open.
//!   The exception is a connection with state that cannot be copied, such as temporary tables.
//! - The snapshot changes only while SQLite has read nothing in the transaction.

use std::{
    pin::pin,
    sync::Arc,
    time::{Duration, Instant},
};

use pagefork_client::BranchAddress;
use pagefork_protocol::tenant::{Position, Principal};
use pagefork_types::{ErrorCode, Lsn};
use rusqlite::ffi;
use serde::{Deserialize, Serialize};

use crate::{
    Arguments, ExecutionSummary, RowVisitor, SqlError, SqlResult, SqliteEngine,
    StatementDescription,
    connection::{Connection, get_shareable_tag},
    coroutine::Runner,
    counters::SessionCounters,
    database_file::{Transaction, WriteAccess, check_timeline, convert_lock_error},
    pool::PoolKey,
    pragma::{InterceptedPragma, PragmaPolicy, PragmaSettings, get_pragma_policy},
    sandbox::{MAX_SQL_BYTES, SqlSource},
    scheduler::TimeSlice,
    sql_text::{StatementKind, classify_statement, split_first_statement},
    statement::Statement,
};

const DEFAULT_BUSY_TIMEOUT_MILLIS: u32 = 5_000;
const MAX_BUSY_TIMEOUT_MILLIS: u32 = 600_000;
/// An open transaction checks this often that its branch and its token are still valid.
const VALIDATION_INTERVAL: Duration = Duration::from_secs(1);
/// A writer that holds the lock conflicts only if the lock was lost, as in a leader change.
const MAX_CONFLICT_RETRIES: usize = 8;

/// What a session remembers between transactions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionState {
    settings: PragmaSettings,
    busy_timeout_millis: Option<u32>,
    counters: SessionCounters,
}

impl SessionState {
    fn get_busy_timeout_millis(&self) -> u32 {
        self.busy_timeout_millis.unwrap_or(DEFAULT_BUSY_TIMEOUT_MILLIS)
    }
}

/// The state of one SQL connection. Dropping it rolls back its transaction.
///
/// Statements run on the calling task. Dropping the future of one stops it and ends the session:
/// every later call fails.
pub struct Session {
    engine: SqliteEngine,
    branch: Arc<BranchAddress>,
    position: Position,
    state: SessionState,
    connection: Option<Box<Connection>>,
    transaction: TransactionState,
    commit_lsn: Option<Lsn>,
    read_lsn: Option<Lsn>,
    unyielded_time: Duration,
    is_cancelled: bool,
}

#[derive(Default)]
struct TransactionState {
    /// A deferred BEGIN reaches SQLite with the next statement, which decides the kind of lookup.
    has_pending_begin: bool,
    is_read_only: bool,
    validated_at: Option<Instant>,
    has_run_schema_change: bool,
    has_failed_schema_change: bool,
}

/// Ends the session unless its statement ran to completion.
struct CancellationGuard<'a>(&'a mut Session);

impl Drop for CancellationGuard<'_> {
    fn drop(&mut self) {
        if self.0.is_cancelled {
            self.0.connection = None;
            self.0.transaction = TransactionState::default();
        }
    }
}

/// What to do with a statement.
enum Action<'a, V> {
    Execute(Arguments<'a>, &'a mut V),
    Describe(&'a mut Option<StatementDescription>),
}

impl Session {
    pub(crate) fn new(
        engine: SqliteEngine,
        branch: BranchAddress,
        position: Position,
        state: SessionState,
    ) -> Self {
        Self {
            engine,
            branch: Arc::new(branch),
            position,
            state,
            connection: None,
            transaction: TransactionState::default(),
            commit_lsn: None,
            read_lsn: None,
            unyielded_time: Duration::ZERO,
            is_cancelled: false,
        }
    }

    /// Runs exactly one statement.
    pub async fn execute(
        &mut self,
        sql: &str,
        arguments: Arguments<'_>,
        visitor: &mut impl RowVisitor,
    ) -> SqlResult<ExecutionSummary> {
        let kind = classify_statement(sql);
        let has_arguments = !arguments.positional.is_empty() || !arguments.named.is_empty();
        match kind {
            _ if has_arguments || self.is_cancelled => {}
            StatementKind::BeginDeferred { is_read_only } if self.is_autocommit() => {
                self.transaction = TransactionState {
                    has_pending_begin: true,
                    is_read_only,
                    ..TransactionState::default()
                };
                visitor.visit_columns(&[]);
                return Ok(ExecutionSummary::default());
            }
            StatementKind::EndTransaction if self.transaction.has_pending_begin => {
                self.transaction = TransactionState::default();
                visitor.visit_columns(&[]);
                return Ok(ExecutionSummary::default());
            }
            _ => {}
        }
        self.schedule_action(sql, kind, Action::Execute(arguments, visitor)).await?;
        let SessionCounters { last_insert_rowid, change_count, .. } = self.state.counters;
        Ok(match kind {
            StatementKind::RowChange => ExecutionSummary {
                affected_row_count: change_count as u64,
                last_insert_rowid: Some(last_insert_rowid),
            },
            _ => ExecutionSummary::default(),
        })
    }

    /// Runs statements separated by semicolons until one fails, and discards their rows.
    pub async fn execute_sequence(&mut self, mut sql: &str) -> SqlResult<()> {
        while let Some((statement, remainder)) = split_first_statement(sql) {
            self.execute(statement, Arguments::default(), &mut ()).await?;
            sql = remainder;
        }
        Ok(())
    }

    pub async fn describe(&mut self, sql: &str) -> SqlResult<StatementDescription> {
        let mut description = None;
        let kind = StatementKind::Other { is_write: false };
        self.schedule_action::<()>(sql, kind, Action::Describe(&mut description)).await?;
        Ok(description.expect("a successful action sets the description"))
    }

    pub fn is_autocommit(&self) -> bool {
        !self.transaction.has_pending_begin
            && self.connection.as_ref().is_none_or(|connection| connection.is_autocommit())
    }

    /// Returns the LSN of the last commit since the previous call, else of the last snapshot read.
    pub fn take_lsn(&mut self) -> Option<Lsn> {
        self.commit_lsn.take().or(self.read_lsn.take())
    }

    /// Later transactions run as `principal`.
    pub fn set_principal(&mut self, principal: Principal) {
        if self.branch.principal != principal {
            Arc::make_mut(&mut self.branch).principal = principal;
        }
    }

    /// Returns `None` if the session cannot leave this node: it is in a transaction, has temporary
    /// objects, or was cancelled.
    pub fn export_state(&self) -> Option<SessionState> {
        let is_movable = self.is_autocommit() && self.connection.is_none() && !self.is_cancelled;
        is_movable.then(|| self.state.clone())
    }

    async fn schedule_action<V: RowVisitor>(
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
        if std::mem::replace(&mut self.is_cancelled, true) {
            return Err(SqlError::create_cancellation());
        }
        let (engine, mut unyielded_time) = (self.engine.clone(), self.unyielded_time);
        let guard = CancellationGuard(self);
        let time_slice = TimeSlice::new();
        let result = {
            let statement = pin!(guard.0.retry_action(&engine, &time_slice, sql, kind, action));
            engine.0.scheduler.run_statement(&time_slice, &mut unyielded_time, statement).await
        };
        guard.0.unyielded_time = unyielded_time;
        guard.0.is_cancelled = false;
        result
    }

    async fn retry_action<V: RowVisitor>(
        &mut self,
        engine: &SqliteEngine,
        time_slice: &TimeSlice,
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
        let mut retry_count = 0;
        loop {
            let transaction = self.look_up_branch(kind, takes_lock).await?;
            let runner = &mut engine.0.stacks.create_runner(time_slice)?;
            let mut result = self.attach_connection(runner, transaction).await;
            if result.is_ok() {
                result = self.perform_action(runner, sql, kind, &mut action).await;
            }
            let has_conflict = self.finish_statement(runner, kind, result.is_ok()).await;
            let can_retry =
                is_first_access && !self.has_read() && self.is_autocommit() == was_autocommit;
            if result.is_ok() || !has_conflict || !can_retry || retry_count == MAX_CONFLICT_RETRIES
            {
                return result;
            }
            (takes_lock, retry_count) = (true, retry_count + 1);
        }
    }

    async fn perform_action<V: RowVisitor>(
        &mut self,
        runner: &mut Runner<'_>,
        sql: &str,
        kind: StatementKind,
        action: &mut Action<'_, V>,
    ) -> SqlResult<()> {
        let connection = self.connection.as_mut().expect("a connection was attached");
        let (cached_sql, mut statement) =
            match kind.is_cacheable().then(|| connection.take_cached_statement(sql)).flatten() {
                Some((cached_sql, statement)) => (Some(cached_sql), statement),
                None => (None, connection.prepare_statement(runner, sql, SqlSource::Tenant).await?),
            };
        let pragma = connection.get_context().authorizer.intercepted_pragma.take();
        if let Some(pragma) = pragma.filter(|_| !kind.is_cacheable()) {
            if matches!(action, Action::Execute(..)) {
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
        connection.load_counters(self.state.counters);
        let result = connection.run_statement(runner, &mut statement, arguments, visitor).await;
        let has_conflict =
            connection.get_transaction().is_some_and(|transaction| transaction.has_conflict);
        if !has_conflict && !matches!(result, Err(SqlError::Sql { code: "ARGS_INVALID", .. })) {
            self.state.counters = connection.read_counters(kind == StatementKind::RowChange);
        }
        match cached_sql {
            Some(cached_sql) => connection.cache_statement(cached_sql, statement),
            None if kind.is_cacheable() => connection.cache_statement(sql, statement),
            None => {}
        }
        result
    }

    async fn assign_pragma(
        &mut self,
        runner: &mut Runner<'_>,
        pragma: &InterceptedPragma,
    ) -> SqlResult<()> {
        let InterceptedPragma { name, value: Some(value) } = pragma else { return Ok(()) };
        let connection = self.connection.as_mut().expect("a connection was attached");
        match get_pragma_policy(name) {
            PragmaPolicy::Flag if name == "foreign_keys" && !connection.is_autocommit() => {
                return Ok(());
            }
            // The next statement takes a connection that has the new settings.
            PragmaPolicy::Flag
                if connection.is_autocommit() && !connection.may_have_session_state() => {}
            PragmaPolicy::Flag | PragmaPolicy::Setting => {
                connection.apply_setting(runner, name, value, true).await?
            }
            _ => {
                if let ("busy_timeout", Ok(millis)) = (name.as_str(), value.parse::<i64>()) {
                    self.state.busy_timeout_millis =
                        Some(millis.clamp(0, MAX_BUSY_TIMEOUT_MILLIS.into()) as u32);
                }
                return Ok(());
            }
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

    fn get_busy_timeout(&self) -> Duration {
        Duration::from_millis(self.state.get_busy_timeout_millis().into())
    }

    /// Returns whether SQLite has accessed the database in the open transaction.
    fn has_read(&self) -> bool {
        self.connection
            .as_ref()
            .is_some_and(|connection| connection.get_transaction_state() != ffi::SQLITE_TXN_NONE)
    }

    /// Returns the snapshot for the next statement, or `None` if the current one stays.
    async fn look_up_branch(
        &mut self,
        kind: StatementKind,
        takes_lock: bool,
    ) -> SqlResult<Option<Transaction>> {
        let current_info = self
            .connection
            .as_ref()
            .and_then(|connection| Some(*connection.get_transaction()?.get_info()));
        let can_write = self.position == Position::Head && !self.transaction.is_read_only;
        let takes_lock = takes_lock && can_write && !self.has_read();
        let busy_timeout = self.get_busy_timeout();
        let (engine, branch) = (&*self.engine.0, &self.branch);
        if let Some(info) = current_info.filter(|_| !takes_lock) {
            let is_due = self
                .transaction
                .validated_at
                .is_none_or(|time| time.elapsed() >= VALIDATION_INTERVAL);
            if is_due && kind != StatementKind::EndTransaction {
                check_timeline(
                    &info,
                    engine.client.open_snapshot(branch, Position::Head).await?.get_info(),
                )?;
                self.transaction.validated_at = Some(Instant::now());
            }
            return Ok(None);
        }

        let locked_snapshot = match takes_lock {
            true => match engine.client.lock_branch(branch, busy_timeout).await {
                Ok(locked_snapshot) => Some(locked_snapshot),
                // SQLite refuses the statement if it does write to the branch.
                Err(error) if error.code == ErrorCode::PermissionDenied => None,
                Err(error) => return Err(convert_lock_error(error)),
            },
            false => None,
        };
        let (snapshot, lock) = match locked_snapshot {
            Some((snapshot, lock)) => (snapshot, Some(lock)),
            None => (engine.client.open_snapshot(branch, self.position).await?, None),
        };
        if let Some(info) = current_info {
            check_timeline(&info, snapshot.get_info())?;
        }
        self.transaction.validated_at = Some(Instant::now());
        let write_access = can_write.then(|| WriteAccess {
            client: engine.client.clone(),
            branch: branch.clone(),
            lock,
        });
        Ok(Some(Transaction::new(snapshot, write_access, engine.temporary_directory.clone())))
    }

    async fn attach_connection(
        &mut self,
        runner: &mut Runner<'_>,
        transaction: Option<Transaction>,
    ) -> SqlResult<()> {
        let engine = &*self.engine.0;
        if let Some(transaction) = transaction {
            if self.connection.is_none()
                && let Some(engine_tag) = get_shareable_tag(&transaction)
            {
                let (tenant_id, settings) = (self.branch.tenant_id, self.state.settings.clone());
                self.connection = engine.connections.take_connection(&PoolKey {
                    tenant_id,
                    engine_tag,
                    settings,
                });
            }
            match &mut self.connection {
                Some(connection) => connection.begin_transaction(runner, transaction).await?,
                None => {
                    self.connection = Some(
                        Connection::open(engine, runner, transaction, &self.state.settings).await?,
                    )
                }
            }
        }
        let busy_timeout = self.get_busy_timeout();
        let connection = self.connection.as_mut().expect("an open transaction has a connection");
        if let Some(mut transaction) = connection.get_transaction() {
            transaction.busy_timeout = busy_timeout;
        }
        if self.transaction.has_pending_begin {
            connection.query_integer(runner, "BEGIN").await?;
            self.transaction.has_pending_begin = false;
        }
        Ok(())
    }

    /// Releases what the session no longer needs. Returns whether another writer's commit made the
    /// statement fail before its visitor saw anything.
    async fn finish_statement(
        &mut self,
        runner: &mut Runner<'_>,
        kind: StatementKind,
        is_success: bool,
    ) -> bool {
        let Some(connection) = &mut self.connection else { return false };
        if matches!(kind, StatementKind::SchemaChange { .. }) {
            self.transaction.has_run_schema_change = true;
            self.transaction.has_failed_schema_change |= !is_success;
        }
        let is_writing = connection.get_transaction_state() == ffi::SQLITE_TXN_WRITE;
        let has_called_visitor = connection.has_called_visitor;
        let mut has_conflict = false;
        if let Some(mut transaction) = connection.get_transaction() {
            has_conflict = std::mem::take(&mut transaction.has_conflict) && !has_called_visitor;
            let lsn =
                if transaction.is_committed { &mut self.commit_lsn } else { &mut self.read_lsn };
            *lsn = Some(transaction.get_info().lsn);
            if let Some(access) = transaction.write_access.as_mut().filter(|_| !is_writing) {
                access.lock = None;
            }
        }
        if connection.is_autocommit() {
            self.release_connection(runner).await;
        }
        has_conflict
    }

    async fn release_connection(&mut self, runner: &mut Runner<'_>) {
        let Some(mut connection) = self.connection.take() else { return };
        let keeps_connection = connection.has_session_state(runner).await;
        let TransactionState { has_run_schema_change, has_failed_schema_change, .. } =
            self.transaction;
        if !self.transaction.has_pending_begin {
            self.transaction = TransactionState::default();
        }
        connection.end_transaction(has_run_schema_change, has_failed_schema_change);
        if keeps_connection {
            self.connection = Some(connection);
        } else if let Some(engine_tag) =
            connection.engine_tag.filter(|_| !connection.has_temporary_database())
        {
            connection.release_pager_memory();
            let (tenant_id, settings) = (self.branch.tenant_id, connection.settings.clone());
            self.engine
                .0
                .connections
                .add_connection(PoolKey { tenant_id, engine_tag, settings }, connection);
        }
    }
}
