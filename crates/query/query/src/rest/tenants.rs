use std::sync::Arc;

use axum::{Json, http::StatusCode};
use pagefork_api::{
    CreateTenantRequest, CreatedTenant, DeleteOptions, Engine, IDEMPOTENCY_KEY_HEADER, ListOptions,
    MoveTenantRequest, Tenant, TenantList, TenantSummary, UndeleteTenantRequest,
    UpdateTenantRequest,
};
use pagefork_auth::Access;
use pagefork_protocol::{
    directory::{
        CreateTenant, DeleteTenant, DeleteTenantById, DirectoryEntry, ListTenants, PurgeTenant,
        RestoreTenant,
    },
    lookup::{GetBranch, GetTenant},
    quota::Quota,
    record::{Fork, OrphanContent, Record, RecordOutcome},
    tenant::{self, Position, Principal, TenantInfo, TenantSettings, TenantSettingsUpdate},
    tenant_moves::MoveTenant,
};
use pagefork_types::{
    Error, ErrorCode, MAIN_BRANCH, PartitionId, RequestScope, Result, TenantId, error,
    validate_branch_name, validate_tenant_name,
};

use super::{
    RestState,
    error::{RestResult, create_outcome_error},
    idempotency::append_record_once,
    paging::PageRequest,
    request::{NoFields, RequestContext, RestRequest},
    request_key::{create_request_key, find_legacy_key},
    time::convert_to_api_time,
    tokens::{create_initial_token, list_admin_creators},
};

/// Create a tenant with a protected, empty branch `main` (admin)
#[utoipa::path(post, path = "/v1/tenants", request_body = CreateTenantRequest,
    responses((status = 201, description = "The tenant and its token", body = CreatedTenant)))]
pub(super) async fn create_tenant(
    RestRequest { context, body, .. }: RestRequest<(), CreateTenantRequest>,
) -> RestResult<(StatusCode, Json<CreatedTenant>)> {
    context.set_audit_tenant(&body.name);
    context.set_audit_detail(&body);
    context.require_admin(None)?;
    let CreateTenantRequest {
        name,
        engine,
        postgres_version,
        retention_seconds,
        default_ttl_seconds,
        quota,
        initial_branch,
    } = body;
    validate_tenant_name(&name)?;
    initial_branch.as_deref().map_or(Ok(()), validate_branch_name)?;
    let engine = match engine.unwrap_or_default() {
        Engine::Sqlite if postgres_version.is_some() => {
            return Err(error!(InvalidArgument, "postgres_version needs engine=postgres").into());
        }
        Engine::Sqlite => tenant::Engine::Sqlite,
        Engine::Postgres => context.state.postgres.select_engine(postgres_version).await?,
    };
    let retention_seconds =
        retention_seconds.unwrap_or(TenantSettings::default().retention_seconds);
    let quota = Quota::default().apply_update(&quota.unwrap_or_default().list_values());
    quota.validate_values()?;
    if initial_branch.is_some() && quota.max_branches < 2 {
        return Err(
            error!(InvalidArgument, "initial_branch needs max_branches of at least 2").into()
        );
    }
    let settings =
        TenantSettings { retention_seconds, default_ttl_seconds, quota, is_restoring: false };
    let request_key = create_request_key(&context, &("create", &name, engine, &settings)).await?;
    let creators = list_admin_creators(&context)?;
    let request = CreateTenant { request_key, name, engine, settings };
    // A task, so that a disconnect does not leave `main` in place of `initial_branch`.
    let creation = submit_creation(context.state.clone(), request, initial_branch);
    let entry = (tokio::spawn(RequestScope::new(creation)).await)
        .map_err(|cause| error!(OutcomeUnknown, "the creation failed: {cause}"))??;
    let (token_id, token) = create_initial_token(&context, entry.id, &entry.name, 0, creators);
    let tenant = describe_changed_tenant(&context, entry).await?;
    Ok((StatusCode::CREATED, Json(CreatedTenant { tenant, token, token_id })))
}

async fn submit_creation(
    state: Arc<RestState>,
    request: CreateTenant,
    initial_branch: Option<String>,
) -> Result<DirectoryEntry> {
    let entry = state.cluster.submit_to_controller(&request).await?;
    if let Some(name) = initial_branch.filter(|name| name != MAIN_BRANCH) {
        if let Err(cause) = replace_main_branch(&state, entry.id, name).await
            && cause.code != ErrorCode::TenantNotFound
        {
            return Err(error!(
                OutcomeUnknown,
                "the tenant was created, but may still have main: {cause}"
            ));
        }
    } else if request.engine != tenant::Engine::Sqlite {
        // The request may be repeated after the deletion of the tenant or of `main`.
        if let Err(cause) = state.postgres.initialize_tenant(entry.id).await
            && !matches!(cause.code, ErrorCode::TenantNotFound | ErrorCode::BranchNotFound)
        {
            return Err(error!(
                OutcomeUnknown,
                "the tenant was created, but its database cannot start: {cause}"
            ));
        }
    }
    Ok(entry)
}

/// A repeated request must not delete a `main` that was created since.
async fn replace_main_branch(state: &RestState, tenant_id: TenantId, name: String) -> Result<()> {
    let (principal, main) = (Principal::Admin, || MAIN_BRANCH.to_owned());
    let (info, _) = state.cluster.query_tenant(&GetTenant { tenant_id, principal }).await?;
    match state.cluster.query_tenant(&GetBranch { tenant_id, principal, name: main() }).await {
        Ok(branch) if branch.created_at == info.created_at => {}
        Err(error) if error.code != ErrorCode::BranchNotFound => return Err(error),
        _ => return Ok(()),
    }
    let fork = Fork {
        name: Some(name.clone()),
        parent: main(),
        position: Position::Head,
        ttl_seconds: None,
        if_not_exists: false,
    };
    for record in [
        Record::CreateOrphan { fork, content: OrphanContent::ParentPages },
        // It has received the tenant's default TTL.
        Record::UpdateBranch { name, ttl_seconds: Some(None), protected: None },
        Record::UpdateBranch { name: main(), ttl_seconds: None, protected: Some(false) },
        Record::DeleteBranch { name: main(), purge: true },
    ] {
        let access = Access { tenant_id, principal, expires_at: None };
        match append_record_once(state, access, &record, None).await {
            Err(error) if error.code != ErrorCode::AlreadyExists => return Err(error),
            _ => {}
        }
    }
    Ok(())
}

/// List live or restorable tenants (admin)
#[utoipa::path(get, path = "/v1/tenants", params(ListOptions),
    responses((status = 200, description = "One page", body = TenantList)))]
pub(super) async fn list_tenants(
    RestRequest { context, query, .. }: RestRequest<(), NoFields, ListOptions>,
) -> RestResult<Json<TenantList>> {
    context.require_admin(None)?;
    let page = PageRequest::parse(&query)?;
    let after = page.after.clone().map(|(name, id)| (name, TenantId(id)));
    let request = ListTenants { deleted: query.deleted, after, limit: page.get_fetch_limit() };
    let mut entries = context.state.cluster.query_controller(&request).await?;
    let next_cursor = page.truncate_to_page(&mut entries, |entry| (&entry.name, entry.id.0));
    let tenants = entries.into_iter().map(|entry| TenantSummary {
        id: entry.id.0,
        name: entry.name,
        engine: convert_engine(entry.engine),
        created_at: convert_to_api_time(entry.created_at),
        restorable_until: entry.restorable_until.map(convert_to_api_time),
    });
    Ok(Json(TenantList { tenants: tenants.collect(), next_cursor }))
}

/// Get a tenant (admin)
#[utoipa::path(get, path = "/v1/tenants/{tenant}", params(("tenant" = String, Path)),
    responses((status = 200, description = "The tenant", body = Tenant)))]
pub(super) async fn get_tenant(
    RestRequest { context, path: name, .. }: RestRequest<String>,
) -> RestResult<Json<Tenant>> {
    context.require_admin(Some(&name))?;
    let (info, _) = context.run_with_access(&name, |access| context.fetch_tenant(access)).await?;
    Ok(Json(describe_tenant(&context, name, info).await))
}

/// Change a tenant's settings (admin)
#[utoipa::path(patch, path = "/v1/tenants/{tenant}", params(("tenant" = String, Path)),
    request_body = UpdateTenantRequest,
    responses((status = 200, description = "The tenant", body = Tenant)))]
pub(super) async fn update_tenant(
    RestRequest { context, path: name, body, .. }: RestRequest<String, UpdateTenantRequest>,
) -> RestResult<Json<Tenant>> {
    context.set_audit_detail(&body);
    context.require_admin(Some(&name))?;
    let UpdateTenantRequest { retention_seconds, default_ttl_seconds, quota } = body;
    let quota = quota.unwrap_or_default().list_values().into();
    let update = TenantSettingsUpdate { retention_seconds, default_ttl_seconds, quota };
    match context.append_record(&name, Record::UpdateTenant(update)).await? {
        RecordOutcome::Tenant(info) => {
            context.state.client.get_tenant_quota(info.id).refresh_grant().await;
            Ok(Json(describe_tenant(&context, name, *info).await))
        }
        outcome => Err(create_outcome_error(&outcome).into()),
    }
}

/// Delete a tenant (admin)
///
/// Its name is free at once. It stays restorable for its `retention_seconds`.
#[utoipa::path(delete, path = "/v1/tenants/{tenant}",
    params(("tenant" = String, Path), DeleteOptions),
    responses((status = 204, description = "Deleted")))]
pub(super) async fn delete_tenant(
    RestRequest { context, path: name, query, .. }: RestRequest<String, NoFields, DeleteOptions>,
) -> RestResult<StatusCode> {
    context.require_admin(Some(&name))?;
    validate_tenant_name(&name)?;
    let expected_id = context.restrict_precondition(&[])?.tenant_id.map(TenantId);
    // 0.1.0 did not hash `expected_id`.
    let request_key =
        match find_legacy_key(&context, &("delete", &name, query.purge, query.id)).await? {
            Some(legacy_key) => legacy_key,
            None => {
                create_request_key(&context, &("delete", &name, query.purge, query.id, expected_id))
                    .await?
            }
        };
    let cluster = &context.state.cluster;
    match (query.purge, query.id.map(TenantId), expected_id) {
        (purge, None, Some(tenant_id)) => {
            cluster
                .submit_to_controller(&DeleteTenantById { request_key, name, tenant_id, purge })
                .await?
        }
        (true, Some(_), Some(_)) => return Err(create_tenant_id_error().into()),
        (true, tenant_id, None) => {
            cluster.submit_to_controller(&PurgeTenant { request_key, name, tenant_id }).await?
        }
        (false, None, None) => {
            cluster.submit_to_controller(&DeleteTenant { request_key, name, purge: false }).await?
        }
        (false, Some(_), _) => return Err(error!(InvalidArgument, "id requires purge=true").into()),
    }
    Ok(StatusCode::NO_CONTENT)
}

/// Restore a deleted tenant with its branches and tokens (admin)
#[utoipa::path(post, path = "/v1/tenants/{tenant}/undelete", params(("tenant" = String, Path)),
    request_body = Option<UndeleteTenantRequest>,
    responses((status = 200, description = "The tenant", body = Tenant)))]
pub(super) async fn undelete_tenant(
    RestRequest { context, path: name, body, .. }: RestRequest<String, UndeleteTenantRequest>,
) -> RestResult<Json<Tenant>> {
    context.require_admin(Some(&name))?;
    validate_tenant_name(&name)?;
    if context.restrict_precondition(&[])?.tenant_id.is_some() {
        return Err(create_tenant_id_error().into());
    }
    let request_key = create_request_key(&context, &("undelete", &name, body.id)).await?;
    let request = RestoreTenant { request_key, name, tenant_id: body.id.map(TenantId) };
    let entry = context.state.cluster.submit_to_controller(&request).await?;
    Ok(Json(describe_changed_tenant(&context, entry).await?))
}

/// Move a tenant to another log partition (admin)
///
/// Its writes pause briefly, and its sessions continue. After `unavailable` it is still in its previous partition.
/// After `outcome_unknown`, repeat the request with the same `Idempotency-Key`.
#[utoipa::path(post, path = "/v1/tenants/{tenant}/move", params(("tenant" = String, Path)),
    request_body = Option<MoveTenantRequest>,
    responses((status = 200, description = "The tenant", body = Tenant)))]
pub(super) async fn move_tenant(
    RestRequest { context, path: name, body, .. }: RestRequest<String, MoveTenantRequest>,
) -> RestResult<Json<Tenant>> {
    context.set_audit_detail(&body);
    context.require_admin(Some(&name))?;
    validate_tenant_name(&name)?;
    let tenant_id = context.restrict_precondition(&[])?.tenant_id.map(TenantId);
    let partition_id = body.partition_id.map(PartitionId);
    let request_key =
        create_request_key(&context, &("move", &name, tenant_id, partition_id)).await?;
    let request = MoveTenant { request_key, name, tenant_id, partition_id };
    let entry = context.state.cluster.submit_to_controller(&request).await??;
    Ok(Json(describe_changed_tenant(&context, entry).await?))
}

fn create_tenant_id_error() -> Error {
    error!(InvalidArgument, "the precondition tenant_id does not apply to a deleted tenant; use id")
}

/// Fails only with `OutcomeUnknown`, because any other error would state that nothing was applied. The exception
/// is `TenantNotFound` for a request with an `Idempotency-Key`, whose repetition could never succeed.
async fn describe_changed_tenant(
    context: &RequestContext,
    entry: DirectoryEntry,
) -> Result<Tenant> {
    (context.state.authenticator.refresh_tenant_name(&entry.name, entry.id).await).map_err(
        |cause| {
            error!(
                OutcomeUnknown,
                "tenant {:?} was changed, but cannot be resolved: {cause}", entry.name
            )
        },
    )?;
    let access = Access { tenant_id: entry.id, principal: Principal::Admin, expires_at: None };
    let (info, _) = context.fetch_tenant(access).await.map_err(|cause| {
        if cause.code == ErrorCode::TenantNotFound
            && context.headers.contains_key(IDEMPOTENCY_KEY_HEADER)
        {
            return error!(
                TenantNotFound,
                "the change was applied, but tenant {:?} has since been deleted", entry.name
            );
        }
        error!(OutcomeUnknown, "the change was applied, but the tenant cannot be read: {cause}")
    })?;
    Ok(describe_tenant(context, entry.name, info).await)
}

async fn describe_tenant(context: &RequestContext, name: String, info: TenantInfo) -> Tenant {
    let lookup =
        context.state.authenticator.has_nested_name(info.id, Principal::Admin, MAIN_BRANCH);
    // The URL of a branch with a nested name is valid for every branch.
    let has_nested_name = lookup.await.unwrap_or(true);
    Tenant {
        id: info.id.0,
        url: context.format_branch_url(info.id, &name, MAIN_BRANCH, info.engine, has_nested_name),
        query_urls: context.list_query_urls(info.id),
        name,
        engine: convert_engine(info.engine),
        postgres_version: info.engine.get_postgres_version(),
        page_size: info.layout.page_size,
        partition_id: context.state.cluster.locate_tenant(info.id).0,
        retention_seconds: info.settings.retention_seconds,
        default_ttl_seconds: info.settings.default_ttl_seconds,
        quota: info.settings.quota.list_values().into(),
        last_lsn: info.last_lsn.0,
        created_at: convert_to_api_time(info.created_at),
    }
}

pub(super) fn convert_engine(engine: tenant::Engine) -> Engine {
    match engine {
        tenant::Engine::Sqlite => Engine::Sqlite,
        tenant::Engine::Postgres { .. } => Engine::Postgres,
    }
}
