//! The two places where `sql` runs its statements: a branch, and a local SQLite file.

use std::{fs::File, path::PathBuf};

use anyhow::{Context, Result};
use pagefork_sdk::{Batch, SqlStream, Statement, StreamRequest, StreamResponse, Value};
use rusqlite::Connection;
use rustix::fs::{Advice, fadvise};

/// Each statement returns at most one row, of integers.
pub trait Database: Send {
    fn execute(
        &mut self,
        sql: &'static str,
        arguments: &[i64],
    ) -> impl Future<Output = Result<Vec<i64>>> + Send;

    /// Runs `sql` once for each argument in one transaction, and returns each first value.
    fn execute_many(
        &mut self,
        sql: &'static str,
        arguments: &[i64],
    ) -> impl Future<Output = Result<Vec<i64>>> + Send;
}

fn create_statement(sql: &'static str, arguments: &[i64]) -> Statement {
    Statement::new(sql, arguments.iter().copied().map(Value::Integer).collect::<Vec<_>>())
}

fn convert_rows(rows: &[Vec<Value>]) -> Result<Vec<i64>> {
    let convert_value = |value: &Value| {
        value.as_integer().with_context(|| format!("WRONG ANSWER: {value:?} is not an integer"))
    };
    rows.iter().flatten().map(convert_value).collect()
}

impl Database for SqlStream {
    async fn execute(&mut self, sql: &'static str, arguments: &[i64]) -> Result<Vec<i64>> {
        convert_rows(&self.execute_and_close(create_statement(sql, arguments)).await?.rows)
    }

    async fn execute_many(&mut self, sql: &'static str, arguments: &[i64]) -> Result<Vec<i64>> {
        let statements = arguments.iter().map(|&argument| create_statement(sql, &[argument]));
        let batch = Batch::from_statements(
            ["BEGIN".into()].into_iter().chain(statements).chain(["COMMIT".into()]),
        );
        let mut response =
            self.send_pipeline(&[StreamRequest::Batch { batch }, StreamRequest::Close]).await?;
        let StreamResponse::Batch(steps) = response.results.swap_remove(0)? else {
            unreachable!("the SDK decodes a response according to its request")
        };
        let mut values = Vec::new();
        for step in steps.into_iter().flatten() {
            values.extend(convert_rows(&step?.rows)?);
        }
        Ok(values)
    }
}

/// A file in WAL mode that syncs every commit. Its calls block the load generator's thread.
pub struct LocalFile {
    connection: Connection,
    path: PathBuf,
}

impl LocalFile {
    pub fn create(path: PathBuf) -> Result<Self> {
        let connection = Connection::open(&path)?;
        connection.execute_batch("PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL")?;
        Ok(Self { connection, path })
    }

    /// Removes the file's pages from SQLite's cache and from the kernel's.
    pub fn drop_caches(&self) -> Result<()> {
        self.connection.execute_batch("PRAGMA wal_checkpoint(TRUNCATE); PRAGMA shrink_memory")?;
        Ok(fadvise(File::open(&self.path)?, 0, None, Advice::DontNeed)?)
    }

    fn run_statement(&self, sql: &str, arguments: &[i64], values: &mut Vec<i64>) -> Result<()> {
        let mut statement = self.connection.prepare_cached(sql)?;
        let column_count = statement.column_count();
        let mut rows = statement.query(rusqlite::params_from_iter(arguments))?;
        while let Some(row) = rows.next()? {
            for index in 0..column_count {
                values.push(row.get(index)?);
            }
        }
        Ok(())
    }
}

impl Database for LocalFile {
    async fn execute(&mut self, sql: &'static str, arguments: &[i64]) -> Result<Vec<i64>> {
        let mut values = Vec::new();
        self.run_statement(sql, arguments, &mut values)?;
        Ok(values)
    }

    async fn execute_many(&mut self, sql: &'static str, arguments: &[i64]) -> Result<Vec<i64>> {
        let mut values = Vec::new();
        self.run_statement("BEGIN", &[], &mut values)?;
        for &argument in arguments {
            self.run_statement(sql, &[argument], &mut values)?;
        }
        self.run_statement("COMMIT", &[], &mut values)?;
        Ok(values)
    }
}
