//! Chooses the nodes of a segment by rendezvous hashing within a cell, and plans the moves that bring
//! its replicas there.
//!
//! The nodes that should hold a segment follow from the cluster map alone, so the leaders of all
//! partitions balance the storage nodes without coordination. Invariants:
//! - A segment has at least `storage_replica_count` replicas at every step of a move.
//! - Distinct failure domains take precedence over the cell, and for a new segment over free space.
//! - A node that is merely unreachable causes no move, and loses no replica to a move.

pub(crate) mod segment;
mod segment_changes;

use std::collections::BTreeSet;

use pagefork_protocol::cluster::{ClusterMap, NodeRole, NodeState};
use pagefork_types::{CellId, NodeId, PartitionId, Result, SegmentKey, ensure, mix_bits};
use smallvec::SmallVec;

use crate::{
    Catalog, PartitionSettings, PlacementChange, RulesVersion, Segment, StorageNode, Tenant,
};

/// A tenant's first segments are in its partition's cell. Each later one is in any cell.
const LOCAL_SEGMENT_COUNT: usize = 16;

type NodeList<'a> = SmallVec<[&'a StorageNode; 4]>;

/// The next step for one segment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PlannedChange {
    /// The caller proposes `KeepReplicas` only once those replicas are complete up to its `durable_lsn`.
    pub change: PlacementChange,
    /// The segment has lost a replica, so the step does more than balance or drain.
    pub is_repair: bool,
}

impl Catalog {
    /// Returns whether a tenant has, or may soon have, segments outside the partition's cell.
    pub fn needs_other_cells(&self) -> bool {
        self.max_segment_count > LOCAL_SEGMENT_COUNT / 2
    }

    /// Returns the replicas of a segment of `tenant`, or those that it would get if it were created now.
    pub fn predict_replicas(&self, tenant: &Tenant, key: SegmentKey) -> SmallVec<[NodeId; 4]> {
        match self.get_segment(key) {
            Some(segment) => segment.replicas.clone(),
            None => self.get_settings().place_segment(key, tenant.is_next_segment_local()),
        }
    }
}

impl Tenant {
    pub fn is_next_segment_local(&self) -> bool {
        self.segments.by_index.len() < LOCAL_SEGMENT_COUNT
    }
}

impl StorageNode {
    /// A drain of a node that does not respond is the operator's statement that it will not return.
    fn is_lost(&self) -> bool {
        self.state == NodeState::Lost || (!self.is_healthy() && self.assignment.is_draining)
    }

    fn is_healthy(&self) -> bool {
        self.state == NodeState::Healthy
    }

    fn is_assignable(&self) -> bool {
        self.is_healthy() && !self.assignment.is_draining
    }

    fn count_domain_conflicts(&self, others: &[&Self]) -> usize {
        others.iter().filter(|other| other.failure_domain == self.failure_domain).count()
    }
}

impl PartitionSettings {
    /// Returns settings with the storage nodes of every cell, and without a backlog budget.
    pub fn from_map(map: &ClusterMap, partition_id: PartitionId) -> Self {
        let storage_nodes = map.list_nodes(NodeRole::Storage).map(|node| StorageNode {
            id: node.id,
            failure_domain: node.descriptor.failure_domain.clone(),
            state: node.state,
            assignment: node.assignment,
        });
        Self {
            map_version: map.version,
            cell_id: map.get_partition(partition_id).map(|it| it.cell_id).unwrap_or_default(),
            storage_nodes: storage_nodes.collect(),
            storage_replica_count: map.storage_replica_count,
            max_backlog_bytes: 0,
        }
    }

    /// Compares everything but `map_version`.
    pub fn has_same_content(&self, other: &Self) -> bool {
        *self == Self { map_version: self.map_version, ..other.clone() }
    }

    /// Does nothing if the partition's cell lacks the nodes or failure domains for a segment.
    pub fn remove_other_cells(&mut self) {
        let (cell_id, replica_count) = (self.cell_id, self.storage_replica_count as usize);
        let count_usable = |is_cell_only: bool| {
            let nodes = self.storage_nodes.iter().filter(|node| {
                node.is_assignable()
                    && !node.assignment.is_disk_full
                    && (!is_cell_only || node.assignment.cell_id == cell_id)
            });
            let domains: BTreeSet<_> = nodes.clone().map(|node| &node.failure_domain).collect();
            (nodes.count().min(replica_count), domains.len().min(replica_count))
        };
        if count_usable(true) == (replica_count, count_usable(false).1) {
            self.storage_nodes.retain(|node| node.assignment.cell_id == cell_id);
        }
    }

    pub(crate) fn check_placement_is_possible(&self) -> Result<()> {
        let (node_count, replica_count) =
            (self.storage_nodes.len(), self.storage_replica_count as usize);
        ensure!(
            node_count >= replica_count.max(1),
            Unavailable,
            "{node_count} storage nodes have joined, but a segment needs {replica_count} replicas"
        );
        Ok(())
    }

    pub fn place_segment(&self, key: SegmentKey, is_local: bool) -> SmallVec<[NodeId; 4]> {
        self.place_segment_under_rules(key, is_local, RulesVersion::CURRENT)
    }

    pub(crate) fn place_segment_under_rules(
        &self,
        key: SegmentKey,
        is_local: bool,
        rules_version: RulesVersion,
    ) -> SmallVec<[NodeId; 4]> {
        let uses_full_domains = rules_version.places_segments_in_full_domains();
        self.choose_nodes(key, is_local, &[], true, uses_full_domains)
            .iter()
            .map(|node| node.id)
            .collect()
    }

    /// Returns the next step toward the nodes that should hold the segment, if one is possible now.
    /// `self` must list the nodes of every cell.
    pub fn plan_placement_change(
        &self,
        key: SegmentKey,
        segment: &Segment,
    ) -> Option<PlannedChange> {
        let replica_count = self.storage_replica_count as usize;
        let replicas = segment.replicas.iter().filter_map(|&node_id| self.find_node(node_id));
        let live_nodes: NodeList = replicas.filter(|node| !node.is_lost()).collect();
        let is_repair = live_nodes.len() < segment.replicas.len();
        let is_serving = |node: &StorageNode| segment.list_serving_replicas().contains(&node.id);
        // The copy to a node that is draining or full may never complete.
        let mut usable_nodes = live_nodes.clone();
        usable_nodes.retain(|it| {
            is_serving(it) || !(it.assignment.is_draining || it.assignment.is_disk_full)
        });
        let usable_ids: SmallVec<[NodeId; 4]> = usable_nodes.iter().map(|node| node.id).collect();
        let targets = self.choose_nodes(key, segment.is_local, &usable_ids, is_repair, false);
        let is_target = |node: &StorageNode| targets.iter().any(|target| target.id == node.id);

        if live_nodes.is_empty() {
            // Nothing can be copied until one of its nodes returns.
            return None;
        }
        let plan_removal = |nodes: &NodeList| {
            if nodes.len() < replica_count || segment.replicas.len() <= replica_count {
                return None;
            }
            // The move waits for an unreachable serving replica, until that returns or is lost.
            let kept_nodes =
                select_nodes(nodes.iter().copied(), replica_count, |node, kept_nodes| {
                    (
                        !node.is_healthy() && !is_serving(node),
                        !is_target(node),
                        node.count_domain_conflicts(kept_nodes),
                        !node.is_healthy(),
                        node.assignment.is_draining,
                    )
                });
            let replicas = kept_nodes.iter().map(|node| node.id).collect();
            Some(PlacementChange::KeepReplicas { replicas, durable_lsn: segment.trimmed_lsn })
        };
        let plan_addition = || {
            let may_move = is_repair || live_nodes.iter().all(|node| node.is_healthy());
            let adds_missing_domain = |node: &StorageNode| {
                node.count_domain_conflicts(&live_nodes) == 0
                    && live_nodes.iter().any(|it| it.count_domain_conflicts(&live_nodes) > 1)
            };
            let mut staying_nodes = usable_nodes.clone();
            staying_nodes.retain(|node| !node.assignment.is_draining);
            let new_node = (targets.iter())
                .filter(|node| node.is_assignable() && !segment.replicas.contains(&node.id))
                .filter(|node| {
                    !node.assignment.is_disk_full && (may_move || adds_missing_domain(node))
                })
                .min_by_key(|node| node.count_domain_conflicts(&staying_nodes))?;
            Some(PlacementChange::AddReplica(new_node.id))
        };
        // A removal waits for every kept replica, and a full one may never become complete.
        let must_leave = |node_id: &NodeId| {
            self.find_node(*node_id)
                .is_some_and(|node| !is_target(node) && node.assignment.is_disk_full)
        };
        let removal = plan_removal(&usable_nodes);
        let needs_another_target = matches!(&removal, Some(PlacementChange::KeepReplicas { replicas, .. }) if replicas.iter().any(must_leave));
        let change = (needs_another_target.then(plan_addition).flatten())
            .or(removal)
            .or_else(plan_addition)
            .or_else(|| plan_removal(&live_nodes))?;
        Some(PlannedChange { change, is_repair })
    }

    /// A node of `current_ids` stays eligible when its disk is full. An unreachable one stays eligible
    /// unless `needs_healthy_nodes`. With `uses_full_domains`, a full node precedes a second one of a domain
    /// if two others with free space remain, which a commit needs.
    fn choose_nodes(
        &self,
        key: SegmentKey,
        is_local: bool,
        current_ids: &[NodeId],
        needs_healthy_nodes: bool,
        uses_full_domains: bool,
    ) -> NodeList<'_> {
        let segment_hash = mix_bits(mix_bits(key.tenant_id.0) ^ u64::from(key.index.0));
        let rank_node = |node: &StorageNode, chosen_nodes: &[&StorageNode]| {
            let (assignment, is_current) = (node.assignment, current_ids.contains(&node.id));
            let first_cell_id = chosen_nodes.first().map(|first| first.assignment.cell_id);
            let cell_id: Option<CellId> = is_local.then_some(self.cell_id).or(first_cell_id);
            let hash = mix_bits(segment_hash ^ u64::from(node.id.0));
            let is_full = assignment.is_disk_full && !is_current;
            let may_be_full = || {
                let full_count =
                    chosen_nodes.iter().filter(|it| it.assignment.is_disk_full).count();
                uses_full_domains && full_count + 2 < self.storage_replica_count as usize
            };
            (
                (node.is_lost(), assignment.is_draining, is_full && !may_be_full()),
                node.count_domain_conflicts(chosen_nodes),
                is_full,
                needs_healthy_nodes && !node.is_healthy() && !is_current,
                cell_id.is_some_and(|cell_id| cell_id != assignment.cell_id),
                hash % 100 < u64::from(assignment.offloaded_percent),
                hash,
            )
        };
        select_nodes(&self.storage_nodes, self.storage_replica_count as usize, rank_node)
    }

    fn find_node(&self, node_id: NodeId) -> Option<&StorageNode> {
        let index = self.storage_nodes.binary_search_by_key(&node_id, |node| node.id).ok()?;
        Some(&self.storage_nodes[index])
    }
}

/// Takes the candidate of the lowest rank, `count` times. `get_rank` receives the nodes taken so far.
fn select_nodes<'a, K: Ord>(
    candidates: impl IntoIterator<Item = &'a StorageNode, IntoIter: Clone>,
    count: usize,
    get_rank: impl Fn(&StorageNode, &[&StorageNode]) -> K,
) -> NodeList<'a> {
    let (candidates, mut nodes) = (candidates.into_iter(), NodeList::new());
    for _ in 0..count {
        let others = candidates.clone().filter(|node| nodes.iter().all(|it| it.id != node.id));
        nodes.extend(others.min_by_key(|node| get_rank(node, &nodes)));
    }
    nodes
}
