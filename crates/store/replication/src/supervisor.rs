//! Runs a group's replica on this node, and restarts or replaces it.

use std::{
    pin::pin,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use futures_util::{FutureExt, future::Fuse};
use openraft::async_runtime::WatchReceiver;
use pagefork_types::{Error, Result, Timestamp, ensure};
use tokio::{sync::mpsc, time};

use crate::{
    admission::{self, Poller},
    background_io::DISK_RETRY_DELAY,
    convergence,
    fence::OVERRIDE_ADVICE,
    forced_recovery::{self, Decision},
    generations::Generations,
    group_state::{GroupState, ResetRequest},
    identity::{Identity, Origin},
    log_store::LogStore,
    messages::{CheckRemoval, RemovalProof, Trust},
    raft_types::{Payload, SnapshotMeta, Vote},
    replica::{Raft, Replica, ReplicaStorage, convert_raft_error},
    slow_leader,
    snapshot_store::SnapshotStore,
    state_machine::Application,
    wal::{LogContent, is_corrupt},
};

const REMOVAL_POLL_INTERVAL: Duration = Duration::from_millis(500);
const REMOVAL_TIMEOUT: Duration = Duration::from_secs(1);
/// A verified replica then takes part while its identity is still being written, which on a full disk
/// can take for ever. Without that write, its next process only repeats the verification.
const VERIFICATION_WRITE_TIMEOUT: Duration = Duration::from_secs(1);
/// How often a follower checks that its Raft instance is running.
const FOLLOWER_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// A leader that has had no lease for this many heartbeat intervals skips the next heartbeats, because the
/// followers that receive them refuse to elect another. `openraft`'s `quorum_loss_probe_interval` would do so
/// at once, and turn every stall that outlasts the lease into an election.
const MAX_HEARTBEATS_WITHOUT_LEASE: u32 = 30;
/// Together they exceed two election timeouts.
const SKIPPED_HEARTBEAT_COUNT: u32 = 15;

/// A replica whose runs have ended with read errors for this long offers itself for replacement.
const READ_ERROR_TIMEOUT: Duration = Duration::from_secs(30);
/// It then waits for a leader for this long before it reads again.
const REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(3);

/// Why a run of the replica ended.
enum Exit {
    Reset(ResetRequest),
    Removed(RemovalProof),
    /// The replica has run with `generation` on another disk.
    Superseded {
        generation: u64,
    },
    ForcedRecovery {
        latest_term: u64,
        time: Timestamp,
    },
    Failed(Error),
}

pub(crate) struct Supervisor {
    group: Arc<GroupState>,
    application: Arc<dyn Application>,
}

impl Supervisor {
    pub fn new(group: Arc<GroupState>, application: Arc<dyn Application>) -> Self {
        Self { group, application }
    }

    pub async fn run(
        self,
        stored_group: Option<(Identity, LogContent)>,
        mut reset_requests: mpsc::Receiver<ResetRequest>,
    ) {
        let group = &self.group;
        let mut storage = match stored_group {
            Some((identity, log)) => self.open_storage(identity, log),
            None => self.create_storage(Origin::Unassigned, None).await,
        };
        let mut completed_reset: Option<ResetRequest> = None;
        let mut unreadable_since = None;
        loop {
            let start_time = time::Instant::now();
            let replica =
                Replica::new(group.node.clone(), group.id, storage, self.application.clone());
            let mut exit = match self.load_replica(&replica).await {
                Ok(applied) => {
                    *group.replica.write() = Some(replica.clone());
                    if let Some(request) = completed_reset.take() {
                        let _ = request.responder.send(replica.id);
                    }
                    self.wait_for_exit(&replica, applied, &mut reset_requests).await
                }
                Err(error) => Exit::Failed(error),
            };
            group.set_leader_term(None);
            group.replica.write().take();
            storage = replica.stop().await;
            let has_read_error = storage.log.has_read_error.swap(false, Ordering::Relaxed)
                | storage.snapshots.has_read_error.swap(false, Ordering::Relaxed);
            if !has_read_error
                || !matches!(exit, Exit::Failed(_))
                || start_time.elapsed() > READ_ERROR_TIMEOUT
            {
                unreadable_since = None;
            } else if unreadable_since.get_or_insert_with(time::Instant::now).elapsed()
                > READ_ERROR_TIMEOUT
            {
                unreadable_since = None;
                let request = self.wait_for_replacement(&storage, &mut reset_requests).await;
                exit = request.map_or(exit, Exit::Reset);
            }
            match exit {
                Exit::Reset(request) => {
                    tracing::info!(group_id = group.id, "joining as a new learner");
                    storage = self.replace_storage(storage, Origin::Learner, &request.proof).await;
                    completed_reset = Some(request);
                }
                Exit::Removed(proof) => {
                    tracing::info!(group_id = group.id, "dropping the data of a removed replica");
                    storage = self.replace_storage(storage, Origin::Removed, &proof).await;
                }
                Exit::Superseded { generation } => {
                    tracing::error!(
                        group_id = group.id,
                        generation,
                        "this directory is an old copy: the replica has since run on another disk"
                    );
                    // The disk must lose its trust before it gains the generation.
                    group
                        .update_identity(&replica, |identity| identity.verified_boot_token = 0)
                        .await;
                    replica
                        .log
                        .merge_generations(&Generations::from_iter([(replica.id, generation)]));
                    storage.identity = replica.get_identity();
                }
                Exit::ForcedRecovery { latest_term, time } => {
                    forced_recovery::force_recovery(group, &replica, latest_term, time).await;
                    storage.identity = replica.get_identity();
                }
                Exit::Failed(error) => {
                    tracing::error!(%error, group_id = group.id, "the replica failed; restarting it");
                    time::sleep(DISK_RETRY_DELAY).await;
                }
            }
        }
    }

    /// Reports an unreadable replica as stale, so that a leader replaces it. Only this process's memory says
    /// so: read errors can end, and without a leader the replica may hold the only copy of a commit.
    async fn wait_for_replacement(
        &self,
        storage: &ReplicaStorage,
        reset_requests: &mut mpsc::Receiver<ResetRequest>,
    ) -> Option<ResetRequest> {
        let (group, application) = (&self.group, self.application.clone());
        let replica = Replica::new(group.node.clone(), group.id, storage.clone(), application);
        let statuses = admission::collect_all_statuses(group, &replica, &[]).await;
        statuses.values().find(|status| status.is_leader)?;
        replica.is_unreadable.store(true, Ordering::Relaxed);
        *group.replica.write() = Some(replica.clone());
        let request =
            time::timeout(REPLACEMENT_TIMEOUT, wait_for_reset(&replica, reset_requests)).await;
        group.replica.write().take();
        request.ok()
    }

    fn open_storage(&self, identity: Identity, log: LogContent) -> ReplicaStorage {
        let (node, replica_id) = (&self.group.node, identity.replica_id);
        ReplicaStorage {
            identity,
            log: LogStore::new(node.clone(), replica_id, log),
            snapshots: SnapshotStore::new(node.clone(), replica_id, self.group.format_version),
        }
    }

    async fn create_storage(&self, origin: Origin, proof: Option<&RemovalProof>) -> ReplicaStorage {
        let group = &self.group;
        let identity = Identity {
            history_id: proof.and_then(|proof| proof.history_id),
            tombstone: proof.and_then(|proof| proof.membership_log_id),
            ..Identity::new(&group.node, origin, group.format_version)
        };
        group.identity_writer.write_identity(&group.node, group.id, &identity).await;
        self.open_storage(identity, LogContent::default())
    }

    async fn replace_storage(
        &self,
        old_storage: ReplicaStorage,
        origin: Origin,
        proof: &RemovalProof,
    ) -> ReplicaStorage {
        forced_recovery::end_override(&self.group).await;
        let storage = self.create_storage(origin, Some(proof)).await;
        old_storage.log.discard_entries();
        old_storage.snapshots.discard_snapshots().await;
        storage
    }

    /// Restores the application from the snapshot, and returns its position.
    async fn load_replica(&self, replica: &Replica) -> Result<SnapshotMeta> {
        let (content, snapshot_error) = match replica.snapshots.load_current().await {
            Err(error) if is_corrupt(&error) => (None, Some(error)),
            result => (result?, None),
        };
        let meta =
            replica.snapshots.get_current().map(|snapshot| snapshot.meta).unwrap_or_default();
        let corruption = snapshot_error
            .or_else(|| replica.log.check_continuity(meta.last_log_id).err())
            .or_else(|| replica.log.corruption.lock().take());
        if let Some(error) = corruption {
            tracing::error!(%error, group_id = self.group.id, "the replica has lost synced data");
            self.group.update_identity(replica, |identity| identity.is_stale = true).await;
        }
        replica.log.align_with_snapshot(meta.last_log_id);
        replica.restore_application(content).await?;
        Ok(meta)
    }

    async fn wait_for_exit(
        &self,
        replica: &Arc<Replica>,
        applied: SnapshotMeta,
        reset_requests: &mut mpsc::Receiver<ResetRequest>,
    ) -> Exit {
        let run = async {
            match forced_recovery::wait_for_decision(&self.group, replica).await {
                Decision::ForceRecovery { latest_term, time } => {
                    Exit::ForcedRecovery { latest_term, time }
                }
                Decision::StartNormally => {
                    forced_recovery::end_override(&self.group).await;
                    replica.wait_reason.lock().take();
                    let result = self.run_replica(replica, applied).await;
                    Exit::Failed(result.expect_err("a replica ends only with an error"))
                }
            }
        };
        tokio::select! {
            biased;
            request = wait_for_reset(replica, reset_requests) => Exit::Reset(request),
            &generation = replica.superseding_generation.wait() => Exit::Superseded { generation },
            proof = self.wait_for_removal(replica) => Exit::Removed(proof),
            exit = run => exit,
        }
    }

    /// Ends only with an error.
    async fn run_replica(&self, replica: &Arc<Replica>, applied: SnapshotMeta) -> Result<()> {
        let group = &self.group;
        self.wait_for_admission(replica).await;
        let raft = replica.start_raft(applied).await?;
        let enable_elections = async {
            let mut identity_write = pin!(Fuse::terminated());
            if replica.get_trust() == Trust::Unverified {
                admission::wait_for_catch_up(group, replica).await;
                let boot_token = group.node.wal.boot_token;
                let mark_verified =
                    move |identity: &mut Identity| identity.verified_boot_token = boot_token;
                identity_write.set(group.update_identity(replica, mark_verified).fuse());
                let _ = time::timeout(VERIFICATION_WRITE_TIMEOUT, &mut identity_write).await;
                mark_verified(&mut replica.identity.lock());
                replica.fence.lock().take();
            }
            let take_part = async {
                self.campaign_if_preferred(replica, &raft).await?;
                raft.runtime_config().elect(true);
                tokio::try_join!(
                    biased;
                    convergence::converge_on_members(group, replica, &raft),
                    slow_leader::hand_over_while_slow(group, replica, &raft),
                )
            };
            tokio::try_join!(biased; identity_write.map(Ok), take_part)
        };
        let poll_clocks = replica.poll_peer_clocks(group).map(Ok);
        tokio::try_join!(biased; self.maintain_leadership(replica, &raft), enable_elections, poll_clocks)
            .map(drop)
    }

    /// Waits until the replica may answer Raft requests, with a fence if it is unverified.
    async fn wait_for_admission(&self, replica: &Replica) {
        let group = &self.group;
        match replica.get_identity().origin {
            Origin::Removed => std::future::pending().await,
            Origin::Unassigned => {
                let (membership, history_id) =
                    admission::choose_founding_membership(group, replica).await;
                let record_founding = |identity: &mut Identity| {
                    identity.origin = Origin::Founder(membership);
                    identity.history_id = history_id;
                };
                group.update_identity(replica, record_founding).await;
            }
            Origin::Founder(_) | Origin::Learner => {}
        }
        if replica.get_trust() == Trust::Stale {
            let reason = format!(
                "this replica has lost synced data, so a leader must replace it, which takes a \
                 majority of other members; {OVERRIDE_ADVICE}"
            );
            let mut poller = Poller::new(group.id);
            loop {
                poller.wait_for_next_poll(&reason).await;
            }
        }
        if replica.log.get_last_log_id().is_none()
            && let Some(membership) = replica.get_founding_membership()
        {
            admission::wait_for_founders(group, &membership).await;
            replica.log.write_entry(0, Payload::Membership(membership)).await;
        }
        if replica.get_trust() == Trust::Unverified {
            let fence = admission::wait_for_fence(group, replica).await;
            *replica.fence.lock() = fence.last_log_id;
            if replica.log.get_term() < fence.term {
                // A vote for itself excludes a second vote in that term, and admits its leader.
                replica.log.write_vote(Vote::new(fence.term, replica.id)).await;
            }
        }
    }

    /// Saves a new or restarted group the election timeout. A pre-vote cannot depose a leader.
    async fn campaign_if_preferred(&self, replica: &Replica, raft: &Raft) -> Result<()> {
        const ATTEMPT_COUNT: usize = 8;
        const ATTEMPT_INTERVAL: Duration = Duration::from_millis(20);
        let term = replica.log.get_term();
        for _ in 0..ATTEMPT_COUNT {
            let is_preferred =
                self.group.list_members().first() == Some(&self.group.node.config.address);
            if !is_preferred || replica.log.get_term() > term {
                break;
            }
            raft.trigger().elect(true).await.map_err(convert_raft_error)?;
            time::sleep(ATTEMPT_INTERVAL).await;
        }
        Ok(())
    }

    /// Publishes leadership and sends heartbeats, until Raft fails. Raft's metrics change with every
    /// message, so they are polled.
    async fn maintain_leadership(&self, replica: &Replica, raft: &Raft) -> Result<()> {
        let mut outdated_since = None;
        let mut ticks_without_lease = 0;
        loop {
            raft.metrics().borrow_watched().running_state.clone().map_err(convert_raft_error)?;
            self.group.set_leader_term(replica.get_leader_term(raft));
            let mut interval = FOLLOWER_CHECK_INTERVAL;
            let term = replica.log.get_term();
            if replica.is_elected_in(term) && replica.has_outdated_generations(term) {
                // The peer normally records its generation here too within a moment.
                let duration = outdated_since.get_or_insert_with(time::Instant::now).elapsed();
                ensure!(
                    duration < self.group.node.config.max_election_timeout,
                    Unavailable,
                    "term={term} must end, because a peer has rebooted without reaching its leader"
                );
            } else {
                outdated_since = None;
            }
            if replica.is_elected_in(term) {
                interval = self.group.node.config.heartbeat_interval;
                ticks_without_lease = match replica.has_leader_lease(raft) {
                    true => 0,
                    false => {
                        (ticks_without_lease + 1)
                            % (MAX_HEARTBEATS_WITHOUT_LEASE + SKIPPED_HEARTBEAT_COUNT)
                    }
                };
                if ticks_without_lease < MAX_HEARTBEATS_WITHOUT_LEASE {
                    raft.trigger().heartbeat().await.map_err(convert_raft_error)?;
                }
            } else {
                ticks_without_lease = 0;
            }
            let next_tick = self.group.node.get_next_tick(interval);
            let _ = time::timeout_at(next_tick, replica.log.term_changed.notified()).await;
        }
    }

    /// Waits until this node is not a member, and a leader confirms that the group no longer counts it.
    async fn wait_for_removal(&self, replica: &Replica) -> RemovalProof {
        let group = &self.group;
        let mut member_receiver = group.members.clone();
        loop {
            let is_excluded = |members: &Vec<String>| {
                !members.is_empty()
                    && !members.contains(&group.node.config.address)
                    && replica.get_identity().has_data()
            };
            let Ok(members) =
                member_receiver.wait_for(is_excluded).await.map(|members| members.clone())
            else {
                return std::future::pending().await;
            };
            // Until its first entry arrives, a new learner may be absent only because it is being added.
            if replica.log.get_last_log_id().is_some() || replica.get_trust() == Trust::Stale {
                for address in members {
                    let request = CheckRemoval(replica.get_key());
                    let response = group.node.control_rpc.call(&address, &request, REMOVAL_TIMEOUT);
                    let Ok(Some(proof)) = response.await else { continue };
                    match replica.check_removal_proof(&proof) {
                        Ok(()) => return proof,
                        Err(error) => tracing::error!(%error, address, "ignoring a removal"),
                    }
                }
            }
            time::sleep(REMOVAL_POLL_INTERVAL).await;
        }
    }
}

async fn wait_for_reset(
    replica: &Replica,
    reset_requests: &mut mpsc::Receiver<ResetRequest>,
) -> ResetRequest {
    loop {
        let request = reset_requests.recv().await.expect("the group holds the sender");
        if request.replica_id == replica.id {
            return request;
        }
    }
}
