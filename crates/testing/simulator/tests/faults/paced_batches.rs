//! Query nodes with one core, which send a distant leader one message per interval.

use std::{
    cell::{Cell, RefCell},
    sync::Arc,
    time::Duration,
};

use futures_util::future::join_all;
use pagefork_protocol::{cluster::NodeRole, tenant::Position};
use pagefork_simulated_platform::{Host, Simulation, run_simulation};
use pagefork_store_client::{BatchPacing, BranchAddress};
use pagefork_types::{ErrorCode, MAIN_BRANCH, Result};
use tokio::time::{self, Instant};

use crate::{
    cluster::{TestCluster, TestNode},
    tenant::TestTenant,
};

const ONE_WAY_DELAY: Duration = Duration::from_millis(1);
/// The time that a client and its SQL take between two requests to the log.
const CLIENT_DELAY: Duration = Duration::from_millis(4);
const TASKS_PER_SENDER: usize = 4;

struct Sender {
    host: Host,
    tenant: TestTenant,
}

impl Sender {
    async fn look_up_branch(&self, name: &str) -> Result<()> {
        let branch = BranchAddress { name: name.to_owned(), ..self.tenant.get_main_address() };
        self.tenant.client.open_snapshot(&branch, Position::Head).await.map(drop)
    }

    /// Makes as many requests as a branch job: 8 records and 24 lookups.
    async fn run_job(&self, job_index: usize) {
        for fork_index in 0..8 {
            let name = format!("{}-{job_index}-{fork_index}", self.host.get_name());
            self.tenant.fork_branch(&name).await.unwrap();
            for _ in 0..3 {
                time::sleep(CLIENT_DELAY).await;
                self.look_up_branch(&name).await.unwrap();
            }
            time::sleep(CLIENT_DELAY).await;
        }
    }

    /// Keeps the node busy with forks until the future is dropped, and passes each acknowledged name to `on_fork`.
    async fn fork_branches(&self, on_fork: impl Fn(String)) {
        let run_task = async |task_index| {
            for fork_index in 0.. {
                let name = format!("{}-{task_index}-{fork_index}", self.host.get_name());
                match self.tenant.fork_branch(&name).await {
                    Ok(()) => on_fork(name),
                    Err(error) => assert_eq!(error.code, ErrorCode::OutcomeUnknown, "{error}"),
                }
                time::sleep(CLIENT_DELAY * task_index as u32).await;
            }
        };
        join_all((0..TASKS_PER_SENDER).map(run_task)).await;
    }
}

async fn start_senders(
    simulation: &Simulation,
    cluster: &TestCluster,
    sender_count: usize,
    pacing: BatchPacing,
) -> Vec<Sender> {
    let tenant = TestTenant::create(cluster, 1).await;
    let start_sender = async |index| {
        let node = TestNode::new(simulation, NodeRole::Query, index);
        let tenant = tenant.connect_through(&node).await;
        tenant.client.set_batch_pacing(pacing);
        Sender { host: node.host, tenant }
    };
    let senders = join_all((1..=sender_count).map(start_sender)).await;
    simulation.set_network_delay(ONE_WAY_DELAY..=ONE_WAY_DELAY * 2);
    senders
}

/// Returns the writes that log nodes receive for each job, from query nodes and from each other.
fn count_writes_per_job(pacing: BatchPacing) -> u64 {
    const SENDER_COUNT: usize = 8;
    const JOBS_PER_SENDER: usize = 60;
    const JOB_INTERVAL: Duration = Duration::from_millis(33);
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let senders = start_senders(&simulation, &cluster, SENDER_COUNT, pacing).await;
        let count_writes = || -> u64 {
            cluster.log_nodes.iter().map(|node| node.host.count_received_segments()).sum()
        };
        let (start_count, total_duration) = (count_writes(), Cell::new(Duration::ZERO));
        let job_count = SENDER_COUNT * JOBS_PER_SENDER;
        join_all((0..job_count).map(async |job_index| {
            time::sleep(JOB_INTERVAL * job_index as u32 / SENDER_COUNT as u32).await;
            let start_time = Instant::now();
            senders[job_index % SENDER_COUNT].run_job(job_index).await;
            total_duration.update(|duration| duration + start_time.elapsed());
        }))
        .await;
        let write_count = (count_writes() - start_count) / job_count as u64;
        let job_duration = total_duration.get() / job_count as u32;
        println!("{pacing:?}: {write_count} writes and {job_duration:?} per job");
        write_count
    })
}

#[test]
fn send_a_busy_nodes_requests_in_few_messages() {
    let unpaced_count = count_writes_per_job(BatchPacing::default());
    let paced_count = count_writes_per_job(BatchPacing::from_core_count(1));
    assert!(paced_count * 5 <= unpaced_count * 2, "{paced_count} of {unpaced_count}");
}

#[test]
fn delay_no_request_of_a_single_client() {
    let [unpaced_duration, paced_duration] =
        [BatchPacing::default(), BatchPacing::from_core_count(1)].map(|pacing| {
            run_simulation(1, async |simulation| {
                let cluster = TestCluster::start(&simulation).await;
                let senders = start_senders(&simulation, &cluster, 1, pacing).await;
                let start_time = Instant::now();
                senders[0].run_job(0).await;
                start_time.elapsed()
            })
        });
    assert_eq!(paced_duration, unpaced_duration);
}

/// Cuts the first sender and one log node off from the others. That node still believes that it leads when its
/// successor commits, as it would with a slow clock. The sender must not miss a fork that the successor acknowledged.
fn look_up_forks_on_deposed_leader(seed: u64, node_index: usize, pause_duration: Duration) {
    run_simulation(seed, async |simulation| {
        let extend_lease = |node: &mut TestNode| {
            if node.host.get_name() == format!("Log{node_index}") {
                node.log_config.adjust_replication =
                    Arc::new(|config| config.max_election_timeout = Duration::from_secs(5));
            }
        };
        let cluster = TestCluster::start_with_configuration(&simulation, extend_lease).await;
        let senders =
            start_senders(&simulation, &cluster, 2, BatchPacing::from_core_count(1)).await;
        let last_name = RefCell::new(MAIN_BRANCH.to_owned());
        // Each lookup starts without waiting for the previous one, which the fault may block.
        let look_up_forks = join_all((0..600).map(async |index| {
            time::sleep(Duration::from_millis(5) * index).await;
            let name = last_name.borrow().clone();
            senders[0].look_up_branch(&name).await.unwrap();
        }));
        let inject_fault = async {
            time::sleep(Duration::from_millis(500)).await;
            let mut other_hosts =
                Vec::from_iter(cluster.log_nodes.iter().map(|it| it.host.clone()));
            let cut_hosts = [other_hosts.remove(node_index), senders[0].host.clone()];
            other_hosts.push(senders[1].host.clone());
            simulation.partition_network(&cut_hosts, &other_hosts);
            let name_before_fault = last_name.borrow().clone();
            cut_hosts[0].pause_process();
            time::sleep(pause_duration).await;
            cut_hosts[0].resume_process();
            time::sleep(Duration::from_secs(2) - pause_duration).await;
            assert_ne!(*last_name.borrow(), name_before_fault, "no successor has committed");
            simulation.heal_network();
        };
        tokio::select! {
            biased;
            _ = async { tokio::join!(biased; look_up_forks, inject_fault) } => {}
            () = senders[0].fork_branches(drop) => {}
            () = senders[1].fork_branches(|name| drop(last_name.replace(name))) => {}
        }
    })
}

#[test]
fn answer_no_lookup_on_a_deposed_leader() {
    for node_index in 0..3 {
        look_up_forks_on_deposed_leader(1, node_index, Duration::ZERO);
    }
}

#[test]
fn answer_no_lookup_on_a_leader_that_was_deposed_while_paused() {
    for node_index in 0..3 {
        look_up_forks_on_deposed_leader(2, node_index, Duration::from_millis(1200));
    }
}

#[test]
fn answer_lookups_while_the_records_of_their_batch_wait_for_disks() {
    const DISK_DELAY: Duration = Duration::from_secs(2);
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let senders =
            start_senders(&simulation, &cluster, 1, BatchPacing::from_core_count(1)).await;
        let look_up_main = join_all((0..500).map(async |index| {
            time::sleep(Duration::from_millis(2) * index).await;
            if index == 250 {
                for node in &cluster.log_nodes {
                    node.host.set_job_delay(DISK_DELAY..=DISK_DELAY);
                }
            }
            let start_time = Instant::now();
            senders[0].look_up_branch(MAIN_BRANCH).await.unwrap();
            assert!(start_time.elapsed() < DISK_DELAY / 2, "lookup {index} waited for a disk");
        }));
        tokio::select! {
            biased;
            _ = look_up_main => {}
            () = senders[0].fork_branches(drop) => {}
        }
    })
}
