//! The token and the branch with which a role's password was set. The server's library stores the
//! origin of a session, as opaque text, with each verifier that the session sets.

use pagefork_protocol::{ownership::OwnerInfo, tenant::Principal};
use pagefork_types::{Timestamp, codec};
use serde::{Deserialize, Serialize};

/// Suffices to check a token's revocation, and is no credential.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct TokenIdentity {
    pub principal: Principal,
    pub key_id: u64,
}

/// A stored format. It has times of creation instead of IDs, because a restore assigns new IDs to
/// branches, and can assign its former ID to a tenant.
#[derive(Serialize, Deserialize)]
pub struct PasswordOrigin {
    /// A role's session has the token of the password with which it logged in, if that is known.
    pub token: Option<TokenIdentity>,
    pub tenant_created_at: Timestamp,
    pub branch_created_at: Timestamp,
    pub is_branch_protected: bool,
    pub branch_name: String,
}

impl PasswordOrigin {
    pub fn new(token: Option<TokenIdentity>, info: &OwnerInfo) -> Self {
        Self {
            token,
            tenant_created_at: info.tenant_created_at,
            branch_created_at: info.branch_created_at,
            is_branch_protected: info.snapshot.is_protected,
            branch_name: info.branch_name.clone(),
        }
    }

    pub fn encode_text(&self) -> String {
        hex::encode(codec::encode(self))
    }

    pub fn decode_text(text: &[u8]) -> Option<Self> {
        codec::decode(&hex::decode(text).ok()?).ok()
    }
}
