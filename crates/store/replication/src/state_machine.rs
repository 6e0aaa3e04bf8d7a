//! The application's state machine, and its adapter to `openraft`.

use std::{fmt::Debug, io, sync::Arc};

use futures_util::{Stream, TryStreamExt};
use openraft::{
    EntryPayload, RaftSnapshotBuilder,
    storage::{EntryResponder, RaftStateMachine},
    type_config::alias,
};
use pagefork_types::{Result, Timestamp, ensure, error};
use parking_lot::Mutex;
use serde::{Serialize, de::DeserializeOwned};

use crate::{
    history::MembershipHistory,
    host::DISK_RETRY_DELAY,
    raft_types::{CommandBatch, LogId, RaftTypes, SnapshotMeta, StoredMembership},
    replica::Replica,
    snapshot_store::{BUILDING_EXTENSION, SnapshotContent, SnapshotFile},
};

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

type Snapshot = alias::SnapshotOf<RaftTypes, SnapshotFile>;

impl From<SnapshotFile> for Snapshot {
    fn from(snapshot: SnapshotFile) -> Self {
        Self { meta: snapshot.meta.clone(), snapshot }
    }
}

pub(crate) struct StateMachineAdapter {
    pub replica: Arc<Replica>,
    /// The position and membership of the application's state.
    pub applied: SnapshotMeta,
}

impl RaftStateMachine<RaftTypes> for StateMachineAdapter {
    type SnapshotData = SnapshotFile;
    type SnapshotBuilder = SnapshotBuilder;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembership)> {
        Ok((self.applied.last_log_id, self.applied.last_membership.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<RaftTypes>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            self.replica.record_applied_entry(&entry);
            match entry.payload {
                EntryPayload::Normal(batch) => (self.replica.application)
                    .with_application(|application| application.apply_batch(batch))
                    .map_err(io::Error::other)?,
                EntryPayload::Membership(membership) => {
                    self.applied.last_membership =
                        StoredMembership::new(Some(entry.log_id), membership);
                }
                EntryPayload::Blank => self.replica.set_applied_term(entry.log_id.leader_id.term),
            }
            self.applied.last_log_id = Some(entry.log_id);
            if let Some(responder) = responder {
                responder.send(());
                tokio::task::coop::consume_budget().await;
            } else {
                // A follower applies many entries at once, and must answer requests between them.
                tokio::task::yield_now().await;
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> SnapshotBuilder {
        self.replica.record_snapshot_transient_bytes();
        let capture = |application: &dyn Application| Ok(application.capture_state());
        let encoder = Mutex::new(self.replica.application.with_application(capture).ok());
        let history = self.replica.applied_history.lock().0.clone();
        SnapshotBuilder {
            replica: self.replica.clone(),
            meta: self.applied.clone(),
            history,
            encoder,
        }
    }

    async fn install_snapshot(
        &mut self,
        meta: &SnapshotMeta,
        file: SnapshotFile,
    ) -> io::Result<()> {
        let install = async {
            let content = self.replica.snapshots.read_content(file.file.clone()).await?;
            self.replica.snapshots.publish_snapshot(file).await?;
            self.replica.restore_application(Some(content)).await
        };
        install.await.map_err(io::Error::other)?;
        self.applied = meta.clone();
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        Ok(self.replica.snapshots.get_current().map(Snapshot::from))
    }
}

pub(crate) struct SnapshotBuilder {
    replica: Arc<Replica>,
    meta: SnapshotMeta,
    history: MembershipHistory,
    /// Absent if the replica has stopped.
    encoder: Mutex<Option<SnapshotEncoder>>,
}

impl RaftSnapshotBuilder<RaftTypes> for SnapshotBuilder {
    type SnapshotData = SnapshotFile;

    /// An error would stop the Raft instance, so a failed write returns a placeholder. The next build
    /// captures the state again, which may have shrunk enough to fit.
    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let create_stop_error = || io::Error::other("the replica has stopped");
        let encoder = self.encoder.get_mut().take().ok_or_else(create_stop_error)?;
        let (snapshots, meta) = (self.replica.snapshots.clone(), self.meta.clone());
        let node = &self.replica.node;
        let guard = node.snapshot_build_lock.lock().await;
        let partial = loop {
            self.replica.get_raft().map_err(|_| create_stop_error())?;
            match snapshots.create_partial(BUILDING_EXTENSION).await {
                Ok(partial) => break partial,
                Err(error) => tracing::warn!(%error, "cannot create a snapshot file; retrying"),
            }
            tokio::time::sleep(DISK_RETRY_DELAY).await;
        };
        let placeholder = SnapshotFile::create_placeholder(partial.file.clone());
        let history = self.history.clone();
        let encode = move || snapshots.encode_snapshot(&meta, &history, encoder);
        let bytes = node.environment.run_blocking(encode).await;
        let result = self.replica.snapshots.write_snapshot(partial, &self.meta, &bytes).await;
        // Unmapping a large buffer would block the runtime's thread for tens of milliseconds.
        node.environment.run_blocking(move || drop(bytes)).await;
        if let Err(error) = &result {
            tracing::warn!(%error, "cannot write a snapshot; retrying");
            self.replica.snapshots.remove_partial(BUILDING_EXTENSION).await;
            self.replica.snapshots.build_failed.notify_waiters();
        }
        drop(guard);
        Ok(result.unwrap_or(placeholder).into())
    }
}
