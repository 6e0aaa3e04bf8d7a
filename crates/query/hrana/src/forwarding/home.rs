//! Decides whether a client's HTTP request runs on this node or on its branch's home.

use std::{future::pending, sync::Arc};

use pagefork_sqlite::{SqlResult, is_repeatable};
use pagefork_types::{ErrorCode, NodeId, Result};
use serde::Deserialize;

use super::send_request;
use crate::{
    Service,
    http_message::{HttpRequest, Reply},
    http_stream::{may_continue_transaction, serve_request},
    request::{Batch, Operation, Request, SqlOperation, Text, parse_json},
    sql_store::SqlSource,
};

/// A longer body would delay the other requests on the connection to the home.
const MAX_FORWARDED_BYTES: usize = 64 * 1024;
const MAX_SEARCHED_BYTES: usize = 1024;

pub async fn route_request(service: &Arc<Service>, request: HttpRequest) -> SqlResult<Reply> {
    let (branch, body) = (&request.target.branch, &request.body);
    if body.len() <= MAX_FORWARDED_BYTES
        && let Some((node_id, address)) =
            service.homes.find_forwarding_target(branch.tenant_id, &branch.name, has_write(body))
        && !may_continue_transaction(service, &request)
        && let Some(reply) = Box::pin(forward_to_home(service, node_id, address, &request)).await
    {
        service.home_requests.inc();
        return Ok(reply?);
    }
    serve_request(service, request).await
}

/// Returns `None` if the home has failed, and the request was not sent or changes no data.
async fn forward_to_home(
    service: &Service,
    node_id: NodeId,
    address: String,
    request: &HttpRequest,
) -> Option<Result<Reply>> {
    let abandon_read = async {
        service.homes.wait_for_failure(node_id).await;
        if !is_repeatable_request(request) {
            pending().await
        }
    };
    let reply = tokio::select! {
        biased;
        reply = send_request(service, address, request) => reply,
        () = abandon_read => return None,
    };
    match reply {
        Err(error) if error.code == ErrorCode::Unavailable || is_repeatable_request(request) => {
            None
        }
        reply => Some(reply),
    }
}

fn is_repeatable_request(request: &HttpRequest) -> bool {
    is_repeatable_body(&request.body, request.get_url_baton().is_some())
}

fn is_repeatable_body(body: &[u8], has_url_baton: bool) -> bool {
    /// The body of a pipeline or of a cursor.
    #[derive(Deserialize)]
    #[serde(bound(deserialize = "'de: 'a"))]
    struct Body<'a> {
        baton: Option<Text<'a>>,
        #[serde(default)]
        requests: Vec<Request<'a>>,
        batch: Option<Batch<'a>>,
    }

    let Ok(Body { baton, requests, batch }) = parse_json(body) else { return false };
    let is_repeatable_source = |source: &SqlSource<'_>| match source {
        SqlSource::Text(sql) => is_repeatable(sql),
        // A new stream has only the SQL that this request stores.
        SqlSource::Stored(_) => baton.is_none() && !has_url_baton,
    };
    let cursor = batch.map(|batch| Operation::Sql(SqlOperation::Batch(batch)));
    requests.into_iter().map(|request| request.operation).chain(cursor).all(|operation| {
        match &operation {
            Operation::StoreSql { sql, .. } => is_repeatable(sql),
            _ => operation.list_sources().into_iter().all(is_repeatable_source),
        }
    })
}

/// Returns whether a JSON string near the start of `body` begins with the keyword of a write. A wrong result
/// changes only the node that runs the request.
fn has_write(body: &[u8]) -> bool {
    const KEYWORDS: [&[u8]; 4] = [b"insert", b"update", b"delete", b"replace"];
    body[..body.len().min(MAX_SEARCHED_BYTES)].split(|&byte| byte == b'"').any(|mut text| {
        while let [b' ', remainder @ ..] | [b'\\', _, remainder @ ..] = text {
            text = remainder;
        }
        KEYWORDS.iter().any(|keyword| {
            matches!(text.get(keyword.len()), Some(b' ' | b'\\'))
                && text[..keyword.len()].eq_ignore_ascii_case(keyword)
        })
    })
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn repeat_only_requests_that_change_no_data() {
        for (sql, expected) in [
            ("BEGIN TRANSACTION READONLY; SELECT 'delete me'; COMMIT", true),
            ("SELECT 1; DELETE FROM t", false),
            ("WITH ids AS (SELECT 1) INSERT INTO t SELECT * FROM ids", false),
            ("PRAGMA user_version = 1", false),
            ("BEGIN IMMEDIATE", false),
        ] {
            let stored_requests = json!([
                {"type": "store_sql", "sql_id": 1, "sql": sql},
                {"type": "sequence", "sql_id": 1},
            ]);
            for (body, expected) in [
                (json!({"baton": "x", "requests": [{"type": "sequence", "sql": sql}]}), expected),
                (json!({"batch": {"steps": [{"stmt": {"sql": sql}}]}}), expected),
                (json!({"requests": stored_requests}), expected),
                (json!({"baton": "x", "requests": [stored_requests[1]]}), false),
            ] {
                assert_eq!(
                    is_repeatable_body(body.to_string().as_bytes(), false),
                    expected,
                    "{body}"
                );
            }
        }
    }

    #[test]
    fn recognize_the_first_keyword_of_a_write() {
        for (sql, expected) in [
            ("UPDATE t SET v = 1", true),
            (r"\n\t insert\ninto t values (1)", true),
            ("SELECT 'delete me'", false),
            ("updated at", false),
            ("", false),
        ] {
            assert_eq!(has_write(format!(r#"{{"sql":"{sql}"}}"#).as_bytes()), expected, "{sql}");
        }
    }
}
