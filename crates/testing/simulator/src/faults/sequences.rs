//! Sequences of faults that defeat a specific safeguard, and that independent faults rarely form.

use std::time::Duration;

use pagefork_protocol::cluster::NodeRole;
use pagefork_simulated_platform::{DiskCopy, Host, SeededRandom};
use rand::RngExt;
use tokio::time::sleep;

use super::FaultInjector;
use crate::{cluster::Node, scenario::choose_value};

impl FaultInjector<'_> {
    /// Lets a bare majority commit, makes all but one of its members forget that, and replaces the last
    /// one with the members that were cut off. The new majority must not elect a leader.
    pub(super) async fn lose_acknowledged_entries(&self, random: &mut SeededRandom) {
        let role = choose_value(&[NodeRole::Log, NodeRole::Log, NodeRole::Controller], random);
        let (forgetful_nodes, mut other_nodes): (Vec<_>, Vec<_>) = (self.nodes.iter())
            .filter(|node| node.role == role)
            .partition(|node| self.is_unreliable(node));
        let intact_node = other_nodes.swap_remove(random.random_range(0..other_nodes.len()));
        let list_hosts =
            |nodes: &[&Node]| nodes.iter().map(|it| it.host.clone()).collect::<Vec<_>>();
        let majority = list_hosts(&[&forgetful_nodes[..], &[intact_node]].concat());
        let copies: Vec<_> =
            forgetful_nodes.iter().map(|node| node.host.get_disk().create_copy()).collect();
        self.workload.simulation.partition_network(&majority, &list_hosts(&other_nodes));
        sleep(Duration::from_millis(random.random_range(500..3000))).await;

        for (node, copy) in forgetful_nodes.iter().zip(copies) {
            let (disk, is_wiped) = (node.host.get_disk(), random.random_bool(0.3));
            tracing::info!(host = node.host.get_name(), is_wiped, "losing acknowledged entries");
            disk.restore_copy(&if is_wiped { DiskCopy::default() } else { copy });
            if random.random_bool(0.5) {
                disk.lose_power();
            }
        }
        self.workload.simulation.heal_network();
        self.stop_node(intact_node, sleep(Duration::from_millis(random.random_range(1000..5000))))
            .await;
    }

    /// Leaves a client with a log node that was paused, and may still believe that it is the leader.
    pub(super) async fn isolate_stale_leader(&self, random: &mut SeededRandom) {
        let side = [NodeRole::Log, NodeRole::Query]
            .map(|role| self.choose_role_node(role, random).host.clone());
        let is_other = |host: &Host| side.iter().all(|it| it.get_name() != host.get_name());
        let other_side: Vec<_> =
            self.nodes.iter().map(|node| node.host.clone()).filter(is_other).collect();
        side[0].pause_process();
        sleep(Duration::from_millis(random.random_range(1000..3000))).await;
        self.workload.simulation.partition_network(&side, &other_side);
        sleep(Duration::from_millis(random.random_range(500..1500))).await;
        side[0].resume_process();
        sleep(Duration::from_millis(500)).await;
        self.workload.simulation.heal_network();
    }

    pub fn is_unreliable(&self, node: &Node) -> bool {
        self.unreliable_nodes.iter().any(|other| other.get_address() == node.get_address())
    }
}
