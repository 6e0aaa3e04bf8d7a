//! Decides whose writes the log should refuse when the disk fills.
//!
//! Once the last tenth of the space is reached, a tenant passes through the values of [`WriteRestriction`].
//! It reaches the next one when it has grown by its *share* since it reached the current one. The share is
//! at most what is still free, so each restriction leaves half of the remaining space to other tenants.
//!
//! Without free space, no tenant may add data. Deletions then use the reserve, or stay in memory if the disk
//! has no space at all. They include the commits with which PostgreSQL starts, so logins work too.

use std::collections::BTreeMap;

use pagefork_layers::Store;
use pagefork_protocol::storage::{
    DiskSpaceStatus,
    WriteRestriction::{self, DeletionsOnly, ReadOnly, SmallDeletionsOnly, Unrestricted},
};
use pagefork_types::TenantId;

use super::ledger::{Balance, RATIONED_SPACE_DIVISOR};

/// A tenant's unflushed bytes count this many more times as growth: for the replicas that may share
/// the disk, and for the records in transit.
const UNFLUSHED_MARGIN_FACTOR: u64 = 3;
/// At most the used space divided by this is set aside for the output of a collection.
const COLLECTION_SPACE_DIVISOR: u64 = 2 * RATIONED_SPACE_DIVISOR;
/// A tenant may grow by this fraction of the free space even if all of that is set aside.
const MIN_SHARE_DIVISOR: u64 = 32;
/// The share for small deletions is this fraction of the share for deletions.
const SMALL_DELETION_SHARE_DIVISOR: u64 = 4;
/// Deletions use the reserve once the free space is at most this fraction of it.
const NEGLIGIBLE_SPACE_DIVISOR: u64 = 32;
const MAX_RESTRICTED_TENANTS: usize = 1024;

#[derive(Clone, Copy, Default)]
struct TenantSize {
    physical_bytes: u64,
    /// The part of `physical_bytes` in memory.
    unflushed_bytes: u64,
    /// The size of the layer files of the tenant's largest segment.
    max_segment_bytes: u64,
}

#[derive(Default)]
pub(super) struct Rationing {
    /// For each tenant, its size when rationing began, and when it reached each restriction that it has.
    /// `None` while space is not short.
    base_sizes: Option<BTreeMap<TenantId, Vec<u64>>>,
    /// The size of the node's data when the free space ran out. `None` while there is free space.
    full_size_bytes: Option<u64>,
}

fn measure_tenants(store: &Store) -> BTreeMap<TenantId, TenantSize> {
    let mut sizes = BTreeMap::<_, TenantSize>::new();
    for segment in store.list_segments() {
        let (size, summary) =
            (sizes.entry(segment.key.tenant_id).or_default(), segment.get_summary());
        size.physical_bytes += summary.get_physical_bytes();
        size.unflushed_bytes += summary.memory_bytes;
        size.max_segment_bytes = summary.file_bytes.max(size.max_segment_bytes);
    }
    sizes
}

impl Rationing {
    /// Returns a status without a `flush_error`. Unless `is_isolating`, it treats all tenants alike.
    pub fn update_status(
        &mut self,
        balance: Balance,
        store: &Store,
        is_isolating: bool,
    ) -> DiskSpaceStatus {
        let (restriction, small_deletion_bytes) = self.restrict_node(balance);
        let mut status = DiskSpaceStatus { restriction, ..DiskSpaceStatus::default() };
        if is_isolating && self.is_space_short(balance) {
            let restrictions =
                self.restrict_tenants(balance, small_deletion_bytes, store).into_iter();
            status.tenant_restrictions = restrictions
                .filter(|&(_, tenant_restriction)| tenant_restriction > restriction)
                .take(MAX_RESTRICTED_TENANTS)
                .collect();
        } else {
            self.base_sizes = None;
        }
        status
    }

    fn is_space_short(&self, balance: Balance) -> bool {
        // Only twice the space ends the limit, so that a small deletion does not reset the growth.
        let factor = if self.base_sizes.is_some() { 2 } else { 1 };
        balance.free_bytes <= balance.get_rationed_bytes() * factor
    }

    /// The deletions of all tenants may take half of the reserve, and small ones another quarter. The rest is for
    /// the collections that free the deleted data.
    ///
    /// With `SmallDeletionsOnly`, it also returns what remains of that quarter.
    fn restrict_node(&mut self, balance: Balance) -> (WriteRestriction, Option<u64>) {
        let Balance { used_bytes, available_bytes, unflushed_bytes, reserve_bytes, free_bytes } =
            balance;
        if free_bytes > 0 {
            self.full_size_bytes = None;
            return (Unrestricted, None);
        }
        // The records for which the disk has no space stay in memory, and the log's backlog limit bounds them.
        let size_bytes = used_bytes + unflushed_bytes.min(available_bytes);
        let max_bytes = reserve_bytes / 4 * 3;
        match size_bytes.saturating_sub(*self.full_size_bytes.get_or_insert(size_bytes)) {
            growth_bytes if growth_bytes > max_bytes => (ReadOnly, None),
            growth_bytes if growth_bytes > reserve_bytes / 2 => {
                (SmallDeletionsOnly, Some(max_bytes - growth_bytes))
            }
            _ => (DeletionsOnly, None),
        }
    }

    fn restrict_tenants(
        &mut self,
        balance: Balance,
        small_deletion_bytes: Option<u64>,
        store: &Store,
    ) -> Vec<(TenantId, WriteRestriction)> {
        let Balance { used_bytes, reserve_bytes, free_bytes, .. } = balance;
        let sizes = measure_tenants(store);
        let has_free_space = free_bytes > reserve_bytes / NEGLIGIBLE_SPACE_DIVISOR;
        let usable_bytes = if has_free_space { free_bytes } else { reserve_bytes };
        let (deletion_share_bytes, small_deletion_share_bytes) = match small_deletion_bytes {
            // A tenant that took all of it would make the node refuse the logins of all others.
            Some(remaining_bytes) => (0, remaining_bytes),
            None => (usable_bytes, usable_bytes / SMALL_DELETION_SHARE_DIVISOR),
        };
        let all_base_sizes = self.base_sizes.get_or_insert_with(|| {
            sizes.iter().map(|(&tenant_id, size)| (tenant_id, vec![size.physical_bytes])).collect()
        });
        all_base_sizes.retain(|tenant_id, _| sizes.contains_key(tenant_id));
        let restrict_tenant = |(tenant_id, size): (TenantId, TenantSize)| {
            // A tenant leaves space for collecting its own segments. A larger tenant's would leave a small one no share.
            let collection_bytes =
                size.max_segment_bytes.min(used_bytes / COLLECTION_SPACE_DIVISOR);
            let growth_share_bytes =
                free_bytes.saturating_sub(collection_bytes).max(free_bytes / MIN_SHARE_DIVISOR);
            let margin_bytes = UNFLUSHED_MARGIN_FACTOR * size.unflushed_bytes;
            let shares = [
                (Unrestricted, growth_share_bytes, margin_bytes),
                (DeletionsOnly, deletion_share_bytes, 0),
                (SmallDeletionsOnly, small_deletion_share_bytes, 0),
            ];
            let base_sizes = all_base_sizes.entry(tenant_id).or_insert_with(|| vec![0]);
            for (index, (restriction, share_bytes, margin_bytes)) in shares.into_iter().enumerate()
            {
                if index == base_sizes.len() {
                    base_sizes.push(size.physical_bytes);
                }
                if share_bytes > 0
                    && size.physical_bytes + margin_bytes <= base_sizes[index] + share_bytes
                {
                    base_sizes.truncate(index + 1);
                    return (tenant_id, restriction);
                }
            }
            (tenant_id, ReadOnly)
        };
        sizes.into_iter().map(restrict_tenant).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The files of other programs are neither used nor available, so the disk's size does not matter.
    #[test]
    fn restrict_no_load_of_8_gib_with_10_gib_available() {
        let (mut rationing, reserve_bytes, unflushed_bytes) =
            (Rationing::default(), 256 << 20, 512 << 20);
        for used_bytes in (0..=8 << 30).step_by(64 << 20) {
            let available_bytes = (10 << 30) - used_bytes;
            let free_bytes = available_bytes - unflushed_bytes - reserve_bytes;
            let balance =
                Balance { used_bytes, available_bytes, unflushed_bytes, reserve_bytes, free_bytes };
            assert_eq!(rationing.restrict_node(balance), (Unrestricted, None));
            assert!(!rationing.is_space_short(balance), "used_bytes={used_bytes}");
        }
    }
}
