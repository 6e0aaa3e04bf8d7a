//! The limits that docs/reference/limits.md states.

use std::time::Duration;

use pagefork_sqlite::Limit;
pub use pagefork_sqlite::{Limiter, Permit};

const MIB: usize = 1024 * 1024;

/// Of an HTTP body or a WebSocket message.
pub const MAX_REQUEST_BYTES: usize = 16 * MIB;
/// What a WebSocket may send up to the end of its first hello message.
pub const MAX_UNAUTHENTICATED_BYTES: usize = 32 * 1024;
/// Of a response, or of the part of a cursor that is buffered.
pub const MAX_RESPONSE_BYTES: usize = 32 * MIB;
/// Pipeline requests and batch steps together, in one HTTP body or WebSocket message.
pub const MAX_OPERATION_COUNT: usize = 100_000;
/// Per HTTP stream or per WebSocket.
pub const MAX_STORED_SQL_COUNT: usize = 1024;
/// Without request memory, this much of a request's body is still read, and this much SQL is still stored.
pub const MAX_UNCHARGED_BYTES: usize = 16 * 1024;
pub const MAX_STREAMS_PER_SOCKET: usize = 256;
/// A WebSocket is not read while this many of its requests are unanswered.
pub const MAX_REQUESTS_PER_SOCKET: usize = 256;
/// Per tenant and node: idle HTTP streams outside a transaction that no baton can describe.
pub const MAX_IDLE_PINNED_STREAMS: usize = 256;

/// An idle transaction then lets other writers go first. It exceeds the default busy timeout, so
/// that a writer gets `SQLITE_BUSY` before it displaces a client that merely pauses.
pub const LOCK_IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// Applies to an open transaction, and to a cursor that its client does not read.
pub const TRANSACTION_IDLE_TIMEOUT: Duration = Duration::from_secs(90);
/// Applies to the streams that [`MAX_IDLE_PINNED_STREAMS`] counts.
pub const PINNED_STREAM_IDLE_TIMEOUT: Duration = Duration::from_secs(3600);

/// What a request is charged in addition to its length. It covers a response of this size, and
/// makes the memory limit bound the number of requests too.
pub const REQUEST_OVERHEAD_BYTES: usize = 16 * 1024;

/// A tenant can have a stream on each of its default `max_connections`. The three quarters that heavy
/// tenants can fill stay below the engine's 16,384 running statements.
pub const STREAM_LIMIT: Limit = Limit { unit: "open streams", per_tenant: 8192, per_node: 20_480 };

/// At any budget, a tenant can hold the largest request together with the largest response.
pub fn create_memory_limit(memory_budget_bytes: u64) -> Limit {
    let per_node =
        (memory_budget_bytes as usize).max(2 * (2 * MAX_REQUEST_BYTES + MAX_RESPONSE_BYTES));
    Limit {
        unit: "bytes of requests, responses and stored SQL",
        per_tenant: per_node / 2,
        per_node,
    }
}
