//! Transfers a retention snapshot as the changes since an earlier one, in messages of bounded size.
//!
//! The receiver holds the tenant's timelines below some ID, as of some version. An update brings those
//! timelines to the current version, and appends the next ones. A first transfer and a later refresh
//! therefore work alike, and the tenant may change between any two messages.

use pagefork_types::{Lsn, Result, TimelineId, ensure};
use serde::{Deserialize, Serialize};

use super::{RetainedTimeline, RetentionSnapshot, TimelineLink, TimelineTable};

/// The new timelines in one response, for all of its tenants together.
pub const MAX_NEW_TIMELINES_PER_RESPONSE: usize = 65_536;

/// The receiver holds the timelines with an ID below `end_id`, as of `version`. The default holds none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetentionCursor {
    pub version: u64,
    pub end_id: TimelineId,
    /// As of `version`, the commits up to this LSN had left the retention window.
    pub cutoff_lsn: Lsn,
    /// Identifies the term of the leader that issued the cursor. No other leader accepts it, because a log
    /// that has lost entries uses their versions again.
    pub term_nonce: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetentionUpdate {
    /// The request's cursor, or the default one if the sender no longer knows the changes since then.
    pub base_cursor: RetentionCursor,
    /// The cursor for the next request.
    pub cursor: RetentionCursor,
    /// The tenant's last LSN. The snapshot is complete if `cursor.end_id` exceeds it.
    pub lsn: Lsn,
    /// The changed timelines, and then the new ones. Strictly ascending.
    pub timelines: Vec<RetainedTimeline>,
    /// Strictly ascending.
    pub removed_ids: Vec<TimelineId>,
    /// The number of the tenant's timelines, against which the receiver checks its copy.
    pub timeline_count: u64,
    /// The removed timelines that a backup still reads. Strictly ascending. Like `leases`, it is not a
    /// delta, and it is empty until the snapshot is complete.
    pub pinned_links: Vec<TimelineLink>,
    pub leases: Vec<(TimelineId, Lsn)>,
}

/// A receiver's copy of a tenant's timelines. A clone shares its memory.
#[derive(Clone, Debug, Default)]
pub struct SnapshotBuilder {
    cursor: RetentionCursor,
    timelines: TimelineTable,
}

impl SnapshotBuilder {
    pub fn get_cursor(&self) -> RetentionCursor {
        self.cursor
    }

    pub fn get_size_bytes(&self) -> usize {
        self.timelines.get_size_bytes()
    }

    /// Returns `None` if the snapshot needs another update. After an error, the builder is empty.
    pub fn apply_update(&mut self, update: RetentionUpdate) -> Result<Option<RetentionSnapshot>> {
        let RetentionUpdate { base_cursor, cursor, lsn, timeline_count, .. } = update;
        let Self { cursor: known_cursor, mut timelines } = std::mem::take(self);
        if base_cursor != known_cursor {
            ensure!(
                base_cursor == RetentionCursor::default(),
                InvalidArgument,
                "a retention update has {base_cursor:?}, but the request had {known_cursor:?}"
            );
            timelines = TimelineTable::default();
        }
        ensure!(
            update.timelines.is_sorted_by(|left, right| left.link.id < right.link.id)
                && update.pinned_links.is_sorted_by(|left, right| left.id < right.id)
                && update.removed_ids.is_sorted_by(|left, right| left < right),
            InvalidArgument,
            "the timelines of the retention update to {cursor:?} are not sorted"
        );
        timelines.apply_changes(&update.timelines, &update.removed_ids);
        let is_complete = cursor.end_id.0 > lsn.0;
        ensure!(
            !is_complete || timelines.len() as u64 == timeline_count,
            Corrupt,
            "the retention update to {cursor:?} leaves {} timelines, but timeline_count={timeline_count}",
            timelines.len()
        );
        *self = Self { cursor, timelines };
        Ok(is_complete.then(|| {
            let pinned_links = update.pinned_links.into_iter();
            let pinned_timelines = Vec::from_iter(
                pinned_links.map(|link| RetainedTimeline { link, retained_from: None }),
            );
            let mut timelines = self.timelines.clone();
            timelines.apply_changes(&pinned_timelines, &[]);
            RetentionSnapshot { version: cursor.version, lsn, timelines, leases: update.leases }
        }))
    }
}
