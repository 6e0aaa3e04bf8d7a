//! Starts a log node, and opens the partitions that it holds or is assigned.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use pagefork_membership::NodeContext;
use pagefork_protocol::{cluster::NodeLoad, retention::MAX_NEW_TIMELINES_PER_RESPONSE};
use pagefork_replication::{ReplicationConfig, ReplicationHost};
use pagefork_rpc::Router;
use pagefork_types::{PartitionId, Result, error};
use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use tokio::{sync::watch, time};

use crate::{
    admission::Admission,
    handlers::add_routes,
    leader::run_leader_terms,
    locks::LockTable,
    partition::{Partition, PartitionMachine},
    quotas::Accounts,
};

const OPEN_RETRY_DELAY: Duration = Duration::from_secs(1);
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(3);
const TRANSFER_POLL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Clone)]
pub struct LogConfig {
    /// Adjusts the replication settings, for tests and for the operator's override.
    pub adjust_replication: Arc<dyn Fn(&mut ReplicationConfig) + Send + Sync>,
    /// A replica that makes no progress for this long stops holding back the backlog, and is later
    /// repaired from a peer.
    pub replica_stall_timeout: Duration,
    /// The repair of an idle segment waits while a storage node has this many of the partition's requested.
    pub max_requested_repairs: usize,
    /// The minimum time between two entries that confirm LSNs. A forced recovery replays the records
    /// that the survivor received during its last interval.
    pub confirmation_interval: Duration,
    /// The new timelines in one response to `GetRetention`, for all of its tenants together.
    pub max_new_timeline_count: usize,
    /// Checks the catalog and its retention updates after each entry. Only the simulator sets it, because the
    /// check's time grows with the catalog. See journal/decisions/deleted-branches.md.
    pub checks_invariants: bool,
}

impl Default for LogConfig {
    fn default() -> Self {
        Self {
            adjust_replication: Arc::new(|_| ()),
            replica_stall_timeout: Duration::from_secs(45),
            max_requested_repairs: 4096,
            confirmation_interval: Duration::from_millis(100),
            max_new_timeline_count: MAX_NEW_TIMELINES_PER_RESPONSE,
            checks_invariants: false,
        }
    }
}

pub(crate) struct LogNode {
    pub context: NodeContext,
    /// See [`LogConfig::max_new_timeline_count`].
    pub max_new_timeline_count: usize,
    partitions: RwLock<FxHashMap<PartitionId, OpenPartition>>,
}

struct OpenPartition {
    partition: Arc<Partition>,
    request_count: AtomicU64,
}

impl LogNode {
    fn list_led_request_counts(&self) -> Vec<(PartitionId, u64)> {
        let partitions = self.partitions.read();
        let led_partitions =
            partitions.iter().filter(|(_, open)| open.partition.group.check_leadership().is_ok());
        let request_counts =
            led_partitions.map(|(&id, open)| (id, open.request_count.load(Ordering::Relaxed)));
        request_counts.collect()
    }

    /// Counts one request toward the partition's load.
    pub fn find_partition(&self, partition_id: PartitionId) -> Result<Arc<Partition>> {
        self.find_partition_for_batch(partition_id, 1)
    }

    /// Counts each request of a batch, because a busier partition gets larger batches.
    pub fn find_partition_for_batch(
        &self,
        partition_id: PartitionId,
        request_count: usize,
    ) -> Result<Arc<Partition>> {
        let partition = self.partitions.read().get(&partition_id).map(|open| {
            open.request_count.fetch_add(request_count as u64, Ordering::Relaxed);
            open.partition.clone()
        });
        partition.ok_or_else(|| {
            error!(
                Unavailable,
                "log node {} has not opened partition {partition_id}", self.context.address
            )
        })
    }
}

/// A handle to a running log node. Dropping it does not stop the node.
pub struct LogNodeHandle {
    node: Arc<LogNode>,
    host: ReplicationHost<PartitionMachine>,
}

impl LogNodeHandle {
    /// Hands the partitions that the node leads to other replicas, which saves them an election when
    /// the process exits.
    pub async fn transfer_leadership(self) {
        self.host.begin_shutdown();
        let wait_for_transfers = async {
            while !self.node.list_led_request_counts().is_empty() {
                time::sleep(TRANSFER_POLL_INTERVAL).await;
            }
        };
        if self.node.context.cluster.get_map().log_replica_count > 1 {
            let _ = time::timeout(TRANSFER_TIMEOUT, wait_for_transfers).await;
        }
    }
}

/// Recovers the node's partitions, and registers its routes.
pub async fn start_log_node(
    context: NodeContext,
    config: LogConfig,
    router: &mut Router,
) -> Result<LogNodeHandle> {
    let mut replication_config =
        ReplicationConfig::new(context.address.clone(), context.data_directory.join("raft"));
    (config.adjust_replication)(&mut replication_config);
    let is_recovery_forced = replication_config.force_recovery.is_some();
    let mark_directory = replication_config.high_water_mark_directory.clone();
    let host =
        ReplicationHost::open(context.environment.clone(), replication_config, router).await?;
    crate::token_keys::add_routes(&context, &mark_directory, router);
    let cluster = context.cluster.clone();
    host.set_founding_check(move |group_id| {
        let is_unfounded =
            cluster.get_map().unfounded_partition_ids.contains(&PartitionId(group_id));
        (is_unfounded || is_recovery_forced).then_some(()).ok_or_else(|| {
            "the partition exists and every member's disk is empty; restore the disks, or restart \
             the members with the force-recovery override to continue without its tenants"
                .to_owned()
        })
    });
    let mut map_receiver = context.cluster.subscribe_to_map();
    let node = Arc::new(LogNode {
        context,
        max_new_timeline_count: config.max_new_timeline_count,
        partitions: RwLock::default(),
    });
    add_routes(&node, router);
    crate::quotas::add_routes(&node, router);
    crate::replica_status::add_routes(&node, router);

    let (measured_node, measured_host) = (node.clone(), host.clone());
    node.context.cluster.set_load_source(move || NodeLoad::Log {
        request_counts: measured_node.list_led_request_counts(),
        is_space_low: measured_host.is_space_low(),
    });

    let handle = LogNodeHandle { node: node.clone(), host: host.clone() };
    let mut request_receiver = host.subscribe_to_requested_groups();
    let mut opener = PartitionOpener { node, config, host, member_senders: FxHashMap::default() };
    opener.apply_map().await?;
    tokio::spawn(async move {
        loop {
            tokio::select! {
                biased;
                Ok(()) = map_receiver.changed() => {}
                Ok(()) = request_receiver.changed() => {}
                // The groups follow their member lists for as long as the process runs.
                else => std::future::pending().await,
            }
            while let Err(error) = opener.apply_map().await {
                tracing::error!(%error, "cannot open a partition");
                time::sleep(OPEN_RETRY_DELAY).await;
            }
        }
    });
    Ok(handle)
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
        self.host.set_max_voter_count(map.log_replica_count as usize);
        let node_id = map.find_node(&context.address).map(|node| node.id);
        // The node may hold a partition from an earlier assignment, and drops it only while it is open.
        let mut stored_ids = self.host.list_unopened_groups();
        stored_ids.extend(&*self.host.subscribe_to_requested_groups().borrow());
        let assigned_partitions = (map.partitions.iter())
            .filter(|partition| node_id.is_some_and(|id| partition.replicas.contains(&id)));
        // A partition that has left the map gets an empty member list.
        let partition_ids: BTreeSet<_> = (assigned_partitions.map(|partition| partition.id))
            .chain(stored_ids.into_iter().map(PartitionId))
            .chain(self.member_senders.keys().copied())
            .collect();
        for partition_id in partition_ids {
            let addresses = map.list_replica_addresses(partition_id);
            if let Some(sender) = self.member_senders.get(&partition_id) {
                if *sender.borrow() != addresses {
                    sender.send_replace(addresses);
                }
            } else {
                let (sender, members) = watch::channel(addresses);
                let machine = Arc::<PartitionMachine>::default();
                machine.0.write().checks_invariants = self.config.checks_invariants;
                let group = self.host.open_group(partition_id.0, machine.clone(), members).await?;
                let partition = Arc::new(Partition {
                    group,
                    machine,
                    locks: LockTable::default(),
                    admission: Admission::new(context.isolation),
                    accounts: Accounts::default(),
                });
                tokio::spawn(run_leader_terms(
                    partition.clone(),
                    partition_id,
                    context.clone(),
                    self.config.clone(),
                ));
                let open_partition = OpenPartition { partition, request_count: AtomicU64::new(0) };
                self.node.partitions.write().insert(partition_id, open_partition);
                self.member_senders.insert(partition_id, sender);
            }
        }
        Ok(())
    }
}
