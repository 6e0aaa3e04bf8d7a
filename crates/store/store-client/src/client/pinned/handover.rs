//! Obtains and gives an owner's consent to the release of a pinned SQLite branch.

use std::time::Duration;

use pagefork_protocol::{
    ownership::{BranchOwner, OwnerInfo, OwnershipClaim},
    pinned_branches::{
        FindNameReservation, RequestHandover, create_unreachable_pinned_owner_error,
    },
    tenant::Principal,
};
use pagefork_rpc::Router;
use pagefork_types::{Error, ErrorCode, Result, TenantId};
use tokio::time::{self, Instant};

use super::create_lock_timeout_error;
use crate::{BranchAddress, Client};

/// The longest that one request waits for the owner's writer.
const MAX_WAIT_DURATION: Duration = Duration::from_secs(1);
/// An owner that has not responded after this time counts as unreachable.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(3);

impl Client {
    /// Lets the node at `node_address`, which is this one, own pinned SQLite branches.
    pub fn enable_pinning(&self, node_address: String, router: &mut Router) {
        self.0.pinned.address.get_or_init(|| node_address);
        router.add_route(self.clone(), Self::hand_over_branch);
    }

    async fn hand_over_branch(self, request: RequestHandover) -> Result<()> {
        let RequestHandover { tenant_id, branch: name, timeout } = request;
        let branch = BranchAddress { tenant_id, principal: Principal::Admin, name };
        if let Some(local) = self.0.pinned.find_local_branch(&branch) {
            let wait = time::timeout(timeout, local.write_lock.acquire());
            let _permit = wait.await.map_err(|_| create_lock_timeout_error())?;
            local.end_ownership();
            self.0.pinned.add_route(&branch);
        }
        Ok(())
    }

    pub(super) fn find_other_owner<'a>(&self, info: &'a OwnerInfo) -> Option<&'a BranchOwner> {
        info.owner.as_ref().filter(|owner| Some(&owner.address) != self.0.pinned.address.get())
    }

    /// `claim` is that of the node at `address`. Fails with `LockTimeout` if its writer outlasts `deadline`.
    pub(super) async fn release_with_consent(
        &self,
        address: &str,
        name: &str,
        claim: OwnershipClaim,
        deadline: Instant,
    ) -> Result<()> {
        let (cluster, tenant_id) = (&self.0.cluster, claim.tenant_id);
        let route =
            cluster.find_node_route(address.to_owned(), self.locate_tenant(tenant_id)).await;
        loop {
            let timeout = deadline.saturating_duration_since(Instant::now()).min(MAX_WAIT_DURATION);
            let request = RequestHandover { tenant_id, branch: name.to_owned(), timeout };
            match cluster.get_rpc_client().call(&route, &request, RESPONSE_TIMEOUT).await {
                Ok(()) => break,
                Err(error) if error.code != ErrorCode::LockTimeout => {
                    return Err(create_unreachable_pinned_owner_error(name));
                }
                Err(error) if Instant::now() >= deadline => return Err(error),
                Err(_) => {}
            }
        }
        // An unknown outcome of the release is not one of the caller's transaction.
        let release = self.release_ownership(claim).await;
        release.map_err(|cause| Error::new(ErrorCode::Unavailable, cause.message))
    }

    /// Ends the reservation of `name` for a deleted pinned branch, if there is one.
    pub async fn release_pinned_name(&self, tenant_id: TenantId, name: &str) -> Result<()> {
        let request = FindNameReservation { tenant_id, name: name.to_owned() };
        let Some((timeline_id, owner)) = self.0.cluster.query_tenant(&request).await? else {
            return Ok(());
        };
        let claim = OwnershipClaim { tenant_id, timeline_id, epoch: owner.epoch };
        let deadline = Instant::now() + MAX_WAIT_DURATION;
        self.release_with_consent(&owner.address, name, claim, deadline).await
    }
}
