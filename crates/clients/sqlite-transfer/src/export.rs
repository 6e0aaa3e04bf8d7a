use std::{env, fs::Permissions, os::unix::fs::PermissionsExt, path::Path};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use indicatif::ProgressBar;
use pagefork_sdk::{DatabaseChecksum, DatabaseExport};
use rusqlite::{Connection, InterruptHandle};
use tokio::{
    fs::File,
    io::{AsyncBufReadExt, AsyncWrite, AsyncWriteExt, BufReader, BufWriter},
    task::spawn_blocking,
};

use crate::{
    TransferSummary, deleted_values::copy_without_deleted_values, progress::begin_phase,
    source::add_suffix,
};

const WRITE_BUFFER_BYTES: usize = 2 << 20;
const TEMPORARY_PREFIX: &str = ".pagefork-export-";

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ExportFormat {
    /// A new file without deleted values.
    Vacuumed,
    /// The branch's pages as they are stored.
    Raw,
}

/// Stops the connection's statement when the export is cancelled.
struct InterruptOnDrop(InterruptHandle);

impl Drop for InterruptOnDrop {
    fn drop(&mut self) {
        self.0.interrupt();
    }
}

pub async fn export_to_file(
    export: DatabaseExport,
    format: ExportFormat,
    path: &Path,
    may_overwrite: bool,
    progress: &ProgressBar,
) -> Result<TransferSummary> {
    check_no_journal(path)?;
    let write = async |file: &mut File| {
        let directory = std::path::absolute(path)?.with_file_name("");
        let summary = write_export(export, format, &directory, file, progress).await?;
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
        builder.prefix(TEMPORARY_PREFIX).tempfile_in(directory)?.into_parts();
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
    format: ExportFormat,
    writer: &mut (impl AsyncWrite + Unpin),
    progress: &ProgressBar,
) -> Result<TransferSummary> {
    write_export(export, format, &env::temp_dir(), writer, progress).await
}

/// [`ExportFormat::Vacuumed`] needs space for two copies in `temporary_directory`, and then for one.
async fn write_export(
    export: DatabaseExport,
    format: ExportFormat,
    temporary_directory: &Path,
    writer: &mut (impl AsyncWrite + Unpin),
    progress: &ProgressBar,
) -> Result<TransferSummary> {
    begin_phase(progress, "Exporting", Some(export.size_bytes));
    if format == ExportFormat::Raw || export.size_bytes == 0 {
        let mut writer = BufWriter::with_capacity(WRITE_BUFFER_BYTES, writer);
        return copy_export(export, &mut writer, progress).await;
    }
    let directory = tempfile::Builder::new()
        .prefix(TEMPORARY_PREFIX)
        .permissions(Permissions::from_mode(0o700))
        .tempdir_in(temporary_directory)?;
    let [raw_path, vacuumed_path] = ["raw", "vacuumed"].map(|name| directory.path().join(name));
    let mut raw_file = BufWriter::with_capacity(WRITE_BUFFER_BYTES, File::create(&raw_path).await?);
    let summary = copy_export(export, &mut raw_file, progress).await?;
    drop(raw_file);

    begin_phase(progress, "Vacuuming", None);
    let (connection, output_path) = (Connection::open(&raw_path)?, vacuumed_path.clone());
    let _interrupt = InterruptOnDrop(connection.get_interrupt_handle());
    let result = spawn_blocking(move || {
        copy_without_deleted_values(&connection, &raw_path, &output_path)?;
        anyhow::Ok(std::fs::remove_file(raw_path)?)
    });
    result.await?.context("cannot remove deleted values; --raw exports the pages as they are")?;

    let mut input = BufReader::with_capacity(WRITE_BUFFER_BYTES, File::open(vacuumed_path).await?);
    let (mut checksum, mut size_bytes) = (DatabaseChecksum::default(), 0);
    while let chunk @ [_, ..] = input.fill_buf().await? {
        checksum.add_bytes(chunk);
        writer.write_all(chunk).await?;
        let length = chunk.len();
        input.consume(length);
        size_bytes += length as u64;
        progress.inc(length as u64);
    }
    writer.flush().await?;
    Ok(TransferSummary { size_bytes, checksum: checksum.format_value(), ..summary })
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
