//! Keeps each tenant's retention snapshot, and fetches its changes from the log.
//!
//! An old snapshot is always safe, because it retains every position that a newer one does.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures_util::future::join_all;
use pagefork_layers::{MemoryCharge, RetentionRules, Store};
use pagefork_protocol::retention::{
    GetRetention, Retention, RetentionCursor, RetentionUpdate, SnapshotBuilder,
};
use pagefork_types::{Result, SegmentKey, TenantId, ensure, error};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::{self, Instant};

use crate::node::Node;

const MAX_TENANTS_PER_REQUEST: usize = 256;
/// A snapshot is reused for this long per timeline in it. Preparing its successor makes a pass over all
/// timelines, so this bounds the share of time that the node spends on a tenant with very many.
const REUSE_DURATION_PER_TIMELINE: Duration = Duration::from_micros(5);

#[derive(Default)]
pub(crate) struct RetentionCache(Mutex<FxHashMap<TenantId, CachedRetention>>);

enum CachedRetention {
    Live(TenantRetention),
    Purged,
}

struct TenantRetention {
    builder: SnapshotBuilder,
    /// The last complete snapshot. It is older than `builder` during a transfer of several messages.
    rules: Option<Arc<RetentionRules>>,
    /// `None` during such a transfer.
    reuse_until: Option<Instant>,
    _builder_charge: MemoryCharge,
}

impl TenantRetention {
    /// Blocks. The result has `rules` if `update` completes the snapshot.
    fn new(store: &Store, mut builder: SnapshotBuilder, update: RetentionUpdate) -> Result<Self> {
        let snapshot = builder.apply_update(update)?;
        let rules = snapshot.map(|snapshot| store.create_retention_rules(snapshot)).transpose()?;
        let _builder_charge = store.charge_metadata(builder.get_size_bytes());
        Ok(Self { builder, rules: rules.map(Arc::new), reuse_until: None, _builder_charge })
    }
}

impl RetentionCache {
    pub fn get_rules(&self, tenant_id: TenantId) -> Option<Arc<RetentionRules>> {
        match self.0.lock().get(&tenant_id)? {
            CachedRetention::Live(tenant) => tenant.rules.clone(),
            CachedRetention::Purged => None,
        }
    }

    fn get_builder(&self, tenant_id: TenantId) -> SnapshotBuilder {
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

    fn is_reusable(&self, tenant_id: TenantId, now: Instant) -> bool {
        self.0.lock().get(&tenant_id).is_some_and(|cached| match cached {
            CachedRetention::Live(tenant) => Some(now) < tenant.reuse_until,
            CachedRetention::Purged => true,
        })
    }

    /// Stores the result of a request with `request_cursor`, unless a concurrent request got further.
    /// Otherwise the result replaces even a higher version, which describes entries that the log has lost.
    fn insert_tenant(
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
                tenant.rules = tenant.rules.or_else(|| cached.rules.clone());
            }
            None => {}
        }
        tenants.insert(tenant_id, CachedRetention::Live(tenant));
    }
}

impl Node {
    /// Returns the cached snapshot, unless the segment has another history than the one it describes.
    pub fn get_retention_rules(&self, key: SegmentKey) -> Option<Arc<RetentionRules>> {
        self.retention.get_rules(key.tenant_id).filter(|_| self.check_fence(key).is_ok())
    }

    /// Refreshes the snapshots that are due, within `retention_timeout`. Keeps the old ones on failure.
    pub async fn refresh_retention(&self, tenant_ids: impl Iterator<Item = TenantId>) {
        let timeout = self.config.retention_timeout;
        let result = time::timeout(timeout, self.fetch_due_retention(tenant_ids)).await;
        let result =
            result.unwrap_or_else(|_| Err(error!(Unavailable, "no response in {timeout:?}")));
        if let Err(error) = result {
            tracing::warn!(%error, "continuing with older retention snapshots");
        }
    }

    /// Fetches the snapshots that are due, without `retention_timeout`.
    pub async fn fetch_due_retention(
        &self,
        tenant_ids: impl Iterator<Item = TenantId>,
    ) -> Result<()> {
        let now = Instant::now();
        let due_ids = tenant_ids.filter(|&tenant_id| !self.retention.is_reusable(tenant_id, now));
        self.fetch_retention(due_ids.collect()).await
    }

    /// Fetches the current snapshots. An unavailable partition does not delay the others.
    pub async fn fetch_retention(&self, mut tenant_ids: Vec<TenantId>) -> Result<()> {
        tenant_ids.sort_unstable();
        tenant_ids.dedup();
        let mut partitions = BTreeMap::<_, Vec<_>>::new();
        for tenant_id in tenant_ids {
            partitions.entry(tenant_id.get_partition_id()).or_default().push(tenant_id);
        }
        let fetches = partitions.values().map(|tenant_ids| self.fetch_from_partition(tenant_ids));
        join_all(fetches).await.into_iter().collect()
    }

    async fn fetch_from_partition(&self, tenant_ids: &[TenantId]) -> Result<()> {
        for tenant_ids in tenant_ids.chunks(MAX_TENANTS_PER_REQUEST) {
            let mut incomplete_ids = tenant_ids.to_vec();
            while !incomplete_ids.is_empty() {
                incomplete_ids = self.fetch_updates(&incomplete_ids).await?;
            }
        }
        Ok(())
    }

    /// Sends one request. Returns the tenants whose snapshots need another.
    async fn fetch_updates(&self, tenant_ids: &[TenantId]) -> Result<Vec<TenantId>> {
        let builders =
            Vec::from_iter(tenant_ids.iter().map(|&id| (id, self.retention.get_builder(id))));
        let tenants = builders.iter().map(|(id, builder)| (*id, builder.get_cursor())).collect();
        let partition_id = tenant_ids[0].get_partition_id();
        let (responses, leader_partition) =
            self.cluster.query_partition(partition_id, &GetRetention { tenants }).await?;
        self.cluster.get_map().check_log_leader(&leader_partition)?;
        ensure!(
            responses.len() == tenant_ids.len(),
            Internal,
            "received {} retention updates for {} tenants",
            responses.len(),
            tenant_ids.len()
        );
        let mut updates = Vec::new();
        for ((tenant_id, builder), response) in builders.into_iter().zip(responses) {
            match response {
                Retention::Changed(update) => updates.push((tenant_id, builder, update)),
                Retention::TenantPurged => {
                    self.retention.0.lock().insert(tenant_id, CachedRetention::Purged);
                }
                Retention::TenantUnknown => self.retention.remove_tenant(tenant_id),
                Retention::Unchanged => {}
            }
        }
        let store = self.store.clone();
        let apply_update = move |(tenant_id, builder, update): (_, SnapshotBuilder, _)| {
            (tenant_id, builder.get_cursor(), TenantRetention::new(&store, builder, update))
        };
        let apply_updates = || Vec::from_iter(updates.into_iter().map(apply_update));
        let mut incomplete_ids = Vec::new();
        for (tenant_id, cursor, result) in self.environment.run_blocking(apply_updates).await {
            match result {
                Ok(tenant) => {
                    if tenant.rules.is_none() && !self.retention.is_purged(tenant_id) {
                        incomplete_ids.push(tenant_id);
                    }
                    self.retention.insert_tenant(tenant_id, cursor, tenant);
                }
                Err(error) => {
                    tracing::error!(%error, %tenant_id, "discarding a retention snapshot");
                    self.retention.remove_tenant(tenant_id);
                }
            }
        }
        Ok(incomplete_ids)
    }
}
