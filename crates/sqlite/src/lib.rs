//! Unmodified SQLite on the page store.

mod value;

use std::{marker::PhantomData, path::PathBuf};

use pagefork_client::{BranchAddress, Client};
use pagefork_protocol::tenant::{Position, Principal};
use pagefork_types::{Error, Lsn, Result, error};
use serde::{Deserialize, Serialize};
pub use value::{Arguments, Column, ExecutionSummary, StatementDescription, Value};

pub type SqlResult<T> = Result<T, SqlError>;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SqlError {
    /// `code` is the name of an extended result code such as `SQLITE_CONSTRAINT_UNIQUE`, or
    /// `SQL_NO_STATEMENT`, `SQL_MANY_STATEMENTS` or `ARGS_INVALID`.
    #[error("{message}")]
    Sql { code: &'static str, message: String },
    /// The page store failed. Only after `OutcomeUnknown` may the transaction have committed.
    #[error(transparent)]
    Store(#[from] Error),
}

#[derive(Clone, Debug)]
pub struct EngineConfig {
    /// Holds unlinked spill files. It is created if it is missing.
    pub temporary_directory: PathBuf,
    /// Bounds the memory of idle connections.
    pub pool_bytes: u64,
}

impl EngineConfig {
    pub fn new(temporary_directory: PathBuf, pool_bytes: u64) -> Self {
        Self { temporary_directory, pool_bytes }
    }
}

/// One per process. Requires a multi-threaded Tokio runtime.
#[derive(Clone)]
pub struct SqliteEngine {}

impl SqliteEngine {
    pub fn new(_client: Client, _config: EngineConfig) -> Result<Self> {
        Ok(Self {})
    }

    /// Performs no I/O. A session at any position but `Position::Head` is read-only.
    pub fn open_session(&self, branch: BranchAddress, position: Position) -> Session {
        self.restore_session(branch, position, SessionState::default())
    }

    /// Continues a session from [`Session::export_state`], on any node. Performs no I/O.
    pub fn restore_session(
        &self,
        _branch: BranchAddress,
        _position: Position,
        _state: SessionState,
    ) -> Session {
        Session {}
    }
}

/// What a session remembers between transactions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionState {}

/// A result row, borrowed from SQLite.
pub struct Row<'a>(PhantomData<&'a mut ()>);

impl Row<'_> {
    pub fn iter_values(&mut self) -> impl ExactSizeIterator<Item = Value<'_>> {
        std::iter::empty()
    }
}

/// Receives the result of a statement.
pub trait RowVisitor: Send {
    /// Called once before any row, unless the statement fails first.
    fn visit_columns(&mut self, columns: &[Column]);

    /// The statement waits for the returned future, and fails with its error.
    fn visit_row(&mut self, row: Row<'_>) -> impl Future<Output = SqlResult<()>> + Send;
}

/// The state of one SQL connection. Dropping it rolls back its transaction.
///
/// Statements run on the calling task. Dropping the future of one stops it and ends the session:
/// every later call fails.
pub struct Session {}

impl Session {
    /// Runs exactly one statement.
    pub async fn execute(
        &mut self,
        _sql: &str,
        _arguments: Arguments<'_>,
        _visitor: &mut impl RowVisitor,
    ) -> SqlResult<ExecutionSummary> {
        Err(error!(Internal, "the SQLite engine is not implemented").into())
    }

    /// Runs statements separated by semicolons until one fails, and discards their rows.
    pub async fn execute_sequence(&mut self, _sql: &str) -> SqlResult<()> {
        Err(error!(Internal, "the SQLite engine is not implemented").into())
    }

    pub async fn describe(&mut self, _sql: &str) -> SqlResult<StatementDescription> {
        Err(error!(Internal, "the SQLite engine is not implemented").into())
    }

    pub fn is_autocommit(&self) -> bool {
        true
    }

    /// Returns the LSN of the last commit since the previous call, else of the last snapshot read.
    pub fn take_lsn(&mut self) -> Option<Lsn> {
        None
    }

    /// Later transactions run as `principal`.
    pub fn set_principal(&mut self, _principal: Principal) {}

    /// Returns `None` if the session cannot leave this node: it is in a transaction or has
    /// temporary objects.
    pub fn export_state(&self) -> Option<SessionState> {
        None
    }
}
