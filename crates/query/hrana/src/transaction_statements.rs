//! Predicts the statements of a batch, so that its session can forward them to the branch's committer.

use pagefork_sqlite::{Arguments, ControlStatement, classify_control_statement};

use crate::{
    request::{Batch, StepOutcome},
    sql_store::SqlStore,
};

impl Batch<'_> {
    /// Returns the statements that run if none fails, up to the end of the first transaction.
    pub fn list_transaction_statements<'a>(
        &'a self,
        store: &'a SqlStore,
    ) -> Vec<(&'a str, Arguments<'a>)> {
        let (mut statements, mut outcomes) = (Vec::new(), Vec::new());
        for step in &self.steps {
            if !step.is_enabled(&outcomes, statements.is_empty()) {
                outcomes.push(StepOutcome::Skipped);
                continue;
            }
            outcomes.push(StepOutcome::Succeeded);
            let statement = &step.statement;
            let sql = store.resolve_sql(&statement.source).unwrap_or_default();
            let (positional, named) = (&statement.positional_arguments, &statement.named_arguments);
            statements.push((sql, Arguments { positional, named }));
            if let Some(ControlStatement::Commit | ControlStatement::Rollback) =
                classify_control_statement(sql)
            {
                break;
            }
        }
        statements
    }
}
