//! Which tokens and keys have ended. These types are part of the formats of backups and of the catalog, and
//! contain nothing with which a token could be signed.

use std::ops::RangeInclusive;

use pagefork_types::{BootstrapId, TenantId, Timestamp, TokenId, codec};
use serde::{Deserialize, Serialize};

pub use self::origins::{MIN_RESTORED_BRANCH_ID, TokenLineage, TokenOrigin};
use crate::{
    define_request, define_tenant_request,
    keys::{KeyKind, TokenKeys, compute_imported_key_id},
    tenant::Principal,
};

mod origins;

/// Suffices to check a token's revocation, and is no credential.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenIdentity {
    pub principal: Principal,
    pub key_id: u64,
}

/// A cluster's [`TokenKeys`] without their salts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyStates {
    version: u64,
    /// The ID and the `retires_at` of each key that signs tokens. Any other key up to `version` has ended.
    signing_keys: Vec<(u64, Option<Timestamp>)>,
    /// The `TokenKey::get_creator_id` of each revoked admin token.
    revoked_admin_ids: Vec<TokenId>,
}

impl From<&TokenKeys> for KeyStates {
    fn from(keys: &TokenKeys) -> Self {
        let (revoked_keys, signing_keys): (Vec<_>, Vec<_>) =
            keys.keys.iter().partition(|key| key.kind == KeyKind::RevokedAdmin);
        Self {
            version: keys.version,
            signing_keys: signing_keys.iter().map(|key| (key.id, key.retires_at)).collect(),
            revoked_admin_ids: revoked_keys.iter().filter_map(|key| key.get_creator_id()).collect(),
        }
    }
}

impl KeyStates {
    pub fn get_version(&self) -> u64 {
        self.version
    }

    pub fn list_revoked_admin_ids(&self) -> &[TokenId] {
        &self.revoked_admin_ids
    }

    /// Returns the states of the keys that were imported from `cluster_id`, whose keys had `version`, under their IDs
    /// in that cluster.
    fn select_imported_keys(&self, cluster_id: BootstrapId, version: u64) -> Self {
        let find_key = |key_id| {
            let imported_id = compute_imported_key_id(cluster_id, key_id);
            self.signing_keys.iter().find(|(id, _)| *id == imported_id).map(|it| (key_id, it.1))
        };
        // The other cluster may have imported keys too, and those have the same IDs here.
        let imported_keys = self.signing_keys.iter().copied().filter(|&(id, _)| id > self.version);
        let signing_keys = (1..=version).filter_map(find_key).chain(imported_keys).collect();
        Self { version: 0, signing_keys, revoked_admin_ids: Vec::new() }
    }

    fn is_revoked(&self, token: TokenIdentity, now: Timestamp) -> bool {
        let has_key_ended = match self.signing_keys.iter().find(|(id, _)| *id == token.key_id) {
            Some((_, retires_at)) => retires_at.is_some_and(|time| time <= now),
            None => token.key_id <= self.version,
        };
        let first_creator_id = token.principal.get_creators().list_ids().next();
        has_key_ended || first_creator_id.is_some_and(|id| self.revoked_admin_ids.contains(&id))
    }
}

/// Over HTTP: reads the cluster's current keys.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetKeyStates;
define_request!(455, GetKeyStates => KeyStates);

/// Revoked tokens of one tenant. Several values can describe the same tenant, and each of them applies.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocations {
    /// Identifies the tenant. See `PasswordOrigin::tenant_created_at`.
    pub tenant_created_at: Timestamp,
    /// The tokens of every other generation are revoked.
    pub valid_generations: RangeInclusive<u16>,
    /// Ascending. The tokens that these have created are revoked too.
    pub revoked_ids: Vec<TokenId>,
    /// Those of the tenant's cluster. A restore adds them, because a catalog does not know its cluster's keys.
    pub keys: Option<KeyStates>,
}

impl Revocations {
    /// Also revokes the tokens that `other` revokes, unless that describes another tenant.
    pub fn add_tokens(&mut self, other: Self) {
        if other.tenant_created_at == self.tenant_created_at {
            let (own_range, other_range) = (&self.valid_generations, &other.valid_generations);
            self.valid_generations = *own_range.start().max(other_range.start())
                ..=*own_range.end().min(other_range.end());
            self.revoked_ids.extend(other.revoked_ids);
            self.revoked_ids.sort();
            self.revoked_ids.dedup();
        }
    }

    pub fn is_revoked(&self, token: TokenIdentity, now: Timestamp) -> bool {
        let is_listed = |id| self.revoked_ids.binary_search(&id).is_ok();
        let has_revoked_id = token.principal.get_token().is_some_and(|(id, _)| {
            !self.valid_generations.contains(&id.get_generation()) || is_listed(id)
        });
        has_revoked_id
            || token.principal.get_creators().list_ids().any(is_listed)
            || self.keys.as_ref().is_some_and(|keys| keys.is_revoked(token, now))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TenantRevocations {
    pub own: Revocations,
    /// Those of the tenant from whose backup this one was restored, and of that tenant's sources.
    pub inherited: Vec<Revocations>,
    /// `None` before version 8 of the backup format.
    #[serde(deserialize_with = "codec::deserialize_since::<8, _, _>")]
    pub lineage: Option<TokenLineage>,
}

/// Over HTTP, and to a log partition: a linearizable read. The response is `None` unless the tenant is complete,
/// and live or restorable.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetRevocations {
    pub tenant_id: TenantId,
}
define_request!(259, GetRevocations => Option<TenantRevocations>);
define_tenant_request!(259, GetRevocations => Option<TenantRevocations>);
