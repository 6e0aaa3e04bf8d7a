//! Reads the points with which a follower has extended a backup.

use std::collections::BTreeMap;

use anyhow::{Result, anyhow, ensure};
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use object_store::ObjectMeta;
use rustc_hash::FxHashMap;

use crate::{
    Repository,
    format::{ARCHIVE_DIRECTORY, Point, PointName, Root, TenantEntry, TenantKey},
    repository::is_damage,
};

const MAX_CONCURRENT_READS: usize = 32;

/// A root to which points are being applied.
struct Replay {
    /// Its `tenants` are empty.
    root: Root,
    entries: FxHashMap<TenantKey, TenantEntry>,
}

impl Replay {
    fn new(mut root: Root) -> Self {
        let entries = root.tenants.drain(..).map(|entry| (entry.key, entry)).collect();
        Self { root, entries }
    }

    fn apply_point(&mut self, mut point: Point) {
        point.changed_tenants.retain(|entry| !self.root.erased_keys.contains(&entry.key));
        point.failed_tenants.retain(|tenant| !self.root.erased_keys.contains(&tenant.key));
        for key in &point.removed_keys {
            self.entries.remove(key);
        }
        self.entries.extend(point.changed_tenants.into_iter().map(|entry| (entry.key, entry)));
        self.root.created_at = point.created_at;
        self.root.map_version = Some(point.map_version);
        self.root.deleted_tenant_ids.extend(point.undeleted_ids);
        self.root.extensions.keys = point.keys;
        self.root.extensions.signing_keys = point.signing_keys;
        self.root.failed_tenants = point.failed_tenants;
        self.root.extensions.lagging_tenants = point.lagging_tenants;
    }

    fn create_root(&self) -> Root {
        let mut tenants = Vec::from_iter(self.entries.values().cloned());
        tenants.sort_by(|left, right| {
            (&left.name, left.key.created_at).cmp(&(&right.name, right.key.created_at))
        });
        Root { tenants, ..self.root.clone() }
    }
}

fn check_point_numbers(backup_id: &str, points: &[PointName]) -> Result<()> {
    for (expected_number, name) in (1..).zip(points) {
        ensure!(
            name.point_number == expected_number,
            "point {backup_id}.{expected_number} is missing; name an earlier point"
        );
    }
    Ok(())
}

impl Repository {
    /// Returns the backups that have a directory of points. An interrupted `delete` may have removed their roots.
    pub(crate) async fn list_archive_ids(&self) -> Result<Vec<String>> {
        let result = self.store.list_with_delimiter(Some(&ARCHIVE_DIRECTORY.into())).await;
        let paths =
            result.map_err(|error| anyhow!("cannot list the archive: {error}"))?.common_prefixes;
        // The directory may be another location.
        let is_backup_id = |name: &&str| name.starts_with(|first: char| first.is_ascii_digit());
        Ok(paths
            .iter()
            .filter_map(|path| path.filename().filter(is_backup_id))
            .map(str::to_owned)
            .collect())
    }

    pub(crate) async fn list_point_objects(
        &self,
        backup_id: &str,
    ) -> Result<Vec<(PointName, ObjectMeta)>> {
        let objects = self.list_directory(&format!("{ARCHIVE_DIRECTORY}/{backup_id}")).await?;
        let parse_name =
            |object: ObjectMeta| Some((PointName::parse(object.location.filename()?)?, object));
        Ok(objects.into_iter().filter_map(parse_name).collect())
    }

    /// Oldest first.
    pub(crate) async fn list_points(&self, backup_id: &str) -> Result<Vec<PointName>> {
        let mut names = Vec::from_iter(
            self.list_point_objects(backup_id).await?.into_iter().map(|(name, _)| name),
        );
        names.sort();
        Ok(names)
    }

    /// Returns the points of each backup.
    pub(crate) async fn list_archives(&self) -> Result<BTreeMap<String, Vec<PointName>>> {
        stream::iter(self.list_archive_ids().await?)
            .map(async |id| self.list_points(&id).await.map(|points| (id, points)))
            .buffer_unordered(MAX_CONCURRENT_READS)
            .try_collect()
            .await
    }

    /// Newest first, each by its last point if it has one.
    pub(crate) async fn list_ids_by_last_point(&self) -> Result<Vec<String>> {
        let archives = self.list_archives().await?;
        self.sort_backup_ids(|id| archives.get(id)?.last().copied()).await
    }

    fn read_points(
        &self,
        backup_id: &str,
        names: &[PointName],
    ) -> impl Stream<Item = Result<Point>> + Unpin {
        let paths = Vec::from_iter(names.iter().map(|name| name.format_path(backup_id)));
        stream::iter(paths)
            .map(move |path| async move { self.read_object(&path).await })
            .buffered(MAX_CONCURRENT_READS)
            .boxed()
    }

    /// Returns `root` with the last copy of every tenant that it or an intact point has, even of a deleted tenant.
    pub(crate) async fn add_last_copies(&self, backup_id: &str, root: Root) -> Result<Root> {
        Ok(self.apply_intact_points(backup_id, root, true).await?.0)
    }

    /// Returns the state at the backup's last intact point.
    pub(crate) async fn add_intact_points(&self, backup_id: &str, root: Root) -> Result<Root> {
        Ok(self.apply_intact_points(backup_id, root, false).await?.0)
    }

    /// Also returns the error of a missing or damaged point.
    pub(crate) async fn apply_intact_points(
        &self,
        backup_id: &str,
        root: Root,
        keeps_deleted_tenants: bool,
    ) -> Result<(Root, Option<anyhow::Error>)> {
        if root.extensions.archive.is_none() {
            return Ok((root, None));
        }
        let (names, mut replay) = (self.list_points(backup_id).await?, Replay::new(root));
        let mut damage = check_point_numbers(backup_id, &names).err();
        let mut points = self.read_points(backup_id, &names);
        while let Some(result) = points.next().await {
            match result {
                Err(error) if is_damage(&error) => damage = Some(error),
                result if keeps_deleted_tenants => {
                    replay.apply_point(Point { removed_keys: Vec::new(), ..result? })
                }
                result => replay.apply_point(result?),
            }
        }
        Ok((replay.create_root(), damage))
    }

    /// Returns the last state among `root` and `points` that has every tenant of `tenant_names`, reduced to those
    /// unless there are none, and its point's number. The root has number 0. With `accepts_failures`, a tenant may be
    /// one of `failed_tenants`.
    pub(crate) async fn replay_points(
        &self,
        backup_id: &str,
        mut root: Root,
        points: &[PointName],
        tenant_names: &[String],
        accepts_failures: bool,
    ) -> Result<Option<(u64, Root)>> {
        check_point_numbers(backup_id, points)?;
        let is_selected = |name: &String| tenant_names.is_empty() || tenant_names.contains(name);
        root.tenants.retain(|entry| is_selected(&entry.name));
        let (mut replay, mut last_state) = (Replay::new(root), None);
        let mut remaining_points = self.read_points(backup_id, points);
        for point_number in 0.. {
            let has_name = |name: &String| {
                replay.entries.values().any(|entry| entry.name == *name)
                    || accepts_failures
                        && replay.root.failed_tenants.iter().any(|it| it.name == *name)
            };
            let is_candidate = match tenant_names {
                [] => point_number == points.len() as u64,
                _ => tenant_names.iter().all(has_name),
            };
            if is_candidate {
                replay.root.failed_tenants.retain(|tenant| is_selected(&tenant.name));
                last_state = Some((point_number, replay.create_root()));
            }
            let Some(result) = remaining_points.next().await else { break };
            let mut point = result.map_err(|error| {
                error.context(format!(
                    "cannot read point {backup_id}.{}; name an earlier point",
                    point_number + 1
                ))
            })?;
            point.changed_tenants.retain(|entry| is_selected(&entry.name));
            replay.apply_point(point);
        }
        Ok(last_state)
    }
}
