use axum::Json;
use pagefork_api::{BranchLogs, LogEntry};
use pagefork_auth::Access;
use pagefork_store_client::BranchAddress;
use pagefork_types::validate_branch_name;

use super::{error::RestResult, request::RestRequest};

/// List a PostgreSQL branch's recent errors, slow statements, starts and stops, oldest first
#[utoipa::path(get, path = "/v1/tenants/{tenant}/branches/{branch}/logs",
    params(("tenant" = String, Path), ("branch" = String, Path)),
    responses((status = 200, description = "The last entries", body = BranchLogs)))]
pub(super) async fn list_logs(
    request: RestRequest<(String, String)>,
) -> RestResult<Json<BranchLogs>> {
    let RestRequest { context, path: (tenant, name), .. } = request;
    validate_branch_name(&name)?;
    let postgres = &context.state.postgres;
    let list_entries = |Access { tenant_id, principal, .. }| {
        let branch = BranchAddress { tenant_id, principal, name: name.clone() };
        async move { postgres.list_log_entries(&branch).await }
    };
    let (entries, unreachable_node_count) = context.run_with_access(&tenant, list_entries).await?;
    let entries = entries.into_iter().map(|entry| LogEntry {
        time: entry.time.try_into().unwrap_or_default(),
        message: entry.message,
    });
    Ok(Json(BranchLogs { entries: entries.collect(), unreachable_node_count }))
}
