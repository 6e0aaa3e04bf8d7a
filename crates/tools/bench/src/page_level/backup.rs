//! `pagefork bench backup`: a first backup, a second after a small change, and a restore into a new
//! cluster. It runs the commands as a user does, each as a process.

use std::{
    collections::BTreeMap,
    process::Stdio,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use pagefork_launcher::ResourceUsage;
use pagefork_protocol::tenant::Position;
use pagefork_types::MAIN_BRANCH;
use serde::Serialize;

use super::{
    page_cluster::{PageCluster, PageTenant},
    pages::{PAGE_SIZE, PAGES_PER_MEGABYTE, PageVersion},
};
use crate::{
    harness::GeneratorOptions,
    latency::{LatencyHistogram, LatencySummary},
    targets::{Target, TargetReport},
    temporary_cluster::{ClusterOptions, TemporaryCluster},
};

const TENANT: &str = "backup";
const RETENTION_SECONDS: u64 = 60;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);
const PROBE_INTERVAL: Duration = Duration::from_millis(2);
const NEIGHBOR_PAGE_COUNT: u32 = 16;
const PAGES_PER_CHECK: usize = 256;
const CONCURRENT_CHECKS: usize = 8;

#[derive(Clone, Debug, clap::Args)]
pub struct BackupOptions {
    /// The size of the tenant. Allow 2.5 times as much disk space.
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    data_megabytes: u32,
    /// The pages that change before the second backup, spread evenly.
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..))]
    changed_pages: u32,
    /// Further tenants of one page each, which do not change.
    #[arg(long, default_value_t = 0)]
    idle_tenants: u32,
    /// An empty s3://BUCKET/PREFIX or directory, which keeps the backups [default: a temporary one]
    #[arg(long)]
    location: Option<String>,
    #[command(flatten)]
    cluster: ClusterOptions,
    #[command(flatten)]
    pub generator: GeneratorOptions,
}

#[derive(Debug, Serialize)]
pub struct BackupFigures {
    data_bytes: u64,
    first_backup: CommandFigures,
    second_backup: CommandFigures,
    restore: CommandFigures,
}

#[derive(Debug, Serialize)]
struct CommandFigures {
    seconds: f64,
    /// Of the command's process, at its last sample.
    peak_resident_bytes: u64,
    cpu_seconds: BTreeMap<&'static str, f64>,
    /// Of another tenant, while the command runs.
    neighbor_reads: LatencySummary,
    neighbor_commits: LatencySummary,
    output: serde_json::Value,
}

/// Reads and commits one page at a time, until it is dropped or fails.
async fn probe_neighbor(
    neighbor: &PageTenant,
    [reads, commits]: &mut [LatencyHistogram; 2],
) -> Result<std::convert::Infallible> {
    let snapshot = neighbor.open_snapshot(MAIN_BRANCH, Position::Head).await?;
    for page_number in (1..neighbor.page_count).cycle() {
        reads.record_latency(
            neighbor.verify_page(&snapshot, page_number, Default::default()).await?,
        );
        let start = Instant::now();
        let head = neighbor.open_snapshot(MAIN_BRANCH, Position::Head).await?;
        neighbor.commit_pages(head, 0..1, PageVersion::from_edit(page_number)).await?;
        commits.record_latency(start.elapsed());
        tokio::time::sleep(PROBE_INTERVAL).await;
    }
    unreachable!("the cycle has no end")
}

async fn run_command(
    cluster: &PageCluster,
    neighbor: &PageTenant,
    name: &str,
    location: &str,
) -> Result<CommandFigures> {
    eprintln!("Running `backup {name}`");
    let description = cluster.temporary.nodes.get_description();
    let roles_before = cluster.temporary.sample_roles().await?;
    let start = Instant::now();
    let process = tokio::process::Command::new(std::env::current_exe()?)
        .args(["backup", name, "--json", "--", location])
        .env("PAGEFORK_URL", description.url)
        .env("PAGEFORK_TOKEN", description.admin_token)
        .stdout(Stdio::piped())
        .kill_on_drop(true)
        .spawn()?;
    let process_id = process.id().context("the command has no process ID")?;
    let mut output = std::pin::pin!(process.wait_with_output());
    let (mut peak_resident_bytes, mut command_seconds) = (0, 0.0);
    let wait_for_exit = async {
        loop {
            if let Ok(output) = tokio::time::timeout(SAMPLE_INTERVAL, &mut output).await {
                break output;
            }
            if let Ok(usage) = ResourceUsage::read_process(process_id) {
                peak_resident_bytes = peak_resident_bytes.max(usage.peak_resident_bytes);
                command_seconds = usage.cpu_time.as_secs_f64();
            }
        }
    };
    let mut latencies = Default::default();
    let output = tokio::select! {
        output = wait_for_exit => output?,
        Err(error) = probe_neighbor(neighbor, &mut latencies) => return Err(error),
    };
    let seconds = start.elapsed().as_secs_f64();
    ensure!(output.status.success(), "`backup {name}` failed: {}", output.status);
    let roles = cluster.temporary.sample_roles().await?.into_iter();
    let cpu_seconds =
        roles.map(|(role, it)| (role, it.cpu_seconds - roles_before[role].cpu_seconds));
    Ok(CommandFigures {
        seconds,
        peak_resident_bytes,
        cpu_seconds: cpu_seconds.chain([("command", command_seconds)]).collect(),
        neighbor_reads: latencies[0].get_summary(),
        neighbor_commits: latencies[1].get_summary(),
        output: serde_json::from_slice(&output.stdout)?,
    })
}

pub async fn run_backup(options: BackupOptions) -> Result<TargetReport<BackupFigures>> {
    let directory = options.cluster.create_directory()?;
    let location = options.location.unwrap_or_else(|| directory.path().display().to_string());
    let start_cluster = async || {
        let temporary = TemporaryCluster::start(&options.cluster).await?;
        PageCluster::connect(temporary, options.generator.seed).await
    };
    let page_count = options.data_megabytes * PAGES_PER_MEGABYTE;
    let stride = page_count.div_ceil(options.changed_pages);
    let changed_version = PageVersion { image: 1, edit: 0 };

    let source = start_cluster().await?;
    eprintln!("Loading {} MB", options.data_megabytes);
    let tenant = source.load_tenant(TENANT.into(), page_count, RETENTION_SECONDS).await?;
    source.load_tenants("idle", options.idle_tenants, 1, RETENTION_SECONDS).await?;
    let neighbor =
        source.load_tenant("neighbor-1".into(), NEIGHBOR_PAGE_COUNT, RETENTION_SECONDS).await?;
    let first_backup = run_command(&source, &neighbor, "create", &location).await?;
    let head = tenant.open_snapshot(MAIN_BRANCH, Position::Head).await?;
    tenant.commit_pages(head, (0..page_count).step_by(stride as usize), changed_version).await?;
    let second_backup = run_command(&source, &neighbor, "create", &location).await?;
    drop(source);

    let target = start_cluster().await?;
    let neighbor =
        target.load_tenant("neighbor-2".into(), NEIGHBOR_PAGE_COUNT, RETENTION_SECONDS).await?;
    let restore = run_command(&target, &neighbor, "restore", &location).await?;
    eprintln!("Comparing every page with the model");
    let tenant = target.find_restored_tenant(tenant).await?;
    let head = tenant.open_snapshot(MAIN_BRANCH, Position::Head).await?;
    ensure!(
        head.get_info().attributes == tenant.get_attributes(),
        "WRONG ANSWER: the size differs"
    );
    let check_pages = async |start: u32| {
        let page_numbers = (start..page_count).take(PAGES_PER_CHECK);
        for (page_number, page) in page_numbers.clone().zip(head.read_pages(page_numbers).await?) {
            let version =
                if page_number % stride == 0 { changed_version } else { Default::default() };
            let is_expected = page == tenant.generate_page(page_number, version);
            ensure!(is_expected, "WRONG ANSWER: page_number={page_number} is not {version:?}");
        }
        Ok(())
    };
    let starts = stream::iter((0..page_count).step_by(PAGES_PER_CHECK));
    starts.map(check_pages).buffer_unordered(CONCURRENT_CHECKS).try_collect::<()>().await?;

    let data_bytes = u64::from(page_count) * PAGE_SIZE as u64;
    let compute_rate = |figures: &CommandFigures| data_bytes as f64 / 1e6 / figures.seconds;
    let read_pages = second_backup.output["read_pages"].as_f64().context("no read_pages")?;
    // The neighbor changes one page.
    let changed_page_count = f64::from(page_count.div_ceil(stride) + 1);
    let neighbor_p99_ms = first_backup.neighbor_reads.p99_ms.max(restore.neighbor_reads.p99_ms);
    let targets = vec![
        Target::require_at_least("first backup, MB/s", compute_rate(&first_backup), 100.0),
        Target::require_at_least("restore, MB/s", compute_rate(&restore), 100.0),
        Target::require_at_most("p99 page read of a neighbor, ms", neighbor_p99_ms, 20.0),
        Target::require_at_most(
            "pages read per changed page",
            read_pages / changed_page_count,
            1.0,
        ),
    ];
    let figures = BackupFigures { data_bytes, first_backup, second_backup, restore };
    Ok(TargetReport::new("backup", figures, page_count.into(), targets))
}
