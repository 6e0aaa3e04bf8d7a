//! Which tokens and keys have ended. These types are part of the formats of backups and of the catalog, and
//! contain nothing with which a token could be signed.

use std::ops::RangeInclusive;

use pagefork_types::{TenantId, Timestamp, TokenId};
use serde::{Deserialize, Serialize};

use crate::{
    define_request, define_tenant_request,
    keys::{KeyKind, TokenKeys},
    tenant::Principal,
};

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
    fn is_revoked(&self, token: TokenIdentity, now: Timestamp) -> bool {
        let has_active_key = self.signing_keys.iter().any(|&(key_id, retires_at)| {
            key_id == token.key_id && retires_at.is_none_or(|time| now < time)
        });
        let first_creator_id = token.principal.get_creators().list_ids().next();
        (token.key_id <= self.version && !has_active_key)
            || first_creator_id.is_some_and(|id| self.revoked_admin_ids.contains(&id))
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
}

/// Over HTTP, and to a log partition: a linearizable read. The response is `None` unless the tenant is complete,
/// and live or restorable.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetRevocations {
    pub tenant_id: TenantId,
}
define_request!(259, GetRevocations => Option<TenantRevocations>);
define_tenant_request!(259, GetRevocations => Option<TenantRevocations>);
