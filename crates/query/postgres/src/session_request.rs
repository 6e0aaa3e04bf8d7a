//! What an authenticated client asks for. A forwarding node sends it to the branch's owner.

use std::net::IpAddr;

use bytes::Bytes;
use pagefork_protocol::tenant::Principal;
use pagefork_store_client::BranchAddress;
use pagefork_types::TenantId;
use serde::{Deserialize, Serialize};

use crate::wire::Parameters;

#[derive(Clone, Serialize, Deserialize)]
pub struct SessionRequest {
    #[serde(with = "BranchAddressFields")]
    pub branch: BranchAddress,
    /// Absent if a node opens the session only to start the instance.
    pub token: Option<String>,
    pub client_ip: Option<IpAddr>,
    pub database: Bytes,
    /// The other parameters of the startup packet.
    pub settings: Parameters,
    /// How many nodes have forwarded it.
    pub forward_count: u8,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "BranchAddress")]
struct BranchAddressFields {
    tenant_id: TenantId,
    principal: Principal,
    name: String,
}
