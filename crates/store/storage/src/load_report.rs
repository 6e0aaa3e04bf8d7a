//! Reports the node's disk use and load to the controller, which rebalances segments by them.

use std::sync::{Arc, atomic::Ordering};

use pagefork_protocol::cluster::NodeLoad;

use crate::{disk_space::Balance, node::Node};

impl Node {
    pub fn start_load_reports(self: &Arc<Self>) {
        let node = self.clone();
        self.cluster.set_load_source(move || {
            let Balance { used_bytes, available_bytes, unflushed_bytes, .. } =
                node.ledger.compute_balance();
            NodeLoad::Storage {
                used_bytes: used_bytes + unflushed_bytes,
                available_bytes: available_bytes.saturating_sub(unflushed_bytes),
                lacks_move_space: node.lacks_move_space(),
                page_read_count: node.counters.page_read_count.load(Ordering::Relaxed),
            }
        });
    }
}
