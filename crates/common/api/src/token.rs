use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// `read` reads branches, and `write` also commits to them. `fork` forks a parent, and uses, forks,
/// resets and deletes only its own forks. `run` is a `fork` token that also reads and writes its one
/// parent. `tenant` manages every branch and token of the tenant. `replication` reads like `read`, and uses
/// PostgreSQL's logical replication slots.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum TokenAccess {
    Read,
    Write,
    Fork,
    Run,
    Tenant,
    Replication,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateTokenRequest {
    pub access: TokenAccess,
    /// Restricts the token to this branch, or a `fork` token to this parent. A `run` token requires it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub branch: Option<String>,
    /// A token never expires later than the token that created it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ttl_seconds: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Token {
    /// Identifies the token for revocation.
    pub id: String,
    /// It is not stored, so no other response contains it.
    pub token: String,
    pub access: TokenAccess,
    pub branch: Option<String>,
    #[schema(value_type = Option<String>, format = DateTime)]
    pub expires_at: Option<Timestamp>,
}

/// What the request's own token is for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TokenDescription {
    /// `null` for the admin token.
    pub tenant: Option<String>,
    /// `null` for the admin token.
    pub access: Option<TokenAccess>,
    /// The `id` of the one branch that the token may read, write or fork. Absent for every branch.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub branch_id: Option<u64>,
}

/// A token without its secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TokenSummary {
    pub id: String,
    pub access: TokenAccess,
    /// The name that the token's branch had when the token was created.
    pub branch: Option<String>,
    pub branch_id: Option<u64>,
    /// The `id` of the token that created it. `null` for the admin token.
    pub creator_id: Option<String>,
    /// `null` for the token of the tenant's creation or last rotation.
    #[schema(value_type = Option<String>, format = DateTime)]
    pub created_at: Option<Timestamp>,
    #[schema(value_type = Option<String>, format = DateTime)]
    pub expires_at: Option<Timestamp>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TokenList {
    /// Ordered by `id`.
    pub tokens: Vec<TokenSummary>,
    /// `null` on the last page.
    pub next_cursor: Option<String>,
}
