//! Replaces the join secret of a running cluster. See journal/decisions/join-secret-rotation.md.
//!
//! Invariants:
//! - A secret travels only in its file, because a holder of the old one can read the cluster's messages.
//! - The old secret leaves the file only after every node of the cluster has proven that it has the new one.

use std::{
    io::ErrorKind,
    path::{Path, PathBuf},
    sync::{Arc, Weak},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, stream};
use pagefork_membership::Cluster;
use pagefork_platform::TcpNetwork;
use pagefork_protocol::cluster::GetCurrentMap;
use pagefork_rpc::{JoinSecret, RpcClient, TlsNetwork};
use tokio::{sync::watch, time};

use crate::{credentials::generate_secret, files::replace_file, read_join_secret};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_CONCURRENT_PROBES: usize = 128;

/// Returns a network that follows the changes of the file at `secret_path`, which now holds `secret`.
pub fn create_node_network(secret_path: &Path, secret: &JoinSecret) -> Result<Arc<TlsNetwork>> {
    let network = Arc::new(TlsNetwork::new(Arc::new(TcpNetwork), secret)?);
    tokio::spawn(follow_secret_file(secret_path.into(), secret.clone(), Arc::downgrade(&network)));
    Ok(network)
}

async fn follow_secret_file(path: PathBuf, mut secret: JoinSecret, network: Weak<TlsNetwork>) {
    let mut last_error = None;
    loop {
        time::sleep(POLL_INTERVAL).await;
        let Some(network) = network.upgrade() else { return };
        let reload = async {
            let new_secret = match tokio::fs::read_to_string(&path).await {
                // The file is needed only at the start, and a temporary cluster is deleted before its network.
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
                text => JoinSecret::parse(&text?)?,
            };
            ensure!(
                new_secret.can_follow(&secret),
                "the file is older than the loaded one, or belongs to another cluster"
            );
            if new_secret != secret {
                network.replace_secret(&new_secret)?;
                secret = new_secret;
                tracing::info!("loaded the changed join secret");
            }
            Ok(())
        };
        let error = reload.await.err().map(|error| error.to_string());
        if error.is_some() && error != last_error {
            tracing::warn!(error, ?path, "cannot reload the join secret; keeping the previous one");
        }
        last_error = error;
    }
}

/// Returns a handle that sends requests to the controllers, without being a member of the cluster.
pub fn connect_to_controllers(secret: &JoinSecret, join_addresses: &[String]) -> Result<Cluster> {
    let rpc = RpcClient::new(Arc::new(TlsNetwork::new(Arc::new(TcpNetwork), secret)?));
    Ok(Cluster::new(rpc, join_addresses.to_vec(), watch::Sender::default().subscribe()))
}

/// Rewrites the file at `secret_path` twice, and each time waits until every node has loaded it. Continues
/// a rotation that was interrupted. Passes what it waits for to `report_progress`, and has no timeout.
pub async fn rotate_join_secret(
    secret_path: &Path,
    join_addresses: &[String],
    mut report_progress: impl FnMut(String),
) -> Result<()> {
    let mut secret = read_join_secret(secret_path)?;
    let secret_path = &secret_path.canonicalize()?;
    if secret.split_rotation().is_none() {
        secret = secret.begin_rotation(generate_secret());
    }
    let [old_secret, new_secret] = secret.split_rotation().expect("a rotation has begun");
    let cluster = connect_to_controllers(&secret, join_addresses)?;
    cluster.query_controller(&GetCurrentMap).await.context(
        "cannot list the nodes; check that --join names running controllers, and that \
         --secret-file belongs to their cluster",
    )?;
    for (step, file_secret, probed_secret, is_expected) in
        [(1, &secret, &new_secret, true), (2, &new_secret, &old_secret, false)]
    {
        replace_file(secret_path, &file_secret.encode_file(), Some(&secret_path.metadata()?))?;
        let network = TlsNetwork::new(Arc::new(TcpNetwork), probed_secret)?;
        loop {
            time::sleep(POLL_INTERVAL).await;
            ensure!(
                read_join_secret(secret_path)? == *file_secret,
                "another program has changed {} during the rotation",
                secret_path.display()
            );
            match check_nodes(&cluster, &network, is_expected).await {
                Ok(()) => break,
                Err(error) => report_progress(format!("Step {step} of 2: {error}")),
            }
        }
    }
    Ok(())
}

/// Fails unless every node answers, and has the secret of `network` exactly if `is_expected`.
async fn check_nodes(cluster: &Cluster, network: &TlsNetwork, is_expected: bool) -> Result<()> {
    let map = cluster.query_controller(&GetCurrentMap).await?;
    let addresses: Vec<_> = map.nodes.iter().map(|node| node.descriptor.address.clone()).collect();
    let probes = stream::iter(addresses).map(|address| async move {
        match time::timeout(PROBE_TIMEOUT, network.shares_secret_with(&address)).await {
            Ok(Ok(has_secret)) => (has_secret != is_expected).then_some(address),
            _ => Some(format!("{address} (no response)")),
        }
    });
    let results: Vec<_> = probes.buffered(MAX_CONCURRENT_PROBES).collect().await;
    let pending_nodes: Vec<_> = results.into_iter().flatten().collect();
    ensure!(pending_nodes.is_empty(), "copy the secret file to {}", pending_nodes.join(", "));
    Ok(())
}
