//! Acquires and releases what a transaction needs: a snapshot, the branch lock and a connection.

use std::time::{Duration, Instant};

use pagefork_protocol::tenant::{Engine, Position};
use pagefork_scheduler::{Stage, StageFutureExt};
use pagefork_types::{Error, ErrorCode};
use rusqlite::ffi;

use super::{
    AccessMode, Session, SpeculationState, TransactionEvent, TransactionState, VALIDATION_INTERVAL,
};
use crate::{
    Interrupt, SqlResult,
    connection::{Connection, get_shareable_tag},
    coroutine::Runner,
    database_file::{Transaction, WriteAccess, convert_lock_error},
    pool::PoolKey,
    sql_text::StatementKind,
};

const MAX_SPECULATION_DURATION: Duration = Duration::from_millis(10);

impl Session {
    pub(super) fn get_busy_timeout(&self) -> Duration {
        Duration::from_millis(self.state.get_busy_timeout_millis().into())
    }

    /// Returns whether SQLite has accessed the database in the open transaction.
    pub(super) fn has_read(&self) -> bool {
        self.connection
            .as_ref()
            .is_some_and(|connection| connection.get_transaction_state() != ffi::SQLITE_TXN_NONE)
    }

    /// Returns the snapshot for the next statement, or `None` if the current one stays.
    pub(super) async fn look_up_branch(
        &mut self,
        needs_validation: bool,
        takes_lock: bool,
    ) -> SqlResult<Option<Box<Transaction>>> {
        let current_info = self
            .connection
            .as_ref()
            .and_then(|connection| Some(*connection.get_transaction()?.get_info()));
        let can_write = self.position == Position::Head
            && self.transaction.get_access_mode() != Some(AccessMode::ReadOnly);
        let takes_lock = takes_lock && can_write && !self.has_read();
        let busy_timeout = self.get_busy_timeout();
        let (engine, branch) = (&*self.engine.0, &self.branch);
        if let Some(info) = current_info.filter(|_| !takes_lock) {
            let is_due = self.validated_at.is_none_or(|time| time.elapsed() >= VALIDATION_INTERVAL);
            if is_due && needs_validation {
                engine.client.open_same_branch(branch, &info).await?;
                self.validated_at = Some(Instant::now());
            }
            return Ok(None);
        }

        let joins_queue = self.speculation.begin_lookup()?;
        let lock_branch = async || match &current_info {
            Some(info) => {
                Box::pin(engine.client.lock_same_branch(branch, info, busy_timeout)).await
            }
            None if joins_queue => engine.client.join_write_queue(branch, busy_timeout).await,
            None => engine.client.lock_branch(branch, busy_timeout).await,
        };
        let locked_snapshot = match takes_lock {
            true => match lock_branch().count_as(Stage::Lock).await {
                Ok(locked_snapshot) => Some(locked_snapshot),
                // SQLite refuses the statement if it does write to the branch.
                Err(error) if error.code == ErrorCode::PermissionDenied => None,
                // The next attempt is forwarded.
                Err(error) if error.code == ErrorCode::HeadMoved && joins_queue => {
                    self.speculation = SpeculationState::Failed { is_conflict: true };
                    return Err(error.into());
                }
                Err(error) => return Err(convert_lock_error(error)),
            },
            false => None,
        };
        let (snapshot, lock) = match locked_snapshot {
            Some((snapshot, lock)) => (snapshot, Some(lock)),
            None => (engine.client.open_statement_snapshot(branch, self.position).await?, None),
        };
        if snapshot.get_info().engine != Engine::Sqlite {
            let message =
                "this tenant's engine is postgres; connect to the branch's postgresql:// url";
            return Err(Error::new(ErrorCode::InvalidArgument, message).into());
        }
        if let Some(info) = current_info {
            engine
                .client
                .check_same_branch(branch.tenant_id, &info, Ok(snapshot.get_info()))
                .await?;
        }
        self.validated_at = Some(Instant::now());
        if snapshot.is_speculative() {
            self.speculation =
                SpeculationState::Unconfirmed { snapshot: snapshot.clone(), refusal: None };
        }
        let write_access = can_write.then(|| WriteAccess {
            client: engine.client.clone(),
            branch: branch.clone(),
            key_id: self.key_id,
            lock,
            speculation_deadline: snapshot
                .is_speculative()
                .then(|| Instant::now() + MAX_SPECULATION_DURATION),
            commit_slot: self.commit_slot.clone().inspect(|slot| slot.record_start()),
        });
        Ok(Some(Transaction::new(snapshot, write_access, engine.scratch_space.clone())))
    }

    pub(super) async fn attach_connection(
        &mut self,
        runner: &mut Runner<'_>,
        transaction: Option<Box<Transaction>>,
        kind: StatementKind,
        is_description: bool,
    ) -> SqlResult<()> {
        let engine = &*self.engine.0;
        if let Some(transaction) = transaction {
            if self.connection.is_none()
                && let Some(engine_tag) = get_shareable_tag(&transaction)
            {
                let (tenant_id, settings) = (self.branch.tenant_id, self.state.settings.clone());
                let key = PoolKey { tenant_id, engine_tag, settings };
                let changes_schema = matches!(kind, StatementKind::SchemaChange { .. });
                self.connection = engine.connections.take_connection(&key, changes_schema);
            }
            match &mut self.connection {
                Some(connection) => connection.begin_transaction(runner, transaction).await?,
                None => {
                    self.connection = Some(
                        Connection::open(
                            &engine.scratch_space,
                            runner,
                            transaction,
                            &self.state.settings,
                        )
                        .await?,
                    )
                }
            }
        }
        let busy_timeout = self.get_busy_timeout();
        let connection = self.connection.as_mut().expect("an open transaction has a connection");
        if let Some(mut transaction) = connection.get_transaction() {
            transaction.busy_timeout = busy_timeout;
            transaction.watch_progress(&self.interrupt);
        }
        if connection.settings != self.state.settings {
            Box::pin(connection.restore_settings(runner, &self.state.settings)).await?;
        }
        if kind != StatementKind::EndTransaction {
            connection.load_page_count(runner).await?;
        }
        // Compilation can read, as for a virtual table, which would fix the snapshot before the lock.
        if matches!(self.transaction, TransactionState::Deferred(_)) && !is_description {
            connection.query_integer(runner, "BEGIN").await?;
            self.apply_event(TransactionEvent::SqliteInTransaction);
        }
        Ok(())
    }

    /// Releases what the session no longer needs. Returns whether another writer's commit made the
    /// statement fail before its visitor saw anything.
    pub(super) async fn finish_statement(
        &mut self,
        runner: &mut Runner<'_>,
        kind: StatementKind,
        has_failed: bool,
    ) -> bool {
        let Some(connection) = &mut self.connection else { return false };
        connection.track_schema_change(kind, has_failed);
        let is_writing = connection.get_transaction_state() == ffi::SQLITE_TXN_WRITE;
        let has_called_visitor = connection.has_called_visitor;
        let mut has_conflict = false;
        if let Some(mut transaction) = connection.get_transaction() {
            transaction.read_ahead.finish_statement();
            transaction.watch_progress(&Interrupt::default());
            has_conflict = std::mem::take(&mut transaction.has_conflict) && !has_called_visitor;
            let lsn =
                if transaction.is_committed { &mut self.commit_lsn } else { &mut self.read_lsn };
            *lsn = Some(transaction.get_info().lsn);
            if transaction.is_committed {
                self.speculation = SpeculationState::Inactive;
                // No error may follow a commit.
                self.unused_state.setting_names.clear();
                self.unused_state.has_new_temporary_object = false;
            }
            if let Some(access) = transaction.write_access.as_mut().filter(|_| !is_writing) {
                access.lock = None;
            }
        }
        if connection.is_autocommit() {
            self.release_connection(runner).await;
            self.apply_event(TransactionEvent::SqliteInAutocommit);
        } else {
            self.apply_event(TransactionEvent::SqliteInTransaction);
        }
        has_conflict
    }

    async fn release_connection(&mut self, runner: &mut Runner<'_>) {
        let Some(mut connection) = self.connection.take() else { return };
        let keeps_connection = connection.has_session_state(runner).await;
        connection.end_transaction();
        if keeps_connection {
            self.connection = Some(connection);
        } else if let Some(engine_tag) = connection.get_pool_tag() {
            connection.release_pager_memory();
            let (tenant_id, settings) = (self.branch.tenant_id, connection.settings.clone());
            let (engine, key) = (&*self.engine.0, PoolKey { tenant_id, engine_tag, settings });
            engine.connections.add_connection(key, connection, &engine.scratch_space.memory_budget);
        }
    }
}
