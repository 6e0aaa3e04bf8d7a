//! The messages that nodes exchange. This crate performs no I/O.
//!
//! Method numbers: below 100 the RPC layer, 100 to 199 controller, 200 to 299 log, 300 to 399 storage,
//! 400 to 499 query, 500 to 599 replication. A message that only one crate uses is defined there.

pub mod audit;
pub mod backup;
pub mod batch;
pub mod chunk;
pub mod cluster;
pub mod cluster_version;
pub mod confirmation;
pub mod directory;
pub mod forwarding;
pub mod history;
pub mod instances;
pub mod keys;
pub mod lookup;
pub mod metering;
pub mod metrics;
pub mod ownership;
pub mod passwords;
pub mod pinned_branches;
pub mod policy;
pub mod quota;
pub mod record;
pub mod retention;
pub mod revocations;
pub mod routing;
pub mod stage;
pub mod storage;
pub mod tenant;
pub mod tenant_moves;
pub mod ticket;
pub mod token_list;
pub mod usage_totals;
pub mod verification;

use serde::{Serialize, de::DeserializeOwned};

/// Sent first on every connection. Nodes with different versions refuse each other, so a release
/// that changes a message adds a [`cluster_version::ClusterVersion`] instead.
pub const PROTOCOL_VERSION: u32 = 14;

/// A message that is answered with a `Result<Self::Response>`.
pub trait Request: Serialize + DeserializeOwned + Send + Sync + 'static {
    const METHOD: u16;
    /// Whether the request changes the controller, which accepts it only as a [`ticket::Ticketed`].
    const NEEDS_TICKET: bool = false;
    type Response: Serialize + DeserializeOwned + Send + 'static;
}

/// Implements [`Request`]: `define_request!(method, RequestType => ResponseType)`, optionally followed by
/// `needs_ticket = true`.
#[macro_export]
macro_rules! define_request {
    ($method:literal, $request:ty => $response:ty $(, needs_ticket = $needs_ticket:literal)?) => {
        impl $crate::Request for $request {
            const METHOD: u16 = $method;
            $(const NEEDS_TICKET: bool = $needs_ticket;)?
            type Response = $response;
        }
    };
}
