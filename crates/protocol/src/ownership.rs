//! Branch ownership: at most one query node runs a PostgreSQL branch.
//!
//! Taking ownership is a commit without pages. It moves the head, so the catalog rejects every later
//! commit of the previous owner. Ownership never expires: a node that cannot reach the owner takes over.

use pagefork_types::{Lsn, TenantId, TimelineId};
use serde::{Deserialize, Serialize};

use crate::{define_request, lookup::SnapshotInfo, tenant::Principal};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BranchOwner {
    /// The query node's RPC address.
    pub address: String,
    /// The LSN at which it took ownership.
    pub epoch: Lsn,
}

/// A linearizable lookup. Requires read access.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindOwner {
    pub tenant_id: TenantId,
    pub principal: Principal,
    pub branch: String,
}
define_request!(270, FindOwner => OwnerInfo);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OwnerInfo {
    /// The branch's head.
    pub snapshot: SnapshotInfo,
    pub owner: Option<BranchOwner>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnershipClaim {
    pub tenant_id: TenantId,
    pub timeline_id: TimelineId,
    pub epoch: Lsn,
}

/// Returns for each claim whether its timeline is a live branch that is owned with its epoch.
/// Linearizable. The tenants must be in one partition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckOwnership {
    pub claims: Vec<OwnershipClaim>,
}
define_request!(271, CheckOwnership => Vec<bool>);
