//! Directs a tenant's clients to a few query nodes, so that their caches stay warm. Any node still
//! serves any branch.

use std::sync::Arc;

use pagefork_membership::QueryRoutes;
use pagefork_protocol::cluster::{ClusterMap, NodeRole};
use pagefork_types::{NodeId, TenantId, mix_bits};
use parking_lot::Mutex;

use super::RestState;

/// With this many query nodes or fewer, a URL names the node that answered, which is known to be up.
const MAX_UNROUTED_NODE_COUNT: usize = 3;

/// The routes of the last map that was used.
#[derive(Default)]
pub(crate) struct RouteCache(Mutex<Option<(Arc<ClusterMap>, QueryRoutes)>>);

impl RouteCache {
    fn list_nodes(&self, map: &Arc<ClusterMap>, tenant_id: TenantId) -> Vec<NodeId> {
        let mut entry = self.0.lock();
        entry.take_if(|(cached_map, _)| !Arc::ptr_eq(cached_map, map));
        entry
            .get_or_insert_with(|| (map.clone(), QueryRoutes::compute(map)))
            .1
            .list_nodes(tenant_id)
    }
}

pub(crate) fn get_published_url<'a>(map: &'a ClusterMap, address: &str) -> Option<&'a str> {
    Some(map.find_node(address)?.descriptor.public_url.as_deref()?.trim_end_matches('/'))
}

impl RestState {
    /// Returns the base URLs of the tenant's preferred query nodes, best first. Returns none while this node
    /// is in service in a small cluster, and when `base_url`, at which the client reached this node, is not the
    /// one that this node publishes: the client may then be unable to reach the others at theirs.
    pub(super) fn list_preferred_urls(&self, tenant_id: TenantId, base_url: &str) -> Vec<String> {
        let map = self.cluster.get_map();
        let is_in_service = self.readiness.check_is_in_service().is_ok();
        let is_routed = (!is_in_service
            || map.list_nodes(NodeRole::Query).nth(MAX_UNROUTED_NODE_COUNT).is_some())
            && get_published_url(&map, &self.address).or(self.initial_url.as_deref())
                == Some(base_url);
        if !is_routed {
            return Vec::new();
        }
        let nodes = self.routes.list_nodes(&map, tenant_id).into_iter();
        let urls = (nodes.filter_map(|node_id| map.get_node(node_id)))
            .filter(|node| is_in_service || node.descriptor.address != self.address)
            .filter_map(|node| node.descriptor.public_url.as_deref());
        urls.map(|url| url.trim_end_matches('/').to_owned()).collect()
    }

    /// Spreads the branches over the preferred nodes by rendezvous hashing, so a branch keeps its URL
    /// while its node stays preferred.
    pub(super) fn choose_branch_base_url(
        &self,
        tenant_id: TenantId,
        branch: &str,
        base_url: &str,
    ) -> Option<String> {
        let hash_url = |url: &String| {
            let bytes = branch.bytes().chain(url.bytes());
            bytes.fold(0, |hash, byte| mix_bits(hash ^ u64::from(byte)))
        };
        self.list_preferred_urls(tenant_id, base_url).into_iter().min_by_key(hash_url)
    }
}
