//! One SQLite connection and its prepared statements. It belongs to no branch: each transaction
//! gives it a snapshot.

use std::{
    cell::RefMut,
    ffi::{CString, c_int},
    ptr::{self, NonNull},
};

use hashlink::LruCache;
use rusqlite::ffi;
use rustc_hash::FxBuildHasher;

use crate::{
    Arguments, Row, RowVisitor, SqlError, SqlResult, Value,
    context::{Context, ContextPointer},
    coroutine::Runner,
    counters::{SessionCounters, define_counter_functions, load_counters, read_counters},
    database_file::Transaction,
    engine::EngineState,
    pragma::PragmaSettings,
    sandbox::{SqlSource, configure_option, install_sandbox},
    sql_text::contains_statement,
    statement::{Statement, StatementHandle, copy_string},
    vfs::{DATABASE_NAME, VFS_NAME},
};

const MAX_CACHED_STATEMENTS: usize = 256;
const MAX_CACHED_SQL_BYTES: usize = 8 << 10;
/// An idle connection frees a larger pager cache, which the next snapshot would discard anyway.
const MAX_IDLE_PAGER_BYTES: c_int = 256 << 10;
/// An estimate of what a cached statement uses outside SQLite, beside its text.
const CACHED_STATEMENT_OVERHEAD_BYTES: usize = 512;

#[derive(Clone, Copy)]
struct DatabaseHandle(*mut ffi::sqlite3);

// SAFETY: SQLite is compiled thread-safe, and one task at a time uses a connection.
unsafe impl Send for DatabaseHandle {}

impl DatabaseHandle {
    fn as_ptr(self) -> *mut ffi::sqlite3 {
        self.0
    }
}

pub(crate) struct Connection {
    database: DatabaseHandle,
    context: ContextPointer,
    statements: LruCache<Box<str>, Statement, FxBuildHasher>,
    cached_sql_bytes: usize,
    /// The tag of the parsed schema, or `None` if that schema must not be used again.
    pub engine_tag: Option<u64>,
    pub settings: PragmaSettings,
    /// Whether the last statement called its visitor.
    pub has_called_visitor: bool,
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.statements.clear();
        // SAFETY: the handle is null or owned. The context is freed only if SQLite has released
        // every block that is charged to it, its open files included.
        unsafe {
            ffi::sqlite3_close(self.database.as_ptr());
            self.get_context().file.take();
            if self.get_context().allocated_bytes.get() == 0 {
                drop(Box::from_raw(self.context.as_ptr()));
            }
        }
    }
}

impl Connection {
    pub async fn open(
        engine: &EngineState,
        runner: &mut Runner<'_>,
        transaction: Transaction,
        settings: &PragmaSettings,
    ) -> SqlResult<Box<Self>> {
        let mut connection = Box::new(Self {
            database: DatabaseHandle(ptr::null_mut()),
            context: ContextPointer::allocate(engine),
            statements: LruCache::with_hasher(MAX_CACHED_STATEMENTS, FxBuildHasher),
            cached_sql_bytes: 0,
            engine_tag: get_shareable_tag(&transaction),
            settings: PragmaSettings::default(),
            has_called_visitor: false,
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

    pub fn get_transaction(&self) -> Option<RefMut<'_, Transaction>> {
        let file = self.get_context().file.borrow_mut();
        RefMut::filter_map(file, |file| file.transaction.as_mut()).ok()
    }

    /// Changes the snapshot. SQLite must not have read from the previous one in this transaction.
    pub async fn begin_transaction(
        &mut self,
        runner: &mut Runner<'_>,
        transaction: Transaction,
    ) -> SqlResult<()> {
        let engine_tag = get_shareable_tag(&transaction);
        self.get_context().file.borrow_mut().transaction = Some(transaction);
        if engine_tag.is_none() || self.engine_tag != engine_tag {
            // The schema cookie cannot show this change, because siblings can have equal cookies.
            self.engine_tag = None;
            self.clear_statements();
            self.apply_pragma(runner, "writable_schema", "reset", true).await?;
            self.get_context().authorizer.may_change_schema.set(false);
            if let Some(value) = self.settings.0.get("writable_schema").cloned() {
                self.apply_pragma(runner, "writable_schema", &value, true).await?;
            }
            self.engine_tag = engine_tag;
        }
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
        self.get_context().authorizer.may_change_schema.update(|flag| flag || is_writable);
        result
    }

    fn configure_option(&mut self, option: c_int, value: Option<bool>) -> bool {
        // SAFETY: the connection is open.
        unsafe { configure_option(self.database.as_ptr(), option, value) }
    }

    /// Runs one of the engine's own statements, and returns its first value if that is an integer.
    pub async fn query_integer(
        &mut self,
        runner: &mut Runner<'_>,
        sql: &str,
    ) -> SqlResult<Option<i64>> {
        let mut statement = self.prepare_statement(runner, sql, SqlSource::Engine).await?;
        let mut rows = Vec::new();
        self.run_statement(runner, &mut statement, Arguments::default(), &mut rows).await?;
        Ok(match rows.first().and_then(|row| row.first()) {
            Some(Value::Integer(integer)) => Some(*integer),
            _ => None,
        })
    }

    pub fn take_cached_statement(&mut self, sql: &str) -> Option<(Box<str>, Statement)> {
        self.statements.remove_entry(sql).inspect(|_| self.cached_sql_bytes -= sql.len())
    }

    pub fn cache_statement(&mut self, sql: impl AsRef<str> + Into<Box<str>>, statement: Statement) {
        if sql.as_ref().len() > MAX_CACHED_SQL_BYTES {
            return;
        }
        if self.statements.len() == MAX_CACHED_STATEMENTS
            && let Some((evicted_sql, _)) = self.statements.remove_lru()
        {
            self.cached_sql_bytes -= evicted_sql.len();
        }
        self.cached_sql_bytes += sql.as_ref().len();
        self.statements.insert(sql.into(), statement);
    }

    fn clear_statements(&mut self) {
        self.statements.clear();
        self.cached_sql_bytes = 0;
    }

    pub async fn prepare_statement(
        &mut self,
        runner: &mut Runner<'_>,
        sql: &str,
        source: SqlSource,
    ) -> SqlResult<Statement> {
        let text = CString::new(sql).map_err(|cause| {
            let message = format!("the SQL has a NUL character at offset {}", cause.nul_position());
            SqlError::from_result_code(ffi::SQLITE_ERROR, message)
        })?;
        let authorizer = &self.get_context().authorizer;
        authorizer.source.set(source);
        authorizer.calls_expensive_function.set(false);
        authorizer.intercepted_pragma.set(None);
        let (database, text) = (self.database, text.as_c_str());
        // SAFETY: the connection is open, and `text` outlives the call.
        let (code, statement, length) = unsafe {
            runner.run_call(self.context, move || {
                let (mut handle, mut tail) = (ptr::null_mut(), text.as_ptr());
                let code = ffi::sqlite3_prepare_v2(
                    database.as_ptr(),
                    text.as_ptr(),
                    -1,
                    &mut handle,
                    &mut tail,
                );
                let statement =
                    NonNull::new(handle).map(|handle| Statement::new(StatementHandle(handle)));
                (code, statement, tail.addr().saturating_sub(text.as_ptr().addr()))
            })
        }
        .await;
        self.get_context().authorizer.source.set(SqlSource::Nested);
        self.check_result(code)?;
        if sql.get(length..).is_some_and(contains_statement) {
            return Err(SqlError::new(
                "SQL_MANY_STATEMENTS",
                "the SQL has more than one statement",
            ));
        }
        let mut statement = statement
            .ok_or_else(|| SqlError::new("SQL_NO_STATEMENT", "the SQL has no statement"))?;
        statement.calls_expensive_function =
            self.get_context().authorizer.calls_expensive_function.get();
        Ok(statement)
    }

    /// Runs `statement` to its end, and leaves it ready to run again. If the future is dropped,
    /// the statement must be dropped too.
    pub async fn run_statement(
        &mut self,
        runner: &mut Runner<'_>,
        statement: &mut Statement,
        arguments: Arguments<'_>,
        visitor: &mut impl RowVisitor,
    ) -> SqlResult<()> {
        // SAFETY: the arguments are cleared below, or the statement is dropped with this future.
        let result = match unsafe { statement.bind_arguments(arguments) } {
            Ok(()) => self.visit_rows(runner, statement, visitor).await,
            Err(error) => Err(error),
        };
        statement.clear_arguments();
        result
    }

    async fn visit_rows(
        &mut self,
        runner: &mut Runner<'_>,
        statement: &mut Statement,
        visitor: &mut impl RowVisitor,
    ) -> SqlResult<()> {
        if statement.calls_expensive_function {
            runner.time_slice.leave_worker().await;
        }
        let mut code = self.step_statement(runner, statement.handle).await;
        self.has_called_visitor = matches!(code, ffi::SQLITE_ROW | ffi::SQLITE_DONE);
        if self.has_called_visitor {
            visitor.visit_columns(statement.get_columns());
        }
        while code == ffi::SQLITE_ROW {
            // An integrity check reports a failed read as a row that describes corruption.
            let error = self.get_context().error.borrow().clone();
            let result = match error {
                Some(error) => Err(error),
                None => visitor.visit_row(Row(statement)).await,
            };
            if let Err(error) = result {
                // A reset alone would keep the changes of a statement with a RETURNING clause.
                // SAFETY: the connection is open.
                unsafe { ffi::sqlite3_interrupt(self.database.as_ptr()) };
                while self.step_statement(runner, statement.handle).await == ffi::SQLITE_ROW {}
                self.take_callback_error();
                return Err(error);
            }
            code = self.step_statement(runner, statement.handle).await;
        }
        let is_done = code == ffi::SQLITE_DONE;
        let result = self.check_result(if is_done { ffi::SQLITE_OK } else { code });
        if is_done && result.is_err() && !statement.is_read_only() && !self.is_autocommit() {
            // SQLite ignored the error of a callback, and kept the statement's changes.
            let database = self.database;
            // SAFETY: the connection is open.
            unsafe { runner.run_call(self.context, move || roll_back(database)) }.await;
        }
        result
    }

    /// Resets the statement unless the result is a row.
    async fn step_statement(&mut self, runner: &mut Runner<'_>, handle: StatementHandle) -> c_int {
        // SAFETY: the statement belongs to this connection.
        unsafe {
            runner.run_call(self.context, move || {
                let code = ffi::sqlite3_step(handle.as_ptr());
                if code != ffi::SQLITE_ROW {
                    ffi::sqlite3_reset(handle.as_ptr());
                }
                code
            })
        }
        .await
    }

    /// Returns the error of a callback if there is one, else the error that `code` names.
    fn check_result(&mut self, code: c_int) -> SqlResult<()> {
        match self.take_callback_error() {
            Some(error) => Err(error),
            None if code == ffi::SQLITE_OK => Ok(()),
            None => {
                // SAFETY: the message is copied at once. SQLite accepts a null connection.
                let message = unsafe { copy_string(ffi::sqlite3_errmsg(self.database.as_ptr())) };
                Err(SqlError::from_result_code(code, message.unwrap_or_default()))
            }
        }
    }

    fn take_callback_error(&mut self) -> Option<SqlError> {
        let error = self.get_context().error.take()?;
        if !matches!(
            error,
            SqlError::Sql { code: "SQLITE_BUSY" | "SQLITE_READONLY" | "SQLITE_AUTH", .. }
        ) {
            // A failed read or allocation may have left either cache incomplete.
            self.engine_tag = None;
            self.get_context().file.borrow_mut().pager_position = None;
        }
        Some(error)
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
        }
        self.has_temporary_database()
            && self.query_integer(runner, "SELECT count(*) FROM temp.sqlite_schema").await
                != Ok(Some(0))
    }

    /// Drops the snapshot, and keeps the parsed schema only if it is certainly that of a tag.
    pub fn end_transaction(&mut self, has_run_schema_change: bool, has_failed_schema_change: bool) {
        let context = self.get_context();
        let Some(transaction) = context.file.borrow_mut().transaction.take() else { return };
        let has_undone_schema_change = transaction.is_writer
            && (has_failed_schema_change
                || has_run_schema_change && !transaction.has_changed_schema);
        let is_current = self.engine_tag.is_some()
            && !has_undone_schema_change
            && !context.authorizer.may_change_schema.get();
        self.engine_tag = get_shareable_tag(&transaction).filter(|_| is_current);
    }

    pub fn load_counters(&mut self, counters: SessionCounters) {
        // SAFETY: the connection is open.
        unsafe { load_counters(self.database.as_ptr(), self.get_context(), counters) }
    }

    pub fn read_counters(&self, has_run_row_change: bool) -> SessionCounters {
        // SAFETY: the connection is open.
        unsafe { read_counters(self.database.as_ptr(), self.get_context(), has_run_row_change) }
    }

    pub fn release_pager_memory(&mut self) {
        let (mut used_bytes, mut max_bytes) = (0, 0);
        // SAFETY: the connection is open.
        unsafe {
            let (database, status) = (self.database.as_ptr(), ffi::SQLITE_DBSTATUS_CACHE_USED);
            ffi::sqlite3_db_status(database, status, &mut used_bytes, &mut max_bytes, 0);
            if used_bytes > MAX_IDLE_PAGER_BYTES {
                ffi::sqlite3_db_release_memory(database);
            }
        }
    }

    pub fn get_size_bytes(&self) -> usize {
        self.get_context().allocated_bytes.get()
            + self.cached_sql_bytes
            + self.statements.len() * CACHED_STATEMENT_OVERHEAD_BYTES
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
        install_sandbox(database.0, context);
        define_counter_functions(database.0, context)
    }
}

unsafe fn roll_back(database: DatabaseHandle) {
    // SAFETY: the caller passes an open connection.
    unsafe {
        ffi::sqlite3_exec(
            database.as_ptr(),
            c"ROLLBACK".as_ptr(),
            None,
            ptr::null_mut(),
            ptr::null_mut(),
        )
    };
}
