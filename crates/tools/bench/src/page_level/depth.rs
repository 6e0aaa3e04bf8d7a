//! `pagefork bench depth`: the latency and the disk reads of one page read, for each shape of ancestry.

use std::collections::BTreeMap;

use anyhow::Result;
use pagefork_store_client::Snapshot;
use serde::Serialize;

use super::{
    depth_shapes::{self, EDITED_PAGE_COUNT, Read, ReadCase},
    page_cluster::PageCluster,
    pages::PAGES_PER_MEGABYTE,
};
use crate::{
    harness::GeneratorOptions,
    latency::{LatencyHistogram, LatencySummary},
    random::create_random,
    targets::{Target, TargetReport},
    temporary_cluster::{ClusterOptions, TemporaryCluster},
};

#[derive(Clone, Debug, clap::Args)]
pub struct DepthOptions {
    /// The depth of everyday branches.
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u32).range(1..))]
    depth: u32,
    /// The depth of the deepest branch.
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..))]
    max_depth: u32,
    /// The size of the pages that only the root has written.
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    root_megabytes: u32,
    /// The number of siblings that write the same page.
    #[arg(long, default_value_t = 50_000, value_parser = clap::value_parser!(u32).range(1..))]
    siblings: u32,
    /// The number of commits on the parent with a long history.
    #[arg(long, default_value_t = 1_000_000, value_parser = clap::value_parser!(u32).range(1..))]
    commits: u32,
    /// The length of the chain in which each fork deletes its parent.
    #[arg(long, default_value_t = 10_000, value_parser = clap::value_parser!(u32).range(1..))]
    deleting_chain_length: u32,
    /// Each round drops the caches and reads 64 pages of each case, cold and then warm.
    #[arg(long, default_value_t = 40, value_parser = clap::value_parser!(u32).range(1..))]
    rounds: u32,
    #[command(flatten)]
    cluster: ClusterOptions,
    #[command(flatten)]
    pub generator: GeneratorOptions,
}

#[derive(Debug, Serialize)]
pub struct DepthFigures {
    cases: BTreeMap<String, CaseFigures>,
    /// The same reads, when a storage node probes each ancestor in turn.
    ancestor_walk: BTreeMap<String, CaseFigures>,
}

#[derive(Debug, Serialize)]
struct CaseFigures {
    cold: ReadFigures,
    warm: ReadFigures,
}

#[derive(Debug, Serialize)]
struct ReadFigures {
    #[serde(flatten)]
    latency: LatencySummary,
    disk_reads_per_page: f64,
}

#[derive(Clone, Default)]
struct ReadMeasurement {
    latencies: LatencyHistogram,
    disk_read_count: u64,
}

impl ReadMeasurement {
    /// Sends one read at a time.
    async fn measure_reads(
        &mut self,
        cluster: &PageCluster,
        case: &ReadCase,
        reads: &[(Read, Snapshot)],
    ) -> Result<()> {
        let count_before = cluster.temporary.count_disk_reads().await?;
        for (read, snapshot) in reads {
            let latency =
                case.tenant.verify_page(snapshot, read.page_number, read.expected_version).await?;
            self.latencies.record_latency(latency);
        }
        self.disk_read_count += cluster.temporary.count_disk_reads().await? - count_before;
        Ok(())
    }

    fn get_figures(&self) -> ReadFigures {
        let latency = self.latencies.get_summary();
        ReadFigures {
            latency,
            disk_reads_per_page: self.disk_read_count as f64 / latency.count as f64,
        }
    }
}

pub async fn run_depth(options: DepthOptions) -> Result<TargetReport<DepthFigures>> {
    let temporary = TemporaryCluster::start(&options.cluster).await?;
    let cluster = PageCluster::connect(temporary, options.generator.seed).await?;
    eprintln!("Building the branch trees");
    let depths = [0, options.depth, options.max_depth];
    let (chain, siblings, history, deleting_chain) = tokio::try_join!(
        depth_shapes::build_chain(&cluster, options.root_megabytes * PAGES_PER_MEGABYTE, &depths),
        depth_shapes::build_siblings(&cluster, options.siblings),
        depth_shapes::build_history(&cluster, options.commits),
        depth_shapes::build_deleting_chain(&cluster, options.deleting_chain_length),
    )?;
    let cases: Vec<_> = [chain, siblings, history, deleting_chain].into_iter().flatten().collect();
    cluster.temporary.flush_everything().await?;

    eprintln!("Reading");
    let indexed_cases = measure_cases(&options, &cluster, &cases).await?;
    eprintln!("Reading with the ancestor walk");
    cluster.temporary.restart_storage_nodes("--naive-ancestor-walk").await?;
    let ancestor_walk = measure_cases(&options, &cluster, &cases).await?;
    let figures = DepthFigures { cases: indexed_cases, ancestor_walk };
    let targets = figures.list_targets(&options);
    Ok(TargetReport::new("depth", figures, cluster.get_verified_page_count(), targets))
}

/// Alternates the cases within each round, so that a disturbance affects them alike.
async fn measure_cases(
    options: &DepthOptions,
    cluster: &PageCluster,
    cases: &[ReadCase],
) -> Result<BTreeMap<String, CaseFigures>> {
    let mut random = create_random(options.generator.seed, &[]);
    let mut measurements =
        vec![(ReadMeasurement::default(), ReadMeasurement::default()); cases.len()];
    for _ in 0..options.rounds {
        for (case, (cold, warm)) in cases.iter().zip(&mut measurements) {
            let mut reads = Vec::new();
            for index in 0..EDITED_PAGE_COUNT {
                let read = (case.choose_read)(index, &mut random);
                let snapshot = case.tenant.open_snapshot(&read.branch, read.position).await?;
                reads.push((read, snapshot));
            }
            cluster.temporary.drop_caches().await?;
            cold.measure_reads(cluster, case, &reads).await?;
            warm.measure_reads(cluster, case, &reads).await?;
        }
    }
    let mut figures = BTreeMap::new();
    for (case, (cold, warm)) in cases.iter().zip(measurements) {
        let (cold, warm) = (cold.get_figures(), warm.get_figures());
        eprintln!(
            "{:<28} cold: p50 {:.3} ms, p99 {:.3} ms, {:.2} disk reads; warm: p50 {:.3} ms, p99 {:.3} ms",
            case.name,
            cold.latency.p50_ms,
            cold.latency.p99_ms,
            cold.disk_reads_per_page,
            warm.latency.p50_ms,
            warm.latency.p99_ms
        );
        figures.insert(case.name.clone(), CaseFigures { cold, warm });
    }
    Ok(figures)
}

impl DepthFigures {
    fn list_targets(&self, options: &DepthOptions) -> Vec<Target> {
        /// Sampling noise and hedged reads make equal disk reads differ slightly.
        const MAX_EXTRA_DISK_READS: f64 = 0.1;
        let mut targets = Vec::new();
        for pages in ["root_pages", "edited_pages"] {
            let root = &self.cases[&format!("{pages}_depth_0")];
            for (depth, max_ratio) in [(options.depth, 1.2), (options.max_depth, 2.0)] {
                let name = format!("{pages}_depth_{depth}");
                let case = &self.cases[&name];
                for (state, reads, root_reads) in
                    [("cold", &case.cold, &root.cold), ("warm", &case.warm, &root.warm)]
                {
                    let p99_ms = reads.latency.p99_ms;
                    let ratio = p99_ms / root_reads.latency.p99_ms;
                    targets.push(Target::require_at_most(
                        format!("{name}: {state} p99 over depth 0"),
                        ratio,
                        max_ratio,
                    ));
                    if depth == options.depth {
                        targets.push(Target::require_at_most(
                            format!("{name}: {state} p99 ms"),
                            p99_ms,
                            1.0,
                        ));
                    }
                }
                targets.push(Target::require_at_most(
                    format!("{name}: more disk reads per page than at depth 0"),
                    case.cold.disk_reads_per_page - root.cold.disk_reads_per_page,
                    MAX_EXTRA_DISK_READS,
                ));
            }
        }
        targets
    }
}
