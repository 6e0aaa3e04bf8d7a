//! Scripts that move a segment away from a storage node and back, while the node deletes its copy.
//!
//! Repair soon replaces one lost copy, so reads would not show it. These scripts check the invariant
//! itself: when no move is in progress, each listed replica holds the segment durably.

use std::time::Duration;

use pagefork_protocol::{cluster::NodeRole, retention::ListReplicas, storage::GetSegmentStatus};
use pagefork_types::{Lsn, NodeId, SegmentKey};
use rand::seq::IndexedRandom;
use tokio::time::{sleep, timeout};

use super::ScriptRunner;
use crate::{
    cluster::Node, membership_changes::wait_until_balanced, replacement_checks::find_node_id,
    timeouts::wait_until,
};

const ROUND_COUNT: usize = 4;
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The replicas are checked for this long after a fault has ended.
const CHECK_DURATION: Duration = Duration::from_secs(2);
/// The log's leader has begun the moves that a new map requires after this long.
const MAP_PROPAGATION_DELAY: Duration = Duration::from_secs(1);

/// A segment, one of its replicas, and the only storage node that is none.
struct SegmentMove<'a> {
    segment: SegmentKey,
    source: &'a Node,
    destination: &'a Node,
}

impl<'b> ScriptRunner<'_, 'b> {
    /// The source's disk stalls from the end of the move until after its reversal.
    pub(super) async fn cancel_drains_with_stalled_disks(&mut self) {
        for segment in self.choose_trimmed_segments() {
            let segment_move = self.plan_move(segment).await;
            let host = &segment_move.source.host;
            let cancellation_delay = self.generate_duration(2000..6000);
            let remaining_stall = self.generate_duration(1000..3000);
            let stall_duration = cancellation_delay + remaining_stall;
            self.drain_source(&segment_move).await;
            self.record_step("stalled_disks", segment_move.source);
            host.set_job_delay(stall_duration..=stall_duration);
            sleep(cancellation_delay).await;
            self.injector.end_faults();
            self.reverse_move(&segment_move, stall_duration).await;
        }
    }

    /// The source's responses to the log are so late that one can span the move and its reversal.
    pub(super) async fn cancel_drains_with_late_reports(&mut self) {
        let log_nodes = self.shuffle_nodes(NodeRole::Log);
        for segment in self.choose_trimmed_segments() {
            let segment_move = self.plan_move(segment).await;
            let response_delay = self.generate_duration(2500..4900);
            let cancellation_delay = self.generate_duration(300..1500);
            // The leader asks for the status of the segments that have a backlog.
            self.commit_to_tenants().await;
            sleep(POLL_INTERVAL).await;
            let set_delay = |delay| {
                for node in &log_nodes {
                    self.simulation.delay_responses(&node.host, &segment_move.source.host, delay);
                }
            };
            self.record_step("late_reports", segment_move.source);
            set_delay(response_delay);
            self.drain_source(&segment_move).await;
            sleep(cancellation_delay).await;
            self.reverse_move(&segment_move, response_delay).await;
            set_delay(Duration::ZERO);
        }
    }

    /// Returns one segment for each round. An empty replica of an untrimmed segment would be complete.
    fn choose_trimmed_segments(&mut self) -> [SegmentKey; ROUND_COUNT] {
        [(); ROUND_COUNT].map(|()| {
            *self.trimmed_segments.choose(&mut self.random).expect("a segment was filled")
        })
    }

    async fn plan_move(&mut self, segment: SegmentKey) -> SegmentMove<'b> {
        wait_until_balanced(&self.cluster, false).await;
        let replica_ids = self.list_replicas(segment).await;
        let (replicas, others): (Vec<_>, Vec<_>) =
            (self.shuffle_nodes(NodeRole::Storage).into_iter())
                .partition(|node| replica_ids.contains(&find_node_id(&self.cluster, node)));
        SegmentMove { segment, source: replicas[0], destination: others[0] }
    }

    async fn list_replicas(&self, segment: SegmentKey) -> Vec<NodeId> {
        let request = ListReplicas { segment };
        wait_until("the log lists replicas", || self.cluster.query_tenant(&request)).await
    }

    async fn drain_source(&self, &SegmentMove { segment, source, .. }: &SegmentMove<'_>) {
        self.set_draining(source, true).await;
        while self.list_replicas(segment).await.contains(&find_node_id(&self.cluster, source)) {
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Checks the replicas until the fault, which lasts at most `fault_duration` more, has had its effect.
    async fn reverse_move(&self, segment_move: &SegmentMove<'_>, fault_duration: Duration) {
        self.set_draining(segment_move.source, false).await;
        self.set_draining(segment_move.destination, true).await;
        let check_repeatedly = async {
            loop {
                self.check_listed_replicas(segment_move.segment).await;
                sleep(POLL_INTERVAL).await;
            }
        };
        let _ = timeout(fault_duration + CHECK_DURATION, check_repeatedly).await;
        self.set_draining(segment_move.destination, false).await;
        sleep(MAP_PROPAGATION_DELAY).await;
    }

    async fn check_listed_replicas(&self, segment: SegmentKey) {
        let replica_ids = self.list_replicas(segment).await;
        if replica_ids.len() > self.cluster.get_map().storage_replica_count as usize {
            return;
        }
        let request = GetSegmentStatus { segments: vec![segment], request_flush: false };
        for &node_id in &replica_ids {
            let get_status = || self.cluster.send_to_node(node_id, &request);
            let status = wait_until("a replica reports its status", get_status).await.statuses[0];
            assert!(
                status.durable_lsn > Lsn::ZERO || self.list_replicas(segment).await != replica_ids,
                "segment {segment} moved to replicas={replica_ids:?}, but node_id={node_id} has no durable copy"
            );
        }
    }
}
