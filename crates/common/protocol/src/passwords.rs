//! Decides whether the password of a PostgreSQL role opens a branch.
//!
//! A password is part of a branch's pages, so every fork and every backup has it. It is stored with its
//! [`PasswordOrigin`], and the catalog compares that with the branch of each login.

use pagefork_types::{TenantId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::{define_tenant_request, revocations::TokenIdentity};

/// Orders the timelines of one ancestry by the branches that they belong to. A fork, and a reset from another
/// branch, begin the next epoch. Any other timeline has its parent's. A stored format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProtectionEpoch(u32);

impl ProtectionEpoch {
    pub fn create_successor(self, has_protected_source: bool) -> Self {
        // Each epoch needs a timeline in memory, so the number cannot overflow.
        Self((self.get_number() + 1) << 1 | u32::from(has_protected_source))
    }

    /// It is 0 for a root, and for the timelines of releases without epochs.
    pub fn get_number(self) -> u32 {
        self.0 >> 1
    }

    /// Returns whether the epoch began with the pages of a branch that was protected at that time.
    pub fn has_protected_source(self) -> bool {
        self.0 & 1 == 1
    }
}

/// The token and the branch with which a password was set. A stored format. It has times of creation instead of
/// IDs, because a restore assigns new IDs to branches, and can assign its former ID to a tenant.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PasswordOrigin {
    /// A role's session has the token of the password with which it logged in, if that is known.
    pub token: Option<TokenIdentity>,
    pub tenant_created_at: Timestamp,
    pub branch_created_at: Timestamp,
    pub is_branch_protected: bool,
    pub branch_name: String,
    /// `None` if a release without epochs set the password.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<2, _, _>")]
    pub epoch: Option<ProtectionEpoch>,
}

/// A linearizable lookup. `origin` is `None` for a password of a release that stored no origins.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckPassword {
    pub tenant_id: TenantId,
    pub branch: String,
    pub origin: Option<PasswordOrigin>,
}
define_tenant_request!(275, CheckPassword => PasswordStatus);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PasswordStatus {
    /// It opens the branch for as long as this token of the tenant is not revoked. A password of an earlier
    /// release, or of a token that a restore has not kept, has none.
    Valid(Option<TokenIdentity>),
    /// It came from a protected branch.
    Protected,
    /// Its token was revoked in the tenant from whose backup this one was restored.
    Revoked,
}
