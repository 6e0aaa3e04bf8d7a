//! PostgreSQL's wire protocol in the binary messages of a WebSocket, for clients that cannot open a TCP connection.
//!
//! The handshake needs no token, because the login follows in the tunnel.

use std::{io, net::IpAddr, sync::Arc};

use axum::{
    Extension, Router,
    extract::State,
    http::{StatusCode, request::Parts},
    response::Response,
    routing::get,
};
use futures_util::{SinkExt, StreamExt, TryStreamExt};
use pagefork_hrana::{
    ConnectionOwner, ConnectionSlot, InputAccount, WebSocket, accept_handshake, open_web_socket,
};
use pagefork_postgres::PostgresService;
use pagefork_sqlite::{Limiter, SqliteEngine};
use pagefork_types::TenantId;
use tokio::{
    io::{AsyncWriteExt, DuplexStream},
    time::{self, Duration},
};
use tokio_tungstenite::tungstenite::Message;
use tokio_util::{io::ReaderStream, task::task_tracker::TaskTrackerToken};

use crate::postgres_http::PasswordHasher;

/// The path that `@neondatabase/serverless` uses.
pub(crate) const PATH: &str = "/v2";
const BUFFER_BYTES: usize = 16 * 1024;
/// Pings keep proxies from closing an idle socket, and reveal a lost client.
const PING_INTERVAL: Duration = Duration::from_secs(15);

/// An extension of each HTTP request that opens a PostgreSQL session.
#[derive(Clone)]
pub(crate) struct ClientConnection {
    pub ip: IpAddr,
    pub slot: Arc<ConnectionSlot>,
    /// Makes a stopping node wait for the session, also after an upgrade to a WebSocket.
    pub _work_token: TaskTrackerToken,
}

#[derive(Clone)]
pub(crate) struct PostgresRoutes {
    pub postgres: PostgresService,
    /// Runs the parsing of a tenant's requests within its share of the CPU.
    pub engine: SqliteEngine,
    pub password_hasher: Arc<PasswordHasher>,
    pub memory_limiter: Arc<Limiter>,
}

impl PostgresRoutes {
    /// Connects `run_client` to this node's PostgreSQL login.
    pub async fn run_session<F: Future>(
        &self,
        connection: &ClientConnection,
        handle_login: impl FnOnce(TenantId),
        run_client: impl FnOnce(DuplexStream) -> F,
    ) -> F::Output {
        let (client_stream, stream) = tokio::io::duplex(BUFFER_BYTES);
        let set_tenant = |tenant_id| {
            connection.slot.set_owner(ConnectionOwner::Tenant(tenant_id));
            handle_login(tenant_id);
        };
        // A node that requires TLS has accepted the HTTP request only with it.
        let session =
            self.postgres.serve_connection(Box::new(stream), connection.ip, true, set_tenant);
        tokio::join!(Box::pin(session), run_client(client_stream)).1
    }
}

pub(crate) fn create_router(routes: PostgresRoutes) -> Router {
    Router::new().route(PATH, get(accept_upgrade)).with_state(routes)
}

async fn accept_upgrade(
    State(routes): State<PostgresRoutes>,
    Extension(connection): Extension<ClientConnection>,
    mut parts: Parts,
) -> Result<Response, (StatusCode, String)> {
    let (response, upgrade) = accept_handshake(&mut parts, &[])
        .await
        .map_err(|error| (StatusCode::BAD_REQUEST, error.message))?;
    tokio::spawn(async move {
        let Ok(stream) = upgrade.await else { return };
        let account = Arc::<InputAccount>::default();
        let socket = open_web_socket(stream, account.clone()).await;
        let set_permit =
            |tenant_id| account.set_permit(routes.memory_limiter.create_empty_permit(tenant_id));
        let session =
            routes.run_session(&connection, set_permit, |stream| relay_messages(socket, stream));
        connection.slot.run_until_evicted(session).await;
    });
    Ok(response)
}

/// Returns when either side has closed.
async fn relay_messages(socket: WebSocket, stream: DuplexStream) -> io::Result<()> {
    let ((mut sink, mut source), (reader, mut writer)) = (socket.split(), tokio::io::split(stream));
    let relay_requests = async {
        while let Some(message) = source.try_next().await.map_err(io::Error::other)? {
            if let Message::Binary(bytes) = message {
                writer.write_all(&bytes).await?;
            }
        }
        Ok(())
    };
    let relay_responses = async {
        let mut chunks = ReaderStream::with_capacity(reader, BUFFER_BYTES);
        loop {
            let message = match time::timeout(PING_INTERVAL, chunks.next()).await {
                Ok(Some(chunk)) => Message::Binary(chunk?),
                Ok(None) => return sink.close().await.map_err(io::Error::other),
                Err(_) => Message::Ping(Default::default()),
            };
            sink.send(message).await.map_err(io::Error::other)?;
        }
    };
    tokio::select! {
        biased;
        result = relay_responses => result,
        result = relay_requests => result,
    }
}
