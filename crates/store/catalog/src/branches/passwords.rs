//! Decides whether a role's password opens a branch.
//!
//! Invariant: an inherited password is refused if it has passed through a branch that was protected when its pages
//! were copied, or that is protected now. Its path is the ancestry of timelines, which no deletion, reset or
//! restore changes.

use pagefork_protocol::{
    passwords::{CheckPassword, PasswordOrigin, PasswordStatus, ProtectionEpoch},
    tenant::Principal,
};
use pagefork_types::{BranchId, MAIN_BRANCH, Result, TimelineId, Timestamp};

use crate::{
    Catalog, RulesVersion, Tenant,
    access::Permission,
    branches::timeline::{Branch, Timeline, list_ancestors},
};

impl Catalog {
    pub fn check_password(&self, request: &CheckPassword) -> Result<PasswordStatus> {
        let tenant = self.find_tenant(request.tenant_id, Principal::Admin)?;
        let (timeline, branch) =
            tenant.find_branch(Principal::Admin, &request.branch, Permission::Read)?;
        let (login, origin) = (Login { tenant, timeline, branch }, request.origin.as_ref());
        let upgrade_time = match self.rules_version.records_lsn_offset() {
            true => tenant.get_password_upgrade_time(),
            false => self.get_time(),
        };
        if !login.accepts_password(origin, upgrade_time) {
            return Ok(PasswordStatus::Protected);
        }
        let Some(&PasswordOrigin { token: Some(token), tenant_created_at, .. }) = origin else {
            return Ok(PasswordStatus::Valid(None));
        };
        if tenant_created_at == tenant.created_at {
            return Ok(PasswordStatus::Valid(Some(token)));
        }
        let is_revoked = (tenant.extensions.inherited_revocations.iter())
            .filter(|revocations| revocations.tenant_created_at == tenant_created_at)
            .any(|revocations| revocations.is_revoked(token, self.get_time()));
        if is_revoked {
            return Ok(PasswordStatus::Revoked);
        }
        // If the restore has kept the token, it can still be revoked.
        let mut origins = tenant.extensions.token_origins.iter();
        let origin = origins.find(|origin| origin.tenant_created_at == tenant_created_at);
        Ok(PasswordStatus::Valid(origin.and_then(|origin| origin.translate_identity(token))))
    }
}

impl Tenant {
    /// A password without an origin counts as set on each branch that was created before this time.
    pub(crate) fn get_password_upgrade_time(&self) -> Timestamp {
        self.extensions.password_upgrade_time.unwrap_or(self.created_at.max(self.upgraded_at))
    }

    /// Follows the creation of a timeline with the pages of another branch.
    pub(crate) fn begin_protection_epoch(
        &mut self,
        timeline_id: TimelineId,
        has_protected_source: bool,
        rules_version: RulesVersion,
    ) {
        if rules_version.records_protection_epochs() {
            let epoch = &mut self.timelines.get_timeline_mut(timeline_id).extensions.epoch;
            *epoch = epoch.create_successor(has_protected_source);
        }
    }

    /// Lets the descendants of a timeline without a branch find the branch that it belonged to.
    pub(crate) fn record_former_branch(
        &mut self,
        timeline_id: TimelineId,
        branch_id: BranchId,
        rules_version: RulesVersion,
    ) {
        let timeline = self.timelines.get_timeline_mut(timeline_id);
        if rules_version.records_protection_epochs() && timeline.get_branch_id() != branch_id {
            timeline.get_commits_mut().former_branch_id = Some(branch_id.0).into();
        }
    }
}

/// The branch that a role logs in to.
struct Login<'a> {
    tenant: &'a Tenant,
    timeline: &'a Timeline,
    branch: &'a Branch,
}

impl<'a> Login<'a> {
    fn accepts_password(&self, origin: Option<&PasswordOrigin>, upgrade_time: Timestamp) -> bool {
        let Self { timeline, branch, .. } = *self;
        let Some(origin) = origin else {
            return branch.created_at <= upgrade_time
                || self.accepts_legacy_password(None, |created_at| created_at <= upgrade_time);
        };
        let is_origin = |created_at| created_at == origin.branch_created_at;
        // One entry can create several branches, and an undelete can rename one.
        if is_origin(branch.created_at)
            && (branch.name == origin.branch_name
                || origin.epoch.is_none_or(|epoch| epoch == timeline.extensions.epoch))
        {
            return true;
        }
        let origin_branch =
            self.find_branch(&origin.branch_name).filter(|(_, it)| is_origin(it.created_at));
        let mut sources = origin_branch.into_iter().chain(self.find_parent(branch));
        if origin.is_branch_protected || sources.any(|(_, source)| source.is_protected()) {
            return false;
        }
        match origin.epoch {
            Some(epoch) => self.accepts_password_of_epoch(epoch),
            None => self.accepts_legacy_password(Some(origin), is_origin),
        }
    }

    fn accepts_password_of_epoch(&self, origin_epoch: ProtectionEpoch) -> bool {
        for ancestor in self.list_ancestors() {
            let epoch = ancestor.extensions.epoch;
            if self.find_protected_timeline(ancestor.get_branch_id()).is_some() {
                return false;
            }
            if epoch.get_number() <= origin_epoch.get_number() {
                return true;
            }
            if epoch.has_protected_source() {
                return false;
            }
        }
        false
    }

    /// Such a password does not name its timeline, and the timelines of its release do not name their former
    /// branches. So if a protected branch may have the password, it is refused unless its path is certain: no branch
    /// between the origin and the login has been reset or purged. `is_origin` gets a branch's `created_at`.
    fn accepts_legacy_password(
        &self,
        origin: Option<&PasswordOrigin>,
        is_origin: impl Fn(Timestamp) -> bool,
    ) -> bool {
        // A restore gives a timeline the `created_at` of its branch.
        let may_have_password = |timeline: &Timeline| {
            origin.is_none_or(|origin| {
                timeline.created_at >= origin.branch_created_at
                    || (origin.tenant_created_at != self.tenant.created_at
                        && timeline.link.parent_id.is_some())
            })
        };
        let is_suspect = |id| self.find_protected_timeline(id).is_some_and(may_have_password);
        let main_id = self.find_branch(MAIN_BRANCH).map(|(_, branch)| branch.id);
        let protected_ids = self.tenant.names.get_protected_ids().iter().copied();
        let has_suspect = main_id.into_iter().chain(protected_ids).any(is_suspect);
        let mut child = self.branch;
        for ancestor in self.list_ancestors() {
            let branch_id = ancestor.get_branch_id();
            if ancestor.extensions.epoch.has_protected_source() || is_suspect(branch_id) {
                return false;
            }
            if branch_id == child.id {
                continue;
            }
            let parent = self.find_parent(child);
            if let Some((_, parent)) = parent.filter(|(_, parent)| is_origin(parent.created_at)) {
                return !parent.is_protected();
            }
            let is_path_certain = match parent {
                Some((timeline, _)) => timeline.link.id == ancestor.link.id,
                None => {
                    origin.is_some()
                        && (ancestor.branch.is_some() || is_origin(ancestor.created_at))
                }
            };
            if !is_path_certain && (has_suspect || origin.is_none()) {
                return false;
            }
            if is_origin(ancestor.branch.as_ref().map_or(ancestor.created_at, |it| it.created_at)) {
                return true;
            }
            child = ancestor.branch.as_ref().unwrap_or(child);
        }
        origin.is_some()
    }

    fn list_ancestors(&self) -> impl Iterator<Item = &'a Timeline> {
        list_ancestors(self.tenant.timelines.get_unpacked(), self.timeline.link.id)
            .map(AsRef::as_ref)
    }

    fn find_branch(&self, name: &str) -> Option<(&'a Timeline, &'a Branch)> {
        Some(self.tenant.get_named_timeline(self.tenant.get_timeline_id(name)?))
    }

    fn find_parent(&self, child: &Branch) -> Option<(&'a Timeline, &'a Branch)> {
        let parent = self.find_branch(child.parent_name.as_ref()?);
        parent.filter(|(_, parent)| child.parent_id.get_value().is_none_or(|id| id == parent.id.0))
    }

    /// Returns the current timeline of `branch_id` if that is a protected branch other than the login's.
    fn find_protected_timeline(&self, branch_id: BranchId) -> Option<&'a Timeline> {
        let timeline_id = self.tenant.names.locate_branch(branch_id);
        let timeline = self.tenant.timelines.get_unpacked().get(&timeline_id)?;
        let branch = timeline.branch.as_ref().filter(|branch| branch.id == branch_id)?;
        (branch.is_protected() && branch_id != self.branch.id).then_some(timeline)
    }
}
