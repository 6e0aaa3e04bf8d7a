//! Obtains the digest of each readable position in one segment from the storage nodes.
//!
//! They compute digests from the pages that a query would read, so a digest does not depend on which versions
//! and discards the backup has stored. A new position is compared with a nearby one whose digest is known,
//! and the storage node reads only the pages that may differ between the two.

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, stream::FuturesUnordered};
use pagefork_protocol::{
    backup::{ComparePositions, Comparison, DigestDifferences, PagePosition},
    verification::DigestRange,
};
use pagefork_sdk::ApiClient;
use pagefork_types::{Lsn, PageNumber, PageRange, SegmentKey, TenantId};
use tokio::sync::Semaphore;

use crate::{
    cluster::send_read,
    format::Manifest,
    tree::{Tree, find_timeline},
};

/// A request ends with the comparison that reaches this number of ranges.
const MAX_RANGES_PER_REQUEST: usize = 16_384;
const MAX_CONCURRENT_PARTS: usize = 4;

/// Derives the digest of one readable position. Indexes are those of the tree's positions.
struct Step {
    index: usize,
    /// The readable position that a depth-first tour of the tree passed last.
    base_index: Option<usize>,
    /// The positions whose intervals lie between the two. Each interval is in at most two steps.
    path: Vec<usize>,
    /// The index, in the previous backup's tree, of this position or of its timeline's head.
    previous_index: Option<usize>,
    /// Compares this position with that one, if the timeline has a commit between them.
    update: Option<Box<Comparison>>,
}

/// The steps are the same for each segment of a tenant.
pub struct DigestPlan(Vec<Step>);

pub struct DigestSource<'a> {
    pub client: &'a ApiClient,
    /// Each request holds one permit.
    pub permits: &'a Semaphore,
    pub segment: SegmentKey,
    pub last_write_lsn: Lsn,
    pub checksum_tenant_id: TenantId,
}

impl DigestPlan {
    pub fn new(tree: &Tree) -> Self {
        let (mut steps, mut base_index, mut path) = (Vec::new(), None, Vec::new());
        let mut current_index: Option<usize> = None;
        for &index in &tree.preorder {
            while current_index != tree.positions[index].predecessor_index {
                let exited_index = current_index.expect("the tour has entered the predecessor");
                path.push(exited_index);
                current_index = tree.positions[exited_index].predecessor_index;
                if current_index.is_none_or(|index| tree.positions[index].is_readable()) {
                    base_index = current_index;
                    path.clear();
                }
            }
            path.push(index);
            current_index = Some(index);
            if tree.positions[index].is_readable() {
                let (base_index, path) = (base_index.replace(index), std::mem::take(&mut path));
                steps.push(Step { index, base_index, path, previous_index: None, update: None });
            }
        }
        Self(steps)
    }

    /// Makes the steps start from the digests of `previous`, whose history the tenant must continue.
    pub fn add_previous_backup(&mut self, tree: &Tree, previous: &Manifest, previous_tree: &Tree) {
        for step in &mut self.0 {
            let position = tree.get_page_position(step.index);
            let (timeline, lsn) = (position.timeline, position.lsn);
            step.previous_index = previous_tree.find_readable_position(timeline.id, lsn);
            // Only a timeline's first position after the previous backup is compared with its former head.
            let is_first_later_position =
                lsn > previous.lsn && tree.get_interval(step.index).base_lsn <= Some(previous.lsn);
            if is_first_later_position
                && let Some(former) = find_timeline(&previous.description, timeline.id)
                && former.branch.is_some()
            {
                step.previous_index =
                    previous_tree.find_readable_position(timeline.id, former.head_lsn);
                step.update = Some(Box::new(Comparison {
                    position,
                    base: Some(PagePosition { timeline, lsn: former.head_lsn }),
                    path: vec![DigestRange { timeline, base_lsn: Some(previous.lsn), lsn }],
                }));
            }
        }
    }

    /// Returns a digest for each position of `tree`, which is 0 for an unreadable one. `previous_digests` has
    /// the segment's digests for the tree of [`Self::add_previous_backup`].
    pub async fn fetch_digests(
        &self,
        tree: &Tree,
        source: DigestSource<'_>,
        previous_digests: Option<Vec<u64>>,
    ) -> Result<Vec<u64>> {
        let mut digests = vec![None; tree.positions.len()];
        if let Some(previous_digests) = previous_digests {
            let mut updates = Vec::new();
            for step in &self.0 {
                digests[step.index] = step.previous_index.map(|index| previous_digests[index]);
                let update = step.update.as_deref().filter(|it| source.may_differ(&it.path[0]));
                updates.extend(update.map(|comparison| (step.index, comparison.clone())));
            }
            // If a former head is no longer retained, its position is compared with its base instead.
            for (index, difference) in source.fetch_differences(&updates, false).await? {
                digests[index] = add_difference(digests[index], difference);
            }
        }

        let mut comparisons = Vec::new();
        for step in self.0.iter().filter(|step| digests[step.index].is_none()) {
            let intervals = step.path.iter().map(|&index| tree.get_interval(index));
            let path: Vec<_> = intervals.filter(|range| source.may_differ(range)).collect();
            if !path.is_empty() {
                let position = tree.get_page_position(step.index);
                let base = step.base_index.map(|index| tree.get_page_position(index));
                comparisons.push((step.index, Comparison { position, base, path }));
            }
        }
        let mut differences = vec![0; digests.len()];
        for (index, difference) in source.fetch_differences(&comparisons, true).await? {
            let PagePosition { timeline, lsn } = tree.get_page_position(index);
            differences[index] = difference.with_context(|| {
                format!("lsn={lsn} of timeline_id={} is no longer retained", timeline.id)
            })?;
        }
        for step in &self.0 {
            let base_digest = step.base_index.and_then(|index| digests[index]).unwrap_or(0);
            digests[step.index].get_or_insert(base_digest.wrapping_add(differences[step.index]));
        }
        Ok(digests.into_iter().map(Option::unwrap_or_default).collect())
    }
}

impl DigestSource<'_> {
    /// Returns whether the segment can have a record in `range`.
    fn may_differ(&self, range: &DigestRange) -> bool {
        range.base_lsn < Some(range.lsn.min(self.last_write_lsn))
    }

    /// Returns the difference of each comparison, with the index that accompanies it.
    async fn fetch_differences(
        &self,
        comparisons: &[(usize, Comparison)],
        is_pinned: bool,
    ) -> Result<Vec<(usize, Option<u64>)>> {
        let mut differences = Vec::new();
        while differences.len() < comparisons.len() {
            let (mut batch, mut range_count) = (Vec::new(), 0);
            for (_, comparison) in &comparisons[differences.len()..] {
                batch.push(comparison.clone());
                range_count += comparison.path.len();
                if range_count >= MAX_RANGES_PER_REQUEST {
                    break;
                }
            }
            let response = self.send_comparisons(batch, 0..PageNumber::MAX, is_pinned).await?;
            differences.extend(response.differences);

            let last_index = differences.len() - 1;
            let (mut remaining_pages, mut parts) =
                (response.remaining_pages, FuturesUnordered::new());
            loop {
                while parts.len() < MAX_CONCURRENT_PARTS
                    && let Some(pages) = remaining_pages.pop()
                {
                    let batch = vec![comparisons[last_index].1.clone()];
                    parts.push(self.send_comparisons(batch, pages, is_pinned));
                }
                let Some(part) = parts.next().await.transpose()? else { break };
                differences[last_index] =
                    add_difference(differences[last_index], part.differences[0]);
                remaining_pages.extend(part.remaining_pages);
            }
        }
        Ok(comparisons.iter().map(|&(index, _)| index).zip(differences).collect())
    }

    async fn send_comparisons(
        &self,
        comparisons: Vec<Comparison>,
        pages: PageRange,
        is_pinned: bool,
    ) -> Result<DigestDifferences> {
        let Self { client, permits, segment, last_write_lsn: wait_lsn, checksum_tenant_id } = *self;
        let request = ComparePositions {
            segment,
            wait_lsn,
            checksum_tenant_id,
            is_pinned,
            pages,
            comparisons,
        };
        let _permit = permits.acquire().await?;
        let response = send_read(client, &request).await?;
        ensure!(
            (1..=request.comparisons.len()).contains(&response.differences.len()),
            "segment {segment} returned difference_count={} for comparison_count={}",
            response.differences.len(),
            request.comparisons.len()
        );
        Ok(response)
    }
}

fn add_difference(digest: Option<u64>, difference: Option<u64>) -> Option<u64> {
    Some(digest?.wrapping_add(difference?))
}

/// Fails unless each readable position of `tree` has the digest that was read at the backup's source.
pub fn check_digests(tree: &Tree, digests: &[u64], expected_digests: &[u64]) -> Result<()> {
    for ((position, digest), expected_digest) in
        tree.positions.iter().zip(digests).zip(expected_digests)
    {
        ensure!(
            !position.is_readable() || digest == expected_digest,
            "the pages at lsn={} of timeline_id={} have digest={digest:#x}, but the source had \
             digest={expected_digest:#x}",
            position.lsn,
            position.link.id
        );
    }
    Ok(())
}
