//! Moves beside links that stay cut for longer than a move waits.

use std::time::Duration;

use pagefork_simulated_platform::run_simulation;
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
