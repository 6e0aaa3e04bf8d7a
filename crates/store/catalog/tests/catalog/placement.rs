use std::collections::{BTreeMap, BTreeSet};

use pagefork_catalog::{Command, PartitionSettings, PlacementChange, StorageNode, TrimPoint};
use pagefork_protocol::cluster::{Assignment, NodeState};
use pagefork_types::{CellId, Lsn, NodeId, SegmentIndex, SegmentKey, TenantId};

use crate::fixture::{Fixture, TENANT_ID};

const SEGMENT: SegmentKey = SegmentKey { tenant_id: TENANT_ID, index: SegmentIndex(0) };

/// Node `n` is in failure domain `n % 3` and in cell `n / cell_size`.
fn create_settings(node_count: u32, cell_size: u32) -> PartitionSettings {
    let create_node = |id| StorageNode {
        id: NodeId(id),
        failure_domain: (id % 3).to_string(),
        state: NodeState::Healthy,
        assignment: Assignment { cell_id: CellId(id / cell_size), ..Assignment::default() },
    };
    let storage_nodes = (0..node_count).map(create_node).collect();
    PartitionSettings { storage_nodes, storage_replica_count: 3, ..PartitionSettings::default() }
}

impl Fixture {
    fn list_replicas(&self) -> Vec<u32> {
        self.catalog.get_segment(SEGMENT).unwrap().replicas.iter().map(|id| id.0).collect()
    }

    fn plan_change(&self, settings: &PartitionSettings) -> Option<PlacementChange> {
        let segment = self.catalog.get_segment(SEGMENT).unwrap();
        settings.plan_placement_change(SEGMENT, segment).map(|plan| plan.change)
    }

    fn change_placement(&mut self, epoch: u32, change: PlacementChange) {
        let command = Command::ChangePlacement { segment: SEGMENT, epoch, change };
        self.catalog.apply_command(command, &mut self.effects).unwrap();
    }

    /// Checks that every step keeps three failure domains. Returns the number of steps.
    fn finish_moves(&mut self, settings: &PartitionSettings) -> u32 {
        for step_count in 0..=6 {
            let Some(change) = self.plan_change(settings) else { return step_count };
            self.change_placement(
                self.catalog.get_segment(SEGMENT).unwrap().placement_epoch,
                change,
            );
            let domains: BTreeSet<_> = self.list_replicas().iter().map(|id| id % 3).collect();
            assert_eq!(domains.len(), 3);
        }
        panic!("moving three replicas takes more than six steps");
    }

    fn trim_backlog(&mut self, epoch: u32, durable_lsn: Lsn) -> Lsn {
        let command =
            Command::TrimBacklog(vec![TrimPoint { segment: SEGMENT, epoch, durable_lsn }]);
        self.catalog.apply_command(command, &mut self.effects).unwrap();
        self.catalog.get_segment(SEGMENT).unwrap().trimmed_lsn
    }
}

/// Returns settings in which the node of one replica is lost, and its ID.
fn lose_replica(fixture: &Fixture) -> (PartitionSettings, u32) {
    let lost_id = fixture.list_replicas().into_iter().find(|&id| id != 2).unwrap();
    let mut settings = fixture.catalog.get_settings().clone();
    assert_eq!(fixture.plan_change(&settings), None);
    settings.storage_nodes[lost_id as usize].state = NodeState::Unreachable;
    assert_eq!(fixture.plan_change(&settings), None);
    settings.storage_nodes[lost_id as usize].state = NodeState::Lost;
    (settings, lost_id)
}

#[test]
fn replace_lost_replica_before_clients_use_its_successor() {
    let mut fixture = Fixture::new();
    let known_lsn = fixture.write_branch("main", 1).unwrap();
    let (settings, lost_id) = lose_replica(&fixture);
    let list_changes = |fixture: &Fixture| {
        fixture.catalog.get_tenant(TENANT_ID).unwrap().list_segments_changed_after(known_lsn)
    };
    let addition = fixture.plan_change(&settings).unwrap();
    for _ in 0..2 {
        fixture.change_placement(0, addition.clone());
    }
    assert_eq!((fixture.list_replicas().len(), list_changes(&fixture)), (4, Vec::new()));

    assert_eq!(fixture.finish_moves(&settings), 1);
    let replicas = &list_changes(&fixture)[0].replicas;
    assert!(replicas.len() == 3 && !replicas.contains(&NodeId(lost_id)));
}

#[test]
fn never_combine_a_trim_and_a_removal_that_were_planned_together() {
    let mut fixture = Fixture::new();
    let lsn = fixture.write_branch("main", 1).unwrap();
    let (settings, _) = lose_replica(&fixture);
    fixture.change_placement(0, fixture.plan_change(&settings).unwrap());

    let removal = fixture.plan_change(&settings).unwrap();
    assert_eq!(fixture.trim_backlog(1, lsn), lsn);
    fixture.change_placement(1, removal);
    assert_eq!(fixture.list_replicas().len(), 4);

    let next_lsn = fixture.write_branch("main", 1).unwrap();
    assert_eq!(fixture.finish_moves(&settings), 1);
    assert_eq!(fixture.trim_backlog(1, next_lsn), lsn);
}

#[test]
fn move_a_segment_to_another_cell_and_away_from_draining_nodes() {
    let mut fixture = Fixture::new();
    fixture.write_branch("main", 1).unwrap();
    let mut settings = PartitionSettings { cell_id: CellId(1), ..create_settings(24, 12) };
    assert_eq!(fixture.finish_moves(&settings), 6);
    let old_ids = fixture.list_replicas();
    for &id in &old_ids {
        settings.storage_nodes[id as usize].assignment.is_disk_full = true;
        assert_eq!(fixture.plan_change(&settings), None);
    }
    for &id in &old_ids {
        settings.storage_nodes[id as usize].assignment.is_draining = true;
    }
    // Full nodes are dropped together, after three additions.
    assert_eq!(fixture.finish_moves(&settings), 4);
    assert!(fixture.list_replicas().iter().all(|id| *id >= 12 && !old_ids.contains(id)));
}

#[test]
fn plan_nothing_without_a_live_replica() {
    let mut fixture = Fixture::new();
    fixture.write_branch("main", 1).unwrap();
    assert_eq!(fixture.plan_change(&PartitionSettings::default()), None);
}

#[test]
fn keep_other_cells_only_while_the_own_cell_lacks_a_failure_domain() {
    for (draining_ids, expected_count) in [(&[0][..], 6), (&[0, 3], 18)] {
        let mut settings = create_settings(18, 6);
        draining_ids
            .iter()
            .for_each(|&id| settings.storage_nodes[id].assignment.is_draining = true);
        settings.remove_other_cells();
        assert_eq!(settings.storage_nodes.len(), expected_count);
    }
}

/// 200 GB are 746 segments, and a disk of 8 GB holds 29 of them. It counts as full from the 26th.
#[test]
fn fit_a_200_gb_tenant_on_110_disks_of_8_gb() {
    for tenant_id in (1..=20).map(TenantId) {
        let (mut settings, mut replica_counts) = (create_settings(110, 22), BTreeMap::new());
        for index in 0..746 {
            let key = SegmentKey { tenant_id, index: SegmentIndex(index) };
            for node_id in settings.place_segment(key, index < 16) {
                let count: &mut u32 = replica_counts.entry(node_id).or_default();
                *count += 1;
                settings.storage_nodes[node_id.0 as usize].assignment.is_disk_full = *count >= 26;
            }
        }
        assert_eq!((replica_counts.len(), replica_counts.values().max()), (110, Some(&26)));
    }
}

impl Fixture {
    /// Returns a segment on nodes 0 to 2, whose move from node 0 to node 3 has begun.
    fn begin_move(source_state: NodeState) -> (Self, PartitionSettings) {
        let mut fixture = Self::new();
        fixture.write_branch("main", 1).unwrap();
        fixture.finish_moves(&create_settings(3, 12));
        let mut settings = create_settings(4, 12);
        settings.storage_nodes[0].assignment.is_draining = true;
        settings.storage_nodes[0].state = source_state;
        let epoch = fixture.catalog.get_segment(SEGMENT).unwrap().placement_epoch;
        fixture.change_placement(epoch, fixture.plan_change(&settings).unwrap());
        assert_eq!(fixture.list_replicas()[3], 3);
        (fixture, settings)
    }

    fn keep_replicas(&mut self, node_ids: [u32; 3]) {
        let segment = self.catalog.get_segment(SEGMENT).unwrap();
        let replicas = node_ids.into_iter().map(NodeId).collect();
        let change = PlacementChange::KeepReplicas { replicas, durable_lsn: segment.trimmed_lsn };
        self.change_placement(segment.placement_epoch, change);
    }
}

#[test]
fn keep_the_replica_of_a_domain_that_becomes_unreachable_during_a_move() {
    let (mut fixture, mut settings) = Fixture::begin_move(NodeState::Healthy);
    settings.storage_nodes[1].state = NodeState::Unreachable;
    fixture.finish_moves(&settings);
    assert_eq!(BTreeSet::from_iter(fixture.list_replicas()), [1, 2, 3].into());
}

#[test]
fn add_a_missing_domain_while_a_replica_is_unreachable() {
    let (mut fixture, mut settings) = Fixture::begin_move(NodeState::Healthy);
    fixture.keep_replicas([0, 2, 3]);
    settings.storage_nodes[2].state = NodeState::Unreachable;
    assert_eq!(fixture.plan_change(&settings), Some(PlacementChange::AddReplica(NodeId(1))));
}

#[test]
fn replace_a_target_that_is_draining_or_full() {
    for source_state in [NodeState::Healthy, NodeState::Lost] {
        for is_draining in [true, false] {
            let (mut fixture, mut settings) = Fixture::begin_move(source_state);
            let assignment = &mut settings.storage_nodes[3].assignment;
            (assignment.is_draining, assignment.is_disk_full) = (is_draining, !is_draining);
            settings.storage_nodes.extend(create_settings(7, 12).storage_nodes.pop());
            if let Some(PlacementChange::KeepReplicas { replicas, .. }) =
                fixture.plan_change(&settings)
            {
                assert!(!replicas.contains(&NodeId(3)), "replicas={replicas:?}");
            }
            fixture.finish_moves(&settings);
            assert_eq!(BTreeSet::from_iter(fixture.list_replicas()), [1, 2, 6].into());
        }
    }
}

#[test]
fn assign_no_repair_to_a_full_node() {
    let (mut fixture, mut settings) = Fixture::begin_move(NodeState::Lost);
    fixture.keep_replicas([0, 1, 2]);
    settings.storage_nodes[3].assignment.is_disk_full = true;
    assert_eq!(fixture.plan_change(&settings), None);
}

#[test]
fn place_a_new_segment_in_a_domain_whose_nodes_are_nearly_full() {
    let mut settings = create_settings(4, 4);
    settings.storage_nodes[2].assignment.is_disk_full = true;
    assert_three_domains(&settings.place_segment(SEGMENT, true));
    // Only node 3 shares the domain of node 0.
    settings.storage_nodes[0].assignment.is_disk_full = true;
    assert!(!settings.place_segment(SEGMENT, true).contains(&NodeId(0)));
}

#[test]
fn place_two_replicas_of_a_new_segment_on_nodes_with_free_space() {
    for replica_count in [2, 3] {
        let mut settings = create_settings(9, 9);
        settings.storage_replica_count = replica_count;
        for node in &mut settings.storage_nodes {
            node.assignment.is_disk_full = node.id.0 % 3 != 0;
        }
        let node_ids = settings.place_segment(SEGMENT, true);
        assert_eq!(node_ids.iter().filter(|id| id.0 % 3 == 0).count(), 2, "node_ids={node_ids:?}");
    }
}

/// A known issue: a repair takes no nearly full node, where it might never finish.
#[test]
#[should_panic(expected = "two replicas share a failure domain")]
fn expect_failure_lost_replica_is_replaced_outside_its_nearly_full_domain() {
    let mut fixture = Fixture::new();
    fixture.write_branch("main", 1).unwrap();
    fixture.finish_moves(&create_settings(3, 12));
    let mut settings = create_settings(5, 12);
    settings.storage_nodes[0].state = NodeState::Lost;
    settings.storage_nodes[3].assignment.is_disk_full = true;
    let Some(PlacementChange::AddReplica(node_id)) = fixture.plan_change(&settings) else {
        panic!("no replica is added")
    };
    assert_three_domains(&[node_id, NodeId(1), NodeId(2)]);
}

/// A known issue: writes need two replicas with free space.
#[test]
#[should_panic(expected = "two replicas share a failure domain")]
fn expect_failure_new_segment_omits_one_of_two_nearly_full_domains() {
    let mut settings = create_settings(9, 9);
    for node in &mut settings.storage_nodes {
        node.assignment.is_disk_full = node.id.0 % 3 != 0;
    }
    assert_three_domains(&settings.place_segment(SEGMENT, true));
}

fn assert_three_domains(node_ids: &[NodeId]) {
    let domains = BTreeSet::from_iter(node_ids.iter().map(|id| id.0 % 3));
    assert_eq!(domains.len(), 3, "two replicas share a failure domain: node_ids={node_ids:?}");
}
