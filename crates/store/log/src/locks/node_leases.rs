//! The leases of the query nodes that own, or want to take over, branches of one partition.
//!
//! Invariant: a lease expires only if a healthy node has renewed its own without a gap for
//! `NODE_LEASE_DURATION` since that lease's last renewal. An outage of the log or of storage interrupts every
//! node's renewals, so it expires none. A new leader needs no state from its predecessor for the same reason.

use std::{collections::BTreeMap, time::Duration};

use pagefork_protocol::ownership::{
    MAX_RENEWAL_GAP, NODE_LEASE_DURATION, NodeCondition, NodeLeaseState, ReplicaReport,
};
use pagefork_types::NodeId;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

/// Exceeds the time between two failed attempts of a login.
const UNREACHABLE_REPORT_TTL: Duration = Duration::from_secs(10);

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
    /// When each query node was last in a renewal's `unreachable_addresses`.
    unreachable_owners: BTreeMap<String, Instant>,
}

/// A node's latest sequence of renewals without a gap.
struct RenewalPeriod {
    first_time: Instant,
    last_time: Instant,
}

impl NodeLeaseTable {
    pub fn renew_lease(&self, address: &str, condition: NodeCondition) {
        if condition == NodeCondition::CannotServe {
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

    /// Renews the lease unless another query node reaches one of `silent_replica_ids`. If none does, a
    /// takeover would not help.
    pub fn renew_unless_cut_off(
        &self,
        address: &str,
        condition: NodeCondition,
        silent_replica_ids: &[NodeId],
    ) {
        if !silent_replica_ids.iter().any(|id| self.0.lock().reached_replicas.contains_key(id)) {
            self.renew_lease(address, condition);
        }
    }

    /// Returns whether `sender_address` has itself been reported within `UNREACHABLE_REPORT_TTL`.
    pub fn record_unreachable_owners(&self, sender_address: &str, addresses: Vec<String>) -> bool {
        let (report_times, now) = (&mut self.0.lock().unreachable_owners, Instant::now());
        report_times.retain(|_, time| now - *time < UNREACHABLE_REPORT_TTL);
        report_times.extend(addresses.into_iter().map(|address| (address, now)));
        report_times.contains_key(sender_address)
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
