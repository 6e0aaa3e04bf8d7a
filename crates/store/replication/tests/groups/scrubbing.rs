//! Damage to the files of running nodes.

use std::time::Duration;

use tokio::time;

use crate::cluster::{Cluster, DATA_DIRECTORY, FILE_PREFIXES, run_seeds};

const SCRUB_INTERVAL: Duration = Duration::from_secs(2);
/// Larger than the chunks in which the scrubber reads.
const LARGE_COMMAND_BYTES: usize = 1_500_000;

/// Leaves snapshots, and entries of both groups that no snapshot covers.
async fn start_with_snapshots(cluster: &mut Cluster) {
    cluster.nodes.iter_mut().for_each(|node| node.config.scrub_interval = SCRUB_INTERVAL);
    cluster.start_with_commits(150).await;
    time::sleep(Duration::from_secs(1)).await;
    cluster.commit_numbers(3).await;
    cluster.nodes[0].groups[1].0.propose((42, Default::default())).await.unwrap();
    cluster.wait_for_convergence().await;
    time::sleep(Duration::from_secs(1)).await;
}

async fn check_commits_after_power_loss(cluster: &mut Cluster) {
    cluster.nodes.iter_mut().for_each(|node| node.lose_power());
    cluster.start_with_commits(3).await;
    assert_eq!(*cluster.nodes[0].groups[1].1.numbers.lock(), [42]);
}

#[test]
fn repair_each_kind_of_damage_on_every_member_at_once() {
    for size in [1, 3] {
        run_seeds(24, (size, size), async |cluster, seed| {
            start_with_snapshots(cluster).await;
            for node in &cluster.nodes {
                let paths = node.list_files(FILE_PREFIXES[seed as usize % 4]);
                assert!(!paths.is_empty());
                // The last WAL segments are spares, which hold no data.
                paths.iter().take(3).for_each(|path| node.damage_file(path, seed % 3));
            }
            let is_idle = seed < 12;
            for _ in 0..4 {
                cluster.commit_numbers(if is_idle { 0 } else { 2 }).await;
                time::sleep(SCRUB_INTERVAL).await;
            }
            check_commits_after_power_loss(cluster).await;
        });
    }
}

#[test]
fn repair_the_segment_that_is_being_written() {
    run_seeds(2, (1, 1), async |cluster, seed| {
        cluster.nodes[0].config.scrub_interval = SCRUB_INTERVAL;
        cluster.start_with_commits(2).await;
        cluster.nodes[0].groups[1].0.propose((42, Default::default())).await.unwrap();
        let path = cluster.nodes[0].list_files("wal-").remove(0);
        // A bit of the first batch's header or body.
        cluster.nodes[0].host.get_disk().flip_bit(&path, 8 * [10, 50][seed as usize]);
        let is_removed = |cluster: &Cluster| !cluster.nodes[0].list_files("wal-").contains(&path);
        cluster.wait_until("the removal of the segment", is_removed).await;
        check_commits_after_power_loss(cluster).await;
    });
}

#[test]
fn change_no_intact_file() {
    run_seeds(1, (3, 3), async |cluster, _| {
        start_with_snapshots(cluster).await;
        // Both the snapshot and one batch exceed a chunk.
        for _ in 0..40 {
            let propose = |_| cluster.nodes[0].groups[1].0.propose((u64::MAX, Default::default()));
            futures_util::future::try_join_all((0..3000).map(propose)).await.unwrap();
        }
        for _ in 0..5 {
            let command = (0, vec![1; LARGE_COMMAND_BYTES].into());
            cluster.nodes[0].groups[1].0.propose(command).await.unwrap();
            time::sleep(SCRUB_INTERVAL).await;
        }
        let disk = cluster.nodes[0].host.get_disk();
        let mutation_count = disk.get_mutation_count();
        time::sleep(4 * SCRUB_INTERVAL).await;
        assert_eq!(disk.get_mutation_count(), mutation_count);
    });
}

#[test]
fn found_a_group_whose_identity_was_damaged_beside_a_group_with_data() {
    run_seeds(2, (3, 3), async |cluster, _| {
        cluster.start_with_commits(3).await;
        let file_system = cluster.nodes[1].host.get_disk().get_file_system();
        let file =
            file_system.create_file("/data/group-2".as_ref(), pagefork_platform::IoMode::Buffered);
        file.unwrap().write_all_at(b"not an identity", 0).unwrap();
        cluster.group_count = 3;
        cluster.nodes.iter().for_each(|node| node.host.crash_process());
        cluster.start_with_commits(3).await;
    });
}

#[test]
fn restore_a_wal_whose_spare_segments_were_removed_too() {
    run_seeds(6, (1, 1), async |cluster, seed| {
        start_with_snapshots(cluster).await;
        let node = &cluster.nodes[0];
        let paths = node.list_files("wal-");
        let first_index = if seed % 3 == 0 { paths.len() - 1 } else { 0 };
        paths[first_index..].iter().for_each(|path| node.damage_file(path, 1));
        // Exactly one scrub follows, and has time to finish its repair.
        time::sleep(SCRUB_INTERVAL).await;
        cluster.commit_numbers(if seed % 3 == 1 { 1 } else { 20 }).await;
        check_commits_after_power_loss(cluster).await;
    });
}

#[test]
fn restore_a_wal_whose_files_were_replaced_or_whose_directory_was_removed() {
    run_seeds(4, (1, 1), async |cluster, seed| {
        start_with_snapshots(cluster).await;
        let node = &cluster.nodes[0];
        let file_system = node.host.get_disk().get_file_system();
        if seed % 2 == 0 {
            for path in node.list_files("wal-") {
                file_system.remove_file(&path).unwrap();
                file_system.create_file(&path, pagefork_platform::IoMode::Buffered).unwrap();
            }
        } else {
            node.list_files("").iter().for_each(|path| node.damage_file(path, 1));
            node.host.get_disk().remove_directory(DATA_DIRECTORY.as_ref());
        }
        time::sleep(SCRUB_INTERVAL).await;
        cluster.commit_numbers(1).await;
        cluster.nodes[0].host.crash_process();
        cluster.start_with_commits(1).await;
        check_commits_after_power_loss(cluster).await;
    });
}

async fn restart_with_read_errors(cluster: &mut Cluster, index: usize) {
    cluster.nodes[index].has_read_errors = true;
    cluster.start_node(index).await;
    cluster.nodes[index].has_read_errors = false;
}

#[test]
fn replace_a_replica_that_cannot_read_its_snapshot_or_entries() {
    for commit_count in [20, 150] {
        run_seeds(2, (3, 3), async |cluster, _| {
            cluster.group_count = 1;
            cluster.start_with_commits(commit_count).await;
            time::sleep(Duration::from_secs(1)).await;
            let old_paths = cluster.nodes[1].list_files("snapshot-");
            assert_eq!(old_paths.is_empty(), commit_count == 20);
            let old_identity = read_identity_file(cluster, 1);
            restart_with_read_errors(cluster, 1).await;
            time::sleep(Duration::from_secs(180)).await;
            cluster.nodes[1].host.get_disk().clear_faults();
            assert_ne!(read_identity_file(cluster, 1), old_identity, "{commit_count}");
            cluster.start_with_commits(3).await;
        });
    }
}

fn read_identity_file(cluster: &Cluster, index: usize) -> Vec<u8> {
    let mut files = cluster.nodes[index].copy_directory().into_iter();
    files.find(|(path, _)| path.ends_with("group-0")).unwrap().1
}

#[test]
fn keep_every_replica_through_read_errors_on_all_members() {
    for size in [1, 3] {
        run_seeds(2, (size, size), async |cluster, _| {
            cluster.group_count = 1;
            cluster.start_with_commits(150).await;
            time::sleep(Duration::from_secs(1)).await;
            for index in 0..size {
                restart_with_read_errors(cluster, index).await;
            }
            time::sleep(Duration::from_secs(180)).await;
            cluster.assert_no_leader(&Vec::from_iter(0..size)).await;
            cluster.nodes.iter().for_each(|node| node.host.get_disk().clear_faults());
            cluster.start_with_commits(3).await;
        });
    }
}
