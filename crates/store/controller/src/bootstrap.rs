//! Founds the cluster and its log partitions, each at most once.
//!
//! Invariants:
//! - A new cluster commits its bootstrap ID before it registers a node.
//! - A partition receives tenants only after the map forbids founding it again.

use std::time::Duration;

use futures_util::future::join_all;
use pagefork_membership::SharedBootstrapId;
use pagefork_protocol::cluster::{GetPartitionStatus, NodeRole, NodeState, SendHeartbeat};
use pagefork_protocol::cluster_version::RaiseClusterVersion;
use pagefork_types::{BootstrapId, NodeId, PartitionId, Result, ensure};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::{
    sync::watch,
    time::{self, Instant},
};

use crate::{
    Controller,
    state::{Command, Membership},
};

/// A running node tries each address of its controllers more often than this while it finds no leader.
const SOLE_FOUNDER_DELAY: Duration = Duration::from_secs(2);
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(20);

/// Returns the check that gives the reason why this controller must not found its group now.
///
/// A sole founder has no peer to ask whether the cluster exists. The cluster may have grown from it, so it
/// first waits for requests from that cluster's nodes.
pub(crate) fn create_founding_check(
    bootstrap_id: SharedBootstrapId,
    is_sole_founder: bool,
    member_requests: watch::Receiver<()>,
) -> impl Fn(u32) -> Result<(), String> + Send + Sync {
    let state = Mutex::new((member_requests, None));
    move |_group_id| {
        if bootstrap_id.get_id() != BootstrapId::Unknown {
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

/// Returns the ID for a `Legacy` cluster, once the reports of its log and storage nodes decide it.
///
/// Controllers that return to an old copy can lose an ID that the nodes hold. A disk of a former cluster
/// holds one too, so only a majority's ID is adopted.
fn choose_bootstrap_id(
    membership: &Membership,
    reported_ids: &FxHashMap<String, BootstrapId>,
    generate_id: impl FnOnce() -> u64,
) -> Option<BootstrapId> {
    // After a forced recovery, the map may lack running nodes and list removed ones.
    let (map, is_recovered) = (membership.get_map(), membership.has_forced_recovery());
    let bootstrap_ids: Vec<_> = (reported_ids.iter())
        .filter(|(address, _)| is_recovered || membership.find_node(address).is_some())
        .map(|(_, &bootstrap_id)| bootstrap_id)
        .collect();
    let nodes = map.list_nodes(NodeRole::Log).chain(map.list_nodes(NodeRole::Storage));
    let silent_nodes: Vec<_> =
        nodes.filter(|node| !reported_ids.contains_key(&node.descriptor.address)).collect();
    let has_all_reports = silent_nodes.iter().all(|node| node.state == NodeState::Lost);
    let node_count = bootstrap_ids.len() + silent_nodes.len();
    let voter_count =
        if is_recovered && has_all_reports { bootstrap_ids.len() } else { node_count };
    let (final_ids, other_ids): (Vec<_>, Vec<_>) =
        bootstrap_ids.into_iter().partition(|id| id.is_final());
    let has_majority =
        |id: &&BootstrapId| final_ids.iter().filter(|other| other == id).count() * 2 > voter_count;
    final_ids.iter().find(has_majority).copied().or_else(|| {
        (has_all_reports && other_ids.len() * 2 > node_count)
            .then(|| BootstrapId::Upgraded(generate_id()))
    })
}

impl Controller {
    /// Founds the cluster if it is new, and fails if `node_bootstrap_id` belongs to another one.
    pub(crate) async fn initialize_cluster(&self, node_bootstrap_id: BootstrapId) -> Result<()> {
        if self.state_machine.read_state().membership.get_settings().is_none() {
            let bootstrap_id = match self.bootstrap_id.get_id() {
                BootstrapId::Unknown => {
                    *self.min_tenant_number.lock() = Some(1);
                    BootstrapId::Original(self.random.generate_u64())
                }
                own_id => own_id,
            };
            self.group.propose(Command::FoundCluster(bootstrap_id)).await??;
            let version = self.config.initial_cluster_version;
            if version > self.cluster.get_map().get_cluster_version() {
                let request = RaiseClusterVersion { version, prepared_node_ids: [].into() };
                self.group.propose(Command::RaiseClusterVersion(request)).await??;
            }
            self.group.propose(Command::InitializeCluster(self.initial_settings.clone())).await??;
        }
        let bootstrap_id = self.get_state_bootstrap_id();
        ensure!(
            bootstrap_id.is_compatible_with(node_bootstrap_id),
            Unavailable,
            "the controller has bootstrap_id={bootstrap_id}, and the node has \
             bootstrap_id={node_bootstrap_id}"
        );
        Ok(())
    }

    fn get_state_bootstrap_id(&self) -> BootstrapId {
        self.state_machine.read_state().membership.get_map().bootstrap_id
    }

    /// Records what the releases without bootstrap IDs did not, before a node receives the map. Fails for
    /// a node whose ID the cluster has not adopted, or whose directory has lost that ID.
    pub(crate) async fn upgrade_cluster(&self, request: &SendHeartbeat) -> Result<()> {
        if request.bootstrap_id == BootstrapId::Legacy {
            self.cluster.get_map().check_legacy_directory(&request.descriptor.address)?;
        }
        let partition_ids: Vec<_> = {
            let state = self.state_machine.read_state();
            let unfounded_ids = state.membership.get_map().unfounded_partition_ids.iter().copied();
            unfounded_ids.filter(|&id| state.directory.has_created_tenant(id)).collect()
        };
        if !partition_ids.is_empty() {
            self.group.propose(Command::MarkFounded(partition_ids)).await??;
        }
        if self.get_state_bootstrap_id() != BootstrapId::Legacy {
            return Ok(());
        }
        let chosen_id = {
            let mut reported_ids = self.reported_bootstrap_ids.lock();
            if matches!(request.descriptor.role, NodeRole::Log | NodeRole::Storage) {
                reported_ids.insert(request.descriptor.address.clone(), request.bootstrap_id);
            }
            let membership = &self.state_machine.read_state().membership;
            choose_bootstrap_id(membership, &reported_ids, || self.random.generate_u64())
        };
        if let Some(bootstrap_id) = chosen_id {
            return self.group.propose(Command::SetBootstrapId(bootstrap_id)).await?;
        }
        ensure!(
            !request.bootstrap_id.is_final(),
            Unavailable,
            "the node has bootstrap_id={}, which most log and storage nodes have not reported; its \
             data directory may belong to another cluster",
            request.bootstrap_id
        );
        Ok(())
    }

    /// Log nodes and controllers are not recorded: their replicas have random IDs, by which a leader
    /// recognizes and replaces those of another cluster.
    pub(crate) async fn record_upgraded_node(
        &self,
        node_id: NodeId,
        request: &SendHeartbeat,
    ) -> Result<()> {
        if matches!(request.descriptor.role, NodeRole::Storage | NodeRole::Query)
            && matches!(request.bootstrap_id, BootstrapId::Upgraded(_))
            && request.stored_map_version == request.known_map_version
            && !self.cluster.get_map().upgraded_node_ids.contains(&node_id)
        {
            self.group.propose(Command::MarkUpgraded(node_id)).await??;
        }
        Ok(())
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
            _ if self.state_machine.read_state().plan_replacement(partition_id, true).is_some() => {
                tracing::warn!(%partition_id, "replacing a partition that cannot be founded");
                Command::ReplaceBlockedPartition(partition_id)
            }
            _ => return,
        };
        let _ = self.group.propose(command).await;
    }
}

#[cfg(test)]
mod tests {
    use pagefork_types::{
        BootstrapId::{Legacy, Upgraded},
        Timestamp,
    };

    use super::*;
    use crate::state::tests::Fixture;

    /// The reports come from consecutive log nodes, starting at `first_index`. A new ID is 9.
    fn choose_id(
        fixture: &Fixture,
        first_index: usize,
        reports: &[BootstrapId],
    ) -> Option<BootstrapId> {
        let addresses = (first_index..).map(|index| format!("log:{index}"));
        let reported_ids = addresses.zip(reports.iter().copied()).collect();
        choose_bootstrap_id(&fixture.state.membership, &reported_ids, || 9)
    }

    #[test]
    fn adopt_only_the_bootstrap_id_of_a_majority() {
        let mut fixture = Fixture::new(3, None);
        fixture.add_log_nodes(&["a", "b", "c"]);
        assert_eq!(choose_id(&fixture, 0, &[Upgraded(1)]), None);
        assert_eq!(choose_id(&fixture, 0, &[Legacy, Legacy]), None);
        assert_eq!(choose_id(&fixture, 0, &[Upgraded(1), Legacy, Legacy]), Some(Upgraded(9)));
        assert_eq!(choose_id(&fixture, 0, &[Upgraded(1); 2]), Some(Upgraded(1)));
        assert_eq!(choose_id(&fixture, 3, &[Upgraded(1); 4]), None);

        fixture.state.membership.skip_lost_partition_ids(Timestamp(1));
        assert_eq!(choose_id(&fixture, 3, &[Upgraded(1); 4]), Some(Upgraded(1)));
        assert_eq!(choose_id(&fixture, 3, &[Upgraded(1); 3]), None);
        fixture.lose_nodes(&[1, 2, 3]);
        assert_eq!(choose_id(&fixture, 3, &[Upgraded(1); 3]), Some(Upgraded(1)));
    }
}
