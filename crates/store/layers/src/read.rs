//! Page reads. They never block: a read that lacks blocks lists them, and resumes once its caller has
//! read them from the disk.

use std::sync::{Arc, atomic::Ordering};

use pagefork_platform::AlignedBuffer;
use pagefork_protocol::storage::ReadPages;
use pagefork_types::{
    PageBatch, PageBatchBuilder, PageEncoding, PageWrite, Result, TimelineId, ensure,
};

use crate::{
    FileRange, ReadError, RetentionRules, Segment,
    block_reader::{BlockReader, ReadPurpose, ReadResult},
    lineage::Ancestry,
    lookup::{Chain, ForkPoint, Layer},
    position::validate_link,
    segment::LayerStack,
    version::{Version, VersionKey},
};

/// The state of the segment that a read answers from, and its progress in it.
struct Search {
    ancestry: Ancestry,
    stack: Arc<LayerStack>,
    /// Each page's chain, after the number of its versions that are from the active layer.
    chains: Vec<(usize, Chain)>,
    /// Whether the stack's collected set has admitted the read.
    is_retained: bool,
}

pub struct PageRead<'a> {
    segment: &'a Segment,
    request: &'a ReadPages,
    reader: BlockReader,
    /// Keeps the files of missing lineage blocks from being removed.
    lineage_stack: Option<Arc<LayerStack>>,
    search: Option<Search>,
}

impl<'a> PageRead<'a> {
    pub fn new(segment: &'a Segment, request: &'a ReadPages) -> Result<Self> {
        let ReadPages { timeline, lsn, .. } = request;
        validate_link(timeline)?;
        ensure!(*lsn >= timeline.fork_lsn, PositionNotRetained, "lsn={lsn} precedes {timeline:?}");
        let (tenant_id, is_bulk, is_fallback) =
            (segment.key.tenant_id, request.is_bulk(), request.is_fallback);
        if !is_bulk && !is_fallback {
            segment.read_page_count.fetch_add(request.page_numbers.len(), Ordering::Relaxed);
        }
        let reader = BlockReader::new(
            &segment.files,
            ReadPurpose::Foreground { tenant_id, is_bulk, is_fallback },
        );
        Ok(Self { segment, request, reader, lineage_stack: None, search: None })
    }

    /// Advances every page as far as memory allows. Fails with `Unavailable`, without waiting, unless
    /// the segment is complete up to `wait_lsn`.
    pub fn continue_read(&mut self) -> Result<PageBatch, ReadError> {
        let search = match self.search.take() {
            Some(search) => search,
            None => {
                let ancestry = self.resolve_ancestry()?;
                self.begin_search(ancestry)?
            }
        };
        let Search { ancestry, stack, chains, is_retained } = self.search.insert(search);
        let (files, reader) = (&self.segment.files, &mut self.reader);
        if !*is_retained {
            let ReadPages { timeline, lsn, ref fork_point_pages, .. } = *self.request;
            let stored_set = stack.collected_set.as_ref();
            let set = stored_set.map(|set| set.load_set(files, reader)).transpose()?;
            let check_position =
                |lsn| set.as_ref().map_or(Ok(()), |set| set.check_read(ancestry, lsn));
            check_position(lsn)?;
            if !fork_point_pages.is_empty() && check_position(timeline.fork_lsn).is_ok() {
                let max_delta_bytes = self.segment.layout.page_size as usize / 2;
                for ((_, chain), &page) in chains.iter_mut().zip(fork_point_pages) {
                    chain.fork_point =
                        Some(ForkPoint { lsn: timeline.fork_lsn, page, max_delta_bytes });
                }
            }
            *is_retained = true;
        }
        let mut status = Ok(());
        for (_, chain) in chains.iter_mut() {
            match chain.search_layers(files, reader, &stack.layers, ancestry) {
                Err(ReadError::CacheMiss) => status = Err(ReadError::CacheMiss),
                result => result?,
            }
        }
        status?;

        let (mut builder, mut page) = (PageBatchBuilder::default(), Vec::new());
        for (active_count, chain) in chains.iter() {
            let Some(newest) = chain.versions.first() else { continue };
            let write = newest.as_write(chain.page_number);
            if newest.is_image() {
                builder.add_write(write);
            } else if chain.is_relative {
                // Concatenated deltas are a delta.
                page.clear();
                chain.versions.iter().rev().for_each(|it| page.extend_from_slice(&it.payload));
                builder.add_write(PageWrite { payload: &page, ..write });
            } else {
                page.resize(self.segment.layout.page_size as usize, 0);
                self.segment.reconstruct_page(chain, *active_count, ancestry, &mut page)?;
                builder.add_write(PageWrite {
                    encoding: PageEncoding::Image,
                    payload: &page,
                    ..write
                });
            }
        }
        Ok(builder.take_batch())
    }

    /// Returns what to read after a cache miss. The files exist until the read continues.
    pub fn take_missing_ranges(&mut self) -> Vec<FileRange> {
        self.reader.take_missing_ranges(&self.segment.files)
    }

    pub fn add_content(&mut self, range: FileRange, buffer: AlignedBuffer) {
        self.reader.add_window(&self.segment.files, range, buffer);
    }

    /// Like [`Self::continue_read`], and blocks on the disk instead of reporting a cache miss.
    #[cfg(any(test, feature = "tenant-model"))]
    pub fn finish_read(&mut self) -> Result<PageBatch, ReadError> {
        loop {
            match self.continue_read() {
                Err(ReadError::CacheMiss) => {}
                result => return result,
            }
            for range in self.take_missing_ranges() {
                self.add_content(range, self.segment.files.read_range(range)?);
            }
        }
    }

    fn resolve_ancestry(&mut self) -> ReadResult<Ancestry> {
        let (segment, link) = (self.segment, self.request.timeline);
        if let Some(ancestry) = segment.lineage.read().get_ancestry(link) {
            return Ok(ancestry);
        }
        let build_ancestry = || segment.lineage.write().build_ancestry(link, None);
        build_ancestry().or_else(|_| {
            let stack = self.lineage_stack.insert(segment.state.read().stack.clone());
            segment.load_lineage(stack, &mut self.reader)?;
            build_ancestry().map_err(ReadError::UnknownAncestor)
        })
    }

    fn begin_search(&self, mut ancestry: Ancestry) -> Result<Search> {
        let ReadPages { segment: key, lsn, wait_lsn, ref page_numbers, .. } = *self.request;
        ancestry.is_naive = self.segment.files.is_walk_naive.load(Ordering::Relaxed);
        let state = self.segment.state.read();
        ensure!(
            state.applied_lsn >= wait_lsn,
            Unavailable,
            "segment {key} has not reached wait_lsn={wait_lsn}"
        );
        let search_active_layer = |&page_number| {
            // No visible change follows `wait_lsn`, so the search skips every later layer.
            let mut chain = Chain::new(page_number, lsn.min(wait_lsn), None);
            chain.search_memory_layer(&state.active_layer, &ancestry);
            (chain.versions.len(), chain)
        };
        let chains = page_numbers.iter().map(search_active_layer).collect();
        Ok(Search { ancestry, stack: state.stack.clone(), chains, is_retained: false })
    }
}

impl Segment {
    /// Reconstructs the page of `chain`, whose first `active_count` versions are from the active
    /// layer. Leaves images there at intervals, so that no later read applies a long chain again.
    fn reconstruct_page(
        &self,
        chain: &Chain,
        active_count: usize,
        ancestry: &Ancestry,
        page: &mut [u8],
    ) -> Result<()> {
        let interval = self.files.options.max_run_deltas;
        let mut images: Vec<Version> = Vec::new();
        chain.reconstruct_page(page, |index, page| {
            if index + 1 < active_count && (active_count - 1 - index).is_multiple_of(interval) {
                images.push(chain.versions[index].convert_to_image(page));
            }
        })?;
        if images.is_empty() {
            return Ok(());
        }
        let mut state = self.state.write();
        for image in images {
            if let Some(step) = ancestry.find_step(TimelineId(image.lsn.0), image.lsn) {
                let key = VersionKey::new(chain.page_number, step.timeline_id, image.lsn);
                state.active_layer.replace_delta(key, image);
            }
        }
        Ok(())
    }

    /// Returns `None` if neither the segment nor `rules` knows the timeline and all its ancestors.
    /// The lineage must be loaded.
    pub(crate) fn find_ancestry(
        &self,
        timeline_id: TimelineId,
        rules: Option<&RetentionRules>,
    ) -> Option<Ancestry> {
        let lineage = self.lineage.read();
        let link = lineage.get_link(timeline_id, rules)?;
        let ancestry = lineage.get_ancestry(link);
        drop(lineage);
        ancestry.or_else(|| self.lineage.write().build_ancestry(link, rules).ok())
    }

    /// Adds the links in the layer files to the lineage, once.
    pub(crate) fn load_lineage(
        &self,
        stack: &LayerStack,
        reader: &mut BlockReader,
    ) -> ReadResult<()> {
        if self.lineage.read().is_loaded {
            return Ok(());
        }
        for layer in stack.layers.iter().filter_map(Layer::as_file) {
            self.add_links(&layer.read_links(&self.files, reader)?)?;
        }
        self.lineage.write().is_loaded = true;
        Ok(())
    }
}
