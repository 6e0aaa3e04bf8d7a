//! Relays a session between its client and its backend, and keeps a deposed owner from answering.
//!
//! Invariant: no response leaves before the catalog has confirmed this node's ownership at a time
//! - after the last request arrived. This does not depend on clocks, and the confirmation runs while
//!   the statement does;
//! - at most [`OWNERSHIP_LEASE`] before that, with `--postgres-read-lease`. A takeover and a reset
//!   wait for [`LEASE_EXPIRY_DELAY`].
//!
//! The response to `BEGIN` is exempt, because it says nothing about the data.

use std::{
    convert::Infallible,
    pin::pin,
    time::{Duration, Instant},
};

use pagefork_platform::Stream;
use pagefork_types::{Error, Result};
use pagefork_volume::Volume;
use parking_lot::Mutex;
use tokio::{
    io::{self, AsyncRead, AsyncReadExt, AsyncWrite},
    net::UnixStream,
    sync::Notify,
};

use crate::wire::{ResponseScanner, send_bytes};

const OWNERSHIP_LEASE: Duration = Duration::from_millis(100);
/// Allows for clocks whose rates differ by a factor of two.
pub const LEASE_EXPIRY_DELAY: Duration = OWNERSHIP_LEASE.saturating_mul(2);
const MIN_BUFFER_BYTES: usize = 2048;
const MAX_BUFFER_BYTES: usize = 128 * 1024;

struct Relay<'a> {
    volume: &'a Volume,
    has_read_lease: bool,
    state: Mutex<RelayState>,
    new_request: Notify,
}

#[derive(Default)]
struct RelayState {
    /// The ownership must be confirmed after this time before the next response.
    required_time: Option<Instant>,
    responses: ResponseScanner,
    is_sending_response: bool,
}

/// Returns whether the client can still be sent a message. An error is returned only if it can.
pub async fn relay_session(
    client: &mut Box<dyn Stream>,
    backend: &mut UnixStream,
    volume: &Volume,
    has_read_lease: bool,
    termination: impl Future<Output = Error>,
) -> Result<bool> {
    let relay =
        Relay { volume, has_read_lease, state: Mutex::default(), new_request: Notify::new() };
    let (client_reader, client_writer) = io::split(client);
    let (backend_reader, backend_writer) = backend.split();
    let result = tokio::select! {
        biased;
        error = pin!(termination) => Err(error),
        () = relay.relay_requests(client_reader, backend_writer) => return Ok(false),
        Err(error) = relay.confirm_requests() => Err(error),
        result = relay.relay_responses(backend_reader, client_writer) => result,
    };
    let state = relay.state.into_inner();
    if state.is_sending_response || !state.responses.is_between_messages() {
        return Ok(false);
    }
    result.map(|()| true)
}

impl Relay<'_> {
    /// Returns when the client has closed its connection.
    async fn relay_requests(
        &self,
        mut client: impl AsyncRead + Unpin,
        mut backend: impl AsyncWrite + Unpin,
    ) {
        let mut buffer = RelayBuffer::default();
        while let Some(bytes) = buffer.read_bytes(&mut client).await {
            {
                let (state, now) = (&mut *self.state.lock(), Instant::now());
                let time = if self.has_read_lease { now - OWNERSHIP_LEASE } else { now };
                state.required_time = state.required_time.max(Some(time));
            }
            self.new_request.notify_one();
            // A backend that has exited may have left an error for the client.
            let _ = send_bytes(&mut backend, bytes).await;
        }
    }

    /// Returns when the backend has closed its connection.
    async fn relay_responses(
        &self,
        mut backend: impl AsyncRead + Unpin,
        mut client: impl AsyncWrite + Unpin,
    ) -> Result<()> {
        let mut buffer = RelayBuffer::default();
        while let Some(bytes) = buffer.read_bytes(&mut backend).await {
            if !self.state.lock().responses.is_begin_response(bytes) {
                self.confirm_ownership().await?;
            }
            {
                let state = &mut *self.state.lock();
                state.responses.scan_bytes(bytes);
                state.is_sending_response = true;
            }
            send_bytes(&mut client, bytes).await?;
            self.state.lock().is_sending_response = false;
        }
        Ok(())
    }

    /// Starts each confirmation before the response that needs it.
    async fn confirm_requests(&self) -> Result<Infallible> {
        loop {
            self.new_request.notified().await;
            self.confirm_ownership().await?;
        }
    }

    async fn confirm_ownership(&self) -> Result<()> {
        let Some(time) = self.state.lock().required_time else { return Ok(()) };
        self.volume.confirm_ownership(time).await
    }
}

/// Grows only for a session that transfers in bulk.
#[derive(Default)]
pub struct RelayBuffer(Vec<u8>);

impl RelayBuffer {
    /// Returns `None` at the end of the stream or after an error. It is cancel-safe.
    pub async fn read_bytes(&mut self, stream: &mut (impl AsyncRead + Unpin)) -> Option<&[u8]> {
        let capacity = self.0.capacity();
        if self.0.len() == capacity && capacity < MAX_BUFFER_BYTES {
            self.0 = Vec::with_capacity((capacity * 4).max(MIN_BUFFER_BYTES));
        }
        self.0.clear();
        matches!(stream.read_buf(&mut self.0).await, Ok(1..)).then_some(&self.0)
    }
}
