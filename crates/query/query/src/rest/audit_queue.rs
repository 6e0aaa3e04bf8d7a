//! Delivers audit events to the controller. See journal/bugs/access/audit-log-misses-deletion.md.
//!
//! Invariants, unless the disk fails or stalls, or the queue overflows:
//! - An event has a slot or a file from before its request runs until the controller has stored it. A restarted
//!   node delivers the remaining ones, so a crash can repeat an event, but does not lose it.
//! - Before the response, the controller has stored the event, or its file is synced.
//!
//! Format: each line of a file is a version of its event, in JSON. The last complete one counts.

mod event_buffer;
mod slot_file;

use std::{
    io,
    path::{Path, PathBuf},
    pin::pin,
    sync::Arc,
    time::Duration,
};

use pagefork_membership::Cluster;
use pagefork_platform::{Environment, FileSystem};
use pagefork_protocol::audit::{AppendAuditEvents, AuditEvent};
use parking_lot::Mutex;
use prometheus_client::{metrics::counter::Counter, registry::Registry};
use tokio::{
    sync::{oneshot, watch},
    time,
};

use self::{
    event_buffer::EventBuffer,
    slot_file::{SlotFile, WRITE_TIMEOUT, open_or_create_file},
};

const MAX_BATCH_EVENTS: usize = 512;
/// Bounds the controller's writes for one query node.
const BATCH_INTERVAL: Duration = Duration::from_millis(5);
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// How long a response waits for the controller.
const DELIVERY_TIMEOUT: Duration = Duration::from_millis(500);

pub(crate) struct AuditQueue {
    environment: Environment,
    /// Has a file for each event that the controller has not stored within [`DELIVERY_TIMEOUT`].
    directory: PathBuf,
    slots: SlotFile,
    /// Each event has a channel that closes once the controller has stored it.
    buffer: Arc<Mutex<EventBuffer<oneshot::Sender<()>>>>,
    /// Wakes the task that delivers the events of `buffer`.
    sender: watch::Sender<()>,
    dropped_events: Counter,
}

/// The slot of a running request's event. Dropping it discards the event.
pub(super) struct RunningEvent {
    queue: Arc<AuditQueue>,
    /// `None` once the event is completed.
    slot_index: Option<usize>,
}

impl RunningEvent {
    /// Delivers the final version of the event. `durability_sender` closes once that is durable.
    pub fn complete_event(mut self, event: AuditEvent, durability_sender: oneshot::Sender<()>) {
        let slot_index = self.slot_index.take().expect("an event is completed once");
        // A task, so that a disconnect cancels no step.
        tokio::spawn(self.queue.clone().deliver_event(slot_index, event, durability_sender));
    }
}

impl Drop for RunningEvent {
    fn drop(&mut self) {
        self.slot_index.inspect(|&slot_index| self.queue.slots.free_slot(slot_index));
    }
}

impl AuditQueue {
    pub async fn start(
        environment: Environment,
        cluster: Cluster,
        data_directory: &Path,
        registry: &mut Registry,
    ) -> Arc<Self> {
        let (sender, mut receiver) = watch::channel(());
        let buffer = Arc::new(Mutex::new(EventBuffer::new()));
        let (random, task_buffer) = (environment.random.clone(), buffer.clone());
        tokio::spawn(async move {
            while receiver.changed().await.is_ok() {
                let next_batch_time = time::Instant::now() + BATCH_INTERVAL;
                let entries = std::iter::from_fn(|| task_buffer.lock().pop_oldest_entry());
                let (events, acknowledgements): (Vec<_>, Vec<_>) =
                    entries.take(MAX_BATCH_EVENTS).unzip();
                if events.is_empty() {
                    continue;
                }
                // The buffer may have more events.
                receiver.mark_changed();
                let batch = AppendAuditEvents { batch_id: random.generate_u64(), events };
                while let Err(error) = cluster.submit_to_controller(&batch).await {
                    tracing::warn!(%error, "cannot store audit events yet");
                    time::sleep(RETRY_DELAY).await;
                }
                drop(acknowledgements);
                time::sleep_until(next_batch_time).await;
            }
        });
        let dropped_events = Counter::default();
        let help = "Audit events that only this node's log holds, because the queue was full";
        registry.register("pagefork_audit_events_dropped", help, dropped_events.clone());
        let directory = data_directory.join("audit");
        let (slots, interrupted_events) =
            SlotFile::open(environment.clone(), data_directory.join("audit-slots")).await;
        let queue =
            Arc::new(Self { environment, directory, slots, buffer, sender, dropped_events });
        for (file_name, event) in queue.access_directory(read_events).await.unwrap_or_default() {
            let (queue, delivery) = (queue.clone(), event.map(|event| queue.enqueue_event(event)));
            tokio::spawn(async move { queue.remove_delivered_file(file_name, delivery).await });
        }
        for (slot_index, event) in interrupted_events {
            let (queue, delivery) = (queue.clone(), queue.enqueue_event(event));
            tokio::spawn(async move {
                let _ = delivery.await;
                queue.slots.free_slot(slot_index);
            });
        }
        queue
    }

    /// Returns once `event` would be delivered after a crash of the process.
    pub(super) async fn begin_event(self: Arc<Self>, event: &AuditEvent) -> RunningEvent {
        let slot_index = self.slots.allocate_slot();
        let running_event = RunningEvent { queue: self, slot_index: Some(slot_index) };
        running_event.queue.slots.write_event(slot_index, event).await;
        running_event
    }

    async fn deliver_event(
        self: Arc<Self>,
        slot_index: usize,
        event: AuditEvent,
        durability_sender: oneshot::Sender<()>,
    ) {
        let mut delivery = self.enqueue_event(event.clone());
        if time::timeout(DELIVERY_TIMEOUT, &mut delivery).await.is_ok() {
            drop(durability_sender);
            return self.slots.free_slot(slot_index);
        }
        let mut write = pin!(self.write_event_file(&event));
        let result = time::timeout(WRITE_TIMEOUT, &mut write).await;
        drop(durability_sender);
        let file_name = match result {
            Ok(file_name) => file_name,
            Err(_) => write.await,
        };
        self.slots.free_slot(slot_index);
        self.remove_delivered_file(file_name, Some(delivery)).await;
    }

    /// The returned channel closes once the controller has stored `event`, or the queue has dropped it.
    fn enqueue_event(&self, event: AuditEvent) -> oneshot::Receiver<()> {
        let (acknowledgement, delivery) = oneshot::channel();
        if self.buffer.lock().push_entry(event, acknowledgement).is_some() {
            self.dropped_events.inc();
        }
        self.sender.send_replace(());
        delivery
    }

    /// Returns the name of the synced file.
    async fn write_event_file(&self, event: &AuditEvent) -> String {
        let file_name =
            format!("{:020}-{:016x}", event.time.0, self.environment.random.generate_u64());
        let line = serde_json::to_vec(event).expect("an event has no map");
        let path = self.directory.join(&file_name);
        self.access_directory(move |file_system, directory| {
            let file = open_or_create_file(file_system, &path)?;
            file.write_all_at(&line, 0)?;
            file.sync_data()?;
            file_system.sync_directory(directory)
        })
        .await;
        file_name
    }

    async fn remove_delivered_file(
        &self,
        file_name: String,
        delivery: Option<oneshot::Receiver<()>>,
    ) {
        if let Some(delivery) = delivery {
            let _ = delivery.await;
        }
        self.access_directory(|file_system, directory| {
            file_system.remove_file(&directory.join(file_name))
        })
        .await;
    }

    /// Only logs an error, because a full disk must not prevent deletions and revocations.
    async fn access_directory<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&dyn FileSystem, &Path) -> io::Result<T> + Send + 'static,
    ) -> Option<T> {
        let (file_system, directory) =
            (self.environment.file_system.clone(), self.directory.clone());
        let result =
            self.environment.run_blocking(move || operation(&*file_system, &directory)).await;
        result.inspect_err(|error| tracing::warn!(%error, "cannot access the audit directory")).ok()
    }
}

/// Returns the name and the event of each file, oldest first.
fn read_events(
    file_system: &dyn FileSystem,
    directory: &Path,
) -> io::Result<Vec<(String, Option<AuditEvent>)>> {
    file_system.create_directory(directory)?;
    let read_event = |file_name: String| {
        let bytes = file_system.read_file(&directory.join(&file_name))?.unwrap_or_default();
        let mut lines = bytes.rsplit(|&byte| byte == b'\n');
        Ok((file_name, lines.find_map(|line| serde_json::from_slice(line).ok())))
    };
    file_system.list_directory(directory)?.into_iter().map(read_event).collect()
}
