//! Commits that a query node built on the head that it remembered, without a lookup.

use pagefork_protocol::{
    lookup::LockAndAppend,
    record::{AppendResponse, ForwardedGroup, Record},
};
use pagefork_types::{Lsn, Result, error};

use crate::{
    admission::AdmissionMode, handlers::admit_and_append, node::LogNode, partition::Partition,
};

/// Needs no confirmation of leadership: a deposed leader cannot commit the record.
pub(crate) async fn lock_and_append(
    node: &LogNode,
    partition: &Partition,
    request: LockAndAppend,
    mode: AdmissionMode,
) -> Result<AppendResponse> {
    let LockAndAppend { branch, node_id, mut append } = request;
    let first_commit = match &mut append.record {
        Record::Commit(commit) => Some(commit),
        Record::CommitGroup(commits) | Record::ForwardedGroup(ForwardedGroup { commits, .. }) => {
            commits.first_mut().map(|(_, commit)| commit)
        }
        _ => None,
    };
    let (Some(commit), Some(owner)) = (first_commit, append.release_lock) else {
        return Err(error!(InvalidArgument, "LockAndAppend requires a commit and a lock owner"));
    };

    // The check below needs an arriving tenant's names. The other mode refuses the record during a move.
    if matches!(mode, AdmissionMode::Wait) {
        partition.wait_for_move(append.tenant_id).await;
    }
    let is_named = (partition.machine.0.read().catalog.get_tenant(append.tenant_id))
        .is_some_and(|tenant| tenant.get_timeline_id(&branch) == Some(commit.timeline_id));
    if !is_named
        || partition
            .locks
            .try_new_lock((append.tenant_id, commit.timeline_id), owner, node_id)
            .is_err()
    {
        // Only the catalog may refuse the record, because an earlier attempt may have been applied.
        commit.base_lsn = Lsn(u64::MAX);
    }
    admit_and_append(node, partition, append, mode)
        .await
        .inspect_err(|_| partition.locks.release_lock(owner))
}
