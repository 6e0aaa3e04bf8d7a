//! The background work of a partition's leader. It starts with each term and ends with it.

use std::{sync::Arc, time::Duration};

use pagefork_catalog::{Command, PartitionSettings, StorageNode};
use pagefork_membership::NodeContext;
use pagefork_protocol::cluster::{ClusterMap, NodeRole};
use tokio::time;

use crate::{
    LogConfig,
    change_feed::ChangeFeed,
    delivery::{Delivery, run_delivery},
    partition::{LeaderState, Partition},
};

/// The precision of TTLs and lock leases.
const TIMER_INTERVAL: Duration = Duration::from_millis(100);
/// The share of a node's memory budget that the backlogs of its partitions may use.
const BACKLOG_BUDGET_DIVISOR: u64 = 2;

pub(crate) async fn run_leader_terms(
    partition: Arc<Partition>,
    context: NodeContext,
    config: LogConfig,
) {
    let mut leadership = partition.group.subscribe_to_leadership();
    while leadership.wait_for(Option::is_some).await.is_ok() {
        let delivery = Arc::new(Delivery::default());
        partition.machine.0.write().leader =
            Some(LeaderState { change_feed: ChangeFeed::default(), delivery: delivery.clone() });
        let term = *leadership.borrow_and_update();
        tokio::select! {
            biased;
            _ = leadership.wait_for(|new_term| new_term.is_none() || *new_term != term) => {}
            () = install_settings(&partition, &context) => {}
            () = run_timers(&partition) => {}
            () = run_delivery(&partition, delivery, &context.cluster, &config) => {}
        }
        partition.machine.0.write().leader = None;
        partition.locks.clear();
    }
}

/// Releases expired locks, and appends an entry when a catalog deadline passes in an idle partition.
async fn run_timers(partition: &Partition) {
    loop {
        partition.locks.release_expired_locks();
        let deadline = partition.machine.0.read().catalog.get_next_deadline();
        let is_due = deadline.is_some_and(|deadline| deadline <= partition.group.get_quorum_time());
        if !is_due || partition.group.propose(Command::AdvanceTime).await.is_err() {
            time::sleep(TIMER_INTERVAL).await;
        }
    }
}

/// Keeps the catalog's list of storage nodes equal to the cluster map's.
async fn install_settings(partition: &Partition, context: &NodeContext) {
    let mut map_receiver = context.cluster.subscribe_to_map();
    loop {
        let settings = create_settings(&map_receiver.borrow_and_update(), context);
        let is_installed = {
            let state = partition.machine.0.read();
            let installed_settings = state.catalog.get_settings();
            *installed_settings == settings || installed_settings.map_version > settings.map_version
        };
        if !is_installed && partition.group.propose(Command::Configure(settings)).await.is_err() {
            time::sleep(TIMER_INTERVAL).await;
        } else if map_receiver.changed().await.is_err() {
            return std::future::pending().await;
        }
    }
}

fn create_settings(map: &ClusterMap, context: &NodeContext) -> PartitionSettings {
    let storage_nodes = map.list_nodes(NodeRole::Storage).map(|node| StorageNode {
        id: node.id,
        failure_domain: node.descriptor.failure_domain.clone(),
        state: node.state,
    });
    let hosted_count = map
        .partitions
        .iter()
        .filter(|partition| map.list_replica_addresses(partition.id).contains(&context.address))
        .count();
    PartitionSettings {
        map_version: map.version,
        storage_nodes: storage_nodes.collect(),
        storage_replica_count: map.storage_replica_count,
        max_backlog_bytes: context.memory_budget_bytes
            / BACKLOG_BUDGET_DIVISOR
            / hosted_count.max(1) as u64,
    }
}
