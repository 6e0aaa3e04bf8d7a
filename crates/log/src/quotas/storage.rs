//! Measures the tenants that are near their storage quota, so that collected history stops counting.

use std::time::Duration;

use futures_util::{StreamExt, stream};
use pagefork_catalog::{Tenant, UsageUpdate};
use pagefork_membership::{Cluster, fetch_segment_statuses};
use pagefork_types::{Lsn, TenantId};
use tokio::time;

use super::propose_updates;
use crate::partition::Partition;

const MEASUREMENT_INTERVAL: Duration = Duration::from_secs(5);
const MAX_CONCURRENT_MEASUREMENTS: usize = 16;

pub(super) async fn run_measurements(partition: &Partition, cluster: &Cluster) {
    loop {
        time::sleep(MEASUREMENT_INTERVAL).await;
        let tenant_ids = partition.machine.0.read().catalog.list_tenants_to_measure();
        let measure_tenant = async |tenant_id| {
            let tenant = partition.machine.0.read().catalog.get_tenant(tenant_id).cloned();
            if let Some(tenant) = tenant
                && let Some(update) = measure_storage(cluster, tenant_id, &tenant).await
            {
                propose_updates(partition, vec![(tenant_id, update)]).await;
            }
        };
        stream::iter(tenant_ids)
            .for_each_concurrent(MAX_CONCURRENT_MEASUREMENTS, measure_tenant)
            .await;
    }
}

/// Returns `None` unless the tenant certainly stores less than the catalog counts.
async fn measure_storage(
    cluster: &Cluster,
    tenant_id: TenantId,
    tenant: &Tenant,
) -> Option<UsageUpdate> {
    let segments = tenant.list_segments_changed_after(Lsn::ZERO);
    let statuses = fetch_segment_statuses(cluster, tenant_id, &segments).await.ok()?;
    let mut physical_bytes = 0;
    for (key, segment) in tenant.list_segments() {
        let status = statuses.get(&key.index)?;
        if status.applied_lsn < segment.trimmed_lsn {
            return None;
        }
        let undelivered_records = segment.list_records_after(status.applied_lsn);
        physical_bytes += status.physical_bytes
            + undelivered_records.map(|record| record.get_size_bytes() as u64).sum::<u64>();
    }
    let written_bytes = tenant.get_usage().written_bytes;
    (physical_bytes < tenant.get_storage_bytes())
        .then_some(UsageUpdate::Storage { physical_bytes, written_bytes })
}
