//! The pages that a transaction has written. Memory holds a bounded number of them. The others are
//! in a sparse unlinked file, each at its offset in the database. Those of zeros, which SQLite writes when it frees
//! a page, are only a bitmap.

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc};

use bytes::{Bytes, BytesMut};
use pagefork_protocol::tenant::Principal;
use pagefork_store_client::{CommitBuilder, EarlyStage, Snapshot};
use pagefork_types::{PageNumber, PageRange, TenantId};
use roaring::RoaringBitmap;

use crate::{
    Permit, SqlResult, coroutine,
    early_pages::EarlyPages,
    memory::charge_buffer,
    spill_file::{ScratchSpace, SpillFile},
};

const MAX_MEMORY_BYTES: usize = 2 << 20;
/// The most consecutive pages in one system call.
const MAX_PAGES_PER_TRANSFER: usize = 64;
/// Each query node's change index searches a commit's discards one by one. Other pages of zeros take 40 bytes each.
const MAX_DISCARD_COUNT: usize = 48;
const MIN_DISCARDED_PAGE_COUNT: u64 = 64;

pub(crate) struct DirtyPages {
    space: Arc<ScratchSpace>,
    tenant_id: TenantId,
    page_size: usize,
    /// Takes precedence over `file`.
    memory: BTreeMap<PageNumber, Bytes>,
    memory_permit: Permit,
    file: Option<SpillFile>,
    spilled_pages: RoaringBitmap,
    /// Those of `spilled_pages` that are all zeros, whatever `file` holds.
    zero_pages: RoaringBitmap,
    /// The snapshot's page count. Only pages from this one on are staged early.
    base_page_count: PageNumber,
    early_pages: EarlyPages,
    /// While it is `Some`, receives the number of each page that is written or modified.
    pub change_log: Option<RoaringBitmap>,
}

impl DirtyPages {
    pub fn new(space: Arc<ScratchSpace>, tenant_id: TenantId, page_size: usize) -> Self {
        Self {
            memory_permit: space.memory_budget.create_permit(tenant_id),
            space,
            tenant_id,
            page_size,
            memory: BTreeMap::new(),
            file: None,
            spilled_pages: RoaringBitmap::new(),
            zero_pages: RoaringBitmap::new(),
            base_page_count: 0,
            early_pages: EarlyPages::default(),
            change_log: None,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.memory.is_empty() && self.spilled_pages.is_empty()
    }

    pub fn contains_page(&self, page_number: PageNumber) -> bool {
        self.memory.contains_key(&page_number) || self.spilled_pages.contains(page_number)
    }

    /// May return a number twice.
    pub fn list_page_numbers(&self) -> impl Iterator<Item = PageNumber> {
        self.memory.keys().copied().chain(&self.spilled_pages)
    }

    /// Passes the pages to `modify`, which returns whether it has changed one. May skip pages of zeros. Copies no
    /// page that is in memory.
    pub fn modify_pages(
        &mut self,
        modify: impl Fn(PageNumber, &mut [u8]) -> bool,
    ) -> SqlResult<()> {
        let mut modify = |page_number, page: &mut [u8]| {
            let is_changed = modify(page_number, page);
            if is_changed {
                self.early_pages.invalidate_pages(page_number..page_number + 1);
                self.change_log.as_mut().map(|change_log| change_log.insert(page_number));
            }
            is_changed
        };
        for (&page_number, page) in &mut self.memory {
            let mut bytes = BytesMut::from(std::mem::take(page));
            modify(page_number, &mut bytes);
            *page = bytes.freeze();
        }
        let Some(file) = &mut self.file else { return Ok(()) };
        let mut buffer = vec![0; MAX_PAGES_PER_TRANSFER * self.page_size];
        for run in split_into_runs((&self.spilled_pages - &self.zero_pages).into_iter()) {
            coroutine::move_to_background()?;
            let offset = u64::from(run.start) * self.page_size as u64;
            let buffer = &mut buffer[..run.len() * self.page_size];
            file.read_exact_at(buffer, offset)?;
            let pages = run.zip(buffer.chunks_mut(self.page_size));
            if pages.fold(false, |is_changed, (number, page)| is_changed | modify(number, page)) {
                file.write_all_at(buffer, offset)?;
            }
            coroutine::yield_if_due()?;
        }
        Ok(())
    }

    pub fn read_page(&self, page_number: PageNumber) -> SqlResult<Option<Bytes>> {
        if let Some(page) = self.memory.get(&page_number) {
            return Ok(Some(page.clone()));
        }
        let Some(file) = self.file.as_ref().filter(|_| self.spilled_pages.contains(page_number))
        else {
            return Ok(None);
        };
        let mut page = vec![0; self.page_size];
        if !self.zero_pages.contains(page_number) {
            coroutine::move_to_background()?;
            file.read_exact_at(&mut page, self.get_offset(page_number))?;
        }
        Ok(Some(page.into()))
    }

    pub fn write_page(&mut self, page_number: PageNumber, page: Bytes) -> SqlResult<()> {
        // A commit that has come this far must not fail for lack of memory.
        let is_refused =
            charge_buffer(&mut self.memory_permit, self.memory.len() * self.page_size).is_err();
        self.early_pages.invalidate_pages(page_number..page_number + 1);
        self.memory.insert(page_number, page);
        if let Some(change_log) = &mut self.change_log {
            change_log.insert(page_number);
        }
        if is_refused || self.memory.len() * self.page_size > MAX_MEMORY_BYTES {
            self.spill_pages()?;
        }
        Ok(())
    }

    pub fn remove_page(&mut self, page_number: PageNumber) {
        self.early_pages.invalidate_pages(page_number..page_number + 1);
        self.memory.remove(&page_number);
        self.spilled_pages.remove(page_number);
        self.zero_pages.remove(page_number);
    }

    /// Begins a transaction on a snapshot of `base_page_count` pages.
    pub fn clear(&mut self, base_page_count: PageNumber) {
        self.truncate(0);
        (self.base_page_count, self.early_pages) = (base_page_count, EarlyPages::default());
        self.file = None;
        self.memory_permit.shrink_to(0);
    }

    /// Forgets the pages from `page_count` on.
    pub fn truncate(&mut self, page_count: PageNumber) {
        self.early_pages.invalidate_pages(page_count..PageNumber::MAX);
        self.memory.split_off(&page_count);
        self.spilled_pages.remove_range(page_count..);
        self.zero_pages.remove_range(page_count..);
    }

    /// Returns the ranges of written pages that a commit should discard, because most of them are zeros.
    pub fn choose_discards(&mut self) -> SqlResult<Vec<PageRange>> {
        if self.file.is_none() {
            return Ok(Vec::new());
        }
        self.spill_pages()?;
        let (mut discards, mut pages) = (Vec::new(), self.spilled_pages.iter());
        while let Some(run) = pages.next_range() {
            let range = *run.start()..run.end() + 1;
            if (range.len() as u64) < MIN_DISCARDED_PAGE_COUNT {
                continue;
            }
            let zero_count = self.zero_pages.range_cardinality(range.clone());
            if zero_count >= MIN_DISCARDED_PAGE_COUNT.max(range.len() as u64 / 2) {
                discards.push((Reverse(zero_count), range));
            }
        }
        discards.sort_by_key(|(zero_count, _)| *zero_count);
        Ok(discards.into_iter().take(MAX_DISCARD_COUNT).map(|(_, range)| range).collect())
    }

    /// Stages spilled pages in the background, for a commit on `base`.
    pub fn stage_early_pages(&mut self, base: &Snapshot, principal: Principal) {
        let Some(file) = &self.file else { return };
        let start_stage = || EarlyStage::start(base.clone(), principal, file.create_reader());
        self.early_pages.send_runs(self.page_size, start_stage);
    }

    /// Returns the stage of [`Self::stage_early_pages`] and its pages, unless one of them has changed since.
    pub fn take_early_stage(&mut self) -> Option<(EarlyStage, RoaringBitmap)> {
        self.early_pages.take_stage()
    }

    /// Passes the pages to `builder` in ascending order, except `staged_pages` and those of zeros that `discards`
    /// cover. If any page was spilled, it can be called again.
    pub fn drain_into(
        &mut self,
        builder: &mut CommitBuilder,
        discards: &[PageRange],
        staged_pages: &RoaringBitmap,
    ) -> SqlResult<()> {
        if self.file.is_none() {
            return write_pages(builder, std::mem::take(&mut self.memory));
        }
        self.spill_pages()?;
        let mut discarded_pages = RoaringBitmap::new();
        for range in discards {
            discarded_pages.insert_range(range.clone());
        }
        let page_numbers =
            &self.spilled_pages - (discarded_pages & &self.zero_pages) - staged_pages;
        builder.set_page_count(page_numbers.len());
        let file = self.file.as_ref().expect("pages were spilled");
        let mut buffer = vec![0; MAX_PAGES_PER_TRANSFER * self.page_size];
        for run in split_into_runs(page_numbers.into_iter()) {
            let buffer = &mut buffer[..run.len() * self.page_size];
            if self.zero_pages.range_cardinality(run.clone()) > 0 {
                buffer.fill(0);
            }
            for part in split_into_runs(run.clone().filter(|&it| !self.zero_pages.contains(it))) {
                let start = (part.start - run.start) as usize * self.page_size;
                let buffer = &mut buffer[start..][..part.len() * self.page_size];
                file.read_exact_at(buffer, self.get_offset(part.start))?;
            }
            // Separate allocations, because the page cache may keep any one of them.
            let pages = buffer.chunks(self.page_size).map(Bytes::copy_from_slice);
            write_pages(builder, run.zip(pages))?;
            coroutine::yield_if_due()?;
        }
        Ok(())
    }

    fn spill_pages(&mut self) -> SqlResult<()> {
        coroutine::move_to_background()?;
        if self.file.is_none() {
            self.file = Some(self.space.create_file(self.tenant_id)?);
        }
        let mut buffer = vec![0; self.page_size];
        for (page_number, _) in self.memory.extract_if(.., |_, page| *page == buffer) {
            self.spilled_pages.insert(page_number);
            self.zero_pages.insert(page_number);
        }
        let page_count =
            self.spilled_pages.len() - self.zero_pages.len() + self.memory.len() as u64;
        let file = self.file.as_mut().expect("the file exists");
        file.reserve_space(page_count * self.page_size as u64)?;
        for run in split_into_runs(self.memory.keys().copied()) {
            buffer.clear();
            self.memory.range(run.clone()).for_each(|(_, page)| buffer.extend_from_slice(page));
            let offset = self.get_offset(run.start);
            self.file.as_mut().expect("the file exists").write_all_at(&buffer, offset)?;
            self.zero_pages.remove_range(run.clone());
            self.spilled_pages.insert_range(run);
        }
        for (&page_number, page) in self.memory.range(self.base_page_count..) {
            self.early_pages.add_spilled_page(page_number, page);
        }
        self.memory.clear();
        Ok(())
    }

    fn get_offset(&self, page_number: PageNumber) -> u64 {
        u64::from(page_number) * self.page_size as u64
    }
}

fn write_pages(
    builder: &mut CommitBuilder,
    pages: impl IntoIterator<Item = (PageNumber, Bytes), IntoIter: Send>,
) -> SqlResult<()> {
    let pages = pages.into_iter();
    coroutine::block_until_interrupted(async {
        for (page_number, page) in pages {
            builder.write_page(page_number, page).await?;
        }
        Ok(())
    })?
}

/// Groups ascending page numbers into ranges of at most `MAX_PAGES_PER_TRANSFER`.
fn split_into_runs(
    page_numbers: impl Iterator<Item = PageNumber>,
) -> impl Iterator<Item = PageRange> {
    let mut page_numbers = page_numbers.peekable();
    std::iter::from_fn(move || {
        let start = page_numbers.next()?;
        let mut run = start..start + 1;
        while run.len() < MAX_PAGES_PER_TRANSFER && page_numbers.next_if_eq(&run.end).is_some() {
            run.end += 1;
        }
        Some(run)
    })
}
