//! Moves a tenant's latest records to new LSNs and timelines in a forced recovery.
//!
//! The surviving log may end in entries that a later leader superseded. Storage nodes then hold other
//! records, and other timelines, under the same LSNs. The *common LSN* is the last that the surviving log
//! proves committed. The *tail*, everything after it, is replayed from the backlog.
//!
//! Invariant: after the recovery, no branch reads an earlier timeline past the common LSN.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use pagefork_protocol::storage::{MIN_RECOVERED_LSN, SegmentChange};
use pagefork_types::{Lsn, StageId, TimelineId, Timestamp};

use crate::{
    RulesVersion, Tenant,
    branches::timeline::{BranchState, ForkPoint},
    recovery::dropped_commits::DroppedCommits,
    tenant::ApplyContext,
};

pub(crate) struct ReplayedTail {
    common_lsn: Lsn,
    /// The new LSNs follow this one.
    base_lsn: Lsn,
    /// The tail's LSNs that identify a timeline, record or stage, ascending. They get consecutive new LSNs. A constant
    /// offset would repeat the gap of an earlier recovery in the tail, and so move the LSNs beyond the time.
    /// `None` under the rules that move every LSN by such an offset.
    used_lsns: Option<Vec<Lsn>>,
    /// The copy of each timeline that the tail created or wrote. A copy has no branch.
    copy_ids: BTreeMap<TimelineId, TimelineId>,
    pub dropped_commits: DroppedCommits,
}

impl ReplayedTail {
    /// Returns the last new LSN of the tail up to `lsn`.
    fn find_new_lsn(&self, lsn: Lsn) -> Lsn {
        Lsn(match &self.used_lsns {
            Some(lsns) => {
                self.base_lsn.0 + lsns.partition_point(|&used_lsn| used_lsn <= lsn) as u64
            }
            None => self.base_lsn.0 - self.common_lsn.0 + lsn.0,
        })
    }

    fn map_lsn(&self, lsn: Lsn) -> Lsn {
        if lsn > self.common_lsn { self.find_new_lsn(lsn) } else { lsn }
    }

    /// Returns the position that has the content which the surviving log gives `lsn` of `timeline_id`.
    pub fn map_position(&self, timeline_id: TimelineId, lsn: Lsn) -> (TimelineId, Lsn) {
        match self.copy_ids.get(&timeline_id) {
            Some(&id) if lsn.max(Lsn(timeline_id.0)) > self.common_lsn => (id, self.map_lsn(lsn)),
            _ => (timeline_id, lsn.min(self.common_lsn)),
        }
    }

    pub fn list_copy_ids(&self) -> impl Iterator<Item = TimelineId> {
        self.copy_ids.values().copied()
    }
}

impl Tenant {
    /// Returns the last LSN that is confirmed or trimmed. Only committed records are delivered and trimmed.
    pub(crate) fn find_common_lsn(&self, time: Timestamp, rules_version: RulesVersion) -> Lsn {
        if self.settings.is_restoring {
            return Lsn::MAX;
        }
        let trimmed_lsns = self.list_segments().map(|(_, segment)| segment.trimmed_lsn);
        let trimmed_lsn = trimmed_lsns.max().unwrap_or_default();
        // A commit consumes its stage, so it can be replayed only together with every chunk.
        let staged_commits: BTreeMap<_, _> = (self.list_segments())
            .flat_map(|(_, segment)| segment.list_records_after(trimmed_lsn))
            .filter_map(|record| Some((record.lsn, Lsn(get_committed_stage(&record.change)?.0))))
            .collect();
        let can_be_dropped = |lsn| self.unconfirmed_staged_commits.iter().any(|it| it.lsn == lsn);
        let skip_split_stages = |start_lsn| {
            staged_commits.iter().fold(start_lsn, |lsn, (&commit_lsn, &stage_lsn)| {
                let is_split = (stage_lsn..commit_lsn).contains(&lsn);
                if is_split && !can_be_dropped(commit_lsn) { commit_lsn } else { lsn }
            })
        };
        if !rules_version.confirms_lsns() {
            return skip_split_stages(trimmed_lsn.max(self.estimate_collected_lsn(time)));
        }
        let mut common_lsn = self.confirmed_lsn;
        for (&commit_lsn, &stage_lsn) in staged_commits.iter().rev() {
            if (stage_lsn..commit_lsn).contains(&common_lsn) {
                common_lsn = Lsn(stage_lsn.0 - 1);
            }
        }
        common_lsn.max(skip_split_stages(trimmed_lsn))
    }

    /// Returns the LSN before which storage nodes may have collected a replay's base. Only the logs of
    /// `RulesVersion::BranchIdentity`, which have no confirmations, use it.
    fn estimate_collected_lsn(&self, time: Timestamp) -> Lsn {
        let retention_micros = self.get_retention_period().as_micros() as u64;
        let expired_lsn = self
            .retention
            .get_time_index()
            .find_lsn(Timestamp(time.0.saturating_sub(retention_micros)));
        let ancestors = self
            .list_surviving_ancestors()
            .into_iter()
            .map(|id| &self.timelines.get_unpacked()[&id]);
        // Of a purged timeline, only the fork points are retained. One with a TTL may have been purged.
        let purged_timelines = ancestors.filter(|timeline| {
            (timeline.branch.as_ref())
                .is_none_or(|branch| matches!(branch.state, BranchState::Expiring { .. }))
        });
        (purged_timelines.map(|timeline| timeline.get_head_lsn()))
            .chain(expired_lsn)
            .fold(self.retention.get_cutoff_lsn(), Lsn::max)
    }

    /// Returns the ancestors of the branches without a TTL. The recovery purges the other branches.
    fn list_surviving_ancestors(&self) -> BTreeSet<TimelineId> {
        let mut ancestor_ids = BTreeSet::new();
        for timeline in self.timelines.get_unpacked().values() {
            let Some(branch) = &timeline.branch else { continue };
            if matches!(branch.state, BranchState::Expiring { .. }) {
                continue;
            }
            let mut parent_id = timeline.link.parent_id;
            while let Some(id) = parent_id
                && ancestor_ids.insert(id)
            {
                parent_id = self.timelines.get_unpacked()[&id].link.parent_id;
            }
        }
        ancestor_ids
    }

    /// Replays the LSNs after `common_lsn` up to `surviving_lsn`, past the tenant's last LSN.
    pub(crate) fn replay_tail(
        &mut self,
        common_lsn: Lsn,
        surviving_lsn: Lsn,
        context: &mut ApplyContext,
    ) -> ReplayedTail {
        let dropped_commits = self.find_dropped_commits(common_lsn);
        let used_lsns = (context.rules_version.compacts_replayed_lsns())
            .then(|| self.list_used_lsns(common_lsn));
        let mut tail = ReplayedTail {
            common_lsn,
            base_lsn: Lsn::ZERO,
            used_lsns,
            copy_ids: BTreeMap::new(),
            dropped_commits,
        };
        let timelines = self.timelines.get_unpacked().clone();
        for (&id, timeline) in timelines.range(..=TimelineId(common_lsn.0)) {
            if timeline.get_head_lsn() > common_lsn {
                tail.copy_ids.insert(id, self.create_copy(id, (Some(id), common_lsn), context));
            }
        }
        tail.base_lsn = self.last_lsn;
        for (&id, timeline) in timelines.range(TimelineId(common_lsn.0 + 1)..) {
            let link = timeline.link;
            let parent = link.parent_id.map(|id| tail.map_position(id, link.fork_lsn));
            let base = parent.map_or((None, link.fork_lsn), |(id, lsn)| (Some(id), lsn));
            self.last_lsn = Lsn(tail.map_lsn(Lsn(id.0)).0 - 1);
            tail.copy_ids.insert(id, self.create_copy(id, base, context));
        }
        self.replay_records(&tail, tail.find_new_lsn(surviving_lsn), context);
        tail
    }

    fn list_used_lsns(&self, common_lsn: Lsn) -> Vec<Lsn> {
        let timelines = self.timelines.get_unpacked().range(TimelineId(common_lsn.0 + 1)..);
        let mut lsns: BTreeSet<_> = timelines.map(|(id, _)| Lsn(id.0)).collect();
        for (_, segment) in self.list_segments() {
            for record in segment.list_records_after(common_lsn) {
                lsns.insert(record.lsn);
                lsns.extend(get_committed_stage(&record.change).map(|id| Lsn(id.0)));
            }
        }
        lsns.into_iter().collect()
    }

    /// Creates a timeline at the next LSN. It never gets a branch, and its attributes are not valid.
    ///
    /// A copy that replaces `original_id` takes over its storage charge. One that forks from it does not: the
    /// original then keeps its pages, and may outlive the copy.
    fn create_copy(
        &mut self,
        original_id: TimelineId,
        (timeline_id, lsn): (Option<TimelineId>, Lsn),
        context: &mut ApplyContext,
    ) -> TimelineId {
        let id =
            self.create_timeline(ForkPoint { timeline_id, lsn, ..Default::default() }, context);
        let original = self.timelines.get_unpacked()[&original_id].clone();
        let copy = self.timelines.get_timeline_mut(id);
        copy.get_commits_mut().written_pages = None;
        copy.extensions = original.extensions.clone();
        self.record_former_branch(id, original.get_branch_id(), context.rules_version);
        if timeline_id != Some(original_id) || !context.rules_version.keeps_charges_in_recovery() {
            let original = self.timelines.get_timeline_mut(original_id).get_commits_mut();
            let written_bytes = std::mem::take(&mut original.written_bytes);
            self.timelines.get_timeline_mut(id).get_commits_mut().written_bytes = written_bytes;
        }
        id
    }

    /// `end_lsn` is the last of the tail's new LSNs.
    fn replay_records(&mut self, tail: &ReplayedTail, end_lsn: Lsn, context: &mut ApplyContext) {
        let mut records = self.take_records_after(tail.common_lsn);
        for record in &mut records {
            if let SegmentChange::Commit { timeline, stage_id, .. } = record.change
                && tail.dropped_commits.find_attributes(timeline.id, record.lsn).is_some()
            {
                let stage_id = stage_id.unwrap_or(StageId(tail.map_lsn(record.lsn).0));
                Arc::make_mut(record).change = SegmentChange::AbortStage { stage_id };
            }
        }
        let committed_stages: BTreeSet<_> = (records.iter())
            .filter_map(|record| Some((record.segment.index, get_committed_stage(&record.change)?)))
            .collect();
        for record in records {
            let (index, lsn) = (record.segment.index, tail.map_lsn(record.lsn));
            let map_stage = |id: StageId| match committed_stages.contains(&(index, id)) {
                true => StageId(tail.find_new_lsn(Lsn(id.0)).0),
                false => id,
            };
            let mut change = record.change.clone();
            match &mut change {
                SegmentChange::Commit { timeline, stage_id, .. } => {
                    *stage_id = stage_id.map(map_stage);
                    if let Some(&id) = tail.copy_ids.get(&timeline.id) {
                        let copy = self.timelines.get_timeline_mut(id);
                        copy.get_commits_mut().head_lsn = lsn.max(copy.get_head_lsn());
                        *timeline = copy.link;
                    } else {
                        // The timeline was removed, but the record may be the one that creates the segment.
                        let stage_id = stage_id.unwrap_or(StageId(lsn.0));
                        change = SegmentChange::AbortStage { stage_id };
                    }
                }
                SegmentChange::StageChunk { stage_id, .. } => *stage_id = map_stage(*stage_id),
                // No commit of the tail can name the stage of an uploaded chunk, and the recovery aborts it.
                SegmentChange::AbortStage { .. }
                | SegmentChange::UploadedChunk(_)
                | SegmentChange::AbortedChunk(_) => {}
            }
            self.last_lsn = lsn;
            self.append_segment_record(index, change, context);
        }
        self.last_lsn = end_lsn;
        // A replica may have received chunks under a stage's former ID, and not its commit.
        for (index, stage_id) in committed_stages {
            self.allocate_lsn();
            self.append_segment_record(index, SegmentChange::AbortStage { stage_id }, context);
        }
    }

    /// Returns the fork points of the copies, on which another recovery from the same log builds. Only a
    /// recovery creates a timeline whose ID, a time in microseconds, is not before its `created_at`, and
    /// of those, a copy has no attributes.
    pub(crate) fn list_replay_bases(&self) -> impl Iterator<Item = (TimelineId, Lsn)> {
        (self.timelines.get_unpacked().range(TimelineId(MIN_RECOVERED_LSN.0)..))
            .filter(|(id, timeline)| timeline.branch.is_none() && id.0 >= timeline.created_at.0)
            .filter(|(_, timeline)| timeline.fork_attributes == Default::default())
            .filter_map(|(_, timeline)| Some((timeline.link.parent_id?, timeline.link.fork_lsn)))
    }
}

fn get_committed_stage(change: &SegmentChange) -> Option<StageId> {
    match change {
        SegmentChange::Commit { stage_id, .. } => *stage_id,
        _ => None,
    }
}
