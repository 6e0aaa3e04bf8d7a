//! Decides whose writes the log should refuse when the disk fills.
//!
//! Once the last tenth of the space is reached, a tenant is refused when it has grown by as much as
//! is still free. One tenant therefore takes at most about half of that tenth. Every tenant is
//! refused when only the reserve is left.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use pagefork_layers::Store;
use pagefork_protocol::storage::DiskSpaceStatus;
use pagefork_types::{Result, TenantId, ensure};
use parking_lot::Mutex;
use tokio::time;

use crate::node::Node;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const MAX_RESERVE_BYTES: u64 = 256 << 20;
/// Growth is limited while the free space is less than the used space divided by this.
const RATIONED_SPACE_DIVISOR: u64 = 9;
const MAX_REFUSED_TENANTS: usize = 1024;

type TenantSizes = BTreeMap<TenantId, u64>;

/// The result of the last measurement.
pub(crate) struct DiskSpace(Mutex<(u64, Vec<TenantId>)>);

impl Default for DiskSpace {
    fn default() -> Self {
        Self(Mutex::new((u64::MAX, Vec::new())))
    }
}

impl DiskSpace {
    pub fn get_available_bytes(&self) -> u64 {
        self.0.lock().0
    }
}

fn measure_tenants(store: &Store) -> TenantSizes {
    let mut sizes = TenantSizes::new();
    for segment in store.list_segments() {
        *sizes.entry(segment.key.tenant_id).or_default() +=
            segment.get_summary().get_physical_bytes();
    }
    sizes
}

impl Node {
    /// Returns the space beyond a reserve for the records that are in memory or on their way, and for
    /// the rewrites that free space.
    pub fn get_free_disk_bytes(&self) -> u64 {
        let reserve_bytes = (self.max_unflushed_bytes / 4).min(MAX_RESERVE_BYTES);
        let available_bytes = self.disk_space.get_available_bytes();
        available_bytes.saturating_sub(self.store.get_unflushed_bytes() + reserve_bytes)
    }

    /// Measures the disk, and fails if `added_bytes` would reach its last tenth.
    pub async fn check_unrationed_space(&self, added_bytes: u64) -> Result<()> {
        let (file_system, directory) =
            (self.environment.file_system.clone(), self.data_directory.clone());
        let measure = move || file_system.get_available_bytes(&directory);
        let available_bytes = self.environment.run_blocking(measure).await?;
        self.disk_space.0.lock().0 = available_bytes;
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
        let is_low = self.get_free_disk_bytes() == 0;
        DiskSpaceStatus { is_low, refused_tenant_ids: self.disk_space.0.lock().1.clone() }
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
                    node.disk_space.0.lock().0 = bytes;
                }
                let tenant_ids = node.list_refused_tenants(&mut base_sizes);
                node.disk_space.0.lock().1 = tenant_ids;
                base_sizes
            };
            base_sizes = self.environment.run_blocking(measure).await;
            time::sleep(POLL_INTERVAL).await;
        }
    }

    /// `base_sizes` holds the tenants' sizes at the time when space became short.
    fn list_refused_tenants(&self, base_sizes: &mut Option<TenantSizes>) -> Vec<TenantId> {
        let free_bytes = self.get_free_disk_bytes();
        // Twice the space ends the limit, so that a merge's temporary file does not reset the growth.
        let rationed_bytes = self.store.get_disk_bytes() / RATIONED_SPACE_DIVISOR
            * if base_sizes.is_some() { 2 } else { 1 };
        if free_bytes >= rationed_bytes || !self.config.store.isolation.is_enabled() {
            *base_sizes = None;
            return Vec::new();
        }
        let sizes = measure_tenants(&self.store);
        let base_sizes = base_sizes.get_or_insert_with(|| sizes.clone());
        let has_grown_too_much = |&(tenant_id, size_bytes): &(TenantId, u64)| {
            size_bytes > base_sizes.get(&tenant_id).unwrap_or(&0).saturating_add(free_bytes)
        };
        let refused_tenants = sizes.into_iter().filter(has_grown_too_much);
        refused_tenants.map(|(tenant_id, _)| tenant_id).take(MAX_REFUSED_TENANTS).collect()
    }
}
