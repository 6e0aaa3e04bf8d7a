//! Commits continuously on every log partition, to measure how long commits stop.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use pagefork_sdk::{CreateTenantRequest, Value};
use pagefork_types::{MAIN_BRANCH, TenantId};
use tokio::time::{self, Instant};

use super::cluster_backend::ClusterBackend;

const COMMIT_INTERVAL: Duration = Duration::from_millis(10);

/// One counter on each partition.
pub struct CommitProbes {
    backend: Arc<ClusterBackend>,
    tenant_names: Vec<String>,
}

#[derive(Clone, Copy, Default)]
pub struct ProbeResult {
    /// The longest time without an acknowledged commit on one partition.
    pub max_gap: Duration,
    pub error_count: u64,
}

impl CommitProbes {
    /// The cluster must have no tenant yet, so that each new one goes to another partition.
    pub async fn create(backend: Arc<ClusterBackend>) -> Result<Self> {
        let client = backend.get_admin_client();
        let partition_count = client.get_cluster_status().await?.partitions.len();
        let mut tenant_names = BTreeMap::new();
        for index in 0..partition_count {
            let name = format!("commit-probe-{index}");
            let id = client.create_tenant(&CreateTenantRequest::new(&name)).await?.tenant.id;
            let sql = "CREATE TABLE counter AS SELECT 0 AS value";
            client.execute_sql(&name, MAIN_BRANCH, sql).await?;
            tenant_names.insert(TenantId(id).get_initial_partition_id(), name);
        }
        ensure!(tenant_names.len() == partition_count, "two probes share a log partition");
        Ok(Self { backend, tenant_names: tenant_names.into_values().collect() })
    }

    /// Fails if a counter loses an acknowledged increment, or counts one twice.
    pub async fn run_until(&self, end: Instant) -> Result<ProbeResult> {
        let results =
            try_join_all(self.tenant_names.iter().map(|name| self.run_counter(name, end))).await?;
        Ok(ProbeResult {
            max_gap: results.iter().map(|result| result.max_gap).max().unwrap_or_default(),
            error_count: results.iter().map(|result| result.error_count).sum(),
        })
    }

    async fn run_counter(&self, tenant_name: &str, end: Instant) -> Result<ProbeResult> {
        let (mut result, mut last_commit_time) = (ProbeResult::default(), Instant::now());
        let mut expected_values = 0..=i64::MAX;
        while Instant::now() < end {
            let sql = "UPDATE counter SET value = value + 1 RETURNING value";
            let response =
                self.backend.get_admin_client().execute_sql(tenant_name, MAIN_BRANCH, sql).await;
            result.max_gap = result.max_gap.max(last_commit_time.elapsed());
            if let Ok(response) = response {
                let value = match response.rows.first().and_then(|row| row.first()) {
                    Some(&Value::Integer(value)) if expected_values.contains(&value) => value,
                    value => anyhow::bail!(
                        "WRONG ANSWER: {tenant_name} counted to {value:?}, expected {expected_values:?}"
                    ),
                };
                (expected_values, last_commit_time) = (value + 1..=value + 1, Instant::now());
            } else {
                // The increment may have been applied.
                expected_values =
                    *expected_values.start()..=expected_values.end().saturating_add(1);
                result.error_count += 1;
            }
            time::sleep(COMMIT_INTERVAL).await;
        }
        Ok(result)
    }
}
