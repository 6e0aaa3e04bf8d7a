//! Turns the homes of tenants and branches into URLs. Any node still serves any branch.

use pagefork_membership::ForkHome;
use pagefork_protocol::cluster::{ClusterMap, NodeInfo};
use pagefork_types::TenantId;

use super::RestState;

pub(crate) fn get_published_url<'a>(map: &'a ClusterMap, address: &str) -> Option<&'a str> {
    get_node_url(map.find_node(address)?)
}

fn get_node_url(node: &NodeInfo) -> Option<&str> {
    Some(node.descriptor.public_url.as_deref()?.trim_end_matches('/'))
}

impl RestState {
    /// Returns whether `base_url`, at which the client reached this node, is the one that this node publishes.
    /// Otherwise the client may be unable to reach the other nodes at theirs.
    pub(super) fn is_published_url(&self, base_url: &str) -> bool {
        get_published_url(&self.cluster.get_map(), &self.address).or(self.initial_url.as_deref())
            == Some(base_url)
    }

    /// Returns the base URLs of the tenant's query nodes, best first: for `branch`, if there is one. Returns none
    /// while this node is in service in a small cluster, or if `base_url` is not its published URL.
    pub(super) fn list_preferred_urls(
        &self,
        tenant_id: TenantId,
        branch: Option<&str>,
        base_url: &str,
    ) -> Vec<String> {
        let is_in_service = self.readiness.check_is_in_service().is_ok();
        if is_in_service && self.homes.is_small_cluster() || !self.is_published_url(base_url) {
            return Vec::new();
        }
        let node_ids = match branch {
            Some(branch) => self.homes.list_branch_nodes(tenant_id, branch),
            None => self.homes.list_tenant_nodes(tenant_id),
        };
        let map = self.cluster.get_map();
        let nodes = (node_ids.into_iter().filter_map(|node_id| map.get_node(node_id)))
            .filter(|node| is_in_service || node.descriptor.address != self.address);
        nodes.filter_map(get_node_url).map(str::to_owned).collect()
    }

    /// Returns `None` if the branch's URL should start with `base_url`. `home` is that of a new fork.
    pub(super) fn choose_branch_base_url(
        &self,
        tenant_id: TenantId,
        branch: &str,
        home: Option<ForkHome>,
        base_url: &str,
    ) -> Option<String> {
        match home {
            Some(ForkHome::Local) if self.readiness.check_is_in_service().is_ok() => None,
            None | Some(ForkHome::Local) => {
                self.list_preferred_urls(tenant_id, Some(branch), base_url).into_iter().next()
            }
            Some(ForkHome::Peer(node_id)) => {
                get_node_url(self.cluster.get_map().get_node(node_id)?).map(str::to_owned)
            }
        }
    }
}
