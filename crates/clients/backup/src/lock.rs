//! Keeps a deletion from removing objects that a running backup has written or will reuse.
//!
//! Each side writes its lock and then lists the other's, so at least one of them sees the conflict.
//! Ages come from the store's clock. A holder stops long before others ignore its lock.
//!
//! A follower's lock excludes no command. It keeps `delete` from removing the follower's newest backup.

use std::{
    sync::atomic::{AtomicBool, AtomicU64, Ordering},
    time::{Duration, SystemTime},
};

use anyhow::{Result, anyhow, bail, ensure};
use object_store::{ObjectMeta, ObjectStoreExt, PutPayload, path::Path};
use rustc_hash::FxHashSet;

use crate::{Repository, format::FollowerId, repository::WriteError};

pub(crate) const LOCK_DIRECTORY: &str = "locks";
const RENEWAL_INTERVAL: Duration = Duration::from_secs(20);
const VALID_SECONDS: u64 = 180;
pub(crate) const EXPIRY_SECONDS: i64 = 600;

#[derive(Clone, Copy)]
pub enum LockKind {
    Create,
    Delete,
    Follow,
}

pub struct Lock {
    pub id: u128,
    path: Path,
    start_time: SystemTime,
    /// The time from `start_time` to the start of the last successful write.
    renewal_seconds: AtomicU64,
    has_unconfirmed_write: AtomicBool,
    is_versioned: AtomicBool,
}

impl Lock {
    /// Uses the wall clock, which also advances while the machine is suspended.
    fn get_age_seconds(&self) -> u64 {
        self.start_time.elapsed().unwrap_or_default().as_secs()
    }

    /// Precedes each write or deletion that relies on the lock.
    pub fn check_validity(&self) -> Result<()> {
        ensure!(
            self.get_age_seconds() <= self.renewal_seconds.load(Ordering::Relaxed) + VALID_SECONDS,
            "the lock {} was not renewed within {VALID_SECONDS} s",
            self.path
        );
        Ok(())
    }

    /// Returns whether the bucket's versioning was enabled at the last renewal.
    pub fn is_versioned(&self) -> bool {
        self.is_versioned.load(Ordering::Relaxed)
    }

    /// A server can complete `write` after it has failed here. The lock then stays until it expires.
    pub async fn run_write<T>(&self, write: impl Future<Output = Result<T>>) -> Result<T> {
        self.has_unconfirmed_write.store(true, Ordering::Relaxed);
        write.await.inspect(|_| self.has_unconfirmed_write.store(false, Ordering::Relaxed))
    }

    async fn renew_lock(&self, repository: &Repository) -> Result<()> {
        let age_seconds = self.get_age_seconds();
        let result = repository.store.put(&self.path, PutPayload::new()).await;
        let version = result
            .map_err(|cause| WriteError { path: self.path.clone(), cause: cause.into() })?
            .version;
        self.is_versioned.store(is_version_id(version), Ordering::Relaxed);
        self.check_validity()?;
        self.renewal_seconds.store(age_seconds, Ordering::Relaxed);
        Ok(())
    }

    /// Returns the objects of `locks/`, each with whether it has expired.
    pub async fn list_locks(&self, repository: &Repository) -> Result<Vec<(Path, bool)>> {
        let locks = repository.list_directory(LOCK_DIRECTORY).await?;
        let own_lock = locks.iter().find(|lock| lock.location == self.path);
        let now =
            own_lock.ok_or_else(|| anyhow!("the store does not list {}", self.path))?.last_modified;
        let is_expired =
            |lock: &ObjectMeta| (now - lock.last_modified).num_seconds() > EXPIRY_SECONDS;
        Ok(locks.iter().map(|lock| (lock.location.clone(), is_expired(lock))).collect())
    }

    async fn check_conflicts(&self, repository: &Repository, other_command: &str) -> Result<()> {
        for (path, is_expired) in self.list_locks(repository).await? {
            let name = path.filename().unwrap_or_default();
            if !(name.starts_with(other_command) || is_expired && name.starts_with("follow-")) {
                continue;
            }
            ensure!(
                is_expired,
                "`backup {other_command}` is running on this location. If it was killed or has failed, its lock \
                 {path} expires {EXPIRY_SECONDS} s later"
            );
            repository.remove_lock(&path).await;
        }
        Ok(())
    }
}

/// S3 reports no version, or `null`, for an object that was written while versioning was not enabled.
pub(crate) fn is_version_id(version: Option<String>) -> bool {
    version.is_some_and(|version| !matches!(version.as_str(), "" | "null"))
}

fn format_lock_path(command: &str, id: u128) -> Path {
    format!("{LOCK_DIRECTORY}/{command}-{id:032x}").into()
}

impl Repository {
    pub(crate) async fn run_with_lock<T>(
        &self,
        kind: LockKind,
        operation: impl AsyncFnOnce(&Lock) -> Result<T>,
    ) -> Result<T> {
        let (command, other_command) = match kind {
            LockKind::Create => ("create", Some("delete")),
            LockKind::Delete => ("delete", Some("create")),
            LockKind::Follow => ("follow", None),
        };
        let id = rand::random();
        let lock = Lock {
            id,
            path: format_lock_path(command, id),
            start_time: SystemTime::now(),
            renewal_seconds: 0.into(),
            has_unconfirmed_write: false.into(),
            is_versioned: false.into(),
        };
        lock.renew_lock(self).await?;
        let renewals = async {
            loop {
                tokio::time::sleep(RENEWAL_INTERVAL).await;
                lock.renew_lock(self).await?;
            }
        };
        let locked_operation = async {
            if let Some(other_command) = other_command {
                lock.check_conflicts(self, other_command).await?;
                self.refresh_erasures().await?;
            }
            operation(&lock).await
        };
        let result = tokio::select! {
            result = locked_operation => result,
            result = renewals => result,
        };
        if self.directory.is_some() || !lock.has_unconfirmed_write.load(Ordering::Relaxed) {
            self.remove_lock(&lock.path).await;
        }
        result
    }

    /// Fails if a restore could not read from the server. The probe is named as a lock, so a leftover expires.
    pub(crate) async fn check_range_requests(&self) -> Result<()> {
        if self.directory.is_some() {
            return Ok(());
        }
        let path = format_lock_path("create", rand::random());
        let write = self.store.put(&path, "abc".into()).await;
        write.map_err(|error| anyhow!("cannot write backup object {path}: {error}"))?;
        let result = self.store.get_range(&path, 1..2).await;
        self.remove_lock(&path).await;
        let cause = match result {
            Ok(bytes) if bytes == "b" => return Ok(()),
            Ok(bytes) => format!("it returned {bytes:?}, expected \"b\""),
            Err(error) => error.to_string(),
        };
        bail!(
            "no backup was created, because a restore needs a server that answers a range request with status 206: {cause}"
        )
    }

    /// Includes expired locks, until a `create` or `delete` removes them.
    pub(crate) async fn list_follower_ids(&self) -> Result<FxHashSet<FollowerId>> {
        let locks = self.list_directory(LOCK_DIRECTORY).await?;
        let ids = locks.iter().filter_map(|lock| lock.location.filename()?.strip_prefix("follow-"));
        Ok(ids.filter_map(|id| FollowerId::from_str_radix(id, 16).ok()).collect())
    }

    /// A lock that remains expires, so a failure does not fail the command.
    pub(crate) async fn remove_lock(&self, path: &Path) {
        match self.store.delete(path).await {
            Ok(()) | Err(object_store::Error::NotFound { .. }) => {}
            Err(error) => self.warnings.add_message(format!(
                "cannot remove the lock {path}, which expires by itself: {error}"
            )),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[tokio::test]
    async fn warn_about_a_lock_that_cannot_be_removed() {
        let directory = tempfile::tempdir().unwrap();
        let repository = Repository::open(directory.path().to_str().unwrap(), false, None).unwrap();
        let replace_with_directory = async |lock: &Lock| {
            let path = directory.path().join(lock.path.as_ref());
            fs::remove_file(&path)?;
            Ok(fs::create_dir(path)?)
        };
        repository.run_with_lock(LockKind::Create, replace_with_directory).await.unwrap();
        assert!(repository.warnings.take_messages()[0].starts_with("cannot remove the lock"));
    }
}
