//! The temporary fork from which `pagefork export` reads a past position of a PostgreSQL branch.

use anyhow::{Context, Result};
use pagefork_postgres_transfer::ExportSource;
use pagefork_sdk::{ApiClient, Branch, CreateBranchRequest};

use super::{confirmation::restrict_to_temporary_fork, position::PositionOptions};

/// Removes the temporary fork of an export that was killed.
const FORK_TTL_SECONDS: u64 = 24 * 60 * 60;

/// Runs `export` on a temporary fork at `position`, or without a position on `branch`.
pub async fn run_at_position(
    client: &ApiClient,
    tenant: &str,
    branch: Branch,
    PositionOptions { lsn, timestamp }: PositionOptions,
    export: impl AsyncFnOnce(ExportSource<'_>) -> Result<()>,
) -> Result<()> {
    if lsn.is_none() && timestamp.is_none() {
        return export(ExportSource { url: &branch.url, is_temporary_fork: false }).await;
    }
    let (parent, ttl_seconds) = (Some(branch.name), Some(FORK_TTL_SECONDS));
    let request = CreateBranchRequest { parent, lsn, timestamp, ttl_seconds, ..Default::default() };
    let fork = client.create_branch(tenant, &request).await;
    let fork = fork.context("cannot fork at the position")?;
    let result = export(ExportSource { url: &fork.url, is_temporary_fork: true }).await;
    let deletion =
        restrict_to_temporary_fork(client, &fork).delete_branch(tenant, &fork.name, true).await;
    result
        .and(deletion.with_context(|| format!("cannot delete the temporary fork {:?}", fork.name)))
}
