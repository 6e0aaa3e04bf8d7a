//! What each token scope permits.

use pagefork_protocol::tenant::{Principal, TokenScope};
use pagefork_types::{BranchId, Result, ensure};

use crate::branches::timeline::Branch;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Permission {
    /// Learn that the branch exists, and see its description.
    Describe,
    Read,
    Write,
    Fork,
    /// Delete it, or change when it expires.
    Delete,
    /// Reset it, or change its protection.
    Manage,
}

pub(crate) fn has_permission(
    principal: Principal,
    branch: &Branch,
    permission: Permission,
) -> bool {
    use Permission::{Delete, Describe, Fork, Read, Write};

    let Some((id, scope)) = principal.get_token() else { return true };
    let is_in_scope =
        |branch_id: Option<BranchId>| branch_id.is_none_or(|branch_id| branch_id == branch.id);
    match scope {
        TokenScope::Tenant => true,
        TokenScope::Read(branch_id) => {
            is_in_scope(branch_id) && matches!(permission, Describe | Read)
        }
        TokenScope::Write(branch_id) => {
            is_in_scope(branch_id) && matches!(permission, Describe | Read | Write)
        }
        TokenScope::Fork(parent_id) => {
            (is_in_scope(parent_id) && matches!(permission, Describe | Fork))
                || (branch.creator.get_value() == Some(id.0)
                    && matches!(permission, Describe | Read | Write | Delete))
        }
    }
}

pub(crate) fn require_permission(
    principal: Principal,
    branch: &Branch,
    permission: Permission,
) -> Result<()> {
    let operation = match permission {
        Permission::Describe | Permission::Read => "read",
        Permission::Write => "write to",
        Permission::Fork => "fork",
        Permission::Delete => "delete or expire",
        Permission::Manage => "manage",
    };
    ensure!(
        has_permission(principal, branch, permission),
        PermissionDenied,
        "the token may not {operation} branch {:?}",
        branch.name
    );
    Ok(())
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
    ensure!(
        principal == Principal::Admin,
        PermissionDenied,
        "the operation requires the admin token"
    );
    Ok(())
}
