//! Lists the versions and discards of one segment, in requests and responses of bounded size.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use pagefork_protocol::backup::{IntervalChanges, ListReplicaVersions, ListVersions};
use pagefork_types::{Lsn, NodeId, SegmentKey};

use crate::{
    cluster::{has_error_code, send_read},
    tenant_backup::PinnedTenant,
    tree::find_timeline,
};

/// Large, because each request scans the segment's indexes.
const MAX_POSITIONS_PER_REQUEST: usize = 16_384;
const MAX_LISTING_ATTEMPTS: usize = 3;

#[derive(Debug, thiserror::Error)]
#[error("the replica on node_id={0} failed or moved during the listing of its versions")]
struct ReplicaChange(NodeId);

impl PinnedTenant {
    /// Returns the changes by the index of the position that ends their interval.
    pub async fn list_changes(
        &self,
        segment: SegmentKey,
        wait_lsn: Lsn,
    ) -> Result<BTreeMap<usize, IntervalChanges>> {
        for _ in 1..MAX_LISTING_ATTEMPTS {
            match self.list_replica_changes(segment, wait_lsn).await {
                Err(error) if error.is::<ReplicaChange>() => {}
                result => return result,
            }
        }
        self.list_replica_changes(segment, wait_lsn).await
    }

    /// A discard is collected together with the versions that it masks, and a listing with such a version but
    /// without its discard would be wrong. So all requests go to one replica, and later positions come first.
    async fn list_replica_changes(
        &self,
        segment: SegmentKey,
        wait_lsn: Lsn,
    ) -> Result<BTreeMap<usize, IntervalChanges>> {
        let (positions, description) = (&self.tree.positions, &self.pin.tenant);
        let (mut all_changes, mut node_id) = (BTreeMap::<_, IntervalChanges>::new(), None);
        for start in (0..positions.len()).step_by(MAX_POSITIONS_PER_REQUEST).rev() {
            let end = positions.len().min(start + MAX_POSITIONS_PER_REQUEST);
            // The position before `start` only marks where the first interval begins.
            let (position_indexes, interval_ends): (Vec<_>, _) = (start.saturating_sub(1)..end)
                .map(|index| (index, (positions[index].link.id, positions[index].lsn)))
                .filter(|(_, (timeline_id, lsn))| lsn.0 > timeline_id.0)
                .unzip();
            let timelines = (positions[start..end].chunk_by(|left, right| left.link == right.link))
                .filter_map(|group| find_timeline(description, group[0].link.id))
                .map(|timeline| {
                    (timeline.link, timeline.branch.as_ref().map(|_| timeline.head_lsn))
                })
                .collect();
            let pages = description.layout.get_segment_pages(segment.index);
            let request = ListVersions { segment, wait_lsn, pages, interval_ends, timelines };
            let mut listing = ListReplicaVersions { node_id, request };
            for (index, changes) in self.fetch_changes(&mut listing).await? {
                let &index =
                    position_indexes.get(index as usize).context("invalid interval index")?;
                if index >= start {
                    let entry = all_changes.entry(index).or_default();
                    entry.discards.extend(changes.discards);
                    entry.versions.extend(changes.versions);
                }
            }
            node_id = listing.node_id;
        }
        Ok(all_changes)
    }

    /// Halves the page range until each response fits, and sets `listing.node_id` to the replica that answered first.
    async fn fetch_changes(
        &self,
        listing: &mut ListReplicaVersions,
    ) -> Result<Vec<(u32, IntervalChanges)>> {
        let (mut ranges, mut all_changes) = (vec![listing.request.pages.clone()], Vec::new());
        while let Some(pages) = ranges.pop() {
            listing.request.pages = pages.clone();
            match send_read(&self.job.client, listing).await {
                Ok((node_id, changes)) => {
                    let first_node_id = *listing.node_id.get_or_insert(node_id);
                    ensure!(node_id == first_node_id, ReplicaChange(first_node_id));
                    all_changes.extend(changes);
                }
                Err(error) if has_error_code(&error, "too_large") && pages.len() > 1 => {
                    let middle = pages.start.midpoint(pages.end);
                    ranges.extend([middle..pages.end, pages.start..middle]);
                }
                Err(error) if has_error_code(&error, "position_not_retained") => {
                    return Err(error.context(
                        "a branch is unreadable; after a forced recovery, delete the branches whose \
                         reads give position_not_retained",
                    ));
                }
                Err(error) => return Err(error),
            }
        }
        Ok(all_changes)
    }
}
