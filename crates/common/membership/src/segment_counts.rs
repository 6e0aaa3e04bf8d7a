//! Counts the segments of all partitions, each once, although tenants move between them.
//!
//! A second round of reads follows the counts. If no tenant has entered or left any partition in between, the counts
//! cover the tenants that the partitions held at one instant. Any other tenant then has an incoming copy.

use std::{collections::BTreeMap, time::Duration};

use futures_util::{StreamExt, stream};
use pagefork_protocol::{
    Request,
    cluster::ClusterMap,
    tenant_moves::GetMoveState,
    verification::{CountSegments, SegmentCounts},
};
use pagefork_types::PartitionId;
use tokio::time::{self, Instant};

use crate::{
    Cluster,
    health::{MAX_CONCURRENT_REQUESTS, wait_for_leader},
};

/// No count is repeated after this time.
const RETRY_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(20);

pub struct ClusterSegmentCounts {
    /// Omits the partitions whose leader did not respond.
    pub partitions: BTreeMap<PartitionId, SegmentCounts>,
    /// Whether every partition responded, but a tenant may be missing or counted twice.
    pub overlaps_move: bool,
}

impl Cluster {
    pub async fn count_segments(&self, map: &ClusterMap) -> ClusterSegmentCounts {
        let deadline = Instant::now() + RETRY_TIMEOUT;
        loop {
            let mut partitions =
                self.query_partitions(map, |partition_id| CountSegments { partition_id }).await;
            let mut overlaps_move = false;
            if partitions.len() == map.partitions.len() {
                let states =
                    self.query_partitions(map, |partition_id| GetMoveState { partition_id }).await;
                partitions.retain(|id, _| states.contains_key(id));
                overlaps_move = states.len() == map.partitions.len()
                    && states.iter().any(|(id, state)| {
                        state.has_incoming_copy
                            || *state != partitions[id].move_state
                            || state.partition_ids.iter().any(|&id| map.get_partition(id).is_none())
                    });
            }
            if !overlaps_move || Instant::now() >= deadline {
                return ClusterSegmentCounts { partitions, overlaps_move };
            }
            time::sleep(RETRY_DELAY).await;
        }
    }

    /// Omits the partitions whose leader does not respond.
    pub(crate) async fn query_partitions<R: Request>(
        &self,
        map: &ClusterMap,
        create_request: fn(PartitionId) -> R,
    ) -> BTreeMap<PartitionId, R::Response> {
        let partition_ids = Vec::from_iter(map.partitions.iter().map(|partition| partition.id));
        let responses = stream::iter(partition_ids).map(|id| async move {
            Some((id, wait_for_leader(self.query_partition(id, &create_request(id))).await?))
        });
        let responses: Vec<_> = responses.buffer_unordered(MAX_CONCURRENT_REQUESTS).collect().await;
        responses.into_iter().flatten().collect()
    }
}
