//! `branch create --detach`, `--schema-only` and `tenant create --template`. See journal/decisions/detached-branches.md.

use anyhow::{Context, Result, ensure};
use pagefork_postgres_transfer::copy_postgres_branch;
use pagefork_sdk::{
    ApiClient, Branch, CreateBranchRequest, CreateTenantRequest, CreatedTenant, QuotaUpdate,
    Tenant, UpdateBranchRequest, UpdateTenantRequest, is_postgres_url,
};
use pagefork_sqlite_transfer::{BranchCopy, SignalListener, copy_sqlite_branch};
use pagefork_types::{MAIN_BRANCH, validate_branch_name};

use super::{
    confirmation::restrict_to_tenant, output::escape_text,
    temporary_branch::run_on_temporary_branch,
};

/// Receives the copy of a template.
const STAGING_BRANCH: &str = "incomplete-template-copy";

/// The branch appears only once it is complete, and its history begins there.
pub async fn create_detached_branch(
    client: &ApiClient,
    tenant: &str,
    request: CreateBranchRequest,
    is_schema_only: bool,
) -> Result<Branch> {
    let CreateBranchRequest { name, parent, lsn, timestamp, ttl_seconds, postgres_version, .. } =
        request;
    // The server refuses these too, but only after the copy.
    if let Some(name) = &name {
        validate_branch_name(name)?;
        ensure!(client.get_branch(tenant, name).await.is_err(), "branch {name:?} already exists");
    }
    // The fork gives all databases one position, and lets a `fork` token read its parent.
    let source_request = CreateBranchRequest { parent, lsn, timestamp, ..Default::default() };
    let signals = SignalListener::new()?;
    let copy_source = async |source: &Branch| {
        let fill_target = async |target: &Branch| {
            copy_branch(
                signals,
                BranchCopy {
                    client,
                    source_tenant: tenant,
                    source,
                    target_tenant: tenant,
                    target,
                    is_schema_only,
                },
            )
            .await?;
            let parent = Some(target.name.clone());
            let request = CreateBranchRequest {
                name,
                parent,
                ttl_seconds,
                orphan: true,
                ..Default::default()
            };
            Ok(restrict_to_tenant(client, target.tenant_id).create_branch(tenant, &request).await?)
        };
        let request = CreateBranchRequest {
            parent: Some(source.name.clone()),
            empty: true,
            postgres_version,
            ..Default::default()
        };
        run_on_temporary_branch(client, tenant, request, fill_target).await
    };
    run_on_temporary_branch(client, tenant, source_request, copy_source).await
}

/// `main` appears only once it is complete. Purges the new tenant if the copy fails. Nobody has its token yet.
pub async fn create_tenant_from_template(
    client: &ApiClient,
    mut request: CreateTenantRequest,
    template_name: &str,
) -> Result<CreatedTenant> {
    let template = client.get_tenant(template_name).await?;
    ensure!(
        *request.engine.get_or_insert(template.engine) == template.engine,
        "--engine differs from the engine of template {template_name:?}"
    );
    request.postgres_version = request.postgres_version.or(template.postgres_version);
    request.initial_branch = Some(STAGING_BRANCH.to_owned());
    // These apply only once `main` has replaced the staging branch.
    let max_branches = request.quota.as_mut().and_then(|quota| quota.max_branches.take());
    let final_update = UpdateTenantRequest {
        default_ttl_seconds: Some(request.default_ttl_seconds.take()),
        quota: Some(QuotaUpdate { max_branches, ..Default::default() }),
        ..Default::default()
    };
    let signals = SignalListener::new()?;
    let copy_source = async |source: &Branch| {
        let mut created = client.create_tenant(&request).await?;
        let target_client = restrict_to_tenant(client, created.tenant.id);
        let copy = async {
            let (source_tenant, target_tenant) = (template_name, &request.name);
            let target = &client.get_branch(target_tenant, STAGING_BRANCH).await?;
            copy_branch(
                signals,
                BranchCopy {
                    client,
                    source_tenant,
                    source,
                    target_tenant,
                    target,
                    is_schema_only: false,
                },
            )
            .await?;
            created.tenant =
                create_main_branch(&target_client, target_tenant, &final_update).await?;
            anyhow::Ok(())
        };
        if let Err(error) = copy.await {
            (target_client.delete_tenant(&request.name, true).await).with_context(|| {
                format!("cannot delete the incomplete tenant {:?} after: {error:#}", request.name)
            })?;
            return Err(error);
        }
        Ok(created)
    };
    run_on_temporary_branch(client, template_name, CreateBranchRequest::default(), copy_source)
        .await
}

async fn create_main_branch(
    client: &ApiClient,
    tenant: &str,
    final_update: &UpdateTenantRequest,
) -> Result<Tenant> {
    let request = CreateBranchRequest::new(MAIN_BRANCH, STAGING_BRANCH);
    client.create_branch(tenant, &CreateBranchRequest { orphan: true, ..request }).await?;
    let request = UpdateBranchRequest { protected: Some(true), ..Default::default() };
    client.update_branch(tenant, MAIN_BRANCH, &request).await?;
    client.delete_branch(tenant, STAGING_BRANCH, true).await?;
    Ok(client.update_tenant(tenant, final_update).await?)
}

async fn copy_branch(mut signals: SignalListener, copy: BranchCopy<'_>) -> Result<()> {
    let print_progress = |message: &str| eprintln!("{}", escape_text(message));
    match is_postgres_url(&copy.source.url) {
        true => {
            signals.run_until_signal(Box::pin(copy_postgres_branch(&copy, print_progress))).await
        }
        false => signals.run_until_signal(Box::pin(copy_sqlite_branch(&copy))).await,
    }
}
