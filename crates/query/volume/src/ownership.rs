//! Proves that this node still owns a branch, and notices when it does not. Instants only order events
//! within this process, so no clock is trusted.

use std::{sync::Arc, time::Instant};

use pagefork_store_client::NodeLease;
use pagefork_types::{Error, Result, error};

use crate::branch::Branch;

fn create_deposed_error() -> Error {
    error!(TimelineReplaced, "the branch was reset or deleted, or another query node took it over")
}

impl Branch {
    /// Holds `lease` until the branch is fenced, and fences it soon after its deletion, reset or takeover.
    /// Safety does not depend on that.
    pub fn watch_ownership(self: Arc<Self>, lease: NodeLease) {
        tokio::spawn(async move {
            let wait = self.client.wait_for_ownership_end(&lease, self.claim);
            if self.fenced.run_until_cancelled(wait).await.is_some() {
                self.fence_branch(create_deposed_error());
            }
        });
    }

    /// Returns whether the catalog has refused the claim.
    pub fn is_deposed(&self) -> bool {
        self.check_is_unfenced() == Err(create_deposed_error())
    }

    pub async fn confirm_ownership(&self, since: Instant) -> Result<()> {
        if self.is_confirmed_after(since) {
            return self.check_is_unfenced();
        }
        self.retry_request(|| self.check_ownership(), &[]).await
    }

    pub fn is_confirmed_after(&self, time: Instant) -> bool {
        self.state.lock().confirmed_time > time
    }

    async fn check_ownership(&self) -> Result<()> {
        let start_time = Instant::now();
        let results = self.client.check_ownership(vec![self.claim]).await?;
        self.record_check(start_time, results[0]);
        self.check_is_unfenced()
    }

    fn record_check(&self, start_time: Instant, is_valid: bool) {
        if is_valid {
            let mut state = self.state.lock();
            state.confirmed_time = state.confirmed_time.max(start_time);
        } else {
            self.fence_branch(create_deposed_error());
        }
    }
}
