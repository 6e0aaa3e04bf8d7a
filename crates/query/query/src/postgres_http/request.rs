//! Reads and parses the body of `POST /sql` at its tenant's cost.

use axum::body::Body;
use futures_util::TryStreamExt;
use pagefork_api::parse_request_json;
use pagefork_hrana::MAX_REQUEST_BYTES;
use pagefork_sqlite::{Permit, SqliteEngine};
use pagefork_types::{TenantId, error};
use serde::Deserialize;

use super::session::{QueryError, Statement};

/// The body, its parsed strings, and their protocol messages.
const REQUEST_COPY_COUNT: usize = 3;
/// An upper bound for an element of a vector, with its unused capacity.
const VALUE_OVERHEAD_BYTES: usize = 96;

/// Has either `query` or `queries`.
#[derive(Deserialize)]
pub(super) struct QueryRequest {
    pub query: Option<String>,
    #[serde(default)]
    pub params: Vec<Option<String>>,
    pub queries: Option<Vec<Statement>>,
}

pub(super) async fn read_request(
    engine: &SqliteEngine,
    tenant_id: TenantId,
    body: Body,
    permit: &mut Permit,
) -> Result<QueryRequest, QueryError> {
    let (mut chunks, mut bytes) = (body.into_data_stream(), Vec::new());
    let mut counter = ValueCounter::default();
    while let Some(chunk) = chunks.try_next().await? {
        let size_bytes = bytes.len() + chunk.len();
        if size_bytes > MAX_REQUEST_BYTES {
            return Err(
                error!(TooLarge, "the request body exceeds {MAX_REQUEST_BYTES} bytes").into()
            );
        }
        counter.count_values(&chunk);
        permit.grow_to(size_bytes * REQUEST_COPY_COUNT + counter.count * VALUE_OVERHEAD_BYTES)?;
        bytes.extend_from_slice(&chunk);
    }
    let (quota, size_bytes) = (engine.get_tenant_quota(tenant_id), bytes.len());
    let parse_body = async move { Ok(parse_request_json(str::from_utf8(&bytes)?)?) };
    engine.run_request(tenant_id, &quota, size_bytes, Box::pin(parse_body)).await
}

/// Counts the commas outside the strings of a JSON text.
#[derive(Default)]
struct ValueCounter {
    count: usize,
    is_in_string: bool,
    is_escaped: bool,
}

impl ValueCounter {
    fn count_values(&mut self, bytes: &[u8]) {
        for byte in bytes {
            match byte {
                _ if self.is_escaped => self.is_escaped = false,
                b'\\' => self.is_escaped = true,
                b'"' => self.is_in_string = !self.is_in_string,
                b',' if !self.is_in_string => self.count += 1,
                _ => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn count_no_comma_in_a_string() {
        let mut counter = ValueCounter::default();
        br#"["1,2", "\",", "\\", null]"#.chunks(1).for_each(|chunk| counter.count_values(chunk));
        assert_eq!(counter.count, 3);
    }
}
