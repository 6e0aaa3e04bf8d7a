//! The transaction pooler. It runs on a branch's owner, and takes the place of a client's backend behind
//! the relay, which therefore checks the client's token and the ownership as for any session.
//!
//! Invariants:
//! - A backend receives a client's request only if it is new, has served nobody else since that client's
//!   previous transaction, or has completed `DISCARD ALL` since.
//! - A client keeps its backend while that has state which the pooler cannot copy to another.

mod backends;
mod exchange;
mod layout;
mod login;
mod pipe;
mod settings;
mod statements;

use std::{future, sync::Arc, time::Duration};

use bytes::{Bytes, BytesMut};
use pagefork_types::{Result, error};
use tokio::{
    io::{self, AsyncRead, AsyncReadExt, AsyncWriteExt, DuplexStream, ReadHalf, WriteHalf},
    time::Instant,
};

pub use self::backends::Pools;
use self::{
    backends::{BackendLease, Group, Pool, Selection},
    exchange::{Exchange, NextRequest},
    login::{AcquireError, LoginResponse},
    settings::Settings,
};
use crate::{
    Service,
    client_stream::{ClientStream, run_until_disconnect},
    protocol_state::ProtocolState,
    registry::InstanceLease,
    relay::relay_session,
    server::{Role, Server},
    session_request::SessionRequest,
    token_lease::TokenLease,
    wire::{CancelKey, remove_parameter},
};

/// A client logs in without a backend if the server has accepted the same login this recently.
const MAX_LOGIN_AGE: Duration = Duration::from_secs(1);
const IDLE_BUFFER_BYTES: usize = 512;
const READ_BUFFER_BYTES: usize = 16 << 10;
const MAX_BUFFERED_BYTES: usize = 64 << 10;
const TERMINATE: u8 = b'X';

struct PooledClient<'a> {
    service: &'a Service,
    server: &'a Server,
    pool: &'a Pool,
    group: Arc<Group>,
    request: &'a SessionRequest,
    cancel_key: CancelKey,
}

/// The pooler's end of its connection to the relay.
struct RelayEnd {
    reader: ReadHalf<DuplexStream>,
    writer: WriteHalf<DuplexStream>,
    exchange: Exchange,
}

enum Outcome {
    Released,
    /// The backend has received no request of the client.
    SetupFailed(String),
    Closed,
}

/// Completes the client's login, and returns when either side has closed its connection.
pub async fn serve_pooled_client(
    service: &Service,
    client: &mut ClientStream,
    (instance, role): (&InstanceLease, Role),
    request: &SessionRequest,
    token: &TokenLease,
    protocol: &ProtocolState,
) -> Result<()> {
    let server = &*instance.server;
    let pool = &*service.pools.get_pool(&instance.server);
    let _permit = pool.admit_client()?;
    let _client_count = service.metrics.count_pooled_client();
    let mut shared_request = request.clone();
    // Clients that differ only in this parameter share their backends.
    let application_name = remove_parameter(&mut shared_request.settings, "application_name")
        .map(|name| Bytes::from_iter(name.iter().map(|&it| if it.is_ascii() { it } else { b'?' })));
    let group = pool.join_group(role, shared_request, token.lease.clone());
    // Its first half is a process ID, which must be positive.
    let cancel_key = (rand::random::<u64>() >> 1).to_be_bytes();
    let pooled_client = PooledClient { service, server, pool, group, request, cancel_key };
    let log_in = Box::pin(async { Ok(pooled_client.log_in().await) });
    let login = match run_until_disconnect(client, log_in).await? {
        Ok(login) => login,
        Err(AcquireError::Failed(error)) => return Err(error),
        Err(AcquireError::Refused { response, .. }) => {
            return protocol.send_response(client, &response).await;
        }
    };
    let response = login.encode_response(application_name.as_deref(), cancel_key);
    protocol.send_response(client, &response).await?;
    let settings = application_name.map(|name| [&b"application_name\0"[..], &name, b"\0"].concat());
    let settings = Settings(settings.unwrap_or_default().into());
    drop((login, response));

    let (mut backend_stream, stream) = io::duplex(MAX_BUFFERED_BYTES);
    let serve = async {
        let ((reader, writer), store) = (io::split(stream), pool.statements.clone());
        let relay = RelayEnd { reader, writer, exchange: Exchange::new(store, settings) };
        pooled_client.serve_transactions(relay).await?;
        // The relay sends the last responses, and then reads the end of the stream.
        future::pending().await
    };
    tokio::select! {
        biased;
        result = relay_session(client, &mut backend_stream, instance, token, protocol) => result,
        result = serve => result,
    }
}

impl<'a> PooledClient<'a> {
    async fn acquire_backend(
        &self,
        selection: Selection,
    ) -> Result<BackendLease<'a>, AcquireError> {
        self.pool.acquire_backend(self.service, self.server, &self.group, selection).await
    }

    /// Only the server knows whether the role may still log in to the database.
    async fn log_in(&self) -> Result<Arc<LoginResponse>, AcquireError> {
        let arrival_time = Instant::now();
        let _guard = self.group.login_lock.lock().await;
        let last_login = self.group.last_login.lock().clone();
        if let Some(login) = last_login.filter(|it| it.start_time + MAX_LOGIN_AGE > arrival_time) {
            return Ok(login);
        }
        let lease = self.acquire_backend(Selection::New).await?;
        let login = lease.pooled.login.clone();
        self.pool.release_backend(lease);
        Ok(login)
    }

    async fn serve_transactions(&self, mut relay: RelayEnd) -> Result<()> {
        let mut selection = Selection::Any(None);
        while relay.wait_for_request().await? {
            let last_use_id = if let Selection::Any(id) = selection { id } else { None };
            let mut lease = match self.acquire_backend(selection).await {
                Ok(lease) => lease,
                Err(AcquireError::Failed(error)) => return Err(error),
                Err(AcquireError::Refused { response, .. }) => {
                    return Ok(relay.writer.write_all(&response).await?);
                }
            };
            let is_new = lease.pooled.last_use_id.is_none();
            if is_new || lease.pooled.last_use_id != last_use_id {
                relay.exchange.change_backend(is_new);
            }
            selection = match self.run_transaction(&mut relay, &mut lease).await? {
                Outcome::Released => {
                    let use_id = Some(rand::random());
                    lease.pooled.last_use_id = use_id;
                    self.pool.release_backend(lease);
                    Selection::Any(use_id)
                }
                Outcome::SetupFailed(cause) if is_new => {
                    return Err(error!(
                        Unavailable,
                        "a backend of the pool cannot take the session's settings: {cause}"
                    ));
                }
                Outcome::SetupFailed(_) => Selection::New,
                Outcome::Closed => {
                    drop(lease);
                    return relay.send_responses().await;
                }
            };
        }
        Ok(())
    }

    /// Returns once the client no longer needs the backend, which may take several transactions.
    async fn run_transaction(
        &self,
        RelayEnd { reader, writer, exchange }: &mut RelayEnd,
        lease: &mut BackendLease<'_>,
    ) -> Result<Outcome> {
        let (process, mut registration) = (lease.pooled.backend.process.clone(), None);
        let (mut backend_reader, mut backend_writer) = lease.pooled.backend.get_stream().split();
        loop {
            let next_request = exchange.process_messages()?;
            if let Some(cause) = exchange.take_setup_error() {
                return Ok(Outcome::SetupFailed(cause));
            } else if next_request != NextRequest::Incomplete && exchange.can_release_backend() {
                return Ok(Outcome::Released);
            } else if next_request == NextRequest::Terminate {
                return Ok(Outcome::Closed);
            }
            let is_in_setup = exchange.is_in_setup();
            // A late signal reaches the backend before or during the next client's `DISCARD ALL`.
            if !is_in_setup && registration.is_none() {
                let (keys, client_ip) = (&self.service.cancel_keys, self.request.client_ip);
                registration = Some(keys.add_key(self.cancel_key, process.clone(), client_ip));
            }
            let Exchange { requests, responses, .. } = exchange;
            let needs_requests =
                next_request != NextRequest::Blocked && requests.output.len() < MAX_BUFFERED_BYTES;
            let needs_responses = responses.output.len() < MAX_BUFFERED_BYTES;
            tokio::select! {
                biased;
                result = backend_writer.write_buf(&mut requests.output), if !requests.output.is_empty() => {
                    // A backend that has exited may have left an error for the client.
                    if result.is_err() {
                        requests.output.clear();
                    }
                }
                result = writer.write_buf(&mut responses.output), if !responses.output.is_empty() => {
                    result?;
                }
                is_open = read_input(&mut backend_reader, &mut responses.input, READ_BUFFER_BYTES), if needs_responses => {
                    match (is_open, is_in_setup) {
                        (true, _) => {}
                        (false, true) => return Ok(Outcome::SetupFailed("it has exited".into())),
                        (false, false) => return Ok(Outcome::Closed),
                    }
                }
                is_open = read_input(reader, &mut requests.input, READ_BUFFER_BYTES), if needs_requests => {
                    if !is_open {
                        return Ok(Outcome::Closed);
                    }
                }
            }
        }
    }
}

impl RelayEnd {
    async fn send_responses(&mut self) -> Result<()> {
        Ok(self.writer.write_all_buf(&mut self.exchange.responses.output).await?)
    }

    /// Returns whether the client has sent a request other than `Terminate`.
    async fn wait_for_request(&mut self) -> Result<bool> {
        self.send_responses().await?;
        let Exchange { requests, responses, .. } = &mut self.exchange;
        requests.free_empty_buffers();
        responses.free_empty_buffers();
        loop {
            if let Some(header) = requests.peek_header()? {
                return Ok(header.message_type != TERMINATE);
            } else if !read_input(&mut self.reader, &mut requests.input, IDLE_BUFFER_BYTES).await {
                return Ok(false);
            }
        }
    }
}

/// Returns `false` at the end of the stream or after an error. It is cancel-safe.
async fn read_input(
    stream: &mut (impl AsyncRead + Unpin),
    input: &mut BytesMut,
    min_capacity: usize,
) -> bool {
    input.reserve(min_capacity);
    matches!(stream.read_buf(input).await, Ok(1..))
}
