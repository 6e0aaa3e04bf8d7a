//! The backends of one instance's pool.
//!
//! Invariant: a backend serves only clients whose logins have the same [`LoginKey`].

use std::{
    collections::HashMap,
    io,
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::Bytes;
use pagefork_store_client::ConnectionPermit;
use pagefork_types::{ErrorCode, Result, error};
use parking_lot::Mutex;
use tokio::{
    sync::{Mutex as AsyncMutex, Notify, Semaphore, SemaphorePermit},
    time::{self, Instant},
};

use super::{
    login::{AcquireError, LoginResponse},
    statements::StatementStore,
};
use crate::{
    Service,
    backend::Backend,
    metrics::GaugeGuard,
    open_sessions::SessionRegistration,
    server::{Role, Server},
    session_request::SessionRequest,
    wire::Parameters,
};

const MAX_CLIENT_COUNT: usize = 20_000;
/// Prepared statements can take this fraction of the instance's memory limit, in the node.
const STATEMENT_MEMORY_DIVISOR: u64 = 4;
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
    is_reader: bool,
    database: Bytes,
    parameters: Parameters,
}

/// The clients that have one [`LoginKey`].
pub struct Group {
    role: Role,
    request: SessionRequest,
    lease: Option<Arc<pagefork_auth::TokenLease>>,
    /// Of its newest backend.
    pub last_login: Mutex<Option<Arc<LoginResponse>>>,
    /// Held while a client's login waits for a new backend.
    pub login_lock: AsyncMutex<()>,
}

pub struct PooledBackend {
    pub backend: Backend,
    pub login: Arc<LoginResponse>,
    /// Identifies its last transaction. It is absent in a new backend.
    pub last_use_id: Option<u64>,
    group: Arc<Group>,
    idle_since: Instant,
    _permit: ConnectionPermit,
    _session_count: GaugeGuard,
    _listing: SessionRegistration,
}

pub enum Selection {
    /// Prefers the backend that has this `last_use_id`.
    Any(Option<u64>),
    New,
}

pub struct Pool {
    /// It also keeps another server from getting the same address.
    server: Weak<Server>,
    pub statements: Arc<StatementStore>,
    client_permits: Semaphore,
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

/// A key is the address of a [`Server`].
#[derive(Default)]
pub struct Pools(Mutex<HashMap<usize, Weak<Pool>>>);

impl Pools {
    /// A pool lasts as long as its server.
    pub fn get_pool(&self, server: &Arc<Server>) -> Arc<Pool> {
        let (mut pools, key) = (self.0.lock(), Arc::as_ptr(server).addr());
        pools.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
            let pool = Arc::new(Pool::new(server));
            tokio::spawn(remove_expired_entries(pool.clone()));
            pools.retain(|_, pool| pool.strong_count() > 0);
            pools.insert(key, Arc::downgrade(&pool));
            pool
        })
    }
}

impl Pool {
    /// It leaves a third of the sessions to direct clients.
    fn new(server: &Arc<Server>) -> Self {
        let max_backend_count = (server.limits.session_count as usize * 2 / 3).max(1);
        Self {
            server: Arc::downgrade(server),
            statements: StatementStore::new(server.limits.memory_bytes / STATEMENT_MEMORY_DIVISOR)
                .into(),
            client_permits: Semaphore::new(MAX_CLIENT_COUNT),
            backend_permits: Semaphore::new(max_backend_count),
            idle_backends: Mutex::default(),
            groups: Mutex::default(),
            refusal_queue: AsyncMutex::default(),
            active_marker: Arc::default(),
            release: Notify::new(),
        }
    }

    pub fn admit_client(&self) -> Result<SemaphorePermit<'_>> {
        (self.client_permits.try_acquire())
            .map_err(|_| error!(QuotaExceeded, "the branch has {MAX_CLIENT_COUNT} pooled clients"))
    }

    pub fn join_group(
        &self,
        role: Role,
        request: SessionRequest,
        lease: Option<Arc<pagefork_auth::TokenLease>>,
    ) -> Arc<Group> {
        let key = LoginKey {
            token: request.token.clone(),
            role: request.role_login.clone().map(|login| (login.role_name, login.verifier)),
            is_reader: role == Role::Reader,
            database: request.database.clone(),
            parameters: request.settings.clone(),
        };
        let mut groups = self.groups.lock();
        let entry = groups.entry(key).or_default();
        entry.upgrade().unwrap_or_else(|| {
            let (last_login, login_lock) = Default::default();
            let group = Arc::new(Group { role, request, lease, last_login, login_lock });
            *entry = Arc::downgrade(&group);
            group
        })
    }

    /// Callers get their backends in the order of their calls.
    pub async fn acquire_backend(
        &self,
        service: &Service,
        server: &Server,
        group: &Arc<Group>,
        selection: Selection,
    ) -> Result<BackendLease<'_>, AcquireError> {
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
                    Err(error @ AcquireError::Refused { is_at_limit: true, .. }) => error,
                    Err(AcquireError::Failed(error)) if error.code == ErrorCode::QuotaExceeded => {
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
        server: &Server,
        group: &Arc<Group>,
    ) -> Result<PooledBackend, AcquireError> {
        let start_time = Instant::now();
        let quota = service.client.get_tenant_quota(group.request.branch.tenant_id);
        let _permit = quota.acquire_connection().await?;
        if !self.is_empty() {
            server.check_free_memory().await?;
        }
        let login = server.open_client_connection(group.role, &group.request).await;
        let mut login = server.volume.check_is_unfenced().and(login)?;
        // A deposed owner's decision may come from outdated catalogs.
        server.volume.confirm_ownership(start_time.into_std()).await?;
        let response = Arc::new(LoginResponse::parse(login.response, start_time)?);
        login.backend.register_client(&server.volume, group.lease.clone());
        let mut last_login = group.last_login.lock();
        if last_login.as_ref().is_none_or(|it| it.start_time < start_time) {
            *last_login = Some(response.clone());
        }
        Ok(PooledBackend {
            _listing: service.open_sessions.add_session(
                self.server.clone(),
                &group.request.branch,
                &login.backend.process,
                login.cancel_key.unwrap_or_default(),
            ),
            backend: login.backend,
            login: response,
            last_use_id: None,
            group: group.clone(),
            idle_since: start_time,
            _permit,
            _session_count: service.metrics.count_session(),
        })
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
        let result = self.backend.get_stream().try_read(&mut [0]);
        result.is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
            && (self.group.last_login.lock().as_ref())
                .is_some_and(|login| login.settings == self.login.settings)
    }
}

async fn remove_expired_entries(pool: Arc<Pool>) {
    while pool.server.strong_count() > 0 {
        time::sleep(EXPIRY_INTERVAL).await;
        pool.statements.remove_unused_texts();
        pool.groups.lock().retain(|_, group| group.strong_count() > 0);
        let mut backends = pool.idle_backends.lock();
        let has_clients = Vec::from_iter(backends.iter().map(|PooledBackend { group, .. }| {
            Arc::strong_count(group)
                > backends.iter().filter(|it| Arc::ptr_eq(&it.group, group)).count()
        }));
        let mut timeouts =
            has_clients.iter().map(|&it| if it { IDLE_TIMEOUT } else { UNUSED_TIMEOUT });
        backends.retain(|pooled| Some(pooled.idle_since.elapsed()) < timeouts.next());
    }
}
