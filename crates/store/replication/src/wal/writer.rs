//! Group commit: writes everything that is queued as one batch, with one sync.
//!
//! Invariant: after a failed write or sync, the same bytes are written to the same offset again, and
//! nothing in or after that batch is reported as durable until this succeeds.

use std::{
    collections::BTreeMap,
    io,
    sync::{Arc, atomic::Ordering},
};

use pagefork_platform::AlignedBuffer;
use parking_lot::Mutex;

use super::{
    HardState, PendingWrites, StoredEntry, SyncCallback,
    format::{BatchHeader, Change, HEADER_BYTES, Record, get_batch_length},
    high_water_mark::HighWaterMark,
    segments::{Segment, Segments},
    stored_entry::{EntryCache, Location},
};
use crate::raft_types::ReplicaId;

/// A larger buffer is freed after its batch.
const MAX_IDLE_BUFFER_BYTES: usize = 8 * 1024 * 1024;

pub(super) struct Writer {
    pub disk_id: u64,
    pub segment_bytes: usize,
    pub last_sequence: u64,
    /// The offset of the next batch in the current segment.
    pub offset: usize,
    pub states: BTreeMap<ReplicaId, HardState>,
    pub mark: Arc<HighWaterMark>,
    pub cache: EntryCache,
    pub buffer: AlignedBuffer,
}

/// A batch whose bytes are in the writer's buffer.
pub(super) struct EncodedBatch {
    header: BatchHeader,
    segment: Arc<Segment>,
    entries: Vec<(Arc<StoredEntry>, Location)>,
    callbacks: Vec<SyncCallback>,
}

impl Writer {
    pub fn encode_batch(
        &mut self,
        writes: PendingWrites,
        first_segment_number: u64,
        segments: &Mutex<Segments>,
    ) -> EncodedBatch {
        let PendingWrites { mut records, callbacks, discarded_replica_ids, .. } = writes;
        let get_body_length = |records: &[(Record, _)]| -> usize {
            records.iter().map(|(record, _)| record.get_framed_length()).sum()
        };
        let mut body_length = get_body_length(&records);
        let segment = self.select_segment(get_batch_length(body_length), &mut segments.lock());
        if self.offset == 0 {
            let states = self.states.iter().map(|(&replica_id, state)| {
                (Record { replica_id, change: Change::SetState(state.clone()) }, None)
            });
            records.splice(0..0, states);
            body_length = get_body_length(&records);
        }
        let batch_length = get_batch_length(body_length);
        if self.buffer.len() < batch_length {
            self.buffer = AlignedBuffer::new(batch_length.next_power_of_two());
        }

        let (mut end, mut entries) = (HEADER_BYTES, Vec::new());
        for (record, entry) in records {
            let encoding = record.encode_into(&mut self.buffer, &mut end);
            if let Some(entry) = entry {
                entries.push((entry, Location::new(&segment, self.offset + end, encoding)));
            } else if let Change::SetState(state) = record.change {
                self.states.insert(record.replica_id, state);
            }
        }
        for replica_id in discarded_replica_ids {
            self.states.remove(&replica_id);
        }
        self.buffer[end..batch_length].fill(0);
        let header = BatchHeader {
            body_checksum: crc_fast::crc32_iscsi(&self.buffer[HEADER_BYTES..end]),
            body_length,
            disk_id: self.disk_id,
            segment_number: segment.number,
            sequence: self.last_sequence + 1,
            first_segment_number,
        };
        header.encode_into(&mut self.buffer);
        EncodedBatch { header, segment, entries, callbacks }
    }

    /// Without a spare, the current segment grows: that is slower, but does not stall commits.
    fn select_segment(&mut self, batch_length: usize, segments: &mut Segments) -> Arc<Segment> {
        if self.offset > 0
            && (self.offset + batch_length > self.segment_bytes || segments.must_leave_current())
            && let Some(spare) = segments.spares.pop_front()
        {
            segments.active.push_back(spare);
            self.offset = 0;
        }
        segments.get_current().clone()
    }

    pub fn write_batch(&self, batch: &EncodedBatch) -> io::Result<()> {
        let bytes = &self.buffer[..get_batch_length(batch.header.body_length)];
        batch.segment.file.write_all_at(bytes, self.offset as u64)?;
        batch.segment.file.sync_data()?;
        self.mark.write_sequence(batch.header.sequence)
    }

    /// Reports a written batch as durable, and returns whether the segments need maintenance.
    pub fn complete_batch(&mut self, batch: EncodedBatch, segments: &Mutex<Segments>) -> bool {
        batch.callbacks.into_iter().for_each(|callback| callback());
        for (entry, location) in batch.entries {
            self.cache.add_synced_entry(&entry, location);
        }
        self.last_sequence = batch.header.sequence;
        self.offset += get_batch_length(batch.header.body_length);
        batch.segment.synced_length.store(self.offset, Ordering::Relaxed);
        if self.buffer.len() > MAX_IDLE_BUFFER_BYTES {
            self.buffer = AlignedBuffer::new(0);
        }

        let mut segments = segments.lock();
        let is_obsolete =
            |segment: &mut Arc<Segment>| segment.number < batch.header.first_segment_number;
        while let Some(segment) = segments.active.pop_front_if(is_obsolete) {
            segments.obsolete.push_back(segment);
        }
        segments.is_spare_needed = self.offset > self.segment_bytes / 2;
        !segments.obsolete.is_empty() || (segments.is_spare_needed && segments.spares.is_empty())
    }
}
