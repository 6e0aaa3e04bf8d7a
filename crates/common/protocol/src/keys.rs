//! The keys that sign tokens. The controller changes them and publishes them in the cluster map.
//!
//! A key is derived from the join secret and its `salt`, so neither the map nor the secret alone is
//! enough to forge a token with a rotated key.

use pagefork_types::{Result, Timestamp, ensure, error};
use serde::{Deserialize, Serialize};

use crate::define_request;

const MAX_KEY_COUNT: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeyKind {
    /// Signs one token: the admin token.
    Admin,
    /// Signs every tenant's tokens.
    Signing,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenKey {
    /// The `version` that introduced the key.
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

/// Invariant: there is a key of each kind, and the last of each kind has no `retires_at`.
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

    /// Returns the keys after `change`.
    pub fn apply_change(&self, change: &ChangeTokenKeys, now: Timestamp) -> Result<Self> {
        let (version, mut keys) = (self.version + 1, self.keys.clone());
        match *change {
            ChangeTokenKeys::Rotate { request_key, .. }
                if keys.iter().any(|key| key.request_key == request_key) => {}
            ChangeTokenKeys::Rotate { request_key, kind, salt, overlap } => {
                let overlap_end = overlap.map(|overlap| now + overlap);
                for key in keys.iter_mut().filter(|key| key.kind == kind) {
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
            ChangeTokenKeys::Retire { key_id } | ChangeTokenKeys::RetireOnce { key_id, .. } => {
                let index = keys.iter().position(|key| key.id == key_id);
                match index.map(|index| keys.remove(index)) {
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
            }
        }
        keys.retain(|key| key.retires_at.is_none_or(|time| time > now));
        ensure!(
            keys.len() <= MAX_KEY_COUNT,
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
}
define_request!(152, ChangeTokenKeys => ChangedTokenKeys, needs_ticket = true);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangedTokenKeys {
    /// The keys after the change, and possibly after later ones.
    pub keys: TokenKeys,
    /// The key that a rotation created. A later change may have removed it from `keys`.
    pub created_key: Option<TokenKey>,
}
