//! Translates the tokens of a restored tenant's sources. These types are also part of the formats of backups and of
//! the catalog.
//!
//! A token names a key, a tenant, and possibly a branch and the admin token that created it. A restore gives each of
//! them another ID, and the tenant's [`TokenOrigin`] translates them.

use std::collections::BTreeSet;

use pagefork_types::{BootstrapId, BranchId, Lsn, TenantId, Timestamp, TokenId, mix_bits};
use serde::{Deserialize, Serialize};

use super::{KeyStates, Revocations, TokenIdentity};
use crate::{
    keys::{compute_creator_id, compute_imported_key_id, hash_cluster_id},
    tenant::{Principal, TokenCreators, TokenScope},
};

/// Any other branch ID is an LSN, which is at most a time in microseconds. JSON numbers are exact up to twice this.
pub const MIN_RESTORED_BRANCH_ID: u64 = 1 << 52;

/// An earlier tenant whose tokens a restored one accepts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenOrigin {
    pub cluster_id: BootstrapId,
    /// Whether `cluster_id` differs from the cluster of the restored tenant.
    pub is_other_cluster: bool,
    /// The last known `TokenKeys::version` of `cluster_id`.
    pub keys_version: u64,
    pub tenant_id: TenantId,
    /// See `PasswordOrigin::tenant_created_at`.
    pub tenant_created_at: Timestamp,
    /// The generation of its last known tokens.
    pub generation: u16,
    /// The position that was restored.
    pub last_lsn: Lsn,
    pub branch_id_offset: u64,
}

impl TokenOrigin {
    /// Returns the first branch ID that none of `origins` translates to.
    pub fn compute_branch_id_offset(origins: &[Self]) -> u64 {
        origins.last().map_or(MIN_RESTORED_BRANCH_ID, |it| it.branch_id_offset + it.last_lsn.0 + 1)
    }

    /// Returns `None` for a branch that was created after the restored position.
    pub fn translate_branch_id(&self, id: BranchId) -> Option<BranchId> {
        if id.0 >= MIN_RESTORED_BRANCH_ID {
            return Some(id);
        }
        (id.0 <= self.last_lsn.0).then(|| BranchId(id.0.saturating_add(self.branch_id_offset)))
    }

    pub fn translate_scope(&self, mut scope: TokenScope) -> Option<TokenScope> {
        use TokenScope::{Fork, LegacyFork, Read, Replication, Run, Write};
        if let Read(Some(id))
        | Write(Some(id))
        | LegacyFork(Some(id))
        | Fork(Some(id))
        | Run(id)
        | Replication(Some(id)) = &mut scope
        {
            *id = self.translate_branch_id(*id)?;
        }
        Some(scope)
    }

    fn list_admin_ids(&self) -> impl Iterator<Item = TokenId> {
        (1..=self.keys_version).map(compute_creator_id)
    }

    /// Every cluster gives its admin tokens the same IDs, so this replaces those of another cluster.
    pub fn translate_creator_id(&self, id: TokenId) -> TokenId {
        match self.is_other_cluster && self.list_admin_ids().any(|it| it == id) {
            true => self.translate_admin_id(id),
            false => id,
        }
    }

    fn translate_admin_id(&self, id: TokenId) -> TokenId {
        TokenId(mix_bits(id.0 ^ hash_cluster_id(self.cluster_id)) | 1)
    }

    /// Returns the admin token of `cluster_id` that has `id` in the tenants of other clusters.
    pub fn find_original_admin_id(&self, id: TokenId) -> Option<TokenId> {
        self.list_admin_ids().find(|&original_id| self.translate_admin_id(original_id) == id)
    }

    fn translate_creators(&self, creators: TokenCreators) -> TokenCreators {
        creators.map_first_id(|id| self.translate_creator_id(id))
    }

    /// Returns `None` for an admin token, and for a token whose generation or branch the restore lacks.
    pub fn translate_principal(&self, principal: Principal) -> Option<Principal> {
        let (id, scope) = principal.get_token()?;
        let (scope, creators) =
            (self.translate_scope(scope)?, self.translate_creators(principal.get_creators()));
        (id.get_generation() <= self.generation).then(|| Principal::from_token(id, scope, creators))
    }

    /// See [`Self::translate_principal`].
    pub fn translate_identity(&self, token: TokenIdentity) -> Option<TokenIdentity> {
        let key_id = match self.is_other_cluster {
            true => compute_imported_key_id(self.cluster_id, token.key_id),
            false => token.key_id,
        };
        Some(TokenIdentity { principal: self.translate_principal(token.principal)?, key_id })
    }

    /// Returns what `revocations` of the restored tenant revoke of this origin's tokens, under their original IDs.
    pub fn convert_revocations(&self, revocations: &Revocations) -> Revocations {
        let mut revoked_ids = revocations.revoked_ids.clone();
        let mut keys = revocations.keys.clone();
        if self.is_other_cluster {
            // These IDs name admin tokens of the restored tenant's cluster.
            let version = keys.as_ref().map_or(0, KeyStates::get_version).max(self.keys_version);
            let admin_ids = BTreeSet::from_iter((1..=version).map(compute_creator_id));
            revoked_ids.retain(|id| !admin_ids.contains(id));
            revoked_ids.extend(self.list_admin_ids().filter(|&id| {
                revocations.revoked_ids.binary_search(&self.translate_admin_id(id)).is_ok()
            }));
            revoked_ids.sort();
            keys = keys.map(|keys| keys.select_imported_keys(self.cluster_id, self.keys_version));
        }
        Revocations {
            tenant_created_at: self.tenant_created_at,
            valid_generations: *revocations.valid_generations.start()..=u16::MAX,
            revoked_ids,
            keys,
        }
    }
}

/// What a restore needs besides a tenant's revocations to keep its tokens.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenLineage {
    /// That of new tokens.
    pub issuing_generation: u16,
    /// Oldest first. Empty unless a restore has kept the tokens.
    pub origins: Vec<TokenOrigin>,
}
