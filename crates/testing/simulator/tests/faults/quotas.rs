//! Quotas that several query nodes share through the partition leader.

use std::time::Duration;

use futures_util::future::join_all;
use pagefork_protocol::{
    cluster::NodeRole,
    lookup::GetTenant,
    quota::{Quota, Rate, UsageCounters},
    record::Record,
    tenant::{Principal, TenantSettingsUpdate},
};
use pagefork_scheduler::Priority;
use pagefork_simulated_platform::{Simulation, run_simulation};
use pagefork_store_client::{Client, TenantQuota};
use pagefork_types::{ErrorCode, TenantId};
use tokio::time::{self, Instant};

use crate::{
    cluster::{TestCluster, TestNode},
    tenant::{TestTenant, create_client},
};

const SECOND: Duration = Duration::from_secs(1);
const READ_QUOTA: &str = "read_pages_per_second";

/// A cluster with one tenant and three more query nodes.
struct Fixture {
    cluster: TestCluster,
    tenant: TestTenant,
    tenant_id: TenantId,
    query_nodes: Vec<(TestNode, Client)>,
}

impl Fixture {
    async fn start(simulation: &Simulation, quota_name: &str, value: u64) -> Self {
        let cluster = TestCluster::start(simulation).await;
        let tenant = TestTenant::create(&cluster, 1).await;
        let mut query_nodes = Vec::new();
        for index in 1..=3 {
            let node = TestNode::new(simulation, NodeRole::Query, index);
            let client = create_client(&node.host, node.start_process().await.unwrap());
            query_nodes.push((node, client));
        }
        let tenant_id = tenant.get_main_address().tenant_id;
        let fixture = Self { cluster, tenant, tenant_id, query_nodes };
        fixture.set_quota(quota_name, value).await;
        fixture
    }

    async fn set_quota(&self, name: &str, value: u64) {
        let quota = Quota::NAMES.map(|other_name| (other_name == name).then_some(value)).into();
        let record = Record::UpdateTenant(TenantSettingsUpdate { quota, ..Default::default() });
        let client = &self.tenant.client;
        client.append_record(self.tenant_id, Principal::Admin, record, None).await.unwrap();
    }

    fn get_quota(&self, node_index: usize) -> TenantQuota {
        self.query_nodes[node_index].1.get_tenant_quota(self.tenant_id)
    }

    async fn fetch_counters(&self) -> UsageCounters {
        let request = GetTenant { tenant_id: self.tenant_id, principal: Principal::Admin };
        self.cluster.cluster.query_tenant(&request).await.unwrap().0.usage.counters
    }
}

/// Starts `read_count` reads of 10 pages at even intervals. Returns the admitted pages, and the
/// longest delay.
async fn offer_reads(
    quota: TenantQuota,
    priority: Priority,
    read_count: u32,
    duration: Duration,
) -> (u64, Duration) {
    let reads = (0..read_count).map(async |index| {
        time::sleep(duration * index / read_count).await;
        let start = Instant::now();
        match quota.admit_work(Rate::ReadPages, 10, priority).await {
            Ok(()) => (10, start.elapsed()),
            Err(error) => {
                assert!(
                    error.code == ErrorCode::QuotaExceeded && error.message.contains(READ_QUOTA)
                );
                (0, start.elapsed())
            }
        }
    });
    let results = join_all(reads).await.into_iter();
    results.fold((0, Duration::ZERO), |sum, (pages, delay)| (sum.0 + pages, sum.1.max(delay)))
}

#[test]
fn admit_the_quota_of_a_tenfold_load_through_any_number_of_nodes() {
    for read_counts in [&[20_000][..], &[10_000, 10_000], &[18_000, 1_900, 100]] {
        run_simulation(1, async |simulation| {
            let fixture = Fixture::start(&simulation, READ_QUOTA, 1_000).await;
            let start = Instant::now();
            let loads = read_counts.iter().enumerate().map(|(index, &read_count)| {
                offer_reads(fixture.get_quota(index), Priority::Low, read_count, 20 * SECOND)
            });
            let page_count: u64 = join_all(loads).await.iter().map(|(count, _)| count).sum();
            let ratio = page_count as f64 / 1_000.0 / start.elapsed().as_secs_f64();
            println!("read_counts={read_counts:?} ratio={ratio:.3}");
            assert!((0.95..1.1).contains(&ratio), "read_counts={read_counts:?} ratio={ratio}");

            time::sleep(SECOND).await;
            let counters = fixture.fetch_counters().await;
            assert_eq!(counters.used[Rate::ReadPages], page_count);
            assert_eq!(counters.refusal_count, 20_000 - page_count / 10);
            assert!(counters.throttled_micros > 0);
        });
    }
}

#[test]
fn never_delay_an_uneven_load_within_the_quota() {
    run_simulation(1, async |simulation| {
        let fixture = Fixture::start(&simulation, READ_QUOTA, 1_000).await;
        join_all((0..3).map(async |index| fixture.get_quota(index).refresh_grant().await)).await;
        let loads = [(0, 850), (1, 50), (2, 50)].map(|(index, read_count)| {
            offer_reads(fixture.get_quota(index), Priority::Low, read_count, 10 * SECOND)
        });
        let expected = [8_500, 500, 500].map(|page_count| (page_count, Duration::ZERO));
        assert_eq!(join_all(loads).await, expected);
    });
}

#[test]
fn serve_a_protected_branch_while_throwaway_branches_exhaust_the_quota() {
    run_simulation(1, async |simulation| {
        let fixture = Fixture::start(&simulation, READ_QUOTA, 1_000).await;
        let ((_, low_delay), (high_page_count, high_delay)) = tokio::join!(
            biased;
            offer_reads(fixture.get_quota(0), Priority::Low, 10_000, 10 * SECOND),
            offer_reads(fixture.get_quota(0), Priority::High, 300, 10 * SECOND),
        );
        assert_eq!(high_page_count, 3_000);
        assert!(low_delay >= SECOND && high_delay < SECOND / 20, "{low_delay:?} {high_delay:?}");
    });
}

#[test]
fn apply_a_changed_quota_to_a_running_load() {
    run_simulation(1, async |simulation| {
        let fixture = Fixture::start(&simulation, READ_QUOTA, 1_000_000).await;
        let offer_load = || offer_reads(fixture.get_quota(0), Priority::Low, 5_000, 5 * SECOND);
        assert_eq!(offer_load().await.0, 50_000);
        fixture.set_quota(READ_QUOTA, 100).await;
        let (page_count, _) = offer_load().await;
        assert!((500..2_000).contains(&page_count), "page_count={page_count}");
        fixture.set_quota(READ_QUOTA, 1_000_000).await;
        assert!(offer_load().await.0 > 48_000);
    });
}

#[test]
fn slow_a_staged_transaction_and_refuse_new_ones() {
    run_simulation(1, async |simulation| {
        let mut fixture = Fixture::start(&simulation, "write_bytes_per_second", 50_000).await;
        let (start, tenant_id) = (Instant::now(), fixture.tenant_id);
        let other_client = &fixture.query_nodes[0].1;
        let write_later = async {
            time::sleep(SECOND).await;
            let quota = other_client.get_tenant_quota(tenant_id);
            quota.admit_work(Rate::WriteBytes, 1, Priority::High).await
        };
        let (result, later_result) =
            tokio::join!(biased; fixture.tenant.write_pages(0..1_000, 1), write_later);
        result.unwrap();
        assert_eq!(later_result.unwrap_err().code, ErrorCode::QuotaExceeded);
        assert!((80..84).contains(&start.elapsed().as_secs()), "{:?}", start.elapsed());
        fixture.tenant.verify_pages().await;
    });
}

#[test]
fn share_connections_and_reclaim_those_of_a_failed_node() {
    run_simulation(1, async |simulation| {
        let fixture = Fixture::start(&simulation, "max_connections", 3).await;
        let quotas = [0, 1, 2].map(|index| fixture.get_quota(index));
        let results = join_all([0, 0, 1, 1].map(|index| quotas[index].acquire_connection())).await;
        let mut permits: Vec<_> = results.into_iter().flatten().collect();
        assert_eq!(permits.len(), 3);
        time::sleep(10 * SECOND).await;
        let error = quotas[2].acquire_connection().await.err().unwrap();
        assert!(error.message.contains("max_connections=3"), "{error}");
        permits.pop();
        let _permit = quotas[2].acquire_connection().await.unwrap();

        fixture.query_nodes[..2].iter().for_each(|(node, _)| node.host.crash_process());
        time::sleep(4 * SECOND).await;
        let results = join_all((0..3).map(|_| quotas[2].acquire_connection())).await;
        assert_eq!(results.iter().flatten().count(), 2);
    });
}

#[test]
fn keep_counters_and_quotas_through_a_power_loss_of_the_log() {
    run_simulation(1, async |simulation| {
        let fixture = Fixture::start(&simulation, READ_QUOTA, 1_000).await;
        fixture.get_quota(0).charge_work(Rate::SqlCpuMicros, 1_234);
        time::sleep(6 * SECOND).await;
        fixture.cluster.log_nodes.iter().for_each(|node| node.host.get_disk().lose_power());
        fixture.cluster.log_nodes.iter().for_each(|node| drop(node.start_process()));
        fixture.get_quota(0).charge_work(Rate::SqlCpuMicros, 1);
        let (page_count, _) =
            offer_reads(fixture.get_quota(0), Priority::Low, 10_000, 10 * SECOND).await;
        assert!((10_000..14_000).contains(&page_count), "page_count={page_count}");
        fixture.cluster.wait_until_serving().await;
        assert_eq!(fixture.fetch_counters().await.used[Rate::SqlCpuMicros], 1_235);
    });
}

#[test]
fn stop_counting_history_once_it_is_collected() {
    run_simulation(1, async |simulation| {
        let mut fixture = Fixture::start(&simulation, "max_storage_bytes", 2 << 20).await;
        fixture.tenant.page_count = 64;
        let mut version = 1;
        let error = loop {
            match fixture.tenant.write_pages(0..64, version).await {
                Ok(()) => version += 1,
                Err(error) => break error,
            }
        };
        assert_eq!((version, error.code), (8, ErrorCode::StorageQuotaExceeded));
        time::sleep(30 * SECOND).await;
        assert!(fixture.tenant.write_pages(0..64, version).await.is_err());
        fixture.tenant.verify_pages().await;

        let update = TenantSettingsUpdate { retention_seconds: Some(0), ..Default::default() };
        let (client, record) = (&fixture.tenant.client, Record::UpdateTenant(update));
        client.append_record(fixture.tenant_id, Principal::Admin, record, None).await.unwrap();
        let start = Instant::now();
        while fixture.tenant.write_pages(0..64, version).await.is_err() {
            assert!(start.elapsed() < 600 * SECOND);
            time::sleep(5 * SECOND).await;
        }
        println!("writable after {:?}", start.elapsed());
    });
}

#[test]
fn free_collected_history_below_half_of_the_storage_quota() {
    run_simulation(0, async |simulation| {
        let mut fixture = Fixture::start(&simulation, "max_storage_bytes", 8 << 20).await;
        fixture.tenant.page_count = 1792;
        let update = TenantSettingsUpdate { retention_seconds: Some(0), ..Default::default() };
        let (tenant, record) = (&mut fixture.tenant, Record::UpdateTenant(update));
        tenant
            .client
            .append_record(fixture.tenant_id, Principal::Admin, record, None)
            .await
            .unwrap();
        for version in 1..=3 {
            tenant.write_pages(0..256, version).await.unwrap();
        }
        for _ in 0..12 {
            time::sleep(10 * SECOND).await;
            tenant.verify_pages().await;
        }
        tenant.write_pages(256..1792, 1).await.unwrap();
    });
}

#[test]
fn bill_no_collected_history_of_an_idle_tenant() {
    run_simulation(0, async |simulation| {
        let mut fixture = Fixture::start(&simulation, "max_storage_bytes", 1 << 40).await;
        let (tenant_id, principal) = (fixture.tenant_id, Principal::Admin);
        let update = TenantSettingsUpdate { retention_seconds: Some(120), ..Default::default() };
        let tenant = &mut fixture.tenant;
        tenant.page_count = 256;
        tenant
            .client
            .append_record(tenant_id, principal, Record::UpdateTenant(update), None)
            .await
            .unwrap();
        for version in 1..=4 {
            tenant.write_pages(0..256, version).await.unwrap();
        }
        let fetch_storage_bytes = async || {
            let request = GetTenant { tenant_id, principal };
            fixture.cluster.cluster.query_tenant(&request).await.unwrap().0.storage_bytes
        };
        time::sleep(60 * SECOND).await;
        let initial_bytes = fetch_storage_bytes().await;
        let (mut final_bytes, deadline) = (initial_bytes, Instant::now() + 1200 * SECOND);
        while final_bytes >= initial_bytes / 2 && Instant::now() < deadline {
            time::sleep(10 * SECOND).await;
            final_bytes = fetch_storage_bytes().await;
        }
        assert!(
            final_bytes < initial_bytes / 2,
            "initial_bytes={initial_bytes}, final_bytes={final_bytes}"
        );
    });
}
