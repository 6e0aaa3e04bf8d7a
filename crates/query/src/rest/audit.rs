//! The audit log. See journal/audit-log.md.
//!
//! Every REST request that can change something and has a genuine token becomes an event, whatever
//! its outcome. The exceptions are the bulk of all requests: forks, and deletions of branches with a
//! TTL. An event goes to the node's log at once, and to the controller in the background.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use axum::{
    Json,
    extract::{Request, State},
    http::{Method, Uri},
    middleware::Next,
    response::Response,
};
use pagefork_api::{self as api, AuditEventList, AuditOptions};
use pagefork_auth::{Actor, redact_tokens};
use pagefork_membership::Cluster;
use pagefork_platform::Environment;
use pagefork_protocol::audit::{AppendAuditEvents, AuditEvent, ListAuditEvents};
use pagefork_types::RequestScope;
use prometheus_client::{metrics::counter::Counter, registry::Registry};
use tokio::{sync::mpsc, time};

use super::{
    RestState,
    error::{PublicCode, RestResult},
    paging::PageRequest,
    request::{NoFields, RestRequest, get_bearer_token},
    time::convert_to_api_time,
    tokens::format_token_id,
};

const MAX_QUEUED_EVENTS: usize = 16_384;
const MAX_BATCH_EVENTS: usize = 512;
/// Bounds the controller's writes for one query node.
const BATCH_INTERVAL: Duration = Duration::from_millis(100);
const MAX_FIELD_BYTES: usize = 512;

pub(crate) struct AuditQueue {
    sender: mpsc::Sender<AuditEvent>,
    dropped_events: Counter,
}

impl AuditQueue {
    pub fn start(environment: Environment, cluster: Cluster, registry: &mut Registry) -> Self {
        let (sender, mut receiver) = mpsc::channel(MAX_QUEUED_EVENTS);
        tokio::spawn(async move {
            let mut events = Vec::new();
            while receiver.recv_many(&mut events, MAX_BATCH_EVENTS).await > 0 {
                let batch_id = environment.random.generate_u64();
                let batch = AppendAuditEvents { batch_id, events: std::mem::take(&mut events) };
                while let Err(error) = cluster.submit_to_controller(&batch).await {
                    tracing::warn!(%error, "cannot store audit events yet");
                    time::sleep(BATCH_INTERVAL).await;
                }
                time::sleep(BATCH_INTERVAL).await;
            }
        });
        let dropped_events = Counter::default();
        let help = "Audit events that only this node's log holds, because the queue was full";
        registry.register("pagefork_audit_events_dropped", help, dropped_events.clone());
        Self { sender, dropped_events }
    }
}

/// What a handler adds to its request's event. Bodies are not recorded, because one may hold a secret.
#[derive(Default)]
pub(super) struct AuditNote {
    /// For a request whose path names no tenant.
    pub tenant: OnceLock<String>,
    pub detail: OnceLock<String>,
    pub is_exempt: OnceLock<()>,
}

/// Records its event when dropped, so also if the client leaves before the response.
struct PendingEvent {
    state: Arc<RestState>,
    actor: Actor,
    method: Method,
    uri: Uri,
    note: Arc<AuditNote>,
    outcome: &'static str,
}

pub(super) async fn audit_request(
    State(state): State<Arc<RestState>>,
    mut request: Request,
    next: Next,
) -> Response {
    let (method, uri) = (request.method(), request.uri());
    let is_fork = method == Method::POST && uri.path().ends_with("/branches");
    let token = get_bearer_token(request.headers()).filter(|_| !method.is_safe() && !is_fork);
    let run_request = |request| RequestScope::new(next.run(request));
    let Some(token) = token else { return run_request(request).await };
    let Some(actor) = state.authenticator.identify_actor(token).await else {
        return run_request(request).await;
    };
    let (method, uri, note) = (request.method().clone(), request.uri().clone(), Arc::default());
    let mut event = PendingEvent { state, actor, method, uri, note, outcome: "outcome_unknown" };
    request.extensions_mut().insert(event.note.clone());
    let response = run_request(request).await;
    event.outcome = response.extensions().get().map_or("ok", |&PublicCode(code)| code);
    response
}

impl Drop for PendingEvent {
    fn drop(&mut self) {
        if self.note.is_exempt.get().is_some() {
            return;
        }
        let (actor_tenant_id, actor) = match self.actor {
            Actor::Admin { key_id } => (None, format!("admin:{key_id}")),
            Actor::Token { tenant_id, token_id } => {
                (Some(tenant_id), format!("token:{}", format_token_id(tenant_id, token_id)))
            }
        };
        let path = self.uri.path_and_query().map_or("", |path| path.as_str());
        let tenant =
            self.uri.path().strip_prefix("/v1/tenants/").and_then(|it| it.split('/').next());
        let event = AuditEvent {
            time: self.state.environment.clock.get_time(),
            actor_tenant_id,
            actor,
            tenant: self.note.tenant.get().map(String::as_str).or(tenant).map(sanitize_field),
            action: sanitize_field(&format!("{} {path}", self.method)),
            detail: self.note.detail.get().map(|detail| sanitize_field(detail)),
            outcome: self.outcome.to_owned(),
        };
        let AuditEvent { actor, tenant, action, detail, outcome, .. } = &event;
        tracing::info!(target: "audit", actor, tenant, action, detail, outcome);
        let queue = &self.state.audit_queue;
        if queue.sender.try_send(event).is_err() {
            queue.dropped_events.inc();
        }
    }
}

fn sanitize_field(text: &str) -> String {
    let text = redact_tokens(text);
    text[..text.floor_char_boundary(MAX_FIELD_BYTES)].to_owned()
}

/// List administrative actions, newest first (admin)
#[utoipa::path(get, path = "/v1/audit", params(AuditOptions),
    responses((status = 200, description = "One page", body = AuditEventList)))]
pub(super) async fn list_audit_events(
    RestRequest { context, query, .. }: RestRequest<(), NoFields, AuditOptions>,
) -> RestResult<Json<AuditEventList>> {
    context.require_admin(None)?;
    let page = PageRequest::new(query.limit, query.cursor.as_deref())?;
    let (before_id, limit) = (page.after.as_ref().map(|&(_, id)| id), page.get_fetch_limit());
    let request = ListAuditEvents { tenant: query.tenant, before_id, limit };
    let mut events = context.state.cluster.query_controller(&request).await?;
    let next_cursor = page.truncate_to_page(&mut events, |(id, _)| ("", *id));
    let events = events.into_iter().map(|(id, event)| {
        let AuditEvent { time, actor, tenant, action, detail, outcome, .. } = event;
        api::AuditEvent {
            id,
            time: convert_to_api_time(time),
            actor,
            tenant,
            action,
            detail,
            outcome,
        }
    });
    Ok(Json(AuditEventList { events: events.collect(), next_cursor }))
}
