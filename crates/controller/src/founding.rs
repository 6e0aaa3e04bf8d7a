//! Founds the cluster and its log partitions, each at most once.
//!
//! Invariants:
//! - A new cluster commits its founding ID before it registers a node.
//! - A partition receives tenants only after the map forbids founding it again.

use std::time::Duration;

use futures_util::future::join_all;
use pagefork_membership::SharedFoundingId;
use pagefork_protocol::cluster::{
    GetPartitionStatus, NodeInfo, NodeRole, NodeState, SendHeartbeat,
};
use pagefork_types::{FoundingId, NodeId, PartitionId, Result, ensure};
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{self, Instant},
};

use crate::{Controller, state::Command};

/// A running node tries each address of its controllers more often than this while it finds no leader.
const SOLE_FOUNDER_DELAY: Duration = Duration::from_secs(2);
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(20);

/// Returns the check that gives the reason why this controller must not found its group now.
///
/// A sole founder has no peer to ask whether the cluster exists. The cluster may have grown from it, so it
/// first waits for requests from that cluster's nodes.
pub(crate) fn create_founding_check(
    founding_id: SharedFoundingId,
    is_sole_founder: bool,
    member_requests: watch::Receiver<()>,
) -> impl Fn(u32) -> Result<(), String> + Send + Sync {
    let state = Mutex::new((member_requests, None));
    move |_group_id| {
        if founding_id.get_id() != FoundingId::Unknown {
            return Err("this data directory belongs to an existing cluster, and a new cluster \
                        needs an empty one"
                .to_owned());
        }
        let (member_requests, silent_since) = &mut *state.lock();
        if member_requests.borrow_and_update().has_changed() {
            *silent_since = None;
        }
        let silence = silent_since.get_or_insert_with(Instant::now).elapsed();
        if is_sole_founder && silence < SOLE_FOUNDER_DELAY {
            return Err(
                "nodes of an existing cluster connect to this empty controller; start its \
                        other controllers, or stop its nodes to found a new cluster"
                    .to_owned(),
            );
        }
        Ok(())
    }
}

impl Controller {
    /// Founds the cluster if it is new, and fails if `node_founding_id` belongs to another one.
    pub(crate) async fn initialize_cluster(&self, node_founding_id: FoundingId) -> Result<()> {
        if self.state_machine.read_state().membership.get_settings().is_none() {
            let founding_id = match self.founding_id.get_id() {
                FoundingId::Unknown => FoundingId::Original(self.random.generate_u64()),
                own_id => own_id,
            };
            self.group.propose(Command::SetFoundingId(founding_id)).await??;
            self.group.propose(Command::InitializeCluster(self.initial_settings.clone())).await??;
        }
        let founding_id = self.get_state_founding_id();
        ensure!(
            founding_id.is_compatible_with(node_founding_id),
            Unavailable,
            "the controller has founding_id={founding_id}, and the node has \
             founding_id={node_founding_id}"
        );
        Ok(())
    }

    fn get_state_founding_id(&self) -> FoundingId {
        self.state_machine.read_state().membership.get_map().founding_id
    }

    /// Records what the releases without founding IDs did not, before a node receives the map.
    pub(crate) async fn upgrade_cluster(
        &self,
        node_id: NodeId,
        request: &SendHeartbeat,
    ) -> Result<()> {
        let partition_ids: Vec<_> = {
            let state = self.state_machine.read_state();
            let unfounded_ids = state.membership.get_map().unfounded_partition_ids.iter().copied();
            unfounded_ids.filter(|&id| state.directory.has_created_tenant(id)).collect()
        };
        if !partition_ids.is_empty() {
            self.group.propose(Command::MarkFounded(partition_ids)).await??;
        }
        if self.get_state_founding_id() != FoundingId::Legacy {
            return Ok(());
        }
        // A forced recovery from an old copy can lose an ID that the nodes hold, so they are heard first.
        let founding_id = match request.founding_id {
            FoundingId::Upgraded(_) => request.founding_id,
            _ if self.record_legacy_node(node_id) => {
                FoundingId::Upgraded(self.random.generate_u64())
            }
            _ => return Ok(()),
        };
        self.group.propose(Command::SetFoundingId(founding_id)).await?
    }

    /// Returns whether most log and storage nodes, and all that are not lost, have reported no founding ID.
    fn record_legacy_node(&self, node_id: NodeId) -> bool {
        let (map, mut legacy_node_ids) = (self.cluster.get_map(), self.legacy_node_ids.lock());
        legacy_node_ids.insert(node_id);
        let nodes = map.list_nodes(NodeRole::Log).chain(map.list_nodes(NodeRole::Storage));
        let (legacy_nodes, silent_nodes): (Vec<&NodeInfo>, Vec<_>) =
            nodes.partition(|node| legacy_node_ids.contains(&node.id));
        legacy_nodes.len() > silent_nodes.len()
            && silent_nodes.iter().all(|node| node.state == NodeState::Lost)
    }

    /// Runs on the leader.
    pub(crate) async fn found_partitions(&self) {
        let mut maps = self.state_machine.subscribe_to_map();
        loop {
            let has_unfounded = maps.wait_for(|map| !map.unfounded_partition_ids.is_empty());
            let map = has_unfounded.await.expect("self holds the sender").clone();
            let partition_ids = map.unfounded_partition_ids.iter();
            join_all(partition_ids.map(|&id| self.check_partition_founding(id))).await;
            time::sleep(RETRY_DELAY).await;
        }
    }

    /// After a failure, the next round checks the partition again.
    async fn check_partition_founding(&self, partition_id: PartitionId) {
        let request = GetPartitionStatus { partition_id };
        let response = self.cluster.query_partition(partition_id, &request);
        let command = match time::timeout(STATUS_TIMEOUT, response).await {
            Ok(Ok(_)) => Command::MarkFounded(vec![partition_id]),
            _ if self.state_machine.read_state().plan_replacement(partition_id).is_some() => {
                tracing::warn!(%partition_id, "replacing a partition that cannot be founded");
                Command::ReplacePartition(partition_id)
            }
            _ => return,
        };
        let _ = self.group.propose(command).await;
    }
}
