//! Power loss, corruption, disk errors and WAL trimming.

use std::time::Duration;

use bytes::Bytes;
use pagefork_replication::StateMachine;
use pagefork_simulated_platform::DiskOperation;
use pagefork_types::ErrorCode;
use tokio::time;

use crate::cluster::{Cluster, FILE_PREFIXES, SEGMENT_BYTES, run_seeds};

#[test]
fn keep_commits_through_repeated_cluster_power_loss_under_load() {
    for size in [1, 3, 5] {
        run_seeds(4, (size, size), async |cluster, seed| {
            for round in 0..5 {
                cluster.start_with_commits(20 + 7 * seed as usize).await;
                let group = cluster.nodes[0].get_group().clone();
                let first_number = (round + 1) << 32;
                cluster.nodes[0].host.spawn_task(async move {
                    for number in first_number.. {
                        drop(group.propose((number, vec![1; 9000].into())));
                        time::sleep(Duration::from_millis(1)).await;
                    }
                });
                cluster.commit_numbers(5).await;
                cluster.nodes.iter_mut().for_each(|node| node.lose_power());
            }
            cluster.start_with_commits(1).await;
        });
    }
}

#[test]
fn repair_a_preferred_leader_with_a_damaged_file() {
    run_seeds(24, (3, 3), async |cluster, seed| {
        cluster.start_with_commits(150).await;
        cluster
            .wait_until("a snapshot", |cluster| {
                !cluster.nodes[0].list_files("snapshot-").is_empty()
            })
            .await;
        let node = &mut cluster.nodes[0];
        if seed < 12 {
            node.host.crash_process()
        } else {
            node.lose_power()
        }
        for path in node.list_files(FILE_PREFIXES[seed as usize % 4]).iter().take(2) {
            node.damage_file(path, seed % 3);
        }
        cluster.start_with_commits(3).await;
    });
}

#[test]
fn serve_nothing_from_a_sole_member_with_a_damaged_wal() {
    run_seeds(2, (1, 1), async |cluster, seed| {
        cluster.start_with_commits(5).await;
        let node = &mut cluster.nodes[0];
        if seed == 0 {
            node.host.crash_process()
        } else {
            node.lose_power()
        }
        node.host.get_disk().flip_bit(&node.list_files("wal-")[0], 8 * 50);
        cluster.start_node(0).await;
        cluster.assert_no_leader(&[0]).await;
        assert!(!cluster.nodes[0].list_files("corrupt-").is_empty());
    });
}

#[test]
fn replace_a_corrupt_snapshot_that_a_follower_needs() {
    run_seeds(2, (3, 3), async |cluster, _| {
        cluster.start_with_commits(200).await;
        time::sleep(Duration::from_secs(1)).await;
        for path in cluster.nodes[0].list_files("snapshot-") {
            cluster.nodes[0].host.get_disk().flip_bit(&path, 8 * 30);
        }
        cluster.nodes[2].wipe_directory();
        cluster.start_with_commits(0).await;
    });
}

#[test]
fn acknowledge_nothing_while_the_disk_fails_and_resume_afterwards() {
    run_seeds(4, (1, 1), async |cluster, seed| {
        cluster.start_with_commits(3).await;
        let disk = cluster.nodes[0].host.get_disk().clone();
        let operation = if seed % 2 == 0 { DiskOperation::Write } else { DiskOperation::Sync };
        disk.set_error_probability(operation, 1.0);
        let mut proposal = Box::pin(cluster.nodes[0].get_group().propose((0, Bytes::new())));
        assert!(time::timeout(Duration::from_secs(2), &mut proposal).await.is_err());
        assert_eq!(cluster.propose_at(0).await.unwrap_err().code, ErrorCode::Unavailable);
        cluster.nodes[0].confirm_leadership().await.unwrap();

        disk.set_error_probability(operation, 0.1);
        cluster.acknowledged.push((proposal.await.unwrap(), 0));
        cluster.commit_numbers(150).await;
        disk.clear_faults();
        cluster.nodes[0].lose_power();
        cluster.start_with_commits(3).await;
    });
}

#[test]
fn keep_a_snapshot_whose_installation_failed_at_the_directory_sync() {
    run_seeds(20, (3, 3), async |cluster, _| {
        cluster.start_with_commits(3).await;
        cluster.isolate_node(2);
        cluster.commit_numbers(500).await;
        // The connections time out, so that only a snapshot reaches node 2.
        time::sleep(Duration::from_secs(12)).await;
        let disk = cluster.nodes[2].host.get_disk().clone();
        disk.set_error_probability(DiskOperation::Sync, 0.3);
        cluster.simulation.heal_network();
        let has_snapshot = |cluster: &Cluster| {
            cluster.nodes[2].get_list().restored_lengths.lock().iter().any(|&length| length > 3)
        };
        cluster.wait_until("the snapshot", has_snapshot).await;
        cluster.isolate_node(2);
        time::sleep(Duration::from_millis(500)).await;
        disk.clear_faults();
        // The group needs node 2 for a majority, so it must not conclude that it has lost synced data.
        cluster.nodes[2].lose_power();
        cluster.nodes[1].wipe_directory();
        cluster.simulation.heal_network();
        cluster.start_with_commits(3).await;
    });
}

#[test]
fn move_leadership_off_a_full_disk_and_back_when_space_returns() {
    run_seeds(3, (3, 3), async |cluster, _| {
        cluster.start_with_commits(3).await;
        let disk = cluster.nodes[0].host.get_disk().clone();
        disk.set_capacity(disk.get_used_bytes());
        cluster.commit_numbers(150).await;
        assert!(!cluster.nodes[0].is_leader());
        disk.clear_faults();
        cluster.start_with_commits(3).await;
    });
}

#[test]
fn trim_the_wal_beside_an_idle_group() {
    run_seeds(2, (3, 3), async |cluster, _| {
        cluster.start_with_commits(0).await;
        cluster.nodes[0].groups[1].0.propose((42, Bytes::new())).await.unwrap();
        cluster.commit_numbers(1000).await;
        time::sleep(Duration::from_secs(1)).await;
        cluster.commit_numbers(1).await;
        let is_trimmed = |node: &crate::cluster::Node| {
            node.host.get_disk().get_used_bytes() < 12 * SEGMENT_BYTES
        };
        cluster.wait_until("trimming", |cluster| cluster.nodes.iter().all(is_trimmed)).await;

        cluster.nodes.iter_mut().for_each(|node| node.lose_power());
        cluster.start_with_commits(1).await;
        assert_eq!(cluster.nodes[2].groups[1].1.capture_snapshot(), [42]);
    });
}

#[test]
fn send_a_snapshot_only_to_a_follower_that_lags_behind_the_wal() {
    run_seeds(2, (3, 3), async |cluster, _| {
        cluster.start_with_commits(200).await;
        for (commit_count, expected_restore_count) in [(20, 1), (300, 2)] {
            cluster.nodes[2].host.crash_process();
            cluster.commit_numbers(commit_count).await;
            cluster.start_with_commits(0).await;
            let restored_lengths = cluster.nodes[2].get_list().restored_lengths.lock().clone();
            assert_eq!(restored_lengths.len(), expected_restore_count, "{restored_lengths:?}");
        }
    });
}

const STALL_DURATION: Duration = Duration::from_secs(100);

#[test]
fn report_a_voter_with_a_stalled_disk_as_not_ready() {
    run_seeds(2, (3, 3), async |cluster, _| {
        cluster.start_with_commits(3).await;
        cluster.nodes[2].host.set_job_delay(STALL_DURATION..=STALL_DURATION);
        cluster.commit_numbers(3).await;
        time::sleep(Duration::from_secs(10)).await;
        let group = cluster.nodes[0].get_group().clone();
        let status = cluster.nodes[0].host.run_task(async move { group.get_status().await }).await;
        assert_eq!(status.unwrap().ready_voters, cluster.get_addresses(&[0, 1]));
    });
}

#[test]
fn report_an_idle_voter_with_a_stalled_disk_as_not_ready() {
    run_seeds(3, (3, 3), async |cluster, seed| {
        cluster.start_with_commits(3).await;
        time::sleep(Duration::from_secs(10)).await;
        let mut ready_indexes = vec![0, 1, 2];
        let stalled_index = ready_indexes.remove(seed as usize % 3);
        cluster.nodes[stalled_index].host.set_job_delay(STALL_DURATION..=STALL_DURATION);
        let group = cluster.nodes[0].get_group().clone();
        let status = cluster.nodes[0].host.run_task(async move { group.get_status().await }).await;
        assert_eq!(status.unwrap().ready_voters, cluster.get_addresses(&ready_indexes));
    });
}

#[test]
fn trim_the_wal_while_the_disk_of_a_follower_is_stalled() {
    run_seeds(3, (3, 3), async |cluster, _| {
        cluster.start_with_commits(3).await;
        cluster.nodes[2].host.set_job_delay(STALL_DURATION..=STALL_DURATION);
        cluster.commit_numbers(1000).await;
        time::sleep(Duration::from_secs(10)).await;
        cluster.commit_numbers(1).await;
        let is_trimmed = |cluster: &Cluster| {
            cluster.nodes[0].host.get_disk().get_used_bytes() < 12 * SEGMENT_BYTES
        };
        cluster.wait_until("trimming", is_trimmed).await;
        cluster.nodes[2].host.set_job_delay(Duration::ZERO..=Duration::from_millis(1));
        time::sleep(STALL_DURATION).await;
        cluster.start_with_commits(3).await;
    });
}

#[test]
fn trim_the_wal_beside_a_running_replica_with_uncommitted_entries() {
    run_seeds(4, (3, 3), async |cluster, seed| {
        cluster.group_count = 1;
        cluster.start_with_commits(50).await;
        cluster.nodes.iter().for_each(|node| node.host.crash_process());
        // Node 0 cannot learn that its last entry of group 0 is committed, and founds group 1 alone.
        cluster.group_count = 2;
        cluster.set_members(&[0]);
        cluster.start_node(0).await;
        let has_leader =
            |cluster: &Cluster| cluster.nodes[0].groups[1].0.check_leadership().is_ok();
        cluster.wait_until("a leader of group 1", has_leader).await;
        check_wal_size_under_load(cluster).await;

        if seed % 2 == 0 {
            cluster.nodes[0].lose_power();
        }
        cluster.set_members(&[0, 1, 2]);
        cluster.start_with_commits(3).await;
    });
}

async fn check_wal_size_under_load(cluster: &Cluster) {
    for _ in 0..200 {
        let command = (0, vec![1; SEGMENT_BYTES as usize / 4].into());
        cluster.nodes[0].groups[1].0.propose(command).await.unwrap();
        time::sleep(Duration::from_millis(100)).await;
    }
    let segment_count = cluster.nodes[0].list_files("wal-").len();
    // The commands filled over 50 segments. The window has 4, and spares are counted too.
    assert!(segment_count <= 20, "segment_count={segment_count}");
}

#[test]
fn trim_the_wal_beside_a_waiting_group_without_members() {
    check_trimming_beside_a_waiting_group(&[]);
}

#[test]
fn trim_the_wal_beside_a_waiting_group_with_members() {
    check_trimming_beside_a_waiting_group(&[0]);
}

#[test]
#[should_panic(expected = "segment_count=")]
fn expect_failure_waiting_group_retains_the_wal_of_a_node_that_is_low_on_space() {
    run_seeds(1, (3, 3), async |cluster, _| {
        cluster.group_count = 1;
        cluster.start_with_commits(3).await;
        cluster.nodes.iter_mut().for_each(|node| node.lose_power());
        cluster.nodes[0].config.min_free_disk_bytes = u64::MAX;
        cluster.group_count = 2;
        cluster.set_members(&[0]);
        cluster.start_node(0).await;
        let has_leader =
            |cluster: &Cluster| cluster.nodes[0].groups[1].0.check_leadership().is_ok();
        cluster.wait_until("a leader of group 1", has_leader).await;
        check_wal_size_under_load(cluster).await;
    });
}

fn check_trimming_beside_a_waiting_group(member_indexes: &[usize]) {
    run_seeds(4, (3, 3), async |cluster, seed| {
        cluster.group_count = 1;
        cluster.start_with_commits(if seed < 2 { 3 } else { 50 }).await;
        cluster.nodes.iter_mut().for_each(|node| node.lose_power());
        // Group 0 waits for its other voters, while node 0 founds group 1 alone.
        cluster.group_count = 2;
        cluster.set_members(&[0]);
        cluster.start_node(0).await;
        let has_leader =
            |cluster: &Cluster| cluster.nodes[0].groups[1].0.check_leadership().is_ok();
        cluster.wait_until("a leader of group 1", has_leader).await;
        cluster.set_members(member_indexes);
        check_wal_size_under_load(cluster).await;

        // A quorum needs the relocated entries.
        cluster.nodes[0].lose_power();
        cluster.nodes[2].wipe_directory();
        cluster.group_count = 1;
        cluster.set_members(&[0, 1, 2]);
        cluster.start_with_commits(3).await;
    });
}

#[test]
fn acknowledge_no_unsynced_entry_after_a_restart_of_raft() {
    run_seeds(4, (3, 3), async |cluster, _| {
        cluster.start_with_commits(3).await;
        cluster.nodes[2].host.crash_process();
        time::sleep(Duration::from_secs(1)).await;
        let (group, follower) = (cluster.nodes[0].get_group(), &cluster.nodes[1].host);
        // This entry exceeds the cache, so the follower's Raft fails when it reads it back to apply it.
        group.propose((1 << 32, vec![1; 9000].into())).await.unwrap();
        follower.get_disk().set_error_probability(DiskOperation::Read, 1.0);
        // Only the write of the next entry stalls.
        follower.set_job_delay(STALL_DURATION..=STALL_DURATION);
        let proposal = group.propose((2 << 32, Bytes::new()));
        time::sleep(Duration::from_millis(20)).await;
        follower.set_job_delay(Duration::ZERO..=Duration::from_millis(1));
        assert!(time::timeout(Duration::from_millis(250), proposal).await.is_err());
        follower.get_disk().clear_faults();

        time::sleep(STALL_DURATION / 4).await;
        assert!(!cluster.nodes[0].get_list().capture_snapshot().contains(&(2 << 32)));
        assert_eq!(cluster.nodes[1].get_list().restored_lengths.lock().len(), 2);
        time::sleep(STALL_DURATION).await;
        cluster.start_with_commits(3).await;
    });
}
