//! The HTTP endpoints of `node --health-listen`. They need no token, and work before the node has joined.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use anyhow::Result;
use axum::{Router, extract::State, http::StatusCode, routing::get, serve::Listener};
use futures_util::{FutureExt, future::BoxFuture};
use hyper::server::conn::http1;
use hyper_util::{rt::TokioIo, service::TowerToHyperService};
use pagefork_platform::TcpNetwork;
use tokio_util::sync::CancellationToken;

/// A connection serves one request, and is closed after this time in any case.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(10);

type ReadinessCheck = Box<dyn Fn() -> BoxFuture<'static, pagefork_types::Result<()>> + Send + Sync>;

#[derive(Default)]
pub struct HealthState {
    /// Present once the node serves.
    check: OnceLock<ReadinessCheck>,
    pub stopping: CancellationToken,
}

impl HealthState {
    pub fn set_readiness_check<F>(&self, check: impl Fn() -> F + Send + Sync + 'static)
    where
        F: Future<Output = pagefork_types::Result<()>> + Send + 'static,
    {
        self.check.get_or_init(|| Box::new(move || check().boxed()));
    }
}

pub async fn start_health_server(address: &str, state: Arc<HealthState>) -> Result<()> {
    let mut listener = TcpNetwork::bind_listener(address).await?;
    let router = Router::new().route("/livez", get("ok\n")).route("/healthz", get(check_readiness));
    let service = TowerToHyperService::new(router.with_state(state));
    tokio::spawn(async move {
        loop {
            let (stream, _) = Listener::accept(&mut listener).await;
            let connection = http1::Builder::new()
                .keep_alive(false)
                .serve_connection(TokioIo::new(stream), service.clone());
            tokio::spawn(tokio::time::timeout(CONNECTION_TIMEOUT, connection));
        }
    });
    Ok(())
}

async fn check_readiness(State(state): State<Arc<HealthState>>) -> (StatusCode, String) {
    let result = match state.check.get() {
        _ if state.stopping.is_cancelled() => Err("the node is stopping".to_owned()),
        None => Err("the node is starting, or waits to join the cluster".to_owned()),
        Some(check) => check().await.map_err(|error| error.message),
    };
    match result {
        Ok(()) => (StatusCode::OK, "ok\n".into()),
        Err(reason) => (StatusCode::SERVICE_UNAVAILABLE, reason + "\n"),
    }
}
