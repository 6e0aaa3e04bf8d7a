//! The reads that a backup sends to a partition's leader.

use std::sync::Arc;

use pagefork_protocol::{
    backup::{
        ChangeCursor, DescribePin, GetTenantStatuses, IsTenantDeleted, ListPartitionChanges,
        ListPinnedTimelines, ListTokenOrigins, MAX_TENANTS_PER_SUMMARY, PartitionChanges,
        TenantStatus,
    },
    revocations::{GetRevocations, TenantRevocations},
    routing::Routed,
    tenant::Principal,
};
use pagefork_rpc::Router;
use pagefork_types::{Result, ensure, error};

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
    router.add_route(node.clone(), list_partition_changes);
    add_tenant_route(node, router, Consistency::Linearizable, |_, state, request| {
        let ListTokenOrigins { tenant_id } = request;
        Ok(state.catalog.find_tenant(tenant_id, Principal::Admin)?.get_token_origins().to_vec())
    });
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

async fn list_partition_changes(
    node: Arc<LogNode>,
    ListPartitionChanges { partition_id, cursor }: ListPartitionChanges,
) -> Result<PartitionChanges> {
    let partition = node.confirm_partition(partition_id).await?;
    let (catalog, term_nonce) = {
        let state = partition.machine.0.read();
        let leader = (state.leader.as_ref()).ok_or_else(|| {
            error!(Unavailable, "this node does not lead partition {partition_id}")
        })?;
        (state.catalog.clone(), leader.term_nonce)
    };
    let list_changes = move || {
        let statuses = (cursor.filter(|cursor| cursor.term_nonce == term_nonce))
            .and_then(|cursor| catalog.list_changed_tenants(cursor.change_number))
            .map(|tenants| {
                tenants.map(|(&id, tenant)| (id, tenant.compute_backup_status())).collect()
            });
        let cursor = ChangeCursor { term_nonce, change_number: catalog.get_change_number() };
        PartitionChanges { cursor, statuses }
    };
    Ok(node.context.environment.run_bulk_blocking(list_changes).await)
}
