//! Noisy tenants beside quiet ones. Every duration is in virtual time. Where a test also runs without
//! isolation, that run must violate the bound.

use std::{cell::Cell, ops::Range, time::Duration};

use futures_util::future::join_all;
use pagefork_layers::tenant_model::{Position, ROOT_TIMELINE_ID as ROOT_ID};
use pagefork_scheduler::Isolation;
use pagefork_simulated_platform::{Simulation, run_simulation};
use pagefork_storage::{
    StorageConfig,
    admin::{DropCaches, FlushEverything},
};
use pagefork_types::{PageNumber, Result};
use tokio::time::{self, Instant};

use crate::cluster::{LAYOUT, MEMORY_BUDGET_BYTES, TestCluster, wait_until};

const QUIET_TENANTS: Range<u64> = 100..150;
const QUIET_PAGE_COUNT: PageNumber = 32;
const QUIET_READ_INTERVAL: Duration = Duration::from_millis(10);
const QUIET_READ_COUNT: u32 = 1500;
const MAX_QUIET_P99: Duration = Duration::from_millis(20);
const DISK_BYTES_PER_SECOND: u64 = 8 << 20;
const SEGMENT_PAGES: PageNumber = LAYOUT.pages_per_segment;

async fn load_pages(cluster: &TestCluster, tenant: u64, pages: Range<PageNumber>) -> Position {
    let position = cluster.overwrite_pages(tenant, pages);
    cluster.deliver_records(0, tenant).await;
    position
}

async fn read_pages(cluster: &TestCluster, tenant: u64, pages: Range<PageNumber>) -> Result<()> {
    let position = cluster.get_tenant(tenant).get_head(ROOT_ID);
    let request = cluster.get_tenant(tenant).create_read(position, pages.collect()).unwrap();
    let response = cluster.call(0, &request).await?;
    assert!(cluster.get_tenant(tenant).is_exact(&request, &response));
    Ok(())
}

/// Returns a cluster with the quiet tenants on the disk, and a cache that holds little of them.
async fn start_capped_cluster(
    simulation: &Simulation,
    isolation: Isolation,
    configure: impl FnOnce(&mut StorageConfig),
) -> TestCluster {
    let mut cluster = TestCluster::start(simulation, |config| {
        (config.store.isolation, config.cache_bytes) = (isolation, Some(256 << 10));
        config.min_bulk_bytes_per_second = DISK_BYTES_PER_SECOND / 4;
        configure(config);
    })
    .await;
    // What remains is the time that a read waits for the disk.
    simulation.set_network_delay(Duration::ZERO..=Duration::ZERO);
    cluster.disk_bytes_per_second = Some(DISK_BYTES_PER_SECOND);
    cluster.restart_node(0).await;
    for tenant in QUIET_TENANTS {
        load_pages(&cluster, tenant, 0..QUIET_PAGE_COUNT).await;
    }
    cluster.call(0, &FlushEverything).await.unwrap();
    cluster
}

/// Returns the latencies of `read_count` open-loop reads, round-robin over the quiet tenants, while `noise` runs.
async fn measure_quiet_latencies(
    cluster: &TestCluster,
    read_count: u32,
    noise: impl Future<Output: Sized>,
) -> Vec<Duration> {
    let start = Instant::now();
    let reads = (0..read_count).map(async |index| {
        let arrival_time = start + QUIET_READ_INTERVAL * index;
        time::sleep_until(arrival_time).await;
        let tenant_count = (QUIET_TENANTS.end - QUIET_TENANTS.start) as u32;
        let tenant = QUIET_TENANTS.start + u64::from(index % tenant_count);
        let page_number = index / tenant_count % QUIET_PAGE_COUNT;
        read_pages(cluster, tenant, page_number..page_number + 1).await.unwrap();
        arrival_time.elapsed()
    });
    tokio::select! {
            biased;
            latencies = join_all(reads) => latencies,
            _ = noise => unreachable!("the noise does not end"),
    }
}

/// Returns the p99 of open-loop quiet reads, without the first fifth, while `noise` runs.
async fn measure_quiet_p99(cluster: &TestCluster, noise: impl Future<Output: Sized>) -> Duration {
    let latencies = measure_quiet_latencies(cluster, QUIET_READ_COUNT, noise).await;
    compute_p99(latencies[latencies.len() / 5..].to_vec())
}

fn compute_p99(mut latencies: Vec<Duration>) -> Duration {
    latencies.sort();
    latencies[latencies.len() * 99 / 100]
}

fn check_bound(isolation: Isolation, p99: Duration) {
    assert_eq!(p99 <= MAX_QUIET_P99, isolation.is_enabled(), "{isolation:?}: p99={p99:?}");
}

#[test]
fn keep_quiet_reads_fast_during_floods_of_large_and_small_reads() {
    const CONNECTION_COUNT: u32 = 80;
    for (tenant_count, read_page_count) in [(1, SEGMENT_PAGES), (20, 64), (1, 1), (5, 2)] {
        for isolation in [Isolation::Enabled, Isolation::Disabled] {
            run_simulation(1, async |simulation| {
                let cluster = start_capped_cluster(&simulation, isolation, |_| ()).await;
                let page_count = 20 / tenant_count * SEGMENT_PAGES;
                for tenant in 0..tenant_count {
                    load_pages(&cluster, tenant.into(), 0..page_count).await;
                }
                cluster.call(0, &FlushEverything).await.unwrap();
                let start_bytes = cluster.get_statistics(0).await.store.disk_read_bytes;
                let flood = join_all((0..CONNECTION_COUNT).map(async |connection| {
                    for index in connection * 61.. {
                        let start = index * 7 * read_page_count % page_count;
                        let tenant = (connection % tenant_count).into();
                        read_pages(&cluster, tenant, start..start + read_page_count).await.unwrap();
                    }
                }));
                let start = Instant::now();
                check_bound(isolation, measure_quiet_p99(&cluster, flood).await);
                let read_bytes =
                    cluster.get_statistics(0).await.store.disk_read_bytes - start_bytes;
                let capacity_bytes = start.elapsed().as_secs() * DISK_BYTES_PER_SECOND;
                assert!(read_bytes > capacity_bytes / 2, "{read_bytes} of {capacity_bytes}");
            });
        }
    }
}

/// An expected failure; see docs/reference/known-issues.md. The rate of bulk work drops only after quiet reads were
/// slow, and a pause of 20 s lifts the limit again.
#[test]
#[should_panic(expected = "worst_p99=")]
fn keep_every_quiet_tenants_p99_during_bursts_of_scans() {
    run_simulation(1, async |simulation| {
        let cluster = start_capped_cluster(&simulation, Isolation::Enabled, |_| ()).await;
        for tenant in 0..20 {
            load_pages(&cluster, tenant, 0..SEGMENT_PAGES).await;
        }
        cluster.call(0, &FlushEverything).await.unwrap();
        let scans = join_all((0..20).map(async |tenant| {
            let mut interval = time::interval(Duration::from_secs(25));
            loop {
                interval.tick().await;
                for _ in 0..4 {
                    read_pages(&cluster, tenant, 0..SEGMENT_PAGES).await.unwrap();
                }
            }
        }));
        let tenant_count = QUIET_TENANTS.count();
        let latencies = measure_quiet_latencies(&cluster, 104 * tenant_count as u32, scans).await;
        let compute_tenant_p99 = |index: usize| {
            compute_p99(latencies[index..].iter().step_by(tenant_count).copied().collect())
        };
        let worst_p99 = (0..tenant_count).map(compute_tenant_p99).max().unwrap();
        assert!(worst_p99 <= MAX_QUIET_P99, "worst_p99={worst_p99:?}");
    });
}

#[test]
fn slow_a_bulk_load_on_a_capped_disk_and_keep_all_reads_fast() {
    for isolation in [Isolation::Enabled, Isolation::Disabled] {
        run_simulation(1, async |simulation| {
            let configure = |config: &mut StorageConfig| {
                (config.max_unflushed_bytes, config.store.step_bytes) = (Some(4 << 20), 128 << 10);
            };
            let cluster = start_capped_cluster(&simulation, isolation, configure).await;
            let (round_count, max_layer_count) = (Cell::new(0), Cell::new(0));
            let load = async {
                loop {
                    // The whole history is retained, so every compaction is larger than the last.
                    for _ in 0..2 {
                        load_pages(&cluster, 1, 0..2 * SEGMENT_PAGES).await;
                    }
                    read_pages(&cluster, 1, 7..8).await.unwrap();
                    let layer_count = cluster.get_statistics(0).await.store.layer_count
                        - (QUIET_TENANTS.end - QUIET_TENANTS.start);
                    max_layer_count.set(max_layer_count.get().max(layer_count));
                    round_count.set(round_count.get() + 1);
                }
            };
            check_bound(isolation, measure_quiet_p99(&cluster, load).await);
            assert!(round_count.get() > 20, "round_count={round_count:?}");
            let max_expected_count = 3 * cluster.config.max_layers as u64;
            let is_bounded = max_layer_count.get() <= max_expected_count;
            assert_eq!(is_bounded, isolation.is_enabled(), "max_layer_count={max_layer_count:?}");
        });
    }
}

/// Starts a cluster whose compaction is so slow that a merge of a few MiB takes minutes.
async fn start_slow_compaction(simulation: &Simulation, isolation: Isolation) -> TestCluster {
    TestCluster::start(simulation, |config| {
        (config.store.isolation, config.compaction_bytes_per_second) = (isolation, 128 << 10);
        config.small_rewrite_bytes = 16 << 10;
    })
    .await
}

#[test]
fn flush_during_a_long_compaction_and_slow_only_the_indebted_tenant() {
    run_simulation(1, async |simulation| {
        let cluster = start_slow_compaction(&simulation, Isolation::Enabled).await;
        let measure_flush = async |tenant, page_count| {
            load_pages(&cluster, tenant, 0..page_count).await;
            let start = Instant::now();
            cluster.get_status(0, tenant, true).await;
            cluster.wait_until_durable(0, tenant).await;
            start.elapsed()
        };
        let (mut indebted_duration, mut quiet_duration) = (Duration::ZERO, Duration::ZERO);
        for _ in 0..24 {
            indebted_duration = measure_flush(1, SEGMENT_PAGES).await;
            assert!(indebted_duration < Duration::from_secs(2), "{indebted_duration:?}");
            quiet_duration = quiet_duration.max(measure_flush(2, 1).await);
        }
        assert!(cluster.get_statistics(0).await.pending_job_count > 0);
        assert!(indebted_duration > Duration::from_secs(1), "{indebted_duration:?}");
        assert!(quiet_duration < Duration::from_millis(200), "{quiet_duration:?}");
        cluster.check_retained_positions(0, 1).await;
        cluster.restart_node(0).await;
        cluster.check_retained_positions(0, 1).await;
    });
}

#[test]
fn give_a_flush_half_of_a_disk_that_the_merges_of_many_tenants_saturate() {
    run_simulation(1, async |simulation| {
        let configure = |config: &mut StorageConfig| {
            (config.max_unflushed_bytes, config.bulk_slot_count) = (Some(64 << 20), Some(2));
            config.flush_age = Duration::from_secs(60);
        };
        let cluster = start_capped_cluster(&simulation, Isolation::Enabled, configure).await;
        let flush_tenants = async |tenants: Range<u64>| {
            for tenant in tenants.clone() {
                load_pages(&cluster, tenant, 0..4 * SEGMENT_PAGES).await;
            }
            let start = Instant::now();
            join_all(tenants.map(async |tenant| {
                cluster.get_status(0, tenant, true).await;
                cluster.wait_until_durable(0, tenant).await;
            }))
            .await;
            start.elapsed()
        };
        let idle_duration = flush_tenants(1..2).await;
        for _ in 0..cluster.config.min_merge_layers {
            flush_tenants(10..26).await;
        }
        let duration = flush_tenants(1..2).await;
        assert!(cluster.get_statistics(0).await.pending_job_count > 16, "the merges have ended");
        assert!(duration < 3 * idle_duration, "{duration:?}, and {idle_duration:?} without merges");
    });
}

#[test]
fn collect_one_tenants_garbage_while_another_has_many_branches_and_long_jobs() {
    run_simulation(1, async |simulation| {
        let cluster = start_slow_compaction(&simulation, Isolation::Enabled).await;
        for _ in 0..5 {
            load_pages(&cluster, 1, 0..12 * SEGMENT_PAGES).await;
        }
        let position = cluster.get_tenant(1).get_head(ROOT_ID);
        cluster.get_tenant(1).set_retained_from(ROOT_ID, Some(position.1));
        for _ in 0..10_000 {
            cluster.get_tenant(1).fork_timeline(position);
        }

        let live_bytes = 32 * u64::from(LAYOUT.page_size);
        for _ in 0..30 {
            let (_, lsn) = load_pages(&cluster, 2, 0..32).await;
            cluster.get_tenant(2).set_retained_from(ROOT_ID, Some(lsn));
            time::sleep(Duration::from_secs(2)).await;
            let physical_bytes = cluster.list_statuses(0, 2).await[0].physical_bytes;
            assert!(physical_bytes < 10 * live_bytes, "physical_bytes={physical_bytes}");
            cluster.check_retained_positions(0, 2).await;
        }
        assert!(cluster.get_statistics(0).await.pending_job_count > 4, "the long jobs have ended");
    });
}

#[test]
fn leave_memory_to_others_when_a_tenant_writes_many_segments() {
    for isolation in [Isolation::Enabled, Isolation::Disabled] {
        run_simulation(1, async |simulation| {
            let configure = |config: &mut StorageConfig| config.store.isolation = isolation;
            let cluster = TestCluster::start(&simulation, configure).await;
            cluster.hosts[0].set_job_delay(Duration::from_secs(60)..=Duration::from_secs(60));
            for start in (0..100).map(|index| index * SEGMENT_PAGES) {
                cluster.overwrite_pages(1, start..start + 8);
            }
            assert!(!cluster.send_records(0, 1).await);
            for _ in 0..4 {
                cluster.overwrite_pages(2, 0..MEMORY_BUDGET_BYTES as u32 / 128 / LAYOUT.page_size);
            }
            assert_eq!(cluster.send_records(0, 2).await, isolation.is_enabled());
        });
    }
}

#[test]
fn accept_a_light_tenants_record_when_many_tenants_have_filled_the_memory() {
    run_simulation(1, async |simulation| {
        let configure = |config: &mut StorageConfig| config.max_unflushed_bytes = Some(16 << 20);
        let cluster = TestCluster::start(&simulation, configure).await;
        cluster.hosts[0].set_job_delay(Duration::from_secs(60)..=Duration::from_secs(60));
        for tenant in 1..=20 {
            while {
                cluster.overwrite_pages(tenant, 0..32);
                cluster.send_records(0, tenant).await
            } {}
        }
        cluster.overwrite_pages(QUIET_TENANTS.start, 0..1);
        assert!(cluster.send_records(0, QUIET_TENANTS.start).await);
        read_pages(&cluster, QUIET_TENANTS.start, 0..1).await.unwrap();
    });
}

#[test]
fn keep_the_indexes_of_others_cached_during_a_scan() {
    let [isolated_count, control_count] =
        [Isolation::Enabled, Isolation::Disabled].map(|isolation| {
            run_simulation(1, async |simulation| {
                let cluster = TestCluster::start(&simulation, |config| {
                    (config.store.isolation, config.cache_bytes) = (isolation, Some(256 << 10));
                    config.store.index_block_entries = 16;
                })
                .await;
                let page_count = 32 * SEGMENT_PAGES;
                load_pages(&cluster, 1, 0..page_count).await;
                for tenant in QUIET_TENANTS {
                    load_pages(&cluster, tenant, 0..2).await;
                }
                cluster.call(0, &FlushEverything).await.unwrap();
                let is_idle = async || cluster.get_statistics(0).await.pending_job_count == 0;
                wait_until("no job runs", is_idle).await;
                cluster.call(0, &DropCaches).await.unwrap();
                let count_quiet_reads = async |page_number| {
                    let start_count = cluster.get_statistics(0).await.store.disk_read_count;
                    for tenant in QUIET_TENANTS {
                        read_pages(&cluster, tenant, page_number..page_number + 1).await.unwrap();
                    }
                    cluster.get_statistics(0).await.store.disk_read_count - start_count
                };
                count_quiet_reads(0).await;
                for start in (0..page_count).step_by(32).cycle().take(1024) {
                    read_pages(&cluster, 1, start..start + 32).await.unwrap();
                }
                count_quiet_reads(0).await
            })
        });
    // Only the data blocks, which the scan's own index blocks may evict.
    assert!(isolated_count <= QUIET_TENANTS.end - QUIET_TENANTS.start, "{isolated_count} reads");
    assert!(control_count > QUIET_TENANTS.end - QUIET_TENANTS.start, "{control_count} reads");
}

/// A known issue: the flushes for memory choose the largest segments, even if compaction debt delays them.
#[test]
#[should_panic(expected = "a tenant without debt waits for memory")]
fn expect_failure_delayed_flush_stalls_the_ingest_of_another_tenant() {
    run_simulation(1, async |simulation| {
        let mut cluster = start_slow_compaction(&simulation, Isolation::Enabled).await;
        cluster.config.flush_age = Duration::from_secs(15);
        cluster.restart_node(0).await;
        for _ in 0..24 {
            load_pages(&cluster, 1, 0..SEGMENT_PAGES).await;
            cluster.wait_until_durable(0, 1).await;
        }
        load_pages(&cluster, 1, 0..200).await;
        for index in 0..8 {
            cluster.overwrite_pages(2, index * SEGMENT_PAGES..index * SEGMENT_PAGES + 8);
        }
        let start = Instant::now();
        cluster.deliver_records(0, 2).await;
        let duration = start.elapsed();
        assert!(
            duration < Duration::from_millis(500),
            "a tenant without debt waits for memory: duration={duration:?}"
        );
    });
}
