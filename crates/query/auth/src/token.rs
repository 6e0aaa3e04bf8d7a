//! The token format: a JSON Web Token signed with HS256.
//!
//! The header's `kid` is the decimal ID of the key. The claim `grant` is `"admin"` under an admin key,
//! and a tenant grant under a signing key:
//!
//! ```json
//! {"grant": {"tenant": {"tid": 7, "name": "acme", "id": 42, "scope": {"Read": 5}}}, "exp": 1800000000}
//! ```
//!
//! The grant of a token that another token created also has `by`, the IDs of its creators.

use std::{
    sync::{OnceLock, atomic::AtomicU64},
    time::Duration,
};

use jsonwebtoken::{Algorithm, DecodingKey, EncodingKey, Header, Validation};
use pagefork_protocol::{
    backup::ExportedKeys,
    keys::{AdminRole, KeyKind, TokenKey, TokenKeys},
    tenant::{Principal, TokenCreators, TokenScope},
};
use pagefork_rpc::JoinSecret;
use pagefork_types::{BootstrapId, Result, TenantId, Timestamp, TokenId, ensure, error};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

const RETIRED_KEY_MESSAGE: &str = "the token's key has been rotated and retired; use a new token";
const MICROS_PER_SECOND: u64 = 1_000_000;

/// What a tenant token permits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TenantGrant {
    #[serde(rename = "tid")]
    pub tenant_id: TenantId,
    #[serde(rename = "name")]
    pub tenant_name: String,
    #[serde(rename = "id")]
    pub token_id: TokenId,
    pub scope: TokenScope,
    #[serde(rename = "by", default, skip_serializing_if = "TokenCreators::is_empty")]
    pub creators: TokenCreators,
    /// The name of the branch of a `TokenScope::Run`, which a fork without a parent uses.
    #[serde(rename = "parent", default, skip_serializing_if = "Option::is_none")]
    pub default_parent: Option<String>,
}

impl TenantGrant {
    pub(crate) fn get_principal(&self) -> Principal {
        Principal::from_token(self.token_id, self.scope, self.creators)
    }
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Grant {
    Admin,
    Tenant(TenantGrant),
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Claims {
    pub grant: Grant,
    /// Seconds since the Unix epoch.
    #[serde(rename = "exp", skip_serializing_if = "Option::is_none")]
    expiry_seconds: Option<u64>,
}

impl Claims {
    pub fn get_expiry_time(&self) -> Option<Timestamp> {
        self.expiry_seconds.map(|seconds| Timestamp(0) + Duration::from_secs(seconds))
    }
}

/// A token with a valid signature.
#[derive(Debug)]
pub(crate) struct VerifiedToken {
    pub claims: Claims,
    pub key: TokenKey,
    /// Whether it was created from an admin token that is revoked.
    has_revoked_creator: bool,
    /// The tenant in which a restore has made the token valid, and its principal there. See `restored_tokens.rs`.
    pub restored_grant: OnceLock<Box<Mutex<(TenantId, Principal)>>>,
    /// The version of the keys that verified it.
    pub keys_version: u64,
    /// See `Authenticator::check_refusal_limit`.
    pub refusal_count: AtomicU64,
}

impl VerifiedToken {
    /// Returns the tenant and the principal in this cluster. `None` for an admin token, and for another cluster's
    /// token until its tenant is found: the ID in its claims may be that of an unrelated tenant.
    pub fn get_local_grant(&self) -> Option<(TenantId, Principal)> {
        match (self.restored_grant.get(), &self.claims.grant) {
            (Some(grant), _) => Some(*grant.lock()),
            (None, Grant::Tenant(grant)) if self.key.kind == KeyKind::Signing => {
                Some((grant.tenant_id, grant.get_principal()))
            }
            _ => None,
        }
    }

    pub fn get_principal(&self) -> Principal {
        let role = match (&self.claims.grant, self.key.kind) {
            (Grant::Tenant(grant), _) => {
                return self.get_local_grant().map_or_else(|| grant.get_principal(), |it| it.1);
            }
            (Grant::Admin, KeyKind::NamedAdmin { role, .. }) => role,
            (Grant::Admin, _) => AdminRole::Full,
        };
        Principal::AdminToken { key_id: self.key.id, role }
    }

    /// Returns when the token expires or its key retires, whichever is first.
    pub fn get_end_time(&self) -> Option<Timestamp> {
        self.claims.get_expiry_time().into_iter().chain(self.key.retires_at).min()
    }

    pub fn check_validity(&self, now: Timestamp) -> Result<()> {
        ensure!(
            self.claims.get_expiry_time().is_none_or(|time| now < time),
            Unauthenticated,
            "the token has expired"
        );
        self.check_key(now)
    }

    pub fn check_key(&self, now: Timestamp) -> Result<()> {
        let is_active = self.key.retires_at.is_none_or(|time| now < time);
        ensure!(is_active, Unauthenticated, "{RETIRED_KEY_MESSAGE}");
        ensure!(
            !self.has_revoked_creator,
            Unauthenticated,
            "the token has been revoked, together with the admin token that it was created from"
        );
        Ok(())
    }
}

/// Returns the expiry time of a token that is signed with `time`.
pub fn round_expiry_time(time: Timestamp) -> Timestamp {
    Timestamp(time.0.next_multiple_of(MICROS_PER_SECOND))
}

/// Returns the ID of the key that `token` names, without verifying anything.
pub(crate) fn parse_key_id(token: &str) -> Option<u64> {
    jsonwebtoken::decode_header(token).ok()?.kid?.parse().ok()
}

/// Signs and verifies tokens with one version of the keys. Equal claims give equal tokens.
pub struct TokenSigner {
    secret: JoinSecret,
    keys: TokenKeys,
}

impl TokenSigner {
    pub fn new(secret: &JoinSecret, keys: TokenKeys) -> Self {
        Self { secret: secret.clone(), keys }
    }

    pub fn get_keys(&self) -> &TokenKeys {
        &self.keys
    }

    /// Returns `None` for the admin token. Checks the signature, and neither expiry nor revocation.
    pub fn read_tenant_grant(&self, token: &str) -> Result<Option<TenantGrant>> {
        Ok(match self.verify_token(token)?.claims.grant {
            Grant::Admin => None,
            Grant::Tenant(grant) => Some(grant),
        })
    }

    /// `own_cluster_id` is the ID of this signer's cluster.
    pub fn export_signing_keys(&self, own_cluster_id: BootstrapId) -> ExportedKeys {
        ExportedKeys {
            secret_checksum: self.secret.derive_key("checksum in backups"),
            keys: self.keys.export_signing_keys(own_cluster_id),
        }
    }

    pub fn create_admin_token(&self) -> String {
        self.sign_admin_token(self.keys.get_current_key(KeyKind::Admin))
    }

    pub fn sign_admin_token(&self, key: &TokenKey) -> String {
        self.sign_claims(&Claims { grant: Grant::Admin, expiry_seconds: None }, key)
    }

    /// Returns the token and its expiry time, which is `expires_at` rounded up to a whole second.
    pub fn create_tenant_token(
        &self,
        grant: TenantGrant,
        expires_at: Option<Timestamp>,
    ) -> (String, Option<Timestamp>) {
        let expiry_seconds = expires_at.map(|time| round_expiry_time(time).0 / MICROS_PER_SECOND);
        let claims = Claims { grant: Grant::Tenant(grant), expiry_seconds };
        (
            self.sign_claims(&claims, self.keys.get_current_key(KeyKind::Signing)),
            claims.get_expiry_time(),
        )
    }

    /// Returns a token without an expiry. Without `grant`, it is the key's admin token.
    pub fn sign_with_key(&self, key_id: u64, grant: Option<TenantGrant>) -> Result<String> {
        let grant = grant.map_or(Grant::Admin, Grant::Tenant);
        Ok(self.sign_claims(&Claims { grant, expiry_seconds: None }, self.find_key(key_id)?))
    }

    /// Returns the tenant tokens that begin with `unsigned_token`, whether or not they were issued. There are
    /// several if a restore has imported a key with the same ID. They must never be sent to a client.
    pub fn complete_token(&self, unsigned_token: &str) -> Vec<String> {
        let key_id = parse_key_id(&format!("{unsigned_token}."));
        let keys = self.keys.keys.iter().filter(|key| {
            Some(key.get_original_id()) == key_id
                && (key.kind == KeyKind::Signing || key.kind.is_imported())
        });
        let add_signature = |key| {
            let secret =
                EncodingKey::from_secret(&self.derive_secret(key)).expect("it is not empty");
            let signature =
                jsonwebtoken::crypto::sign(unsigned_token.as_bytes(), &secret, Algorithm::HS256);
            Some(format!("{unsigned_token}.{}", signature.ok()?))
        };
        keys.filter_map(add_signature).collect()
    }

    fn find_key(&self, key_id: u64) -> Result<&TokenKey> {
        (self.keys.keys.iter().find(|key| key.id == key_id))
            .filter(|key| key.kind != KeyKind::RevokedAdmin)
            .ok_or_else(|| error!(Unauthenticated, "{RETIRED_KEY_MESSAGE}"))
    }

    fn derive_secret(&self, key: &TokenKey) -> [u8; 32] {
        self.secret.derive_key(&format!(
            "token key {} with salt {}",
            key.get_original_id(),
            key.salt
        ))
    }

    fn sign_claims(&self, claims: &Claims, key: &TokenKey) -> String {
        let header = Header {
            typ: None,
            kid: Some(key.get_original_id().to_string()),
            ..Header::new(Algorithm::HS256)
        };
        let secret = EncodingKey::from_secret(&self.derive_secret(key)).expect("it is not empty");
        jsonwebtoken::encode(&header, claims, &secret)
            .expect("HS256 signs any claims with an HMAC key")
    }

    /// Checks the signature only: the result is cached, so the caller checks times on every use.
    pub(crate) fn verify_token(&self, token: &str) -> Result<VerifiedToken> {
        let create_error =
            || error!(Unauthenticated, "the token is malformed or was not issued by this cluster");
        let key_id = parse_key_id(token).ok_or_else(create_error)?;
        let mut validation = Validation::new(Algorithm::HS256);
        validation.required_spec_claims.clear();
        validation.validate_exp = false;
        let decode_claims = |key: &TokenKey| {
            let secret =
                DecodingKey::from_secret(&self.derive_secret(key)).expect("it is not empty");
            (jsonwebtoken::decode::<Claims>(token, &secret, &validation).ok())
                .map(|decoded| decoded.claims)
                .filter(|claims| (claims.grant == Grant::Admin) == key.kind.is_admin())
        };
        // Imported keys can have the same original ID as each other, and as a key of this cluster.
        let mut keys = (self.keys.keys.iter())
            .filter(|key| key.get_original_id() == key_id && key.kind != KeyKind::RevokedAdmin);
        let Some((claims, key)) = keys.find_map(|key| Some((decode_claims(key)?, key))) else {
            if key_id <= self.keys.version {
                self.find_key(key_id)?;
            }
            return Err(create_error());
        };
        // The restored tenant has the revoked admin tokens of another cluster.
        let has_revoked_creator = !key.kind.is_imported()
            && matches!(&claims.grant, Grant::Tenant(grant)
            if grant.creators.list_ids().next().is_some_and(|id| self.keys.is_revoked_admin(id)));
        Ok(VerifiedToken {
            has_revoked_creator,
            restored_grant: OnceLock::new(),
            claims,
            key: key.clone(),
            keys_version: self.keys.version,
            refusal_count: AtomicU64::new(0),
        })
    }
}

#[cfg(test)]
mod tests {
    use pagefork_types::{BranchId, ErrorCode};

    use super::*;

    fn create_signer(character: &str) -> TokenSigner {
        TokenSigner::new(&JoinSecret::parse(&character.repeat(32)).unwrap(), TokenKeys::default())
    }

    fn create_grant() -> TenantGrant {
        TenantGrant {
            tenant_id: TenantId(7),
            tenant_name: "acme".into(),
            token_id: TokenId(u64::MAX),
            scope: TokenScope::Read(Some(BranchId(5))),
            creators: TokenCreators::default().append_id(TokenId(3)).unwrap(),
            default_parent: None,
        }
    }

    #[test]
    fn verify_grant_and_round_expiry_up() {
        let signer = create_signer("a");
        let (token, expires_at) =
            signer.create_tenant_token(create_grant(), Some(Timestamp(1_000_001)));
        let claims = signer.verify_token(&token).unwrap().claims;
        assert_eq!(claims.grant, Grant::Tenant(create_grant()));
        assert_eq!([expires_at, claims.get_expiry_time()], [Some(Timestamp(2_000_000)); 2]);
        assert_eq!(
            signer.verify_token(&signer.create_admin_token()).unwrap().claims.grant,
            Grant::Admin
        );
    }

    #[test]
    fn complete_only_tokens_of_signing_keys() {
        let complete_token = |signer: &TokenSigner, token: &str| {
            signer.complete_token(token.rsplit_once('.').unwrap().0)
        };
        let mut signer = create_signer("a");
        let tenant_token = signer.create_tenant_token(create_grant(), None).0;
        assert_eq!(complete_token(&signer, &tenant_token), [&*tenant_token]);
        assert!(complete_token(&signer, &signer.create_admin_token()).is_empty());
        signer.keys.keys.iter_mut().for_each(|key| key.kind = KeyKind::RevokedAdmin);
        assert!(complete_token(&signer, &tenant_token).is_empty());
    }

    #[test]
    fn reject_foreign_altered_and_malformed_tokens() {
        let signer = create_signer("a");
        let admin_token = signer.create_admin_token();
        let tenant_token = signer.create_tenant_token(create_grant(), None).0;
        let (admin_message, _) = admin_token.rsplit_once('.').unwrap();
        let (_, tenant_signature) = tenant_token.rsplit_once('.').unwrap();
        let mut admin_claims_signer = create_signer("a");
        admin_claims_signer.keys.keys[1].kind = KeyKind::Admin;
        for token in [
            admin_claims_signer.create_admin_token(),
            create_signer("b").create_admin_token(),
            format!("{admin_message}.{tenant_signature}"),
            format!("{admin_message}."),
            "not a token".into(),
            String::new(),
        ] {
            assert_eq!(signer.verify_token(&token).unwrap_err().code, ErrorCode::Unauthenticated);
        }
    }
}
