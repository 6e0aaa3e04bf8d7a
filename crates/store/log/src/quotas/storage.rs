//! Measures tenants on storage nodes, so that the catalog counts what they store, for their quotas and their bills.

use std::{collections::BTreeSet, time::Duration};

use futures_util::{StreamExt, stream};
use pagefork_catalog::{Tenant, UsageUpdate};
use pagefork_membership::Cluster;
use pagefork_types::TenantId;
use tokio::time;

use super::{MAX_TENANTS_PER_STEP, propose_updates};
use crate::{
    partition::Partition,
    replica_status::{ReplicaStatuses, fetch_statuses},
};

const MEASUREMENT_INTERVAL: Duration = Duration::from_secs(5);
/// An active tenant below half of its quota is measured once in this many rounds.
const ACTIVE_TENANT_ROUND_COUNT: u64 = 6;
/// Any other tenant is measured once in this many, because storage nodes collect its history while it is idle.
const IDLE_TENANT_ROUND_COUNT: u64 = 120;
/// Bounds the ratio of stored to charged bytes, since a storage node can store a delta as an image.
const MAX_EXPANSION_FACTOR: u64 = 128;
/// A measurement always applies if it lowers the count by more than the quota, or its result, divided by this.
const MAX_OVERSTATEMENT_DIVISOR: u64 = 128;
/// A smaller overstatement matters only for the quota.
const MIN_BILLED_OVERSTATEMENT_BYTES: u64 = 1 << 20;
const MAX_CONCURRENT_BATCHES: usize = 4;

pub(super) async fn run_measurements(partition: &Partition, cluster: &Cluster) {
    let mut active_ids = BTreeSet::new();
    for round_number in 1u64.. {
        time::sleep(MEASUREMENT_INTERVAL).await;
        active_ids.extend(partition.accounts.list_tenant_ids());
        let catalog = partition.machine.0.read().catalog.clone();
        let mut tenant_ids = catalog.list_tenants_to_measure();
        if round_number.is_multiple_of(ACTIVE_TENANT_ROUND_COUNT) {
            tenant_ids.extend(std::mem::take(&mut active_ids));
        }
        let is_due =
            |id: &TenantId| id.0.wrapping_add(round_number).is_multiple_of(IDLE_TENANT_ROUND_COUNT);
        tenant_ids.extend(catalog.list_tenant_ids().filter(is_due));
        drop(catalog);
        stream::iter(tenant_ids)
            .chunks(MAX_TENANTS_PER_STEP)
            .for_each_concurrent(MAX_CONCURRENT_BATCHES, |ids| {
                measure_tenants(partition, cluster, ids)
            })
            .await;
    }
}

async fn measure_tenants(partition: &Partition, cluster: &Cluster, tenant_ids: Vec<TenantId>) {
    let mut tenants = {
        let catalog = &partition.machine.0.read().catalog;
        Vec::from_iter(
            tenant_ids.into_iter().flat_map(|id| Some((id, catalog.get_tenant(id)?.clone()))),
        )
    };
    tenants.retain(|(_, tenant)| {
        let min_bytes = tenant.get_quota().max_storage_bytes / MAX_EXPANSION_FACTOR;
        tenant.get_storage_bytes() >= min_bytes.min(MIN_BILLED_OVERSTATEMENT_BYTES)
    });
    let segments = tenants.iter().flat_map(|(_, tenant)| tenant.list_segments());
    let statuses = fetch_statuses(cluster, segments.collect()).await;
    let updates =
        tenants.iter().flat_map(|(id, tenant)| Some((*id, create_update(tenant, &statuses)?)));
    propose_updates(partition, updates.collect()).await;
}

/// Returns `None` if a segment has no complete replica, or if the result would hardly affect the tenant's quota or bill.
fn create_update(tenant: &Tenant, statuses: &ReplicaStatuses) -> Option<UsageUpdate> {
    let max_bytes = tenant.get_quota().max_storage_bytes;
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
    let max_billed_overstatement =
        (physical_bytes / MAX_OVERSTATEMENT_DIVISOR).max(MIN_BILLED_OVERSTATEMENT_BYTES);
    let is_overstated = tenant.get_storage_bytes().saturating_sub(physical_bytes)
        > max_billed_overstatement.min(max_bytes / MAX_OVERSTATEMENT_DIVISOR);
    ((is_near_quota || is_overstated) && physical_bytes != tenant.get_measured_bytes())
        .then_some(UsageUpdate::Storage { physical_bytes, written_bytes })
}
