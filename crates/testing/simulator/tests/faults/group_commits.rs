//! The groups of queued commits, and their errors when a group or a predecessor fails.

use std::time::Duration;

use futures_util::future::join_all;
use pagefork_protocol::directory::DeleteTenant;
use pagefork_simulated_platform::run_simulation;
use pagefork_store_client::CommitBuilder;
use pagefork_types::{ErrorCode, Result};
use tokio::time;

use crate::{
    cluster::{RECOVERY_TIMEOUT, TestCluster},
    tenant::{TestTenant, generate_page},
};

async fn commit_through_queue(tenant: &TestTenant, version: u32, is_deletion: bool) -> Result<()> {
    let address = tenant.get_main_address();
    let (base, lock) = tenant.client.join_write_queue(&address, RECOVERY_TIMEOUT).await?;
    let attributes = base.get_info().attributes;
    let mut commit = CommitBuilder::new(base, address.principal, Vec::new());
    if is_deletion {
        commit.allow_storage_reserve();
    }
    commit.write_page(0, generate_page(0, version)).await?;
    commit.commit(attributes, Some(lock)).await.map(drop)
}

#[test]
fn give_each_commit_its_own_outcome_after_full_disks_refuse_their_group() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let mut tenant = TestTenant::create(&cluster, 1).await;
        tenant.write_pages(0..1, 0).await.unwrap();
        time::sleep(RECOVERY_TIMEOUT).await;
        for disk in cluster.storage_nodes.iter().map(|node| node.host.get_disk()) {
            disk.set_capacity(disk.get_used_bytes());
        }
        time::sleep(RECOVERY_TIMEOUT).await;
        let commits = (1..=4).map(|version| commit_through_queue(&tenant, version, version <= 2));
        let results = join_all(commits).await.into_iter().map(|it| it.map_err(|error| error.code));
        assert_eq!(
            Vec::from_iter(results),
            [Ok(()), Ok(()), Err(ErrorCode::StorageFull), Err(ErrorCode::HeadMoved)]
        );
        tenant.set_versions(0..1, 2);
        tenant.verify_pages().await;
    });
}

#[test]
fn report_no_outage_to_commits_that_race_with_a_purge() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let mut errors = Vec::new();
        for index in 0..400 {
            let mut tenant = TestTenant::create(&cluster, index).await;
            tenant.write_pages(0..1, 0).await.unwrap();
            let commits = join_all((1..60).map(async |version| {
                time::sleep(Duration::from_millis(version.into())).await;
                commit_through_queue(&tenant, version, false).await.err()
            }));
            let name = format!("tenant-{index}");
            let request = DeleteTenant { request_key: 1000 + index, name, purge: true };
            let (results, purge_result) =
                tokio::join!(biased; commits, cluster.submit_request(&request));
            purge_result.unwrap();
            errors.extend(results.into_iter().flatten());
            // The race is rare, so the test continues until it has occurred.
            if index >= 39 && errors.iter().any(|error| error.code == ErrorCode::OutcomeUnknown) {
                break;
            }
        }
        assert_eq!(errors.iter().find(|error| error.code == ErrorCode::Unavailable), None);
        assert!(errors.iter().any(|error| error.code == ErrorCode::OutcomeUnknown));
    });
}

/// A committer is one waiter for the lock, however many nodes' writes it has queued.
#[test]
fn commit_all_writes_that_have_queued_during_a_long_wait_for_the_lock() {
    const WRITER_COUNT: u64 = 30;
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let mut tenant = TestTenant::create(&cluster, 1).await;
        tenant.write_pages(0..1, 0).await.unwrap();
        let (client, address) = (&tenant.client, tenant.get_main_address());
        let (_, first_lock) = client.lock_branch(&address, RECOVERY_TIMEOUT).await.unwrap();
        let run_writer = async |_| {
            let (base, lock) = client.join_write_queue(&address, RECOVERY_TIMEOUT).await.unwrap();
            let mut attributes = base.get_info().attributes;
            attributes.engine_tag += 1;
            time::sleep(Duration::from_millis(2)).await;
            let commit = CommitBuilder::new(base, address.principal, Vec::new());
            commit.commit(attributes, Some(lock)).await.unwrap();
        };
        let release_lock = async {
            time::sleep(Duration::from_millis(600)).await;
            drop(first_lock);
        };
        let take_next_lock = async {
            time::sleep(Duration::from_millis(300)).await;
            let (head, _) = client.lock_branch(&address, RECOVERY_TIMEOUT).await.unwrap();
            assert_eq!({ head.get_info().attributes.engine_tag }, WRITER_COUNT);
        };
        tokio::join!(biased; join_all((0..WRITER_COUNT).map(run_writer)), release_lock, take_next_lock);
    });
}
