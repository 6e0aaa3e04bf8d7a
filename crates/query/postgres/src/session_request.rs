//! What an authenticated client asks for. A forwarding node sends it to the branch's owner.

use std::net::IpAddr;

use bytes::Bytes;
use pagefork_protocol::{
    revocations::TokenIdentity,
    tenant::{Principal, TokenScope},
};
use pagefork_store_client::BranchAddress;
use pagefork_types::TenantId;
use serde::{Deserialize, Serialize};

use crate::{user_name::DEFAULT_DATABASE, wire::Parameters};

#[derive(Clone, Serialize, Deserialize)]
pub struct SessionRequest {
    #[serde(with = "BranchAddressFields")]
    pub branch: BranchAddress,
    /// With `role_login`, it stands for the token that set the password. Absent if that is unknown, and if a
    /// node opens the session only to start the instance.
    pub token: Option<(String, TokenIdentity)>,
    pub role_login: Option<RoleLogin>,
    /// Whether the client has sent `replication=database`.
    pub is_replication: bool,
    /// Whether [`crate::pool`] serves it.
    pub is_pooled: bool,
    /// Whether the owner must first rewrite the files of [`crate::role_login`].
    pub must_publish_verifiers: bool,
    /// The branch whose passwords the owner must first copy.
    pub password_source: Option<String>,
    /// Whether an instance with outdated limits must restart even if it has sessions.
    pub must_apply_settings: bool,
    pub client_ip: Option<IpAddr>,
    pub database: Bytes,
    /// The other parameters of the startup packet.
    pub settings: Parameters,
    /// How many nodes have forwarded it.
    pub forward_count: u8,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct RoleLogin {
    pub role_name: String,
    /// The verifier that the client's password has matched.
    pub verifier: Bytes,
}

impl SessionRequest {
    pub fn can_use_slots(&self) -> bool {
        self.is_replication
            || matches!(self.branch.principal.get_token(), Some((_, TokenScope::Replication(_))))
    }

    /// Returns a request of the node itself, which starts the instance.
    pub fn create_internal(branch: BranchAddress) -> Self {
        Self {
            branch,
            token: None,
            role_login: None,
            is_replication: false,
            is_pooled: false,
            must_publish_verifiers: false,
            password_source: None,
            must_apply_settings: false,
            client_ip: None,
            database: DEFAULT_DATABASE.into(),
            settings: Vec::new(),
            forward_count: 0,
        }
    }
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "BranchAddress")]
struct BranchAddressFields {
    tenant_id: TenantId,
    principal: Principal,
    name: String,
}
