//! Each tenant's last retention snapshot.

use std::{sync::Arc, time::Duration};

use pagefork_layers::{MemoryCharge, RetentionRules, Store};
use pagefork_protocol::retention::{RetentionCursor, RetentionUpdate, SnapshotBuilder};
use pagefork_types::{Result, TenantId};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

/// A snapshot is reused for this long per timeline in it. Preparing its successor makes a pass over all
/// timelines, so this bounds the share of time that the node spends on a tenant with very many.
const REUSE_DURATION_PER_TIMELINE: Duration = Duration::from_micros(5);

#[derive(Default)]
pub(crate) struct RetentionCache(pub(super) Mutex<FxHashMap<TenantId, CachedRetention>>);

pub(super) enum CachedRetention {
    Live(TenantRetention),
    Purged,
}

pub(super) struct TenantRetention {
    pub(super) builder: SnapshotBuilder,
    /// The last complete snapshot. It is older than `builder` during a transfer of several messages.
    pub(super) rules: Option<Arc<RetentionRules>>,
    /// The nonce of the log leader's term that sent `rules`. Each change of term has a new allocation.
    term_nonce: Arc<u64>,
    /// `None` during such a transfer.
    reuse_until: Option<Instant>,
    _builder_charge: MemoryCharge,
}

impl TenantRetention {
    /// Blocks. The result has `rules` if `update` completes the snapshot.
    pub(super) fn new(
        store: &Store,
        mut builder: SnapshotBuilder,
        update: RetentionUpdate,
    ) -> Result<Self> {
        let snapshot = builder.apply_update(update)?;
        let rules = snapshot.map(|snapshot| store.create_retention_rules(snapshot)).transpose()?;
        let _builder_charge = store.charge_metadata(builder.get_size_bytes());
        let term_nonce = Arc::new(builder.get_cursor().term_nonce);
        Ok(Self {
            builder,
            term_nonce,
            rules: rules.map(Arc::new),
            reuse_until: None,
            _builder_charge,
        })
    }
}

impl RetentionCache {
    pub fn get_rules(&self, tenant_id: TenantId) -> Option<Arc<RetentionRules>> {
        match self.0.lock().get(&tenant_id)? {
            CachedRetention::Live(tenant) => tenant.rules.clone(),
            CachedRetention::Purged => None,
        }
    }

    /// Two results are the same allocation only if one leader's term has sent all rules in between.
    pub fn get_term_nonce(&self, tenant_id: TenantId) -> Option<Arc<u64>> {
        match self.0.lock().get(&tenant_id)? {
            CachedRetention::Live(tenant) => Some(tenant.term_nonce.clone()),
            CachedRetention::Purged => None,
        }
    }

    pub(super) fn get_builder(&self, tenant_id: TenantId) -> SnapshotBuilder {
        match self.0.lock().get(&tenant_id) {
            Some(CachedRetention::Live(tenant)) => tenant.builder.clone(),
            _ => SnapshotBuilder::default(),
        }
    }

    pub fn is_purged(&self, tenant_id: TenantId) -> bool {
        matches!(self.0.lock().get(&tenant_id), Some(CachedRetention::Purged))
    }

    pub fn remove_tenant(&self, tenant_id: TenantId) {
        self.0.lock().remove(&tenant_id);
    }

    pub(super) fn is_reusable(&self, tenant_id: TenantId, now: Instant) -> bool {
        self.0.lock().get(&tenant_id).is_some_and(|cached| match cached {
            CachedRetention::Live(tenant) => Some(now) < tenant.reuse_until,
            CachedRetention::Purged => true,
        })
    }

    /// Stores the result of a request with `request_cursor`, unless a concurrent request got further.
    /// Otherwise the result replaces even a higher version, which describes entries that the log has lost.
    pub(super) fn insert_tenant(
        &self,
        tenant_id: TenantId,
        request_cursor: RetentionCursor,
        mut tenant: TenantRetention,
    ) {
        tenant.reuse_until = tenant.rules.as_ref().map(|rules| {
            Instant::now() + REUSE_DURATION_PER_TIMELINE * rules.get_timeline_count() as u32
        });
        let mut tenants = self.0.lock();
        match tenants.get(&tenant_id) {
            Some(CachedRetention::Purged) => return,
            Some(CachedRetention::Live(cached)) => {
                let get_version =
                    |tenant: &TenantRetention| Some(tenant.rules.as_ref()?.get_version());
                if cached.builder.get_cursor() != request_cursor
                    && get_version(&tenant) <= get_version(cached)
                {
                    return;
                }
                if tenant.rules.is_none() || tenant.term_nonce == cached.term_nonce {
                    tenant.term_nonce = cached.term_nonce.clone();
                }
                tenant.rules = tenant.rules.or_else(|| cached.rules.clone());
            }
            None => {}
        }
        tenants.insert(tenant_id, CachedRetention::Live(tenant));
    }
}
