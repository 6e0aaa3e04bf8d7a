//! Hrana over WebSocket: the handshake, authentication, and the lifetime of a socket.
//!
//! Invariant: every stream of a socket is dropped, and its query stopped, when the socket closes or
//! its token expires or is retired.

mod dispatcher;
mod responder;
mod tasks;
mod transport;

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use axum::{http::request::Parts, response::Response};
use bytes::Bytes;
use futures_util::{
    FutureExt, SinkExt, StreamExt,
    stream::{SplitSink, SplitStream},
};
use pagefork_auth::Access;
use pagefork_client::BranchAddress;
use pagefork_protocol::tenant::Position;
use pagefork_sqlite::SqlResult;
use pagefork_types::{Result, ensure};
use serde::Deserialize;
use serde_json::value::RawValue;
use tokio::{
    sync::{Semaphore, mpsc},
    time::{self, Duration, Instant},
};
use tokio_tungstenite::tungstenite::{
    Error as SocketError, Message,
    protocol::{CloseFrame, frame::coding::CloseCode},
};

use self::{
    dispatcher::Dispatcher,
    responder::{OutgoingMessage, Responder},
    transport::{WebSocket, accept_handshake, open_web_socket},
};
use crate::{
    Service, Target,
    limits::MAX_REQUESTS_PER_SOCKET,
    path::parse_database_path,
    request::{Text, parse_json},
};

const HELLO_TIMEOUT: Duration = Duration::from_secs(10);
/// Pings keep proxies from closing an idle socket, and reveal a lost client while it is not read.
const PING_INTERVAL: Duration = Duration::from_secs(15);
/// The time for the last messages to leave, and then for the client to read them.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);
/// The limit of RFC 6455.
const MAX_CLOSE_REASON_BYTES: usize = 123;

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum MessageType {
    Hello,
    Request,
}

#[derive(Deserialize)]
#[serde(bound(deserialize = "'de: 'a"))]
struct ClientMessage<'a> {
    r#type: MessageType,
    jwt: Option<Text<'a>>,
    request_id: Option<i32>,
    request: Option<&'a RawValue>,
}

struct Socket {
    service: Arc<Service>,
    tenant_name: String,
    branch_name: String,
    position: Position,
    is_authenticated: Arc<AtomicBool>,
}

pub async fn accept_upgrade(service: Arc<Service>, parts: &mut Parts) -> SqlResult<Response> {
    let path = parse_database_path(parts.uri.path())?;
    let socket = Socket {
        service,
        tenant_name: path.tenant_name.into_owned(),
        branch_name: path.branch_name,
        position: path.position,
        is_authenticated: Arc::default(),
    };
    let (response, upgrade) = accept_handshake(parts).await?;
    tokio::spawn(async move {
        if let Ok(connection) = upgrade.await {
            let web_socket = open_web_socket(connection, socket.is_authenticated.clone()).await;
            socket.serve_socket(web_socket).await;
        }
    });
    Ok(response)
}

fn create_close_frame(code: CloseCode, reason: &str) -> CloseFrame {
    CloseFrame { code, reason: reason[..reason.floor_char_boundary(MAX_CLOSE_REASON_BYTES)].into() }
}

impl Socket {
    async fn serve_socket(self, web_socket: WebSocket) {
        let (mut sink, mut source) = web_socket.split();
        // Bounded by the request permits that its messages hold.
        let (sender, mut receiver) = mpsc::unbounded_channel();
        let writer = write_messages(&mut sink, &mut receiver);
        let close_frame = {
            tokio::pin!(writer);
            let close_frame = tokio::select! {
                close_frame = self.read_messages(&mut source, sender) => close_frame,
                _ = &mut writer => return,
            };
            let _ = time::timeout(CLOSE_TIMEOUT, writer).await;
            close_frame
        };
        let close_socket = async {
            let Some(close_frame) = close_frame else { return sink.close().await };
            sink.send(Message::Close(Some(close_frame))).await?;
            while let Some(Ok(message)) = source.next().await {
                if matches!(message, Message::Close(_)) {
                    return Ok(());
                }
            }
            // Closing a socket that has unread input resets it, which can discard the close frame.
            std::future::pending().await
        };
        let _ = time::timeout(CLOSE_TIMEOUT, close_socket).await;
    }

    /// Returns the reason to close the socket, or `None` if the client closed it.
    async fn read_messages(
        &self,
        source: &mut SplitStream<WebSocket>,
        sender: mpsc::UnboundedSender<OutgoingMessage>,
    ) -> Option<CloseFrame> {
        let request_permits = Arc::new(Semaphore::new(MAX_REQUESTS_PER_SOCKET));
        let mut dispatcher: Option<Dispatcher> = None;
        let mut expiry = time::sleep(HELLO_TIMEOUT)
            .map(|()| format!("no hello message arrived within {HELLO_TIMEOUT:?}"))
            .boxed();
        loop {
            let read_message = async {
                let permit = request_permits.clone().acquire_owned().await;
                (permit.expect("the semaphore is never closed"), source.next().await)
            };
            let (permit, message) = tokio::select! {
                biased;
                reason = &mut expiry => return Some(create_close_frame(CloseCode::Policy, &reason)),
                result = read_message => result,
            };
            let bytes = match message? {
                Ok(Message::Text(text)) => Bytes::from(text),
                Ok(Message::Ping(_) | Message::Pong(_) | Message::Frame(_)) => continue,
                Ok(Message::Close(_)) => return None,
                Ok(Message::Binary(_)) => {
                    let reason = "expected a text frame; the Protobuf encoding is not supported";
                    return Some(create_close_frame(CloseCode::Unsupported, reason));
                }
                Err(cause) => {
                    let code = match &cause {
                        SocketError::Capacity(_) => CloseCode::Size,
                        SocketError::Io(error) if error.kind() == io::ErrorKind::QuotaExceeded => {
                            CloseCode::Size
                        }
                        SocketError::Utf8(_) => CloseCode::Invalid,
                        _ => CloseCode::Protocol,
                    };
                    return Some(create_close_frame(code, &cause.to_string()));
                }
            };
            let responder = Responder::new(sender.clone(), permit);
            match (parse_json(&bytes), &mut dispatcher) {
                (Err(error), _) => {
                    return Some(create_close_frame(CloseCode::Invalid, &error.message));
                }
                (Ok(ClientMessage { r#type: MessageType::Hello, jwt, .. }), _) => {
                    let token = jwt.as_ref().map(|Text(token)| token.as_ref());
                    let result = self.authenticate_client(token, &mut dispatcher).await;
                    responder.send_hello_result(result.as_ref().err());
                    match result {
                        Ok(()) => {
                            let token = token.unwrap_or_default().to_owned();
                            let authenticator = &self.service.authenticator;
                            expiry = async move {
                                authenticator.wait_until_invalid(&token).await.message
                            }
                            .boxed();
                        }
                        Err(error) => {
                            return Some(create_close_frame(CloseCode::Policy, &error.message));
                        }
                    }
                }
                (
                    Ok(ClientMessage {
                        request_id: Some(request_id), request: Some(request), ..
                    }),
                    Some(dispatcher),
                ) => {
                    let request = bytes.slice_ref(request.get().as_bytes());
                    dispatcher.dispatch_request(request, responder.with_request_id(request_id));
                }
                _ => {
                    let reason =
                        "a request must follow a hello, and have `request_id` and `request`";
                    return Some(create_close_frame(CloseCode::Protocol, reason));
                }
            }
        }
    }

    async fn authenticate_client(
        &self,
        token: Option<&str>,
        dispatcher: &mut Option<Dispatcher>,
    ) -> Result<()> {
        let Access { tenant_id, principal, .. } =
            self.service.authenticator.authenticate(token, &self.tenant_name).await?;
        let branch = BranchAddress { tenant_id, principal, name: self.branch_name.clone() };
        let target = Arc::new(Target { branch, position: self.position });
        match dispatcher {
            None => *dispatcher = Some(Dispatcher::new(self.service.clone(), target)?),
            Some(dispatcher) => {
                ensure!(
                    dispatcher.target.branch.tenant_id == tenant_id,
                    TenantNotFound,
                    "the tenant of this WebSocket was deleted"
                );
                dispatcher.target = target;
            }
        }
        self.is_authenticated.store(true, Ordering::Relaxed);
        Ok(())
    }
}

/// Returns when every sender is dropped, or the socket fails.
async fn write_messages(
    sink: &mut SplitSink<WebSocket, Message>,
    receiver: &mut mpsc::UnboundedReceiver<OutgoingMessage>,
) -> Result<(), SocketError> {
    let mut pings = time::interval_at(Instant::now() + PING_INTERVAL, PING_INTERVAL);
    loop {
        tokio::select! {
            message = receiver.recv() => {
                let Some(message) = message else { return Ok(()) };
                sink.feed(Message::Text(message.text.clone())).await?;
                if receiver.is_empty() {
                    sink.flush().await?;
                }
            }
            _ = pings.tick() => sink.send(Message::Ping(Bytes::new())).await?,
        }
    }
}
