//! The token format: a JSON Web Token signed with HS256.
//!
//! The header's `kid` names the signing key, which is derived from the join secret, and with it the
//! version of the claims. Key "1" signs `"admin"` or a tenant grant as the claim `grant`:
//!
//! ```json
//! {"grant": {"tenant": {"tid": 7, "name": "acme", "id": 42, "scope": {"Read": 5}}}, "exp": 1800000000}
//! ```

use std::time::Duration;

use jsonwebtoken::{Algorithm, DecodingKey, EncodingKey, Header, Validation};
use pagefork_protocol::tenant::TokenScope;
use pagefork_rpc::JoinSecret;
use pagefork_types::{Result, TenantId, Timestamp, TokenId, ensure, error};
use serde::{Deserialize, Serialize};

const KEY_ID: &str = "1";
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

/// Signs and verifies tokens. Equal claims give equal tokens.
#[derive(Clone)]
pub struct TokenSigner {
    encoding_key: EncodingKey,
    decoding_key: DecodingKey,
}

impl TokenSigner {
    pub fn new(secret: &JoinSecret) -> Self {
        let key = secret.derive_key(&format!("token signing key {KEY_ID}"));
        Self {
            encoding_key: EncodingKey::from_secret(&key).expect("the key is not empty"),
            decoding_key: DecodingKey::from_secret(&key).expect("the key is not empty"),
        }
    }

    pub fn create_admin_token(&self) -> String {
        self.sign_claims(&Claims { grant: Grant::Admin, expiry_seconds: None })
    }

    /// Returns the token and its expiry time, which is `expires_at` rounded up to a whole second.
    pub fn create_tenant_token(
        &self,
        grant: TenantGrant,
        expires_at: Option<Timestamp>,
    ) -> (String, Option<Timestamp>) {
        let expiry_seconds = expires_at.map(|time| time.0.div_ceil(MICROS_PER_SECOND));
        let claims = Claims { grant: Grant::Tenant(grant), expiry_seconds };
        (self.sign_claims(&claims), claims.get_expiry_time())
    }

    fn sign_claims(&self, claims: &Claims) -> String {
        let header =
            Header { typ: None, kid: Some(KEY_ID.into()), ..Header::new(Algorithm::HS256) };
        jsonwebtoken::encode(&header, claims, &self.encoding_key)
            .expect("HS256 signs any claims with an HMAC key")
    }

    /// Checks the signature only: the result is cached, so the caller checks expiry on every use.
    pub(crate) fn verify_token(&self, token: &str) -> Result<Claims> {
        let mut validation = Validation::new(Algorithm::HS256);
        validation.required_spec_claims.clear();
        validation.validate_exp = false;
        let decoded =
            jsonwebtoken::decode(token, &self.decoding_key, &validation).map_err(|_| {
                error!(Unauthenticated, "the token is malformed or was not issued by this cluster")
            })?;
        ensure!(
            decoded.header.kid.as_deref() == Some(KEY_ID),
            Unauthenticated,
            "the token names an unknown signing key"
        );
        Ok(decoded.claims)
    }
}

#[cfg(test)]
mod tests {
    use pagefork_types::{BranchId, ErrorCode};

    use super::*;

    fn create_signer(character: &str) -> TokenSigner {
        TokenSigner::new(&JoinSecret::parse(&character.repeat(32)).unwrap())
    }

    fn create_grant() -> TenantGrant {
        TenantGrant {
            tenant_id: TenantId(7),
            tenant_name: "acme".into(),
            token_id: TokenId(u64::MAX),
            scope: TokenScope::Read(Some(BranchId(5))),
        }
    }

    #[test]
    fn verify_grant_and_round_expiry_up() {
        let signer = create_signer("a");
        let (token, expires_at) =
            signer.create_tenant_token(create_grant(), Some(Timestamp(1_000_001)));
        let claims = signer.verify_token(&token).unwrap();
        assert_eq!(claims.grant, Grant::Tenant(create_grant()));
        assert_eq!([expires_at, claims.get_expiry_time()], [Some(Timestamp(2_000_000)); 2]);
        assert_eq!(signer.verify_token(&signer.create_admin_token()).unwrap().grant, Grant::Admin);
    }

    #[test]
    fn reject_foreign_altered_and_malformed_tokens() {
        let signer = create_signer("a");
        let admin_token = signer.create_admin_token();
        let tenant_token = signer.create_tenant_token(create_grant(), None).0;
        let (admin_message, _) = admin_token.rsplit_once('.').unwrap();
        let (_, tenant_signature) = tenant_token.rsplit_once('.').unwrap();
        for token in [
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
