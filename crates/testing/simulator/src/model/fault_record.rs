//! When faults were injected, when the log demonstrably served, and what each fault excuses.

use std::{collections::BTreeMap, time::Duration};

use pagefork_types::{Error, ErrorCode, PartitionId, TenantId, Timestamp};
use parking_lot::Mutex;

use super::Interval;

/// How long after a deadline a leader appends the entry that applies it.
pub const MAX_TIMER_DELAY: Duration = Duration::from_secs(1);
/// The election after the single failure that follows the outage.
const MAX_ELECTION_DURATION: Duration = Duration::from_secs(2);
/// A leader can use the report of a full disk for this long after the fault ends.
const MAX_REPORT_AGE: Duration = Duration::from_secs(2);
/// A write fails because of the backlog only after the client has retried it for this long.
pub const BACKPRESSURE_TIMEOUT: Duration = Duration::from_secs(30);

/// Identifies the host of a client.
pub type ClientHostId = u64;

#[derive(Default)]
pub struct FaultRecord {
    /// From the first fault until the cluster must serve again. Empty in a run without faults.
    outage_interval: Mutex<Interval>,
    full_disk_intervals: Mutex<Vec<Interval>>,
    /// The faults that can separate a client from a log that is up: its pauses, and those of the network.
    client_fault_intervals: Mutex<Vec<Interval>>,
    /// In the order of their responses.
    acknowledged_records: Mutex<Vec<(TenantId, ClientHostId, Interval)>>,
    /// Each tenant's moves, oldest first, with the partition that held it afterwards.
    moves: Mutex<BTreeMap<TenantId, Vec<(Interval, PartitionId)>>>,
}

fn has_overlap(intervals: &Mutex<Vec<Interval>>, interval: Interval) -> bool {
    let extend = |fault: &Interval| Interval { end: fault.end + MAX_REPORT_AGE, ..*fault };
    intervals.lock().iter().any(|fault| extend(fault).overlaps(interval))
}

impl FaultRecord {
    pub fn new(outage_interval: Interval) -> Self {
        Self { outage_interval: outage_interval.into(), ..Self::default() }
    }

    pub fn get_outage_interval(&self) -> Interval {
        *self.outage_interval.lock()
    }

    pub fn set_outage_interval(&self, interval: Interval) {
        *self.outage_interval.lock() = interval;
    }

    pub fn add_full_disk(&self, interval: Interval) {
        self.full_disk_intervals.lock().push(interval);
    }

    pub fn add_client_fault(&self, interval: Interval) {
        self.client_fault_intervals.lock().push(interval);
    }

    pub fn add_acknowledged_record(
        &self,
        tenant_id: TenantId,
        host_id: ClientHostId,
        interval: Interval,
    ) {
        self.acknowledged_records.lock().push((tenant_id, host_id, interval));
    }

    /// The moves of one tenant must not overlap.
    pub fn add_move(&self, tenant_id: TenantId, interval: Interval, partition_id: PartitionId) {
        self.moves.lock().entry(tenant_id).or_default().push((interval, partition_id));
    }

    /// Returns `None` if a move of the tenant overlaps `interval`.
    pub fn find_partition(&self, tenant_id: TenantId, interval: Interval) -> Option<PartitionId> {
        let moves = self.moves.lock();
        match moves.get(&tenant_id).into_iter().flatten().rfind(|(it, _)| it.start < interval.end) {
            Some(&(last_move, partition_id)) => {
                (!last_move.overlaps(interval)).then_some(partition_id)
            }
            None => Some(tenant_id.get_initial_partition_id()),
        }
    }

    /// Returns the acknowledged records of the tenant, and of others that certainly shared its partition.
    fn list_partition_records(&self, tenant_id: TenantId) -> Vec<(ClientHostId, Interval)> {
        let is_in_partition = |&&(other_id, _, interval): &&_| {
            other_id == tenant_id
                || (self.find_partition(tenant_id, interval))
                    .is_some_and(|id| self.find_partition(other_id, interval) == Some(id))
        };
        let records = self.acknowledged_records.lock();
        records.iter().filter(is_in_partition).map(|&(_, host_id, it)| (host_id, it)).collect()
    }

    /// Returns whether the injected faults explain `error`.
    pub fn is_caused_by_faults(&self, error: &Error, interval: Interval) -> bool {
        self.get_outage_interval().overlaps(interval)
            && match error.code {
                ErrorCode::Unavailable | ErrorCode::OutcomeUnknown => true,
                ErrorCode::StorageFull => has_overlap(&self.full_disk_intervals, interval),
                ErrorCode::QuotaExceeded => interval.end >= interval.start + BACKPRESSURE_TIMEOUT,
                _ => false,
            }
    }

    /// Returns whether `interval` overlaps the failure of one node per role, which follows the outage.
    pub fn has_lasting_faults(&self, interval: Interval) -> bool {
        let outage = self.get_outage_interval();
        outage.start < outage.end && outage.end < interval.end
    }

    /// Returns a time by which the partition has applied a deadline at `deadline`. That takes a log
    /// entry, so an outage delays it, but only until the next acknowledged record.
    pub fn get_max_apply_time(&self, tenant_id: TenantId, deadline: Timestamp) -> Timestamp {
        let timer = Interval { start: deadline, end: deadline + MAX_TIMER_DELAY };
        let outage = self.get_outage_interval();
        let outage = Interval { end: outage.end + MAX_ELECTION_DURATION, ..outage };
        if !outage.overlaps(timer) {
            return timer.end;
        }
        let records = self.list_partition_records(tenant_id);
        let later_records = &records[records.partition_point(|(_, it)| it.end < deadline)..];
        let next_record = later_records.iter().find(|(_, record)| record.start > deadline);
        next_record.map_or(outage.end, |(_, record)| record.end.min(outage.end)).max(timer.end)
    }

    /// Returns the latest time to which outages of the partition postpone the cutoff at `deadline`. Each
    /// starts its `grace_period` again.
    pub fn compute_postponed_deadline(
        &self,
        tenant_id: TenantId,
        deadline: Timestamp,
        grace_period: Duration,
    ) -> Timestamp {
        let outage = self.get_outage_interval();
        if outage.start == outage.end {
            return deadline;
        }
        let outage = Interval { end: outage.end + MAX_ELECTION_DURATION, ..outage };
        let gaps = self.list_service_gaps(tenant_id, None, outage, MAX_TIMER_DELAY);
        gaps.into_iter().fold(deadline, |deadline, gap| {
            if gap.start <= deadline { deadline.max(gap.end + grace_period) } else { deadline }
        })
    }

    /// Returns whether a client fault overlaps a part of `interval`, at least `min_duration` long, in which
    /// the partition acknowledged no record of the host.
    pub fn may_host_be_disconnected(
        &self,
        (tenant_id, host_id): (TenantId, ClientHostId),
        interval: Interval,
        min_duration: Duration,
    ) -> bool {
        let gaps = self.list_service_gaps(tenant_id, Some(host_id), interval, min_duration);
        gaps.into_iter().any(|gap| has_overlap(&self.client_fault_intervals, gap))
    }

    /// Returns the parts of `interval` without an acknowledged record of `host_id`, or else of any host.
    fn list_service_gaps(
        &self,
        tenant_id: TenantId,
        host_id: Option<ClientHostId>,
        interval: Interval,
        min_duration: Duration,
    ) -> Vec<Interval> {
        let records = self.list_partition_records(tenant_id);
        let records = (records.iter())
            .filter(|(id, record)| host_id.is_none_or(|it| it == *id) && record.end < interval.end)
            .map(|&(_, record)| record);
        let mut start = interval.start;
        let gaps =
            records.chain([Interval { start: interval.end, end: interval.end }]).map(|record| {
                let gap = Interval { start, end: record.end };
                start = start.max(record.start);
                gap
            });
        gaps.filter(|gap| gap.end >= gap.start + min_duration).collect()
    }
}

pub fn is_transient(error: &Error) -> bool {
    use ErrorCode::*;
    matches!(error.code, Unavailable | OutcomeUnknown | QuotaExceeded | StorageFull)
}
