//! `pagefork branch diff`.

use std::pin::pin;

use anyhow::{Result, ensure};
use futures_util::future::{pending, select};
use pagefork_diff::{MemoryLimit, diff_postgres_databases, diff_sqlite_branch};
use pagefork_postgres_transfer::select_database;
use pagefork_sdk::{
    ApiClient, Branch, BranchDiff, DiffOptions, SchemaChange, TableChange, is_postgres_url,
};
use pagefork_sqlite_transfer::run_until_signal;

use super::{
    output::{Output, escape_text},
    position::PositionOptions,
    temporary_branch::run_at_position,
};

#[derive(clap::Args)]
pub struct DiffCommand {
    tenant: String,
    branch: String,
    /// Compare with the head of this branch [default: the fork point].
    #[arg(long, value_name = "BRANCH")]
    base: Option<String>,
    /// Compare no rows.
    #[arg(long)]
    schema_only: bool,
    /// Exit with 1 if there is a difference.
    #[arg(long)]
    exit_code: bool,
    /// PostgreSQL: the database to compare [default: postgres].
    #[arg(long, value_name = "NAME")]
    database: Option<String>,
}

impl DiffCommand {
    /// Returns whether the exit status must report a difference.
    pub async fn run(self, client: &ApiClient, output: &mut Output) -> Result<bool> {
        let options =
            DiffOptions { base: self.base, schema_only: self.schema_only, database: self.database };
        let (names, interruption) = ((&*self.tenant, &*self.branch), run_until_signal(pending()));
        let diff =
            compute_diff(client, names, options, MemoryLimit::UNLIMITED, interruption).await?;
        let mut lines = Vec::from_iter(diff.schema.iter().flat_map(format_schema_change));
        lines.extend(diff.tables.iter().map(|TableChange { name, inserted_rows, updated_rows, deleted_rows }| {
            format!("Rows of {name}: {inserted_rows} inserted, {updated_rows} updated, {deleted_rows} deleted")
        }));
        let has_difference = !lines.is_empty();
        if !diff.not_compared.is_empty() {
            let names = diff.not_compared.join(", ");
            lines.push(format!("Not compared, because the token cannot read them: {names}."));
            lines.extend((!has_difference).then(|| "No other differences.".to_owned()));
        }
        let text = Vec::from_iter(lines.iter().map(|line| escape_text(line))).join("\n");
        output.print_message(&diff, if lines.is_empty() { "No differences." } else { &text })?;
        Ok(self.exit_code && has_difference)
    }
}

/// Fails with the error of `interruption`, but only after it has deleted its temporary fork.
pub async fn compute_diff(
    client: &ApiClient,
    (tenant, branch): (&str, &str),
    DiffOptions { base, schema_only, database }: DiffOptions,
    limit: MemoryLimit,
    interruption: impl Future<Output = Result<BranchDiff>>,
) -> Result<BranchDiff> {
    let branch = client.get_branch(tenant, branch).await?;
    if !is_postgres_url(&branch.url) {
        ensure!(database.is_none(), "only a PostgreSQL tenant has a database to select");
        let diff =
            diff_sqlite_branch(client, tenant, &branch.name, base.as_deref(), schema_only, limit);
        return select(Box::pin(diff), pin!(interruption)).await.factor_first().0;
    }
    let compare_with = async |base: &Branch| {
        let [base_url, url] =
            [base, &branch].map(|it| select_database(&it.url, database.as_deref()));
        let diff = diff_postgres_databases(client, &base_url, &url, schema_only, limit);
        select(Box::pin(diff), pin!(interruption)).await.factor_first().0
    };
    match &base {
        Some(base) => compare_with(&client.get_branch(tenant, base).await?).await,
        None => {
            // Unlike `branch.fork_lsn`, this fails if a forced recovery has replaced the fork point.
            let changes =
                client.list_changed_pages(tenant, &branch.name, &Default::default()).await?;
            let fork_point = PositionOptions { lsn: Some(changes.base_lsn), timestamp: None };
            run_at_position(client, tenant, &branch, fork_point, compare_with).await
        }
    }
}

fn format_schema_change(change: &SchemaChange) -> Vec<String> {
    let [base_lines, lines] = [&change.base_definition, &change.definition]
        .map(|definition| Vec::from_iter(definition.iter().flat_map(|text| text.lines())));
    let line_changes = similar::capture_diff_slices(similar::Algorithm::Myers, &base_lines, &lines);
    let line_changes = line_changes.iter().flat_map(|it| it.iter_changes(&base_lines, &lines));
    let heading = format!("{:?} {} {}", change.change, change.object_type, change.name);
    [heading]
        .into_iter()
        .chain(line_changes.map(|line| format!("{} {}", line.tag(), line.value())))
        .collect()
}
