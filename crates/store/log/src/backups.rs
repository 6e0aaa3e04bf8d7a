//! The reads that a backup sends to a partition's leader.

use std::sync::Arc;

use pagefork_protocol::{
    backup::{
        DescribePin, GetTenantStatuses, IsTenantDeleted, ListPinnedTimelines,
        MAX_TENANTS_PER_SUMMARY, TenantStatus,
    },
    revocations::{GetRevocations, TenantRevocations},
    routing::Routed,
    tenant::Principal,
};
use pagefork_rpc::Router;
use pagefork_types::{Result, ensure};

use crate::{
    node::LogNode,
    tenant_routes::{Consistency, add_tenant_route, read_tenant},
};

pub(crate) fn add_routes(node: &Arc<LogNode>, router: &mut Router) {
    router.add_route(node.clone(), async |node: Arc<LogNode>, routed: Routed<DescribePin>| {
        let tenant = read_tenant(&node, &routed, Principal::Admin).await?;
        let describe_pin = move || tenant.describe_pin(routed.request.pin_id);
        node.context.environment.run_bulk_blocking(describe_pin).await
    });
    router.add_route(node.clone(), async |node: Arc<LogNode>, routed| {
        let tenant = read_tenant(&node, &routed, Principal::Admin).await?;
        let ListPinnedTimelines { pin_id, start_id, .. } = routed.request;
        let list_timelines = move || tenant.list_pinned_timelines(pin_id, start_id);
        node.context.environment.run_bulk_blocking(list_timelines).await
    });
    router.add_route(node.clone(), get_tenant_statuses);
    router.add_route(node.clone(), get_revocations);
    add_tenant_route(node, router, Consistency::Linearizable, |_, state, request| {
        let IsTenantDeleted { tenant_id } = request;
        state.catalog.check_deletion_is_confirmed(tenant_id)?;
        Ok(state.catalog.is_deleted(tenant_id))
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
    let partition = node.confirm_partition(partition_id).await?;
    let catalog = partition.machine.0.read().catalog.clone();
    tenant_ids.iter().try_for_each(|&tenant_id| catalog.check_residence(tenant_id))?;
    let compute_status = move |tenant_id| {
        (catalog.get_tenant(tenant_id))
            .map_or(TenantStatus::Absent, |tenant| tenant.compute_backup_status())
    };
    let compute_statuses = || tenant_ids.into_iter().map(compute_status).collect();
    Ok(node.context.environment.run_bulk_blocking(compute_statuses).await)
}

async fn get_revocations(
    node: Arc<LogNode>,
    Routed { partition_id, request: GetRevocations { tenant_id } }: Routed<GetRevocations>,
) -> Result<Option<TenantRevocations>> {
    let partition = node.confirm_partition(partition_id).await?;
    let catalog = partition.machine.0.read().catalog.clone();
    catalog.check_residence(tenant_id)?;
    let describe_revocations = move || {
        let tenant =
            catalog.get_tenant(tenant_id).filter(|it| !it.get_info().settings.is_restoring);
        tenant.map(|tenant| tenant.describe_revocations())
    };
    Ok(node.context.environment.run_bulk_blocking(describe_revocations).await)
}
