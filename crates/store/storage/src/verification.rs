//! Checks a replica, or lists its versions for a backup, on an operator's request and at the pace of a repair.

use std::{sync::Arc, time::Duration};

use pagefork_layers::{ChangeScan, Segment, VersionScan};
use pagefork_protocol::{
    backup::{IntervalChanges, ListVersions},
    storage::{MAX_PAGES_PER_READ, ReadPages},
    verification::{
        ComputeDigests, DigestRange, MAX_RANGES_PER_DIGEST_REQUEST, ReplicaDigests, ScrubSegment,
    },
};
use pagefork_types::{
    ErrorCode, Lsn, PageNumber, Result, SegmentKey, ensure, error, verify_page_checksum,
};

use crate::node::Node;

mod backups;

/// A replica that takes longer to apply the acknowledged records is incomplete.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(3);

impl Node {
    pub async fn scrub_segment(self: Arc<Self>, request: ScrubSegment) -> Result<()> {
        let key = request.segment;
        self.scrub_manifest().await?;
        // `compute_digests` reports a missing segment, after it has waited for it.
        let Some(segment) = self.store.get_segment(key) else { return Ok(()) };
        let result = self.run_repair_job(key, segment.create_scrub()).await;
        result.map(drop).inspect_err(|error| self.report_error(key, error))
    }

    pub async fn compute_digests(
        self: Arc<Self>,
        request: ComputeDigests,
    ) -> Result<ReplicaDigests> {
        let ComputeDigests { segment: key, wait_lsn, ranges } = request;
        ensure!(
            ranges.len() <= MAX_RANGES_PER_DIGEST_REQUEST,
            TooLarge,
            "range_count={} exceeds {MAX_RANGES_PER_DIGEST_REQUEST}",
            ranges.len()
        );
        let segment = self.wait_for_replica(key, wait_lsn).await?;
        if segment.is_fenced() {
            return Ok(ReplicaDigests::Diverged);
        }
        let scan = ChangeScan::new(&segment, ranges.clone());
        let list_pages = self.run_repair_job(key, scan).await?.into_page_lister();

        let mut digests = Vec::with_capacity(ranges.len());
        for (index, range) in ranges.into_iter().enumerate() {
            let digest =
                self.compute_range_digest(&segment, wait_lsn, range, &list_pages(index)).await;
            digests.push(match digest {
                Err(error) if error.code == ErrorCode::PositionNotRetained => None,
                digest => Some(digest?),
            });
        }
        Ok(ReplicaDigests::Computed(digests))
    }

    pub async fn list_versions(
        self: Arc<Self>,
        request: ListVersions,
    ) -> Result<Vec<(u32, IntervalChanges)>> {
        let key = request.segment;
        let segment = self.wait_for_replica(key, request.wait_lsn).await?;
        segment.check_fence()?;
        let scan = self.run_repair_job(key, VersionScan::new(&segment, request)).await;
        Ok(scan.inspect_err(|error| self.report_error(key, error))?.into_changes())
    }

    async fn wait_for_replica(&self, key: SegmentKey, wait_lsn: Lsn) -> Result<Arc<Segment>> {
        let is_ready = |segment: &Segment| segment.get_applied_lsn() >= wait_lsn;
        let segment = self.wait_for_segment(key, CATCH_UP_TIMEOUT, is_ready).await;
        segment.ok_or_else(|| error!(Unavailable, "the replica has not reached lsn={wait_lsn}"))
    }

    /// Reads both ends of `range` even if `page_numbers` is empty: only while they are retained does
    /// the absence of versions between them show that nothing changed.
    async fn compute_range_digest(
        self: &Arc<Self>,
        segment: &Segment,
        wait_lsn: Lsn,
        range: DigestRange,
        page_numbers: &[PageNumber],
    ) -> Result<u64> {
        let mut digest = 0u64;
        let chunks = page_numbers.chunks(MAX_PAGES_PER_READ);
        for chunk in chunks.chain(page_numbers.is_empty().then_some(page_numbers)) {
            let sum_checksums = |lsn| {
                let (timeline, page_numbers) = (range.timeline, chunk.to_vec());
                self.sum_checksums(
                    segment,
                    ReadPages {
                        segment: segment.key,
                        timeline,
                        lsn,
                        wait_lsn,
                        page_numbers,
                        fork_point_pages: Vec::new(),
                        is_fallback: false,
                    },
                )
            };
            digest = digest.wrapping_add(sum_checksums(range.lsn).await?);
            if let Some(base_lsn) = range.base_lsn {
                digest = digest.wrapping_sub(sum_checksums(base_lsn).await?);
            }
        }
        Ok(digest)
    }

    /// Reads as a query node does, and fails if a page does not match its writer's checksum.
    async fn sum_checksums(self: &Arc<Self>, segment: &Segment, request: ReadPages) -> Result<u64> {
        let mut page = vec![0; segment.layout.page_size as usize];
        let cost_bytes = (request.page_numbers.len() * page.len()) as u64;
        let mut sum = 0;
        for write in self.clone().read_pages(request).await?.iter() {
            write.apply_to(&mut page)?;
            verify_page_checksum(segment.key.tenant_id, write.page_number, &page, write.checksum)?;
            if page.iter().any(|&byte| byte != 0) {
                sum += u64::from(write.checksum);
            }
        }
        self.repairs.pacer.pay_for_bytes(cost_bytes).await;
        tokio::task::coop::consume_budget().await;
        Ok(sum)
    }
}
