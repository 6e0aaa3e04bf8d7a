//! The handle of an attached branch.

use std::{
    os::fd::OwnedFd,
    sync::Arc,
    time::{Duration, Instant},
};

use pagefork_pagefs::Domain;
use pagefork_types::{Error, Lsn, Result};
use tokio::{sync::OnceCell, time};

use crate::{ClientBackend, CommitAuthorizer, FileServer, Template, branch::Branch, policy::Phase};

const VISIBILITY_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// A branch that this node owns, with its files. Dropping the last clone detaches it.
#[derive(Clone)]
pub struct Volume(Arc<Attachment>);

struct Attachment {
    server: FileServer,
    branch: Arc<Branch>,
    is_throwaway: bool,
    detachment: OnceCell<()>,
}

impl Volume {
    pub(crate) fn new(server: FileServer, branch: Arc<Branch>, is_throwaway: bool) -> Self {
        Self(Arc::new(Attachment { server, branch, is_throwaway, detachment: OnceCell::new() }))
    }

    pub fn get_epoch(&self) -> Lsn {
        self.0.branch.claim.epoch
    }

    /// Returns whether the branch has never been persisted. Until it is, a crash leaves it empty.
    pub fn is_empty(&self) -> bool {
        self.0.branch.state.lock().policy.phase == Phase::Initializing
    }

    /// Fills an empty volume before any process has accessed it. Nothing is committed.
    pub async fn copy_template(&self, template: &Template, system_identifier: u64) -> Result<()> {
        self.0.branch.copy_template(template, system_identifier).await
    }

    /// Starts to serve an instance. Returns its shared memory and its fallback doorbell. Call it once.
    pub fn create_shared_files(&self) -> Result<[OwnedFd; 2]> {
        self.0.server.open_channel(&self.0.branch)
    }

    /// Returns up to one page of a file in the data directory.
    pub async fn read_root_file(&self, name: &str) -> Result<Option<Vec<u8>>> {
        self.0.branch.read_root_file(name).await
    }

    /// Creates or replaces a file that PostgreSQL does not use.
    pub async fn write_root_file(&self, name: &str, content: &[u8]) -> Result<()> {
        self.0.branch.write_root_file(name, content).await
    }

    /// Commits every file, and does so after each checkpoint from now on.
    pub async fn persist_files(&self) -> Result<Lsn> {
        self.0.branch.state.lock().policy.phase = Phase::Persisting;
        self.0.branch.commit_domain(Domain::Data).await
    }

    /// Like [`Self::persist_files`], but fails with `StorageFull` once full disks refuse it.
    pub async fn try_persist_files(&self) -> Result<()> {
        self.0.branch.state.lock().policy.phase = Phase::Persisting;
        self.0.branch.try_commit_data().await
    }

    /// Returns whether `pg_control` records a clean shutdown, so that a start replays no WAL.
    pub fn is_shut_down(&self) -> bool {
        self.0.branch.state.lock().file_system.get_control_state().is_shut_down
    }

    /// Returns whether a recovery would empty a relation.
    pub async fn has_init_forks(&self) -> Result<bool> {
        Ok(!self.0.branch.list_init_forks().await?.is_empty())
    }

    /// Keeps every later recovery from emptying a relation. Call it after a clean shutdown, before any process
    /// has accessed the volume. Returns an upper bound of the page LSNs of the relations that had an init fork.
    pub async fn remove_init_forks(&self) -> Result<Option<u64>> {
        self.0.branch.remove_init_forks().await
    }

    /// Call it before any process has accessed the volume. Returns whether there was a slot.
    pub async fn remove_replication_slots(&self) -> Result<bool> {
        self.0.branch.remove_replication_slots().await
    }

    /// Commits every file once, unless that would copy a parent's changes. A new fork keeps deferring.
    pub async fn persist_within_stop_limit(&self) -> Result<()> {
        if self.is_within_stop_limit().await {
            self.0.branch.commit_domain(Domain::Data).await?;
        }
        Ok(())
    }

    /// Returns whether a checkpoint is committed. In a new fork it is not.
    pub fn is_persisting(&self) -> bool {
        self.0.branch.state.lock().policy.phase == Phase::Persisting
    }

    /// Counts bytes that the instance sends to a client.
    pub fn add_egress(&self, size_bytes: usize) {
        self.0.branch.quota.add_egress(self.0.is_throwaway, size_bytes);
    }

    /// Returns the number of file operations, encoded pages and retries during outages so far.
    pub fn get_operation_count(&self) -> u64 {
        self.0.branch.state.lock().operation_count
    }

    /// Returns whether a requested commit has neither ended nor failed.
    pub fn is_committing(&self) -> bool {
        let commits = &self.0.branch.commits;
        commits.wal.has_pending_commit() || commits.data.has_pending_commit()
    }

    /// Returns the WAL position of the last checkpoint, whether or not it is persisted.
    pub fn get_redo_position(&self) -> u64 {
        self.0.branch.state.lock().file_system.get_control_state().redo_position
    }

    /// Returns how much WAL a fork of the head would replay.
    pub fn get_redo_bytes(&self) -> u64 {
        let state = self.0.branch.state.lock();
        state.policy.get_redo_bytes(&state.file_system)
    }

    /// Waits until checkpoints are committed, and a fork of the head would replay more than `size_bytes`.
    pub async fn wait_for_redo_bytes(&self, size_bytes: u64) {
        let mut commits = self.0.branch.commits.wal.committed_count.subscribe();
        while self.get_redo_bytes() <= size_bytes || !self.is_persisting() {
            commits.changed().await.expect("the branch holds the sender");
        }
    }

    /// Waits until the server shows each client's commit that a fork at `lsn` has.
    pub async fn wait_for_visible_commits(&self, lsn: Lsn) {
        for backend in self.0.branch.backends.list_backends() {
            while backend.has_invisible_commit(lsn) && self.check_is_unfenced().is_ok() {
                time::sleep(VISIBILITY_POLL_INTERVAL).await;
            }
        }
    }

    /// Succeeds only if this node owned the branch at some time after `since`. That needs no request if
    /// a commit or another check began after `since`.
    pub async fn confirm_ownership(&self, since: Instant) -> Result<()> {
        self.0.branch.confirm_ownership(since).await
    }

    /// Returns whether no other node can take the branch before [`Self::detach`].
    pub fn is_pinned(&self) -> bool {
        self.0.branch.state.lock().head.snapshot.get_info().is_pinned
    }

    /// Returns whether [`Self::confirm_ownership`] needs no request.
    pub fn is_confirmed_after(&self, time: Instant) -> bool {
        self.0.branch.is_confirmed_after(time)
    }

    /// Marks a process as a client's backend. `pid` is in the instance's namespace. The caller keeps the result
    /// until the process has exited.
    pub fn add_client_backend(
        &self,
        pid: u32,
        pidfd: Arc<OwnedFd>,
        authorizer: Box<dyn CommitAuthorizer>,
    ) -> Arc<ClientBackend> {
        self.0.branch.backends.add_backend(pid, pidfd, authorizer)
    }

    /// Fails with the cause before any file operation fails because of it.
    pub fn check_is_unfenced(&self) -> Result<()> {
        self.0.branch.check_is_unfenced()
    }

    /// Returns why the volume can no longer be used. From then on, its files fail with `EIO`.
    pub async fn wait_until_fenced(&self) -> Error {
        self.0.branch.wait_until_fenced().await
    }

    /// Fails every pending and later file operation.
    pub fn fail_operations(&self, cause: Error) {
        self.0.branch.fence_branch(cause);
    }

    /// Releases the ownership. Call it once no process uses the files.
    pub async fn detach(&self) {
        let Attachment { server, branch, detachment, .. } = &*self.0;
        detachment.get_or_init(|| server.detach_branch(branch)).await;
    }

    /// Returns whether the dirty pages are few enough for a deferring fork to commit them.
    async fn is_within_stop_limit(&self) -> bool {
        let branch = &self.0.branch;
        let limit = {
            let state = branch.state.lock();
            state.policy.get_stop_limit(&state.file_system)
        };
        match limit {
            Some(max_bytes) => branch.is_data_within_size(max_bytes).await,
            None => true,
        }
    }

    /// Follows a clean stop. It persists the files, unless that would only copy a parent's changes.
    pub async fn persist_after_stop(&self) -> Result<()> {
        if self.is_within_stop_limit().await {
            // Full disks would delay the next start without a limit, whereas a recovery needs no space.
            let _ = self.try_persist_files().await;
        }
        self.0.branch.commit_domain(Domain::Wal).await.map(drop)
    }
}

impl Drop for Attachment {
    fn drop(&mut self) {
        if !self.detachment.initialized() {
            let (server, branch) = (self.server.clone(), self.branch.clone());
            self.server.get_runtime().spawn(async move { server.detach_branch(&branch).await });
        }
    }
}
