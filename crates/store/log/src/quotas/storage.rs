//! Measures the tenants that may be near their storage quota, so that the catalog counts what they store.

use std::{collections::BTreeSet, time::Duration};

use futures_util::{StreamExt, stream};
use pagefork_catalog::{Tenant, UsageUpdate};
use pagefork_membership::Cluster;
use tokio::time;

use super::propose_updates;
use crate::{partition::Partition, replica_status::fetch_statuses};

const MEASUREMENT_INTERVAL: Duration = Duration::from_secs(5);
/// An active tenant below half of its quota is measured once in this many rounds.
const ACTIVE_TENANT_ROUND_COUNT: u64 = 6;
/// Bounds the ratio of stored to charged bytes, since a storage node can store a delta as an image.
const MAX_EXPANSION_FACTOR: u64 = 128;
/// A measurement always applies if it lowers the count by more than the quota divided by this.
const MAX_OVERSTATEMENT_DIVISOR: u64 = 128;
const MAX_CONCURRENT_MEASUREMENTS: usize = 16;

pub(super) async fn run_measurements(partition: &Partition, cluster: &Cluster) {
    let mut active_ids = BTreeSet::new();
    for round_number in 1u64.. {
        time::sleep(MEASUREMENT_INTERVAL).await;
        active_ids.extend(partition.accounts.list_tenant_ids());
        let mut tenant_ids = partition.machine.0.read().catalog.list_tenants_to_measure();
        if round_number.is_multiple_of(ACTIVE_TENANT_ROUND_COUNT) {
            tenant_ids.extend(std::mem::take(&mut active_ids));
        }
        let measure_tenant = async |tenant_id| {
            let tenant = partition.machine.0.read().catalog.get_tenant(tenant_id).cloned();
            if let Some(tenant) = tenant
                && let Some(update) = measure_storage(cluster, &tenant).await
            {
                propose_updates(partition, vec![(tenant_id, update)]).await;
            }
        };
        stream::iter(tenant_ids)
            .for_each_concurrent(MAX_CONCURRENT_MEASUREMENTS, measure_tenant)
            .await;
    }
}

/// Returns `None` if a segment has no complete replica, or if the result cannot affect the tenant's quota.
async fn measure_storage(cluster: &Cluster, tenant: &Tenant) -> Option<UsageUpdate> {
    let max_bytes = tenant.get_quota().max_storage_bytes;
    if tenant.get_storage_bytes() < max_bytes / MAX_EXPANSION_FACTOR {
        return None;
    }
    let statuses = fetch_statuses(cluster, tenant.list_segments().collect()).await;
    let mut physical_bytes = 0;
    for (key, segment) in tenant.list_segments() {
        // The smallest replica has collected the most garbage.
        physical_bytes += (segment.replicas.iter())
            .filter_map(|&node_id| statuses.get(&(node_id, key)))
            .filter(|status| status.durable_lsn >= segment.trimmed_lsn)
            .map(|status| {
                let unflushed_records = segment.list_records_after(status.durable_lsn);
                let sizes = unflushed_records.map(|record| tenant.compute_record_charge(record));
                status.file_bytes + sizes.sum::<u64>()
            })
            .min()?;
    }
    let written_bytes = tenant.get_usage().written_bytes;
    let is_near_quota = tenant.needs_storage_measurement() || physical_bytes > max_bytes / 2;
    let is_overstated = tenant.get_storage_bytes().saturating_sub(physical_bytes)
        > max_bytes / MAX_OVERSTATEMENT_DIVISOR;
    ((is_near_quota || is_overstated) && physical_bytes != tenant.get_measured_bytes())
        .then_some(UsageUpdate::Storage { physical_bytes, written_bytes })
}
