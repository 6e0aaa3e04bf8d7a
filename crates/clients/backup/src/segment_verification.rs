//! Rebuilds each position of one segment from a backup, and compares it with the digest from the source.

use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use imbl::OrdMap;
use pagefork_protocol::backup::compute_page_digest;
use pagefork_types::{PageNumber, PageRange, TenantLayout};
use roaring::RoaringBitmap;

use crate::{
    Repository,
    blocks::BlockPart,
    digests::check_digests,
    format::{ObjectKind, SegmentReference, TenantKey},
    spawn_task,
    tree::Tree,
};

const MAX_CONCURRENT_BLOCKS: usize = 16;

#[derive(Clone)]
struct Page {
    digest: u64,
    /// Kept only if the page can be the base of a delta.
    content: Option<Bytes>,
}

/// The segment at one position. A clone takes constant time.
#[derive(Clone, Default)]
struct SegmentState {
    pages: OrdMap<PageNumber, Page>,
    fork_point_pages: OrdMap<PageNumber, Page>,
    digest: u64,
}

impl SegmentState {
    fn write_page(&mut self, page_number: PageNumber, page: Page) {
        self.digest += page.digest;
        self.digest -= self.pages.insert(page_number, page).map_or(0, |former| former.digest);
    }

    fn discard_pages(&mut self, range: PageRange) {
        let page_numbers: Vec<_> = self.pages.range(range).map(|(&number, _)| number).collect();
        for page_number in page_numbers {
            self.digest -= self.pages.remove(&page_number).map_or(0, |page| page.digest);
        }
    }
}

/// Returns the number of pages.
pub async fn verify_segment(
    repository: &Arc<Repository>,
    key: TenantKey,
    layout: TenantLayout,
    tree: &Tree,
    reference: &SegmentReference,
) -> Result<u64> {
    let content = repository.read_index(key, reference.index_id).await?;
    let list_intervals = |index| content.intervals.range(tree.get_interval_keys(index));
    let (mut locations, mut delta_pages) = (Vec::new(), RoaringBitmap::new());
    for (_, interval) in tree.preorder.iter().copied().flat_map(list_intervals) {
        for (&location, versions) in &interval.blocks {
            locations.push(location);
            if location.has_deltas {
                delta_pages.extend(versions.list_versions().map(|(page_number, _)| page_number));
            }
        }
    }
    let repository = repository.clone();
    let mut batches = stream::iter(locations)
        .map(move |location| {
            let repository = repository.clone();
            spawn_task(async move { repository.read_block(key, location).await })
        })
        .buffered(MAX_CONCURRENT_BLOCKS);

    let (mut digests, mut page_count) = (vec![0; tree.positions.len()], 0);
    // Has one entry for each position whose predecessor has been visited. The last is for the next position.
    let mut predecessor_states = Vec::<SegmentState>::new();
    for &index in &tree.preorder {
        let (position, mut state) =
            (&tree.positions[index], predecessor_states.pop().unwrap_or_default());
        if tree.find_preceding_lsn(index).is_none() {
            state.fork_point_pages = state.pages.clone();
        }
        for (_, interval) in list_intervals(index) {
            interval.discards.iter().for_each(|range| state.discard_pages(range.clone()));
            for (&location, versions) in &interval.blocks {
                let batch = batches.try_next().await?.expect("each block has been requested");
                let (block, bases) =
                    (BlockPart::new(location, versions), state.fork_point_pages.clone());
                let find_base = |page_number| bases.get(&page_number)?.content.clone();
                block.visit_pages(&batch, key, layout, find_base, |write, page| {
                    let number = write.page_number;
                    let content =
                        delta_pages.contains(number).then(|| Bytes::copy_from_slice(page));
                    let digest = compute_page_digest(key.id, number, page);
                    state.write_page(number, Page { digest, content });
                })?;
                page_count += block.page_numbers.len();
            }
        }
        if let Some(attributes) = position.attributes {
            state.discard_pages(attributes.page_count..PageNumber::MAX);
        }
        digests[index] = state.digest;
        predecessor_states.extend(std::iter::repeat_n(state, tree.list_successors(index).count()));
    }
    if let Some(expected_digests) = &reference.digests {
        check_digests(tree, &digests, &expected_digests.expand_digests(tree)).with_context(
            || {
                let path = key.format_path(ObjectKind::Index, reference.index_id);
                format!("backup object {path} does not reproduce its segment")
            },
        )?;
    }
    Ok(page_count)
}
