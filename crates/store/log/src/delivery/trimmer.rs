//! Decides how much of each segment's backlog can be dropped.

use std::{collections::BTreeMap, time::Duration};

use pagefork_catalog::{Command, TrimPoint};
use pagefork_membership::Cluster;
use pagefork_protocol::cluster::ClusterMap;
use pagefork_types::{Lsn, NodeId, SegmentKey};
use rustc_hash::FxHashSet;
use tokio::time;

use super::Delivery;
use crate::{LogConfig, partition::Partition};

const MIN_TRIM_INTERVAL: Duration = Duration::from_millis(20);
/// Bounds the time for which one command holds the catalog. Storage nodes flush many seconds of records at once.
const MAX_RECORDS_PER_TRIM: usize = 1024;
/// Spreads the steps of a long trim, so that consecutive entries do not each wait for one.
const TRIM_STEP_INTERVAL: Duration = Duration::from_millis(5);
/// A record is never dropped before this many replicas, or all if there are fewer, hold it durably.
pub(crate) const MIN_DURABLE_REPLICA_COUNT: usize = 2;
/// From this backlog share on, only `MIN_DURABLE_REPLICA_COUNT` replicas are awaited, so that a slow or
/// restarting replica does not limit the tenant's writes.
pub(super) const PRESSURE_BACKLOG_SHARE: f64 = 0.75;
/// The same applies to a segment for which a commit has waited this long.
const MAX_STRAGGLER_WAIT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Default)]
struct ReplicaProgress {
    durable_lsn: Lsn,
    /// The time since the replica's last progress.
    stall_duration: Duration,
    is_damaged: bool,
}

pub(super) async fn run_trimmer(
    partition: &Partition,
    delivery: &Delivery,
    cluster: &Cluster,
    config: &LogConfig,
) {
    loop {
        delivery.status_reported.notified().await;
        loop {
            let trim_points = list_trim_points(partition, delivery, &cluster.get_map(), config);
            if trim_points.is_empty() {
                break;
            }
            let result = partition.group.propose(Command::TrimBacklog(trim_points)).await;
            delivery.uploads.backlog_trimmed.notify_waiters();
            // After a failure, the next report produces the same points again.
            if result.is_err() || delivery.trim_candidates.lock().is_empty() {
                break;
            }
            time::sleep(TRIM_STEP_INTERVAL).await;
        }
        if !delivery.uploads.has_awaited_segments() {
            time::sleep(MIN_TRIM_INTERVAL).await;
        }
    }
}

/// The candidates that exceed `MAX_RECORDS_PER_TRIM` stay in `delivery`.
fn list_trim_points(
    partition: &Partition,
    delivery: &Delivery,
    map: &ClusterMap,
    config: &LogConfig,
) -> Vec<TrimPoint> {
    let mut keys = Vec::from_iter(std::mem::take(&mut *delivery.trim_candidates.lock()));
    let catalog = partition.machine.0.read().catalog.clone();
    let is_under_pressure =
        |key: SegmentKey| catalog.get_backlog_share(key.tenant_id) >= PRESSURE_BACKLOG_SHARE;
    let now = time::Instant::now();
    let queues = delivery.queues.read().clone();
    let awaited_keys = delivery.uploads.list_awaited_segments(&catalog);
    keys.sort_by_cached_key(|&key| is_under_pressure(key) || awaited_keys.contains_key(&key));
    let find_trim_point = |key: SegmentKey| {
        let segment = catalog
            .get_segment(key)
            .filter(|segment| segment.trimmed_lsn < segment.last_write_lsn)
            .filter(|_| !catalog.is_frozen(key.tenant_id))?;
        let mut reports = BTreeMap::<NodeId, ReplicaProgress>::new();
        for node_id in &segment.replicas {
            let Some(queue) = queues.get(node_id) else { continue };
            let cursors = queue.cursors.lock();
            let Some(cursor) = cursors.by_segment.get(&key) else { continue };
            if cursor.report.is_diverged {
                return None;
            }
            let status = cursor.report.get_current_status(segment).unwrap_or_default();
            let stall_duration = match cursor.missing_chunk_lsn {
                // Only a trim leads to the replica's repair.
                Some(_) => Duration::MAX,
                None => now.saturating_duration_since(cursor.progressed_at),
            };
            let progress = ReplicaProgress {
                durable_lsn: status.durable_lsn,
                stall_duration,
                is_damaged: status.is_damaged,
            };
            reports.insert(*node_id, progress);
        }
        let get_progress = |node_id| reports.get(node_id).copied().unwrap_or_default();
        let mut replicas: Vec<_> = segment.replicas.iter().map(get_progress).collect();
        let is_urgent = is_under_pressure(key)
            || awaited_keys.get(&key).is_some_and(|it| now - it.start_time >= MAX_STRAGGLER_WAIT);
        let stall_timeout = if is_urgent { Duration::ZERO } else { config.replica_stall_timeout };
        let mut durable_lsn = compute_trim_lsn(&mut replicas, stall_timeout);
        if replicas.len() > segment.list_serving_replicas().len() {
            // As in `compute_trim_lsn`, a damaged replica counts only for what every replica holds.
            let common_lsn = replicas.iter().map(|replica| replica.durable_lsn).min()?;
            let domain_lsns = segment.replicas.iter().filter_map(|node_id| {
                let domain = &map.get_node(*node_id)?.descriptor.failure_domain;
                let progress = get_progress(node_id);
                Some((
                    domain.as_str(),
                    segment.list_serving_replicas().contains(node_id),
                    if progress.is_damaged { common_lsn } else { progress.durable_lsn },
                ))
            });
            durable_lsn = durable_lsn.min(compute_domain_limit(domain_lsns));
        }
        let point = TrimPoint { segment: key, epoch: segment.placement_epoch, durable_lsn };
        (durable_lsn > segment.trimmed_lsn).then_some((point, segment))
    };
    let (mut points, mut remaining_count) = (Vec::new(), MAX_RECORDS_PER_TRIM);
    while remaining_count > 0
        && let Some(key) = keys.pop()
    {
        let Some((mut point, segment)) = find_trim_point(key) else { continue };
        let lsns = segment.list_records_after(segment.trimmed_lsn).map(|record| record.lsn);
        for lsn in lsns.take_while(move |&lsn| lsn <= point.durable_lsn) {
            remaining_count -= 1;
            if remaining_count == 0 {
                keys.push(key);
                point.durable_lsn = lsn;
                break;
            }
        }
        points.push(point);
    }
    delivery.trim_candidates.lock().extend(keys);
    points
}

/// Returns the highest LSN that is durable on every replica that has not stalled, and on at least
/// `MIN_DURABLE_REPLICA_COUNT` intact replicas. With fewer intact replicas, it must be durable on every
/// replica: none of them can then need the backlog.
fn compute_trim_lsn(replicas: &mut [ReplicaProgress], stall_timeout: Duration) -> Lsn {
    replicas.sort_by_key(|replica| (replica.is_damaged, std::cmp::Reverse(replica.durable_lsn)));
    let intact_count = replicas.partition_point(|replica| !replica.is_damaged);
    let required_count = if intact_count >= MIN_DURABLE_REPLICA_COUNT {
        MIN_DURABLE_REPLICA_COUNT
    } else {
        replicas.len()
    };
    let (required_replicas, other_replicas) = replicas.split_at(required_count);
    let healthy_replicas =
        other_replicas.iter().filter(|replica| replica.stall_duration < stall_timeout);
    let awaited_replicas = required_replicas.iter().chain(healthy_replicas);
    awaited_replicas.map(|replica| replica.durable_lsn).min().unwrap_or_default()
}

/// Takes each replica's failure domain, whether it serves, and its durable LSN. If the serving replicas have
/// a domain each, returns the highest LSN that two domains hold: a move's target can share its source's.
fn compute_domain_limit<'a>(replicas: impl Iterator<Item = (&'a str, bool, Lsn)>) -> Lsn {
    let (mut serving_domains, mut domain_lsns) = (FxHashSet::default(), BTreeMap::<_, Lsn>::new());
    for (domain, is_serving, durable_lsn) in replicas {
        if is_serving && !serving_domains.insert(domain) {
            return Lsn(u64::MAX);
        }
        let domain_lsn = domain_lsns.entry(domain).or_default();
        *domain_lsn = durable_lsn.max(*domain_lsn);
    }
    let mut lsns = Vec::from_iter(domain_lsns.into_values());
    lsns.sort();
    let limit = lsns.into_iter().nth_back(MIN_DURABLE_REPLICA_COUNT - 1);
    limit.filter(|_| serving_domains.len() >= MIN_DURABLE_REPLICA_COUNT).unwrap_or(Lsn(u64::MAX))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn wait_for_healthy_replicas_and_for_at_least_two() {
        let compute = |replicas: &[(u64, u64)]| {
            let mut replicas: Vec<_> = replicas
                .iter()
                .map(|&(lsn, seconds)| ReplicaProgress {
                    durable_lsn: Lsn(lsn),
                    stall_duration: Duration::from_secs(seconds),
                    is_damaged: false,
                })
                .collect();
            compute_trim_lsn(&mut replicas, Duration::from_secs(10)).0
        };
        assert_eq!(compute(&[(9, 0), (3, 9), (7, 0)]), 3);
        assert_eq!(compute(&[(9, 0), (3, 10), (7, 0)]), 7);
        assert_eq!(compute(&[(9, 0), (3, 99), (0, 99)]), 3);
        assert_eq!(compute(&[(9, 0), (0, 99)]), 0);
        assert_eq!(compute(&[(9, 0)]), 9);
    }

    #[test]
    fn wait_for_two_intact_replicas_or_for_all_replicas() {
        let compute_lsn = |damage_flags: [bool; 3]| {
            let mut replicas = [0, 1, 2].map(|index| ReplicaProgress {
                durable_lsn: Lsn([9, 7, 3][index]),
                is_damaged: damage_flags[index],
                ..ReplicaProgress::default()
            });
            compute_trim_lsn(&mut replicas, Duration::ZERO).0
        };
        assert_eq!(compute_lsn([false, false, true]), 7);
        assert_eq!(compute_lsn([true, false, false]), 3);
        assert_eq!(compute_lsn([true, true, true]), 3);
    }
}
