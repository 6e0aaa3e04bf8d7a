//! The write-ahead log that all groups of a node share.
//!
//! Invariants:
//! - Records become durable in the order of submission.
//! - A segment is recycled only after no entry refers to it or to an earlier one, and after the
//!   records that were submitted before its entries were dropped are durable.

mod format;
#[cfg(test)]
mod fuzz_tests;
mod high_water_mark;
mod recovery;
mod scrubbing;
mod segments;
mod stored_entry;
#[cfg(test)]
mod tests;
mod writer;

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

pub(crate) use format::HardState;
use format::{Change, Record};
use high_water_mark::HighWaterMark;
use pagefork_platform::{AlignedBuffer, Environment};
use pagefork_types::{Error, Result, ensure, error};
use parking_lot::Mutex;
pub(crate) use recovery::{QUARANTINE_PREFIX, is_corrupt};
use segments::Segments;
pub(crate) use stored_entry::{StoredEntry, read_entries};
use tokio::{
    sync::{Notify, oneshot},
    time::Instant,
};
use writer::{EncodedBatch, Writer};

use crate::{
    ReplicationConfig,
    raft_types::{Entry, LogId, ReplicaId},
};

/// New entries are refused while this many bytes wait for the disk.
const MAX_PENDING_BYTES: usize = 128 * 1024 * 1024;
/// A disk that takes this long for one batch is stalled.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);
/// Covers an election on disks whose every sync stalls.
const RECENT_STALL_DURATION: Duration = Duration::from_secs(60);
const WRITE_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Runs on the writer's thread.
type SyncCallback = Box<dyn FnOnce() + Send>;

/// One replica's part of the WAL.
#[derive(Default)]
pub(crate) struct LogContent {
    pub state: HardState,
    pub last_committed: Option<LogId>,
    pub entries: BTreeMap<u64, Arc<StoredEntry>>,
}

impl LogContent {
    pub fn insert_entry(&mut self, entry: Arc<StoredEntry>) {
        self.entries.insert(entry.log_id.index, entry);
    }

    pub fn truncate(&mut self, first_removed_index: u64) {
        self.entries.split_off(&first_removed_index);
    }

    pub fn set_state(&mut self, state: HardState) {
        if let Some(last_purged) = state.last_purged {
            self.entries = self.entries.split_off(&last_purged.index.saturating_add(1));
        }
        self.state = state;
    }
}

#[derive(Default)]
struct PendingWrites {
    records: Vec<(Record, Option<Arc<StoredEntry>>)>,
    callbacks: Vec<SyncCallback>,
    discarded_replica_ids: Vec<ReplicaId>,
    entry_bytes: usize,
    /// A batch is written even without records.
    is_batch_required: bool,
}

struct WriteQueue {
    writes: PendingWrites,
    /// Absent while a job writes, and while a failed batch waits for its retry.
    idle_writer: Option<Box<Writer>>,
    failed_batch: Option<(Box<Writer>, EncodedBatch)>,
    /// When the writer took the batch that is not durable yet, or was asked to.
    batch_start_time: Option<Instant>,
    /// When the last batch that took `STALL_TIMEOUT` ended.
    last_stall_time: Option<Instant>,
    /// The result of the last attempt to write.
    write_error: Option<Error>,
}

pub(crate) struct Wal {
    environment: Environment,
    directory: PathBuf,
    disk_id: u64,
    segment_bytes: usize,
    /// A replica that was verified under this token has forgotten nothing since.
    pub boot_token: u64,
    /// Whether the WAL held records of a replica without an identity when it was opened.
    pub had_unknown_replicas: bool,
    mark: Arc<HighWaterMark>,
    queue: Mutex<WriteQueue>,
    write_failed: Notify,
    segments: Mutex<Segments>,
    segments_changed: Notify,
}

impl Wal {
    /// Recovers or creates the WAL, and returns the logs of `replica_ids`. If synced data is missing,
    /// calls `report_data_loss` before it changes any evidence of that. Blocks.
    pub fn open(
        environment: &Environment,
        config: &ReplicationConfig,
        replica_ids: &BTreeSet<ReplicaId>,
        mut report_data_loss: impl FnMut(Error) -> Result<()>,
    ) -> Result<(Arc<Self>, BTreeMap<ReplicaId, LogContent>)> {
        let mut recovered = match recovery::recover_wal(&*environment.file_system, config) {
            Ok(Some(recovered)) => recovered,
            Err(error) if !is_corrupt(&error) => return Err(error),
            result => {
                report_data_loss(result.err().unwrap_or(error!(Corrupt, "the WAL is missing")))?;
                recovery::create_wal(environment, config)?
            }
        };
        let last_sequence = recovered.last_header.map_or(0, |header| header.sequence);
        let mark_directory = &config.high_water_mark_directory;
        let (mark, is_rolled_back) =
            HighWaterMark::open(environment, mark_directory, recovered.disk_id, last_sequence)?;
        if is_rolled_back {
            report_data_loss(error!(
                Corrupt,
                "the WAL ends at sequence={last_sequence}, before its high-water mark: the \
                 directory is an old copy, or the end of the WAL is damaged"
            ))?;
        }
        mark.write_sequence(last_sequence)?;
        let mark = Arc::new(mark);

        let had_unknown_replicas = recovered.logs.keys().any(|id| !replica_ids.contains(id));
        recovered.logs.retain(|replica_id, _| replica_ids.contains(replica_id));
        let (boot_token, segment_bytes) = (mark.boot_token, config.wal_segment_bytes as usize);
        let writer = Writer {
            disk_id: recovered.disk_id,
            segment_bytes,
            last_sequence,
            offset: recovered.end_offset,
            states: recovered.logs.iter().map(|(id, log)| (*id, log.state.clone())).collect(),
            mark: mark.clone(),
            cache: recovered.cache,
            buffer: AlignedBuffer::new(0),
        };
        let wal = Self {
            environment: environment.clone(),
            directory: config.directory.clone(),
            disk_id: recovered.disk_id,
            segment_bytes,
            boot_token,
            had_unknown_replicas,
            mark,
            queue: Mutex::new(WriteQueue {
                writes: PendingWrites::default(),
                idle_writer: Some(Box::new(writer)),
                failed_batch: None,
                batch_start_time: None,
                last_stall_time: None,
                write_error: None,
            }),
            write_failed: Notify::new(),
            segments: Mutex::new(recovered.segments),
            segments_changed: Notify::new(),
        };
        Ok((Arc::new(wal), recovered.logs))
    }

    pub fn spawn_background_tasks(self: &Arc<Self>) {
        tokio::spawn(self.clone().maintain_segments());
        tokio::spawn(self.clone().retry_failed_batches());
    }

    /// Fails while the disk refuses writes or is far behind. Callers then add no entries.
    pub fn check_writable(&self) -> Result<()> {
        let queue = self.queue.lock();
        if let Some(cause) = &queue.write_error {
            return Err(error!(Unavailable, "cannot write the WAL: {cause}"));
        }
        let entry_bytes = queue.writes.entry_bytes;
        ensure!(
            entry_bytes < MAX_PENDING_BYTES,
            Unavailable,
            "the WAL is {entry_bytes} bytes behind"
        );
        Ok(())
    }

    pub fn is_stalled(&self) -> bool {
        self.queue.lock().batch_start_time.is_some_and(|time| time.elapsed() >= STALL_TIMEOUT)
    }

    pub fn has_stalled_recently(&self) -> bool {
        self.is_stalled()
            || self
                .queue
                .lock()
                .last_stall_time
                .is_some_and(|time| time.elapsed() < RECENT_STALL_DURATION)
    }

    pub fn append_entries(
        self: &Arc<Self>,
        replica_id: ReplicaId,
        log: &mut LogContent,
        entries: impl IntoIterator<Item = Entry>,
        on_synced: impl FnOnce() + Send + 'static,
    ) {
        self.submit_writes(|writes| {
            for entry in entries {
                let stored_entry = StoredEntry::new(entry.clone());
                log.insert_entry(stored_entry.clone());
                writes.entry_bytes += stored_entry.size;
                let change = Change::Append { entry, last_committed: log.last_committed };
                writes.records.push((Record { replica_id, change }, Some(stored_entry)));
            }
            writes.callbacks.push(Box::new(on_synced));
        });
    }

    pub fn truncate_log(self: &Arc<Self>, replica_id: ReplicaId, log: &mut LogContent, index: u64) {
        let change = Change::Truncate { first_removed_index: index };
        self.submit_writes(|writes| writes.records.push((Record { replica_id, change }, None)));
        log.truncate(index);
    }

    pub fn set_state(
        self: &Arc<Self>,
        replica_id: ReplicaId,
        log: &mut LogContent,
        state: HardState,
    ) {
        let change = Change::SetState(state.clone());
        self.submit_writes(|writes| writes.records.push((Record { replica_id, change }, None)));
        log.set_state(state);
    }

    /// Stops keeping the records of a replica whose ID is durably out of use.
    pub fn discard_log(&self, replica_id: ReplicaId, log: &mut LogContent) {
        self.queue.lock().writes.discarded_replica_ids.push(replica_id);
        *log = LogContent::default();
    }

    /// Waits until every earlier record is durable.
    pub async fn flush(self: &Arc<Self>) {
        let (sender, receiver) = oneshot::channel();
        self.submit_writes(|writes| {
            writes.callbacks.push(Box::new(move || sender.send(()).unwrap_or_default()));
        });
        if receiver.await.is_err() {
            // The writer is dropped only while the runtime shuts down, which cancels this task.
            std::future::pending().await
        }
    }

    /// Waits until the disk has synced a batch, which is empty on an idle node.
    pub async fn probe_disk(self: &Arc<Self>) {
        self.submit_writes(|writes| writes.is_batch_required = true);
        self.flush().await
    }

    /// Makes a restart act as a reboot until every earlier record is durable.
    pub async fn suspend_trust_until_flush(self: &Arc<Self>) -> Result<()> {
        let (wal, mark) = (self.clone(), self.mark.clone());
        let suspend_mark = move || {
            let result = mark.begin_suspension();
            // After a failure, the next batch writes the mark.
            let end_suspension = Box::new(move || drop(mark.end_suspension()));
            wal.submit_writes(|writes| writes.callbacks.push(end_suspension));
            result
        };
        Ok(self.environment.run_blocking(suspend_mark).await?)
    }

    fn submit_writes(self: &Arc<Self>, add_writes: impl FnOnce(&mut PendingWrites)) {
        let mut queue = self.queue.lock();
        add_writes(&mut queue.writes);
        queue.batch_start_time.get_or_insert_with(Instant::now);
        let idle_writer = queue.idle_writer.take();
        drop(queue);
        if let Some(writer) = idle_writer {
            self.spawn_write_job(writer, None);
        }
    }

    fn spawn_write_job(self: &Arc<Self>, writer: Box<Writer>, batch: Option<EncodedBatch>) {
        let wal = self.clone();
        let job = move || wal.write_batches(writer, batch);
        self.environment.blocking_executor.spawn_job(Box::new(job));
    }

    /// Writes `batch`, and then the queue until it is empty or a write fails. Blocks.
    fn write_batches(&self, mut writer: Box<Writer>, mut batch: Option<EncodedBatch>) {
        loop {
            if let Some(batch) = batch {
                if let Err(error) = writer.write_batch(&batch) {
                    let mut queue = self.queue.lock();
                    if queue.write_error.is_none() {
                        tracing::error!(%error, "cannot write the WAL; refusing entries until a retry succeeds");
                    }
                    queue.write_error = Some(error.into());
                    queue.failed_batch = Some((writer, batch));
                    return self.write_failed.notify_one();
                }
                if writer.complete_batch(batch, &self.segments) {
                    self.segments_changed.notify_one();
                }
            }
            // Read before the queue, so that the batch holds the records that made segments obsolete.
            let first_segment_number = self.segments.lock().get_first_needed_number();
            let mut queue = self.queue.lock();
            if queue.batch_start_time.is_some_and(|time| time.elapsed() >= STALL_TIMEOUT) {
                queue.last_stall_time = Some(Instant::now());
            }
            if queue.write_error.take().is_some() {
                tracing::info!("the WAL is writable again");
            }
            if queue.writes.records.is_empty() && !queue.writes.is_batch_required {
                let callbacks = std::mem::take(&mut queue.writes.callbacks);
                queue.idle_writer = Some(writer);
                queue.batch_start_time = None;
                drop(queue);
                return callbacks.into_iter().for_each(|callback| callback());
            }
            let writes = std::mem::take(&mut queue.writes);
            queue.batch_start_time = Some(Instant::now());
            drop(queue);
            batch = Some(writer.encode_batch(writes, first_segment_number, &self.segments));
        }
    }

    async fn retry_failed_batches(self: Arc<Self>) {
        loop {
            self.write_failed.notified().await;
            tokio::time::sleep(WRITE_RETRY_DELAY).await;
            let (writer, batch) = self.queue.lock().failed_batch.take().expect("a batch failed");
            self.spawn_write_job(writer, Some(batch));
        }
    }
}
