//! Compiles and runs statements on a connection.

use std::{
    ffi::{CString, c_int},
    ptr::{self, NonNull},
};

use pagefork_types::error;
use rusqlite::ffi;

use super::{Connection, DatabaseHandle};
use crate::{
    Arguments, Column, Row, RowVisitor, SqlError, SqlResult, Value,
    authorizer_state::SqlSource,
    context::ContextPointer,
    coroutine::{self, Runner},
    sql_text::contains_statement,
    statement::{RowSource, Statement, StatementHandle, copy_string},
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
        let (database, context) = (self.database, self.context);
        let stepped_statement = (&mut *statement, context);
        let step_rows = move || {
            // SAFETY: the statement belongs to this connection, which is open.
            unsafe { step_through_rows(database, stepped_statement, visitor) }
        };
        // SAFETY: as above. The visitor runs only in functions that are never inlined and never suspend the call.
        let (result, has_called_visitor) = unsafe { runner.run_call(context, step_rows) }.await;
        self.has_called_visitor = has_called_visitor;
        let code = match result {
            Ok(code) => code,
            Err(error) => {
                Box::pin(self.abandon_statement(runner, statement)).await;
                self.take_callback_error();
                return Err(error);
            }
        };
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
        let (database, handle, is_read_only) =
            (self.database, statement.handle, statement.is_read_only());
        // SAFETY: the statement belongs to this connection, which is open.
        unsafe {
            runner.run_call(self.context, move || {
                if is_read_only {
                    // An interrupt would stay pending while an R-Tree of the transaction has a blob open.
                    ffi::sqlite3_reset(handle.as_ptr());
                } else {
                    // A reset would keep the changes. An interrupt rolls back the transaction.
                    ffi::sqlite3_interrupt(database.as_ptr());
                    while step_statement(handle) == ffi::SQLITE_ROW {}
                }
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

/// Passes the columns and every row of a statement to `visitor`. Returns the code of the last step, or the error
/// that has left the statement on a row. Also returns whether it has called `visitor`.
///
/// # Safety
///
/// It must run in a call of `database`, to which the statement belongs.
unsafe fn step_through_rows(
    database: DatabaseHandle,
    (statement, context_pointer): (&mut Statement, ContextPointer),
    visitor: &mut impl RowVisitor,
) -> (SqlResult<c_int>, bool) {
    // SAFETY: by this function's contract. A context lives as long as its connection.
    let (mut code, context) =
        unsafe { (step_statement(statement.handle), &*context_pointer.as_ptr()) };
    if !matches!(code, ffi::SQLITE_ROW | ffi::SQLITE_DONE) {
        return (Ok(code), false);
    }
    if let Err(mut error) = pass_columns(statement.get_columns(), visitor) {
        // SAFETY: the connection is open.
        let is_autocommit = unsafe { ffi::sqlite3_get_autocommit(database.as_ptr()) != 0 };
        if code == ffi::SQLITE_DONE && !statement.is_read_only() && is_autocommit {
            let message = "the write succeeded, but its columns were not sent";
            error = error!(OutcomeUnknown, "{message}: {error}").into();
        }
        context.record_error(error);
    }
    statement.release_large_columns();
    while code == ffi::SQLITE_ROW {
        // An integrity check reports a failed read as a row that describes corruption.
        let error = context.error.borrow().clone();
        let row = Row(RowSource::Statement(statement, context_pointer));
        let result = error.map_or_else(|| pass_row(row, visitor), Err);
        if let Err(error) = result.and_then(|()| coroutine::yield_if_due()) {
            return (Err(error), true);
        }
        // SAFETY: by this function's contract.
        code = unsafe { step_statement(statement.handle) };
    }
    (Ok(code), true)
}

// Never inlined: a visitor may use thread-local storage.
#[inline(never)]
fn pass_columns(columns: &[Column], visitor: &mut impl RowVisitor) -> SqlResult<()> {
    if !columns.is_empty() {
        visitor.reserve_columns(columns)?;
    }
    visitor.visit_columns(columns);
    Ok(())
}

// Never inlined: a visitor may use thread-local storage.
#[inline(never)]
fn pass_row(row: Row<'_>, visitor: &mut impl RowVisitor) -> SqlResult<()> {
    coroutine::poll_or_block(visitor.visit_row(row))?
}

/// Resets the statement unless the result is a row.
unsafe fn step_statement(statement: StatementHandle) -> c_int {
    // SAFETY: the caller runs in a call of the statement's connection.
    unsafe {
        let code = ffi::sqlite3_step(statement.as_ptr());
        if code == ffi::SQLITE_ROW {
            materialize_values(statement);
        } else {
            ffi::sqlite3_reset(statement.as_ptr());
        }
        code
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
