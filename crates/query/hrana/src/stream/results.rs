//! Runs a statement or a batch, and writes its result in the format of a pipeline.

use pagefork_sqlite::{
    AttemptOutcome, Column, ControlStatement, Row, RowVisitor, SqlResult,
    classify_control_statement, is_repeatable_transaction,
};
use tokio::time::Instant;

use super::Stream;
use crate::{
    client_kind::{MIGRATION_EPILOGUE, MIGRATION_PROLOGUE},
    output::{JsonBuffer, Output},
    request::{Batch, Statement, StepOutcome},
    sql_store::{SqlSource, SqlStore},
};

impl Stream {
    pub(super) async fn write_statement_result(
        &mut self,
        statement: &Statement<'_>,
        store: &SqlStore,
        output: &mut Output,
    ) -> SqlResult<()> {
        let start_time = Instant::now();
        let mut writer = ResultWriter {
            start_length: output.get_length(),
            output,
            returns_rows: statement.returns_rows,
            row_count: 0,
        };
        let summary = self.execute_statement(statement, store, &mut writer).await?;
        let json = &mut writer.output.json;
        json.write_raw("],");
        json.write_summary(summary);
        json.write_raw(r#","rows_read":"#);
        json.write_json(&writer.row_count);
        json.write_raw(r#","rows_written":"#);
        json.write_json(&summary.affected_row_count);
        json.write_raw(r#","query_duration_ms":"#);
        json.write_json(&(start_time.elapsed().as_micros() as f64 / 1000.0));
        json.write_raw("}");
        Ok(())
    }

    /// A batch that is one whole transaction can join a group commit, because its output can be discarded.
    /// It then fails as a whole if no step's result is final.
    pub(super) async fn write_batch_result(
        &mut self,
        batch: &Batch<'_>,
        store: &SqlStore,
        output: &mut Output,
        is_closing: &mut Option<impl Future<Output = bool>>,
    ) -> SqlResult<()> {
        let statements = (batch.steps.iter())
            .map(|step| store.resolve_sql(&step.statement.source).unwrap_or_default());
        let mut speculation = is_repeatable_transaction(statements)
            .then(|| self.session.begin_speculation())
            .flatten();
        let start_length = output.get_length();
        let progress = self.machine.copy_progress();
        loop {
            self.monitor.begin_attempt();
            if speculation.is_some() {
                self.session.offer_transaction(|| batch.list_transaction_statements(store));
            }
            self.write_step_results(batch, store, output, is_closing).await;
            let outcome = match &mut speculation {
                Some(speculation) => self.session.validate_speculation(speculation).await,
                None => AttemptOutcome::Final,
            };
            let is_final = matches!(outcome, AttemptOutcome::Final);
            self.monitor.finish_attempt(is_final);
            if is_final {
                return Ok(());
            }
            self.end_work();
            output.truncate_to(start_length);
            let error = match outcome {
                AttemptOutcome::Error(error) => Some(error),
                _ => None,
            };
            self.machine.handle_discarded_attempt(progress.clone(), error.as_ref());
            if let Some(error) = error {
                self.monitor.count_error(&error);
                return Err(error);
            }
        }
    }

    async fn write_step_results(
        &mut self,
        batch: &Batch<'_>,
        store: &SqlStore,
        output: &mut Output,
        is_closing: &mut Option<impl Future<Output = bool>>,
    ) {
        let is_setting = |source: &SqlSource<'_>| {
            let sql = store.resolve_sql(source).unwrap_or_default();
            classify_control_statement(sql) == Some(ControlStatement::Setting)
        };
        let mut outcomes = Vec::with_capacity(batch.steps.len());
        let mut errors = JsonBuffer::default();
        errors.write_raw(r#"],"step_errors":["#);
        output.json.write_raw(r#"{"step_results":["#);
        for step in &batch.steps {
            output.json.write_separator();
            errors.write_separator();
            if !step.is_enabled(&outcomes, self.is_autocommit()) {
                output.json.write_raw("null");
                errors.write_raw("null");
                outcomes.push(StepOutcome::Skipped);
                continue;
            }
            let start_length = output.get_length();
            let sql = store.resolve_sql(&step.statement.source).unwrap_or_default();
            let mut result = Ok(());
            // `migrate()` restores `foreign_keys` after its commit.
            if self.session.may_commit_unused_object(sql)
                && batch.ends_after_success(&mut outcomes, true, is_setting)
            {
                result = self.refuse_final_commit(sql, is_closing).await;
            }
            if result.is_ok() {
                result = match output.reserve_bytes(errors.0.len()) {
                    Ok(()) => self.write_statement_result(&step.statement, store, output).await,
                    Err(error) => Err(self.refuse_statement(&step.statement, store, error).await),
                };
            }
            if result.is_ok()
                && batch.ends_after_success(&mut outcomes, self.is_autocommit(), |_| false)
            {
                result = self.refuse_unused_state(is_closing).await;
            }
            if let Err(error) = result {
                output.truncate_to(start_length);
                output.json.write_raw("null");
                // A terminated session runs no later statement, which could miss these settings.
                if [MIGRATION_PROLOGUE, MIGRATION_EPILOGUE].contains(&sql) && self.is_terminated() {
                    errors.write_raw("null");
                    outcomes.push(StepOutcome::Skipped);
                    continue;
                }
                errors.write_error(&error);
                outcomes.push(StepOutcome::Failed);
            } else {
                errors.write_raw("null");
                outcomes.push(StepOutcome::Succeeded);
            }
        }
        output.json.0.append(&mut errors.0);
        output.json.write_raw("]}");
    }
}

struct ResultWriter<'a> {
    output: &'a mut Output,
    /// The length of `output` before the result.
    start_length: usize,
    returns_rows: bool,
    row_count: u64,
}

impl RowVisitor for ResultWriter<'_> {
    fn can_discard_result(&self) -> bool {
        true
    }

    fn discard_result(&mut self) {
        self.output.truncate_to(self.start_length);
        self.row_count = 0;
    }

    fn reserve_columns(&mut self, columns: &[Column]) -> SqlResult<()> {
        Ok(self.output.reserve_columns(columns)?)
    }

    fn visit_columns(&mut self, columns: &[Column]) {
        self.output.json.write_raw("{");
        self.output.json.write_columns(columns);
        self.output.json.write_raw(r#","rows":["#);
    }

    async fn visit_row(&mut self, mut row: Row<'_>) -> SqlResult<()> {
        self.row_count += 1;
        if self.returns_rows {
            self.output.json.write_separator();
            self.output.write_row(&mut row)?;
        }
        Ok(())
    }
}
