use pagefork_types::PartitionId;

use super::*;
use crate::state::{LoadChange, tests::Fixture};

/// Every listed node that is healthy is a ready voter, apart from `lagging_ids`, which are learners.
fn create_status(map: &ClusterMap, partition: &PartitionInfo, lagging_ids: &[u32]) -> GroupStatus {
    let mut status = GroupStatus::default();
    for node in list_replicas(map, partition).iter().filter(|it| !lagging_ids.contains(&it.id.0)) {
        status.voters.push(node.descriptor.address.clone());
        if node.state == NodeState::Healthy {
            status.ready_voters.push(node.descriptor.address.clone());
        }
    }
    status
}

/// A node whose failure domain is in upper case has eight worker threads, and any other has one.
fn list_capacities(map: &ClusterMap) -> LogCapacities {
    let is_large = |node: &NodeInfo| node.descriptor.failure_domain.contains(char::is_uppercase);
    map.nodes.iter().map(|node| (node.id, if is_large(node) { 8 } else { 1 })).collect()
}

/// Performs steps until none is approved. Returns the number of replicas that were added.
fn run_steps(fixture: &mut Fixture, lagging_ids: &[u32]) -> usize {
    let mut added_count = 0;
    for _ in 0..1000 {
        let map = fixture.get_map().clone();
        for (index, step) in plan_steps(&map, list_capacities(&map)) {
            let partition = &map.partitions[index];
            let status = create_status(&map, partition, lagging_ids);
            if let Some(replicas) = approve_step(&map, partition, step, &status) {
                added_count += replicas.len().saturating_sub(partition.replicas.len());
                let PartitionInfo { id: partition_id, version, .. } = *partition;
                let command = Command::SetReplicas { partition_id, version, replicas };
                fixture.apply_command(command).unwrap();
            }
        }
        if fixture.get_map().version == map.version {
            return added_count;
        }
    }
    panic!("the moves do not end");
}

fn drain_node(fixture: &mut Fixture, node_id: u32) {
    let command = Command::SetDraining { node_id: NodeId(node_id), is_draining: true };
    fixture.apply_command(command).unwrap();
}

/// Returns the leader weight and the replica count of each log node.
fn list_loads(map: &ClusterMap) -> Vec<(u32, usize)> {
    let loads = LogNodeLoads::compute(map);
    let node_loads = map.list_nodes(NodeRole::Log).map(|node| loads.get_load(node));
    node_loads.map(|load| (load.leader_weight, load.replica_count)).collect()
}

#[test]
fn spread_replicas_and_leaders_over_added_nodes() {
    let mut fixture = Fixture::new(3, Some(12));
    fixture.add_log_nodes(&["a", "b", "c"]);
    assert_eq!(run_steps(&mut fixture, &[]), 0);
    fixture.add_log_nodes(&["a", "b", "c"]);
    assert_eq!(run_steps(&mut fixture, &[]), 18);
    let loads = list_loads(fixture.get_map());
    assert!(loads.iter().all(|load| matches!(load, (1..=3, 6))), "{loads:?}");
}

#[test]
fn balance_failure_domains_that_join_one_after_another() {
    let mut fixture = Fixture::new(3, None);
    for domain in ["a", "b", "c"] {
        fixture.add_log_nodes(&[domain; 30]);
    }
    run_steps(&mut fixture, &[]);
    assert_eq!(fixture.get_map().partitions.len(), 90);
    let loads = list_loads(fixture.get_map());
    assert!(loads.iter().all(|load| matches!(load, (0..=2, 3))), "{loads:?}");
}

#[test]
fn move_other_partitions_away_from_a_hot_one() {
    let mut fixture = Fixture::new(3, None);
    fixture.add_log_nodes(&["a", "b", "c", "a", "b", "c", "a", "b", "c"]);
    let change =
        LoadChange::Partition { partition_id: PartitionId(1), requests_per_second: 20_000 };
    fixture.apply_command(Command::ChangeLoad(change)).unwrap();
    run_steps(&mut fixture, &[]);
    let (hot_partition, others) = fixture.get_map().partitions.split_first().unwrap();
    let mut other_ids = others.iter().flat_map(|partition| &partition.replicas);
    assert!(other_ids.all(|node_id| !hot_partition.replicas.contains(node_id)));
}

#[test]
fn keep_the_old_replica_until_the_new_one_is_ready() {
    let mut fixture = Fixture::new(3, Some(1));
    fixture.add_log_nodes(&["a", "b", "c", "d"]);
    drain_node(&mut fixture, 1);
    run_steps(&mut fixture, &[4]);
    assert_eq!(fixture.list_replica_domains(), ["bcda"]);
    run_steps(&mut fixture, &[]);
    assert_eq!(fixture.list_replica_domains(), ["bcd"]);
}

#[test]
fn choose_another_node_when_the_new_one_fails() {
    let mut fixture = Fixture::new(3, Some(1));
    fixture.add_log_nodes(&["a", "b", "c", "d", "e"]);
    fixture.lose_nodes(&[1]);
    run_steps(&mut fixture, &[4]);
    fixture.lose_nodes(&[4]);
    run_steps(&mut fixture, &[4]);
    assert_eq!(fixture.list_replica_domains(), ["bce"]);
}

#[test]
fn replace_two_lost_replicas_of_five() {
    let mut fixture = Fixture::new(5, Some(1));
    fixture.add_log_nodes(&["a", "b", "c", "d", "e", "f", "g"]);
    fixture.lose_nodes(&[1, 2]);
    assert_eq!(run_steps(&mut fixture, &[]), 2);
    assert_eq!(fixture.list_replica_domains(), ["cdefg"]);
}

#[test]
fn keep_a_lost_replica_without_a_spare_failure_domain() {
    for (spare_domain, expected_domains) in [("a", "bca"), ("b", "abc")] {
        let mut fixture = Fixture::new(3, Some(1));
        fixture.add_log_nodes(&["a", "b", "c", spare_domain]);
        fixture.lose_nodes(&[1]);
        run_steps(&mut fixture, &[]);
        assert_eq!(fixture.list_replica_domains(), [expected_domains]);
    }
}

#[test]
fn replace_a_lost_replica_that_a_cancelled_move_has_swapped_out() {
    let mut fixture = Fixture::new(3, Some(1));
    fixture.add_log_nodes(&["a", "b", "c", "d"]);
    fixture.lose_nodes(&[1]);
    let map = fixture.get_map();
    let mut status = create_status(map, &map.partitions[0], &[1]);
    status.voters.push("former-target:1".to_owned());
    let (_, step) = plan_steps(map, list_capacities(map)).pop().unwrap();
    let replicas = approve_step(map, &map.partitions[0], step, &status);
    assert_eq!(replicas, Some([2, 3, 4, 1].map(NodeId).to_vec()));
}

#[test]
fn lead_the_busiest_partitions_on_the_largest_nodes() {
    for hot_ids in
        (1..=9).flat_map(|first| (1..first).map(move |second| [first, second].map(PartitionId)))
    {
        let mut fixture = Fixture::new(3, None);
        fixture.add_log_nodes(&["a", "b", "c", "d", "e", "F", "g", "H", "i"]);
        run_steps(&mut fixture, &[]);
        for partition_id in hot_ids {
            let change = LoadChange::Partition { partition_id, requests_per_second: 20_000 };
            fixture.apply_command(Command::ChangeLoad(change)).unwrap();
        }
        run_steps(&mut fixture, &[]);
        let mut leader_ids =
            hot_ids.map(|id| fixture.get_map().get_partition(id).unwrap().replicas[0].0);
        leader_ids.sort();
        assert_eq!(leader_ids, [6, 8], "hot_ids={hot_ids:?}");
    }
}
