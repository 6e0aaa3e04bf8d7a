//! The audit log. See journal/decisions/audit-log.md.
//!
//! Every REST request that can change something and has a genuine token becomes an event, whatever
//! its outcome. The exceptions are the bulk of all requests: forks that change no existing branch but a
//! throwaway, claims of setups, and deletions of throwaways.
//! An event goes to the node's log and to the `AuditQueue` before the response.

use std::sync::{Arc, OnceLock};

use axum::{
    Json,
    extract::{Request, State},
    http::{Method, Uri},
    middleware::Next,
    response::{IntoResponse, Response},
};
use pagefork_api::{self as api, AuditEventList, AuditOptions};
use pagefork_auth::{Actor, DataRead, redact_tokens};
use pagefork_protocol::audit::{AuditEvent, ListAuditEvents};
use pagefork_scheduler::{RequestKind, StageFutureExt};
use pagefork_types::{ErrorCode, RequestScope, TenantId, error};
use percent_encoding::{AsciiSet, CONTROLS, percent_decode_str, utf8_percent_encode};
use tokio::sync::oneshot;

use super::{
    RestState,
    audit_note::AuditNote,
    audit_queue::RunningEvent,
    error::{PublicCode, RestError, RestResult},
    paging::PageRequest,
    request::{NoFields, RequestContext, RestRequest, get_bearer_token},
    time::convert_to_api_time,
    token_id::format_token_id,
};

const MAX_FIELD_BYTES: usize = 512;
const MAX_METHOD_BYTES: usize = 16;
/// Covers the longest tenant name and the longest branch name with every byte encoded.
const MAX_PATH_BYTES: usize = 1024;
/// No route accepts more parameters, or needs a longer one.
const MAX_PARAMETER_COUNT: usize = 4;
const MAX_PARAMETER_BYTES: usize = 64;
const ENCODED_CHARACTERS: &AsciiSet =
    &CONTROLS.add(b' ').add(b'%').add(b'/').add(b'?').add(b'#').add(b'&');

/// Records its event when dropped, so also if the client leaves before the response.
struct PendingEvent {
    state: Arc<RestState>,
    event: AuditEvent,
    note: Arc<AuditNote>,
    channels: Option<(RunningEvent, oneshot::Sender<()>)>,
}

pub(super) async fn audit_request(
    State(state): State<Arc<RestState>>,
    mut request: Request,
    next: Next,
) -> Response {
    let (method, uri) = (request.method(), request.uri());
    let is_fork = method == Method::POST
        && ["/branches", "/setups"].iter().any(|suffix| uri.path().ends_with(suffix));
    let token = get_bearer_token(request.headers()).filter(|_| !method.is_safe() && !is_fork);
    let kind = if is_fork { RequestKind::Fork } else { RequestKind::Rest };
    let run_request = |request| RequestScope::new(next.run(request)).time_request(kind);
    let Some(token) = token else { return run_request(request).await };
    let Some(actor) = state.authenticator.identify_actor(token).await else {
        return run_request(request).await;
    };
    if let Err(mut error) = state.authenticator.check_refusal_limit(token).await {
        // `TenantNotFound` is final for a key, and only the handler can store that outcome.
        if error.code == ErrorCode::TenantNotFound
            && request.headers().contains_key(api::IDEMPOTENCY_KEY_HEADER)
        {
            error = error!(
                QuotaExceeded,
                "this token has too many refused requests, so no outcome is stored for the Idempotency-Key: {}",
                error.message
            );
        }
        return RestError::from(error).into_response();
    }
    let event = create_event(&state, actor, method, uri);
    let (pending, durability) = PendingEvent::begin(state, event).await;
    request.extensions_mut().insert(pending.note.clone());
    pending.finish(run_request(request).await, durability).await
}

/// Runs `operation` as an event, for a fork that [`audit_request`] has exempted by its path.
pub(super) async fn audit_fork(
    context: &RequestContext,
    tenant: &str,
    detail: String,
    operation: impl Future<Output = Response>,
) -> Response {
    let (state, token) = (&context.state, get_bearer_token(&context.headers).unwrap_or_default());
    let actor = state.authenticator.identify_actor(token).await;
    let (Some(actor), Ok(uri)) = (actor, format!("/v1/tenants/{tenant}/branches").parse()) else {
        return operation.await;
    };
    let event = create_event(state, actor, &Method::POST, &uri);
    let (pending, durability) = PendingEvent::begin(state.clone(), event).await;
    pending.note.detail.get_or_init(|| detail);
    pending.finish(operation.await, durability).await
}

impl PendingEvent {
    async fn finish(mut self, response: Response, durability: oneshot::Receiver<()>) -> Response {
        self.event.outcome =
            response.extensions().get().map_or("ok", |&PublicCode(code)| code).to_owned();
        drop(self);
        let _ = durability.await;
        response
    }

    /// The receiver resolves once the completed event is durable.
    async fn begin(state: Arc<RestState>, event: AuditEvent) -> (Self, oneshot::Receiver<()>) {
        let running_event = state.audit_queue.clone().begin_event(&event).await;
        let (durability_sender, durability) = oneshot::channel();
        let channels = Some((running_event, durability_sender));
        (Self { state, event, note: Arc::default(), channels }, durability)
    }
}

impl Drop for PendingEvent {
    fn drop(&mut self) {
        let channels = self.channels.take().filter(|_| self.note.is_exempt.get().is_none());
        let Some((running_event, durability_sender)) = channels else { return };
        let get_note =
            |note: &OnceLock<String>| note.get().map(|text| sanitize_field(text, MAX_FIELD_BYTES));
        let event = AuditEvent {
            time: self.state.environment.clock.get_time(),
            tenant: get_note(&self.note.tenant).or(self.event.tenant.take()),
            detail: get_note(&self.note.detail),
            ..self.event.clone()
        };
        let AuditEvent { actor, tenant, action, detail, outcome, .. } = &event;
        tracing::info!(target: "audit", actor, tenant, action, detail, outcome);
        running_event.complete_event(event, durability_sender);
    }
}

/// Returns the ID of the actor's share of the log, and its name. An admin token has one share for its reads and
/// one for its actions, with IDs that no tenant has.
fn describe_actor(actor: Actor, is_read: bool) -> (Option<TenantId>, String) {
    match actor {
        Actor::Admin { key_id, name } => {
            let share_id = TenantId(u64::MAX - 2 * key_id - u64::from(is_read));
            (
                Some(share_id),
                format!("admin:{}", name.map_or(key_id.to_string(), |it| it.to_string())),
            )
        }
        Actor::Token { tenant_id, token_id } => {
            (Some(tenant_id), format!("token:{}", format_token_id(tenant_id, token_id)))
        }
    }
}

pub(super) async fn record_read(state: Arc<RestState>, read: DataRead) {
    let (actor_tenant_id, actor) = describe_actor(read.actor, true);
    let event = AuditEvent {
        time: state.environment.clock.get_time(),
        actor_tenant_id,
        actor,
        tenant: Some(read.tenant_name),
        action: read.action.to_owned(),
        detail: None,
        outcome: "ok".to_owned(),
    };
    let (pending, durability) = PendingEvent::begin(state, event).await;
    drop(pending);
    let _ = durability.await;
}

/// Returns the event of a request that has not ended.
fn create_event(state: &RestState, actor: Actor, method: &Method, uri: &Uri) -> AuditEvent {
    let (actor_tenant_id, actor) = describe_actor(actor, false);
    // The path and the query are normalized, so that no spelling of a request hides a part of it.
    let encode_text =
        |text: &str| utf8_percent_encode(&redact_tokens(text), ENCODED_CHARACTERS).to_string();
    let segments = uri
        .path()
        .split('/')
        .map(|segment| encode_text(&percent_decode_str(segment).decode_utf8_lossy()));
    let path = sanitize_field(&Vec::from_iter(segments).join("/"), MAX_PATH_BYTES);
    let method = sanitize_field(method.as_str(), MAX_METHOD_BYTES);
    let mut action = format!("{method} {path}");
    let parameters = form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes());
    for (index, (name, value)) in parameters.take(MAX_PARAMETER_COUNT).enumerate() {
        action.push(if index == 0 { '?' } else { '&' });
        action += &sanitize_field(&encode_text(&format!("{name}={value}")), MAX_PARAMETER_BYTES);
    }
    let tenant = path.strip_prefix("/v1/tenants/").and_then(|it| it.split('/').next());
    AuditEvent {
        time: state.environment.clock.get_time(),
        actor_tenant_id,
        actor,
        tenant: tenant.map(|tenant| sanitize_field(tenant, MAX_FIELD_BYTES)),
        action,
        detail: None,
        outcome: "outcome_unknown".to_owned(),
    }
}

fn sanitize_field(text: &str, max_bytes: usize) -> String {
    let text = redact_tokens(text);
    text[..text.floor_char_boundary(max_bytes)].to_owned()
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
