//! Selects the backup or point that a restore or a verification reads.
//!
//! Invariant: a selection by time has no commit after that time, and every commit that precedes it by more than
//! [`MAX_ARCHIVE_LAG`]. Otherwise it fails.

use std::{fmt, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use pagefork_types::Timestamp;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::{
    Repository, convert_time,
    format::{PointName, Root},
    repository::ignore_damage,
};

pub(crate) const MAX_ARCHIVE_LAG: Duration = Duration::from_secs(10);
pub(crate) const MAX_REPORTED_TENANTS: usize = 20;

#[derive(Clone, Default)]
pub enum BackupSelector {
    /// The newest backup or point that has the tenants.
    #[default]
    Newest,
    /// `BACKUP`, or `BACKUP.NUMBER` for one of its points.
    Id(String),
    Time(jiff::Timestamp),
}

pub(crate) struct PointId {
    pub backup_id: String,
    /// 0 for the backup itself.
    pub point_number: u64,
}

impl fmt::Display for PointId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.point_number {
            0 => formatter.write_str(&self.backup_id),
            number => write!(formatter, "{}.{number}", self.backup_id),
        }
    }
}

pub(crate) struct RestoreSource {
    pub id: String,
    pub root: Root,
    /// The selected backup, and those that supply the tenants for which it failed.
    pub source_ids: Vec<String>,
}

/// Describes the tenants of `root` whose copy may lack commits from before `time`, if there are any.
fn describe_lagging_tenants(root: &Root, time: Timestamp) -> Option<String> {
    let complete_times = FxHashMap::from_iter(root.extensions.lagging_tenants.iter().copied());
    let mut descriptions = Vec::from_iter(root.tenants.iter().filter_map(|entry| {
        let complete_time = *complete_times.get(&entry.key).filter(|&&it| it < time)?;
        Some(format!("{:?} after {}", entry.name, convert_time(complete_time)))
    }));
    let tenant_count = descriptions.len();
    descriptions.truncate(MAX_REPORTED_TENANTS);
    (tenant_count > 0).then(|| {
        format!("may lack the commits of {tenant_count} tenants: {}", descriptions.join(", "))
    })
}

/// Removes the failed tenants that became live after `time`, and returns their names.
fn remove_new_tenants(root: &mut Root, time: Timestamp) -> Vec<String> {
    let start_times = FxHashMap::from_iter(root.extensions.lagging_tenants.iter().copied());
    let new_tenants = (root.failed_tenants).extract_if(.., |it| {
        it.restore_source.is_none() && start_times.get(&it.key) >= Some(&time)
    });
    new_tenants.map(|tenant| tenant.name).collect()
}

impl Repository {
    /// The result's `tenants` are reduced to `names`, unless that is empty.
    pub(crate) async fn find_backup(
        &self,
        selector: &BackupSelector,
        names: &[String],
    ) -> Result<(PointId, Root)> {
        match selector {
            BackupSelector::Newest => self.find_newest_backup(names).await,
            BackupSelector::Id(id) => self.find_backup_by_id(id, names).await,
            BackupSelector::Time(time) => self.find_point_by_time(*time, names).await,
        }
    }

    /// Skipping an unreadable root could silently select older data.
    async fn read_required_root(&self, id: &str) -> Result<Root> {
        let mut root = (self.read_root(id).await)
            .with_context(|| format!("cannot read backup {id}; `backup list` shows the others"))?;
        for name in root.remove_replaced_tenants() {
            self.warnings.add_message(format!(
                "backup {id} has two tenants named {name:?}; the one that was deleted during the backup is ignored"
            ));
        }
        Ok(root)
    }

    async fn find_newest_backup(&self, names: &[String]) -> Result<(PointId, Root)> {
        let archives = self.list_archives().await?;
        let get_points = |id: &str| archives.get(id).map_or(&[][..], Vec::as_slice);
        for backup_id in self.sort_backup_ids(|id| get_points(id).last().copied()).await? {
            let root = self.read_required_root(&backup_id).await?;
            if names.is_empty() && !root.selection.is_empty() {
                continue;
            }
            for tenant in root.failed_tenants.iter().filter(|it| names.contains(&it.name)) {
                self.warnings
                    .add_message(format!("backup {backup_id} failed for tenant {:?}", tenant.name));
            }
            if let Some((point_number, root)) =
                self.replay_points(&backup_id, root, get_points(&backup_id), names, false).await?
            {
                return Ok((PointId { backup_id, point_number }, root));
            }
        }
        match names {
            [] => bail!("the location has no backup of a whole cluster; name a backup or a tenant"),
            _ => bail!("no backup contains the tenants {names:?}"),
        }
    }

    async fn find_backup_by_id(&self, id: &str, names: &[String]) -> Result<(PointId, Root)> {
        let describe_absence = || format!("backup {id:?} does not exist");
        let (backup_id, point_number) = id.split_once('.').unwrap_or((id, "0"));
        let (backup_id, point_number) =
            (backup_id.to_owned(), point_number.parse().ok().with_context(describe_absence)?);
        ensure!(self.list_backup_ids().await?.contains(&backup_id), describe_absence());
        let mut points = self.list_points(&backup_id).await?;
        points.retain(|point| point.point_number <= point_number);
        ensure!(
            points.last().map_or(0, |point| point.point_number) == point_number,
            describe_absence()
        );
        let root = self.read_required_root(&backup_id).await?;
        match self.replay_points(&backup_id, root, &points, names, true).await? {
            Some((number, root)) if number == point_number => {
                Ok((PointId { backup_id, point_number }, root))
            }
            _ => bail!("backup {id:?} does not contain the tenants {names:?}"),
        }
    }

    async fn find_point_by_time(
        &self,
        requested_time: jiff::Timestamp,
        names: &[String],
    ) -> Result<(PointId, Root)> {
        let time = Timestamp(requested_time.as_microsecond().try_into().unwrap_or_default());
        let (archives, backup_ids) = (self.list_archives().await?, self.list_backup_ids().await?);
        let points = (backup_ids.iter())
            .flat_map(|id| archives.get(id).into_iter().flatten().map(move |point| (id, point)));
        let get_end_time = |(_, point): &(&String, &PointName)| point.end_time;
        let previous_point =
            points.clone().filter(|it| get_end_time(it) <= time).max_by_key(get_end_time);
        let next_point = points.filter(|it| get_end_time(it) > time).min_by_key(get_end_time);
        let nearest_points =
            Vec::from_iter(previous_point.into_iter().chain(next_point).map(|(id, point)| {
                format!("{id}.{} at {}", point.point_number, convert_time(point.end_time))
            }));
        ensure!(
            !nearest_points.is_empty(),
            "the location has no archive of `backup follow`; name a backup instead of a time"
        );
        let gap_message = format!(
            "the archive does not cover timestamp={requested_time}; name one of the nearest points instead: {}",
            nearest_points.join(", ")
        );
        let Some((backup_id, point)) = previous_point else { bail!(gap_message) };
        let (id, mut root) =
            self.find_backup_by_id(&format!("{backup_id}.{}", point.point_number), names).await?;
        let min_time = time - MAX_ARCHIVE_LAG;
        ensure!(root.created_at >= min_time, gap_message);
        if let Some(description) = describe_lagging_tenants(&root, min_time) {
            bail!("{gap_message}. Point {id} {description}");
        }
        remove_new_tenants(&mut root, min_time);
        if let Some(tenant) = root.failed_tenants.first() {
            bail!("{gap_message}. Point {id} has no copy of tenant {:?}", tenant.name);
        }
        Ok((id, root))
    }

    /// Like [`Self::find_backup`], but takes each failed tenant from the newest backup that has it, or the source of
    /// its incomplete restore. With an ID, only older backups count. The root's `failed_tenants` are those that
    /// none has.
    pub(crate) async fn select_restore_source(
        &self,
        selector: &BackupSelector,
        names: &[String],
    ) -> Result<RestoreSource> {
        let (id, mut root) = self.find_backup(selector, names).await?;
        if let Some(description) = describe_lagging_tenants(&root, root.created_at) {
            self.warnings.add_message(format!("backup {id} {description}"));
        }
        let (mut source_ids, mut follower_ids) = (vec![id.backup_id.clone()], FxHashSet::default());
        follower_ids.extend(root.get_follower_id());
        let other_ids = self.list_backup_ids().await?.into_iter();
        let is_newest = matches!(selector, BackupSelector::Newest);
        for other_id in other_ids.skip_while(|other_id| !is_newest && *other_id != id.backup_id) {
            if root.failed_tenants.is_empty() {
                break;
            }
            // Skipping an unreadable root could silently select older data.
            let Some(mut other_root) = ignore_damage(self.read_root(&other_id).await)? else {
                self.warnings.add_message(format!(
                    "backup {other_id} is damaged, so no older one was searched"
                ));
                break;
            };
            // A follower's root has the last copies of its earlier points.
            let mut restore_sources = root.failed_tenants.iter().filter_map(|it| it.restore_source);
            if other_root.get_follower_id().is_some_and(|id| follower_ids.insert(id))
                || restore_sources.any(|source| other_root.is_archived_object(source))
            {
                other_root = self.add_last_copies(&other_id, other_root).await?;
            }
            let mut entries: FxHashMap<_, _> =
                other_root.tenants.into_iter().map(|entry| (entry.name.clone(), entry)).collect();
            let failed_count = root.failed_tenants.len();
            root.failed_tenants.retain(|tenant| {
                let entry = entries.remove(&tenant.name).filter(|entry| {
                    entry.key == tenant.key || Some(entry.manifest_id) == tenant.restore_source
                });
                let Some(entry) = entry else { return true };
                self.warnings.add_message(format!(
                    "backup {id} failed for tenant {:?}, which is taken from backup {other_id}",
                    tenant.name
                ));
                root.tenants.push(entry);
                false
            });
            if root.failed_tenants.len() < failed_count {
                source_ids.push(other_id);
            }
        }
        let min_time = root.created_at - MAX_ARCHIVE_LAG;
        for name in remove_new_tenants(&mut root, min_time) {
            self.warnings.add_message(format!(
                "backup {id} lacks tenant {name:?}, which had just been created"
            ));
        }
        Ok(RestoreSource { id: id.to_string(), root, source_ids })
    }
}
