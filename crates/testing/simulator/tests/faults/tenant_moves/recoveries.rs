//! Forced recoveries that lose some or all entries of a move.

use std::{sync::Arc, time::Duration};

use pagefork_membership::ClusterHealth;
use pagefork_protocol::directory::{DeleteTenant, RestoreTenant};
use pagefork_simulated_platform::{DiskCopy, run_simulation};
use pagefork_storage::StorageConfig;
use tokio::time;

use super::fixture::{Fixture, NETWORK_DELAY};
use crate::cluster::TestNode;

/// A recovered group serves, and has contacted every storage node, within this time.
pub const SETTLING_DURATION: Duration = Duration::from_secs(8);

/// Continues the group of `nodes` from the first one's `disk_copy`.
pub fn force_recovery(nodes: &[TestNode], disk_copy: &DiskCopy) {
    for disk in nodes.iter().map(|node| node.host.get_disk()) {
        disk.lose_power();
        // A log node without its cached map could not start while the controllers are down.
        for (path, _) in disk.list_files() {
            if path.starts_with("/data/raft") || path.starts_with("/data/replication") {
                disk.get_file_system().remove_file(&path).unwrap();
            }
        }
    }
    nodes[0].host.get_disk().restore_copy(disk_copy);
    for mut node in nodes.iter().cloned() {
        node.log_config.adjust_replication = Arc::new(|it| it.force_recovery = Some(Vec::new()));
        node.controller_config.adjust_replication = node.log_config.adjust_replication.clone();
        drop(node.start_process());
    }
}

/// Moves the tenant, and returns the disks of `nodes` as they were after `step_index` round trips, and whether the
/// move had ended by then.
pub async fn copy_disks_during_move<const COUNT: usize>(
    fixture: &Fixture,
    nodes: [&TestNode; COUNT],
    step_index: u32,
) -> ([DiskCopy; COUNT], bool) {
    let copy_time = time::Instant::now() + 2 * NETWORK_DELAY * step_index;
    let copy_disk = async {
        time::sleep_until(copy_time).await;
        nodes.map(|node| node.host.get_disk().create_copy())
    };
    let move_tenant = async {
        fixture.move_tenant().await.unwrap();
        time::Instant::now() < copy_time
    };
    tokio::join!(biased; copy_disk, move_tenant)
}

#[test]
fn drop_the_tenant_from_a_recovered_source() {
    let run_step = |step_index: u32| {
        run_simulation(0, async |simulation| {
            let (fixture, mut tenant) = Fixture::start(&simulation).await;
            let [source_id, target_id] = fixture.get_partition_ids();
            let nodes = fixture.list_replicas(source_id);
            let ([disk_copy], is_last_step) =
                copy_disks_during_move(&fixture, [&nodes[0]], step_index).await;
            tenant.write_pages(0..32, 1).await.unwrap();
            // Without the controller, the source asks the other partition.
            let stopped_nodes = &fixture.nodes.controllers[..step_index as usize % 2 * 3];
            stopped_nodes.iter().for_each(|node| node.host.crash_process());
            force_recovery(&nodes, &disk_copy);
            time::sleep(SETTLING_DURATION).await;

            fixture.check_location(target_id).await;
            tenant.write_pages(16..32, 2).await.unwrap();
            tenant.verify_pages().await;
            stopped_nodes.iter().for_each(|node| drop(node.start_process()));
            fixture.move_tenant().await.unwrap();
            fixture.check_location(source_id).await;
            tenant.write_pages(0..1, 3).await.unwrap();
            tenant.verify_pages().await;
            time::sleep(SETTLING_DURATION).await;
            assert_eq!(
                ClusterHealth::collect_health(&fixture.nodes.cluster).await.list_problems(),
                [""; 0]
            );
            is_last_step
        })
    };
    assert!((0..100).step_by(3).any(run_step));
}

#[test]
fn start_a_new_history_in_a_recovered_target() {
    let mut outcomes = Vec::new();
    let run_step = |step_index| {
        run_simulation(0, async |simulation| {
            let (fixture, mut tenant) = Fixture::start(&simulation).await;
            let nodes = fixture.list_replicas(fixture.get_partition_ids()[1]);
            let ([disk_copy], is_last_step) =
                copy_disks_during_move(&fixture, [&nodes[0]], step_index).await;
            tenant.write_pages(0..32, 1).await.unwrap();
            time::sleep(Duration::from_secs(1)).await;
            force_recovery(&nodes, &disk_copy);
            time::sleep(SETTLING_DURATION).await;

            tenant.set_versions(0..32, 0);
            let result = tenant.write_pages(0..1, 2).await.map_err(|error| error.code);
            if result.is_ok() {
                tenant.verify_pages().await;
            }
            outcomes.push(result);
            let request = DeleteTenant { request_key: 2, name: "tenant-1".to_owned(), purge: true };
            fixture.nodes.submit_request(&request).await.unwrap();
            is_last_step
        })
    };
    assert!((0..100).step_by(2).any(run_step));
    outcomes.dedup();
    assert_eq!(outcomes, [Ok(())]);
}

#[test]
fn keep_the_tenant_if_both_partitions_are_recovered() {
    for follower_index in [1, 2] {
        recover_both_partitions(follower_index, [Duration::ZERO; 2]);
    }
}

#[test]
fn keep_the_tenant_if_the_source_is_recovered_before_the_target() {
    recover_both_partitions(1, [Duration::ZERO, SETTLING_DURATION]);
}

#[test]
fn keep_the_tenant_if_the_target_is_recovered_before_the_source() {
    recover_both_partitions(1, [SETTLING_DURATION, Duration::ZERO]);
}

/// `downtimes` are those of the source and the target.
fn recover_both_partitions(follower_index: usize, downtimes: [Duration; 2]) {
    let mut outcomes = Vec::new();
    let run_step = |step_index| {
        run_simulation(0, async |simulation| {
            let (fixture, mut tenant) = Fixture::start(&simulation).await;
            let mut groups = fixture.get_partition_ids().map(|id| fixture.list_replicas(id));
            // The source's leader has the tombstone first, and a follower of the target has the chunks last.
            groups[1].swap(0, follower_index);
            let survivors = groups.each_ref().map(|nodes| &nodes[0]);
            let (disk_copies, is_last_step) =
                copy_disks_during_move(&fixture, survivors, step_index).await;
            // The controller's location is then the source in every second run.
            for _ in 0..step_index % 2 {
                fixture.move_tenant().await.unwrap();
            }
            tenant.write_pages(0..32, 1).await.unwrap();
            time::sleep(Duration::from_secs(1)).await;
            let recover_group = async |index: usize| {
                if !downtimes[index].is_zero() {
                    groups[index].iter().for_each(|node| node.host.crash_process());
                    time::sleep(downtimes[index]).await;
                }
                force_recovery(&groups[index], &disk_copies[index]);
            };
            tokio::join!(biased; recover_group(0), recover_group(1));
            time::sleep(SETTLING_DURATION).await;

            tenant.set_versions(0..32, 0);
            for version in 2..5 {
                tenant.write_pages(0..1, version).await.unwrap();
                tenant.verify_pages().await;
                let partition_id = fixture.get_partition_ids()[0];
                fixture.check_location(partition_id).await;
                outcomes.extend((version == 2 && step_index % 2 == 0).then_some(partition_id.0));
                fixture.move_tenant().await.unwrap();
            }
            is_last_step
        })
    };
    assert!((0..100).any(run_step));
    outcomes.dedup();
    assert_eq!(outcomes, [1, 2]);
}

#[test]
fn follow_a_move_that_the_controllers_have_lost() {
    run_simulation(0, async |simulation| {
        let (fixture, mut tenant) = Fixture::start(&simulation).await;
        let (controllers, [_, target_id]) =
            (&fixture.nodes.controllers, fixture.get_partition_ids());
        let disk_copy = controllers[0].host.get_disk().create_copy();
        fixture.move_tenant().await.unwrap();
        force_recovery(controllers, &disk_copy);
        time::sleep(SETTLING_DURATION).await;
        fixture.nodes.wait_until_serving().await;
        assert!(fixture.nodes.cluster.get_map().moved_tenants.is_empty());

        let name = "tenant-1".to_owned();
        let request = DeleteTenant { request_key: 2, name: name.clone(), purge: false };
        fixture.nodes.submit_request(&request).await.unwrap();
        time::sleep(2 * StorageConfig::default().sweep_interval).await;
        let request = RestoreTenant { request_key: 3, name, tenant_id: None };
        fixture.nodes.submit_request(&request).await.unwrap();
        tenant.write_pages(0..1, 1).await.unwrap();
        tenant.verify_pages().await;
        fixture.check_location(target_id).await;
    });
}
