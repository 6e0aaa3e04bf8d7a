//! Decides whether a client's HTTP request runs on this node or on its branch's home.

use std::sync::Arc;

use pagefork_sqlite::SqlResult;
use pagefork_types::ErrorCode;

use super::send_request;
use crate::{
    Service,
    http_message::{HttpRequest, Reply},
    http_stream::{may_continue_transaction, serve_request},
};

/// A longer body would delay the other requests on the connection to the home.
const MAX_FORWARDED_BYTES: usize = 64 * 1024;
const MAX_SEARCHED_BYTES: usize = 1024;

pub async fn route_request(service: &Arc<Service>, request: HttpRequest) -> SqlResult<Reply> {
    let (branch, body) = (&request.target.branch, &request.body);
    if body.len() <= MAX_FORWARDED_BYTES
        && let Some(address) =
            service.homes.find_forwarding_address(branch.tenant_id, &branch.name, has_write(body))
        && !may_continue_transaction(service, &request)
    {
        match Box::pin(send_request(service, address, &request)).await {
            // The request was not sent.
            Err(error) if error.code == ErrorCode::Unavailable => {}
            reply => {
                service.home_requests.inc();
                return Ok(reply?);
            }
        }
    }
    serve_request(service, request).await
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
    use super::*;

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
