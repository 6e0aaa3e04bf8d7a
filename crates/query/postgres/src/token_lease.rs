//! Confirms a session's token and branch from its authentication to its end.
//!
//! Invariant: the owner relays no request and no response, and lets no commit begin, unless
//! [`pagefork_auth::TokenLease`] confirms the token. While the log is unreachable, the session waits.

use std::{sync::Arc, time::Duration};

use pagefork_types::{Error, ErrorCode, Result};
use tokio::time;

use crate::{Service, session_request::SessionRequest};

const BRANCH_CHECK_INTERVAL: Duration = Duration::from_secs(3);

pub struct TokenLease<'a> {
    service: &'a Service,
    request: &'a SessionRequest,
    pub lease: Option<Arc<pagefork_auth::TokenLease>>,
}

impl<'a> TokenLease<'a> {
    pub fn new(service: &'a Service, request: &'a SessionRequest) -> Self {
        let SessionRequest { token, branch, .. } = request;
        let create_lease =
            |token| service.authenticator.create_lease(token, branch.tenant_id, branch.principal);
        Self { service, request, lease: token.as_deref().map(create_lease).map(Arc::new) }
    }

    /// Returns why the session must end.
    pub async fn renew_until_invalid(&self) -> Error {
        let renew_token = async {
            let lease = self.lease.as_ref()?;
            // The node that forwarded the session may have a newer key.
            Some(match self.confirm_token().await {
                Ok(()) => lease.renew_until_invalid().await,
                Err(error) => error,
            })
        };
        tokio::select! {
            Some(error) = renew_token => error,
            error = self.wait_until_branch_is_inaccessible() => error,
        }
    }

    pub async fn confirm_token(&self) -> Result<()> {
        let Some(lease) = &self.lease else { return Ok(()) };
        wait_for_confirmation(|| lease.confirm_token()).await
    }

    async fn wait_until_branch_is_inaccessible(&self) -> Error {
        use ErrorCode::{BranchNotFound, PermissionDenied, TenantNotFound, Unauthenticated};
        loop {
            time::sleep(BRANCH_CHECK_INTERVAL).await;
            if let Err(error) = Box::pin(self.service.client.find_owner(&self.request.branch)).await
                && matches!(
                    error.code,
                    Unauthenticated | PermissionDenied | TenantNotFound | BranchNotFound
                )
            {
                return error;
            }
        }
    }
}

pub async fn wait_for_confirmation<F: Future<Output = Result<()>>>(
    confirm_token: impl Fn() -> F,
) -> Result<()> {
    loop {
        match confirm_token().await {
            Err(error) if error.code == ErrorCode::Unavailable => {}
            result => return result,
        }
    }
}
