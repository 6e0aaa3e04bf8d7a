//! One SQLite connection and its prepared statements. It belongs to no branch: each transaction
//! gives it a snapshot.
//!
//! Invariant: the parsed schema and the prepared statements outlive a transaction only if it has neither undone a
//! schema change, run a pragma, nor connected a virtual table that has statements. Only such a connection is pooled.

mod cascading_drop;
mod execution;
mod statement_cache;
mod stored_columns;

use std::{cell::RefMut, ffi::c_int, ptr, sync::Arc};

use pagefork_platform::prefetch_for_write;
use pagefork_types::TimelineId;
use rusqlite::ffi;

use self::statement_cache::StatementCache;
use crate::{
    SqlError, SqlResult,
    allocator::free_all_blocks,
    authorizer_state::SqlSource,
    context::{Context, ContextPointer},
    coroutine::Runner,
    counters::{SessionCounters, load_counters, read_counters},
    database_file::Transaction,
    pragma::{PragmaSettings, get_default_value},
    sandbox::{configure_option, install_sandbox},
    spill_file::ScratchSpace,
    sql_text::StatementKind,
    vfs::{DATABASE_NAME, VFS_NAME, close_file},
};

/// A schema that one timeline alone uses is worth keeping after this many transactions.
const ESTABLISHED_TRANSACTION_COUNT: u32 = 64;

unsafe extern "C" {
    /// The bindings omit it. `sqlite3_close` would allocate an error message if it cannot close.
    fn sqlite3_close_v2(database: *mut ffi::sqlite3) -> c_int;
}

#[derive(Clone, Copy)]
struct DatabaseHandle(*mut ffi::sqlite3);

// SAFETY: SQLite is compiled thread-safe, and one task at a time uses a connection.
unsafe impl Send for DatabaseHandle {}

impl DatabaseHandle {
    fn as_ptr(self) -> *mut ffi::sqlite3 {
        self.0
    }
}

#[derive(Clone, Copy)]
enum SchemaChange {
    Applied,
    /// The parsed schema can keep a change that was undone, such as a column whose CHECK has failed.
    PossiblyUndone,
}

pub(crate) struct Connection {
    database: DatabaseHandle,
    context: ContextPointer,
    pub statements: StatementCache,
    /// The tag of the parsed schema, or `None` if that schema must not be used again.
    pub engine_tag: Option<u64>,
    /// Of the open transaction, during which `engine_tag` must stay.
    schema_change: Option<SchemaChange>,
    /// Since the last check for virtual tables, which only a compilation connects.
    compilation_count: usize,
    /// Whether SQLite's page count is above zero, if that is known.
    has_page_count: Option<bool>,
    pub settings: PragmaSettings,
    /// Whether the last statement called its visitor.
    pub has_called_visitor: bool,
    /// The transactions so far. One on another timeline counts as many.
    reuse_count: u32,
    timeline_id: TimelineId,
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.statements.clear();
        // SAFETY: the handle is null or owned. The context is freed only if SQLite has released
        // every block that is charged to it, its open files included.
        unsafe {
            sqlite3_close_v2(self.database.as_ptr());
            // Virtual tables whose statements refer to each other keep the connection open forever.
            // Without a shared cache and `SQLITE_ENABLE_MEMORY_MANAGEMENT`, no global state points to it.
            let open_files = self.get_context().open_files.take();
            if !open_files.is_empty() {
                open_files.into_iter().for_each(|file| _ = close_file(file));
                free_all_blocks(self.get_context());
            }
            self.get_context().file.take();
            if self.get_context().block_count.get() == 0 {
                drop(Box::from_raw(self.context.as_ptr()));
            }
        }
    }
}

impl Connection {
    pub async fn open(
        scratch_space: &Arc<ScratchSpace>,
        runner: &mut Runner<'_>,
        transaction: Box<Transaction>,
        settings: &PragmaSettings,
    ) -> SqlResult<Box<Self>> {
        let mut connection = Box::new(Self {
            database: DatabaseHandle(ptr::null_mut()),
            context: ContextPointer::allocate(scratch_space, transaction.get_tenant_id()),
            statements: StatementCache::new(),
            engine_tag: get_shareable_tag(&transaction),
            settings: PragmaSettings::default(),
            schema_change: None,
            compilation_count: 0,
            has_page_count: Some(false),
            has_called_visitor: false,
            reuse_count: 0,
            timeline_id: transaction.get_info().timeline.id,
        });
        connection.get_context().file.borrow_mut().transaction = Some(transaction);
        let (context, database) = (connection.context, &mut connection.database);
        // SAFETY: the connection owns the context and the handle, also if opening fails.
        let code =
            unsafe { runner.run_call(context, move || open_database(database, context)) }.await;
        connection.check_result(code)?;
        for (name, value) in &settings.0 {
            connection.apply_setting(runner, name, value, false).await?;
        }
        Ok(connection)
    }

    pub fn get_context(&self) -> &Context {
        // SAFETY: the context lives as long as the connection.
        unsafe { &*self.context.as_ptr() }
    }

    /// Precedes the use of a connection that was idle.
    pub fn prefetch_state(&self) {
        prefetch_for_write(self, size_of::<Self>());
        prefetch_for_write(self.context.as_ptr(), size_of::<Context>());
        self.get_context().arena.prefetch_first_blocks();
    }

    pub fn get_transaction(&self) -> Option<RefMut<'_, Transaction>> {
        let file = self.get_context().file.borrow_mut();
        RefMut::filter_map(file, |file| file.transaction.as_deref_mut()).ok()
    }

    /// Changes the snapshot. SQLite must not have read from the previous one in this transaction.
    pub async fn begin_transaction(
        &mut self,
        runner: &mut Runner<'_>,
        transaction: Box<Transaction>,
    ) -> SqlResult<()> {
        let engine_tag = get_shareable_tag(&transaction);
        let has_new_schema = engine_tag.is_none() || self.engine_tag != engine_tag;
        // SAFETY: the connection is open.
        let state = unsafe { ffi::sqlite3_txn_state(self.database.as_ptr(), c"temp".as_ptr()) };
        if has_new_schema && state == ffi::SQLITE_TXN_WRITE {
            // After a reset, a rollback keeps the parsed objects, and virtual tables lose pending rows.
            let message = "database is locked: another transaction may have changed the schema after \
                           this one wrote to a temporary table";
            return Err(SqlError::from_result_code(ffi::SQLITE_BUSY, message));
        }
        // Any statement on an empty snapshot may change the page count to or from zero.
        let is_empty = transaction.get_info().attributes.page_count == 0;
        self.has_page_count.take_if(|had_pages| is_empty || !*had_pages);
        self.get_context().file.borrow_mut().transaction = Some(transaction);
        if has_new_schema {
            // The schema cookie cannot show this change, because siblings can have equal cookies.
            self.engine_tag = None;
            self.statements.clear();
            self.apply_pragma(runner, "writable_schema", "reset", true).await?;
            self.get_context().authorizer.may_change_schema.set(false);
            if let Some(value) = self.settings.0.get("writable_schema").cloned() {
                self.apply_pragma(runner, "writable_schema", &value, true).await?;
            }
            self.engine_tag = engine_tag;
        }
        Ok(())
    }

    /// SQLite decides whether a transaction began on an empty database by the page count of its previous
    /// access. If that is outdated, a rollback to the outermost savepoint empties the database, or undoes nothing.
    pub async fn load_page_count(&mut self, runner: &mut Runner<'_>) -> SqlResult<()> {
        let has_pages =
            self.get_transaction().is_some_and(|it| it.get_info().attributes.page_count > 0);
        if self.has_page_count.take() != Some(has_pages) {
            Box::pin(self.query_integer(runner, "PRAGMA schema_version")).await?;
        }
        self.has_page_count = Some(has_pages);
        Ok(())
    }

    /// Without `is_executed`, the pragma has only the effects of its compilation, which are all of
    /// its effects on the connection.
    pub async fn apply_setting(
        &mut self,
        runner: &mut Runner<'_>,
        name: &str,
        value: &str,
        is_executed: bool,
    ) -> SqlResult<()> {
        self.apply_pragma(runner, name, value, is_executed || name == "max_page_count").await?;
        self.settings.0.insert(name.to_owned(), value.to_owned());
        Ok(())
    }

    /// Undoes the assignments that have followed `settings`. Requires a snapshot.
    pub async fn restore_settings(
        &mut self,
        runner: &mut Runner<'_>,
        settings: &PragmaSettings,
    ) -> SqlResult<()> {
        for (name, current_value) in self.settings.0.clone() {
            let value = match settings.0.get(&name) {
                Some(value) if *value == current_value => continue,
                Some(value) => value.clone(),
                // These describe the next `VACUUM`, which by default keeps the file's values.
                None if matches!(name.as_str(), "auto_vacuum" | "page_size") => {
                    let sql = format!("PRAGMA {name}");
                    self.query_integer(runner, &sql).await?.unwrap_or_default().to_string()
                }
                None => get_default_value(&name).to_owned(),
            };
            // A database that has a schema has its own encoding.
            if name != "encoding"
                || self.query_integer(runner, "PRAGMA schema_version").await? == Some(0)
            {
                self.apply_setting(runner, &name, &value, false).await?;
            }
        }
        self.get_context().authorizer.has_run_pragma.set(true);
        self.statements.clear();
        self.settings = settings.clone();
        Ok(())
    }

    async fn apply_pragma(
        &mut self,
        runner: &mut Runner<'_>,
        name: &str,
        value: &str,
        is_executed: bool,
    ) -> SqlResult<()> {
        let sql = format!("PRAGMA {name}='{}'", value.replace('\'', "''"));
        // Defensive mode, which would ignore `writable_schema`, is on whenever that is off.
        self.configure_option(ffi::SQLITE_DBCONFIG_DEFENSIVE, Some(false));
        let result = match is_executed {
            true => self.query_integer(runner, &sql).await.map(drop),
            false => self.prepare_statement(runner, &sql, SqlSource::Engine).await.map(drop),
        };
        let is_writable = self.configure_option(ffi::SQLITE_DBCONFIG_WRITABLE_SCHEMA, None);
        self.configure_option(ffi::SQLITE_DBCONFIG_DEFENSIVE, Some(!is_writable));
        if is_writable {
            self.get_context().authorizer.may_change_schema.set(true);
        }
        result
    }

    fn configure_option(&mut self, option: c_int, value: Option<bool>) -> bool {
        // SAFETY: the connection is open.
        unsafe { configure_option(self.database.as_ptr(), option, value) }
    }

    pub fn is_autocommit(&self) -> bool {
        // SAFETY: the connection is open.
        unsafe { ffi::sqlite3_get_autocommit(self.database.as_ptr()) != 0 }
    }

    /// Returns the `SQLITE_TXN` state of the main database.
    pub fn get_transaction_state(&self) -> c_int {
        // SAFETY: the connection is open.
        unsafe { ffi::sqlite3_txn_state(self.database.as_ptr(), c"main".as_ptr()) }
    }

    pub fn has_temporary_database(&self) -> bool {
        // SAFETY: the connection is open.
        unsafe { !ffi::sqlite3_db_filename(self.database.as_ptr(), c"temp".as_ptr()).is_null() }
    }

    pub async fn read_temporary_schema_version(
        &mut self,
        runner: &mut Runner<'_>,
    ) -> SqlResult<Option<i64>> {
        match self.has_temporary_database() {
            true => self.query_integer(runner, "PRAGMA temp.schema_version").await,
            false => Ok(None),
        }
    }

    /// Outside a transaction, [`Self::has_session_state`] has cleared the flag unless the pragma is on.
    pub fn defers_next_transaction(&self) -> bool {
        self.is_autocommit() && self.get_context().authorizer.may_defer_foreign_keys.get()
    }

    /// Parses the schema and sets `defer_foreign_keys` again, because the end of that read resets it.
    pub async fn restore_key_deferral(&mut self, runner: &mut Runner<'_>) -> SqlResult<()> {
        // A statement that needs the schema reports the error.
        let _ =
            self.prepare_statement(runner, "SELECT 1 FROM sqlite_schema", SqlSource::Engine).await;
        self.query_integer(runner, "PRAGMA defer_foreign_keys = ON").await.map(drop)
    }

    pub fn may_have_session_state(&self) -> bool {
        self.has_temporary_database() || self.get_context().authorizer.may_defer_foreign_keys.get()
    }

    /// Returns whether the connection has temporary objects, or defers the foreign keys of its next
    /// transaction. It must then stay with its session.
    pub async fn has_session_state(&mut self, runner: &mut Runner<'_>) -> bool {
        if self.get_context().authorizer.may_defer_foreign_keys.get() {
            if self.query_integer(runner, "PRAGMA defer_foreign_keys").await != Ok(Some(0)) {
                return true;
            }
            self.get_context().authorizer.may_defer_foreign_keys.set(false);
            // The end of a transaction resets the pragma without expiring the statements.
            self.engine_tag = None;
        }
        self.has_temporary_database()
            && self.query_integer(runner, "SELECT count(*) FROM temp.sqlite_schema").await
                != Ok(Some(0))
    }

    /// Drops the snapshot, and keeps the parsed schema only if it is certainly that of a tag.
    pub fn end_transaction(&mut self) {
        let schema_change = self.schema_change.take();
        if self.detect_virtual_table_statements() {
            self.engine_tag = None;
        }
        let context = self.get_context();
        let Some(transaction) = context.file.borrow_mut().transaction.take() else {
            self.engine_tag.take_if(|_| schema_change.is_some());
            return;
        };
        let engine_tag = get_shareable_tag(&transaction);
        let matches_tag = match schema_change {
            // SQLite has applied the committed changes to its parsed schema.
            Some(SchemaChange::Applied) => self.engine_tag.is_some() && transaction.is_committed,
            Some(SchemaChange::PossiblyUndone) => false,
            None => self.engine_tag == engine_tag,
        };
        let is_reusable = !context.authorizer.has_run_pragma.take()
            && !context.authorizer.may_change_schema.get();
        self.engine_tag = engine_tag.filter(|_| matches_tag && is_reusable);
        let timeline_id = transaction.get_info().timeline.id;
        let is_other_timeline =
            std::mem::replace(&mut self.timeline_id, timeline_id) != timeline_id;
        self.reuse_count = match is_other_timeline {
            _ if schema_change.is_some() => 0,
            true => ESTABLISHED_TRANSACTION_COUNT,
            false => self.reuse_count.saturating_add(1),
        };
    }

    /// Follows each of the tenant's statements.
    pub fn track_schema_change(&mut self, kind: StatementKind, has_failed: bool) {
        if matches!(kind, StatementKind::SchemaChange { .. }) {
            // SQLite does not recompile a statement that opens no table, such as one on a constant view.
            self.statements.clear();
            self.schema_change.get_or_insert(SchemaChange::Applied);
        }
        if self.schema_change.is_some()
            && (has_failed || kind == StatementKind::RollbackToSavepoint)
        {
            self.schema_change = Some(SchemaChange::PossiblyUndone);
        }
    }

    /// A virtual table that caches anything of its branch reads it with statements of its own.
    fn detect_virtual_table_statements(&mut self) -> bool {
        let compilation_count = std::mem::take(&mut self.compilation_count);
        if compilation_count == 0 {
            return false;
        }
        let get_next_statement = |statement: &*mut ffi::sqlite3_stmt| {
            // SAFETY: the connection is open, and `statement` is null or one of its statements.
            let next = unsafe { ffi::sqlite3_next_stmt(self.database.as_ptr(), *statement) };
            (!next.is_null()).then_some(next)
        };
        let list_statements =
            || std::iter::successors(get_next_statement(&ptr::null_mut()), get_next_statement);
        // SAFETY: a listed statement is live.
        let is_cached = |statement| unsafe { self.statements.contains_handle(statement) };
        // Each statement that is counted costs a cache miss. SQLite lists the newest first, and at most
        // `compilation_count` cached ones are newer than the previous check.
        !list_statements().take(compilation_count + 1).all(is_cached)
            && list_statements().count() > self.statements.get_count()
    }

    /// Returns the tag under which the connection may be pooled.
    pub fn get_pool_tag(&self) -> Option<u64> {
        // SQLite raises `max_page_count` to the size of the branch on which it is set.
        self.engine_tag.filter(|_| {
            !self.has_temporary_database() && !self.settings.0.contains_key("max_page_count")
        })
    }

    /// Returns whether the parsed schema is likely to be used again.
    pub fn is_established(&self) -> bool {
        self.reuse_count >= ESTABLISHED_TRANSACTION_COUNT
    }

    pub fn load_counters(&mut self, counters: SessionCounters) {
        // SAFETY: the connection is open.
        unsafe { load_counters(self.database.as_ptr(), counters) }
    }

    pub fn read_counters(&self) -> SessionCounters {
        // SAFETY: the connection is open.
        unsafe { read_counters(self.database.as_ptr()) }
    }

    /// The next snapshot would nearly always discard the pages. Now their blocks are still in the CPU's cache.
    pub fn release_pager_memory(&mut self) {
        // SAFETY: the connection is open.
        unsafe { ffi::sqlite3_db_release_memory(self.database.as_ptr()) };
    }

    pub fn get_size_bytes(&self) -> usize {
        self.get_context().memory.get_allocated_bytes() + self.statements.get_size_bytes()
    }
}

/// Tag 0 says nothing about the schema: the database is empty, or SQLite has not written it.
pub(crate) fn get_shareable_tag(transaction: &Transaction) -> Option<u64> {
    Some(transaction.get_info().attributes.engine_tag).filter(|&engine_tag| engine_tag != 0)
}

unsafe fn open_database(database: &mut DatabaseHandle, context: ContextPointer) -> c_int {
    const FLAGS: c_int =
        ffi::SQLITE_OPEN_READWRITE | ffi::SQLITE_OPEN_NOMUTEX | ffi::SQLITE_OPEN_EXRESCODE;
    // SAFETY: the caller keeps `context` alive for as long as the connection.
    unsafe {
        let code =
            ffi::sqlite3_open_v2(DATABASE_NAME.as_ptr(), &mut database.0, FLAGS, VFS_NAME.as_ptr());
        if code != ffi::SQLITE_OK {
            return code;
        }
        // Otherwise a token for a branch could read the rows that were deleted from it.
        let sql = c"PRAGMA secure_delete = ON";
        let code =
            ffi::sqlite3_exec(database.0, sql.as_ptr(), None, ptr::null_mut(), ptr::null_mut());
        install_sandbox(database.0, context);
        code
    }
}
