//! The reads that a backup sends to a partition's leader.

use std::sync::Arc;

use pagefork_protocol::{
    backup::{
        DescribePin, GetTenantStatuses, IsTenantDeleted, ListPinnedTimelines,
        MAX_TENANTS_PER_SUMMARY, TenantStatus,
    },
    tenant::Principal,
};
use pagefork_rpc::Router;
use pagefork_types::{Result, ensure};

use crate::{handlers::read_tenant, node::LogNode};

pub(crate) fn add_routes(node: &Arc<LogNode>, router: &mut Router) {
    router.add_route(node.clone(), async |node: Arc<LogNode>, request: DescribePin| {
        let tenant = read_tenant(&node, request.tenant_id, Principal::Admin).await?;
        node.context.environment.run_blocking(move || tenant.describe_pin(request.pin_id)).await
    });
    router.add_route(node.clone(), async |node: Arc<LogNode>, request: ListPinnedTimelines| {
        let tenant = read_tenant(&node, request.tenant_id, Principal::Admin).await?;
        let list_timelines = move || tenant.list_pinned_timelines(request.pin_id, request.start_id);
        node.context.environment.run_blocking(list_timelines).await
    });
    router.add_route(node.clone(), get_tenant_statuses);
    router.add_route(node.clone(), async |node: Arc<LogNode>, request: IsTenantDeleted| {
        let partition = node.find_partition(request.tenant_id.get_partition_id())?;
        partition.group.confirm_leadership().await?;
        Ok(partition.machine.0.read().catalog.is_deleted(request.tenant_id))
    });
}

async fn get_tenant_statuses(
    node: Arc<LogNode>,
    GetTenantStatuses { partition_id, tenant_ids }: GetTenantStatuses,
) -> Result<Vec<TenantStatus>> {
    ensure!(
        tenant_ids.len() <= MAX_TENANTS_PER_SUMMARY as usize,
        TooLarge,
        "tenant_count={} exceeds {MAX_TENANTS_PER_SUMMARY}",
        tenant_ids.len()
    );
    let partition = node.find_partition(partition_id)?;
    partition.group.confirm_leadership().await?;
    let catalog = partition.machine.0.read().catalog.clone();
    let compute_status = move |tenant_id| {
        (catalog.get_tenant(tenant_id))
            .map_or(TenantStatus::Absent, |tenant| tenant.compute_backup_status())
    };
    let compute_statuses = || tenant_ids.into_iter().map(compute_status).collect();
    Ok(node.context.environment.run_blocking(compute_statuses).await)
}
