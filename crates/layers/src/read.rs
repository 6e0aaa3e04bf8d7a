//! Page reads.

use std::sync::atomic::Ordering;

use pagefork_protocol::{retention::TimelineLink, storage::ReadPages};
use pagefork_types::{
    PageBatch, PageBatchBuilder, PageEncoding, PageWrite, Result, TimelineId, error,
};

use crate::{
    DiskAccess, ReadError, RetentionRules, Segment,
    block_reader::{BlockReader, ReadPurpose, ReadResult},
    lineage::{Ancestry, validate_link},
    lookup::{Chain, Layer},
    version::{Version, VersionKey},
};

impl Segment {
    /// Fails with `Unavailable`, without waiting, unless the segment is complete up to `wait_lsn`.
    pub fn read_pages(&self, request: &ReadPages, access: DiskAccess) -> ReadResult<PageBatch> {
        let ReadPages { timeline, lsn, wait_lsn, ref page_numbers, .. } = *request;
        validate_link(&timeline)?;
        if lsn < timeline.fork_lsn {
            return Err(error!(PositionNotRetained, "lsn={lsn} precedes {timeline:?}").into());
        }
        let mut reader = BlockReader::new(&self.files, ReadPurpose::Foreground(access));
        let mut ancestry = self.resolve_ancestry(timeline, &mut reader)?;
        ancestry.is_naive = self.files.is_walk_naive.load(Ordering::Relaxed);

        let state = self.state.read();
        if state.applied_lsn < wait_lsn {
            let key = self.key;
            return Err(
                error!(Unavailable, "segment {key} has not reached wait_lsn={wait_lsn}").into()
            );
        }
        let search_active_layer = |&page_number| {
            let mut chain = Chain::new(page_number, lsn, None);
            chain.search_memory_layer(&state.active_layer, &ancestry);
            (chain.versions.len(), chain)
        };
        let mut chains: Vec<_> = page_numbers.iter().map(search_active_layer).collect();
        let stack = state.stack.clone();
        drop(state);

        if let Some(stored_set) = &stack.retained_set {
            stored_set.load_set(&self.files, &mut reader)?.check_read(&ancestry, lsn)?;
        }
        let page_size = u64::from(self.layout.page_size);
        for (index, (_, chain)) in chains.iter_mut().enumerate() {
            let following_pages = page_numbers[index..].array_windows();
            let consecutive_count =
                following_pages.take_while(|[page, next]| next.wrapping_sub(*page) == 1).count();
            reader.read_ahead_bytes =
                (consecutive_count as u64 * page_size).min(self.files.options.step_bytes as u64);
            chain.search_layers(&self.files, &mut reader, &stack.layers, &ancestry)?;
        }

        let (mut builder, mut page) = (PageBatchBuilder::default(), Vec::new());
        for (active_count, chain) in &chains {
            let Some(newest) = chain.versions.first() else { continue };
            let write = newest.as_write(chain.page_number);
            if newest.is_image() {
                builder.add_write(write);
            } else {
                page.resize(page_size as usize, 0);
                self.reconstruct_page(chain, *active_count, &ancestry, &mut page)?;
                builder.add_write(PageWrite {
                    encoding: PageEncoding::Image,
                    payload: &page,
                    ..write
                });
            }
        }
        Ok(builder.take_batch())
    }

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

    fn resolve_ancestry(
        &self,
        link: TimelineLink,
        reader: &mut BlockReader,
    ) -> ReadResult<Ancestry> {
        if let Some(ancestry) = self.lineage.read().get_ancestry(link) {
            return Ok(ancestry);
        }
        let build_ancestry = || self.lineage.write().build_ancestry(link, None);
        build_ancestry().or_else(|_| {
            self.load_lineage(reader)?;
            build_ancestry().map_err(ReadError::UnknownAncestor)
        })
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
    pub(crate) fn load_lineage(&self, reader: &mut BlockReader) -> ReadResult<()> {
        if self.lineage.read().is_loaded {
            return Ok(());
        }
        let stack = self.state.read().stack.clone();
        for layer in stack.layers.iter().filter_map(Layer::as_file) {
            self.add_links(&layer.read_links(&self.files, reader)?)?;
        }
        self.lineage.write().is_loaded = true;
        Ok(())
    }
}
