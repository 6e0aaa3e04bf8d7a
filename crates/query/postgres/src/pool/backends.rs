//! The backends of one instance's pool.
//!
//! Invariant: a backend serves only clients whose logins have the same [`LoginKey`].

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::Bytes;
use pagefork_types::{ErrorCode, TenantId, error};
use parking_lot::Mutex;
use tokio::{
    sync::{Mutex as AsyncMutex, Notify, Semaphore, SemaphorePermit},
    time::{self, Instant},
};

use super::{
    login::{LoginResponse, is_at_connection_limit},
    statements::StatementStore,
};
use crate::{
    Service,
    client_backend::{Authorization, ClientBackend, LoginError},
    server::Server,
    session_request::SessionRequest,
    token_lease::TokenLease,
    wire::Parameters,
};

const WAIT_TIMEOUT: Duration = Duration::from_secs(120);
/// After a refusal for lack of sessions or memory, the pool opens no backend for this long.
const REFUSAL_BACKOFF: Duration = Duration::from_millis(200);
/// A backend that has been closed counts against the server's limits until it has exited.
const MAX_REFUSAL_COUNT: usize = 3;
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// Applies once no client can use the backend. `DROP DATABASE` waits 5 s for other sessions to end.
const UNUSED_TIMEOUT: Duration = Duration::from_secs(2);
const EXPIRY_INTERVAL: Duration = Duration::from_secs(1);

#[derive(PartialEq, Eq, Hash)]
struct LoginKey {
    token: Option<String>,
    /// The name and the verifier.
    role: Option<(String, Bytes)>,
    /// A backend keeps the origin that it gives to new passwords, also after the branch has become protected.
    authorization: Authorization,
    database: Bytes,
    parameters: Parameters,
}

/// The clients that have one [`LoginKey`].
pub struct Group {
    authorization: Authorization,
    request: SessionRequest,
    token: TokenLease,
    /// The response to the login of its newest backend.
    pub last_login: Mutex<Option<Arc<LoginResponse>>>,
    /// Held while a client's login waits for a new backend.
    pub login_lock: AsyncMutex<()>,
}

pub struct PooledBackend {
    pub client_backend: ClientBackend,
    pub login: Arc<LoginResponse>,
    /// Identifies its last transaction. It is absent in a new backend.
    pub last_use_id: Option<u64>,
    group: Arc<Group>,
    idle_since: Instant,
}

pub enum Selection {
    /// Prefers the backend that has this `last_use_id`.
    Any(Option<u64>),
    New,
}

pub struct Pool {
    pub statements: Arc<StatementStore>,
    /// One for each backend that a client holds or is about to get.
    backend_permits: Semaphore,
    /// The most recently used one is last.
    idle_backends: Mutex<Vec<PooledBackend>>,
    groups: Mutex<HashMap<LoginKey, Weak<Group>>>,
    /// Queues the holders of permits while the instance refuses further backends.
    refusal_queue: AsyncMutex<()>,
    /// Each backend that a client holds has a clone.
    active_marker: Arc<()>,
    release: Notify,
}

/// Dropping it closes the backend.
pub struct BackendLease<'a> {
    pub pooled: PooledBackend,
    _permit: SemaphorePermit<'a>,
    _active_marker: Arc<()>,
}

impl Group {
    pub fn get_tenant_id(&self) -> TenantId {
        self.request.branch.tenant_id
    }
}

/// A key is the address of a [`Server`].
#[derive(Default)]
pub struct Pools(Mutex<HashMap<usize, Arc<Pool>>>);

impl Pools {
    /// A pool lasts as long as its server.
    pub fn get_pool(
        &self,
        service: &Arc<Service>,
        server: &Arc<Server>,
        id: TenantId,
    ) -> Arc<Pool> {
        let create_pool = || {
            let statements = StatementStore::new(service.pool_memory.clone(), id);
            let pool = Arc::new(Pool::new(server, statements));
            tokio::spawn(run_pool(service.clone(), Arc::downgrade(server), pool.clone()));
            pool
        };
        self.0.lock().entry(Arc::as_ptr(server).addr()).or_insert_with(create_pool).clone()
    }
}

/// `server` also keeps another server from getting the same address.
async fn run_pool(service: Arc<Service>, server: Weak<Server>, pool: Arc<Pool>) {
    while server.strong_count() > 0 {
        time::sleep(EXPIRY_INTERVAL).await;
        pool.remove_expired_entries();
    }
    service.pools.0.lock().remove(&server.as_ptr().addr());
}

impl Pool {
    /// It leaves a third of the server's sessions to direct clients.
    fn new(server: &Server, statements: StatementStore) -> Self {
        Self {
            statements: statements.into(),
            backend_permits: Semaphore::new((server.limits.session_count * 2 / 3).max(1)),
            idle_backends: Mutex::default(),
            groups: Mutex::default(),
            refusal_queue: AsyncMutex::default(),
            active_marker: Arc::default(),
            release: Notify::new(),
        }
    }

    pub fn join_group(
        &self,
        authorization: Authorization,
        request: SessionRequest,
        token: &TokenLease,
    ) -> Arc<Group> {
        let key = LoginKey {
            token: request.token.clone().map(|(token, _)| token),
            role: request.role_login.clone().map(|login| (login.role_name, login.verifier)),
            authorization: authorization.clone(),
            database: request.database.clone(),
            parameters: request.settings.clone(),
        };
        let mut groups = self.groups.lock();
        let entry = groups.entry(key).or_default();
        entry.upgrade().unwrap_or_else(|| {
            let (last_login, login_lock) = Default::default();
            let group = Arc::new(Group {
                authorization,
                request,
                token: token.clone(),
                last_login,
                login_lock,
            });
            *entry = Arc::downgrade(&group);
            group
        })
    }

    /// Callers get their backends in the order of their calls.
    pub async fn acquire_backend(
        &self,
        service: &Service,
        server: &Arc<Server>,
        group: &Arc<Group>,
        selection: Selection,
    ) -> Result<BackendLease<'_>, LoginError> {
        let acquire = async {
            let _permit = self.backend_permits.acquire().await.expect("it is never closed");
            drop(self.refusal_queue.lock().await);
            let (mut queue_guard, mut refusal_count) = (None, 0);
            loop {
                let result = match self.take_idle_backend(group, &selection) {
                    Some(pooled) => Ok(pooled),
                    None => Box::pin(self.open_backend(service, server, group)).await,
                };
                let error = match result {
                    Ok(pooled) => {
                        let _active_marker = self.active_marker.clone();
                        return Ok(BackendLease { pooled, _permit, _active_marker });
                    }
                    Err(LoginError::Refused(response)) if is_at_connection_limit(&response) => {
                        LoginError::Refused(response)
                    }
                    Err(LoginError::Failed(error)) if error.code == ErrorCode::QuotaExceeded => {
                        error.into()
                    }
                    Err(error) => return Err(error),
                };
                if queue_guard.is_none() {
                    queue_guard = Some(self.refusal_queue.lock().await);
                }
                let release = self.release.notified();
                if self.prepare_retry(group, &selection) {
                    continue;
                }
                refusal_count += usize::from(self.is_empty());
                if refusal_count == MAX_REFUSAL_COUNT {
                    return Err(error);
                }
                let _ = time::timeout(REFUSAL_BACKOFF, release).await;
            }
        };
        time::timeout(WAIT_TIMEOUT, acquire).await.unwrap_or_else(|_| {
            Err(error!(
                QuotaExceeded,
                "no backend of the pool became free within {WAIT_TIMEOUT:?}; other clients hold \
                 them in transactions or with session state"
            )
            .into())
        })
    }

    fn is_empty(&self) -> bool {
        Arc::strong_count(&self.active_marker) == 1 && self.idle_backends.lock().is_empty()
    }

    /// Without a result, it leaves room for a new backend.
    fn take_idle_backend(
        &self,
        group: &Arc<Group>,
        selection: &Selection,
    ) -> Option<PooledBackend> {
        let mut backends = self.idle_backends.lock();
        while let Selection::Any(last_use_id) = selection {
            let is_member = |pooled: &PooledBackend| Arc::ptr_eq(&pooled.group, group);
            let index =
                backends.iter().rposition(|it| is_member(it) && it.last_use_id == *last_use_id);
            let Some(index) = index.or_else(|| backends.iter().rposition(is_member)) else { break };
            let mut pooled = backends.remove(index);
            if pooled.is_usable() {
                return Some(pooled);
            }
        }
        let excess_count = backends.len().saturating_sub(self.backend_permits.available_permits());
        backends.drain(..excess_count);
        None
    }

    /// Follows a refusal. Returns whether an idle backend matches, and otherwise closes the oldest one.
    fn prepare_retry(&self, group: &Arc<Group>, selection: &Selection) -> bool {
        let mut backends = self.idle_backends.lock();
        let has_match = matches!(selection, Selection::Any(_))
            && backends.iter().any(|pooled| Arc::ptr_eq(&pooled.group, group));
        if !has_match && !backends.is_empty() {
            backends.remove(0);
        }
        has_match
    }

    async fn open_backend(
        &self,
        service: &Service,
        server: &Arc<Server>,
        group: &Arc<Group>,
    ) -> Result<PooledBackend, LoginError> {
        let start_time = Instant::now();
        let Group { authorization, request, token, .. } = &**group;
        let quota = service.client.get_tenant_quota(request.branch.tenant_id);
        let permit = quota.acquire_connection().await?;
        let (client_backend, response) =
            ClientBackend::open(service, server, (request, token), authorization.clone(), permit)
                .await?;
        let login = Arc::new(LoginResponse::parse(response, start_time));
        let mut last_login = group.last_login.lock();
        if last_login.as_ref().is_none_or(|it| it.start_time < start_time) {
            *last_login = Some(login.clone());
        }
        let group = group.clone();
        Ok(PooledBackend {
            client_backend,
            login,
            last_use_id: None,
            group,
            idle_since: start_time,
        })
    }

    fn remove_expired_entries(&self) {
        self.statements.remove_unused_texts();
        self.groups.lock().retain(|_, group| group.strong_count() > 0);
        let mut backends = self.idle_backends.lock();
        let has_clients = Vec::from_iter(backends.iter().map(|PooledBackend { group, .. }| {
            Arc::strong_count(group)
                > backends.iter().filter(|it| Arc::ptr_eq(&it.group, group)).count()
        }));
        let mut timeouts =
            has_clients.iter().map(|&it| if it { IDLE_TIMEOUT } else { UNUSED_TIMEOUT });
        backends.retain(|pooled| Some(pooled.idle_since.elapsed()) < timeouts.next());
    }

    /// The backend must be outside a transaction, and have no unread response.
    pub fn release_backend(&self, lease: BackendLease<'_>) {
        self.idle_backends
            .lock()
            .push(PooledBackend { idle_since: Instant::now(), ..lease.pooled });
        self.release.notify_waiters();
    }
}

impl PooledBackend {
    /// Returns whether it still runs, and has the stored settings that a new backend would get.
    fn is_usable(&mut self) -> bool {
        self.client_backend.backend.get_stream().is_open_and_empty()
            && (self.group.last_login.lock().as_ref())
                .is_some_and(|login| login.settings == self.login.settings)
    }
}
