use std::time::Duration;

use pagefork_layers::StoreOptions;

/// Sizes, intervals and switches of a storage node. None of them affects the result of a read.
#[derive(Clone, Debug)]
pub struct StorageConfig {
    /// Its `cache_bytes` is replaced by the value that [`Self::cache_bytes`] selects, and its
    /// `isolation` by the node's.
    pub store: StoreOptions,
    /// `None` selects half of the node's memory budget.
    pub cache_bytes: Option<u64>,
    /// The limit on all unflushed data. `None` selects a quarter of the node's memory budget.
    pub max_unflushed_bytes: Option<u64>,

    /// A segment is flushed when it has this much in memory.
    pub flush_bytes: u64,
    /// It is also flushed at this many bytes of staged chunks, so that their commit waits only for the rest.
    pub stage_flush_bytes: u64,
    /// A segment is flushed when one timeline has this many commits in memory, which bounds the delta
    /// chain that a first read applies.
    pub flush_commit_count: u32,
    /// A record is flushed after at most this long.
    pub flush_age: Duration,
    /// Work below this size shares a file with other segments, and a flush does it without queueing
    /// for compaction.
    pub small_rewrite_bytes: u64,
    pub flush_bytes_per_second: u64,

    /// A merge of similar layers needs at least this many.
    pub min_merge_layers: usize,
    /// Similar layers are merged up to this total size even if no read benefits.
    pub cheap_merge_bytes: u64,
    /// A segment with more layers is merged whatever their sizes and its reads, and its flushes are
    /// delayed.
    pub max_layers: usize,
    /// Shared by compaction, garbage collection and relocation. Counts reads and writes.
    pub compaction_bytes_per_second: u64,

    pub sweep_interval: Duration,
    /// A segment is collected when this fraction of it is garbage.
    pub max_garbage_ratio: f64,
    /// A segment without a write for this long is collected at a tenth of `max_garbage_ratio`.
    pub idle_duration: Duration,
    /// Shared files are emptied when their dead space exceeds this fraction of the live bytes.
    pub max_dead_ratio: f64,
    /// A flush or merge continues with older snapshots if the log takes longer to answer.
    pub retention_timeout: Duration,

    /// The steps of bulk work that run at once. `None` selects one for each bulk thread, from
    /// 2 to 8.
    pub bulk_slot_count: Option<u64>,
    /// Bulk work slows down when the disk reads of light tenants take longer than this.
    pub slow_read_duration: Duration,
    /// It never slows down below this rate, which is half that of a small cloud volume.
    pub min_bulk_bytes_per_second: u64,
    /// The disk reads of small page reads at one time, and the depth of the kernel's queue.
    pub disk_queue_depth: usize,
    /// How long a read waits for its `wait_lsn`.
    pub read_wait_timeout: Duration,
    /// The delay after a failed flush or repair, and between two removals of unused files.
    pub retry_interval: Duration,
    /// The large segments, or batches of small ones, that are copied at once.
    pub repair_concurrency: usize,
    /// Counts the bytes that are sent, received and read back for verification.
    pub repair_bytes_per_second: u64,
    /// The pause before each pass of the scrubber.
    pub scrub_interval: Duration,
    pub scrub_bytes_per_second: u64,

    pub baselines: Baselines,
}

impl Default for StorageConfig {
    fn default() -> Self {
        Self {
            store: StoreOptions::default(),
            cache_bytes: None,
            max_unflushed_bytes: None,
            flush_bytes: 64 << 20,
            stage_flush_bytes: 8 << 20,
            flush_commit_count: 4096,
            flush_age: Duration::from_secs(15),
            small_rewrite_bytes: 4 << 20,
            flush_bytes_per_second: 512 << 20,
            min_merge_layers: 4,
            cheap_merge_bytes: 8 << 20,
            max_layers: 16,
            compaction_bytes_per_second: 256 << 20,
            sweep_interval: Duration::from_secs(10),
            max_garbage_ratio: 0.2,
            idle_duration: Duration::from_secs(60),
            max_dead_ratio: 0.08,
            retention_timeout: Duration::from_secs(2),
            bulk_slot_count: None,
            slow_read_duration: Duration::from_millis(8),
            min_bulk_bytes_per_second: 64 << 20,
            disk_queue_depth: 64,
            read_wait_timeout: Duration::from_secs(1),
            retry_interval: Duration::from_secs(1),
            repair_concurrency: 4,
            repair_bytes_per_second: 384 << 20,
            scrub_interval: Duration::from_secs(3600),
            scrub_bytes_per_second: 8 << 20,
            baselines: Baselines::default(),
        }
    }
}

/// Switches that gain nothing, and exist so that benchmarks can show what the defaults gain; see
/// journal/decisions/garbage-collection.md and journal/decisions/version-lookup.md.
#[derive(Clone, Copy, Debug, Default, clap::Args)]
#[command(about = None, long_about = None)]
pub struct Baselines {
    /// Keep every version forever (a baseline for benchmarks)
    #[arg(long)]
    pub disable_garbage_collection: bool,
    /// Visit every ancestor on each read (a baseline for benchmarks)
    #[arg(long)]
    pub naive_ancestor_walk: bool,
}

/// The command-line flags of a storage node.
#[derive(Clone, Debug, Default, clap::Args)]
#[command(about = None, long_about = None, next_help_heading = "Storage nodes")]
pub struct StorageFlags {
    /// Size of the block cache [default: half of the memory budget]
    #[arg(long, value_name = "MIB")]
    pub storage_cache_mib: Option<u32>,
    /// Longest time that a record stays only in memory [default: 15000]
    #[arg(long, value_name = "MS")]
    pub flush_age_ms: Option<u64>,
    /// Time between two garbage collection sweeps [default: 10000]
    #[arg(long, value_name = "MS", value_parser = clap::value_parser!(u64).range(1..))]
    pub sweep_interval_ms: Option<u64>,
    /// Pause before each pass of the scrubber [default: 3600000]
    #[arg(long, value_name = "MS", value_parser = clap::value_parser!(u64).range(1..))]
    pub scrub_interval_ms: Option<u64>,
    /// The rate that scans, flushes and compaction keep even while they slow small reads down. Lower it
    /// for a disk that transfers less than 100 MiB/s [default: 64]
    #[arg(long, value_name = "MIB", value_parser = clap::value_parser!(u32).range(1..))]
    pub min_bulk_mib_per_second: Option<u32>,
    #[command(flatten)]
    pub baselines: Baselines,
}

impl From<StorageFlags> for StorageConfig {
    fn from(flags: StorageFlags) -> Self {
        let default = Self::default();
        Self {
            cache_bytes: flags.storage_cache_mib.map(|mebibytes| u64::from(mebibytes) << 20),
            flush_age: flags.flush_age_ms.map_or(default.flush_age, Duration::from_millis),
            sweep_interval: (flags.sweep_interval_ms)
                .map_or(default.sweep_interval, Duration::from_millis),
            scrub_interval: (flags.scrub_interval_ms)
                .map_or(default.scrub_interval, Duration::from_millis),
            min_bulk_bytes_per_second: (flags.min_bulk_mib_per_second)
                .map_or(default.min_bulk_bytes_per_second, |mebibytes| u64::from(mebibytes) << 20),
            baselines: flags.baselines,
            ..default
        }
    }
}
