//! Creates and recycles segment files, off the commit path.
//!
//! Invariants: the segment numbers on disk are consecutive, because every change to the directory is
//! synced before the next. A spare has its final name and allocated blocks, so a sync of the WAL
//! writes no file system metadata.

use std::{
    collections::VecDeque,
    io,
    path::{Path, PathBuf},
    sync::{Arc, atomic::AtomicUsize},
};

use pagefork_platform::{AlignedBuffer, File, IoMode};
use pagefork_types::Result;

use super::Wal;
use crate::host::{BACKGROUND_CHUNK_BYTES, DISK_RETRY_DELAY, write_paced_chunk};

pub(super) const SEGMENT_PREFIX: &str = "wal-";
/// A WAL keeps this many spares, or half as many as it has active segments. Its window varies with the size
/// of the snapshots, and removing a segment or zeroing a new one delays the syncs on that disk.
const MIN_SPARE_LIMIT: usize = 2;

pub(super) struct Segment {
    pub number: u64,
    pub file: Arc<dyn File>,
    /// Synced batches fill the file up to this offset.
    pub synced_length: AtomicUsize,
}

impl Segment {
    pub fn new(number: u64, file: Arc<dyn File>) -> Arc<Self> {
        Arc::new(Self { number, file, synced_length: AtomicUsize::new(0) })
    }
}

#[derive(Default)]
pub(super) struct Segments {
    /// Segments that a synced batch has declared unneeded, oldest first.
    pub obsolete: VecDeque<Arc<Segment>>,
    /// Oldest first. The last one is being written.
    pub active: VecDeque<Arc<Segment>>,
    pub spares: VecDeque<Arc<Segment>>,
    /// Set once the last active segment is half full.
    pub is_spare_needed: bool,
    /// One more than the number of the last segment that the scrubber found damaged.
    pub first_intact_number: u64,
}

impl Segments {
    pub fn get_current(&self) -> &Arc<Segment> {
        self.active.back().expect("the WAL has a segment")
    }

    pub fn is_current_damaged(&self) -> bool {
        self.get_current().number < self.first_intact_number
    }

    /// Returns the number of the oldest segment that an entry refers to.
    pub fn get_first_needed_number(&self) -> u64 {
        let is_referenced = |segment: &&Arc<Segment>| Arc::strong_count(segment) > 1;
        self.active.iter().find(is_referenced).unwrap_or(self.get_current()).number
    }

    fn get_spare_limit(&self) -> usize {
        MIN_SPARE_LIMIT.max(self.active.len() / 2)
    }

    /// Takes the last spare if the window has shrunk so far that there are too many.
    fn take_excess_spare(&mut self) -> Option<Arc<Segment>> {
        let has_excess = self.spares.len() > self.get_spare_limit() + 1;
        self.spares.pop_back_if(|_| has_excess)
    }

    fn get_next_number(&self) -> u64 {
        self.spares.back().unwrap_or(self.get_current()).number + 1
    }
}

pub(super) fn get_segment_path(directory: &Path, number: u64) -> PathBuf {
    directory.join(format!("{SEGMENT_PREFIX}{number:012}"))
}

impl Wal {
    pub(super) async fn maintain_segments(self: Arc<Self>) {
        loop {
            match self.perform_segment_step().await {
                Ok(true) => {}
                Ok(false) => self.segments_changed.notified().await,
                Err(error) => {
                    tracing::warn!(%error, "cannot prepare a WAL segment; retrying");
                    tokio::time::sleep(DISK_RETRY_DELAY).await;
                }
            }
        }
    }

    /// Returns whether there was work to do. A step that fails can be repeated.
    async fn perform_segment_step(self: &Arc<Self>) -> Result<bool> {
        let (obsolete_segment, spare_count, is_spare_needed, number, first_intact_number) = {
            let segments = self.segments.lock();
            let obsolete_segment = segments.obsolete.front().cloned();
            let number = segments.get_next_number();
            let is_spare_needed = segments.is_spare_needed || segments.is_current_damaged();
            (
                obsolete_segment,
                segments.spares.len(),
                is_spare_needed,
                number,
                segments.first_intact_number,
            )
        };
        let spare = if let Some(segment) = obsolete_segment {
            let spare_limit = self.segments.lock().get_spare_limit();
            let is_reusable = spare_count < spare_limit && segment.number >= first_intact_number;
            let spare_number = is_reusable.then_some(number);
            let spare = self.retire_segment(segment, spare_number).await;
            self.segments.lock().obsolete.pop_front();
            spare
        } else if is_spare_needed && spare_count == 0 {
            Some(self.create_segment(number).await?)
        } else {
            let Some(segment) = self.segments.lock().take_excess_spare() else { return Ok(false) };
            self.retire_segment(segment, None).await
        };
        self.segments.lock().spares.extend(spare);
        Ok(true)
    }

    /// Renames `segment` to `spare_number`, or removes it.
    async fn retire_segment(
        self: &Arc<Self>,
        segment: Arc<Segment>,
        spare_number: Option<u64>,
    ) -> Option<Arc<Segment>> {
        loop {
            let (wal, path) = (self.clone(), get_segment_path(&self.directory, segment.number));
            let retire = move || {
                let file_system = &wal.environment.file_system;
                let result = match spare_number {
                    Some(number) => {
                        file_system.rename_file(&path, &get_segment_path(&wal.directory, number))
                    }
                    None => file_system.remove_file(&path),
                };
                match result {
                    // `NotFound` means that an earlier attempt failed only in the sync, or the file is lost.
                    Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
                    _ => file_system.sync_directory(&wal.directory),
                }
            };
            match self.environment.run_blocking(retire).await {
                Ok(()) => break,
                Err(error) => tracing::warn!(%error, "cannot recycle a WAL segment; retrying"),
            }
            tokio::time::sleep(DISK_RETRY_DELAY).await;
        }
        // The previous handle would stay writable even if the file had been removed.
        self.open_segment(spare_number?).await.ok()
    }

    pub(super) async fn open_segment(self: &Arc<Self>, number: u64) -> Result<Arc<Segment>> {
        let (wal, path) = (self.clone(), get_segment_path(&self.directory, number));
        let open = move || wal.environment.file_system.open_file(&path, IoMode::Direct);
        Ok(Segment::new(number, self.environment.run_blocking(open).await?))
    }

    pub(super) async fn create_segment(self: &Arc<Self>, number: u64) -> Result<Arc<Segment>> {
        let (wal, path) = (self.clone(), get_segment_path(&self.directory, number));
        let create = move || wal.environment.file_system.create_file(&path, IoMode::Direct);
        let file = self.environment.run_blocking(create).await?;
        for offset in (0..self.segment_bytes).step_by(BACKGROUND_CHUNK_BYTES) {
            let zeros = AlignedBuffer::new(BACKGROUND_CHUNK_BYTES.min(self.segment_bytes - offset));
            write_paced_chunk(&self.environment, &file, zeros, offset as u64).await?;
        }
        let wal = self.clone();
        let sync = move || {
            file.sync_data()?;
            wal.environment.file_system.sync_directory(&wal.directory)?;
            Ok(Segment::new(number, file))
        };
        self.environment.run_blocking(sync).await
    }
}
