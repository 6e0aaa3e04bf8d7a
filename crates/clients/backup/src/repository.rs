//! The location that holds backups: its objects, and its list of backups.

use std::{borrow::Cow, collections::BTreeMap, env, fs, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result, anyhow, bail, ensure};
use object_store::{
    BackoffConfig, ClientConfigKey, ObjectMeta, ObjectStore, ObjectStoreExt, RetryConfig,
    aws::{AmazonS3Builder, AmazonS3ConfigKey},
    local::LocalFileSystem,
    path::Path,
    prefix::PrefixStore,
};
use pagefork_protocol::token_list::TokenInfo;
use pagefork_types::PageBatch;
use serde::{Serialize, de::DeserializeOwned};
use tokio::sync::Mutex;

use crate::{
    Counter, MessageList,
    encryption::{EncryptionKey, KeyMismatch},
    format::{
        BlockLocation, Erasure, Manifest, NewerFormat, ObjectId, ObjectKind, ObjectTag, PointName,
        ROOT_DIRECTORY, Root, SegmentContent, TenantEntry, TenantKey, compute_checksum,
        decode_object, encode_object, generate_object_id,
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

/// Returns whether an intact object needs another release or another key.
pub(crate) fn is_incompatibility(error: &anyhow::Error) -> bool {
    error.is::<NewerFormat>() || error.is::<KeyMismatch>()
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
    key: Option<EncryptionKey>,
    /// `None` before the first listing.
    pub(crate) erasures: Mutex<Option<BTreeMap<Path, Erasure>>>,
    /// `None` for a bucket.
    pub(crate) directory: Option<PathBuf>,
    pub uploaded_bytes: Counter,
    pub downloaded_bytes: Counter,
    /// What the user must be told, whether or not the command succeeds.
    pub warnings: MessageList,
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

/// Opens `location` like [`Repository::open`], for objects other than backups.
pub fn open_location(location: &str) -> Result<Arc<dyn ObjectStore>> {
    Ok(Repository::open(location, true, None)?.store.clone())
}

impl Repository {
    /// `location` is `s3://BUCKET[/PREFIX]` or a directory, which is created if `may_create`.
    pub fn open(location: &str, may_create: bool, key: Option<EncryptionKey>) -> Result<Arc<Self>> {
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
            key,
            erasures: Mutex::default(),
            directory,
            uploaded_bytes,
            downloaded_bytes,
            warnings: MessageList::default(),
        }))
    }

    pub fn is_encrypted(&self) -> bool {
        self.key.is_some()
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
        tag: ObjectTag,
        value: &impl Serialize,
    ) -> Result<ObjectId> {
        let object_id = generate_object_id(tag);
        let path = key.format_path(kind, object_id);
        self.write_value(&path, value).await?;
        Ok(object_id)
    }

    pub(crate) async fn write_value(&self, path: &Path, value: &impl Serialize) -> Result<()> {
        self.write_bytes(path, encode_object(path, value, self.key.as_ref())).await
    }

    pub(crate) async fn read_object<T: DeserializeOwned>(&self, path: &Path) -> Result<T> {
        let bytes = async { self.store.get(path).await?.bytes().await }.await;
        let bytes = bytes.map_err(|error| describe_read_error(path, error))?;
        self.downloaded_bytes.add_value(bytes.len());
        decode_object(path, &bytes, self.key.as_ref()).map_err(|error| {
            match is_incompatibility(&error) {
                true => error,
                false => error.context(DamagedObject(path.clone())),
            }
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

    pub(crate) async fn read_token_list(
        &self,
        key: TenantKey,
        manifest: &Manifest,
    ) -> Result<Vec<TokenInfo>> {
        let Some(object_id) = manifest.extensions.token_list_id else { return Ok(Vec::new()) };
        self.read_object(&key.format_path(ObjectKind::Tokens, object_id)).await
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
        Ok(PageBatch::from_bytes(match &self.key {
            Some(key) => key.decrypt_message(&path, block.offset, &bytes)?.into(),
            None => bytes,
        }))
    }

    /// Returns the stored form of a block at `offset` of the pack at `path`.
    pub(crate) fn encode_block<'a>(
        &self,
        path: &Path,
        offset: u32,
        block: &'a [u8],
    ) -> Cow<'a, [u8]> {
        match &self.key {
            Some(key) => key.encrypt_message(path, offset, block.to_vec()).into(),
            None => block.into(),
        }
    }

    /// Keeps a location from getting backups with different keys, or with and without one.
    pub(crate) async fn check_key(&self) -> Result<()> {
        for (_, id) in self.list_numbered_ids().await? {
            match self.read_root(&id).await {
                Err(error) if is_damage(&error) || error.is::<NewerFormat>() => {}
                result => return result.map(drop),
            }
        }
        Ok(())
    }

    pub(crate) fn format_root_path(backup_id: &str) -> Path {
        Path::from_iter([ROOT_DIRECTORY, backup_id])
    }

    pub(crate) async fn read_root(&self, backup_id: &str) -> Result<Root> {
        let root = self.read_object(&Self::format_root_path(backup_id)).await?;
        self.apply_erasures(backup_id, root).await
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

    /// Newest first, by their roots.
    pub(crate) async fn list_backup_ids(&self) -> Result<Vec<String>> {
        self.sort_backup_ids(|_| None).await
    }

    /// Newest first, each by its last point if it has one. Only backups that overlapped share a number, and their
    /// times order them.
    pub(crate) async fn sort_backup_ids(
        &self,
        get_last_point: impl Fn(&str) -> Option<PointName>,
    ) -> Result<Vec<String>> {
        let create_sort_key = |(number, id): (u64, String)| match get_last_point(&id) {
            Some(point) => (point.backup_number, Some(point.end_time), id),
            None => (number, None, id),
        };
        let mut sort_keys =
            Vec::from_iter(self.list_numbered_ids().await?.into_iter().map(create_sort_key));
        sort_keys.sort();
        for group in sort_keys.chunk_by_mut(|left, right| left.0 == right.0) {
            let is_shared_number = group.len() > 1;
            for (_, time, id) in group {
                if is_shared_number && time.is_none() {
                    *time = ignore_damage(self.read_root(id).await)?.map(|root| root.created_at);
                }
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
        self.write_value(&Self::format_root_path(&id), root).await?;
        Ok(id)
    }
}
