//! Ends a rolling upgrade.
//!
//! Invariant: the cluster's version rises only after the data directory of every node refuses the releases
//! that lack it. So a node that is rolled back at that moment never receives data that it cannot decode.

use futures_util::future::{join_all, try_join_all};
use pagefork_protocol::{
    Request,
    cluster::{GetCurrentMap, NodeInfo},
    cluster_version::{
        ClusterVersion, GetRelease, PrepareClusterVersion, RaiseClusterVersion, Release,
    },
};
use pagefork_types::{Error, Result, error};

use crate::Cluster;

const NODE_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(5);

impl Cluster {
    /// Returns the results in the order of `nodes`.
    pub async fn fetch_releases(&self, nodes: &[NodeInfo]) -> Vec<Result<Release>> {
        join_all(nodes.iter().map(|node| self.call_node(node, &GetRelease))).await
    }

    /// Raises the cluster's version to the newest that its nodes support, and returns that. Fails with
    /// `NodeRequired` unless all nodes respond and support it.
    pub async fn finalize_upgrade(&self) -> Result<ClusterVersion> {
        let map = self.query_controller(&GetCurrentMap).await?;
        let releases: Result<Vec<_>> = self.fetch_releases(&map.nodes).await.into_iter().collect();
        let releases = releases.map_err(|cause| {
            error!(NodeRequired, "start or remove each node that does not respond: {cause}")
        })?;
        let max_versions = releases.iter().map(|release| release.max_cluster_version);
        let version = max_versions.fold(map.get_cluster_version(), ClusterVersion::max);
        for (node, release) in map.nodes.iter().zip(&releases) {
            release.check_support(version).map_err(|cause| {
                error!(NodeRequired, "node {} is not upgraded: {cause}", node.id)
            })?;
        }
        if version == map.get_cluster_version() {
            return Ok(version);
        }
        let raise_version = async {
            let request = PrepareClusterVersion(version);
            try_join_all(map.nodes.iter().map(|node| self.call_node(node, &request))).await?;
            let prepared_node_ids = map.nodes.iter().map(|node| node.id).collect();
            self.submit_to_controller(&RaiseClusterVersion { version, prepared_node_ids }).await
        };
        raise_version.await.map_err(|cause| {
            error!(
                OutcomeUnknown,
                "some nodes may require version {version}; repeat the request: {cause}"
            )
        })?;
        Ok(version)
    }

    /// Returns once the map has a version that `release` does not support. That happens to a node whose binary
    /// and disk both precede a finalized upgrade, and the node must then exit.
    pub async fn wait_for_unsupported_version(&self, release: &Release) -> Error {
        let mut maps = self.subscribe_to_map();
        loop {
            if let Err(error) =
                release.check_support(maps.borrow_and_update().get_cluster_version())
            {
                return error;
            }
            if maps.changed().await.is_err() {
                return std::future::pending().await;
            }
        }
    }

    async fn call_node<R: Request>(&self, node: &NodeInfo, request: &R) -> Result<R::Response> {
        let response = self.get_rpc_client().call(&node.descriptor.address, request, NODE_TIMEOUT);
        response.await.map_err(|error| error.add_context(format_args!("node {}", node.id)))
    }
}
