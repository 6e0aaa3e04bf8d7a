//! Writers that are delayed, or that fail while they hold or wait for a branch lock.

use std::time::Duration;

use futures_util::future::join_all;
use pagefork_protocol::{
    cluster::NodeRole,
    lookup::LOCK_LEASE_DURATION,
    record::{MIN_GENERATION_DURATION, STAGE_TIMEOUT},
    tenant::TimelineAttributes,
};
use pagefork_simulated_platform::run_simulation;
use pagefork_store_client::CommitBuilder;
use pagefork_types::ErrorCode;
use tokio::time::{self, Instant};

use crate::{
    cluster::{TestCluster, TestNode},
    tenant::{TestTenant, create_client, generate_page},
};

const LOCK_TIMEOUT: Duration = Duration::from_secs(300);

#[test]
fn refuse_a_delayed_writer_whichever_log_node_fails_meanwhile() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let mut tenant = TestTenant::create(&cluster, 1).await;
        for (node, version) in cluster.log_nodes.iter().zip(1..) {
            let delayed_base = tenant.open_head().await.unwrap();
            tenant.write_pages(0..1, version).await.unwrap();
            node.host.get_disk().lose_power();
            let result = tenant.commit_pages(delayed_base, 0..1, 0).await;
            assert_eq!(result.unwrap_err().code, ErrorCode::HeadMoved);
            tenant.verify_pages().await;
            node.start_process();
            cluster.wait_until_serving().await;
        }
    });
}

#[test]
fn release_a_lock_whose_renewal_follows_its_commit() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let tenant = TestTenant::create(&cluster, 1).await;
        let (address, delay) = (tenant.get_main_address(), Duration::from_millis(20));
        simulation.set_network_delay(delay..=delay);
        // Some of these commits have been applied, and not yet acknowledged, when the first renewal is sent.
        for hold_ms in (600..900).step_by(10) {
            let (base, lock) = tenant.client.lock_branch(&address, Duration::ZERO).await.unwrap();
            time::sleep(Duration::from_millis(hold_ms)).await;
            let attributes = base.get_info().attributes;
            let commit = CommitBuilder::new(base, address.principal, Vec::new());
            commit.commit(attributes, Some(lock)).await.unwrap();
            time::sleep(10 * delay).await;
        }
    });
}

#[test]
fn skip_the_lock_waiters_of_failed_query_nodes() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let tenant = TestTenant::create(&cluster, 1).await;
        let address = tenant.get_main_address();
        let (_, lock) = tenant.client.lock_branch(&address, LOCK_TIMEOUT).await.unwrap();
        let nodes = [1, 2, 3].map(|index| TestNode::new(&simulation, NodeRole::Query, index));
        for node in &nodes {
            let handle = node.start_process().await.unwrap();
            let (host, address) = (node.host.clone(), address.clone());
            node.host.spawn_task(async move {
                let client = create_client(&host, handle);
                join_all((0..20).map(|_| client.lock_branch(&address, LOCK_TIMEOUT))).await;
            });
        }
        time::sleep(2 * LOCK_LEASE_DURATION).await;

        nodes[0].host.crash_process();
        nodes[1].host.pause_process();
        let log_hosts: Vec<_> = cluster.log_nodes.iter().map(|node| node.host.clone()).collect();
        simulation.partition_network(std::slice::from_ref(&nodes[2].host), &log_hosts);
        drop(lock);
        let start = Instant::now();
        tenant.client.lock_branch(&address, LOCK_TIMEOUT).await.unwrap();
        let max_wait = LOCK_LEASE_DURATION + Duration::from_millis(200);
        assert!(start.elapsed() < max_wait, "virtual time: {:?}", start.elapsed());
    });
}

#[test]
fn keep_the_order_of_lock_waiters_for_longer_than_a_lease() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let tenant = TestTenant::create(&cluster, 1).await;
        let address = tenant.get_main_address();
        let grant_times = join_all((0..5).map(async |index| {
            time::sleep(index * LOCK_LEASE_DURATION).await;
            let _lock = tenant.client.lock_branch(&address, LOCK_TIMEOUT).await.unwrap();
            let grant_time = Instant::now();
            time::sleep(LOCK_LEASE_DURATION.mul_f64(2.5)).await;
            grant_time
        }))
        .await;
        let is_exclusive =
            |earlier: &Instant, later: &Instant| *earlier + 2 * LOCK_LEASE_DURATION < *later;
        assert!(grant_times.is_sorted_by(is_exclusive), "{grant_times:?}");
    });
}

#[test]
fn keep_the_stage_of_a_writer_that_waits_for_its_next_page() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let tenant = TestTenant::create(&cluster, 1).await;
        let (base, page_count) = (tenant.open_head().await.unwrap(), 400);
        let mut commit = CommitBuilder::new(base, tenant.get_main_address().principal, Vec::new());
        for page_number in 0..page_count {
            commit.write_page(page_number, generate_page(page_number, 1)).await.unwrap();
        }
        time::sleep(2 * STAGE_TIMEOUT).await;
        let head = commit.commit(TimelineAttributes { page_count, engine_tag: 0 }, None).await;
        assert!(head.unwrap().read_page_uncached(250).await.unwrap() == generate_page(250, 1));
    });
}

#[test]
fn accept_a_writer_that_was_idle_for_several_session_generations() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let mut tenant = TestTenant::create(&cluster, 1).await;
        tenant.write_pages(0..1, 0).await.unwrap();
        let busy_client = create_client(&cluster.query_host, cluster.cluster.clone());
        let idle_client = std::mem::replace(&mut tenant.client, busy_client);
        for version in 1..=2 {
            time::sleep(MIN_GENERATION_DURATION + Duration::from_secs(1)).await;
            tenant.write_pages(0..1, version).await.unwrap();
        }
        tenant.client = idle_client;
        tenant.write_pages(0..1, 3).await.unwrap();
    });
}

#[test]
fn report_an_expired_stage_as_retryable() {
    // With more pages, a chunk finds the stage missing. Otherwise the last chunk or the commit does.
    for remaining_page_count in [0, 2000] {
        run_simulation(1, async |simulation| {
            let cluster = TestCluster::start(&simulation).await;
            let mut tenant = TestTenant::create(&cluster, 1).await;
            let base = tenant.open_head().await.unwrap();
            let mut commit =
                CommitBuilder::new(base, tenant.get_main_address().principal, Vec::new());
            for page_number in 0..400 {
                commit.write_page(page_number, generate_page(page_number, 1)).await.unwrap();
            }
            time::sleep(Duration::from_secs(1)).await;
            let log_hosts = Vec::from_iter(cluster.log_nodes.iter().map(|node| node.host.clone()));
            simulation.partition_network(std::slice::from_ref(&cluster.query_host), &log_hosts);
            time::sleep(2 * STAGE_TIMEOUT).await;
            simulation.heal_network();

            let page_count = 400 + remaining_page_count;
            let finish_commit = async {
                for page_number in 400..page_count {
                    commit.write_page(page_number, generate_page(page_number, 1)).await?;
                }
                commit
                    .commit(TimelineAttributes { page_count, engine_tag: 0 }, None)
                    .await
                    .map(drop)
            };
            let error = finish_commit.await.unwrap_err();
            assert!(
                error.code == ErrorCode::Unavailable && error.message.contains("stage_id="),
                "{error:?}"
            );
            tenant.write_pages(0..page_count, 2).await.unwrap();
            tenant.verify_pages().await;
        });
    }
}

#[test]
fn keep_the_lock_while_a_bulk_read_crosses_a_slow_link() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let mut tenant = TestTenant::create(&cluster, 1).await;
        tenant.write_pages(0..768, 1).await.unwrap();
        // The limit applies only to open connections, and this read uses every replica.
        tenant.open_head().await.unwrap().read_range_uncached(0..768).await.unwrap();
        for node in &cluster.storage_nodes {
            simulation.limit_response_rate(&cluster.query_host, &node.host, 200 << 10);
        }
        let address = tenant.get_main_address();
        let (head, lock) = tenant.client.lock_branch(&address, LOCK_TIMEOUT).await.unwrap();
        let checked_head = head.clone();
        lock.set_stall_check(move || checked_head.has_stalled_read());
        tokio::select! {
            biased;
            _ = tenant.client.lock_branch(&address, LOCK_TIMEOUT) => panic!("the reader lost its lock"),
            pages = head.read_range_uncached(0..256) => assert!(pages.unwrap()[255] == generate_page(255, 1)),
        }
    });
}

#[test]
#[should_panic(expected = "the stalled reader kept its lock")]
fn expect_failure_another_scan_keeps_the_lock_of_a_stalled_reader() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let mut tenant = TestTenant::create(&cluster, 1).await;
        tenant.write_pages(0..768, 1).await.unwrap();
        let former_head = tenant.open_head().await.unwrap();
        former_head.read_range_uncached(0..768).await.unwrap();
        for node in &cluster.storage_nodes {
            simulation.limit_response_rate(&cluster.query_host, &node.host, 1 << 20);
            cluster.log_nodes.iter().for_each(|it| simulation.block_link(&it.host, &node.host));
        }
        // No storage node receives this commit, so only the reads of the former head progress.
        tenant.write_pages(0..1, 2).await.unwrap();
        let address = tenant.get_main_address();
        let (head, lock) = tenant.client.lock_branch(&address, LOCK_TIMEOUT).await.unwrap();
        let checked_head = head.clone();
        lock.set_stall_check(move || checked_head.has_stalled_read());
        let repeat_scan = async {
            loop {
                former_head.read_range_uncached(0..768).await.unwrap();
            }
        };
        tokio::select! {
            biased;
            _ = tenant.client.lock_branch(&address, LOCK_TIMEOUT) => {}
            result = head.read_range_uncached(0..256) => {
                result.unwrap_err();
                panic!("the stalled reader kept its lock until its read failed");
            }
            () = repeat_scan => {}
        }
    });
}

#[test]
fn keep_a_lock_from_its_waiters_through_an_election() {
    for delay_ms in (0..800).step_by(100) {
        run_simulation(1, async |simulation| {
            let cluster = TestCluster::start(&simulation).await;
            let tenant = TestTenant::create(&cluster, 1).await;
            let (client, address) = (&tenant.client, tenant.get_main_address());
            for node in &cluster.log_nodes {
                let (_, lock) = client.lock_branch(&address, LOCK_TIMEOUT).await.unwrap();
                let hold_lock = async {
                    time::sleep(Duration::from_millis(delay_ms + 50)).await;
                    node.host.crash_process();
                    time::sleep(2 * LOCK_LEASE_DURATION).await;
                    drop(lock);
                    Instant::now()
                };
                let wait_for_lock = async {
                    client.lock_branch(&address, LOCK_TIMEOUT).await.unwrap();
                    Instant::now()
                };
                let (release_time, grant_time) = tokio::join!(biased; hold_lock, wait_for_lock);
                assert!(release_time <= grant_time, "delay_ms={delay_ms}");
                node.start_process();
                cluster.wait_until_serving().await;
            }
        });
    }
}

#[test]
#[should_panic(expected = "a new writer took the lock")]
fn expect_failure_new_writer_overtakes_a_holder_after_an_election() {
    for delay_ms in (0..800).step_by(100) {
        run_simulation(1, async |simulation| {
            let cluster = TestCluster::start(&simulation).await;
            let tenant = TestTenant::create(&cluster, 1).await;
            let (client, address) = (&tenant.client, tenant.get_main_address());
            for node in &cluster.log_nodes {
                let _lock = client.lock_branch(&address, LOCK_TIMEOUT).await.unwrap();
                time::sleep(Duration::from_millis(delay_ms)).await;
                node.host.crash_process();
                let result = client.lock_branch(&address, Duration::ZERO).await;
                assert!(result.is_err(), "a new writer took the lock after delay_ms={delay_ms}");
                node.start_process();
                cluster.wait_until_serving().await;
            }
        });
    }
}

#[test]
fn update_the_cached_pages_of_a_writer_with_its_grant_of_the_lock() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let first = TestTenant::create(&cluster, 1).await;
        let second = first.connect_through(&TestNode::new(&simulation, NodeRole::Query, 1)).await;
        let (address, mut pages) = (first.get_main_address(), [0, 1].map(|_| vec![7; 4096]));
        for (offset, tenant) in [&first, &second, &second, &first, &second].into_iter().enumerate()
        {
            let (head, lock) = tenant.client.lock_branch(&address, LOCK_TIMEOUT).await.unwrap();
            let mut commit = CommitBuilder::new(head.clone(), address.principal, Vec::new());
            for (page_number, page) in (0..).zip(&mut pages) {
                match offset {
                    0 => {}
                    1 => assert_eq!(head.read_page(page_number).await.unwrap(), *page),
                    _ => assert_eq!(head.get_cached_page(page_number).unwrap(), *page),
                }
                page[offset] = page_number as u8;
                commit.write_page(page_number, page.clone().into()).await.unwrap();
            }
            let attributes = TimelineAttributes { page_count: 2, engine_tag: 0 };
            commit.commit(attributes, Some(lock)).await.unwrap();
        }
    });
}
