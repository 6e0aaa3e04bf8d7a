//! Turns a token and a tenant name into a tenant ID and a principal.

use std::sync::Arc;

use pagefork_membership::Cluster;
use pagefork_platform::Clock;
use pagefork_protocol::{lookup::GetBranch, tenant::Principal};
use pagefork_rpc::JoinSecret;
use pagefork_types::{
    Error, ErrorCode, MAIN_BRANCH, Result, TenantId, Timestamp, ensure, error, validate_tenant_name,
};
use quick_cache::sync::Cache;

use crate::{
    TokenSigner,
    directory_mirror::DirectoryMirror,
    token::{Claims, Grant},
};

/// About 400 bytes each. Only tokens with a valid signature are cached.
const MAX_CACHED_TOKENS: usize = 65_536;

/// An authenticated caller within one tenant.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Access {
    pub tenant_id: TenantId,
    pub principal: Principal,
    /// A connection that outlives its first request must stop serving at this time.
    pub expires_at: Option<Timestamp>,
}

/// Returns the token in the value of an `Authorization` header.
pub fn parse_bearer_token(header_value: &[u8]) -> Option<&str> {
    let (scheme, token) = str::from_utf8(header_value).ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| token.trim())
}

/// One per process. Clones share the token cache and the directory mirror.
#[derive(Clone)]
pub struct Authenticator(Arc<AuthenticatorState>);

struct AuthenticatorState {
    signer: TokenSigner,
    clock: Arc<dyn Clock>,
    cluster: Cluster,
    directory: Arc<DirectoryMirror>,
    verified_tokens: Cache<String, Arc<Claims>>,
}

impl Authenticator {
    /// Requires a Tokio runtime.
    pub fn new(secret: &JoinSecret, clock: Arc<dyn Clock>, cluster: Cluster) -> Self {
        Self(Arc::new(AuthenticatorState {
            signer: TokenSigner::new(secret),
            clock,
            directory: DirectoryMirror::start(cluster.clone()),
            cluster,
            verified_tokens: Cache::new(MAX_CACHED_TOKENS),
        }))
    }

    pub fn get_signer(&self) -> &TokenSigner {
        &self.0.signer
    }

    /// A tenant token needs no I/O. The admin token costs one catalog lookup, which confirms that
    /// the ID is that of the tenant now called `tenant_name`.
    pub async fn authenticate(&self, token: Option<&str>, tenant_name: &str) -> Result<Access> {
        self.run_with_access(token, tenant_name, |access| async move {
            if access.principal == Principal::Admin {
                // Boxed, so that the future stays small for tenant tokens.
                Box::pin(self.confirm_tenant_exists(access.tenant_id)).await?;
            }
            Ok(access)
        })
        .await
    }

    /// Authenticates and runs `operation`, without the lookup of [`Self::authenticate`].
    ///
    /// `operation` must send the tenant ID to the catalog and return its `TenantNotFound`. It then
    /// runs once more if the admin token was used and `tenant_name` now names another tenant.
    pub async fn run_with_access<T, F: Future<Output = Result<T>>>(
        &self,
        token: Option<&str>,
        tenant_name: &str,
        operation: impl Fn(Access) -> F,
    ) -> Result<T> {
        let claims = self.verify_token(token)?;
        let (mut cached_id, principal) = match &claims.grant {
            Grant::Tenant(grant) if grant.tenant_name == tenant_name => {
                (Some(grant.tenant_id), Principal::Token { id: grant.token_id, scope: grant.scope })
            }
            Grant::Tenant(_) => return Err(create_missing_tenant_error(tenant_name)),
            Grant::Admin => (self.0.directory.get_tenant_id(tenant_name), Principal::Admin),
        };
        let expires_at = claims.get_expiry_time();
        loop {
            let may_be_stale = principal == Principal::Admin && cached_id.is_some();
            let tenant_id = match cached_id.take() {
                Some(tenant_id) => tenant_id,
                None => Box::pin(self.resolve_tenant(tenant_name)).await?,
            };
            match operation(Access { tenant_id, principal, expires_at }).await {
                Err(error) if error.code == ErrorCode::TenantNotFound => {
                    if !may_be_stale {
                        return Err(create_missing_tenant_error(tenant_name));
                    }
                }
                result => return result,
            }
        }
    }

    /// Admits only the admin token. `tenant_name` is the tenant that the request concerns, if any.
    pub fn authenticate_admin(&self, token: Option<&str>, tenant_name: Option<&str>) -> Result<()> {
        match (&self.verify_token(token)?.grant, tenant_name) {
            (Grant::Admin, _) => Ok(()),
            (Grant::Tenant(grant), Some(name)) if grant.tenant_name != name => {
                Err(create_missing_tenant_error(name))
            }
            _ => Err(error!(PermissionDenied, "this request requires the admin token")),
        }
    }

    /// Checks only that `token` has a valid signature and has not expired.
    pub fn check_token(&self, token: Option<&str>) -> Result<()> {
        self.verify_token(token).map(drop)
    }

    fn verify_token(&self, token: Option<&str>) -> Result<Arc<Claims>> {
        let token = token.ok_or_else(|| {
            error!(
                Unauthenticated,
                "the request has no token; send the header `Authorization: Bearer TOKEN`, or set \
                 authToken in a libSQL client"
            )
        })?;
        let claims = match self.0.verified_tokens.get(token) {
            Some(claims) => claims,
            None => {
                let claims = Arc::new(self.0.signer.verify_token(token)?);
                self.0.verified_tokens.insert(token.to_owned(), claims.clone());
                claims
            }
        };
        ensure!(
            claims.get_expiry_time().is_none_or(|time| self.0.clock.get_time() < time),
            Unauthenticated,
            "the token has expired"
        );
        Ok(claims)
    }

    async fn resolve_tenant(&self, name: &str) -> Result<TenantId> {
        validate_tenant_name(name)?;
        match self.0.directory.resolve_tenant(&self.0.cluster, name).await {
            Err(error) if error.code == ErrorCode::TenantNotFound => {
                Err(create_missing_tenant_error(name))
            }
            result => result,
        }
    }

    /// Looks up a branch because that response, unlike `GetTenant`'s, does not grow with the tenant.
    async fn confirm_tenant_exists(&self, tenant_id: TenantId) -> Result<()> {
        let request =
            GetBranch { tenant_id, principal: Principal::Admin, name: MAIN_BRANCH.into() };
        match self.0.cluster.query_partition(tenant_id.get_partition_id(), &request).await {
            Err(error) if error.code != ErrorCode::BranchNotFound => Err(error),
            _ => Ok(()),
        }
    }
}

/// The one error for a tenant that is missing, deleted or not the token's.
fn create_missing_tenant_error(name: &str) -> Error {
    validate_tenant_name(name).err().unwrap_or_else(|| {
        error!(
            TenantNotFound,
            "tenant {name:?} does not exist, or the token belongs to another tenant"
        )
    })
}
