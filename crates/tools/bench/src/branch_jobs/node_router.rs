//! Chooses the query node of each request, as clients and their load balancer do.
//!
//! A *node index* selects a query node modulo their number.

use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::RwLock;
use rustc_hash::FxHashMap;

pub struct NodeRouter {
    /// The nodes of each tenant's `query_urls`, with `--follow-urls`.
    node_indexes_by_tenant: RwLock<FxHashMap<String, Vec<usize>>>,
    /// The query node that clients know only from the `url` of a fork.
    unlisted_node_index: RwLock<Option<usize>>,
    /// For each node, whether it receives no new request or connection, as if a load balancer had removed it.
    stopped_flags: Vec<AtomicBool>,
}

/// For a peer, which has one address.
impl Default for NodeRouter {
    fn default() -> Self {
        Self::new(1)
    }
}

impl NodeRouter {
    pub fn new(node_count: usize) -> Self {
        Self {
            node_indexes_by_tenant: RwLock::default(),
            unlisted_node_index: RwLock::default(),
            stopped_flags: (0..node_count).map(|_| AtomicBool::new(false)).collect(),
        }
    }

    fn get_node_count(&self) -> usize {
        self.stopped_flags.len()
    }

    pub fn set_tenant_nodes(&self, tenant: &str, node_indexes: Vec<usize>) {
        self.node_indexes_by_tenant.write().insert(tenant.to_owned(), node_indexes);
    }

    /// Returns whether the tenant has a list of nodes, and `node_index` is not in it.
    pub fn is_foreign_node(&self, tenant: &str, node_index: usize) -> bool {
        let is_foreign = |indexes: &Vec<_>| indexes.len() > 1 && !indexes.contains(&node_index);
        self.node_indexes_by_tenant.read().get(tenant).is_some_and(is_foreign)
    }

    /// Returns one of the tenant's query nodes, other than `excluded_index`.
    pub fn choose_node(
        &self,
        tenant: &str,
        random_index: usize,
        excluded_index: Option<usize>,
    ) -> usize {
        let mut indexes =
            self.node_indexes_by_tenant.read().get(tenant).cloned().unwrap_or_default();
        // In a small cluster, `query_urls` names only the node that answered.
        if indexes.len() < 2 {
            return self.skip_unlisted_node(excluded_index.map_or(random_index, |index| index + 1));
        }
        indexes.retain(|&index| Some(index) != excluded_index);
        let node_index = self.skip_unlisted_node(indexes[random_index % indexes.len()]);
        match Some(node_index % self.get_node_count()) == excluded_index {
            true => self.skip_unlisted_node(node_index + 1),
            false => node_index,
        }
    }

    /// From now on, the tenant's first query node receives only the requests of the forks whose `url` names it.
    /// Returns its index.
    pub fn unlist_first_node(&self, tenant: &str) -> usize {
        *self.unlisted_node_index.write().insert(self.node_indexes_by_tenant.read()[tenant][0])
    }

    pub fn is_unlisted_node(&self, node_index: usize) -> bool {
        *self.unlisted_node_index.read() == Some(node_index % self.get_node_count())
    }

    /// Returns `node_index`, or the next one if its node is unlisted.
    pub fn skip_unlisted_node(&self, node_index: usize) -> usize {
        node_index + usize::from(self.is_unlisted_node(node_index))
    }

    pub fn set_stopped(&self, node_index: usize, is_stopped: bool) {
        self.stopped_flags[node_index].store(is_stopped, Ordering::Relaxed);
    }

    /// Returns the first node from `node_index` on that is not stopped, or that node itself if all are. The result is
    /// below the number of nodes.
    pub fn skip_stopped_nodes(&self, node_index: usize) -> usize {
        let node_count = self.get_node_count();
        let mut indexes = (0..node_count).map(|offset| (node_index + offset) % node_count);
        let index = indexes.find(|&index| !self.stopped_flags[index].load(Ordering::Relaxed));
        index.unwrap_or(node_index % node_count)
    }

    /// Returns the first node from `node_index` on that is neither unlisted nor stopped.
    pub fn find_listed_node(&self, node_index: usize) -> usize {
        self.skip_stopped_nodes(self.skip_unlisted_node(node_index))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn skip_consecutive_stopped_nodes() {
        let router = NodeRouter::new(3);
        let list_targets = || [0, 1, 2, 4].map(|index| router.skip_stopped_nodes(index));
        router.set_stopped(1, true);
        router.set_stopped(2, true);
        assert_eq!(list_targets(), [0, 0, 0, 0]);
        router.set_stopped(0, true);
        assert_eq!(list_targets(), [0, 1, 2, 1]);
        router.set_stopped(2, false);
        assert_eq!(list_targets(), [2, 2, 2, 2]);
    }
}
