//! `pagefork up`: runs a local cluster in the foreground.

use std::{
    env,
    io::{self, Write},
    path::{Path, PathBuf},
    pin::pin,
};

use anyhow::{Context, Result};
use futures_util::future::join_all;
use pagefork_launcher::{
    ClusterDescription, LocalCluster, LocalClusterConfig, NodeRole, RoleConfig,
};
use pagefork_node::{NODE_ROLES, get_role_name};

use crate::{node_options::parse_memory_budget, process, tls_options::TlsOptions};

const EXAMPLES: &str = "\
Examples:
  pagefork up
  pagefork up --data-dir /tmp/cluster --listen 127.0.0.1:0 --query-nodes 2
  pagefork up --listen 0.0.0.0:7700 --tls-cert fullchain.pem --tls-key key.pem

Once it serves, it writes DIR/cluster.json with the URLs, the admin token and each node's command.
A node that exits is reported and stays down. SIGINT or SIGTERM stops every node.";

#[derive(Debug, clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct UpCommand {
    /// The directory of the cluster's data. Existing data is reopened.
    #[arg(long = "data-dir", value_name = "DIR", default_value = "pagefork-data")]
    data_directory: PathBuf,
    /// The first query node's HTTP address. Port 0 picks a free port, as other query nodes do.
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7700")]
    listen: String,
    /// The URL at which clients reach the cluster, as through a proxy [default: from the Host header]
    #[arg(long, value_name = "URL")]
    public_url: Option<String>,
    /// A new cluster keeps up to 3 replicas of the log, or 5 with 5 or more nodes [default: 3]
    #[arg(long, value_name = "N")]
    log_nodes: Option<usize>,
    /// A new cluster keeps up to 3 replicas of each segment [default: 3]
    #[arg(long, value_name = "N")]
    storage_nodes: Option<usize>,
    /// Each serves the REST API and SQL at its own URL [default: 1]
    #[arg(long, value_name = "N")]
    query_nodes: Option<usize>,
    /// Fixed when the cluster is created [default: 3]
    #[arg(long, value_name = "N")]
    controller_nodes: Option<usize>,
    /// Each node's memory for caches and buffers, such as 512MiB [default: 1GiB]
    #[arg(long, value_name = "SIZE", value_parser = parse_memory_budget)]
    memory_budget: Option<u64>,
    /// Start although most log nodes or controllers have lost their data. Loses the commits that
    /// only those nodes held.
    #[arg(long)]
    force_recovery: bool,
    #[command(flatten)]
    tls: TlsOptions,
    #[command(flatten)]
    postgres: pagefork_postgres::PostgresOptions,
}

impl UpCommand {
    pub async fn run(self) -> Result<()> {
        self.tls.check_listen_address(&self.listen).await?;
        self.tls.open_certificate()?;
        let mut stop_signal = pin!(process::listen_for_stop_signal()?);
        let cluster = tokio::select! {
            cluster = LocalCluster::start(self.create_config()?) => cluster?,
            () = &mut stop_signal => return Ok(()),
        };
        // Write errors are ignored: a closed terminal or pipe must not stop the cluster.
        let _ = writeln!(io::stdout(), "{}", format_instructions(&cluster));
        loop {
            let exit = tokio::select! {
                exit = cluster.wait_for_node_exit() => exit,
                () = &mut stop_signal => break,
            };
            let command: Vec<_> = exit.node.command.iter().map(|word| quote_word(word)).collect();
            let _ = writeln!(
                io::stderr(),
                "node {}: {exit} and stays down. Its log is {}. To start it again:\n  {}",
                exit.node.id,
                exit.node.log_file.display(),
                command.join(" ")
            );
        }
        // They stop their PostgreSQL instances cleanly, which needs the other nodes.
        let query_node_ids = cluster.list_node_ids(NodeRole::Query);
        tokio::select! {
            _ = join_all(query_node_ids.into_iter().map(|node_id| cluster.stop_node(node_id))) => {}
            () = process::listen_for_stop_signal()? => {}
        }
        cluster.stop().await;
        Ok(())
    }

    fn create_config(self) -> Result<LocalClusterConfig> {
        let binary_path = env::current_exe().context("cannot find the pagefork executable")?;
        let create_role_config = |node_count| RoleConfig {
            node_count,
            memory_budget_bytes: self.memory_budget,
            extra_arguments: Vec::from_iter(
                self.force_recovery.then(|| "--force-recovery".to_owned()),
            ),
        };
        let mut query = create_role_config(self.query_nodes);
        query.extra_arguments.extend(self.public_url.map(|url| format!("--public-url={url}")));
        query.extra_arguments.extend(self.tls.format_arguments()?);
        query.extra_arguments.extend(self.postgres.format_arguments()?);
        Ok(LocalClusterConfig {
            listen_address: self.listen,
            controller: create_role_config(self.controller_nodes),
            log: create_role_config(self.log_nodes),
            storage: create_role_config(self.storage_nodes),
            query,
            ..LocalClusterConfig::new(binary_path, self.data_directory)
        })
    }
}

fn format_instructions(cluster: &LocalCluster) -> String {
    let description = cluster.get_description();
    let node_counts = NODE_ROLES
        .map(|role| format!("{} {}", description.list_nodes(role).count(), get_role_name(role)));
    format!(
        "Pagefork is serving at {}\n\
         Console: {}/console/\n\
         Nodes: {} (see {})\n\n\
         In another terminal:\n  \
           export PAGEFORK_URL={}\n  \
           export PAGEFORK_TOKEN=$(cat {})\n  \
           pagefork tenant create acme\n  \
           pagefork sql acme main 'SELECT sqlite_version()'\n\n\
         Press Ctrl-C to stop.",
        description.query_urls.join(", "),
        description.url,
        node_counts.join(", "),
        ClusterDescription::get_path(cluster.get_data_directory()).display(),
        quote_word(&description.url),
        quote_path(&cluster.get_credentials().admin_token_path),
    )
}

fn quote_path(path: &Path) -> String {
    quote_word(&path.to_string_lossy())
}

fn quote_word(word: &str) -> String {
    shlex::try_quote(word).expect("paths and arguments contain no NUL").into_owned()
}
