//! Runs a request within its tenant's share of the CPU, and stops it when its token becomes invalid.

use std::sync::Arc;

use pagefork_protocol::{lookup::GetBranch, quota::Rate, tenant::Principal};
use pagefork_scheduler::Priority;
use pagefork_types::{Error, ErrorCode, Result, TenantId, error};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::{
    sync::OnceCell,
    time::{self, Duration},
};

use crate::{Service, Target};

const TOKEN_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// The catalog's recent answers, which all requests and WebSockets with one token share.
#[derive(Default)]
pub struct RevocationChecks(Mutex<FxHashMap<(TenantId, Principal), SharedCheck>>);

type SharedCheck = Arc<OnceCell<Result<()>>>;

impl RevocationChecks {
    pub fn discard_results(&self) {
        self.0.lock().clear();
    }
}

impl Target {
    /// Waits for the tenant's CPU quota, or fails with its name.
    pub async fn admit_request(&self) -> Result<()> {
        self.quota.admit_work(Rate::SqlCpuMicros, 0, Priority::High).await
    }
}

impl Service {
    /// Fails if `task` was stopped because of its token.
    pub fn supervise_task<F: Future<Output: Send> + Send + 'static>(
        &self,
        target: &Target,
        request_bytes: usize,
        task: F,
    ) -> impl Future<Output = Result<F::Output>> {
        // Boxes `task` now, so that the futures around it do not copy it.
        let task =
            self.engine.run_request(target.branch.tenant_id, &target.quota, request_bytes, task);
        async move {
            tokio::select! {
                biased;
                output = task => Ok(output),
                cause = self.wait_until_unauthorized(target) => Err(error!(
                    OutcomeUnknown,
                    "the request was stopped, and its earlier statements may have committed: {}",
                    cause.message
                )),
            }
        }
    }

    /// Returns the reason once the token has expired or is revoked, or the tenant is deleted. Costs
    /// only a timer in the first second.
    pub async fn wait_until_unauthorized(&self, target: &Target) -> Error {
        time::sleep(TOKEN_CHECK_INTERVAL).await;
        let poll_catalog = async {
            loop {
                match self.check_revocation(target).await {
                    Ok(()) => time::sleep(TOKEN_CHECK_INTERVAL).await,
                    Err(error) => return error,
                }
            }
        };
        Box::pin(async {
            tokio::select! {
                biased;
                error = self.authenticator.wait_until_invalid(&target.token) => error,
                error = poll_catalog => error,
            }
        })
        .await
    }

    async fn check_revocation(&self, target: &Target) -> Result<()> {
        let (tenant_id, principal) = (target.branch.tenant_id, target.branch.principal);
        let ask_catalog = || {
            Box::pin(async {
                let request = GetBranch { tenant_id, principal, name: target.branch.name.clone() };
                let result =
                    self.cluster.query_partition(tenant_id.get_partition_id(), &request).await;
                let is_refusal = |error: &Error| {
                    matches!(error.code, ErrorCode::Unauthenticated | ErrorCode::TenantNotFound)
                };
                result.err().filter(is_refusal).map_or(Ok(()), Err)
            })
        };
        let check =
            self.revocation_checks.0.lock().entry((tenant_id, principal)).or_default().clone();
        check.get_or_init(ask_catalog).await.clone()
    }
}
