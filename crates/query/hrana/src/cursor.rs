//! Runs a batch and sends its entries, one JSON line each, in chunks with backpressure.
//!
//! Invariants:
//! - A reader can tell a cursor that ended from one that was cut off.
//! - A reader gets the rows of a write only after the write has succeeded, its commit included.

use std::{
    pin::pin,
    sync::{
        Arc,
        atomic::{self, AtomicBool, Ordering},
    },
};

use bytes::Bytes;
use pagefork_executor::yield_after_slice;
use pagefork_sqlite::{Column, Row, RowVisitor, SqlResult, is_query, is_write};
use pagefork_types::{Result, error};
use tokio::{
    sync::mpsc,
    time::{self, Duration},
};
use tokio_util::sync::CancellationToken;

use crate::{
    held_chunks::HeldChunks,
    limits::{LOCK_IDLE_TIMEOUT, TRANSACTION_IDLE_TIMEOUT},
    output::Output,
    request::{Batch, BatchStep, StepOutcome},
    sql_store::SqlStore,
    stream::{Checkpoint, Stream},
    supervision::interrupt_task,
};

const CHUNK_BYTES: usize = 64 * 1024;
/// After the reader has left, a statement has this long to reach the end of a chunk, where it can
/// stop without ending its transaction. An autocommit write stops at once, before it commits.
const INTERRUPT_DELAY: Duration = Duration::from_secs(1);

/// Whole lines.
pub struct Chunk {
    pub bytes: Bytes,
    pub is_last: bool,
}

pub struct ChunkReader {
    receiver: mpsc::Receiver<Chunk>,
    stops_immediately: Arc<AtomicBool>,
}

impl ChunkReader {
    pub async fn read_chunk(&mut self) -> Result<Chunk> {
        let chunk = self.receiver.recv().await;
        chunk.ok_or_else(|| error!(OutcomeUnknown, "the cursor stopped before its last entry"))
    }

    /// Returns once no autocommit write can begin or send its commit any more.
    pub async fn close_cursor(mut self) {
        self.receiver.close();
        atomic::fence(Ordering::SeqCst);
        // The permit of the last chunk keeps `recv` waiting until the cursor has ended.
        while self.stops_immediately.load(Ordering::Relaxed) && self.receiver.recv().await.is_some()
        {
        }
    }
}

pub struct Cursor {
    output: Output,
    sender: mpsc::Sender<Chunk>,
    /// Reserved, so that the last chunk never waits for the reader.
    last_chunk_permit: mpsc::OwnedPermit<Chunk>,
    stops_immediately: Arc<AtomicBool>,
}

/// Called before the first chunk that is not the last. The checkpoint has a `state` outside a
/// transaction only if the rest of the batch cannot change it.
///
/// Once the returned token is cancelled, the cursor stops waiting for its reader and buffers the
/// rest, up to the response limit.
pub type StreamingCallback<'a> = &'a mut (dyn FnMut(Checkpoint) -> CancellationToken + Send);

impl Cursor {
    pub fn new(output: Output) -> (Self, ChunkReader) {
        let (sender, receiver) = mpsc::channel(2);
        let last_chunk_permit = sender.clone().try_reserve_owned().expect("the channel is empty");
        let stops_immediately = Arc::<AtomicBool>::default();
        let reader = ChunkReader { receiver, stops_immediately: stops_immediately.clone() };
        (Self { output, sender, last_chunk_permit, stops_immediately }, reader)
    }

    /// Returns `false` if a statement was interrupted, which without `keeps_stream` ends the session.
    pub async fn run_batch(
        &mut self,
        stream: &mut Stream,
        store: &SqlStore,
        batch: &Batch<'_>,
        keeps_stream: bool,
        begin_streaming: StreamingCallback<'_>,
    ) -> bool {
        let stops_immediately = &*self.stops_immediately;
        let mut writer = EntryWriter {
            stops_immediately,
            output: &mut self.output,
            sender: &self.sender,
            begin_streaming,
            stop_waiting: None,
            checkpoint: Checkpoint::default(),
            step_index: 0,
            returns_rows: true,
            has_released_lock: false,
            step_start_length: 0,
            row_bytes: 0,
            held_chunks: None,
        };
        let wait_for_interrupt = async {
            self.sender.closed().await;
            if !stops_immediately.load(Ordering::Relaxed) {
                time::sleep(INTERRUPT_DELAY).await;
            }
        };
        let interrupt = keeps_stream.then(|| stream.get_interrupt());
        let mut steps = pin!(writer.run_steps(stream, store, batch));
        tokio::select! {
            biased;
            () = wait_for_interrupt => {}
            () = &mut steps => return true,
        }
        if let Some(interrupt) = interrupt {
            interrupt_task(&interrupt, steps).await;
        }
        false
    }

    pub fn send_last_chunk(mut self) {
        self.last_chunk_permit.send(Chunk { bytes: self.output.take_bytes(), is_last: true });
    }
}

struct EntryWriter<'a, 'b> {
    output: &'a mut Output,
    sender: &'a mpsc::Sender<Chunk>,
    begin_streaming: StreamingCallback<'b>,
    stop_waiting: Option<CancellationToken>,
    checkpoint: Checkpoint,
    step_index: usize,
    /// Describes the running statement.
    stops_immediately: &'a AtomicBool,
    returns_rows: bool,
    has_released_lock: bool,
    /// The length of `output` before the entries of the running step.
    step_start_length: usize,
    /// The size of the running step's row entries.
    row_bytes: usize,
    /// Present once the running step has shown that it is a write.
    held_chunks: Option<HeldChunks>,
}

impl EntryWriter<'_, '_> {
    async fn run_steps(&mut self, stream: &mut Stream, store: &SqlStore, batch: &Batch<'_>) {
        let mut outcomes = Vec::with_capacity(batch.steps.len());
        let last_commit_index =
            batch.steps.iter().rposition(|step| store.may_commit(&step.statement.source));
        for (step_index, step) in batch.steps.iter().enumerate() {
            yield_after_slice().await;
            let statement = &step.statement;
            let is_enabled = step.is_enabled(&outcomes, stream.is_autocommit());
            let is_autocommit_write = is_enabled
                && stream.is_autocommit()
                && store.resolve_sql(&statement.source).is_ok_and(is_write);
            // Either this task sees that the reader has left, or whoever reacts to that sees the write.
            self.stops_immediately.store(is_autocommit_write, Ordering::Relaxed);
            atomic::fence(Ordering::SeqCst);
            if self.sender.is_closed() {
                let is_query = |step: &BatchStep<'_>| {
                    store.resolve_sql(&step.statement.source).is_ok_and(is_query)
                };
                if stream.has_transaction() && !batch.steps[step_index..].iter().all(is_query) {
                    let reason = format!("its cursor was closed before step {step_index}");
                    Box::pin(stream.abort_transaction(reason)).await;
                }
                return;
            }
            if !is_enabled {
                outcomes.push(StepOutcome::Skipped);
                continue;
            }
            (self.step_index, self.returns_rows) = (step_index, statement.returns_rows);
            let precedes_commit = Some(step_index) < last_commit_index;
            let is_last_step = step_index + 1 == batch.steps.len();
            // Of the statements whose rows are sent while they run, only a pragma changes its session.
            let is_pragma = store.resolve_sql(&statement.source).is_ok_and(may_be_pragma);
            self.save_checkpoint(stream, is_last_step && !is_pragma, precedes_commit);
            self.step_start_length = self.output.get_length();
            let mut result = match self.output.reserve_bytes(0) {
                Ok(()) => stream.execute_statement(statement, store, self).await,
                Err(error) => Err(stream.refuse_statement(statement, store, error).await),
            };
            self.stops_immediately.store(false, Ordering::Relaxed);
            stream.add_egress(std::mem::take(&mut self.row_bytes));
            outcomes.push(if result.is_ok() {
                StepOutcome::Succeeded
            } else {
                StepOutcome::Failed
            });
            match self.held_chunks.take() {
                Some(_) if result.is_err() => self.output.truncate_to(self.step_start_length),
                Some(chunks) => {
                    self.save_checkpoint(stream, is_last_step, precedes_commit);
                    if let Err(cause) = self.send_held_chunks(chunks, stream).await {
                        let message = "the write succeeded, but not all of its rows were sent";
                        result = Err(error!(OutcomeUnknown, "{message}: {cause}").into());
                    }
                }
                None => {}
            }
            if std::mem::take(&mut self.has_released_lock) {
                stream.release_lock();
            }
            let json = &mut self.output.json;
            match result {
                Ok(summary) => {
                    json.write_raw(r#"{"type":"step_end","#);
                    json.write_summary(summary);
                }
                Err(error) => {
                    json.write_raw(r#"{"type":"step_error","step":"#);
                    json.write_json(&step_index);
                    json.write_raw(r#","error":"#);
                    json.write_error(&error);
                }
            }
            json.write_raw("}\n");
        }
    }

    /// `is_final` says that the rest of the batch cannot change the session. A recovery state would report
    /// an abort, so a step that `precedes_commit` has none.
    fn save_checkpoint(&mut self, stream: &Stream, is_final: bool, precedes_commit: bool) {
        self.checkpoint = stream.create_checkpoint();
        if precedes_commit || !is_final && !self.checkpoint.is_in_transaction {
            self.checkpoint.state = None;
        }
    }

    async fn send_held_chunks(
        &mut self,
        mut chunks: HeldChunks,
        stream: &mut Stream,
    ) -> SqlResult<()> {
        let last_rows = self.output.json.0.split_off(self.step_start_length);
        while chunks.pop_chunk(self.output)? {
            self.send_chunk(|| stream.release_lock()).await?;
            yield_after_slice().await;
        }
        self.output.json.0.extend(last_rows);
        if self.output.get_length() >= CHUNK_BYTES {
            self.send_chunk(|| stream.release_lock()).await?;
        }
        Ok(())
    }

    async fn send_chunk(&mut self, release_lock: impl FnOnce()) -> Result<()> {
        let stop_waiting = self
            .stop_waiting
            .get_or_insert_with(|| (self.begin_streaming)(std::mem::take(&mut self.checkpoint)));
        if stop_waiting.is_cancelled() && !self.sender.is_closed() {
            return Ok(());
        }
        let reservation = time::timeout(TRANSACTION_IDLE_TIMEOUT, async {
            if let Ok(result) = time::timeout(LOCK_IDLE_TIMEOUT, self.sender.reserve()).await {
                return result;
            }
            release_lock();
            self.has_released_lock = true;
            self.sender.reserve().await
        });
        let permit = tokio::select! {
            biased;
            result = reservation => result.ok().and_then(Result::ok),
            () = stop_waiting.cancelled() => return Ok(()),
        };
        let permit = permit.ok_or_else(|| {
            error!(
                Unavailable,
                "the client closed the cursor, or did not read it for {TRANSACTION_IDLE_TIMEOUT:?}"
            )
        })?;
        permit.send(Chunk { bytes: self.output.take_bytes(), is_last: false });
        Ok(())
    }
}

impl RowVisitor for EntryWriter<'_, '_> {
    fn reserve_columns(&mut self, columns: &[Column]) -> SqlResult<()> {
        Ok(self.output.reserve_columns(columns)?)
    }

    fn visit_columns(&mut self, columns: &[Column]) {
        let json = &mut self.output.json;
        json.write_raw(r#"{"type":"step_begin","step":"#);
        json.write_json(&self.step_index);
        json.write_raw(",");
        json.write_columns(columns);
        json.write_raw("}\n");
    }

    async fn visit_row(&mut self, mut row: Row<'_>) -> SqlResult<()> {
        if !self.returns_rows {
            return Ok(());
        }
        if row.is_from_write() {
            self.held_chunks.get_or_insert_default();
        }
        let start_length = self.output.get_length();
        self.output.json.write_raw(r#"{"type":"row","row":"#);
        self.output.write_row(&mut row).inspect_err(|_| self.output.truncate_to(start_length))?;
        self.output.json.write_raw("}\n");
        let length = self.output.get_length();
        self.row_bytes += length - start_length;
        match &mut self.held_chunks {
            Some(chunks) if length - self.step_start_length >= CHUNK_BYTES => {
                chunks.push_chunk(self.output, self.step_start_length, &row)?
            }
            None if length >= CHUNK_BYTES => self.send_chunk(|| row.release_lock()).await?,
            _ => {}
        }
        Ok(())
    }
}

/// A match inside a name or a literal merely keeps the stream on this node.
fn may_be_pragma(sql: &str) -> bool {
    sql.split(|character: char| !character.is_ascii_alphabetic())
        .any(|word| word.eq_ignore_ascii_case("PRAGMA"))
}
