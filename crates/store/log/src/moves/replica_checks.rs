//! Lets a move commit only once every replica of the source, the target and the controller has stored it.
//!
//! A forced recovery can continue from any one replica. If that of the target lacked the copy, the tenant would be
//! lost with all its earlier commits.

use std::{fmt::Display, time::Duration};

use pagefork_membership::Cluster;
use pagefork_protocol::cluster::{GetControllerStatus, GetPartitionStatus, GroupStatus};
use pagefork_types::{PartitionId, Result, ensure, error};
use tokio::time::{self, Instant};

use crate::partition::Partition;

/// Covers the restart of a node. The tenant is not frozen meanwhile.
const READINESS_TIMEOUT: Duration = Duration::from_secs(4);
const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The tenant is frozen meanwhile. Shorter than [`super::REQUEST_TIMEOUT`].
const REPLICATION_TIMEOUT: Duration = Duration::from_secs(1);

/// Fails with an error that names the replica which is not ready.
pub(super) async fn wait_for_ready_replicas(
    cluster: &Cluster,
    source_id: PartitionId,
    target_id: PartitionId,
) -> Result<()> {
    let replica_count = cluster.get_map().log_replica_count as usize;
    let wait_for_partition = |partition_id| {
        wait_for_ready_voters(format!("partition {partition_id}"), move || async move {
            let status =
                cluster.query_partition(partition_id, &GetPartitionStatus { partition_id }).await?;
            ensure!(
                status.voters.len() >= replica_count,
                Unavailable,
                "it has only voters={:?}",
                status.voters
            );
            Ok(status)
        })
    };
    let wait_for_controller = wait_for_ready_voters("the controller", || async {
        let status = cluster.query_controller(&GetControllerStatus).await?;
        ensure!(
            status.max_lag_entries == 0,
            Unavailable,
            "one lacks {} entries",
            status.max_lag_entries
        );
        Ok(status)
    });
    tokio::try_join!(biased; wait_for_partition(source_id), wait_for_partition(target_id), wait_for_controller).map(drop)
}

async fn wait_for_ready_voters<F: Future<Output = Result<GroupStatus>>>(
    group_name: impl Display,
    fetch_status: impl Fn() -> F,
) -> Result<()> {
    let deadline = Instant::now() + READINESS_TIMEOUT;
    let mut cause = "it has no leader that responds".to_owned();
    while let Ok(result) = time::timeout_at(deadline, fetch_status()).await {
        cause = match result {
            Ok(GroupStatus { voters, ready_voters, .. }) => {
                let Some(address) = voters.iter().find(|it| !ready_voters.contains(it)) else {
                    return Ok(());
                };
                format!("node {address} is not ready")
            }
            Err(error) => error.message,
        };
        time::sleep(READINESS_POLL_INTERVAL).await;
    }
    Err(error!(Unavailable, "a move needs every replica of {group_name}, but {cause}"))
}

/// Fails with `PreconditionFailed` unless every replica soon stores the entries that the leader has now.
pub(super) async fn wait_for_replication(partition: &Partition) -> Result<()> {
    time::timeout(REPLICATION_TIMEOUT, partition.group.wait_for_all_replicas()).await.map_err(
        |_| {
            error!(
                PreconditionFailed,
                "a replica of partition {} did not store the move within {REPLICATION_TIMEOUT:?}",
                partition.id
            )
        },
    )?
}
