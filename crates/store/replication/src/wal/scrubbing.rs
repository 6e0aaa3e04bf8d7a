//! Verifies the synced batches of the active segments, and takes a damaged segment out of use.
//!
//! The writer leaves a damaged segment at its next batch, `compaction` purges its entries, and the
//! batch after that makes it obsolete. It is then removed instead of recycled.

use std::{
    ops::Range,
    path::Path,
    sync::{Arc, atomic::Ordering},
};

use pagefork_platform::{AlignedBuffer, IoMode};
use pagefork_types::{Error, Result, ensure, error};

use super::{
    Wal,
    format::{BatchHeader, get_batch_length},
    recovery::{DISK_FILE_NAME, DISK_FORMAT},
    segments::get_segment_path,
};
use crate::background_io::{BACKGROUND_CHUNK_BYTES, scrub_metadata_file, wait_for_next_read};

impl Wal {
    pub async fn scrub_files(self: &Arc<Self>) {
        let wal = self.clone();
        let scrub_disk_file = move || {
            let file_system = &wal.environment.file_system;
            if let Err(error) = file_system.list_directory(&wal.directory) {
                let result = file_system.create_directory(&wal.directory);
                tracing::error!(%error, ?result, "creating the WAL's directory again");
            }
            let path = wal.directory.join(DISK_FILE_NAME);
            scrub_metadata_file(&*wal.environment.file_system, DISK_FORMAT, &path, &wal.disk_id)
        };
        self.environment.run_blocking(scrub_disk_file).await;

        self.scrub_spares().await;
        // A reference to a segment would keep it from being recycled.
        let synced_lengths: Vec<_> = (self.segments.lock().active.iter())
            .map(|segment| (segment.number, segment.synced_length.load(Ordering::Relaxed)))
            .collect();
        for (number, synced_length) in synced_lengths {
            if let Err(error) = self.verify_segment(number, synced_length).await {
                self.record_damage(number, &error);
            }
        }
    }

    /// Opens each spare again, or creates it. Its handle may be that of a removed or replaced file.
    async fn scrub_spares(self: &Arc<Self>) {
        let numbers: Vec<_> =
            self.segments.lock().spares.iter().map(|spare| spare.number).collect();
        for number in numbers {
            let result = match self.open_segment(number).await {
                Err(error) if self.segments.lock().get_current().number < number => {
                    tracing::error!(%error, number, "a spare WAL segment is missing; creating it again");
                    self.create_segment(number).await
                }
                result => result,
            };
            match result {
                // A spare that has become active meanwhile is verified next.
                Ok(new_spare) => {
                    if let Some(spare) =
                        self.segments.lock().spares.iter_mut().find(|it| it.number == number)
                    {
                        *spare = new_spare;
                    }
                }
                Err(error) => self.record_damage(number, &error),
            }
        }
    }

    fn record_damage(&self, number: u64, error: &Error) {
        let mut segments = self.segments.lock();
        // A segment that became obsolete during the read may have been recycled.
        if segments.active[0].number <= number {
            tracing::error!(%error, number, "a WAL segment is damaged; replacing it with snapshots");
            segments.first_intact_number = segments.first_intact_number.max(number + 1);
            self.segments_changed.notify_one();
        }
    }

    async fn verify_segment(self: &Arc<Self>, number: u64, synced_length: usize) -> Result<()> {
        self.open_segment(number).await?;
        let mut offset = 0;
        while offset < synced_length {
            let (wal, path) = (self.clone(), get_segment_path(&self.directory, number));
            let verify = move || wal.verify_batches(&path, number, offset..synced_length);
            offset += self.environment.run_bulk_blocking(verify).await?;
            wait_for_next_read().await;
        }
        Ok(())
    }

    /// Verifies about one chunk of the batches that fill `range`, and returns their length. Blocks.
    fn verify_batches(&self, path: &Path, number: u64, range: Range<usize>) -> Result<usize> {
        let file = self.environment.file_system.open_file(path, IoMode::Direct)?;
        let read_prefix = |length| -> Result<_> {
            let mut buffer = AlignedBuffer::new(length);
            file.read_exact_at(&mut buffer, range.start as u64)?;
            Ok(buffer)
        };
        let (mut buffer, mut start) = (read_prefix(range.len().min(BACKGROUND_CHUNK_BYTES))?, 0);
        while start < buffer.len() {
            let offset = range.start + start;
            let header = BatchHeader::decode_from(&buffer[start..])
                .filter(|header| header.disk_id == self.disk_id && header.segment_number == number)
                .filter(|header| header.body_length < range.end - offset)
                .ok_or_else(|| error!(Corrupt, "invalid batch header at offset={offset}"))?;
            let end = start + get_batch_length(header.body_length);
            if end > buffer.len() {
                if start > 0 {
                    break;
                }
                buffer = read_prefix(end)?;
            }
            ensure!(
                header.get_body(&buffer[start..]).is_some(),
                Corrupt,
                "checksum mismatch in the batch at offset={offset}"
            );
            start = end;
        }
        Ok(start)
    }
}
