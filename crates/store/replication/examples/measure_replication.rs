//! Measures commits and leadership confirmations on three processes, over loopback TLS and real syncs.
//!
//! `cargo run --release -p pagefork-replication --example measure_replication -- --clients 64`

use std::{
    path::PathBuf,
    process::Stdio,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use clap::{Parser, ValueEnum};
use futures_util::future::try_join_all;
use pagefork_platform::{Environment, TcpNetwork};
use pagefork_protocol::define_request;
use pagefork_replication::{Group, ReplicationConfig, ReplicationHost, StateMachine};
use pagefork_rpc::{JoinSecret, Router, RpcClient, TlsNetwork};
use pagefork_types::{Result, Timestamp};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use tokio::{
    io::AsyncReadExt,
    process::Command,
    sync::watch,
    time::{self, Instant},
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Operation {
    Commit,
    Read,
}

#[derive(Clone, Parser)]
struct Arguments {
    #[arg(long, value_enum, default_value = "commit")]
    operation: Operation,
    /// Closed-loop clients in the leader's process. Zero measures idle CPU.
    #[arg(long, default_value_t = 1)]
    clients: usize,
    #[arg(long, default_value_t = 1)]
    groups: u32,
    #[arg(long, default_value_t = 1000)]
    command_bytes: usize,
    #[arg(long, default_value_t = 0)]
    snapshot_bytes: usize,
    #[arg(long, default_value_t = 2)]
    seconds: u64,
    /// Runtime threads of each process.
    #[arg(long, default_value_t = 2)]
    threads: usize,
    #[arg(long)]
    max_partial_entries_in_flight: Option<usize>,
    #[arg(long, hide = true, default_value_t = 0)]
    node_index: usize,
    #[arg(long, hide = true)]
    directory: Option<PathBuf>,
    #[arg(long, hide = true)]
    mark_directory: Option<PathBuf>,
    #[arg(long, hide = true, value_delimiter = ',')]
    addresses: Vec<String>,
}

/// A count, and padding for its snapshots.
struct CommandCounter(AtomicU64, Bytes);

impl StateMachine for CommandCounter {
    type Command = Bytes;
    type Output = ();
    type Snapshot = (u64, Bytes);
    const FORMAT_VERSION: u32 = 1;

    fn get_command_size(command: &Bytes) -> usize {
        command.len()
    }

    fn apply_commands(&self, _: Timestamp, commands: Vec<Bytes>) -> Vec<()> {
        self.0.fetch_add(commands.len() as u64, Ordering::Relaxed);
        vec![(); commands.len()]
    }

    fn handle_forced_recovery(&self, _time: Timestamp) {}

    fn capture_snapshot(&self) -> (u64, Bytes) {
        (self.0.load(Ordering::Relaxed), self.1.clone())
    }

    fn restore_snapshot(&self, (command_count, _): (u64, Bytes)) {
        self.0.store(command_count, Ordering::Relaxed);
    }
}

#[derive(Serialize, Deserialize)]
struct GetCpuTime;
define_request!(599, GetCpuTime => Duration);

async fn start_node(arguments: &Arguments) -> Result<(Vec<Group<CommandCounter>>, RpcClient)> {
    let secret = JoinSecret::parse(&"benchmark".repeat(4))?;
    let network = Arc::new(TlsNetwork::new(Arc::new(TcpNetwork), &secret)?);
    let environment = Environment { network, ..Environment::from_os() };
    let address = &arguments.addresses[arguments.node_index];
    let directory = arguments.directory.as_ref().expect("the leader sets the directory");
    let mut config = ReplicationConfig::new(address, directory.join(address));
    config.high_water_mark_directory =
        arguments.mark_directory.clone().expect("the leader sets it");
    if let Some(entry_count) = arguments.max_partial_entries_in_flight {
        config.max_partial_entries_in_flight = entry_count;
    }
    let listener = environment.network.listen(address).await?;
    let mut router = Router::default();
    router.add_route((), async |(), GetCpuTime| {
        Ok(clock_gettime(ClockId::ProcessCPUTime).try_into().expect("CPU time is positive"))
    });
    let host = ReplicationHost::open(environment.clone(), config, &mut router).await?;
    tokio::spawn(router.serve(listener));
    let (_, members) = watch::channel(arguments.addresses.clone());
    let padding = Bytes::from(vec![7; arguments.snapshot_bytes]);
    let open_group = |group_id| {
        let counter = CommandCounter(AtomicU64::new(0), padding.clone());
        host.open_group(group_id, Arc::new(counter), members.clone())
    };
    let groups = try_join_all((0..arguments.groups).map(open_group)).await?;
    Ok((groups, RpcClient::new(environment.network)))
}

/// Returns the latencies of the operations that succeeded, and the number that failed.
async fn run_client(
    arguments: Arguments,
    group: Group<CommandCounter>,
    deadline: Instant,
) -> (Vec<Duration>, usize) {
    let command = Bytes::from(vec![7; arguments.command_bytes]);
    let (mut latencies, mut error_count) = (Vec::new(), 0);
    while let Some(start) = Some(Instant::now()).filter(|now| *now < deadline) {
        let result = match arguments.operation {
            Operation::Commit => group.propose(command.clone()).await,
            Operation::Read => group.confirm_leadership().await,
        };
        if result.is_ok() {
            latencies.push(start.elapsed());
        } else {
            error_count += 1;
            time::sleep(Duration::from_millis(10)).await;
        }
    }
    (latencies, error_count)
}

async fn measure_load(arguments: &Arguments) -> Result<()> {
    let (groups, rpc) = start_node(arguments).await?;
    for group in &groups {
        let _ = group.subscribe_to_leadership().wait_for(Option::is_some).await;
    }
    let get_cpu_time = |address: &String| rpc.send_request(address, &GetCpuTime);
    let start_cpu_times = try_join_all(arguments.addresses.iter().map(get_cpu_time)).await?;
    let deadline = Instant::now() + Duration::from_secs(arguments.seconds);
    let clients = (groups.iter().cycle().take(arguments.clients))
        .map(|group| tokio::spawn(run_client(arguments.clone(), group.clone(), deadline)));
    let results = try_join_all(clients).await.expect("a client panicked");
    time::sleep_until(deadline).await;
    let end_cpu_times = try_join_all(arguments.addresses.iter().map(get_cpu_time)).await?;

    let error_count: usize = results.iter().map(|(_, error_count)| error_count).sum();
    let mut latencies: Vec<_> = results.into_iter().flat_map(|(latencies, _)| latencies).collect();
    latencies.sort_unstable();
    let get_percentile = |percent: usize| {
        latencies.get(latencies.len() * percent / 100).map_or(0, Duration::as_micros)
    };
    let cpu_seconds: Vec<_> = (end_cpu_times.iter().zip(start_cpu_times))
        .map(|(end, start)| (*end - start).as_secs_f64())
        .collect();
    let (seconds, total_cpu_seconds) = (arguments.seconds as f64, cpu_seconds.iter().sum::<f64>());
    println!(
        "rate={:.0}/s p50={}us p99={}us cpu_per_operation={:.2}us cores={:.3} leader_cores={:.3} errors={error_count}",
        latencies.len() as f64 / seconds,
        get_percentile(50),
        get_percentile(99),
        total_cpu_seconds * 1e6 / latencies.len().max(1) as f64,
        total_cpu_seconds / seconds,
        cpu_seconds[0] / seconds,
    );
    Ok(())
}

async fn run_leader(mut arguments: Arguments) -> Result<()> {
    let directory = tempfile::tempdir()?;
    arguments.directory = Some(directory.path().to_owned());
    let mark_directory = tempfile::tempdir_in("/dev/shm")?;
    arguments.mark_directory = Some(mark_directory.path().to_owned());
    for listener in [(); 3].map(|()| std::net::TcpListener::bind("127.0.0.1:0")) {
        arguments.addresses.push(listener?.local_addr()?.to_string());
    }
    let mut followers = Vec::new();
    for node_index in ["1", "2"] {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(std::env::args().skip(1)).args(["--node-index", node_index]);
        command.args(["--addresses", &arguments.addresses.join(",")]);
        command.arg("--directory").arg(directory.path());
        command.arg("--mark-directory").arg(mark_directory.path());
        followers.push(command.stdin(Stdio::piped()).spawn()?);
    }
    measure_load(&arguments).await?;
    for mut follower in followers {
        follower.kill().await?;
    }
    Ok(())
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(arguments.threads).enable_all().build()?.block_on(async {
        if arguments.node_index == 0 {
            return run_leader(arguments).await;
        }
        let _node = start_node(&arguments).await?;
        // Standard input closes if the leader's process dies.
        tokio::io::stdin().read_to_end(&mut Vec::new()).await?;
        Ok(())
    })
}
