//! The list of a tenant's tokens. It holds no secret, and no token's validity depends on it.

use pagefork_types::{TenantId, Timestamp, TokenId};
use serde::{Deserialize, Serialize};

use crate::{
    define_tenant_request,
    tenant::{Principal, TokenCreators, TokenScope},
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenInfo {
    pub id: TokenId,
    pub scope: TokenScope,
    /// The name that the branch of `scope` had at `created_at`.
    pub branch_name: Option<String>,
    pub creators: TokenCreators,
    pub created_at: Timestamp,
    pub expires_at: Option<Timestamp>,
}

/// Lists the registered tokens that are valid at `now`, ordered by ID. Requires tenant scope.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListTokens {
    pub tenant_id: TenantId,
    pub principal: Principal,
    pub now: Timestamp,
    pub after: Option<TokenId>,
    pub limit: u32,
}
define_tenant_request!(228, ListTokens => Vec<TokenInfo>);
