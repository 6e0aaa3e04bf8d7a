//! An attached branch: its file system, and the committed pages under it.

use std::{
    ops::Range,
    sync::{Arc, LazyLock, OnceLock},
    time::{Duration, Instant},
};

use bytes::Bytes;
use pagefork_pagefs::{
    BaseImageCache, Domain, FileError, FileResult, FileSystem, InodeId, MemoryBudget, PAGE_SIZE,
    PageSource, Transaction,
};
use pagefork_protocol::ownership::{OwnerInfo, OwnershipClaim};
use pagefork_scheduler::{Stage, StageFutureExt};
use pagefork_store_client::{Client, OwnerWriter, Snapshot, TenantQuota};
use pagefork_types::{Error, ErrorCode, Lsn, PageNumber, Result, error};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time;
use tokio_util::sync::CancellationToken;

use crate::{
    backends::ClientBackends,
    branch_state::{BranchState, Head},
    commit_queues::Commits,
    cpu_meter::CpuMeter,
    pending_prefetches::PendingPrefetches,
    pinning::leave_pinned_thread,
    policy::PersistPolicy,
    prefetch::{RegionDetector, ScanDetector},
};

const RETRY_TIMEOUT: Duration = Duration::from_secs(120);
const RETRY_DELAY: Duration = Duration::from_millis(50);

/// An image is identified by its content, so all users in the process share it.
pub(crate) static BASE_IMAGES: LazyLock<BaseImageCache> = LazyLock::new(Default::default);

pub(crate) struct Branch {
    pub client: Client,
    pub quota: TenantQuota,
    pub cpu_meter: Arc<CpuMeter>,
    pub claim: OwnershipClaim,
    pub state: Mutex<BranchState>,
    pub commits: Commits,
    /// Held while a commit record is in flight, because each is built on the one before.
    pub writer: tokio::sync::Mutex<OwnerWriter<Domain>>,
    /// Held while a batch of pages is written to the disk.
    pub spill_lock: tokio::sync::Mutex<()>,
    pub backends: ClientBackends,
    pub fenced: CancellationToken,
    fence_cause: OnceLock<Error>,
    scans: Mutex<ScanDetector>,
    regions: Mutex<RegionDetector>,
    prefetches: PendingPrefetches,
}

/// The pages that one operation has fetched, each with the LSN at which it was read. The operation holds
/// them because the cache might not.
#[derive(Default)]
pub(crate) struct FetchedPages(FxHashMap<PageNumber, (Lsn, Bytes)>);

impl FetchedPages {
    fn find_page(&self, head: &Head, page_number: PageNumber) -> Option<Bytes> {
        match self.0.get(&page_number) {
            Some((lsn, page)) if *lsn >= head.get_change_lsn(page_number) => Some(page.clone()),
            _ => head.snapshot.get_cached_page(page_number),
        }
    }

    fn add_pages(&mut self, snapshot: &Snapshot, page_numbers: &[PageNumber], pages: Vec<Bytes>) {
        let lsn = snapshot.get_info().lsn;
        self.0.extend(page_numbers.iter().copied().zip(pages.into_iter().map(|page| (lsn, page))));
    }
}

/// The inner result is the operation's. The outer one fails once the branch is fenced.
pub(crate) type OperationResult<T> = Result<FileResult<T>>;

pub(crate) fn convert_file_error(error: FileError) -> Error {
    let code = match error {
        FileError::Corrupt(_) => ErrorCode::Corrupt,
        FileError::NoSpace => ErrorCode::StorageFull,
        _ => ErrorCode::Internal,
    };
    Error::new(code, error.to_string())
}

pub(crate) async fn open_file_system(
    head: &Head,
    budget: &Arc<MemoryBudget>,
) -> Result<FileSystem> {
    let page_size = head.snapshot.get_info().layout.page_size;
    if page_size as usize != PAGE_SIZE {
        return Err(error!(InvalidArgument, "page_size={page_size}, expected {PAGE_SIZE}"));
    }
    let mut fetched = FetchedPages::default();
    loop {
        match FileSystem::open(budget.clone(), &BASE_IMAGES, &|number| {
            fetched.find_page(head, number)
        }) {
            Err(FileError::MissingPages(numbers)) => {
                let pages = head.snapshot.read_pages(numbers.iter().copied()).await?;
                fetched.add_pages(&head.snapshot, &numbers, pages);
            }
            result => return result.map_err(convert_file_error),
        }
    }
}

impl Branch {
    pub fn new(
        client: Client,
        claim: OwnershipClaim,
        info: &OwnerInfo,
        state: BranchState,
    ) -> Self {
        let quota = client.get_tenant_quota(claim.tenant_id);
        Self {
            writer: OwnerWriter::new(client.clone(), claim, info.branch_name.clone()).into(),
            cpu_meter: CpuMeter::new(quota.clone()),
            quota,
            client,
            claim,
            state: Mutex::new(state),
            commits: Commits::default(),
            spill_lock: Default::default(),
            backends: ClientBackends::default(),
            fenced: CancellationToken::new(),
            fence_cause: OnceLock::new(),
            scans: Mutex::default(),
            regions: Mutex::default(),
            prefetches: PendingPrefetches::default(),
        }
    }

    /// Makes every operation fail from now on. Returns the first cause.
    pub fn fence_branch(&self, cause: Error) -> Error {
        let cause = self.fence_cause.get_or_init(|| cause).clone();
        self.fenced.cancel();
        self.commits.fail_waiters(&cause);
        cause
    }

    pub fn check_is_unfenced(&self) -> Result<()> {
        self.fence_cause.get().cloned().map_or(Ok(()), Err)
    }

    pub async fn wait_until_fenced(&self) -> Error {
        self.fenced.cancelled().await;
        self.check_is_unfenced().expect_err("a fenced branch has a cause")
    }

    /// Repeats `attempt` while its error is transient. Any final error fences the branch. That ends
    /// all its sessions, so an outage has no timeout.
    pub async fn retry_or_fence<T, F: Future<Output = Result<T>>>(
        &self,
        attempt: impl FnMut() -> F,
    ) -> Result<T> {
        use ErrorCode::{OutcomeUnknown, QuotaExceeded, StorageFull, Unavailable};
        let outage_codes = [OutcomeUnknown, QuotaExceeded, StorageFull, Unavailable];
        self.retry_request(attempt, &outage_codes).await.map_err(|error| self.fence_branch(error))
    }

    /// Repeats `attempt` while its error is transient: without a timeout for `outage_codes`, and otherwise
    /// for up to [`RETRY_TIMEOUT`].
    pub async fn retry_request<T, F: Future<Output = Result<T>>>(
        &self,
        mut attempt: impl FnMut() -> F,
        outage_codes: &[ErrorCode],
    ) -> Result<T> {
        use ErrorCode::{
            HeadMoved, InvalidArgument, TenantNotFound, TimelineReplaced, TooLarge, Unauthenticated,
        };
        let mut deadline = Instant::now() + RETRY_TIMEOUT;
        loop {
            let error = match self.fenced.run_until_cancelled(attempt()).await {
                Some(Ok(output)) => return Ok(output),
                Some(Err(error)) => error,
                None => return Err(self.wait_until_fenced().await),
            };
            let is_final = matches!(
                error.code,
                HeadMoved
                    | TimelineReplaced
                    | TenantNotFound
                    | InvalidArgument
                    | TooLarge
                    | Unauthenticated
            );
            if outage_codes.contains(&error.code) {
                deadline = Instant::now() + RETRY_TIMEOUT;
                self.state.lock().operation_count += 1;
            } else if is_final || Instant::now() > deadline {
                return Err(error);
            }
            time::sleep(RETRY_DELAY).await;
        }
    }

    /// Fails with `MissingPages` instead of waiting.
    pub fn try_operation<T>(
        &self,
        fetched: &FetchedPages,
        operation: impl FnOnce(&mut FileSystem, &mut PersistPolicy, PageSource<'_>) -> FileResult<T>,
    ) -> OperationResult<T> {
        self.check_is_unfenced()?;
        let BranchState { file_system, head, policy, operation_count, .. } =
            &mut *self.state.lock();
        *operation_count += 1;
        match operation(file_system, policy, &|number| fetched.find_page(head, number)) {
            Err(error @ (FileError::Spill(_) | FileError::Corrupt(_))) => {
                Err(self.fence_branch(convert_file_error(error)))
            }
            result => Ok(result),
        }
    }

    /// Repeats `operation` until it has all its pages.
    pub async fn run_operation<T>(
        &self,
        operation: impl Fn(&mut FileSystem, &mut PersistPolicy, PageSource<'_>) -> FileResult<T>,
    ) -> OperationResult<T> {
        let mut fetched = FetchedPages::default();
        loop {
            let page_numbers = match self.try_operation(&fetched, &operation)? {
                Err(FileError::MissingPages(page_numbers)) => page_numbers,
                result => return Ok(result),
            };
            leave_pinned_thread().await;
            let fetch = self.retry_or_fence(|| self.fetch_pages(&page_numbers));
            let (snapshot, pages) = Box::pin(fetch).await?;
            fetched.add_pages(&snapshot, &page_numbers, pages);
        }
    }

    pub async fn run_transaction<T>(
        &self,
        operation: impl Fn(&mut Transaction<'_>) -> FileResult<T>,
    ) -> OperationResult<T> {
        self.run_operation(|file_system, _, source| file_system.run_transaction(source, &operation))
            .await
    }

    pub async fn read_root_file(&self, name: &str) -> Result<Option<Vec<u8>>> {
        let read = self.run_transaction(|files| {
            let Some(file) = files.find_file(InodeId::ROOT, name.as_bytes())? else {
                return Ok(None);
            };
            Ok(Some(files.read_file(file.inode_id, 0, PAGE_SIZE as u32)?.concat()))
        });
        read.await?.map_err(convert_file_error)
    }

    pub async fn write_root_file(&self, name: &str, content: &[u8]) -> Result<()> {
        let write = self.run_transaction(|files| {
            let file = match files.find_file(InodeId::ROOT, name.as_bytes())? {
                Some(file) => file,
                None => files.create_file(InodeId::ROOT, name.as_bytes(), false)?,
            };
            files.set_file_size(file.inode_id, content.len() as u64)?;
            files.write_file(file.inode_id, 0, content)
        });
        write.await?.map_err(convert_file_error)
    }

    pub fn get_snapshot(&self) -> Snapshot {
        self.state.lock().head.snapshot.clone()
    }

    async fn fetch_pages(&self, page_numbers: &[PageNumber]) -> Result<(Snapshot, Vec<Bytes>)> {
        for &page_number in page_numbers {
            self.prefetches.wait_for_page(page_number).count_as(Stage::PageRead).await;
        }
        let snapshot = self.get_snapshot();
        if let &[page_number] = page_numbers
            && snapshot.get_cache_entry(page_number).is_none()
            && let Some(region) = { self.regions.lock().record_miss(page_number) }
        {
            self.start_prefetch(region.filter(|&other| other != page_number).collect());
        }
        let pages = snapshot.read_pages(page_numbers.iter().copied()).await?;
        Ok((snapshot, pages))
    }

    fn start_prefetch(&self, page_numbers: Vec<PageNumber>) {
        self.prefetches.start_prefetch(&self.get_snapshot(), &self.cpu_meter, page_numbers);
    }

    /// Fetches what a scan needs soon after this read.
    pub fn prefetch_for_scan(&self, id: InodeId, offset: u64, length: u32) {
        let range = self.scans.lock().record_read(id, offset, length);
        range.into_iter().for_each(|range| self.prefetch_range(id, range));
    }

    pub fn prefetch_range(&self, id: InodeId, bytes: Range<u64>) {
        let result = self.try_operation(&FetchedPages::default(), |file_system, _, source| {
            file_system.run_transaction(source, |files| files.list_stored_pages(id, bytes))
        });
        if let Ok(Ok(page_numbers) | Err(FileError::MissingPages(page_numbers))) = result {
            self.start_prefetch(page_numbers);
        }
    }
}
