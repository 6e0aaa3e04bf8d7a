use axum::Json;
use pagefork_api::{BranchLogs, LogEntry};
use pagefork_auth::Access;
use pagefork_monitoring::{LogKey, MAX_ENTRY_COUNT, collect_entries};
use pagefork_store_client::BranchAddress;
use pagefork_types::{ensure, validate_branch_name};

use super::{error::RestResult, request::RestRequest};

/// List a branch's recent errors and slow statements, and PostgreSQL's starts and stops, oldest first
#[utoipa::path(get, path = "/v1/tenants/{tenant}/branches/{branch}/logs",
    params(("tenant" = String, Path), ("branch" = String, Path)),
    responses((status = 200, description = "The last entries", body = BranchLogs)))]
pub(super) async fn list_logs(
    request: RestRequest<(String, String)>,
) -> RestResult<Json<BranchLogs>> {
    let RestRequest { context, path: (tenant, name), .. } = request;
    validate_branch_name(&name)?;
    let (state, name) = (&context.state, &name);
    let list_entries = |Access { tenant_id, principal, .. }| async move {
        let branch = BranchAddress { tenant_id, principal, name: name.clone() };
        let snapshot = state.client.find_owner(&branch).await?.snapshot;
        ensure!(
            snapshot.is_writable,
            PermissionDenied,
            "logs contain the statements of other sessions, and require a token that can write to the branch"
        );
        let quota = state.client.get_tenant_quota(tenant_id);
        let _permit = quota.acquire_list_permit(MAX_ENTRY_COUNT as u32).await?;
        Ok(collect_entries(&state.cluster, LogKey(tenant_id, snapshot.timeline.id)).await)
    };
    let (entries, unreachable_node_count) = context.run_with_access(&tenant, list_entries).await?;
    let entries = entries.into_iter().map(|entry| LogEntry {
        time: entry.time.try_into().unwrap_or_default(),
        message: entry.message,
    });
    Ok(Json(BranchLogs { entries: entries.collect(), unreachable_node_count }))
}
