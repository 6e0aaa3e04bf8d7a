//! Confirms a session's token from its authentication to its end.
//!
//! Invariant: the owner relays no request and no response unless the token has not expired, the node's
//! keys are current and accept it, and a revocation check that began within [`LEASE_DURATION`] has
//! passed. While the log is unreachable, the session waits.

use std::time::Duration;

use pagefork_types::{Error, ErrorCode, Result};
use tokio::{
    sync::watch,
    time::{self, Instant},
};

use crate::{Service, session::SessionRequest};

/// A revoked token must stop working within 5 s.
const LEASE_DURATION: Duration = Duration::from_millis(4500);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(3);
const RETRY_DELAY: Duration = Duration::from_millis(100);

pub struct TokenLease<'a> {
    service: &'a Service,
    request: &'a SessionRequest,
    /// The token was not revoked at some later time.
    confirmed_time: watch::Sender<Instant>,
}

impl<'a> TokenLease<'a> {
    /// Must precede the session's routing, which is the first revocation check.
    pub fn new(service: &'a Service, request: &'a SessionRequest) -> Self {
        Self { service, request, confirmed_time: watch::Sender::new(Instant::now()) }
    }

    /// Returns why the session must end.
    pub async fn renew_until_invalid(&self) -> Error {
        let wait_for_expiry = async {
            let token = self.request.token.as_deref()?;
            // The node that forwarded the session may have a newer key.
            self.wait_for_keys(token).await;
            Some(self.service.authenticator.wait_until_invalid(token).await)
        };
        tokio::select! {
            Some(error) = wait_for_expiry => error,
            error = self.wait_for_revocation() => error,
        }
    }

    /// Requires a concurrent [`Self::renew_until_invalid`].
    pub async fn confirm_token(&self) -> Result<()> {
        let Some(token) = self.request.token.as_deref() else { return Ok(()) };
        let is_current = |time: &Instant| time.elapsed() < LEASE_DURATION;
        loop {
            self.wait_for_keys(token).await;
            if is_current(&self.confirmed_time.borrow()) {
                return self.service.authenticator.check_token(Some(token));
            }
            self.confirmed_time.subscribe().wait_for(is_current).await.expect("`self` is a sender");
        }
    }

    async fn wait_for_keys(&self, token: &str) {
        while self.service.authenticator.wait_for_keys(Some(token)).await.is_err() {
            time::sleep(RETRY_DELAY).await;
        }
    }

    async fn wait_for_revocation(&self) -> Error {
        use ErrorCode::{BranchNotFound, PermissionDenied, TenantNotFound, Unauthenticated};
        loop {
            let renewal_time = *self.confirmed_time.borrow() + RENEWAL_INTERVAL;
            time::sleep_until(renewal_time).await;
            let start_time = Instant::now();
            match Box::pin(self.service.client.find_owner(&self.request.branch)).await {
                Ok(_) => self.confirmed_time.send_modify(|time| *time = start_time),
                Err(error) => match error.code {
                    Unauthenticated | PermissionDenied | TenantNotFound | BranchNotFound => {
                        return error;
                    }
                    _ => time::sleep(RETRY_DELAY).await,
                },
            }
        }
    }
}
