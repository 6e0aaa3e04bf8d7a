use std::path::Path;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use indicatif::ProgressBar;
use pagefork_sdk::{DatabaseChecksum, DatabaseExport};
use tokio::{
    fs::File,
    io::{AsyncWrite, AsyncWriteExt, BufWriter},
};

use crate::{TransferSummary, progress::begin_phase, source::add_suffix};

const WRITE_BUFFER_BYTES: usize = 2 << 20;

pub async fn export_to_file(
    export: DatabaseExport,
    path: &Path,
    may_overwrite: bool,
    progress: &ProgressBar,
) -> Result<TransferSummary> {
    check_no_journal(path)?;
    let write = async |file: &mut File| {
        let summary = export_to_writer(export, file, progress).await?;
        // An application may have opened `path` meanwhile. The sync can be slow, so it comes first.
        file.sync_all().await?;
        check_no_journal(path).map(|()| summary)
    };
    write_output_file(path, may_overwrite, write).await
}

fn check_no_journal(path: &Path) -> Result<()> {
    for path in ["-wal", "-journal"].map(|suffix| add_suffix(path, suffix)) {
        ensure!(!path.try_exists()?, "SQLite would apply {path:?} to it; choose another name");
    }
    Ok(())
}

/// Lets `write` fill a temporary file beside `path`, and renames it once it is synced.
pub async fn write_output_file<T>(
    path: &Path,
    may_overwrite: bool,
    write: impl AsyncFnOnce(&mut File) -> Result<T>,
) -> Result<T> {
    if let Ok(metadata) = path.symlink_metadata() {
        ensure!(metadata.is_file(), "it is not a regular file; the name - selects standard output");
        ensure!(may_overwrite, "the file exists; pass --force to replace it");
    }
    let absolute_path = std::path::absolute(path)?;
    let directory = absolute_path.parent().context("it has no directory")?;
    let mut builder = tempfile::Builder::new();
    let (file, temporary_path) =
        builder.prefix(".pagefork-export-").tempfile_in(directory)?.into_parts();
    let mut file = File::from_std(file);
    let result = write(&mut file).await?;
    file.sync_all().await?;
    match may_overwrite {
        true => temporary_path.persist(path)?,
        false => temporary_path.persist_noclobber(path)?,
    }
    File::open(directory).await?.sync_all().await?;
    Ok(result)
}

pub async fn export_to_writer(
    export: DatabaseExport,
    writer: &mut (impl AsyncWrite + Unpin),
    progress: &ProgressBar,
) -> Result<TransferSummary> {
    begin_phase(progress, "Exporting", Some(export.size_bytes));
    copy_export(export, &mut BufWriter::with_capacity(WRITE_BUFFER_BYTES, writer), progress).await
}

pub(crate) async fn copy_export(
    mut export: DatabaseExport,
    writer: &mut (impl AsyncWrite + Unpin),
    progress: &ProgressBar,
) -> Result<TransferSummary> {
    let mut checksum = DatabaseChecksum::default();
    while let Some(chunk) = read_export_chunk(&mut export).await? {
        checksum.add_bytes(&chunk);
        writer.write_all(&chunk).await?;
        progress.inc(chunk.len() as u64);
    }
    writer.flush().await?;
    let DatabaseExport { lsn, size_bytes, .. } = export;
    Ok(TransferSummary {
        lsn,
        size_bytes,
        checksum: checksum.format_value(),
        unreadable_row_bytes: None,
    })
}

pub(crate) async fn read_export_chunk(export: &mut DatabaseExport) -> Result<Option<Bytes>> {
    export.read_chunk().await.map_err(|cause| {
        anyhow::anyhow!("the export was interrupted; the query node logs its own errors: {cause}")
    })
}
