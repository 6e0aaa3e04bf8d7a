//! Confirms a token for as long as a request, a stream or a session uses it.
//!
//! Invariant: [`TokenLease::confirm_token`] succeeds only if the token has not expired, the node's keys
//! are current and accept it, and a revocation check that began within [`LEASE_DURATION`] has passed.

use std::{sync::Arc, time::Duration};

use pagefork_protocol::tenant::Principal;
use pagefork_types::{Error, ErrorCode, Result, TenantId, error};
use tokio::time;

use crate::{
    Authenticator,
    revocations::{POLL_INTERVAL, RENEWAL_AGE, RevocationStatus},
    token::VerifiedToken,
};

/// A revoked token must stop working within 5 s.
const LEASE_DURATION: Duration = Duration::from_millis(4500);
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(10);

pub struct TokenLease {
    authenticator: Authenticator,
    token: Box<str>,
    /// Lets a tenant's token be checked without a search, until the keys change.
    verified_token: Option<Arc<VerifiedToken>>,
    status: Arc<RevocationStatus>,
    needs_admin_lease: bool,
}

impl Authenticator {
    /// Performs no I/O. `token` has been authenticated as `principal`, possibly by another node.
    pub fn create_lease(
        &self,
        token: &str,
        tenant_id: TenantId,
        principal: Principal,
    ) -> TokenLease {
        let status = self.get_revocation_status(tenant_id, principal);
        TokenLease {
            authenticator: self.clone(),
            token: token.into(),
            verified_token: self.verify_tenant_token(token),
            status,
            needs_admin_lease: true,
        }
    }
}

impl TokenLease {
    /// For a token that no client holds. Like a tenant's token, it then outlasts an outage of the controllers.
    pub fn waive_admin_lease(&mut self) {
        self.needs_admin_lease = false;
    }

    pub fn get_token(&self) -> &str {
        &self.token
    }

    /// Returns the ID of the key that signed a tenant's token.
    pub fn get_key_id(&self) -> Option<u64> {
        let verify_token = || self.authenticator.verify_tenant_token(&self.token);
        let get_id = |token: &VerifiedToken| token.key.id;
        self.verified_token.as_deref().map(get_id).or_else(|| verify_token().as_deref().map(get_id))
    }

    /// Returns whether [`Authenticator::authenticate`] would accept the token for its own tenant without a wait or a
    /// lookup. That is never the case for an admin token.
    pub fn is_authenticated(&self) -> bool {
        self.has_valid_key_and_expiry() && self.status.is_confirmed(RENEWAL_AGE)
    }

    /// `false` only means that the token needs the full check.
    fn has_valid_key_and_expiry(&self) -> bool {
        self.verified_token.as_ref().is_some_and(|token| self.authenticator.is_still_valid(token))
    }

    /// Suffices before work that begins with a request to the catalog, which checks revocation.
    pub async fn check_key_and_expiry(&self) -> Result<()> {
        if self.has_valid_key_and_expiry() {
            return Ok(());
        }
        Box::pin(self.authenticator.wait_for_keys(Some(&self.token))).await?;
        self.authenticator.check_token(Some(&self.token))
    }

    /// Fails with `Unavailable` if the token can be neither confirmed nor refused.
    pub async fn confirm_token(&self) -> Result<()> {
        if self.is_authenticated() {
            return Ok(());
        }
        if self.needs_admin_lease {
            self.authenticator.wait_for_keys(Some(&self.token)).await?;
        }
        self.confirm_with_check(|| self.authenticator.check_token(Some(&self.token))).await
    }

    /// Like [`Self::confirm_token`], but accepts a token that has expired or whose admin lease has ended.
    /// It is for a commit that began before that and can no longer be aborted.
    pub async fn confirm_not_revoked(&self) -> Result<()> {
        self.confirm_with_check(|| self.authenticator.check_key(&self.token)).await
    }

    async fn confirm_with_check(&self, check_token: impl Fn() -> Result<()>) -> Result<()> {
        loop {
            self.authenticator.wait_for_confirmed_keys(Some(&self.token)).await?;
            check_token()?;
            if self.status.is_confirmed(LEASE_DURATION) {
                return Ok(());
            }
            let answer = self.status.wait_for_answer(LEASE_DURATION);
            Box::pin(time::timeout(CONFIRMATION_TIMEOUT, answer)).await.map_err(|_| {
                error!(Unavailable, "cannot check the token: its log partition is unavailable")
            })??;
        }
    }

    /// Returns when the last revocation check ceases to confirm the token. `None` means a refusal or no check.
    pub fn get_deadline(&self) -> Option<time::Instant> {
        Some(self.status.get_confirmation_time()? + LEASE_DURATION)
    }

    /// Returns whether the token is known to be invalid, without waiting. Starts a revocation check
    /// for a later call unless one has passed within `max_age`.
    pub fn poll_invalidity(&self, max_age: Duration) -> bool {
        if !self.status.is_confirmed(max_age) {
            self.status.start_lookup();
        }
        self.status.get_refusal().is_some_and(|error| error.code == ErrorCode::Unauthenticated)
            || self.authenticator.check_token(Some(&self.token)).is_err()
    }

    /// Returns the reason once the token has expired or is revoked, its key is retired, or its tenant
    /// is deleted. The caller has just checked the token, so the first second costs only a timer.
    pub async fn renew_until_invalid(&self) -> Error {
        time::sleep(POLL_INTERVAL).await;
        Box::pin(async {
            tokio::select! {
                biased;
                error = self.authenticator.wait_until_invalid(&self.token) => error,
                error = self.status.wait_for_refusal() => error,
            }
        })
        .await
    }
}
