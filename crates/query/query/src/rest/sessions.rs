//! Lists and terminates a tenant's sessions on all query nodes.

use axum::{Json, response::Response};
use futures_util::{TryFutureExt, future::join_all};
use pagefork_api::{MAX_LIST_LIMIT, SessionList, SessionSummary, SlowStatement};
use pagefork_auth::Access;
use pagefork_hrana::{
    ListActivity, SessionPhase, SessionReport, StatementReport, TenantActivity, TerminateSession,
};
use pagefork_postgres::{BackendReport, ListBackends, TerminateBackend};
use pagefork_protocol::{
    cluster::NodeRole,
    tenant::{Engine, Principal},
};
use pagefork_types::{NodeId, Result, error};

use super::{
    cluster_metrics::wait_for_response,
    error::RestResult,
    page_response::create_sized_response,
    request::{RequestContext, RestRequest},
    token_id::format_token_id,
};

/// Requires the tenant token or the admin token.
async fn resolve_tenant(context: &RequestContext, name: &str) -> Result<(Access, Engine)> {
    let fetch_tenant =
        |access| context.fetch_tenant(access).map_ok(move |(info, _)| (access, info.engine));
    context.run_with_access(name, fetch_tenant).await
}

fn convert_backend_report(report: BackendReport) -> SessionReport {
    let BackendReport { id, branch, principal, state, duration, has_written, sql } = report;
    let phase = match state.as_str() {
        "idle" => SessionPhase::Idle,
        _ if state.starts_with("idle in transaction") => SessionPhase::IdleInTransaction,
        _ => SessionPhase::Active,
    };
    let statement = StatementReport { branch, principal, sql, duration, stage_times: None };
    SessionReport { id, phase, holds_lock: has_written, statement }
}

/// List a tenant's open sessions and recent slow statements
#[utoipa::path(get, path = "/v1/tenants/{tenant}/sessions", params(("tenant" = String, Path)),
    responses((status = 200, description = "The sessions", body = SessionList)))]
pub(super) async fn list_sessions(
    RestRequest { context, path: tenant, .. }: RestRequest<String>,
) -> RestResult<Response> {
    let (access, engine) = resolve_tenant(&context, &tenant).await?;
    let (tenant_id, cluster) = (access.tenant_id, &context.state.cluster);
    let node_ids = Vec::from_iter(cluster.get_map().list_nodes(NodeRole::Query).map(|it| it.id));
    let quota = context.state.client.get_tenant_quota(tenant_id);
    let permit = quota.clone().acquire_list_permit(MAX_LIST_LIMIT).await?;
    let send_request = |&id| async move {
        if engine == Engine::Sqlite {
            return wait_for_response(cluster.send_to_node(id, &ListActivity(tenant_id))).await;
        }
        let reports = wait_for_response(cluster.send_to_node(id, &ListBackends(tenant_id))).await?;
        let sessions = reports.into_iter().map(convert_backend_report).collect();
        Some(TenantActivity { sessions, slow_statements: Vec::new() })
    };
    let responses = join_all(Vec::from_iter(node_ids.iter().map(send_request))).await;
    let format_principal =
        |principal: Principal| principal.get_token().map(|(id, _)| format_token_id(tenant_id, id));
    let mut list = SessionList::default();
    for (node_id, response) in node_ids.iter().zip(responses) {
        let Some(activity) = response else {
            list.unreachable_node_ids.push(node_id.0);
            continue;
        };
        for SessionReport { id, phase, holds_lock, statement } in activity.sessions {
            let state = match phase {
                SessionPhase::Active => "active",
                SessionPhase::Idle => "idle",
                SessionPhase::IdleInTransaction => "idle_in_transaction",
            };
            list.sessions.push(SessionSummary {
                id: format!("{node_id}-{id:016x}"),
                branch: statement.branch,
                token_id: format_principal(statement.principal),
                state: state.into(),
                state_millis: statement.duration.as_millis() as u64,
                holds_write_lock: holds_lock,
                sql: statement.sql,
            });
        }
        for (statement, age) in activity.slow_statements.into_iter().rev() {
            let stage_millis = (statement.stage_times.unwrap_or_default().list_durations())
                .map(|(stage, duration)| (stage.get_name().into(), duration.as_millis() as u64))
                .filter(|&(_, millis)| millis > 0);
            list.slow_statements.push(SlowStatement {
                branch: statement.branch,
                token_id: format_principal(statement.principal),
                age_seconds: age.as_secs(),
                duration_millis: statement.duration.as_millis() as u64,
                stage_millis: stage_millis.collect(),
                sql: statement.sql,
            });
        }
    }
    list.sessions.sort_by_key(|it| std::cmp::Reverse((it.holds_write_lock, it.state_millis)));
    list.slow_statements.sort_by_key(|statement| statement.age_seconds);
    let lease = context.create_token_lease(access);
    Ok(create_sized_response(list, quota, Some((permit, MAX_LIST_LIMIT)), lease).await?)
}

/// Stop a session's statement, and fail its transaction and its later statements
#[utoipa::path(delete, path = "/v1/tenants/{tenant}/sessions/{session_id}",
    params(("tenant" = String, Path), ("session_id" = String, Path)),
    responses((status = 200, description = "Whether the session was open", body = bool,
        content_type = "application/json")))]
pub(super) async fn terminate_session(
    RestRequest { context, path: (tenant, id), .. }: RestRequest<(String, String)>,
) -> RestResult<Json<bool>> {
    let (Access { tenant_id, .. }, engine) = resolve_tenant(&context, &tenant).await?;
    let cluster = &context.state.cluster;
    let (node_id, session_id) = (id.split_once('-'))
        .and_then(|(node, session)| {
            Some((NodeId(node.parse().ok()?), u64::from_str_radix(session, 16).ok()?))
        })
        .ok_or_else(|| {
            error!(InvalidArgument, "session_id must be an id from the list of sessions")
        })?;
    if cluster.get_map().get_node(node_id).is_none_or(|it| it.descriptor.role != NodeRole::Query) {
        return Ok(Json(false));
    }
    let response = if engine == Engine::Sqlite {
        wait_for_response(
            cluster.send_to_node(node_id, &TerminateSession { tenant_id, session_id }),
        )
        .await
    } else {
        wait_for_response(cluster.send_to_node(node_id, &TerminateBackend(tenant_id, session_id)))
            .await
    };
    let was_open =
        response.ok_or_else(|| error!(OutcomeUnknown, "query node {node_id} did not respond"))?;
    Ok(Json(was_open))
}
