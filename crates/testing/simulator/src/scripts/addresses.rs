//! Scripts in which an address reaches another node than its caller expects.

use futures_util::future::join_all;
use pagefork_protocol::cluster::{NodeRole, RemoveNode};
use pagefork_types::ensure;
use rand::RngExt;
use tokio::time::sleep;

use super::ScriptRunner;
use crate::{
    cluster::Node, membership_changes::wait_until_balanced, replacement_checks::find_node_id,
    scenario::choose_value, timeouts::wait_until,
};

impl ScriptRunner<'_, '_> {
    /// Restarts the nodes of a role with each other's IP addresses, before DNS follows. Then one
    /// storage node answers for the names of all others while they are down, and loses its disk.
    pub(super) async fn restart_with_stale_dns(&mut self) {
        let roles = [NodeRole::Controller, NodeRole::Log, NodeRole::Storage];
        let role = choose_value(&roles, &mut self.random);
        let nodes = self.shuffle_nodes(role);
        let offset = self.random.random_range(1..nodes.len());
        for (node, target) in nodes.iter().zip(nodes.iter().cycle().skip(offset)) {
            self.record_step("stale_dns_records", node);
            self.simulation.set_dns_record(node.host.get_name(), &target.host);
            node.host.crash_process();
        }
        sleep(self.generate_duration(1000..5000)).await;
        self.correct_dns_records(&nodes);
        sleep(self.generate_duration(2000..8000)).await;
        wait_until_balanced(&self.cluster, false).await;

        let nodes = self.shuffle_nodes(NodeRole::Storage);
        let duration = self.generate_duration(6000..15_000);
        let (target, stopped_nodes) = nodes.split_first().expect("there are storage nodes");
        // The log trims only what two nodes hold, so every record must keep a copy outside `target`.
        let outages = stopped_nodes.iter().map(|node| {
            self.record_step("stale_dns_records", node);
            self.simulation.set_dns_record(node.host.get_name(), &target.host);
            self.injector.stop_node(node, sleep(duration))
        });
        join_all(outages).await;
        target.host.get_disk().wipe_content();
        self.correct_dns_records(&nodes);
    }

    fn correct_dns_records(&self, nodes: &[&Node]) {
        for Node { host, .. } in nodes {
            self.simulation.set_dns_record(host.get_name(), host);
        }
    }

    /// Removes the log's preferred leader while a client is paused, and starts a storage node at its
    /// address. The client then resumes with that address as the leader's.
    pub(super) async fn reuse_leader_address(&mut self) {
        sleep(self.generate_duration(2000..4000)).await;
        let leader_id = self.cluster.get_map().partitions[0].replicas[0];
        let is_leader = |node: &&Node| find_node_id(&self.cluster, node) == leader_id;
        let leader = self.injector.list_servers().find(is_leader).expect("a replica is a node");
        let client = &self.shuffle_nodes(NodeRole::Query)[0].host;
        let duration = self.generate_duration(3000..8000);
        client.pause_process();
        self.remove_node(leader).await;
        let run_successor = async {
            self.record_step("reused_addresses", leader);
            let successor = leader.create_successor(NodeRole::Storage);
            leader.host.get_disk().wipe_content();
            successor.start_server();
            self.wait_for_map_entry(&successor, true).await;
            client.resume_process();
            sleep(duration).await;
            self.remove_node(&successor).await;
            leader.host.get_disk().wipe_content();
        };
        self.injector.stop_node(leader, run_successor).await;
    }

    async fn remove_node(&self, node: &Node) {
        self.set_draining(node, true).await;
        let request = RemoveNode { node_id: find_node_id(&self.cluster, node) };
        wait_until("a drained node is removed", || self.cluster.submit_to_controller(&request))
            .await;
        self.wait_for_map_entry(node, false).await;
    }

    async fn wait_for_map_entry(&self, node: &Node, is_expected: bool) {
        let check_map = async || {
            let is_listed = self.cluster.get_map().find_node(node.get_address()).is_some();
            ensure!(is_listed == is_expected, Internal, "is_listed={is_listed}");
            Ok(())
        };
        wait_until(&format!("the map's entry of {} changes", node.get_address()), check_map).await
    }
}
