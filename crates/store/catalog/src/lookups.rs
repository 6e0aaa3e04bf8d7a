//! Reads of one tenant. `Catalog::find_tenant` has checked that the principal is admitted.

use std::ops::Bound;

use pagefork_protocol::{
    lookup::{OpenSnapshot, SegmentInfo, SnapshotInfo, WrittenPages},
    retention::TimelineLink,
    tenant::{BranchInfo, DeletedBranchInfo, Position, Principal, TenantInfo},
    token_list::{ListTokens, TokenInfo},
};
use pagefork_types::{Lsn, MAIN_BRANCH, Result, TimelineId, Timestamp, TokenId, ensure};

use crate::{
    RulesVersion, Tenant,
    access::{Permission, require_tenant_scope},
    branches::timeline::{BranchState, list_ancestors},
};

pub(crate) const MAX_LIST_LENGTH: u32 = 100_000;

impl Tenant {
    pub fn get_last_lsn(&self) -> Lsn {
        self.last_lsn
    }

    pub fn get_timeline_id(&self, branch: &str) -> Option<TimelineId> {
        self.names.get_live().get(branch).copied()
    }

    pub fn is_timeline_purged(&self, timeline_id: TimelineId) -> bool {
        self.find_timeline(timeline_id).is_none_or(|timeline| timeline.branch.is_none())
    }

    /// Returns whether 0.1.0 may have issued `token_id`, and no rotation has followed.
    pub fn may_have_legacy_descendants(&self, token_id: TokenId) -> bool {
        self.tokens.may_have_legacy_descendants(token_id, self.get_origin())
    }

    pub fn open_snapshot(&self, request: &OpenSnapshot, now: Timestamp) -> Result<SnapshotInfo> {
        let is_head = request.position == Position::Head;
        ensure!(
            is_head || request.lock.is_none(),
            InvalidArgument,
            "only a branch's head can be written"
        );
        let permission = if request.lock.is_some() { Permission::Write } else { Permission::Read };
        let (timeline, branch) =
            self.find_branch(request.principal, &request.branch, permission)?;
        let position =
            self.resolve_position(timeline, request.position, now, RulesVersion::CURRENT)?;
        Ok(SnapshotInfo {
            engine: self.get_engine(timeline),
            layout: self.layout,
            branch_id: branch.id,
            timeline: timeline.link,
            undelete_lsn: self.get_undelete_lsn(timeline),
            lsn: position.lsn,
            attributes: position.attributes,
            is_writable: is_head
                && self.has_permission(request.principal, branch, Permission::Write),
            is_protected: branch.is_protected(),
            is_throwaway: branch.state.is_throwaway(),
            needs_lease: self.is_in_grace_period(timeline, position.lsn, now),
            has_lost_fork_point: self.recovered_timelines.contains(&timeline.link.id),
            committer_id: None,
            is_pinned: branch.is_pinned(),
            pinned_epoch: timeline.get_pinned_owner().map(|owner| owner.epoch),
        })
    }

    pub fn describe_tenant(&self, principal: Principal) -> Result<(TenantInfo, Vec<SegmentInfo>)> {
        require_tenant_scope(principal)?;
        let main = self.get_timeline_id(MAIN_BRANCH).map(|id| self.get_named_timeline(id).0);
        let info = TenantInfo {
            engine: main.map_or(self.engine, |timeline| self.get_engine(timeline)),
            token_generation: self.tokens.get_issuing_generation(self.get_origin()),
            restorable_branch_count: self.names.get_restorable().get_entry_count(),
            ..self.get_info()
        };
        Ok((info, self.list_segments_changed_after(Lsn::ZERO)))
    }

    pub fn get_branch(&self, principal: Principal, name: &str) -> Result<BranchInfo> {
        let (timeline, _) = self.find_branch(principal, name, Permission::Describe)?;
        Ok(self.describe_branch_to(principal, timeline.link.id))
    }

    fn describe_branch_to(&self, principal: Principal, timeline_id: TimelineId) -> BranchInfo {
        let (timeline, branch) = self.get_named_timeline(timeline_id);
        let is_deletion_denied = !self.has_permission(principal, branch, Permission::Delete);
        let mut info = BranchInfo { is_deletion_denied, ..self.describe_branch(timeline, branch) };
        self.complete_branch_info(&mut info);
        info
    }

    /// Sets the fields that the outcomes before `RulesVersion::PartitionOutcomes` lack.
    pub(crate) fn complete_branch_info(&self, info: &mut BranchInfo) {
        info.has_nested_name = self.has_nested_name(&info.name);
        info.undelete_lsn =
            self.get_undelete_lsn(&self.timelines.get_unpacked()[&info.timeline_id]);
    }

    /// For a narrowly scoped token, this visits every branch.
    pub fn list_branches(
        &self,
        principal: Principal,
        after: Option<&str>,
        limit: u32,
    ) -> Vec<BranchInfo> {
        (self.names.get_live())
            .range::<_, str>((after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded))
            .filter(|&(_, &timeline_id)| {
                self.has_permission(
                    principal,
                    self.get_named_timeline(timeline_id).1,
                    Permission::Describe,
                )
            })
            .take(limit.min(MAX_LIST_LENGTH) as usize)
            .map(|(_, &timeline_id)| self.describe_branch_to(principal, timeline_id))
            .collect()
    }

    pub fn list_deleted_branches(
        &self,
        principal: Principal,
        after: Option<(String, TimelineId)>,
        limit: u32,
    ) -> Result<Vec<DeletedBranchInfo>> {
        require_tenant_scope(principal)?;
        let (start_name, last_id) = after.unwrap_or_default();
        let entries = self
            .names
            .get_restorable()
            .list_entries(&start_name, TimelineId(last_id.0.saturating_add(1)));
        let branches = entries.filter_map(|entry| {
            let timeline = self.find_timeline(entry.timeline_id)?;
            let branch = timeline.branch.as_ref()?;
            let BranchState::Restorable { was_replaced, deleted_at, until } = branch.state else {
                return None;
            };
            Some(DeletedBranchInfo {
                branch: self.describe_branch(&timeline, branch),
                was_replaced,
                deleted_at,
                restorable_until: until.min(self.find_successor_expiry(branch).unwrap_or(until)),
            })
        });
        Ok(branches.take(limit.min(MAX_LIST_LENGTH) as usize).collect())
    }

    pub fn list_tokens(&self, request: &ListTokens) -> Result<Vec<TokenInfo>> {
        require_tenant_scope(request.principal)?;
        let tokens = self.token_list.list_tokens(request.after, request.now);
        Ok(tokens.take(request.limit.min(MAX_LIST_LENGTH) as usize).cloned().collect())
    }

    pub fn list_written_pages(&self, timeline_id: TimelineId) -> Vec<WrittenPages> {
        self.timelines.list_written_pages(timeline_id, self.last_lsn)
    }

    /// Returns the links from `timeline_id` up to the root.
    pub fn list_ancestry(&self, timeline_id: TimelineId) -> Result<Vec<TimelineLink>> {
        let timelines = (self.retention.list_pinned_trees())
            .find(|timelines| timelines.contains_key(&timeline_id))
            .unwrap_or(self.timelines.get_unpacked());
        let first_timeline =
            timelines.get(&timeline_id).cloned().or_else(|| self.find_timeline(timeline_id));
        let mut links = Vec::from_iter(first_timeline.map(|timeline| timeline.link));
        if let Some(parent_id) = links.first().and_then(|link| link.parent_id) {
            links.extend(list_ancestors(timelines, parent_id).map(|timeline| timeline.link));
        }
        ensure!(
            !links.is_empty(),
            PositionNotRetained,
            "timeline_id={timeline_id} has been removed"
        );
        Ok(links)
    }
}
