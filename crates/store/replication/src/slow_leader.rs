//! Hands a group over while its leader is much slower than a follower would be.
//!
//! Invariant: these measurements only start and direct a leadership transfer, so no wrong result affects safety.

use std::{collections::BTreeMap, time::Duration};

use openraft::async_runtime::WatchReceiver;
use pagefork_types::Result;
use tokio::time::{self, Instant};

use crate::{
    group_state::GroupState,
    link_latency::Percentile,
    raft_types::{Membership, ReplicaId, get_address},
    replica::{Raft, Replica, convert_raft_error},
};

/// A node is slower than another if its latency is at least this, and `MIN_LATENCY_RATIO` times the other's.
const MIN_SLOW_LATENCY: Duration = Duration::from_millis(50);
const MIN_LATENCY_RATIO: u32 = 4;
/// After a handover the node starts no election for this long. If the successor has missed the transfer, the
/// followers then elect one of themselves.
const ELECTION_PAUSE: Duration = Duration::from_secs(2);
/// A voter that reaches too few of the required peers is not considered again for this long.
const REJECTION_TTL: Duration = Duration::from_secs(10);

fn is_slower(latency: Duration, other_latency: Duration) -> bool {
    latency >= MIN_SLOW_LATENCY && latency >= other_latency * MIN_LATENCY_RATIO
}

impl Replica {
    /// Returns whether the follower has reported that it was a slow leader, or would be much slower than this one.
    pub fn is_follower_slower(&self, membership: &Membership, replica_id: ReplicaId) -> bool {
        let own_latency = self.compute_quorum_latency(membership, Percentile::P65);
        self.get_reported_estimate(membership, replica_id).is_some_and(|estimate| {
            estimate.was_slow_leader
                || own_latency.is_some_and(|it| is_slower(estimate.latency, it))
        })
    }

    /// Returns this leader's latency and the fastest voter that has every committed entry, if that is much faster.
    fn find_faster_voter(
        &self,
        raft: &Raft,
        rejection_times: &BTreeMap<ReplicaId, Instant>,
    ) -> Option<(Duration, ReplicaId, String)> {
        let stored_membership = self.get_active_membership()?;
        let membership = stored_membership.membership();
        let latency = self.compute_quorum_latency(membership, Percentile::P65)?;
        let metrics = raft.metrics();
        let metrics = metrics.borrow_watched();
        let matched_log_ids = metrics.replication.as_ref()?;
        let (successor_latency, successor_id) = (membership.voter_ids())
            .filter(|id| !rejection_times.contains_key(id))
            .filter(|id| matched_log_ids.get(id) >= Some(&metrics.local_committed))
            .filter_map(|id| Some((self.get_reported_estimate(membership, id)?.latency, id)))
            .min()?;
        let address = get_address(membership, successor_id)?;
        is_slower(latency, successor_latency).then(|| (latency, successor_id, address.to_owned()))
    }
}

/// Ends only with an error. It continues when the leader loses its lease, as a slow one does again and again.
pub(crate) async fn hand_over_while_slow(
    group: &GroupState,
    replica: &Replica,
    raft: &Raft,
) -> Result<()> {
    let mut server_metrics = raft.server_metrics();
    let mut rejection_times = BTreeMap::<_, Instant>::new();
    loop {
        while !server_metrics.borrow_watched().state.is_leader() {
            server_metrics.changed().await.map_err(convert_raft_error)?;
        }
        time::sleep_until(group.node.get_next_tick(group.node.config.heartbeat_interval)).await;
        rejection_times.retain(|_, time| time.elapsed() < REJECTION_TTL);
        let Some((latency, successor_id, address)) =
            replica.find_faster_voter(raft, &rejection_times)
        else {
            continue;
        };
        if group.reaches_fewer_required_peers(&address).await {
            rejection_times.insert(successor_id, Instant::now());
        } else if server_metrics.borrow_watched().state.is_leader() {
            tracing::warn!(
                group_id = group.id,
                ?latency,
                address,
                "this node is slow; transferring leadership"
            );
            group.node.slow_period.record_handover(latency);
            raft.runtime_config().elect(false);
            raft.trigger().transfer_leader(successor_id).await.map_err(convert_raft_error)?;
            time::sleep(ELECTION_PAUSE).await;
            raft.runtime_config().elect(true);
        }
    }
}
