//! Where the query nodes' requests have spent their time, from their metrics.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

const COUNT_PREFIX: &str = "pagefork_requests_total{";
const SECONDS_PREFIX: &str = "pagefork_request_stage_seconds_total{";
const TAIL_SHARE: f64 = 0.01;

/// The sums over some requests.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct RequestSums {
    count: f64,
    seconds_by_stage: BTreeMap<String, f64>,
}

impl RequestSums {
    fn add_sums(&mut self, other: &Self, factor: f64) {
        self.count += other.count * factor;
        for (stage, seconds) in &other.seconds_by_stage {
            *self.seconds_by_stage.entry(stage.clone()).or_default() += seconds * factor;
        }
    }

    fn compute_means(&self) -> StageMeans {
        let convert_seconds = |seconds: f64| (seconds / self.count * 1e6).round() / 1e3;
        let stages = self.seconds_by_stage.iter();
        let stage_ms = stages.map(|(stage, &seconds)| (stage.clone(), convert_seconds(seconds)));
        StageMeans {
            requests: self.count as u64,
            mean_ms: convert_seconds(self.seconds_by_stage.values().sum()),
            stage_ms: stage_ms.filter(|&(_, milliseconds)| milliseconds > 0.0).collect(),
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StageCounters {
    /// By the kind of request, and then by the upper bound of the latency class in nanoseconds.
    classes: BTreeMap<String, BTreeMap<u64, RequestSums>>,
    /// By the node's URL.
    nodes: BTreeMap<String, RequestSums>,
}

#[derive(Debug, PartialEq, Serialize)]
pub struct StageMeans {
    pub requests: u64,
    pub mean_ms: f64,
    pub stage_ms: BTreeMap<String, f64>,
}

#[derive(Debug, Serialize)]
pub struct RequestStages {
    pub all: StageMeans,
    /// The latency class of the median request.
    pub typical: StageMeans,
    /// The slowest 1%. Of the class in which that share ends, it has the necessary number of average requests.
    pub slowest: StageMeans,
}

impl StageCounters {
    /// Parses one node's `/metrics` text.
    pub fn parse_metrics(url: &str, metrics: &str) -> Result<Self> {
        let mut counters = Self::default();
        for line in metrics.lines() {
            if line.starts_with(COUNT_PREFIX) || line.starts_with(SECONDS_PREFIX) {
                counters.add_line(url, line).with_context(|| format!("invalid metric {line:?}"))?;
            }
        }
        Ok(counters)
    }

    fn add_line(&mut self, url: &str, line: &str) -> Option<()> {
        let get_label = |name| Some(line.split_once(name)?.1.split_once('"')?.0);
        let value: f64 = line.rsplit_once(' ')?.1.parse().ok()?;
        let sums = match get_label("stage=\"") {
            Some(stage) => {
                RequestSums { count: 0.0, seconds_by_stage: [(stage.into(), value)].into() }
            }
            None => RequestSums { count: value, ..RequestSums::default() },
        };
        let bound = get_label("max_seconds=\"")?.parse::<f64>().ok()? * 1e9;
        let classes = self.classes.entry(get_label("kind=\"")?.into()).or_default();
        classes.entry(bound.round() as u64).or_default().add_sums(&sums, 1.0);
        self.nodes.entry(url.into()).or_default().add_sums(&sums, 1.0);
        Some(())
    }

    pub fn get_count(&self) -> u64 {
        self.nodes.values().map(|sums| sums.count as u64).sum()
    }

    /// A `factor` of -1 subtracts.
    pub fn add_counters(&mut self, other: &Self, factor: f64) {
        for (kind, other_classes) in &other.classes {
            let classes = self.classes.entry(kind.clone()).or_default();
            for (&bound, sums) in other_classes {
                classes.entry(bound).or_default().add_sums(sums, factor);
            }
        }
        for (url, sums) in &other.nodes {
            self.nodes.entry(url.clone()).or_default().add_sums(sums, factor);
        }
    }

    pub fn subtract_counters(&self, earlier: &Self) -> Self {
        let mut difference = self.clone();
        difference.add_counters(earlier, -1.0);
        difference
    }

    /// Returns the figures of each kind of request that has occurred.
    pub fn summarize_kinds(&self) -> BTreeMap<String, RequestStages> {
        let summarize_kind = |(kind, classes): (&String, &BTreeMap<u64, RequestSums>)| {
            let (mut all, mut slowest) = (RequestSums::default(), RequestSums::default());
            let classes = || classes.values().filter(|sums| sums.count > 0.0);
            classes().for_each(|sums| all.add_sums(sums, 1.0));
            let mut faster_count = 0.0;
            let typical = classes().find(|sums| {
                faster_count += sums.count;
                faster_count >= all.count / 2.0
            })?;
            let tail_count = (all.count * TAIL_SHARE).ceil();
            for sums in classes().rev() {
                slowest.add_sums(sums, ((tail_count - slowest.count) / sums.count).clamp(0.0, 1.0));
            }
            slowest.count = tail_count;
            let [all, typical, slowest] = [&all, typical, &slowest].map(RequestSums::compute_means);
            Some((kind.clone(), RequestStages { all, typical, slowest }))
        };
        self.classes.iter().filter_map(summarize_kind).collect()
    }

    /// Returns the figures of each node that has served a request, by its URL.
    pub fn summarize_nodes(&self) -> BTreeMap<String, StageMeans> {
        let nodes = self.nodes.iter().filter(|(_, sums)| sums.count > 0.0);
        nodes.map(|(url, sums)| (url.clone(), sums.compute_means())).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn format_class(max_seconds: &str, count: u64, stage: &str, seconds: f64) -> String {
        let labels = format!("kind=\"fork\",max_seconds=\"{max_seconds}\"");
        format!(
            "{COUNT_PREFIX}{labels}}} {count}\n{SECONDS_PREFIX}{labels},stage=\"{stage}\"}} {seconds}\n"
        )
    }

    #[test]
    fn separate_the_typical_request_from_the_slowest_between_two_samples() {
        let earlier = format_class("0.002", 100, "append", 0.2);
        let later =
            format_class("0.002", 299, "append", 0.598) + &format_class("+Inf", 1, "lock", 6.0);
        let [earlier, later] =
            [earlier, later].map(|text| StageCounters::parse_metrics("a", &text).unwrap());
        let difference = later.subtract_counters(&earlier);

        let stages = &difference.summarize_kinds()["fork"];
        let create_means = |requests, mean_ms, stage_ms: &[(&str, f64)]| StageMeans {
            requests,
            mean_ms,
            stage_ms: stage_ms.iter().map(|&(stage, ms)| (stage.into(), ms)).collect(),
        };
        assert_eq!(stages.typical, create_means(199, 2.0, &[("append", 2.0)]));
        assert_eq!(stages.slowest, create_means(2, 3001.0, &[("append", 1.0), ("lock", 3000.0)]));
        assert_eq!(stages.all, create_means(200, 31.99, &[("append", 1.99), ("lock", 30.0)]));
        assert_eq!(difference.summarize_nodes()["a"], stages.all);
        assert!(earlier.subtract_counters(&earlier).summarize_kinds().is_empty());
    }
}
