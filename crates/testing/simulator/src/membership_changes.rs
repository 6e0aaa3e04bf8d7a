//! An operator who drains, removes, adds and restarts nodes during the workload and its faults.
//!
//! The operator trusts the cluster's answers: the disk of a removed node is erased at once, and a node
//! that is reported safe to stop loses its power. A wrong answer then shows as lost data or an outage.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use pagefork_membership::{Cluster, ClusterHealth};
use pagefork_protocol::{
    Request,
    cluster::{DrainNode, RemoveNode},
};
use pagefork_simulated_platform::SeededRandom;
use pagefork_types::{ErrorCode, NodeId, Result, Timestamp, ensure};
use rand::{RngExt, seq::IteratorRandom};
use tokio::time::{self, Instant};

use crate::{cluster::Node, faults::FaultInjector, timeouts::wait_until, workload::Workload};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
const MAX_DRAIN_DURATION: Duration = Duration::from_secs(20);
const ANSWER_DESCRIPTION: &str = "the controller answers the operator";
const MAX_PAUSE: Duration = Duration::from_secs(2);

pub struct Operator<'a, 'b> {
    pub workload: &'a Workload,
    pub injector: &'a FaultInjector<'b>,
    /// No fault reaches its host.
    pub cluster: Cluster,
}

impl Operator<'_, '_> {
    /// Starts no change after `end_time`, and leaves no node draining.
    pub async fn change_nodes(&self, end_time: Timestamp, random: &mut SeededRandom) {
        while self.workload.simulation.get_time() < end_time {
            let node = self.injector.list_servers().choose(random).expect("there are servers");
            let node_id = self.cluster.get_map().find_node(node.get_address()).map(|it| it.id);
            match node_id {
                Some(node_id) if random.random_bool(0.7) => {
                    let drain_duration = random.random_range(Duration::ZERO..MAX_DRAIN_DURATION);
                    let remaining =
                        end_time.get_duration_since(self.workload.simulation.get_time());
                    self.replace_node(node, node_id, drain_duration.min(remaining)).await
                }
                Some(node_id) => self.restart_if_safe(node, node_id).await,
                None => {}
            }
            time::sleep(random.random_range(Duration::ZERO..MAX_PAUSE)).await;
        }
    }

    /// Drains and removes the node, and adds an empty one at its address. Cancels a drain that takes
    /// longer than `drain_duration`.
    async fn replace_node(&self, node: &Node, node_id: NodeId, drain_duration: Duration) {
        let host = node.host.get_name();
        tracing::info!(host, "draining a node");
        let deadline = Instant::now() + drain_duration;
        let may_be_removed = AtomicBool::new(false);
        let remove_node = async || {
            let result = self.cluster.submit_to_controller(&RemoveNode { node_id }).await;
            let is_unknown =
                result.as_ref().is_err_and(|error| error.code == ErrorCode::OutcomeUnknown);
            may_be_removed.fetch_or(is_unknown, Relaxed);
            convert_refusal(result)
        };
        if submit_change(&self.cluster, &DrainNode { node_id, is_draining: true }).await {
            self.workload.count_event("drains");
            while Instant::now() < deadline {
                // A later rollback would give a removed node a disk that the cluster refuses.
                if !self.injector.is_unreliable(node)
                    && wait_until(ANSWER_DESCRIPTION, &remove_node).await
                {
                    return self.erase_node(node);
                }
                time::sleep(POLL_INTERVAL).await;
            }
        }
        tracing::info!(host, "cancelling a drain");
        // The cancellation fences a removal whose outcome was unknown, or shows that it was applied.
        if !submit_change(&self.cluster, &DrainNode { node_id, is_draining: false }).await
            && may_be_removed.load(Relaxed)
        {
            self.erase_node(node);
        }
    }

    fn erase_node(&self, node: &Node) {
        tracing::info!(host = node.host.get_name(), "erasing a removed node");
        self.workload.count_event("removed_nodes");
        node.host.get_disk().wipe_content();
    }

    async fn restart_if_safe(&self, node: &Node, node_id: NodeId) {
        let health = ClusterHealth::collect_health(&self.cluster).await;
        let node_health = health.map.get_node(node_id).map(|info| health.assess_node(info));
        if node_health.is_some_and(|health| health.stop_blocker.is_none()) {
            tracing::info!(host = node.host.get_name(), "restarting a node that is safe to stop");
            self.workload.count_event("safe_restarts");
            node.host.get_disk().lose_power();
        }
    }
}

/// Repeats `request` until its outcome is known. Returns whether it was applied.
pub async fn submit_change<R: Request + Clone>(cluster: &Cluster, request: &R) -> bool {
    let submit = async || convert_refusal(cluster.submit_to_controller(request).await);
    wait_until(ANSWER_DESCRIPTION, submit).await
}

fn convert_refusal<T>(result: Result<T>) -> Result<bool> {
    match result {
        Ok(_) => Ok(true),
        Err(error) if matches!(error.code, ErrorCode::NodeRequired | ErrorCode::NodeNotFound) => {
            Ok(false)
        }
        Err(error) => Err(error),
    }
}

/// Waits until no replica moves. With `allows_problems`, nodes may be down.
pub async fn wait_until_balanced(cluster: &Cluster, allows_problems: bool) {
    wait_until("the cluster is balanced", || check_balance(cluster, allows_problems)).await
}

async fn check_balance(cluster: &Cluster, allows_problems: bool) -> Result<()> {
    let health = ClusterHealth::collect_health(cluster).await;
    let (move_count, problems) = (health.count_moves(), health.list_problems());
    ensure!(
        move_count == 0
            && health.partitions.len() == health.map.partitions.len()
            && (allows_problems || problems.is_empty()),
        Internal,
        "move_count={move_count}, problems={problems:?}, partitions={:?}",
        health.map.partitions
    );
    Ok(())
}
