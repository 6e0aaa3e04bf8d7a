//! Checks a source, uploads it, and compares what the storage nodes then return with it.

use std::{fs::Permissions, ops::Range, os::unix::fs::PermissionsExt, path::PathBuf, sync::Arc};

use anyhow::{Context, Result, bail, ensure};
use indicatif::ProgressBar;
use pagefork_sdk::{ApiClient, DatabaseChecksum, DatabaseExport, ExportOptions, ImportOptions};
use pagefork_sqlite::{LongRow, OverflowScan};
use pagefork_sqlite_format::header::{MAX_ROW_BYTES, SCHEMA_COOKIE};
use tempfile::TempDir;
use tokio::{sync::mpsc, task::spawn_blocking};

use crate::{
    TransferSummary,
    export::read_export_chunk,
    progress::begin_phase,
    source::{DatabaseFile, DatabaseLock, SourceReader},
};

const MAX_QUEUED_CHUNKS: usize = 2;
/// The change counter, the schema cookie, the version-valid-for number and the version number. SQLite's
/// backup, which copies an open database in WAL mode, writes its own values to these header fields.
const COPY_DEPENDENT_FIELDS: [Range<usize>; 3] = [24..28, SCHEMA_COOKIE, 92..100];

#[derive(Clone, Debug)]
pub enum ImportSource {
    Path(PathBuf),
    StandardInput,
}

/// A source that is ready for upload. In rollback-journal mode, its writers wait until it is dropped.
pub struct Import {
    _lock: DatabaseLock,
    file: Arc<DatabaseFile>,
    checksum: String,
    unreadable_row_bytes: Option<u32>,
    progress: ProgressBar,
    _temporary_directory: TempDir,
}

impl Import {
    /// Reads a database file or an SQL script. Sends nothing.
    pub async fn prepare_source(
        source: ImportSource,
        checks_integrity: bool,
        progress: ProgressBar,
    ) -> Result<Self> {
        // Owned by the future, so that cancelling it removes the directory.
        let directory = tempfile::Builder::new()
            .prefix("pagefork-import-")
            .permissions(Permissions::from_mode(0o700))
            .tempdir()?;
        let (directory_path, task_progress) = (directory.path().to_owned(), progress.clone());
        let prepare = move || {
            let progress = &task_progress;
            let reader =
                SourceReader { temporary_directory: &directory_path, progress, checks_integrity };
            let (mut file, lock) = match source {
                ImportSource::Path(path) => reader.open_path(&path)?,
                ImportSource::StandardInput => reader.open_standard_input()?,
            };
            begin_phase(progress, "Checking", Some(file.size_bytes));
            let mut scan = file.create_overflow_scan();
            // The sequential pass also prefetches for the integrity check.
            let (mut checksum, is_erasure_safe) = std::thread::scope(|scope| {
                let thread = scope.spawn(|| compute_checksum(&file, Some(&mut scan), progress));
                let result = lock.check_file(&file, checks_integrity);
                let checksum = thread.join().expect("computing a checksum does not panic")?;
                result.map(|is_erasure_safe| (checksum, is_erasure_safe))
            })?;
            let (has_changed, oversized_row) = file.apply_overflow_scan(&scan);
            if checks_integrity && let Some(LongRow { page_number, size_bytes, .. }) = oversized_row
            {
                bail!(
                    "{:?} has a row of {size_bytes} bytes, and SQL on a branch reads at most \
                     {MAX_ROW_BYTES}; split the value, or import it with --skip-integrity-check and \
                     read it through the extension",
                    lock.find_table_name(page_number)?
                );
            }
            file.erases_free_space = is_erasure_safe;
            if has_changed || !is_erasure_safe {
                begin_phase(progress, "Checking", Some(file.size_bytes));
                checksum = compute_checksum(&file, None, progress)?;
            }
            anyhow::Ok((file, lock, checksum, oversized_row.map(|row| row.size_bytes)))
        };
        let (file, _lock, checksum, unreadable_row_bytes) = spawn_blocking(prepare).await??;
        Ok(Self {
            _lock,
            file: Arc::new(file),
            checksum,
            unreadable_row_bytes,
            progress,
            _temporary_directory: directory,
        })
    }

    pub async fn upload_and_verify(
        self,
        client: &ApiClient,
        tenant: &str,
        branch: &str,
    ) -> Result<TransferSummary> {
        let (file, progress, size_bytes) =
            (self.file.clone(), self.progress.clone(), self.file.size_bytes);
        begin_phase(&progress, "Uploading", Some(size_bytes));
        let (sender, receiver) = mpsc::channel(MAX_QUEUED_CHUNKS);
        let reader = spawn_blocking(move || {
            for chunk in file.read_chunks() {
                let chunk = chunk?;
                progress.inc(chunk.len() as u64);
                if sender.blocking_send(chunk.into()).is_err() {
                    break;
                }
            }
            anyhow::Ok(())
        });
        let options = ImportOptions { checksum: Some(self.checksum.clone()), inspected: true };
        let result = client.import_database(tenant, branch, &options, size_bytes, receiver).await;
        reader.await??;
        let (lsn, checksum, progress) = (result?.lsn, self.checksum, self.progress);
        drop((self._lock, self.file, self._temporary_directory));

        let verify = async {
            let options = ExportOptions { lsn: Some(lsn), timestamp: None, raw: true };
            let export = client.export_database(tenant, branch, &options).await?;
            let stored_checksum = read_checksum(export, &progress).await?;
            ensure!(
                stored_checksum == checksum,
                "it has checksum={stored_checksum}, expected {checksum}"
            );
            Ok(())
        };
        verify
            .await
            .with_context(|| format!("committed at lsn={lsn}, but reading it back failed"))?;
        Ok(TransferSummary {
            lsn,
            size_bytes,
            checksum,
            unreadable_row_bytes: self.unreadable_row_bytes,
        })
    }

    /// Returns `None` unless the head of the branch is what an upload would store, except for
    /// [`COPY_DEPENDENT_FIELDS`].
    pub async fn find_stored_copy(
        &mut self,
        client: &ApiClient,
        tenant: &str,
        branch: &str,
    ) -> Result<Option<TransferSummary>> {
        let options = ExportOptions { raw: true, ..Default::default() };
        let mut export = client.export_database(tenant, branch, &options).await?;
        let (lsn, size_bytes) = (export.lsn, export.size_bytes);
        if size_bytes != self.file.size_bytes {
            return Ok(None);
        }
        begin_phase(&self.progress, "Verifying", Some(size_bytes));
        let [mut stored_checksum, mut normalized_checksum] = <[DatabaseChecksum; 2]>::default();
        let mut offset = 0;
        while let Some(chunk) = read_export_chunk(&mut export).await? {
            stored_checksum.add_bytes(&chunk);
            let mut chunk = Vec::from(chunk);
            for index in COPY_DEPENDENT_FIELDS.into_iter().flatten() {
                if let Some(byte) = index.checked_sub(offset).and_then(|it| chunk.get_mut(it)) {
                    *byte = self.file.header.as_bytes()[index];
                }
            }
            normalized_checksum.add_bytes(&chunk);
            offset += chunk.len();
            self.progress.inc(chunk.len() as u64);
        }
        Ok((normalized_checksum.format_value() == self.checksum).then(|| TransferSummary {
            lsn,
            size_bytes,
            checksum: stored_checksum.format_value(),
            unreadable_row_bytes: self.unreadable_row_bytes,
        }))
    }
}

fn compute_checksum(
    file: &DatabaseFile,
    mut scan: Option<&mut OverflowScan>,
    progress: &ProgressBar,
) -> Result<String> {
    let (mut checksum, mut offset) = (DatabaseChecksum::default(), 0);
    for chunk in file.read_chunks() {
        let chunk = chunk?;
        checksum.add_bytes(&chunk);
        if let Some(scan) = &mut scan {
            scan.add_pages(offset, &chunk);
        }
        offset += chunk.len() as u64;
        progress.inc(chunk.len() as u64);
    }
    Ok(checksum.format_value())
}

async fn read_checksum(export: DatabaseExport, progress: &ProgressBar) -> Result<String> {
    begin_phase(progress, "Verifying", Some(export.size_bytes));
    Ok(crate::export::copy_export(export, &mut tokio::io::sink(), progress).await?.checksum)
}
