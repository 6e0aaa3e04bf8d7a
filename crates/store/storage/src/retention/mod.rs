//! Keeps each tenant's retention snapshot, and fetches its changes from the log.
//!
//! An old snapshot is always safe, because it retains every position that a newer one does.

mod cache;

use std::sync::Arc;

use futures_util::future::join_all;
use pagefork_layers::RetentionRules;
use pagefork_protocol::retention::{GetRetention, Retention, SnapshotBuilder};
use pagefork_types::{PartitionId, Result, SegmentKey, TenantId, ensure, error};
use tokio::time::{self, Instant};

pub(crate) use self::cache::RetentionCache;
use self::cache::{CachedRetention, TenantRetention};
use crate::node::Node;

const MAX_TENANTS_PER_REQUEST: usize = 256;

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
        let partitions = self.cluster.group_by_partition(tenant_ids, |&tenant_id| tenant_id);
        let fetches =
            partitions.iter().map(|(&id, tenant_ids)| self.fetch_from_partition(id, tenant_ids));
        join_all(fetches).await.into_iter().collect()
    }

    async fn fetch_from_partition(
        &self,
        partition_id: PartitionId,
        tenant_ids: &[TenantId],
    ) -> Result<()> {
        for tenant_ids in tenant_ids.chunks(MAX_TENANTS_PER_REQUEST) {
            let mut incomplete_ids = tenant_ids.to_vec();
            while !incomplete_ids.is_empty() {
                incomplete_ids = self.fetch_updates(partition_id, &incomplete_ids).await?;
            }
        }
        Ok(())
    }

    /// Sends one request. Returns the tenants whose snapshots need another.
    async fn fetch_updates(
        &self,
        partition_id: PartitionId,
        tenant_ids: &[TenantId],
    ) -> Result<Vec<TenantId>> {
        let builders =
            Vec::from_iter(tenant_ids.iter().map(|&id| (id, self.retention.get_builder(id))));
        let tenants = builders.iter().map(|(id, builder)| (*id, builder.get_cursor())).collect();
        let request = GetRetention { partition_id, tenants };
        let (responses, leader_partition) =
            self.cluster.query_partition(partition_id, &request).await?;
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
                Retention::TenantMoved(location) => {
                    self.cluster.record_tenant_location(tenant_id, location)
                }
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
