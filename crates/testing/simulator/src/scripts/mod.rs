//! Ordered combinations of faults and membership changes, which random faults almost never form.
//!
//! Each step waits for the state that the next one needs. A script runs without other faults, so that
//! it can choose the nodes that lose data and still stay within the bounds of the guarantees.

mod addresses;
mod cancelled_drains;
mod delayed_requests;
mod old_disks;

use std::{ops::Range, time::Duration};

use pagefork_membership::Cluster;
use pagefork_protocol::cluster::{DrainNode, NodeRole};
use pagefork_simulated_platform::{SeededRandom, Simulation};
use pagefork_types::{MAIN_BRANCH, SegmentKey};
use rand::{RngExt, SeedableRng, seq::SliceRandom};

use crate::{
    cluster::Node,
    faults::FaultInjector,
    final_checks::check_backlogs_are_empty,
    membership_changes::wait_until_balanced,
    replacement_checks::{find_node_id, list_placements},
    scenario::Script,
    timeouts::wait_until,
    workload::Worker,
};

pub use self::delayed_requests::REQUEST_DELAY;

pub struct ScriptRunner<'a, 'b> {
    worker: &'a mut Worker,
    /// The query node of `worker` and `cluster`.
    client_node: &'a Node,
    cluster: Cluster,
    injector: &'a FaultInjector<'b>,
    simulation: Simulation,
    random: SeededRandom,
    trimmed_segments: Vec<SegmentKey>,
}

impl<'a, 'b> ScriptRunner<'a, 'b> {
    pub fn new(
        worker: &'a mut Worker,
        client_node: &'a Node,
        injector: &'a FaultInjector<'b>,
        random: &mut SeededRandom,
    ) -> Self {
        let (cluster, simulation) = (worker.cluster.clone(), worker.workload.simulation.clone());
        let random = SeededRandom::from_rng(random);
        Self {
            worker,
            client_node,
            cluster,
            injector,
            simulation,
            random,
            trimmed_segments: Vec::new(),
        }
    }

    /// Returns once there is a segment, and only the storage nodes hold its records.
    pub async fn fill_segments(&mut self) {
        while self.trimmed_segments.is_empty() {
            self.commit_to_tenants().await;
            self.trimmed_segments.extend(list_placements(self.worker).await.iter().map(|it| it.0));
        }
        wait_until("the backlogs are empty", || check_backlogs_are_empty(&self.cluster)).await;
        wait_until_balanced(&self.cluster, false).await;
    }

    /// Leaves no fault active and no node draining.
    pub async fn run_script(&mut self, script: Script) {
        match script {
            Script::StaleDns => self.restart_with_stale_dns().await,
            Script::ReusedAddress => self.reuse_leader_address().await,
            Script::FormerMembership => self.restore_former_membership().await,
            Script::EarlierMachine => self.return_to_earlier_machine().await,
            Script::StalledRemoval => self.cancel_drains_with_stalled_disks().await,
            Script::LateReport => self.cancel_drains_with_late_reports().await,
            Script::DelayedRequests => self.deliver_expired_requests().await,
        }
        self.injector.end_faults();
    }

    fn record_step(&self, event: &'static str, node: &Node) {
        tracing::info!(event, host = node.host.get_name(), "running a script's step");
        self.worker.workload.count_event(event);
    }

    fn shuffle_nodes(&mut self, role: NodeRole) -> Vec<&'b Node> {
        let mut nodes: Vec<_> = self.injector.nodes.iter().filter(|it| it.role == role).collect();
        nodes.shuffle(&mut self.random);
        nodes
    }

    fn generate_duration(&mut self, millis: Range<u64>) -> Duration {
        Duration::from_millis(self.random.random_range(millis))
    }

    async fn commit_to_tenants(&mut self) {
        for tenant in self.worker.workload.list_live_tenants() {
            self.worker.commit_to_branch(&tenant, MAIN_BRANCH, 3).await;
        }
    }

    /// Waits until the controller accepts the change.
    async fn set_draining(&self, node: &Node, is_draining: bool) {
        tracing::info!(host = node.host.get_name(), is_draining, "changing a drain");
        let request = DrainNode { node_id: find_node_id(&self.cluster, node), is_draining };
        let goal = format!("the controller accepts {request:?}");
        wait_until(&goal, || self.cluster.submit_to_controller(&request)).await;
    }
}
