//! An authenticated session: finds or becomes the branch's owner, and logs in to its instance.

use std::{
    future,
    sync::Arc,
    time::{Duration, Instant},
};

use futures_util::{FutureExt, TryFutureExt};
use pagefork_platform::Stream;
use pagefork_protocol::{
    ownership::NodeLeaseState, pinned_branches::create_unreachable_pinned_owner_error,
};
use pagefork_rpc::Router;
use pagefork_scheduler::{RequestKind, Stage, StageFutureExt};
use pagefork_store_client::ConnectionPermit;
use pagefork_types::{Error, ErrorCode, Result, ensure, error};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    time,
};

use crate::{
    Service,
    cancellation::CancelState,
    client_backend::{Authorization, ClientBackend, LoginError},
    instance::create_killed_error,
    logical_replication,
    password_origin::format_password_origin,
    pool::PooledClient,
    protocol_state::ProtocolState,
    registry::{InstanceLease, acquire_instance, create_stopping_error},
    relay::{MAX_BUFFER_BYTES, relay_session},
    remote_session::RemoteSession,
    role_login::copy_passwords,
    server::{Role, is_from_stopping_server},
    session_request::SessionRequest,
    start_placement::{StartInstance, move_start},
    token_lease::TokenLease,
    verifier_publication::publish_verifiers,
    wire::close_stream,
};

/// Bounds the attempts to find an owner while the ownership keeps changing.
const MAX_ROUTING_ATTEMPTS: usize = 8;
const MAX_LOGIN_ATTEMPTS: usize = 3;
/// A server whose backend has crashed kills the others after at most 5 s, and then exits.
const EXIT_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_FORWARD_COUNT: u8 = 3;
/// Bounds the attempts to reach an owner whose lease does not expire. After an outage, an expiry takes 10 s.
const FORWARDING_TIMEOUT: Duration = Duration::from_secs(30);
/// Like [`FORWARDING_TIMEOUT`], for a pinned branch. No takeover can follow.
const PINNED_FORWARDING_TIMEOUT: Duration = Duration::from_secs(2);
const FORWARDING_RETRY_DELAY: Duration = Duration::from_millis(100);
/// After its instance has ended, a client has this long to read the remaining responses.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(3);

/// Its buffer has one byte, which suffices to notice the end of the connection.
type ClientStream = BufReader<Box<dyn Stream>>;

pub enum Route {
    /// A pooled client has no `permit`, because each backend of the pool has one.
    Local {
        lease: InstanceLease,
        authorization: Authorization,
        permit: Option<ConnectionPermit>,
    },
    Remote(RemoteSession),
}

enum Session {
    /// Has the response to the login.
    Local(InstanceLease, Endpoint, Vec<u8>),
    Refused(Vec<u8>),
    Remote(RemoteSession),
}

/// What the relay sends a client's requests to.
enum Endpoint {
    Backend(ClientBackend),
    Pool(PooledClient),
}

pub fn add_routes(service: &Arc<Service>, router: &mut Router) {
    router.add_route(service.clone(), |service, StartInstance(request)| async move {
        route_session(&service, &request).await.map(drop)
    });
}

/// Serves `client` until either side closes the connection or the token becomes invalid.
pub async fn serve_session(
    service: &Arc<Service>,
    client: Box<dyn Stream>,
    request: SessionRequest,
) {
    let mut client = BufReader::with_capacity(1, client);
    let (token, protocol) = (TokenLease::new(service, &request), ProtocolState::default());
    let result = tokio::select! {
        biased;
        error = token.renew_until_invalid() => Err(error),
        result = run_session(service, &mut client, &request, &token, &protocol) => result,
    };
    match result {
        // Without a response to the login, the forwarding node looks the owner up again.
        Err(error)
            if request.forward_count > 0
                && !protocol.is_logged_in()
                && error == create_stopping_error() => {}
        Err(error) => protocol.send_fatal_error(&mut client, error).await,
        Ok(()) => close_stream(&mut client).await,
    }
}

async fn run_session(
    service: &Arc<Service>,
    client: &mut ClientStream,
    request: &SessionRequest,
    token: &TokenLease,
    protocol: &ProtocolState,
) -> Result<()> {
    service.metrics.logins.inc();
    let open = open_session(service, request, token)
        .time_request(RequestKind::PostgresLogin)
        .boxed()
        .inspect_err(|error| service.metrics.record_login_error(error));
    let (lease, endpoint, response) = match run_until_disconnect(client, open).await? {
        Session::Local(lease, endpoint, response) => (lease, endpoint, response),
        Session::Refused(response) => return protocol.send_response(client, &response).await,
        Session::Remote(session) => {
            return Box::pin(session.forward_client(client, protocol)).await;
        }
    };
    let (cancel_key, cancel_state) = match &endpoint {
        Endpoint::Backend(it) => {
            (it.cancel_key, CancelState::create_direct(it.backend.process.clone()))
        }
        Endpoint::Pool(it) => (it.cancel_key, it.cancel_state.clone()),
    };
    let is_request_held = protocol.is_request_held.clone();
    let _registration =
        service.cancel_keys.add_key(cancel_key, cancel_state, is_request_held, request.client_ip);
    protocol.send_response(client, &response).await?;
    drop(response);
    let relay = async {
        match endpoint {
            Endpoint::Backend(mut it) => {
                let stream = it.backend.get_stream();
                Box::pin(relay_session(client, stream, &lease, token, protocol, MAX_BUFFER_BYTES))
                    .await
            }
            Endpoint::Pool(it) => {
                Box::pin(it.relay_client(service, client, &lease, token, protocol)).await
            }
        }
    };
    let wait_for_drain_timeout = async {
        let error = lease.server.volume.wait_until_fenced().await;
        time::sleep(DRAIN_TIMEOUT).await;
        error
    };
    tokio::select! {
        biased;
        result = relay => result,
        error = wait_for_drain_timeout => Err(error),
        // A WAL sender would delay the shutdown until its client has confirmed all WAL.
        () = lease.wait_for_stop_reason(), if request.is_replication => {
            Err(lease.get_stop_reason().expect("the wait has ended"))
        }
    }
}

/// Repeats a login that meets the end of its instance, as after the crash of a backend.
async fn open_session(
    service: &Arc<Service>,
    request: &SessionRequest,
    token: &TokenLease,
) -> Result<Session> {
    let mut attempt_count = 0;
    loop {
        let (lease, authorization, permit) = match route_session(service, request).await? {
            Route::Local { lease, authorization, permit } => (lease, authorization, permit),
            Route::Remote(session) => return Ok(Session::Remote(session)),
        };
        let (server, client) = (&lease.server, (request, token));
        let result = match permit {
            Some(permit) => (ClientBackend::open(service, server, client, authorization, permit)
                .await)
                .map(|(backend, response)| (Endpoint::Backend(backend), response)),
            None => (Box::pin(PooledClient::log_in(service, server, client, authorization)).await)
                .map(|(client, response)| (Endpoint::Pool(client), response)),
        };
        let (result, is_unavailable) = match result {
            Ok((endpoint, response)) => return Ok(Session::Local(lease, endpoint, response)),
            Err(LoginError::Refused(response)) => {
                let is_unavailable = is_from_stopping_server(&response);
                (Ok(Session::Refused(response)), is_unavailable)
            }
            Err(LoginError::Failed(error)) => {
                let is_unavailable = error.code == ErrorCode::Unavailable;
                (Err(error), is_unavailable)
            }
        };
        attempt_count += 1;
        if !is_unavailable
            || attempt_count == MAX_LOGIN_ATTEMPTS
            || time::timeout(EXIT_TIMEOUT, lease.wait_for_stop_reason()).await.is_err()
        {
            return result;
        }
    }
}

/// Cancels `operation` if the client closes its connection before it has sent a request.
async fn run_until_disconnect<T>(
    client: &mut ClientStream,
    operation: impl Future<Output = Result<T>>,
) -> Result<T> {
    let wait_for_disconnect = async {
        if let Ok([_, ..]) = client.fill_buf().await {
            future::pending().await
        }
    };
    tokio::select! {
        result = operation => result,
        () = wait_for_disconnect => Err(error!(Unavailable, "the client disconnected during the login")),
    }
}

/// Checks the token's scope. Takes the branch over from an owner whose lease has expired. That is safe
/// even if the owner still runs, because the catalog fences it.
pub async fn route_session(service: &Arc<Service>, request: &SessionRequest) -> Result<Route> {
    ensure!(
        request.forward_count <= MAX_FORWARD_COUNT,
        Unavailable,
        "the branch's owner changed {MAX_FORWARD_COUNT} times during the connection attempt"
    );
    let tenant_id = request.branch.tenant_id;
    let (mut attempt_count, mut failure_count, mut first_failure_time) = (0, 0, None);
    while attempt_count < MAX_ROUTING_ATTEMPTS {
        let info = service.client.find_owner(&request.branch).count_as(Stage::Lookup).await?;
        crate::get_major_version(info.snapshot.engine)?;
        if request.is_replication {
            logical_replication::check_is_enabled(&info)?;
        }
        match info.owner.as_ref().filter(|owner| owner.address != service.address) {
            // A restarted owner has no lease until this login reaches it.
            Some(owner) if info.snapshot.is_pinned => {
                match RemoteSession::open(service, &owner.address, request, failure_count).await {
                    Ok(session) => return Ok(Route::Remote(session)),
                    Err(error) => tracing::debug!(owner.address, %error, "cannot forward a login"),
                }
                if first_failure_time.get_or_insert_with(Instant::now).elapsed()
                    >= PINNED_FORWARDING_TIMEOUT
                {
                    return Err(create_unreachable_pinned_owner_error(&request.branch.name));
                }
                failure_count += 1;
                time::sleep(FORWARDING_RETRY_DELAY).await;
                continue;
            }
            Some(owner) if info.owner_lease != NodeLeaseState::Expired => {
                let node_lease = service.client.hold_node_lease(tenant_id, &service.address);
                let result = tokio::select! {
                    result = RemoteSession::open(service, &owner.address, request, failure_count) => result,
                    () = node_lease.wait_for_peer_expiry(&owner.address) => continue,
                };
                match result {
                    Ok(session) => return Ok(Route::Remote(session)),
                    Err(error) => tracing::debug!(owner.address, %error, "cannot forward a login"),
                }
                ensure!(
                    first_failure_time.get_or_insert_with(Instant::now).elapsed()
                        < FORWARDING_TIMEOUT,
                    Unavailable,
                    "the query node that runs the branch has accepted no login within {FORWARDING_TIMEOUT:?}"
                );
                node_lease.report_unreachable_peer(&owner.address);
                failure_count += 1;
                time::sleep(FORWARDING_RETRY_DELAY).await;
                continue;
            }
            Some(owner) => tracing::info!(
                owner.address,
                "taking over a branch whose owner's lease has expired"
            ),
            None => {}
        }
        attempt_count += 1;
        if attempt_count == 1
            && Box::pin(move_start(service, request, &info)).count_as(Stage::InstanceStart).await
        {
            continue;
        }
        let is_writable = info.snapshot.is_writable && !request.is_replication;
        let role = if is_writable { Role::Owner } else { Role::Reader };
        let permit = match request.is_pooled {
            true => None,
            false => Some(service.client.get_tenant_quota(tenant_id).acquire_connection().await?),
        };
        let token_identity = request.token.as_ref().map(|(_, identity)| *identity);
        let password_origin = format_password_origin(token_identity, &info);
        let acquire_lease = acquire_instance(service, tenant_id, info, request.must_apply_settings);
        match acquire_lease.count_as(Stage::InstanceStart).await {
            Ok(lease) => {
                if request.must_publish_verifiers {
                    Box::pin(publish_verifiers(&lease.server)).await?;
                }
                if let Some(source_name) = &request.password_source {
                    copy_passwords(service, source_name, &request.branch, &lease.server).await?;
                }
                let authorization = Authorization { role, password_origin };
                return Ok(Route::Local { lease, authorization, permit });
            }
            // The instance may have begun to start before a reset that preceded this login.
            Err(Error { code: ErrorCode::HeadMoved | ErrorCode::TimelineReplaced, .. }) => {}
            Err(error)
                if error == create_killed_error() && attempt_count < MAX_ROUTING_ATTEMPTS => {}
            Err(error) => return Err(error),
        }
    }
    Err(error!(Unavailable, "the branch had no stable owner in {MAX_ROUTING_ATTEMPTS} attempts"))
}
