//! Large commits on a network with delay, and on nodes that they saturate.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use futures_util::future::join_all;
use pagefork_controller::PartitionCount;
use pagefork_protocol::{
    cluster::GetPartitionStatus,
    record::{AppendRecord, GetSessionGeneration},
    routing::Routed,
    tenant::{Position, Principal, TimelineAttributes},
};
use pagefork_rpc::Router;
use pagefork_simulated_platform::{Simulation, run_simulation};
use pagefork_store_client::{BranchAddress, CommitBuilder};
use pagefork_types::ErrorCode;
use tokio::time::{self, Instant};

use crate::{
    cluster::TestCluster,
    tenant::{TestTenant, create_client_with_cache, generate_page},
};

/// Returns the virtual megabytes per second of `branch_count` concurrent commits of `page_count` pages.
fn measure_load(branch_count: u32, page_count: u32) -> f64 {
    run_simulation(1, async |simulation| {
        let mut cluster = TestCluster::start(&simulation).await;
        for node in cluster.log_nodes.iter_mut().chain(&mut cluster.storage_nodes) {
            node.config.memory_budget_bytes = 1 << 30;
            node.start_process();
        }
        cluster.wait_until_serving().await;
        let mut tenant = TestTenant::create(&cluster, 1).await;
        tenant.write_pages(0..1, 0).await.unwrap();
        let mut snapshots = Vec::new();
        for name in (0..branch_count).map(|index| format!("load-{index}")) {
            tenant.fork_branch(&name).await.unwrap();
            let branch = BranchAddress { name, ..tenant.get_main_address() };
            snapshots.push(tenant.client.open_snapshot(&branch, Position::Head).await.unwrap());
        }
        simulation.set_network_delay(Duration::from_millis(1)..=Duration::from_millis(1));

        let start = Instant::now();
        let commits = snapshots.into_iter().map(async |base| {
            let mut commit = CommitBuilder::new(base, Principal::Admin, Vec::new());
            for page_number in 0..page_count {
                commit.write_page(page_number, generate_page(page_number, 1)).await.unwrap();
            }
            commit.commit(TimelineAttributes { page_count, engine_tag: 0 }, None).await.unwrap();
        });
        join_all(commits).await;
        f64::from(branch_count * page_count) * 4096e-6 / start.elapsed().as_secs_f64()
    })
}

#[test]
fn load_100_megabytes_per_second_in_one_commit_or_many() {
    for (branch_count, page_count) in [(1, 50_000), (32, 1000)] {
        let rate = measure_load(branch_count, page_count);
        println!("branch_count={branch_count}: {rate:.0} MB/s");
        assert!(rate > 100.0, "branch_count={branch_count} loaded {rate} MB/s");
    }
}

#[test]
fn keep_only_the_unchanged_pages_cached_after_a_large_commit() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let mut tenant = TestTenant::create(&cluster, 1).await;
        tenant.client =
            create_client_with_cache(&cluster.query_host, cluster.cluster.clone(), 64 << 20);
        let commit_pages = async |page_numbers: Vec<u32>, page_count| {
            let base = tenant.open_head().await;
            let mut commit = CommitBuilder::new(base.unwrap(), Principal::Admin, Vec::new());
            for page_number in page_numbers {
                commit
                    .write_page(page_number, generate_page(page_number, page_count as _))
                    .await
                    .unwrap();
            }
            commit.commit(TimelineAttributes { page_count, engine_tag: 0 }, None).await.unwrap()
        };
        commit_pages(vec![701, 702, 2000], 2001).await;
        // It has pages on both sides of page 701, and truncates page 2000.
        let head = commit_pages((0..1100).filter(|&it| it != 701).collect(), 1100).await;
        assert_eq!(head.get_cached_page(701), Some(generate_page(701, 2001)));
        assert_eq!(head.read_page(702).await.unwrap(), generate_page(702, 1100));
        let head = commit_pages(vec![2001], 2002).await;
        assert!(head.read_page(2000).await.unwrap().iter().all(|&byte| byte == 0));
    });
}

async fn start_single_partition(simulation: &Simulation) -> TestCluster {
    TestCluster::start_with_configuration(simulation, |node| {
        node.config.memory_budget_bytes = 4 << 30;
        node.controller_config.partition_count = PartitionCount::Fixed(1);
    })
    .await
}

#[test]
fn slow_120_concurrent_loads_and_fail_none() {
    run_simulation(1, async |simulation| {
        let cluster = start_single_partition(&simulation).await;
        let mut tenants = join_all((0..120).map(|index| TestTenant::create(&cluster, index))).await;
        let client = tenants[0].client.clone();
        // The log then admits about 5 MB a second.
        let delay = Duration::from_millis(100);
        simulation.set_network_delay(delay..=delay);
        let loads = tenants.iter_mut().map(async |tenant| {
            tenant.client = client.clone();
            tenant.write_pages(0..500, 1).await
        });
        let errors = Vec::from_iter(join_all(loads).await.into_iter().filter_map(Result::err));
        assert!(errors.is_empty(), "error_count={}: {}", errors.len(), errors[0]);
    });
}

#[test]
fn wait_for_a_commit_only_while_its_delivery_advances() {
    run_simulation(1, async |simulation| {
        let cluster = start_single_partition(&simulation).await;
        let mut tenant = TestTenant::create(&cluster, 1).await;
        tenant.write_pages(0..1, 0).await.unwrap();
        let delay_delivery = |delay| {
            for (log_node, node) in (cluster.log_nodes.iter())
                .flat_map(|it| cluster.storage_nodes.iter().map(move |node| (it, node)))
            {
                simulation.delay_responses(&log_node.host, &node.host, delay);
            }
        };
        delay_delivery(Duration::from_millis(600));
        // The chunks then pass through the log, so the commit precedes their delivery.
        simulation.block_link(&cluster.query_host, &cluster.storage_nodes[0].host);
        tenant.write_pages(0..4000, 1).await.unwrap();
        let start_time = Instant::now();
        tenant.verify_pages().await;
        assert!(start_time.elapsed() > Duration::from_secs(12), "{:?}", start_time.elapsed());

        tenant.write_pages(0..4000, 2).await.unwrap();
        let snapshot = tenant.open_head().await.unwrap();
        cluster.log_nodes.iter().for_each(|node| node.host.crash_process());
        let read = time::timeout(Duration::from_secs(15), snapshot.read_page_uncached(0));
        assert_eq!(read.await.unwrap().unwrap_err().code, ErrorCode::Unavailable);
    });
}

#[test]
fn send_a_large_record_to_no_follower_while_the_leader_holds_it() {
    run_simulation(1, async |simulation| {
        let cluster = start_single_partition(&simulation).await;
        let mut tenant = TestTenant::create(&cluster, 1).await;
        tenant.write_pages(0..64, 0).await.unwrap();
        let base = tenant.open_head().await.unwrap();
        // The followers become mock servers, which count records. The leader commits nothing without them.
        let record_count = Arc::new(AtomicUsize::new(0));
        let partition_id = tenant.get_main_address().tenant_id.get_initial_partition_id();
        let mut followers = Vec::new();
        for node in &cluster.log_nodes {
            let (address, request) =
                (&node.config.descriptor.address, GetPartitionStatus { partition_id });
            let response = cluster.cluster.get_rpc_client().send_request(address, &request);
            followers.extend(response.await.err().map(|refusal| (node, address, refusal)));
        }
        assert_eq!(followers.len(), 2);
        for (node, address, refusal) in followers {
            let mut router = Router::default();
            router.add_route(refusal.clone(), async |error, _: GetSessionGeneration| Err(error));
            let state = (refusal, record_count.clone());
            router.add_route(state, async |(error, count), _: Routed<AppendRecord>| {
                count.fetch_add(1, Ordering::Relaxed);
                Err(error)
            });
            let listener = node.host.start_process().network.listen(address).await.unwrap();
            node.host.spawn_task(router.serve(listener));
        }
        let commit = tenant.commit_pages(base, 0..64, 1);
        time::timeout(Duration::from_millis(450), commit).await.unwrap_err();
        assert_eq!(record_count.load(Ordering::Relaxed), 0);
    });
}
