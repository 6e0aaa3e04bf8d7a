//! Creates and recycles segment files, off the commit path.
//!
//! Invariants: the segment numbers on disk are consecutive, because every change to the directory is
//! synced before the next. A spare has its final name and allocated blocks, so a sync of the WAL
//! writes no file system metadata.

use std::{
    collections::VecDeque,
    io,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
};

use pagefork_platform::{AlignedBuffer, File, IoMode};
use pagefork_types::Result;
use tokio::sync::oneshot;

use super::Wal;
use crate::background_io::{BACKGROUND_CHUNK_BYTES, DISK_RETRY_DELAY, write_paced_chunk};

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
    /// Earlier segments may hold deleted data, so they are filled with zeros before they are reused.
    first_clean_number: u64,
    /// Earlier segments are outside every window.
    first_unexpired_number: u64,
    /// Receives the next `first_clean_number`.
    clean_segment_request: Option<oneshot::Sender<u64>>,
}

impl Segments {
    pub fn get_current(&self) -> &Arc<Segment> {
        self.active.back().expect("the WAL has a segment")
    }

    /// Returns whether the current segment is damaged or may hold deleted data.
    pub fn must_leave_current(&self) -> bool {
        self.get_current().number < self.first_intact_number.max(self.first_clean_number)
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
    /// Returns the number of the oldest segment whose entries may stay, if the WAL keeps `window_bytes`
    /// before its current segment.
    pub fn find_window_start(&self, window_bytes: u64) -> u64 {
        let segments = self.segments.lock();
        let min_number = segments.first_intact_number.max(segments.first_unexpired_number);
        let (mut first_number, mut total_bytes) = (segments.get_current().number, 0);
        for segment in segments.active.iter().rev().skip(1) {
            if total_bytes >= window_bytes || segment.number < min_number {
                break;
            }
            first_number = segment.number;
            total_bytes +=
                segment.synced_length.load(Ordering::Relaxed).max(self.segment_bytes) as u64;
        }
        first_number
    }

    /// Returns the number of a segment from which on no file holds a record that precedes this call.
    /// Calls must not overlap.
    pub async fn start_clean_segment(self: &Arc<Self>) -> u64 {
        self.flush().await;
        let (sender, receiver) = oneshot::channel();
        self.segments.lock().clean_segment_request = Some(sender);
        self.segments_changed.notify_one();
        match receiver.await {
            Ok(first_clean_number) => first_clean_number,
            // The sender is dropped only while the runtime shuts down, which cancels this task.
            Err(_) => std::future::pending().await,
        }
    }

    pub fn expire_segments_before(&self, number: u64) {
        self.segments.lock().first_unexpired_number = number;
    }

    /// Writes a batch, even an empty one, if that leaves a segment that must be left or makes one obsolete.
    pub fn release_unneeded_segments(self: &Arc<Self>) {
        let is_batch_needed = {
            let segments = self.segments.lock();
            (segments.must_leave_current() && !segments.spares.is_empty())
                || segments.active[0].number < segments.get_first_needed_number()
        };
        if is_batch_needed {
            self.submit_writes(|writes| writes.is_batch_required = true);
        }
    }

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
        let clean_segment_request = self.segments.lock().clean_segment_request.take();
        if let Some(sender) = clean_segment_request {
            let _ = sender.send(self.erase_spares().await);
        }
        let (obsolete_segment, spare_count, is_spare_needed, number, first_intact_number) = {
            let segments = self.segments.lock();
            let obsolete_segment = segments.obsolete.front().cloned();
            let number = segments.get_next_number();
            let is_spare_needed = segments.is_spare_needed || segments.must_leave_current();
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
            let is_clean = segment.number >= self.segments.lock().first_clean_number;
            let mut spare = self.retire_segment(segment, spare_number).await;
            if is_reusable && !is_clean {
                spare = Some(self.erase_segment(number).await);
            }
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

    /// Returns the new `first_clean_number`.
    async fn erase_spares(self: &Arc<Self>) -> u64 {
        let (spares, first_clean_number) = {
            let mut segments = self.segments.lock();
            // On a full disk, a batch that overflows the current segment would never be written. The
            // writer therefore keeps a spare that it may need soon, and passes through it.
            let current = segments.get_current();
            let is_half_full =
                current.synced_length.load(Ordering::Relaxed) > self.segment_bytes / 2;
            let kept_count = usize::from(is_half_full).min(segments.spares.len());
            segments.first_clean_number = current.number + 1 + kept_count as u64;
            (segments.spares.split_off(kept_count), segments.first_clean_number)
        };
        for spare in spares {
            let spare = self.erase_segment(spare.number).await;
            self.segments.lock().spares.push_back(spare);
        }
        first_clean_number
    }

    /// Overwrites a spare that the writer cannot take. The file keeps its blocks, which a full disk
    /// might not give back.
    async fn erase_segment(self: &Arc<Self>, number: u64) -> Arc<Segment> {
        loop {
            let result = match self.open_segment(number).await {
                Ok(segment) => self.fill_with_zeros(number, segment.file.clone()).await,
                Err(_) => self.create_segment(number).await,
            };
            match result {
                Ok(segment) => return segment,
                Err(error) => {
                    tracing::warn!(%error, number, "cannot erase a WAL segment; retrying")
                }
            }
            tokio::time::sleep(DISK_RETRY_DELAY).await;
        }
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
        let spare_number = spare_number?;
        if segment.synced_length.load(Ordering::Relaxed) > self.segment_bytes {
            let segment_bytes = self.segment_bytes as u64;
            // After a failure, the spare only occupies more space.
            let _ =
                self.environment.run_blocking(move || segment.file.set_length(segment_bytes)).await;
        }
        // The previous handle would stay writable even if the file had been removed.
        self.open_segment(spare_number).await.ok()
    }

    pub(super) async fn open_segment(self: &Arc<Self>, number: u64) -> Result<Arc<Segment>> {
        let (wal, path) = (self.clone(), get_segment_path(&self.directory, number));
        let open = move || wal.environment.file_system.open_file(&path, IoMode::Direct);
        Ok(Segment::new(number, self.environment.run_blocking(open).await?))
    }

    pub(super) async fn create_segment(self: &Arc<Self>, number: u64) -> Result<Arc<Segment>> {
        let (wal, path) = (self.clone(), get_segment_path(&self.directory, number));
        let create = move || wal.environment.file_system.create_file(&path, IoMode::Direct);
        self.fill_with_zeros(number, self.environment.run_blocking(create).await?).await
    }

    async fn fill_with_zeros(
        self: &Arc<Self>,
        number: u64,
        file: Arc<dyn File>,
    ) -> Result<Arc<Segment>> {
        for offset in (0..self.segment_bytes).step_by(BACKGROUND_CHUNK_BYTES) {
            let zeros = AlignedBuffer::new(BACKGROUND_CHUNK_BYTES.min(self.segment_bytes - offset));
            write_paced_chunk(&self.environment, &file, zeros, offset as u64).await?;
        }
        let wal = self.clone();
        let sync = move || {
            file.set_length(wal.segment_bytes as u64)?;
            file.sync_data()?;
            wal.environment.file_system.sync_directory(&wal.directory)?;
            Ok(Segment::new(number, file))
        };
        self.environment.run_blocking(sync).await
    }
}
