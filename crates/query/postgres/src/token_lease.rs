//! Confirms a session's token from its authentication to its end.
//!
//! Invariant: the owner relays no request and no response, and lets no commit begin, unless
//! [`pagefork_auth::TokenLease`] confirms the token. While the log is unreachable, the session waits.

use std::{future, sync::Arc};

use pagefork_protocol::revocations::TokenIdentity;
use pagefork_types::{Error, ErrorCode, Result, error};

use crate::{Service, session_request::SessionRequest};

#[derive(Clone)]
pub struct TokenLease {
    pub lease: Option<(Arc<pagefork_auth::TokenLease>, TokenIdentity)>,
    role_name: Option<String>,
}

impl TokenLease {
    pub fn new(service: &Service, request: &SessionRequest) -> Self {
        let SessionRequest { token, branch, role_login, .. } = request;
        let lease = token.as_ref().map(|(token, identity)| {
            let mut lease =
                service.authenticator.create_lease(token, branch.tenant_id, identity.principal);
            if role_login.is_some() {
                lease.waive_admin_lease();
            }
            (lease.into(), *identity)
        });
        Self { lease, role_name: role_login.as_ref().map(|login| login.role_name.clone()) }
    }

    fn convert_error(&self, error: Error) -> Error {
        match &self.role_name {
            Some(role_name) => convert_to_password_error(error, role_name),
            None => error,
        }
    }

    /// Returns why the session must end.
    pub async fn renew_until_invalid(&self) -> Error {
        let Some((lease, _)) = &self.lease else { return future::pending().await };
        // The node that forwarded the session may have a newer key.
        match self.confirm_token().await {
            Ok(()) => self.convert_error(lease.renew_until_invalid().await),
            Err(error) => error,
        }
    }

    pub async fn confirm_token(&self) -> Result<()> {
        let Some((lease, _)) = &self.lease else { return Ok(()) };
        let result = wait_for_confirmation(|| lease.confirm_token()).await;
        result.map_err(|error| self.convert_error(error))
    }
}

/// `cause` is an error of the token that set the password of `role_name`.
pub fn convert_to_password_error(cause: Error, role_name: &str) -> Error {
    if cause.code == ErrorCode::Unauthenticated { create_password_error(role_name) } else { cause }
}

pub fn create_password_error(role_name: &str) -> Error {
    error!(
        Unauthenticated,
        "the password of role {role_name:?} is disabled, because the token that set it was revoked or \
         rotated; set it again with ALTER ROLE"
    )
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
