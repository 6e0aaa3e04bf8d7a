//! Batches commands into entries, and returns their outputs.
//!
//! An idle group proposes a command at once. While entries are in flight, commands accumulate, so the
//! cost of an entry is shared by more commands as the load rises.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use futures_util::{FutureExt, StreamExt, stream::FuturesUnordered};
use openraft::{errors::ClientWriteError, impls::ProgressResponder};
use pagefork_types::{Error, Result, codec, ensure, error};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use crate::{
    StateMachine, forced_recovery,
    group_state::GroupState,
    raft_types::CommandBatch,
    replica::convert_raft_error,
    snapshot_store::SnapshotContent,
    state_machine::{Application, SnapshotEncoder},
};

/// The limit on `StateMachine::get_command_size`.
pub const MAX_COMMAND_BYTES: usize = 32 * 1024 * 1024;
/// An entry takes commands until it has this size.
const FULL_ENTRY_BYTES: usize = 256 * 1024;
const MAX_BYTES_IN_FLIGHT: usize = 8 * 1024 * 1024;
/// While this many commands are in flight, the next entry waits for them.
const MIN_BUSY_COMMAND_COUNT: usize = 8;
/// This many commands share the cost of an entry well enough not to wait for the previous entry. The
/// stages of the request path then work on different entries at the same time.
const MAX_AWAITED_COMMAND_COUNT: usize = 64;
/// Added to the size of each command, so that the queue's length is bounded too.
const COMMAND_OVERHEAD_BYTES: usize = 64;
/// After a transfer of leadership, the successor commits the entries in flight within this time.
const LOST_LEADERSHIP_GRACE_PERIOD: Duration = Duration::from_millis(300);

struct PendingBatch<S: StateMachine> {
    commands: Vec<S::Command>,
    responders: Vec<oneshot::Sender<Result<S::Output>>>,
    size: usize,
}

impl<S: StateMachine> PendingBatch<S> {
    fn fail_commands(self, error: &Error) {
        for responder in self.responders {
            let _ = responder.send(Err(error.clone()));
        }
    }
}

struct ProposalQueue<S: StateMachine> {
    batches: VecDeque<PendingBatch<S>>,
    size: usize,
    /// A batch that is not full waits until it has this many commands.
    min_command_count: usize,
}

pub(crate) struct Proposer<S: StateMachine> {
    pub group: Arc<GroupState>,
    state_machine: Arc<S>,
    initial_state: Vec<u8>,
    queue: Mutex<ProposalQueue<S>>,
    /// Notified when the queue gains its first command, `min_command_count` commands, or a full batch.
    queue_changed: Notify,
    /// The proposed batches by ID. They keep their commands, which saves the leader from decoding.
    batches_in_flight: Mutex<VecDeque<(u64, PendingBatch<S>)>>,
}

impl<S: StateMachine> Proposer<S> {
    pub fn new(group: Arc<GroupState>, state_machine: Arc<S>) -> Arc<Self> {
        Arc::new(Self {
            group,
            initial_state: codec::encode(&state_machine.capture_snapshot()),
            state_machine,
            queue: Mutex::new(ProposalQueue {
                batches: VecDeque::new(),
                size: 0,
                min_command_count: 1,
            }),
            queue_changed: Notify::new(),
            batches_in_flight: Mutex::default(),
        })
    }

    pub fn queue_command(
        &self,
        command: S::Command,
    ) -> Result<oneshot::Receiver<Result<S::Output>>> {
        let size = S::get_command_size(&command);
        ensure!(
            size <= MAX_COMMAND_BYTES,
            TooLarge,
            "the command has {size} bytes, limit {MAX_COMMAND_BYTES}"
        );
        self.group.get_leader_term()?;
        if !S::may_use_disk_reserve(&command) {
            self.group.check_disk_space()?;
        }
        self.group.node.wal.check_writable()?;
        let (responder, receiver) = oneshot::channel();
        let queue = &mut *self.queue.lock();
        ensure!(
            queue.size < self.group.node.config.max_queued_proposal_bytes,
            Unavailable,
            "the proposal queue of group {} is full with {} bytes",
            self.group.id,
            queue.size
        );
        let was_empty = queue.batches.is_empty();
        if queue.batches.back().is_none_or(|batch| batch.size >= FULL_ENTRY_BYTES) {
            let batch = PendingBatch { commands: Vec::new(), responders: Vec::new(), size: 0 };
            queue.batches.push_back(batch);
        }
        let batch = queue.batches.back_mut().expect("the queue has a batch");
        batch.commands.push(command);
        batch.responders.push(responder);
        batch.size += size + COMMAND_OVERHEAD_BYTES;
        queue.size += size + COMMAND_OVERHEAD_BYTES;
        if was_empty
            || batch.commands.len() == queue.min_command_count
            || batch.size >= FULL_ENTRY_BYTES
        {
            self.queue_changed.notify_one();
        }
        Ok(receiver)
    }

    pub async fn run(self: Arc<Self>) {
        let mut leadership = self.group.leadership.subscribe();
        loop {
            let _ = leadership.wait_for(Option::is_some).await;
            let wait_for_loss = async {
                loop {
                    let _ = leadership.wait_for(Option::is_none).await;
                    self.fail_queued_commands();
                    tokio::time::sleep(LOST_LEADERSHIP_GRACE_PERIOD).await;
                    if leadership.borrow().is_none() {
                        break;
                    }
                }
            };
            tokio::select! {
                biased;
                () = self.propose_batches() => {}
                () = wait_for_loss => {}
            }
            self.fail_queued_commands();
            let error = error!(OutcomeUnknown, "group {} lost its leader or quorum", self.group.id);
            let batches = std::mem::take(&mut *self.batches_in_flight.lock());
            batches.into_iter().for_each(|(_, batch)| batch.fail_commands(&error));
            // A command whose leadership check preceded the loss can be queued after it.
            while leadership.borrow_and_update().is_none() {
                tokio::select! {
                    biased;
                    _ = leadership.changed() => {}
                    () = self.queue_changed.notified() => self.fail_queued_commands(),
                }
            }
        }
    }

    fn fail_queued_commands(&self) {
        let error = self.group.create_not_leader_error();
        while let Some(batch) = self.take_queued_batch(1) {
            batch.fail_commands(&error);
        }
    }

    /// Returns the first batch if it is full or has `min_command_count` commands.
    fn take_queued_batch(&self, min_command_count: usize) -> Option<PendingBatch<S>> {
        let mut queue = self.queue.lock();
        queue.min_command_count = min_command_count;
        let batch = queue.batches.pop_front_if(|batch| {
            batch.size >= FULL_ENTRY_BYTES || batch.commands.len() >= min_command_count
        })?;
        queue.size -= batch.size;
        Some(batch)
    }

    fn take_batch_in_flight(&self, batch_id: u64) -> Option<PendingBatch<S>> {
        let mut batches = self.batches_in_flight.lock();
        let index = batches.iter().position(|(id, _)| *id == batch_id)?;
        batches.remove(index).map(|(_, batch)| batch)
    }

    /// Never returns.
    async fn propose_batches(&self) {
        let max_partial_count = self.group.node.config.max_partial_entries_in_flight;
        let (mut completions, mut bytes_in_flight) = (FuturesUnordered::new(), 0);
        let mut commands_in_flight = 0;
        loop {
            let min_command_count = if completions.len() >= max_partial_count {
                usize::MAX
            } else if commands_in_flight >= MIN_BUSY_COMMAND_COUNT {
                MAX_AWAITED_COMMAND_COUNT
            } else {
                1
            };
            if bytes_in_flight < MAX_BYTES_IN_FLIGHT
                && let Some(batch) = self.take_queued_batch(min_command_count)
            {
                let (size, count) = (batch.size, batch.commands.len());
                (bytes_in_flight, commands_in_flight) =
                    (bytes_in_flight + size, commands_in_flight + count);
                let completion = self.propose_batch(batch, commands_in_flight).await;
                completions.push(completion.map(move |()| (size, count)));
                continue;
            }
            tokio::select! {
                biased;
                Some((size, count)) = completions.next() => {
                    (bytes_in_flight, commands_in_flight) = (bytes_in_flight - size, commands_in_flight - count);
                }
                () = self.queue_changed.notified() => {}
            }
        }
    }

    /// Submits the entry, and returns a future that resolves when it is applied or has failed.
    /// `commands_in_flight` includes those of `batch`.
    async fn propose_batch(
        &self,
        mut batch: PendingBatch<S>,
        commands_in_flight: usize,
    ) -> impl Future<Output = ()> {
        if let Some(command) = self.state_machine.get_upgrade_command() {
            batch.commands.insert(0, command);
            batch.responders.insert(0, oneshot::channel().0);
        }
        let mut commands = Vec::with_capacity(batch.size);
        codec::encode_into(&batch.commands, &mut commands);
        commands.shrink_to_fit();
        let id = self.group.node.environment.random.generate_u64();
        self.batches_in_flight.lock().push_back((id, batch));
        let submit = async {
            let replica = self.group.get_replica()?;
            replica.follower_pacing.record_entry(commands_in_flight);
            let raft = replica.get_raft()?;
            let time = self.group.wait_for_entry_time().await?;
            let (responder, receiver) = ProgressResponder::complete_only();
            let payload = CommandBatch { id, time, commands: commands.into() };
            raft.client_write_ff(payload, Some(responder)).await.map_err(convert_raft_error)?;
            Ok(receiver)
        };
        let submission: Result<_> = submit.await;
        async move {
            let error = match submission {
                Err(error) => error,
                Ok(receiver) => match receiver.await {
                    Ok(Ok(_)) => return,
                    Ok(Err(ClientWriteError::ForwardToLeader(_))) => {
                        self.group.create_not_leader_error()
                    }
                    Ok(Err(cause)) => error!(OutcomeUnknown, "the leader was replaced: {cause}"),
                    Err(_) => error!(OutcomeUnknown, "the replica stopped"),
                },
            };
            if let Some(batch) = self.take_batch_in_flight(id) {
                batch.fail_commands(&error);
            }
        }
    }
}

impl<S: StateMachine> Application for Proposer<S> {
    fn apply_batch(&self, batch: CommandBatch) -> Result<()> {
        if batch.commands.is_empty() {
            match batch.id {
                forced_recovery::MARKER_ID => self.state_machine.handle_forced_recovery(batch.time),
                _ => self.state_machine.handle_legacy_forced_recovery(batch.time),
            }
            return Ok(());
        }
        let (commands, responders) = match self.take_batch_in_flight(batch.id) {
            Some(pending_batch) => (pending_batch.commands, pending_batch.responders),
            None => (codec::decode(&batch.commands)?, Vec::new()),
        };
        let command_count = commands.len();
        let outputs = self.state_machine.apply_commands(batch.time, commands);
        assert_eq!(
            outputs.len(),
            command_count,
            "apply_commands must return one output per command"
        );
        for (responder, output) in responders.into_iter().zip(outputs) {
            let _ = responder.send(Ok(output));
        }
        Ok(())
    }

    fn encode_upgrade_commands(&self) -> Option<Vec<u8>> {
        self.state_machine.get_upgrade_command().map(|command| codec::encode(&vec![command]))
    }

    fn get_transient_bytes(&self) -> u64 {
        self.state_machine.get_transient_bytes()
    }

    fn take_erasure_request(&self) -> bool {
        self.state_machine.take_erasure_request()
    }

    fn capture_state(&self) -> SnapshotEncoder {
        let snapshot = self.state_machine.capture_snapshot();
        Box::new(move |buffer| codec::encode_large_into(&snapshot, buffer))
    }

    fn restore_state(&self, content: Option<&SnapshotContent>) -> Result<()> {
        let snapshot = match content {
            Some(content) if content.format_version < S::FORMAT_VERSION => {
                S::decode_older_snapshot(content.format_version, content.get_encoded_state())?
            }
            Some(content) => codec::decode(content.get_encoded_state())?,
            None => codec::decode(&self.initial_state)?,
        };
        self.state_machine.restore_snapshot(snapshot);
        Ok(())
    }
}
