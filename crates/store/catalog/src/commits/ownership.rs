//! The owner of each branch.
//!
//! Invariant: no commit that a previous owner built is accepted, because a change of owner moves the head. The commits
//! to a pinned SQLite branch name the epoch instead, so that a change fails no transaction that has only read.

use std::collections::BTreeSet;

use pagefork_protocol::{
    lookup::OpenSnapshot,
    ownership::{
        BranchOwner, EndedOwnership, FindOwner, NodeLeaseState, OwnerInfo, OwnershipClaim,
    },
    record::{Commit, RecordOutcome},
    tenant::{Position, Principal},
};
use pagefork_types::{Lsn, PageBatch, Result, TimelineId, ensure};

use crate::{
    Catalog, Tenant, access::require_admin, branches::timeline::Timeline, tenant::ApplyContext,
};

impl Tenant {
    /// A tenant's undelete ends every earlier ownership, without visiting the timelines. A pinned branch
    /// keeps its owner, which must take the ownership again.
    fn get_owner<'a>(&self, timeline: &'a Timeline) -> Option<&'a BranchOwner> {
        timeline.get_owner().filter(|owner| owner.epoch > self.undelete_lsn || timeline.is_pinned())
    }

    fn get_epoch(&self, timeline: &Timeline) -> Option<Lsn> {
        self.get_owner(timeline).map(|owner| owner.epoch)
    }

    pub(crate) fn acquire_ownership(
        &mut self,
        principal: Principal,
        timeline_id: TimelineId,
        previous_epoch: Option<Lsn>,
        address: String,
        context: &mut ApplyContext,
    ) -> Result<RecordOutcome> {
        require_admin(principal)?;
        let timeline = self.find_writable_timeline(principal, timeline_id)?;
        let epoch = self.get_epoch(timeline);
        ensure!(
            epoch == previous_epoch,
            HeadMoved,
            "the branch's owner has epoch={epoch:?}, expected {previous_epoch:?}"
        );
        ensure!(
            timeline.get_pinned_owner().is_none_or(|owner| owner.address == address),
            HeadMoved,
            "the branch is pinned to another query node"
        );
        let attributes = timeline.get_head_attributes();
        let commit = Commit {
            timeline_id,
            base_lsn: timeline.get_head_lsn(),
            attributes,
            discards: Vec::new(),
            stage_id: None,
            pages: PageBatch::default(),
            may_use_storage_reserve: false,
        };
        if self.is_fenced_by_epoch(timeline) {
            self.allocate_lsn();
        } else {
            self.apply_commit(principal, commit, context)?;
        }
        self.report_ended_ownership(timeline_id, context);
        let epoch = self.last_lsn;
        self.timelines.get_timeline_mut(timeline_id).get_commits_mut().owner =
            Some(BranchOwner { address, epoch }.into());
        Ok(RecordOutcome::OwnershipAcquired { epoch, attributes })
    }

    /// Visits every live branch.
    pub fn list_owner_addresses(&self) -> BTreeSet<&str> {
        let owners = self.timelines.get_unpacked().values().filter_map(|it| self.get_owner(it));
        owners.map(|owner| owner.address.as_str()).collect()
    }

    /// Returns whether a claim on one of its timelines can be valid.
    pub(crate) fn is_serving(&self) -> bool {
        self.check_admission(Principal::Admin).is_ok()
    }

    /// Lets the timeline's owner, if it has one, learn that it must stop.
    pub(crate) fn report_ended_ownership(
        &self,
        timeline_id: TimelineId,
        context: &mut ApplyContext,
    ) {
        if self
            .timelines
            .get_unpacked()
            .get(&timeline_id)
            .is_some_and(|it| self.get_owner(it).is_some())
        {
            let ended = EndedOwnership { tenant_id: self.id, timeline_id: Some(timeline_id) };
            context.effects.ended_ownerships.push(ended);
        }
    }

    pub(crate) fn release_ownership(
        &mut self,
        principal: Principal,
        timeline_id: TimelineId,
        epoch: Lsn,
    ) -> Result<RecordOutcome> {
        require_admin(principal)?;
        if self
            .timelines
            .get_unpacked()
            .get(&timeline_id)
            .and_then(|timeline| self.get_epoch(timeline))
            == Some(epoch)
        {
            self.timelines.get_timeline_mut(timeline_id).get_commits_mut().owner = None;
        }
        self.release_pinned_name(timeline_id, epoch);
        Ok(RecordOutcome::Done)
    }
}

impl Catalog {
    /// The catalog has no node leases, so the leader replaces `owner_lease`.
    pub fn find_owner(&self, request: FindOwner) -> Result<OwnerInfo> {
        let FindOwner { tenant_id, principal, branch } = request;
        let tenant = self.find_tenant(tenant_id, principal)?;
        let (position, known_lsn) = (Position::Head, None);
        let request =
            OpenSnapshot { tenant_id, principal, branch, position, lock: None, known_lsn };
        let snapshot = tenant.open_snapshot(&request, self.get_time())?;
        let timeline = &tenant.timelines.get_unpacked()[&snapshot.timeline.id];
        let owner = tenant.get_owner(timeline).cloned();
        let (_, branch) = tenant.get_named_timeline(snapshot.timeline.id);
        Ok(OwnerInfo {
            branch_name: request.branch,
            snapshot,
            owner,
            owner_lease: NodeLeaseState::Expired,
            is_throwaway: branch.state.is_throwaway(),
            instance_settings: tenant.resolve_instance_settings(branch.id),
            branch_created_at: branch.created_at,
            tenant_created_at: tenant.created_at,
            protection_epoch: (self.rules_version.records_protection_epochs())
                .then_some(timeline.extensions.epoch),
        })
    }

    /// Returns the address of the timeline's owner, if that has the epoch of `claim`.
    pub fn find_owner_address(&self, claim: OwnershipClaim) -> Option<&str> {
        let tenant = self.get_tenant(claim.tenant_id)?;
        let owner = tenant.get_owner(tenant.timelines.get_unpacked().get(&claim.timeline_id)?)?;
        (owner.epoch == claim.epoch).then_some(&owner.address)
    }

    /// Returns `None` if the claim is invalid.
    pub fn find_claimed_head(&self, claim: OwnershipClaim) -> Option<Lsn> {
        let tenant = self.find_tenant(claim.tenant_id, Principal::Admin).ok()?;
        (tenant.find_writable_timeline(Principal::Admin, claim.timeline_id).ok())
            .filter(|timeline| tenant.get_epoch(timeline) == Some(claim.epoch))
            .filter(|_| claim.epoch > tenant.undelete_lsn)
            .map(Timeline::get_head_lsn)
    }
}
