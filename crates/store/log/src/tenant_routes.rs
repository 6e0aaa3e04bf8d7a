//! Passes each request for a tenant to the partition that it names, with the consistency that it needs.

use std::sync::Arc;

use pagefork_catalog::Tenant;
use pagefork_protocol::{
    routing::{Routed, TenantRequest},
    tenant::Principal,
};
use pagefork_rpc::Router;
use pagefork_types::Result;

use crate::{
    node::LogNode,
    partition::{Partition, PartitionState},
};

#[derive(Clone, Copy)]
pub(crate) enum Consistency {
    /// A deposed leader may answer.
    Local,
    Linearizable,
}

/// `answer` runs only if the tenant has not moved, and while no entry is applied.
pub(crate) fn add_tenant_route<R: TenantRequest>(
    node: &Arc<LogNode>,
    router: &mut Router,
    consistency: Consistency,
    answer: fn(&Partition, &PartitionState, R) -> Result<R::Response>,
) {
    router.add_route(node.clone(), move |node: Arc<LogNode>, routed: Routed<R>| async move {
        let partition = match consistency {
            Consistency::Local => node.find_led_partition(routed.partition_id)?,
            Consistency::Linearizable => node.confirm_partition(routed.partition_id).await?,
        };
        let state = partition.machine.0.read();
        state.catalog.check_residence(routed.request.get_tenant_id())?;
        answer(&partition, &state, routed.request)
    });
}

/// Returns a linearizable, immutable copy of the tenant.
pub(crate) async fn read_tenant(
    node: &LogNode,
    Routed { partition_id, request }: &Routed<impl TenantRequest>,
    principal: Principal,
) -> Result<Arc<Tenant>> {
    let partition = node.confirm_partition(*partition_id).await?;
    partition.machine.0.read().catalog.find_tenant(request.get_tenant_id(), principal).cloned()
}
