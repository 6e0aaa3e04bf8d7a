//! The location that holds backups: its objects, and its list of backups.

use std::{env, fs, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result, anyhow, bail, ensure};
use object_store::{
    BackoffConfig, ClientConfigKey, ObjectMeta, ObjectStore, ObjectStoreExt, RetryConfig,
    aws::{AmazonS3Builder, AmazonS3ConfigKey},
    local::LocalFileSystem,
    path::Path,
    prefix::PrefixStore,
};
use pagefork_types::{PageBatch, Timestamp};
use rustc_hash::FxHashMap;
use serde::{Serialize, de::DeserializeOwned};

use crate::{
    Counter, MessageList,
    format::{
        BlockLocation, Manifest, NewerFormat, ObjectId, ObjectKind, ROOT_DIRECTORY, Root,
        SegmentContent, TenantEntry, TenantKey, compute_checksum, decode_object, encode_object,
    },
    upload::Uploader,
};

/// Shorter than the time for which a lock stays valid without a renewal.
const RETRY_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);
/// Fails a request whose response has stalled.
const READ_TIMEOUT: &str = "30s";
/// Bounds a transfer that makes progress. A pack takes this long at about 2 kB/s.
const TRANSFER_TIMEOUT: &str = "1h";

#[derive(Debug, thiserror::Error)]
#[error("backup object {0} is damaged")]
pub(crate) struct DamagedObject(pub Path);

#[derive(Debug, thiserror::Error)]
#[error("backup object {0} is missing")]
pub(crate) struct MissingObject(pub Path);

#[derive(Debug, thiserror::Error)]
#[error("cannot write backup object {path}: {cause}")]
pub(crate) struct WriteError {
    pub path: Path,
    pub cause: anyhow::Error,
}

pub(crate) fn is_damage(error: &anyhow::Error) -> bool {
    error.is::<DamagedObject>() || error.is::<MissingObject>()
}

/// Returns `None` for an object that is damaged or missing, and keeps an error that may be transient.
pub(crate) fn ignore_damage<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if is_damage(&error) => Ok(None),
        result => result.map(Some),
    }
}

pub struct Repository {
    pub(crate) store: Arc<dyn ObjectStore>,
    uploader: Uploader,
    /// `None` for a bucket.
    pub(crate) directory: Option<PathBuf>,
    pub uploaded_bytes: Counter,
    pub downloaded_bytes: Counter,
    /// What the user must be told, whether or not the command succeeds.
    pub warnings: MessageList,
}

pub(crate) struct RestoreSource {
    pub id: String,
    pub root: Root,
    /// `id`, and the backups that supply the tenants for which it failed.
    pub source_ids: Vec<String>,
}

#[derive(Debug, Serialize)]
pub struct BackupSummary {
    pub id: String,
    pub created_at: Option<jiff::Timestamp>,
    /// `cluster`, `tenants`, or `damaged` if the root cannot be read.
    pub scope: &'static str,
    pub tenant_count: usize,
    pub failed_tenant_count: usize,
    pub branch_count: u64,
}

#[derive(Debug, Serialize)]
pub struct BackupTenant {
    pub name: String,
    pub id: u64,
    pub created_at: Option<jiff::Timestamp>,
    pub branch_count: u64,
}

fn convert_time(time: Timestamp) -> Option<jiff::Timestamp> {
    jiff::Timestamp::from_second((time.0 / 1_000_000) as i64).ok()
}

fn open_bucket(location: &str, read_timeout: &str) -> Result<Arc<dyn ObjectStore>> {
    let (bucket, prefix) = location.split_once('/').unwrap_or((location, ""));
    let is_bucket_character = |it: char| it.is_ascii_alphanumeric() || ".-_".contains(it);
    ensure!(
        !bucket.is_empty() && bucket.chars().all(is_bucket_character),
        "expected s3://BUCKET[/PREFIX], without credentials"
    );
    // Without these, the library would ask an instance metadata service.
    for name in ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN"] {
        let value = env::var(name).unwrap_or_default();
        ensure!(
            !value.is_empty() || name == "AWS_SESSION_TOKEN",
            "{name} is not set; an s3:// location needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"
        );
        ensure!(
            value.bytes().all(|byte| byte.is_ascii_graphic()),
            "{name} contains white space or a character outside ASCII"
        );
    }
    let backoff = BackoffConfig { max_backoff: MAX_RETRY_DELAY, ..Default::default() };
    let retry_config =
        RetryConfig { backoff, max_retries: usize::MAX, retry_timeout: RETRY_TIMEOUT };
    let builder = AmazonS3Builder::from_env()
        .with_bucket_name(bucket)
        // Some S3-compatible servers lack `DeleteObjects`.
        .with_disable_bulk_delete(true)
        .with_retry(retry_config)
        .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), TRANSFER_TIMEOUT)
        .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::ReadTimeout), read_timeout);
    Ok(Arc::new(PrefixStore::new(builder.build()?, Path::parse(prefix)?)))
}

fn describe_read_error(path: &Path, error: object_store::Error) -> anyhow::Error {
    match error {
        object_store::Error::NotFound { .. } => MissingObject(path.clone()).into(),
        error => anyhow!("cannot read backup object {path}: {error}"),
    }
}

impl Repository {
    /// `location` is `s3://BUCKET[/PREFIX]` or a directory, which is created if `may_create`.
    pub fn open(location: &str, may_create: bool) -> Result<Arc<Self>> {
        let (store, upload_store) = match location.split_once("://") {
            Some(("s3", location)) => {
                (open_bucket(location, READ_TIMEOUT)?, open_bucket(location, TRANSFER_TIMEOUT)?)
            }
            Some(_) => bail!("the location must be s3://BUCKET[/PREFIX] or a directory"),
            None => {
                ensure!(!location.is_empty(), "the location is empty");
                let context = || format!("cannot open the directory {location:?}");
                if may_create {
                    use std::os::unix::fs::DirBuilderExt;
                    let mut builder = fs::DirBuilder::new();
                    builder.recursive(true).mode(0o700).create(location).with_context(context)?;
                }
                let store = LocalFileSystem::new_with_prefix(location).with_context(context)?;
                let store: Arc<dyn ObjectStore> = Arc::new(store.with_fsync(true));
                (store.clone(), store)
            }
        };
        let [uploaded_bytes, downloaded_bytes] = Default::default();
        let directory = (!location.contains("://")).then(|| location.into());
        Ok(Arc::new(Self {
            store,
            uploader: Uploader::new(upload_store),
            directory,
            uploaded_bytes,
            downloaded_bytes,
            warnings: MessageList::default(),
        }))
    }

    pub(crate) async fn write_bytes(&self, path: &Path, bytes: Vec<u8>) -> Result<()> {
        let length = bytes.len();
        let result = if bytes.is_empty() || self.directory.is_some() {
            self.store.put(path, bytes.into()).await.map(drop).map_err(Into::into)
        } else {
            self.uploader.upload_bytes(path, bytes.into()).await
        };
        result.map_err(|cause| WriteError { path: path.clone(), cause })?;
        self.uploaded_bytes.add_value(length);
        Ok(())
    }

    pub(crate) async fn write_object(
        &self,
        key: TenantKey,
        kind: ObjectKind,
        value: &impl Serialize,
    ) -> Result<ObjectId> {
        let object_id = rand::random();
        let path = key.format_path(kind, object_id);
        self.write_bytes(&path, encode_object(&path, value)).await?;
        Ok(object_id)
    }

    pub(crate) async fn read_object<T: DeserializeOwned>(&self, path: &Path) -> Result<T> {
        let bytes = async { self.store.get(path).await?.bytes().await }.await;
        let bytes = bytes.map_err(|error| describe_read_error(path, error))?;
        self.downloaded_bytes.add_value(bytes.len());
        decode_object(path, &bytes).map_err(|error| match error.is::<NewerFormat>() {
            true => error,
            false => error.context(DamagedObject(path.clone())),
        })
    }

    /// Omits subdirectories, which may be other locations.
    pub(crate) async fn list_directory(&self, directory: &str) -> Result<Vec<ObjectMeta>> {
        let result = self.store.list_with_delimiter(Some(&directory.into())).await;
        Ok(result.map_err(|error| anyhow!("cannot list the {directory}: {error}"))?.objects)
    }

    pub(crate) async fn read_manifest(&self, tenant: &TenantEntry) -> Result<Manifest> {
        let path = tenant.key.format_path(ObjectKind::Manifest, tenant.manifest_id);
        let manifest: Manifest = self.read_object(&path).await?;
        manifest.check_segments().context(DamagedObject(path))?;
        Ok(manifest)
    }

    pub(crate) async fn read_index(&self, key: TenantKey, id: ObjectId) -> Result<SegmentContent> {
        self.read_object(&key.format_path(ObjectKind::Index, id)).await
    }

    pub(crate) async fn read_block(
        &self,
        key: TenantKey,
        block: BlockLocation,
    ) -> Result<PageBatch> {
        let path = key.format_path(ObjectKind::Pack, block.pack_id);
        let range = u64::from(block.offset)..u64::from(block.offset) + u64::from(block.length);
        let bytes = self.store.get_range(&path, range.clone()).await;
        let bytes = bytes.map_err(|error| describe_read_error(&path, error))?;
        self.downloaded_bytes.add_value(bytes.len());
        ensure!(
            compute_checksum(&path, &bytes) == block.checksum,
            "backup object {path} is damaged: the checksum of bytes {range:?} does not match, so it \
             is corrupt or truncated"
        );
        Ok(PageBatch::from_bytes(bytes))
    }

    pub(crate) fn format_root_path(backup_id: &str) -> Path {
        Path::from_iter([ROOT_DIRECTORY, backup_id])
    }

    pub(crate) async fn read_root(&self, backup_id: &str) -> Result<Root> {
        self.read_object(&Self::format_root_path(backup_id)).await
    }

    /// Returns each backup's sequence number and ID, by descending number.
    async fn list_numbered_ids(&self) -> Result<Vec<(u64, String)>> {
        let objects = self.list_directory(ROOT_DIRECTORY).await?;
        let parse_id = |object: &ObjectMeta| {
            let id = object.location.filename()?;
            Some((id.split_once('-')?.0.parse().ok()?, id.to_owned()))
        };
        let mut ids: Vec<_> = objects.iter().filter_map(parse_id).collect();
        ids.sort_by(|left, right| right.cmp(left));
        Ok(ids)
    }

    /// Newest first. Only backups that overlapped share a number, and their start times order them.
    pub(crate) async fn list_backup_ids(&self) -> Result<Vec<String>> {
        let mut sort_keys = Vec::new();
        for group in self.list_numbered_ids().await?.chunk_by(|left, right| left.0 == right.0) {
            for (number, id) in group {
                let root =
                    if group.len() > 1 { ignore_damage(self.read_root(id).await)? } else { None };
                sort_keys.push((*number, root.map(|root| root.created_at), id.clone()));
            }
        }
        sort_keys.sort();
        Ok(sort_keys.into_iter().rev().map(|(_, _, id)| id).collect())
    }

    pub(crate) async fn get_next_number(&self) -> Result<u64> {
        Ok(self.list_numbered_ids().await?.first().map_or(1, |(last, _)| last + 1))
    }

    /// Publishes a backup. Its sequence number orders it, whatever the machine's clock shows.
    pub(crate) async fn write_root(&self, number: u64, root: &Root) -> Result<String> {
        let id = format!("{number}-{:08x}", rand::random::<u32>());
        let path = Self::format_root_path(&id);
        self.write_bytes(&path, encode_object(&path, root)).await?;
        Ok(id)
    }

    /// Returns the backup `backup_id`, or else the newest that contains every tenant of `names`, or
    /// without names the newest of the whole cluster. Its `tenants` are reduced to `names`.
    async fn find_backup(
        &self,
        backup_id: Option<&str>,
        names: &[String],
    ) -> Result<(String, Root)> {
        let mut ids = self.list_backup_ids().await?;
        if let Some(backup_id) = backup_id {
            ids.retain(|id| id == backup_id);
            ensure!(!ids.is_empty(), "backup {backup_id:?} does not exist");
        }
        for id in ids {
            // Skipping an unreadable root could silently select older data.
            let mut root = (self.read_root(&id).await).with_context(|| {
                format!("cannot read backup {id}; `backup list` shows the others")
            })?;
            for name in root.remove_replaced_tenants() {
                self.warnings.add_message(format!(
                    "backup {id} has two tenants named {name:?}; the one that was deleted during the backup is ignored"
                ));
            }
            if names.is_empty() {
                if root.selection.is_empty() || backup_id.is_some() {
                    return Ok((id, root));
                }
            } else {
                root.tenants.retain(|tenant| names.contains(&tenant.name));
                root.failed_tenants.retain(|tenant| names.contains(&tenant.name));
                for tenant in root.failed_tenants.extract_if(.., |_| backup_id.is_none()) {
                    (self.warnings)
                        .add_message(format!("backup {id} failed for tenant {:?}", tenant.name));
                }
                let has_name = |name: &String| {
                    root.tenants.iter().any(|it| it.name == *name)
                        || root.failed_tenants.iter().any(|it| it.name == *name)
                };
                if names.iter().all(has_name) {
                    return Ok((id, root));
                }
            }
        }
        match (backup_id, names) {
            (_, []) => {
                bail!("the location has no backup of a whole cluster; name a backup or a tenant")
            }
            (None, _) => bail!("no backup contains the tenants {names:?}"),
            (Some(id), _) => bail!("backup {id:?} does not contain the tenants {names:?}"),
        }
    }

    /// Like [`Self::find_backup`], but takes each failed tenant from the newest backup that has it, or the source of
    /// its incomplete restore. With `backup_id`, only older backups count. The root's `failed_tenants` are those that
    /// none has.
    pub(crate) async fn select_restore_source(
        &self,
        backup_id: Option<&str>,
        names: &[String],
    ) -> Result<RestoreSource> {
        let (id, mut root) = self.find_backup(backup_id, names).await?;
        let mut source_ids = vec![id.clone()];
        let other_ids = self.list_backup_ids().await?.into_iter();
        for other_id in other_ids.skip_while(|other_id| backup_id.is_some() && *other_id != id) {
            if root.failed_tenants.is_empty() {
                break;
            }
            // Skipping an unreadable root could silently select older data.
            let Some(other_root) = ignore_damage(self.read_root(&other_id).await)? else {
                self.warnings.add_message(format!(
                    "backup {other_id} is damaged, so no older one was searched"
                ));
                break;
            };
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
        Ok(RestoreSource { id, root, source_ids })
    }

    /// Newest first.
    pub async fn list_backups(&self) -> Result<Vec<BackupSummary>> {
        let mut summaries = Vec::new();
        for id in self.list_backup_ids().await? {
            let root = ignore_damage(self.read_root(&id).await)?;
            let tenants = root.as_ref().map_or(&[][..], |root| &root.tenants);
            summaries.push(BackupSummary {
                id,
                created_at: root.as_ref().and_then(|root| convert_time(root.created_at)),
                scope: match &root {
                    Some(root) if root.selection.is_empty() => "cluster",
                    Some(_) => "tenants",
                    None => "damaged",
                },
                tenant_count: tenants.len(),
                failed_tenant_count: root.as_ref().map_or(0, |root| root.failed_tenants.len()),
                branch_count: tenants.iter().map(|tenant| tenant.branch_count).sum(),
            });
        }
        Ok(summaries)
    }

    pub async fn list_tenants(&self, backup_id: &str) -> Result<Vec<BackupTenant>> {
        let describe_tenant = |TenantEntry { name, key, branch_count, .. }| BackupTenant {
            name,
            id: key.id.0,
            created_at: convert_time(key.created_at),
            branch_count,
        };
        let (_, root) = self.find_backup(Some(backup_id), &[]).await?;
        Ok(root.tenants.into_iter().map(describe_tenant).collect())
    }
}
