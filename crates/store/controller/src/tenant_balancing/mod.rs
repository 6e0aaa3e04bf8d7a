//! Moves tenants from busy log partitions to others. A tenant that dominates its partition stays, and its
//! active neighbors leave. A new partition has no load, so it is the first target.

mod planner;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures_util::future::join_all;
use pagefork_protocol::{
    cluster::{ClusterMap, PartitionInfo},
    tenant_moves::TakePartitionLoad,
    ticket::IssueTicket,
};
use pagefork_types::{PartitionId, Result, TenantId};
use tokio::time::{self, Instant};

use self::planner::{Candidate, plan_moves};
use crate::{
    Controller,
    state::{DirectoryChange, is_partition_stable},
};

const ROUND_INTERVAL: Duration = Duration::from_secs(30);
const LOAD_TIMEOUT: Duration = Duration::from_secs(2);
/// Bounds the pauses of one tenant, whatever the load does.
const MIN_MOVE_INTERVAL: Duration = Duration::from_secs(10 * 60);
/// One task applies a partition's entries, so it cannot use all cores of a large node.
const MAX_PARTITION_CAPACITY: u32 = 4;

impl Controller {
    /// Runs on the leader.
    pub(crate) async fn balance_tenants(self: &Arc<Self>) {
        let (mut move_times, mut previous_map) = (BTreeMap::new(), self.cluster.get_map());
        loop {
            time::sleep(ROUND_INTERVAL).await;
            let map = self.cluster.get_map();
            // This includes the operator's moves.
            for (tenant_id, location) in map.list_tenant_locations() {
                if previous_map.locate_tenant(tenant_id) != location {
                    move_times.insert(tenant_id, Instant::now());
                }
            }
            move_times.retain(|_, time| time.elapsed() < MIN_MOVE_INTERVAL);
            let mut candidates = self.measure_partitions(&map).await;
            for candidate in &mut candidates {
                candidate.load.tenant_rates.retain(|(id, _)| !move_times.contains_key(id));
            }
            for (tenant_id, partition_id) in
                plan_moves(candidates, self.config.min_balanced_request_rate)
            {
                tracing::info!(%tenant_id, %partition_id, "moving a tenant from a busy partition");
                move_times.insert(tenant_id, Instant::now());
                if let Err(error) = self.move_tenant(tenant_id, partition_id).await {
                    // The later moves assume this one.
                    tracing::warn!(%error, %tenant_id, "cannot move a tenant");
                    break;
                }
            }
            previous_map = map;
        }
    }

    /// Omits the partitions that are degraded or do not answer. An idle cluster gets no request.
    async fn measure_partitions(&self, map: &ClusterMap) -> Vec<Candidate> {
        if map.partitions.iter().all(|partition| partition.requests_per_second == 0) {
            return Vec::new();
        }
        let partitions = map.list_founded_partitions().filter(|it| is_partition_stable(map, it));
        let measurements = Vec::from_iter(partitions.map(|it| self.measure_partition(it)));
        join_all(measurements).await.into_iter().flatten().collect()
    }

    async fn measure_partition(&self, partition: &PartitionInfo) -> Option<Candidate> {
        let worker_count = *self.log_capacities.borrow().get(&partition.replicas[0])?;
        let request = TakePartitionLoad { partition_id: partition.id };
        let response = self.cluster.query_partition(partition.id, &request);
        Some(Candidate {
            partition_id: partition.id,
            capacity: worker_count.min(MAX_PARTITION_CAPACITY).into(),
            load: time::timeout(LOAD_TIMEOUT, response).await.ok()?.ok()?,
            recent_rate: partition.requests_per_second.into(),
        })
    }

    async fn move_tenant(
        self: &Arc<Self>,
        tenant_id: TenantId,
        target_id: PartitionId,
    ) -> Result<()> {
        let directory = self.state_machine.read_state().directory.clone();
        let Some(name) = directory.find_tenant_name(tenant_id) else { return Ok(()) };
        let ticket = self.clone().issue_ticket(IssueTicket).await?;
        let change =
            DirectoryChange::Move { tenant_id: Some(tenant_id), partition_id: Some(target_id) };
        self.request_change(ticket, ticket.nonce.into(), name, change).await?.map(drop)
    }
}
