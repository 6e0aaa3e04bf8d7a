//! Chooses the segments that one storage node is asked to copy from its peers.
//!
//! A node with an empty disk lacks every segment. Only a bounded number of the idle ones keep a cursor,
//! and so are polled. The others wait without one, and cost nothing until their turn.
//!
//! Invariant: only a segment without a backlog loses its cursor, so no trim depends on a waiting one.

use std::time::Duration;

use pagefork_catalog::{Catalog, Segment};
use pagefork_protocol::storage::SegmentRepair;
use pagefork_types::{Lsn, NodeId};
use tokio::time::Instant;

use super::{
    cursors::{Cursor, Cursors},
    repair_queue::RepairRequest,
    trimmer::PRESSURE_BACKLOG_SHARE,
};

const REPAIR_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// After this long, an idle segment waits again, so that those without a source do not block others.
const REPAIR_TURN_DURATION: Duration = Duration::from_secs(30);

impl Cursor {
    fn may_wait_for_repair(&self, segment: &Segment, now: Instant) -> bool {
        segment.trimmed_lsn >= segment.last_write_lsn
            && !self.is_pinned
            && !self.report.is_diverged
            && (self.repair_request)
                .is_none_or(|request| now - request.first_time >= REPAIR_TURN_DURATION)
    }
}

impl Cursors {
    /// Returns the repairs to request from `node_id` now, the least recently requested first.
    /// No waiting repair starts while `max_count` are requested, which also bounds the result.
    pub fn plan_repairs(
        &mut self,
        catalog: &Catalog,
        node_id: NodeId,
        max_count: usize,
    ) -> Vec<SegmentRepair> {
        let now = Instant::now();
        let get_segment =
            |key| catalog.get_segment(key).filter(|segment| segment.replicas.contains(&node_id));
        let mut segments = Vec::new();
        self.by_segment.retain(|&key, cursor| {
            match get_segment(key).filter(|segment| cursor.sent_lsn < segment.trimmed_lsn) {
                Some(segment) if cursor.may_wait_for_repair(segment, now) => {
                    self.waiting_repairs.keys.insert(key);
                    return false;
                }
                Some(segment) => segments.push((key, segment, cursor.repair_request)),
                None => {}
            }
            true
        });
        while segments.len() < max_count
            && let Some(key) = self.waiting_repairs.take_next_key()
        {
            let segment = get_segment(key).filter(|_| !self.by_segment.contains_key(&key));
            segments.extend(segment.map(|segment| (key, segment, None)));
        }

        segments.retain(|(.., request)| {
            request.is_none_or(|request| now - request.last_time >= REPAIR_RETRY_INTERVAL)
        });
        segments.sort_by_key(|(.., request)| request.map(|request| request.last_time));
        segments.truncate(max_count);
        let repairs = segments.into_iter().map(|(key, segment, request)| {
            let cursor = self.track_segment(key, Lsn::ZERO);
            let first_time = request.map_or(now, |request| request.first_time);
            cursor.repair_request = Some(RepairRequest { first_time, last_time: now });
            // Hold the backlog while it has room, so that the copy can be brought up to date from it
            // even if the repair takes longer than `replica_stall_timeout`.
            if request.is_none()
                || catalog.get_backlog_share(key.tenant_id) < PRESSURE_BACKLOG_SHARE
            {
                cursor.progressed_at = now;
            }
            SegmentRepair {
                segment: key,
                min_lsn: segment.trimmed_lsn,
                sources: segment.replicas.iter().copied().filter(|&id| id != node_id).collect(),
                is_move: !segment.list_serving_replicas().contains(&node_id),
            }
        });
        repairs.collect()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use pagefork_catalog::{
        Command, Effects, PartitionSettings, RecordCommand, StorageNode, TrimPoint,
    };
    use pagefork_protocol::{
        cluster::NodeState,
        lookup::OpenSnapshot,
        record::{Commit, Record},
        storage::SegmentStatus,
        tenant::{Engine, Position, Principal, TimelineAttributes},
    };
    use pagefork_types::{MAIN_BRANCH, PageBatchBuilder, TenantId, TenantLayout};

    use super::{super::cursors::Report, *};

    const NODE_ID: NodeId = NodeId(0);
    const MAX_REQUESTED_REPAIRS: usize = 4096;
    const SEGMENT_COUNT: usize = 3 * MAX_REQUESTED_REPAIRS;

    /// Returns a catalog of segments without a backlog, and the cursors of a node that lacks them all.
    fn create_empty_replica() -> (Catalog, Cursors) {
        let (mut catalog, tenant_id, principal) =
            (Catalog::default(), TenantId(1), Principal::Admin);
        let apply_command = |catalog: &mut Catalog, command| {
            catalog.apply_command(command, &mut Effects::default()).unwrap();
        };
        let create_command = |record| {
            let (request_id, idempotency_key, undelete_lsn) = (None, None, None);
            Command::Record(RecordCommand {
                tenant_id,
                principal,
                request_id,
                idempotency_key,
                record,
                undelete_lsn,
            })
        };
        let (failure_domain, assignment) = Default::default();
        let node =
            StorageNode { id: NODE_ID, failure_domain, state: NodeState::Healthy, assignment };
        let settings = PartitionSettings {
            storage_nodes: vec![node],
            storage_replica_count: 1,
            max_backlog_bytes: 1 << 30,
            ..PartitionSettings::default()
        };
        apply_command(&mut catalog, Command::Configure(settings));
        let record = Record::CreateTenant {
            engine: Engine::Sqlite,
            layout: TenantLayout { page_size: 64, pages_per_segment: 1 },
            settings: Default::default(),
            creation_nonce: 1,
        };
        apply_command(&mut catalog, create_command(record));

        let (branch, position) = (MAIN_BRANCH.into(), Position::Head);
        let request =
            OpenSnapshot { tenant_id, principal, branch, position, lock: None, known_lsn: None };
        let head = catalog
            .find_tenant(tenant_id, principal)
            .unwrap()
            .open_snapshot(&request, catalog.get_time())
            .unwrap();
        let (mut pages, page_count) = (PageBatchBuilder::default(), SEGMENT_COUNT as u32);
        (0..page_count)
            .for_each(|page_number| pages.add_page(tenant_id, page_number, &[7; 64], None));
        let commit = Commit {
            timeline_id: head.timeline.id,
            base_lsn: head.lsn,
            attributes: TimelineAttributes { page_count, engine_tag: 0 },
            discards: Vec::new(),
            stage_id: None,
            pages: pages.take_batch(),
            may_use_storage_reserve: false,
        };
        apply_command(&mut catalog, create_command(Record::Commit(commit)));

        let mut cursors = Cursors::new(Default::default());
        let trim_points = catalog.list_segments().map(|(key, segment)| {
            cursors.track_segment(key, Lsn::ZERO);
            TrimPoint {
                segment: key,
                epoch: segment.placement_epoch,
                durable_lsn: segment.last_write_lsn,
            }
        });
        let command = Command::TrimBacklog(trim_points.collect());
        apply_command(&mut catalog, command);
        (catalog, cursors)
    }

    #[tokio::test(start_paused = true)]
    async fn poll_each_segment_once_while_a_node_copies_them_all() {
        let ((catalog, mut cursors), mut repaired_count) = (create_empty_replica(), 0);
        for _ in 0..4 {
            let repairs = cursors.plan_repairs(&catalog, NODE_ID, MAX_REQUESTED_REPAIRS);
            assert_eq!(cursors.by_segment.len(), repairs.len());
            repaired_count += repairs.len();
            for SegmentRepair { segment: key, min_lsn, .. } in repairs {
                let status = SegmentStatus {
                    applied_lsn: min_lsn,
                    durable_lsn: min_lsn,
                    ..Default::default()
                };
                cursors.apply_status(
                    key,
                    Report { status, ..Report::default() },
                    catalog.get_segment(key),
                );
            }
        }
        assert_eq!(repaired_count, SEGMENT_COUNT);
    }

    #[tokio::test(start_paused = true)]
    async fn request_every_segment_although_no_repair_succeeds() {
        let ((catalog, mut cursors), mut requested_keys) =
            (create_empty_replica(), BTreeSet::new());
        for _ in 0..3 {
            let repairs = cursors.plan_repairs(&catalog, NODE_ID, MAX_REQUESTED_REPAIRS);
            requested_keys.extend(repairs.iter().map(|repair| repair.segment));
            assert_eq!(cursors.by_segment.len(), MAX_REQUESTED_REPAIRS);
            tokio::time::advance(REPAIR_TURN_DURATION).await;
            // A periodic check gives every segment a cursor again.
            for (key, _) in catalog.list_segments() {
                cursors.track_segment(key, Lsn::ZERO);
            }
        }
        assert_eq!(requested_keys.len(), SEGMENT_COUNT);
    }
}
