//! Turns a token and a tenant name into a tenant ID and a principal.

use std::{
    collections::{HashMap, HashSet},
    convert::Infallible,
    path::Path,
    pin::Pin,
    sync::{Arc, OnceLock, atomic::Ordering},
    time::Duration,
};

use pagefork_membership::Cluster;
use pagefork_platform::{Clock, Environment};
use pagefork_protocol::{
    keys::{AdminName, AdminRole, ChangeTokenKeys, ChangedTokenKeys, KeyKind, TokenKey, TokenKeys},
    lookup::GetBranch,
    tenant::Principal,
};
use pagefork_rpc::JoinSecret;
use pagefork_types::{
    Error, ErrorCode, MAIN_BRANCH, Result, TenantId, Timestamp, TokenId, error,
    validate_tenant_name,
};
use quick_cache::sync::Cache;
use tokio::{sync::Mutex, time::Instant};

use crate::{
    TokenSigner,
    directory_mirror::DirectoryMirror,
    key_history::KeyHistory,
    key_mirror::KeyMirror,
    revocations::{RENEWAL_AGE, RevocationStatus},
    token::{Grant, VerifiedToken, parse_key_id},
};

mod restored_tokens;

/// About 400 bytes each. Only tokens with a valid signature are cached.
const MAX_CACHED_TOKENS: usize = 65_536;
const MAX_CACHED_NAMES: usize = 16_384;
/// See [`Authenticator::check_refusal_limit`].
const MAX_REFUSAL_COUNT: u64 = 100;
/// After this wait for a revocation check, a request proceeds to its own request to the catalog.
const ADMISSION_TIMEOUT: Duration = Duration::from_millis(500);
/// An admin token's reads of one kind in one tenant are audited once in this time.
const READ_AUDIT_INTERVAL: Duration = Duration::from_secs(600);

/// An admin token's access to a tenant's data.
pub struct DataRead {
    pub actor: Actor,
    pub tenant_name: String,
    pub action: &'static str,
}

/// Locked while the event is stored, so that concurrent reads cause one.
type ReadAuditTime = Arc<Mutex<Option<Instant>>>;
type ReadAuditor = Box<dyn Fn(DataRead) -> Pin<Box<dyn Future<Output = ()> + Send>> + Send + Sync>;

/// An authenticated caller within one tenant.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Access {
    pub tenant_id: TenantId,
    pub principal: Principal,
    /// The token's own expiry time. A connection uses a [`crate::TokenLease`] instead.
    pub expires_at: Option<Timestamp>,
}

/// Who a token was issued to.
#[derive(Clone, Copy, Debug)]
pub enum Actor {
    Admin { key_id: u64, name: Option<AdminName> },
    Token { tenant_id: TenantId, token_id: TokenId },
}

/// Returns the token in the value of an `Authorization` header.
pub fn parse_bearer_token(header_value: &[u8]) -> Option<&str> {
    let (scheme, token) = str::from_utf8(header_value).ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| token.trim())
}

/// One per process. Clones share the token cache and the mirrors.
#[derive(Clone)]
pub struct Authenticator(Arc<AuthenticatorState>);

struct AuthenticatorState {
    keys: Arc<KeyMirror>,
    key_history: Arc<KeyHistory>,
    clock: Arc<dyn Clock>,
    cluster: Cluster,
    directory: Arc<DirectoryMirror>,
    verified_tokens: Cache<String, Arc<VerifiedToken>>,
    revocation_statuses: Cache<(TenantId, Principal), Arc<RevocationStatus>>,
    /// The names without `BranchInfo::has_nested_name`. None of them can gain it.
    unambiguous_names: Cache<(TenantId, String), ()>,
    read_auditor: OnceLock<ReadAuditor>,
    /// By key ID, tenant and action.
    read_audit_times: Cache<(u64, TenantId, &'static str), ReadAuditTime>,
}

impl Authenticator {
    /// Keeps a copy of the tenant directory and the history of keys in `data_directory`.
    pub async fn start(
        secret: &JoinSecret,
        environment: &Environment,
        cluster: Cluster,
        data_directory: &Path,
    ) -> Self {
        let keys = KeyMirror::start(secret.clone(), cluster.clone());
        Self(Arc::new(AuthenticatorState {
            key_history: KeyHistory::start(
                secret.clone(),
                keys.subscribe_to_signer(),
                environment,
                data_directory,
            )
            .await,
            keys,
            clock: environment.clock.clone(),
            directory: DirectoryMirror::start(environment, cluster.clone(), data_directory).await,
            cluster,
            verified_tokens: Cache::new(MAX_CACHED_TOKENS),
            revocation_statuses: Cache::new(MAX_CACHED_TOKENS),
            read_auditor: OnceLock::new(),
            read_audit_times: Cache::new(MAX_CACHED_TOKENS),
            unambiguous_names: Cache::new(MAX_CACHED_NAMES),
        }))
    }

    pub fn get_signer(&self) -> Arc<TokenSigner> {
        self.0.keys.get_signer()
    }

    /// Only the first call has an effect.
    pub fn set_read_auditor(&self, auditor: ReadAuditor) {
        self.0.read_auditor.get_or_init(|| auditor);
    }

    /// Precedes a read of a tenant's data with an admin token, and returns once its event is durable.
    /// Without `tenant_name`, the event has the name in the node's copy of the directory, or else the ID.
    pub async fn audit_read(
        &self,
        token: Option<&str>,
        tenant_id: TenantId,
        tenant_name: Option<&str>,
        action: &'static str,
    ) -> Result<()> {
        let AuthenticatorState { read_auditor, read_audit_times, .. } = &*self.0;
        let key = &self.verify_token(token)?.key;
        let create_entry = || Ok::<_, Infallible>(ReadAuditTime::default());
        let Ok(entry) =
            read_audit_times.get_or_insert_with(&(key.id, tenant_id, action), create_entry);
        let mut last_time = entry.lock().await;
        if last_time.is_none_or(|time| time.elapsed() >= READ_AUDIT_INTERVAL)
            && let Some(record_read) = read_auditor.get()
        {
            let actor = Actor::Admin { key_id: key.id, name: key.kind.get_name() };
            let tenant_name = (tenant_name.map(str::to_owned))
                .or_else(|| self.0.directory.find_tenant_name(tenant_id))
                .unwrap_or_else(|| format!("id={tenant_id}"));
            record_read(DataRead { actor, tenant_name, action }).await;
            // Only now, so that a cancelled request does not exempt the next one.
            *last_time = Some(Instant::now());
        }
        Ok(())
    }

    /// Returns the key that signed `token`.
    pub fn get_key(&self, token: Option<&str>) -> Result<TokenKey> {
        Ok(self.verify_token(token)?.key.clone())
    }

    pub fn get_principal(&self, token: Option<&str>) -> Result<Principal> {
        Ok(self.verify_token(token)?.get_principal())
    }

    /// Returns the ID of a tenant token's tenant, unless it is another cluster's token whose tenant was not found yet.
    pub fn get_tenant_id(&self, token: &str) -> Result<Option<TenantId>> {
        Ok(self.verify_signature(token)?.get_local_grant().map(|(tenant_id, _)| tenant_id))
    }

    /// Like [`Self::check_token`], and refuses a named admin token unless its role `is_permitted`.
    pub fn check_role(
        &self,
        token: Option<&str>,
        is_permitted: impl FnOnce(AdminRole) -> bool,
    ) -> Result<()> {
        match self.verify_token(token)?.key.kind {
            KeyKind::NamedAdmin { name, role, .. } if !is_permitted(role) => Err(error!(
                PermissionDenied,
                "the role of admin token {name} does not permit this request"
            )),
            _ => Ok(()),
        }
    }

    /// Authenticates a SQL client.
    ///
    /// A tenant token costs one catalog lookup every two seconds. The admin token costs one for each call,
    /// which confirms that the ID is that of the tenant now called `tenant_name`.
    pub async fn authenticate(&self, token: Option<&str>, tenant_name: &str) -> Result<Access> {
        self.run_with_access(token, tenant_name, |access| async move {
            if access.principal.is_admin() {
                self.check_role(token, |role| role == AdminRole::Full)?;
                // Boxed, so that the future stays small for tenant tokens.
                Box::pin(self.confirm_tenant_exists(access.tenant_id)).await?;
                Box::pin(self.audit_read(token, access.tenant_id, Some(tenant_name), "SQL"))
                    .await?;
            }
            Ok(access)
        })
        .await
    }

    /// Authenticates and runs `operation`, without the lookup of [`Self::authenticate`].
    ///
    /// `operation` must send the tenant ID to the catalog and return its `TenantNotFound`. It then
    /// runs once more if `tenant_name` now names another tenant, and the token is valid there too.
    pub async fn run_with_access<T, F: Future<Output = Result<T>>>(
        &self,
        token: Option<&str>,
        tenant_name: &str,
        operation: impl Fn(Access) -> F,
    ) -> Result<T> {
        self.wait_for_keys(token).await?;
        let token = self.verify_token(token)?;
        let mut cached_grant = match &token.claims.grant {
            Grant::Tenant(grant) if grant.tenant_name == tenant_name => token.get_local_grant(),
            Grant::Tenant(_) => return Err(create_missing_tenant_error(tenant_name)),
            Grant::Admin => {
                self.0.directory.get_tenant_id(tenant_name).map(|id| (id, token.get_principal()))
            }
        };
        let (expires_at, cached_id) =
            (token.claims.get_expiry_time(), cached_grant.map(|(id, _)| id));
        loop {
            let may_be_stale = cached_grant.is_some();
            let (tenant_id, principal) = match (cached_grant.take(), &token.claims.grant) {
                (Some(grant), _) => grant,
                (None, Grant::Admin) => {
                    (Box::pin(self.resolve_tenant(tenant_name)).await?, token.get_principal())
                }
                (None, Grant::Tenant(grant)) => {
                    Box::pin(self.find_restored_grant(&token, grant, cached_id)).await?
                }
            };
            let result = match self.refuse_revoked_token(tenant_id, principal).await {
                Ok(()) => operation(Access { tenant_id, principal, expires_at }).await,
                Err(error) => Err(error),
            };
            match result {
                Err(error) if error.code == ErrorCode::TenantNotFound => {
                    if !may_be_stale {
                        return Err(create_missing_tenant_error(tenant_name));
                    }
                }
                result => return result,
            }
        }
    }

    pub fn get_cached_tenant_id(&self, tenant_name: &str) -> Option<TenantId> {
        self.0.directory.get_tenant_id(tenant_name)
    }

    /// Like [`Self::run_with_access`] with the admin token, for a caller that authenticates its client
    /// with the tenant's own data.
    pub async fn run_with_tenant_id<T, F: Future<Output = Result<T>>>(
        &self,
        tenant_name: &str,
        operation: impl Fn(TenantId) -> F,
    ) -> Result<T> {
        if let Some(cached_id) = self.0.directory.get_tenant_id(tenant_name) {
            match operation(cached_id).await {
                Err(error) if error.code == ErrorCode::TenantNotFound => {}
                result => return result,
            }
        }
        operation(self.resolve_tenant(tenant_name).await?).await
    }

    /// Admits only the admin token. `tenant_name` is the tenant that the request concerns, if any.
    /// The caller has awaited [`Self::wait_for_keys`].
    pub fn authenticate_admin(&self, token: Option<&str>, tenant_name: Option<&str>) -> Result<()> {
        match (&self.verify_token(token)?.claims.grant, tenant_name) {
            (Grant::Admin, _) => Ok(()),
            (Grant::Tenant(grant), Some(name)) if grant.tenant_name != name => {
                Err(create_missing_tenant_error(name))
            }
            _ => Err(error!(PermissionDenied, "this request requires the admin token")),
        }
    }

    /// Resolves `name` at the controller if the mirror maps it to an ID other than `tenant_id`.
    ///
    /// Call it before acknowledging that `tenant_id` has `name`. The mirror may hold a tenant whose creation a
    /// forced recovery of the controller lost, and the catalog still accepts that tenant's ID.
    pub async fn refresh_tenant_name(&self, name: &str, tenant_id: TenantId) -> Result<()> {
        if self.0.directory.get_tenant_id(name).is_none_or(|cached_id| cached_id == tenant_id) {
            return Ok(());
        }
        match self.resolve_tenant(name).await {
            Err(error) if error.code != ErrorCode::TenantNotFound => Err(error),
            _ => Ok(()),
        }
    }

    /// Returns the names of the live tenants among `tenant_ids`, without asking the controller.
    pub fn find_tenant_names(&self, tenant_ids: &HashSet<TenantId>) -> HashMap<TenantId, String> {
        self.0.directory.find_tenant_names(tenant_ids)
    }

    /// Checks only that `token` has a valid signature and has not expired.
    pub fn check_token(&self, token: Option<&str>) -> Result<()> {
        self.verify_token(token).map(drop)
    }

    /// Returns the branch that `token` forks if its request names no parent.
    pub fn get_default_parent(&self, token: Option<&str>) -> Result<String> {
        let name = match &self.verify_token(token)?.claims.grant {
            Grant::Tenant(grant) => grant.default_parent.clone(),
            Grant::Admin => None,
        };
        Ok(name.unwrap_or_else(|| MAIN_BRANCH.to_owned()))
    }

    /// Like [`Self::check_token`], but accepts a token that has expired.
    pub(crate) fn check_key(&self, token: &str) -> Result<()> {
        self.verify_signature(token)?.check_key(self.0.clock.get_time())
    }

    /// Waits until the node's keys are current enough to check `token`. The admin token needs a lease from
    /// the controller.
    pub async fn wait_for_keys(&self, token: Option<&str>) -> Result<()> {
        self.wait_for_confirmed_keys(token).await?;
        if !self.0.keys.has_admin_lease()
            && self.verify_token(token).is_ok_and(|token| token.claims.grant == Grant::Admin)
        {
            Box::pin(self.0.keys.wait_for_admin_lease()).await?;
        }
        Ok(())
    }

    /// Waits if the node's keys may lack a confirmed change: their lease has ended, or `token` names a newer key.
    pub(crate) async fn wait_for_confirmed_keys(&self, token: Option<&str>) -> Result<()> {
        let AuthenticatorState { keys, verified_tokens, .. } = &*self.0;
        let needs_refresh = token.is_some_and(|token| {
            !keys.is_current()
                || !verified_tokens.contains_key(token)
                    && parse_key_id(token) > Some(keys.get_version())
        });
        if needs_refresh { Box::pin(keys.wait_for_refresh()).await } else { Ok(()) }
    }

    /// Returns the reason when `token` expires or its key is retired.
    pub(crate) async fn wait_until_invalid(&self, token: &str) -> Error {
        let mut signers = self.0.keys.subscribe_to_signer();
        loop {
            let lifetime = match self.verify_token(Some(token)).map(|token| token.get_end_time()) {
                Ok(Some(end_time)) => end_time.get_duration_since(self.0.clock.get_time()),
                Ok(None) => Duration::MAX,
                Err(error) => return error,
            };
            let _ = tokio::time::timeout(lifetime, signers.changed()).await;
        }
    }

    /// Returns `None` unless one of the node's keys signed `token`. The token may have expired, and its key ended.
    pub async fn identify_actor(&self, token: &str) -> Option<Actor> {
        let token = match self.verify_signature(token) {
            Ok(token) => token,
            Err(_) => {
                self.wait_for_confirmed_keys(Some(token)).await.ok()?;
                (self.verify_signature(token).ok())
                    .or_else(|| self.0.key_history.identify_token(token).map(Arc::new))?
            }
        };
        Some(match &token.claims.grant {
            Grant::Admin => Actor::Admin { key_id: token.key.id, name: token.key.kind.get_name() },
            Grant::Tenant(grant) => {
                let tenant_id = token.get_local_grant().map(|(id, _)| id).unwrap_or_default();
                Actor::Token { tenant_id, token_id: grant.token_id }
            }
        })
    }

    /// Like [`Self::identify_actor`], but returns `None` for a token that has expired or is known to be revoked.
    pub async fn identify_valid_actor(&self, token: &str) -> Option<Actor> {
        let actor = self.identify_actor(token).await?;
        let grant = self.verify_token(Some(token)).ok()?.get_local_grant();
        let Actor::Token { .. } = actor else { return Some(actor) };
        let (tenant_id, principal) = grant?;
        // Does not wait for the answer, because the request's handler may not need the catalog.
        let status = self.get_revocation_status(tenant_id, principal);
        if !status.is_confirmed(RENEWAL_AGE) {
            status.start_lookup();
        }
        status.get_refusal().is_none().then_some(actor)
    }

    /// Counts a request with an expired or revoked `token`, and returns its refusal after
    /// [`MAX_REFUSAL_COUNT`] of them. No quota limits such requests, so they could flood the audit log.
    pub async fn check_refusal_limit(&self, token: &str) -> Result<()> {
        let token = match self.verify_signature(token) {
            Ok(token) => token,
            Err(error) => {
                let count = self.0.key_history.count_refusal(token);
                return count.filter(|&count| count <= MAX_REFUSAL_COUNT).map(drop).ok_or(error);
            }
        };
        let mut result = token.check_validity(self.0.clock.get_time());
        if let (Ok(()), Some((tenant_id, principal))) = (&result, token.get_local_grant()) {
            result = self.refuse_revoked_token(tenant_id, principal).await;
        }
        match result {
            Err(_) if token.refusal_count.fetch_add(1, Ordering::Relaxed) < MAX_REFUSAL_COUNT => {
                Ok(())
            }
            result => result,
        }
    }

    /// Returns `BranchInfo::has_nested_name`, or false if `principal` sees no branch `name`.
    pub async fn has_nested_name(
        &self,
        tenant_id: TenantId,
        principal: Principal,
        name: &str,
    ) -> Result<bool> {
        let key = (tenant_id, name.to_owned());
        if self.0.unambiguous_names.get(&key).is_some() {
            return Ok(false);
        }
        let request = GetBranch { tenant_id, principal, name: name.to_owned() };
        match Box::pin(self.0.cluster.query_tenant(&request)).await {
            Ok(branch) if branch.has_nested_name => return Ok(true),
            Ok(_) => self.0.unambiguous_names.insert(key, ()),
            Err(error) if error.code == ErrorCode::BranchNotFound => {}
            Err(error) => return Err(error),
        }
        Ok(false)
    }

    pub async fn read_current_keys(&self) -> Result<TokenKeys> {
        self.0.keys.wait_for_refresh().await?;
        Ok(self.get_signer().get_keys().clone())
    }

    /// Returns the keys after `change`, and whether every query node is certain to use them within five
    /// seconds.
    pub async fn change_keys(&self, change: &ChangeTokenKeys) -> Result<(ChangedTokenKeys, bool)> {
        self.0.keys.change_keys(change).await
    }

    pub(crate) fn get_revocation_status(
        &self,
        tenant_id: TenantId,
        principal: Principal,
    ) -> Arc<RevocationStatus> {
        let Ok(status) =
            self.0.revocation_statuses.get_or_insert_with(&(tenant_id, principal), || {
                let status = RevocationStatus::new(self.0.cluster.clone(), tenant_id, principal);
                Ok::<_, Infallible>(Arc::new(status))
            });
        status
    }

    /// Keeps a revoked token from spending its tenant's quotas before the catalog refuses it.
    async fn refuse_revoked_token(&self, tenant_id: TenantId, principal: Principal) -> Result<()> {
        if principal.is_admin() {
            return Ok(());
        }
        let status = self.get_revocation_status(tenant_id, principal);
        if status.is_confirmed(RENEWAL_AGE) {
            return Ok(());
        }
        let answer =
            Box::pin(tokio::time::timeout(ADMISSION_TIMEOUT, status.wait_for_answer(RENEWAL_AGE)));
        // An undelete or a restore may have outdated any other refusal.
        let get_revocation =
            || status.get_refusal().filter(|error| error.code == ErrorCode::Unauthenticated);
        answer.await.unwrap_or_else(|_| get_revocation().map_or(Ok(()), Err))
    }

    fn verify_token(&self, token: Option<&str>) -> Result<Arc<VerifiedToken>> {
        let token = token.ok_or_else(|| {
            error!(
                Unauthenticated,
                "the request has no token; send the header `Authorization: Bearer TOKEN`, or set \
                 authToken in a libSQL client"
            )
        })?;
        let verified_token = self.verify_signature(token)?;
        verified_token.check_validity(self.0.clock.get_time())?;
        Ok(verified_token)
    }

    pub(crate) fn verify_tenant_token(&self, token: &str) -> Option<Arc<VerifiedToken>> {
        self.verify_signature(token).ok().filter(|token| token.claims.grant != Grant::Admin)
    }

    /// Returns whether the keys that verified `token` are the current ones, and accept it now.
    pub(crate) fn is_still_valid(&self, token: &VerifiedToken) -> bool {
        // A new version is stored before the lease that confirms it, so it is read afterwards.
        self.0.keys.is_current()
            && token.keys_version == self.0.keys.get_version()
            && token.check_validity(self.0.clock.get_time()).is_ok()
    }

    fn verify_signature(&self, token: &str) -> Result<Arc<VerifiedToken>> {
        let cached_token = self.0.verified_tokens.get(token);
        if let Some(token) = cached_token.filter(|it| it.keys_version == self.0.keys.get_version())
        {
            return Ok(token);
        }
        let verified_token = Arc::new(self.get_signer().verify_token(token)?);
        self.0.verified_tokens.insert(token.to_owned(), verified_token.clone());
        Ok(verified_token)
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
    pub async fn confirm_tenant_exists(&self, tenant_id: TenantId) -> Result<()> {
        let request =
            GetBranch { tenant_id, principal: Principal::Admin, name: MAIN_BRANCH.into() };
        match self.0.cluster.query_tenant(&request).await {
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
