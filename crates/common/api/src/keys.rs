use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// An `admin` key signs the admin token. A `signing` key signs every tenant's tokens.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum KeyKind {
    Admin,
    Signing,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RotateKeyRequest {
    pub kind: KeyKind,
    /// How long the tokens of the older keys stay valid. By default an old admin token stops working
    /// at once, and an old signing key stays until it is retired.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub overlap_seconds: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Key {
    pub id: u64,
    pub kind: KeyKind,
    /// Whether it signs new tokens.
    pub current: bool,
    /// `null` for a cluster's first keys.
    #[schema(value_type = Option<String>, format = DateTime)]
    pub created_at: Option<Timestamp>,
    #[schema(value_type = Option<String>, format = DateTime)]
    pub retires_at: Option<Timestamp>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RotatedKey {
    #[serde(flatten)]
    pub key: Key,
    /// The new admin token. `null` for a signing key.
    pub admin_token: Option<String>,
    /// `false` if a log replica has not stored a signing key. Query nodes without a controller may keep the old
    /// keys until they reconnect. Retiring the old key succeeds only once none can.
    pub confirmed: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct KeyList {
    pub keys: Vec<Key>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum AdminRole {
    Metrics,
    Backup,
    Provisioning,
    Full,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateAdminTokenRequest {
    /// Identifies its holder in the audit log.
    pub name: String,
    pub role: AdminRole,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AdminToken {
    pub id: u64,
    pub name: String,
    pub role: AdminRole,
    #[schema(value_type = Option<String>, format = DateTime)]
    pub created_at: Option<Timestamp>,
    /// Set by a rotation of the unnamed admin token.
    #[schema(value_type = Option<String>, format = DateTime)]
    pub expires_at: Option<Timestamp>,
    /// `null` except in the response to its creation.
    pub token: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AdminTokenList {
    pub tokens: Vec<AdminToken>,
}
