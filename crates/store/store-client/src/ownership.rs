//! Finds, takes, checks and releases the ownership of a branch.

use pagefork_protocol::{
    lookup::SnapshotInfo,
    ownership::{FindOwner, OwnerInfo, OwnershipClaim},
    record::{AppendRecord, Record, RecordOutcome},
    tenant::{Principal, TimelineAttributes},
};
use pagefork_types::{Result, TenantId, error};

use crate::{
    BranchAddress, Client, Snapshot,
    client::{appends::RetryPolicy, snapshot::SnapshotState},
};

impl Client {
    /// Linearizable. Requires read access.
    pub async fn find_owner(&self, branch: &BranchAddress) -> Result<OwnerInfo> {
        let BranchAddress { tenant_id, principal, name } = branch.clone();
        let request = FindOwner { tenant_id, principal, branch: name };
        self.0.cluster.query_tenant(&request).await
    }

    /// Makes the node at `address` the owner, and returns the head, whose LSN is the new epoch. Fails with
    /// `HeadMoved` if the owner is no longer the one in `info`, or its lease has not expired. The caller holds
    /// a [`crate::NodeLease`] for as long as it is the owner.
    pub async fn acquire_ownership(
        &self,
        tenant_id: TenantId,
        info: &OwnerInfo,
        address: String,
    ) -> Result<Snapshot> {
        let view = self.0.views.get_view(tenant_id);
        let (claim, attributes) = self.request_ownership(tenant_id, info, address).await?;
        let info =
            SnapshotInfo { lsn: claim.epoch, attributes, is_writable: true, ..info.snapshot };
        Ok(Snapshot::new(SnapshotState { client: self.clone(), tenant_id, view, info }))
    }

    /// Also returns the attributes of the head, and updates the tenant's view up to it.
    pub(crate) async fn request_ownership(
        &self,
        tenant_id: TenantId,
        info: &OwnerInfo,
        address: String,
    ) -> Result<(OwnershipClaim, TimelineAttributes)> {
        // As the owner, a node without storage would make the logins through every other node wait.
        self.0.storage_monitor.wait_until_reachable().await?;
        let view = self.0.views.get_view(tenant_id);
        let known_lsn = view.read().known_lsn;
        let request = AppendRecord {
            tenant_id,
            principal: Principal::Admin,
            request_id: None,
            idempotency_key: None,
            record: Record::AcquireOwnership {
                timeline_id: info.snapshot.timeline.id,
                previous_epoch: info.owner.as_ref().map(|owner| owner.epoch),
                address,
            },
            undelete_lsn: info.snapshot.undelete_lsn,
            release_lock: None,
            known_lsn: Some(known_lsn),
            author_tokens: Vec::new(),
        };
        let response = self.send_append(request, None, RetryPolicy::LeaderChange).await?;
        let (RecordOutcome::OwnershipAcquired { epoch, attributes }, Some(update)) =
            (response.outcome, response.update)
        else {
            return Err(error!(TenantNotFound, "the tenant was purged"));
        };
        self.0.views.apply_update(tenant_id, &view, update, &self.0.cache);
        Ok((
            OwnershipClaim { tenant_id, timeline_id: info.snapshot.timeline.id, epoch },
            attributes,
        ))
    }

    /// Does nothing if the claim is no longer valid.
    pub async fn release_ownership(&self, claim: OwnershipClaim) -> Result<()> {
        let OwnershipClaim { tenant_id, timeline_id, epoch } = claim;
        let record = Record::ReleaseOwnership { timeline_id, epoch };
        self.append_record(tenant_id, Principal::Admin, record, None).await.map(drop)
    }
}
