//! The flags of `branch-jobs`, and the values and conditions that follow from them.

use std::time::Duration;

use anyhow::{Result, bail};
use pagefork_sdk::Engine;
use serde::{Deserialize, Serialize};

use super::{data_set::DataSetOptions, shards::Shard};
use crate::{
    harness::{GeneratorOptions, parse_positive_number, parse_seconds},
    postgres::{PostgresOptions, local_server::TemplateStrategy},
    temporary_cluster::ClusterOptions,
};

pub const STANDARD_DEPTH: u16 = 30;
pub const STANDARD_RETENTION_SECONDS: u64 = 60;
pub const STANDARD_LATENCY_LIMIT_MS: f64 = 20.0;
const POSTGRES_FIRST_ROW_LIMIT_MS: f64 = 250.0;
const STANDARD_REPLICA_COUNT: usize = 3;
const STEADY_STATE_WINDOW_COUNT: u32 = 3;
const PEAK_LIFETIME_SCALE: f64 = 30.0;
/// At 500 jobs/s, the number of live branches reaches 150,000 after this long.
const PEAK_DURATION: Duration = Duration::from_secs(480);
/// With the standard data set, the budgets of all nodes then stay below 16 GiB.
const MEGABYTES_BESIDE_CACHE: u64 = 1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum BackendKind {
    Pagefork,
    /// Local SQLite files; a fork copies its parent's file.
    Copy,
    /// A local PostgreSQL server; a fork is CREATE DATABASE ... TEMPLATE.
    Template,
    /// The Neon at --neon-url.
    Neon,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Profile {
    /// One arrival rate throughout.
    Steady,
    /// A step from 17 to 500 jobs/s, with lifetimes and TTL 30 times longer.
    Peak,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LatencyLimits {
    pub first_row_limit_ms: f64,
    /// For commits and page reads.
    pub latency_limit_ms: f64,
}

#[derive(Clone, Debug, clap::Parser)]
pub struct BranchJobsOptions {
    /// The arrival rate in jobs per second [default: the highest that keeps the limits]
    #[arg(long, value_parser = parse_positive_number)]
    pub rate: Option<f64>,
    #[arg(long, value_enum, default_value_t = Profile::Steady)]
    pub profile: Profile,
    #[arg(long, value_enum, default_value_t = BackendKind::Pagefork)]
    pub backend: BackendKind,
    /// Use the cluster with these query nodes instead of a temporary one. PAGEFORK_TOKEN holds its admin token.
    #[arg(long, value_delimiter = ',', conflicts_with = "backend")]
    pub url: Vec<String>,
    /// Send a fork's requests to the query node in its `url`, and a tenant's other requests to its `query_urls`.
    // Off by default, so that results compare with earlier ones. It saves storage reads when there
    // are more query nodes than a tenant's share. See journal/measurements/load-generator.md.
    #[arg(long, conflicts_with = "backend")]
    pub follow_urls: bool,
    /// Send each HTTP request to the next query node under one host name, as a load balancer does.
    #[arg(long, conflicts_with_all = ["backend", "follow_urls"])]
    pub round_robin: bool,
    /// Run only the jobs of every COUNT-th tenant, beside the other shards. `bench merge` combines their reports.
    #[arg(long, value_name = "INDEX/COUNT", requires_all = ["url", "rate"])]
    pub shard: Option<Shard>,
    /// Measure each of these rates for --trial-duration before --rate.
    #[arg(long, value_delimiter = ',', value_parser = parse_positive_number, value_name = "RATES")]
    #[arg(requires = "rate", conflicts_with = "profile")]
    pub trial_rates: Vec<f64>,
    /// The admin token for --url.
    #[arg(skip = std::env::var("PAGEFORK_TOKEN").ok())]
    pub token: Option<String>,
    /// The measured time [default: three retention windows; 480 for --profile peak]
    #[arg(long, value_parser = parse_seconds, value_name = "SECONDS")]
    duration: Option<Duration>,
    /// The unmeasured time before it [default: a third of --duration, at most 60]
    #[arg(long, value_parser = parse_seconds, value_name = "SECONDS")]
    warm_up: Option<Duration>,
    /// The tenants' retention, and the length of a measured window.
    #[arg(long, default_value_t = STANDARD_RETENTION_SECONDS, value_parser = clap::value_parser!(u64).range(1..=1_000_000))]
    pub retention_seconds: u64,
    /// Multiplies lifetimes and the TTL [default: 1; 30 for --profile peak]
    #[arg(long, value_parser = parse_positive_number, value_name = "FACTOR")]
    lifetime_scale: Option<f64>,
    /// The deepest parent [default: 30; 0 for --backend copy and template, where each level is a copy]
    #[arg(long)]
    depth: Option<u16>,
    /// The limit on the p99 of commits and page reads.
    #[arg(long, default_value_t = STANDARD_LATENCY_LIMIT_MS, value_parser = parse_positive_number)]
    latency_limit_ms: f64,
    /// The limit on the p99 of first rows [default: --latency-limit-ms; 250 for --engine postgres]
    #[arg(long, value_parser = parse_positive_number)]
    first_row_limit_ms: Option<f64>,
    /// The rate of the search's first trial. With --engine postgres, the default is 20.
    #[arg(default_value_if("engine", "postgres", "20"))]
    #[arg(long, default_value_t = 250.0, value_parser = parse_positive_number, value_name = "RATE")]
    pub first_trial_rate: f64,
    /// The measured time of each trial of the search.
    #[arg(long, default_value = "10", value_parser = parse_seconds, value_name = "SECONDS")]
    pub trial_duration: Duration,
    #[arg(long, default_value = "10", value_parser = parse_seconds, value_name = "SECONDS")]
    pub request_timeout: Duration,
    /// A job that arrives while this many are sending requests counts as refused.
    #[arg(long, default_value_t = 1024, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..))]
    pub max_active_jobs: u32,
    /// With --backend copy, a fork that would take the live copies past this size is refused.
    #[arg(long, default_value_t = 16_000, value_name = "MEGABYTES")]
    pub max_copied_megabytes: u32,
    /// How --backend template copies a database.
    #[arg(long, value_enum, default_value_t = TemplateStrategy::FileCopy)]
    pub template_strategy: TemplateStrategy,
    #[command(flatten)]
    pub postgres: PostgresOptions,
    #[command(flatten)]
    pub data_set: DataSetOptions,
    #[command(flatten)]
    pub cluster: ClusterOptions,
    #[command(flatten)]
    pub generator: GeneratorOptions,
}

impl BranchJobsOptions {
    pub fn get_duration(&self) -> Duration {
        self.duration.unwrap_or(match self.profile {
            Profile::Steady => {
                Duration::from_secs(self.retention_seconds) * STEADY_STATE_WINDOW_COUNT
            }
            Profile::Peak => PEAK_DURATION,
        })
    }

    pub fn get_warm_up(&self) -> Duration {
        self.warm_up.unwrap_or((self.get_duration() / 3).min(Duration::from_secs(60)))
    }

    pub fn get_lifetime_scale(&self) -> f64 {
        self.lifetime_scale.unwrap_or(self.get_standard_lifetime_scale())
    }

    fn get_standard_lifetime_scale(&self) -> f64 {
        if self.profile == Profile::Peak { PEAK_LIFETIME_SCALE } else { 1.0 }
    }

    pub fn get_depth(&self) -> usize {
        let is_copying = matches!(self.backend, BackendKind::Copy | BackendKind::Template);
        self.depth.unwrap_or(if is_copying { 0 } else { STANDARD_DEPTH }).into()
    }

    pub fn get_limits(&self) -> LatencyLimits {
        let first_row_limit_ms = self.first_row_limit_ms.unwrap_or(match self.data_set.engine {
            Engine::Sqlite => self.latency_limit_ms,
            Engine::Postgres => POSTGRES_FIRST_ROW_LIMIT_MS,
        });
        LatencyLimits { first_row_limit_ms, latency_limit_ms: self.latency_limit_ms }
    }

    pub fn check_engine(&self) -> Result<()> {
        let (backend, engine) = (self.backend, self.data_set.engine);
        match (backend, engine) {
            (_, Engine::Postgres) if self.round_robin => bail!("--round-robin runs only SQLite"),
            (_, Engine::Postgres) if self.data_set.padding_bytes.is_some() => {
                bail!("--padding-bytes runs only SQLite")
            }
            (BackendKind::Copy, Engine::Postgres) => bail!("--backend copy runs only SQLite"),
            (BackendKind::Template | BackendKind::Neon, Engine::Sqlite) => {
                bail!("--backend template and neon require --engine postgres")
            }
            _ => Ok(()),
        }
    }

    pub fn get_cluster_options(&self) -> ClusterOptions {
        size_cluster(&self.cluster, &self.data_set)
    }

    /// Returns the conditions of the standard benchmark that the flags do not meet.
    pub fn list_unmet_conditions(&self) -> Result<Vec<String>> {
        let (cluster, (storage_megabytes, query_megabytes)) =
            (self.get_cluster_options(), get_max_cache_megabytes(&self.cluster, &self.data_set));
        let is_external = !self.url.is_empty();
        let is_temporary = !is_external && self.backend == BackendKind::Pagefork;
        let steady_state =
            Duration::from_secs(STANDARD_RETENTION_SECONDS) * STEADY_STATE_WINDOW_COUNT;
        let conditions = [
            (
                !self.data_set.has_standard_shape(),
                "the schema, the rows or the choice of parents is not the standard one",
            ),
            (!self.data_set.is_standard(), "the data set is smaller than the standard one"),
            (
                self.get_depth() < STANDARD_DEPTH.into(),
                "the deepest parent is less than 30 levels deep",
            ),
            (
                self.get_lifetime_scale() != self.get_standard_lifetime_scale(),
                "lifetimes and the TTL are scaled",
            ),
            (
                self.retention_seconds != STANDARD_RETENTION_SECONDS
                    || self.get_duration() < steady_state,
                "the measured time is not three retention windows of 60 s",
            ),
            (self.latency_limit_ms > STANDARD_LATENCY_LIMIT_MS, "the latency limit is above 20 ms"),
            (
                self.first_row_limit_ms
                    > Some(match self.data_set.engine {
                        Engine::Sqlite => STANDARD_LATENCY_LIMIT_MS,
                        Engine::Postgres => POSTGRES_FIRST_ROW_LIMIT_MS,
                    }),
                "the first-row limit is above the standard one",
            ),
            (self.backend == BackendKind::Template, "the local server has one replica"),
            (
                self.backend == BackendKind::Neon,
                "Neon's disk use, replicas, caches and page reads are not checked",
            ),
            (
                !is_external && cluster.is_directory_in_memory()?,
                "the data directory is on tmpfs, where fsync does nothing",
            ),
            (
                is_external,
                "the CPU, memory, disk use, replicas and caches of a cluster at --url are not checked",
            ),
            (
                self.backend == BackendKind::Copy,
                "the copy backend has one replica, no network, no authentication, and the kernel's \
                 page cache; its CPU time includes the load generator's",
            ),
            (
                is_temporary
                    && cluster.log_nodes.min(cluster.storage_nodes) < STANDARD_REPLICA_COUNT,
                "there are fewer than three log or storage replicas",
            ),
            (
                is_temporary
                    && (cluster.storage_cache_megabytes > Some(storage_megabytes)
                        || cluster.query_cache_megabytes > Some(query_megabytes)),
                "a node's cache may hold more than a quarter of its data",
            ),
        ];
        Ok(conditions
            .into_iter()
            .filter(|(is_unmet, _)| *is_unmet)
            .map(|(_, text)| text.into())
            .collect())
    }
}

/// Returns the cache sizes of a storage node and a query node that hold a quarter of the data that
/// the node serves. A storage node caches compressed pages, so its size is halved.
fn get_max_cache_megabytes(cluster: &ClusterOptions, data_set: &DataSetOptions) -> (u64, u64) {
    let node_count = cluster.storage_nodes.max(STANDARD_REPLICA_COUNT) as u64;
    let quarter = data_set.data_megabytes / 4;
    (quarter / 2 * STANDARD_REPLICA_COUNT as u64 / node_count, quarter)
}

/// Fills in the cache sizes and memory budgets that `cluster` leaves open.
pub fn size_cluster(cluster: &ClusterOptions, data_set: &DataSetOptions) -> ClusterOptions {
    let (storage_cache, query_cache) = get_max_cache_megabytes(cluster, data_set);
    let mut options = cluster.clone();
    let storage_cache = *options.storage_cache_megabytes.get_or_insert(storage_cache.max(1));
    let query_cache = *options.query_cache_megabytes.get_or_insert(query_cache.max(1));
    options
        .storage_memory_megabytes
        .get_or_insert(storage_cache.saturating_add(MEGABYTES_BESIDE_CACHE));
    options
        .query_memory_megabytes
        .get_or_insert(query_cache.saturating_add(MEGABYTES_BESIDE_CACHE));
    options
}
