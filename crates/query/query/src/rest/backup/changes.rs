//! Tells `backup follow` which tenants have changed.

use std::time::Duration;

use futures_util::future::join_all;
use pagefork_membership::Cluster;
use pagefork_protocol::backup::{
    ClusterChanges, GetDirectoryVersion, ListClusterChanges, ListPartitionChanges, ReadClocks,
};
use pagefork_types::{Result, Timestamp};

use crate::rest::request::RequestContext;

/// An unavailable partition delays the archive of the other partitions' tenants by this time.
const PARTITION_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) async fn read_clocks(
    context: RequestContext,
    _: Cluster,
    request: ReadClocks,
) -> Result<Vec<Timestamp>> {
    let mut times = context.state.cluster.query_controller(&request).await?;
    times.push(context.state.environment.clock.get_time());
    Ok(times)
}

pub(super) async fn list_cluster_changes(
    context: RequestContext,
    cluster: Cluster,
    ListClusterChanges { cursors }: ListClusterChanges,
) -> Result<ClusterChanges> {
    let (map, cluster) = (cluster.get_map(), &cluster);
    let queries = map.partitions.iter().map(|partition| {
        let partition_id = partition.id;
        let request =
            ListPartitionChanges { partition_id, cursor: cursors.get(&partition_id).copied() };
        async move {
            let query = cluster.query_partition(partition_id, &request);
            let result = tokio::time::timeout(PARTITION_TIMEOUT, query).await;
            Some((partition_id, result.ok()?.ok()?))
        }
    });
    let (versions, partitions) = tokio::join!(
        biased;
        context.state.cluster.query_controller(&GetDirectoryVersion),
        join_all(queries)
    );
    let (map_version, directory_version) = versions?;
    let partitions = partitions.into_iter().flatten().collect();
    Ok(ClusterChanges { map_version, directory_version, partitions })
}
