//! What lets a restored tenant accept the tokens of its source. These types are also part of the backup format.
//!
//! A token names a key, a tenant and possibly a branch, and a restore gives each of them another ID. The query node
//! translates them with the tenant's [`TokenOrigin`]. Nothing here can sign a token without the join secret.

use pagefork_types::{BootstrapId, BranchId, Lsn, TenantId, TimelineId, TokenId};
use serde::{Deserialize, Serialize};

use crate::{
    define_request, define_tenant_request, keys::SigningKey, tenant::TokenScope,
    token_list::TokenInfo,
};

/// Any other branch ID is an LSN, which is at most a time in microseconds. JSON numbers are exact up to twice this.
const MIN_RESTORED_BRANCH_ID: u64 = 1 << 52;
/// The limit on each list of a [`TenantTokens`] in a message.
pub const MAX_TOKENS_PER_MESSAGE: usize = 1024;

/// An earlier tenant whose tokens a restored one accepts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenOrigin {
    pub cluster_id: BootstrapId,
    pub tenant_id: TenantId,
    /// The generation of its last known tokens.
    pub generation: u16,
    /// Whether 0.1.0 may have issued some of them.
    pub has_legacy_tokens: bool,
    /// The position that was restored.
    pub last_lsn: Lsn,
    pub branch_id_offset: u64,
}

impl TokenOrigin {
    /// Returns `None` for a branch that was created after the restored position.
    pub fn translate_branch_id(&self, id: BranchId) -> Option<BranchId> {
        if id.0 >= MIN_RESTORED_BRANCH_ID {
            return Some(id);
        }
        (id.0 <= self.last_lsn.0).then(|| BranchId(id.0.saturating_add(self.branch_id_offset)))
    }

    pub fn translate_scope(&self, mut scope: TokenScope) -> Option<TokenScope> {
        use TokenScope::{Fork, LegacyFork, Read, Run, Write};
        if let Read(Some(id)) | Write(Some(id)) | LegacyFork(Some(id)) | Fork(Some(id)) | Run(id) =
            &mut scope
        {
            *id = self.translate_branch_id(*id)?;
        }
        Some(scope)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TenantTokens {
    /// Earlier generations are revoked.
    pub min_generation: u16,
    /// That of new tokens.
    pub issuing_generation: u16,
    /// Oldest first.
    pub origins: Vec<TokenOrigin>,
    pub revoked_ids: Vec<TokenId>,
    pub listed_tokens: Vec<TokenInfo>,
}

impl TenantTokens {
    /// Describes the tenant that has these tokens to its copy at `last_lsn`.
    pub fn create_origin(
        &self,
        cluster_id: BootstrapId,
        tenant_id: TenantId,
        last_lsn: Lsn,
    ) -> TokenOrigin {
        let last_origin = self.origins.last();
        TokenOrigin {
            cluster_id,
            tenant_id,
            generation: self.issuing_generation,
            has_legacy_tokens: self.issuing_generation != self.min_generation,
            last_lsn,
            branch_id_offset: last_origin
                .map_or(MIN_RESTORED_BRANCH_ID, |it| it.branch_id_offset + it.last_lsn.0 + 1),
        }
    }
}

/// What decides which tokens may use a live branch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BranchIdentity {
    pub timeline_id: TimelineId,
    pub id: BranchId,
    pub creator_id: Option<TokenId>,
    /// The branch of the `TokenScope::Run` that created it.
    pub run_id: Option<BranchId>,
}

/// Reads a tenant's current tokens. Each list of the response continues after the given ID.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExportTokens {
    pub tenant_id: TenantId,
    pub last_revoked_id: Option<TokenId>,
    pub last_listed_id: Option<TokenId>,
}
define_request!(465, ExportTokens => TenantTokens);
define_tenant_request!(465, ExportTokens => TenantTokens);

/// Fails while the tenant's restore is incomplete. The response never changes afterwards.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListTokenOrigins {
    pub tenant_id: TenantId,
}
define_tenant_request!(466, ListTokenOrigins => Vec<TokenOrigin>);

/// The keys whose tenant tokens a cluster accepts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SigningKeys {
    pub cluster_id: BootstrapId,
    /// Equal in two clusters if they derive the same keys.
    pub secret_checksum: [u8; 32],
    pub keys: Vec<SigningKey>,
}

/// Over HTTP.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExportSigningKeys;
define_request!(467, ExportSigningKeys => SigningKeys);

/// Over HTTP: adds the keys, unless they were exported from this cluster. Fails if the join secrets differ.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ImportSigningKeys(pub SigningKeys);
define_request!(468, ImportSigningKeys => ());
