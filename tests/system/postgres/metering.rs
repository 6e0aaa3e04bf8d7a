use std::time::{Duration, Instant};

use pagefork_sdk::{CreateBranchRequest, PageOptions};
use pagefork_test_support::{TEST_TIMEOUT, wait_until};

use crate::fixture::*;

pub async fn count_instance_time_and_egress_by_kind_of_branch(major_version: u8) -> TestResult {
    const TEXT_BYTES: u128 = 1_000_000;
    const MEMORY_LIMIT_MIB: u128 = 1024;
    const SLEEP_DURATION: Duration = Duration::from_secs(1);
    let fixture = Fixture::start(major_version).await?;
    let request =
        CreateBranchRequest { ttl_seconds: Some(600), ..CreateBranchRequest::new("job", "main") };
    fixture.admin.create_branch(TENANT, &request).await.unwrap();
    let read_text = format!("SELECT repeat('x', {TEXT_BYTES})");
    // The second node forwards this session, which must count once.
    run_query(&fixture.connect(1, "main").await, &read_text).await;
    let (start_time, session) = (Instant::now(), fixture.connect(1, "job").await);
    let sql = format!("{read_text}; {read_text}; SELECT pg_sleep({})", SLEEP_DURATION.as_secs());
    run_query(&session, &sql).await;
    fixture.admin.delete_tenant(TENANT, true).await.unwrap();
    wait_until(async || session.is_closed(), TEST_TIMEOUT).await;

    let fetch_counters = async || {
        let mut page = fixture.admin.list_usage_totals(&PageOptions::default()).await.unwrap();
        page.tenants.remove(0).counters
    };
    let is_complete = async || {
        let counters = fetch_counters().await;
        counters["throwaway_instance_millis"] >= SLEEP_DURATION.as_millis()
            && counters["permanent_instance_millis"] >= SLEEP_DURATION.as_millis()
    };
    wait_until(is_complete, TEST_TIMEOUT).await;
    let counters = fetch_counters().await;
    let instance_millis = counters["throwaway_instance_millis"];
    assert!(instance_millis <= start_time.elapsed().as_millis(), "{counters:?}");
    assert_eq!(
        counters["throwaway_instance_mib_seconds"],
        instance_millis * MEMORY_LIMIT_MIB / 1000
    );
    assert_eq!(counters["permanent_egress_bytes"] / TEXT_BYTES, 1);
    assert_eq!(counters["throwaway_egress_bytes"] / TEXT_BYTES, 2);
    Ok(())
}
