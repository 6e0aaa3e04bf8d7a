//! Checks that log nodes release the disk space of a large backlog, and erase purged tenants.

use std::{path::PathBuf, time::Duration};

use futures_util::future::{join_all, try_join_all};
use pagefork_protocol::{
    directory::DeleteTenant,
    tenant::{Position, Principal},
};
use pagefork_simulated_platform::{SimulatedDisk, Simulation, run_simulation};
use pagefork_store_client::{BranchAddress, CommitBuilder};
use pagefork_types::ErrorCode;
use tokio::time;

use crate::{
    cluster::{RECOVERY_TIMEOUT, TestCluster, TestNode},
    tenant::{TestTenant, generate_page},
};

/// As in docs/operations/security.md.
pub const ERASURE_DEADLINE: Duration = Duration::from_secs(60);
pub const PURGED_VERSION: u32 = 1_000_000;

/// Returns the files that contain page 0 of [`PURGED_VERSION`].
pub fn find_purged_page(nodes: &[TestNode]) -> Vec<PathBuf> {
    let page = generate_page(0, PURGED_VERSION);
    let mut paths = Vec::new();
    for disk in nodes.iter().map(|node| node.host.get_disk()) {
        for (path, _) in disk.list_files() {
            let content = disk.get_file_system().read_file(&path).unwrap().unwrap();
            let mut suffixes = content.split(|&byte| byte == page[0]);
            paths.extend(suffixes.any(|suffix| suffix.starts_with(&page[1..16])).then_some(path));
        }
    }
    paths
}

fn has_purged_page_in(nodes: &[TestNode], name_part: &str) -> bool {
    find_purged_page(nodes).iter().any(|path| path.to_string_lossy().contains(name_part))
}

pub async fn purge_first_tenant(cluster: &TestCluster) {
    let request = DeleteTenant { request_key: 100, name: "tenant-1".to_owned(), purge: true };
    cluster.submit_request(&request).await.unwrap();
}

fn measure_snapshot_bytes(node: &TestNode) -> u64 {
    let files = node.host.get_disk().list_files().into_iter();
    files.filter(|(path, _)| path.to_string_lossy().contains("snapshot-")).map(|it| it.1).sum()
}

async fn start_with_large_backlog_limit(simulation: &Simulation) -> TestCluster {
    let mut cluster = TestCluster::start(simulation).await;
    cluster.log_nodes.iter_mut().for_each(|node| node.config.memory_budget_bytes = 4 << 30);
    join_all(cluster.log_nodes.iter().map(TestNode::start_process)).await;
    cluster.wait_until_serving().await;
    cluster
}

#[test]
fn replace_a_snapshot_after_its_backlog_has_drained() {
    run_simulation(0, async |simulation| {
        let cluster = start_with_large_backlog_limit(&simulation).await;
        let mut tenant = TestTenant::create(&cluster, 1).await;
        cluster.storage_nodes.iter().for_each(|node| node.host.crash_process());
        // 170 MiB, which exceeds the WAL retention.
        for version in 0..340 {
            tenant.write_pages(0..128, version).await.unwrap();
        }
        time::sleep(RECOVERY_TIMEOUT).await;
        assert!(cluster.log_nodes.iter().all(|node| measure_snapshot_bytes(node) > 100 << 20));

        join_all(cluster.storage_nodes.iter().map(TestNode::start_process)).await;
        time::sleep(2 * RECOVERY_TIMEOUT).await;
        for node in &cluster.log_nodes {
            let snapshot_bytes = measure_snapshot_bytes(node);
            assert!(snapshot_bytes < 17 << 20, "snapshot_bytes={snapshot_bytes}");
        }
        tenant.verify_pages().await;
    });
}

#[test]
fn resume_writes_after_a_backlog_whose_snapshot_did_not_fit() {
    run_simulation(0, async |simulation| {
        let cluster = start_with_large_backlog_limit(&simulation).await;
        cluster.log_nodes.iter().for_each(|node| node.host.get_disk().set_capacity(200 << 20));
        let mut tenant = TestTenant::create(&cluster, 1).await;
        cluster.storage_nodes.iter().for_each(|node| node.host.crash_process());
        for version in 0.. {
            if let Err(error) = tenant.write_pages(0..128, version).await {
                assert_eq!(error.code, ErrorCode::StorageFull, "{error}");
                break;
            }
        }
        time::sleep(RECOVERY_TIMEOUT / 10).await;

        join_all(cluster.storage_nodes.iter().map(TestNode::start_process)).await;
        time::sleep(RECOVERY_TIMEOUT).await;
        for version in 1000..1020 {
            tenant.write_pages(0..128, version).await.unwrap();
            time::sleep(RECOVERY_TIMEOUT / 200).await;
        }
        tenant.verify_pages().await;
    });
}

#[test]
fn erase_a_purged_tenant_from_an_idle_log() {
    run_simulation(0, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        // The erasure that follows each start has then ended.
        time::sleep(ERASURE_DEADLINE).await;
        let mut other_tenant = TestTenant::create(&cluster, 2).await;
        other_tenant.write_pages(0..32, 1).await.unwrap();
        TestTenant::create(&cluster, 1).await.write_pages(0..1, PURGED_VERSION).await.unwrap();
        purge_first_tenant(&cluster).await;
        assert_eq!(find_purged_page(&cluster.log_nodes).len(), 3);

        time::sleep(ERASURE_DEADLINE).await;
        assert_eq!(find_purged_page(&cluster.log_nodes), Vec::<PathBuf>::new());
        cluster.log_nodes.iter().for_each(|node| node.host.get_disk().lose_power());
        join_all(cluster.log_nodes.iter().map(TestNode::start_process)).await;
        cluster.wait_until_serving().await;
        other_tenant.verify_pages().await;
    });
}

#[test]
fn erase_a_purged_branch_from_idle_log_and_storage_nodes() {
    run_simulation(0, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        time::sleep(ERASURE_DEADLINE).await;
        let mut tenant = TestTenant::create(&cluster, 1).await;
        tenant.write_pages(0..200, 1).await.unwrap();
        tenant.fork_branch("job").await.unwrap();
        let address = BranchAddress { name: "job".into(), ..tenant.get_main_address() };
        let base = tenant.client.open_snapshot(&address, Position::Head).await.unwrap();
        let attributes = base.get_info().attributes;
        let mut commit = CommitBuilder::new(base, Principal::Admin, Vec::new());
        commit.write_page(0, generate_page(0, PURGED_VERSION)).await.unwrap();
        commit.commit(attributes, None).await.unwrap();
        time::sleep(ERASURE_DEADLINE).await;
        tenant.delete_branch("job").await.unwrap();
        let nodes = [&cluster.log_nodes[..], &cluster.storage_nodes].concat();
        assert_eq!(find_purged_page(&nodes).len(), 6);

        time::sleep(Duration::from_secs(3600) + ERASURE_DEADLINE).await;
        assert_eq!(find_purged_page(&nodes), Vec::<PathBuf>::new());
        tenant.verify_pages().await;
    });
}

#[test]
fn erase_a_purged_tenant_after_a_missed_purge_and_an_interrupted_erasure() {
    run_simulation(0, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        time::sleep(ERASURE_DEADLINE).await;
        TestTenant::create(&cluster, 1).await.write_pages(0..1, PURGED_VERSION).await.unwrap();
        time::sleep(Duration::from_secs(1)).await;
        cluster.log_nodes[0].host.crash_process();
        purge_first_tenant(&cluster).await;
        time::sleep(Duration::from_secs(10)).await;
        cluster.log_nodes[1].start_process().await.unwrap();
        time::sleep(ERASURE_DEADLINE).await;
        assert_eq!(find_purged_page(&cluster.log_nodes[1..]), Vec::<PathBuf>::new());

        cluster.log_nodes[0].start_process().await.unwrap();
        assert_eq!(find_purged_page(&cluster.log_nodes).len(), 1);
        time::sleep(ERASURE_DEADLINE).await;
        assert_eq!(find_purged_page(&cluster.log_nodes), Vec::<PathBuf>::new());
    });
}

#[test]
fn erase_a_purged_tenant_from_quarantined_files() {
    run_simulation(0, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        time::sleep(ERASURE_DEADLINE).await;
        TestTenant::create(&cluster, 1).await.write_pages(0..1, PURGED_VERSION).await.unwrap();
        purge_first_tenant(&cluster).await;
        let corrupt_nodes = &cluster.log_nodes[..1];
        let segment_path = find_purged_page(corrupt_nodes).remove(0);
        corrupt_nodes[0].host.get_disk().flip_bit(&segment_path, 0);
        // The replica stays stale during its node's first erasure.
        cluster.log_nodes.iter().for_each(|node| node.host.crash_process());
        corrupt_nodes[0].start_process();
        time::sleep(ERASURE_DEADLINE).await;
        assert!(has_purged_page_in(corrupt_nodes, "corrupt-"));

        join_all(cluster.log_nodes[1..].iter().map(TestNode::start_process)).await;
        time::sleep(ERASURE_DEADLINE).await;
        assert_eq!(find_purged_page(&cluster.log_nodes), Vec::<PathBuf>::new());
    });
}

#[test]
fn erase_a_purged_tenant_from_relocated_entries() {
    run_simulation(0, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        time::sleep(ERASURE_DEADLINE).await;
        let mut other_tenant = TestTenant::create(&cluster, 2).await;
        TestTenant::create(&cluster, 1).await.write_pages(0..1, PURGED_VERSION).await.unwrap();
        // Only the log has the other tenant's commit.
        cluster.storage_nodes.iter().for_each(|node| node.host.crash_process());
        other_tenant.write_pages(0..32, 1).await.unwrap();
        purge_first_tenant(&cluster).await;
        let waiting_nodes = &cluster.log_nodes[..1];
        let original_paths = find_purged_page(waiting_nodes);
        cluster.log_nodes.iter().for_each(|node| node.host.get_disk().lose_power());
        waiting_nodes[0].start_process();
        time::sleep(ERASURE_DEADLINE).await;
        let paths = find_purged_page(waiting_nodes);
        assert!(paths.iter().any(|path| !original_paths.contains(path)), "paths={paths:?}");

        let stopped_nodes = cluster.log_nodes[1..].iter().chain(&cluster.storage_nodes);
        join_all(stopped_nodes.map(TestNode::start_process)).await;
        time::sleep(ERASURE_DEADLINE).await;
        assert_eq!(find_purged_page(&cluster.log_nodes), Vec::<PathBuf>::new());
        other_tenant.verify_pages().await;
    });
}

#[test]
fn remove_an_abandoned_snapshot_transfer() {
    run_simulation(0, async |simulation| {
        let cluster = start_with_large_backlog_limit(&simulation).await;
        let mut tenant = TestTenant::create(&cluster, 1).await;
        let (lagging_nodes, other_nodes) = cluster.log_nodes.split_at(1);
        lagging_nodes.iter().chain(&cluster.storage_nodes).for_each(|it| it.host.crash_process());
        for version in PURGED_VERSION..PURGED_VERSION + 12 {
            tenant.write_pages(0..128, version).await.unwrap();
        }
        // The erasure after a restart replaces the entries with a snapshot.
        join_all(other_nodes.iter().map(TestNode::start_process)).await;
        time::sleep(ERASURE_DEADLINE).await;

        lagging_nodes[0].start_process();
        let first_chunk = async {
            while measure_snapshot_bytes(&lagging_nodes[0]) < 1 << 20 {
                time::sleep(Duration::from_millis(1)).await;
            }
        };
        time::timeout(RECOVERY_TIMEOUT, first_chunk).await.unwrap();
        other_nodes.iter().for_each(|node| node.host.crash_process());
        time::sleep(Duration::from_secs(1)).await;
        assert!(has_purged_page_in(lagging_nodes, ".receiving"));
        time::sleep(ERASURE_DEADLINE).await;
        assert_eq!(find_purged_page(lagging_nodes), Vec::<PathBuf>::new());
    });
}

#[test]
fn erase_a_purged_backlog_from_snapshots_and_recycled_segments() {
    run_simulation(0, async |simulation| {
        let cluster = start_with_large_backlog_limit(&simulation).await;
        let mut tenant = TestTenant::create(&cluster, 1).await;
        cluster.storage_nodes.iter().for_each(|node| node.host.crash_process());
        for version in 0..340 {
            tenant.write_pages(0..128, version).await.unwrap();
            tenant.write_pages(0..1, PURGED_VERSION).await.unwrap();
        }
        time::sleep(ERASURE_DEADLINE).await;
        assert!(has_purged_page_in(&cluster.log_nodes, "snapshot-"));

        purge_first_tenant(&cluster).await;
        time::sleep(ERASURE_DEADLINE).await;
        assert_eq!(find_purged_page(&cluster.log_nodes), Vec::<PathBuf>::new());
        for node in &cluster.log_nodes {
            // The current segment, three spares and the snapshot reserve.
            let used_bytes = node.host.get_disk().get_used_bytes();
            assert!(used_bytes < 81 << 20, "used_bytes={used_bytes}");
        }
    });
}

#[test]
fn delete_more_branches_than_the_wal_holds_on_full_disks() {
    check_deletions_on_full_disks(SimulatedDisk::get_used_bytes);
}

/// A known issue: a snapshot needs the space that the reserve file has just freed.
#[test]
#[should_panic(expected = "cannot delete branch")]
fn expect_failure_deletions_stall_while_another_program_takes_all_freed_space() {
    check_deletions_on_full_disks(|_| 0);
}

fn check_deletions_on_full_disks(get_capacity_bytes: fn(&SimulatedDisk) -> u64) {
    // Each deletion takes one block, and the WAL has two segments of 4,096.
    const BRANCH_COUNT: usize = 9000;
    run_simulation(0, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let mut tenant = TestTenant::create(&cluster, 1).await;
        tenant.write_pages(0..32, 1).await.unwrap();
        let names = Vec::from_iter((0..BRANCH_COUNT).map(|index| format!("job-{index}")));
        for names in names.chunks(100) {
            try_join_all(names.iter().map(|name| tenant.fork_branch(name))).await.unwrap();
        }
        for disk in cluster.log_nodes.iter().map(|node| node.host.get_disk()) {
            disk.set_capacity(get_capacity_bytes(disk));
        }
        for name in &names {
            let result = tenant.delete_branch(name).await;
            result.unwrap_or_else(|error| panic!("cannot delete branch {name}: {error}"));
        }
        tenant.verify_pages().await;
    });
}

/// A known issue: a follower appends into its reserve, and then has no space for the snapshot that would trim its WAL.
#[test]
#[should_panic(expected = "the full follower does not complete the quorum")]
fn expect_failure_follower_fills_its_disk_reserve() {
    // It depends on the timing of the snapshots, so the first seed that shows it ends the test.
    (0..6).for_each(check_quorum_of_a_full_follower);
}

fn check_quorum_of_a_full_follower(seed: u64) {
    run_simulation(seed, async |simulation| {
        let cluster = start_with_large_backlog_limit(&simulation).await;
        let disk = cluster.log_nodes[0].host.get_disk();
        disk.set_capacity(200 << 20);
        let mut tenant = TestTenant::create(&cluster, 1).await;
        cluster.storage_nodes.iter().for_each(|node| node.host.crash_process());
        for version in 0..440 {
            tenant.write_pages(0..128, version).await.unwrap();
        }
        join_all(cluster.storage_nodes.iter().map(TestNode::start_process)).await;
        time::sleep(3 * RECOVERY_TIMEOUT).await;

        cluster.log_nodes[1].host.crash_process();
        time::sleep(RECOVERY_TIMEOUT).await;
        tenant.open_head().await.expect("the full follower does not complete the quorum");
    });
}
