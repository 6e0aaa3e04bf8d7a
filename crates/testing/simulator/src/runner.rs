//! Runs the phases of one seed.

use std::{collections::BTreeMap, panic, sync::Arc, time::Duration};

use futures_util::future::join_all;
use pagefork_membership::Cluster;
use pagefork_node::check_cluster_readiness;
use pagefork_platform::Environment;
use pagefork_protocol::cluster::NodeRole;
use pagefork_rpc::RpcClient;
use pagefork_simulated_platform::{SeededRandom, Simulation, run_simulation};
use pagefork_types::{Timestamp, ensure};
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};
use tokio::time;

use crate::{
    cluster::{Node, create_nodes},
    erasure_check::wait_for_log_erasure,
    faults::FaultInjector,
    final_checks::{self, check_backlogs_are_empty},
    membership_changes::{Operator, wait_until_balanced},
    model::{Interval, check_history},
    replacement_checks::{check_log_replacement, check_storage_replacement},
    scenario::{Mode, Scenario, Script},
    scripts::{REQUEST_DELAY, ScriptRunner},
    timeouts::{RUN_TIMEOUT, wait_until},
    workload::{Worker, Workload},
};

/// No request may fail because of a fault that ended this long ago.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(20);
/// After the recovery timeout, the workload continues for this long without one node of each role.
const DEGRADED_DURATION: Duration = Duration::from_secs(5);
/// The only files that a storage node without segments may keep. A name ends with one of these.
const STORAGE_METADATA_SUFFIXES: [&str; 6] =
    ["identity", "cluster-map", "manifest", ".log", ".count", ".tmp"];
const MAX_STORAGE_METADATA_BYTES: u64 = 64 * 1024;
const SCRIPT_RUN_TIMEOUT: Duration = RUN_TIMEOUT.saturating_add(REQUEST_DELAY);

type StartedClient<'a> = (&'a Node, (Environment, Cluster));

/// The error describes a violation.
pub type SeedResult = Result<RunReport, String>;

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunReport {
    /// A hash of every byte sent, and of its time.
    pub trace_hash: u64,
    pub virtual_duration: Duration,
    /// How often each kind of event happened.
    pub counters: BTreeMap<String, u64>,
}

pub fn run_seed(mode: Mode, seed: u64) -> SeedResult {
    let run = async |simulation: Simulation| {
        let timeout = if mode == Mode::Scripts { SCRIPT_RUN_TIMEOUT } else { RUN_TIMEOUT };
        let run = time::timeout(timeout, run_scenario(simulation, mode, seed));
        run.await.unwrap_or_else(|_| panic!("the run did not end within {timeout:?}"))
    };
    panic::catch_unwind(|| run_simulation(seed, run)).map_err(|payload| {
        let message = payload.downcast_ref::<String>().map(String::as_str);
        message.or(payload.downcast_ref().copied()).unwrap_or("unknown panic").to_owned()
    })
}

async fn run_scenario(simulation: Simulation, mode: Mode, seed: u64) -> RunReport {
    let random = &mut SeededRandom::seed_from_u64(!seed);
    let scenario = Scenario::generate(mode, seed, random);
    tracing::info!(?scenario);
    let mut nodes = create_nodes(&simulation, &scenario);
    let [checker_node, operator_node] =
        [(); 2].map(|()| nodes.pop().expect("there are two additional clients"));
    let start = simulation.get_time() + scenario.first_fault_time;
    let outage_interval = match mode {
        Mode::Model | Mode::Scripts => Interval::default(),
        Mode::Faults => {
            Interval { start, end: start + scenario.workload_duration + RECOVERY_TIMEOUT }
        }
    };
    let workload = Arc::new(Workload::new(scenario, simulation.clone(), outage_interval));
    let injector = FaultInjector::new(&workload, &nodes, random);
    tokio::select! {
        biased;
        () = injector.restart_exited_processes() => unreachable!("the loop never ends"),
        () = run_phases(&workload, &nodes, [&checker_node, &operator_node], &injector, random) => {}
    }
    let counters =
        workload.counters.lock().iter().map(|(&name, &count)| (name.into(), count)).collect();
    let (trace_hash, virtual_duration) =
        (simulation.get_trace_hash(), simulation.get_elapsed_time());
    RunReport { trace_hash, virtual_duration, counters }
}

/// Runs the workload beside the operator and random faults. Returns a worker that no fault reaches.
async fn run_random_workload(
    workload: &Arc<Workload>,
    nodes: &[Node],
    [checker_node, operator_node]: [&Node; 2],
    injector: &FaultInjector<'_>,
    random: &mut SeededRandom,
) -> Worker {
    let Workload { scenario, simulation, faults, .. } = &**workload;
    let outage_interval = faults.get_outage_interval();
    let has_faults = !scenario.fault_weights.is_empty();
    let operator_random = &mut SeededRandom::from_rng(random);
    let change_nodes = async {
        if scenario.has_operator {
            let end_time = match has_faults {
                true => outage_interval.end - RECOVERY_TIMEOUT,
                false => simulation.get_time() + scenario.workload_duration,
            };
            let operator =
                Operator { workload, injector, cluster: operator_node.start_client().await.1 };
            while workload.tenants.lock().len() < scenario.tenant_count as usize {
                time::sleep(Duration::from_millis(100)).await;
            }
            operator.change_nodes(end_time, operator_random).await;
        }
    };
    let inject_faults = async {
        if has_faults {
            let sleep_until =
                |time: Timestamp| time::sleep(time.get_duration_since(simulation.get_time()));
            sleep_until(outage_interval.start).await;
            injector.inject_faults(outage_interval.end - RECOVERY_TIMEOUT, random).await;
            sleep_until(outage_interval.end).await;
            injector.fail_one_node_per_role(random);
        }
    };
    *workload.end_time.lock() = match has_faults {
        true => outage_interval.end + DEGRADED_DURATION,
        false => simulation.get_time() + scenario.workload_duration,
    };
    let run_workload = async {
        let (checker, clients) = start_clients(workload, nodes, checker_node).await;
        run_workers(workload, clients).await;
        checker
    };
    tokio::join!(biased; run_workload, inject_faults, change_nodes).0
}

/// Runs the workload beside `script`, whose end starts the recovery. Returns the checker's worker.
async fn run_scripted_workload(
    script: Script,
    workload: &Arc<Workload>,
    nodes: &[Node],
    checker_node: &Node,
    injector: &FaultInjector<'_>,
    random: &mut SeededRandom,
) -> Worker {
    let (mut worker, clients) = start_clients(workload, nodes, checker_node).await;
    let mut runner = ScriptRunner::new(&mut worker, checker_node, injector, random);
    runner.fill_segments().await;
    let start = workload.get_time();
    workload.faults.set_outage_interval(Interval { start, end: start + SCRIPT_RUN_TIMEOUT });
    let has_concurrent_workers = script.choose_concurrency(random);
    if !has_concurrent_workers {
        runner.run_script(script).await;
    }
    let inject_faults = async {
        if has_concurrent_workers {
            runner.run_script(script).await;
        }
        let end = workload.get_time() + RECOVERY_TIMEOUT;
        workload.faults.set_outage_interval(Interval { start, end });
        *workload.end_time.lock() = end + DEGRADED_DURATION;
        time::sleep(RECOVERY_TIMEOUT).await;
        injector.fail_one_node_per_role(random);
    };
    tokio::join!(biased; run_workers(workload, clients), inject_faults);
    worker
}

async fn run_phases(
    workload: &Arc<Workload>,
    nodes: &[Node],
    additional_nodes @ [checker_node, _]: [&Node; 2],
    injector: &FaultInjector<'_>,
    random: &mut SeededRandom,
) {
    let scenario = &workload.scenario;
    let has_faults = !scenario.fault_weights.is_empty() || scenario.script.is_some();
    let mut checker = match scenario.script {
        Some(script) => {
            run_scripted_workload(script, workload, nodes, checker_node, injector, random).await
        }
        None => run_random_workload(workload, nodes, additional_nodes, injector, random).await,
    };
    injector.end_faults();
    check_histories(workload);

    tracing::info!("checking the replicas");
    if has_faults && random.random_bool(0.5) {
        tracing::info!("cutting the power of all nodes");
        injector.list_servers().for_each(|node| node.host.get_disk().lose_power());
    }
    wait_for_readiness(checker.cluster.get_rpc_client(), nodes).await;
    wait_until_balanced(&checker.cluster, false).await;
    final_checks::check_replicas(&mut checker).await;
    final_checks::check_storage_statistics(&checker).await;
    wait_until("the backlogs are empty", || check_backlogs_are_empty(&checker.cluster)).await;

    if has_faults && scenario.replacement_timeout.is_some() {
        let storage_replica_count = checker.cluster.get_map().storage_replica_count;
        if scenario.storage_node_count > storage_replica_count && random.random_bool(0.5) {
            check_storage_replacement(&mut checker, injector, random).await;
        } else if scenario.log_node_count > scenario.log_replica_count {
            check_log_replacement(&checker, injector, random).await;
        }
        wait_for_readiness(checker.cluster.get_rpc_client(), nodes).await;
        wait_until_balanced(&checker.cluster, false).await;
    }

    // The purges below would hide an erasure that a fault had cancelled.
    wait_for_log_erasure(workload, nodes).await;
    tracing::info!("deleting all data");
    final_checks::delete_all_data(&mut checker).await;
    check_histories(workload);
    wait_until("the storage disks are empty", async || check_storage_is_empty(nodes)).await;
    wait_for_log_erasure(workload, nodes).await;
}

/// Also creates the tenants. Returns the checker's worker, and the other clients.
async fn start_clients<'a>(
    workload: &Arc<Workload>,
    nodes: &'a [Node],
    checker_node: &Node,
) -> (Worker, Vec<StartedClient<'a>>) {
    let scenario = &workload.scenario;
    let client_nodes = nodes.iter().filter(|node| node.role == NodeRole::Query);
    let ((environment, cluster), clients) = tokio::join!(
        biased;
        checker_node.start_client(),
        join_all(client_nodes.clone().map(Node::start_client)),
    );
    if scenario.fault_weights.is_empty() || !scenario.first_fault_time.is_zero() {
        wait_for_readiness(cluster.get_rpc_client(), nodes).await;
    }
    let mut checker = Worker::create_workers(workload, &environment, &cluster, 1).remove(0);
    for index in 0..scenario.tenant_count {
        checker.create_tenant(&format!("tenant{index}")).await;
    }
    (checker, client_nodes.zip(clients).collect())
}

async fn run_workers(workload: &Arc<Workload>, clients: Vec<StartedClient<'_>>) {
    join_all(clients.into_iter().map(|(node, (environment, cluster))| {
        let (workload, count) = (workload.clone(), workload.scenario.workers_per_client);
        node.host.run_task(async move {
            let mut workers = Worker::create_workers(&workload, &environment, &cluster, count);
            join_all(workers.iter_mut().map(Worker::run_operations)).await;
        })
    }))
    .await;
}

fn check_histories(workload: &Workload) {
    for tenant in workload.tenants.lock().iter() {
        check_history(&tenant.model.lock());
    }
}

async fn wait_for_readiness(rpc: &RpcClient, nodes: &[Node]) {
    let addresses: Vec<_> = nodes.iter().map(|node| node.get_address().to_owned()).collect();
    wait_until("the cluster is ready", async || {
        for node in nodes {
            let start_error = node.start_error.lock().clone();
            start_error.map_or(Ok(()), |error| Err(error.add_context(node.get_address())))?;
        }
        check_cluster_readiness(rpc, &addresses).await.map(drop)
    })
    .await
}

fn check_storage_is_empty(nodes: &[Node]) -> pagefork_types::Result<()> {
    for node in nodes.iter().filter(|node| node.role == NodeRole::Storage) {
        let disk = node.host.get_disk();
        let has_only_metadata = disk.list_files().iter().all(|(path, _)| {
            STORAGE_METADATA_SUFFIXES.iter().any(|suffix| path.to_string_lossy().ends_with(suffix))
        });
        ensure!(
            has_only_metadata && disk.get_used_bytes() <= MAX_STORAGE_METADATA_BYTES,
            Internal,
            "{} has the files {:?}",
            node.get_address(),
            disk.list_files()
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use pagefork_types::MAIN_BRANCH;

    use super::*;

    /// A commit that its client has abandoned can apply after the final checks have begun.
    #[test]
    fn check_replicas_during_commits() {
        run_simulation(0, async |simulation: Simulation| {
            let random = &mut SeededRandom::seed_from_u64(0);
            let scenario = Scenario::generate(Mode::Model, 0, random);
            let mut nodes = create_nodes(&simulation, &scenario);
            let checker_node = nodes.pop().unwrap();
            let workload = Arc::new(Workload::new(scenario, simulation, Interval::default()));
            let injector = FaultInjector::new(&workload, &nodes, random);
            let run_checks = async {
                let (mut checker, _) = start_clients(&workload, &nodes, &checker_node).await;
                let (mut writer, tenants) =
                    (checker.create_sibling(), workload.list_live_tenants());
                for _ in 0..10 {
                    let commits = writer.commit_to_branch(&tenants[0], MAIN_BRANCH, 10);
                    tokio::join!(biased; commits, final_checks::check_replicas(&mut checker));
                }
                assert!(workload.counters.lock()["commits"] >= 10);
            };
            tokio::select! {
                biased;
                () = injector.restart_exited_processes() => unreachable!("the loop never ends"),
                () = Box::pin(run_checks) => {}
            }
        });
    }
}
