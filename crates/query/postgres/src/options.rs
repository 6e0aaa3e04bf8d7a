use std::path::PathBuf;

use bytesize::ByteSize;
use pagefork_protocol::instances::MIN_MEMORY_BYTES;
use pagefork_sandbox::MAX_SANDBOXES;
use rustix::process::{Resource, getrlimit};

use crate::extensions::{DEFAULT_EXTENSIONS, parse_extension_name};

/// About twice what an instance with one session uses.
const MACHINE_BYTES_PER_INSTANCE: u64 = 32 << 20;
/// Idle instances then take at most half of the [`crate::descriptor_budget`].
const DESCRIPTORS_PER_INSTANCE: u64 = 8;
const MIN_MEMORY_LIMIT: ByteSize = ByteSize(MIN_MEMORY_BYTES);

/// The options of `up` and `node` that concern PostgreSQL.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "PostgreSQL")]
pub struct PostgresOptions {
    /// The bin directories of the installations to use, separated by colons. The first is the
    /// default [default: those in /usr/lib/postgresql, /usr/pgsql-*, /opt/postgresql-* and on PATH]
    #[arg(long = "postgres-bin-dir", value_name = "DIR", value_delimiter = ':')]
    pub bin_directories: Vec<PathBuf>,
    /// The address in postgresql:// URLs, behind a proxy [default: that of the HTTP URLs]
    #[arg(long = "postgres-public-address", value_name = "HOST:PORT", value_parser = parse_address)]
    pub public_address: Option<String>,
    /// The default memory limit of an instance. shared_buffers is 1/8 of it on a protected branch, else 1/32.
    #[arg(long = "postgres-memory-limit", value_name = "SIZE", default_value = "1GiB", value_parser = parse_memory_limit)]
    pub memory_limit_bytes: u64,
    /// How long an instance runs without a connection by default. It can stop after 1/12 of that while the node is short of
    /// memory, file descriptors or process IDs.
    #[arg(long = "postgres-idle-timeout-seconds", value_name = "SECONDS", default_value_t = 60)]
    pub idle_timeout_seconds: u32,
    /// The instances of one query node. One tenant can have half of them [default: one per 32 MiB
    /// of the machine's memory, and per 8 permitted file descriptors]
    #[arg(long = "postgres-max-instances", value_name = "N", value_parser = clap::value_parser!(u32).range(2..=MAX_SANDBOXES.into()))]
    max_instances: Option<u32>,
    /// The extensions that a tenant can create besides the trusted ones, separated by commas.
    /// `default` stands for pgvector, PostGIS and the contrib extensions that cannot reach the host.
    #[arg(long = "postgres-extensions", value_name = "NAME", value_delimiter = ',', default_value = "default", value_parser = parse_extension_name)]
    extensions: Vec<String>,
    /// Create no cgroups. Limit instances by pausing their processes, as a node does that is not
    /// permitted to create any.
    // It gains no speed, and is off because pauses are coarser than the kernel's limits. Turn it on
    // where another program manages the node's cgroup. See journal/decisions/postgres-sandbox.md.
    #[arg(long = "postgres-no-cgroups")]
    pub(crate) has_no_cgroups: bool,
}

impl PostgresOptions {
    pub(crate) fn get_max_instances(&self) -> usize {
        let machine = rustix::system::sysinfo();
        let machine_bytes = machine.totalram * u64::from(machine.mem_unit);
        let default_count = (machine_bytes / MACHINE_BYTES_PER_INSTANCE)
            .min(get_descriptor_limit() / DESCRIPTORS_PER_INSTANCE)
            .min(MAX_SANDBOXES.into());
        self.max_instances.map_or(default_count, u64::from) as usize
    }

    pub(crate) fn list_extensions(&self) -> Vec<&str> {
        let lists = self
            .extensions
            .iter()
            .map(|name| if name == "default" { DEFAULT_EXTENSIONS } else { name });
        lists.flat_map(|list| list.split(',')).collect()
    }

    /// Returns these options as arguments of `pagefork node`, for any working directory.
    pub fn format_arguments(&self) -> std::io::Result<Vec<String>> {
        let mut arguments = vec![
            format!("--postgres-memory-limit={}", self.memory_limit_bytes),
            format!("--postgres-idle-timeout-seconds={}", self.idle_timeout_seconds),
            format!("--postgres-extensions={}", self.extensions.join(",")),
        ];
        for directory in &self.bin_directories {
            let directory = std::path::absolute(directory)?;
            arguments.push(format!("--postgres-bin-dir={}", directory.display()));
        }
        let address = self.public_address.as_ref();
        arguments.extend(address.map(|address| format!("--postgres-public-address={address}")));
        arguments
            .extend(self.max_instances.map(|count| format!("--postgres-max-instances={count}")));
        arguments.extend(self.has_no_cgroups.then(|| "--postgres-no-cgroups".into()));
        Ok(arguments)
    }
}

pub(crate) fn get_descriptor_limit() -> u64 {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

fn parse_memory_limit(text: &str) -> Result<u64, String> {
    match text.parse::<ByteSize>() {
        Ok(size) if size >= MIN_MEMORY_LIMIT => Ok(size.as_u64()),
        _ => Err(format!("expected a size of at least {MIN_MEMORY_LIMIT}, such as 4GiB")),
    }
}

fn parse_address(text: &str) -> Result<String, &'static str> {
    let is_valid = text.rsplit_once(':').is_some_and(|(host, port)| {
        !host.is_empty() && !host.contains(['/', ' ', '@', '?', '#']) && port.parse::<u16>().is_ok()
    });
    is_valid.then(|| text.to_owned()).ok_or("expected HOST:PORT, such as db.example.com:5432")
}
