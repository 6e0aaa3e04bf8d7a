//! A light tenant beside tenants that saturate its log partition.

use std::time::Duration;

use futures_util::future::join_all;
use pagefork_protocol::{
    cluster::NodeRole,
    quota::Quota,
    record::Record,
    tenant::{Position, Principal, TenantSettingsUpdate},
};
use pagefork_scheduler::Isolation;
use pagefork_simulated_platform::run_simulation;
use pagefork_types::ErrorCode;
use tokio::time::{self, Instant};

use crate::{
    cluster::{TestCluster, TestNode},
    tenant::{TestTenant, create_client},
};

/// Returns a tenant that no quota slows, in the partition of `neighbor`.
async fn create_heavy_tenant(
    cluster: &TestCluster,
    neighbor: &TestTenant,
    seed: u128,
) -> TestTenant {
    let partition_id = neighbor.get_main_address().tenant_id.get_initial_partition_id();
    for index in seed * 1000..(seed + 1) * 1000 {
        let tenant = TestTenant::create(cluster, index).await;
        let tenant_id = tenant.get_main_address().tenant_id;
        if tenant_id.get_initial_partition_id() == partition_id {
            let quota = Quota::NAMES.map(|_| Some(Quota::MAX_VALUE)).into();
            let record = Record::UpdateTenant(TenantSettingsUpdate { quota, ..Default::default() });
            tenant.client.append_record(tenant_id, Principal::Admin, record, None).await.unwrap();
            return tenant;
        }
    }
    panic!("no tenant was placed in partition_id={partition_id}");
}

fn set_log_disk_delay(cluster: &TestCluster, delay: Duration) {
    cluster.log_nodes.iter().for_each(|node| node.host.set_job_delay(delay..=delay));
}

/// Returns the longest time from the start of a light commit until a storage node has served its page.
fn measure_light_commits(isolation: Isolation) -> Duration {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start_with_isolation(&simulation, isolation).await;
        let mut light = TestTenant::create(&cluster, 1).await;
        let mut loader = create_heavy_tenant(&cluster, &light, 1).await;
        let forker = create_heavy_tenant(&cluster, &light, 2).await;
        light.write_pages(0..1, 0).await.unwrap();
        set_log_disk_delay(&cluster, Duration::from_millis(20));
        let forks = join_all((0..12_000).map(async |index| {
            forker.fork_branch(&format!("branch-{index}")).await.unwrap();
        }));
        let write_lightly = async {
            let mut max_latency = Duration::ZERO;
            for version in 1..10 {
                let start = Instant::now();
                light.write_pages(0..1, version).await.unwrap();
                light.verify_pages().await;
                max_latency = max_latency.max(start.elapsed());
            }
            max_latency
        };
        let (_, load_result, max_latency) = tokio::join!(biased; tokio::task::unconstrained(forks), loader.write_pages(0..4000, 1), write_lightly);
        load_result.unwrap();
        loader.verify_pages().await;
        max_latency
    })
}

#[test]
fn commit_ahead_of_a_bulk_load_and_a_branch_storm() {
    let latencies = [Isolation::Enabled, Isolation::Disabled].map(measure_light_commits);
    println!("{latencies:?}");
    assert!(latencies[0] < Duration::from_millis(150), "{latencies:?}");
    assert!(latencies[1] > 3 * latencies[0], "{latencies:?}");
}

#[test]
fn refuse_overload_without_retries_and_apply_nothing_that_was_refused() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let mut light = TestTenant::create(&cluster, 1).await;
        let forker = create_heavy_tenant(&cluster, &light, 1).await;
        set_log_disk_delay(&cluster, Duration::from_millis(20));
        let start = Instant::now();
        let forks = join_all((0..20_000).map(async |index| {
            let name = format!("branch-{index}");
            (forker.fork_branch(&name).await, name, start.elapsed())
        }));
        let write_lightly = async {
            time::sleep(Duration::from_millis(30)).await;
            light.write_pages(0..1, 0).await.unwrap();
        };
        let (results, ()) = tokio::join!(biased; tokio::task::unconstrained(forks), write_lightly);
        let refusals: Vec<_> = (results.into_iter())
            .filter_map(|(result, name, delay)| Some((result.err()?, name, delay)))
            .collect();
        assert!((1..10_000).contains(&refusals.len()), "refusal_count={}", refusals.len());
        for (error, name, delay) in refusals.iter().step_by(100) {
            assert!(error.code == ErrorCode::Unavailable && error.message.contains("overloaded"));
            assert!(*delay < Duration::from_millis(100), "{delay:?}: {error}");
            let code = forker.delete_branch(name).await.unwrap_err().code;
            assert_eq!(code, ErrorCode::BranchNotFound);
        }
    });
}

#[test]
fn recover_lookups_after_a_stall_on_a_link_with_limited_bandwidth() {
    const FORK_INTERVAL: Duration = Duration::from_millis(1);
    const LOOKUP_INTERVAL: Duration = Duration::from_millis(20);
    const LOOKUP_COUNT: u32 = 400;
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let tenant = TestTenant::create(&cluster, 1).await;
        let node = TestNode::new(&simulation, NodeRole::Query, 1);
        let client = create_client(&node.host, node.start_process().await.unwrap());
        let branch = tenant.get_main_address();
        client.open_snapshot(&branch, Position::Head).await.unwrap();
        let log_hosts = || cluster.log_nodes.iter().map(|node| &node.host);
        log_hosts().for_each(|host| simulation.limit_response_rate(&node.host, host, 40_000));

        let start_time = Instant::now();
        let forks = join_all((0..32).map(async |connection_index| {
            let mut interval = time::interval(FORK_INTERVAL * 32);
            for index in 0.. {
                interval.tick().await;
                tenant.fork_branch(&format!("fork-{connection_index}-{index}")).await.unwrap();
            }
        }));
        let lookups = join_all((0..LOOKUP_COUNT).map(async |index| {
            let arrival_time = start_time + LOOKUP_INTERVAL * index;
            time::sleep_until(arrival_time).await;
            let delay = Duration::from_secs((index == LOOKUP_COUNT / 4).into());
            log_hosts().for_each(|host| simulation.delay_responses(&node.host, host, delay));
            let result = client.open_snapshot(&branch, Position::Head).await;
            result.map(|_| arrival_time.elapsed())
        }));
        let latencies = tokio::select! {
            biased;
            latencies = lookups => latencies,
            _ = forks => unreachable!("the forks do not end"),
        };
        let quarters = Vec::from_iter(latencies.chunks(LOOKUP_COUNT as usize / 4));
        for quarter_index in [0, 3] {
            for latency in quarters[quarter_index] {
                let is_short = latency.as_ref().is_ok_and(|latency| latency.as_millis() < 100);
                assert!(is_short, "quarter_index={quarter_index}: {latency:?}");
            }
        }
    });
}
