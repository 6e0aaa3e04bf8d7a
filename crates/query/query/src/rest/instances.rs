use axum::Json;
use pagefork_api::{InstanceSettings, UpdateInstanceRequest};
use pagefork_auth::Access;
use pagefork_protocol::{
    instances::{self, GetInstanceSettings, InstanceSettingsUpdate},
    record::Record,
    tenant::Engine,
};
use pagefork_store_client::BranchAddress;
use pagefork_types::{Result, ensure, error};

use super::{
    error::RestResult,
    request::{RequestContext, RestRequest},
};

/// Get the settings of a PostgreSQL tenant's instances
#[utoipa::path(get, path = "/v1/tenants/{tenant}/instance", params(("tenant" = String, Path)),
    responses((status = 200, description = "The settings", body = InstanceSettings)))]
pub(super) async fn get_tenant_instance(
    request: RestRequest<String>,
) -> RestResult<Json<InstanceSettings>> {
    Ok(Json(fetch_settings(&request.context, &request.path, None).await?.1))
}

/// Change the settings of a PostgreSQL tenant's instances
///
/// Each instance takes them at its next start.
#[utoipa::path(patch, path = "/v1/tenants/{tenant}/instance", params(("tenant" = String, Path)),
    request_body = UpdateInstanceRequest,
    responses((status = 200, description = "The settings", body = InstanceSettings)))]
pub(super) async fn update_tenant_instance(
    RestRequest { context, path: tenant, body, .. }: RestRequest<String, UpdateInstanceRequest>,
) -> RestResult<Json<InstanceSettings>> {
    Ok(Json(update_settings(&context, &tenant, None, body).await?))
}

/// Get the settings of a PostgreSQL branch's instance, including those that it has from its tenant
#[utoipa::path(get, path = "/v1/tenants/{tenant}/branches/{branch}/instance",
    params(("tenant" = String, Path), ("branch" = String, Path)),
    responses((status = 200, description = "The settings", body = InstanceSettings)))]
pub(super) async fn get_branch_instance(
    RestRequest { context, path: (tenant, branch), .. }: RestRequest<(String, String)>,
) -> RestResult<Json<InstanceSettings>> {
    Ok(Json(fetch_settings(&context, &tenant, Some(&branch)).await?.1))
}

/// Change the settings of a PostgreSQL branch's instance
///
/// A reset keeps them, and a fork does not inherit them.
#[utoipa::path(patch, path = "/v1/tenants/{tenant}/branches/{branch}/instance",
    params(("tenant" = String, Path), ("branch" = String, Path)),
    request_body = UpdateInstanceRequest,
    responses((status = 200, description = "The settings", body = InstanceSettings)))]
pub(super) async fn update_branch_instance(
    request: RestRequest<(String, String), UpdateInstanceRequest>,
) -> RestResult<Json<InstanceSettings>> {
    let RestRequest { context, path: (tenant, branch), body, .. } = request;
    Ok(Json(update_settings(&context, &tenant, Some(&branch), body).await?))
}

async fn fetch_settings(
    context: &RequestContext,
    tenant: &str,
    branch: Option<&str>,
) -> Result<(Access, InstanceSettings)> {
    let fetch = |access @ Access { tenant_id, principal, .. }| async move {
        let engine = match branch {
            Some(name) => context.fetch_branch(access, name).await?.engine,
            None => context.fetch_tenant(access).await?.0.engine,
        };
        ensure!(
            engine != Engine::Sqlite,
            InvalidArgument,
            "only a PostgreSQL tenant has instances"
        );
        let request = GetInstanceSettings { tenant_id, principal, branch: branch.map(Into::into) };
        let instances::InstanceSettings {
            memory_bytes,
            max_sessions,
            idle_timeout_seconds,
            has_logical_replication: logical_replication,
        } = context.state.cluster.query_tenant(&request).await?;
        Ok((
            access,
            InstanceSettings {
                memory_bytes,
                max_sessions,
                idle_timeout_seconds,
                logical_replication,
            },
        ))
    };
    context.run_with_access(tenant, fetch).await
}

async fn update_settings(
    context: &RequestContext,
    tenant: &str,
    branch: Option<&str>,
    body: UpdateInstanceRequest,
) -> Result<InstanceSettings> {
    context.set_audit_detail(&body);
    context.restrict_precondition(&[])?;
    let UpdateInstanceRequest {
        memory_bytes,
        max_sessions,
        idle_timeout_seconds,
        logical_replication,
        restart,
    } = body;
    let restart = restart || logical_replication.is_some();
    ensure!(
        branch.is_some() || !restart,
        InvalidArgument,
        "restart and logical_replication apply only to a branch"
    );
    let (access @ Access { tenant_id, principal, .. }, _) =
        fetch_settings(context, tenant, branch).await?;
    if let (Some(name), Some(true)) = (branch, logical_replication) {
        let engine = context.fetch_branch(access, name).await?.engine;
        context.state.postgres.check_logical_replication(engine).await?;
    }
    let update = InstanceSettingsUpdate {
        memory_bytes,
        max_sessions,
        idle_timeout_seconds,
        has_logical_replication: logical_replication,
    };
    let record =
        Record::ConfigureInstances { branch: branch.map(Into::into), update: update.into() };
    context.append_record(tenant, record).await?;
    let finish = async {
        if let Some(name) = branch.filter(|_| restart) {
            let branch = BranchAddress { tenant_id, principal, name: name.into() };
            context.state.postgres.apply_instance_settings(branch).await?;
        }
        fetch_settings(context, tenant, branch).await
    };
    let (_, settings) = finish.await.map_err(|cause| {
        error!(OutcomeUnknown, "the settings were changed, but then: {}", cause.message)
    })?;
    Ok(settings)
}
