//! Parses a request. It is rejected without a valid token before anything else is read.

use std::sync::Arc;

use axum::{
    body::{Body, Bytes, HttpBody},
    extract::{FromRequest, FromRequestParts, MatchedPath, Path, Request},
    http::{HeaderMap, Method, StatusCode, header, request::Parts, uri::Authority},
};
use http_body_util::{BodyExt, LengthLimitError, Limited};
use pagefork_api::{OVERLOADED_CODE, PRECONDITION_HEADER, Precondition};
use pagefork_auth::{Access, TokenLease, parse_bearer_token};
use pagefork_hrana::format_branch_path;
use pagefork_membership::{ForkHome, ForkWork};
use pagefork_protocol::{
    directory::{
        CheckTenantsAreLive, DirectoryEntry, ResolveTenant, StoreTenantRefusal, check_tenant_id,
    },
    keys::TokenKey,
    lookup::{GetBranch, GetTenant, GetTenantUpdate, SegmentInfo},
    record::{BranchCondition, BranchPrecondition, Fork, IdempotencyKey, Record, RecordOutcome},
    tenant::{BranchInfo, Engine, Principal, TenantInfo},
};
use pagefork_types::{
    BranchId, ErrorCode, Lsn, Result, TenantId, TimelineId, ensure, error, validate_branch_name,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{
    RestState,
    admin_roles::{describe_data_read, is_route_permitted},
    audit_note::AuditNote,
    error::RestError,
    idempotency,
};

const MAX_BODY_BYTES: usize = 64 * 1024;
/// An operator needs these most while the node cannot confirm its keys, so they use the last known.
const DIAGNOSTIC_PATHS: [&str; 3] = ["/metrics", "/v1/cluster", "/v1/cluster/metrics"];

/// The query string or body of a route that takes none.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct NoFields {}

pub(super) struct RestRequest<P = (), B = NoFields, Q = NoFields> {
    pub context: RequestContext,
    pub path: P,
    pub body: B,
    pub query: Q,
}

impl<P, B, Q> FromRequest<Arc<RestState>> for RestRequest<P, B, Q>
where
    P: DeserializeOwned + Send,
    B: DeserializeOwned,
    Q: DeserializeOwned + Send,
{
    type Rejection = RestError;

    async fn from_request(request: Request, state: &Arc<RestState>) -> Result<Self, RestError> {
        let (mut parts, body) = request.into_parts();
        let context = RequestContext::new(state.clone(), &mut parts);
        let is_diagnostic = DIAGNOSTIC_PATHS.contains(&parts.uri.path());
        let check_token = async || {
            if !is_diagnostic || state.authenticator.check_token(context.get_token()).is_err() {
                context.wait_for_keys().await?;
            }
            context.check_token_and_role()
        };
        check_token().await?;
        context.get_host()?;
        let Path(path) = Path::from_request_parts(&mut parts, state)
            .await
            .map_err(|rejection| error!(InvalidArgument, "{}", rejection.body_text()))?;
        let query = parse_fields(parts.uri.query().unwrap_or_default().as_bytes(), "query string")?;
        let body = read_body(body).await?;
        // The client decides how long its body takes.
        check_token().await?;
        Ok(Self { context, path, body: parse_body(&body)?, query })
    }
}

fn parse_fields<Q: DeserializeOwned>(text: &[u8], source: &str) -> Result<Q> {
    let pairs = form_urlencoded::parse(text);
    serde_path_to_error::deserialize(serde_urlencoded::Deserializer::new(pairs))
        .map_err(|cause| error!(InvalidArgument, "invalid {source}: {cause}"))
}

async fn read_body(body: Body) -> Result<Bytes> {
    let create_limit_error = || error!(TooLarge, "the request body exceeds {MAX_BODY_BYTES} bytes");
    if body.size_hint().lower() > MAX_BODY_BYTES as u64 {
        return Err(create_limit_error());
    }
    match Limited::new(body, MAX_BODY_BYTES).collect().await {
        Ok(body) => Ok(body.to_bytes()),
        Err(cause) if cause.is::<LengthLimitError>() => Err(create_limit_error()),
        Err(cause) => Err(error!(InvalidArgument, "cannot read the request body: {cause}")),
    }
}

/// Reads any `Content-Type` as JSON, and an empty body as `{}`.
fn parse_body<B: DeserializeOwned>(body: &[u8]) -> Result<B> {
    let body = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body);
    let body = if body.trim_ascii().is_empty() { b"{}" } else { body };
    // serde would accept an array of the fields' values too.
    let is_object = body.trim_ascii_start().starts_with(b"{");
    ensure!(is_object, InvalidArgument, "the request body must be a JSON object");
    serde_json::from_slice(body).map_err(|cause| {
        // Tracking the field's path allocates, so only a second pass after an error does it.
        let deserializer = &mut serde_json::Deserializer::from_slice(body);
        let tracked_error = serde_path_to_error::deserialize::<_, B>(deserializer).err();
        let cause = tracked_error.map_or_else(|| cause.to_string(), |cause| cause.to_string());
        error!(InvalidArgument, "invalid request body: {cause}")
    })
}

pub(super) fn add_precondition(record: Record, precondition: Precondition) -> Record {
    let Precondition {
        tenant_id: _,
        branch_id,
        has_ttl,
        max_ttl_seconds,
        timeline_id,
        source_timeline_id,
        restorable,
    } = precondition;
    let timeline_precondition = BranchPrecondition {
        timeline_id: timeline_id.map(TimelineId),
        source_timeline_id: source_timeline_id.map(TimelineId),
        condition: if restorable { BranchCondition::IsRestorable } else { BranchCondition::None },
    };
    let conditions = [
        max_ttl_seconds.map(BranchCondition::HasMaxTtl),
        has_ttl.then_some(BranchCondition::HasTtl),
        branch_id.map(|id| BranchCondition::HasId(BranchId(id))),
    ];
    (conditions.into_iter().flatten())
        .map(|condition| BranchPrecondition { condition, ..BranchPrecondition::default() })
        .chain([timeline_precondition])
        .filter(|precondition| *precondition != BranchPrecondition::default())
        .fold(record, |record, precondition| Record::Conditional(Box::new((precondition, record))))
}

fn get_url_host(url: &str) -> Option<&str> {
    url.split('/').nth(2)
}

pub(super) fn get_bearer_token(headers: &HeaderMap) -> Option<&str> {
    parse_bearer_token(headers.get(header::AUTHORIZATION)?.as_bytes())
}

pub(super) struct RequestContext {
    pub state: Arc<RestState>,
    pub headers: HeaderMap,
    method: Method,
    route: MatchedPath,
    audit_note: Option<Arc<AuditNote>>,
    /// Set by [`Self::admit_fork`].
    fork_home: Option<ForkHome>,
}

impl RequestContext {
    pub fn new(state: Arc<RestState>, parts: &mut Parts) -> Self {
        let headers = std::mem::take(&mut parts.headers);
        let route = parts.extensions.remove().expect("the router has matched the request");
        Self {
            state,
            headers,
            method: parts.method.clone(),
            route,
            audit_note: parts.extensions.remove(),
            fork_home: None,
        }
    }

    pub async fn wait_for_keys(&self) -> Result<()> {
        self.state.authenticator.wait_for_keys(self.get_token()).await
    }

    pub fn get_token_key(&self) -> Result<TokenKey> {
        self.state.authenticator.get_key(self.get_token())
    }

    pub fn get_principal(&self) -> Result<Principal> {
        self.state.authenticator.get_principal(self.get_token())
    }

    pub fn check_token_and_role(&self) -> Result<()> {
        let is_permitted = |role| is_route_permitted(role, &self.method, self.route.as_str());
        self.state.authenticator.check_role(self.get_token(), is_permitted)
    }

    pub fn create_token_lease(&self, Access { tenant_id, principal, .. }: Access) -> TokenLease {
        self.state.authenticator.create_lease(
            self.get_token().unwrap_or_default(),
            tenant_id,
            principal,
        )
    }

    pub fn get_default_parent(&self) -> Result<String> {
        self.state.authenticator.get_default_parent(self.get_token())
    }

    fn get_token(&self) -> Option<&str> {
        get_bearer_token(&self.headers)
    }

    /// `detail` must hold no secret.
    pub fn set_audit_detail(&self, detail: &impl Serialize) {
        let format_detail = || serde_json::to_string(detail).expect("it has only string keys");
        self.audit_note.iter().for_each(|note| _ = note.detail.set(format_detail()));
    }

    pub fn set_audit_tenant(&self, tenant: &str) {
        self.audit_note.iter().for_each(|note| _ = note.tenant.set(tenant.to_owned()));
    }

    pub fn exempt_from_audit(&self) {
        self.audit_note.iter().for_each(|note| _ = note.is_exempt.set(()));
    }

    fn get_host(&self) -> Result<&str> {
        (self.headers.get(header::HOST).and_then(|host| host.to_str().ok()))
            .filter(|host| !host.contains('@') && Authority::try_from(*host).is_ok())
            .ok_or_else(|| error!(InvalidArgument, "the Host header must be HOST or HOST:PORT"))
    }

    /// Returns the URL at which the client reaches this node.
    fn get_base_url(&self) -> String {
        let host = self.get_host().expect("RestRequest validates the Host header");
        self.state.public_url.clone().unwrap_or_else(|| [self.state.url_prefix, host].concat())
    }

    pub fn list_query_urls(&self, tenant_id: TenantId) -> Vec<String> {
        let base_url = self.get_base_url();
        let mut urls = self.state.list_preferred_urls(tenant_id, None, &base_url);
        // Nodes behind one proxy share a URL.
        urls.dedup();
        if urls.is_empty() { vec![base_url] } else { urls }
    }

    pub fn format_branch_url(
        &self,
        tenant_id: TenantId,
        tenant: &str,
        branch: &str,
        engine: Engine,
        has_nested_name: bool,
    ) -> String {
        let base_url = self.get_base_url();
        let preferred_url =
            self.state.choose_branch_base_url(tenant_id, branch, self.fork_home, &base_url);
        if engine == Engine::Sqlite {
            return preferred_url.unwrap_or(base_url)
                + &format_branch_path(tenant, branch, has_nested_name);
        }
        // A `public_url` may name an HTTP proxy, which does not carry PostgreSQL's protocol. So another
        // node's replaces the `Host` only if that is the host of this node's.
        let request_host = self.get_host().expect("RestRequest validates the Host header");
        let host = (preferred_url.as_deref())
            .filter(|_| get_url_host(&base_url) == Some(request_host))
            .and_then(get_url_host)
            .unwrap_or(request_host);
        let has_tls =
            [self.state.url_prefix, &base_url].iter().any(|url| url.starts_with("https://"));
        self.state.postgres.format_url(host, has_tls, tenant, branch)
    }

    pub fn require_admin(&self, tenant: Option<&str>) -> Result<()> {
        self.state.authenticator.authenticate_admin(self.get_token(), tenant)
    }

    /// Combines all `Pagefork-If` lines. A repeated field is an error.
    fn get_precondition(&self) -> Result<Precondition> {
        let values = self.headers.get_all(PRECONDITION_HEADER);
        let lines: Vec<_> = values.iter().map(|value| value.as_bytes()).collect();
        parse_fields(&lines.join(&b'&'), "Pagefork-If header")
    }

    /// Fails if the precondition has a field other than `tenant_id` and `supported_fields`.
    pub fn restrict_precondition(&self, supported_fields: &[&str]) -> Result<Precondition> {
        let precondition = self.get_precondition()?;
        let Precondition {
            tenant_id: _,
            branch_id,
            has_ttl,
            max_ttl_seconds,
            timeline_id,
            source_timeline_id,
            restorable,
        } = precondition;
        for (field, is_present) in [
            ("branch_id", branch_id.is_some()),
            ("has_ttl", has_ttl),
            ("max_ttl_seconds", max_ttl_seconds.is_some()),
            ("timeline_id", timeline_id.is_some()),
            ("source_timeline_id", source_timeline_id.is_some()),
            ("restorable", restorable),
        ] {
            ensure!(
                !is_present || supported_fields.contains(&field),
                InvalidArgument,
                "the precondition {field} does not apply to this request"
            );
        }
        Ok(precondition)
    }

    /// See [`pagefork_auth::Authenticator::run_with_access`]. Also checks the precondition's `tenant_id`.
    pub async fn run_with_access<T, F: Future<Output = Result<T>>>(
        &self,
        tenant: &str,
        operation: impl Fn(Access) -> F,
    ) -> Result<T> {
        self.run_in_expected_tenant(tenant, None, operation).await
    }

    async fn run_in_expected_tenant<T, F: Future<Output = Result<T>>>(
        &self,
        tenant: &str,
        key: Option<IdempotencyKey>,
        operation: impl Fn(Access) -> F,
    ) -> Result<T> {
        let (expected_id, operation) =
            (self.get_precondition()?.tenant_id.map(TenantId), &operation);
        let run_checked_operation = |mut access: Access| async move {
            if let Some(expected_id) = expected_id.filter(|&id| id != access.tenant_id) {
                // The node's copy of the directory may be stale. This lookup then refreshes it.
                Box::pin(self.state.authenticator.confirm_tenant_exists(access.tenant_id)).await?;
                if let Err(refusal) = check_tenant_id(tenant, access.tenant_id, expected_id) {
                    let selection = idempotency::select_former_tenant(
                        &self.state,
                        access,
                        expected_id,
                        key,
                        refusal,
                    );
                    access = Box::pin(selection).await?;
                }
            }
            if access.principal.is_admin()
                && let Some(action) = describe_data_read(&self.method, self.route.as_str())
            {
                let authenticator = &self.state.authenticator;
                Box::pin(authenticator.audit_read(
                    self.get_token(),
                    access.tenant_id,
                    Some(tenant),
                    action,
                ))
                .await?;
            }
            operation(access).await
        };
        self.state
            .authenticator
            .run_with_access(self.get_token(), tenant, run_checked_operation)
            .await
    }

    /// Like [`Self::run_with_access`], for a change. Fails with `TenantNotFound` only once no delayed copy
    /// with the same `key` can apply.
    pub async fn run_with_key<T, F: Future<Output = Result<T>>>(
        &self,
        tenant: &str,
        key: Option<IdempotencyKey>,
        operation: impl Fn(Access) -> F,
    ) -> Result<T> {
        let (error, key) = match (self.run_in_expected_tenant(tenant, key, operation).await, key) {
            (Err(error), Some(key)) if error.code == ErrorCode::TenantNotFound => (error, key),
            (result, _) => return result,
        };
        Box::pin(self.store_tenant_refusal(tenant, key)).await?;
        Err(error)
    }

    /// Returns whether the directory lists a tenant that its log partition does not hold.
    async fn is_tenant_lost(&self, tenant: &str) -> Result<bool> {
        let (cluster, lookup) = (&self.state.cluster, ResolveTenant { name: tenant.to_owned() });
        let Ok(DirectoryEntry { id: tenant_id, .. }) = cluster.query_controller(&lookup).await
        else {
            return Ok(false);
        };
        let request = GetTenantUpdate { tenant_id, known_lsn: Lsn(u64::MAX), commit_lsns: None };
        if cluster.query_tenant(&request).await?.is_some() {
            return Ok(false);
        }
        // A purge reaches the partition before the directory.
        let request = CheckTenantsAreLive { tenant_ids: vec![tenant_id] };
        Ok(cluster.query_controller(&request).await? == [(tenant_id, true)])
    }

    async fn store_tenant_refusal(&self, tenant: &str, key: IdempotencyKey) -> Result<()> {
        let token = self.get_token().expect("RestRequest requires a token");
        let tenant_id = match self.state.authenticator.get_signer().read_tenant_grant(token)? {
            None => None,
            Some(grant) if grant.tenant_name == tenant => {
                match self.state.authenticator.get_tenant_id(token)? {
                    None => return Ok(()),
                    tenant_id => tenant_id,
                }
            }
            // Every copy with another tenant's token is refused.
            Some(_) => return Ok(()),
        };
        let principal = self.get_principal()?;
        // The controller keeps one refusal for each token ID and `key_hash`, and principals can share an ID.
        // The catalog uses the XOR of the two halves of `key_hash`, which this does not change.
        let key_space = u128::from(principal.compute_key_space());
        let key = IdempotencyKey { key_hash: key.key_hash ^ (key_space << 64 | key_space), ..key };
        let request = StoreTenantRefusal { name: tenant.to_owned(), tenant_id, principal, key };
        let cause = match self.state.cluster.submit_to_controller(&request).await {
            Ok(true) => return Ok(()),
            Ok(false) if self.is_tenant_lost(tenant).await? => {
                return Err(error!(
                    TenantNotFound,
                    "tenant {tenant:?} is listed, but a forced recovery has lost it; delete it with \
                     purge=true, and restore a backup"
                ));
            }
            Ok(false) => "it has been created or undeleted meanwhile".to_owned(),
            Err(error) if error.code == ErrorCode::QuotaExceeded => return Err(error),
            Err(error) => format!("that outcome cannot be stored: {}", error.message),
        };
        Err(error!(Unavailable, "tenant {tenant:?} was not found, but {cause}; repeat the request"))
    }

    /// Chooses the fork's home. Fails with 429 if no node admits it, unless the `Idempotency-Key` has an outcome.
    pub async fn admit_fork(&mut self, tenant: &str, fork: &Fork) -> Result<(), RestError> {
        let (state, key) = (&self.state, idempotency::create_record_key(&self.headers, &())?);
        let reaches_peers = state.is_published_url(&self.get_base_url());
        let permanent_name = fork.name.as_deref().filter(|_| fork.ttl_seconds.is_none());
        let find_home = |access @ Access { tenant_id, .. }| async move {
            let work = ForkWork {
                tenant_id,
                needs_instance: !state.postgres.is_known_as_sqlite(tenant_id),
            };
            let home = match reaches_peers {
                _ if !state.homes.try_admit_tenant(tenant_id) => None,
                true => state.homes.place_fork(work, permanent_name).await,
                false => state.homes.admit_local_fork(work),
            };
            // A replay adds no load, so an overload neither refuses it nor moves it to a small cluster's peer.
            let is_overloaded = home.is_none_or(|home| {
                matches!(home, ForkHome::Peer(_)) && state.homes.is_small_cluster()
            });
            Ok(match key.filter(|_| is_overloaded) {
                Some(key) => Box::pin(idempotency::find_outcome(state, access, key.key_hash))
                    .await?
                    .map(|_| ForkHome::Local)
                    .or(home),
                None => home,
            })
        };
        match state.authenticator.run_with_access(self.get_token(), tenant, find_home).await {
            Ok(None) => {
                let message = "the query nodes are overloaded, and refuse new forks so that the work \
                               on existing branches can finish; repeat the request";
                Err(RestError::new(StatusCode::TOO_MANY_REQUESTS, OVERLOADED_CODE, message.into()))
            }
            // The fork itself reports a missing tenant, because that must become the key's outcome.
            Err(error) if error.code != ErrorCode::TenantNotFound => Err(error.into()),
            result => {
                self.fork_home = result.unwrap_or_default();
                Ok(())
            }
        }
    }

    /// Appends `record` to the tenant's log, under the request's `Idempotency-Key` and precondition.
    pub async fn append_record(&self, tenant: &str, record: Record) -> Result<RecordOutcome> {
        if matches!(record, Record::UpdateBranch { .. }) {
            self.restrict_precondition(&[
                "branch_id",
                "has_ttl",
                "max_ttl_seconds",
                "timeline_id",
            ])?;
        }
        let record = add_precondition(record, self.get_precondition()?);
        let key = idempotency::create_record_key(&self.headers, &record)?;
        self.append_record_with_key(tenant, &record, key).await
    }

    /// Ignores the request's `Idempotency-Key`, and all of its precondition but `tenant_id`.
    pub async fn append_record_with_key(
        &self,
        tenant: &str,
        record: &Record,
        key: Option<IdempotencyKey>,
    ) -> Result<RecordOutcome> {
        let state = &self.state;
        self.run_with_key(tenant, key, |access| async move {
            state.postgres.prepare_record(access.tenant_id, record.strip_precondition()).await;
            let append = || idempotency::append_record_once(state, access, record, key);
            let outcome = match (append().await, record.get_new_branch_name()) {
                (Err(error), Some(name)) if error.code == ErrorCode::LockTimeout => {
                    let release = state.client.release_pinned_name(access.tenant_id, name);
                    Box::pin(release).await.map_err(|_| error!(Unavailable, "{error}"))?;
                    Box::pin(append()).await?
                }
                (result, _) => result?,
            };
            state.postgres.complete_record(record.strip_precondition(), &outcome).await?;
            Ok(outcome)
        })
        .await
    }

    /// Fails unless `access` is that of the admin token or of a tenant token that is not revoked.
    pub async fn fetch_tenant(&self, access: Access) -> Result<(TenantInfo, Vec<SegmentInfo>)> {
        let Access { tenant_id, principal, .. } = access;
        let request = GetTenant { tenant_id, principal };
        self.state.cluster.query_tenant(&request).await
    }

    pub async fn fetch_branch(&self, access: Access, name: &str) -> Result<BranchInfo> {
        validate_branch_name(name)?;
        let Access { tenant_id, principal, .. } = access;
        let request = GetBranch { tenant_id, principal, name: name.to_owned() };
        self.state.cluster.query_tenant(&request).await
    }
}
