//! Runs the engine's own SQL on the transaction of a file session, with that transaction's writes.

use crate::{
    Arguments, RowVisitor, SqlResult, SqliteEngine, authorizer_state::SqlSource,
    connection::Connection, coroutine::Runner, database_file::Transaction, pragma::PragmaSettings,
};

pub(crate) struct FileConnection<'a> {
    connection: Box<Connection>,
    runner: Runner<'a>,
}

impl<'a> FileConnection<'a> {
    /// `enabled_pragma` names a boolean pragma, which is turned on.
    pub async fn open(
        engine: &'a SqliteEngine,
        transaction: Box<Transaction>,
        enabled_pragma: &str,
    ) -> SqlResult<Self> {
        let mut runner = engine.0.stacks.create_runner().await?;
        let mut settings = PragmaSettings::default();
        settings.0.insert(enabled_pragma.into(), "on".into());
        let connection =
            Connection::open(&engine.0.scratch_space, &mut runner, transaction, &settings).await?;
        Ok(Self { connection, runner })
    }

    pub async fn run_statement(
        &mut self,
        sql: &str,
        visitor: &mut impl RowVisitor,
    ) -> SqlResult<()> {
        let Self { connection, runner } = self;
        let mut statement = connection.prepare_statement(runner, sql, SqlSource::Engine).await?;
        connection.run_statement(runner, &mut statement, Arguments::default(), visitor).await
    }

    /// Fails if one of these indexes has stored values that differ from their expression.
    pub async fn check_stored_columns(&mut self, index_names: &[&str]) -> SqlResult<()> {
        for name in index_names {
            self.connection.check_existing_index(&mut self.runner, name).await?;
        }
        Ok(())
    }

    pub fn into_transaction(self) -> Option<Box<Transaction>> {
        let mut transaction = self.connection.get_context().file.take().transaction?;
        transaction.read_ahead.finish_statement();
        Some(transaction)
    }
}
