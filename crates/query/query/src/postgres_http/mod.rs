//! `POST /sql`, the HTTP protocol of `@neondatabase/serverless`. Each request is one session and one transaction.

mod session;

use std::{io, sync::OnceLock};

use axum::{
    Extension, Router,
    body::{Body, Bytes},
    extract::State,
    http::{HeaderMap, StatusCode, header},
    response::{IntoResponse, Response},
    routing::post,
};
use futures_util::TryStreamExt;
use pagefork_auth::parse_bearer_token;
use pagefork_hrana::MAX_REQUEST_BYTES;
use pagefork_sqlite::Permit;
use pagefork_types::{TenantId, error};
use serde::Deserialize;
use tokio::io::DuplexStream;

use self::session::{QueryError, Session, Statement};
use crate::postgres_tunnel::{ClientConnection, PostgresRoutes};

pub(crate) const PATH: &str = "/sql";
/// The body, its parsed strings, and their protocol messages.
const REQUEST_COPY_COUNT: usize = 3;
/// An upper bound for an element of a vector, with its unused capacity.
const VALUE_OVERHEAD_BYTES: usize = 96;

/// Has either `query` or `queries`.
#[derive(Deserialize)]
struct QueryRequest {
    query: Option<String>,
    #[serde(default)]
    params: Vec<Option<String>>,
    queries: Option<Vec<Statement>>,
}

/// Holds its permit until it has been sent.
struct ResponseBody {
    bytes: Vec<u8>,
    _permit: Option<Permit>,
}

impl AsRef<[u8]> for ResponseBody {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

pub(crate) fn create_router(routes: PostgresRoutes) -> Router {
    Router::new().route(PATH, post(handle_request)).with_state(routes)
}

async fn handle_request(
    State(routes): State<PostgresRoutes>,
    Extension(connection): Extension<ClientConnection>,
    headers: HeaderMap,
    body: Body,
) -> Response {
    let tenant_id = OnceLock::new();
    let run_client = |stream| run_request(&routes, stream, &tenant_id, &headers, body);
    let result = routes.run_session(&connection, |id| _ = tenant_id.set(id), run_client).await;
    let (status, body) = match result {
        Ok(body) => (StatusCode::OK, body),
        Err(QueryError { body, permit }) => (
            StatusCode::BAD_REQUEST,
            ResponseBody { bytes: body.to_string().into(), _permit: permit },
        ),
    };
    (status, [(header::CONTENT_TYPE, "application/json")], Bytes::from_owner(body)).into_response()
}

async fn run_request(
    routes: &PostgresRoutes,
    stream: DuplexStream,
    tenant_id: &OnceLock<TenantId>,
    headers: &HeaderMap,
    body: Body,
) -> Result<ResponseBody, QueryError> {
    for name in ["Neon-Raw-Text-Output", "Neon-Array-Mode"] {
        if get_header(headers, name) != "true" {
            return Err(error!(InvalidArgument, "the header {name} must be true").into());
        }
    }
    if parse_bearer_token(get_header(headers, "Authorization").as_bytes()).is_some() {
        let message = "authToken is not supported, so no row security policy would apply to its user; \
                       remove it, and log in as a role of the application";
        return Err(error!(InvalidArgument, "{message}").into());
    }
    let begin_statement = format_begin_statement(headers)?;
    let mut session = open_session(stream, get_header(headers, "Neon-Connection-String")).await?;
    let tenant_id = *tenant_id.get().expect("a login sets the tenant");
    let [mut request_permit, response_permit] =
        [(); 2].map(|()| routes.memory_limiter.create_empty_permit(tenant_id));
    session.permit = Some(response_permit);
    match read_request(body, &mut request_permit).await? {
        QueryRequest { query: Some(query), params, queries: None } => {
            session.execute_statement(Statement { query, params }).await?;
            session.synchronize_session().await?;
        }
        QueryRequest { query: None, queries: Some(statements), .. } => {
            session.execute_command(&begin_statement).await?;
            session.response.extend(b"{\"results\":[");
            for (index, statement) in statements.into_iter().enumerate() {
                session.response.extend((index > 0).then_some(b','));
                session.execute_statement(statement).await?;
            }
            session.response.extend(b"]}");
            session.execute_command("COMMIT").await?;
        }
        _ => {
            return Err(
                error!(InvalidArgument, "the body must have either query or queries").into()
            );
        }
    }
    Ok(ResponseBody { bytes: session.response, _permit: session.permit })
}

fn get_header<'a>(headers: &'a HeaderMap, name: &str) -> &'a str {
    headers.get(name).and_then(|value| value.to_str().ok()).unwrap_or_default()
}

fn format_begin_statement(headers: &HeaderMap) -> pagefork_types::Result<String> {
    let select_clause =
        |name: &str, clauses: &[(&str, &'static str)]| match get_header(headers, name) {
            "" => Ok(""),
            value => (clauses.iter().find(|clause| clause.0 == value).map(|clause| clause.1))
                .ok_or_else(|| {
                    error!(InvalidArgument, "the header {name} has the invalid value {value:.50}")
                }),
        };
    let levels = [
        ("Serializable", "ISOLATION LEVEL SERIALIZABLE"),
        ("RepeatableRead", "ISOLATION LEVEL REPEATABLE READ"),
        ("ReadCommitted", "ISOLATION LEVEL READ COMMITTED"),
        ("ReadUncommitted", "ISOLATION LEVEL READ UNCOMMITTED"),
    ];
    Ok(format!(
        "BEGIN {} {} {}",
        select_clause("Neon-Batch-Isolation-Level", &levels)?,
        select_clause("Neon-Batch-Read-Only", &[("true", "READ ONLY"), ("false", "")])?,
        select_clause("Neon-Batch-Deferrable", &[("true", "DEFERRABLE"), ("false", "")])?,
    ))
}

/// Ignores the URL's host and its TLS parameters. An error does not quote the URL, which holds a password.
async fn open_session(stream: DuplexStream, url: &str) -> Result<Session, QueryError> {
    let url = url::Url::parse(url).map_err(|cause| {
        io::Error::other(format!("the header Neon-Connection-String is invalid: {cause}"))
    })?;
    let [user, password, database] =
        [url.username(), url.password().unwrap_or_default(), url.path().trim_start_matches('/')]
            .map(|text| percent_encoding::percent_decode_str(text).decode_utf8_lossy());
    let settings = Vec::from_iter(
        url.query_pairs().filter(|(name, _)| matches!(&**name, "options" | "application_name")),
    );
    let mut parameters =
        vec![("user", &*user), ("database", &*database), ("client_encoding", "UTF8")];
    parameters.extend(settings.iter().map(|(name, value)| (&**name, &**value)));
    Session::log_in(stream, &parameters, password.as_bytes()).await
}

async fn read_request(body: Body, permit: &mut Permit) -> Result<QueryRequest, QueryError> {
    let (mut chunks, mut bytes, mut value_count) = (body.into_data_stream(), Vec::new(), 0);
    while let Some(chunk) = chunks.try_next().await? {
        let size_bytes = bytes.len() + chunk.len();
        if size_bytes > MAX_REQUEST_BYTES {
            return Err(
                error!(TooLarge, "the request body exceeds {MAX_REQUEST_BYTES} bytes").into()
            );
        }
        value_count += chunk.iter().filter(|&&byte| byte == b',').count();
        permit.grow_to(size_bytes * REQUEST_COPY_COUNT + value_count * VALUE_OVERHEAD_BYTES)?;
        bytes.extend_from_slice(&chunk);
    }
    Ok(serde_json::from_slice(&bytes)?)
}
