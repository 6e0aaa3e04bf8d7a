//! The changes of the manifest since its snapshot.
//!
//! Format, little-endian:
//! - `<log ID>.log` holds records: `length: u32, crc32c: u32, payload`.
//! - `<log ID>.count` holds `record_count: u64, crc32c: u32`, and is overwritten within its one sector.
//!   Version 1 of the manifest has no such file.
//!
//! Invariant: a record is counted after it is synced, and before anything depends on it. An invalid
//! record within the count is therefore damage, and one past it is a torn write.

use std::{io, path::PathBuf, sync::Arc};

use pagefork_platform::{File, IoMode};
use pagefork_types::{Result, ensure, error};

use crate::{data_file::DataFiles, location::compute_block_checksum};

const RECORDS_SUFFIX: &str = ".log";
const COUNT_SUFFIX: &str = ".count";
const RECORD_HEADER_BYTES: usize = 8;

fn get_path(files: &DataFiles, log_id: u64, suffix: &str) -> PathBuf {
    files.directory.join(format!("{log_id:016x}{suffix}"))
}

/// Returns the ID of the log to which the file belongs.
pub(crate) fn parse_log_id(file_name: &str) -> Option<u64> {
    let stem = file_name.strip_suffix(RECORDS_SUFFIX).or(file_name.strip_suffix(COUNT_SUFFIX))?;
    u64::from_str_radix(stem, 16).ok()
}

pub(crate) struct LogWriter {
    records_file: Arc<dyn File>,
    count_file: Arc<dyn File>,
    record_count: u64,
    pub length: u64,
}

impl LogWriter {
    /// Durably creates an empty log, or completes an earlier attempt with the same `log_id`.
    pub fn create_log(files: &DataFiles, log_id: u64) -> Result<Self> {
        let file_system = &files.environment.file_system;
        // A snapshot of the earlier attempt may already refer to the files, so they are not truncated.
        let open_file = |suffix| {
            let path = get_path(files, log_id, suffix);
            match file_system.open_file(&path, IoMode::Buffered) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {
                    file_system.create_file(&path, IoMode::Buffered)
                }
                result => result,
            }
        };
        let (records_file, count_file) = (open_file(RECORDS_SUFFIX)?, open_file(COUNT_SUFFIX)?);
        let writer = Self { records_file, count_file, record_count: 0, length: 0 };
        write_count(&*writer.count_file, 0)?;
        file_system.sync_directory(&files.directory)?;
        Ok(writer)
    }

    /// Durably appends a record. After an error, the writer must not be used again.
    pub fn append_record(&mut self, payload: &[u8]) -> Result<()> {
        self.length += write_record(&*self.records_file, payload, self.length)?;
        self.record_count += 1;
        write_count(&*self.count_file, self.record_count)
    }
}

fn write_count(file: &dyn File, record_count: u64) -> Result<()> {
    let count = record_count.to_le_bytes();
    file.write_all_at(&[&count[..], &compute_block_checksum(&count)].concat(), 0)?;
    Ok(file.sync_data()?)
}

/// Returns the record's size, once it is durable.
fn write_record(file: &dyn File, payload: &[u8], offset: u64) -> Result<u64> {
    let length = u32::try_from(payload.len()).expect("a record is smaller than 4 GiB");
    let record = [&length.to_le_bytes(), &compute_block_checksum(payload), payload].concat();
    file.write_all_at(&record, offset)?;
    file.sync_data()?;
    Ok(record.len() as u64)
}

/// A log that an earlier process wrote.
pub(crate) struct StoredLog {
    log_id: u64,
    /// `None` if the file is missing.
    bytes: Option<Vec<u8>>,
}

impl StoredLog {
    pub fn read_log(files: &DataFiles, log_id: u64) -> Result<Self> {
        let path = get_path(files, log_id, RECORDS_SUFFIX);
        Ok(Self { log_id, bytes: files.environment.file_system.read_file(&path)? })
    }

    /// Returns the payloads up to the first invalid record.
    pub fn list_payloads(&self) -> impl Iterator<Item = &[u8]> {
        let first_record = self.bytes.as_deref().and_then(split_record);
        std::iter::successors(first_record, |(_, remainder)| split_record(remainder))
            .map(|(payload, _)| payload)
    }

    fn get_valid_length(&self) -> usize {
        self.list_payloads().map(|payload| RECORD_HEADER_BYTES + payload.len()).sum()
    }

    /// Fails with `Corrupt` unless every counted record is valid.
    pub fn check_record_count(&self, files: &DataFiles) -> Result<()> {
        let [records_path, count_path] =
            [RECORDS_SUFFIX, COUNT_SUFFIX].map(|suffix| get_path(files, self.log_id, suffix));
        ensure!(self.bytes.is_some(), Corrupt, "{} is missing", records_path.display());
        let bytes = files.environment.file_system.read_file(&count_path)?.unwrap_or_default();
        let expected_count = (bytes.split_first_chunk())
            .filter(|(count, checksum)| compute_block_checksum(*count) == **checksum)
            .map(|(count, _)| u64::from_le_bytes(*count))
            .ok_or_else(|| error!(Corrupt, "{} is missing or corrupt", count_path.display()))?;
        let valid_count = self.list_payloads().count() as u64;
        ensure!(
            valid_count >= expected_count,
            Corrupt,
            "{} has {valid_count} valid records, but {expected_count} were synced",
            records_path.display()
        );
        Ok(())
    }

    /// Fails with `Corrupt` if a valid record follows an invalid one. It is for a log without a count.
    pub fn check_tail(&self, files: &DataFiles) -> Result<()> {
        let (bytes, offset) = (self.bytes.as_deref().unwrap_or_default(), self.get_valid_length());
        ensure!(
            (offset..bytes.len()).all(|start| split_record(&bytes[start..]).is_none()),
            Corrupt,
            "{} has a corrupt record at offset={offset}",
            get_path(files, self.log_id, RECORDS_SUFFIX).display()
        );
        Ok(())
    }

    /// Returns whether the file exists, and holds only valid records.
    pub fn is_complete(&self) -> bool {
        self.bytes.as_ref().is_some_and(|bytes| bytes.len() == self.get_valid_length())
    }

    /// Makes the log and its snapshot durable without using more space. Only the last record can be
    /// unsynced. It is written again, because a failed sync leaves its pages marked as clean.
    pub fn sync_in_place(&self, files: &DataFiles) -> Result<()> {
        let file_system = &files.environment.file_system;
        if let Some(payload) = self.list_payloads().last() {
            let path = get_path(files, self.log_id, RECORDS_SUFFIX);
            let offset = self.get_valid_length() - RECORD_HEADER_BYTES - payload.len();
            write_record(
                &*file_system.open_file(&path, IoMode::Buffered)?,
                payload,
                offset as u64,
            )?;
            match file_system
                .open_file(&get_path(files, self.log_id, COUNT_SUFFIX), IoMode::Buffered)
            {
                // The manifest has version 1.
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                file => write_count(&*file?, self.list_payloads().count() as u64)?,
            }
        }
        Ok(file_system.sync_directory(&files.directory)?)
    }
}

/// Returns the first record's payload, and the bytes after it.
fn split_record(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (length, remainder) = bytes.split_first_chunk()?;
    let (checksum, remainder) = remainder.split_first_chunk()?;
    let (payload, remainder) = remainder.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    // Zeros would pass for an empty record.
    (!payload.is_empty() && compute_block_checksum(payload) == *checksum)
        .then_some((payload, remainder))
}
