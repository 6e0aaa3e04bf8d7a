//! The changes that outdate the heads which query nodes have cached.

use std::collections::VecDeque;

use pagefork_catalog::{Command, Effects};
use pagefork_protocol::{
    lookup::{HeadChange, HeadChanges, HeadCursor, TimelineEvent},
    record::Record,
};

const MAX_CHANGE_COUNT: usize = 1024;

pub(crate) struct HeadFeed {
    end: HeadCursor,
    /// The last changes before `end`.
    changes: VecDeque<HeadChange>,
}

/// Returns whether the command's effects name every head whose lookup it changes.
pub(crate) fn has_complete_effects(command: &Command) -> bool {
    let Command::Record(command) = command else { return true };
    command.record.is_branch_operation()
        || command.record.get_pages().is_some()
        || matches!(command.record, Record::BeginStage { .. } | Record::SetLease { .. })
}

impl HeadFeed {
    pub fn new(feed_id: u64) -> Self {
        Self { end: HeadCursor { feed_id, change_count: 0 }, changes: VecDeque::new() }
    }

    pub fn add_effects(&mut self, effects: &Effects, is_complete: bool) {
        let commits = effects.events.iter().filter_map(|(tenant_id, _, event)| match *event {
            TimelineEvent::Committed { timeline_id, lsn, .. } => {
                Some(HeadChange { tenant_id: *tenant_id, timeline_id, min_lsn: Some(lsn) })
            }
            _ => None,
        });
        let detachments = (effects.detached_timelines.iter())
            .map(|&(tenant_id, timeline_id)| HeadChange { tenant_id, timeline_id, min_lsn: None });
        for change in commits.chain(detachments) {
            self.changes.push_back(change);
            self.end.change_count += 1;
        }
        self.changes.drain(..self.changes.len().saturating_sub(MAX_CHANGE_COUNT));
        if !is_complete {
            self.changes.clear();
            self.end.change_count += 1;
        }
    }

    pub fn list_changes(&self, cursor: HeadCursor) -> HeadChanges {
        let start = (self.end.change_count.checked_sub(cursor.change_count))
            .filter(|_| cursor.feed_id == self.end.feed_id)
            .and_then(|count| self.changes.len().checked_sub(count as usize));
        let changes = start.map(|start| self.changes.range(start..).copied().collect());
        HeadChanges { end: self.end, changes }
    }
}
