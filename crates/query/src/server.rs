//! The HTTP/1.1 listener. A client that stops sending or receiving loses its connection; a slow
//! handler does not.

use std::{convert::Infallible, sync::Arc, time::Duration};

use axum::{
    Router,
    http::{HeaderValue, Request, header},
    serve::Listener,
};
use hyper::{body::Incoming, server::conn::http1, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use prometheus_client::{
    metrics::{counter::Counter, family::Family, gauge::Gauge},
    registry::Registry,
};
use tokio::{
    io::AsyncWriteExt,
    net::{TcpListener, TcpStream},
    sync::Semaphore,
};
use tokio_io_timeout::TimeoutWriter;
use tokio_rustls::TlsAcceptor;
use tower::ServiceExt;

use crate::{timeout_body::TimeoutBody, tls::accept_stream};

/// Further connections wait in the listen backlog.
const MAX_CONNECTIONS: usize = 32_768;
const MAX_HEADER_BYTES: usize = 64 * 1024;
/// Bounds the wait for a request's headers, and so a connection's idle time. It exceeds the 90 s for
/// which common clients pool a connection, so that their requests do not race the close.
const HEADER_TIMEOUT: Duration = Duration::from_secs(120);
/// Bounds each wait for a part of a request body, and for space to write a response.
const STALL_TIMEOUT: Duration = Duration::from_secs(90);
const LINGER_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct HttpMetrics {
    responses: Family<[(&'static str, u16); 1], Counter>,
    connections: Gauge,
}

impl HttpMetrics {
    pub fn register(registry: &mut Registry) -> Arc<Self> {
        let metrics = Self::default();
        registry.register("pagefork_http_responses", "HTTP responses", metrics.responses.clone());
        registry.register(
            "pagefork_http_connections",
            "Open HTTP connections, without WebSockets",
            metrics.connections.clone(),
        );
        Arc::new(metrics)
    }
}

pub(crate) async fn serve_http(
    mut listener: TcpListener,
    tls_acceptor: Option<TlsAcceptor>,
    router: Router,
    metrics: Arc<HttpMetrics>,
) {
    // Builds each handler's service once instead of once per request.
    let router = router.with_state(());
    let permits = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    while let Ok(permit) = permits.clone().acquire_owned().await {
        let (stream, peer_address) = Listener::accept(&mut listener).await;
        let (tls_acceptor, router, metrics) =
            (tls_acceptor.clone(), router.clone(), metrics.clone());
        tokio::spawn(async move {
            metrics.connections.inc();
            if let Err(error) = serve_connection(stream, tls_acceptor, &router, &metrics).await {
                tracing::debug!(%peer_address, %error, "HTTP connection failed");
            }
            metrics.connections.dec();
            drop(permit);
        });
    }
}

async fn serve_connection(
    stream: TcpStream,
    tls_acceptor: Option<TlsAcceptor>,
    router: &Router,
    metrics: &HttpMetrics,
) -> Result<(), axum::BoxError> {
    stream.set_nodelay(true)?;
    let local_host = HeaderValue::try_from(stream.local_addr()?.to_string())?;
    let service = service_fn(|mut request: Request<Incoming>| {
        request.headers_mut().entry(header::HOST).or_insert_with(|| local_host.clone());
        let request = request.map(|body| TimeoutBody::new(STALL_TIMEOUT, body));
        async move {
            let response = router.clone().oneshot(request).await?;
            metrics.responses.get_or_create(&[("status", response.status().as_u16())]).inc();
            Ok::<_, Infallible>(response)
        }
    });
    let mut stream = TimeoutWriter::new(accept_stream(stream, tls_acceptor).await?);
    stream.set_timeout(Some(STALL_TIMEOUT));
    let mut connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(HEADER_TIMEOUT)
        .max_header_size(MAX_HEADER_BYTES)
        .serve_connection(TokioIo::new(Box::pin(stream)), service)
        .with_upgrades();
    let result = (&mut connection).await;

    // Closing a socket with unread input sends a reset, which destroys the error response before a
    // client that is still sending an oversized request can read it.
    if let Some(parts) = connection.into_parts() {
        let mut stream = parts.io.into_inner();
        stream.shutdown().await?;
        let mut sink = tokio::io::sink();
        tokio::time::timeout(LINGER_TIMEOUT, tokio::io::copy(&mut stream, &mut sink)).await??;
    }
    Ok(result?)
}
