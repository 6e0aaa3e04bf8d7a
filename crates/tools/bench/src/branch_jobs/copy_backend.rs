//! The baseline: each branch is a local SQLite file, and a fork copies its parent's file.
//!
//! Databases use WAL mode with `synchronous=FULL`. A fork copies the database file and the prefix of
//! the WAL that existed when it began, and syncs both. It blocks the parent's checkpoints, and neither
//! its reads nor its commits. Statements run in this process, with no network or serialization.

use std::{
    fs::{self, File},
    io::{self, Read},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use async_trait::async_trait;
use parking_lot::{Mutex, RwLock};
use rusqlite::{Connection, ErrorCode, config::DbConfig, types::Value as SqliteValue};
use rustc_hash::FxHashMap;
use tempfile::TempDir;

use super::backend::{
    Answer, Backend, BranchRef, ForkAnswer, JobError, Position, Session, Statement,
    StatementResult, Value,
};
use crate::usage::{UsageSample, measure_directory_bytes, read_own_usage};

/// A fork recovers the WAL that it copied, so the WAL is kept short.
const CHECKPOINT_WAL_BYTES: u64 = 256 * 1024;
const CACHED_STATEMENT_COUNT: usize = 256;

#[derive(Clone)]
pub struct CopyBackend(Arc<BackendState>);

struct BackendState {
    branches: Mutex<FxHashMap<PathBuf, Arc<BranchFile>>>,
    /// The bytes that further copies may occupy.
    available_bytes: Arc<AtomicU64>,
    directory: TempDir,
}

struct BranchFile {
    /// The connection, and the number of requests that it has executed.
    connection: Mutex<(Connection, u64)>,
    /// Shared by copies, and exclusive for a checkpoint.
    checkpoint_lock: RwLock<()>,
    files: OwnedFiles,
}

/// Dropping it removes a database and its WAL, and returns their reservation.
struct OwnedFiles {
    path: PathBuf,
    reserved_bytes: u64,
    available_bytes: Arc<AtomicU64>,
}

impl Drop for OwnedFiles {
    fn drop(&mut self) {
        // A file that cannot be removed here is removed with the temporary directory.
        let _ = fs::remove_file(&self.path);
        let _ = fs::remove_file(get_wal_path(&self.path));
        self.available_bytes.fetch_add(self.reserved_bytes, Ordering::Relaxed);
    }
}

fn get_wal_path(path: &Path) -> PathBuf {
    path.with_extension("db-wal")
}

impl CopyBackend {
    /// Refuses a fork that would make the live copies exceed `max_copied_bytes`.
    pub fn new(directory: TempDir, max_copied_bytes: u64) -> Self {
        let available_bytes = Arc::new(max_copied_bytes.into());
        Self(Arc::new(BackendState { branches: Mutex::default(), available_bytes, directory }))
    }

    fn get_path(&self, tenant: &str, branch: &str) -> PathBuf {
        self.0.directory.path().join(format!("{tenant}-{branch}.db"))
    }

    async fn run_blocking<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&BackendState) -> Result<T, JobError> + Send + 'static,
    ) -> Result<T, JobError> {
        let state = self.0.clone();
        let result = tokio::task::spawn_blocking(move || operation(&state)).await;
        result.map_err(|error| JobError::Failure(error.to_string()))?
    }
}

impl BackendState {
    fn get_branch(&self, path: &Path) -> Result<Arc<BranchFile>, JobError> {
        let branch = self.branches.lock().get(path).cloned();
        branch.ok_or_else(|| JobError::BranchNotFound(path.display().to_string()))
    }

    fn remove_branch(&self, path: &Path) -> Result<(), JobError> {
        let branch = self.get_branch(path)?;
        self.branches.lock().remove(path);
        drop(branch);
        Ok(())
    }

    fn reserve_files(&self, path: PathBuf, reserved_bytes: u64) -> Result<OwnedFiles, JobError> {
        let subtract = |available: u64| available.checked_sub(reserved_bytes);
        self.available_bytes.try_update(Ordering::Relaxed, Ordering::Relaxed, subtract).map_err(
            |_| JobError::Failure(format!("{reserved_bytes} bytes exceed --max-copied-megabytes")),
        )?;
        Ok(OwnedFiles { path, reserved_bytes, available_bytes: self.available_bytes.clone() })
    }

    fn open_branch(&self, files: OwnedFiles, position: u64) -> Result<(), JobError> {
        let connection = Connection::open(&files.path)?;
        connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
        connection.set_prepared_statement_cache_capacity(CACHED_STATEMENT_COUNT);
        connection.execute_batch(
            "PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = WAL;
             PRAGMA synchronous = FULL; PRAGMA wal_autocheckpoint = 0; SELECT 1 FROM sqlite_schema",
        )?;
        let connection = Mutex::new((connection, position));
        let branch = BranchFile { connection, checkpoint_lock: RwLock::default(), files };
        self.branches.lock().insert(branch.files.path.clone(), Arc::new(branch));
        Ok(())
    }

    fn copy_branch(&self, parent_path: &Path, path: PathBuf) -> Result<Position, JobError> {
        let parent = self.get_branch(parent_path)?;
        let checkpoint_guard = parent.checkpoint_lock.read();
        let parent_wal = File::open(get_wal_path(parent_path))?;
        let (wal_bytes, position) = {
            let (_, position) = &*parent.connection.lock();
            (parent_wal.metadata()?.len(), *position)
        };
        let files = self.reserve_files(path, fs::metadata(parent_path)?.len() + wal_bytes)?;
        fs::copy(parent_path, &files.path)?;
        let mut wal = File::create(get_wal_path(&files.path))?;
        io::copy(&mut parent_wal.take(wal_bytes), &mut wal)?;
        drop(checkpoint_guard);
        File::open(&files.path)?.sync_all()?;
        wal.sync_all()?;
        File::open(self.directory.path())?.sync_all()?;
        self.open_branch(files, position)?;
        Ok(position.into())
    }
}

impl BranchFile {
    fn execute_statements(&self, statements: Vec<Statement>) -> Result<Answer, JobError> {
        let (connection, position) = &mut *self.connection.lock();
        *position += 1;
        let change_count = connection.total_changes();
        let results = statements.into_iter().map(|statement| execute_sql(connection, statement));
        let results = results.collect::<Result<_, _>>()?;
        if connection.total_changes() != change_count
            && connection.is_autocommit()
            && fs::metadata(get_wal_path(&self.files.path))?.len() > CHECKPOINT_WAL_BYTES
            && let Some(_guard) = self.checkpoint_lock.try_write()
        {
            connection.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)")?;
        }
        Ok(Answer::new(results, Some(*position)))
    }
}

fn execute_sql(connection: &Connection, statement: Statement) -> rusqlite::Result<StatementResult> {
    let mut prepared = connection.prepare_cached(&statement.sql)?;
    let column_count = prepared.column_count();
    let arguments = statement.args.into_iter().map(|value| match value {
        Value::Null => SqliteValue::Null,
        Value::Integer(integer) => SqliteValue::Integer(integer),
        Value::Float(float) => SqliteValue::Real(float),
        Value::Text(text) => SqliteValue::Text(text),
        Value::Blob(blob) => SqliteValue::Blob(blob),
    });
    let rows = prepared.query_map(rusqlite::params_from_iter(arguments), |row| {
        let convert_value = |value| match value {
            SqliteValue::Null => Value::Null,
            SqliteValue::Integer(integer) => Value::Integer(integer),
            SqliteValue::Real(float) => Value::Float(float),
            SqliteValue::Text(text) => Value::Text(text),
            SqliteValue::Blob(blob) => Value::Blob(blob),
        };
        (0..column_count).map(|index| row.get(index).map(convert_value)).collect()
    })?;
    let rows = rows.collect::<Result<_, _>>()?;
    Ok(StatementResult { rows, affected_row_count: connection.changes(), ..Default::default() })
}

#[async_trait]
impl Backend for CopyBackend {
    async fn create_tenant(&self, name: &str) -> Result<(), JobError> {
        let path = self.get_path(name, "main");
        self.run_blocking(|state| state.open_branch(state.reserve_files(path, 0)?, 0)).await
    }

    async fn fork_branch(
        &self,
        branch: BranchRef<'_>,
        parent: &str,
        ttl: Option<Duration>,
    ) -> Result<ForkAnswer, JobError> {
        let parent_path = self.get_path(branch.tenant, parent);
        let path = self.get_path(branch.tenant, branch.name);
        let runtime = tokio::runtime::Handle::current();
        let weak_state = Arc::downgrade(&self.0);
        let node_index = branch.node_index;
        // The expiry is scheduled here, so that it happens even if the caller has timed out.
        self.run_blocking(move |state| {
            let position = state.copy_branch(&parent_path, path.clone())?;
            if let Some(ttl) = ttl {
                runtime.spawn(async move {
                    tokio::time::sleep(ttl).await;
                    tokio::task::spawn_blocking(move || {
                        weak_state.upgrade().map(|state| state.remove_branch(&path))
                    });
                });
            }
            Ok(ForkAnswer { position, node_index })
        })
        .await
    }

    async fn delete_branch(&self, branch: BranchRef<'_>) -> Result<(), JobError> {
        let path = self.get_path(branch.tenant, branch.name);
        self.run_blocking(move |state| state.remove_branch(&path)).await
    }

    /// A branch has one connection, which also serves its sessions.
    async fn execute_statements(
        &self,
        branch: BranchRef<'_>,
        statements: Vec<Statement>,
        _session: Option<&mut Session>,
    ) -> Result<Answer, JobError> {
        let path = self.get_path(branch.tenant, branch.name);
        self.run_blocking(move |state| state.get_branch(&path)?.execute_statements(statements))
            .await
    }

    /// The server's usage includes that of the load generator, which shares its process.
    async fn sample_usage(&self) -> anyhow::Result<UsageSample> {
        let mut usage = read_own_usage()?;
        usage.disk_bytes = measure_directory_bytes(self.0.directory.path().to_owned()).await?;
        Ok(UsageSample::from_role("copy", usage))
    }
}

impl From<io::Error> for JobError {
    fn from(error: io::Error) -> Self {
        Self::Failure(error.to_string())
    }
}

impl From<rusqlite::Error> for JobError {
    fn from(error: rusqlite::Error) -> Self {
        match error.sqlite_error_code() {
            Some(ErrorCode::DiskFull | ErrorCode::SystemIoFailure | ErrorCode::CannotOpen) => {
                Self::Failure(error.to_string())
            }
            _ => Self::WrongAnswer(error.to_string()),
        }
    }
}
