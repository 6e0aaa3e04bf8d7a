//! The leases of the query nodes that own, or want to take over, branches of one partition.
//!
//! Invariant: a lease expires only if a healthy node has renewed its own without a gap for
//! `NODE_LEASE_DURATION` since that lease's last renewal. An outage of the log or of storage interrupts every
//! node's renewals, so it expires none. A new leader needs no state from its predecessor for the same reason.

use std::collections::BTreeMap;

use pagefork_protocol::ownership::{
    MAX_RENEWAL_GAP, NODE_LEASE_DURATION, NodeCondition, NodeLeaseState, ReplicaReport,
};
use pagefork_types::NodeId;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

#[derive(Default)]
pub(crate) struct NodeLeaseTable(Mutex<NodeLeases>);

#[derive(Default)]
struct NodeLeases {
    by_address: FxHashMap<String, RenewalPeriod>,
    /// A lease that was last renewed before this time, or never, has expired.
    expiry_cutoff: Option<Instant>,
    /// When each storage node was last in a report's `silent_ids`.
    silent_replicas: BTreeMap<NodeId, Instant>,
    /// When each storage node was last in a report's `reached_ids`.
    reached_replicas: BTreeMap<NodeId, Instant>,
}

/// A node's latest sequence of renewals without a gap.
struct RenewalPeriod {
    first_time: Instant,
    last_time: Instant,
}

impl NodeLeaseTable {
    pub fn renew_lease(&self, address: &str, condition: NodeCondition) {
        if condition == NodeCondition::StorageUnreachable {
            return;
        }
        let (leases, now) = (&mut *self.0.lock(), Instant::now());
        let period = (leases.by_address.entry(address.to_owned()))
            .or_insert(RenewalPeriod { first_time: now, last_time: now });
        if now - period.last_time > MAX_RENEWAL_GAP {
            period.first_time = now;
        }
        period.last_time = now;
        if condition == NodeCondition::Healthy && now - period.first_time >= NODE_LEASE_DURATION {
            leases.expiry_cutoff = Some(now - NODE_LEASE_DURATION);
        }
    }

    /// Returns the storage nodes that any query node has reported as silent within `NODE_LEASE_DURATION`.
    pub fn record_replica_report(&self, report: &ReplicaReport) -> Vec<NodeId> {
        let (leases, now) = (&mut *self.0.lock(), Instant::now());
        for (report_times, node_ids) in [
            (&mut leases.silent_replicas, &report.silent_ids),
            (&mut leases.reached_replicas, &report.reached_ids),
        ] {
            report_times.retain(|_, time| now - *time < NODE_LEASE_DURATION);
            report_times.extend(node_ids.iter().map(|&node_id| (node_id, now)));
        }
        leases.silent_replicas.keys().copied().collect()
    }

    pub fn is_any_replica_reached(&self, node_ids: &[NodeId]) -> bool {
        node_ids.iter().any(|node_id| self.0.lock().reached_replicas.contains_key(node_id))
    }

    pub fn get_lease_state(&self, address: &str) -> NodeLeaseState {
        let leases = self.0.lock();
        let last_time = leases.by_address.get(address).map(|period| period.last_time);
        if last_time < leases.expiry_cutoff {
            NodeLeaseState::Expired
        } else if last_time.is_some_and(|time| time.elapsed() <= MAX_RENEWAL_GAP) {
            NodeLeaseState::Current
        } else {
            NodeLeaseState::Overdue
        }
    }

    pub fn clear(&self) {
        *self.0.lock() = NodeLeases::default();
    }
}
