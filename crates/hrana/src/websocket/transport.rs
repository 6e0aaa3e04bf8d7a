//! The HTTP upgrade, and a socket that bounds the memory of a partly received message.

use std::{
    io,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use axum::{
    body::Body,
    extract::{FromRequestParts, ws::WebSocketUpgrade},
    http::{StatusCode, header, request::Parts},
    response::Response,
};
use hyper::upgrade::{OnUpgrade, Upgraded};
use hyper_util::rt::TokioIo;
use pagefork_types::{Result, ensure, error};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, Join, ReadBuf, ReadHalf, WriteHalf};
use tokio_tungstenite::{
    WebSocketStream,
    tungstenite::{
        handshake::derive_accept_key,
        protocol::{Role, WebSocketConfig},
    },
};

use crate::limits::{MAX_REQUEST_BYTES, MAX_UNAUTHENTICATED_BYTES, Permit};

const BUFFER_BYTES: usize = 16 * 1024;
const CHARGE_STEP_BYTES: usize = 64 * 1024;

type Connection = TokioIo<Upgraded>;
pub type WebSocket = WebSocketStream<Join<LimitedReader, WriteHalf<Connection>>>;

/// Returns the response that accepts the handshake, and the connection that follows it.
pub async fn accept_handshake(
    parts: &mut Parts,
    subprotocols: &[&'static str],
) -> Result<(Response, OnUpgrade)> {
    // axum validates the handshake, but its socket has one message limit for its whole life.
    let upgrade = parts.extensions.get::<OnUpgrade>().cloned();
    let handshake = WebSocketUpgrade::from_request_parts(parts, &())
        .await
        .map_err(|cause| error!(InvalidArgument, "invalid WebSocket handshake: {cause}"))?
        .protocols(subprotocols.iter().copied());
    let subprotocol = handshake.selected_protocol();
    ensure!(
        subprotocol.is_some() || !parts.headers.contains_key(header::SEC_WEBSOCKET_PROTOCOL),
        InvalidArgument,
        "expected a subprotocol of {subprotocols:?}; the Protobuf encoding is not supported"
    );
    let (upgrade, key) = upgrade
        .zip(parts.headers.get(header::SEC_WEBSOCKET_KEY))
        .ok_or_else(|| error!(InvalidArgument, "a WebSocket handshake requires HTTP/1.1"))?;
    let mut response = Response::builder()
        .status(StatusCode::SWITCHING_PROTOCOLS)
        .header(header::CONNECTION, "upgrade")
        .header(header::UPGRADE, "websocket")
        .header(header::SEC_WEBSOCKET_ACCEPT, derive_accept_key(key.as_bytes()));
    if let Some(subprotocol) = subprotocol {
        response = response.header(header::SEC_WEBSOCKET_PROTOCOL, subprotocol);
    }
    Ok((response.body(Body::empty()).expect("the headers are valid"), upgrade))
}

/// Until `account` has a permit, reading past [`MAX_UNAUTHENTICATED_BYTES`] fails with
/// [`io::ErrorKind::QuotaExceeded`]. Past the memory limit it fails with [`io::ErrorKind::OutOfMemory`].
pub async fn open_web_socket(connection: Upgraded, account: Arc<InputAccount>) -> WebSocket {
    let (reader, writer) = tokio::io::split(TokioIo::new(connection));
    let reader = LimitedReader { reader, account };
    let config = WebSocketConfig::default()
        .read_buffer_size(BUFFER_BYTES)
        .write_buffer_size(BUFFER_BYTES)
        .max_frame_size(Some(MAX_REQUEST_BYTES))
        .max_message_size(Some(MAX_REQUEST_BYTES));
    WebSocketStream::from_raw_socket(tokio::io::join(reader, writer), Role::Server, Some(config))
        .await
}

/// Counts the bytes of the message that is being received.
#[derive(Default)]
pub struct InputAccount(Mutex<InputState>);

#[derive(Default)]
struct InputState {
    message_bytes: usize,
    /// `None` until the client has authenticated. It never shrinks, because the socket's read buffer
    /// may keep the size of the longest message.
    permit: Option<Permit>,
}

impl InputAccount {
    pub fn set_permit(&self, permit: Permit) {
        self.0.lock().permit = Some(permit);
    }

    pub fn finish_message(&self) {
        self.0.lock().message_bytes = 0;
    }
}

impl InputState {
    fn admit_read(&mut self) -> io::Result<()> {
        match &mut self.permit {
            _ if self.message_bytes < MAX_UNAUTHENTICATED_BYTES => Ok(()),
            Some(permit) => (permit
                .grow_to(self.message_bytes.next_multiple_of(CHARGE_STEP_BYTES)))
            .map_err(|error| io::Error::new(io::ErrorKind::OutOfMemory, error.message)),
            None => {
                let message = format!("no hello message within {MAX_UNAUTHENTICATED_BYTES} bytes");
                Err(io::Error::new(io::ErrorKind::QuotaExceeded, message))
            }
        }
    }
}

pub struct LimitedReader {
    reader: ReadHalf<Connection>,
    account: Arc<InputAccount>,
}

impl AsyncRead for LimitedReader {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { reader, account } = &mut *self;
        let mut state = account.0.lock();
        // Checked before the read, so that requests that arrive together with a hello do not count.
        state.admit_read()?;
        let filled_bytes = buffer.filled().len();
        ready!(Pin::new(reader).poll_read(context, buffer))?;
        state.message_bytes += buffer.filled().len() - filled_bytes;
        Poll::Ready(Ok(()))
    }
}
