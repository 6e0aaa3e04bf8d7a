//! Starts a log node, and opens the partitions that it holds or is assigned.

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::AtomicU64},
    time::Duration,
};

use pagefork_membership::NodeContext;
use pagefork_protocol::{cluster::NodeLoad, routing::Routed};
use pagefork_replication::{ReplicationConfig, ReplicationHost};
use pagefork_rpc::Router;
use pagefork_types::{PartitionId, Result};
use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use tokio::{sync::watch, time};

use crate::{
    LogConfig,
    admission::{Admission, AdmissionMode},
    backups, batches,
    delivery::{self, approve_removals},
    handlers,
    leader::run_leader_terms,
    lists,
    locks::LockTable,
    moves,
    node::{LogNode, OpenPartition},
    optimistic_commit::lock_and_append,
    ownership,
    partition::{Partition, PartitionMachine},
    quotas::{self, Accounts},
    replica_status,
    revocation_history::DelayedKeys,
    snapshots, token_keys,
};

const OPEN_RETRY_DELAY: Duration = Duration::from_secs(1);
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(3);
const TRANSFER_POLL_INTERVAL: Duration = Duration::from_millis(10);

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
    let force_recovery = replication_config.force_recovery.clone();
    let is_recovery_forced = force_recovery.is_some();
    let mark_directory = replication_config.high_water_mark_directory.clone();
    let host =
        ReplicationHost::open(context.environment.clone(), replication_config, router).await?;
    token_keys::add_routes(&context, &mark_directory, router);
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
    let worker_count = config
        .worker_count
        .unwrap_or_else(|| tokio::runtime::Handle::current().metrics().num_workers());
    let node = Arc::new(LogNode {
        delayed_keys: DelayedKeys::start(&context.cluster),
        context,
        max_new_timeline_count: config.max_new_timeline_count,
        partitions: RwLock::default(),
    });
    add_routes(&node, router);

    let (measured_node, measured_host) = (node.clone(), host.clone());
    node.context.cluster.set_load_source(move || NodeLoad::Log {
        request_counts: measured_node.list_led_request_counts(),
        is_space_low: measured_host.is_space_low(),
        worker_count: worker_count as u32,
    });

    let handle = LogNodeHandle { node: node.clone(), host: host.clone() };
    let mut request_receiver = host.subscribe_to_requested_groups();
    let mut opener = PartitionOpener {
        node,
        config,
        host,
        force_recovery,
        member_senders: FxHashMap::default(),
    };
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

fn add_routes(node: &Arc<LogNode>, router: &mut Router) {
    handlers::add_routes(node, router);
    router.add_inline_route(
        node.clone(),
        async |node: Arc<LogNode>, Routed { partition_id, request }| {
            let partition = node.find_led_partition(partition_id)?;
            lock_and_append(&node, &partition, request, AdmissionMode::Wait).await
        },
    );
    router.add_inline_route(node.clone(), batches::answer_batch);
    snapshots::add_routes(node, router);
    ownership::add_routes(node, router);
    lists::add_routes(node, router);
    backups::add_routes(node, router);
    quotas::add_routes(node, router);
    moves::add_routes(node, router);
    replica_status::add_routes(node, router);
    delivery::add_routes(node, router);
    router.add_route(node.clone(), approve_removals);
}

struct PartitionOpener {
    node: Arc<LogNode>,
    config: LogConfig,
    host: ReplicationHost<PartitionMachine>,
    force_recovery: Option<Vec<String>>,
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
        let rules_version = (self.config.get_rules_version)(map.get_cluster_version());
        for open_partition in self.node.partitions.read().values() {
            open_partition.partition.machine.allow_rules_version(rules_version);
        }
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
                machine.allow_rules_version(rules_version);
                let group = self.host.open_group(partition_id.0, machine.clone(), members).await?;
                let partition = Arc::new(Partition {
                    id: partition_id,
                    group,
                    machine,
                    locks: LockTable::default(),
                    admission: Admission::new(context.isolation),
                    accounts: Accounts::default(),
                    tenant_loads: Default::default(),
                    running_moves: Default::default(),
                    force_recovery: self.force_recovery.clone(),
                    location_wait_reason: Default::default(),
                });
                tokio::spawn(pagefork_platform::follow_load(run_leader_terms(
                    partition.clone(),
                    partition_id,
                    context.clone(),
                    self.config.clone(),
                )));
                let open_partition = OpenPartition { partition, request_count: AtomicU64::new(0) };
                self.node.partitions.write().insert(partition_id, open_partition);
                self.member_senders.insert(partition_id, sender);
            }
        }
        Ok(())
    }
}
