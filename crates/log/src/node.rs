//! Starts a log node, and opens the partitions of the cluster map.

use std::{sync::Arc, time::Duration};

use pagefork_membership::NodeContext;
use pagefork_replication::{ReplicationConfig, ReplicationHost};
use pagefork_rpc::Router;
use pagefork_types::{PartitionId, Result, error};
use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use tokio::{sync::watch, time};

use crate::{
    handlers::add_routes,
    leader::run_leader_terms,
    locks::LockTable,
    partition::{Partition, PartitionMachine},
};

const OPEN_RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct LogConfig {
    /// Adjusts the replication settings, for tests and for the operator's override.
    pub adjust_replication: Arc<dyn Fn(&mut ReplicationConfig) + Send + Sync>,
    /// A replica that makes no progress for this long stops holding back the backlog, and is later
    /// repaired from a peer.
    pub replica_stall_timeout: Duration,
}

impl Default for LogConfig {
    fn default() -> Self {
        Self {
            adjust_replication: Arc::new(|_| ()),
            replica_stall_timeout: Duration::from_secs(45),
        }
    }
}

pub(crate) struct LogNode {
    pub context: NodeContext,
    partitions: RwLock<FxHashMap<PartitionId, Arc<Partition>>>,
}

impl LogNode {
    pub fn find_partition(&self, partition_id: PartitionId) -> Result<Arc<Partition>> {
        let partition = self.partitions.read().get(&partition_id).cloned();
        partition.ok_or_else(|| {
            error!(
                Unavailable,
                "log node {} has not opened partition {partition_id}", self.context.address
            )
        })
    }
}

/// Recovers the node's partitions, and registers its routes.
pub async fn start_log_node(
    context: NodeContext,
    config: LogConfig,
    router: &mut Router,
) -> Result<()> {
    let mut replication_config =
        ReplicationConfig::new(context.address.clone(), context.data_directory.join("raft"));
    (config.adjust_replication)(&mut replication_config);
    let host =
        ReplicationHost::open(context.environment.clone(), replication_config, router).await?;
    let mut map_receiver = context.cluster.subscribe_to_map();
    let node = Arc::new(LogNode { context, partitions: RwLock::default() });
    add_routes(&node, router);
    crate::replica_status::add_routes(&node, router);

    let mut opener = PartitionOpener { node, config, host, member_senders: FxHashMap::default() };
    opener.apply_map().await?;
    tokio::spawn(async move {
        while map_receiver.changed().await.is_ok() {
            while let Err(error) = opener.apply_map().await {
                tracing::error!(%error, "cannot open a partition");
                time::sleep(OPEN_RETRY_DELAY).await;
            }
        }
        // The groups follow their member lists for as long as the process runs.
        std::future::pending::<()>().await;
    });
    Ok(())
}

struct PartitionOpener {
    node: Arc<LogNode>,
    config: LogConfig,
    host: ReplicationHost<PartitionMachine>,
    member_senders: FxHashMap<PartitionId, watch::Sender<Vec<String>>>,
}

impl PartitionOpener {
    async fn apply_map(&mut self) -> Result<()> {
        let context = &self.node.context;
        let map = context.cluster.get_map();
        for partition_id in map.partitions.iter().map(|partition| partition.id) {
            let addresses = map.list_replica_addresses(partition_id);
            if let Some(sender) = self.member_senders.get(&partition_id) {
                if *sender.borrow() != addresses {
                    sender.send_replace(addresses);
                }
            } else {
                // A partition that is assigned elsewhere is opened too: this node may hold its data
                // from an earlier assignment, or receive it later.
                let (sender, members) = watch::channel(addresses);
                let machine = Arc::<PartitionMachine>::default();
                let group = self.host.open_group(partition_id.0, machine.clone(), members).await?;
                let partition = Arc::new(Partition { group, machine, locks: LockTable::default() });
                tokio::spawn(run_leader_terms(
                    partition.clone(),
                    context.clone(),
                    self.config.clone(),
                ));
                self.node.partitions.write().insert(partition_id, partition);
                self.member_senders.insert(partition_id, sender);
            }
        }
        Ok(())
    }
}
