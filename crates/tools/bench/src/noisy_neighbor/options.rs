//! The flags of `pagefork bench noisy-neighbor`.

use std::time::Duration;

use serde::Serialize;

use crate::{
    harness::{GeneratorOptions, parse_positive_number, parse_seconds},
    temporary_cluster::ClusterOptions,
};

const STANDARD_QUIET_TENANT_COUNT: u32 = 2000;
const STANDARD_STORAGE_NODE_COUNT: usize = 3;
const STANDARD_STORAGE_CORE_COUNT: u16 = 2;
const STANDARD_QUOTA_FRACTION: f64 = 0.5;
/// Below this, a tenant's p99 is only its maximum.
const MIN_READS_PER_TENANT: f64 = 100.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Phase {
    /// Only the quiet tenants.
    None,
    BranchStorm,
    ScanFlood,
    RunawayQueries,
    BulkLoad,
    /// The four noisy tenants together.
    All,
    /// Compaction and garbage collection, after half of the loaded data is deleted.
    Drain,
    /// Twenty tenants within their quotas that together offer three times the capacity.
    ManyTenants,
    /// The same tenants without quotas, offering ten times the capacity.
    Overload,
}

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct QuietOptions {
    #[arg(long, default_value_t = STANDARD_QUIET_TENANT_COUNT, value_parser = clap::value_parser!(u32).range(1..=100_000), help_heading = "Quiet tenants")]
    pub quiet_tenants: u32,
    /// The rows of each, of one page each.
    #[arg(long, default_value_t = 128, value_parser = clap::value_parser!(u32).range(2..=256), help_heading = "Quiet tenants")]
    pub quiet_rows: u32,
    /// Page reads per second, in all.
    #[arg(long, default_value_t = 5200.0, value_parser = parse_positive_number, help_heading = "Quiet tenants")]
    pub quiet_read_rate: f64,
    /// SQL reads per second, and as many commits.
    #[arg(long, default_value_t = 200.0, value_parser = parse_positive_number, help_heading = "Quiet tenants")]
    pub quiet_sql_rate: f64,
}

#[derive(Clone, Debug, clap::Args)]
pub struct NoisyNeighborOptions {
    /// The phases to run, in this order [default: all]
    #[arg(long, value_enum, value_delimiter = ',')]
    phases: Vec<Phase>,
    /// The measured time of each phase.
    #[arg(long, default_value = "40", value_parser = parse_seconds, value_name = "SECONDS")]
    pub phase_seconds: Duration,
    /// The control run: start the nodes without fair scheduling and quotas.
    #[arg(long, conflicts_with = "url")]
    pub no_isolation: bool,
    /// Use the cluster with these query nodes instead of a temporary one. PAGEFORK_TOKEN holds its admin token.
    #[arg(long, value_delimiter = ',')]
    pub url: Vec<String>,
    /// The admin token for --url.
    #[arg(skip = std::env::var("PAGEFORK_TOKEN").ok())]
    pub token: Option<String>,
    /// The cores to which each storage node of a temporary cluster is pinned. 0 pins nothing.
    #[arg(long, default_value_t = STANDARD_STORAGE_CORE_COUNT, value_name = "COUNT")]
    pub storage_cores: u16,

    #[command(flatten)]
    pub quiet: QuietOptions,

    /// The engine of the noisy tenants: sqlite or postgres. The quiet ones run SQLite.
    #[arg(long, default_value = "sqlite", value_name = "ENGINE", help_heading = "Noisy tenants")]
    pub noisy_engine: pagefork_sdk::Engine,
    /// The data that a loading tenant keeps. It then deletes a part and loads that again.
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(u64).range(1..=10_000_000), help_heading = "Noisy tenants")]
    pub load_megabytes: u64,
    /// Extend the phase bulk-load until it has loaded --load-megabytes.
    #[arg(long, help_heading = "Noisy tenants")]
    pub complete_load: bool,
    /// The data of the scanning tenant, and of the twenty tenants together.
    #[arg(long, default_value_t = 500, value_parser = clap::value_parser!(u64).range(1..=1_000_000), help_heading = "Noisy tenants")]
    pub scan_megabytes: u64,
    /// The concurrent requests of a scan flood. The other loads are proportional to it.
    #[arg(long, default_value_t = 64, value_parser = clap::value_parser!(u16).range(1..=1024), help_heading = "Noisy tenants")]
    pub connections: u16,
    /// A noisy tenant's quota, as a fraction of one node's capacity.
    #[arg(long, default_value_t = STANDARD_QUOTA_FRACTION, value_parser = parse_positive_number, help_heading = "Noisy tenants")]
    pub quota_fraction: f64,
    /// The time for which each load runs without a quota, to measure the capacity.
    #[arg(long, default_value = "6", value_parser = parse_seconds, value_name = "SECONDS", help_heading = "Noisy tenants")]
    pub calibration_seconds: Duration,

    #[command(flatten)]
    pub cluster: ClusterOptions,
    #[command(flatten)]
    pub generator: GeneratorOptions,
}

impl NoisyNeighborOptions {
    pub fn list_phases(&self) -> &[Phase] {
        if self.phases.is_empty() { clap::ValueEnum::value_variants() } else { &self.phases }
    }

    /// Returns how the run differs from the standard one.
    pub fn list_unmet_conditions(&self, is_temporary: bool) -> Vec<&'static str> {
        let read_count = self.quiet.quiet_read_rate * self.phase_seconds.as_secs_f64();
        let is_standard_cluster = self.cluster.storage_nodes == STANDARD_STORAGE_NODE_COUNT
            && self.storage_cores == STANDARD_STORAGE_CORE_COUNT;
        let conditions = [
            (
                self.quiet.quiet_tenants < STANDARD_QUIET_TENANT_COUNT,
                "there are fewer than 2,000 quiet tenants",
            ),
            (
                read_count < MIN_READS_PER_TENANT * f64::from(self.quiet.quiet_tenants),
                "a quiet tenant has fewer than 100 reads in a phase",
            ),
            (!is_temporary, "the cores and caches of a cluster at --url are not checked"),
            (is_temporary && !is_standard_cluster, "the storage nodes are not 3 of 2 cores"),
            (
                self.quota_fraction != STANDARD_QUOTA_FRACTION,
                "the quotas are not half of a node's capacity",
            ),
            (self.no_isolation, "fair scheduling and quotas are off"),
        ];
        conditions.into_iter().filter_map(|(is_unmet, text)| is_unmet.then_some(text)).collect()
    }
}
