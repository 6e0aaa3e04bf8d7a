//! The restorable timelines without children. Nothing changes such a timeline until its undelete or purge, so
//! it is stored as one row of a [`PackedMap`], together with its history.

use arcstr::ArcStr;
use pagefork_protocol::{retention::TimelineLink, tenant::TimelineAttributes};
use pagefork_types::{BranchId, Lsn, TimelineId, Timestamp, codec};
use serde::{Deserialize, Serialize};

use crate::{
    branches::{
        name_history::state::AmbiguousRange,
        packed_map::{Key, PackedMap, Row},
        timeline::{Branch, BranchState, CommitState, Timeline, TimelineExtensions},
    },
    retention::head_index::HeadEntry,
};

const VALUE_COUNT: usize = 18;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct PackedTimelines {
    rows: PackedMap<VALUE_COUNT>,
}

/// The fields that are not numbers. Those that adjacent rows usually share come first. The timeline's
/// `extensions` follow, unless they have their default value.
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
    let mut payload = codec::encode(&payload);
    if timeline.extensions != TimelineExtensions::default() {
        codec::encode_into(&timeline.extensions, &mut payload);
    }
    Row { key: create_key(link.id), values, payload }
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
    let (payload, remainder): (Payload, _) =
        codec::decode_prefix(&row.payload).expect("encode_row wrote the payload");
    let extensions = match remainder {
        [] => TimelineExtensions::default(),
        _ => codec::decode(remainder).expect("encode_row wrote the extensions"),
    };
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
        former_branch_id: None.into(),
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
        extensions,
    };
    (timeline, history)
}

impl PackedTimelines {
    pub fn get_timeline_count(&self) -> u64 {
        self.rows.get_row_count()
    }

    pub fn count_bytes(&self) -> u64 {
        self.rows.count_bytes()
    }

    pub fn find_timeline(&self, timeline_id: TimelineId, cutoff_lsn: Lsn) -> Option<Timeline> {
        Some(decode_row(&self.rows.find_row(&create_key(timeline_id))?, cutoff_lsn).0)
    }

    /// Iterates from `start_id` on, in the order of the IDs.
    pub fn list_timelines(
        &self,
        start_id: TimelineId,
        cutoff_lsn: Lsn,
    ) -> impl Iterator<Item = Timeline> {
        self.rows.list_rows(create_key(start_id)).map(move |row| decode_row(&row, cutoff_lsn).0)
    }

    pub fn insert_timeline(&mut self, timeline: Timeline, history: &[HeadEntry]) {
        self.rows.insert_row(&encode_row(timeline, history));
    }

    pub fn remove_timeline(
        &mut self,
        timeline_id: TimelineId,
        cutoff_lsn: Lsn,
    ) -> Option<(Timeline, Vec<HeadEntry>)> {
        Some(decode_row(&self.rows.remove_row(&create_key(timeline_id))?, cutoff_lsn))
    }

    /// Frees a bounded part of a purged tenant's timelines. Returns whether there were none.
    pub fn free_memory_slice(&mut self) -> bool {
        !self.rows.remove_last_block()
    }
}
