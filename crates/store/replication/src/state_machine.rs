//! The application's state machine.

use std::{fmt::Debug, sync::Arc};

use pagefork_types::{Result, Timestamp, ensure, error};
use parking_lot::Mutex;
use serde::{Serialize, de::DeserializeOwned};

use crate::{raft_types::CommandBatch, snapshot_store::SnapshotContent};

/// A deterministic state machine. It uses interior mutability, and its owner reads it directly.
pub trait StateMachine: Send + Sync + 'static {
    type Command: Serialize + DeserializeOwned + Clone + Debug + Send + Sync + 'static;
    type Output: Send + 'static;
    type Snapshot: Serialize + DeserializeOwned + Send + 'static;
    /// The version of the encodings of `Command` and `Snapshot`. Data of a later version is refused.
    /// Entries carry no version, so `Command` must decode the commands of every earlier version.
    const FORMAT_VERSION: u32;

    /// Decodes a snapshot whose `format_version` is lower than [`Self::FORMAT_VERSION`]. It comes from
    /// this node's disk, or from a leader that has built no snapshot since its upgrade.
    fn decode_older_snapshot(format_version: u32, _bytes: &[u8]) -> Result<Self::Snapshot> {
        Err(error!(
            InvalidArgument,
            "no decoder for a snapshot with format_version={format_version}"
        ))
    }

    /// Returns the approximate encoded size in bytes.
    fn get_command_size(command: &Self::Command) -> usize;

    /// Returns whether the command is accepted even while the disks are nearly full.
    fn may_use_disk_reserve(_command: &Self::Command) -> bool {
        true
    }

    /// Returns the idempotent command that converts the state of an earlier release, unless it has been applied.
    /// It becomes the first command of each entry, and precedes a forced recovery.
    fn get_upgrade_command(&self) -> Option<Self::Command> {
        None
    }

    /// Applies one entry, and returns one output per command. `time` lies between the proposal of
    /// each command and the present, and can be earlier than that of a previous entry.
    fn apply_commands(&self, time: Timestamp, commands: Vec<Self::Command>) -> Vec<Self::Output>;

    /// Applies the entry that the operator override appends. Entries may have been lost before it, and
    /// other nodes may have seen their effects, so no ID or position that they assigned may be used
    /// again. A majority of the survivors' wall clocks confirms `time`.
    fn handle_forced_recovery(&self, time: Timestamp);

    /// Like [`Self::handle_forced_recovery`], for an entry that a release with directory format 1 or 2
    /// appended. It must give the same state as in that release.
    fn handle_legacy_forced_recovery(&self, time: Timestamp) {
        self.handle_forced_recovery(time);
    }

    /// Returns the approximate size of the state that later commands are expected to remove. A snapshot
    /// that consists mostly of such state is replaced once that is gone.
    fn get_transient_bytes(&self) -> u64 {
        0
    }

    /// Returns whether data may have been deleted since the last call that must also disappear from this
    /// node's files. A state machine that ever returns true must do so after each [`Self::restore_snapshot`].
    fn take_erasure_request(&self) -> bool {
        false
    }

    /// Runs between entries, so it must be cheap. The result is serialized elsewhere.
    fn capture_snapshot(&self) -> Self::Snapshot;

    /// Replaces the whole state, possibly with an earlier one. The node is not leader at the time.
    fn restore_snapshot(&self, snapshot: Self::Snapshot);
}

/// Appends the encoding of a captured snapshot.
pub(crate) type SnapshotEncoder = Box<dyn FnOnce(&mut Vec<u8>) + Send>;

/// A [`StateMachine`] without its types.
pub(crate) trait Application: Send + Sync + 'static {
    fn apply_batch(&self, batch: CommandBatch) -> Result<()>;
    /// Returns the commands of an entry that holds only [`StateMachine::get_upgrade_command`].
    fn encode_upgrade_commands(&self) -> Option<Vec<u8>>;
    fn capture_state(&self) -> SnapshotEncoder;
    fn get_transient_bytes(&self) -> u64;
    fn take_erasure_request(&self) -> bool;
    /// Restores the initial state if `content` is `None`. Blocks.
    fn restore_state(&self, content: Option<&SnapshotContent>) -> Result<()>;
}

/// One replica's access to the application. Tasks of a stopped Raft instance can outlive it, and
/// must not touch the state of its successor.
pub(crate) struct ApplicationHandle(Mutex<Option<Arc<dyn Application>>>);

impl ApplicationHandle {
    pub fn new(application: Arc<dyn Application>) -> Arc<Self> {
        Arc::new(Self(Mutex::new(Some(application))))
    }

    pub fn with_application<T>(
        &self,
        call: impl FnOnce(&dyn Application) -> Result<T>,
    ) -> Result<T> {
        let application = self.0.lock();
        ensure!(application.is_some(), Unavailable, "the replica has stopped");
        call(application.as_deref().expect("the handle is open"))
    }

    /// Blocks until a call in progress has returned.
    pub fn close(&self) {
        self.0.lock().take();
    }
}
