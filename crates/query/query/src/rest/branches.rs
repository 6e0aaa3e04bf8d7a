//! A name that is only looked up is validated here too, so that no oversized name reaches the log.

use axum::{
    Json,
    http::{StatusCode, header},
    response::{IntoResponse, Response},
};
use pagefork_api::{
    Branch, BranchList, CreateBranchRequest, DeleteBranchOptions, Deletion, LSN_HEADER,
    ListOptions, ReadPageOptions, ResetBranchRequest, UndeleteBranchRequest, UpdateBranchRequest,
};
use pagefork_auth::{Access, TokenLease};
use pagefork_protocol::{
    lookup::{ListBranches, ListDeletedBranches},
    record::{Fork, OrphanContent, Record, RecordOutcome},
    tenant::{BranchInfo, Engine, Position, TtlOrigin},
};
use pagefork_store_client::{BranchAddress, ListPermit};
use pagefork_types::{
    ErrorCode, Lsn, PageNumber, Result, TimelineId, ensure, error, validate_branch_name,
};

use super::{
    audit::audit_fork,
    error::{RestResult, create_outcome_error},
    page_response::create_page_response,
    paging::PageRequest,
    replaced_positions::name_replaced_timeline,
    request::{NoFields, RequestContext, RestRequest},
    time::{convert_from_api_time, convert_to_api_time},
};

/// Git forbids ':' in a branch name.
pub(super) const SETUP_NAME_PREFIX: &str = "pagefork:setup-";

/// The names of a tenant and a branch.
type BranchPath = (String, String);

/// Fork a branch
///
/// Without `lsn` or `timestamp`, the fork contains every commit acknowledged before the request.
#[utoipa::path(post, path = "/v1/tenants/{tenant}/branches", params(("tenant" = String, Path)),
    request_body = Option<CreateBranchRequest>,
    responses(
        (status = 201, description = "The new branch", body = Branch),
        (status = 200, description = "The existing branch, for `if_not_exists`", body = Branch)))]
pub(super) async fn create_branch(
    RestRequest { mut context, path: tenant, body, .. }: RestRequest<String, CreateBranchRequest>,
) -> RestResult<Response> {
    let existing_name = body.name.as_deref().filter(|_| body.replace || body.if_not_exists);
    let audit_detail = match existing_name {
        Some(name) if has_later_ttl(&context, &tenant, name).await => {
            serde_json::to_string(&body).ok()
        }
        _ => None,
    };
    let fork = Fork {
        name: body.name.map(check_new_name).transpose()?,
        parent: body.parent.map_or_else(|| context.get_default_parent(), check_name)?,
        position: parse_position(body.lsn, body.timestamp)?,
        ttl_seconds: body.ttl_seconds,
        if_not_exists: body.if_not_exists,
    };
    context.admit_fork(&tenant, &fork).await?;
    let content = match (body.empty, body.postgres_version) {
        (false, None) => OrphanContent::ParentPages,
        (false, Some(_)) => {
            return Err(error!(InvalidArgument, "postgres_version requires empty").into());
        }
        (true, None) => OrphanContent::Empty,
        (true, Some(version)) => {
            let check_version = |access| {
                let (context, parent) = (&context, &fork.parent);
                async move {
                    context.fetch_branch(access, parent).await?;
                    context.state.postgres.select_engine(Some(version)).await
                }
            };
            Box::pin(context.run_with_access(&tenant, check_version)).await?;
            OrphanContent::EmptyPostgres(version)
        }
    };
    let record = match body.orphan || body.empty {
        is_orphan if body.pinned && (is_orphan || body.replace) => {
            return Err(error!(InvalidArgument, "pinned excludes orphan, empty and replace").into());
        }
        false if body.pinned => Record::PinnedFork(fork),
        false if body.replace => Record::ReplaceBranch(fork),
        false => Record::Fork(fork),
        true if body.replace || body.if_not_exists => {
            return Err(error!(
                InvalidArgument,
                "orphan and empty exclude replace and if_not_exists"
            )
            .into());
        }
        true if body.empty && fork.position != Position::Head => {
            return Err(error!(InvalidArgument, "empty excludes lsn and timestamp").into());
        }
        true => Record::CreateOrphan { fork, content },
    };
    let append = async { append_branch_record(&context, &tenant, record).await.into_response() };
    Ok(match audit_detail {
        Some(detail) => Box::pin(audit_fork(&context, &tenant, detail, append)).await,
        None => append.await,
    })
}

/// Returns whether `name` may be a branch that is no throwaway, but that a fork can delete or renew.
async fn has_later_ttl(context: &RequestContext, tenant: &str, name: &str) -> bool {
    match context.run_with_access(tenant, |access| context.fetch_branch(access, name)).await {
        Ok(info) => {
            info.expires_at.is_some() && !info.ttl_origin.is_some_and(TtlOrigin::is_throwaway)
        }
        Err(error) => error.code == ErrorCode::Unavailable,
    }
}

/// List the branches that the token can see, or the restorable ones
#[utoipa::path(get, path = "/v1/tenants/{tenant}/branches",
    params(("tenant" = String, Path), ListOptions),
    responses((status = 200, description = "One page", body = BranchList)))]
pub(super) async fn list_branches(
    RestRequest { context, path: tenant, query, .. }: RestRequest<String, NoFields, ListOptions>,
) -> RestResult<Response> {
    let page = PageRequest::parse(&query)?;
    let fetch_page = |access| fetch_branches(&context, &tenant, access, &page, query.deleted);
    let (mut branches, permit, lease) = context.run_with_access(&tenant, fetch_page).await?;
    let next_cursor =
        page.truncate_to_page(&mut branches, |branch| (&branch.name, branch.timeline_id));
    let entry_count = branches.len();
    Ok(create_page_response(&BranchList { branches, next_cursor }, entry_count, permit, lease))
}

async fn fetch_branches(
    context: &RequestContext,
    tenant: &str,
    access @ Access { tenant_id, principal, .. }: Access,
    page: &PageRequest,
    deleted: bool,
) -> Result<(Vec<Branch>, ListPermit, TokenLease)> {
    let cluster = &context.state.cluster;
    let (after, limit) = (page.after.clone(), page.get_fetch_limit());
    let permit =
        context.state.client.get_tenant_quota(tenant_id).acquire_list_permit(limit).await?;
    if !deleted {
        let after = after.map(|(name, _)| name);
        let request = ListBranches { tenant_id, principal, after, limit };
        let branches = cluster.query_tenant(&request).await?;
        let branches = branches.into_iter().map(|info| describe_branch(context, tenant, info));
        return Ok((branches.collect(), permit, context.create_token_lease(access)));
    }
    let after = after.map(|(name, id)| (name, TimelineId(id)));
    let request = ListDeletedBranches { tenant_id, principal, after, limit };
    let branches = cluster.query_tenant(&request).await?.into_iter().map(|info| {
        let deletion = Deletion {
            replaced: info.was_replaced,
            deleted_at: convert_to_api_time(info.deleted_at),
            restorable_until: convert_to_api_time(info.restorable_until),
        };
        Branch { deletion: Some(deletion), ..describe_branch(context, tenant, info.branch) }
    });
    Ok((branches.collect(), permit, context.create_token_lease(access)))
}

/// Get a branch
#[utoipa::path(get, path = "/v1/tenants/{tenant}/branches/{branch}",
    params(("tenant" = String, Path), ("branch" = String, Path)),
    responses((status = 200, description = "The branch", body = Branch)))]
pub(super) async fn get_branch(
    RestRequest { context, path: (tenant, name), .. }: RestRequest<BranchPath>,
) -> RestResult<Json<Branch>> {
    let info =
        context.run_with_access(&tenant, |access| context.fetch_branch(access, &name)).await?;
    Ok(Json(describe_branch(&context, &tenant, info)))
}

/// Change a branch's TTL or protection
///
/// Protecting a branch removes its TTL.
#[utoipa::path(patch, path = "/v1/tenants/{tenant}/branches/{branch}",
    params(("tenant" = String, Path), ("branch" = String, Path)),
    request_body = UpdateBranchRequest,
    responses((status = 200, description = "The branch", body = Branch)))]
pub(super) async fn update_branch(
    request: RestRequest<BranchPath, UpdateBranchRequest>,
) -> RestResult<(StatusCode, Json<Branch>)> {
    let RestRequest { context, path: (tenant, name), body, .. } = request;
    context.set_audit_detail(&body);
    let UpdateBranchRequest { ttl_seconds, protected } = body;
    let record = Record::UpdateBranch { name: check_name(name)?, ttl_seconds, protected };
    append_branch_record(&context, &tenant, record).await
}

/// Point a branch at a new timeline
///
/// Its name, URL and tokens stay. Its children are unaffected, and its open transactions fail.
#[utoipa::path(post, path = "/v1/tenants/{tenant}/branches/{branch}/reset",
    params(("tenant" = String, Path), ("branch" = String, Path)),
    request_body = ResetBranchRequest,
    responses((status = 200, description = "The branch", body = Branch)))]
pub(super) async fn reset_branch(
    request: RestRequest<BranchPath, ResetBranchRequest>,
) -> RestResult<(StatusCode, Json<Branch>)> {
    let RestRequest { context, path: (tenant, name), body, .. } = request;
    context.set_audit_detail(&body);
    let (name, position) = (check_name(name)?, parse_position(body.lsn, body.timestamp)?);
    let record = match body.source {
        Some(source) => Record::ResetBranch { name, source: check_name(source)?, position },
        None if position == Position::Head => Record::ResetToParent { name },
        None => Record::ResetBranch { source: name.clone(), name, position },
    };
    append_branch_record(&context, &tenant, record).await
}

/// Delete a branch
///
/// Its children are unaffected. Unless it has had a TTL since its creation, it stays
/// restorable for `retention_seconds`.
#[utoipa::path(delete, path = "/v1/tenants/{tenant}/branches/{branch}",
    params(("tenant" = String, Path), ("branch" = String, Path), DeleteBranchOptions),
    responses((status = 204, description = "Deleted")))]
pub(super) async fn delete_branch(
    request: RestRequest<BranchPath, NoFields, DeleteBranchOptions>,
) -> RestResult<StatusCode> {
    let RestRequest { context, path: (tenant, name), query, .. } = request;
    let (name, timeline_id) = (check_name(name)?, query.timeline_id.map(TimelineId));
    let record = match (query.purge, timeline_id) {
        (true, _) => Record::PurgeBranch { name, timeline_id },
        (false, None) => Record::DeleteBranch { name, purge: false },
        (false, Some(_)) => {
            return Err(error!(InvalidArgument, "timeline_id requires purge=true").into());
        }
    };
    if let RecordOutcome::BranchDeleted { was_throwaway: true } =
        context.append_record(&tenant, record).await?
    {
        context.exempt_from_audit();
    }
    Ok(StatusCode::NO_CONTENT)
}

/// Restore a deleted branch, or a timeline that a reset replaced
#[utoipa::path(post, path = "/v1/tenants/{tenant}/branches/{branch}/undelete",
    params(("tenant" = String, Path), ("branch" = String, Path)),
    request_body = Option<UndeleteBranchRequest>,
    responses((status = 200, description = "The branch", body = Branch)))]
pub(super) async fn undelete_branch(
    request: RestRequest<BranchPath, UndeleteBranchRequest>,
) -> RestResult<(StatusCode, Json<Branch>)> {
    let RestRequest { context, path: (tenant, name), body, .. } = request;
    context.set_audit_detail(&body);
    let record = Record::RestoreBranch {
        name: check_name(name)?,
        timeline_id: body.timeline_id.map(TimelineId),
        new_name: body.new_name.map(check_new_name).transpose()?,
    };
    append_branch_record(&context, &tenant, record).await
}

/// Read a page from a storage node
///
/// Pages are numbered from 0. One that was never written, or lies past the end, is all zeros.
#[utoipa::path(get, path = "/v1/tenants/{tenant}/branches/{branch}/pages/{page_number}",
    params(("tenant" = String, Path), ("branch" = String, Path), ("page_number" = u32, Path),
        ReadPageOptions),
    responses((status = 200, description = "The page", content_type = "application/octet-stream",
        headers(("Pagefork-Lsn" = u64, description = "The position that was read")))))]
pub(super) async fn read_page(
    request: RestRequest<(String, String, String), NoFields, ReadPageOptions>,
) -> RestResult<impl IntoResponse> {
    let RestRequest { context, path: (tenant, name, page_number), query, .. } = request;
    let (name, position) = (check_name(name)?, parse_position(query.lsn, None)?);
    let page_number =
        page_number.parse().ok().filter(|&number| number < PageNumber::MAX).ok_or_else(|| {
            let max_page_number = PageNumber::MAX - 1;
            error!(
                InvalidArgument,
                "page_number={page_number:.30} must be from 0 to {max_page_number}"
            )
        })?;
    let client = &context.state.client;
    let open_snapshot = |Access { tenant_id, principal, .. }| {
        let branch = BranchAddress { tenant_id, principal, name: name.clone() };
        async move { Ok((principal, client.open_snapshot(&branch, position).await?)) }
    };
    let (principal, snapshot) = context.run_with_access(&tenant, open_snapshot).await?;
    if snapshot.get_info().engine != Engine::Sqlite
        && !pagefork_postgres::can_read_verifiers(principal)
    {
        return Err(error!(
            PermissionDenied,
            "the pages of a PostgreSQL branch contain password verifiers, and require the tenant token"
        ).into());
    }
    let start = std::time::Instant::now();
    let page = snapshot.read_page_uncached(page_number).await?;
    let timing =
        [("server-timing", format!("storage;dur={:.3}", start.elapsed().as_secs_f64() * 1e3))];
    let content_type = [(header::CONTENT_TYPE, "application/octet-stream")];
    Ok((content_type, [(LSN_HEADER, snapshot.get_info().lsn.0)], timing, page))
}

pub(super) fn check_name(name: String) -> Result<String> {
    validate_branch_name(&name).map(|()| name)
}

fn check_new_name(name: String) -> Result<String> {
    ensure!(
        !name.starts_with(SETUP_NAME_PREFIX),
        InvalidArgument,
        "branch names that begin with {SETUP_NAME_PREFIX:?} are reserved for setup keys"
    );
    check_name(name)
}

pub(super) fn parse_position(
    lsn: Option<u64>,
    timestamp: Option<jiff::Timestamp>,
) -> Result<Position> {
    match (lsn, timestamp) {
        (None, None) => Ok(Position::Head),
        (Some(lsn), None) => Ok(Position::Lsn(Lsn(lsn))),
        (None, Some(time)) => Ok(Position::Timestamp(convert_from_api_time(time))),
        (Some(_), Some(_)) => {
            Err(error!(InvalidArgument, "give either lsn or timestamp, not both"))
        }
    }
}

async fn append_branch_record(
    context: &RequestContext,
    tenant: &str,
    record: Record,
) -> RestResult<(StatusCode, Json<Branch>)> {
    let source = match &record {
        Record::Fork(Fork { parent: source, position, .. })
        | Record::ResetBranch { source, position, .. }
            if *position != Position::Head =>
        {
            Some((source.clone(), *position))
        }
        _ => None,
    };
    let outcome = match (context.append_record(tenant, record).await, source) {
        (Err(error), Some((name, position))) => {
            Err(Box::pin(name_replaced_timeline(context, (tenant, &name), position, error)).await)
        }
        (outcome, _) => outcome,
    };
    match outcome? {
        RecordOutcome::Branch { branch, created } => {
            let status = if created { StatusCode::CREATED } else { StatusCode::OK };
            Ok((status, Json(describe_branch(context, tenant, *branch))))
        }
        outcome => Err(create_outcome_error(&outcome).into()),
    }
}

pub(super) fn describe_branch(context: &RequestContext, tenant: &str, info: BranchInfo) -> Branch {
    let url = context.format_branch_url(
        info.tenant_id,
        tenant,
        &info.name,
        info.engine,
        info.has_nested_name,
    );
    Branch {
        id: info.id.0,
        pooled_url: pagefork_postgres::format_pooled_url(&url),
        url,
        name: info.name,
        tenant_id: info.tenant_id.0,
        timeline_id: info.timeline_id.0,
        parent: info.parent,
        parent_id: info.parent_id.map(|id| id.0),
        may_delete: !info.is_deletion_denied,
        fork_lsn: info.fork_lsn.0,
        head_lsn: info.head_lsn.0,
        logical_bytes: info.logical_bytes,
        postgres_version: info.engine.get_postgres_version(),
        protected: info.protected,
        pinned: info.ttl_origin == Some(TtlOrigin::Pinned),
        created_at: convert_to_api_time(info.created_at),
        expires_at: info.expires_at.map(convert_to_api_time),
        ttl_origin: info.expires_at.map(|_| match info.ttl_origin.unwrap_or_default() {
            TtlOrigin::Creation | TtlOrigin::Pinned => pagefork_api::TtlOrigin::Creation,
            TtlOrigin::Update => pagefork_api::TtlOrigin::Update,
            TtlOrigin::Unknown => pagefork_api::TtlOrigin::Unknown,
        }),
        deletion: None,
    }
}
