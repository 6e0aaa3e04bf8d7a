//! Finds the copies that a new backup builds on, checks that they are complete, and verifies those that are due.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use futures_util::{StreamExt, stream};
use pagefork_protocol::backup::TenantSummary;
use pagefork_types::{Timestamp, mix_bits};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::{
    create::MAX_CONCURRENT_TENANTS,
    format::{TENANT_DIRECTORY, TenantEntry, TenantKey},
    job::BackupJob,
    object_sizes::ObjectSizes,
    repository::is_damage,
    spawn_task,
    verify::verify_tenant,
};

/// For more tenants, one listing covers the whole location.
const MAX_LISTED_DIRECTORIES: usize = 16;
const MAX_CONCURRENT_INDEXES: usize = 4;

/// Each tenant is due once in each `interval`, at a phase that its key selects. The tenants of one full backup
/// are therefore spread over the interval.
fn is_verification_due(
    key: TenantKey,
    verified_at: Timestamp,
    now: Timestamp,
    interval: Duration,
) -> bool {
    let phase = u128::from(mix_bits(key.id.0 ^ mix_bits(key.created_at.0)));
    let get_period = |time: Timestamp| (u128::from(time.0) + phase) / interval.as_micros();
    interval.is_zero() || get_period(verified_at) != get_period(now)
}

impl BackupJob {
    /// Omits a tenant whose previous copy is found damaged, so that it is copied in full.
    pub async fn check_copies(
        self: &Arc<Self>,
        previous_entries: FxHashMap<TenantKey, TenantEntry>,
        verify_interval: Duration,
    ) -> Result<FxHashMap<TenantKey, TenantEntry>> {
        let sizes = Arc::new(self.list_object_sizes(&previous_entries).await?);
        let mut checks = stream::iter(previous_entries.into_values())
            .map(|entry| {
                let name = entry.name.clone();
                let check = self.clone().check_previous_copy(entry, sizes.clone(), verify_interval);
                let task = spawn_task(check);
                async move { (name, task.await) }
            })
            .buffer_unordered(MAX_CONCURRENT_TENANTS);
        let mut entries = FxHashMap::default();
        while let Some((name, result)) = checks.next().await {
            match result {
                Ok(entry) => drop(entries.insert(entry.key, entry)),
                Err(error) => self.report_unusable_copy(&name, &error),
            }
        }
        Ok(entries)
    }

    async fn list_object_sizes(
        &self,
        entries: &FxHashMap<TenantKey, TenantEntry>,
    ) -> Result<ObjectSizes> {
        let directories = match entries.len() <= MAX_LISTED_DIRECTORIES {
            true => entries.keys().map(|key| key.format_directory()).collect(),
            false => vec![TENANT_DIRECTORY.to_owned()],
        };
        let mut sizes = ObjectSizes::default();
        for directory in directories {
            sizes.add_objects(&self.repository.list_tenant_objects(&directory.into()).await?);
        }
        Ok(sizes)
    }

    /// Reads the copy's metadata and checks the sizes of its packs. Reads the packs only if that is due.
    async fn check_previous_copy(
        self: Arc<Self>,
        entry: TenantEntry,
        sizes: Arc<ObjectSizes>,
        verify_interval: Duration,
    ) -> Result<TenantEntry> {
        if is_verification_due(entry.key, entry.verified_at, self.start_time, verify_interval) {
            let page_count = verify_tenant(self.repository.clone(), entry.clone()).await?;
            self.verified_pages.add_value(page_count as usize);
            return Ok(TenantEntry { verified_at: self.start_time, ..entry });
        }
        let manifest = self.repository.read_manifest(&entry).await?;
        self.repository.read_token_list(entry.key, &manifest).await?;
        let mut indexes = stream::iter(manifest.segments.into_values())
            .map(|reference| self.repository.read_index(entry.key, reference.index_id))
            .buffer_unordered(MAX_CONCURRENT_INDEXES);
        while let Some(content) = indexes.next().await {
            sizes.check_packs(entry.key, &content?)?;
        }
        drop(indexes);
        Ok(entry)
    }

    /// Finds each tenant's newest entry, back to the newest backup of the whole cluster that did not fail for
    /// it, or to a damaged root.
    pub async fn find_previous_entries(
        &self,
        summaries: &[TenantSummary],
    ) -> Result<FxHashMap<TenantKey, TenantEntry>> {
        let mut missing_keys: FxHashSet<_> = summaries.iter().map(TenantKey::from).collect();
        let mut entries = FxHashMap::default();
        for id in self.repository.list_ids_by_last_point().await? {
            let root = match self.repository.read_root(&id).await {
                Err(error) if is_damage(&error) => {
                    (self.previous_backup_errors)
                        .add_message(format!("the tenants of backup {id}: {error:#}"));
                    break;
                }
                result => self.repository.add_last_copies(&id, result?).await?,
            };
            let found_entries = root.tenants.into_iter().filter(|it| missing_keys.remove(&it.key));
            entries.extend(found_entries.map(|entry| (entry.key, entry)));
            if root.selection.is_empty() {
                let failed_keys = root.failed_tenants.iter().map(|tenant| tenant.key);
                missing_keys = failed_keys.filter(|key| missing_keys.contains(key)).collect();
            }
            if missing_keys.is_empty() {
                break;
            }
        }
        Ok(entries)
    }

    pub fn report_unusable_copy(&self, tenant_name: &str, error: &anyhow::Error) {
        self.previous_backup_errors.add_message(format!("tenant {tenant_name:?}: {error:#}"));
    }
}

#[cfg(test)]
mod tests {
    use pagefork_types::TenantId;

    use super::*;

    #[test]
    fn verify_each_tenant_once_per_interval_in_even_shares() {
        let (day, start_time) = (Duration::from_secs(86_400), Timestamp(1 << 50));
        let mut daily_counts = [0; 7];
        for id in 0..7000 {
            let key = TenantKey { id: TenantId(id), created_at: Timestamp(id) };
            let get_time = |day_index| start_time + day * day_index;
            let due_days: Vec<_> = (0..7)
                .filter(|&index| {
                    is_verification_due(key, get_time(index), get_time(index + 1), day * 7)
                })
                .collect();
            assert_eq!(due_days.len(), 1);
            daily_counts[due_days[0] as usize] += 1;
            // A verification by a machine whose clock was far ahead postpones nothing.
            assert!(is_verification_due(key, get_time(365), start_time, day * 7));
            assert!(is_verification_due(key, start_time, start_time, Duration::ZERO));
        }
        assert!(daily_counts.iter().all(|count| (850..1150).contains(count)), "{daily_counts:?}");
    }
}
