//! Scripts in which one voter's old disk meets a lagging voter while the current ones are down. The two
//! must not elect a leader.

use pagefork_protocol::cluster::{GetControllerStatus, GetPartitionStatus, NodeRole};
use pagefork_types::ensure;
use tokio::time::sleep;

use super::ScriptRunner;
use crate::{cluster::Node, scenario::choose_value, timeouts::wait_until};

impl<'b> ScriptRunner<'_, 'b> {
    /// Moves two of a group's three replicas, and reboots the third from a disk that precedes the move.
    pub(super) async fn restore_former_membership(&mut self) {
        let [restored, lagging, removed, first_new, second_new] = self.choose_group_nodes();
        let (injector, disk) = (self.injector, restored.host.get_disk());
        self.set_draining(first_new, true).await;
        self.set_draining(second_new, true).await;
        self.wait_for_voters([restored, lagging, removed]).await;
        sleep(self.generate_duration(500..3000)).await;
        let copy = disk.create_copy();
        let move_replicas = async {
            for (new_node, old_node) in [(first_new, lagging), (second_new, removed)] {
                self.set_draining(new_node, false).await;
                self.set_draining(old_node, true).await;
            }
            self.wait_for_voters([restored, first_new, second_new]).await;
            self.write_to_group(restored.role).await;
            sleep(self.generate_duration(1000..8000)).await;
        };
        injector.stop_node(lagging, move_replicas).await;

        self.record_step("former_membership_disks", restored);
        disk.restore_copy(&copy);
        disk.lose_power();
        let outage = sleep(self.generate_duration(4000..12_000));
        injector.stop_node(first_new, injector.stop_node(second_new, outage)).await;
        self.wait_for_voters([restored, first_new, second_new]).await;
        self.set_draining(lagging, false).await;
        self.set_draining(removed, false).await;
    }

    /// Moves a voter to a second machine, where it completes a quorum, and back to the first, which has
    /// not rebooted.
    pub(super) async fn return_to_earlier_machine(&mut self) {
        let nodes @ [moved, lagging, current] = self.choose_group_nodes();
        let (injector, disk) = (self.injector, moved.host.get_disk());
        sleep(self.generate_duration(500..3000)).await;
        let first_machine = disk.create_machine_copy();
        disk.restore_copy(&disk.create_copy());
        disk.lose_power();
        sleep(self.generate_duration(2000..4000)).await;
        self.wait_for_voters(nodes).await;
        injector.stop_node(lagging, self.write_to_group(moved.role)).await;

        self.record_step("returns_to_earlier_machines", moved);
        disk.restore_copy(&first_machine);
        injector.stop_node(current, sleep(self.generate_duration(3000..10_000))).await;
    }

    /// Returns all log nodes or all controllers.
    fn choose_group_nodes<const COUNT: usize>(&mut self) -> [&'b Node; COUNT] {
        let role = choose_value(&[NodeRole::Log, NodeRole::Controller], &mut self.random);
        self.shuffle_nodes(role)[..].try_into().expect("the scenario has COUNT nodes of the role")
    }

    /// Appends entries whose loss the model detects.
    async fn write_to_group(&mut self, role: NodeRole) {
        match role {
            NodeRole::Controller => self.worker.create_tenant("scripted").await,
            _ => self.commit_to_tenants().await,
        }
    }

    async fn wait_for_voters(&self, nodes: [&Node; 3]) {
        let mut addresses = nodes.map(Node::get_address);
        addresses.sort();
        let (cluster, partition_id) = (&self.cluster, self.cluster.get_map().partitions[0].id);
        let check_voters = async || {
            let mut status = match nodes[0].role {
                NodeRole::Controller => cluster.query_controller(&GetControllerStatus).await?,
                _ => {
                    cluster
                        .query_partition(partition_id, &GetPartitionStatus { partition_id })
                        .await?
                }
            };
            status.voters.sort();
            let is_ready = status.ready_voters.len() == addresses.len();
            ensure!(status.voters == addresses && is_ready, Internal, "{status:?}");
            Ok(())
        };
        wait_until(&format!("the voters are {addresses:?}"), check_voters).await
    }
}
