//! `pagefork bench hot-branch`: many clients increment counters on one branch.
//!
//! Each commit returns its counter's new value. The values of a counter must be consecutive, and each must
//! exceed all that were acknowledged before its request was sent.

use std::{
    sync::{
        Arc,
        atomic::{AtomicI64, Ordering::SeqCst},
    },
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use futures_util::{SinkExt, StreamExt};
use pagefork_sdk::{ApiClient, CreateTenantRequest, SqlStream, Statement, StreamRequest, Value};
use pagefork_types::MAIN_BRANCH;
use rand::RngExt;
use serde::Serialize;
use serde_json::json;
use tokio::{net::TcpStream, task::JoinSet};
use tokio_tungstenite::{
    MaybeTlsStream, WebSocketStream, connect_async_with_config, tungstenite::Message,
};

use crate::{
    harness::{GeneratorOptions, create_peak_quota, parse_seconds},
    latency::{LatencyHistogram, LatencySummary},
    random::create_random,
    targets::{Target, TargetReport},
    temporary_cluster::{ClusterOptions, TemporaryCluster},
};

const TENANT_NAME: &str = "hot";
/// The rows fill about 250 pages. The first row gets half of the commits.
const ROW_COUNT: usize = 10_000;
const INCREMENT_SQL: &str = "UPDATE counters SET value = value + 1 WHERE id = ? RETURNING value";

#[derive(Clone, Debug, clap::Args)]
pub struct HotBranchOptions {
    /// The numbers of concurrent clients.
    #[arg(long, default_value = "1,16,64,128,256", value_delimiter = ',', value_parser = clap::value_parser!(u16).range(1..=4096))]
    clients: Vec<u16>,
    /// The seconds for each combination of clients, query nodes and transport.
    #[arg(long, default_value = "5", value_parser = parse_seconds)]
    duration: Duration,
    /// The seconds of unreported load before each transport and number of query nodes.
    #[arg(long, default_value = "1", value_parser = parse_seconds)]
    warm_up: Duration,
    #[arg(long, default_value = "http,websocket,interactive", value_delimiter = ',')]
    transports: Vec<Transport>,
    #[command(flatten)]
    cluster: ClusterOptions,
    #[command(flatten)]
    pub generator: GeneratorOptions,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
#[value(rename_all = "lower")]
enum Transport {
    Http,
    WebSocket,
    /// Three HTTP requests: BEGIN IMMEDIATE, the update, and COMMIT.
    Interactive,
}

#[derive(Debug, Serialize)]
pub struct HotBranchFigures {
    phases: Vec<PhaseFigures>,
    verified_commits: u64,
}

#[derive(Debug, Serialize)]
struct PhaseFigures {
    transport: Transport,
    query_nodes: usize,
    clients: u16,
    commits_per_second: f64,
    #[serde(flatten)]
    latency: LatencySummary,
}

enum Connection {
    Http(SqlStream),
    WebSocket(Box<Socket>),
    Interactive(SqlStream),
}

type Socket = WebSocketStream<MaybeTlsStream<TcpStream>>;

impl Connection {
    async fn open(client: &ApiClient, transport: Transport) -> Result<Self> {
        let mut stream = client.open_stream(TENANT_NAME, MAIN_BRANCH);
        match transport {
            Transport::Http => return Ok(Self::Http(stream)),
            Transport::Interactive => {
                // Each transaction waits for those of all other clients.
                stream.execute("PRAGMA busy_timeout = 60000").await?;
                return Ok(Self::Interactive(stream));
            }
            Transport::WebSocket => {}
        }
        let url = format!(
            "{}/db/{TENANT_NAME}/{MAIN_BRANCH}",
            client.get_url().replacen("http", "ws", 1)
        );
        let (mut socket, _) = connect_async_with_config(url, None, true).await?;
        let token = str::from_utf8(client.get_token())?;
        exchange_messages(&mut socket, json!({"type": "hello", "jwt": token})).await?;
        send_stream_request(&mut socket, json!({"type": "open_stream"})).await?;
        Ok(Self::WebSocket(socket.into()))
    }

    async fn increment_counter(&mut self, row_index: usize) -> Result<i64> {
        let statement = Statement::new(INCREMENT_SQL, [Value::Integer(row_index as i64)]);
        let rows: Vec<Vec<Value>> = match self {
            Self::Http(stream) => stream.execute_and_close(statement).await?.rows,
            Self::Interactive(stream) => {
                stream.execute("BEGIN IMMEDIATE").await?;
                let rows = stream.execute(statement).await?.rows;
                stream.execute("COMMIT").await?;
                rows
            }
            Self::WebSocket(socket) => {
                let request = json!(StreamRequest::Execute { statement });
                let response = send_stream_request(socket, request).await?;
                serde_json::from_str(&response["response"]["result"]["rows"].to_string())?
            }
        };
        match rows.concat()[..] {
            [Value::Integer(value)] => Ok(value),
            _ => anyhow::bail!("WRONG ANSWER: the update of id={row_index} returned rows={rows:?}"),
        }
    }
}

async fn send_stream_request(
    socket: &mut Socket,
    mut request: serde_json::Value,
) -> Result<serde_json::Value> {
    request["stream_id"] = 1.into();
    exchange_messages(socket, json!({"type": "request", "request_id": 1, "request": request})).await
}

async fn exchange_messages(
    socket: &mut Socket,
    message: serde_json::Value,
) -> Result<serde_json::Value> {
    socket.send(Message::text(message.to_string())).await?;
    loop {
        if let Message::Text(text) = socket.next().await.context("the WebSocket was closed")?? {
            let response: serde_json::Value = serde_json::from_str(&text)?;
            ensure!(response.get("error").is_none(), "a WebSocket request failed: {text}");
            return Ok(response);
        }
    }
}

pub async fn run_hot_branch(options: HotBranchOptions) -> Result<TargetReport<HotBranchFigures>> {
    let cluster = TemporaryCluster::start(&options.cluster).await?;
    let nodes = create_counters(&cluster).await?;
    let counters: Arc<[AtomicI64]> = (0..ROW_COUNT).map(|_| AtomicI64::new(0)).collect();
    let (mut phases, mut targets, mut node_counts) = (Vec::new(), Vec::new(), vec![1, nodes.len()]);
    node_counts.dedup();
    for &transport in &options.transports {
        let mut peak_rates = Vec::new();
        for &node_count in &node_counts {
            let run_clients = |client_count, duration| {
                run_phase(
                    &options,
                    &nodes[..node_count],
                    transport,
                    client_count,
                    duration,
                    &counters,
                )
            };
            run_clients(options.clients.iter().copied().max().unwrap_or(1), options.warm_up)
                .await?;
            let (mut max_rate, mut peak_rate) = (0_f64, 0_f64);
            for &client_count in &options.clients {
                let phase = run_clients(client_count, options.duration).await?;
                let (rate, LatencySummary { p50_ms, p99_ms, .. }) =
                    (phase.commits_per_second, phase.latency);
                eprintln!(
                    "{transport:?}, query_nodes={node_count}, clients={client_count}: {rate:.0} commits/s, \
                     p50 {p50_ms:.2} ms, p99 {p99_ms:.2} ms"
                );
                if p99_ms < 20.0 {
                    max_rate = max_rate.max(rate);
                }
                peak_rate = peak_rate.max(rate);
                phases.push(phase);
            }
            peak_rates.push(peak_rate);
            let name = format!(
                "commits/s with a p99 under 20 ms ({transport:?}, query_nodes={node_count})"
            );
            // Only a transaction of one request can share a group commit.
            if transport != Transport::Interactive {
                targets.push(Target::require_at_least(name, max_rate, 10_000.0));
            }
        }
        if let [single_rate, shared_rate] = peak_rates[..] {
            let name = format!("rate of all query nodes relative to one ({transport:?})");
            targets.push(Target::require_at_least(name, shared_rate / single_rate, 0.5));
        }
    }
    let expected_rows: Vec<_> =
        counters.iter().map(|value| [Value::Integer(value.load(SeqCst))]).collect();
    for node in &nodes {
        let mut stream = node.open_stream(TENANT_NAME, MAIN_BRANCH);
        let rows = stream.execute_and_close("SELECT value FROM counters ORDER BY id").await?.rows;
        ensure!(
            rows == expected_rows,
            "WRONG ANSWER: the stored counters differ from the acknowledged ones"
        );
    }
    let verified_commits = phases.iter().map(|phase| phase.latency.count).sum();
    Ok(TargetReport::new("hot-branch", HotBranchFigures { phases, verified_commits }, 0, targets))
}

/// Returns a client with the tenant's token for each query node.
async fn create_counters(cluster: &TemporaryCluster) -> Result<Vec<ApiClient>> {
    let description = cluster.nodes.get_description();
    let url = description.query_urls.first().context("the cluster has no query node")?;
    let request = CreateTenantRequest {
        quota: Some(create_peak_quota()),
        ..CreateTenantRequest::new(TENANT_NAME)
    };
    let token = ApiClient::new(url, &description.admin_token)?.create_tenant(&request).await?.token;
    let nodes = description.query_urls.iter().map(|url| ApiClient::new(url, &token));
    let nodes = nodes.collect::<Result<Vec<_>, _>>()?;
    let mut stream = nodes[0].open_stream(TENANT_NAME, MAIN_BRANCH);
    stream
        .execute("CREATE TABLE counters (id INTEGER PRIMARY KEY, value INTEGER, payload BLOB)")
        .await?;
    let sql = "WITH RECURSIVE ids(id) AS (SELECT 0 UNION ALL SELECT id + 1 FROM ids LIMIT ?)
        INSERT INTO counters SELECT id, 0, zeroblob(90) FROM ids";
    stream.execute_and_close(Statement::new(sql, [Value::Integer(ROW_COUNT as i64)])).await?;
    Ok(nodes)
}

/// `counters` holds the highest acknowledged value of each row.
async fn run_phase(
    options: &HotBranchOptions,
    nodes: &[ApiClient],
    transport: Transport,
    client_count: u16,
    duration: Duration,
    counters: &Arc<[AtomicI64]>,
) -> Result<PhaseFigures> {
    let mut expected_values: Vec<_> = counters.iter().map(|value| value.load(SeqCst)).collect();
    let mut connections = Vec::new();
    for node in nodes.iter().cycle().take(client_count.into()) {
        connections.push(Connection::open(node, transport).await?);
    }
    let (start_time, mut clients) = (Instant::now(), JoinSet::new());
    for (client_index, mut connection) in connections.into_iter().enumerate() {
        let mut random =
            create_random(options.generator.seed, &[client_count.into(), client_index as u64]);
        let counters = counters.clone();
        clients.spawn(async move {
            let mut commits = Vec::new();
            while start_time.elapsed() < duration {
                let row_index = if random.random() { 0 } else { random.random_range(1..ROW_COUNT) };
                let (previous_value, send_time) =
                    (counters[row_index].load(SeqCst), Instant::now());
                let value = connection.increment_counter(row_index).await?;
                commits.push((row_index, value, send_time.elapsed()));
                ensure!(
                    value > previous_value,
                    "WRONG ANSWER: id={row_index} has value={value} after {previous_value}"
                );
                counters[row_index].fetch_max(value, SeqCst);
            }
            Ok(commits)
        });
    }
    let commits: Result<Vec<_>> = clients.join_all().await.into_iter().collect();
    let (elapsed_seconds, mut commits) = (start_time.elapsed().as_secs_f64(), commits?.concat());
    commits.sort_unstable();
    let mut latencies = LatencyHistogram::default();
    for &(row_index, value, latency) in &commits {
        expected_values[row_index] += 1;
        let expected_value = expected_values[row_index];
        ensure!(
            value == expected_value,
            "WRONG ANSWER: id={row_index} has value={value}, expected {expected_value}"
        );
        latencies.record_latency(latency);
    }
    Ok(PhaseFigures {
        transport,
        query_nodes: nodes.len(),
        clients: client_count,
        commits_per_second: commits.len() as f64 / elapsed_seconds,
        latency: latencies.get_summary(),
    })
}
