//! The linearizable lookups that open snapshots, with or without the branch's lock.

use std::{sync::Arc, time::Duration};

use pagefork_protocol::{
    batch::{BatchReads, ReadResults},
    lookup::{OpenSnapshot, SnapshotInfo, SnapshotResponse, TimelineEvent},
    routing::Routed,
    tenant::Position,
};
use pagefork_rpc::Router;
use pagefork_types::{Result, Timestamp};
use tokio::time::Instant;

use crate::{
    change_feed::EventFilter,
    node::LogNode,
    partition::{Partition, PartitionState},
};

const MAX_LOCK_TIMEOUT: Duration = Duration::from_secs(600);

pub(crate) fn add_routes(node: &Arc<LogNode>, router: &mut Router) {
    router.add_route(node.clone(), open_snapshot);
}

impl PartitionState {
    fn find_snapshot(&self, request: &OpenSnapshot, now: Timestamp) -> Result<SnapshotInfo> {
        let tenant = self.catalog.find_tenant(request.tenant_id, request.principal)?;
        tenant.open_snapshot(request, now.max(self.catalog.get_time()))
    }

    fn create_response(
        &self,
        request: &OpenSnapshot,
        snapshot: Result<SnapshotInfo>,
        event_filter: EventFilter,
    ) -> SnapshotResponse {
        let create_update =
            |known_lsn| self.create_update(request.tenant_id, known_lsn, event_filter);
        let list_recent_writes = || {
            let head = snapshot.as_ref().ok().filter(|head| head.committer_id.is_none())?;
            let start_lsn = request.lock?.commit_lsn.filter(|&lsn| lsn < head.lsn)?;
            let tenant = self.catalog.get_tenant(request.tenant_id)?;
            Some(tenant.list_recent_writes(head.timeline.id, start_lsn))
        };
        let recent_writes = list_recent_writes().unwrap_or_default();
        SnapshotResponse {
            snapshot,
            update: request.known_lsn.and_then(create_update),
            recent_writes,
        }
    }
}

async fn open_snapshot(
    node: Arc<LogNode>,
    Routed { partition_id, request }: Routed<OpenSnapshot>,
) -> Result<SnapshotResponse> {
    // Any later state of the catalog is also valid for this request, so a wait for the lock needs no
    // second confirmation.
    let partition = node.confirm_partition(partition_id).await?;
    let (mut now, start) = (partition.group.get_quorum_time(), Instant::now());
    if matches!(request.position, Position::Timestamp(time) if time > now) {
        // The quorum's time is only a lower bound, which cannot show that a timestamp is in the future.
        now = partition.group.wait_for_current_time().await?;
    }
    let mut locked_timeline_id = None;
    loop {
        let (lock, timeline_id) = {
            let state = partition.machine.0.read();
            match (state.find_snapshot(&request, now), request.lock) {
                // A reset during the wait moves the branch to a timeline with another lock.
                (Ok(info), Some(lock)) if locked_timeline_id != Some(info.timeline.id) => {
                    (lock, info.timeline.id)
                }
                (snapshot, lock) => {
                    if let (Err(_), Some(lock)) = (&snapshot, lock) {
                        partition.locks.release_lock(lock.owner);
                    }
                    state.catalog.check_residence(request.tenant_id)?;
                    let mut response = state.create_response(&request, snapshot, EventFilter::All);
                    // The client's other lookups have brought it the events of the wait. Repeating them
                    // all would slow the leader the more, the longer its writers wait.
                    if let Some(update) = response.update.as_mut().filter(|_| lock.is_some()) {
                        update.events.retain(|event| {
                            matches!(event, TimelineEvent::Committed { timeline_id, .. }
                                if locked_timeline_id == Some(*timeline_id))
                        });
                    }
                    return Ok(response);
                }
            }
        };
        let deadline = start + lock.timeout.min(MAX_LOCK_TIMEOUT);
        partition
            .locks
            .acquire_lock((request.tenant_id, timeline_id), lock.owner, deadline)
            .await?;
        locked_timeline_id = Some(timeline_id);
    }
}

impl Partition {
    /// `is_confirmed` says that an entry which was proposed after `reads` arrived has been applied.
    pub async fn answer_reads(
        &self,
        reads: BatchReads,
        sender_id: u64,
        is_confirmed: bool,
    ) -> Result<ReadResults> {
        let BatchReads { lookups, claims, confirmation_ids, omits_sent_events } = reads;
        let confirmation = match is_confirmed {
            // A successor may have committed that entry, and only a leader grants locks.
            true => self.group.check_leadership().map(|()| None)?,
            false => Some(self.group.confirm_with_followers(&confirmation_ids).await?),
        };
        // While this is held no commit is applied, so a lock that is taken after the lookup covers its head.
        let state = self.machine.0.read();
        let find_head = |request: &OpenSnapshot| {
            let mut info = state.find_snapshot(request, state.catalog.get_time())?;
            if let Some(lock) = request.lock {
                let key = (request.tenant_id, info.timeline.id);
                info.committer_id = self.locks.lock_or_redirect(key, lock)?;
            }
            Ok(info)
        };
        let event_filter = if omits_sent_events {
            EventFilter::UnsentToReader(sender_id)
        } else {
            EventFilter::All
        };
        let create_response =
            |request| state.create_response(request, find_head(request), event_filter);
        let claims = claims
            .into_iter()
            .map(|claim| {
                state.catalog.check_residence(claim.tenant_id)?;
                Ok(state.catalog.find_claimed_head(claim).is_some())
            })
            .collect();
        Ok(ReadResults {
            lookups: lookups.iter().map(create_response).collect(),
            claims,
            confirmation,
        })
    }
}
