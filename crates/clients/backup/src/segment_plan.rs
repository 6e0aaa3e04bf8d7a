//! Decides which of a segment's versions the previous backup already holds, and where to read the rest.

use std::collections::BTreeMap;

use pagefork_protocol::{
    backup::{IntervalChanges, PagePosition, TenantDescription},
    storage::MAX_PAGES_PER_READ,
};
use pagefork_types::{Lsn, PageNumber, TimelineId};
use rustc_hash::FxHashMap;

use crate::{
    format::{BlockLocation, Interval, ObjectId, SegmentContent, VersionList},
    tree::{Tree, find_timeline},
};

/// A pack with a smaller share of needed pages is not reused, so that a deletion can free it.
const MIN_PACK_USE_DIVISOR: u32 = 4;

type Versions = Vec<(PageNumber, Lsn)>;

/// The pages of one new block. The indexes are those of the tree's positions.
pub struct PlannedRead {
    /// The position that ends the versions' interval.
    pub owner_index: usize,
    /// A readable position that sees the versions.
    pub reader_index: usize,
    pub delta_base: Option<PagePosition>,
    pub versions: Versions,
}

/// Returns the timeline's fork point, if the backup is certain to hold all its pages. That needs a live branch.
fn find_delta_base(
    description: &TenantDescription,
    timeline_id: TimelineId,
) -> Option<PagePosition> {
    let link = find_timeline(description, timeline_id).filter(|it| it.branch.is_some())?.link;
    let parent = find_timeline(description, link.parent_id?)?;
    Some(PagePosition { timeline: parent.link, lsn: link.fork_lsn })
}

/// Returns the segment's content without the blocks to read, and those reads. `changes` has the net
/// effect of the interval that ends at each position.
pub fn plan_segment(
    description: &TenantDescription,
    tree: &Tree,
    changes: &BTreeMap<usize, IntervalChanges>,
    previous: &SegmentContent,
) -> (SegmentContent, Vec<PlannedRead>) {
    let stored_blocks: FxHashMap<(PageNumber, Lsn), &BlockLocation> = (previous.intervals.iter())
        .flat_map(|(&(timeline_id, _), interval)| {
            let has_base = find_delta_base(description, timeline_id).is_some();
            interval.blocks.iter().filter(move |(block, _)| has_base || !block.has_deltas)
        })
        .flat_map(|(block, list)| list.list_versions().map(move |version| (version, block)))
        .collect();
    let visible_versions: Vec<_> =
        changes.keys().map(|&index| (index, find_readers(tree, changes, index))).collect();

    let mut use_counts = FxHashMap::<ObjectId, u32>::default();
    for (_, versions) in visible_versions.iter().flat_map(|(_, readers)| readers) {
        for block in versions.iter().filter_map(|version| stored_blocks.get(version)) {
            *use_counts.entry(block.pack_id).or_default() += 1;
        }
    }
    let mut content = SegmentContent::default();
    content.pack_page_counts.extend(previous.pack_page_counts.iter().filter(|(id, page_count)| {
        use_counts.get(*id).is_some_and(|count| count * MIN_PACK_USE_DIVISOR >= **page_count)
    }));

    let mut reads = Vec::new();
    for (owner_index, readers) in visible_versions {
        let position = &tree.positions[owner_index];
        let delta_base = find_delta_base(description, position.link.id);
        let mut reused_blocks = BTreeMap::<BlockLocation, Versions>::new();
        for (reader_index, mut versions) in readers {
            versions.retain(|version| {
                let block = (stored_blocks.get(version))
                    .filter(|block| content.pack_page_counts.contains_key(&block.pack_id));
                block
                    .map(|&&block| reused_blocks.entry(block).or_default().push(*version))
                    .is_none()
            });
            reads.extend(versions.chunks(MAX_PAGES_PER_READ).map(|versions| PlannedRead {
                owner_index,
                reader_index,
                delta_base,
                versions: versions.to_vec(),
            }));
        }
        let encode_block = |(block, mut versions): (_, Versions)| {
            versions.sort_unstable();
            (block, VersionList::new(&versions))
        };
        let interval = Interval {
            discards: changes[&owner_index].discards.clone(),
            blocks: reused_blocks.into_iter().map(encode_block).collect(),
        };
        content.intervals.insert((position.link.id, position.lsn), interval);
    }
    (content, reads)
}

/// Assigns each version of the interval that ends at `owner_index` to one readable position that sees
/// it. A version that none sees is left out.
fn find_readers(
    tree: &Tree,
    changes: &BTreeMap<usize, IntervalChanges>,
    owner_index: usize,
) -> Vec<(usize, Versions)> {
    let versions = &changes[&owner_index].versions;
    let mut is_assigned = vec![false; versions.len()];
    let mut readers = Vec::new();
    // Each entry is a position, and the indexes of the versions that its predecessor sees.
    let mut stack = vec![(owner_index, std::rc::Rc::new(Vec::from_iter(0..versions.len())))];
    while let Some((index, candidates)) = stack.pop() {
        let masking_changes = changes.get(&index).filter(|_| index != owner_index);
        let is_visible = |&version_index: &usize| {
            !is_assigned[version_index]
                && masking_changes.is_none_or(|it| !is_changed(it, versions[version_index].0))
        };
        let visible_indexes: Vec<_> = candidates.iter().copied().filter(is_visible).collect();
        if visible_indexes.is_empty() {
            continue;
        }
        if tree.positions[index].is_readable() {
            visible_indexes.iter().for_each(|&version_index| is_assigned[version_index] = true);
            readers.push((index, visible_indexes.iter().map(|&it| versions[it]).collect()));
        } else {
            let visible_indexes = std::rc::Rc::new(visible_indexes);
            stack.extend(tree.list_successors(index).map(|next| (next, visible_indexes.clone())));
        }
    }
    readers
}

fn is_changed(changes: &IntervalChanges, page_number: PageNumber) -> bool {
    let discard_index = changes.discards.partition_point(|range| range.end <= page_number);
    changes.discards.get(discard_index).is_some_and(|range| range.contains(&page_number))
        || changes.versions.binary_search_by_key(&page_number, |version| version.0).is_ok()
}
