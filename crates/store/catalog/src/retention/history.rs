//! A branch's history, from the commits that retention records: the head, the first of each epoch,
//! and every one that changed the size or the schema.

use pagefork_protocol::history::{HistoryEntry, HistoryEvent, ListHistory};
use pagefork_types::{Lsn, Result};

use crate::{Tenant, access::Permission, lookups::MAX_LIST_LENGTH};

impl Tenant {
    pub fn list_history(&self, request: &ListHistory) -> Result<Vec<HistoryEntry>> {
        let (timeline, branch) =
            self.find_branch(request.principal, &request.name, Permission::Describe)?;
        let (link, head_lsn) = (timeline.link, timeline.get_head_lsn());
        let before_lsn = request.before_lsn.unwrap_or(Lsn::MAX);
        let get_schema_id = |attributes| self.get_policy().decode_attributes(attributes).schema_id;
        let describe_commit = |lsn, (previous_lsn, previous_attributes)| {
            let attributes = (self.retention.find_next_commit(link.id, lsn))
                .map_or(timeline.get_head_attributes(), |(_, (_, attributes))| attributes);
            let is_schema_change = get_schema_id(previous_attributes) != get_schema_id(attributes);
            HistoryEntry {
                event: if is_schema_change {
                    HistoryEvent::SchemaChange
                } else {
                    HistoryEvent::Commit
                },
                lsn,
                previous_lsn: Some(previous_lsn),
                time: (lsn > self.retention.get_cutoff_lsn())
                    .then(|| self.retention.time_index.find_time(lsn))
                    .flatten(),
                logical_bytes: self.get_logical_bytes(attributes),
            }
        };

        let mut commits = self.retention.list_commits(link.id, before_lsn).rev().peekable();
        let is_head_unlisted = (link.fork_lsn < head_lsn && head_lsn < before_lsn)
            && commits.peek().is_none_or(|&(lsn, _)| lsn != head_lsn);
        let start = HistoryEntry {
            event: match link.parent_id {
                _ if branch.created_at < timeline.created_at => HistoryEvent::Reset,
                Some(_) => HistoryEvent::Fork,
                None => HistoryEvent::Create,
            },
            lsn: link.fork_lsn,
            previous_lsn: None,
            time: Some(timeline.created_at),
            logical_bytes: self.get_logical_bytes(timeline.fork_attributes),
        };
        // Every position from the preceding commit up to `head_lsn - 1` has the same data.
        let unlisted_head = is_head_unlisted
            .then(|| (head_lsn, (Lsn(head_lsn.0 - 1), timeline.get_head_attributes())));
        // PostgreSQL also commits checkpoints and other background writes. Those after the last
        // transaction belong to its entry, so that the newest `previous_lsn` undoes that transaction.
        let last_transaction = timeline.get_transaction_lsn().map(|lsn| {
            let head_attributes = timeline.get_head_attributes();
            let attributes = (self.retention.find_next_commit(link.id, Lsn(lsn.0 - 1)))
                .map_or(head_attributes, |(_, (_, attributes))| attributes);
            // `DROP DATABASE` is a schema change before it commits.
            (self.retention.list_commits(link.id, Lsn::MAX).rev())
                .take_while(|&(later_lsn, _)| later_lsn >= lsn)
                .find(|&(_, (_, previous))| {
                    get_schema_id(previous) != get_schema_id(head_attributes)
                })
                .unwrap_or((lsn, (Lsn(lsn.0 - 1), attributes)))
        });
        let entries = (unlisted_head.into_iter().chain(commits))
            .filter(|&(lsn, _)| last_transaction.is_none_or(|(first_lsn, _)| lsn < first_lsn))
            .map(|(lsn, previous)| describe_commit(lsn, previous));
        let merged_head =
            last_transaction.filter(|_| head_lsn < before_lsn).map(|(lsn, previous)| {
                let logical_bytes = self.get_logical_bytes(timeline.get_head_attributes());
                HistoryEntry { lsn: head_lsn, logical_bytes, ..describe_commit(lsn, previous) }
            });
        let entries = (merged_head.into_iter().chain(entries))
            .chain(Some(start).filter(|start| start.lsn < before_lsn));
        Ok(entries.take(request.limit.min(MAX_LIST_LENGTH) as usize).collect())
    }
}
