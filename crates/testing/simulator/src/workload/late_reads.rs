//! Reads of positions that were once open, and may since have been collected. They go straight to each
//! replica and hold no lease, like the requests of a query node that was paused.

use std::time::Duration;

use futures_util::future::join_all;
use pagefork_protocol::{
    lookup::{GetTenant, SegmentInfo, SnapshotInfo},
    storage::ReadPages,
    tenant::Principal,
};
use pagefork_types::{ErrorCode, NodeId, SegmentKey, TenantId};
use tokio::time;

use super::{OpenedSnapshot, Worker};
use crate::model::Pages;

const MAX_LATE_READ_COUNT: usize = 16;
/// Faults may still be active, and a late read need not succeed.
const LATE_READS_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) struct ClosedSnapshot {
    tenant_id: TenantId,
    info: SnapshotInfo,
    expected_pages: Pages,
}

impl Worker {
    pub(super) fn close_snapshot(&mut self, opened: OpenedSnapshot) {
        let OpenedSnapshot { tenant, snapshot, expected_pages, .. } = opened;
        let (tenant_id, info) = (tenant.id, snapshot.get_info().to_owned());
        self.closed_snapshots.push(ClosedSnapshot { tenant_id, info, expected_pages });
    }

    /// Panics if a replica returns a wrong page for one of an even sample of the closed snapshots.
    pub(super) async fn read_closed_snapshots(&self) {
        let step = self.closed_snapshots.len().div_ceil(MAX_LATE_READ_COUNT).max(1);
        let read_snapshots = async {
            for closed in self.closed_snapshots.iter().step_by(step) {
                let request =
                    GetTenant { tenant_id: closed.tenant_id, principal: Principal::Admin };
                let response = self.cluster.query_tenant(&request);
                let Ok((_, segments)) = response.await else { continue };
                let mut reads = Vec::new();
                for segment in &segments {
                    reads.extend(
                        segment.replicas.iter().map(|&id| self.read_replica(closed, segment, id)),
                    );
                }
                join_all(reads).await;
            }
        };
        let _ = time::timeout(LATE_READS_TIMEOUT, read_snapshots).await;
    }

    async fn read_replica(&self, closed: &ClosedSnapshot, segment: &SegmentInfo, node_id: NodeId) {
        let ClosedSnapshot { tenant_id, info, expected_pages } = closed;
        let request = ReadPages {
            segment: SegmentKey { tenant_id: *tenant_id, index: segment.index },
            timeline: info.timeline,
            lsn: info.lsn,
            wait_lsn: segment.last_write_lsn,
            fork_point_pages: Vec::new(),
            is_fallback: false,
            page_numbers: info.layout.get_segment_pages(segment.index).collect(),
        };
        let batch = match self.cluster.send_to_node(node_id, &request).await {
            Ok(batch) => batch,
            Err(error) => {
                let is_collected = error.code == ErrorCode::PositionNotRetained;
                return self.workload.count_events("refused_late_reads", is_collected.into());
            }
        };
        self.workload.count_event("late_reads");
        let (mut writes, zero_page) =
            (batch.iter().peekable(), vec![0; info.layout.page_size as usize]);
        for &page_number in &request.page_numbers {
            let mut page = zero_page.clone();
            if let Some(write) = writes.next_if(|write| write.page_number == page_number) {
                write.apply_to(&mut page).expect("the replica sends valid images");
            }
            assert!(
                page == expected_pages.get(page_number as usize).map_or(&zero_page[..], |it| it),
                "node_id={node_id} returns a wrong page_number={page_number} for the late read {request:?}"
            );
        }
    }
}
