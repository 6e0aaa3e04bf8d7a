//! The HTTP entry point: routing, authentication, and the request and response bodies.

use std::sync::Arc;

use axum::{
    body::{Body, BodyDataStream, HttpBody},
    extract::Request,
    http::{
        HeaderMap, HeaderName, HeaderValue, Method, StatusCode, Version, header, request::Parts,
    },
    response::{IntoResponse, Response},
};
use bytes::{Bytes, BytesMut};
use futures_util::{
    StreamExt, TryStreamExt, future,
    stream::{self, BoxStream},
};
use pagefork_auth::{Access, parse_bearer_token};
use pagefork_sqlite::SqlResult;
use pagefork_types::{Error, ErrorCode, Result, ensure, error};
use tokio::time::{self, Duration, Instant};

use crate::{
    Service, Target, TokenContext,
    client_kind::ClientKind,
    http_message::{HttpRequest, Reply},
    http_stream::{may_continue_transaction, serve_request},
    limits::{MAX_REQUEST_BYTES, MAX_UNCHARGED_BYTES, Permit, REQUEST_OVERHEAD_BYTES},
    path::{
        DatabasePath, create_ambiguity_error, may_lack_last_segment, parse_database_path,
        split_endpoint,
    },
    refused_request::serve_refused_request,
    session_url::{SessionUrl, split_baton},
    websocket,
};

const LSN_HEADER: HeaderName = HeaderName::from_static("pagefork-lsn");
/// The body of a refused request is discarded for this long. Otherwise a client that is still
/// sending would get a connection reset instead of the error.
const DISCARD_TIMEOUT: Duration = Duration::from_secs(5);
/// A request without memory has this long to send the beginning of its body, which has its baton.
const PREFIX_TIMEOUT: Duration = Duration::from_secs(2);
/// A body up to this size is copied out of the connection's buffer.
const MAX_COPIED_BODY_BYTES: usize = 4096;

pub async fn handle_request(
    service: &Arc<Service>,
    request: Request,
    context: Option<Arc<TokenContext>>,
) -> Response {
    let (mut parts, body) = request.into_parts();
    let mut body = body.into_data_stream();
    let upgrade = parts.headers.get(header::UPGRADE);
    let result = if upgrade.is_some_and(|value| value.as_bytes().eq_ignore_ascii_case(b"websocket"))
    {
        Box::pin(websocket::accept_upgrade(service.clone(), &mut parts)).await
    } else {
        serve_endpoint(service, &mut parts, &mut body, context).await
    };
    result.unwrap_or_else(|error| {
        let mut response = Reply::from(error).into_response();
        if !body.is_end_stream() {
            // A long body may outlast the timeout, which closes the connection under the next request.
            if response.status() == StatusCode::PAYLOAD_TOO_LARGE {
                response
                    .headers_mut()
                    .insert(header::CONNECTION, HeaderValue::from_static("close"));
            }
            let discard_body = async move { while let Some(Ok(_)) = body.next().await {} };
            tokio::spawn(time::timeout(DISCARD_TIMEOUT, discard_body));
        }
        response
    })
}

async fn serve_endpoint(
    service: &Arc<Service>,
    parts: &mut Parts,
    body: &mut BodyDataStream,
    context: Option<Arc<TokenContext>>,
) -> SqlResult<Response> {
    let (path, endpoint) = split_endpoint(parts.uri.path())?;
    let (path, url_baton) = split_baton(path);
    let DatabasePath { tenant_name, branch_name, position } = parse_database_path(path)?;
    let endpoint = match (endpoint, &parts.method) {
        (Some(endpoint), &Method::POST) => endpoint,
        (None, &Method::GET | &Method::HEAD) => return Ok(StatusCode::OK.into_response()),
        _ => return Ok(refuse_method(&parts.method, endpoint.map_or("GET, HEAD", |_| "POST"))),
    };
    let (context, mut lookup_error) = match context.filter(|it| it.has_tenant_name(&tenant_name)) {
        Some(context) => (context, None),
        None => Box::pin(authenticate_request(service, &parts.headers, &tenant_name)).await?,
    };
    let TokenContext { tenant_id, principal, .. } = *context;
    if position == pagefork_protocol::tenant::Position::Head
        && may_lack_last_segment(parts.uri.path())
        && lookup_error.is_none()
    {
        match service.authenticator.has_nested_name(tenant_id, principal, &branch_name).await {
            Ok(false) => {}
            Ok(true) => return Err(create_ambiguity_error(&tenant_name, &branch_name).into()),
            Err(error) if is_outage(&error) => lookup_error = Some(error),
            Err(error) => return Err(error.into()),
        }
    }
    service.homes.record_request(tenant_id);
    let target = Target::new(context, branch_name, position);
    let mut permit = service.memory_limiter.create_empty_permit(tenant_id);
    let RequestBody { bytes: body, refusal, is_complete } = tokio::select! {
        biased;
        body = read_body(body, &mut permit) => body?,
        error = target.context.token.renew_until_invalid() => return Err(error.into()),
    };
    let client_kind = ClientKind::from_request(parts);
    let session_url = match client_kind.get_behavior().needs_session_url || url_baton.is_some() {
        true => {
            let host = parts.headers.get(header::HOST).and_then(|host| host.to_str().ok());
            let origin = service.public_origin.resolve_origin(host.unwrap_or_default())?;
            let database_url = origin + path.trim_end_matches('/');
            Some(SessionUrl { database_url, baton: url_baton.map(str::to_owned) })
        }
        false => None,
    };
    let request = HttpRequest {
        target,
        endpoint,
        client_kind,
        session_url,
        body,
        is_forwarded: false,
        _permit: permit,
    };
    // Frees them while they are still in the CPU's cache.
    (parts.headers, parts.uri) = Default::default();
    // A pinned stream has passed the lookups, and could commit after a refused `ROLLBACK TO`.
    if let Some(error) = lookup_error.filter(|_| !may_continue_transaction(service, &request)) {
        return Err(error.into());
    }
    let mut reply = match refusal {
        None => serve_request(service, request).await?,
        Some(refusal) => {
            Box::pin(serve_refused_request(service, request, is_complete, refusal)).await?
        }
    };
    if parts.version == Version::HTTP_10
        && let Some(chunks) = reply.remainder.take()
    {
        reply.remainder = Some(delay_line_ends(split_line_end(&mut reply.body), chunks));
    }
    Ok(reply.into_response())
}

/// Also returns the error of an outage that has prevented a lookup. The request may then only continue a transaction.
async fn authenticate_request(
    service: &Service,
    headers: &HeaderMap,
    tenant_name: &str,
) -> Result<(Arc<TokenContext>, Option<Error>)> {
    let authorization = headers.get(header::AUTHORIZATION);
    let token = authorization.and_then(|value| parse_bearer_token(value.as_bytes()));
    let authenticator = &service.authenticator;
    let (Access { tenant_id, principal, .. }, lookup_error) =
        match authenticator.authenticate(token, tenant_name).await {
            Err(error) if is_outage(&error) => {
                (authenticator.run_with_access(token, tenant_name, future::ok).await?, Some(error))
            }
            result => (result?, None),
        };
    let token = token.unwrap_or_default();
    Ok((service.create_token_context(token, Some(tenant_name), tenant_id, principal), lookup_error))
}

fn split_line_end(lines: &mut Bytes) -> Bytes {
    let mut length = lines.len().saturating_sub("}\n".len());
    // A forwarded chunk can end anywhere in a line.
    while length > 0 && lines[length - 1..=length].contains(&b'\n') {
        length -= 1;
    }
    lines.split_off(length)
}

/// Sends the end of each chunk's last line with the next chunk, so that a cursor that is cut off ends in
/// invalid JSON. An HTTP/1.0 body has no end marker, and a TCP relay can hide the connection's reset.
fn delay_line_ends(
    line_end: Bytes,
    chunks: BoxStream<'static, Result<Bytes>>,
) -> BoxStream<'static, Result<Bytes>> {
    stream::try_unfold(Some((line_end, chunks)), |state| async {
        let Some((line_end, mut chunks)) = state else { return Ok(None) };
        let Some(chunk) = chunks.try_next().await? else { return Ok(Some((line_end, None))) };
        let mut lines = Bytes::from([line_end, chunk].concat());
        let line_end = split_line_end(&mut lines);
        Ok(Some((lines, Some((line_end, chunks)))))
    })
    .boxed()
}

fn refuse_method(method: &Method, allowed_methods: &'static str) -> Response {
    let error = error!(InvalidArgument, "this endpoint accepts {allowed_methods}, not {method}");
    let headers = [(header::ALLOW, allowed_methods)];
    let reply = Reply::from(pagefork_sqlite::SqlError::from(error));
    (StatusCode::METHOD_NOT_ALLOWED, headers, reply).into_response()
}

fn is_outage(error: &Error) -> bool {
    use ErrorCode::*;
    matches!(error.code, Unavailable | Overloaded | OutcomeUnknown | QuotaExceeded | StorageFull)
}

struct RequestBody {
    bytes: Bytes,
    /// Set if the permit does not cover the body, of which `bytes` then can be a prefix.
    refusal: Option<Error>,
    is_complete: bool,
}

/// Does not copy a long body that arrives in one piece.
async fn read_body(body: &mut BodyDataStream, permit: &mut Permit) -> Result<RequestBody> {
    // The inner error is a refusal for lack of memory.
    let mut reserve_bytes = |length: usize| -> Result<Option<Error>> {
        ensure!(
            length <= MAX_REQUEST_BYTES,
            TooLarge,
            "the body exceeds {MAX_REQUEST_BYTES} bytes"
        );
        Ok(permit.grow_to(REQUEST_OVERHEAD_BYTES + length).err())
    };
    let declared_length = usize::try_from(HttpBody::size_hint(body).lower()).unwrap_or(usize::MAX);
    let mut refusal = reserve_bytes(declared_length)?;
    let (mut buffer, mut deadline) = (BytesMut::new(), None);
    while refusal.is_none() || buffer.len() <= MAX_UNCHARGED_BYTES {
        let chunk = if refusal.is_some() {
            let deadline = *deadline.get_or_insert_with(|| Instant::now() + PREFIX_TIMEOUT);
            let Ok(chunk) = Box::pin(time::timeout_at(deadline, body.next())).await else { break };
            chunk
        } else {
            body.next().await
        };
        let Some(bytes) = chunk else {
            return Ok(RequestBody { bytes: buffer.freeze(), refusal, is_complete: true });
        };
        let mut bytes =
            bytes.map_err(|cause| error!(InvalidArgument, "cannot read the body: {cause}"))?;
        if refusal.is_none() {
            refusal = reserve_bytes(buffer.len() + bytes.len())?;
        }
        if refusal.is_some() {
            bytes.truncate(MAX_UNCHARGED_BYTES + 1);
        } else if buffer.is_empty() && body.is_end_stream() {
            // hyper has already replaced the 8 KiB buffer. Freed now, it serves this thread's next request.
            if bytes.len() <= MAX_COPIED_BODY_BYTES {
                bytes = Bytes::copy_from_slice(&bytes);
            }
            return Ok(RequestBody { bytes, refusal, is_complete: true });
        }
        buffer.extend_from_slice(&bytes);
    }
    Ok(RequestBody { bytes: buffer.freeze(), refusal, is_complete: false })
}

impl IntoResponse for Reply {
    fn into_response(self) -> Response {
        // `@libsql/client` reads an error only if the content type has no parameters.
        let content_type = if self.is_cursor { "application/x-ndjson" } else { "application/json" };
        let body = match self.remainder {
            None => Body::from(self.body),
            Some(remainder) => Body::from_stream(stream::iter([Ok(self.body)]).chain(remainder)),
        };
        let status = StatusCode::from_u16(self.status).expect("a reply has a valid status");
        let mut response = Response::new(body);
        *response.status_mut() = status;
        let headers = response.headers_mut();
        headers.insert(header::CONTENT_TYPE, HeaderValue::from_static(content_type));
        if let Some(lsn) = self.lsn {
            headers.insert(LSN_HEADER, lsn.0.into());
        }
        if status == StatusCode::TOO_MANY_REQUESTS {
            headers.insert(header::RETRY_AFTER, HeaderValue::from_static("1"));
        }
        response
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn end_no_chunk_with_a_complete_line() {
        let text = Bytes::from_static(b"{\"a\":{}}\n{\"b\":1}\n{\"c\":2}\n");
        for length in 3..=text.len() {
            let mut lines = text.slice(..length);
            let line_end = split_line_end(&mut lines);
            assert_eq!([&lines[..], &line_end[..]].concat(), text[..length]);
            let last_line = lines.rsplit(|&byte| byte == b'\n').next().unwrap();
            let error = serde_json::from_slice::<serde_json::Value>(last_line).unwrap_err();
            assert!(error.is_eof() && !last_line.is_empty(), "length={length}");
        }
    }
}
