//! Query nodes that forward a branch's writes to one committer, while that node, its links or the log fail.
//!
//! Each write appends its ID to a list in the branch, and its result is its index in that list.

use std::{
    collections::{BTreeMap, BTreeSet},
    future,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use bytes::Bytes;
use pagefork_node::start_node;
use pagefork_protocol::{
    cluster::NodeRole,
    forwarding::{ForwardWrite, ForwardedReply},
    record::{FinishedWrite, ForwardedWriteId, RequestId},
};
use pagefork_simulated_platform::{Host, SeededRandom, Simulation, run_simulation};
use pagefork_store_client::{BranchAddress, Client, CommitBuilder, ForwardingOutcome};
use pagefork_types::{Error, ErrorCode, PageNumber, Result, codec};
use parking_lot::Mutex;
use prometheus_client::{encoding::text::encode, registry::Registry};
use rand::{RngExt, SeedableRng};
use tokio::time::{self, Instant};

use crate::{
    cluster::{RECOVERY_TIMEOUT, TestNode},
    tenant::TestTenant,
    tenant_moves::fixture::{Fixture, list_hosts},
};

const NODE_COUNT: usize = 4;
const WRITERS_PER_NODE: usize = 3;
const LOCK_TIMEOUT: Duration = Duration::from_secs(5);
/// The fixture has written the earlier pages. The branch's `engine_tag` is the length of the list.
const FIRST_PAGE_NUMBER: PageNumber = 32;
const IDS_PER_PAGE: u64 = 512;

fn locate_id(index: u64) -> (PageNumber, usize) {
    (FIRST_PAGE_NUMBER + (index / IDS_PER_PAGE) as PageNumber, (index % IDS_PER_PAGE) as usize * 8)
}

async fn append_id(
    client: &Client,
    branch: &BranchAddress,
    id: u64,
    write_id: Option<ForwardedWriteId>,
) -> Result<FinishedWrite> {
    let (base, lock) = client.join_write_queue(branch, LOCK_TIMEOUT).await?;
    let mut attributes = base.get_info().attributes;
    let (page_number, offset) = locate_id(attributes.engine_tag);
    let mut page = base.read_page(page_number).await?.to_vec();
    page[offset..][..8].copy_from_slice(&id.to_le_bytes());
    let result = Bytes::from(codec::encode(&{ attributes.engine_tag }));
    attributes.engine_tag += 1;
    let mut commit = CommitBuilder::new(base, branch.principal, Vec::new());
    commit.write_page(page_number, page.into()).await?;
    if let Some(write_id) = write_id {
        commit.set_forwarded_result(write_id, result.clone());
    }
    let head = commit.commit(attributes, Some(lock)).await?;
    Ok(FinishedWrite { commit_lsn: Some(head.get_info().lsn), result })
}

async fn run_forwarded_write(
    client: Client,
    branch: BranchAddress,
    write: ForwardWrite,
) -> Result<ForwardedReply> {
    let id = codec::decode(&write.transaction).unwrap();
    loop {
        match append_id(&client, &branch, id, Some(write.id)).await {
            Ok(write) => return Ok(ForwardedReply::Finished(write)),
            Err(error) if error.code == ErrorCode::HeadMoved => {}
            Err(error) if error.code == ErrorCode::OutcomeUnknown => return Err(error),
            Err(_) => return Ok(ForwardedReply::Refused),
        }
        if let Some(reply) = client.find_obstacle(&branch, &write) {
            return Ok(reply);
        }
    }
}

async fn run_own_write(client: &Client, branch: &BranchAddress, id: u64) -> Result<FinishedWrite> {
    loop {
        if client.should_forward_write(branch) {
            let (transaction, stop) = (codec::encode(&id).into(), future::pending::<()>());
            let outcome = client.forward_write(branch, transaction, LOCK_TIMEOUT, stop).await?;
            if let ForwardingOutcome::Finished(write) = outcome {
                return Ok(write);
            }
        }
        match append_id(client, branch, id, None).await {
            Err(error) if error.code == ErrorCode::HeadMoved => {}
            result => return result,
        }
    }
}

struct Write {
    id: u64,
    node_index: usize,
    duration: Duration,
    /// The index of `id` in the list.
    result: Result<u64>,
}

#[derive(Default)]
struct History {
    next_id: AtomicU64,
    is_finished: AtomicBool,
    /// The list's length after the last acknowledged write.
    acknowledged_length: AtomicU64,
    /// The node that last received a forwarded write.
    committer_index: Mutex<Option<usize>>,
    writes: Mutex<Vec<Write>>,
    registries: Mutex<Vec<Registry>>,
}

struct Load {
    fixture: Fixture,
    tenant: TestTenant,
    nodes: Vec<TestNode>,
    history: Arc<History>,
}

impl Load {
    async fn start(simulation: &Simulation) -> Self {
        let (fixture, tenant) = Fixture::start(simulation).await;
        simulation.set_network_delay(Duration::from_millis(1)..=Duration::from_millis(3));
        let create_node = |index| TestNode::new(simulation, NodeRole::Query, 10 + index);
        let nodes = (0..NODE_COUNT).map(create_node).collect();
        let load = Self { fixture, tenant, nodes, history: Arc::default() };
        (0..NODE_COUNT).for_each(|node_index| load.start_node(node_index));
        time::sleep(Duration::from_secs(2)).await;
        load
    }

    fn start_node(&self, node_index: usize) {
        let TestNode { host, config, .. } = self.nodes[node_index].clone();
        let (environment, history) = (host.start_process(), self.history.clone());
        let branch = self.tenant.get_main_address();
        host.spawn_task(async move {
            let listener = environment.network.listen(&config.descriptor.address).await.unwrap();
            let shared_history = history.clone();
            let start = start_node(environment, listener, config, async move |context, router| {
                let mut registry = Registry::default();
                let client =
                    Client::new(context.environment, context.cluster, 1 << 20, &mut registry);
                shared_history.registries.lock().push(registry);
                let committer = client.clone();
                client.enable_forwarding(context.address, router, move |branch, write| {
                    *shared_history.committer_index.lock() = Some(node_index);
                    run_forwarded_write(committer.clone(), branch, write)
                });
                Ok(client)
            });
            let client = start.await.unwrap();
            let run_writer = async |_| {
                while !history.is_finished.load(SeqCst) {
                    let (id, start_time) = (history.next_id.fetch_add(1, SeqCst), Instant::now());
                    let min_index = history.acknowledged_length.load(SeqCst);
                    let result = run_own_write(&client, &branch, id).await;
                    let result = result.map(|write| codec::decode::<u64>(&write.result).unwrap());
                    if let Ok(index) = result {
                        assert!(
                            index >= min_index,
                            "id={id} has index={index}, expected {min_index}"
                        );
                        history.acknowledged_length.fetch_max(index + 1, SeqCst);
                    }
                    let duration = start_time.elapsed();
                    history.writes.lock().push(Write { id, node_index, duration, result });
                    time::sleep(Duration::from_millis(id % 100)).await;
                }
            };
            futures_util::future::join_all((0..WRITERS_PER_NODE).map(run_writer)).await;
        });
    }

    async fn find_committer(&self) -> usize {
        *self.history.committer_index.lock() = None;
        let deadline = Instant::now() + RECOVERY_TIMEOUT;
        loop {
            if let Some(node_index) = *self.history.committer_index.lock() {
                return node_index;
            }
            assert!(Instant::now() < deadline, "no write is forwarded");
            time::sleep(Duration::from_millis(7)).await;
        }
    }

    fn list_other_hosts(&self, node_index: usize) -> Vec<Host> {
        let mut hosts = list_hosts(&self.nodes);
        hosts.remove(node_index);
        hosts
    }

    /// Ends the load, and asserts that each write is applied as its result says, and at most once. Returns the
    /// outcomes of `pagefork_forwarded_writes` that occurred.
    async fn check_list(&self) -> BTreeSet<String> {
        self.history.is_finished.store(true, SeqCst);
        // Outlasts the retries of each record that is in flight.
        time::sleep(Duration::from_secs(12)).await;
        let head = self.tenant.open_head().await.unwrap();
        let mut stored_indexes = BTreeMap::new();
        for index in 0..head.get_info().attributes.engine_tag {
            let (page_number, offset) = locate_id(index);
            let page = head.read_page(page_number).await.unwrap();
            let id = u64::from_le_bytes(*page[offset..].first_chunk().unwrap());
            assert_eq!(stored_indexes.insert(id, index), None, "id={id} was applied twice");
        }
        for Write { id, result, .. } in &*self.history.writes.lock() {
            if !result.as_ref().is_err_and(|error| error.code == ErrorCode::OutcomeUnknown) {
                assert_eq!(stored_indexes.get(id), result.as_ref().ok(), "id={id}: {result:?}");
            }
        }
        let mut metrics = String::new();
        self.history.registries.lock().iter().for_each(|it| encode(&mut metrics, it).unwrap());
        let lines = metrics.lines().filter(|it| it.starts_with("pagefork_forwarded_writes_total"));
        lines.map(|line| line.split('"').nth(1).unwrap().to_owned()).collect()
    }

    /// Returns the errors and the longest duration of the writes through the other nodes.
    fn summarize_other_nodes(&self, node_index: usize) -> (Vec<Error>, Duration) {
        let writes = self.history.writes.lock();
        let other_writes = || writes.iter().filter(|write| write.node_index != node_index);
        let errors = other_writes().filter_map(|write| write.result.clone().err()).collect();
        (errors, other_writes().map(|write| write.duration).max().unwrap())
    }
}

/// Returns the outcomes that occurred with any seed.
fn check_committer_fault(inject_fault: impl Fn(&Simulation, &Load, usize)) -> BTreeSet<String> {
    let run_seed = |seed| {
        run_simulation(seed, async |simulation| {
            let load = Load::start(&simulation).await;
            let node_index = load.find_committer().await;
            inject_fault(&simulation, &load, node_index);
            time::sleep(Duration::from_secs(5)).await;
            simulation.heal_network();
            load.nodes[node_index].host.resume_process();
            time::sleep(Duration::from_secs(1)).await;
            let outcomes = load.check_list().await;
            let (errors, max_duration) = load.summarize_other_nodes(node_index);
            assert_eq!(errors, [], "seed={seed}");
            // A node that fails while it holds the lock delays the others until that lease ends.
            assert!(max_duration < Duration::from_secs(4), "seed={seed}: {max_duration:?}");
            outcomes
        })
    };
    (0..4).flat_map(run_seed).collect()
}

#[test]
fn recover_or_cancel_the_writes_of_a_paused_committer() {
    let outcomes = check_committer_fault(|_, load, index| load.nodes[index].host.pause_process());
    assert!(outcomes.contains("recovered") && outcomes.contains("cancelled"), "{outcomes:?}");
}

#[test]
fn recover_or_cancel_the_writes_of_a_crashed_committer() {
    let outcomes = check_committer_fault(|_, load, index| load.nodes[index].host.crash_process());
    assert!(outcomes.contains("recovered") && outcomes.contains("cancelled"), "{outcomes:?}");
}

#[test]
fn replace_a_committer_that_is_cut_from_the_log() {
    let outcomes = check_committer_fault(|simulation, load, index| {
        let log_hosts = list_hosts(&load.fixture.nodes.log_nodes);
        simulation.partition_network(&[load.nodes[index].host.clone()], &log_hosts);
    });
    assert!(outcomes.contains("cancelled"), "{outcomes:?}");
}

#[test]
fn recover_the_results_of_a_committer_whose_replies_are_lost() {
    let outcomes = check_committer_fault(|simulation, load, index| {
        for host in load.list_other_hosts(index) {
            simulation.block_link(&load.nodes[index].host, &host);
        }
    });
    assert!(outcomes.contains("recovered"), "{outcomes:?}");
}

#[test]
fn refuse_the_writes_that_reach_the_committer_after_their_cancellation() {
    let outcomes = check_committer_fault(|simulation, load, index| {
        for host in load.list_other_hosts(index) {
            simulation.delay_requests(&host, &load.nodes[index].host, Duration::from_millis(900));
        }
    });
    assert!(outcomes.contains("cancelled"), "{outcomes:?}");
}

/// A paused sender could not stop a write whose token has expired.
#[test]
fn keep_a_write_waiting_for_the_lock_only_while_its_sender_runs() {
    for (is_paused, expected_count) in
        [(false, NODE_COUNT * WRITERS_PER_NODE), (true, WRITERS_PER_NODE)]
    {
        run_simulation(1, async |simulation| {
            let load = Load::start(&simulation).await;
            let (node_index, address) =
                (load.find_committer().await, load.tenant.get_main_address());
            let (head, lock) =
                load.tenant.client.lock_branch(&address, LOCK_TIMEOUT).await.unwrap();
            time::sleep(Duration::from_millis(500)).await;
            load.history.is_finished.store(true, SeqCst);
            if is_paused {
                load.list_other_hosts(node_index).iter().for_each(Host::pause_process);
            }
            time::sleep(Duration::from_secs(3)).await;
            drop(lock);
            assert!(!load.check_list().await.contains("cancelled"));
            let [old_length, new_length] = [head, load.tenant.open_head().await.unwrap()]
                .map(|head| head.get_info().attributes.engine_tag as usize);
            assert_eq!(new_length - old_length, expected_count, "is_paused={is_paused}");
        });
    }
}

/// Only the old partition could know of the write's cancellation.
#[test]
fn refuse_a_forwarded_write_after_its_tenant_has_moved() {
    run_simulation(1, async |simulation| {
        let (fixture, tenant) = Fixture::start(&simulation).await;
        let [old_id, new_id] = fixture.get_partition_ids();
        fixture.move_tenant().await.unwrap();
        for (partition_id, expected_result) in
            [(old_id, Err(ErrorCode::HeadMoved)), (new_id, Ok(()))]
        {
            let request_id = RequestId {
                client_id: 1,
                sequence_number: 0,
                acknowledged_below: 0,
                generation: 0,
            };
            let write_id = ForwardedWriteId { partition_id, request_id };
            let result =
                append_id(&tenant.client, &tenant.get_main_address(), 7, Some(write_id)).await;
            assert_eq!(result.map(drop).map_err(|error| error.code), expected_result);
        }
        assert_eq!({ tenant.open_head().await.unwrap().get_info().attributes.engine_tag }, 1);
    });
}

#[test]
fn apply_each_write_once_under_random_faults() {
    for seed in 0..6 {
        run_simulation(seed, async |simulation| {
            let (load, mut random) =
                (Load::start(&simulation).await, SeededRandom::seed_from_u64(seed));
            for _ in 0..12 {
                let node_index = match random.random_bool(0.8) {
                    true => load.find_committer().await,
                    false => random.random_range(0..NODE_COUNT),
                };
                let host = &load.nodes[node_index].host;
                let leader = load.fixture.find_leader(load.fixture.get_partition_ids()[0]).await;
                let duration = Duration::from_millis(random.random_range(50..1500));
                for _ in 0..random.random_range(1..3) {
                    match random.random_range(0..8) {
                        0 => host.pause_process(),
                        1 => host.crash_process(),
                        2 => simulation.reset_connections(host),
                        3 => simulation.delay_requests(host, &leader.host, duration),
                        4 => simulation.delay_responses(host, &leader.host, duration),
                        5 => simulation.partition_network(
                            std::slice::from_ref(host),
                            &load.list_other_hosts(node_index),
                        ),
                        6 => leader.host.pause_process(),
                        _ => _ = load.fixture.move_tenant().await,
                    }
                }
                time::sleep(duration).await;
                simulation.heal_network();
                simulation.delay_requests(host, &leader.host, Duration::ZERO);
                simulation.delay_responses(host, &leader.host, Duration::ZERO);
                [host, &leader.host].into_iter().for_each(Host::resume_process);
                if !host.is_running() {
                    load.start_node(node_index);
                }
            }
            load.check_list().await;
        });
    }
}
