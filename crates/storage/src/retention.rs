//! Fetches and caches each tenant's retention snapshot.
//!
//! An old snapshot is always safe, because it retains every position that a newer one does.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures_util::future::join_all;
use pagefork_layers::RetentionRules;
use pagefork_protocol::retention::{GetRetention, Retention};
use pagefork_types::{Result, SegmentKey, TenantId, ensure, error};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::{self, Instant};

use crate::node::Node;

const MAX_TENANTS_PER_REQUEST: usize = 256;
/// A snapshot is reused for this long per timeline in it, which bounds the share of time that the log
/// and this node spend on a tenant with very many branches.
const REUSE_DURATION_PER_TIMELINE: Duration = Duration::from_micros(30);

#[derive(Default)]
pub(crate) struct RetentionCache(Mutex<FxHashMap<TenantId, CachedRetention>>);

enum CachedRetention {
    Rules { rules: Arc<RetentionRules>, reuse_until: Instant },
    Purged,
}

impl RetentionCache {
    pub fn get_rules(&self, tenant_id: TenantId) -> Option<Arc<RetentionRules>> {
        match self.0.lock().get(&tenant_id)? {
            CachedRetention::Rules { rules, .. } => Some(rules.clone()),
            CachedRetention::Purged => None,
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
            CachedRetention::Rules { reuse_until, .. } => now < *reuse_until,
            CachedRetention::Purged => true,
        })
    }

    fn insert_rules(&self, tenant_id: TenantId, rules: RetentionRules, now: Instant) {
        let reuse_until = now + REUSE_DURATION_PER_TIMELINE * rules.get_timeline_count() as u32;
        let mut tenants = self.0.lock();
        let is_newer = tenants.get(&tenant_id).is_none_or(|cached| {
            matches!(cached, CachedRetention::Rules { rules: cached_rules, .. }
                if cached_rules.get_version() < rules.get_version())
        });
        if is_newer {
            tenants
                .insert(tenant_id, CachedRetention::Rules { rules: Arc::new(rules), reuse_until });
        }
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
            let get_version =
                |id| self.retention.get_rules(id).map_or(0, |rules| rules.get_version());
            let tenants = tenant_ids.iter().map(|&id| (id, get_version(id))).collect();
            let partition_id = tenant_ids[0].get_partition_id();
            let (responses, leader_partition) =
                self.cluster.query_partition(partition_id, &GetRetention { tenants }).await?;
            self.cluster.get_map().check_log_leader(&leader_partition)?;
            ensure!(
                responses.len() == tenant_ids.len(),
                Internal,
                "received {} retention snapshots for {} tenants",
                responses.len(),
                tenant_ids.len()
            );
            let mut snapshots = Vec::new();
            for (&tenant_id, response) in tenant_ids.iter().zip(responses) {
                match response {
                    Retention::Changed(snapshot) => snapshots.push((tenant_id, snapshot)),
                    Retention::TenantPurged => {
                        self.retention.0.lock().insert(tenant_id, CachedRetention::Purged);
                    }
                    Retention::TenantUnknown => self.retention.remove_tenant(tenant_id),
                    Retention::Unchanged => {}
                }
            }
            let store = self.store.clone();
            let prepare_rules = move || {
                let prepare = |(id, snapshot)| (id, RetentionRules::new(&store, snapshot));
                snapshots.into_iter().map(prepare).collect::<Vec<_>>()
            };
            for (tenant_id, rules) in self.environment.run_blocking(prepare_rules).await {
                match rules {
                    Ok(rules) => self.retention.insert_rules(tenant_id, rules, Instant::now()),
                    Err(error) => {
                        tracing::error!(%error, %tenant_id, "ignoring a retention snapshot")
                    }
                }
            }
        }
        Ok(())
    }
}
