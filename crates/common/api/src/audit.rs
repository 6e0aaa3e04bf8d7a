use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct AuditOptions {
    /// Lists only the actions on this tenant.
    pub tenant: Option<String>,
    /// The most entries in one response: 1 to 1000, default 1000.
    pub limit: Option<u32>,
    /// The `next_cursor` of the previous response.
    pub cursor: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AuditEvent {
    pub id: u64,
    #[schema(value_type = String, format = DateTime)]
    pub time: Timestamp,
    /// `admin:` and the ID of the admin key, or `token:` and the ID of a tenant's token.
    pub actor: String,
    pub tenant: Option<String>,
    /// The HTTP method and path.
    pub action: String,
    /// The request's settings, as JSON.
    pub detail: Option<String>,
    /// `ok`, or the error's code.
    pub outcome: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AuditEventList {
    pub events: Vec<AuditEvent>,
    pub next_cursor: Option<String>,
}
