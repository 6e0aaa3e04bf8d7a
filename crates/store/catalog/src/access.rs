//! What each token scope permits.

use pagefork_protocol::tenant::{Principal, TokenScope};
use pagefork_types::{Result, ensure};

use crate::{Tenant, branches::timeline::Branch};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Permission {
    /// Learn that the branch exists, and see its description.
    Describe,
    Read,
    Write,
    Fork,
    /// Delete it, or change when it expires.
    Delete,
    Reset,
    /// Change its protection.
    Manage,
}

impl Tenant {
    pub(crate) fn has_permission(
        &self,
        principal: Principal,
        branch: &Branch,
        permission: Permission,
    ) -> bool {
        use Permission::{Delete, Describe, Fork, Manage, Read, Write};

        let Some((id, scope)) = principal.get_token() else { return true };
        let is_in_scope = scope.get_branch_id().is_none_or(|branch_id| branch_id == branch.id);
        let is_creator = branch.creator.get_value() == Some(id.0);
        match scope {
            TokenScope::Tenant => true,
            TokenScope::Read(_) | TokenScope::Replication(_) => {
                is_in_scope && matches!(permission, Describe | Read)
            }
            TokenScope::Write(_) => is_in_scope && matches!(permission, Describe | Read | Write),
            TokenScope::LegacyFork(_) => {
                (is_in_scope && matches!(permission, Describe | Fork))
                    || (is_creator && matches!(permission, Describe | Read | Write | Delete))
            }
            TokenScope::Fork(_) => {
                (is_in_scope && matches!(permission, Describe | Fork))
                    || (is_creator && permission != Manage)
            }
            TokenScope::Run(run_id) => {
                (is_in_scope && matches!(permission, Describe | Read | Write | Fork))
                    || (is_creator
                        && permission != Manage
                        && self.run_forks.get(&branch.id) == Some(&run_id))
            }
        }
    }

    pub(crate) fn require_permission(
        &self,
        principal: Principal,
        branch: &Branch,
        permission: Permission,
    ) -> Result<()> {
        let operation = match permission {
            Permission::Describe | Permission::Read => "read",
            Permission::Write => "write to",
            Permission::Fork => "fork",
            Permission::Delete => "delete or expire",
            Permission::Reset | Permission::Manage => "manage",
        };
        ensure!(
            self.has_permission(principal, branch, permission),
            PermissionDenied,
            "the token may not {operation} branch {:?}",
            branch.name
        );
        Ok(())
    }
}

pub(crate) fn require_tenant_scope(principal: Principal) -> Result<()> {
    ensure!(
        principal.get_token().is_none_or(|(_, scope)| scope == TokenScope::Tenant),
        PermissionDenied,
        "the operation requires the tenant token or the admin token"
    );
    Ok(())
}

pub(crate) fn require_admin(principal: Principal) -> Result<()> {
    ensure!(principal.is_admin(), PermissionDenied, "the operation requires the admin token");
    Ok(())
}
