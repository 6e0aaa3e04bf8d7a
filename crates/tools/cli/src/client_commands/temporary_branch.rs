//! Branches that exist only during one operation, such as the export of a past position of a PostgreSQL branch.

use anyhow::{Context, Result};
use pagefork_sdk::{ApiClient, Branch, CreateBranchRequest};

use super::{confirmation::restrict_to_temporary_fork, position::PositionOptions};

/// Removes the temporary branch of a command that was killed.
const TTL_SECONDS: u64 = 24 * 60 * 60;

/// Runs `operation` on a temporary fork at `position`, or without a position on `branch`.
pub async fn run_at_position<T>(
    client: &ApiClient,
    tenant: &str,
    branch: &Branch,
    PositionOptions { lsn, timestamp }: PositionOptions,
    operation: impl AsyncFnOnce(&Branch) -> Result<T>,
) -> Result<T> {
    if lsn.is_none() && timestamp.is_none() {
        return operation(branch).await;
    }
    let request = CreateBranchRequest {
        parent: Some(branch.name.clone()),
        lsn,
        timestamp,
        ..Default::default()
    };
    run_on_temporary_branch(client, tenant, request, operation).await
}

pub async fn run_on_temporary_branch<T>(
    client: &ApiClient,
    tenant: &str,
    request: CreateBranchRequest,
    operation: impl AsyncFnOnce(&Branch) -> Result<T>,
) -> Result<T> {
    let request = CreateBranchRequest { ttl_seconds: Some(TTL_SECONDS), ..request };
    let branch =
        client.create_branch(tenant, &request).await.context("cannot create a temporary fork")?;
    let result = operation(&branch).await;
    if let Err(error) =
        restrict_to_temporary_fork(client, &branch).delete_branch(tenant, &branch.name, true).await
    {
        eprintln!(
            "warning: cannot delete the temporary fork {:?}, which expires by itself: {error}",
            branch.name
        );
    }
    result
}
