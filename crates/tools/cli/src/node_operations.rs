//! `pagefork cluster status`, `drain` and `remove`.

use std::{
    io::{self, IsTerminal, Write},
    process::ExitCode,
    time::Duration,
};

use anyhow::{Context, Result, bail};
use pagefork_sdk::{ApiClient, ClusterStatus, Node};
use serde_json::json;
use tokio::time::{self, Instant};

use crate::client_commands::{
    ClientOptions, confirmation::Consequence, duration::parse_seconds, output::Output,
};

/// A status asks every log leader and storage node, so the pause grows with its duration.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(250);
const POLL_INTERVAL_FACTOR: u32 = 2;

#[derive(clap::Args)]
pub struct StatusCommand {
    /// Wait for this condition. Exits with 1 after the timeout.
    #[arg(long, value_name = "CONDITION", num_args = 0..=1, default_missing_value = "healthy")]
    wait: Option<Condition>,
    /// Exit with 1 unless this node, an ID or an address, can stop without an outage. With --wait,
    /// wait for that too.
    #[arg(long, value_name = "NODE")]
    safe_to_stop: Option<String>,
    /// Exit with 1 unless at least this many nodes, of all roles, have joined. With --wait, wait
    /// for that too.
    #[arg(long, value_name = "N")]
    min_nodes: Option<usize>,
    /// The longest wait, such as 90s or 15m.
    #[arg(long, value_name = "DURATION", value_parser = parse_seconds, default_value = "10m", requires = "wait")]
    timeout: u64,
    #[command(flatten)]
    options: ClientOptions,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Condition {
    /// Every node that is not draining responds, and nothing lacks a replica.
    Healthy,
    /// The cluster is healthy, and no replica is moving.
    Balanced,
}

#[derive(clap::Args)]
pub struct DrainCommand {
    /// The ID or the address of each node.
    #[arg(value_name = "NODE", required = true)]
    nodes: Vec<String>,
    /// Return the nodes to service instead.
    #[arg(long, conflicts_with_all = ["no_wait", "timeout"])]
    cancel: bool,
    /// Return once the drain has begun.
    #[arg(long, conflicts_with = "timeout")]
    no_wait: bool,
    /// The longest wait, such as 90s or 15m. The drain continues after it.
    #[arg(long, value_name = "DURATION", value_parser = parse_seconds, default_value = "24h")]
    timeout: u64,
    #[command(flatten)]
    options: ClientOptions,
}

#[derive(clap::Args)]
pub struct RemoveCommand {
    /// The ID or the address of each node.
    #[arg(value_name = "NODE", required = true)]
    nodes: Vec<String>,
    #[command(flatten)]
    options: ClientOptions,
}

impl StatusCommand {
    pub async fn run(self) -> Result<ExitCode> {
        let Self { wait, safe_to_stop, min_nodes, timeout, options } = self;
        let find_blocker = |status: &ClusterStatus| {
            let node_count = status.nodes.len();
            if let Some(min_nodes) = min_nodes.filter(|&min_nodes| node_count < min_nodes) {
                return Ok(Some(format!("{node_count} of {min_nodes} nodes have joined")));
            }
            let problem = status.problems.first().filter(|_| wait.is_some()).cloned();
            let moves = (wait == Some(Condition::Balanced) && status.moving_count > 0)
                .then(|| format!("{} segments and partitions are moving", status.moving_count));
            let node = safe_to_stop.as_ref().map(|name| find_node(status, name)).transpose()?;
            let stop_blocker = node.and_then(|node| {
                Some(format!(
                    "node {} is not safe to stop: {}",
                    node.id,
                    node.stop_blocker.as_ref()?
                ))
            });
            Ok(problem.or(moves).or(stop_blocker))
        };
        let result = options.run_command(async |client, output| {
            let timeout = Duration::from_secs(if wait.is_some() { timeout } else { 0 });
            let (status, blocker) = poll_status(client, timeout, find_blocker).await?;
            print_status(&status, output)?;
            blocker.map_or(Ok(()), |blocker| bail!(blocker))
        });
        result.await
    }
}

impl DrainCommand {
    pub async fn run(self) -> Result<ExitCode> {
        let Self { nodes, cancel, no_wait, timeout, options } = self;
        let result = options.run_command(async |client, output| {
            let node_ids = resolve_nodes(client, &nodes).await?;
            let mut min_version = 0;
            for (index, &node_id) in node_ids.iter().enumerate() {
                if cancel {
                    client.cancel_drain(node_id).await?;
                    continue;
                }
                let drain = client.drain_node(node_id).await.with_context(|| match index {
                    0 => format!("cannot drain node {node_id}"),
                    _ => format!("nodes {:?} are draining, but not {node_id}", &node_ids[..index]),
                })?;
                min_version = drain.version.max(min_version);
            }
            let find_blocker = |status: &ClusterStatus| {
                if status.version < min_version {
                    return Ok(Some("the query node has not learned of the drain".to_owned()));
                }
                let mut nodes = status.nodes.iter().filter(|node| node_ids.contains(&node.id));
                Ok(nodes.find_map(|node| {
                    Some(format!("node {}: {}", node.id, node.removal_blocker.as_ref()?))
                }))
            };
            let state = match (cancel, no_wait) {
                (true, _) => "in service",
                (_, true) => "draining",
                _ => match poll_status(client, Duration::from_secs(timeout), find_blocker).await?.1
                {
                    Some(blocker) => bail!("the drain has not finished in {timeout} s: {blocker}"),
                    None => "drained",
                },
            };
            print_result(&node_ids, state, output)
        });
        result.await
    }
}

impl RemoveCommand {
    pub async fn run(self) -> Result<ExitCode> {
        let result = self.options.run_command(async |client, output| {
            let node_ids = resolve_nodes(client, &self.nodes).await?;
            output.confirm_action(&format!("Remove nodes {node_ids:?}"), Consequence::Routine)?;
            for &node_id in &node_ids {
                client.remove_node(node_id).await?;
            }
            print_result(&node_ids, "removed", output)
        });
        result.await
    }
}

fn print_result(node_ids: &[u32], state: &str, output: &mut Output) -> Result<()> {
    let lines: Vec<_> = node_ids.iter().map(|id| format!("Node {id} is {state}.")).collect();
    Ok(output.print_message(&json!({ "nodes": node_ids, "state": state }), &lines.join("\n"))?)
}

fn find_node<'a>(status: &'a ClusterStatus, name: &str) -> Result<&'a Node> {
    let node = status.nodes.iter().find(|it| it.address == name || name.parse() == Ok(it.id));
    node.with_context(|| format!("no node has the ID or address {name:?}"))
}

async fn resolve_nodes(client: &ApiClient, names: &[String]) -> Result<Vec<u32>> {
    let status = client.get_cluster_status().await?;
    names.iter().map(|name| Ok(find_node(&status, name)?.id)).collect()
}

/// Returns the first status without a blocker, or else the last one before `timeout` with its blocker.
/// Waits through the restart of the query node that it asks.
async fn poll_status(
    client: &ApiClient,
    timeout: Duration,
    find_blocker: impl Fn(&ClusterStatus) -> Result<Option<String>>,
) -> Result<(ClusterStatus, Option<String>)> {
    let (start_time, mut printed_blocker) = (Instant::now(), None);
    loop {
        let request_time = Instant::now();
        let response = client.get_cluster_status().await;
        let is_last = start_time.elapsed() >= timeout;
        let blocker = match response {
            Ok(status) => match find_blocker(&status)? {
                Some(blocker) if !is_last => blocker,
                blocker => return Ok((status, blocker)),
            },
            Err(error) if is_last || error.get_status().is_some_and(|code| code < 500) => {
                return Err(error.into());
            }
            Err(error) => error.to_string(),
        };
        if io::stderr().is_terminal() && printed_blocker.as_ref() != Some(&blocker) {
            let _ = writeln!(io::stderr(), "Waiting: {}", printed_blocker.insert(blocker));
        }
        time::sleep(MIN_POLL_INTERVAL.max(request_time.elapsed() * POLL_INTERVAL_FACTOR)).await;
    }
}

fn print_status(status: &ClusterStatus, output: &mut Output) -> Result<()> {
    if output.is_json {
        return Ok(output.print_json(status)?);
    }
    let node_fields = [
        "id",
        "role",
        "state",
        "address",
        "failure_domain",
        "cell",
        "replica_count",
        "draining",
        "safe_to_stop",
        "url",
    ];
    output.print_list(&status.nodes, &node_fields)?;
    writeln!(output.writer, "\nLog partitions, with the preferred leader first:")?;
    let partition_fields = ["id", "replicas", "cell", "segment_count", "degraded_segment_count"];
    output.print_list(&status.partitions, &partition_fields)?;
    let summary = match status.count_degraded_segments() {
        Some(0) => "every segment has all of them".to_owned(),
        Some(count) => format!("{count} segments lack at least one"),
        None => "a partition's leader did not report its segments".to_owned(),
    };
    let ClusterStatus { storage_replica_count, moving_count, .. } = status;
    writeln!(output.writer, "\nReplicas of each segment: {storage_replica_count}; {summary}")?;
    writeln!(output.writer, "Segments and partitions that are moving: {moving_count}")?;
    writeln!(output.writer, "The cluster is {}healthy.", if status.healthy { "" } else { "not " })?;
    Ok(status.problems.iter().try_for_each(|problem| writeln!(output.writer, "- {problem}"))?)
}
