//! Relays a session between its client and its backend, and keeps a deposed owner from answering.
//!
//! Invariant: no response leaves before the catalog has confirmed this node's ownership at a time after
//! the last request arrived. This does not depend on clocks, and the confirmation runs while the
//! statement does. [`ConfirmationPolicy`] exempts the responses that say nothing about the data.
//!
//! A pinned branch has no other owner to be stale against. Its confirmations only bound how long it outlives
//! its deletion, so one suffices for [`MAX_VALIDATION_AGE`].

use std::{
    convert::Infallible,
    sync::atomic::Ordering::Relaxed,
    time::{Duration, Instant},
};

use pagefork_platform::Stream;
use pagefork_protocol::pinned_branches::{MAX_VALIDATION_AGE, REVALIDATION_AGE};
use pagefork_rpc::absorb_self_wakes;
use pagefork_scheduler::{RequestKind, Stage, StageTimes, record_request};
use pagefork_types::Result;
use parking_lot::Mutex;
use tokio::{
    io::{self, AsyncRead, AsyncReadExt, AsyncWrite},
    sync::{Notify, watch},
    time,
};

use crate::{
    confirmation_policy::ConfirmationPolicy,
    protocol_state::ProtocolState,
    registry::InstanceLease,
    session_request::SessionRequest,
    token_lease::TokenLease,
    wire::{encode_message, send_bytes},
};

/// While a request cannot be passed on, the end of the client's connection is queued behind its unread
/// bytes, and only a write to it fails. So the client is sent a message without effect at this interval.
pub const PROBE_INTERVAL: Duration = Duration::from_millis(200);
/// During `COPY FROM STDIN` that message is a notice, which users see. The probes of thousands of queued clients
/// would delay the forwarded clients that hold the pool's backends.
const SLOW_PROBE_INTERVAL: Duration = Duration::from_secs(2);
const MIN_BUFFER_BYTES: usize = 2048;
pub const MAX_BUFFER_BYTES: usize = 128 * 1024;
/// A branch can have thousands of pooled clients, and a buffer never shrinks.
pub const MAX_POOLED_BUFFER_BYTES: usize = 4096;

pub fn get_max_buffer_bytes(request: &SessionRequest) -> usize {
    if request.is_pooled { MAX_POOLED_BUFFER_BYTES } else { MAX_BUFFER_BYTES }
}

struct Relay<'a> {
    instance: &'a InstanceLease,
    token: &'a TokenLease,
    protocol: &'a ProtocolState,
    max_buffer_bytes: usize,
    /// The ownership must be confirmed after this time before the next response.
    required_time: Mutex<Option<Instant>>,
    /// The argument of the next confirmation.
    requested_time: Mutex<Option<Instant>>,
    /// The last `requested_time` that this session has confirmed.
    confirmed_time: watch::Sender<Option<Instant>>,
    /// The arrival of the first request since the last response.
    arrival_time: Mutex<Option<Instant>>,
    new_request: Notify,
    policy: Mutex<ConfirmationPolicy>,
    probe_request: Notify,
}

/// Returns when either side has closed its connection.
pub async fn relay_session(
    client: &mut impl Stream,
    backend: &mut impl Stream,
    instance: &InstanceLease,
    token: &TokenLease,
    protocol: &ProtocolState,
    max_buffer_bytes: usize,
) -> Result<()> {
    let relay = Relay {
        instance,
        token,
        protocol,
        max_buffer_bytes,
        required_time: Mutex::default(),
        requested_time: Mutex::default(),
        confirmed_time: watch::Sender::default(),
        arrival_time: Mutex::default(),
        new_request: Notify::new(),
        policy: Mutex::default(),
        probe_request: Notify::new(),
    };
    let (client_reader, client_writer) = io::split(client);
    let (backend_reader, backend_writer) = io::split(backend);
    absorb_self_wakes(async {
        tokio::select! {
            biased;
            result = relay.relay_requests(client_reader, backend_writer) => result,
            Err(error) = relay.confirm_requests() => Err(error),
            result = relay.relay_responses(backend_reader, client_writer) => result,
        }
    })
    .await
}

impl Relay<'_> {
    /// Returns when the client has closed its connection.
    async fn relay_requests(
        &self,
        mut client: impl AsyncRead + Unpin,
        mut backend: impl AsyncWrite + Unpin,
    ) -> Result<()> {
        let mut buffer = RelayBuffer::new(self.max_buffer_bytes);
        while let Some(bytes) = buffer.read_bytes(&mut client).await {
            tokio::select! {
                biased;
                result = self.send_request(&mut backend, bytes) => result?,
                never = self.request_probes() => match never {},
            }
        }
        Ok(())
    }

    async fn send_request(
        &self,
        backend: &mut (impl AsyncWrite + Unpin),
        bytes: &[u8],
    ) -> Result<()> {
        self.protocol.hold_request();
        self.token.confirm_token().await?;
        self.protocol.record_request(bytes);
        let now = Instant::now();
        self.arrival_time.lock().get_or_insert(now);
        let (required_time, preferred_time) = match self.instance.server.volume.is_pinned() {
            true => (now - MAX_VALIDATION_AGE, now - REVALIDATION_AGE),
            false => (now, now),
        };
        *self.required_time.lock() = Some(required_time);
        if self.policy.lock().record_request(bytes) {
            self.request_confirmation(preferred_time);
        }
        // A backend that has exited may have left an error for the client.
        let _ = send_bytes(backend, bytes).await;
        Ok(())
    }

    /// Returns false if the ownership has already been confirmed after `time`.
    fn request_confirmation(&self, time: Instant) -> bool {
        let is_needed = !self.instance.server.volume.is_confirmed_after(time);
        let mut requested_time = self.requested_time.lock();
        if is_needed && *requested_time < Some(time) {
            *requested_time = Some(time);
            self.new_request.notify_one();
        }
        is_needed
    }

    /// Returns when the backend has closed its connection.
    async fn relay_responses(
        &self,
        mut backend: impl AsyncRead + Unpin,
        mut client: impl AsyncWrite + Unpin,
    ) -> Result<()> {
        let mut buffer = RelayBuffer::new(self.max_buffer_bytes);
        loop {
            tokio::select! {
                biased;
                bytes = buffer.read_bytes(&mut backend) => match bytes {
                    Some(bytes) => self.send_response(&mut client, bytes).await?,
                    // The server says nothing when it is killed.
                    None => return self.instance.get_stop_reason().map_or(Ok(()), Err),
                },
                () = self.probe_request.notified() => self.send_probe(&mut client).await?,
            }
        }
    }

    async fn send_response(
        &self,
        client: &mut (impl AsyncWrite + Unpin),
        bytes: &[u8],
    ) -> Result<()> {
        let times = self.arrival_time.lock().take().map(|time| (time, Instant::now()));
        if self.policy.lock().record_response(bytes, self.protocol.is_between_responses()) {
            self.wait_for_confirmation().await?;
        }
        self.token.confirm_token().await?;
        if let Some((arrival_time, response_time)) = times {
            let mut times = StageTimes::ZERO;
            times.add_duration(Stage::Instance, response_time - arrival_time);
            times.add_duration(Stage::Lookup, response_time.elapsed());
            record_request(RequestKind::PostgresStatement, &times);
        }
        self.instance.server.volume.add_egress(bytes.len());
        self.protocol.send_response(client, bytes).await
    }

    async fn request_probes(&self) -> Infallible {
        loop {
            time::sleep(PROBE_INTERVAL).await;
            if self.protocol.is_copying_in() || self.protocol.is_queued.load(Relaxed) {
                time::sleep(SLOW_PROBE_INTERVAL - PROBE_INTERVAL).await;
            }
            self.probe_request.notify_one();
        }
    }

    /// The protocol permits both messages at any time, but Go's lib/pq rejects a `ParameterStatus`
    /// during `COPY FROM STDIN`.
    async fn send_probe(&self, client: &mut (impl AsyncWrite + Unpin)) -> Result<()> {
        if !self.protocol.can_send_message() {
            return Ok(());
        }
        let message = match self.protocol.is_copying_in() {
            true => encode_message(
                b'N',
                b"SNOTICE\0VNOTICE\0C00000\0MCOPY is waiting for the server\0\0",
            ),
            false => encode_message(b'S', b"integer_datetimes\0on\0"),
        };
        self.protocol.send_response(client, &message).await
    }

    /// Runs each confirmation beside the statement that needs it.
    async fn confirm_requests(&self) -> Result<Infallible> {
        loop {
            self.new_request.notified().await;
            let time = self.requested_time.lock().expect("a request has arrived");
            self.instance.server.volume.confirm_ownership(time).await?;
            self.confirmed_time.send_replace(Some(time));
        }
    }

    async fn wait_for_confirmation(&self) -> Result<()> {
        let (volume, required_time) = (&self.instance.server.volume, *self.required_time.lock());
        if required_time.is_some_and(|time| self.request_confirmation(time)) {
            let mut times = self.confirmed_time.subscribe();
            times.wait_for(|&time| time >= required_time).await.expect("`self` has the sender");
        }
        volume.check_is_unfenced()
    }
}

/// Grows only for a session that transfers in bulk.
pub struct RelayBuffer {
    bytes: Vec<u8>,
    max_bytes: usize,
}

impl RelayBuffer {
    pub fn new(max_bytes: usize) -> Self {
        Self { bytes: Vec::new(), max_bytes }
    }

    /// Returns `None` at the end of the stream or after an error. It is cancel-safe.
    pub async fn read_bytes(&mut self, stream: &mut (impl AsyncRead + Unpin)) -> Option<&[u8]> {
        let capacity = self.bytes.capacity();
        if self.bytes.len() == capacity && capacity < self.max_bytes {
            self.bytes = Vec::with_capacity((capacity * 4).clamp(MIN_BUFFER_BYTES, self.max_bytes));
        }
        self.bytes.clear();
        matches!(stream.read_buf(&mut self.bytes).await, Ok(1..)).then_some(&self.bytes)
    }
}
