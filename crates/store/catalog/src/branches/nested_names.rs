//! Git's rule that no branch name is a directory of another. See journal/decisions/hrana-batons.md.
//!
//! `@libsql/client` drops the last segment of a URL without a trailing slash. Its request for
//! `/db/t/a/b` is then byte for byte a request for the branch `a`, so `a` must not exist.

use std::ops::Bound;

use pagefork_protocol::{policy::TenantPolicy, record::Record, tenant::Principal};
use pagefork_types::{Result, TimelineId, error};

use crate::{
    Tenant,
    access::{Permission, require_tenant_scope},
};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum NameRule {
    AllowNesting,
    RefuseNesting,
}

impl NameRule {
    /// The legacy records precede the rule, and their replay must have the original outcome.
    pub fn select(policy: TenantPolicy, record: &Record) -> Self {
        match record {
            Record::Fork(_)
            | Record::PinnedFork(_)
            | Record::ReplaceBranch(_)
            | Record::CreateOrphan { .. }
            | Record::RestoreBranch { .. }
                if !policy.allows_nested_names =>
            {
                Self::RefuseNesting
            }
            _ => Self::AllowNesting,
        }
    }
}

impl Tenant {
    /// Returns the names that start with `prefix`: those of live branches, and those of restorable ones.
    fn list_prefixed_names(
        &self,
        prefix: &str,
    ) -> (impl Iterator<Item = &str>, impl Iterator<Item = String>) {
        let has_prefix = move |name: &&str| name.starts_with(prefix);
        let live_entries =
            self.names.get_live().range::<_, str>((Bound::Included(prefix), Bound::Unbounded));
        let deleted_entries = self.names.get_restorable().list_entries(prefix, TimelineId(0));
        (
            live_entries.map(|(name, _)| name.as_str()).take_while(has_prefix),
            deleted_entries
                .map(|entry| entry.name)
                .take_while(move |name| name.starts_with(prefix)),
        )
    }

    /// See `BranchInfo::has_nested_name`. Only names from before this rule have one, and none gains one.
    pub(crate) fn has_nested_name(&self, name: &str) -> bool {
        let prefix = [name, "/"].concat();
        let (live_names, deleted_names) = self.list_prefixed_names(&prefix);
        !self.get_policy().allows_nested_names
            && live_names
                .map(str::to_owned)
                .chain(deleted_names)
                .any(|other| !other[prefix.len()..].contains('/'))
    }

    /// Fails if a URL of one branch could reach another once a branch is called `name`. The URL of a
    /// deleted branch counts for as long as that branch can be restored. The error names only a branch that
    /// `principal` can list.
    pub(crate) fn check_nesting(
        &self,
        principal: Principal,
        name: &str,
        rule: NameRule,
    ) -> Result<()> {
        if rule == NameRule::AllowNesting {
            return Ok(());
        }
        let prefix = [name, "/"].concat();
        let (mut live_names, mut deleted_names) = self.list_prefixed_names(&prefix);
        let mut directories = name.match_indices('/').map(|(index, _)| &name[..index]);
        let live_name = (directories
            .find(|directory| self.names.get_live().contains_key(*directory)))
        .or(live_names.next());
        let deleted_name = deleted_names.next();
        let is_visible =
            |other: &&str| self.find_branch(principal, other, Permission::Describe).is_ok();
        let obstacle = if let Some(other) = live_name.filter(is_visible) {
            format!("branch {other:?} exists")
        } else if let Some(other) =
            deleted_name.as_ref().filter(|_| require_tenant_scope(principal).is_ok())
        {
            format!("the deleted branch {other:?} is not purged")
        } else if live_name.or(deleted_name.as_deref()).is_some() {
            "a conflicting name is in use".to_owned()
        } else {
            return Ok(());
        };
        Err(error!(
            AlreadyExists,
            "branch {name:?} cannot be created while {obstacle}: as in Git, one name cannot be a \
             directory of another"
        ))
    }
}
