//! The requests of the query nodes that own branches. None of them appends a record.

use std::sync::Arc;

use pagefork_protocol::ownership::{CheckOwnership, FindOwner, OwnerInfo};
use pagefork_rpc::Router;
use pagefork_types::Result;

use crate::node::LogNode;

pub(crate) fn add_routes(node: &Arc<LogNode>, router: &mut Router) {
    router.add_route(node.clone(), find_owner);
    router.add_route(node.clone(), check_ownership);
}

async fn find_owner(node: Arc<LogNode>, request: FindOwner) -> Result<OwnerInfo> {
    let partition = node.find_partition(request.tenant_id.get_partition_id())?;
    partition.group.confirm_leadership().await?;
    partition.machine.0.read().catalog.find_owner(request)
}

async fn check_ownership(node: Arc<LogNode>, request: CheckOwnership) -> Result<Vec<bool>> {
    let Some(first_claim) = request.claims.first() else { return Ok(Vec::new()) };
    let partition = node.find_partition(first_claim.tenant_id.get_partition_id())?;
    partition.group.confirm_leadership().await?;
    let catalog = &partition.machine.0.read().catalog;
    Ok(request.claims.into_iter().map(|claim| catalog.find_claimed_head(claim).is_some()).collect())
}
