//! The node's end of one instance's requests. It lasts until the branch is fenced.

use std::{
    collections::hash_map::Entry,
    io,
    os::fd::OwnedFd,
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
};

use pagefork_instance_memory::{DoorbellMessage, Errno, Operation, Reply, Request, SLOT_COUNT};
use pagefork_scheduler::{RequestKind, StageFutureExt};
use pagefork_types::error;
use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;
use rustix::event::{EventfdFlags, eventfd};
use tokio::{
    io::{Interest, unix::AsyncFd},
    runtime::Handle,
    task::coop::consume_budget,
};

use super::{open_files::OpenFiles, recording::Recording};
use crate::{SharedMemory, access_history::AccessHistory, branch::Branch, cpu_meter::CpuMeter};

/// By instance key.
#[derive(Default)]
pub(crate) struct ChannelTable(RwLock<FxHashMap<u64, Arc<Channel>>>);

pub(super) struct Channel {
    pub branch: Arc<Branch>,
    pub memory: Arc<SharedMemory>,
    pub open_files: Mutex<OpenFiles>,
    pub recording: Recording,
    /// The queued writes that have been applied. It changes only under the lock of the branch's state.
    pub applied_write_count: AtomicU64,
    running_count: AtomicUsize,
}

/// Dropping it sends the reply, which is an error unless the request has been executed.
pub(super) struct RunningRequest {
    channel: Arc<Channel>,
    slot_index: u8,
    request: Result<Request, Errno>,
    result: Result<Reply, Errno>,
}

impl ChannelTable {
    /// Returns the instance's files: its memory, and its fallback doorbell.
    pub fn open_channel(
        self: &Arc<Self>,
        branch: &Arc<Branch>,
        history: Arc<Mutex<AccessHistory>>,
    ) -> io::Result<[OwnedFd; 2]> {
        let (memory, memory_file) = SharedMemory::create_mapping()?;
        let doorbell_file = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        // SAFETY: the result owns the descriptor, and nothing replaces it.
        let doorbell = unsafe {
            AsyncFd::register_with_interest(doorbell_file.try_clone()?, Interest::READABLE)
        }?;
        let channel = Arc::new(Channel {
            branch: branch.clone(),
            memory: branch.backends.set_memory(memory),
            open_files: Mutex::default(),
            recording: Recording::default(),
            applied_write_count: AtomicU64::new(0),
            running_count: AtomicUsize::new(0),
        });
        // The files of a new branch are in no snapshot yet.
        if !branch.state.lock().file_system.is_new() {
            let (channel, snapshot) = (channel.clone(), branch.get_snapshot());
            let preload = async move { channel.run_preloading(snapshot, &history).await };
            tokio::spawn(branch.cpu_meter.clone().measure_task(preload));
        }
        let (table, instance_key) = (self.clone(), self.insert_channel(&channel));
        channel.memory.instance_key.store(instance_key, Relaxed);
        tokio::spawn(branch.cpu_meter.clone().measure_task(async move {
            channel.branch.fenced.run_until_cancelled(channel.serve_fallback(&doorbell)).await;
            table.0.write().remove(&instance_key);
            channel.memory.close_slots();
        }));
        Ok([memory_file, doorbell_file])
    }

    fn insert_channel(&self, channel: &Arc<Channel>) -> u64 {
        loop {
            let instance_key = rand::random_range(0..=DoorbellMessage::MAX_INSTANCE_KEY);
            if let Entry::Vacant(entry) = self.0.write().entry(instance_key) {
                entry.insert(channel.clone());
                return instance_key;
            }
        }
    }

    pub(super) fn find_channel(&self, instance_key: u64) -> Option<Arc<Channel>> {
        self.0.read().get(&instance_key).cloned()
    }
}

impl Channel {
    /// Each write to the doorbell is an event. The node never reads it, because the instance could make that block.
    async fn serve_fallback(self: &Arc<Self>, doorbell: &AsyncFd<OwnedFd>) {
        while let Ok(mut readiness) = doorbell.readable().await {
            readiness.clear_ready();
            for request in (0..=u8::MAX).filter_map(|index| self.clone().take_request(index)) {
                let (meter, task) = (request.get_meter(), request.execute());
                tokio::spawn(meter.measure_task(task.time_request(RequestKind::PostgresFile)));
            }
            if self.apply_queued_writes().await.is_err() {
                return;
            }
            consume_budget().await;
        }
    }

    pub fn take_request(self: Arc<Self>, slot_index: u8) -> Option<RunningRequest> {
        let request = self.memory.get_slot(slot_index).take_request()?;
        // Only an instance that overwrites the states of running requests can have more.
        if self.running_count.fetch_add(1, Relaxed) >= SLOT_COUNT {
            let cause = error!(Unavailable, "the instance has more than {SLOT_COUNT} requests");
            self.branch.fence_branch(cause);
        }
        Some(RunningRequest { channel: self, slot_index, request, result: Err(Errno::IO) })
    }
}

impl RunningRequest {
    pub fn get_meter(&self) -> Arc<CpuMeter> {
        self.channel.branch.cpu_meter.clone()
    }

    /// Returns the runtime on which the request should wait, if that matters.
    pub fn get_preferred_runtime(&self) -> Option<Handle> {
        self.request.ok().filter(|request| request.operation == Operation::SyncWal)?;
        self.channel.branch.commits.wal.runtime.lock().clone()
    }

    pub async fn execute(mut self) {
        let slot = self.channel.memory.get_slot(self.slot_index);
        self.result = match self.request {
            Ok(request) => self.channel.execute_request(request, slot).await,
            Err(errno) => Err(errno),
        };
    }
}

impl Drop for RunningRequest {
    fn drop(&mut self) {
        self.channel.running_count.fetch_sub(1, Relaxed);
        self.channel.memory.get_slot(self.slot_index).send_reply(self.result);
    }
}
