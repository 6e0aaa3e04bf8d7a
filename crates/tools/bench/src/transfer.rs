//! `pagefork bench transfer`: times the commands `pagefork import` and `pagefork export --raw`.

use std::{
    collections::BTreeMap,
    fs::File,
    os::unix::fs::FileExt,
    path::Path,
    process::Stdio,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use pagefork_launcher::ResourceUsage;
use pagefork_sdk::{ApiClient, CreateTenantRequest, Value};
use pagefork_sqlite_format::{
    free_space::FreeSpace,
    header::{HEADER_BYTES, SqliteHeader},
};
use pagefork_types::MAIN_BRANCH;
use rand::{Rng, RngExt, SeedableRng, rngs::SmallRng};
use serde::Serialize;
use tokio::{process::Command, task::block_in_place, time};

use crate::{
    harness::GeneratorOptions,
    targets::{Target, TargetReport},
    temporary_cluster::{ClusterOptions, TemporaryCluster},
};

const TENANT_NAME: &str = "transfer";
/// With its index entry, a row takes about this much of the file.
const ROW_BYTES: u64 = 440;
const SUMMARY_SQL: &str = "SELECT count(*), sum(account_id) FROM events";
const SAMPLE_INTERVAL: Duration = Duration::from_millis(10);
const QUERY_MEMORY_MEGABYTES: u64 = 1000;
const STORAGE_MEMORY_MEGABYTES: u64 = 2000;

#[derive(Clone, Debug, clap::Args)]
pub struct TransferOptions {
    /// The size of the database. The disk needs six times as much.
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u64).range(1..=1_000_000))]
    data_megabytes: u64,
    #[command(flatten)]
    cluster: ClusterOptions,
    #[command(flatten)]
    pub generator: GeneratorOptions,
}

#[derive(Debug, Serialize)]
pub struct TransferFigures {
    size_bytes: u64,
    /// Includes the integrity check, and reading the branch back.
    import: CommandFigures,
    /// From layer files, and includes the file's fsync.
    export: CommandFigures,
}

#[derive(Debug, Serialize)]
struct CommandFigures {
    seconds: f64,
    megabytes_per_second: f64,
    /// The sum over each role's processes. The role `command` is sampled, and so may be too low.
    cpu_seconds: BTreeMap<&'static str, f64>,
    /// The sum over each role's processes, since they started.
    peak_resident_megabytes: BTreeMap<&'static str, u64>,
}

pub async fn run_transfer(mut options: TransferOptions) -> Result<TargetReport<TransferFigures>> {
    options.cluster.query_memory_megabytes.get_or_insert(QUERY_MEMORY_MEGABYTES);
    options.cluster.storage_memory_megabytes.get_or_insert(STORAGE_MEMORY_MEGABYTES);
    let directory = options.cluster.create_directory()?;
    let [source, copy] = ["source.db", "copy.db"].map(|name| directory.path().join(name));
    eprintln!("Creating the database");
    let row_count = (options.data_megabytes * 1_000_000 / ROW_BYTES) as i64;
    let account_sum =
        block_in_place(|| create_database(&source, row_count, options.generator.seed))?;
    let size_bytes = source.metadata()?.len();

    let cluster = TemporaryCluster::start(&options.cluster).await?;
    let description = cluster.nodes.get_description();
    let client = ApiClient::new(&description.url, &description.admin_token)?;
    let token = client.create_tenant(&CreateTenantRequest::new(TENANT_NAME)).await?.token;
    let create_command = |name: &str, path: &Path| {
        let mut command = Command::new(std::env::current_exe()?);
        command.args([name, TENANT_NAME, MAIN_BRANCH]).arg(path);
        command.env("PAGEFORK_URL", &description.url).env("PAGEFORK_TOKEN", &token);
        anyhow::Ok(command)
    };
    eprintln!("Importing {size_bytes} bytes");
    let import = measure_command(create_command("import", &source)?, &cluster, size_bytes).await?;
    cluster.flush_everything().await?;
    cluster.drop_caches().await?;
    eprintln!("Exporting");
    let mut export_command = create_command("export", &copy)?;
    export_command.arg("--raw");
    let export = measure_command(export_command, &cluster, size_bytes).await?;

    eprintln!("Verifying");
    block_in_place(|| compare_files(&source, &copy))?;
    let client = client.with_timeout(Duration::from_secs(3600));
    let rows = client.execute_sql(TENANT_NAME, MAIN_BRANCH, SUMMARY_SQL).await?.rows;
    let expected_rows = [[row_count, account_sum].map(Value::Integer)];
    ensure!(rows == expected_rows, "{SUMMARY_SQL} returned {rows:?}, expected {expected_rows:?}");
    let targets = vec![
        Target::require_at_least("import MB/s", import.megabytes_per_second, 100.0),
        Target::require_at_least("export MB/s", export.megabytes_per_second, 100.0),
    ];
    let figures = TransferFigures { size_bytes, import, export };
    Ok(TargetReport::new("transfer", figures, size_bytes / 4096, targets))
}

/// Half of each row is incompressible. Returns the sum of `account_id`.
fn create_database(path: &Path, row_count: i64, seed: u64) -> Result<i64> {
    let connection = rusqlite::Connection::open(path)?;
    connection.execute_batch(
        "PRAGMA journal_mode = off; BEGIN;
         CREATE TABLE events(id INTEGER PRIMARY KEY, account_id INTEGER, note TEXT, payload BLOB);
         CREATE INDEX events_account ON events(account_id)",
    )?;
    let mut insert = connection.prepare("INSERT INTO events VALUES (?, ?, ?, ?)")?;
    let (mut random, mut payload, mut account_sum) = (SmallRng::seed_from_u64(seed), [0; 200], 0);
    for id in 0..row_count {
        let account_id = id / 100 + random.random_range(0..1000);
        random.fill_bytes(&mut payload);
        insert.execute((id, account_id, format!("{id:>180}"), &payload[..]))?;
        account_sum += account_id;
    }
    connection.execute_batch("COMMIT")?;
    Ok(account_sum)
}

async fn measure_command(
    mut command: Command,
    cluster: &TemporaryCluster,
    size_bytes: u64,
) -> Result<CommandFigures> {
    let (earlier_roles, start) = (cluster.sample_roles().await?, Instant::now());
    let mut child = command.stdout(Stdio::null()).kill_on_drop(true).spawn()?;
    let (mut cpu_time, mut peak_bytes) = (Duration::ZERO, 0);
    let status = loop {
        if let Some(Ok(usage)) = child.id().map(ResourceUsage::read_process) {
            (cpu_time, peak_bytes) = (usage.cpu_time, usage.peak_resident_bytes.max(peak_bytes));
        }
        if let Ok(status) = time::timeout(SAMPLE_INTERVAL, child.wait()).await {
            break status?;
        }
    };
    let seconds = start.elapsed().as_secs_f64();
    if !status.success() {
        cluster.print_log_tails();
    }
    ensure!(status.success(), "the command ended with {status}");
    let mut figures = CommandFigures {
        seconds,
        megabytes_per_second: size_bytes as f64 / 1e6 / seconds,
        cpu_seconds: [("command", cpu_time.as_secs_f64())].into(),
        peak_resident_megabytes: [("command", peak_bytes / 1_000_000)].into(),
    };
    for (role, usage) in cluster.sample_roles().await? {
        figures.cpu_seconds.insert(role, usage.cpu_seconds - earlier_roles[role].cpu_seconds);
        figures.peak_resident_megabytes.insert(role, usage.peak_resident_bytes / 1_000_000);
    }
    Ok(figures)
}

/// The import zeros the free space of the pages. The source has no freelist and no overflow pages.
fn compare_files(source: &Path, copy: &Path) -> Result<()> {
    const CHUNK_BYTES: u64 = 1 << 20;
    let size_bytes = source.metadata()?.len();
    ensure!(size_bytes == copy.metadata()?.len(), "the export has another size");
    let (source, copy, mut header) = (File::open(source)?, File::open(copy)?, [0; HEADER_BYTES]);
    source.read_exact_at(&mut header, 0)?;
    let free_space = FreeSpace::new(&SqliteHeader::parse(&header)?, size_bytes);
    for offset in (0..size_bytes).step_by(CHUNK_BYTES as usize) {
        let mut expected = vec![0; CHUNK_BYTES.min(size_bytes - offset) as usize];
        let mut actual = expected.clone();
        source.read_exact_at(&mut expected, offset)?;
        copy.read_exact_at(&mut actual, offset)?;
        free_space.erase_pages(offset, &mut expected);
        ensure!(actual == expected, "the export differs in the megabyte at offset={offset}");
    }
    Ok(())
}
