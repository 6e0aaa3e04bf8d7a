//! Seeded faults on a local cluster.
//!
//! Any nodes may be killed or paused. Only a fixed set loses data: one controller, one storage node
//! and a minority of the log nodes. That stays within the guarantees however slowly they catch up.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Result, ensure};
use pagefork_launcher::{LocalCluster, NodeRole};
use rand::{RngExt, rngs::StdRng, seq::IndexedRandom};
use tokio::{
    process::Command,
    time::{Instant, sleep},
};
use tokio_util::sync::CancellationToken;

use crate::history::{Event, HistoryWriter};

const MAX_FAULT_DURATION: Duration = Duration::from_secs(3);
const MAX_FAULT_INTERVAL: Duration = Duration::from_secs(3);
const ROLES: [NodeRole; 4] =
    [NodeRole::Log, NodeRole::Storage, NodeRole::Query, NodeRole::Controller];

#[derive(Clone, Copy, Debug)]
enum Fault {
    Kill,
    Pause,
    /// Kills the nodes and empties their data directories.
    Erase,
    /// Copies the data directories, runs the nodes, and then restarts them on the copies.
    RollBack,
}

pub struct FaultInjector<'a> {
    cluster: &'a LocalCluster,
    history: &'a HistoryWriter,
    random: StdRng,
    data_loss_node_ids: Vec<u32>,
    /// A node that a fault has stopped restarts with one of these, if there are any.
    pub binary_paths: Vec<PathBuf>,
}

impl<'a> FaultInjector<'a> {
    pub fn new(cluster: &'a LocalCluster, history: &'a HistoryWriter, mut random: StdRng) -> Self {
        let mut data_loss_node_ids = Vec::new();
        for role in [NodeRole::Log, NodeRole::Storage, NodeRole::Controller] {
            let node_ids = cluster.list_node_ids(role);
            data_loss_node_ids.extend(node_ids.sample(&mut random, (node_ids.len() - 1) / 2));
        }
        Self { cluster, history, random, data_loss_node_ids, binary_paths: Vec::new() }
    }

    /// Every node runs when this returns.
    pub async fn inject_faults(mut self, stop: &CancellationToken) -> Result<()> {
        while !stop.is_cancelled() {
            self.wait_randomly(MAX_FAULT_INTERVAL).await?;
            let (fault, node_ids) = self.choose_fault();
            let nodes = node_ids.iter().map(|&id| self.cluster.get_node(id).data_dir);
            let names: Vec<_> =
                nodes.filter_map(|path| Some(path.file_name()?.to_owned())).collect();
            let description = format!("{fault:?} {names:?}");
            let time_us = self.history.get_time_us();
            self.history.write_event(&Event::Fault { time_us, description })?;
            self.inject_fault(fault, &node_ids).await?;
            self.history.write_event(&Event::FaultEnded { time_us: self.history.get_time_us() })?;
        }
        Ok(())
    }

    fn choose_fault(&mut self) -> (Fault, Vec<u32>) {
        let all_node_ids = ROLES.map(|role| self.cluster.list_node_ids(role));
        let role_node_ids = all_node_ids.choose(&mut self.random).expect("there are roles");
        let (fault, candidates) = match self.random.random_range(0..12) {
            0 => return (Fault::Kill, all_node_ids.concat()),
            1..3 => (Fault::Kill, role_node_ids.clone()),
            3..5 => (Fault::Kill, all_node_ids.concat()),
            5..7 => (Fault::Pause, role_node_ids.clone()),
            7 => (Fault::Pause, all_node_ids.concat()),
            8..10 => (Fault::Erase, self.data_loss_node_ids.clone()),
            _ => (Fault::RollBack, self.data_loss_node_ids.clone()),
        };
        let node_count = self.random.random_range(1..=3);
        (fault, candidates.sample(&mut self.random, node_count).copied().collect())
    }

    async fn inject_fault(&mut self, fault: Fault, node_ids: &[u32]) -> Result<()> {
        let cluster = self.cluster;
        match fault {
            Fault::Kill => cluster.kill_nodes(node_ids).await,
            Fault::Pause => {
                node_ids.iter().try_for_each(|&id| cluster.pause_node(id))?;
                self.wait_randomly(MAX_FAULT_DURATION).await?;
                return node_ids.iter().try_for_each(|&id| cluster.resume_node(id));
            }
            Fault::Erase => {
                for &id in node_ids {
                    cluster.erase_node(id).await?;
                }
            }
            Fault::RollBack => self.roll_back_nodes(node_ids).await?,
        }
        self.wait_randomly(MAX_FAULT_DURATION).await?;
        for &id in node_ids {
            if let Some(path) = self.binary_paths.choose(&mut self.random) {
                cluster.set_node_binary(id, path);
            }
            cluster.start_node(id).await?;
        }
        Ok(())
    }

    async fn roll_back_nodes(&mut self, node_ids: &[u32]) -> Result<()> {
        let cluster = self.cluster;
        for &id in node_ids {
            let directory = cluster.get_node(id).data_dir;
            cluster.kill_node(id).await;
            copy_directory(&directory, &directory.with_extension("copy")).await?;
            cluster.start_node(id).await?;
        }
        self.wait_randomly(2 * MAX_FAULT_DURATION).await?;
        for &id in node_ids {
            let directory = cluster.get_node(id).data_dir;
            cluster.erase_node(id).await?;
            std::fs::rename(directory.with_extension("copy"), directory)?;
        }
        Ok(())
    }

    /// Records each node that exits by itself meanwhile, and starts it again.
    async fn wait_randomly(&mut self, max_duration: Duration) -> Result<()> {
        let mut timer = std::pin::pin!(sleep(max_duration.mul_f64(self.random.random())));
        loop {
            let exit = tokio::select! {
                biased;
                exit = self.cluster.wait_for_node_exit() => exit,
                () = &mut timer => return Ok(()),
            };
            let description = format!("{exit}:\n{}", exit.node.read_log_tail(5));
            let time_us = self.history.get_time_us();
            self.history.write_event(&Event::NodeExit { time_us, description })?;
            self.cluster.start_node(exit.node.id).await?;
            if timer.deadline() <= Instant::now() {
                return Ok(());
            }
        }
    }
}

async fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    let status = Command::new("cp").arg("-a").args([source, destination]).status().await?;
    ensure!(status.success(), "cannot copy {}: cp ended with {status}", source.display());
    Ok(())
}
