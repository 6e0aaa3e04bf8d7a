//! The transaction pooler. It runs on a branch's owner, and takes the place of a client's backend behind
//! the relay, which therefore checks the client's token and the ownership as for any session.
//!
//! Invariants:
//! - A backend receives a client's request only if it is new, has served nobody else since that client's
//!   previous transaction, or has completed `DISCARD ALL` since.
//! - A client keeps its backend while that has state which the pooler cannot copy to another.

mod backends;
mod exchange;
mod login;
mod memory;
mod pipe;
mod settings;
mod statements;

use std::{
    future,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use bytes::{Bytes, BytesMut};
use pagefork_platform::Stream;
use pagefork_rpc::absorb_self_wakes;
use pagefork_scheduler::limiter::Permit;
use pagefork_types::{Result, error};
use tokio::{
    io::{self, AsyncRead, AsyncReadExt, AsyncWriteExt, DuplexStream, ReadHalf, WriteHalf},
    time::Instant,
};

pub use self::{backends::Pools, memory::PoolMemory};
use self::{
    backends::{BackendLease, Group, Pool, Selection},
    exchange::{Exchange, NextRequest},
    login::{LoginResponse, find_error_message},
    settings::Settings,
};
use crate::{
    Service,
    cancellation::CancelState,
    client_backend::{Authorization, LoginError},
    message_types::TERMINATE,
    metrics::GaugeGuard,
    protocol_state::ProtocolState,
    registry::InstanceLease,
    relay::{MAX_POOLED_BUFFER_BYTES, relay_session},
    server::Server,
    session_request::SessionRequest,
    token_lease::TokenLease,
    wire::{CancelKey, remove_parameter},
};

/// A client logs in without a backend if the server has accepted the same login this recently.
const MAX_LOGIN_AGE: Duration = Duration::from_secs(1);
const IDLE_BUFFER_BYTES: usize = 512;
const READ_BUFFER_BYTES: usize = 16 << 10;
const MAX_BUFFERED_BYTES: usize = 64 << 10;
/// Buffers are charged in multiples of this, so that most reads change no shared counter.
const CHARGE_STEP_BYTES: usize = 4096;

pub struct PooledClient {
    pub cancel_key: CancelKey,
    pub cancel_state: Arc<CancelState>,
    pool: Arc<Pool>,
    group: Arc<Group>,
    initial_settings: Settings,
    _memory: Permit,
    _client_count: GaugeGuard,
}

/// The pooler's end of its connection to the relay.
struct RelayEnd {
    reader: ReadHalf<DuplexStream>,
    writer: WriteHalf<DuplexStream>,
    exchange: Exchange,
    /// Covers `exchange`.
    memory: Permit,
}

enum Outcome {
    Released,
    /// The backend has received no request of the client.
    SetupFailed(String),
    Closed,
}

impl PooledClient {
    /// Also returns the response to the client's login.
    pub async fn log_in(
        service: &Arc<Service>,
        server: &Arc<Server>,
        (request, token): (&SessionRequest, &TokenLease),
        authorization: Authorization,
    ) -> Result<(Self, Vec<u8>), LoginError> {
        let tenant_id = request.branch.tenant_id;
        let _memory = service.pool_memory.admit_client(tenant_id, request.forward_count > 0)?;
        let pool = service.pools.get_pool(service, server, tenant_id);
        let mut shared_request = request.clone();
        // Clients that differ only in this parameter share their backends.
        let application_name = remove_parameter(&mut shared_request.settings, "application_name")
            .map(|name| {
                Bytes::from_iter(name.iter().map(|&it| if it.is_ascii() { it } else { b'?' }))
            });
        let group = pool.join_group(authorization, shared_request, token);
        let login = fetch_login(service, server, &pool, &group).await?;
        // Its first half is a process ID, which must be positive.
        let cancel_key = (rand::random::<u64>() >> 1).to_be_bytes();
        let response = login.encode_response(application_name.as_deref(), cancel_key);
        let settings =
            application_name.map(|name| [&b"application_name\0"[..], &name, b"\0"].concat());
        let client = Self {
            cancel_key,
            cancel_state: CancelState::create_pooled(),
            pool,
            group,
            initial_settings: Settings(settings.unwrap_or_default().into()),
            _memory,
            _client_count: service.metrics.count_pooled_client(),
        };
        Ok((client, response))
    }

    /// Returns when the client has closed its connection, or has lost its backend or its instance.
    pub async fn relay_client(
        self,
        service: &Service,
        client: &mut impl Stream,
        instance: &InstanceLease,
        token: &TokenLease,
        protocol: &ProtocolState,
    ) -> Result<()> {
        let (mut backend, stream) = io::duplex(MAX_POOLED_BUFFER_BYTES);
        let serve = async {
            let (reader, writer) = io::split(stream);
            let exchange =
                Exchange::new(self.pool.statements.clone(), self.initial_settings.clone());
            let memory = service.pool_memory.create_buffer_permit(self.group.get_tenant_id());
            let relay = RelayEnd { reader, writer, exchange, memory };
            self.serve_transactions(service, instance, protocol, relay).await?;
            // The relay sends the last responses, and then reads the end of the stream.
            future::pending().await
        };
        let relay =
            relay_session(client, &mut backend, instance, token, protocol, MAX_POOLED_BUFFER_BYTES);
        // Each future that an unboxed one is moved into has room for another copy of it.
        let (relay, serve) = (Box::pin(relay), Box::pin(serve));
        absorb_self_wakes(async {
            tokio::select! {
                biased;
                result = relay => result,
                result = serve => result,
            }
        })
        .await
    }

    async fn serve_transactions(
        &self,
        service: &Service,
        instance: &InstanceLease,
        protocol: &ProtocolState,
        mut relay: RelayEnd,
    ) -> Result<()> {
        let mut selection = Selection::Any(None);
        loop {
            relay.send_responses().await?;
            let last_use_id = if let Selection::Any(id) = selection { id } else { None };
            let acquire_backend = async {
                if !relay.wait_for_request().await? {
                    return Ok(None);
                }
                self.cancel_state.begin_wait();
                protocol.is_queued.store(true, Relaxed);
                let (server, group) = (&instance.server, &self.group);
                self.pool.acquire_backend(service, server, group, selection).await.map(Some)
            };
            let result = tokio::select! {
                biased;
                result = acquire_backend => result,
                () = instance.wait_for_stop_reason() => Ok(None),
            };
            protocol.is_queued.store(false, Relaxed);
            let mut lease = match result {
                Ok(Some(lease)) => lease,
                Ok(None) => return Ok(()),
                Err(LoginError::Failed(error)) => return Err(error),
                Err(LoginError::Refused(response)) => {
                    return Ok(relay.writer.write_all(&find_error_message(&response)).await?);
                }
            };
            let is_new = lease.pooled.last_use_id.is_none();
            if is_new || lease.pooled.last_use_id != last_use_id {
                relay.exchange.change_backend(is_new);
            }
            let outcome = self.run_transaction(&mut relay, &mut lease).await;
            self.cancel_state.detach_process();
            selection = match outcome? {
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
    }

    /// Returns once the client no longer needs the backend, which may take several transactions.
    async fn run_transaction(
        &self,
        RelayEnd { reader, writer, exchange, memory }: &mut RelayEnd,
        lease: &mut BackendLease<'_>,
    ) -> Result<Outcome> {
        let backend = &mut lease.pooled.client_backend.backend;
        let process = backend.process.clone();
        let (mut backend_reader, mut backend_writer) = io::split(backend.get_stream());
        loop {
            let next_request = exchange.process_messages()?;
            memory.grow_to(exchange.count_bytes().next_multiple_of(CHARGE_STEP_BYTES))?;
            if let Some(cause) = exchange.take_setup_error() {
                return Ok(Outcome::SetupFailed(cause));
            } else if next_request != NextRequest::Incomplete && exchange.can_release_backend() {
                return Ok(Outcome::Released);
            } else if next_request == NextRequest::Terminate {
                return Ok(Outcome::Closed);
            }
            let is_in_setup = exchange.is_in_setup();
            if !is_in_setup && !exchange.requests.output.is_empty() {
                self.cancel_state.attach_process(&process);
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

/// Only the server knows whether the role may still log in to the database.
async fn fetch_login(
    service: &Service,
    server: &Arc<Server>,
    pool: &Pool,
    group: &Arc<Group>,
) -> Result<Arc<LoginResponse>, LoginError> {
    let arrival_time = Instant::now();
    let _guard = group.login_lock.lock().await;
    let last_login = group.last_login.lock().clone();
    if let Some(login) = last_login.filter(|it| it.start_time + MAX_LOGIN_AGE > arrival_time) {
        return Ok(login);
    }
    let lease = pool.acquire_backend(service, server, group, Selection::New).await?;
    let login = lease.pooled.login.clone();
    pool.release_backend(lease);
    Ok(login)
}

impl RelayEnd {
    async fn send_responses(&mut self) -> Result<()> {
        Ok(self.writer.write_all_buf(&mut self.exchange.responses.output).await?)
    }

    /// Returns whether the client has sent a request other than `Terminate`.
    async fn wait_for_request(&mut self) -> Result<bool> {
        self.exchange.free_empty_buffers();
        self.memory.shrink_to(self.exchange.count_bytes());
        let requests = &mut self.exchange.requests;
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
