//! Decides whose writes the log should refuse when the disk fills.
//!
//! Once the last tenth of the space is reached, a tenant is refused when it has grown by as much as
//! is still free. One tenant therefore takes at most about half of that tenth. It may then delete
//! rows, under the same rule from the time of its refusal. Every tenant is refused when only the
//! reserve is left, and while flushes fail.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use pagefork_layers::Store;
use pagefork_protocol::storage::DiskSpaceStatus;
use pagefork_types::{Error, Result, SegmentKey, TenantId, ensure};
use parking_lot::Mutex;
use tokio::time;

use crate::node::Node;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The interval below `MAX_SMALL_RATIONED_BYTES` of free space, which a bulk load uses up in seconds.
const URGENT_POLL_INTERVAL: Duration = Duration::from_millis(50);
const MAX_RESERVE_BYTES: u64 = 256 << 20;
/// The most space that is rationed on a disk of which a tenth is less.
const MAX_SMALL_RATIONED_BYTES: u64 = 512 << 20;
/// A tenant's unflushed bytes count this many more times as growth: for the replicas that may share
/// the disk, and for the records in transit.
const UNFLUSHED_MARGIN_FACTOR: u64 = 3;
/// Growth is limited while the free space is less than the used space divided by this.
const RATIONED_SPACE_DIVISOR: u64 = 9;
const MAX_REFUSED_TENANTS: usize = 1024;

type TenantSizes = BTreeMap<TenantId, u64>;

/// The sizes from which the growth of tenants is measured.
struct BaseSizes {
    /// At the time when space became short.
    at_rationing_start: TenantSizes,
    /// Of each refused tenant, at the time of its refusal.
    at_refusal: TenantSizes,
}

#[derive(Default)]
pub(crate) struct DiskSpace {
    /// `None` until the first measurement.
    available_bytes: Mutex<Option<u64>>,
    /// The tenant lists of the last measurement.
    tenant_status: Mutex<DiskSpaceStatus>,
    /// The segments whose last flush could not write its output, for example without a free inode.
    /// The value is the error, if the disk had free space at that time.
    failed_flush_keys: Mutex<BTreeMap<SegmentKey, Option<Error>>>,
}

impl DiskSpace {
    pub fn get_available_bytes(&self) -> u64 {
        self.available_bytes.lock().unwrap_or(u64::MAX)
    }

    pub fn add_failed_flushes(&self, keys: Vec<SegmentKey>, error: Option<&Error>) {
        self.failed_flush_keys.lock().extend(keys.into_iter().map(|key| (key, error.cloned())));
    }

    pub fn remove_failed_flush(&self, key: SegmentKey) {
        self.failed_flush_keys.lock().remove(&key);
    }

    pub fn has_failed_flushes(&self) -> bool {
        !self.failed_flush_keys.lock().is_empty()
    }
}

/// Returns each tenant's physical bytes, and the unflushed part of them.
fn measure_tenants(store: &Store) -> (TenantSizes, TenantSizes) {
    let (mut sizes, mut unflushed_sizes) = (TenantSizes::new(), TenantSizes::new());
    for segment in store.list_segments() {
        let (tenant_id, summary) = (segment.key.tenant_id, segment.get_summary());
        *sizes.entry(tenant_id).or_default() += summary.get_physical_bytes();
        *unflushed_sizes.entry(tenant_id).or_default() += summary.memory_bytes;
    }
    (sizes, unflushed_sizes)
}

impl Node {
    /// Returns the space beyond a reserve for the records that are in memory or on their way, and for
    /// the rewrites that free space.
    pub fn get_free_disk_bytes(&self) -> u64 {
        let reserve_bytes = (self.max_unflushed_bytes / 4).min(MAX_RESERVE_BYTES);
        let available_bytes = self.disk_space.get_available_bytes();
        available_bytes.saturating_sub(self.store.get_unflushed_bytes() + reserve_bytes)
    }

    /// Updates the measurement that [`Self::get_free_disk_bytes`] uses.
    pub async fn measure_available_bytes(&self) -> Result<()> {
        let (file_system, directory) =
            (self.environment.file_system.clone(), self.data_directory.clone());
        let measure = move || file_system.get_available_bytes(&directory);
        let available_bytes = self.environment.run_blocking(measure).await?;
        *self.disk_space.available_bytes.lock() = Some(available_bytes);
        Ok(())
    }

    /// Fails if `added_bytes` would reach the last tenth of the disk, by the last measurement.
    pub fn check_measured_space(&self, added_bytes: u64) -> Result<()> {
        let free_bytes = self.get_free_disk_bytes();
        let used_bytes = self.store.get_disk_bytes().saturating_add(added_bytes);
        ensure!(
            free_bytes >= added_bytes.saturating_add(used_bytes / RATIONED_SPACE_DIVISOR),
            StorageFull,
            "added_bytes={added_bytes} would reach the last tenth of the disk, with free_bytes={free_bytes}"
        );
        Ok(())
    }

    pub fn get_disk_space_status(&self) -> DiskSpaceStatus {
        // After a failure without free space, writes resume when space returns, before the retry.
        let flush_error = self.disk_space.failed_flush_keys.lock().values().find_map(Clone::clone);
        let is_low = self.get_free_disk_bytes() == 0;
        DiskSpaceStatus { is_low, flush_error, ..self.disk_space.tenant_status.lock().clone() }
    }

    /// Returns the memory that records may take while flushes fail, if the node holds no metadata.
    pub fn get_backlog_capacity_bytes(&self) -> u64 {
        self.max_unflushed_bytes + self.store.get_max_reclaimable_cache_bytes()
    }

    pub async fn monitor_disk_space(self: Arc<Self>) {
        let mut base_sizes = None;
        loop {
            let node = self.clone();
            let measure = move || {
                // A disk that fails here also fails the flushes, which report it.
                if let Ok(bytes) =
                    node.environment.file_system.get_available_bytes(&node.data_directory)
                {
                    *node.disk_space.available_bytes.lock() = Some(bytes);
                }
                let tenant_status = node.list_refused_tenants(&mut base_sizes);
                *node.disk_space.tenant_status.lock() = tenant_status;
                // The flush of a segment that was removed or repaired is not retried.
                node.disk_space.failed_flush_keys.lock().retain(|&key, _| {
                    let summary = node.store.get_segment(key).map(|segment| segment.get_summary());
                    summary.is_some_and(|summary| summary.durable_lsn < summary.applied_lsn)
                });
                base_sizes
            };
            base_sizes = self.environment.run_blocking(measure).await;
            let is_urgent = (1..MAX_SMALL_RATIONED_BYTES).contains(&self.get_free_disk_bytes());
            time::sleep(if is_urgent { URGENT_POLL_INTERVAL } else { POLL_INTERVAL }).await;
        }
    }

    /// Returns the bytes of data files that no segment refers to, up to what merges have reserved.
    fn estimate_merge_output_bytes(&self) -> u64 {
        let reserved_bytes = self.compaction_queue.get_reserved_bytes();
        if reserved_bytes == 0 {
            return 0;
        }
        let segments = self.store.list_segments();
        let live_bytes = segments.iter().map(|segment| segment.get_summary().file_bytes).sum();
        self.store.get_disk_bytes().saturating_sub(live_bytes).min(reserved_bytes)
    }

    /// `base_sizes` is `None` while space is not short.
    fn list_refused_tenants(&self, base_sizes: &mut Option<BaseSizes>) -> DiskSpaceStatus {
        // A merge frees its input when it ends, so its output is no reason to refuse a tenant.
        let output_bytes = self.estimate_merge_output_bytes();
        let free_bytes = self.get_free_disk_bytes().saturating_add(output_bytes);
        let used_bytes = self.store.get_disk_bytes().saturating_sub(output_bytes);
        // A bulk load would cross a tenth of a small disk before the log has received a report.
        let min_rationed_bytes =
            (2 * self.max_unflushed_bytes).min(MAX_SMALL_RATIONED_BYTES).min(used_bytes);
        // Twice the space ends the limit, so that a merge's temporary file does not reset the growth.
        let rationed_bytes = (used_bytes / RATIONED_SPACE_DIVISOR).max(min_rationed_bytes)
            * if base_sizes.is_some() { 2 } else { 1 };
        if free_bytes >= rationed_bytes || !self.config.store.isolation.is_enabled() {
            *base_sizes = None;
            return DiskSpaceStatus::default();
        }
        let (sizes, unflushed_sizes) = measure_tenants(&self.store);
        let BaseSizes { at_rationing_start, at_refusal } = base_sizes.get_or_insert_with(|| {
            BaseSizes { at_rationing_start: sizes.clone(), at_refusal: TenantSizes::new() }
        });
        let exceeds_share = |base_sizes: &TenantSizes, tenant_id: &TenantId, margin_bytes: u64| {
            sizes[tenant_id] + margin_bytes
                > base_sizes.get(tenant_id).unwrap_or(&0).saturating_add(free_bytes)
        };
        let tenant_ids = sizes.keys().copied().filter(|id| {
            exceeds_share(at_rationing_start, id, UNFLUSHED_MARGIN_FACTOR * unflushed_sizes[id])
        });
        let refused_tenant_ids: Vec<_> = tenant_ids.take(MAX_REFUSED_TENANTS).collect();
        *at_refusal = (refused_tenant_ids.iter())
            .map(|id| (*id, *at_refusal.get(id).unwrap_or(&sizes[id])))
            .collect();
        let mut read_only_tenant_ids = refused_tenant_ids.clone();
        read_only_tenant_ids.retain(|id| exceeds_share(at_refusal, id, 0));
        DiskSpaceStatus {
            is_low: false,
            flush_error: None,
            refused_tenant_ids,
            read_only_tenant_ids,
        }
    }
}
