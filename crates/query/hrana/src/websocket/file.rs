//! The socket of the SQLite extension. See [`pagefork_sqlite_format::file_protocol`].

use std::{pin::pin, sync::Arc};

use axum::{
    http::{header, request::Parts},
    response::Response,
};
use futures_util::{SinkExt, StreamExt};
use pagefork_auth::{Access, get_public_code, parse_bearer_token};
use pagefork_sqlite::{FileSession, Interrupt, SqlError, SqlResult};
use pagefork_sqlite_format::file_protocol::{
    FileOperation, FileRequest, FileResponse, IDLE_TIMEOUT, MAX_READ_BYTES, MAX_REQUEST_BYTES,
    SUBPROTOCOL,
};
use pagefork_store_client::BranchAddress;
use pagefork_types::{RequestScope, Result, codec, ensure, error};
use tokio::time::{self, Duration, Instant};
use tokio_tungstenite::tungstenite::{Message, protocol::frame::coding::Data};

use super::{
    CLOSE_TIMEOUT, feed_message,
    transport::{InputAccount, WebSocket, accept_handshake, open_web_socket},
};
use crate::{
    ConnectionSlot, Service, Target,
    activity::SessionMonitor,
    limits::{LOCK_IDLE_TIMEOUT, Permit, REQUEST_OVERHEAD_BYTES},
    path::parse_database_path,
};

/// SQLite's default busy handler sleeps for at most 100 ms between two attempts.
const LOCK_RETRY_TIMEOUT: Duration = Duration::from_millis(250);

pub fn is_file_upgrade(parts: &Parts) -> bool {
    let subprotocol = parts.headers.get(header::SEC_WEBSOCKET_PROTOCOL);
    subprotocol.is_some_and(|value| value.as_bytes().starts_with(b"pagefork-file"))
}

pub async fn accept_file_upgrade(service: Arc<Service>, parts: &mut Parts) -> SqlResult<Response> {
    let path = parse_database_path(parts.uri.path())?;
    let authorization = parts.headers.get(header::AUTHORIZATION);
    let token = authorization.and_then(|value| parse_bearer_token(value.as_bytes()));
    let Access { tenant_id, principal, .. } =
        service.authenticator.authenticate(token, &path.tenant_name).await?;
    let branch = BranchAddress { tenant_id, principal, name: path.branch_name };
    let target = service.create_target(branch, path.position, token.unwrap_or_default());
    let permits = (
        target.context.quota.acquire_connection().await?,
        service.stream_limiter.acquire_permit(tenant_id, 1)?,
    );
    let slot: Arc<ConnectionSlot> =
        parts.extensions.remove().expect("the server adds the slot to an upgrade request");
    let (response, upgrade) = accept_handshake(parts, &[SUBPROTOCOL]).await?;
    tokio::spawn(RequestScope::new(async move {
        let (Ok(connection), _permits) = (upgrade.await, permits) else { return };
        let input_account = Arc::<InputAccount>::default();
        input_account.set_permit(service.memory_limiter.create_empty_permit(tenant_id));
        let socket = FileSocket {
            web_socket: open_web_socket(connection, input_account).await,
            output_permit: service.memory_limiter.create_empty_permit(tenant_id),
        };
        slot.run_until_evicted(socket.serve_socket(&service, &target)).await;
    }));
    Ok(response)
}

/// Applies the timeouts of an idle client to `send`, which waits while the client does not read.
async fn wait_for_client(
    send: impl Future<Output = Result<()>>,
    release_locks: impl FnOnce(),
) -> Result<()> {
    let mut send = pin!(send);
    if let Ok(result) = time::timeout(LOCK_IDLE_TIMEOUT, &mut send).await {
        return result;
    }
    release_locks();
    (time::timeout(IDLE_TIMEOUT - LOCK_IDLE_TIMEOUT, send).await)
        .map_err(|_| error!(Unavailable, "the client read no response for {IDLE_TIMEOUT:?}"))?
}

struct FileSocket {
    web_socket: WebSocket,
    /// Covers the current response.
    output_permit: Permit,
}

impl FileSocket {
    async fn serve_socket(mut self, service: &Service, target: &Arc<Target>) {
        let key_id = target.context.token.get_key_id();
        let session =
            service.engine.open_file_session(target.branch.clone(), key_id, target.position);
        let (branch, termination) = (target.branch.clone(), Interrupt::default().create_handle());
        let monitor = SessionMonitor::new(
            &service.activity,
            branch.into(),
            session.observe_lock(),
            termination.clone(),
        );
        let mut is_committing = false;
        let requests =
            self.serve_requests(service, target, Box::new(session), monitor, &mut is_committing);
        let error = tokio::select! {
            result = termination.run_until_requested(requests) => match result {
                Ok(result) => result.err(),
                Err(_) => Some(error!(Unavailable, "the session was terminated")),
            },
            error = target.context.token.renew_until_invalid() => Some(error),
        };
        // The client reads this as the response to its current or next request.
        if let Some(mut error) = error {
            if is_committing {
                error = error!(OutcomeUnknown, "the commit was stopped: {error}");
            }
            let _ = time::timeout(CLOSE_TIMEOUT, self.send_response(Err(error.into()))).await;
        }
    }

    async fn serve_requests(
        &mut self,
        service: &Service,
        target: &Arc<Target>,
        mut session: Box<FileSession>,
        monitor: SessionMonitor,
        is_committing: &mut bool,
    ) -> Result<()> {
        let (mut retry_deadline, mut work_token) = (Instant::now(), None);
        while let Some(request) = self.read_request(&mut session, retry_deadline).await? {
            work_token.get_or_insert_with(|| service.work_tracker.track_work());
            let operation = request.operation;
            match operation {
                FileOperation::Begin => service.admit_websocket_request(target).await,
                FileOperation::VALIDATE_BRANCH => Ok(()),
                FileOperation::Read { length, .. } => self
                    .output_permit
                    .grow_to(REQUEST_OVERHEAD_BYTES + 2 * length.min(MAX_READ_BYTES) as usize),
                _ => Ok(()),
            }?;
            match operation {
                // It returns no data, and the confirmation would end the transaction in an outage.
                FileOperation::VALIDATE_BRANCH => {}
                FileOperation::Read { .. } => target.context.token.confirm_token().await?,
                FileOperation::Begin | FileOperation::Lock | FileOperation::Commit => {
                    target.context.token.check_key_and_expiry().await?
                }
                _ => {}
            }
            *is_committing = matches!(operation, FileOperation::Commit);
            let task = async move { (session.handle_request(request).await, session) };
            let response;
            (response, session) =
                service.engine.run_task(target.branch.tenant_id, &target.context.quota, task).await;
            monitor.record_request(session.has_transaction());
            if let (Some(Ok(FileResponse::Data(bytes))), Some(is_throwaway)) =
                (&response, session.is_throwaway())
            {
                target.context.quota.add_egress(is_throwaway, bytes.len());
            }
            if let Some(response) = response {
                let release_locks = || {
                    session.cancel_lock_request();
                    session.release_lock();
                };
                wait_for_client(self.send_response(response), release_locks).await?;
            }
            *is_committing = false;
            work_token.take_if(|_| !session.has_transaction());
            if matches!(operation, FileOperation::Lock) {
                retry_deadline = Instant::now() + LOCK_RETRY_TIMEOUT;
            }
        }
        Ok(())
    }

    /// Returns `None` when the client has left. Releases what an idle client must not keep.
    async fn read_request(
        &mut self,
        session: &mut FileSession,
        retry_deadline: Instant,
    ) -> Result<Option<FileRequest>> {
        let idle_since = Instant::now();
        let mut lock_deadline = Some(idle_since + LOCK_IDLE_TIMEOUT);
        loop {
            if Instant::now() >= retry_deadline {
                session.cancel_lock_request();
            }
            let deadline = (session.has_lock_request().then_some(retry_deadline))
                .or(lock_deadline)
                .unwrap_or(idle_since + IDLE_TIMEOUT);
            let message = match time::timeout_at(deadline, self.web_socket.next()).await {
                Ok(Some(message)) => message,
                Ok(None) => return Ok(None),
                Err(_) if session.has_lock_request() => continue,
                Err(_) => {
                    ensure!(
                        lock_deadline.take().is_some(),
                        Unavailable,
                        "the connection was idle for {IDLE_TIMEOUT:?}"
                    );
                    session.release_lock();
                    continue;
                }
            };
            match message.map_err(|cause| error!(Unavailable, "cannot read a request: {cause}"))? {
                Message::Binary(bytes) => {
                    let limit = MAX_REQUEST_BYTES;
                    ensure!(bytes.len() <= limit, TooLarge, "a request exceeds {limit} bytes");
                    let request = codec::decode(&bytes);
                    return request.map(Some).map_err(|cause| error!(InvalidArgument, "{cause}"));
                }
                Message::Text(_) => return Err(error!(InvalidArgument, "expected a binary frame")),
                Message::Close(_) => return Ok(None),
                Message::Ping(_) | Message::Pong(_) | Message::Frame(_) => {}
            }
        }
    }

    async fn send_response(&mut self, response: SqlResult<FileResponse>) -> Result<()> {
        let response = response.unwrap_or_else(|error| {
            let code = match &error {
                SqlError::Sql { code, .. } => code,
                SqlError::Store(error) => get_public_code(&error.code),
            };
            FileResponse::Error { code: code.to_owned(), message: error.to_string() }
        });
        let create_error = |cause| error!(Unavailable, "cannot send a response: {cause}");
        let bytes = codec::encode(&response).into();
        feed_message(&mut self.web_socket, Data::Binary, bytes).await.map_err(create_error)?;
        self.web_socket.flush().await.map_err(create_error)?;
        self.output_permit.shrink_to(0);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn time_out_a_response_that_the_client_does_not_read() {
        let (start_time, mut release_delay) = (Instant::now(), None);
        let release_locks = || release_delay = Some(start_time.elapsed());
        let send = wait_for_client(std::future::pending(), release_locks);
        time::timeout(2 * IDLE_TIMEOUT, send).await.unwrap().unwrap_err();
        assert_eq!((release_delay, start_time.elapsed()), (Some(LOCK_IDLE_TIMEOUT), IDLE_TIMEOUT));
    }
}
