//! Injects each kind of fault after every round trip of a move, under a stream of commits.

use std::{cell::Cell, time::Duration};

use pagefork_protocol::tenant_moves::ListTenantMoves;
use pagefork_simulated_platform::{Simulation, run_simulation};
use tokio::time::{self, Instant};

use super::fixture::{Fixture, NETWORK_DELAY, list_hosts};
use crate::cluster::TestNode;

/// Longer than a source waits for its target, and shorter than a client retries.
const FAULT_DURATION: Duration = Duration::from_millis(2500);

#[derive(Clone, Copy, PartialEq)]
enum Victims {
    SourceLeader,
    TargetLeader,
    SourceReplicas,
    TargetReplicas,
    Controllers,
}

#[derive(Clone, Copy)]
enum Fault {
    PowerLoss,
    Pause,
    /// Only the links to the other log nodes are cut.
    NetworkPartition,
}

async fn inject_fault(
    simulation: &Simulation,
    fixture: &Fixture,
    nodes: &[TestNode],
    fault: Fault,
) {
    let hosts = list_hosts(nodes);
    match fault {
        Fault::PowerLoss => hosts.iter().for_each(|host| host.get_disk().lose_power()),
        Fault::Pause => hosts.iter().for_each(|host| host.pause_process()),
        Fault::NetworkPartition => {
            let mut other_hosts = list_hosts(&fixture.nodes.log_nodes);
            other_hosts.retain(|other| hosts.iter().all(|it| it.get_name() != other.get_name()));
            simulation.partition_network(&hosts, &other_hosts);
        }
    }
    time::sleep(FAULT_DURATION).await;
    match fault {
        Fault::PowerLoss => nodes.iter().for_each(|node| drop(node.start_process())),
        Fault::Pause => hosts.iter().for_each(|host| host.resume_process()),
        Fault::NetworkPartition => simulation.heal_network(),
    }
}

/// Delays the fault by one more round trip in each move, until a move ends before it.
fn interrupt_each_step(victims: Victims, fault: Fault) {
    run_simulation(0, async |simulation| {
        let (fixture, mut tenant) = Fixture::start(&simulation).await;
        let (mut version, mut cancellation_count) = (0, 0);
        let (mut last_epoch, mut restart_count) = (1, 0);
        for step_index in 0.. {
            let [source_id, target_id] = fixture.get_partition_ids();
            let nodes = match victims {
                Victims::SourceLeader => vec![fixture.find_leader(source_id).await],
                Victims::TargetLeader => vec![fixture.find_leader(target_id).await],
                Victims::SourceReplicas => fixture.list_replicas(source_id),
                Victims::TargetReplicas => fixture.list_replicas(target_id),
                Victims::Controllers => fixture.nodes.controllers.clone(),
            };
            let is_moved = Cell::new(None);
            let move_tenant = async { is_moved.set(Some(fixture.move_tenant().await.is_ok())) };
            let interrupt_move = async {
                time::sleep(2 * NETWORK_DELAY * step_index).await;
                let is_in_progress = is_moved.get().is_none();
                inject_fault(&simulation, &fixture, &nodes, fault).await;
                is_in_progress
            };
            let commit_continuously = async {
                while is_moved.get().is_none() {
                    let start_time = Instant::now();
                    version += 1;
                    tenant.write_pages(0..1, version).await.unwrap();
                    let latency = start_time.elapsed();
                    assert!(
                        victims != Victims::Controllers || latency < Duration::from_secs(1),
                        "virtual time: {latency:?}"
                    );
                    time::sleep(4 * NETWORK_DELAY).await;
                }
            };
            let (was_interrupted, ..) =
                tokio::join!(biased; interrupt_move, move_tenant, commit_continuously);

            fixture.nodes.wait_until_serving().await;
            let expected_id = if is_moved.get().unwrap() { target_id } else { source_id };
            cancellation_count += u32::from(expected_id == source_id);
            let info = fixture.check_location(expected_id).await;
            assert_eq!(info.usage.commit_count, u64::from(version) + 1, "step_index={step_index}");
            let moves = fixture.nodes.submit_request(&ListTenantMoves).await.unwrap();
            let location =
                moves.locations.first().map_or(info.id.get_initial_location(), |it| it.1);
            assert_eq!(
                (location.partition_id, moves.pending_target_ids),
                (expected_id, Vec::new())
            );
            restart_count += u32::from(location.epoch > last_epoch + 1);
            last_epoch = location.epoch;
            let mut maps = fixture.nodes.cluster.subscribe_to_map();
            let publication = maps.wait_for(|map| map.locate_tenant(info.id) == location);
            time::timeout(FAULT_DURATION, publication).await.unwrap().unwrap();
            tenant.verify_pages().await;
            if !was_interrupted {
                assert!(
                    step_index >= 10 && cancellation_count < step_index,
                    "step_index={step_index}"
                );
                break;
            }
        }
        match victims {
            Victims::SourceLeader | Victims::SourceReplicas | Victims::TargetReplicas => assert!(
                restart_count > 0 && cancellation_count == 0,
                "restart_count={restart_count}, cancellation_count={cancellation_count}"
            ),
            Victims::TargetLeader | Victims::Controllers => {}
        }
    });
}

#[test]
fn crash_the_source_leader() {
    interrupt_each_step(Victims::SourceLeader, Fault::PowerLoss);
}

#[test]
fn pause_the_source_leader() {
    interrupt_each_step(Victims::SourceLeader, Fault::Pause);
}

#[test]
fn isolate_the_source_leader() {
    interrupt_each_step(Victims::SourceLeader, Fault::NetworkPartition);
}

#[test]
fn crash_the_target_leader() {
    interrupt_each_step(Victims::TargetLeader, Fault::PowerLoss);
}

#[test]
fn pause_the_target_leader() {
    interrupt_each_step(Victims::TargetLeader, Fault::Pause);
}

#[test]
fn crash_all_source_replicas() {
    interrupt_each_step(Victims::SourceReplicas, Fault::PowerLoss);
}

#[test]
fn crash_all_target_replicas() {
    interrupt_each_step(Victims::TargetReplicas, Fault::PowerLoss);
}

#[test]
fn cut_the_links_between_the_partitions() {
    interrupt_each_step(Victims::TargetReplicas, Fault::NetworkPartition);
}

#[test]
fn crash_all_controllers() {
    interrupt_each_step(Victims::Controllers, Fault::PowerLoss);
}
