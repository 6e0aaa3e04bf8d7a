//! Runs the command line's comparison as a client of this node, with the caller's token and quotas.

use std::{
    collections::HashSet,
    sync::{Arc, OnceLock},
};

use axum::{
    Json,
    http::StatusCode,
    response::{IntoResponse, Response},
};
use pagefork_api::{BranchDiff, DiffOptions, ErrorBody, OVERLOADED_CODE};
use pagefork_types::{TenantId, error};
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use super::{
    error::{RestError, RestResult},
    page_response::create_sized_response,
    request::{NoFields, RestRequest, get_bearer_token},
};
use crate::LocalConnector;

const MAX_RUNNING_COUNT: usize = 4;
/// The memory budget divided by this is [`DiffJob::max_memory_bytes`].
const BUDGET_DIVISOR: u64 = 128;

pub struct DiffJob {
    pub connector: LocalConnector,
    pub token: String,
    pub tenant: String,
    pub branch: String,
    pub options: DiffOptions,
    pub max_memory_bytes: usize,
    /// Cancelled when the caller has disconnected.
    pub cancellation: CancellationToken,
}

/// May block. It is injected, because a query node depends on no client crate.
pub type DiffFunction = fn(DiffJob) -> DiffResult;
pub type DiffResult = Result<BranchDiff, (StatusCode, ErrorBody)>;

pub(crate) struct DiffRunner {
    /// Set before the node serves, because it contains the routes.
    pub connector: OnceLock<LocalConnector>,
    run_job: DiffFunction,
    max_memory_bytes: usize,
    running_tenants: Mutex<HashSet<TenantId>>,
}

impl DiffRunner {
    pub fn new(run_job: DiffFunction, memory_budget_bytes: u64) -> Arc<Self> {
        let max_memory_bytes = (memory_budget_bytes / BUDGET_DIVISOR) as usize;
        Arc::new(Self {
            connector: OnceLock::new(),
            run_job,
            max_memory_bytes,
            running_tenants: Mutex::default(),
        })
    }

    fn acquire_permit(self: &Arc<Self>, tenant_id: TenantId) -> RestResult<Permit> {
        let mut tenants = self.running_tenants.lock();
        if tenants.len() < MAX_RUNNING_COUNT && tenants.insert(tenant_id) {
            return Ok(Permit { runner: self.clone(), tenant_id });
        }
        let message = format!(
            "a query node runs at most {MAX_RUNNING_COUNT} comparisons at a time, and one for each tenant"
        );
        Err(RestError::new(StatusCode::TOO_MANY_REQUESTS, OVERLOADED_CODE, message))
    }
}

struct Permit {
    runner: Arc<DiffRunner>,
    tenant_id: TenantId,
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.runner.running_tenants.lock().remove(&self.tenant_id);
    }
}

/// Compare the schema and rows with the fork point, or with another branch
#[utoipa::path(get, path = "/v1/tenants/{tenant}/branches/{branch}/diff",
    params(("tenant" = String, Path), ("branch" = String, Path), DiffOptions),
    responses((status = 200, description = "The differences", body = BranchDiff)))]
pub(super) async fn diff_branch(
    request: RestRequest<(String, String), NoFields, DiffOptions>,
) -> RestResult<Response> {
    let RestRequest { context, path: (tenant, branch), query: options, .. } = request;
    let (context_ref, name) = (&context, &branch);
    let check_access =
        |access| async move { context_ref.fetch_branch(access, name).await.map(|_| access) };
    let access = context.run_with_access(&tenant, check_access).await?;
    let permit = context.state.diff_runner.acquire_permit(access.tenant_id)?;
    let job = DiffJob {
        connector: permit.runner.connector.get().expect("it is set before the node serves").clone(),
        token: get_bearer_token(&context.headers).unwrap_or_default().to_owned(),
        tenant,
        branch,
        options,
        max_memory_bytes: permit.runner.max_memory_bytes,
        cancellation: CancellationToken::new(),
    };
    let _guard = job.cancellation.clone().drop_guard();
    let task = tokio::task::spawn_blocking(move || ((permit.runner.run_job)(job), permit));
    // The permit bounds the results that wait for memory.
    let (result, _permit) =
        task.await.map_err(|cause| error!(Internal, "the comparison failed: {cause}"))?;
    let diff = match result {
        Ok(diff) => diff,
        Err((status, body)) => return Ok((status, Json(body)).into_response()),
    };
    let quota = context.state.client.get_tenant_quota(access.tenant_id);
    Ok(create_sized_response(diff, quota, None, context.create_token_lease(access)).await?)
}
