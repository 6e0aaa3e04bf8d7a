//! Fills the disks of log and storage nodes, and makes their writes and syncs fail.

use std::{ops::Range, time::Duration};

use futures_util::future::join_all;
use pagefork_catalog::{PartitionSettings, StorageNode};
use pagefork_membership::ClusterHealth;
use pagefork_protocol::{
    cluster::{DrainNode, NodeRole},
    quota::StorageState,
    record::MAX_RECORD_PAGE_BYTES,
    tenant::{Engine, Position, Principal, TimelineAttributes},
};
use pagefork_simulated_platform::{DiskOperation, run_simulation};
use pagefork_store_client::CommitBuilder;
use pagefork_types::{ErrorCode, NodeId, Result, SegmentIndex, SegmentKey};
use tokio::time::{self, Instant};

use crate::{
    cluster::{RECOVERY_TIMEOUT, TestCluster, TestNode, create_request},
    tenant::{TestTenant, generate_page},
};

const MIB: u64 = 1 << 20;
const TENANT_COUNT: u128 = 6;
const BRANCH_COUNT: usize = 50;
const PAGES_PER_COMMIT: u32 = 16;
/// All tenants together then have written 96 MiB, more than a log or storage node holds in memory.
const MAX_COMMIT_COUNT: u32 = 256;
const COMMIT_INTERVAL: Duration = Duration::from_millis(100);
/// In virtual time. The first refusal also waits until the reports of free space have arrived.
const MAX_FIRST_REFUSAL_DELAY: Duration = Duration::from_secs(1);
const MAX_REFUSAL_DELAY: Duration = Duration::from_millis(20);
const MAX_RESUMPTION_DELAY: Duration = Duration::from_secs(2);

/// Leaves `free_bytes` on `full_nodes`, and writes until every tenant is refused.
async fn check_full_disks(cluster: &TestCluster, full_nodes: &[TestNode], free_bytes: u64) {
    let mut tenants =
        join_all((0..TENANT_COUNT).map(|index| TestTenant::create(cluster, index))).await;
    for tenant in &mut tenants {
        tenant.write_pages(0..PAGES_PER_COMMIT, 0).await.unwrap();
        for index in 0..BRANCH_COUNT {
            tenant.fork_branch(&format!("branch-{index}")).await.unwrap();
        }
    }
    for disk in full_nodes.iter().map(|node| node.host.get_disk()) {
        disk.set_capacity(disk.get_used_bytes() + free_bytes);
    }

    join_all(tenants.iter_mut().map(async |tenant| {
        for start in (0..MAX_COMMIT_COUNT).map(|index| index * PAGES_PER_COMMIT) {
            let start_time = Instant::now();
            if let Err(error) = tenant.write_pages(start..start + PAGES_PER_COMMIT, 1).await {
                assert_eq!(error.code, ErrorCode::StorageFull, "{error}");
                assert!(
                    start_time.elapsed() < MAX_FIRST_REFUSAL_DELAY,
                    "{:?}",
                    start_time.elapsed()
                );
                return;
            }
            time::sleep(COMMIT_INTERVAL).await;
        }
        panic!("no write was refused");
    }))
    .await;
    let start_time = Instant::now();
    let error = tenants[0].write_pages(0..PAGES_PER_COMMIT, 3).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::StorageFull, "{error}");
    assert!(start_time.elapsed() < MAX_REFUSAL_DELAY, "{:?}", start_time.elapsed());
    time::sleep(RECOVERY_TIMEOUT).await;
    for tenant in &tenants {
        tenant.verify_pages().await;
        for index in 0..BRANCH_COUNT {
            tenant.delete_branch(&format!("branch-{index}")).await.unwrap();
        }
    }

    full_nodes.iter().for_each(|node| node.host.get_disk().clear_faults());
    time::sleep(MAX_RESUMPTION_DELAY).await;
    for tenant in &mut tenants {
        tenant.write_pages(0..PAGES_PER_COMMIT, 2).await.unwrap();
    }
    for node in cluster.log_nodes.iter().chain(&cluster.storage_nodes) {
        node.host.get_disk().lose_power();
        node.start_process();
    }
    cluster.wait_until_serving().await;
    join_all(tenants.iter().map(TestTenant::verify_pages)).await;
}

#[test]
fn refuse_only_writes_while_most_log_disks_are_full() {
    for (node_count, free_bytes) in [(3, 0), (2, 0), (3, 65 * MIB)] {
        run_simulation(1, async |simulation| {
            let cluster = TestCluster::start(&simulation).await;
            check_full_disks(&cluster, &cluster.log_nodes[..node_count], free_bytes).await;
        });
    }
}

/// The start of a PostgreSQL instance is such a commit, even for a login that only reads.
#[test]
fn admit_small_deletions_while_the_log_disks_are_full() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let mut tenant = TestTenant::create(&cluster, 1).await;
        tenant.write_pages(0..PAGES_PER_COMMIT, 0).await.unwrap();
        tenant.fork_branch("job").await.unwrap();
        // The nodes write their reserve files meanwhile.
        time::sleep(Duration::from_secs(20)).await;
        for disk in cluster.log_nodes.iter().map(|node| node.host.get_disk()) {
            disk.set_capacity(disk.get_used_bytes());
        }
        time::sleep(MAX_RESUMPTION_DELAY).await;
        // These exceed the WAL's preallocated space.
        for round_index in 0..40 {
            for version in 0.. {
                let result = commit_deletion(&tenant, 0..PAGES_PER_COMMIT, version).await;
                if let Err(error) = result {
                    assert_eq!(error.code, ErrorCode::StorageFull, "{error}");
                    assert!((8..32).contains(&version), "{round_index}: version={version}");
                    break;
                }
            }
            time::sleep(Duration::from_secs(17)).await;
        }
        let error = tenant.write_pages(0..1, 1).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::StorageFull, "{error}");
        let quota = tenant.client.get_tenant_quota(tenant.get_main_address().tenant_id);
        time::sleep(MAX_RESUMPTION_DELAY).await;
        assert_eq!(quota.get_storage_state(), StorageState::ReserveExhausted);
        tenant.delete_branch("job").await.unwrap();
    });
}

#[test]
fn read_and_delete_after_a_reboot_with_no_free_space() {
    for role_count in 1..=3 {
        run_simulation(1, async |simulation| {
            let cluster = TestCluster::start(&simulation).await;
            let mut tenant = TestTenant::create(&cluster, 1).await;
            tenant.write_pages(0..PAGES_PER_COMMIT, 0).await.unwrap();
            let roles = [&cluster.log_nodes[..], &cluster.controllers, &cluster.storage_nodes];
            let full_nodes = roles[..role_count].concat();
            let names = ["first", "second"];
            for name in names {
                tenant.fork_branch(name).await.unwrap();
            }
            for name in names {
                for node in &full_nodes {
                    node.host.get_disk().lose_power();
                    node.host.get_disk().set_capacity(node.host.get_disk().get_used_bytes());
                    node.start_process();
                }
                tenant.verify_pages().await;
                tenant.delete_branch(name).await.unwrap();
            }
            full_nodes.iter().for_each(|node| node.host.get_disk().clear_faults());
            time::sleep(MAX_RESUMPTION_DELAY).await;
            tenant.write_pages(0..PAGES_PER_COMMIT, 1).await.unwrap();
            tenant.verify_pages().await;
        });
    }
}

#[test]
fn refuse_only_writes_while_most_storage_disks_are_full() {
    for (node_count, free_bytes) in [(3, 0), (2, 0), (3, 12 * MIB)] {
        run_simulation(1, async |simulation| {
            let cluster = TestCluster::start(&simulation).await;
            check_full_disks(&cluster, &cluster.storage_nodes[..node_count], free_bytes).await;
        });
    }
}

#[test]
fn report_no_refusal_of_a_commit_that_was_applied_before_the_disks_filled() {
    for (is_log_full, fault_seconds) in [(true, 5), (true, 30), (false, 5), (false, 30)] {
        run_simulation(1, async |simulation| {
            let cluster = TestCluster::start(&simulation).await;
            let mut tenant = TestTenant::create(&cluster, 1).await;
            let base = tenant.open_head().await.unwrap();
            let full_nodes = if is_log_full { &cluster.log_nodes } else { &cluster.storage_nodes };
            for node in &cluster.log_nodes {
                simulation.block_link(&node.host, &cluster.query_host);
            }
            let lose_response = async {
                time::sleep(COMMIT_INTERVAL).await;
                full_nodes.iter().for_each(|node| node.host.get_disk().set_capacity(0));
                time::sleep(Duration::from_secs(2)).await;
                simulation.reset_connections(&cluster.query_host);
                simulation.heal_network();
                time::sleep(Duration::from_secs(fault_seconds)).await;
                full_nodes.iter().for_each(|node| node.host.get_disk().clear_faults());
            };
            let (result, ()) =
                tokio::join!(biased; tenant.commit_pages(base.clone(), 0..1, 1), lose_response);
            let expected = if fault_seconds == 5 { Ok(()) } else { Err(ErrorCode::OutcomeUnknown) };
            assert_eq!(result.map_err(|error| error.code), expected);
            assert!(tenant.open_head().await.unwrap().get_info().lsn > base.get_info().lsn);
        });
    }
}

#[test]
fn refuse_only_the_tenant_that_would_fill_the_storage_disks() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let mut loader = TestTenant::create(&cluster, 1).await;
        let mut neighbor = TestTenant::create(&cluster, 2).await;
        cluster.storage_nodes.iter().for_each(|node| node.host.get_disk().set_capacity(64 * MIB));
        let mut start = 0;
        let error = loop {
            if let Err(error) = loader.write_pages(start..start + 4 * PAGES_PER_COMMIT, 1).await {
                break error;
            }
            start += 4 * PAGES_PER_COMMIT;
            time::sleep(2 * COMMIT_INTERVAL).await;
        };
        assert_eq!(error.code, ErrorCode::StorageFull, "{error}");
        assert!(u64::from(start) * 4096 > 40 * MIB, "refused at page_number={start}");
        for version in 0..30 {
            neighbor.write_pages(0..1, version).await.unwrap();
            time::sleep(Duration::from_secs(1)).await;
        }
        loader.verify_pages().await;
        neighbor.verify_pages().await;
    });
}

#[test]
fn keep_writing_while_one_log_disk_and_one_storage_disk_are_full() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let mut tenant = TestTenant::create(&cluster, 1).await;
        for (log_node, storage_node) in cluster.log_nodes.iter().zip(&cluster.storage_nodes) {
            let disks = [log_node, storage_node].map(|node| node.host.get_disk());
            disks.iter().for_each(|disk| disk.set_capacity(disk.get_used_bytes()));
            for version in 0..100 {
                tenant.write_pages(version..version + PAGES_PER_COMMIT, version).await.unwrap();
                time::sleep(COMMIT_INTERVAL).await;
            }
            tenant.verify_pages().await;
            disks.iter().for_each(|disk| disk.clear_faults());
        }
    });
}

#[test]
fn serve_every_commit_from_a_storage_node_whose_writes_or_syncs_failed() {
    for (operation, probability) in [DiskOperation::Write, DiskOperation::Sync]
        .into_iter()
        .flat_map(|operation| [(operation, 1.0), (operation, 0.3)])
    {
        run_simulation(1, async |simulation| {
            let cluster = TestCluster::start(&simulation).await;
            let mut tenant = TestTenant::create(&cluster, 1).await;
            let (node, other_nodes) = cluster.storage_nodes.split_first().unwrap();
            node.host.get_disk().set_error_probability(operation, probability);
            // Long enough for several flushes, and for the log to stop waiting for the node.
            for version in 0..120 {
                let start = version * PAGES_PER_COMMIT;
                tenant.write_pages(start..start + 2 * PAGES_PER_COMMIT, version).await.unwrap();
                time::sleep(Duration::from_secs(1)).await;
            }
            node.host.get_disk().clear_faults();
            node.host.get_disk().lose_power();
            node.start_process();
            time::sleep(RECOVERY_TIMEOUT).await;
            other_nodes.iter().for_each(|node| node.host.crash_process());
            tenant.verify_pages().await;
        });
    }
}

#[test]
fn read_a_backlog_that_was_acknowledged_before_the_storage_disks_filled() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let mut tenants =
            join_all((0..TENANT_COUNT).map(|index| TestTenant::create(&cluster, index))).await;
        cluster.storage_nodes.iter().for_each(|node| node.host.pause_process());
        // 21 MiB in all. A storage node's `max_unflushed_bytes` is 16 MiB.
        for tenant in &mut tenants {
            for start in (0..896).step_by(128) {
                tenant.write_pages(start..start + 128, 1).await.unwrap();
            }
        }
        for node in &cluster.storage_nodes {
            node.host.get_disk().set_capacity(0);
            node.host.resume_process();
        }
        join_all(tenants.iter().map(TestTenant::verify_pages)).await;
    });
}

#[test]
fn refuse_only_writes_while_flushes_fail_with_free_space() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let mut tenant = TestTenant::create(&cluster, 1).await;
        for node in &cluster.storage_nodes {
            node.host.get_disk().set_error_probability(DiskOperation::Write, 1.0);
        }
        write_until_refused(&mut tenant, COMMIT_INTERVAL, ErrorCode::Unavailable).await;
        tenant.verify_pages().await;
        cluster.storage_nodes.iter().for_each(|node| node.host.get_disk().clear_faults());
        time::sleep(MAX_RESUMPTION_DELAY).await;
        tenant.write_pages(0..1, 2).await.unwrap();
    });
}

#[test]
fn leave_space_for_other_tenants_after_a_fast_load() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let mut loader = TestTenant::create(&cluster, 1).await;
        let mut other_tenant = TestTenant::create(&cluster, 2).await;
        cluster.storage_nodes.iter().for_each(|node| node.host.get_disk().set_capacity(80 * MIB));
        write_until_storage_is_full(&mut loader, COMMIT_INTERVAL / 4).await;
        for version in 0..30 {
            time::sleep(Duration::from_secs(1)).await;
            other_tenant.write_pages(0..PAGES_PER_COMMIT, version).await.unwrap();
        }

        commit_deletion(&loader, 0..PAGES_PER_COMMIT, 2).await.unwrap();
        for version in 3.. {
            if let Err(error) = commit_deletion(&loader, 0..PAGES_PER_COMMIT, version).await {
                assert_eq!(error.code, ErrorCode::StorageFull, "{error}");
                break;
            }
            time::sleep(COMMIT_INTERVAL).await;
        }
        other_tenant.write_pages(0..1, 0).await.unwrap();
    });
}

/// PostgreSQL's commits at its start count as deletions, so its logins depend on this.
#[test]
fn admit_a_bounded_amount_of_deletions_when_another_program_has_filled_the_storage_disks() {
    for available_bytes in [0, 3 * MIB] {
        run_simulation(1, async |simulation| {
            let cluster = TestCluster::start(&simulation).await;
            let mut tenants =
                join_all((0..2).map(|index| TestTenant::create(&cluster, index))).await;
            for tenant in &mut tenants {
                tenant.write_pages(0..PAGES_PER_COMMIT, 0).await.unwrap();
            }
            time::sleep(RECOVERY_TIMEOUT).await;
            for disk in cluster.storage_nodes.iter().map(|node| node.host.get_disk()) {
                disk.set_capacity(disk.get_used_bytes() + available_bytes);
            }
            time::sleep(MAX_RESUMPTION_DELAY).await;
            let error = tenants[0].write_pages(0..1, 1).await.unwrap_err();
            assert_eq!(error.code, ErrorCode::StorageFull, "{error}");

            let mut version = 1;
            while commit_deletion(&tenants[0], 0..80, version).await.is_ok() {
                tenants[0].set_versions(0..80, version);
                assert!(version < 100, "no deletion was refused");
                version += 1;
                time::sleep(Duration::from_secs(1)).await;
            }
            assert!(version > 2, "version={version}");
            time::sleep(RECOVERY_TIMEOUT).await;
            for tenant in &mut tenants {
                commit_deletion(tenant, 0..1, version).await.unwrap();
                tenant.set_versions(0..1, version);
            }
            for node in &cluster.storage_nodes {
                node.host.get_disk().lose_power();
                node.start_process();
            }
            join_all(tenants.iter().map(TestTenant::verify_pages)).await;
        });
    }
}

#[test]
fn leave_a_part_of_the_reserve_to_other_tenants_after_many_small_deletions() {
    check_first_deletions(3);
}

/// A known issue: the reserve is finite.
#[test]
#[should_panic(expected = "the first deletion of the tenant")]
fn expect_failure_deletions_of_many_tenants_exhaust_the_reserve() {
    check_first_deletions(8);
}

/// Leaves only the reserve on the storage disks. Each tenant in turn then deletes until it is refused.
fn check_first_deletions(tenant_count: u128) {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let mut tenants =
            join_all((0..tenant_count).map(|index| TestTenant::create(&cluster, index))).await;
        for tenant in &mut tenants {
            tenant.write_pages(0..PAGES_PER_COMMIT, 0).await.unwrap();
        }
        time::sleep(RECOVERY_TIMEOUT).await;
        for node in &cluster.storage_nodes {
            let (disk, reserve_bytes) =
                (node.host.get_disk(), node.config.memory_budget_bytes / 16);
            disk.set_capacity(disk.get_used_bytes() + reserve_bytes);
        }
        time::sleep(MAX_RESUMPTION_DELAY).await;
        for (index, tenant) in tenants.iter().enumerate() {
            let mut version = 1;
            while commit_deletion(tenant, 0..PAGES_PER_COMMIT, version).await.is_ok() {
                assert!(version < 200, "no deletion was refused");
                version += 1;
                time::sleep(Duration::from_secs(1)).await;
            }
            assert!(version > 1, "the first deletion of the tenant with index={index} was refused");
        }
    });
}

#[test]
fn name_io_errors_as_the_cause_of_a_refusal() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let mut tenant = TestTenant::create(&cluster, 1).await;
        for node in &cluster.storage_nodes {
            node.host.get_disk().set_error_probability(DiskOperation::Write, 1.0);
        }
        tenant.write_pages(0..1, 1).await.unwrap();
        time::sleep(RECOVERY_TIMEOUT).await;
        let error = tenant.write_pages(0..1, 2).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::Unavailable, "{error}");
        assert!(error.message.contains("can write to their disks"), "{error}");
    });
}

#[test]
fn refuse_the_stop_of_a_storage_node_whose_peer_cannot_flush() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let mut tenant = TestTenant::create(&cluster, 1).await;
        tenant.write_pages(0..1, 0).await.unwrap();
        time::sleep(RECOVERY_TIMEOUT).await;
        for node in &cluster.storage_nodes[1..] {
            node.host.get_disk().set_error_probability(DiskOperation::Write, 1.0);
        }
        tenant.write_pages(0..64, 1).await.unwrap();
        time::sleep(Duration::from_secs(120)).await;
        let health = ClusterHealth::collect_health(&cluster.cluster).await;
        let node = health.map.find_node(&cluster.storage_nodes[0].config.descriptor.address);
        let blocker = health.assess_node(node.unwrap()).stop_blocker;
        assert!(blocker.is_some(), "problems={:?}", health.list_problems());
    });
}

#[test]
fn list_failing_flushes_in_the_status() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let mut tenant = TestTenant::create(&cluster, 1).await;
        tenant.write_pages(0..1, 0).await.unwrap();
        time::sleep(RECOVERY_TIMEOUT).await;
        for node in &cluster.storage_nodes {
            node.host.get_disk().set_error_probability(DiskOperation::Write, 1.0);
        }
        write_until_refused(&mut tenant, COMMIT_INTERVAL, ErrorCode::Unavailable).await;
        time::sleep(RECOVERY_TIMEOUT).await;
        let error = tenant.write_pages(0..1, 2).await.unwrap_err();
        let problems = ClusterHealth::collect_health(&cluster.cluster).await.list_problems();
        let flush_problems =
            problems.iter().filter(|problem| problem.contains("cannot write to its disk"));
        assert_eq!(flush_problems.count(), 3, "problems={problems:?}, and a write got: {error}");
        cluster.storage_nodes.iter().for_each(|node| node.host.get_disk().clear_faults());
        time::sleep(RECOVERY_TIMEOUT).await;
        assert_eq!(ClusterHealth::collect_health(&cluster.cluster).await.list_problems(), [""; 0]);
    });
}

#[test]
fn stage_a_deletion_of_a_rationed_tenant() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let mut tenant = TestTenant::create(&cluster, 1).await;
        cluster.storage_nodes.iter().for_each(|node| node.host.get_disk().set_capacity(80 * MIB));
        // A refusal can end with the next flush, because unflushed bytes count four times.
        // Each probe has new content, because the client omits a page that equals its cached one.
        let mut versions = 3..;
        while tenant.write_pages(0..1, versions.next().unwrap()).await.is_ok() {
            write_until_storage_is_full(&mut tenant, Duration::from_secs(1)).await;
            time::sleep(Duration::from_secs(30)).await;
        }
        let page_count = (MAX_RECORD_PAGE_BYTES / 4096) as u32 + PAGES_PER_COMMIT;
        commit_deletion(&tenant, 0..page_count, 2).await.unwrap();
    });
}

/// PostgreSQL's deletions look like its inserts, so its query node refuses statements by the storage state.
#[test]
fn admit_deletions_of_a_rationed_postgres_tenant() {
    check_rationed_postgres_tenant(false);
}

#[test]
fn admit_a_small_deletion_of_a_postgres_tenant_after_a_refused_commit() {
    check_rationed_postgres_tenant(true);
}

fn check_rationed_postgres_tenant(deletes_after_refusal: bool) {
    run_simulation(1, async move |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let mut other_tenant = TestTenant::create(&cluster, 1).await;
        let mut request = create_request(2, "shop");
        request.engine = Engine::Postgres { major_version: 18 };
        let mut address = other_tenant.get_main_address();
        address.tenant_id = cluster.submit_request(&request).await.unwrap().id;
        let client = other_tenant.client.clone();
        let commit_pages = async |pages: Range<u32>| {
            let base = client.open_snapshot(&address, Position::Head).await?;
            let mut commit = CommitBuilder::new(base, Principal::Admin, Vec::new());
            commit.allow_storage_reserve();
            for page_number in pages {
                let halves = [0, 1].map(|version| generate_page(page_number, version));
                commit.write_page(page_number, halves.concat().into()).await?;
            }
            commit.commit(TimelineAttributes { page_count: 1 << 16, engine_tag: 0 }, None).await
        };
        cluster.storage_nodes.iter().for_each(|node| node.host.get_disk().set_capacity(80 * MIB));
        let quota = client.get_tenant_quota(address.tenant_id);
        let mut starts = (0..).step_by(64);
        while quota.get_storage_state() == StorageState::WithinQuota
            && let Some(start) = starts.next()
        {
            commit_pages(start..start + 64).await.unwrap();
            time::sleep(Duration::from_secs(1)).await;
        }
        assert_eq!(quota.get_storage_state(), StorageState::ReserveExhausted);
        commit_pages(0..1).await.unwrap();

        // The share for deletions is limited too.
        for start in starts {
            if let Err(error) = commit_pages(start..start + 64).await {
                assert_eq!(error.code, ErrorCode::StorageFull, "{error}");
                break;
            }
            time::sleep(Duration::from_secs(1)).await;
        }
        other_tenant.write_pages(0..PAGES_PER_COMMIT, 1).await.unwrap();
        if deletes_after_refusal {
            commit_pages(0..1).await.expect("the deletion of one page was refused");
        }
    });
}

#[test]
fn read_the_backlog_on_full_storage_nodes_with_less_memory_than_the_log() {
    run_simulation(1, async |simulation| {
        let mut cluster = TestCluster::start(&simulation).await;
        for node in &mut cluster.storage_nodes {
            node.config.memory_budget_bytes = 8 * MIB;
            node.start_process().await.unwrap();
        }
        let mut tenant = TestTenant::create(&cluster, 1).await;
        tenant.write_pages(0..1, 0).await.unwrap();
        time::sleep(Duration::from_secs(1)).await;
        cluster.storage_nodes.iter().for_each(|node| node.host.pause_process());
        // The next leader gets no report.
        join_all(cluster.log_nodes.iter().map(TestNode::start_process)).await;
        cluster.wait_until_serving().await;
        write_until_refused(&mut tenant, Duration::ZERO, ErrorCode::QuotaExceeded).await;
        for node in &cluster.storage_nodes {
            node.host.get_disk().set_capacity(0);
            node.host.resume_process();
        }
        time::sleep(RECOVERY_TIMEOUT).await;
        tenant.verify_pages().await;
    });
}

#[test]
fn read_the_backlogs_of_all_partitions_on_full_storage_nodes() {
    run_simulation(1, async |simulation| {
        let mut cluster = TestCluster::start(&simulation).await;
        for node in &mut cluster.storage_nodes {
            node.config.memory_budget_bytes = 32 * MIB;
            node.start_process().await.unwrap();
        }
        let mut tenants =
            join_all((0..TENANT_COUNT).map(|index| TestTenant::create(&cluster, index))).await;
        for tenant in &mut tenants {
            tenant.write_pages(0..1, 0).await.unwrap();
        }
        time::sleep(Duration::from_secs(1)).await;
        cluster.storage_nodes.iter().for_each(|node| node.host.pause_process());
        join_all(
            tenants.iter_mut().map(|tenant| {
                write_until_refused(tenant, Duration::ZERO, ErrorCode::QuotaExceeded)
            }),
        )
        .await;
        for node in &cluster.storage_nodes {
            node.host.get_disk().set_capacity(0);
            node.host.resume_process();
        }
        time::sleep(RECOVERY_TIMEOUT).await;
        join_all(tenants.iter().map(TestTenant::verify_pages)).await;
    });
}

#[test]
fn drain_a_node_whose_full_peer_has_never_flushed_a_segment() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        for index in 0..TENANT_COUNT {
            TestTenant::create(&cluster, index).await.write_pages(0..1, 1).await.unwrap();
        }
        cluster.storage_nodes[0].host.get_disk().set_capacity(0);
        for index in 3..5 {
            TestNode::new(&simulation, NodeRole::Storage, index).start_process().await.unwrap();
        }
        let address = &cluster.storage_nodes[1].config.descriptor.address;
        let node_id = cluster.cluster.get_map().find_node(address).unwrap().id;
        cluster.submit_request(&DrainNode { node_id, is_draining: true }).await.unwrap();
        time::sleep(RECOVERY_TIMEOUT).await;
        let health = ClusterHealth::collect_health(&cluster.cluster).await;
        let node = health.map.get_node(node_id).unwrap();
        assert_eq!(health.assess_node(node).replica_count, 0, "the drain has not ended");
    });
}

/// Without the full node, only the source and the target of a balancing move could replace its replica.
#[test]
fn keep_the_failure_domain_of_a_full_node_during_a_balancing_move() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let [full_node, source, _] = &cluster.storage_nodes[..] else { unreachable!() };
        // A hash of the tenant's and the nodes' IDs decides whether a segment moves, and those vary with the trace.
        let map = cluster.cluster.get_map();
        let mut settings = PartitionSettings::from_map(&map, map.partitions[0].id);
        let source_id = map.find_node(&source.config.descriptor.address).unwrap().id;
        let source_node = settings.storage_nodes.iter().find(|node| node.id == source_id).unwrap();
        let target_id = NodeId(map.nodes.last().unwrap().id.0 + 1);
        settings.storage_nodes.push(StorageNode { id: target_id, ..source_node.clone() });
        let (mut tenant_count, mut move_count) = (0, 0);
        while tenant_count < TENANT_COUNT || move_count == 0 {
            let mut tenant = TestTenant::create(&cluster, tenant_count).await;
            tenant.write_pages(0..1, 1).await.unwrap();
            let key = SegmentKey {
                tenant_id: tenant.get_main_address().tenant_id,
                index: SegmentIndex(0),
            };
            move_count += u128::from(settings.place_segment(key, true).contains(&target_id));
            tenant_count += 1;
        }
        full_node.host.get_disk().set_capacity(0);
        let mut target = TestNode::new(&simulation, NodeRole::Storage, 3);
        target.config.descriptor.failure_domain = source.config.descriptor.failure_domain.clone();
        target.start_process().await.unwrap();
        let count_replicas = async |node: &TestNode| {
            let health = ClusterHealth::collect_health(&cluster.cluster).await;
            let info = health.map.find_node(&node.config.descriptor.address).unwrap();
            health.assess_node(info).replica_count as u128
        };
        for _ in 0..RECOVERY_TIMEOUT.as_secs() {
            time::sleep(Duration::from_secs(1)).await;
            assert_eq!(count_replicas(full_node).await, tenant_count);
        }
        assert_eq!(count_replicas(&target).await, move_count, "each move must have begun");

        full_node.host.get_disk().clear_faults();
        time::sleep(2 * RECOVERY_TIMEOUT).await;
        assert_eq!(count_replicas(source).await + count_replicas(&target).await, tenant_count);
    });
}

#[test]
fn drain_full_storage_nodes_that_have_never_flushed_a_segment() {
    for node_count in [2, 3] {
        check_drain(node_count, |node| node.host.get_disk().set_capacity(0));
    }
}

#[test]
fn drain_two_nodes_whose_flushes_fail() {
    check_drain(2, |node| node.host.get_disk().set_error_probability(DiskOperation::Write, 1.0));
}

/// A known issue: the limit on each partition's backlog assumes that segments are spread evenly.
#[test]
#[should_panic(expected = "cannot read segment")]
fn expect_failure_uneven_backlog_blocks_reads_on_full_disks() {
    run_simulation(1, async |simulation| {
        let mut cluster = TestCluster::start(&simulation).await;
        // The first two nodes have a failure domain each, and so hold every segment.
        for index in 3..9 {
            let mut node = TestNode::new(&simulation, NodeRole::Storage, index);
            node.config.descriptor.failure_domain =
                cluster.storage_nodes[2].config.descriptor.failure_domain.clone();
            cluster.storage_nodes.push(node);
        }
        for node in &mut cluster.storage_nodes {
            node.config.memory_budget_bytes = 8 * MIB;
            node.start_process().await.unwrap();
        }
        let mut tenants =
            join_all((0..TENANT_COUNT).map(|index| TestTenant::create(&cluster, index))).await;
        for tenant in &mut tenants {
            tenant.write_pages(0..1, 0).await.unwrap();
        }
        time::sleep(Duration::from_secs(1)).await;
        cluster.storage_nodes.iter().for_each(|node| node.host.pause_process());
        join_all(
            tenants.iter_mut().map(|tenant| {
                write_until_refused(tenant, Duration::ZERO, ErrorCode::QuotaExceeded)
            }),
        )
        .await;
        for node in &cluster.storage_nodes[..2] {
            node.host.get_disk().set_capacity(0);
            node.host.resume_process();
        }
        time::sleep(RECOVERY_TIMEOUT).await;
        join_all(tenants.iter().map(TestTenant::verify_pages)).await;
    });
}

/// Applies `inject_fault` to `node_count` storage nodes before a segment's first flush, and drains them.
fn check_drain(node_count: usize, inject_fault: fn(&TestNode)) {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let mut tenant = TestTenant::create(&cluster, 1).await;
        tenant.write_pages(0..PAGES_PER_COMMIT, 1).await.unwrap();
        let full_nodes = &cluster.storage_nodes[..node_count];
        full_nodes.iter().for_each(inject_fault);
        for (index, node) in full_nodes.iter().enumerate() {
            TestNode::new(&simulation, NodeRole::Storage, 3 + index).start_process().await.unwrap();
            let node_id =
                cluster.cluster.get_map().find_node(&node.config.descriptor.address).unwrap().id;
            cluster.submit_request(&DrainNode { node_id, is_draining: true }).await.unwrap();
        }
        time::sleep(RECOVERY_TIMEOUT).await;
        let health = ClusterHealth::collect_health(&cluster.cluster).await;
        for node in full_nodes {
            let info = health.map.find_node(&node.config.descriptor.address).unwrap();
            assert_eq!(health.assess_node(info).replica_count, 0, "the drain has not ended");
            node.host.crash_process();
        }
        tenant.verify_pages().await;
        tenant.write_pages(0..1, 2).await.unwrap();
    });
}

/// Commits `pages` as the SQLite engine does for a transaction that adds no data.
async fn commit_deletion(tenant: &TestTenant, pages: Range<u32>, version: u32) -> Result<()> {
    let mut commit = CommitBuilder::new(tenant.open_head().await?, Principal::Admin, Vec::new());
    commit.allow_storage_reserve();
    for page_number in pages {
        commit.write_page(page_number, generate_page(page_number, version)).await?;
    }
    let attributes = TimelineAttributes { page_count: tenant.page_count, engine_tag: 0 };
    commit.commit(attributes, None).await.map(drop)
}

async fn write_until_storage_is_full(tenant: &mut TestTenant, commit_interval: Duration) {
    write_until_refused(tenant, commit_interval, ErrorCode::StorageFull).await;
}

async fn write_until_refused(
    tenant: &mut TestTenant,
    commit_interval: Duration,
    expected_code: ErrorCode,
) {
    for start in (0..tenant.page_count).step_by(128) {
        if let Err(error) = tenant.write_pages(start..start + 128, 1).await {
            return assert_eq!(error.code, expected_code, "{error}");
        }
        time::sleep(commit_interval).await;
    }
    panic!("no write was refused");
}

/// A known issue: a device error can be transient, so a node does not treat the file as corrupt.
#[test]
#[should_panic(expected = "is unreadable")]
fn expect_failure_unreadable_wal_prevents_start() {
    run_simulation(0, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let disk = cluster.log_nodes[0].host.get_disk();
        let mut paths = disk.list_files().into_iter().map(|(path, _)| path);
        disk.mark_file_unreadable(&paths.find(|it| it.to_string_lossy().contains("wal-")).unwrap());
        cluster.log_nodes[0].start_process().await.unwrap();
    });
}
