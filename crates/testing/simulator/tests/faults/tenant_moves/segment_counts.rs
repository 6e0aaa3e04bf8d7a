//! Sums over the partitions include a tenant that moves while they are collected.

use std::{cell::Cell, time::Duration};

use pagefork_membership::ClusterHealth;
use pagefork_simulated_platform::run_simulation;
use pagefork_storage::StorageConfig;
use tokio::time::{self, Instant};

use super::fixture::{Fixture, NETWORK_DELAY};

/// Exceeds the flush age and the failure timeout.
const SETTLING_DURATION: Duration = Duration::from_secs(20);

/// Leaves the tenant's segment only its replica on the first storage node.
async fn crash_other_storage_nodes(fixture: &Fixture) {
    time::sleep(SETTLING_DURATION).await;
    fixture.nodes.storage_nodes[1..].iter().for_each(|node| node.host.crash_process());
    time::sleep(SETTLING_DURATION).await;
}

#[test]
fn count_the_segment_of_a_moving_tenant_once() {
    run_simulation(0, async |simulation| {
        let (fixture, _) = Fixture::start(&simulation).await;
        crash_other_storage_nodes(&fixture).await;
        for step_index in 0.. {
            let is_moved = Cell::new(false);
            let collect_health = async {
                time::sleep(NETWORK_DELAY * step_index).await;
                (is_moved.get(), ClusterHealth::collect_health(&fixture.nodes.cluster).await)
            };
            let move_tenant = async {
                fixture.move_tenant().await.unwrap();
                is_moved.set(true);
            };
            let ((is_last_step, health), ()) = tokio::join!(biased; collect_health, move_tenant);
            let counts = health.partitions.values().map(|it| it.segments.critical_count);
            assert_eq!(counts.sum::<u64>(), 1, "step_index={step_index}");
            let address = &fixture.nodes.storage_nodes[0].config.descriptor.address;
            let node = health.map.find_node(address).unwrap();
            assert!(health.assess_node(node).stop_blocker.is_some(), "step_index={step_index}");
            if is_last_step {
                break;
            }
        }
    });
}

#[test]
fn keep_quarantined_files_while_their_tenant_moves() {
    run_simulation(0, async |simulation| {
        let (fixture, _) = Fixture::start(&simulation).await;
        crash_other_storage_nodes(&fixture).await;
        let node = &fixture.nodes.storage_nodes[0];
        let disk = node.host.get_disk();
        let mut files = disk.list_files().into_iter();
        let layer_file =
            files.find(|(path, _)| path.extension() == Some("layers".as_ref())).unwrap();
        disk.flip_bit("/data/layers/manifest".as_ref(), 100);
        node.start_process().await.unwrap();
        let start_time = Instant::now();
        // Each check of the quarantine overlaps a later step of a move.
        let move_interval = StorageConfig::default().sweep_interval + 2 * NETWORK_DELAY;
        for step_index in 1..30 {
            time::sleep_until(start_time + move_interval * step_index).await;
            fixture.move_tenant().await.unwrap();
            assert!(disk.list_files().contains(&layer_file), "step_index={step_index}");
        }
    });
}

#[test]
fn repair_the_segment_of_an_idle_tenant_at_its_arrival() {
    run_simulation(0, async |simulation| {
        let (fixture, _) = Fixture::start(&simulation).await;
        time::sleep(SETTLING_DURATION).await;
        let node = &fixture.nodes.storage_nodes[0];
        for move_index in 0..4 {
            node.host.get_disk().wipe_content();
            fixture.move_tenant().await.unwrap();
            node.start_process().await.unwrap();
            time::sleep(Duration::from_secs(3)).await;
            let files = node.host.get_disk().list_files();
            let has_layers =
                files.iter().any(|(path, _)| path.extension() == Some("layers".as_ref()));
            assert!(has_layers, "move_index={move_index}");
        }
    });
}
