//! What lets a restored tenant accept the tokens of its source. These types are also part of the formats of backups
//! and of the catalog.

use pagefork_types::{BranchId, TenantId, TokenId};
use serde::{Deserialize, Serialize};

use crate::{
    define_request, define_tenant_request, keys::SigningKeys, revocations::TokenOrigin,
    token_list::TokenInfo,
};

/// The limit on each list of a [`TenantTokens`].
pub const MAX_TOKENS_PER_MESSAGE: usize = 1000;

/// See `RestoreStep::AddTokens`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TenantTokens {
    /// Earlier generations are revoked.
    pub min_generation: u16,
    /// Whether 0.1.0 may have issued tokens of `min_generation`.
    pub has_legacy_tokens: bool,
    pub origins: Vec<TokenOrigin>,
    pub revoked_ids: Vec<TokenId>,
    pub listed_tokens: Vec<TokenInfo>,
}

/// What decides which tokens may use a live branch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BranchIdentity {
    pub id: BranchId,
    pub creator_id: Option<TokenId>,
    /// The branch of the `TokenScope::Run` that created it.
    pub run_id: Option<BranchId>,
}

/// Over HTTP: lists the next [`MAX_TOKENS_PER_MESSAGE`] registered tokens, including expired ones.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExportTokenList {
    pub tenant_id: TenantId,
    pub after: Option<TokenId>,
}
define_request!(465, ExportTokenList => Vec<TokenInfo>);

/// Fails while the tenant's restore is incomplete. The response never changes afterwards.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListTokenOrigins {
    pub tenant_id: TenantId,
}
define_tenant_request!(466, ListTokenOrigins => Vec<TokenOrigin>);

/// The keys whose tenant tokens a cluster accepts. Together with the join secret, they can sign any such token.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExportedKeys {
    /// Equal in two clusters if they derive the same keys.
    pub secret_checksum: [u8; 32],
    pub keys: SigningKeys,
}

/// Over HTTP.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExportSigningKeys;
define_request!(467, ExportSigningKeys => ExportedKeys);

/// Over HTTP: adds the keys, except those of this cluster. Fails if the join secrets differ, or if the other
/// cluster has retired a key of this one that this one would still accept.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ImportSigningKeys(pub ExportedKeys);
define_request!(468, ImportSigningKeys => ());

/// Over HTTP: lists the live tenant and the deleted tenants that have `name`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListTenantsByName {
    pub name: String,
}
define_request!(469, ListTenantsByName => Vec<TenantId>);
