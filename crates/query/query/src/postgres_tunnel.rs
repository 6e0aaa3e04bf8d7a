//! PostgreSQL's wire protocol in the binary messages of a WebSocket, for clients that cannot open a TCP connection.
//!
//! The handshake needs no token, because the login follows in the tunnel.

use std::{io, net::IpAddr, sync::Arc};

use axum::{
    Extension, Router,
    extract::ws::{Message, WebSocket, WebSocketUpgrade},
    routing::get,
};
use futures_util::{SinkExt, StreamExt, TryStreamExt};
use pagefork_hrana::{ConnectionOwner, ConnectionSlot};
use pagefork_postgres::PostgresService;
use tokio::{
    io::{AsyncWriteExt, DuplexStream},
    time::{self, Duration},
};
use tokio_util::io::ReaderStream;

/// The path that `@neondatabase/serverless` uses.
const PATH: &str = "/v2";
const BUFFER_BYTES: usize = 16 * 1024;
/// A longer PostgreSQL message must be split.
const MAX_MESSAGE_BYTES: usize = 64 * 1024;
/// Pings keep proxies from closing an idle socket, and reveal a lost client.
const PING_INTERVAL: Duration = Duration::from_secs(15);

/// An extension of each upgrade request.
#[derive(Clone, Copy)]
pub(crate) struct ClientIp(pub IpAddr);

pub(crate) fn create_router(postgres: PostgresService) -> Router {
    let accept_upgrade = async move |Extension(ClientIp(client_ip)),
                                     Extension(slot): Extension<Arc<ConnectionSlot>>,
                                     upgrade: WebSocketUpgrade| {
        let serve_socket = async move |socket| {
            let (client_stream, stream) = tokio::io::duplex(BUFFER_BYTES);
            let set_tenant = |tenant_id| slot.set_owner(ConnectionOwner::Tenant(tenant_id));
            // A node that requires TLS has accepted the handshake only with it.
            let session = postgres.serve_connection(Box::new(stream), client_ip, true, set_tenant);
            let relay = relay_messages(socket, client_stream);
            slot.run_until_evicted(async { tokio::join!(session, relay) }).await;
        };
        (upgrade.read_buffer_size(BUFFER_BYTES).write_buffer_size(0))
            .max_write_buffer_size(MAX_MESSAGE_BYTES)
            .max_frame_size(MAX_MESSAGE_BYTES)
            .max_message_size(MAX_MESSAGE_BYTES)
            .on_upgrade(serve_socket)
    };
    Router::new().route(PATH, get(accept_upgrade))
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
