//! Reports the node's disk use and load to the controller, which rebalances segments by them.

use std::sync::{Arc, atomic::Ordering};

use pagefork_protocol::cluster::NodeLoad;

use crate::node::Node;

impl Node {
    pub fn start_load_reports(self: &Arc<Self>) {
        let node = self.clone();
        self.cluster.set_load_source(move || NodeLoad::Storage {
            used_bytes: node.store.get_disk_bytes() + node.store.get_unflushed_bytes(),
            available_bytes: node
                .disk_space
                .get_available_bytes()
                .saturating_sub(node.store.get_unflushed_bytes()),
            lacks_move_space: node.lacks_move_space(),
            page_read_count: node.counters.page_read_count.load(Ordering::Relaxed),
        });
    }
}
