//! Moves beside links that stay cut for longer than a move waits.

use std::time::Duration;

use pagefork_protocol::tenant_moves::MoveTenant;
use pagefork_simulated_platform::run_simulation;
use pagefork_types::ErrorCode;
use tokio::time;

use super::fixture::{Fixture, NETWORK_DELAY, list_hosts};
use crate::log_disk_use::{ERASURE_DEADLINE, PURGED_VERSION, find_purged_page, purge_first_tenant};

/// Exceeds all attempts of a move.
const CUT_DURATION: Duration = Duration::from_secs(15);

#[test]
fn keep_the_tenant_if_the_target_cannot_ask_for_the_decision() {
    run_simulation(0, async |simulation| {
        let (fixture, mut tenant) = Fixture::start(&simulation).await;
        let [source_id, target_id] = fixture.get_partition_ids();
        let target_leader = fixture.find_leader(target_id).await;
        for node in fixture.list_replicas(source_id) {
            simulation.reset_connections(&node.host);
        }
        simulation.block_outbound_connections(&target_leader.host);
        fixture.move_tenant().await.unwrap_err();
        tenant.write_pages(0..1, 1).await.unwrap();
        fixture.check_location(source_id).await;
    });
}

#[test]
fn erase_a_copy_that_only_a_deposed_leader_has_stored() {
    let mut truncation_count = 0;
    let run_step = |step_index: u32| {
        run_simulation(0, async |simulation| {
            let (fixture, mut tenant) = Fixture::start(&simulation).await;
            // Each node begins an erasure at its start.
            time::sleep(ERASURE_DEADLINE).await;
            tenant.write_pages(0..1, PURGED_VERSION).await.unwrap();
            let [source_nodes, nodes] =
                fixture.get_partition_ids().map(|id| fixture.list_replicas(id));
            let other_hosts = list_hosts(&[&source_nodes, &nodes[..1]].concat());
            let isolate_followers = async {
                time::sleep(NETWORK_DELAY * step_index).await;
                simulation.partition_network(&other_hosts, &list_hosts(&nodes[1..]));
                time::sleep(CUT_DURATION).await;
                simulation.heal_network();
                [&nodes[..1], &nodes[1..]].map(find_purged_page)
            };
            let ([leader_files, follower_files], result) =
                tokio::join!(biased; isolate_followers, fixture.move_tenant());
            if !leader_files.is_empty() && follower_files.is_empty() {
                truncation_count += 1;
                purge_first_tenant(&fixture.nodes).await;
                time::sleep(ERASURE_DEADLINE).await;
                let files = find_purged_page(&fixture.nodes.log_nodes);
                assert!(files.is_empty(), "step_index={step_index}, files={files:?}");
            }
            result.is_ok()
        })
    };
    assert!((0..100).step_by(2).any(run_step));
    assert!(truncation_count > 0);
}

#[test]
fn serve_the_tenant_if_the_target_loses_its_connections_at_any_step() {
    let run_step = |step_index: u32| {
        run_simulation(0, async |simulation| {
            let (fixture, mut tenant) = Fixture::start(&simulation).await;
            let [source_id, target_id] = fixture.get_partition_ids();
            let target_leader = fixture.find_leader(target_id).await;
            let cut_time = time::Instant::now() + NETWORK_DELAY * step_index;
            let cut_links = async {
                time::sleep_until(cut_time).await;
                simulation.block_outbound_connections(&target_leader.host);
                for node in fixture.list_replicas(source_id) {
                    simulation.reset_connections(&node.host);
                }
            };
            let move_tenant = async { (fixture.move_tenant().await, time::Instant::now()).1 };
            let ((), end_time) = tokio::join!(biased; cut_links, move_tenant);
            tenant.write_pages(0..1, 1).await.unwrap();
            end_time < cut_time
        })
    };
    assert!((0..200).step_by(2).any(run_step));
}

#[test]
fn refuse_a_move_for_good_while_its_source_has_no_quorum() {
    run_simulation(0, async |simulation| {
        let (fixture, _) = Fixture::start(&simulation).await;
        let [source_id, _] = fixture.get_partition_ids();
        let nodes = fixture.list_replicas(source_id);
        nodes[..2].iter().for_each(|node| node.host.crash_process());
        let name = "tenant-1".to_owned();
        let request = MoveTenant { request_key: 2, name, tenant_id: None, partition_id: None };
        let submit_move = async || fixture.nodes.cluster.submit_to_controller(&request).await;
        assert_eq!(submit_move().await.unwrap().unwrap_err().code, ErrorCode::Unavailable);
        nodes[..2].iter().for_each(|node| drop(node.start_process()));
        time::sleep(CUT_DURATION).await;
        assert_eq!(submit_move().await.unwrap().unwrap_err().code, ErrorCode::Unavailable);
        fixture.check_location(source_id).await;
    });
}
