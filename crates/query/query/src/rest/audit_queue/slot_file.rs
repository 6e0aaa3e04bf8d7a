//! Stores the audit events of running requests in one file, so that a request creates no file.
//!
//! Format: slots of [`SLOT_BYTES`]. The first line of a slot is an event in JSON, or empty if the slot is free.

use std::{io, path::PathBuf, sync::Arc};

use pagefork_platform::{Environment, File, FileSystem, IoMode};
use pagefork_protocol::audit::AuditEvent;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};

/// Exceeds the longest event of a running request, which has no `detail`, with every byte escaped.
const SLOT_BYTES: usize = 4096;
const MAX_BATCH_WRITES: usize = 1024;

struct SlotWrite {
    slot_index: usize,
    line: Vec<u8>,
    /// Closes after the write.
    _completion: Option<oneshot::Sender<()>>,
}

pub(super) struct SlotFile {
    writes: mpsc::UnboundedSender<SlotWrite>,
    allocation: Mutex<SlotAllocation>,
}

struct SlotAllocation {
    slot_count: usize,
    free_indexes: Vec<usize>,
}

impl SlotFile {
    /// Also returns the slot indexes and events that the previous process left. They stay allocated.
    pub async fn open(environment: Environment, path: PathBuf) -> (Self, Vec<(usize, AuditEvent)>) {
        let (file_system, read_path) = (environment.file_system.clone(), path.clone());
        let content = environment.run_blocking(move || file_system.read_file(&read_path)).await;
        let content = content.inspect_err(log_error).ok().flatten().unwrap_or_default();
        let (mut events, mut free_indexes) = (Vec::new(), Vec::new());
        for (slot_index, slot) in content.chunks(SLOT_BYTES).enumerate() {
            let line = slot.split(|&byte| byte == b'\n').next().unwrap_or_default();
            match serde_json::from_slice(line) {
                Ok(event) => events.push((slot_index, event)),
                Err(_) => free_indexes.push(slot_index),
            }
        }
        events.sort_by_key(|(_, event): &(_, AuditEvent)| event.time);
        let (writes, receiver) = mpsc::unbounded_channel();
        tokio::spawn(run_writer(environment, path, receiver));
        let slot_count = content.len().div_ceil(SLOT_BYTES);
        (Self { writes, allocation: SlotAllocation { slot_count, free_indexes }.into() }, events)
    }

    /// Returns the index of a slot, once it holds `event`. The write is not synced.
    pub async fn insert_event(&self, event: &AuditEvent) -> usize {
        let slot_index = {
            let allocation = &mut *self.allocation.lock();
            allocation.free_indexes.pop().unwrap_or_else(|| {
                allocation.slot_count += 1;
                allocation.slot_count - 1
            })
        };
        let mut line = serde_json::to_vec(event).expect("an event has no map");
        line.push(b'\n');
        // A client determines the size, and a panic outside its request would stop the node.
        if line.len() > SLOT_BYTES {
            tracing::error!(size_bytes = line.len(), "an audit event exceeds its slot");
            return slot_index;
        }
        let (sender, completion) = oneshot::channel();
        let _ = self.writes.send(SlotWrite { slot_index, line, _completion: Some(sender) });
        let _ = completion.await;
        slot_index
    }

    pub fn free_slot(&self, slot_index: usize) {
        // Queued before the slot can be reused, because the writes run in order.
        let _ = self.writes.send(SlotWrite { slot_index, line: b"\n".into(), _completion: None });
        self.allocation.lock().free_indexes.push(slot_index);
    }
}

async fn run_writer(
    environment: Environment,
    path: PathBuf,
    mut receiver: mpsc::UnboundedReceiver<SlotWrite>,
) {
    let (mut writes, mut open_file) = (Vec::new(), None);
    while receiver.recv_many(&mut writes, MAX_BATCH_WRITES).await > 0 {
        let (file_system, path) = (environment.file_system.clone(), path.clone());
        let (writes, file) = (std::mem::take(&mut writes), open_file.take());
        let write_slots = move || {
            let file = file.map_or_else(|| open_or_create_file(&*file_system, &path), Ok)?;
            for SlotWrite { slot_index, line, .. } in &writes {
                file.write_all_at(line, (slot_index * SLOT_BYTES) as u64)?;
            }
            Ok(file)
        };
        open_file = environment.run_blocking(write_slots).await.inspect_err(log_error).ok();
    }
}

pub(super) fn open_or_create_file(
    file_system: &dyn FileSystem,
    path: &std::path::Path,
) -> io::Result<Arc<dyn File>> {
    (file_system.open_file(path, IoMode::Buffered))
        .or_else(|_| file_system.create_file(path, IoMode::Buffered))
}

/// A full disk must not prevent deletions and revocations.
fn log_error(error: &io::Error) {
    tracing::warn!(%error, "cannot access the audit events of running requests");
}
