//! `pagefork bench page-reads`: random single-page reads per second of storage node CPU time.

use std::sync::Arc;

use anyhow::Result;
use pagefork_protocol::tenant::Position;
use pagefork_store_client::Snapshot;
use pagefork_types::{MAIN_BRANCH, PageNumber};
use rand::seq::SliceRandom;
use serde::Serialize;

use super::{
    page_cluster::{PageCluster, PageTenant},
    pages::{PAGES_PER_MEGABYTE, PageVersion},
};
use crate::{
    closed_loop::{Throughput, run_closed_loop},
    harness::GeneratorOptions,
    random::create_random,
    targets::{Target, TargetReport},
    temporary_cluster::{ClusterOptions, TemporaryCluster},
};

const TENANT_COUNT: u32 = 8;
const RETENTION_SECONDS: u64 = 60;
/// Much less than the default data, so that reads from disk find almost nothing in the cache.
const DEFAULT_STORAGE_MEMORY_MEGABYTES: u64 = 256;
/// 16 MiB, which fits the cache.
const CACHED_PAGE_COUNT: usize = 4096;

#[derive(Clone, Debug, clap::Args)]
pub struct PageReadsOptions {
    /// The size of the data. The measurement from disk reads each page once.
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    data_megabytes: u32,
    /// The number of reads of cached pages.
    #[arg(long, default_value_t = 3_000_000, value_parser = clap::value_parser!(u64).range(1..))]
    cached_reads: u64,
    /// The reads in flight.
    #[arg(long, default_value_t = 256, value_parser = clap::value_parser!(u16).range(1..))]
    concurrency: u16,
    #[command(flatten)]
    cluster: ClusterOptions,
    #[command(flatten)]
    pub generator: GeneratorOptions,
}

#[derive(Debug, Serialize)]
pub struct PageReadsFigures {
    cached: ReadFigures,
    from_disk: ReadFigures,
}

#[derive(Debug, Serialize)]
struct ReadFigures {
    pages_per_core_second: f64,
    storage_cpu_seconds: f64,
    disk_reads_per_page: f64,
    /// Above 1 if the client hedged slow reads. The CPU time includes the duplicates.
    storage_reads_per_page: f64,
    #[serde(flatten)]
    throughput: Throughput,
}

/// Reads that cycle through `pages`.
struct ReadPlan {
    tenants: Vec<(PageTenant, Snapshot)>,
    /// Indexes into `tenants`, with page numbers.
    pages: Vec<(usize, PageNumber)>,
}

impl ReadPlan {
    async fn read_page(self: Arc<Self>, index: u64) -> Result<()> {
        let (tenant_index, page_number) = self.pages[index as usize % self.pages.len()];
        let (tenant, snapshot) = &self.tenants[tenant_index];
        tenant.verify_page(snapshot, page_number, PageVersion::default()).await.map(drop)
    }

    async fn measure_reads(
        self: &Arc<Self>,
        cluster: &TemporaryCluster,
        concurrency: u16,
        count: u64,
    ) -> Result<ReadFigures> {
        let sample_storage = async || {
            let cpu_seconds = cluster.sample_roles().await?["storage"].cpu_seconds;
            let reads =
                cluster.sum_storage_statistic(|statistics| statistics.page_read_count).await?;
            anyhow::Ok((cpu_seconds, reads, cluster.count_disk_reads().await?))
        };
        let (cpu_seconds_before, reads_before, disk_reads_before) = sample_storage().await?;
        let throughput = run_closed_loop(self, concurrency.into(), count, Self::read_page).await?;
        let (cpu_seconds, reads, disk_reads) = sample_storage().await?;
        let storage_cpu_seconds = cpu_seconds - cpu_seconds_before;
        Ok(ReadFigures {
            pages_per_core_second: count as f64 / storage_cpu_seconds,
            storage_cpu_seconds,
            disk_reads_per_page: (disk_reads - disk_reads_before) as f64 / count as f64,
            storage_reads_per_page: (reads - reads_before) as f64 / count as f64,
            throughput,
        })
    }
}

pub async fn run_page_reads(
    mut options: PageReadsOptions,
) -> Result<TargetReport<PageReadsFigures>> {
    options.cluster.storage_memory_megabytes.get_or_insert(DEFAULT_STORAGE_MEMORY_MEGABYTES);
    let temporary = TemporaryCluster::start(&options.cluster).await?;
    let cluster = PageCluster::connect(temporary, options.generator.seed).await?;
    eprintln!("Loading {} MB", options.data_megabytes);
    let page_count = options.data_megabytes * PAGES_PER_MEGABYTE / TENANT_COUNT;
    let (mut tenants, mut pages) = (Vec::new(), Vec::new());
    for tenant in
        cluster.load_tenants("tenant", TENANT_COUNT, page_count, RETENTION_SECONDS).await?
    {
        pages.extend((0..page_count).map(|page_number| (tenants.len(), page_number)));
        let snapshot = tenant.open_snapshot(MAIN_BRANCH, Position::Head).await?;
        tenants.push((tenant, snapshot));
    }
    pages.shuffle(&mut create_random(options.generator.seed, &[]));
    let cached_pages: Vec<_> = pages.iter().copied().take(CACHED_PAGE_COUNT).collect();
    let cached_plan = Arc::new(ReadPlan { tenants: tenants.clone(), pages: cached_pages });
    let disk_plan = Arc::new(ReadPlan { tenants, pages });
    let temporary = &cluster.temporary;
    temporary.compact_everything().await?;
    temporary.drop_caches().await?;

    eprintln!("Reading from disk");
    let from_disk = disk_plan
        .measure_reads(temporary, options.concurrency, disk_plan.pages.len() as u64)
        .await?;
    eprintln!("Reading from the cache");
    let warm_up_count = 4 * cached_plan.pages.len() as u64;
    run_closed_loop(&cached_plan, options.concurrency.into(), warm_up_count, ReadPlan::read_page)
        .await?;
    let cached =
        cached_plan.measure_reads(temporary, options.concurrency, options.cached_reads).await?;

    let targets = vec![
        Target::require_at_least(
            "cached pages per core-second",
            cached.pages_per_core_second,
            100_000.0,
        ),
        Target::require_at_least(
            "pages from disk per core-second",
            from_disk.pages_per_core_second,
            25_000.0,
        ),
    ];
    let figures = PageReadsFigures { cached, from_disk };
    Ok(TargetReport::new("page-reads", figures, cluster.get_verified_page_count(), targets))
}
