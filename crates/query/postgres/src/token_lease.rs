//! Confirms a session's token from its authentication to its end.
//!
//! Invariant: the owner relays no request and no response, and lets no commit begin, unless
//! [`pagefork_auth::TokenLease`] confirms the token. While the log is unreachable, the session waits.

use std::{future, sync::Arc};

use pagefork_types::{Error, ErrorCode, Result};

use crate::{Service, session_request::SessionRequest};

pub struct TokenLease {
    pub lease: Option<Arc<pagefork_auth::TokenLease>>,
}

impl TokenLease {
    pub fn new(service: &Service, request: &SessionRequest) -> Self {
        let SessionRequest { token, branch, .. } = request;
        let create_lease =
            |token| service.authenticator.create_lease(token, branch.tenant_id, branch.principal);
        Self { lease: token.as_deref().map(create_lease).map(Arc::new) }
    }

    /// Returns why the session must end.
    pub async fn renew_until_invalid(&self) -> Error {
        let Some(lease) = &self.lease else { return future::pending().await };
        // The node that forwarded the session may have a newer key.
        match self.confirm_token().await {
            Ok(()) => lease.renew_until_invalid().await,
            Err(error) => error,
        }
    }

    pub async fn confirm_token(&self) -> Result<()> {
        let Some(lease) = &self.lease else { return Ok(()) };
        wait_for_confirmation(|| lease.confirm_token()).await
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
