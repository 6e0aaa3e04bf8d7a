//! The Hrana protocol, versions 1 to 3 in the JSON encoding, over HTTP and WebSocket.
//!
//! A *stream* is one SQL connection. Over HTTP, a *baton* identifies it between requests.
//!
//! Invariants:
//! - A stream that its baton can describe completely leaves nothing on any node.
//! - A statement that the client sent inside a transaction never runs outside it because of a
//!   failure of this system.

mod activity;
mod baton;
mod client_kind;
mod connection_table;
mod control_statements;
mod cursor;
mod forwarding;
mod held_chunks;
mod http;
mod http_message;
mod http_stream;
mod limits;
mod output;
mod path;
mod pinned_streams;
mod refused_request;
mod request;
mod session_url;
mod sql_store;
mod stream;
mod supervision;
mod token_context;
mod transaction_statements;
mod websocket;
mod work_tracker;

use std::sync::Arc;

pub use activity::{
    Activity, ListActivity, SessionPhase, SessionReport, StatementReport, TenantActivity,
    TerminateSession,
};
pub use connection_table::{ConnectionOwner, ConnectionSlot, ConnectionTable};
pub use limits::{MAX_REQUEST_BYTES, create_memory_limit};
use pagefork_auth::Authenticator;
use pagefork_membership::{Cluster, Homes};
use pagefork_protocol::tenant::Position;
use pagefork_rpc::{JoinSecret, Router, RpcClient};
use pagefork_sqlite::SqliteEngine;
use pagefork_store_client::BranchAddress;
use pagefork_types::RequestScope;
pub use path::format_branch_path;
pub use session_url::PublicOrigin;
pub use token_context::TokenContext;
use tokio::time::{self, Duration};
pub use websocket::transport::{InputAccount, WebSocket, accept_handshake, open_web_socket};
pub use work_tracker::WorkTracker;

use crate::{
    baton::BatonCipher, forwarding::ForwardedReplies, http_stream::HttpStream, limits::Limiter,
    pinned_streams::PinnedStreams, token_context::TokenContexts,
};

const SWEEP_INTERVAL: Duration = Duration::from_secs(1);

pub struct HranaConfig {
    pub engine: SqliteEngine,
    pub activity: Arc<Activity>,
    pub authenticator: Authenticator,
    pub cluster: Cluster,
    pub homes: Arc<Homes>,
    /// The address at which other nodes reach this one.
    pub address: String,
    pub public_origin: PublicOrigin,
    pub join_secret: JoinSecret,
    /// Bounds requests, responses and stored SQL. One tenant may use half of it.
    pub memory_limiter: Arc<Limiter>,
    pub work_tracker: WorkTracker,
}

struct Service {
    activity: Arc<Activity>,
    engine: SqliteEngine,
    authenticator: Authenticator,
    cluster: Cluster,
    homes: Arc<Homes>,
    /// Forwards long requests, so that they delay no other request between query nodes.
    bulk_rpc_client: RpcClient,
    address: String,
    public_origin: PublicOrigin,
    token_contexts: TokenContexts,
    baton_cipher: BatonCipher,
    stream_limiter: Arc<Limiter>,
    memory_limiter: Arc<Limiter>,
    pinned_streams: Arc<PinnedStreams<HttpStream>>,
    forwarded_replies: ForwardedReplies,
    work_tracker: WorkTracker,
}

/// The database that a request addresses, and its authenticated caller.
struct Target {
    branch: BranchAddress,
    position: Position,
    context: Arc<TokenContext>,
}

impl Target {
    fn new(context: Arc<TokenContext>, name: String, position: Position) -> Arc<Self> {
        let TokenContext { tenant_id, principal, .. } = *context;
        Arc::new(Self { branch: BranchAddress { tenant_id, principal, name }, position, context })
    }
}

impl Service {
    /// `token` has been authenticated as `branch.principal`, possibly by another node.
    fn create_target(&self, branch: BranchAddress, position: Position, token: &str) -> Arc<Target> {
        let context = self.create_token_context(token, None, branch.tenant_id, branch.principal);
        Target::new(context, branch.name, position)
    }

    async fn admit_websocket_request(&self, target: &Target) -> pagefork_types::Result<()> {
        target.admit_request().await?;
        self.work_tracker.admit_websocket_request()
    }
}

/// Serves the paths under `/db/`. They bypass the HTTP router, because they are nearly all requests.
#[derive(Clone)]
pub struct HranaService(Arc<Service>);

impl HranaService {
    /// Returns the limit of the memory for requests and responses.
    pub fn get_memory_limiter(&self) -> Arc<Limiter> {
        self.0.memory_limiter.clone()
    }

    pub fn serves_path(path: &str) -> bool {
        path.starts_with("/db/")
    }

    /// Returns `None` unless `token` is a tenant's, was used on this node within seconds, and is still valid.
    pub fn find_token_context(&self, token: &str) -> Option<Arc<TokenContext>> {
        self.0.token_contexts.find_context(token)
    }

    /// `context` is the result of [`Self::find_token_context`] for the request's token, or `None`.
    pub fn handle_request(
        &self,
        request: axum::extract::Request,
        context: Option<Arc<TokenContext>>,
    ) -> impl Future<Output = axum::response::Response> {
        RequestScope::new(http::handle_request(&self.0, request, context))
    }
}

/// Adds to `rpc_router` the routes by which query nodes forward requests to each other. Requires a
/// Tokio runtime.
pub fn create_hrana_service(config: HranaConfig, rpc_router: &mut Router) -> HranaService {
    let HranaConfig {
        activity,
        engine,
        authenticator,
        cluster,
        homes,
        address,
        public_origin,
        join_secret,
        memory_limiter,
        work_tracker,
    } = config;
    let service = Arc::new(Service {
        activity,
        engine,
        authenticator,
        bulk_rpc_client: cluster.get_rpc_client().create_separate_client(),
        cluster,
        homes,
        address,
        public_origin,
        token_contexts: TokenContexts::new(),
        baton_cipher: BatonCipher::new(&join_secret),
        stream_limiter: Limiter::new(limits::STREAM_LIMIT),
        memory_limiter,
        pinned_streams: Arc::default(),
        forwarded_replies: ForwardedReplies::default(),
        work_tracker,
    });
    forwarding::add_routes(&service, rpc_router);
    tokio::spawn(run_sweeps(service.clone()));
    HranaService(service)
}

async fn run_sweeps(service: Arc<Service>) {
    loop {
        time::sleep(SWEEP_INTERVAL).await;
        service.pinned_streams.remove_expired_streams(HttpStream::release_lock);
        service.token_contexts.remove_stale_contexts();
        service.forwarded_replies.remove_abandoned_replies();
        service.pinned_streams.remove_idle_streams(HttpStream::is_unusable);
    }
}
