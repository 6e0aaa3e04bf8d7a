//! The former tenants of a name that the catalog's rules before V3 did not record.
//!
//! Every creation and undelete after the upgrade records its predecessors in the log. The controller's
//! first response to this process therefore contains all the unrecorded ones, and never becomes stale.

use std::sync::{Arc, OnceLock};

use pagefork_membership::Cluster;
use pagefork_protocol::{
    cluster::MIN_HEARTBEAT_INTERVAL,
    directory::{ListPredecessors, ReusedName},
};
use pagefork_types::Result;

pub(crate) struct LegacyPredecessors {
    cluster: Cluster,
    predecessors: OnceLock<Vec<ReusedName>>,
}

impl LegacyPredecessors {
    /// Spawns a task that fetches the list, so that a later outage of the controller refuses no request.
    pub fn start_prefetch(cluster: Cluster) -> Arc<Self> {
        let cache = Arc::new(Self { cluster, predecessors: OnceLock::new() });
        let weak_cache = Arc::downgrade(&cache);
        tokio::spawn(async move {
            while let Some(cache) = weak_cache.upgrade()
                && let Err(error) = cache.list_predecessors().await
            {
                tracing::debug!(%error, "cannot list the predecessors of tenants");
                tokio::time::sleep(MIN_HEARTBEAT_INTERVAL).await;
            }
        });
        cache
    }

    pub async fn list_predecessors(&self) -> Result<&[ReusedName]> {
        if let Some(predecessors) = self.predecessors.get() {
            return Ok(predecessors);
        }
        let predecessors = Box::pin(self.cluster.query_controller(&ListPredecessors)).await?;
        Ok(self.predecessors.get_or_init(|| predecessors))
    }
}
