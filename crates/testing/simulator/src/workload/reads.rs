//! Opens snapshots and compares their pages with the model.

use std::{sync::Arc, time::Duration};

use pagefork_protocol::tenant::{Position, Principal};
use pagefork_store_client::{BranchAddress, BranchLock, Snapshot};
use pagefork_types::{ErrorCode, PageNumber, Result, Timestamp};
use rand::{RngExt, seq::IndexedRandom};

use super::{Tenant, Worker};
use crate::model::{FailedRead, Interval, LockRequest, Lookup, Pages, ResolvedPosition};

const MAX_HELD_SNAPSHOT_COUNT: usize = 4;
const LOCK_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Clone)]
pub struct OpenedSnapshot {
    pub tenant: Arc<Tenant>,
    pub snapshot: Snapshot,
    pub expected_pages: Pages,
    pub opened_at: Timestamp,
    /// When the branch's name was resolved, for this snapshot or for the one that its commits began with.
    pub lookup: Interval,
    /// Whether it was the head when it was opened.
    pub is_head: bool,
}

pub fn assert_page_equals(opened: &OpenedSnapshot, page_number: PageNumber, page: &[u8]) {
    let info = opened.snapshot.get_info();
    let zero_page = vec![0; info.layout.page_size as usize];
    let expected = opened.expected_pages.get(page_number as usize).map_or(&zero_page[..], |it| it);
    assert!(
        page == expected,
        "tenant_id={}: page_number={page_number} of {info:?} starts with {:02x?}, expected {:02x?}",
        opened.tenant.id,
        &page[..page.len().min(16)],
        &expected[..16]
    );
}

pub(super) fn record_lock_request(
    tenant: &Tenant,
    interval: Interval,
    result: &Result<(Snapshot, BranchLock)>,
) {
    let head = result.as_ref().ok().map(|(snapshot, _)| snapshot);
    if !head.is_some_and(Snapshot::is_speculative) {
        let head_tag = head.map(|head| head.get_info().attributes.engine_tag);
        tenant.model.lock().lock_requests.push(LockRequest { interval, head_tag });
    }
}

pub(super) fn create_address(tenant: &Tenant, name: &str) -> BranchAddress {
    BranchAddress { tenant_id: tenant.id, principal: Principal::Admin, name: name.to_owned() }
}

impl Worker {
    pub async fn open_snapshot(
        &self,
        tenant: &Arc<Tenant>,
        name: &str,
        position: Position,
    ) -> Option<OpenedSnapshot> {
        let address = create_address(tenant, name);
        let (interval, result) =
            self.workload.measure_interval(self.client.open_snapshot(&address, position)).await;
        self.record_lookup(tenant, name, position, interval, result)
    }

    pub(super) async fn lock_branch(
        &self,
        tenant: &Arc<Tenant>,
        name: &str,
    ) -> Option<(OpenedSnapshot, BranchLock)> {
        let address = create_address(tenant, name);
        let (interval, result) =
            self.workload.measure_interval(self.client.lock_branch(&address, LOCK_TIMEOUT)).await;
        record_lock_request(tenant, interval, &result);
        let (result, lock) = match result {
            Ok((snapshot, lock)) => (Ok(snapshot), Some(lock)),
            Err(error) if error.code == ErrorCode::LockTimeout => return None,
            Err(error) => (Err(error), None),
        };
        self.record_lookup(tenant, name, Position::Head, interval, result).zip(lock)
    }

    pub(super) fn record_lookup(
        &self,
        tenant: &Arc<Tenant>,
        name: &str,
        position: Position,
        interval: Interval,
        result: Result<Snapshot>,
    ) -> Option<OpenedSnapshot> {
        let mut model = tenant.model.lock();
        let resolved = result.as_ref().map_err(Clone::clone).map(|snapshot| {
            let info = snapshot.get_info();
            let tag = Some(info.attributes.engine_tag);
            ResolvedPosition { link: info.timeline, lsn: info.lsn, tag }
        });
        let lookup = Lookup { name: name.to_owned(), position, interval, result: resolved };
        tracing::debug!(tenant_id = %tenant.id, ?lookup);
        model.lookups.push(lookup);
        if result.as_ref().is_err_and(|error| error.code == ErrorCode::PositionNotRetained) {
            self.workload.count_event("positions_not_retained");
        }

        let snapshot = result.ok()?;
        model.accesses.push((interval, true));
        let info = snapshot.get_info();
        let expected_pages = model.get_pages(info.attributes.engine_tag);
        assert_eq!(info.attributes.page_count as usize, expected_pages.len(), "{info:?}");
        let (opened_at, is_head) = (interval.end, position == Position::Head);
        Some(OpenedSnapshot {
            tenant: tenant.clone(),
            snapshot,
            expected_pages,
            opened_at,
            lookup: interval,
            is_head,
        })
    }

    pub(super) async fn read_branch(&mut self, tenant: &Arc<Tenant>, name: &str) {
        let position = self.choose_position(tenant, name);
        if let Some(opened) = self.open_snapshot(tenant, name, position).await {
            self.read_random_pages(&opened).await;
            self.close_snapshot(opened);
        }
    }

    /// The first snapshot stays open until the workload ends.
    pub(super) async fn hold_snapshot(&mut self, tenant: &Arc<Tenant>, name: &str) {
        let position = self.choose_position(tenant, name);
        let opened = self.open_snapshot(tenant, name, position).await;
        self.held_snapshots.extend(opened);
        if self.held_snapshots.len() > MAX_HELD_SNAPSHOT_COUNT {
            self.held_snapshots.remove(self.random.random_range(1..MAX_HELD_SNAPSHOT_COUNT));
        }
    }

    pub(super) async fn read_held_snapshot(&mut self) {
        if let Some(opened) = self.held_snapshots.choose(&mut self.random).cloned() {
            let failed_read_count = opened.tenant.model.lock().failed_reads.len();
            self.read_random_pages(&opened).await;
            // Each read of a purged tenant lasts until the client's timeout.
            let model = opened.tenant.model.lock();
            if model.is_deleted() && model.failed_reads.len() > failed_read_count {
                self.held_snapshots.retain(|held| held.tenant.id != model.id);
            }
        }
    }

    pub(super) async fn read_random_pages(&mut self, opened: &OpenedSnapshot) {
        let max_page_count = self.workload.scenario.max_page_count;
        let start = self.random.random_range(0..max_page_count);
        match self.random.random_range(0..10) {
            0 => self.read_all_pages(opened).await,
            1..4 => self.read_uncached_pages(opened, (start..start + 3).collect()).await,
            _ => {
                let page_numbers: Vec<_> =
                    (0..max_page_count).filter(|_| self.random.random_bool(0.4)).collect();
                let read = opened.snapshot.read_pages(page_numbers.clone());
                self.check_read(opened, &page_numbers, read).await;
            }
        }
    }

    /// Reads every page through the cache, and one page of each segment from a storage node.
    pub async fn read_all_pages(&mut self, opened: &OpenedSnapshot) {
        let scenario = &self.workload.scenario;
        let page_numbers: Vec<_> = (0..scenario.max_page_count).collect();
        let samples = page_numbers.chunks(scenario.layout.pages_per_segment as usize);
        let samples = samples.filter_map(|chunk| chunk.choose(&mut self.random).copied()).collect();
        self.read_uncached_pages(opened, samples).await;
        let read = opened.snapshot.read_pages(page_numbers.clone());
        self.check_read(opened, &page_numbers, read).await;
    }

    async fn read_uncached_pages(&self, opened: &OpenedSnapshot, page_numbers: Vec<PageNumber>) {
        let reads = page_numbers.iter().map(|&number| opened.snapshot.read_page_uncached(number));
        self.check_read(opened, &page_numbers, futures_util::future::try_join_all(reads)).await;
    }

    async fn check_read(
        &self,
        opened: &OpenedSnapshot,
        page_numbers: &[PageNumber],
        read: impl Future<Output = Result<Vec<bytes::Bytes>>>,
    ) {
        match self.workload.measure_interval(read).await {
            (_, Ok(pages)) => {
                self.workload.count_event("reads");
                assert_eq!(pages.len(), page_numbers.len());
                for (&page_number, page) in page_numbers.iter().zip(&pages) {
                    assert_page_equals(opened, page_number, page);
                }
            }
            (interval, Err(error)) => {
                self.workload.count_event("failed_reads");
                let (info, opened_at) = (opened.snapshot.get_info(), opened.opened_at);
                let (host_id, timeline_id, lsn) = (self.host_id, info.timeline.id, info.lsn);
                let lookup = opened.lookup;
                let read =
                    FailedRead { host_id, timeline_id, lsn, opened_at, lookup, interval, error };
                tracing::debug!(tenant_id = %opened.tenant.id, ?read);
                opened.tenant.model.lock().failed_reads.push(read);
            }
        }
    }
}
