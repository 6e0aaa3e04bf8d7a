//! The catalog's latest answers about tokens, which all requests of one node share.
//!
//! Invariants:
//! - An answer's age counts from the start of its lookup.
//! - An unreachable catalog gives no answer, so it neither confirms nor refuses a token.
//! - A token has at most one lookup in flight, which completes even if every caller leaves.

use std::{sync::Arc, time::Duration};

use pagefork_membership::Cluster;
use pagefork_protocol::{lookup::GetBranch, tenant::Principal};
use pagefork_types::{Error, ErrorCode, MAIN_BRANCH, Result, TenantId};
use tokio::{
    sync::watch,
    time::{self, Instant},
};

/// A token in use is checked again once its confirmation has this age.
pub(crate) const RENEWAL_AGE: Duration = Duration::from_secs(2);
pub(crate) const POLL_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(100);

pub(crate) struct RevocationStatus {
    cluster: Cluster,
    tenant_id: TenantId,
    principal: Principal,
    state: watch::Sender<LookupState>,
    /// Has a receiver for each session that waits for a refusal.
    refusals: watch::Sender<()>,
}

#[derive(Default)]
struct LookupState {
    answer: Option<(Instant, Result<()>)>,
    is_running: bool,
    has_renewal_task: bool,
}

impl RevocationStatus {
    pub fn new(cluster: Cluster, tenant_id: TenantId, principal: Principal) -> Self {
        let (state, refusals) = Default::default();
        Self { cluster, tenant_id, principal, state, refusals }
    }

    pub fn is_confirmed(&self, max_age: Duration) -> bool {
        self.get_confirmation_time().is_some_and(|time| time.elapsed() < max_age)
    }

    /// Returns when the last answer's lookup began, if that answer is a confirmation.
    pub fn get_confirmation_time(&self) -> Option<Instant> {
        let state = self.state.borrow();
        state.answer.as_ref().and_then(|(time, answer)| answer.is_ok().then_some(*time))
    }

    /// Returns the last answer if it is a refusal. An undelete or a restore can outdate it.
    pub fn get_refusal(&self) -> Option<Error> {
        self.state.borrow().answer.as_ref()?.1.clone().err()
    }

    /// Waits for a confirmation within `max_age`, or for a refusal that follows this call.
    pub async fn wait_for_answer(self: &Arc<Self>, max_age: Duration) -> Result<()> {
        let (call_time, mut states) = (Instant::now(), self.state.subscribe());
        loop {
            match &states.borrow_and_update().answer {
                Some((time, Ok(()))) if time.elapsed() < max_age => return Ok(()),
                Some((time, Err(error))) if *time >= call_time => return Err(error.clone()),
                _ => {}
            }
            self.start_lookup();
            states.changed().await.expect("`self` has the sender");
        }
    }

    /// Keeps the confirmation current until the token is refused. One task has the timer of all callers,
    /// so that a caller that is not polled delays no other.
    pub async fn wait_for_refusal(self: &Arc<Self>) -> Error {
        let mut refusals = self.refusals.subscribe();
        self.state.send_if_modified(|state| {
            if !std::mem::replace(&mut state.has_renewal_task, true) {
                tokio::spawn(self.clone().run_renewals());
            }
            false
        });
        loop {
            if let Err(error) = self.wait_for_answer(RENEWAL_AGE).await {
                return error;
            }
            refusals.changed().await.expect("`self` has the sender");
        }
    }

    async fn run_renewals(self: Arc<Self>) {
        loop {
            time::sleep(POLL_INTERVAL).await;
            let mut has_sessions = false;
            self.state.send_if_modified(|state| {
                has_sessions = !self.refusals.is_closed();
                state.has_renewal_task = has_sessions;
                false
            });
            if !has_sessions {
                return;
            }
            if !self.is_confirmed(RENEWAL_AGE) {
                self.start_lookup();
            }
        }
    }

    pub fn start_lookup(self: &Arc<Self>) {
        self.state.send_if_modified(|state| {
            if !std::mem::replace(&mut state.is_running, true) {
                tokio::spawn(self.clone().run_lookup());
            }
            false
        });
    }

    async fn run_lookup(self: Arc<Self>) {
        use ErrorCode::{BranchNotFound, PermissionDenied, TenantNotFound, Unauthenticated};
        let Self { tenant_id, principal, .. } = *self;
        let request = GetBranch { tenant_id, principal, name: MAIN_BRANCH.into() };
        let start_time = Instant::now();
        let answer = match self.cluster.query_tenant(&request).await {
            Ok(_) => Some(Ok(())),
            Err(error) => match error.code {
                // The catalog checks the token before the branch.
                BranchNotFound | PermissionDenied => Some(Ok(())),
                // `InvalidArgument` is the answer for a tenant whose restore is incomplete.
                Unauthenticated | TenantNotFound | ErrorCode::InvalidArgument => Some(Err(error)),
                _ => None,
            },
        };
        if answer.is_none() {
            time::sleep(RETRY_DELAY).await;
        }
        self.state.send_modify(|state| {
            state.is_running = false;
            state.answer = answer.map(|answer| (start_time, answer)).or(state.answer.take());
        });
        if self.get_refusal().is_some() {
            self.refusals.send_replace(());
        }
    }
}
