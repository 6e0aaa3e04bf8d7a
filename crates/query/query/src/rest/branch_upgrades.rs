//! The last step of a PostgreSQL branch's major upgrade.
//!
//! Invariant: the request never changes its `source`. The passwords are set in a temporary fork of it.

use axum::Json;
use pagefork_api::{Branch, Precondition, UpgradeBranchRequest};
use pagefork_auth::Access;
use pagefork_protocol::{
    record::{Fork, Record, RecordOutcome},
    tenant::{BranchInfo, Position},
};
use pagefork_store_client::BranchAddress;
use pagefork_types::{Lsn, Result};

use super::{
    branches::{check_name, describe_branch},
    error::{RestResult, create_outcome_error},
    idempotency::create_record_key,
    request::{RequestContext, RestRequest, add_precondition},
};

/// Ends the temporary fork of a request whose client or node has gone.
const FORK_TTL_SECONDS: u64 = 600;

/// Replace a PostgreSQL branch's data with a copy on a later major version
///
/// It is a reset that keeps the branch's passwords, protection and parent. `pagefork branch upgrade` makes the copy.
#[utoipa::path(post, path = "/v1/tenants/{tenant}/branches/{branch}/upgrade",
    params(("tenant" = String, Path), ("branch" = String, Path)),
    request_body = UpgradeBranchRequest,
    responses((status = 200, description = "The branch", body = Branch)))]
pub(super) async fn upgrade_branch(
    request: RestRequest<(String, String), UpgradeBranchRequest>,
) -> RestResult<Json<Branch>> {
    let RestRequest { context, path: (tenant, name), body, .. } = request;
    context.set_audit_detail(&body);
    let precondition = context.restrict_precondition(&[
        "branch_id",
        "timeline_id",
        "source_timeline_id",
        "restorable",
    ])?;
    let (name, source_name) = (check_name(name)?, check_name(body.source)?);
    let create_record = |source: &str, source_timeline_id| {
        let (name, source, head_lsn) = (name.clone(), source.to_owned(), Lsn(body.head_lsn));
        let record = Record::UpgradeBranch { name, source, head_lsn };
        add_precondition(record, Precondition { source_timeline_id, ..precondition })
    };
    let requested_record = create_record(&source_name, precondition.source_timeline_id);
    let key = create_record_key(&context.headers, &requested_record)?;

    let fetch_branches = |access| fetch_branches(&context, access, [&name, &source_name]);
    let (branch, source) = context.run_with_access(&tenant, fetch_branches).await?;
    let outcome = if source.protected
        || branch.engine.check_upgrade(source.engine).is_err()
        || branch.head_lsn > Lsn(body.head_lsn)
        || precondition.source_timeline_id.is_some_and(|id| id != source.timeline_id.0)
    {
        // The catalog refuses the record, or replays the outcome of its idempotency key.
        context.append_record_with_key(&tenant, &requested_record, key).await?
    } else {
        let fork = create_temporary_fork(&context, &tenant, source).await?;
        let switch_to_fork = async {
            let copy_passwords = |Access { tenant_id, principal, .. }| {
                let target = BranchAddress { tenant_id, principal, name: fork.name.clone() };
                context.state.postgres.copy_passwords(name.clone(), target)
            };
            context.run_with_access(&tenant, copy_passwords).await?;
            let record = create_record(&fork.name, Some(fork.timeline_id.0));
            context.append_record_with_key(&tenant, &record, key).await
        };
        let result = switch_to_fork.await;
        let precondition = Precondition { branch_id: Some(fork.id.0), ..Default::default() };
        let deletion = Record::DeleteBranch { name: fork.name, purge: false };
        let deletion = add_precondition(deletion, precondition);
        if let Err(error) = context.append_record_with_key(&tenant, &deletion, None).await {
            tracing::warn!(%tenant, %error, "an upgrade's temporary fork remains until its TTL ends");
        }
        result?
    };
    Ok(Json(describe_branch(&context, &tenant, extract_branch(outcome)?)))
}

/// Fails unless `access` is that of the tenant token or an admin token.
async fn fetch_branches(
    context: &RequestContext,
    access: Access,
    [name, source_name]: [&str; 2],
) -> Result<(BranchInfo, BranchInfo)> {
    let branch = context.fetch_branch(access, name).await?;
    context.fetch_tenant(access).await?;
    Ok((branch, context.fetch_branch(access, source_name).await?))
}

async fn create_temporary_fork(
    context: &RequestContext,
    tenant: &str,
    source: BranchInfo,
) -> Result<BranchInfo> {
    let precondition =
        Precondition { source_timeline_id: Some(source.timeline_id.0), ..Default::default() };
    let fork = Fork {
        name: None,
        parent: source.name,
        position: Position::Head,
        ttl_seconds: Some(FORK_TTL_SECONDS),
        if_not_exists: false,
    };
    let record = add_precondition(Record::Fork(fork), precondition);
    extract_branch(context.append_record_with_key(tenant, &record, None).await?)
}

fn extract_branch(outcome: RecordOutcome) -> Result<BranchInfo> {
    match outcome {
        RecordOutcome::Branch { branch, .. } => Ok(*branch),
        outcome => Err(create_outcome_error(&outcome)),
    }
}
