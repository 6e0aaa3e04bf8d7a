//! A query node's copy of the token keys. See journal/decisions/key-rotation.md.
//!
//! Invariants:
//! - The copy's version never decreases.
//! - The copy counts as current only for [`LEASE_DURATION`] after the start of a read from the
//!   controller, or from a quorum of a log partition, which has every confirmed change. So a node that
//!   was down, paused or cut off cannot go on accepting a retired key.
//! - An admin token also needs a read from the controller that started within [`ADMIN_LEASE_DURATION`]. So
//!   its rotation takes effect even on a node that is cut off together with a log partition.

use std::{
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use pagefork_membership::Cluster;
use pagefork_protocol::keys::{ChangeTokenKeys, ChangedTokenKeys, GetTokenKeys, TokenKeys};
use pagefork_rpc::JoinSecret;
use pagefork_types::{Result, error};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, watch},
    time::{self, Instant},
};

use crate::TokenSigner;

const LEASE_DURATION: Duration = Duration::from_secs(4);
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
const ADMIN_LEASE_DURATION: Duration = Duration::from_secs(60);
const ADMIN_RENEWAL_INTERVAL: Duration = Duration::from_secs(5);
const ADMIN_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Bounds the reads that tokens with an unknown key can cause.
const MIN_REFRESH_INTERVAL: Duration = Duration::from_millis(20);
/// Bounds one read, and the wait for a change to reach the log nodes.
const READ_TIMEOUT: Duration = Duration::from_secs(3);
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) struct KeyMirror {
    secret: JoinSecret,
    cluster: Cluster,
    signer: watch::Sender<Arc<TokenSigner>>,
    /// When the last successful read started.
    confirmed_at: watch::Sender<Option<Instant>>,
    /// Changes with each renewal of the admin lease.
    admin_renewals: watch::Sender<()>,
    admin_lease_end_millis: AtomicU64,
    refresh_requests: Notify,
    /// Why the controller and the first log partition had no leader at the last read, if that failed.
    wait_reasons: Mutex<Vec<String>>,
    /// Copies of the first two channels' values, which every request reads without a lock.
    version: AtomicU64,
    lease_end_millis: AtomicU64,
    created_at: Instant,
}

impl KeyMirror {
    /// Spawns a task that follows the keys until the mirror is dropped.
    pub fn start(secret: JoinSecret, cluster: Cluster) -> Arc<Self> {
        let keys = cluster.get_map().token_keys.clone();
        let mirror = Arc::new(Self {
            version: keys.version.into(),
            signer: watch::Sender::new(TokenSigner::new(&secret, keys).into()),
            secret,
            cluster,
            confirmed_at: watch::Sender::default(),
            admin_renewals: watch::Sender::default(),
            admin_lease_end_millis: AtomicU64::new(0),
            refresh_requests: Notify::new(),
            wait_reasons: Mutex::default(),
            lease_end_millis: AtomicU64::new(0),
            created_at: Instant::now(),
        });
        tokio::spawn(refresh_keys(Arc::downgrade(&mirror)));
        tokio::spawn(renew_admin_lease(Arc::downgrade(&mirror)));
        mirror
    }

    pub fn get_signer(&self) -> Arc<TokenSigner> {
        self.signer.borrow().clone()
    }

    pub fn subscribe_to_signer(&self) -> watch::Receiver<Arc<TokenSigner>> {
        self.signer.subscribe()
    }

    pub fn get_version(&self) -> u64 {
        self.version.load(Ordering::Acquire)
    }

    pub fn is_current(&self) -> bool {
        self.convert_to_millis(Instant::now()) < self.lease_end_millis.load(Ordering::Acquire)
    }

    pub fn has_admin_lease(&self) -> bool {
        self.convert_to_millis(Instant::now()) < self.admin_lease_end_millis.load(Ordering::Acquire)
    }

    pub async fn wait_for_admin_lease(&self) -> Result<()> {
        let mut renewals = self.admin_renewals.subscribe();
        let renewal = renewals.wait_for(|()| self.has_admin_lease());
        if time::timeout(CONFIRMATION_TIMEOUT, renewal).await.is_ok() {
            return Ok(());
        }
        Err(error!(
            Unavailable,
            "cannot check the admin token: this query node has reached no controller within \
             {ADMIN_LEASE_DURATION:?} or since its start. Tenants' tokens, the cluster's status \
             and metrics still work{}",
            self.format_wait_reasons()
        ))
    }

    async fn refresh_wait_reasons(self: Arc<Self>) {
        let first_id = self.cluster.get_map().partitions.first().map(|partition| partition.id);
        let reasons = self.cluster.list_wait_reasons(true, move |id| Some(id) == first_id).await;
        *self.wait_reasons.lock() = reasons;
    }

    fn format_wait_reasons(&self) -> String {
        self.wait_reasons.lock().iter().map(|reason| format!("; {reason}")).collect()
    }

    /// Waits for a read that starts after this call.
    pub async fn wait_for_refresh(&self) -> Result<()> {
        let (now, mut confirmed_at) = (Some(Instant::now()), self.confirmed_at.subscribe());
        self.refresh_requests.notify_one();
        let confirmation = confirmed_at.wait_for(|&time| time >= now);
        time::timeout(CONFIRMATION_TIMEOUT, confirmation).await.map(drop).map_err(|_| {
            error!(
                Unavailable,
                "cannot check the token: the controller and every log partition are unavailable{}",
                self.format_wait_reasons()
            )
        })
    }

    /// Applies `change`, and waits for a bounded time until every log partition has synced it, or until every
    /// admin lease that ignores it ends. Also returns whether either has happened.
    pub async fn change_keys(&self, change: &ChangeTokenKeys) -> Result<(ChangedTokenKeys, bool)> {
        let lease_delay = self.compute_admin_lease_delay(change);
        let changed = self.cluster.submit_to_controller(change).await?;
        self.install_keys(changed.keys.clone());
        let (partitions, version) = (&self.cluster.get_map().partitions, changed.keys.version);
        let timeout = lease_delay.unwrap_or_default().max(READ_TIMEOUT);
        let propagation = time::timeout(timeout, self.cluster.wait_for_stored_keys(version));
        let is_confirmed =
            !partitions.is_empty() && (propagation.await.is_ok() || lease_delay.is_some());
        if !is_confirmed {
            tracing::warn!(version, "not every log partition has stored the new token keys");
        }
        Ok((changed, is_confirmed))
    }

    /// Returns by how much an admin lease can outlast the admin key that `change` ends, if it ends one.
    fn compute_admin_lease_delay(&self, change: &ChangeTokenKeys) -> Option<Duration> {
        let (kind, overlap) = match *change {
            ChangeTokenKeys::Rotate { kind, overlap, .. } => (kind, overlap?),
            ChangeTokenKeys::Import(_) => return None,
            ChangeTokenKeys::Retire { key_id }
            | ChangeTokenKeys::RetireOnce { key_id, .. }
            | ChangeTokenKeys::RevokeOnce { key_id, .. } => {
                let signer = self.get_signer();
                (signer.get_keys().keys.iter().find(|key| key.id == key_id)?.kind, Duration::ZERO)
            }
        };
        kind.is_admin().then(|| ADMIN_LEASE_DURATION.saturating_sub(overlap))
    }

    fn convert_to_millis(&self, time: Instant) -> u64 {
        (time - self.created_at).as_millis() as u64
    }

    fn install_keys(&self, keys: TokenKeys) {
        self.signer.send_if_modified(|signer| {
            let is_newer = keys.version > signer.get_keys().version;
            if is_newer {
                self.version.store(keys.version, Ordering::Release);
                *signer = TokenSigner::new(&self.secret, keys).into();
            }
            is_newer
        });
    }
}

async fn refresh_keys(mirror: Weak<KeyMirror>) {
    while let Some(mirror) = mirror.upgrade() {
        let (start_time, mut maps) = (Instant::now(), mirror.cluster.subscribe_to_map());
        mirror.install_keys(maps.borrow_and_update().token_keys.clone());
        let read = mirror.cluster.read_current_keys(|keys| mirror.install_keys(keys));
        if time::timeout(READ_TIMEOUT, read).await.is_ok() {
            let lease_end_millis = mirror.convert_to_millis(start_time + LEASE_DURATION);
            mirror.lease_end_millis.store(lease_end_millis, Ordering::Release);
            mirror.confirmed_at.send_replace(Some(start_time));
            mirror.wait_reasons.lock().clear();
        } else {
            tokio::spawn(mirror.clone().refresh_wait_reasons());
        }
        tokio::select! {
            () = time::sleep_until(start_time + REFRESH_INTERVAL) => {}
            () = mirror.refresh_requests.notified() => {}
            Ok(()) = maps.changed() => {}
        }
        time::sleep_until(start_time + MIN_REFRESH_INTERVAL).await;
    }
}

async fn renew_admin_lease(mirror: Weak<KeyMirror>) {
    while let Some(mirror) = mirror.upgrade() {
        let start_time = Instant::now();
        let Ok(keys) = mirror.cluster.query_controller(&GetTokenKeys).await else {
            time::sleep(ADMIN_RETRY_DELAY).await;
            continue;
        };
        mirror.install_keys(keys);
        let lease_end_millis = mirror.convert_to_millis(start_time + ADMIN_LEASE_DURATION);
        mirror.admin_lease_end_millis.store(lease_end_millis, Ordering::Release);
        mirror.admin_renewals.send_replace(());
        time::sleep_until(start_time + ADMIN_RENEWAL_INTERVAL).await;
    }
}
