//! A prepared statement: its parameters, columns and current row.

use std::{
    borrow::Cow,
    ffi::{CStr, c_char, c_int},
    ptr::NonNull,
    slice,
    sync::Arc,
};

use pagefork_types::TenantId;
use rusqlite::ffi;

use crate::{
    Arguments, Column, SpillFile, SqlError, SqlResult, StatementDescription, Value,
    context::ContextPointer, spill_file::ScratchSpace,
};

/// A statement keeps a copy of its column names, which is not charged, only up to this size.
const MAX_CACHED_COLUMN_BYTES: usize = 4 << 10;

/// Receives the result of a statement.
pub trait RowVisitor: Send {
    /// Precedes [`Self::visit_columns`] if there are columns. The statement fails with its error.
    fn reserve_columns(&mut self, _columns: &[Column]) -> SqlResult<()> {
        Ok(())
    }

    /// Called once before any row, unless the statement fails first.
    fn visit_columns(&mut self, columns: &[Column]);

    /// The statement waits for the returned future, and fails with its error. If that statement
    /// writes, its whole transaction is rolled back.
    fn visit_row(&mut self, row: Row<'_>) -> impl Future<Output = SqlResult<()>> + Send;

    /// A visitor that returns `true` reveals nothing before its statement ends, and implements
    /// [`Self::discard_result`].
    fn can_discard_result(&self) -> bool {
        false
    }

    /// Forgets the columns and rows of a statement that runs again.
    fn discard_result(&mut self) {}
}

/// Discards the result.
impl RowVisitor for () {
    fn visit_columns(&mut self, _columns: &[Column]) {}

    async fn visit_row(&mut self, _row: Row<'_>) -> SqlResult<()> {
        Ok(())
    }
}

/// Collects the rows.
impl RowVisitor for Vec<Vec<Value<'_>>> {
    fn visit_columns(&mut self, _columns: &[Column]) {}

    async fn visit_row(&mut self, mut row: Row<'_>) -> SqlResult<()> {
        self.push(row.iter_values().map(|value| value.into_owned()).collect());
        Ok(())
    }
}

/// A result row.
pub struct Row<'a>(pub(crate) RowSource<'a>);

pub(crate) enum RowSource<'a> {
    Statement(&'a mut Statement, ContextPointer),
    /// From a transaction that another node has run.
    Recorded(&'a [Value<'static>], &'a Arc<ScratchSpace>, TenantId),
}

impl Row<'_> {
    /// Like [`crate::Session::release_lock`], for a visitor that waits for its client.
    pub fn release_lock(&mut self) {
        if let RowSource::Statement(_, context) = self.0 {
            // SAFETY: the context lives as long as the statement's connection.
            unsafe { &*context.as_ptr() }.release_lock();
        }
    }

    /// The row of a write is valid only if its statement then succeeds.
    pub fn is_from_write(&self) -> bool {
        !matches!(&self.0, RowSource::Statement(statement, _) if statement.is_read_only())
    }

    /// Returns a temporary file that is charged to the statement's tenant.
    pub fn create_spill_file(&self) -> SqlResult<SpillFile> {
        match self.0 {
            RowSource::Statement(_, context) => {
                // SAFETY: the context lives as long as the statement's connection.
                let context = unsafe { &*context.as_ptr() };
                context.scratch_space.create_file(context.tenant_id)
            }
            RowSource::Recorded(_, scratch_space, tenant_id) => {
                scratch_space.create_file(tenant_id)
            }
        }
    }

    pub fn iter_values(&mut self) -> impl ExactSizeIterator<Item = Value<'_>> {
        let (statement, values) = match &self.0 {
            RowSource::Statement(statement, _) => (Some(statement.handle), &[][..]),
            RowSource::Recorded(values, ..) => (None, *values),
        };
        let column_count = statement.map_or(values.len() as c_int, |statement| {
            // SAFETY: the handle is live.
            unsafe { ffi::sqlite3_column_count(statement.as_ptr()) }
        });
        (0..column_count).map(move |index| {
            let Some(statement) = statement else { return values[index as usize].borrow_value() };
            // SAFETY: the statement is on a row until the borrow ends. Each value is read in its
            // own type, so a later read cannot convert it and free the bytes.
            unsafe {
                let value = ffi::sqlite3_column_value(statement.as_ptr(), index);
                let get_bytes = |start: *const u8| match start.is_null() {
                    true => &[][..],
                    false => slice::from_raw_parts(start, ffi::sqlite3_value_bytes(value) as usize),
                };
                match ffi::sqlite3_value_type(value) {
                    ffi::SQLITE_INTEGER => Value::Integer(ffi::sqlite3_value_int64(value)),
                    ffi::SQLITE_FLOAT => Value::Real(ffi::sqlite3_value_double(value)),
                    ffi::SQLITE_TEXT => decode_text(get_bytes(ffi::sqlite3_value_text(value))),
                    ffi::SQLITE_BLOB => {
                        Value::Blob(get_bytes(ffi::sqlite3_value_blob(value).cast()).into())
                    }
                    _ => Value::Null,
                }
            }
        })
    }
}

fn decode_text(bytes: &[u8]) -> Value<'_> {
    str::from_utf8(bytes).map_or(Value::Blob(bytes.into()), |text| Value::Text(text.into()))
}

/// Copies a C string that may be null.
pub(crate) unsafe fn copy_string<T: for<'a> From<Cow<'a, str>>>(text: *const c_char) -> Option<T> {
    // SAFETY: the caller passes null or a C string.
    (!text.is_null()).then(|| unsafe { CStr::from_ptr(text) }.to_string_lossy().into())
}

#[derive(Clone, Copy)]
pub(crate) struct StatementHandle(pub NonNull<ffi::sqlite3_stmt>);

// SAFETY: a statement moves between threads only together with its connection.
unsafe impl Send for StatementHandle {}

impl StatementHandle {
    pub fn as_ptr(self) -> *mut ffi::sqlite3_stmt {
        self.0.as_ptr()
    }
}

/// Must be dropped before its connection.
pub(crate) struct Statement {
    pub handle: StatementHandle,
    columns: Vec<Column>,
    /// The statement's recompilation count when `columns` was read.
    columns_version: Option<c_int>,
}

impl Drop for Statement {
    fn drop(&mut self) {
        // SAFETY: the handle is owned. A statement that is still running cannot commit here, because
        // no coroutine is active.
        unsafe { ffi::sqlite3_finalize(self.handle.as_ptr()) };
    }
}

impl Statement {
    pub fn new(handle: StatementHandle) -> Self {
        Self { handle, columns: Vec::new(), columns_version: None }
    }

    pub fn is_read_only(&self) -> bool {
        // SAFETY: the handle is live.
        unsafe { ffi::sqlite3_stmt_readonly(self.handle.as_ptr()) != 0 }
    }

    /// The first step may recompile the statement and change its columns.
    pub fn get_columns(&mut self) -> &[Column] {
        let handle = self.handle.as_ptr();
        // SAFETY: the handle is live, and each string is copied at once.
        unsafe {
            let version = ffi::sqlite3_stmt_status(handle, ffi::SQLITE_STMTSTATUS_REPREPARE, 0);
            if self.columns_version.replace(version) != Some(version) {
                let read_column = |index| Column {
                    name: copy_string(ffi::sqlite3_column_name(handle, index)).unwrap_or_default(),
                    declared_type: copy_string(ffi::sqlite3_column_decltype(handle, index)),
                };
                self.columns = (0..ffi::sqlite3_column_count(handle)).map(read_column).collect();
            }
        }
        &self.columns
    }

    pub fn release_large_columns(&mut self) {
        let get_size = |column: &Column| {
            column.name.len() + column.declared_type.as_ref().map_or(0, |it| it.len())
        };
        if self.columns.iter().map(get_size).sum::<usize>() > MAX_CACHED_COLUMN_BYTES {
            (self.columns, self.columns_version) = (Vec::new(), None);
        }
    }

    fn get_parameter_count(&self) -> usize {
        // SAFETY: the handle is live.
        unsafe { ffi::sqlite3_bind_parameter_count(self.handle.as_ptr()) as usize }
    }

    fn get_parameter_name(&self, number: usize) -> Option<String> {
        // SAFETY: the handle is live, and the name is copied at once.
        unsafe {
            copy_string(ffi::sqlite3_bind_parameter_name(self.handle.as_ptr(), number as c_int))
        }
    }

    pub fn describe(&mut self) -> StatementDescription {
        let numbers = 1..=self.get_parameter_count();
        StatementDescription {
            parameter_names: numbers.map(|number| self.get_parameter_name(number)).collect(),
            columns: self.get_columns().to_vec(),
            // SAFETY: the handle is live.
            is_explain: unsafe { ffi::sqlite3_stmt_isexplain(self.handle.as_ptr()) != 0 },
            is_read_only: self.is_read_only(),
        }
    }

    /// # Safety
    ///
    /// `arguments` are not copied, and must outlive the next [`Self::clear_arguments`] or drop.
    pub unsafe fn bind_arguments(&mut self, arguments: Arguments<'_>) -> SqlResult<()> {
        let Arguments { positional, named } = arguments;
        let parameter_count = self.get_parameter_count();
        let argument_count = positional.len().max(named.len());
        if argument_count > parameter_count || named.is_empty() && argument_count < parameter_count
        {
            return Err(create_argument_error(format!(
                "the statement has {parameter_count} parameters, but {argument_count} arguments were given"
            )));
        }
        // The standard hasher, because a client chooses the names.
        let mut unused_arguments: std::collections::HashMap<&str, &Value<'_>> =
            named.iter().map(|(name, value)| (name.as_ref(), value)).collect();
        for number in 1..=parameter_count {
            let name = if named.is_empty() { None } else { self.get_parameter_name(number) };
            let named_value = name.as_deref().and_then(|name| {
                unused_arguments.remove(name).or_else(|| unused_arguments.remove(&name[1..]))
            });
            let value = named_value.or(positional.get(number - 1)).ok_or_else(|| {
                let name = name.unwrap_or_else(|| format!("?{number}"));
                create_argument_error(format!("the parameter {name} has no argument"))
            })?;
            // SAFETY: by this function's contract.
            unsafe { self.bind_value(number as c_int, value)? };
        }
        match unused_arguments.keys().min() {
            Some(name) => {
                Err(create_argument_error(format!("the argument {name:?} has no parameter")))
            }
            None => Ok(()),
        }
    }

    unsafe fn bind_value(&mut self, number: c_int, value: &Value<'_>) -> SqlResult<()> {
        let handle = self.handle.as_ptr();
        // SAFETY: the handle is live, and the caller keeps `value` alive. An empty slice has a
        // non-null address, so it is not bound as NULL.
        let code = unsafe {
            match value {
                Value::Null => ffi::sqlite3_bind_null(handle, number),
                Value::Integer(integer) => ffi::sqlite3_bind_int64(handle, number, *integer),
                Value::Real(real) => ffi::sqlite3_bind_double(handle, number, *real),
                Value::Text(text) => {
                    // SQLite may read the first byte of empty text.
                    let start = if text.is_empty() { c"".as_ptr() } else { text.as_ptr().cast() };
                    let (length, encoding) = (text.len() as u64, ffi::SQLITE_UTF8 as u8);
                    ffi::sqlite3_bind_text64(
                        handle,
                        number,
                        start,
                        length,
                        ffi::SQLITE_STATIC(),
                        encoding,
                    )
                }
                Value::Blob(blob) => {
                    let (start, length) = (blob.as_ptr().cast(), blob.len() as u64);
                    ffi::sqlite3_bind_blob64(handle, number, start, length, ffi::SQLITE_STATIC())
                }
            }
        };
        if code == ffi::SQLITE_OK {
            return Ok(());
        }
        // SAFETY: the description is a static C string.
        let description: String =
            unsafe { copy_string(ffi::sqlite3_errstr(code)) }.unwrap_or_default();
        Err(SqlError::from_result_code(code, format!("argument {number}: {description}")))
    }

    pub fn clear_arguments(&mut self) {
        // SAFETY: the handle is live.
        unsafe { ffi::sqlite3_clear_bindings(self.handle.as_ptr()) };
    }
}

fn create_argument_error(message: String) -> SqlError {
    SqlError::new("ARGS_INVALID", message)
}
