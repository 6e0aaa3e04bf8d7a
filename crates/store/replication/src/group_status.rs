//! Tells the controller and the operator which voters a group can rely on.

use std::time::Duration;

use futures_util::future::join_all;
use openraft::{LogIdOptionExt, async_runtime::WatchReceiver};
use pagefork_protocol::cluster::GroupStatus;
use pagefork_types::{Result, error};

use crate::{
    Group, StateMachine,
    messages::{ProbeDisk, ReplicaKey, Trust},
    raft_types::get_address,
};

/// A follower of a busy group lags by the entries in flight, and still counts as ready.
const MAX_READY_LAG_ENTRIES: u64 = 64;
/// With the timeout of `collect_statuses`, it stays below the 2 s for which the controller awaits a status.
pub(crate) const DISK_PROBE_TIMEOUT: Duration = Duration::from_millis(1200);

impl<S: StateMachine> Group<S> {
    /// Returns once every replica has acknowledged the entries that this leader has now. Has no timeout.
    pub async fn wait_for_all_replicas(&self) -> Result<()> {
        let mut metrics = self.proposer.group.get_replica()?.get_raft()?.metrics();
        let last_index = metrics.borrow_watched().last_log_index;
        loop {
            let has_lagging_replica = (metrics.borrow_watched().replication.as_ref())
                .map(|replicas| replicas.values().any(|matched| matched.index() < last_index));
            let has_lagging_replica =
                has_lagging_replica.ok_or_else(|| self.proposer.group.create_not_leader_error())?;
            if !has_lagging_replica {
                return Ok(());
            }
            metrics.changed().await.map_err(|_| error!(Unavailable, "the replica has stopped"))?;
        }
    }

    /// Asks every voter. Fails unless this node leads the group and no change of members is uncommitted.
    pub async fn get_status(&self) -> Result<GroupStatus> {
        let group = &self.proposer.group;
        let (membership, _) = group.confirm_membership().await?;
        let committed = group.get_replica()?.get_raft()?.metrics().borrow_watched().local_committed;
        let min_index = committed.map_or(0, |id| id.index.saturating_sub(MAX_READY_LAG_ENTRIES));
        let get_member_address = |id| Some(get_address(&membership, id)?.to_owned());
        let mut voters: Vec<_> = membership.voter_ids().filter_map(get_member_address).collect();
        voters.sort();
        voters.dedup();
        let mut statuses = group.collect_statuses(voters.clone()).await;
        let last_indexes = statuses.values().map(|it| it.last_log_id.map_or(0, |id| id.index));
        let max_lag_entries = committed
            .zip(last_indexes.min())
            .map_or(0, |(id, index)| id.index.saturating_sub(index));
        statuses.retain(|_, status| {
            membership.get_joint_config().iter().all(|ids| ids.contains(&status.replica_id))
                && status.trust == Trust::Verified
                && status.is_healthy
                && status.last_log_id.is_some_and(|id| id.index >= min_index)
        });
        let learners = membership.non_write_voter_ids().filter_map(get_member_address).collect();
        let address = &group.node.config.address;
        let followers = Vec::from_iter(statuses.keys().filter(|it| *it != address).cloned());
        let disk_probes = Vec::from_iter(statuses.iter().map(|(address, status)| {
            let request =
                ProbeDisk(ReplicaKey { group_id: group.id, replica_id: status.replica_id });
            async move {
                let is_synced = match *address == group.node.config.address {
                    true => tokio::time::timeout(DISK_PROBE_TIMEOUT, group.node.wal.probe_disk())
                        .await
                        .is_ok(),
                    false => group
                        .node
                        .control_rpc
                        .call(address, &request, DISK_PROBE_TIMEOUT)
                        .await
                        .is_ok(),
                };
                is_synced.then(|| address.clone())
            }
        }));
        let (has_successor, ready_voters) = tokio::join!(
            biased;
            group.has_connected_majority(&followers, voters.len()),
            join_all(disk_probes),
        );
        let required_leader = (!has_successor).then(|| address.clone());
        Ok(GroupStatus {
            voters,
            ready_voters: ready_voters.into_iter().flatten().collect(),
            learners,
            required_leader,
            max_lag_entries,
        })
    }
}
