//! A follower's view of each tenant, and the copies in progress. A slow copy delays no other tenant's.
//!
//! Invariant: the entry of a listed tenant that is not pending has every commit from before `poll_time`.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use pagefork_protocol::backup::{ClusterChanges, TenantStatus, TenantSummary};
use pagefork_types::{TenantId, Timestamp};
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::{
    sync::Semaphore,
    time::{self, Instant},
};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    cluster::{concerns_all_tenants, has_error_code},
    format::{FailedTenant, ObjectId, ObjectTag, Point, Root, TenantEntry, TenantKey},
    job::BackupJob,
    pass::get_restore_source,
    repository::WriteError,
    tenant_backup::{Discontinuity, TenantCopy},
};

/// A small copy mostly waits for the bucket.
const MAX_CONCURRENT_COPIES: usize = 128;
/// Copies start up to this far apart, so that their requests do not arrive in one burst.
const MAX_COPY_SPACING: Duration = Duration::from_millis(10);
/// The last copy starts this long before the point is due.
const EXPECTED_COPY_DURATION: Duration = Duration::from_millis(1500);

pub struct FollowedTenants {
    summaries: FxHashMap<TenantId, TenantSummary>,
    entries: FxHashMap<TenantKey, TenantEntry>,
    pending_tenants: FxHashMap<TenantKey, PendingTenant>,
    /// See [`FailedTenant::restore_source`].
    restore_sources: FxHashMap<TenantKey, ObjectId>,
    undeleted_ids: FxHashSet<TenantId>,
    /// The tenants whose partition has not answered the last poll.
    unavailable_ids: FxHashSet<TenantId>,
    poll_time: Timestamp,
    copy_permits: Arc<Semaphore>,
}

/// A tenant that may have changes that its entry lacks.
#[derive(Default)]
struct PendingTenant {
    /// Its entry has every earlier commit. Without an entry, the tenant was not live at this time.
    complete_time: Timestamp,
    copy: Option<RunningCopy>,
    /// Whether its entry has failed a verification, so that the next copy must not build on it.
    is_damaged: bool,
    /// Keeps a repeated failure from being reported again.
    last_error: Option<String>,
}

struct RunningCopy {
    /// Precedes the copy's pin.
    poll_time: Timestamp,
    object_tag: ObjectTag,
    task: AbortOnDropHandle<Result<TenantCopy>>,
}

impl FollowedTenants {
    /// `start_time` precedes the copies of `root`.
    pub fn new(root: Root, start_time: Timestamp) -> Self {
        Self {
            summaries: FxHashMap::default(),
            entries: root.tenants.into_iter().map(|entry| (entry.key, entry)).collect(),
            pending_tenants: root
                .failed_tenants
                .iter()
                .map(|it| (it.key, PendingTenant::default()))
                .collect(),
            restore_sources: root
                .failed_tenants
                .iter()
                .filter_map(|it| Some((it.key, it.restore_source?)))
                .collect(),
            undeleted_ids: root.deleted_tenant_ids.into_iter().collect(),
            unavailable_ids: FxHashSet::default(),
            poll_time: start_time,
            copy_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_COPIES)),
        }
    }

    /// Returns `false` if all tenants must be listed.
    pub fn apply_changes(&mut self, changes: &ClusterChanges) -> bool {
        let is_unavailable =
            |summary: &&TenantSummary| !changes.partitions.contains_key(&summary.partition_id);
        let unavailable_ids =
            self.summaries.values().filter(is_unavailable).map(|it| it.id).collect();
        let mut changed_ids = std::mem::replace(&mut self.unavailable_ids, unavailable_ids);
        changed_ids.extend(&self.unavailable_ids);
        let mut is_complete = true;
        for partition in changes.partitions.values() {
            is_complete &= partition.statuses.is_some();
            for &(tenant_id, status) in partition.statuses.iter().flatten() {
                if let Some(summary) = self.summaries.get_mut(&tenant_id) {
                    summary.status = status;
                    changed_ids.insert(tenant_id);
                } else {
                    // A listing omits a tenant while it is restored under a new name.
                    is_complete &= !matches!(status, TenantStatus::Live(_));
                }
            }
        }
        changed_ids.into_iter().for_each(|tenant_id| self.compare_with_entry(tenant_id));
        let lacks_status = |key: &TenantKey| {
            self.summaries.get(&key.id).is_none_or(|it| it.status == TenantStatus::Unavailable)
                && !self.unavailable_ids.contains(&key.id)
        };
        is_complete && !self.pending_tenants.keys().any(lacks_status)
    }

    /// Applies a listing of all tenants, and returns the keys of the entries that it removes.
    pub fn replace_summaries(&mut self, summaries: Vec<TenantSummary>) -> Vec<TenantKey> {
        let keys = FxHashSet::from_iter(summaries.iter().map(TenantKey::from));
        self.summaries = summaries.into_iter().map(|summary| (summary.id, summary)).collect();
        self.unavailable_ids.retain(|tenant_id| self.summaries.contains_key(tenant_id));
        self.pending_tenants.retain(|key, _| keys.contains(key));
        self.restore_sources.retain(|key, _| keys.contains(key));
        keys.iter().for_each(|key| self.compare_with_entry(key.id));
        self.entries.extract_if(|key, _| !keys.contains(key)).map(|(key, _)| key).collect()
    }

    /// Follows the application of the poll that began at `poll_time`.
    pub fn advance_time(&mut self, poll_time: Timestamp) {
        self.poll_time = poll_time;
    }

    fn compare_with_entry(&mut self, tenant_id: TenantId) {
        let summary = &self.summaries[&tenant_id];
        let key = TenantKey::from(summary);
        self.restore_sources.extend(get_restore_source(summary).map(|source| (key, source)));
        let is_unchanged = match (summary.status, self.entries.get(&key)) {
            (TenantStatus::Live(version), Some(entry)) => {
                version.fingerprint == entry.fingerprint
                    && (!version.is_undeleted || self.undeleted_ids.contains(&tenant_id))
                    && !self.unavailable_ids.contains(&tenant_id)
            }
            _ => false,
        };
        if !is_unchanged {
            let tenant =
                PendingTenant { complete_time: self.poll_time, ..PendingTenant::default() };
            self.pending_tenants.entry(key).or_insert(tenant);
        } else if self
            .pending_tenants
            .get(&key)
            .is_some_and(|tenant| tenant.copy.is_none() && !tenant.is_damaged)
        {
            self.pending_tenants.remove(&key);
        }
    }

    /// Starts a copy of each pending tenant that is available and has none.
    pub fn start_copies(&mut self, job: &Arc<BackupJob>, deadline: Instant) {
        let mut start_time = Instant::now();
        let start_period = (deadline - start_time).saturating_sub(EXPECTED_COPY_DURATION);
        let spacing = MAX_COPY_SPACING.min(start_period / self.pending_tenants.len().max(1) as u32);
        for (key, tenant) in &mut self.pending_tenants {
            let summary = &self.summaries[&key.id];
            if tenant.copy.is_some()
                || !matches!(summary.status, TenantStatus::Live(_))
                || self.unavailable_ids.contains(&key.id)
            {
                continue;
            }
            let previous = self.entries.get(key).filter(|_| !tenant.is_damaged).cloned();
            let copy = job.clone().back_up_tenant(summary.clone(), previous);
            let permits = self.copy_permits.clone();
            let task = AbortOnDropHandle::new(tokio::spawn(async move {
                time::sleep_until(start_time).await;
                let _permit = permits.acquire().await?;
                copy.await
            }));
            tenant.copy =
                Some(RunningCopy { poll_time: self.poll_time, object_tag: job.object_tag, task });
            start_time += spacing;
        }
    }

    /// Adds the copies that end before `deadline` to `point`, and names the tenants that remain pending.
    pub async fn collect_copies(
        &mut self,
        job: &BackupJob,
        deadline: Instant,
        point: &mut Point,
    ) -> Result<()> {
        let (mut current_keys, mut late_ids) = (Vec::new(), Vec::new());
        for (&key, tenant) in &mut self.pending_tenants {
            let Some(copy) = &mut tenant.copy else { continue };
            let Ok(result) = time::timeout_at(deadline, &mut copy.task).await else { continue };
            let copy_poll_time = copy.poll_time;
            tenant.copy = None;
            let context = || format!("cannot back up tenant {:?}", self.summaries[&key.id].name);
            match result? {
                Ok(TenantCopy { entry, is_undeleted }) => {
                    (tenant.complete_time, tenant.last_error) = (copy_poll_time, None);
                    tenant.is_damaged = false;
                    match copy_poll_time == self.poll_time {
                        true => current_keys.push(key),
                        false => late_ids.push(key.id),
                    }
                    point.undeleted_ids.extend(is_undeleted.then_some(key.id));
                    point.changed_tenants.push(entry.clone());
                    self.entries.insert(key, entry);
                }
                Err(error) if has_error_code(&error, "tenant_not_found") => {}
                Err(error)
                    if concerns_all_tenants(&error)
                        || error.is::<WriteError>()
                        || error.is::<Discontinuity>() =>
                {
                    return Err(error.context(context()));
                }
                Err(error) => {
                    let message = format!("{}: {error:#}", context());
                    if tenant.last_error.replace(message.clone()).as_ref() != Some(&message) {
                        job.repository.warnings.add_message(message);
                    }
                }
            }
        }
        self.undeleted_ids.extend(&point.undeleted_ids);
        current_keys.iter().for_each(|key| _ = self.pending_tenants.remove(key));
        late_ids.into_iter().for_each(|tenant_id| self.compare_with_entry(tenant_id));
        for (&key, tenant) in &self.pending_tenants {
            point.lagging_tenants.push((key, tenant.complete_time));
            if !self.entries.contains_key(&key) {
                let (name, restore_source) =
                    (self.summaries[&key.id].name.clone(), self.restore_sources.get(&key).copied());
                point.failed_tenants.push(FailedTenant { name, key, restore_source });
            }
        }
        Ok(())
    }

    /// Each later copy uses only the objects of a verified entry, and newer ones.
    pub fn record_verifications<'a>(
        &mut self,
        verified_entries: impl Iterator<Item = &'a TenantEntry>,
    ) {
        for verified_entry in verified_entries {
            if let Some(entry) = self.entries.get_mut(&verified_entry.key) {
                entry.verified_at = verified_entry.verified_at;
            }
        }
    }

    /// Makes the next copy of each tenant a full one. A running copy may build on the damaged one, and is cancelled.
    pub fn record_damage(&mut self, keys: &[TenantKey]) {
        for &key in keys.iter().filter(|key| self.entries.contains_key(key)) {
            let tenant =
                PendingTenant { complete_time: self.poll_time, ..PendingTenant::default() };
            let tenant = self.pending_tenants.entry(key).or_insert(tenant);
            (tenant.is_damaged, tenant.copy) = (true, None);
        }
    }

    /// Sorted by name.
    pub fn list_entries(&self) -> Vec<TenantEntry> {
        let mut entries = Vec::from_iter(self.entries.values().cloned());
        entries.sort_by(|left, right| left.name.cmp(&right.name));
        entries
    }

    pub fn list_undeleted_ids(&self) -> impl Iterator<Item = TenantId> {
        self.entries.keys().map(|key| key.id).filter(|id| self.undeleted_ids.contains(id))
    }

    pub fn list_copy_tags(&self) -> impl Iterator<Item = ObjectTag> {
        self.pending_tenants.values().filter_map(|tenant| Some(tenant.copy.as_ref()?.object_tag))
    }
}
