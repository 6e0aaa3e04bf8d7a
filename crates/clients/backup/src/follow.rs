//! Archives a cluster continuously: it creates a backup, and extends it with a point every [`POINT_INTERVAL`].
//!
//! A run ends at any failure that concerns all tenants, and at a rollback or forced recovery. The next run begins
//! with a new backup, which builds on the last point. The cluster keeps no state for a follower.

use std::{
    collections::BTreeSet, convert::Infallible, ops::Range, pin::pin, sync::Arc, time::Duration,
};

use anyhow::{Result, ensure};
use pagefork_protocol::backup::{
    ClusterChanges, CompleteBackup, GetBootstrapId, ListClusterChanges, ReadClocks,
};
use pagefork_sdk::ApiClient;
use pagefork_types::{TenantId, Timestamp};
use rustc_hash::FxHashMap;
use tokio::time::{self, Instant};
use tokio_util::task::AbortOnDropHandle;

use self::tenants::FollowedTenants;
use crate::{
    CreateOptions, Repository,
    cluster::{is_access_error, send_first_request, send_read},
    create::{create_root, describe_unusable_copy},
    expiry::is_directory_continued,
    format::{Archive, Point, PointName, Root, RootExtensions, TenantEntry, TenantKey},
    job::BackupJob,
    lock::{Lock, LockKind},
    pass::get_current_time,
    repository::is_incompatibility,
    selection::MAX_ARCHIVE_LAG,
};

mod tenants;

const POINT_INTERVAL: Duration = Duration::from_secs(5);
/// A point waits this long for its copies. With [`POINT_INTERVAL`], it leaves a second of [`MAX_ARCHIVE_LAG`] for the upload.
const COPY_TIMEOUT: Duration = Duration::from_secs(4);
const MAX_CLOCK_SKEW: Duration = Duration::from_secs(1);
const MIN_RETRY_DELAY: Duration = Duration::from_secs(2);
/// A failed run can leave a pin for two minutes, and a tenant has at most 16.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
pub struct FollowOptions {
    /// A new backup begins after this time, so that `delete` can remove the earlier points.
    pub backup_interval: Duration,
    /// See [`CreateOptions::verify_interval`].
    pub verify_interval: Duration,
}

pub enum FollowEvent {
    BackupCreated { id: String, tenant_count: usize },
    Warning(String),
}

/// Runs until `stop_signal`. Fails only if the first contact with the cluster or the location fails, or for a
/// cause that no retry can remove.
pub async fn follow_cluster(
    client: &ApiClient,
    repository: &Arc<Repository>,
    options: FollowOptions,
    stop_signal: impl Future<Output = ()>,
    report_event: &mut dyn FnMut(FollowEvent),
) -> Result<()> {
    let (mut stop_signal, mut retry_delay) = (pin!(stop_signal), MIN_RETRY_DELAY);
    tokio::select! {
        result = send_first_request(client, &ReadClocks) => result.map(drop)?,
        () = &mut stop_signal => return Ok(()),
    }
    if !repository.is_encrypted() {
        let message =
            "without --key-file, the archive lacks the keys that `restore --keep-tokens` needs";
        report_event(FollowEvent::Warning(message.to_owned()));
    }
    let mut has_written_lock = false;
    loop {
        let run = repository.run_with_lock(LockKind::Follow, async |lock| {
            has_written_lock = true;
            let follow = async {
                let follower =
                    Follower::start(client, repository, options, lock, report_event).await?;
                retry_delay = MIN_RETRY_DELAY;
                follower.write_points().await
            };
            tokio::select! {
                result = follow => result.map(drop),
                () = &mut stop_signal => Ok(()),
            }
        });
        match run.await {
            Err(error)
                if has_written_lock && !is_access_error(&error) && !is_incompatibility(&error) =>
            {
                report_event(FollowEvent::Warning(format!(
                    "the archive is interrupted; retrying in {retry_delay:?}: {error:#}"
                )));
            }
            result => return result,
        }
        if time::timeout(retry_delay, &mut stop_signal).await.is_ok() {
            return Ok(());
        }
        retry_delay = MAX_RETRY_DELAY.min(retry_delay * 2);
    }
}

/// The results of the slow parts of the next backup, which run while points are written.
struct Preparation {
    verified_entries: FxHashMap<TenantKey, TenantEntry>,
    damaged_keys: Vec<TenantKey>,
    /// The tenants of earlier backups whose deletion the log has confirmed.
    deleted_ids: BTreeSet<TenantId>,
}

/// One run.
struct Follower<'a> {
    options: FollowOptions,
    lock: &'a Lock,
    report_event: &'a mut dyn FnMut(FollowEvent),
    /// Has the tag of the current backup's new objects.
    job: Arc<BackupJob>,
    backup_id: String,
    backup_start_time: Instant,
    point_count: u64,
    tenants: FollowedTenants,
    changes_request: ListClusterChanges,
    /// `None` before the first listing of the tenants.
    directory_version: Option<u64>,
    map_version: u64,
    /// The tenants that the current backup's points have removed.
    removed_ids: BTreeSet<TenantId>,
}

fn create_job(client: &ApiClient, repository: &Arc<Repository>) -> Result<Arc<BackupJob>> {
    let job = BackupJob::new(client, repository, get_current_time()?);
    Ok(Arc::new(BackupJob { requires_continuity: true, ..job }))
}

impl<'a> Follower<'a> {
    async fn start(
        client: &ApiClient,
        repository: &Arc<Repository>,
        options: FollowOptions,
        lock: &'a Lock,
        report_event: &'a mut dyn FnMut(FollowEvent),
    ) -> Result<Self> {
        let start_time = read_time_range(client).await?.start;
        let job = create_job(client, repository)?;
        let archive = Archive { follower_id: lock.id, object_tags: [job.object_tag].into() };
        let create_options = CreateOptions {
            tenants: Vec::new(),
            is_full: false,
            verify_interval: options.verify_interval,
        };
        let (report, root) = create_root(client, repository, create_options, Some(archive)).await?;
        for message in
            report.list_warnings().chain(report.failed_tenants.iter().map(ToString::to_string))
        {
            report_event(FollowEvent::Warning(message));
        }
        report_event(FollowEvent::BackupCreated {
            id: report.id.clone(),
            tenant_count: report.tenant_count,
        });
        Ok(Self {
            options,
            lock,
            report_event,
            job,
            backup_id: report.id,
            backup_start_time: Instant::now(),
            point_count: 0,
            changes_request: ListClusterChanges::default(),
            directory_version: None,
            map_version: root.map_version.expect("a new root has a map version"),
            removed_ids: BTreeSet::new(),
            tenants: FollowedTenants::new(root, start_time),
        })
    }

    async fn write_points(mut self) -> Result<Infallible> {
        let (mut preparation, mut deleted_ids, mut progress_report) = (None, None, None);
        loop {
            let start_time = Instant::now();
            let (backup_number, point) = self.write_point().await?;
            for message in self.job.repository.warnings.take_messages().into_iter().chain(
                self.job
                    .previous_backup_errors
                    .take_messages()
                    .iter()
                    .map(|it| describe_unusable_copy(it)),
            ) {
                (self.report_event)(FollowEvent::Warning(message));
            }
            let is_current =
                |&(_, time): &(TenantKey, Timestamp)| time >= point.created_at - MAX_ARCHIVE_LAG;
            if point.lagging_tenants.iter().all(is_current)
                && progress_report.as_ref().is_none_or(AbortOnDropHandle::is_finished)
            {
                progress_report =
                    Some(AbortOnDropHandle::new(tokio::spawn(report_progress(self.job.clone()))));
            }
            if let Some(task) = preparation.take_if(|task| AbortOnDropHandle::is_finished(task)) {
                let result: Result<Preparation> = task.await?;
                let result = result?;
                self.tenants.record_verifications(result.verified_entries.values());
                self.tenants.record_damage(&result.damaged_keys);
                deleted_ids = Some(result.deleted_ids);
            }
            let is_backup_due = self.backup_start_time.elapsed() >= self.options.backup_interval;
            if let Some(deleted_ids) = deleted_ids.take_if(|_| is_backup_due) {
                self.write_next_backup(backup_number, point, deleted_ids).await?;
            } else if preparation.is_none() && deleted_ids.is_none() {
                let job = create_job(&self.job.client, &self.job.repository)?;
                let entries = self.tenants.list_entries();
                let task = prepare_backup(job, entries, point, self.options.verify_interval);
                preparation = Some(AbortOnDropHandle::new(tokio::spawn(task)));
            }
            time::sleep_until(start_time + POINT_INTERVAL).await;
        }
    }

    /// Returns the point and its `backup_number`.
    async fn write_point(&mut self) -> Result<(u64, Point)> {
        let (job, deadline) = (self.job.clone(), Instant::now() + COPY_TIMEOUT);
        let (backup_number, has_erasure) = tokio::try_join!(
            job.repository.get_next_number(),
            job.repository.has_erasure(self.lock.id)
        )?;
        ensure!(!has_erasure, "`backup erase` has removed a tenant");
        let poll_time = read_time_range(&job.client).await?.start;
        let changes = send_read(&job.client, &self.changes_request).await?;
        let mut point =
            Point { created_at: poll_time, map_version: changes.map_version, ..Point::default() };
        self.apply_changes(changes, &mut point).await?;
        self.tenants.start_copies(&job, deadline);
        let (keys, signing_keys) = job.fetch_keys().await?;
        (point.keys, point.signing_keys) = (Some(keys), signing_keys);
        self.tenants.collect_copies(&job, deadline, &mut point).await?;
        let (request_time, times) = (Instant::now(), read_time_range(&job.client).await?);
        let (end_time, skew) = (times.end, times.end.get_duration_since(times.start));
        if skew > MAX_CLOCK_SKEW + request_time.elapsed() {
            job.repository.warnings.add_message(format!(
                "the clocks of this machine, the query node and the controller differ by {skew:.0?}, so \
                 `restore --timestamp` may refuse this point"
            ));
        }
        self.point_count += 1;
        let name = PointName { point_number: self.point_count, backup_number, end_time };
        self.lock.check_validity()?;
        job.repository.write_value(&name.format_path(&self.backup_id), &point).await?;
        Ok((backup_number, point))
    }

    /// Lists all tenants if `changes` do not suffice.
    async fn apply_changes(&mut self, changes: ClusterChanges, point: &mut Point) -> Result<()> {
        self.advance_map_version(changes.map_version)?;
        let is_directory_unchanged = self.directory_version.replace(changes.directory_version)
            == Some(changes.directory_version);
        self.changes_request
            .cursors
            .extend(changes.partitions.iter().map(|(&id, it)| (id, it.cursor)));
        if !(self.tenants.apply_changes(&changes) && is_directory_unchanged) {
            let partition_ids = changes.partitions.into_keys().collect();
            let pass = self.job.begin_pass(&[], false, Some(partition_ids)).await?;
            self.advance_map_version(pass.map_version)?;
            point.removed_keys = self.tenants.replace_summaries(pass.summaries);
            self.removed_ids.extend(point.removed_keys.iter().map(|key| key.id));
        }
        self.tenants.advance_time(point.created_at);
        Ok(())
    }

    fn advance_map_version(&mut self, map_version: u64) -> Result<()> {
        ensure!(
            is_directory_continued(self.map_version, map_version),
            "the controller was rolled back or recovered by force after map_version={}",
            self.map_version
        );
        self.map_version = map_version;
        Ok(())
    }

    /// Publishes the state at `point` as a backup, which later points extend.
    async fn write_next_backup(
        &mut self,
        backup_number: u64,
        point: Point,
        mut deleted_ids: BTreeSet<TenantId>,
    ) -> Result<()> {
        deleted_ids.extend(self.job.confirm_deletions(std::mem::take(&mut self.removed_ids)).await);
        deleted_ids.retain(|id| point.failed_tenants.iter().all(|tenant| tenant.key.id != *id));
        deleted_ids.extend(self.tenants.list_undeleted_ids());
        let job = create_job(&self.job.client, &self.job.repository)?;
        let object_tags = self.tenants.list_copy_tags().chain([job.object_tag]).collect();
        let root = Root {
            created_at: point.created_at,
            selection: Vec::new(),
            tenants: self.tenants.list_entries(),
            map_version: Some(point.map_version),
            deleted_tenant_ids: deleted_ids,
            failed_tenants: point.failed_tenants,
            bootstrap_id: send_read(&job.client, &GetBootstrapId).await?,
            extensions: RootExtensions {
                keys: point.keys,
                signing_keys: point.signing_keys,
                archive: Some(Archive { follower_id: self.lock.id, object_tags }),
                lagging_tenants: point.lagging_tenants,
            },
            erased_keys: Default::default(),
        };
        self.lock.check_validity()?;
        self.backup_id =
            self.lock.run_write(job.repository.write_root(backup_number, &root)).await?;
        (self.job, self.backup_start_time, self.point_count) = (job, Instant::now(), 0);
        (self.report_event)(FollowEvent::BackupCreated {
            id: self.backup_id.clone(),
            tenant_count: root.tenants.len(),
        });
        Ok(())
    }
}

/// Returns the earliest and the latest of three clocks. Unless all are wrong, a point's times then enclose its commits.
async fn read_time_range(client: &ApiClient) -> Result<Range<Timestamp>> {
    let (times, local_time) =
        (send_read(client, &ReadClocks).await?.into_iter(), get_current_time()?);
    Ok(times.clone().fold(local_time, Ord::min)..times.fold(local_time, Ord::max))
}

async fn report_progress(job: Arc<BackupJob>) {
    if let Err(error) = send_first_request(&job.client, &CompleteBackup { backup_id: None }).await {
        job.repository
            .warnings
            .add_message(format!("the cluster's metrics do not show this point: {error}"));
    }
}

async fn prepare_backup(
    job: Arc<BackupJob>,
    entries: Vec<TenantEntry>,
    point: Point,
    verify_interval: Duration,
) -> Result<Preparation> {
    let entries_by_key = entries.iter().map(|entry| (entry.key, entry.clone())).collect();
    let verified_entries = job.check_copies(entries_by_key, verify_interval).await?;
    for error in job.previous_backup_errors.take_messages() {
        job.repository.warnings.add_message(describe_unusable_copy(&error));
    }
    let keys = entries.iter().map(|entry| entry.key);
    let damaged_keys = keys.filter(|key| !verified_entries.contains_key(key)).collect();
    let deleted_ids = job.list_deleted_tenants(&[], &entries, &point.failed_tenants).await?;
    Ok(Preparation { verified_entries, damaged_keys, deleted_ids })
}
