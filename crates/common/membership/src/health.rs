//! Asks the leader of every group for its replicas, and concludes which nodes the cluster can spare.
//!
//! Invariant: a leader that does not respond makes every node that it may depend on count as required. So does
//! a tenant's move that may hide its segments.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures_util::{StreamExt, stream};
use pagefork_protocol::{
    cluster::{
        ClusterMap, GetControllerStatus, GetPartitionStatus, GroupStatus, IsMapOfOtherHistory,
        NodeInfo, NodeRole, NodeState,
    },
    verification::SegmentCounts,
};
use pagefork_types::{NodeId, PartitionId, Result};
use tokio::time;

use crate::{
    Cluster,
    cell::{ListUnreachablePeers, PEER_TIMEOUT},
};

/// The status must be available while a group has no leader.
const LEADER_TIMEOUT: Duration = Duration::from_secs(3);
pub(crate) const MAX_CONCURRENT_REQUESTS: usize = 128;
const MOVING_TENANT_MESSAGE: &str =
    "a tenant is moving between log partitions, so its segments cannot be counted";

pub struct ClusterHealth {
    pub map: Arc<ClusterMap>,
    /// `None` if no leader responded.
    pub controller: Option<GroupStatus>,
    /// Whether the controller's leader lacks a controller of `map`, and so refuses the other nodes.
    pub has_revived_controllers: bool,
    /// Omits the partitions whose leader did not respond.
    pub partitions: BTreeMap<PartitionId, PartitionHealth>,
    /// Whether the counts in `partitions` may lack the segments of a tenant.
    pub has_moving_tenant: bool,
    /// Why the members of the groups without a responding leader wait.
    wait_reasons: Vec<String>,
}

pub struct PartitionHealth {
    pub group: GroupStatus,
    pub segments: SegmentCounts,
    /// Pairs of a query node, and a log or storage node of the partition that it cannot reach.
    pub cut_links: Vec<(NodeId, NodeId)>,
}

#[derive(Debug, Default)]
pub struct NodeHealth {
    /// The segments or Raft groups of which the node holds a replica.
    pub replica_count: u64,
    /// Why data would become unavailable if the node stopped now.
    pub stop_blocker: Option<String>,
    /// Why the node cannot be removed from the cluster now.
    pub removal_blocker: Option<String>,
}

/// Each kind needs an alert in examples/prometheus/alerts.yml.
#[derive(Clone, Copy, Debug)]
pub enum ProblemKind {
    NodeDown,
    NoPartition,
    NoLeader,
    VotersNotReady,
    RevivedControllers,
    PartitionNotFounded,
    SegmentsDegraded,
    SegmentsDiverged,
    DiskWriteError,
    LinkCut,
    TenantMoving,
}

impl ProblemKind {
    pub const ALL: &[Self] = &[
        Self::NodeDown,
        Self::NoPartition,
        Self::NoLeader,
        Self::VotersNotReady,
        Self::RevivedControllers,
        Self::PartitionNotFounded,
        Self::SegmentsDegraded,
        Self::SegmentsDiverged,
        Self::DiskWriteError,
        Self::LinkCut,
        Self::TenantMoving,
    ];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::NodeDown => "node_down",
            Self::NoPartition => "no_partition",
            Self::NoLeader => "no_leader",
            Self::VotersNotReady => "voters_not_ready",
            Self::RevivedControllers => "revived_controllers",
            Self::PartitionNotFounded => "partition_not_founded",
            Self::SegmentsDegraded => "segments_degraded",
            Self::SegmentsDiverged => "segments_diverged",
            Self::DiskWriteError => "disk_write_error",
            Self::LinkCut => "link_cut",
            Self::TenantMoving => "tenant_moving",
        }
    }
}

pub(crate) async fn wait_for_leader<T>(response: impl Future<Output = Result<T>>) -> Option<T> {
    time::timeout(LEADER_TIMEOUT, response).await.ok()?.ok()
}

/// Returns pairs of a query node and a peer that does not respond to it.
async fn list_cut_links(cluster: &Cluster, map: &ClusterMap) -> Vec<(NodeId, NodeId)> {
    let ask_node = async |node_id| {
        let response = cluster.send_to_node(node_id, &ListUnreachablePeers);
        let peer_ids = time::timeout(PEER_TIMEOUT * 2, response).await.ok().and_then(Result::ok);
        peer_ids.into_iter().flatten().map(|peer_id| (node_id, peer_id)).collect::<Vec<_>>()
    };
    let nodes = map.list_nodes(NodeRole::Query).filter(|node| node.state == NodeState::Healthy);
    let node_ids: Vec<_> = nodes.map(|node| node.id).collect();
    stream::iter(node_ids).map(ask_node).buffer_unordered(MAX_CONCURRENT_REQUESTS).concat().await
}

async fn detect_revived_controllers(cluster: &Cluster, map: &ClusterMap) -> bool {
    let Some(newest_controller) = map.find_newest_controller() else { return false };
    let request = IsMapOfOtherHistory { map_version: map.version, newest_controller };
    wait_for_leader(cluster.query_controller(&request)).await == Some(true)
}

impl ClusterHealth {
    pub async fn collect_health(cluster: &Cluster) -> Self {
        let map = cluster.get_map();
        let (controller, has_revived_controllers, groups, mut counts, cut_links) = tokio::join!(
            biased;
            wait_for_leader(cluster.query_controller(&GetControllerStatus)),
            detect_revived_controllers(cluster, &map),
            cluster.query_partitions(&map, |partition_id| GetPartitionStatus { partition_id }),
            cluster.count_segments(&map),
            list_cut_links(cluster, &map),
        );
        let wait_reasons =
            cluster.list_wait_reasons(controller.is_none(), |id| !groups.contains_key(&id)).await;
        let partitions = groups.into_iter().filter_map(|(id, group)| {
            let segments = counts.partitions.remove(&id)?;
            let is_replica = |node_id| {
                segments.nodes.contains_key(node_id)
                    || map.get_partition(id).is_some_and(|it| it.replicas.contains(node_id))
            };
            let cut_links = cut_links.iter().filter(|link| is_replica(&link.1)).copied().collect();
            Some((id, PartitionHealth { group, segments, cut_links }))
        });
        Self {
            partitions: partitions.collect(),
            map,
            controller,
            has_revived_controllers,
            has_moving_tenant: counts.overlaps_move,
            wait_reasons,
        }
    }

    /// Lists what is failing or short of replicas. A healthy cluster has no problem.
    pub fn list_problems(&self) -> Vec<String> {
        self.classify_problems().into_iter().map(|(_, message)| message).collect()
    }

    pub fn classify_problems(&self) -> Vec<(ProblemKind, String)> {
        use ProblemKind::*;
        let mut problems = Vec::new();
        for node in &self.map.nodes {
            if node.state != NodeState::Healthy && !node.assignment.is_draining {
                problems.push((NodeDown, format!("node {} sends no heartbeats", node.id)));
            }
        }
        if self.map.partitions.is_empty() {
            problems.push((
                NoPartition,
                "too few log nodes have joined to create a partition".to_owned(),
            ));
        }
        problems.extend(describe_group_problem("the controller", self.controller.as_ref(), 1));
        if self.has_revived_controllers {
            problems.push((
                RevivedControllers,
                "the controllers run on old disks and refuse the other nodes; see \"Diverged \
                 histories\" in docs/internals/replication.md"
                    .to_owned(),
            ));
        }
        for partition in &self.map.partitions {
            let (name, health) =
                (format!("partition {}", partition.id), self.partitions.get(&partition.id));
            let voter_count = self.map.log_replica_count as usize;
            problems.extend(describe_group_problem(&name, health.map(|it| &it.group), voter_count));
            if self.map.unfounded_partition_ids.contains(&partition.id) {
                problems.push((PartitionNotFounded, format!("{name} has not been founded yet")));
            }
            if let Some(count @ 1..) = health.map(|health| health.segments.degraded_count) {
                problems
                    .push((SegmentsDegraded, format!("{count} segments of {name} lack a replica")));
            }
            if let Some(count @ 1..) = health.map(|health| health.segments.diverged_count) {
                problems.push((
                    SegmentsDiverged,
                    format!("{count} segments of {name} have diverged from the log"),
                ));
            }
        }
        problems.extend(self.wait_reasons.iter().map(|reason| (NoLeader, reason.clone())));
        if self.has_moving_tenant {
            problems.push((TenantMoving, MOVING_TENANT_MESSAGE.to_owned()));
        }
        let flush_errors: BTreeMap<_, _> =
            self.partitions.values().flat_map(|health| &health.segments.flush_errors).collect();
        for (node_id, message) in flush_errors {
            problems.push((
                DiskWriteError,
                format!("node {node_id} cannot write to its disk: {message}"),
            ));
        }
        let cut_links: BTreeSet<_> =
            self.partitions.values().flat_map(|it| &it.cut_links).collect();
        for (query_node_id, peer_id) in cut_links {
            problems
                .push((LinkCut, format!("query node {query_node_id} cannot reach node {peer_id}")));
        }
        problems
    }

    /// Returns the number of segments and partitions whose replicas are moving, or waiting to.
    pub fn count_moves(&self) -> u64 {
        let replica_count = self.map.log_replica_count as usize;
        let moving_partitions =
            self.map.partitions.iter().filter(|partition| partition.replicas.len() > replica_count);
        let segment_counts = self.partitions.values().map(|health| health.segments.moving_count);
        moving_partitions.count() as u64 + segment_counts.sum::<u64>()
    }

    pub fn assess_node(&self, node: &NodeInfo) -> NodeHealth {
        let mut health = NodeHealth::default();
        match node.descriptor.role {
            NodeRole::Query => return health,
            NodeRole::Controller => {
                let is_member = !node.assignment.is_draining;
                health.add_group(node, "the controller", self.controller.as_ref(), is_member);
            }
            NodeRole::Log => {
                for partition in &self.map.partitions {
                    let group = self.partitions.get(&partition.id).map(|health| &health.group);
                    let name = format_args!("partition {}", partition.id);
                    health.add_group(node, name, group, partition.replicas.contains(&node.id));
                }
            }
            NodeRole::Storage => {
                for partition in &self.map.partitions {
                    let counts = self.partitions.get(&partition.id).map(|health| &health.segments);
                    health.add_segments(node.id, partition.id, counts);
                }
                if self.has_moving_tenant {
                    health.add_blocker(|| MOVING_TENANT_MESSAGE.to_owned());
                }
            }
        }
        if !node.assignment.is_draining {
            health.removal_blocker = Some("it is not draining; drain it first".to_owned());
        } else if health.replica_count > 0 {
            health.removal_blocker = Some(format!("it holds {} replicas", health.replica_count));
        }
        health
    }
}

fn describe_group_problem(
    name: &str,
    group: Option<&GroupStatus>,
    min_voter_count: usize,
) -> Option<(ProblemKind, String)> {
    let Some(group) = group else {
        return Some((ProblemKind::NoLeader, format!("{name} has no leader that responds")));
    };
    let (ready_count, voter_count) =
        (group.ready_voters.len(), group.voters.len().max(min_voter_count));
    if ready_count < voter_count {
        let message = format!("{ready_count} of the {voter_count} voters of {name} are ready");
        return Some((ProblemKind::VotersNotReady, message));
    }
    // A group of one or two voters always requires its leader.
    let leader = group.required_leader.as_ref().filter(|_| voter_count > 2)?;
    let followers = Vec::from_iter(group.voters.iter().filter(|it| *it != leader).cloned());
    let message =
        format!("the followers of {name} cannot reach each other: {}", followers.join(", "));
    Some((ProblemKind::LinkCut, message))
}

impl NodeHealth {
    /// `is_member` tells whether the map assigns the node to the group.
    fn add_group(
        &mut self,
        node: &NodeInfo,
        name: impl std::fmt::Display,
        group: Option<&GroupStatus>,
        is_member: bool,
    ) {
        let address = &node.descriptor.address;
        let Some(GroupStatus { voters, ready_voters, learners, required_leader, .. }) = group
        else {
            // A former member stays a voter until the group has committed its removal.
            self.replica_count += u64::from(is_member);
            return self.add_silent_group(name, is_member || node.assignment.is_draining);
        };
        self.replica_count +=
            u64::from(is_member || voters.contains(address) || learners.contains(address));
        // A voter that is not ready, as with a full disk, can still be part of the only quorum.
        let other_ready_count = ready_voters.iter().filter(|it| *it != address).count();
        if (voters.contains(address) && other_ready_count * 2 <= voters.len())
            || required_leader.as_ref() == Some(address)
        {
            self.stop_blocker.get_or_insert_with(|| format!("{name} would lose its quorum"));
        }
    }

    fn add_segments(&mut self, node_id: NodeId, id: PartitionId, counts: Option<&SegmentCounts>) {
        let Some(counts) = counts else {
            return self.add_silent_group(format_args!("partition {id}"), true);
        };
        let Some(node_counts) = counts.nodes.get(&node_id) else { return };
        self.replica_count += node_counts.total_count;
        self.removal_blocker
            .get_or_insert_with(|| format!("partition {id} may still place segments on it"));
        if let count @ 1.. = node_counts.required_count {
            self.stop_blocker.get_or_insert_with(|| {
                format!("{count} segments of partition {id} have too few other complete replicas")
            });
        }
    }

    fn add_silent_group(&mut self, name: impl std::fmt::Display, may_depend_on_node: bool) {
        if may_depend_on_node {
            self.add_blocker(|| format!("{name} has no leader that responds"));
        }
    }

    fn add_blocker(&mut self, describe_reason: impl Fn() -> String) {
        self.stop_blocker.get_or_insert_with(&describe_reason);
        self.removal_blocker.get_or_insert_with(describe_reason);
    }
}
