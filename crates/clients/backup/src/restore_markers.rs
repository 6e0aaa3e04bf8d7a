//! Tells `delete --keep` and `erase` which backups a running or interrupted restore reads.
//!
//! Format: an empty object `locks/restore-BACKUP_ID.RANDOM`. A restore rewrites its markers while it runs, and removes
//! them unless a repetition could restore more. A remaining marker expires, and is removed with its backup. No other
//! restore removes it, because that one may write to another cluster.

use std::{convert::Infallible, time::Duration};

use anyhow::{Context, Result};
use object_store::{ObjectMeta, path::Path};

use crate::{Repository, lock::LOCK_DIRECTORY, restore::RestoreFailure};

const NAME_PREFIX: &str = "restore-";
const RENEWAL_INTERVAL: Duration = Duration::from_secs(20);

pub(crate) fn is_restore_marker(path: &Path) -> bool {
    path.filename().is_some_and(|name| name.starts_with(NAME_PREFIX))
}

impl Repository {
    /// Does not start `restore` unless every marker is written.
    pub(crate) async fn run_with_restore_markers<T>(
        &self,
        backup_ids: &[String],
        restore: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let suffix = rand::random::<u64>();
        let format_path = |id| format!("{LOCK_DIRECTORY}/{NAME_PREFIX}{id}.{suffix:x}").into();
        let paths: Vec<Path> = backup_ids.iter().map(format_path).collect();
        self.write_markers(&paths).await.context(
            "nothing was restored, because `backup delete --keep` could remove the backup meanwhile; allow writes \
             to locks/ in the location, or suspend that command and pass --read-only",
        )?;
        let result = tokio::select! {
            result = restore => result,
            never = self.renew_markers(&paths) => match never {},
        };
        let is_final = |error: &anyhow::Error| {
            error.downcast_ref().is_some_and(|failure: &RestoreFailure| failure.has_only_conflicts)
        };
        if result.as_ref().err().is_none_or(is_final) {
            for path in &paths {
                self.remove_lock(path).await;
            }
        }
        result
    }

    /// Returns each marker with the ID of its backup.
    pub(crate) async fn list_restore_markers(&self) -> Result<Vec<(String, ObjectMeta)>> {
        self.list_backup_references(NAME_PREFIX).await
    }

    /// Returns the markers or receipts that have `prefix`, each with the ID of its backup.
    pub(crate) async fn list_backup_references(
        &self,
        prefix: &str,
    ) -> Result<Vec<(String, ObjectMeta)>> {
        let parse_marker = |object: ObjectMeta| {
            let name = object.location.filename()?.strip_prefix(prefix)?;
            Some((name.rsplit_once('.')?.0.to_owned(), object))
        };
        let objects = self.list_directory(LOCK_DIRECTORY).await?;
        Ok(objects.into_iter().filter_map(parse_marker).collect())
    }

    async fn write_markers(&self, paths: &[Path]) -> Result<()> {
        for path in paths {
            self.write_bytes(path, Vec::new()).await?;
        }
        Ok(())
    }

    /// A marker is valid for a day, so a failed renewal does not end the restore.
    async fn renew_markers(&self, paths: &[Path]) -> Infallible {
        loop {
            tokio::time::sleep(RENEWAL_INTERVAL).await;
            if let Err(error) = self.write_markers(paths).await {
                self.warnings.add_message(error.to_string());
            }
        }
    }
}
