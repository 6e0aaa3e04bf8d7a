//! The HTTP/1.1 listener. A client that stops sending or receiving loses its connection; a slow
//! handler does not.

use std::{
    os::fd::{AsRawFd, BorrowedFd},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use axum::{
    Router,
    body::{Body, HttpBody},
    http::{HeaderMap, HeaderValue, Request, StatusCode, Version, header},
    serve::Listener,
};
use hyper::{body::Incoming, server::conn::http1, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use pagefork_auth::{Actor, Authenticator, parse_bearer_token};
use pagefork_hrana::{
    ConnectionOwner, ConnectionSlot, ConnectionTable, HranaService, TokenContext,
};
use pagefork_platform::{PrefetchedFuture, Stream, TcpConnection};
use pagefork_postgres::PostgresService;
use prometheus_client::{
    metrics::{counter::Counter, family::Family, gauge::Gauge},
    registry::Registry,
};
use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    process::{Resource, getrlimit},
};
use tokio::{
    io::AsyncWriteExt,
    net::{TcpListener, TcpStream},
    sync::oneshot,
};
use tokio_io_timeout::TimeoutWriter;
use tokio_rustls::TlsAcceptor;
use tokio_util::{
    either::Either,
    task::{AbortOnDropHandle, task_tracker::TaskTrackerToken},
};

use crate::{
    limited_input::{HeaderAllowance, LimitedInput},
    memory::NodeMemory,
    park_delay::PendingRequest,
    postgres_http,
    postgres_tunnel::{self, ClientConnection},
    request_routing::route_request,
    shutdown::ShutdownState,
    timeout_body::TimeoutBody,
    tls::{Protocol, accept_stream},
};

/// The node admits one connection for this much of its memory budget. See [`ConnectionTable`].
const BUDGET_BYTES_PER_CONNECTION: u64 = 64 * 1024;
/// Likewise for a connection that has sent a long header.
const BUDGET_BYTES_PER_LONG_HEADER: u64 = 2 << 20;
/// What such connections are charged: the typical size of an idle one, and the largest with a long header.
const CONNECTION_BYTES: usize = 20 << 10;
const LONG_HEADER_BYTES: usize = 280 << 10;
/// Bounds each of a connection's read and write buffers.
const MAX_BUFFER_BYTES: usize = 128 * 1024;
const MAX_HEADER_BYTES: usize = 64 * 1024;
/// Bounds the wait for a request's headers, and so a connection's idle time. It exceeds the 90 s for
/// which common clients pool a connection, so that their requests do not race the close.
const HEADER_TIMEOUT: Duration = Duration::from_secs(120);
/// Bounds each wait for a part of a request body, and for space to write a response.
const STALL_TIMEOUT: Duration = Duration::from_secs(90);
/// When the node stops, an idle connection stays open this long, so that a busy client learns from a
/// response that it closes, instead of racing the close with a request.
const CLOSE_DELAY: Duration = Duration::from_millis(500);
const LINGER_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) struct HttpMetrics {
    responses: Family<[(&'static str, u16); 1], Counter>,
    /// The series of status 200 in `responses`, which saves most responses a search.
    ok_responses: Counter,
    connections: Gauge,
}

impl HttpMetrics {
    pub fn register(registry: &mut Registry) -> Arc<Self> {
        let responses = Family::<_, Counter>::default();
        let ok_responses = responses.get_or_create(&[("status", StatusCode::OK.as_u16())]).clone();
        let metrics = Self { responses, ok_responses, connections: Gauge::default() };
        registry.register("pagefork_http_responses", "HTTP responses", metrics.responses.clone());
        registry.register(
            "pagefork_http_connections",
            "Open HTTP and PostgreSQL connections, without WebSockets",
            metrics.connections.clone(),
        );
        Arc::new(metrics)
    }

    fn count_response(&self, status: StatusCode) {
        match status {
            StatusCode::OK => self.ok_responses.inc(),
            _ => self.responses.get_or_create(&[("status", status.as_u16())]).inc(),
        };
    }
}

#[derive(Clone)]
pub(crate) struct HttpServer {
    authenticator: Authenticator,
    hrana: HranaService,
    postgres: PostgresService,
    connections: Arc<ConnectionTable>,
    long_headers: Arc<ConnectionTable>,
    metrics: Arc<HttpMetrics>,
    is_closing: Arc<AtomicBool>,
}

impl HttpServer {
    pub fn new(
        authenticator: Authenticator,
        hrana: HranaService,
        postgres: PostgresService,
        memory: &NodeMemory,
        metrics: Arc<HttpMetrics>,
    ) -> Self {
        // The other half of the file descriptors is for other nodes and for temporary files.
        let descriptor_count = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / 2;
        let max_count = (memory.budget_bytes / BUDGET_BYTES_PER_CONNECTION).min(descriptor_count);
        Self {
            authenticator,
            hrana,
            postgres,
            connections: ConnectionTable::new(
                max_count as usize,
                CONNECTION_BYTES,
                memory.connections.clone(),
            ),
            long_headers: ConnectionTable::new(
                memory.budget_bytes.div_ceil(BUDGET_BYTES_PER_LONG_HEADER) as usize,
                LONG_HEADER_BYTES,
                memory.connections.clone(),
            ),
            metrics,
            is_closing: Arc::default(),
        }
    }

    pub async fn serve_http(
        self,
        mut listener: TcpListener,
        tls_acceptor: Option<TlsAcceptor>,
        router: Router,
        shutdown: ShutdownState,
    ) {
        // Builds each handler's service once instead of once per request.
        let router = router.with_state(());
        loop {
            let (stream, peer_address) = tokio::select! {
                biased;
                connection = Listener::accept(&mut listener) => connection,
                () = shutdown.closing.cancelled() => return self.is_closing.store(true, Relaxed),
            };
            let (close_sender, close_receiver) = oneshot::channel();
            let stop_handles = (close_receiver, shutdown.connections.token());
            let slot = self.connections.add_connection();
            let (server, tls_acceptor, router, task_slot) =
                (self.clone(), tls_acceptor.clone(), router.clone(), slot.clone());
            let connection = AbortOnDropHandle::new(tokio::spawn(async move {
                serve_connection(stream, tls_acceptor, &router, &server, &task_slot, stop_handles)
                    .await
            }));
            // A task of its own waits for the cancellation tokens, because each poll of one takes a lock.
            let (metrics, closing) = (self.metrics.clone(), shutdown.closing.clone());
            tokio::spawn(async move {
                metrics.connections.inc();
                let close_later = async {
                    closing.cancelled().await;
                    tokio::time::sleep(CLOSE_DELAY).await;
                    drop(close_sender);
                    std::future::pending().await
                };
                let result = tokio::select! {
                    result = slot.run_until_evicted(connection) => result,
                    result = close_later => result,
                };
                if let Some(Ok(Err(error))) = result {
                    tracing::debug!(%peer_address, %error, "HTTP connection failed");
                }
                metrics.connections.dec();
            });
        }
    }

    /// A connection belongs to the caller of its latest request, because a proxy reuses it for several tenants.
    /// Also returns the context of that caller's token, if it has one.
    async fn identify_owner(
        &self,
        headers: &HeaderMap,
    ) -> (ConnectionOwner, Option<Arc<TokenContext>>) {
        let authorization = headers.get(header::AUTHORIZATION);
        let Some(token) = authorization.and_then(|value| parse_bearer_token(value.as_bytes()))
        else {
            return (ConnectionOwner::Unauthenticated, None);
        };
        if let Some(context) = self.hrana.find_token_context(token) {
            return (ConnectionOwner::Tenant(context.tenant_id), Some(context));
        }
        let owner = match Box::pin(self.authenticator.identify_valid_actor(token)).await {
            Some(Actor::Admin { .. }) => ConnectionOwner::Admin,
            Some(Actor::Token { tenant_id, .. }) => ConnectionOwner::Tenant(tenant_id),
            None => ConnectionOwner::Unauthenticated,
        };
        (owner, None)
    }
}

/// hyper does not read a socket, and so misses its end, while a pipelined request is in its buffer.
async fn wait_for_disconnect(socket: BorrowedFd<'_>) {
    const POLL_INTERVAL: Duration = Duration::from_secs(5);
    #[cfg(target_os = "linux")]
    const FLAGS: PollFlags = PollFlags::RDHUP;
    #[cfg(not(target_os = "linux"))]
    const FLAGS: PollFlags = PollFlags::HUP;
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        if poll(&mut [PollFd::new(&socket, FLAGS)], Some(&Timespec::default())) == Ok(1) {
            return;
        }
    }
}

async fn serve_connection(
    stream: TcpStream,
    tls_acceptor: Option<TlsAcceptor>,
    router: &Router,
    server: &HttpServer,
    slot: &Arc<ConnectionSlot>,
    (close_receiver, work_token): (oneshot::Receiver<()>, TaskTrackerToken),
) -> Result<(), axum::BoxError> {
    stream.set_nodelay(true)?;
    let client_ip = stream.peer_addr()?.ip().to_canonical();
    let local_host = HeaderValue::try_from(stream.local_addr()?.to_string())?;
    // The end of the connection delimits an HTTP/1.0 body of unknown length. Until that body is complete, a
    // linger time of zero makes the kernel reset the connection instead, also if the process is killed.
    let (descriptor, has_undelimited_body) = (stream.as_raw_fd(), &AtomicBool::new(false));
    let set_linger = move |duration| {
        // SAFETY: this is called only while `stream`, which owns the descriptor, is open.
        let socket = unsafe { BorrowedFd::borrow_raw(descriptor) };
        rustix::net::sockopt::set_socket_linger(socket, duration)
    };
    let (allowance, work_tracker) = (&HeaderAllowance::new(), work_token.task_tracker().clone());
    let service = service_fn(|mut request: Request<Incoming>| {
        allowance.end_header();
        request.headers_mut().entry(header::HOST).or_insert_with(|| local_host.clone());
        if request.headers().contains_key(header::UPGRADE) {
            request.extensions_mut().insert(slot.clone());
        }
        if matches!(request.uri().path(), postgres_http::PATH | postgres_tunnel::PATH) {
            request.extensions_mut().insert(ClientConnection {
                ip: client_ip,
                slot: slot.clone(),
                _work_token: work_tracker.token(),
            });
        }
        let request = request.map(|body| Body::new(TimeoutBody::new(STALL_TIMEOUT, body)));
        async move {
            let _pending_request = PendingRequest::new();
            let (owner, context) = server.identify_owner(request.headers()).await;
            slot.set_owner(owner);
            let is_http_10 = request.version() == Version::HTTP_10;
            let mut response = route_request(&server.hrana, router, request, context).await;
            if is_http_10 && response.body().size_hint().exact().is_none() {
                has_undelimited_body.store(true, Relaxed);
                set_linger(Some(Duration::ZERO))?;
            }
            if server.is_closing.load(Relaxed) {
                let headers = response.headers_mut();
                headers.entry(header::CONNECTION).or_insert(HeaderValue::from_static("close"));
            }
            server.metrics.count_response(response.status());
            if response.status() != StatusCode::SWITCHING_PROTOCOLS {
                allowance.begin_header();
            }
            std::io::Result::Ok(response)
        }
    });
    let mut stream = match accept_stream(stream, tls_acceptor, HEADER_TIMEOUT).await? {
        (Protocol::Http, stream) => TimeoutWriter::new(LimitedInput::new(
            stream,
            allowance.clone(),
            slot.clone(),
            server.long_headers.clone(),
        )),
        (Protocol::Postgres { has_tls }, stream) => {
            let stream: Box<dyn Stream> = match stream {
                Either::Left(stream) => Box::new(TcpConnection::new(stream)?),
                Either::Right(stream) => stream,
            };
            let (postgres, slot) = (server.postgres.clone(), slot.clone());
            let set_tenant = move |tenant_id| slot.set_owner(ConnectionOwner::Tenant(tenant_id));
            Box::pin(postgres.serve_and_poll(stream, client_ip, has_tls, set_tenant)).await;
            return Ok(());
        }
    };
    stream.set_timeout(Some(STALL_TIMEOUT));
    let mut connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(HEADER_TIMEOUT)
        .max_buf_size(MAX_BUFFER_BYTES)
        .max_header_size(MAX_HEADER_BYTES)
        .serve_connection(TokioIo::new(Box::pin(stream)), service)
        .with_upgrades();
    let result = tokio::select! {
        biased;
        result = PrefetchedFuture(std::pin::Pin::new(&mut connection)) => result,
        // SAFETY: `connection` owns the descriptor until it completes.
        () = wait_for_disconnect(unsafe { BorrowedFd::borrow_raw(descriptor) }) => return Ok(()),
        _ = close_receiver => {
            std::pin::Pin::new(&mut connection).graceful_shutdown();
            (&mut connection).await
        }
    };
    drop(work_token);
    if result.is_err() && has_undelimited_body.load(Relaxed) {
        return Ok(result?);
    }

    // Closing a socket with unread input sends a reset, which destroys the error response before a
    // client that is still sending an oversized request can read it.
    if let Some(parts) = connection.into_parts() {
        let mut stream = parts.io.into_inner();
        stream.shutdown().await?;
        set_linger(None)?;
        let mut sink = tokio::io::sink();
        tokio::time::timeout(LINGER_TIMEOUT, tokio::io::copy(&mut stream, &mut sink)).await??;
    }
    Ok(result?)
}
