use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures_util::future::try_join_all;
use pagefork_protocol::{
    lookup::{GetWrittenPages, SnapshotInfo},
    quota::Rate,
    storage::{ForkPointPage, MAX_PAGES_PER_READ, MAX_PAGES_PER_SMALL_READ, ReadPages},
};
use pagefork_scheduler::{Priority, Stage, StageFutureExt};
use pagefork_types::{Lsn, NodeId, PageNumber, PageRange, Result, SegmentKey, TenantId};
use parking_lot::Mutex;
use smallvec::SmallVec;
use tokio::time::Instant;

use crate::{
    CachedPage, Client, TenantQuota,
    chain_position::ChainPosition,
    change_index::{PagePosition, Resolution},
    storage_reader::{DecodedPage, get_zero_page},
    tenant_view::SharedTenantView,
};

/// Written pages only improve the cache's hit rate, so a read waits no longer for them.
const WRITTEN_PAGES_TIMEOUT: Duration = Duration::from_millis(10);
/// A read for a running statement is slowed by up to this much before it is refused.
const MAX_READ_QUOTA_DELAY: Duration = Duration::from_secs(10);
/// With the renewal interval of a lock, less than its lease.
const READ_STALL_TIMEOUT: Duration = Duration::from_secs(2);

const MAX_FORK_PAGE_COUNT: usize = 48;
/// After this time, the page that a group was read for is read by itself.
const GROUP_TIMEOUT: Duration = Duration::from_millis(250);

/// An immutable view of a timeline at one LSN.
///
/// The position stays readable while a clone exists, unless its branch is purged: a snapshot that
/// lives for more than a few seconds takes a lease. Drop it when its transaction ends.
#[derive(Clone)]
pub struct Snapshot(
    pub(crate) Arc<SnapshotState>,
    Arc<Mutex<ReadProgress>>,
    Option<Arc<ChainPosition>>,
);

/// A page that is not in the cache. It belongs to the snapshot that has returned it.
pub struct PageMiss(Resolution);

/// Of the requests to storage nodes.
#[derive(Default)]
struct ReadProgress {
    pending_count: usize,
    /// When a request last succeeded or received bytes, or `pending_count` rose from 0.
    progress_time: Option<Instant>,
}

impl ReadProgress {
    fn is_stalled(&self) -> bool {
        self.pending_count > 0
            && self.progress_time.is_some_and(|time| time.elapsed() >= READ_STALL_TIMEOUT)
    }
}

struct PendingRead<'a>(&'a Mutex<ReadProgress>);

impl<'a> PendingRead<'a> {
    fn new(progress: &'a Mutex<ReadProgress>) -> Self {
        let mut state = progress.lock();
        if state.pending_count == 0 {
            state.progress_time = Some(Instant::now());
        }
        state.pending_count += 1;
        Self(progress)
    }

    fn record_success(self) {
        self.0.lock().progress_time = Some(Instant::now());
    }
}

impl Drop for PendingRead<'_> {
    fn drop(&mut self) {
        self.0.lock().pending_count -= 1;
    }
}

pub(crate) struct SnapshotState {
    pub client: Client,
    pub tenant_id: TenantId,
    /// Complete at least up to `info.lsn`.
    pub view: SharedTenantView,
    pub info: SnapshotInfo,
}

impl Snapshot {
    pub(crate) fn new(state: SnapshotState) -> Self {
        let state = Arc::new(state);
        if state.info.engine.get_policy().needs_snapshot_leases {
            state.client.0.renewals.add_snapshot(&state);
        }
        Self(state, Arc::default(), None)
    }

    pub(crate) fn add_speculation(self, speculation: ChainPosition) -> Self {
        Self(self.0, self.1, Some(Arc::new(speculation)))
    }

    pub(crate) fn get_speculation(&self) -> Option<&ChainPosition> {
        self.2.as_deref()
    }

    /// Returns whether storage reads are pending, and none has made progress for `READ_STALL_TIMEOUT`.
    /// A wait for the quota does not count.
    pub fn has_stalled_read(&self) -> bool {
        self.1.lock().is_stalled()
    }

    /// On a slow link, a bulk response takes longer than `READ_STALL_TIMEOUT`, so its parts count as progress.
    pub(crate) fn record_bulk_progress(&self, replicas: &[NodeId]) {
        let transfer_time = self.0.client.0.storage_reader.get_bulk_transfer_time(replicas);
        let mut progress = self.1.lock();
        progress.progress_time = progress.progress_time.max(transfer_time);
    }

    pub fn get_tenant_id(&self) -> TenantId {
        self.0.tenant_id
    }

    pub fn get_info(&self) -> &SnapshotInfo {
        &self.0.info
    }

    pub(crate) fn get_quota(&self) -> TenantQuota {
        self.0.client.get_tenant_quota(self.0.tenant_id)
    }

    /// Returns the priority of work on this snapshot within its tenant.
    pub fn get_priority(&self) -> Priority {
        Priority::from_protection(self.0.info.is_protected)
    }

    /// Returns at least the pages that differ from this timeline's at `earlier_lsn`, if they are known.
    pub fn list_changed_pages(&self, earlier_lsn: Lsn) -> Option<Vec<PageRange>> {
        let SnapshotState { view, info, .. } = &*self.0;
        if earlier_lsn == info.lsn {
            return Some(Vec::new());
        }
        view.read().changes.list_changed_pages(info.timeline.id, earlier_lsn, info.lsn)
    }

    /// Returns the page if that needs no request to a storage node.
    pub fn get_cached_page(&self, page_number: PageNumber) -> Option<Bytes> {
        self.look_up_page(page_number).ok()
    }

    /// Like [`Self::get_cached_page`], and does not decompress the page.
    pub fn get_cache_entry(&self, page_number: PageNumber) -> Option<CachedPage> {
        self.look_up_entry(page_number).ok()
    }

    /// Does nothing if the page is cached. `page` must be its content in this snapshot.
    pub fn cache_page(&self, page_number: PageNumber, page: Bytes, compresses_page: bool) {
        let SnapshotState { client, tenant_id, info, .. } = &*self.0;
        if let Err(Resolution { position, .. }) = self.look_up_entry(page_number) {
            let entry = match compresses_page {
                true => CachedPage::new(info.engine, &page, None),
                false => CachedPage::from_uncompressed(page),
            };
            client.0.cache.insert((*tenant_id, position), entry);
        }
    }

    /// Like [`Self::get_cached_page`]. The error saves [`Self::read_missing_page`] a second search.
    pub fn find_cached_page(&self, page_number: PageNumber) -> Result<Bytes, PageMiss> {
        self.look_up_page(page_number).map_err(PageMiss)
    }

    pub async fn read_page(&self, page_number: PageNumber) -> Result<Bytes> {
        match self.find_cached_page(page_number) {
            Ok(page) => Ok(page),
            Err(miss) => self.read_missing_page(miss).await,
        }
    }

    /// If the page is one of a small fork's own, its neighbours among them are read with it: a node that has not
    /// written one of them probably lacks them all, and a request costs more than a page.
    pub async fn read_missing_page(&self, PageMiss(miss): PageMiss) -> Result<Bytes> {
        let SnapshotState { view, info, .. } = &*self.0;
        let PagePosition { timeline_id, page_number, .. } = miss.position;
        let list_fork_pages =
            || view.read().changes.list_fork_pages(timeline_id, MAX_FORK_PAGE_COUNT);
        if timeline_id == info.timeline.id
            && let Some(page_numbers) = list_fork_pages()
            && let Ok(index) = page_numbers.binary_search(&page_number)
        {
            let start = index.min(page_numbers.len().saturating_sub(MAX_PAGES_PER_SMALL_READ));
            let page_numbers = page_numbers.into_iter().skip(start).take(MAX_PAGES_PER_SMALL_READ);
            return Ok(Box::pin(self.read_pages(page_numbers)).await?.swap_remove(index - start));
        }
        if miss.needs_written_pages {
            return Ok(Box::pin(self.read_pages([page_number])).await?.remove(0));
        }
        self.admit_read(1).await?;
        Ok(self.read_into_cache(&[miss.position]).count_as(Stage::PageRead).await?.remove(0))
    }

    /// Like [`Self::read_missing_page`]. While the whole database fits in the free part of the cache, it reads all
    /// of `group`, which contains the page, because a request costs several times as much as a page.
    pub async fn read_missing_page_in_group(
        &self,
        miss: PageMiss,
        group: PageRange,
    ) -> Result<Bytes> {
        let SnapshotState { client, info, .. } = &*self.0;
        let PagePosition { timeline_id, page_number, .. } = miss.0.position;
        let is_fork_page = timeline_id == info.timeline.id && info.timeline.parent_id.is_some();
        let size_bytes = u64::from(info.attributes.page_count) * u64::from(info.layout.page_size);
        if !is_fork_page
            && size_bytes <= client.0.cache.estimate_free_bytes()
            && self.has_spare_read_quota(group.len())
        {
            let (start, read) = (group.start, self.read_pages(group));
            // A corrupt neighbor must not hide the page.
            if let Ok(Ok(mut pages)) = Box::pin(tokio::time::timeout(GROUP_TIMEOUT, read)).await {
                return Ok(pages.swap_remove((page_number - start) as usize));
            }
        }
        self.read_missing_page(miss).await
    }

    /// Returns whether the tenant can pay for `page_count` pages that it may not need.
    pub fn has_spare_read_quota(&self, page_count: usize) -> bool {
        self.get_quota().has_spare_capacity(Rate::ReadPages, page_count as u64)
    }

    /// Returns the pages in the order of `page_numbers`, and adds them to the cache. The missing
    /// pages are read concurrently, in the fewest requests if `page_numbers` ascends.
    pub async fn read_pages(
        &self,
        page_numbers: impl IntoIterator<Item = PageNumber>,
    ) -> Result<Vec<Bytes>> {
        let (mut pages, mut missing_indexes, mut missing_positions) =
            (Vec::new(), Vec::new(), Vec::new());
        let mut has_fetched = false;
        for page_number in page_numbers {
            let mut lookup = self.look_up_page(page_number);
            if lookup.as_ref().is_err_and(|miss| miss.needs_written_pages)
                && !std::mem::replace(&mut has_fetched, true)
            {
                let _ = Box::pin(tokio::time::timeout(
                    WRITTEN_PAGES_TIMEOUT,
                    self.fetch_written_pages(page_number),
                ))
                .count_as(Stage::PageRead)
                .await;
                lookup = self.look_up_page(page_number);
            }
            let page = lookup.unwrap_or_else(|miss| {
                missing_indexes.push(pages.len());
                missing_positions.push(miss.position);
                Bytes::new()
            });
            pages.push(page);
        }
        if missing_positions.is_empty() {
            return Ok(pages);
        }
        self.admit_read(missing_positions.len()).await?;
        let read = Box::pin(self.clone().read_in_requests(missing_positions));
        let read = self.0.client.run_read(missing_indexes.len(), read);
        let read_pages = read.count_as(Stage::PageRead).await?;
        for (index, page) in missing_indexes.into_iter().zip(read_pages) {
            pages[index] = page;
        }
        Ok(pages)
    }

    async fn admit_read(&self, page_count: usize) -> Result<()> {
        let max_delay = match self.0.info.engine.get_policy().tolerates_io_errors {
            true => MAX_READ_QUOTA_DELAY,
            false => Duration::MAX,
        };
        let (quota, priority) = (self.get_quota(), self.get_priority());
        quota.admit_work_within(Rate::ReadPages, page_count as u64, priority, max_delay).await
    }

    /// Returns the pages in the order of `positions`.
    async fn read_in_requests(self, positions: Vec<PagePosition>) -> Result<Vec<Bytes>> {
        let layout = self.0.info.layout;
        let chunks: SmallVec<[_; 1]> = positions
            .chunk_by(|left, right| {
                left.page_number < right.page_number
                    && layout.get_segment_index(left.page_number)
                        == layout.get_segment_index(right.page_number)
            })
            .flat_map(|positions| positions.chunks(MAX_PAGES_PER_READ))
            .collect();
        if let [chunk] = chunks[..] {
            return self.read_into_cache(chunk).await;
        }
        let reads = Vec::from_iter(chunks.into_iter().map(|chunk| self.read_into_cache(chunk)));
        Ok(try_join_all(reads).await?.into_iter().flatten().collect())
    }

    /// `positions` must fit one request: their page numbers ascend within one segment.
    async fn read_into_cache(&self, positions: &[PagePosition]) -> Result<Vec<Bytes>> {
        let page_numbers = positions.iter().map(|position| position.page_number).collect();
        let last_change_lsn =
            positions.iter().map(|position| position.lsn).max().unwrap_or_default();
        let pages = self.read_from_storage(page_numbers, last_change_lsn, true).await?;
        let cache_page = |(&position, DecodedPage { page, compressed_page })| {
            let entry = CachedPage::new(self.0.info.engine, &page, compressed_page.as_deref());
            self.0.client.0.cache.insert((self.0.tenant_id, position), entry);
            page
        };
        Ok(positions.iter().zip(pages).map(cache_page).collect())
    }

    /// Reads the page from a storage node, bypassing the cache. Only a page in a segment that has
    /// never been written needs no request.
    pub async fn read_page_uncached(&self, page_number: PageNumber) -> Result<Bytes> {
        self.get_quota().admit_work(Rate::ReadPages, 1, self.get_priority()).await?;
        let read = self.read_from_storage(vec![page_number], self.0.info.lsn, false);
        Ok(read.count_as(Stage::PageRead).await?.remove(0).page)
    }

    /// Reads the pages from storage nodes, bypassing the cache. The read quota only slows it.
    pub async fn read_range_uncached(&self, range: PageRange) -> Result<Vec<Bytes>> {
        self.get_quota().throttle_work(Rate::ReadPages, range.len() as u64, Priority::Low).await;
        let read = self.0.client.run_read(range.len(), self.clone().read_range_from_storage(range));
        read.count_as(Stage::PageRead).await
    }

    async fn read_range_from_storage(self, range: PageRange) -> Result<Vec<Bytes>> {
        let (SnapshotInfo { layout, lsn, .. }, page_numbers) = (self.0.info, Vec::from_iter(range));
        let reads = page_numbers
            .chunk_by(|&left, &right| {
                layout.get_segment_index(left) == layout.get_segment_index(right)
            })
            .flat_map(|page_numbers| page_numbers.chunks(MAX_PAGES_PER_READ));
        let reads: Vec<_> =
            reads.map(|numbers| self.read_from_storage(numbers.to_vec(), lsn, false)).collect();
        Ok(try_join_all(reads).await?.into_iter().flatten().map(|it| it.page).collect())
    }

    /// Returns the page, or on a miss the position under which to cache it.
    fn look_up_page(&self, page_number: PageNumber) -> Result<Bytes, Resolution> {
        self.look_up_entry(page_number).map(CachedPage::decode_page)
    }

    fn look_up_entry(&self, page_number: PageNumber) -> Result<CachedPage, Resolution> {
        let SnapshotState { client, tenant_id, view, info } = &*self.0;
        if page_number >= info.attributes.page_count {
            return Ok(CachedPage::from_uncompressed(get_zero_page(info.layout)));
        }
        if let Some(page) = self.get_speculation().and_then(|it| it.get_page(page_number)) {
            return Ok(CachedPage::from_uncompressed(page));
        }
        let resolution =
            view.read().changes.resolve_position(&info.timeline, info.lsn, page_number);
        let (cache, key) = (&client.0.cache, (*tenant_id, resolution.position));
        let derive_entry = || {
            let page = cache.derive_page(key, &view.read().changes, info.layout)?;
            let entry = CachedPage::new(info.engine, &page, None);
            cache.insert(key, entry.clone());
            Some(entry)
        };
        cache.get_entry(&key).or_else(derive_entry).ok_or(resolution)
    }

    /// Learns which pages the timelines wrote at which the resolution of `page_number` stops. A request outlasts
    /// the cancellation of this call, or every later miss would repeat one whose response is slow.
    async fn fetch_written_pages(&self, page_number: PageNumber) {
        let lock = self.0.view.read().written_pages_lock.clone();
        let guard = lock.lock_owned().await;
        let Err(Resolution { position, needs_written_pages: true }) =
            self.look_up_page(page_number)
        else {
            return;
        };
        let (client, tenant_id, view) =
            (self.0.client.clone(), self.0.tenant_id, self.0.view.clone());
        let task = self.0.client.0.runtime.spawn(async move {
            let _guard = guard;
            let request = GetWrittenPages { tenant_id, timeline_id: position.timeline_id };
            if let Ok(timelines) = client.0.cluster.query_tenant(&request).await {
                client.0.views.add_written_pages(&view, timelines);
            }
        });
        let _ = task.await;
    }

    /// Reads pages of one segment, none of which changed after `last_change_lsn`.
    async fn read_from_storage(
        &self,
        page_numbers: Vec<PageNumber>,
        last_change_lsn: Lsn,
        may_use_cache: bool,
    ) -> Result<Vec<DecodedPage>> {
        let SnapshotState { tenant_id, view, info, .. } = &*self.0;
        let index = info.layout.get_segment_index(page_numbers[0]);
        let segment = view.read().segments.get(&index).cloned();
        let Some(segment) = segment.filter(|_| last_change_lsn > Lsn::ZERO) else {
            return Ok(page_numbers
                .iter()
                .map(|_| DecodedPage::create_zero_page(info.layout))
                .collect());
        };
        let mut request = ReadPages {
            segment: SegmentKey { tenant_id: *tenant_id, index },
            timeline: info.timeline,
            lsn: info.lsn,
            wait_lsn: last_change_lsn.min(segment.last_write_lsn),
            page_numbers,
            fork_point_pages: Vec::new(),
            is_fallback: false,
        };
        let mut base_pages = Vec::new();
        if may_use_cache
            && !request.is_bulk()
            && info.timeline.parent_id.is_some()
            && last_change_lsn > info.timeline.fork_lsn
        {
            let pages = request.page_numbers.iter().map(|&number| self.look_up_base_page(number));
            (request.fork_point_pages, base_pages) = pages.unzip();
        }
        let pending_read = PendingRead::new(&self.1);
        let pages =
            self.read_from_current_replicas(&request, &base_pages, segment.replicas).await?;
        pending_read.record_success();
        Ok(pages)
    }

    /// Looks up the page as of the fork point.
    fn look_up_base_page(&self, page_number: PageNumber) -> (ForkPointPage, Option<Bytes>) {
        let SnapshotState { client, tenant_id, view, info } = &*self.0;
        let Resolution { position, .. } = view.read().changes.resolve_position(
            &info.timeline,
            info.timeline.fork_lsn,
            page_number,
        );
        let page = client.0.cache.get(&(*tenant_id, position));
        (ForkPointPage { last_change_lsn: position.lsn, is_cached: page.is_some() }, page)
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn count_only_successful_reads_as_progress() {
        let progress = Mutex::default();
        let slow_read = PendingRead::new(&progress);
        for _ in 0..4 {
            PendingRead::new(&progress).record_success();
            advance(READ_STALL_TIMEOUT / 2).await;
            assert!(!progress.lock().is_stalled());
        }
        drop(PendingRead::new(&progress));
        advance(READ_STALL_TIMEOUT / 2).await;
        assert!(progress.lock().is_stalled());
        drop(slow_read);
        assert!(!progress.lock().is_stalled());
        let _next_read = PendingRead::new(&progress);
        assert!(!progress.lock().is_stalled());
    }
}
