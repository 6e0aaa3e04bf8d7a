//! The cluster's health and disk use over time, from `/v1/cluster/metrics`.

use std::time::{Duration, SystemTime};

use anyhow::Result;
use pagefork_sdk::{ApiClient, Method};
use serde::Serialize;

use crate::harness::get_unix_seconds;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct ClusterSample {
    pub unix_seconds: f64,
    pub unreachable_nodes: u64,
    pub lost_nodes: u64,
    pub unavailable_partitions: u64,
    /// The Raft groups that lack a voter.
    pub degraded_groups: u64,
    /// The segments that lack a replica.
    pub degraded_segments: u64,
    pub replica_moves: u64,
    pub full_disks: u64,
    /// The sum over the storage nodes that answered.
    pub storage_disk_bytes: u64,
    pub log_backlog_bytes: u64,
    /// The progress of the running load.
    pub loaded_rows: u64,
}

impl ClusterSample {
    pub async fn request_sample(client: &ApiClient) -> Result<Self> {
        let unix_seconds = get_unix_seconds(SystemTime::now());
        let client = client.with_timeout(REQUEST_TIMEOUT);
        let response = client.send_raw(Method::GET, "/v1/cluster/metrics", &[], "").await?;
        let body = response.check_status()?.body;
        let metrics = str::from_utf8(&body)?;
        let sum_series = |name, label| sum_series(metrics, name, label);
        Ok(Self {
            unix_seconds,
            unreachable_nodes: sum_series("pagefork_nodes", r#"state="unreachable""#),
            lost_nodes: sum_series("pagefork_nodes", r#"state="lost""#),
            unavailable_partitions: sum_series("pagefork_unavailable_partitions", ""),
            degraded_groups: sum_series("pagefork_problems", r#"kind="voters_not_ready""#),
            degraded_segments: sum_series("pagefork_degraded_segments", ""),
            replica_moves: sum_series("pagefork_replica_moves", ""),
            full_disks: sum_series("pagefork_full_disks", ""),
            storage_disk_bytes: sum_series("pagefork_storage_disk_bytes", ""),
            log_backlog_bytes: sum_series("pagefork_log_backlog_bytes", ""),
            loaded_rows: 0,
        })
    }

    fn has_all_replicas(&self) -> bool {
        self.unavailable_partitions + self.degraded_groups + self.degraded_segments == 0
    }
}

/// Adds up the series of the metric `name` whose labels contain `label`.
fn sum_series(metrics: &str, name: &str, label: &str) -> u64 {
    let parse_value = |line: &str| {
        let (labels, value) = line.strip_prefix(name)?.rsplit_once(' ')?;
        let is_selected = (labels.is_empty() || labels.starts_with('{')) && labels.contains(label);
        value.parse::<f64>().ok().filter(|_| is_selected)
    };
    metrics.lines().filter_map(parse_value).sum::<f64>() as u64
}

/// The first loss of nodes during the run. Its times are as exact as the samples.
#[derive(Debug, PartialEq, Serialize)]
pub struct NodeLoss {
    /// The first sample with its unreachable nodes.
    pub unix_seconds: f64,
    pub lost_nodes: u64,
    pub degraded_segments: u64,
    /// The replacement timeout, which is a setting.
    pub seconds_until_lost: f64,
    /// From then until every segment and Raft group has all its replicas. `None` if the run ended first.
    pub seconds_to_restore_replicas: Option<f64>,
}

pub fn find_node_loss(samples: &[ClusterSample]) -> Option<NodeLoss> {
    let (earlier, later) = samples.split_at(samples.iter().position(|it| it.lost_nodes > 0)?);
    let lost_time = later[0].unix_seconds;
    let first = earlier.iter().rev().take_while(|it| it.unreachable_nodes > 0).last();
    let unix_seconds = first.map_or(lost_time, |sample| sample.unix_seconds);
    let restored = later.iter().find(|sample| sample.has_all_replicas());
    let samples = || samples.iter().filter(|sample| sample.unix_seconds >= unix_seconds);
    Some(NodeLoss {
        unix_seconds,
        lost_nodes: samples().map(|sample| sample.lost_nodes).max()?,
        degraded_segments: samples().map(|sample| sample.degraded_segments).max()?,
        seconds_until_lost: lost_time - unix_seconds,
        seconds_to_restore_replicas: restored.map(|sample| sample.unix_seconds - lost_time),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn add_only_the_series_with_the_name_and_the_label() {
        let metrics = "# HELP a 5\na{state=\"lost\"} 1\na{state=\"up\"} 2\na_total 4\nb 8\n";
        let sums = [("a", ""), ("a", "lost"), ("b", "")].map(|it| sum_series(metrics, it.0, it.1));
        assert_eq!(sums, [3, 1, 8]);
    }

    #[test]
    fn time_a_loss_without_the_restart_before_it() {
        let counts = [(1, 0, 3), (0, 0, 0), (2, 0, 9), (2, 0, 9), (0, 2, 8), (0, 2, 1), (0, 2, 0)];
        let samples = Vec::from_iter((0..).zip(counts).map(|(index, counts)| ClusterSample {
            unix_seconds: f64::from(index) * 5.0,
            unreachable_nodes: counts.0,
            lost_nodes: counts.1,
            degraded_segments: counts.2,
            ..ClusterSample::default()
        }));
        let expected = NodeLoss {
            unix_seconds: 10.0,
            lost_nodes: 2,
            degraded_segments: 9,
            seconds_until_lost: 10.0,
            seconds_to_restore_replicas: Some(10.0),
        };
        assert_eq!(find_node_loss(&samples), Some(expected));
        assert_eq!(find_node_loss(&samples[..6]).unwrap().seconds_to_restore_replicas, None);
        assert_eq!(find_node_loss(&samples[..4]), None);
    }
}
