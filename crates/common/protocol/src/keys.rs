//! The keys that sign tokens. The controller changes them and publishes them in the cluster map.
//!
//! A key is derived from the join secret and its `salt`, so neither the map nor the secret alone is
//! enough to forge a token with a rotated key.

use std::fmt;

use pagefork_types::{BootstrapId, Result, Timestamp, TokenId, codec, ensure, error, mix_bits};
use serde::{Deserialize, Serialize};

use crate::define_request;

const MAX_KEY_COUNT: usize = 16;
/// Every copy of the cluster map has these keys.
const MAX_NAMED_KEY_COUNT: usize = 64;
const MAX_IMPORTED_KEY_COUNT: usize = 256;
/// Exceeds every `TokenKeys::version`. JSON numbers are exact up to twice this.
const MIN_IMPORTED_KEY_ID: u64 = 1 << 52;
const MAX_NAME_BYTES: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeyKind {
    /// Signs one token: the admin token.
    Admin,
    /// Signs every tenant's tokens.
    Signing,
    /// Signs one named admin token. It retires with the `Admin` key whose token created it.
    NamedAdmin { name: AdminName, role: AdminRole, creator_key_id: u64 },
    /// What remains of a revoked `NamedAdmin` key with `AdminRole::Full`. It signs nothing, and ends the
    /// tenants' tokens that have its [`TokenKey::get_creator_id`].
    RevokedAdmin,
    /// The `Signing` key `key_id` of another cluster. Its tokens are valid only in the tenants that were restored with
    /// them. It stays in the list after it has retired, so that a later restore cannot add it again.
    Imported { cluster_id: BootstrapId, key_id: u64 },
}

impl KeyKind {
    pub fn is_admin(self) -> bool {
        matches!(self, Self::Admin | Self::NamedAdmin { .. })
    }

    pub fn is_rotatable(self) -> bool {
        matches!(self, Self::Admin | Self::Signing)
    }

    pub fn is_imported(self) -> bool {
        matches!(self, Self::Imported { .. })
    }

    pub fn get_name(self) -> Option<AdminName> {
        if let Self::NamedAdmin { name, .. } = self { Some(name) } else { None }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum AdminRole {
    Metrics,
    Backup,
    Provisioning,
    Full,
}

/// ASCII, padded with zeros.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AdminName([u8; MAX_NAME_BYTES]);

impl AdminName {
    /// A name cannot be mistaken for a key's ID, because it starts with a letter.
    pub fn parse(name: &str) -> Result<Self> {
        ensure!(
            name.len() <= MAX_NAME_BYTES
                && name.starts_with(|first: char| first.is_ascii_alphabetic())
                && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.@".contains(&byte)),
            InvalidArgument,
            "name must start with an ASCII letter, and have at most {MAX_NAME_BYTES} ASCII letters, \
             digits, '-', '_', '.' and '@'"
        );
        let mut bytes = [0; MAX_NAME_BYTES];
        bytes[..name.len()].copy_from_slice(name.as_bytes());
        Ok(Self(bytes))
    }
}

impl fmt::Display for AdminName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(String::from_utf8_lossy(&self.0).trim_end_matches('\0'))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenKey {
    /// The `version` that introduced the key, or the result of [`compute_imported_key_id`].
    pub id: u64,
    pub kind: KeyKind,
    pub salt: u128,
    /// Identifies the request that created the key, so that a retry applies once.
    pub request_key: u128,
    /// `None` for a cluster's first keys.
    pub created_at: Option<Timestamp>,
    /// Its tokens are refused from this time on.
    pub retires_at: Option<Timestamp>,
}

impl TokenKey {
    /// Returns the ID that stands for a `full` admin token among the creators of a tenant's token.
    pub fn get_creator_id(&self) -> Option<TokenId> {
        matches!(
            self.kind,
            KeyKind::NamedAdmin { role: AdminRole::Full, .. } | KeyKind::RevokedAdmin
        )
        .then(|| compute_creator_id(self.id))
    }

    /// Returns the ID by which the key's tokens name it.
    pub fn get_original_id(&self) -> u64 {
        if let KeyKind::Imported { key_id, .. } = self.kind { key_id } else { self.id }
    }
}

pub(crate) fn compute_creator_id(key_id: u64) -> TokenId {
    TokenId(mix_bits(key_id) | 1)
}

pub(crate) fn hash_cluster_id(cluster_id: BootstrapId) -> u64 {
    codec::encode(&cluster_id).iter().fold(1, |hash, &byte| mix_bits(hash ^ u64::from(byte)))
}

/// Returns the ID that a key of `cluster_id` has in every other cluster. Passwords store it, so it must not change.
pub(crate) fn compute_imported_key_id(cluster_id: BootstrapId, key_id: u64) -> u64 {
    let hash = mix_bits(hash_cluster_id(cluster_id) ^ key_id) % MIN_IMPORTED_KEY_ID;
    if key_id >= MIN_IMPORTED_KEY_ID { key_id } else { MIN_IMPORTED_KEY_ID | hash }
}

/// The keys of tenants' tokens that one cluster has created or imported. Part of the backup format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SigningKeys {
    pub cluster_id: BootstrapId,
    /// Each key of `cluster_id` up to this ID that `keys` lacks has retired.
    pub version: u64,
    pub keys: Vec<SigningKey>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SigningKey {
    /// The cluster that created the key.
    pub cluster_id: BootstrapId,
    pub key_id: u64,
    pub salt: u128,
    pub retires_at: Option<Timestamp>,
}

/// Adds the keys that `keys` lacks, and applies the retirements of `source` to the others.
///
/// An import copies all of a cluster's valid keys, and an imported key is never removed. So a list that has one key of
/// a cluster, and lacks an earlier one, shows that the earlier one has retired.
fn import_keys(keys: &mut Vec<TokenKey>, source: &SigningKeys, now: Timestamp) {
    let known_keys = Vec::from_iter(keys.iter().filter_map(|key| match key.kind {
        KeyKind::Imported { cluster_id, key_id } => Some((cluster_id, key_id)),
        _ => None,
    }));
    for key in keys.iter_mut() {
        if let KeyKind::Imported { cluster_id, key_id } = key.kind {
            let is_same = |it: &&SigningKey| (it.cluster_id, it.key_id) == (cluster_id, key_id);
            let retires_at = match source.keys.iter().find(is_same) {
                Some(source_key) => source_key.retires_at,
                None => ((cluster_id == source.cluster_id && key_id <= source.version)
                    || source
                        .keys
                        .iter()
                        .any(|it| it.cluster_id == cluster_id && it.key_id > key_id))
                .then(Timestamp::default),
            };
            key.retires_at = key.retires_at.into_iter().chain(retires_at).min();
        }
    }
    for &SigningKey { cluster_id, key_id, salt, retires_at } in &source.keys {
        let (id, kind) =
            (compute_imported_key_id(cluster_id, key_id), KeyKind::Imported { cluster_id, key_id });
        if keys.iter().all(|key| key.id != id) {
            let has_retired = known_keys.iter().any(|&(other_cluster_id, other_key_id)| {
                other_cluster_id == cluster_id && other_key_id > key_id
            });
            keys.push(TokenKey {
                id,
                kind,
                salt,
                request_key: 0,
                created_at: Some(now),
                retires_at: has_retired.then(Timestamp::default).or(retires_at),
            });
        }
    }
}

/// Invariant: there is an `Admin` and a `Signing` key, and the last of each has no `retires_at`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenKeys {
    /// Increases with every change.
    pub version: u64,
    /// Sorted by ID.
    pub keys: Vec<TokenKey>,
}

/// The keys before a cluster's founding, which salts them with its ID.
impl Default for TokenKeys {
    fn default() -> Self {
        let keys = [(1, KeyKind::Admin), (2, KeyKind::Signing)].map(|(id, kind)| TokenKey {
            id,
            kind,
            salt: 0,
            request_key: 0,
            created_at: None,
            retires_at: None,
        });
        Self { version: 2, keys: keys.into() }
    }
}

impl TokenKeys {
    /// Returns the key that signs new tokens.
    pub fn get_current_key(&self, kind: KeyKind) -> &TokenKey {
        self.keys.iter().rfind(|key| key.kind == kind).expect("there is a key of each kind")
    }

    pub fn is_revoked_admin(&self, creator_id: TokenId) -> bool {
        let mut revoked_keys = self.keys.iter().filter(|key| key.kind == KeyKind::RevokedAdmin);
        revoked_keys.any(|key| key.get_creator_id() == Some(creator_id))
    }

    /// Returns whether a later version may have created or imported the key.
    pub fn is_unknown_key(&self, key_id: u64) -> bool {
        key_id > self.version && self.keys.iter().all(|key| key.id != key_id)
    }

    /// Returns whether the key had ended at `time`. One that is newer than these keys has not.
    pub fn has_key_ended(&self, key_id: u64, time: Timestamp) -> bool {
        let is_active = |key: &TokenKey| {
            key.kind != KeyKind::RevokedAdmin
                && key.retires_at.is_none_or(|end_time| time < end_time)
        };
        let key = self.keys.iter().find(|key| key.id == key_id);
        key.map_or(key_id <= self.version, |key| !is_active(key))
    }

    /// `own_cluster_id` is the ID of the cluster that has these keys.
    pub fn export_signing_keys(&self, own_cluster_id: BootstrapId) -> SigningKeys {
        let export_key = |key: &TokenKey| {
            let cluster_id = match key.kind {
                KeyKind::Signing => own_cluster_id,
                KeyKind::Imported { cluster_id, .. } => cluster_id,
                _ => return None,
            };
            let (key_id, salt, retires_at) = (key.get_original_id(), key.salt, key.retires_at);
            Some(SigningKey { cluster_id, key_id, salt, retires_at })
        };
        let keys = self.keys.iter().filter_map(export_key).collect();
        SigningKeys { cluster_id: own_cluster_id, version: self.version, keys }
    }

    /// Returns the keys after `change`.
    pub fn apply_change(&self, change: &ChangeTokenKeys, now: Timestamp) -> Result<Self> {
        let (version, mut keys) = (self.version + 1, self.keys.clone());
        match *change {
            ChangeTokenKeys::Rotate { request_key, .. }
                if keys.iter().any(|key| key.request_key == request_key) => {}
            ChangeTokenKeys::Rotate { request_key, kind, salt, overlap } => {
                if let KeyKind::NamedAdmin { name, creator_key_id, .. } = kind {
                    ensure!(
                        creator_key_id == self.get_current_key(KeyKind::Admin).id,
                        PermissionDenied,
                        "this admin token has been rotated; create named tokens with its successor"
                    );
                    ensure!(
                        keys.iter().all(
                            |key| key.kind.get_name() != Some(name) || key.retires_at.is_some()
                        ),
                        AlreadyExists,
                        "admin token {name} already exists"
                    );
                }
                let is_replaced = |other: KeyKind| match kind {
                    KeyKind::Admin => other.is_admin(),
                    KeyKind::Signing => other == kind || other.is_imported(),
                    _ => other == kind,
                };
                let overlap_end = overlap.map(|overlap| now + overlap);
                for key in keys.iter_mut().filter(|key| is_replaced(key.kind)) {
                    key.retires_at = key.retires_at.into_iter().chain(overlap_end).min();
                }
                let (created_at, retires_at) = (Some(now), None);
                keys.push(TokenKey {
                    id: version,
                    kind,
                    salt,
                    request_key,
                    created_at,
                    retires_at,
                });
            }
            ChangeTokenKeys::Import(ref source) => import_keys(&mut keys, source, now),
            ChangeTokenKeys::Retire { key_id }
            | ChangeTokenKeys::RetireOnce { key_id, .. }
            | ChangeTokenKeys::RevokeOnce { key_id, .. } => {
                let is_revocation = matches!(change, ChangeTokenKeys::RevokeOnce { .. });
                let index = keys.iter().position(|key| key.id == key_id);
                match index.map(|index| keys.remove(index)) {
                    Some(key) if is_revocation && key.get_creator_id().is_some() => {
                        let kind = KeyKind::RevokedAdmin;
                        keys.push(TokenKey {
                            kind,
                            salt: 0,
                            request_key: 0,
                            created_at: None,
                            retires_at: None,
                            ..key
                        });
                    }
                    Some(key) if key.kind.is_imported() => {
                        keys.push(TokenKey { retires_at: Some(Timestamp::default()), ..key });
                    }
                    Some(TokenKey { kind: KeyKind::NamedAdmin { .. }, .. }) => {}
                    Some(key) if key.id == self.get_current_key(key.kind).id => {
                        return Err(error!(
                            InvalidArgument,
                            "key {key_id} signs new tokens; rotate it before retiring it"
                        ));
                    }
                    None if key_id > self.version => {
                        return Err(error!(InvalidArgument, "key {key_id} has never existed"));
                    }
                    _ => {}
                }
                keys.retain(|key| match key.kind {
                    KeyKind::NamedAdmin { creator_key_id, .. } => creator_key_id != key_id,
                    _ => true,
                });
            }
        }
        keys.sort_by_key(|key| key.id);
        keys.retain(|key| key.kind.is_imported() || key.retires_at.is_none_or(|time| time > now));
        ensure!(
            keys.iter().filter(|key| key.kind.is_imported()).count() <= MAX_IMPORTED_KEY_COUNT,
            InvalidArgument,
            "restores have already added {MAX_IMPORTED_KEY_COUNT} keys to the cluster; omit --keep-tokens"
        );
        let named_count = keys.iter().filter_map(|key| key.kind.get_name()).count();
        ensure!(
            named_count <= MAX_NAMED_KEY_COUNT,
            InvalidArgument,
            "the cluster already has {MAX_NAMED_KEY_COUNT} named admin tokens; revoke one first"
        );
        ensure!(
            keys.iter().filter(|key| key.kind.is_rotatable()).count() <= MAX_KEY_COUNT,
            InvalidArgument,
            "the cluster already has {MAX_KEY_COUNT} keys; retire an old one first"
        );
        Ok(Self { version, keys })
    }
}

/// A linearizable read at the controller leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetTokenKeys;
define_request!(150, GetTokenKeys => TokenKeys);

/// Returns the newest keys that a log node knows, and the version that it has synced to its disk. The
/// version is `None` until the node has verified that it has forgotten no confirmed keys.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetCachedTokenKeys;
define_request!(151, GetCachedTokenKeys => (TokenKeys, Option<u64>));

/// Idempotent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ChangeTokenKeys {
    /// Adds a key. The older keys of its kind retire after `overlap`, or stay if it is `None`.
    Rotate {
        request_key: u128,
        kind: KeyKind,
        salt: u128,
        overlap: Option<std::time::Duration>,
    },
    Retire {
        key_id: u64,
    },
    /// A `Retire` that has one result for each `request_key` within ten minutes.
    RetireOnce {
        request_key: u64,
        key_id: u64,
    },
    /// A `RetireOnce` that leaves a `KeyKind::RevokedAdmin` in place of a `full` admin token's key.
    RevokeOnce {
        request_key: u64,
        key_id: u64,
    },
    /// Adds another cluster's keys as `KeyKind::Imported`.
    Import(SigningKeys),
}
define_request!(152, ChangeTokenKeys => ChangedTokenKeys, needs_ticket = true);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangedTokenKeys {
    /// The keys after the change, and possibly after later ones.
    pub keys: TokenKeys,
    /// The key that a rotation created. A later change may have removed it from `keys`.
    pub created_key: Option<TokenKey>,
}
