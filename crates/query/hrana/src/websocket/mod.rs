//! Hrana over WebSocket: the handshake, authentication, and the lifetime of a socket.
//!
//! Invariant: every stream of a socket is dropped, and its query stopped, when the socket closes or
//! its token expires, is retired or is revoked. A `hello` passes open transactions to its token, while
//! earlier requests and cursors end with their own.

mod dispatcher;
mod file;
mod message;
mod responder;
mod round_trip;
mod tasks;
pub mod transport;

use std::{io, sync::Arc};

use axum::{
    http::{header::SEC_WEBSOCKET_PROTOCOL, request::Parts},
    response::Response,
};
use bytes::Bytes;
use futures_util::{
    FutureExt, Sink, SinkExt, StreamExt,
    stream::{SplitSink, SplitStream},
};
use pagefork_auth::Access;
use pagefork_protocol::tenant::Position;
use pagefork_sqlite::SqlResult;
use pagefork_store_client::BranchAddress;
use pagefork_types::{RequestScope, Result, ensure};
use tokio::{
    sync::{Semaphore, mpsc},
    time::{self, Duration, Instant},
};
use tokio_tungstenite::tungstenite::{
    Error as SocketError, Message,
    protocol::{
        CloseFrame,
        frame::{
            Frame,
            coding::{CloseCode, Data, OpCode},
        },
    },
};

use self::{
    dispatcher::Dispatcher,
    message::{ClientMessage, parse_message},
    responder::{OutgoingMessage, Responder},
    round_trip::RoundTrips,
    transport::{InputAccount, WebSocket, accept_handshake, open_web_socket},
};
use crate::{
    ConnectionOwner, ConnectionSlot, Service, Target, client_kind::ClientKind,
    limits::MAX_REQUESTS_PER_SOCKET, path::parse_database_path,
};

/// In order of preference. Each version is a subset of the next, so all are served alike.
const SUBPROTOCOLS: [&str; 3] = ["hrana3", "hrana2", "hrana1"];
const HELLO_TIMEOUT: Duration = Duration::from_secs(10);
/// Pings keep proxies from closing an idle socket, and reveal a lost client while it is not read.
const PING_INTERVAL: Duration = Duration::from_secs(15);
/// The time for the last messages to leave, and then for the client to read them.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);
/// A longer message is parsed within its tenant's share of the CPU.
const MAX_UNSCHEDULED_BYTES: usize = 2048;
/// The socket's write buffer keeps the size of the longest frame.
const MAX_FRAME_BYTES: usize = 32 * 1024;
/// The limit of RFC 6455.
const MAX_CLOSE_REASON_BYTES: usize = 123;

struct Socket {
    service: Arc<Service>,
    tenant_name: String,
    branch_name: String,
    position: Position,
    slot: Arc<ConnectionSlot>,
    input_account: Arc<InputAccount>,
    round_trips: Arc<RoundTrips>,
    client_kind: ClientKind,
}

pub async fn accept_upgrade(service: Arc<Service>, parts: &mut Parts) -> SqlResult<Response> {
    if file::is_file_upgrade(parts) {
        return file::accept_file_upgrade(service, parts).await;
    }
    let uri = parts.uri.clone();
    let path = parse_database_path(uri.path())?;
    let (response, upgrade) = accept_handshake(parts, &SUBPROTOCOLS).await?;
    let subprotocol = response.headers().get(SEC_WEBSOCKET_PROTOCOL);
    let socket = Socket {
        service,
        tenant_name: path.tenant_name.into_owned(),
        branch_name: path.branch_name,
        position: path.position,
        slot: parts.extensions.remove().expect("the server adds the slot to an upgrade request"),
        input_account: Arc::default(),
        round_trips: Arc::default(),
        client_kind: ClientKind::from_subprotocol(subprotocol),
    };
    tokio::spawn(RequestScope::new(async move {
        if let Ok(connection) = upgrade.await {
            let web_socket = open_web_socket(connection, socket.input_account.clone()).await;
            socket.slot.run_until_evicted(socket.serve_socket(web_socket)).await;
        }
    }));
    Ok(response)
}

fn create_close_frame(code: CloseCode, reason: &str) -> CloseFrame {
    CloseFrame { code, reason: reason[..reason.floor_char_boundary(MAX_CLOSE_REASON_BYTES)].into() }
}

impl Socket {
    async fn serve_socket(&self, web_socket: WebSocket) {
        let (mut sink, mut source) = web_socket.split();
        // Bounded by the request permits that its messages hold.
        let (sender, mut receiver) = mpsc::unbounded_channel();
        let writer = write_messages(&mut sink, &mut receiver, &self.round_trips);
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
                Ok(Message::Pong(payload)) => {
                    self.round_trips.record_pong(&payload);
                    continue;
                }
                Ok(Message::Ping(_) | Message::Frame(_)) => continue,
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
                        SocketError::Io(error) if error.kind() == io::ErrorKind::OutOfMemory => {
                            CloseCode::Again
                        }
                        SocketError::Utf8(_) => CloseCode::Invalid,
                        _ => CloseCode::Protocol,
                    };
                    return Some(create_close_frame(code, &cause.to_string()));
                }
            };
            let responder = Responder::new(sender.clone(), permit);
            match (self.parse_message(bytes, dispatcher.as_ref()).await, &mut dispatcher) {
                (Err(error), _) => {
                    return Some(create_close_frame(CloseCode::Invalid, &error.message));
                }
                (Ok(ClientMessage::Hello { token }), _) => {
                    let result = self.authenticate_client(token.as_deref(), &mut dispatcher).await;
                    responder.send_hello_result(result.as_ref().err());
                    match result {
                        Ok(target) => {
                            expiry = async move {
                                target.context.token.renew_until_invalid().await.message
                            }
                            .boxed();
                        }
                        Err(error) => {
                            return Some(create_close_frame(CloseCode::Policy, &error.message));
                        }
                    }
                }
                (Ok(ClientMessage::Request { request_id, json, route }), Some(dispatcher)) => {
                    dispatcher.dispatch_request(json, route, responder.with_request_id(request_id));
                    if let Some(error) = &dispatcher.store_refusal {
                        return Some(create_close_frame(CloseCode::Again, &error.message));
                    }
                }
                _ => {
                    let reason =
                        "a request must follow a hello, and have `request_id` and `request`";
                    return Some(create_close_frame(CloseCode::Protocol, reason));
                }
            }
        }
    }

    async fn parse_message(
        &self,
        bytes: Bytes,
        dispatcher: Option<&Dispatcher>,
    ) -> Result<ClientMessage> {
        let Some(Dispatcher { target, .. }) =
            dispatcher.filter(|_| bytes.len() > MAX_UNSCHEDULED_BYTES)
        else {
            return parse_message(&bytes);
        };
        let task = async move { parse_message(&bytes) };
        self.service.engine.run_task(target.branch.tenant_id, &target.context.quota, task).await
    }

    async fn authenticate_client(
        &self,
        token: Option<&str>,
        dispatcher: &mut Option<Dispatcher>,
    ) -> Result<Arc<Target>> {
        let Access { tenant_id, principal, .. } =
            self.service.authenticator.authenticate(token, &self.tenant_name).await?;
        let branch = BranchAddress { tenant_id, principal, name: self.branch_name.clone() };
        let target = self.service.create_target(branch, self.position, token.unwrap_or_default());
        match dispatcher {
            None => {
                self.slot.set_owner(ConnectionOwner::Tenant(tenant_id));
                let (service, round_trips) = (self.service.clone(), self.round_trips.clone());
                *dispatcher = Some(
                    Dispatcher::new(service, target.clone(), round_trips, self.client_kind).await?,
                );
                self.input_account
                    .set_permit(self.service.memory_limiter.create_empty_permit(tenant_id));
            }
            Some(dispatcher) => {
                ensure!(
                    dispatcher.target.branch.tenant_id == tenant_id,
                    TenantNotFound,
                    "the tenant of this WebSocket was deleted"
                );
                dispatcher.replace_target(target.clone());
            }
        }
        Ok(target)
    }
}

/// Splits the message, because the socket's write buffer keeps the size of the longest frame.
async fn feed_message(
    sink: &mut (impl Sink<Message, Error = SocketError> + Unpin),
    mut kind: Data,
    mut bytes: Bytes,
) -> Result<(), SocketError> {
    while !bytes.is_empty() {
        let payload = bytes.split_to(bytes.len().min(MAX_FRAME_BYTES));
        sink.feed(Message::Frame(Frame::message(payload, OpCode::Data(kind), bytes.is_empty())))
            .await?;
        kind = Data::Continue;
    }
    Ok(())
}

/// Returns when every sender is dropped, or the socket fails.
async fn write_messages(
    sink: &mut SplitSink<WebSocket, Message>,
    receiver: &mut mpsc::UnboundedReceiver<OutgoingMessage>,
    round_trips: &RoundTrips,
) -> Result<(), SocketError> {
    let mut ping_requests = round_trips.ping_number.subscribe();
    let mut pings = time::interval_at(Instant::now() + PING_INTERVAL, PING_INTERVAL);
    loop {
        tokio::select! {
            message = receiver.recv() => {
                let Some(message) = message else { return Ok(()) };
                feed_message(sink, Data::Text, message.text.clone()).await?;
                if receiver.is_empty() {
                    sink.flush().await?;
                }
            }
            _ = ping_requests.changed() => {
                sink.send(Message::Ping(round_trips.create_ping_payload())).await?;
            }
            // A client may answer only the last of several pings.
            _ = pings.tick() => sink.send(Message::Ping(round_trips.create_ping_payload())).await?,
        }
    }
}
