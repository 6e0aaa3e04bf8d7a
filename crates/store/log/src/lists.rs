//! The lists whose length a client chooses. A node builds a few at a time, in a fair order of tenants.

use std::sync::Arc;

use pagefork_catalog::Tenant;
use pagefork_protocol::{
    directory::ListLiveTenants,
    history::ListHistory,
    lookup::{ListBranches, ListDeletedBranches},
    routing::{Routed, TenantRequest},
    tenant::Principal,
    token_list::ListTokens,
};
use pagefork_rpc::Router;
use pagefork_scheduler::{FairSemaphore, PermitRequest, Priority, SemaphoreConfig};
use pagefork_types::Result;

use crate::{node::LogNode, tenant_routes::read_tenant};

const MAX_CONCURRENT_LISTS: u64 = 4;
const MAX_WAITER_COUNT: usize = 1024;

#[derive(Clone)]
struct ListBuilder {
    node: Arc<LogNode>,
    permits: FairSemaphore,
}

impl ListBuilder {
    async fn build_list<R: TenantRequest, T: Send + 'static>(
        self,
        principal: Principal,
        routed: Routed<R>,
        list_entries: fn(&Tenant, R) -> Result<Vec<T>>,
    ) -> Result<Vec<T>> {
        let tenant_id = routed.request.get_tenant_id();
        // This precedes the permit, so that a partition without a quorum delays no other.
        let tenant = read_tenant(&self.node, &routed, principal).await?;
        let mut permit =
            self.permits.acquire_permit(PermitRequest::new(tenant_id, Priority::Low, 1)).await?;
        let entries = self
            .node
            .context
            .environment
            .run_bulk_blocking(move || list_entries(&tenant, routed.request))
            .await?;
        permit.add_cost(entries.len() as u64);
        Ok(entries)
    }
}

pub(crate) fn add_routes(node: &Arc<LogNode>, router: &mut Router) {
    router.add_route(node.clone(), async |node: Arc<LogNode>, ListLiveTenants { partition_id }| {
        let partition = node.confirm_partition(partition_id).await?;
        let catalog = partition.machine.0.read().catalog.clone();
        Ok(node.context.environment.run_bulk_blocking(move || catalog.list_live_tenants()).await)
    });
    let config =
        SemaphoreConfig::new(node.context.isolation, MAX_CONCURRENT_LISTS, MAX_WAITER_COUNT);
    let builder = ListBuilder { node: node.clone(), permits: FairSemaphore::new(config) };
    router.add_route(builder.clone(), |builder: ListBuilder, routed: Routed<ListBranches>| {
        builder.build_list(routed.request.principal, routed, |tenant, request| {
            Ok(tenant.list_branches(request.principal, request.after.as_deref(), request.limit))
        })
    });
    router.add_route(
        builder.clone(),
        |builder: ListBuilder, routed: Routed<ListDeletedBranches>| {
            builder.build_list(routed.request.principal, routed, |tenant, request| {
                tenant.list_deleted_branches(request.principal, request.after, request.limit)
            })
        },
    );
    router.add_route(builder.clone(), |builder: ListBuilder, routed: Routed<ListTokens>| {
        builder.build_list(routed.request.principal, routed, |tenant, request| {
            tenant.list_tokens(&request)
        })
    });
    router.add_route(builder, |builder: ListBuilder, routed: Routed<ListHistory>| {
        builder.build_list(routed.request.principal, routed, |tenant, request| {
            tenant.list_history(&request)
        })
    });
}
