//! The bootstrap ID of a running node, which its connections present in their handshakes.

use std::{io, sync::Arc};

use async_trait::async_trait;
use futures_util::future::join_all;
use pagefork_platform::{Listener, Network, Stream};
use pagefork_protocol::cluster::{ClusterMap, GetCachedMap, NodeRole};
use pagefork_rpc::RpcClient;
use pagefork_types::{BootstrapId, Result, ensure};
use tokio::{sync::watch, time};

/// Clones share the ID. It changes only until it is final.
#[derive(Clone)]
pub struct SharedBootstrapId(watch::Sender<BootstrapId>);

impl SharedBootstrapId {
    pub fn new(bootstrap_id: BootstrapId) -> Self {
        Self(watch::Sender::new(bootstrap_id))
    }

    pub fn get_id(&self) -> BootstrapId {
        *self.0.borrow()
    }

    /// Adopts the ID of a cluster map, unless the node knows a more precise one. Fails if the map belongs
    /// to another cluster.
    pub fn adopt_id(&self, map_id: BootstrapId) -> Result<()> {
        self.0.send_if_modified(|own_id| {
            let can_advance = own_id.can_advance_to(map_id);
            if can_advance {
                *own_id = map_id;
            }
            can_advance
        });
        let own_id = self.get_id();
        ensure!(
            own_id.is_compatible_with(map_id),
            InvalidArgument,
            "the cluster map has bootstrap_id={map_id}, but this node has bootstrap_id={own_id}"
        );
        Ok(())
    }

    /// Returns `network` with this ID, for every RPC client and server of the node.
    pub fn attach_to_network(&self, network: Arc<dyn Network>) -> Arc<dyn Network> {
        Arc::new(MemberNetwork { network, bootstrap_id: self.clone() })
    }
}

/// Returns a map with the ID that most log and storage nodes of `legacy_map` hold, so that the node at
/// `own_address` can follow an upgrade without a controller. Never returns a map that refuses the node.
pub(crate) async fn wait_for_upgraded_map(
    network: Arc<dyn Network>,
    legacy_map: &ClusterMap,
    own_address: &str,
) -> ClusterMap {
    // Upgraded nodes refuse the node's own connections. This client presents no ID, and reads only maps.
    let rpc =
        RpcClient::new(SharedBootstrapId::new(BootstrapId::Unknown).attach_to_network(network));
    let interval = legacy_map.get_heartbeat_interval();
    let request = GetCachedMap { known_version: Some(legacy_map.version) };
    loop {
        // A running controller responds within one interval.
        time::sleep(2 * interval).await;
        let nodes =
            legacy_map.list_nodes(NodeRole::Log).chain(legacy_map.list_nodes(NodeRole::Storage));
        let responses =
            join_all(nodes.map(|node| rpc.call(&node.descriptor.address, &request, interval)))
                .await;
        let maps = responses.iter().flatten().flatten();
        let has_majority_id = |map: &&Arc<ClusterMap>| {
            let holder_count =
                maps.clone().filter(|it| it.bootstrap_id == map.bootstrap_id).count();
            BootstrapId::Legacy.can_advance_to(map.bootstrap_id)
                && 2 * holder_count > responses.len()
        };
        if let Some(map) = maps.clone().filter(has_majority_id).max_by_key(|map| map.version)
            && map.check_legacy_directory(own_address).is_ok()
        {
            return ClusterMap::clone(map);
        }
    }
}

struct MemberNetwork {
    network: Arc<dyn Network>,
    bootstrap_id: SharedBootstrapId,
}

#[async_trait]
impl Network for MemberNetwork {
    async fn connect(&self, address: &str) -> io::Result<Box<dyn Stream>> {
        self.network.connect(address).await
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        self.network.listen(address).await
    }

    fn subscribe_to_bootstrap_id(&self) -> watch::Receiver<BootstrapId> {
        self.bootstrap_id.0.subscribe()
    }
}
