//! Stores the results of forwarded writes with their commits.
//!
//! Invariant: a forwarded write is applied exactly if its request ID has the outcome `ForwardedWriteCommitted`.

use std::collections::BTreeSet;

use pagefork_protocol::{
    forwarding::MAX_FORWARDED_RESULT_BYTES,
    record::{FinishedWrite, ForwardedResult, Record, RecordOutcome},
};
use pagefork_types::{Error, Result, error};

use crate::{Catalog, Effects, RecordCommand};

/// Beyond this total, a partition stores only small results.
const MAX_STORED_RESULT_BYTES: u64 = 64 << 20;
/// Such a result takes about as much memory as any other outcome.
const MAX_SMALL_RESULT_BYTES: usize = 256;

impl Catalog {
    /// `command` has the `CommitGroup` of a `Record::ForwardedGroup`.
    pub(crate) fn apply_forwarded_group(
        &mut self,
        mut command: RecordCommand,
        results: Vec<ForwardedResult>,
        effects: &mut Effects,
    ) -> Result<RecordOutcome> {
        let refusal = self.find_refused_write(&results);
        if let (Some((commit_index, error)), Record::CommitGroup(commits)) =
            (&refusal, &mut command.record)
        {
            commits.truncate(*commit_index);
            if commits.is_empty() {
                return Err(error.clone());
            }
        }
        let RecordOutcome::GroupCommitted { lsns, rejection } =
            self.apply_record(command, effects)?
        else {
            unreachable!("an accepted CommitGroup has the outcome GroupCommitted")
        };
        for ForwardedResult { commit_index, write_id, result } in results {
            let Some(&lsn) = lsns.get(commit_index) else { break };
            // The copy does not keep the buffer of the whole entry.
            let write = FinishedWrite { commit_lsn: Some(lsn), result: result.to_vec().into() };
            let outcome = Ok(RecordOutcome::ForwardedWriteCommitted(write));
            self.sessions.add_outcome(&write_id.request_id, outcome, self.time, self.rules_version);
        }
        let rejection = rejection.or(refusal.map(|(_, error)| error.into()));
        Ok(RecordOutcome::GroupCommitted { lsns, rejection })
    }

    /// Returns the index of the first commit whose outcome cannot be stored.
    fn find_refused_write(&mut self, results: &[ForwardedResult]) -> Option<(usize, Error)> {
        let max_result_bytes = match self.sessions.count_result_bytes() < MAX_STORED_RESULT_BYTES {
            true => MAX_FORWARDED_RESULT_BYTES,
            false => MAX_SMALL_RESULT_BYTES,
        };
        let mut request_keys = BTreeSet::new();
        results.iter().find_map(|ForwardedResult { commit_index, write_id, result }| {
            let request_id = &write_id.request_id;
            let error = if self.sessions.get_outcome(request_id).is_some()
                || !request_keys.insert((request_id.client_id, request_id.sequence_number))
            {
                error!(PreconditionFailed, "the forwarded write was cancelled or already applied")
            } else if result.len() > max_result_bytes {
                let length = result.len();
                error!(TooLarge, "the result has {length} bytes, limit {max_result_bytes}")
            } else {
                return None;
            };
            Some((*commit_index, error))
        })
    }
}
