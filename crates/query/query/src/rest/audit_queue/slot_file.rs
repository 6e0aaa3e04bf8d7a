//! Stores the audit events of running requests in one file, so that a request creates no file.
//!
//! Format: slots of [`SLOT_BYTES`]. The first line of a slot is an event in JSON, or empty if the slot is free.

use std::{collections::BTreeMap, io, path::PathBuf, sync::Arc, time::Duration};

use pagefork_platform::{Environment, File, FileSystem, IoMode};
use pagefork_protocol::audit::AuditEvent;
use parking_lot::Mutex;
use tokio::{
    sync::{oneshot, watch},
    time,
};

/// Exceeds the longest event of a running request, which has no `detail`, with every byte escaped.
const SLOT_BYTES: usize = 4096;
/// A request proceeds after this wait for the disk, as it does after a failed write.
pub(super) const WRITE_TIMEOUT: Duration = Duration::from_secs(2);

struct SlotWrite {
    line: Vec<u8>,
    /// Closes after the write.
    _completion: Option<oneshot::Sender<()>>,
}

/// The latest unwritten content of each slot, by index, so that a stalled disk cannot make a queue grow.
type PendingWrites = Arc<Mutex<BTreeMap<usize, SlotWrite>>>;

pub(super) struct SlotFile {
    writes: PendingWrites,
    /// Wakes the writer.
    sender: watch::Sender<()>,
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
        let (writes, (sender, receiver)) = (PendingWrites::default(), watch::channel(()));
        tokio::spawn(run_writer(environment, path, writes.clone(), receiver));
        let slot_count = content.len().div_ceil(SLOT_BYTES);
        (
            Self { writes, sender, allocation: SlotAllocation { slot_count, free_indexes }.into() },
            events,
        )
    }

    pub fn allocate_slot(&self) -> usize {
        let allocation = &mut *self.allocation.lock();
        allocation.free_indexes.pop().unwrap_or_else(|| {
            allocation.slot_count += 1;
            allocation.slot_count - 1
        })
    }

    /// Returns once the slot holds `event`, or after [`WRITE_TIMEOUT`]. The write is not synced.
    pub async fn write_event(&self, slot_index: usize, event: &AuditEvent) {
        let mut line = serde_json::to_vec(event).expect("an event has no map");
        line.push(b'\n');
        // A client determines the size, and a panic outside its request would stop the node.
        if line.len() > SLOT_BYTES {
            tracing::error!(size_bytes = line.len(), "an audit event exceeds its slot");
            return;
        }
        let (sender, completion) = oneshot::channel();
        self.queue_write(slot_index, SlotWrite { line, _completion: Some(sender) });
        if let Err(elapsed) = time::timeout(WRITE_TIMEOUT, completion).await {
            log_error(&elapsed.into());
        }
    }

    pub fn free_slot(&self, slot_index: usize) {
        // Queued before the slot can be reused, because the writes run in order.
        self.queue_write(slot_index, SlotWrite { line: b"\n".into(), _completion: None });
        self.allocation.lock().free_indexes.push(slot_index);
    }

    fn queue_write(&self, slot_index: usize, write: SlotWrite) {
        self.writes.lock().insert(slot_index, write);
        self.sender.send_replace(());
    }
}

async fn run_writer(
    environment: Environment,
    path: PathBuf,
    writes: PendingWrites,
    mut receiver: watch::Receiver<()>,
) {
    let mut open_file = None;
    while receiver.changed().await.is_ok() {
        let (file_system, path) = (environment.file_system.clone(), path.clone());
        let (writes, file) = (std::mem::take(&mut *writes.lock()), open_file.take());
        let write_slots = move || {
            let file = file.map_or_else(|| open_or_create_file(&*file_system, &path), Ok)?;
            for (slot_index, SlotWrite { line, .. }) in &writes {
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

/// A full or stalled disk must not prevent deletions and revocations.
fn log_error(error: &io::Error) {
    tracing::warn!(%error, "cannot access the audit events of running requests");
}

#[cfg(test)]
mod tests {
    use pagefork_types::Timestamp;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn proceed_in_bounded_memory_while_no_write_completes() {
        let (writes, (sender, _receiver)) = (PendingWrites::default(), watch::channel(()));
        let allocation = SlotAllocation { slot_count: 0, free_indexes: Vec::new() }.into();
        let slots = SlotFile { writes, sender, allocation };
        let event = AuditEvent {
            time: Timestamp(1),
            actor_tenant_id: None,
            actor: "admin:1".into(),
            tenant: None,
            action: "DELETE /v1/tenants/acme".into(),
            detail: None,
            outcome: "outcome_unknown".into(),
        };
        for _ in 0..100 {
            let slot_index = slots.allocate_slot();
            time::timeout(2 * WRITE_TIMEOUT, slots.write_event(slot_index, &event)).await.unwrap();
            slots.free_slot(slot_index);
        }
        assert_eq!(slots.writes.lock().len(), 1);
    }
}
