//! The secret that every node of a cluster holds. See journal/decisions/join-secret-rotation.md.
//!
//! Format: any text of at least 32 characters. After a rotation it is a JSON [`SecretFile`], in which
//! that text is the `founding_secret`.

use std::sync::Arc;

use aws_lc_rs::hmac;
use pagefork_types::{Result, ensure, error};
use serde::{Deserialize, Serialize};

const MIN_SECRET_BYTES: usize = 32;

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct SecretFile {
    /// Identifies the cluster's data directories, and is one input of the token keys. It never changes.
    founding_secret: String,
    /// Each admits a node to the cluster. There are two during a rotation, and the older is first.
    membership_secrets: Vec<String>,
    /// The number of changes to `membership_secrets`.
    generation: u64,
}

#[derive(Clone, PartialEq, Eq)]
pub struct JoinSecret(Arc<SecretFile>);

impl JoinSecret {
    /// Ignores surrounding white space and a byte order mark.
    pub fn parse(text: &str) -> Result<Self> {
        let text = text.trim_start_matches('\u{feff}').trim();
        let file = match text.contains("\"founding_secret\"") {
            // The parser's message could quote a secret.
            true => serde_json::from_str(text).map_err(|_| {
                error!(InvalidArgument, "the rotated join secret is incomplete or was edited")
            })?,
            false => SecretFile {
                founding_secret: text.into(),
                membership_secrets: vec![text.into()],
                generation: 0,
            },
        };
        let secret_count = file.membership_secrets.len();
        ensure!(
            matches!(secret_count, 1 | 2),
            InvalidArgument,
            "membership_secrets has {secret_count} entries, expected 1 or 2"
        );
        for secret in file.membership_secrets.iter().chain([&file.founding_secret]) {
            ensure!(
                secret.len() >= MIN_SECRET_BYTES,
                InvalidArgument,
                "the join secret has {} characters, expected at least {MIN_SECRET_BYTES}",
                secret.len()
            );
        }
        Ok(Self(Arc::new(file)))
    }

    pub fn encode_file(&self) -> String {
        serde_json::to_string(&*self.0).expect("strings are valid JSON")
    }

    /// Returns a key that is independent of the key for any other `purpose`, and of rotations.
    pub fn derive_key(&self, purpose: &str) -> [u8; 32] {
        derive_key(&self.0.founding_secret, purpose)
    }

    /// Returns false for a secret of another cluster, and for one that precedes `previous`.
    pub fn can_follow(&self, previous: &Self) -> bool {
        self.0.founding_secret == previous.0.founding_secret
            && (self.0.generation > previous.0.generation || self == previous)
    }

    /// Returns a secret that admits the holders of the newest membership secret and of `new_secret`.
    pub fn begin_rotation(&self, new_secret: String) -> Self {
        let newest_secret = self.0.membership_secrets.last().cloned();
        self.replace_membership(newest_secret.into_iter().chain([new_secret]).collect())
    }

    /// Returns the secret with only the older membership secret and that with only the newer, if a rotation has begun.
    pub fn split_rotation(&self) -> Option<[Self; 2]> {
        let secrets: [String; 2] = self.0.membership_secrets.clone().try_into().ok()?;
        Some(secrets.map(|secret| self.replace_membership(vec![secret])))
    }

    pub(crate) fn list_membership_secrets(&self) -> &[String] {
        &self.0.membership_secrets
    }

    fn replace_membership(&self, membership_secrets: Vec<String>) -> Self {
        let founding_secret = self.0.founding_secret.clone();
        let generation = self.0.generation.saturating_add(1);
        Self(Arc::new(SecretFile { founding_secret, membership_secrets, generation }))
    }
}

pub(crate) fn derive_key(secret: &str, purpose: &str) -> [u8; 32] {
    let key = hmac::Key::new(hmac::HMAC_SHA256, secret.as_bytes());
    hmac::sign(&key, purpose.as_bytes()).as_ref().try_into().expect("SHA-256 has 32 bytes")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accept_no_truncated_or_retired_file() {
        let secret = JoinSecret::parse(&"a".repeat(32)).unwrap();
        let rotating_secret = secret.begin_rotation("b".repeat(32));
        assert_eq!(rotating_secret.derive_key("cluster ID"), secret.derive_key("cluster ID"));
        let [_, new_secret] = rotating_secret.split_rotation().unwrap();
        assert!(rotating_secret.can_follow(&secret) && new_secret.can_follow(&rotating_secret));
        assert!(!secret.can_follow(&new_secret) && !rotating_secret.can_follow(&new_secret));
        // A node may have missed a step, and must not undo one.
        assert!(new_secret.can_follow(&secret) && !secret.can_follow(&rotating_secret));
        let text = rotating_secret.encode_file();
        assert!(JoinSecret::parse(&format!("\u{feff}{text}\r\n")).unwrap() == rotating_secret);
        for length in 0..text.len() {
            let result = JoinSecret::parse(&text[..length]);
            assert!(!result.is_ok_and(|parsed| parsed.can_follow(&secret)), "{length}");
        }
    }
}
