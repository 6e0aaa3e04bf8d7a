//! The options of `pagefork node`, and the configurations that they produce.

use std::{net::SocketAddr, num::NonZeroUsize, path::PathBuf, sync::Arc, thread, time::Duration};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use clap::builder::{NonEmptyStringValueParser, PossibleValuesParser, TypedValueParser};
use pagefork_controller::{ControllerConfig, PartitionCount};
use pagefork_launcher::create_mark_directory;
use pagefork_log::LogConfig;
use pagefork_node::{NODE_ROLES, NodeConfig, get_role_name};
use pagefork_protocol::cluster::{NodeDescriptor, NodeRole};
use pagefork_replication::ReplicationConfig;
use pagefork_rpc::JoinSecret;
use pagefork_scheduler::Isolation;
use pagefork_storage::{StorageConfig, StorageFlags};

use crate::tls_options::TlsOptions;

type ReplicationAdjustment = Arc<dyn Fn(&mut ReplicationConfig) + Send + Sync>;

const MIN_MEMORY_BUDGET: ByteSize = ByteSize::mib(16);

const EXAMPLES: &str = "\
Examples:
  pagefork node --role controller --listen 10.0.0.1:7710 --data-dir /var/lib/pagefork/controller \\
      --join 10.0.0.1:7710,10.0.0.2:7710,10.0.0.3:7710 --secret-file join-secret
  pagefork node --role storage --listen 0.0.0.0:7712 --advertise storage-1.internal:7712 \\
      --data-dir /var/lib/pagefork/storage --memory-budget 8GiB \\
      --join 10.0.0.1:7710,10.0.0.2:7710,10.0.0.3:7710 --secret-file join-secret";

#[derive(Debug, clap::Args)]
#[command(after_help = EXAMPLES, args_override_self = true)]
pub struct NodeOptions {
    /// The node's job in the cluster.
    #[arg(long, value_parser = create_role_parser())]
    pub role: NodeRole,
    /// The address on which it accepts other nodes.
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_node_address)]
    pub listen: String,
    /// The address at which other nodes reach it. It identifies the node [default: --listen]
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_node_address)]
    advertise: Option<String>,
    /// The advertised addresses of the controllers, separated by commas. The first controllers all
    /// get the same list, which includes their own address.
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_node_address, value_delimiter = ',', required = true)]
    join: Vec<String>,
    /// The directory of the node's data. It is created if it is missing.
    #[arg(long = "data-dir", value_name = "DIR")]
    pub data_directory: PathBuf,
    /// The file that holds the join secret, from `pagefork cluster init`.
    #[arg(long, value_name = "FILE", env = "PAGEFORK_SECRET_FILE")]
    pub secret_file: PathBuf,
    /// The memory for caches and buffers, such as 512MiB or 8GiB.
    #[arg(long, value_name = "SIZE", value_parser = parse_memory_budget, default_value = "1GiB")]
    memory_budget: u64,
    /// Nodes that can fail together, such as a rack or zone, share a name [default: the host name]
    #[arg(long, value_name = "NAME", value_parser = NonEmptyStringValueParser::new())]
    failure_domain: Option<String>,
    /// Serve GET /livez and GET /healthz on this address, without TLS or a token.
    #[arg(long, value_name = "HOST:PORT")]
    pub health_listen: Option<String>,
    /// The threads that serve requests [default: one per core; 1 for a controller]
    #[arg(long, value_name = "N")]
    worker_threads: Option<NonZeroUsize>,
    /// Storage or query node: the size of the page cache [default: a share of the memory budget]
    #[arg(long, value_name = "SIZE")]
    page_cache: Option<ByteSize>,
    /// Log node or controller: if a group cannot elect a leader, continue from its longest surviving
    /// log. If nodes are gone for good, list the addresses of all others of this role, and give each
    /// of them the same list. Loses the commits that only the lost disks held.
    // Off by default because it can lose data; see journal/decisions/forced-recovery.md.
    #[arg(long, value_name = "SURVIVORS", num_args = 0..=1, require_equals = true, value_delimiter = ',')]
    force_recovery: Option<Vec<String>>,
    /// Turns off fair scheduling and the rate and connection quotas, for the control run of a
    /// benchmark. Pass it to every node.
    // Off by default: it gains nothing, and one tenant can stall all others (journal/decisions/quotas.md).
    #[arg(long)]
    no_isolation: bool,

    /// The address of the REST and SQL endpoints.
    #[arg(
        long,
        value_name = "HOST:PORT",
        default_value = "127.0.0.1:7700",
        help_heading = "Query node"
    )]
    pub http_listen: String,
    /// The base of the URLs in responses, behind a proxy [default: from each request's Host header]
    #[arg(long, value_name = "URL", help_heading = "Query node")]
    pub public_url: Option<String>,
    /// Under load, wake threads less often. It saves CPU and adds latency.
    // It saves about 8% of a query node's CPU at 1,500 branch jobs/s. It is off because it adds 2 ms to a typical read, and
    // took the p99 of a first row past 20 ms. Turn it on where CPU costs more than that. See
    // journal/decisions/lean-request-path.md.
    #[arg(long, help_heading = "Query node")]
    pub delay_wakeups: bool,

    #[command(flatten)]
    pub tls: TlsOptions,
    #[command(flatten)]
    pub postgres: pagefork_postgres::PostgresOptions,
    #[command(flatten)]
    controller: ControllerOptions,
    #[command(flatten, next_help_heading = "Storage node")]
    storage: StorageFlags,
}

#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Controller")]
struct ControllerOptions {
    /// The replicas of each log partition. Fixed when the cluster is created.
    #[arg(long, value_name = "N", default_value_t = ControllerConfig::default().log_replica_count)]
    log_replicas: u32,
    /// The replicas of each segment. Fixed when the cluster is created.
    #[arg(long, value_name = "N", default_value_t = ControllerConfig::default().storage_replica_count)]
    storage_replicas: u32,
    /// The number of log partitions, or per-node or per-replica-set for one that grows with the log
    /// nodes. Fixed when the cluster is created.
    #[arg(long, value_name = "N", default_value = "per-node")]
    partitions: PartitionCount,
    /// The size of a new tenant's segments, a multiple of 4KiB [default: 256MiB]
    #[arg(long, value_name = "SIZE")]
    segment_size: Option<ByteSize>,
    /// How long a node is unreachable before its replicas are replaced.
    #[arg(long, value_name = "SECONDS", default_value_t = ControllerConfig::default().replacement_timeout.as_secs())]
    replacement_timeout_seconds: u64,
}

impl NodeOptions {
    pub fn get_worker_thread_count(&self) -> NonZeroUsize {
        let core_count =
            || thread::available_parallelism().ok().filter(|_| self.role != NodeRole::Controller);
        self.worker_threads.or_else(core_count).unwrap_or(NonZeroUsize::MIN)
    }

    /// A query node's workers run SQL. Its connections take about as much CPU, so fewer threads for them would
    /// saturate while cores are idle. See journal/decisions/shared-event-loops.md.
    pub fn get_runtime_thread_count(&self) -> NonZeroUsize {
        const WORKERS_PER_RUNTIME_THREAD: NonZeroUsize = NonZeroUsize::new(2).unwrap();
        match self.role {
            NodeRole::Query => self.get_worker_thread_count().div_ceil(WORKERS_PER_RUNTIME_THREAD),
            NodeRole::Controller => self.get_worker_thread_count(),
            // They add runtimes as their load needs them.
            NodeRole::Log | NodeRole::Storage => NonZeroUsize::MIN,
        }
    }

    fn get_advertised_address(&self) -> &str {
        self.advertise.as_ref().unwrap_or(&self.listen)
    }

    /// The descriptor has no `public_url` yet.
    pub fn create_node_config(&self, join_secret: &JoinSecret) -> Result<NodeConfig> {
        let address = self.get_advertised_address().to_owned();
        ensure!(
            !address.parse::<SocketAddr>().is_ok_and(|address| address.ip().is_unspecified()),
            "other nodes cannot connect to {address}; pass a reachable address in --advertise"
        );
        let failure_domain = self
            .failure_domain
            .clone()
            .unwrap_or_else(|| rustix::system::uname().nodename().to_string_lossy().into_owned());
        let key = join_secret.derive_key("cluster ID");
        Ok(NodeConfig {
            release: Default::default(),
            descriptor: NodeDescriptor {
                role: self.role,
                address,
                failure_domain,
                public_url: None,
            },
            join_addresses: self.join.clone(),
            cluster_id: u64::from_le_bytes(*key.first_chunk().expect("a key has 32 bytes")),
            data_directory: std::path::absolute(&self.data_directory)?,
            memory_budget_bytes: self.memory_budget,
            isolation: if self.no_isolation { Isolation::Disabled } else { Isolation::Enabled },
        })
    }

    pub fn get_page_cache_bytes(&self) -> Option<u64> {
        self.page_cache.map(|size| size.as_u64())
    }

    pub fn create_storage_config(&self) -> StorageConfig {
        let config = StorageConfig::from(self.storage.clone());
        StorageConfig { cache_bytes: self.get_page_cache_bytes().or(config.cache_bytes), ..config }
    }

    pub fn create_log_config(&self, join_secret: &JoinSecret) -> Result<LogConfig> {
        let adjust_replication = self.create_replication_adjustment(join_secret)?;
        let worker_count = Some(self.get_worker_thread_count().get());
        Ok(LogConfig { adjust_replication, worker_count, ..LogConfig::default() })
    }

    /// Also creates the node's mark directory.
    pub fn create_replication_adjustment(
        &self,
        join_secret: &JoinSecret,
    ) -> Result<ReplicationAdjustment> {
        let mark_directory = create_mark_directory(join_secret, self.get_advertised_address())?;
        let force_recovery = self.force_recovery.clone();
        Ok(Arc::new(move |config| {
            config.force_recovery.clone_from(&force_recovery);
            config.high_water_mark_directory.clone_from(&mark_directory);
        }))
    }

    /// The result has no `adjust_replication` yet.
    pub fn create_controller_config(&self) -> Result<ControllerConfig> {
        let mut config = ControllerConfig {
            log_replica_count: self.controller.log_replicas,
            storage_replica_count: self.controller.storage_replicas,
            partition_count: self.controller.partitions,
            replacement_timeout: Duration::from_secs(self.controller.replacement_timeout_seconds),
            ..ControllerConfig::default()
        };
        if let Some(ByteSize(segment_bytes)) = self.controller.segment_size {
            let page_size = u64::from(config.tenant_layout.page_size);
            config.tenant_layout.pages_per_segment = u32::try_from(segment_bytes / page_size)
                .ok()
                .filter(|&page_count| page_count > 0 && segment_bytes.is_multiple_of(page_size))
                .with_context(|| {
                    format!(
                        "--segment-size is {segment_bytes} bytes, expected 1 to {} pages of \
                         {page_size} bytes",
                        u32::MAX
                    )
                })?;
        }
        Ok(config)
    }
}

fn create_role_parser() -> impl TypedValueParser<Value = NodeRole> {
    PossibleValuesParser::new(NODE_ROLES.map(get_role_name)).map(|name| {
        let role = NODE_ROLES.into_iter().find(|&role| get_role_name(role) == name);
        role.expect("the name is one of the possible values")
    })
}

pub fn parse_node_address(text: &str) -> Result<String> {
    let text = text.trim();
    let is_valid = text.rsplit_once(':').is_some_and(|(host, port)| {
        !host.is_empty()
            && !host.contains(['/', ' '])
            && port.parse::<u16>().is_ok_and(|port| port > 0)
    });
    ensure!(is_valid, "expected HOST:PORT with a port from 1 to 65535, such as 10.0.0.1:7710");
    Ok(text.to_owned())
}

pub fn parse_memory_budget(text: &str) -> Result<u64> {
    let size: ByteSize =
        text.parse().ok().context("expected a size with a unit, such as 512MiB or 8GiB")?;
    ensure!(size >= MIN_MEMORY_BUDGET, "{size} is less than the minimum of {MIN_MEMORY_BUDGET}");
    Ok(size.as_u64())
}
