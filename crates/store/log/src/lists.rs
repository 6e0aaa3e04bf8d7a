//! The lists whose length a client chooses. A node builds a few at a time, in a fair order of tenants.

use std::sync::Arc;

use pagefork_catalog::Tenant;
use pagefork_protocol::{
    history::ListHistory,
    lookup::{ListBranches, ListDeletedBranches},
    tenant::Principal,
    token_list::ListTokens,
};
use pagefork_rpc::Router;
use pagefork_scheduler::{FairSemaphore, PermitRequest, Priority, SemaphoreConfig};
use pagefork_types::{Result, TenantId};

use crate::{handlers::read_tenant, node::LogNode};

const MAX_CONCURRENT_LISTS: u64 = 4;
const MAX_WAITER_COUNT: usize = 1024;

#[derive(Clone)]
struct ListBuilder {
    node: Arc<LogNode>,
    permits: FairSemaphore,
}

impl ListBuilder {
    async fn build_list<T: Send + 'static>(
        self,
        tenant_id: TenantId,
        principal: Principal,
        list_entries: impl FnOnce(&Tenant) -> Result<Vec<T>> + Send + 'static,
    ) -> Result<Vec<T>> {
        // This precedes the permit, so that a partition without a quorum delays no other.
        let tenant = read_tenant(&self.node, tenant_id, principal).await?;
        let mut permit =
            self.permits.acquire_permit(PermitRequest::new(tenant_id, Priority::Low, 1)).await?;
        let entries =
            self.node.context.environment.run_blocking(move || list_entries(&tenant)).await?;
        permit.add_cost(entries.len() as u64);
        Ok(entries)
    }
}

pub(crate) fn add_routes(node: &Arc<LogNode>, router: &mut Router) {
    let config =
        SemaphoreConfig::new(node.context.isolation, MAX_CONCURRENT_LISTS, MAX_WAITER_COUNT);
    let builder = ListBuilder { node: node.clone(), permits: FairSemaphore::new(config) };
    router.add_route(builder.clone(), |builder: ListBuilder, request: ListBranches| {
        builder.build_list(request.tenant_id, request.principal, move |tenant| {
            Ok(tenant.list_branches(request.principal, request.after.as_deref(), request.limit))
        })
    });
    router.add_route(builder.clone(), |builder: ListBuilder, request: ListDeletedBranches| {
        builder.build_list(request.tenant_id, request.principal, move |tenant| {
            tenant.list_deleted_branches(request.principal, request.after, request.limit)
        })
    });
    router.add_route(builder.clone(), |builder: ListBuilder, request: ListTokens| {
        builder.build_list(request.tenant_id, request.principal, move |tenant| {
            tenant.list_tokens(&request)
        })
    });
    router.add_route(builder, |builder: ListBuilder, request: ListHistory| {
        builder.build_list(request.tenant_id, request.principal, move |tenant| {
            tenant.list_history(&request)
        })
    });
}
