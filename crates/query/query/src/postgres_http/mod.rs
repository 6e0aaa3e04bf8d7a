//! `POST /sql`, the HTTP protocol of `@neondatabase/serverless`. Each request is one pooled session and one
//! transaction.

mod password_hashing;
mod request;
mod session;

use std::{io, net::IpAddr, sync::OnceLock};

use axum::{
    Extension, Router,
    body::{Body, Bytes},
    extract::State,
    http::{HeaderMap, StatusCode, header},
    response::{IntoResponse, Response},
    routing::post,
};
use pagefork_auth::parse_bearer_token;
use pagefork_postgres::POOLED_PREFIX;
use pagefork_sqlite::Permit;
use pagefork_types::{TenantId, error};
use tokio::io::DuplexStream;

pub(crate) use self::password_hashing::PasswordHasher;
use self::{
    request::{QueryRequest, read_request},
    session::{QueryError, Session, Statement},
};
use crate::postgres_tunnel::{ClientConnection, PostgresRoutes};

pub(crate) const PATH: &str = "/sql";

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
    let run_client =
        |stream| run_request(&routes, connection.ip, stream, &tenant_id, &headers, body);
    let result = routes.run_session(&connection, |id| _ = tenant_id.set(id), run_client).await;
    let (status, body) = match result {
        Ok(body) => (StatusCode::OK, body),
        Err(QueryError { body, permit }) => {
            (StatusCode::BAD_REQUEST, create_body(body.to_string().into(), permit))
        }
    };
    (status, [(header::CONTENT_TYPE, "application/json")], body).into_response()
}

fn create_body(bytes: Vec<u8>, permit: Option<Permit>) -> Bytes {
    match permit {
        Some(permit) => permit.attach_to_bytes(bytes.into()),
        None => bytes.into(),
    }
}

async fn run_request(
    routes: &PostgresRoutes,
    client_ip: IpAddr,
    stream: DuplexStream,
    tenant_id: &OnceLock<TenantId>,
    headers: &HeaderMap,
    body: Body,
) -> Result<Bytes, QueryError> {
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
    let mut session =
        open_session(routes, client_ip, stream, get_header(headers, "Neon-Connection-String"))
            .await?;
    let tenant_id = *tenant_id.get().expect("a login sets the tenant");
    let [mut request_permit, response_permit] =
        [(); 2].map(|()| routes.memory_limiter.create_empty_permit(tenant_id));
    session.permit = Some(response_permit);
    match read_request(&routes.engine, tenant_id, body, &mut request_permit).await? {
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
    Ok(create_body(session.response, session.permit))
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
async fn open_session(
    routes: &PostgresRoutes,
    client_ip: IpAddr,
    stream: DuplexStream,
    url: &str,
) -> Result<Session, QueryError> {
    let url = url::Url::parse(url).map_err(|cause| {
        io::Error::other(format!("the header Neon-Connection-String is invalid: {cause}"))
    })?;
    let [user, password, database] =
        [url.username(), url.password().unwrap_or_default(), url.path().trim_start_matches('/')]
            .map(|text| percent_encoding::percent_decode_str(text).decode_utf8_lossy());
    let settings = Vec::from_iter(
        url.query_pairs().filter(|(name, _)| matches!(&**name, "options" | "application_name")),
    );
    let user = user.strip_prefix(POOLED_PREFIX).unwrap_or(&user);
    let pooled_user = format!("{POOLED_PREFIX}{user}");
    let mut parameters =
        vec![("user", &*pooled_user), ("database", &*database), ("client_encoding", "UTF8")];
    parameters.extend(settings.iter().map(|(name, value)| (&**name, &**value)));
    // The server checks the user name before it asks for a password.
    let source = (user.split('~').next().unwrap_or_default().to_owned(), client_ip);
    Session::log_in(stream, &parameters, password.as_bytes(), &routes.password_hasher, &source)
        .await
}
