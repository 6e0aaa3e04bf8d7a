//! Compiles and runs statements on a connection.

use std::{
    ffi::{CString, c_int},
    pin::pin,
    ptr::{self, NonNull},
};

use pagefork_executor::yield_after_slice;
use pagefork_types::error;
use rusqlite::ffi;

use super::{Connection, DatabaseHandle};
use crate::{
    Arguments, Row, RowVisitor, SqlError, SqlResult, Value,
    authorizer_state::SqlSource,
    coroutine::Runner,
    memory::charge_wait,
    sql_text::contains_statement,
    statement::{Statement, StatementHandle, copy_string},
};

impl Connection {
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
        self.compilation_count += 1;
        let authorizer = &self.get_context().authorizer;
        authorizer.source.set(source);
        authorizer.intercepted_pragma.set(None);
        authorizer.dropped_table.set(None);
        authorizer.indexed_table.set(None);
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
        statement.ok_or_else(|| SqlError::new("SQL_NO_STATEMENT", "the SQL has no statement"))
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
        let was_writing = self.has_write_transaction();
        let mut code = self.step_statement(runner, statement.handle).await;
        self.has_called_visitor = matches!(code, ffi::SQLITE_ROW | ffi::SQLITE_DONE);
        if self.has_called_visitor {
            let columns = statement.get_columns();
            let result = if columns.is_empty() { Ok(()) } else { visitor.reserve_columns(columns) };
            let result = result.map(|()| visitor.visit_columns(columns));
            statement.release_large_columns();
            if let Err(mut error) = result {
                if code == ffi::SQLITE_DONE && !statement.is_read_only() && self.is_autocommit() {
                    let message = "the write succeeded, but its columns were not sent";
                    error = error!(OutcomeUnknown, "{message}: {error}").into();
                }
                self.get_context().record_error(error);
            }
        }
        while code == ffi::SQLITE_ROW {
            // An integrity check reports a failed read as a row that describes corruption.
            let error = self.get_context().error.borrow().clone();
            let result = match error {
                Some(error) => Err(error),
                None => {
                    let visit = visitor.visit_row(Row(statement, self.context));
                    let visit = pin!(runner.interrupt.run_until_requested(visit));
                    charge_wait(runner.memory.as_mut(), visit).await.and_then(|result| result)
                }
            };
            if let Err(error) = result {
                self.abandon_statement(runner, statement).await;
                self.take_callback_error();
                return Err(error);
            }
            yield_after_slice().await;
            code = self.step_statement(runner, statement.handle).await;
        }
        let is_done = code == ffi::SQLITE_DONE;
        let must_roll_back = if is_done {
            // SQLite ignored the error of a callback, and kept the statement's changes.
            !statement.is_read_only()
        } else {
            // SQLite keeps the transaction open although earlier changes can be lost: FTS5's pending terms
            // after a failed allocation, and all of them after the failed commit of a `RELEASE`.
            let error = self.get_context().error.borrow();
            let has_fault = (error.as_ref()).is_some_and(|error| {
                is_fault(error)
                    && !(statement.is_read_only() && *error == SqlError::create_interrupt())
            });
            was_writing && (has_fault || !self.has_write_transaction())
        };
        let result = self.check_result(if is_done { ffi::SQLITE_OK } else { code });
        if must_roll_back && result.is_err() && !self.is_autocommit() {
            let database = self.database;
            self.get_context().memory.may_exceed_limit.set(true);
            // SAFETY: the connection is open.
            unsafe { runner.run_call(self.context, move || roll_back(database)) }.await;
            self.get_context().memory.may_exceed_limit.set(false);
        }
        result
    }

    /// Includes the database `temp`.
    fn has_write_transaction(&self) -> bool {
        // SAFETY: the connection is open.
        unsafe {
            ffi::sqlite3_txn_state(self.database.as_ptr(), ptr::null()) == ffi::SQLITE_TXN_WRITE
        }
    }

    async fn abandon_statement(&mut self, runner: &mut Runner<'_>, statement: &mut Statement) {
        let handle = statement.handle;
        if statement.is_read_only() {
            // An interrupt would stay pending while an R-Tree of the transaction has a blob open.
            // SAFETY: the statement belongs to this connection.
            unsafe { runner.run_call(self.context, move || ffi::sqlite3_reset(handle.as_ptr())) }
                .await;
        } else {
            // A reset would keep the changes. An interrupt rolls back the transaction.
            // SAFETY: the connection is open.
            unsafe { ffi::sqlite3_interrupt(self.database.as_ptr()) };
            while self.step_statement(runner, handle).await == ffi::SQLITE_ROW {}
        }
    }

    /// Resets the statement unless the result is a row.
    async fn step_statement(&mut self, runner: &mut Runner<'_>, handle: StatementHandle) -> c_int {
        // SAFETY: the statement belongs to this connection.
        unsafe {
            runner.run_call(self.context, move || {
                let code = ffi::sqlite3_step(handle.as_ptr());
                if code == ffi::SQLITE_ROW {
                    materialize_values(handle);
                } else {
                    ffi::sqlite3_reset(handle.as_ptr());
                }
                code
            })
        }
        .await
    }

    /// Returns the error of a callback if there is one, else the error that `code` names.
    pub(super) fn check_result(&mut self, code: c_int) -> SqlResult<()> {
        match self.take_callback_error() {
            Some(error) => Err(error),
            None if code == ffi::SQLITE_OK => Ok(()),
            None => {
                // SAFETY: the message is copied at once. SQLite accepts a null connection.
                let message =
                    unsafe { copy_string::<String>(ffi::sqlite3_errmsg(self.database.as_ptr())) };
                Err(SqlError::from_result_code(code, message.unwrap_or_default()))
            }
        }
    }

    fn take_callback_error(&mut self) -> Option<SqlError> {
        let error = self.get_context().error.take()?;
        if is_fault(&error) {
            // A failed read or allocation may have left either cache incomplete.
            self.engine_tag = None;
            self.get_context().file.borrow_mut().pager_position = None;
        }
        Some(error)
    }
}

/// Returns whether a callback's `error` is more than the refusal of a lock or an action.
fn is_fault(error: &SqlError) -> bool {
    !matches!(error, SqlError::Sql { code: "SQLITE_BUSY" | "SQLITE_READONLY" | "SQLITE_AUTH", .. })
}

/// Performs the allocations that reading a row needs, as for a `zeroblob` or UTF-16 text. Inside a call
/// they are charged, and a failure is recorded before a visitor could read an empty value.
unsafe fn materialize_values(statement: StatementHandle) {
    // SAFETY: the caller passes a statement that is on a row. Each value is read in its own type.
    unsafe {
        for index in 0..ffi::sqlite3_data_count(statement.as_ptr()) {
            let value = ffi::sqlite3_column_value(statement.as_ptr(), index);
            match ffi::sqlite3_value_type(value) {
                ffi::SQLITE_TEXT => _ = ffi::sqlite3_value_text(value),
                ffi::SQLITE_BLOB => _ = ffi::sqlite3_value_blob(value),
                _ => {}
            }
        }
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
