//! The write rates that a node reports for tenants that outrun garbage collection.

use std::{ops::Range, time::Duration};

use pagefork_layers::tenant_model::ROOT_TIMELINE_ID;
use pagefork_simulated_platform::{Simulation, run_simulation};
use pagefork_types::{PageNumber, TenantId};
use tokio::time::{self, Instant};

use crate::cluster::{LAYOUT, TestCluster};

const COMPACTION_BYTES_PER_SECOND: u64 = 256 << 10;
/// Like the default quota, it equals the rate of compaction.
const QUOTA_BYTES_PER_SECOND: u64 = COMPACTION_BYTES_PER_SECOND;
const PAGES_PER_COMMIT: u32 = 64;

async fn start_cluster(simulation: &Simulation) -> TestCluster {
    TestCluster::start(simulation, |config| {
        config.compaction_bytes_per_second = COMPACTION_BYTES_PER_SECOND;
        config.max_unflushed_bytes = Some(64 << 20);
    })
    .await
}

/// Commits as tenant 1, which retains no history, and waits as its rate requires. Returns whether it has a limit.
async fn write_at_permitted_rate(cluster: &TestCluster, pages: Range<PageNumber>) -> bool {
    let size_bytes = pages.len() as f64 * f64::from(LAYOUT.page_size);
    let (_, lsn) = cluster.overwrite_pages(1, pages);
    cluster.get_tenant(1).set_retained_from(ROOT_TIMELINE_ID, Some(lsn));
    cluster.deliver_records(0, 1).await;
    let mut write_rates = cluster.get_status(0, 1, false).await.limits.write_rates;
    let limit = write_rates.remove(&TenantId(1));
    assert!(write_rates.is_empty(), "another tenant has a limit: {write_rates:?}");
    let rate = limit.unwrap_or(QUOTA_BYTES_PER_SECOND);
    time::sleep(Duration::from_secs_f64(size_bytes / rate as f64)).await;
    limit.is_some()
}

#[test]
fn bound_the_disk_use_of_overwrites_at_the_quota() {
    run_simulation(1, async |simulation| {
        let (cluster, page_count) =
            (start_cluster(&simulation).await, 8 * LAYOUT.pages_per_segment);
        let deadline = Instant::now() + Duration::from_secs(2400);
        let (mut max_disk_bytes, mut was_limited) = (0, false);
        // The stride visits every segment in turn.
        let mut starts = (0..).map(|index| index * 5 * PAGES_PER_COMMIT % page_count);
        while Instant::now() < deadline
            && let Some(start) = starts.next()
        {
            was_limited |= write_at_permitted_rate(&cluster, start..start + PAGES_PER_COMMIT).await;
            let (_, lsn) = cluster.overwrite_pages(2, 0..1);
            cluster.get_tenant(2).set_retained_from(ROOT_TIMELINE_ID, Some(lsn));
            cluster.deliver_records(0, 2).await;
            max_disk_bytes = max_disk_bytes.max(cluster.measure_disk_bytes(0));
        }
        let live_bytes = u64::from(page_count * LAYOUT.page_size);
        assert!(max_disk_bytes < 4 * live_bytes, "max_disk_bytes={max_disk_bytes}");
        assert!(was_limited);
        time::sleep(Duration::from_secs(60)).await;
        assert!(!write_at_permitted_rate(&cluster, 0..1).await);
        cluster.check_retained_positions(0, 1).await;
    });
}

#[test]
fn set_no_limit_for_a_bulk_load() {
    run_simulation(1, async |simulation| {
        let cluster = start_cluster(&simulation).await;
        for start in (0..100).map(|index| index * PAGES_PER_COMMIT) {
            assert!(!write_at_permitted_rate(&cluster, start..start + PAGES_PER_COMMIT).await);
        }
    });
}

#[test]
fn set_no_limit_when_a_long_history_expires() {
    run_simulation(1, async |simulation| {
        let cluster = start_cluster(&simulation).await;
        for _ in 0..4 {
            cluster.overwrite_pages(1, 0..8 * LAYOUT.pages_per_segment);
        }
        cluster.deliver_records(0, 1).await;
        cluster.wait_until_durable(0, 1).await;
        for _ in 0..60 {
            assert!(!write_at_permitted_rate(&cluster, 0..1).await);
            time::sleep(Duration::from_secs(1)).await;
        }
    });
}
