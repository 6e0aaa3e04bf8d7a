//! Orders a fork with later reads of its parent. A fork has a commit once the log has its WAL, but the
//! parent's server shows it only after its backend has returned from the flush.
//!
//! Invariant: unless the parent's owner is unreachable, a fork is acknowledged, and first started, only once
//! the parent shows each of its commits.

use std::{sync::Arc, time::Duration};

use pagefork_protocol::{
    define_request,
    lookup::GetBranch,
    ownership::{NodeLeaseState, OwnerInfo},
    tenant::Principal,
};
use pagefork_rpc::Router;
use pagefork_store_client::BranchAddress;
use pagefork_types::{Lsn, Result, TenantId, TimelineId, ensure};
use serde::{Deserialize, Serialize};
use tokio::time;

use crate::{Service, owner_calls::call_responsive_owner};

const VISIBILITY_TIMEOUT: Duration = Duration::from_secs(10);
/// An owner that does not answer a ping within this time counts as unreachable.
const PING_TIMEOUT: Duration = Duration::from_secs(1);

/// Returns false after [`VISIBILITY_TIMEOUT`].
#[derive(Serialize, Deserialize)]
struct WaitForVisibleCommits((TenantId, TimelineId), Lsn);
define_request!(427, WaitForVisibleCommits => bool);

pub fn add_routes(service: &Arc<Service>, router: &mut Router) {
    router.add_route(service.clone(), |service, request| async move {
        Ok(wait_locally(&service, request).await)
    });
}

/// Follows a fork of `parent` at `fork_lsn`.
pub async fn wait_for_parent(
    service: &Service,
    parent: &BranchAddress,
    fork_lsn: Lsn,
) -> Result<()> {
    ensure!(
        wait_for_owner(service, parent, fork_lsn).await,
        OutcomeUnknown,
        "the request was applied, but its position can have a commit that branch {:?} has not \
         completed within {VISIBILITY_TIMEOUT:?}; repeat it with the same Idempotency-Key",
        parent.name
    );
    Ok(())
}

/// Precedes each start, because a client can log in to a fork before its creation has returned.
pub async fn wait_before_start(
    service: &Service,
    tenant_id: TenantId,
    info: &OwnerInfo,
) -> Result<()> {
    let (timeline, principal) = (info.snapshot.timeline, Principal::Admin);
    // An earlier start has moved the head.
    if timeline.parent_id.is_none() || info.snapshot.lsn != timeline.fork_lsn {
        return Ok(());
    }
    let request = GetBranch { tenant_id, principal, name: info.branch_name.clone() };
    // If the branch or the log is gone, taking the ownership reports it.
    let branch = service.cluster.query_tenant(&request).await;
    let Some(name) = branch.ok().and_then(|branch| branch.parent) else { return Ok(()) };
    let parent = BranchAddress { tenant_id, principal, name };
    ensure!(
        wait_for_owner(service, &parent, timeline.fork_lsn).await,
        Unavailable,
        "the branch can have a commit that its parent has not completed within {VISIBILITY_TIMEOUT:?}; reconnect"
    );
    Ok(())
}

/// Returns false after [`VISIBILITY_TIMEOUT`].
async fn wait_for_owner(service: &Service, parent: &BranchAddress, fork_lsn: Lsn) -> bool {
    // No read of the parent succeeds while this lookup fails.
    let Ok(info) = service.client.find_owner(parent).await else { return true };
    let key = (parent.tenant_id, info.snapshot.timeline.id);
    let request = WaitForVisibleCommits(key, fork_lsn.min(info.snapshot.lsn));
    match info.owner {
        Some(owner) if owner.address == service.address => wait_locally(service, request).await,
        Some(owner) if info.owner_lease == NodeLeaseState::Current => {
            let timeout = 2 * VISIBILITY_TIMEOUT;
            call_responsive_owner(service, &owner.address, &request, timeout, PING_TIMEOUT).await
                != Some(false)
        }
        _ => true,
    }
}

async fn wait_locally(
    service: &Service,
    WaitForVisibleCommits(key, lsn): WaitForVisibleCommits,
) -> bool {
    let Some(server) = service.registry.find_server(key) else { return true };
    time::timeout(VISIBILITY_TIMEOUT, server.volume.wait_for_visible_commits(lsn)).await.is_ok()
}
