//! One client's view of a branch: settings, counters and at most one transaction.
//!
//! Invariants:
//! - A session holds a snapshot, a branch lock and a connection only while a transaction is open.
//!   The exception is a connection with state that cannot be copied, such as temporary tables.
//! - The snapshot changes only while SQLite has read nothing in the transaction.

mod actions;
mod forwarded_writes;
mod idle_lock;
mod replay;
pub(crate) mod speculation;
pub(crate) mod transaction_state;
mod transactions;
mod unused_state;

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant},
};

use pagefork_protocol::tenant::{Position, Principal};
use pagefork_store_client::BranchAddress;
use pagefork_types::Lsn;
use serde::{Deserialize, Serialize};

use self::{
    actions::Action,
    speculation::SpeculationState,
    transaction_state::{AccessMode, TransactionEvent, TransactionState},
    unused_state::UnusedState,
};
use crate::{
    Arguments, ExecutionSummary, Interrupt, RowVisitor, SqlResult, SqliteEngine,
    StatementDescription,
    connection::Connection,
    counters::SessionCounters,
    forwarding::commit_slot::CommitSlot,
    pragma::PragmaSettings,
    sql_text::{StatementKind, classify_statement, parse_flag_assignment, split_first_statement},
};

const DEFAULT_BUSY_TIMEOUT_MILLIS: u32 = 5_000;
/// An open transaction checks this often that its branch and its token are still valid.
const VALIDATION_INTERVAL: Duration = Duration::from_secs(1);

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
/// A server runs statements inside [`SqliteEngine::run_task`]. Dropping the future of one stops it and ends the session:
/// every later call fails until [`Self::restore_state`].
pub struct Session {
    engine: SqliteEngine,
    branch: Arc<BranchAddress>,
    key_id: Option<u64>,
    position: Position,
    state: SessionState,
    connection: Option<Box<Connection>>,
    transaction: TransactionState,
    /// When a lookup last checked the branch and the token of the current snapshot.
    validated_at: Option<Instant>,
    speculation: SpeculationState,
    /// Set in the session that runs another node's write.
    commit_slot: Option<Arc<CommitSlot>>,
    commit_lsn: Option<Lsn>,
    read_lsn: Option<Lsn>,
    is_throwaway: Option<bool>,
    is_cancelled: bool,
    interrupt: Interrupt,
    /// See [`Self::observe_lock`].
    lock_flag: Option<Arc<AtomicBool>>,
    unused_state: UnusedState,
}

impl SqliteEngine {
    /// Performs no I/O. A session at any position but `Position::Head` is read-only.
    pub fn open_session(&self, branch: BranchAddress, position: Position) -> Session {
        self.restore_session(branch, position, SessionState::default())
    }

    /// Continues a session from [`Session::export_state`], on any node. Performs no I/O.
    pub fn restore_session(
        &self,
        branch: BranchAddress,
        position: Position,
        state: SessionState,
    ) -> Session {
        Session::new(self.clone(), branch, position, state)
    }
}

impl Session {
    fn new(
        engine: SqliteEngine,
        branch: BranchAddress,
        position: Position,
        state: SessionState,
    ) -> Self {
        Self {
            engine,
            branch: Arc::new(branch),
            key_id: None,
            position,
            state,
            connection: None,
            transaction: TransactionState::Autocommit,
            validated_at: None,
            speculation: SpeculationState::Inactive,
            commit_slot: None,
            commit_lsn: None,
            read_lsn: None,
            is_throwaway: None,
            is_cancelled: false,
            interrupt: Interrupt::default(),
            lock_flag: None,
            unused_state: UnusedState::default(),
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
        self.update_unused_state(sql);
        if self.speculation.is_forwarded() && Box::pin(self.replay_statement(sql, visitor)).await? {
            return Ok(self.create_summary(kind));
        }
        let has_arguments = !arguments.positional.is_empty() || !arguments.named.is_empty();
        match kind {
            _ if has_arguments || self.is_cancelled => {}
            StatementKind::BeginDeferred { is_read_only } if self.is_autocommit() => {
                let mode = if is_read_only { AccessMode::ReadOnly } else { AccessMode::ReadWrite };
                self.apply_event(TransactionEvent::BeginDeferred(mode));
                visitor.visit_columns(&[]);
                return Ok(ExecutionSummary::default());
            }
            StatementKind::EndTransaction
                if matches!(self.transaction, TransactionState::Deferred(_))
                    // Only SQLite's own end of a transaction resets `defer_foreign_keys`.
                    && !self.connection.as_ref().is_some_and(|it| it.defers_next_transaction()) =>
            {
                // The transaction is empty, so a commit and a rollback have the same effect.
                self.apply_event(TransactionEvent::ClientRollback);
                visitor.visit_columns(&[]);
                return Ok(ExecutionSummary::default());
            }
            // The next statement takes a connection that has the new settings.
            StatementKind::Other { .. } if self.is_autocommit() && self.connection.is_none() => {
                if let Some((name, value)) = parse_flag_assignment(sql) {
                    self.unused_state.add_setting_name(&name);
                    self.state.settings.0.insert(name, value);
                    visitor.visit_columns(&[]);
                    return Ok(ExecutionSummary::default());
                }
            }
            _ => {}
        }
        if kind == StatementKind::RowChange {
            self.execute_row_change(sql, arguments, visitor).await?;
        } else {
            self.schedule_action(sql, kind, Action::Execute(arguments, visitor)).await?;
        }
        Ok(self.create_summary(kind))
    }

    fn create_summary(&self, kind: StatementKind) -> ExecutionSummary {
        let SessionCounters { last_insert_rowid, change_count, .. } = self.state.counters;
        match kind {
            StatementKind::RowChange => ExecutionSummary {
                affected_row_count: change_count as u64,
                last_insert_rowid: Some(last_insert_rowid),
            },
            _ => ExecutionSummary::default(),
        }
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

    /// An aborted transaction counts as ended once it is rolled back.
    pub fn is_autocommit(&self) -> bool {
        self.transaction.get_access_mode().is_none()
    }

    pub fn get_transaction_state(&self) -> &TransactionState {
        &self.transaction
    }

    /// A server applies `Abort`, and the client's end of an aborted transaction. The session applies the other events.
    pub fn apply_event(&mut self, event: TransactionEvent) {
        self.transaction = std::mem::take(&mut self.transaction).apply_event(event);
    }

    /// Returns `None` until a statement has opened a snapshot on this node.
    pub fn is_throwaway(&self) -> Option<bool> {
        self.is_throwaway
    }

    pub fn get_branch(&self) -> &Arc<BranchAddress> {
        &self.branch
    }

    /// Returns a flag that shows whether the session holds the branch lock. If a transaction takes the lock
    /// after it has read, the flag changes at the end of that statement.
    pub fn observe_lock(&mut self) -> Arc<AtomicBool> {
        self.lock_flag.get_or_insert_default().clone()
    }

    fn publish_lock(&self, has_lock: bool) {
        self.lock_flag.iter().for_each(|flag| flag.store(has_lock, Ordering::Relaxed));
    }

    pub fn is_cancelled(&self) -> bool {
        self.is_cancelled
    }

    /// Discards everything but the LSNs, the interrupt, a speculation and an abort, and continues from a result of
    /// [`Self::export_state`].
    pub fn restore_state(&mut self, state: SessionState) {
        let session = Self::new(self.engine.clone(), (*self.branch).clone(), self.position, state);
        self.apply_event(TransactionEvent::RestoreSession);
        let (interrupt, transaction) =
            (self.interrupt.clone(), std::mem::take(&mut self.transaction));
        let (commit_lsn, read_lsn) = (self.commit_lsn, self.read_lsn);
        let speculation = std::mem::take(&mut self.speculation);
        self.publish_lock(false);
        let lock_flag = self.lock_flag.take();
        *self = Self {
            lock_flag,
            commit_lsn,
            read_lsn,
            interrupt,
            transaction,
            speculation,
            ..session
        };
    }

    /// Returns the argument for [`Self::restore_settings`]. Unlike [`Self::export_state`], it may not
    /// describe the whole session.
    pub fn copy_settings(&self) -> SessionState {
        self.state.clone()
    }

    /// Undoes the pragmas since [`Self::copy_settings`], and keeps temporary objects.
    pub fn restore_settings(&mut self, state: SessionState) {
        self.state = SessionState { counters: self.state.counters, ..state };
    }

    /// Returns a handle that fails the running statement and later ones without ending the session.
    pub fn get_interrupt(&mut self) -> Interrupt {
        self.interrupt.create_handle()
    }

    /// Fails between a request of the [`Interrupt`] and [`Self::clear_interrupt`].
    pub fn check_interrupt(&self) -> SqlResult<()> {
        self.interrupt.check_request()
    }

    /// Called after a request was stopped. The caller must roll back a transaction that it has left open.
    pub fn clear_interrupt(&mut self) {
        self.end_speculation();
        self.interrupt = Interrupt::default();
    }

    /// Returns the LSN of the last commit since the previous call, else of the last snapshot read.
    pub fn take_lsn(&mut self) -> Option<Lsn> {
        self.commit_lsn.take().or(self.read_lsn.take())
    }

    /// Names the key that signed the token of later commits, that of the open transaction too.
    pub fn set_signing_key(&mut self, key_id: Option<u64>) {
        self.key_id = key_id;
        if let Some(connection) = &self.connection
            && let Some(mut transaction) = connection.get_transaction()
            && let Some(access) = &mut transaction.write_access
        {
            access.key_id = key_id;
        }
    }

    /// Later statements and commits run as `principal`, those of the open transaction too. Returns `false`
    /// if that transaction has the branch lock, and `principal` is not known to be allowed to write.
    pub async fn set_principal(&mut self, principal: Principal) -> bool {
        if self.branch.principal == principal {
            return true;
        }
        Arc::make_mut(&mut self.branch).principal = principal;
        self.validated_at = None;
        let mut has_lock = false;
        if let Some(connection) = &self.connection
            && let Some(mut transaction) = connection.get_transaction()
            && let Some(access) = &mut transaction.write_access
        {
            access.branch = self.branch.clone();
            has_lock = access.lock.is_some();
        }
        !has_lock
            || (self.engine.0.client.open_snapshot(&self.branch, Position::Head).await)
                .is_ok_and(|head| head.get_info().is_writable)
    }

    /// Returns `None` if the session cannot leave this node: it is in a transaction, has temporary
    /// objects, or was cancelled.
    pub fn export_state(&self) -> Option<SessionState> {
        let is_movable = self.is_autocommit() && self.connection.is_none() && !self.is_cancelled;
        is_movable.then(|| self.state.clone())
    }
}
