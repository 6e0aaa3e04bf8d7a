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
use tokio::io::{AsyncBufRead, AsyncRead, AsyncReadExt, AsyncWrite, BufReader, ReadBuf, Take};
use tokio_tungstenite::{
    WebSocketStream,
    tungstenite::{
        handshake::derive_accept_key,
        protocol::{
            Role, WebSocketConfig,
            frame::{FrameHeader, coding::OpCode},
        },
    },
};

use crate::limits::{MAX_REQUEST_BYTES, MAX_UNAUTHENTICATED_BYTES, Permit};

const BUFFER_BYTES: usize = 16 * 1024;
const HEADER_BUFFER_BYTES: usize = 4 * 1024;
/// The limit of RFC 6455.
const MAX_HEADER_BYTES: usize = 14;
const CHARGE_STEP_BYTES: usize = 64 * 1024;

pub type WebSocket = WebSocketStream<LimitedConnection>;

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

/// Until `account` has a permit, a frame that ends past [`MAX_UNAUTHENTICATED_BYTES`] fails with
/// [`io::ErrorKind::QuotaExceeded`]. Past the memory limit it fails with [`io::ErrorKind::OutOfMemory`].
pub async fn open_web_socket(connection: Upgraded, account: Arc<InputAccount>) -> WebSocket {
    let input = BufReader::with_capacity(HEADER_BUFFER_BYTES, TokioIo::new(connection)).take(0);
    let connection = LimitedConnection { input, header_bytes: Vec::new(), account };
    let config = WebSocketConfig::default()
        .read_buffer_size(BUFFER_BYTES)
        .write_buffer_size(BUFFER_BYTES)
        .max_frame_size(Some(MAX_REQUEST_BYTES))
        .max_message_size(Some(MAX_REQUEST_BYTES));
    WebSocketStream::from_raw_socket(connection, Role::Server, Some(config)).await
}

/// Counts the announced bytes of the message that is being received.
#[derive(Default)]
pub struct InputAccount(Mutex<InputState>);

#[derive(Default)]
struct InputState {
    message_bytes: usize,
    /// Since the last flush. They bound the pongs in the socket's write buffer.
    control_bytes: usize,
    /// `None` until the client has authenticated. It never shrinks, because the socket's read buffer
    /// may keep the size of the longest message.
    permit: Option<Permit>,
}

impl InputAccount {
    pub fn set_permit(&self, permit: Permit) {
        self.0.lock().permit = Some(permit);
    }
}

impl InputState {
    fn admit_frame(&mut self, header: &FrameHeader, frame_bytes: u64) -> io::Result<()> {
        let create_size_error = |message| io::Error::new(io::ErrorKind::QuotaExceeded, message);
        if frame_bytes > (MAX_HEADER_BYTES + MAX_REQUEST_BYTES) as u64 {
            return Err(create_size_error(format!("a frame exceeds {MAX_REQUEST_BYTES} bytes")));
        }
        let total_bytes = self.message_bytes + self.control_bytes + frame_bytes as usize;
        match header.opcode {
            OpCode::Control(_) => self.control_bytes += frame_bytes as usize,
            OpCode::Data(_) if header.is_final => self.message_bytes = 0,
            OpCode::Data(_) => self.message_bytes += frame_bytes as usize,
        }
        match &mut self.permit {
            _ if total_bytes <= MAX_UNAUTHENTICATED_BYTES => Ok(()),
            Some(permit) => (permit.grow_to(total_bytes.next_multiple_of(CHARGE_STEP_BYTES)))
                .map_err(|error| io::Error::new(io::ErrorKind::OutOfMemory, error.message)),
            None => Err(create_size_error(format!(
                "no hello message within {MAX_UNAUTHENTICATED_BYTES} bytes"
            ))),
        }
    }
}

/// Admits each frame before tungstenite sees the end of its header, from which that allocates the whole
/// frame. A read never passes the end of a frame, so a hello is handled before the next frame counts.
pub struct LimitedConnection {
    /// Its limit is the number of admitted bytes that are unread.
    input: Take<BufReader<TokioIo<Upgraded>>>,
    /// The start of an incomplete header.
    header_bytes: Vec<u8>,
    account: Arc<InputAccount>,
}

impl AsyncRead for LimitedConnection {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { input, header_bytes, account } = &mut *self;
        if input.limit() == 0 {
            let bytes = ready!(Pin::new(input.get_mut()).poll_fill_buf(context))?;
            let delivered_bytes = header_bytes.len() as u64;
            header_bytes.extend(bytes.iter().take(MAX_HEADER_BYTES));
            let mut cursor = io::Cursor::new(&*header_bytes);
            let admitted_bytes = match FrameHeader::parse(&mut cursor).map_err(io::Error::other)? {
                None => header_bytes.len() as u64,
                Some((header, payload_bytes)) => {
                    let frame_bytes = cursor.position().saturating_add(payload_bytes);
                    account.0.lock().admit_frame(&header, frame_bytes)?;
                    header_bytes.clear();
                    frame_bytes
                }
            };
            input.set_limit(admitted_bytes - delivered_bytes);
        }
        Pin::new(input).poll_read(context, buffer)
    }
}

impl AsyncWrite for LimitedConnection {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(self.input.get_mut()).poll_write(context, bytes)
    }

    /// tungstenite calls this only after it has emptied its write buffer.
    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.account.0.lock().control_bytes = 0;
        Pin::new(self.input.get_mut()).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(self.input.get_mut()).poll_shutdown(context)
    }
}
