//! Orders a fork with later reads of its parent. A fork has a commit once the log has its WAL, but the
//! parent's server shows it only after its backend has returned from the flush.
//!
//! Invariant: unless the parent's owner is unreachable, a fork is acknowledged only once the parent shows
//! each of its commits.

use std::{sync::Arc, time::Duration};

use pagefork_protocol::{define_request, ownership::NodeLeaseState};
use pagefork_rpc::Router;
use pagefork_store_client::BranchAddress;
use pagefork_types::{Lsn, Result, ensure};
use serde::{Deserialize, Serialize};
use tokio::time;

use crate::{Service, owner_calls::call_responsive_owner, registry::InstanceKey};

const VISIBILITY_TIMEOUT: Duration = Duration::from_secs(10);
/// An owner that does not answer a ping within this time counts as unreachable.
const PING_TIMEOUT: Duration = Duration::from_secs(1);

/// Returns false after [`VISIBILITY_TIMEOUT`].
#[derive(Serialize, Deserialize)]
struct WaitForVisibleCommits(InstanceKey, Lsn);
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
    // No read of the parent succeeds while this lookup fails.
    let Ok(info) = service.client.find_owner(parent).await else { return Ok(()) };
    let key = (parent.tenant_id, info.snapshot.timeline.id);
    let request = WaitForVisibleCommits(key, fork_lsn.min(info.snapshot.lsn));
    let is_visible = match info.owner {
        Some(owner) if owner.address == service.address => wait_locally(service, request).await,
        Some(owner) if info.owner_lease == NodeLeaseState::Current => {
            let timeout = 2 * VISIBILITY_TIMEOUT;
            call_responsive_owner(service, &owner.address, &request, timeout, PING_TIMEOUT).await
                != Some(false)
        }
        _ => true,
    };
    ensure!(
        is_visible,
        OutcomeUnknown,
        "the request was applied, but its position can have a commit that branch {:?} has not \
         completed within {VISIBILITY_TIMEOUT:?}; repeat it with the same Idempotency-Key",
        parent.name
    );
    Ok(())
}

async fn wait_locally(
    service: &Service,
    WaitForVisibleCommits(key, lsn): WaitForVisibleCommits,
) -> bool {
    let Some(server) = service.registry.find_server(key) else { return true };
    time::timeout(VISIBILITY_TIMEOUT, server.volume.wait_for_visible_commits(lsn)).await.is_ok()
}
