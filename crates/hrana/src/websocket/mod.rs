//! Hrana over WebSocket: the handshake, authentication, and the lifetime of a socket.
//!
//! Invariant: every stream of a socket is dropped, and its query stopped, when the socket closes or
//! its token expires.

mod dispatcher;
mod responder;
mod tasks;

use std::{sync::Arc, time::SystemTime};

use axum::{
    extract::{
        FromRequestParts,
        ws::{CloseFrame, Message, WebSocket, WebSocketUpgrade, close_code},
    },
    http::{header, request::Parts},
    response::Response,
};
use bytes::Bytes;
use futures_util::{
    SinkExt, StreamExt,
    stream::{SplitSink, SplitStream},
};
use pagefork_auth::Access;
use pagefork_client::BranchAddress;
use pagefork_protocol::tenant::Position;
use pagefork_sqlite::SqlResult;
use pagefork_types::{Result, ensure, error};
use serde::Deserialize;
use serde_json::value::RawValue;
use tokio::{
    sync::{Semaphore, mpsc},
    time::{self, Duration, Instant},
};

use self::{
    dispatcher::Dispatcher,
    responder::{OutgoingMessage, Responder},
};
use crate::{
    Service, Target,
    limits::{MAX_REQUEST_BYTES, MAX_REQUESTS_PER_SOCKET},
    path::parse_database_path,
    request::{Text, parse_json},
};

/// In order of preference. Each version is a subset of the next, so all are served alike.
const SUBPROTOCOLS: [&str; 3] = ["hrana3", "hrana2", "hrana1"];
const READ_BUFFER_BYTES: usize = 16 * 1024;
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
}

pub async fn accept_upgrade(service: Arc<Service>, parts: &mut Parts) -> SqlResult<Response> {
    let path = parse_database_path(parts.uri.path())?;
    let socket = Socket {
        service,
        tenant_name: path.tenant_name.into_owned(),
        branch_name: path.branch_name,
        position: path.position,
    };
    let upgrade = WebSocketUpgrade::from_request_parts(parts, &())
        .await
        .map_err(|cause| error!(InvalidArgument, "invalid WebSocket handshake: {cause}"))?
        .protocols(SUBPROTOCOLS)
        .read_buffer_size(READ_BUFFER_BYTES)
        .max_frame_size(MAX_REQUEST_BYTES)
        .max_message_size(MAX_REQUEST_BYTES);
    if upgrade.selected_protocol().is_none()
        && parts.headers.contains_key(header::SEC_WEBSOCKET_PROTOCOL)
    {
        let message = "the Protobuf encoding is not supported";
        let error =
            error!(InvalidArgument, "expected a subprotocol of {SUBPROTOCOLS:?}; {message}");
        return Err(error.into());
    }
    Ok(upgrade.on_upgrade(|web_socket| socket.serve_socket(web_socket)))
}

fn create_close_frame(code: u16, reason: &str) -> CloseFrame {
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
        let mut expiry = Box::pin(time::sleep(HELLO_TIMEOUT));
        loop {
            let read_message = async {
                let permit = request_permits.clone().acquire_owned().await;
                (permit.expect("the semaphore is never closed"), source.next().await)
            };
            let (permit, message) = tokio::select! {
                biased;
                () = &mut expiry => {
                    let reason = match dispatcher {
                        None => format!("no hello message arrived within {HELLO_TIMEOUT:?}"),
                        Some(_) => "the token has expired".into(),
                    };
                    return Some(create_close_frame(close_code::POLICY, &reason));
                }
                result = read_message => result,
            };
            let bytes = match message? {
                Ok(Message::Text(text)) => Bytes::from(text),
                Ok(Message::Ping(_) | Message::Pong(_)) => continue,
                Ok(Message::Close(_)) => return None,
                Ok(Message::Binary(_)) => {
                    let reason = "expected a text frame; the Protobuf encoding is not supported";
                    return Some(create_close_frame(close_code::UNSUPPORTED, reason));
                }
                Err(cause) => {
                    let reason = cause.to_string();
                    let code = match cause.into_inner().downcast_ref() {
                        Some(tungstenite::Error::Capacity(_)) => close_code::SIZE,
                        Some(tungstenite::Error::Utf8(_)) => close_code::INVALID,
                        _ => close_code::PROTOCOL,
                    };
                    return Some(create_close_frame(code, &reason));
                }
            };
            let responder = Responder::new(sender.clone(), permit);
            match (parse_json(&bytes), &mut dispatcher) {
                (Err(error), _) => {
                    return Some(create_close_frame(close_code::INVALID, &error.message));
                }
                (Ok(ClientMessage { r#type: MessageType::Hello, jwt, .. }), _) => {
                    let token = jwt.as_ref().map(|Text(token)| token.as_ref());
                    let result = self.authenticate_client(token, &mut dispatcher).await;
                    responder.send_hello_result(result.as_ref().err());
                    match result {
                        Ok(lifetime) => expiry.set(time::sleep(lifetime)),
                        Err(error) => {
                            return Some(create_close_frame(close_code::POLICY, &error.message));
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
                    return Some(create_close_frame(close_code::PROTOCOL, reason));
                }
            }
        }
    }

    /// Returns the time until the token expires.
    async fn authenticate_client(
        &self,
        token: Option<&str>,
        dispatcher: &mut Option<Dispatcher>,
    ) -> Result<Duration> {
        let Access { tenant_id, principal, expires_at } =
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
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Ok(expires_at
            .map_or(Duration::MAX, |time| Duration::from_micros(time.0).saturating_sub(now)))
    }
}

/// Returns when every sender is dropped, or the socket fails.
async fn write_messages(
    sink: &mut SplitSink<WebSocket, Message>,
    receiver: &mut mpsc::UnboundedReceiver<OutgoingMessage>,
) -> Result<(), axum::Error> {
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
