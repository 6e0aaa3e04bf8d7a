//! The restorable timelines without children. Nothing changes such a timeline until its undelete or purge, so
//! it is stored as one row of a [`PackedMap`], together with its history.
//!
//! Invariant: a timeline is either here or in `Tenant::timelines`, and its parent is always in `Tenant::timelines`.

use std::sync::Arc;

use arcstr::ArcStr;
use pagefork_protocol::{retention::TimelineLink, tenant::TimelineAttributes};
use pagefork_types::{BranchId, Lsn, TimelineId, Timestamp, codec};
use serde::{Deserialize, Serialize};

use crate::{
    RulesVersion, Tenant,
    head_index::{HeadEntry, MAX_BLOCK_ENTRY_COUNT},
    name_history::AmbiguousRange,
    packed_map::{Key, PackedMap, Row},
    timelines::{Branch, BranchState, CommitState, Timeline},
};

const VALUE_COUNT: usize = 18;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct PackedTimelines {
    rows: PackedMap<VALUE_COUNT>,
}

/// The fields that are not numbers. Those that adjacent rows usually share come first.
#[derive(Serialize, Deserialize)]
struct Payload {
    was_replaced: bool,
    undelete_lsn: Option<Lsn>,
    ambiguous_ranges: Vec<AmbiguousRange>,
    parent_name: Option<ArcStr>,
    name: ArcStr,
    /// For each [`HeadEntry`], the result of [`encode_history`].
    history: Vec<[i64; 4]>,
}

fn create_key(timeline_id: TimelineId) -> Key {
    Key::new("", [timeline_id.0, 0])
}

/// Encodes each entry as its differences from the previous one, and the first as those from the fork point.
fn encode_history(timeline: &Timeline, entries: &[HeadEntry]) -> Vec<[i64; 4]> {
    let mut previous = (timeline.link.fork_lsn, timeline.fork_attributes);
    let encode_entry = |&(lsn, (base_lsn, attributes)): &HeadEntry| {
        let (previous_lsn, previous_attributes) =
            std::mem::replace(&mut previous, (lsn, attributes));
        [
            base_lsn.0.wrapping_sub(previous_lsn.0),
            lsn.0.wrapping_sub(base_lsn.0.max(timeline.link.id.0)),
            u64::from(attributes.page_count).wrapping_sub(previous_attributes.page_count.into()),
            attributes.engine_tag.wrapping_sub(previous_attributes.engine_tag),
        ]
        .map(u64::cast_signed)
    };
    entries.iter().map(encode_entry).collect()
}

fn decode_history(
    link: TimelineLink,
    mut attributes: TimelineAttributes,
    history: &[[i64; 4]],
) -> Vec<HeadEntry> {
    let mut lsn = link.fork_lsn;
    let decode_entry = |&[base_distance, lsn_distance, page_count_change, tag_change]: &[i64;
                             4]| {
        let base_lsn = Lsn(lsn.0.wrapping_add_signed(base_distance));
        lsn = Lsn(base_lsn.0.max(link.id.0).wrapping_add_signed(lsn_distance));
        attributes.page_count = attributes.page_count.wrapping_add(page_count_change as u32);
        attributes.engine_tag = attributes.engine_tag.wrapping_add_signed(tag_change);
        (lsn, (base_lsn, attributes))
    };
    history.iter().map(decode_entry).collect()
}

/// Stores a value relative to another of the timeline where that makes adjacent rows similar, and an optional
/// value as 0 or its successor. Omits the owner, which an undelete clears, and the list of written pages, which
/// only lets caches share pages with the parent.
fn encode_row(mut timeline: Timeline, history: &[HeadEntry]) -> Row<VALUE_COUNT> {
    let history = encode_history(&timeline, history);
    let branch = timeline.branch.take().expect("a restorable timeline has a branch");
    let Timeline { link, created_at, fork_attributes, .. } = timeline;
    let BranchState::Restorable { was_replaced, deleted_at, until } = branch.state else {
        unreachable!("timeline_id={} is restorable", link.id)
    };
    let commits = timeline.get_commits_mut();
    let encode_option = |value: Option<u64>| value.map_or(0, |value| value + 1);
    let values = [
        created_at.0,
        deleted_at.0.wrapping_sub(created_at.0),
        commits.head_lsn.0.wrapping_sub(link.id.0),
        commits.written_bytes,
        link.fork_lsn.0,
        encode_option(link.parent_id.map(|id| id.0)),
        encode_option(branch.parent_id.get_value()),
        encode_option(branch.creator.get_value()),
        encode_option(commits.transaction_lsn.map(|lsn| lsn.0)),
        fork_attributes.page_count.into(),
        fork_attributes.engine_tag,
        commits.head_attributes.page_count.into(),
        commits.head_attributes.engine_tag.wrapping_sub(fork_attributes.engine_tag),
        commits.initial_collected_bytes,
        commits.retained_from.0.wrapping_sub(link.fork_lsn.0),
        until.0.wrapping_sub(deleted_at.0),
        link.id.0.wrapping_sub(branch.id.0),
        created_at.0.wrapping_sub(branch.created_at.0),
    ];
    let payload = Payload {
        was_replaced,
        undelete_lsn: commits.undelete_lsn,
        ambiguous_ranges: std::mem::take(&mut commits.ambiguous_ranges),
        parent_name: branch.parent_name,
        name: branch.name,
        history,
    };
    Row { key: create_key(link.id), values, payload: codec::encode(&payload) }
}

/// Returns the timeline and its history as they would be if `advance_cutoff` had visited them up to `cutoff_lsn`.
fn decode_row(row: &Row<VALUE_COUNT>, cutoff_lsn: Lsn) -> (Timeline, Vec<HeadEntry>) {
    let [
        created_at,
        lifetime,
        head_distance,
        written_bytes,
        fork_lsn,
        parent_timeline_id,
        parent_branch_id,
        creator,
        transaction_lsn,
        fork_page_count,
        fork_tag,
        head_page_count,
        tag_change,
        initial_collected_bytes,
        retained_distance,
        retention_period,
        branch_id_distance,
        branch_age,
    ] = row.values;
    let payload: Payload = codec::decode(&row.payload).expect("encode_row wrote the payload");
    let decode_option = |value: u64| value.checked_sub(1);
    let link = TimelineLink {
        id: TimelineId(row.key.numbers[0]),
        parent_id: decode_option(parent_timeline_id).map(TimelineId),
        fork_lsn: Lsn(fork_lsn),
    };
    let fork_attributes =
        TimelineAttributes { page_count: fork_page_count as u32, engine_tag: fork_tag };
    let head_lsn = Lsn(link.id.0.wrapping_add(head_distance));
    let mut history = decode_history(link, fork_attributes, &payload.history);
    let mut retained_from = Lsn(fork_lsn.wrapping_add(retained_distance));
    if history.first().is_some_and(|&(lsn, _)| lsn <= cutoff_lsn) {
        history.retain(|&(lsn, _)| lsn > cutoff_lsn);
        retained_from = history.first().map_or(head_lsn, |&(_, (base_lsn, _))| base_lsn);
    }
    let commits = CommitState {
        head_lsn,
        head_attributes: TimelineAttributes {
            page_count: head_page_count as u32,
            engine_tag: fork_tag.wrapping_add(tag_change),
        },
        retained_from,
        written_bytes,
        written_pages: (link.parent_id.is_some() && head_lsn == link.fork_lsn).then(Vec::new),
        owner: None,
        undelete_lsn: payload.undelete_lsn,
        ambiguous_ranges: payload.ambiguous_ranges,
        transaction_lsn: decode_option(transaction_lsn).map(Lsn),
        initial_collected_bytes,
    };
    let deleted_at = Timestamp(created_at.wrapping_add(lifetime));
    let until = Timestamp(deleted_at.0.wrapping_add(retention_period));
    let branch = Branch {
        id: BranchId(link.id.0.wrapping_sub(branch_id_distance)),
        name: payload.name,
        parent_name: payload.parent_name,
        parent_id: decode_option(parent_branch_id).into(),
        creator: decode_option(creator).into(),
        created_at: Timestamp(created_at.wrapping_sub(branch_age)),
        state: BranchState::Restorable { was_replaced: payload.was_replaced, deleted_at, until },
    };
    let timeline = Timeline {
        link,
        created_at: Timestamp(created_at),
        fork_attributes,
        child_count: 0,
        commits: Some(commits.into()),
        branch: Some(branch),
    };
    (timeline, history)
}

impl PackedTimelines {
    pub fn get_timeline_count(&self) -> u64 {
        self.rows.get_row_count()
    }

    /// Frees a bounded part of a purged tenant's timelines. Returns whether there were none.
    pub fn free_memory_slice(&mut self) -> bool {
        !self.rows.remove_last_block()
    }
}

impl Tenant {
    /// Returns whether the timeline has not been removed.
    pub(crate) fn has_timeline(&self, timeline_id: TimelineId) -> bool {
        self.find_timeline(timeline_id).is_some()
    }

    /// Finds any timeline that has not been removed, packed or not.
    pub(crate) fn find_timeline(&self, timeline_id: TimelineId) -> Option<Arc<Timeline>> {
        self.timelines.get(&timeline_id).cloned().or_else(|| {
            let row = self.packed_timelines.rows.find_row(&create_key(timeline_id))?;
            Some(decode_row(&row, self.retention.get_cutoff_lsn()).0.into())
        })
    }

    /// Iterates over all timelines from `start_id` on, packed or not, in the order of their IDs.
    pub(crate) fn list_timelines(
        &self,
        start_id: TimelineId,
    ) -> impl Iterator<Item = Arc<Timeline>> {
        let mut rows = self.packed_timelines.rows.list_rows(create_key(start_id)).peekable();
        let mut timelines = self.timelines.range(start_id..).peekable();
        std::iter::from_fn(move || {
            match rows
                .next_if(|row| timelines.peek().is_none_or(|(id, _)| row.key.numbers[0] < id.0))
            {
                Some(row) => Some(decode_row(&row, self.retention.get_cutoff_lsn()).0.into()),
                None => timelines.next().map(|(_, timeline)| timeline.clone()),
            }
        })
    }

    /// Returns the packed timelines below `end_id` with a commit that has left the retention window since the
    /// cutoff was `old_cutoff_lsn`. Visits only the timelines that were created before the window.
    pub(crate) fn list_packed_ids_with_expired_commits(
        &self,
        old_cutoff_lsn: Lsn,
        end_id: TimelineId,
    ) -> impl Iterator<Item = TimelineId> {
        let cutoff_lsn = self.retention.get_cutoff_lsn();
        let end_id = if old_cutoff_lsn < cutoff_lsn { end_id.0.min(cutoff_lsn.0) } else { 0 };
        (self.packed_timelines.rows.list_rows(create_key(TimelineId(0))))
            .take_while(move |row| row.key.numbers[0] < end_id)
            .filter_map(move |row| {
                let (timeline, _) = decode_row(&row, cutoff_lsn);
                let id = timeline.link.id;
                (timeline.get_retained_from() > old_cutoff_lsn.max(Lsn(id.0))).then_some(id)
            })
    }

    /// Has no effect unless the timeline is restorable and has no child or export. A history that fills a block of
    /// the `HeadIndex` stays there, because it counts against the storage quota.
    pub(crate) fn pack_timeline(&mut self, timeline_id: TimelineId, rules_version: RulesVersion) {
        let is_restorable_leaf = |timeline: &Arc<Timeline>| {
            timeline.child_count == 0
                && timeline.branch.as_ref().is_some_and(|branch| !branch.state.is_live())
        };
        if !rules_version.packs_restorable_timelines()
            || !self.timelines.get(&timeline_id).is_some_and(is_restorable_leaf)
        {
            return;
        }
        let history: Vec<_> = self
            .retention
            .list_commits(timeline_id, Lsn::MAX)
            .take(MAX_BLOCK_ENTRY_COUNT)
            .collect();
        if history.len() == MAX_BLOCK_ENTRY_COUNT {
            return;
        }
        self.retention.remove_history(timeline_id);
        let timeline =
            Arc::unwrap_or_clone(self.timelines.remove(&timeline_id).expect("the timeline exists"));
        let page_count = timeline.commits.as_deref().map_or(0, CommitState::count_charged_pages);
        self.charged_page_count = self.charged_page_count.saturating_sub(page_count);
        self.packed_timelines.rows.insert_row(&encode_row(timeline, &history));
    }

    /// Moves the timeline into `Tenant::timelines`, if it is packed.
    pub(crate) fn unpack_timeline(&mut self, timeline_id: TimelineId) {
        if !self.timelines.contains_key(&timeline_id)
            && let Some(row) = self.packed_timelines.rows.remove_row(&create_key(timeline_id))
        {
            let (timeline, history) = decode_row(&row, self.retention.get_cutoff_lsn());
            self.retention.insert_history(timeline_id, &history);
            self.timelines.insert(timeline_id, timeline.into());
            self.record_retention_change(timeline_id);
        }
    }
}
