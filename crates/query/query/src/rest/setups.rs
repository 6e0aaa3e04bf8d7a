//! Setup keys. See journal/decisions/setup-keys.md.
//!
//! A setup has no state except two throwaway branches, whose names derive from its key, principal and parent. The claim
//! is the branch on which one client runs the setup, and the result is a fork of a claim that this client has completed.
//!
//! Invariant: only this module creates branches with these names, so a principal never gets another's setup.

use axum::Json;
use pagefork_api::{Setup, SetupRequest, SetupState};
use pagefork_protocol::{
    record::{BranchPrecondition, Fork, Record, RecordOutcome},
    tenant::{BranchInfo, Position},
};
use pagefork_types::{ErrorCode, Result, TimelineId, ensure, error};

use super::{
    branches::{SETUP_NAME_PREFIX, describe_branch, parse_position},
    error::{RestResult, create_outcome_error},
    idempotency::compute_hash,
    request::{RequestContext, RestRequest},
};

const MAX_KEY_BYTES: usize = 1024;
const DEFAULT_CLAIM_TTL_SECONDS: u64 = 60;
const DEFAULT_RESULT_TTL_SECONDS: u64 = 60 * 60;

/// Get the result of a setup, or claim the setup
#[utoipa::path(post, path = "/v1/tenants/{tenant}/setups", params(("tenant" = String, Path)),
    request_body = SetupRequest,
    responses((status = 200, description = "The state, and the branch that it refers to", body = Setup)))]
pub(super) async fn claim_setup(
    RestRequest { mut context, path: tenant, body, .. }: RestRequest<String, SetupRequest>,
) -> RestResult<Json<Setup>> {
    context.restrict_precondition(&[])?;
    let SetupBranches { parent, position, claim_name, result_name } =
        SetupBranches::resolve(&context, &tenant, &body).await?;
    let (state, branch) = 'state: {
        if let Some(result) = find_branch(&context, &tenant, &result_name).await? {
            break 'state (SetupState::Ready, result);
        }
        let fork = Fork {
            name: Some(claim_name.clone()),
            parent: parent.name,
            position,
            ttl_seconds: Some(body.ttl_seconds.unwrap_or(DEFAULT_CLAIM_TTL_SECONDS)),
            if_not_exists: false,
        };
        // The polls of waiting clients append nothing.
        let claim = match find_branch(&context, &tenant, &claim_name).await? {
            Some(claim) => break 'state (SetupState::Running, claim),
            None => {
                context.admit_fork(&tenant, &fork).await?;
                create_fork_once(&context, &tenant, fork, Some(parent.timeline_id)).await?
            }
        };
        // An earlier claim may have been completed and deleted since the first lookup. The new one then expires.
        match find_branch(&context, &tenant, &result_name).await? {
            Some(result) => (SetupState::Ready, result),
            None if claim.is_created => (SetupState::Claimed, claim.branch),
            None => (SetupState::Running, claim.branch),
        }
    };
    Ok(Json(Setup { state, branch: describe_branch(&context, &tenant, branch) }))
}

/// Make the claimed branch's current data the result of its setup
///
/// `Pagefork-If` must give the claimed branch's `timeline_id` as `source_timeline_id`. Delete that branch afterwards.
#[utoipa::path(post, path = "/v1/tenants/{tenant}/setups/complete", params(("tenant" = String, Path)),
    request_body = SetupRequest,
    responses((status = 200, description = "The state `ready`, and the result", body = Setup)))]
pub(super) async fn complete_setup(
    RestRequest { context, path: tenant, body, .. }: RestRequest<String, SetupRequest>,
) -> RestResult<Json<Setup>> {
    // After an expiry, the name may refer to another client's unfinished claim.
    if context.restrict_precondition(&["source_timeline_id"])?.source_timeline_id.is_none() {
        let cause = error!(
            InvalidArgument,
            "the Pagefork-If header must give the claimed branch's timeline_id as source_timeline_id"
        );
        return Err(cause.into());
    }
    let SetupBranches { claim_name, result_name, .. } =
        SetupBranches::resolve(&context, &tenant, &body).await?;
    let fork = Fork {
        name: Some(result_name),
        parent: claim_name,
        position: Position::Head,
        ttl_seconds: Some(body.ttl_seconds.unwrap_or(DEFAULT_RESULT_TTL_SECONDS)),
        if_not_exists: false,
    };
    let result = create_fork_once(&context, &tenant, fork, None).await?.branch;
    Ok(Json(Setup { state: SetupState::Ready, branch: describe_branch(&context, &tenant, result) }))
}

struct SetupBranches {
    parent: BranchInfo,
    position: Position,
    claim_name: String,
    result_name: String,
}

impl SetupBranches {
    async fn resolve(context: &RequestContext, tenant: &str, body: &SetupRequest) -> Result<Self> {
        let key_bytes = body.key.len();
        ensure!(
            (1..=MAX_KEY_BYTES).contains(&key_bytes),
            InvalidArgument,
            "the setup key has {key_bytes} bytes, expected 1 to {MAX_KEY_BYTES}"
        );
        let position = parse_position(body.lsn, body.timestamp)?;
        let name = body.parent.clone().map_or_else(|| context.get_default_parent(), Ok)?;
        let parent = context.run_with_access(tenant, |it| context.fetch_branch(it, &name)).await?;
        // A reset of the parent changes its timeline, and so requires a new setup.
        let hash =
            compute_hash(&(&body.key, context.get_principal()?, parent.timeline_id, position));
        let result_name = format!("{SETUP_NAME_PREFIX}{hash:032x}");
        Ok(Self { parent, position, claim_name: format!("{result_name}-running"), result_name })
    }
}

async fn find_branch(
    context: &RequestContext,
    tenant: &str,
    name: &str,
) -> Result<Option<BranchInfo>> {
    match context.run_with_access(tenant, |access| context.fetch_branch(access, name)).await {
        Err(error) if error.code == ErrorCode::BranchNotFound => Ok(None),
        result => result.map(Some),
    }
}

struct ForkOutcome {
    branch: BranchInfo,
    is_created: bool,
}

/// Unlike `if_not_exists`, this leaves the TTL of an existing branch unchanged.
async fn create_fork_once(
    context: &RequestContext,
    tenant: &str,
    fork: Fork,
    source_timeline_id: Option<TimelineId>,
) -> Result<ForkOutcome> {
    let name = fork.name.clone().expect("the branches of a setup have names");
    let mut record = Record::Fork(fork);
    if source_timeline_id.is_some() {
        let precondition = BranchPrecondition { source_timeline_id, ..Default::default() };
        record = Record::Conditional(Box::new((precondition, record)));
    }
    match context.append_record(tenant, record).await {
        Ok(RecordOutcome::Branch { branch, .. }) => {
            Ok(ForkOutcome { branch: *branch, is_created: true })
        }
        Ok(outcome) => Err(create_outcome_error(&outcome)),
        Err(error) if error.code == ErrorCode::AlreadyExists => {
            let branch = find_branch(context, tenant, &name).await?.ok_or_else(|| {
                error!(Unavailable, "branch {name:?} has just been deleted; repeat the request with a new Idempotency-Key")
            })?;
            Ok(ForkOutcome { branch, is_created: false })
        }
        Err(error) => Err(error),
    }
}
