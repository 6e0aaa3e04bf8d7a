//! The JSON types of the REST API, shared by the server and its clients. This crate performs no I/O.
//!
//! Requests refuse unknown fields. Responses accept them, so that an old client works with a newer
//! server. The doc comments are the descriptions in `/openapi.json`.

mod audit;
mod branch;
mod cluster;
mod database;
mod diff;
mod history;
mod instances;
mod keys;
mod logs;
mod quota;
mod request_json;
mod sessions;
mod setup;
mod sql_value;
mod tenant;
mod token;
mod usage_totals;

use std::fmt;

pub use audit::*;
pub use branch::*;
pub use cluster::*;
pub use database::*;
pub use diff::*;
pub use history::*;
pub use instances::*;
pub use keys::*;
pub use logs::*;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
pub use quota::*;
pub use request_json::parse_request_json;
use serde::{Deserialize, Deserializer, Serialize};
pub use sessions::*;
pub use setup::*;
pub use sql_value::{BorrowedText, SqlValue};
pub use tenant::*;
pub use token::*;
pub use usage_totals::*;
use utoipa::{IntoParams, ToSchema};

pub const IDEMPOTENCY_KEY_HEADER: &str = "idempotency-key";
/// The request header that holds a [`Precondition`], encoded like a query string.
pub const PRECONDITION_HEADER: &str = "pagefork-if";
/// The error code of a fork that a query node has refused because of its load. The status is 429.
pub const OVERLOADED_CODE: &str = "overloaded";
/// The response header that holds the position that a request committed or read.
pub const LSN_HEADER: &str = "pagefork-lsn";
/// The default `limit` of a list, and its maximum except in lists of tenants and branches.
pub const MAX_LIST_LIMIT: u32 = 1000;

/// Percent-encodes everything but RFC 3986's unreserved characters.
pub fn encode_path_segment(segment: &str) -> impl fmt::Display {
    const ENCODED_CHARACTERS: &AsciiSet =
        &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');
    utf8_percent_encode(segment, ENCODED_CHARACTERS)
}

/// Appends the path of a branch's SQL endpoint to `base`, which has no trailing slash.
pub fn format_database_url(base: &str, tenant: &str, branch: &str) -> String {
    format!("{base}/db/{}/{}/", encode_path_segment(tenant), encode_path_segment(branch))
}

/// After an error nothing was applied, unless `code` is `outcome_unknown`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ErrorBody {
    pub code: String,
    pub message: String,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ListOptions {
    /// The most entries in one response: 1 to 5000, default 1000.
    pub limit: Option<u32>,
    /// The `next_cursor` of the previous response.
    pub cursor: Option<String>,
    /// Lists what can be restored instead of what is live.
    pub deleted: bool,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct DeleteOptions {
    /// Deletes permanently. If no live tenant has the name, purges the last deleted one.
    pub purge: bool,
    /// With `purge`, purges this entry of the list of deleted tenants, and no live tenant.
    pub id: Option<u64>,
}

/// Ties a request to the tenant and branches that its sender saw, whose names may since have been reused.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Precondition {
    pub tenant_id: Option<u64>,
    /// The `id` of the live branch that the request changes, or creates a token for.
    pub branch_id: Option<u64>,
    /// That branch has a TTL. `false` is encoded by omitting the field.
    #[serde(skip_serializing_if = "std::ops::Not::not", deserialize_with = "deserialize_true")]
    pub has_ttl: bool,
    /// That branch expires within this many seconds.
    pub max_ttl_seconds: Option<u64>,
    /// That of the live branch that the request changes.
    pub timeline_id: Option<u64>,
    /// That of a fork's parent or of a reset's source.
    pub source_timeline_id: Option<u64>,
    /// The branch is not a throwaway, and the tenant's retention period is not zero.
    pub restorable: bool,
}

fn deserialize_true<'de, D: Deserializer<'de>>(deserializer: D) -> Result<bool, D::Error> {
    let value = bool::deserialize(deserializer)?;
    value.then_some(true).ok_or_else(|| serde::de::Error::custom("only `true` is supported"))
}

/// Distinguishes a field that is `null` (`Some(None)`) from one that is absent (`None`).
pub fn deserialize_nullable<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> Result<Option<Option<T>>, D::Error> {
    Option::deserialize(deserializer).map(Some)
}
