//! Gives each storage and query node of a temporary cluster cores of its own, as on separate machines.
//!
//! A process inherits the cores of the thread that starts it.

use anyhow::{Result, ensure};
use pagefork_launcher::NodeRole;
use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};
use tokio::{runtime::Handle, task::block_in_place};

use crate::temporary_cluster::{ClusterOptions, TemporaryCluster};

fn create_set(cores: &[usize]) -> CpuSet {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    set
}

/// The query nodes divide half of the cores that the storage nodes leave. The log nodes, the
/// controllers and this process share the rest.
pub async fn start_pinned_cluster(
    options: &ClusterOptions,
    storage_core_count: usize,
) -> Result<TemporaryCluster> {
    let own_set = sched_getaffinity(None)?;
    let cores: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&core| own_set.is_set(core)).collect();
    let storage_total = options.storage_nodes.saturating_mul(storage_core_count);
    let query_core_count =
        cores.len().saturating_sub(storage_total) / 2 / options.query_nodes.max(1);
    ensure!(
        query_core_count > 0,
        "{} cores are too few for --storage-cores {storage_core_count}; pass --storage-cores 0",
        cores.len()
    );
    let (storage_cores, other_cores) = cores.split_at(storage_total);
    let (query_cores, shared_cores) = other_cores.split_at(query_core_count * options.query_nodes);
    let shared_set = create_set(shared_cores);
    for entry in std::fs::read_dir("/proc/self/task")? {
        let thread_id = entry?.file_name().to_string_lossy().parse()?;
        match sched_setaffinity(Pid::from_raw(thread_id), &shared_set) {
            Err(rustix::io::Errno::SRCH) => {}
            result => result?,
        }
    }

    // The launcher would divide only the shared cores between the worker threads of all roles.
    let mut options = options.clone();
    for (node_options, thread_count) in [
        (&mut options.log_options, (shared_cores.len() / 2 / options.log_nodes.max(1)).max(1)),
        (&mut options.storage_options, storage_core_count),
        (&mut options.query_options, query_core_count),
    ] {
        node_options.insert(0, format!("--worker-threads={thread_count}"));
    }
    let cluster = TemporaryCluster::start(&options).await?;
    for (role, cores) in [
        (NodeRole::Storage, storage_cores.chunks(storage_core_count)),
        (NodeRole::Query, query_cores.chunks(query_core_count)),
    ] {
        for (node_id, cores) in cluster.nodes.list_node_ids(role).into_iter().zip(cores) {
            block_in_place(|| {
                sched_setaffinity(None, &create_set(cores))?;
                let result = Handle::current().block_on(cluster.nodes.start_node(node_id));
                sched_setaffinity(None, &shared_set)?;
                result
            })?;
        }
    }
    cluster.nodes.wait_until_serving().await?;
    Ok(cluster)
}
