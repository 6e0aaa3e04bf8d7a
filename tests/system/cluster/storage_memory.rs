//! A storage node's resident memory, with ten times as much data as its budget.

use pagefork_sdk::{CreateTenantRequest, Value};
use pagefork_test_support::{NodeRole, TestCluster};

const BUDGET_BYTES: u64 = 256 << 20;
/// A row fills one page, and is random so that it does not compress.
const ROW_BYTES: u64 = 4000;
const TABLE_COUNT: u64 = 20;
const ROWS_PER_TABLE: u64 = (10 * BUDGET_BYTES).div_ceil(ROW_BYTES * TABLE_COUNT);

#[tokio::test]
async fn stay_within_the_budget_through_a_load_and_a_scan() {
    let cluster = TestCluster::start_with_config(env!("CARGO_BIN_EXE_pagefork"), |config| {
        (config.log.node_count, config.storage.node_count) = (Some(1), Some(1));
        config.storage.memory_budget_bytes = Some(BUDGET_BYTES);
    })
    .await;
    let client = &cluster.client;
    client
        .create_tenant(&CreateTenantRequest { name: "acme".into(), ..Default::default() })
        .await
        .unwrap();
    for index in 0..TABLE_COUNT {
        let sql = format!(
            "CREATE TABLE t{index} AS WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n \
             WHERE i < {ROWS_PER_TABLE}) SELECT randomblob({ROW_BYTES}) AS data FROM n"
        );
        client.execute_sql("acme", "main", sql).await.unwrap();
        // Keeps the cache full while the next table is loaded.
        let sql = format!("SELECT sum(length(data)) FROM t{}", index / 2);
        let rows = client.execute_sql("acme", "main", sql).await.unwrap().rows;
        assert_eq!(rows, [[Value::Integer((ROWS_PER_TABLE * ROW_BYTES) as i64)]]);
    }

    assert!(client.get_usage("acme").await.unwrap().physical_bytes >= 10 * BUDGET_BYTES);
    let usage = cluster.read_resource_usage(cluster.list_node_ids(NodeRole::Storage)[0]).unwrap();
    let peak_bytes = usage.peak_resident_bytes;
    eprintln!("peak_resident_bytes={peak_bytes}");
    assert!(peak_bytes <= BUDGET_BYTES, "peak_resident_bytes={peak_bytes} exceeds {BUDGET_BYTES}");
}
