//! Implements the state machine traits of `openraft` for a replica.

use std::{io, sync::Arc};

use futures_util::{Stream, TryStreamExt};
use openraft::{
    EntryPayload, RaftSnapshotBuilder,
    storage::{EntryResponder, RaftStateMachine},
    type_config::alias,
};
use parking_lot::Mutex;

use crate::{
    background_io::DISK_RETRY_DELAY,
    history::MembershipHistory,
    raft_types::{LogId, RaftTypes, SnapshotMeta, StoredMembership},
    replica::Replica,
    snapshot_store::{BUILDING_EXTENSION, SnapshotFile},
    state_machine::{Application, SnapshotEncoder},
};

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
        let bytes = node.environment.run_bulk_blocking(encode).await;
        let result = self.replica.snapshots.write_snapshot(partial, &self.meta, &bytes).await;
        // Unmapping a large buffer would block the runtime's thread for tens of milliseconds.
        node.environment.run_bulk_blocking(move || drop(bytes)).await;
        if let Err(error) = &result {
            tracing::warn!(%error, "cannot write a snapshot; retrying");
            self.replica.snapshots.remove_partial(BUILDING_EXTENSION).await;
            self.replica.snapshots.build_failed.notify_waiters();
        }
        drop(guard);
        Ok(result.unwrap_or(placeholder).into())
    }
}
