//! Query nodes that read and write one pinned branch, while its owner, its links or the log fail.
//!
//! The branch is a counter in its `engine_tag`. Its *version* is its timeline and that counter, so a later branch
//! with the same name has later versions. The model is the latest version that any finished operation has seen.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use pagefork_node::start_node;
use pagefork_protocol::{
    cluster::NodeRole,
    ownership::NodeLeaseState,
    pinned_branches::create_unreachable_pinned_owner_error,
    record::{Fork, Record},
    tenant::{Position, Principal},
};
use pagefork_simulated_platform::{SeededRandom, Simulation, run_simulation};
use pagefork_store_client::{BranchAddress, Client, CommitBuilder, Snapshot};
use pagefork_types::{ErrorCode, MAIN_BRANCH, Result, TimelineId};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use tokio::{
    sync::oneshot,
    time::{self, Instant},
};

use self::Operation::{Increment, Read, Rollback};
use crate::{
    cluster::{RECOVERY_TIMEOUT, TestNode},
    tenant::{TestTenant, generate_page},
    tenant_moves::fixture::{Fixture, list_hosts},
};

const NODE_COUNT: usize = 3;
const BRANCH_NAME: &str = "pinned";
const LOCK_TIMEOUT: Duration = Duration::from_secs(5);
/// The fixture has written this page with version 0. Each commit writes it with the counter as its version.
const PAGE_NUMBER: u32 = 1;

#[derive(Clone, Copy, PartialEq)]
enum Operation {
    Read,
    /// Takes the write lock, and commits nothing.
    Rollback,
    Increment,
}

type Version = (TimelineId, u64);

fn get_version(snapshot: &Snapshot) -> Version {
    (snapshot.get_info().timeline.id, snapshot.get_info().attributes.engine_tag)
}

#[derive(Default)]
struct Model {
    latest_version: Mutex<Version>,
    committed_versions: Mutex<BTreeSet<Version>>,
    is_finished: AtomicBool,
}

impl Model {
    fn record_version(&self, version: Version) {
        let mut latest_version = self.latest_version.lock();
        *latest_version = version.max(*latest_version);
    }

    /// `min_version` is the model's at the start of the operation that has returned `snapshot`.
    async fn check_snapshot(&self, snapshot: &Snapshot, min_version: Version) -> Result<u64> {
        let version = get_version(snapshot);
        assert!(
            version >= min_version,
            "read version={version:?}, expected at least {min_version:?}"
        );
        self.record_version(version);
        let page = snapshot.read_page(PAGE_NUMBER).await?;
        assert!(page == generate_page(PAGE_NUMBER, version.1 as u32), "version={version:?}");
        Ok(version.1)
    }

    /// Returns the counter after the operation.
    async fn run_operation(
        &self,
        client: &Client,
        branch: &BranchAddress,
        operation: Operation,
    ) -> Result<u64> {
        let min_version = *self.latest_version.lock();
        if operation == Read {
            let snapshot = client.open_statement_snapshot(branch, Position::Head).await?;
            return self.check_snapshot(&snapshot, min_version).await;
        }
        let (base, lock) = client.lock_branch(branch, LOCK_TIMEOUT).await?;
        let counter = self.check_snapshot(&base, min_version).await?;
        if operation == Rollback {
            return Ok(counter);
        }
        let mut attributes = base.get_info().attributes;
        attributes.engine_tag = counter + 1;
        let mut commit = CommitBuilder::new(base, branch.principal, Vec::new());
        commit
            .write_page(PAGE_NUMBER, generate_page(PAGE_NUMBER, attributes.engine_tag as u32))
            .await?;
        let version = get_version(&commit.commit(attributes, Some(lock)).await?);
        assert!(
            self.committed_versions.lock().insert(version),
            "version={version:?} was committed twice"
        );
        self.record_version(version);
        Ok(version.1)
    }
}

struct PinnedCluster {
    fixture: Fixture,
    tenant: TestTenant,
    branch: BranchAddress,
    nodes: Vec<TestNode>,
    clients: Mutex<Vec<Client>>,
    model: Arc<Model>,
}

impl PinnedCluster {
    async fn start(simulation: &Simulation) -> Self {
        let (fixture, tenant) = Fixture::start(simulation).await;
        let create_node = |index| TestNode::new(simulation, NodeRole::Query, 10 + index);
        let cluster = Self {
            branch: BranchAddress { name: BRANCH_NAME.into(), ..tenant.get_main_address() },
            nodes: (0..NODE_COUNT).map(create_node).collect(),
            clients: vec![tenant.client.clone(); NODE_COUNT].into(),
            model: Arc::default(),
            fixture,
            tenant,
        };
        for node_index in 0..NODE_COUNT {
            cluster.start_node(node_index).await;
        }
        cluster.create_branch().await.unwrap();
        cluster
    }

    async fn start_node(&self, node_index: usize) {
        let TestNode { host, config, .. } = self.nodes[node_index].clone();
        let (environment, (sender, receiver)) = (host.start_process(), oneshot::channel());
        host.spawn_task(async move {
            let listener = environment.network.listen(&config.descriptor.address).await.unwrap();
            let start = start_node(environment, listener, config, async |context, router| {
                let registry = &mut Default::default();
                let client = Client::new(context.environment, context.cluster, 1 << 20, registry);
                client.enable_pinning(context.address, router);
                Ok(client)
            });
            let _ = sender.send(start.await.unwrap());
        });
        let client = receiver.await.unwrap();
        self.clients.lock()[node_index] = client;
    }

    async fn append_record(&self, record: Record) -> Result<()> {
        let (client, tenant_id) = (&self.tenant.client, self.branch.tenant_id);
        client.append_record(tenant_id, Principal::Admin, record, None).await.map(drop)
    }

    async fn create_branch(&self) -> Result<()> {
        let fork = Fork {
            name: Some(BRANCH_NAME.into()),
            parent: MAIN_BRANCH.into(),
            position: Position::Head,
            ttl_seconds: Some(3600),
            if_not_exists: true,
        };
        self.append_record(Record::PinnedFork(fork)).await?;
        let head = self.tenant.client.open_snapshot(&self.branch, Position::Head).await?;
        self.model.record_version(get_version(&head));
        Ok(())
    }

    /// Runs `operation` in the node's process.
    async fn run_operation(&self, node_index: usize, operation: Operation) -> Result<u64> {
        let (client, branch) = (self.clients.lock()[node_index].clone(), self.branch.clone());
        let (model, (sender, receiver)) = (self.model.clone(), oneshot::channel());
        self.nodes[node_index].host.spawn_task(async move {
            let _ = sender.send(model.run_operation(&client, &branch, operation).await);
        });
        receiver.await.unwrap()
    }

    /// Starts a frequent reader, and a writer whose rate differs between the nodes.
    fn start_load(&self, node_index: usize) {
        for (operation, delay_millis) in [(Read, 3), (Increment, 10 + 300 * node_index as u64)] {
            let (client, branch) = (self.clients.lock()[node_index].clone(), self.branch.clone());
            let model = self.model.clone();
            self.nodes[node_index].host.spawn_task(async move {
                while !model.is_finished.load(SeqCst) {
                    let _ = model.run_operation(&client, &branch, operation).await;
                    time::sleep(Duration::from_millis(delay_millis)).await;
                }
            });
        }
    }

    async fn find_owner_index(&self) -> Option<usize> {
        let owner = self.tenant.client.find_owner(&self.branch).await.ok()?.owner?;
        self.nodes.iter().position(|node| node.config.descriptor.address == owner.address)
    }
}

#[test]
fn answer_without_the_log_until_the_validation_ends() {
    run_simulation(1, async |simulation| {
        let cluster = PinnedCluster::start(&simulation).await;
        assert_eq!(cluster.run_operation(0, Increment).await, Ok(1));
        let log_hosts = list_hosts(&cluster.fixture.nodes.log_nodes);
        simulation.partition_network(&[cluster.nodes[0].host.clone()], &log_hosts);
        assert_eq!(cluster.run_operation(0, Read).await, Ok(1));
        assert_eq!(cluster.run_operation(0, Rollback).await, Ok(1));

        cluster.tenant.delete_branch(BRANCH_NAME).await.unwrap();
        time::sleep(Duration::from_secs(4)).await;
        assert_eq!(cluster.run_operation(0, Read).await.unwrap_err().code, ErrorCode::Unavailable);
    });
}

#[test]
fn keep_the_branch_of_a_paused_owner() {
    run_simulation(1, async |simulation| {
        let cluster = PinnedCluster::start(&simulation).await;
        let (client, tenant_id) = (&cluster.tenant.client, cluster.branch.tenant_id);
        assert_eq!(cluster.run_operation(0, Increment).await, Ok(1));
        let _lease = client.hold_node_lease(tenant_id, "rival:1");
        cluster.nodes[0].host.pause_process();
        time::sleep(Duration::from_secs(20)).await;

        let info = client.find_owner(&cluster.branch).await.unwrap();
        assert_eq!(info.owner_lease, NodeLeaseState::Expired);
        let takeover = client.acquire_ownership(tenant_id, &info, "rival:1".into()).await;
        assert_eq!(takeover.err().map(|error| error.code), Some(ErrorCode::HeadMoved));
        let foreign_commit = cluster.model.run_operation(client, &cluster.branch, Increment).await;
        assert_eq!(foreign_commit.unwrap_err().code, ErrorCode::HeadMoved);
        let expected_error = create_unreachable_pinned_owner_error(BRANCH_NAME);
        assert_eq!(cluster.run_operation(1, Increment).await, Err(expected_error));
        assert_eq!(cluster.run_operation(1, Read).await, Ok(1));

        cluster.tenant.fork_from_parent("rescue", BRANCH_NAME).await.unwrap();
        let fork = BranchAddress { name: "rescue".into(), ..cluster.branch.clone() };
        assert_eq!(get_version(&client.open_snapshot(&fork, Position::Head).await.unwrap()).1, 1);

        cluster.nodes[0].host.resume_process();
        for (node_index, expected_counter) in [(1, 2), (0, 3), (2, 4)] {
            assert_eq!(cluster.run_operation(node_index, Increment).await, Ok(expected_counter));
            assert_eq!(cluster.find_owner_index().await, Some(node_index));
        }
    });
}

#[test]
fn reserve_the_name_until_the_owner_resumes_or_restarts() {
    for is_restarted in [false, true] {
        run_simulation(1, async |simulation| {
            let cluster = PinnedCluster::start(&simulation).await;
            let (host, client) = (&cluster.nodes[0].host, &cluster.tenant.client);
            assert_eq!(cluster.run_operation(0, Increment).await, Ok(1));
            host.pause_process();
            cluster.tenant.delete_branch(BRANCH_NAME).await.unwrap();
            assert_eq!(cluster.create_branch().await.unwrap_err().code, ErrorCode::LockTimeout);
            client.release_pinned_name(cluster.branch.tenant_id, BRANCH_NAME).await.unwrap_err();
            if is_restarted {
                host.crash_process();
                cluster.start_node(0).await;
                client.release_pinned_name(cluster.branch.tenant_id, BRANCH_NAME).await.unwrap();
            } else {
                host.resume_process();
                time::sleep(Duration::from_secs(1)).await;
            }
            cluster.create_branch().await.unwrap();
            assert_eq!(cluster.run_operation(0, Read).await, Ok(0));
        });
    }
}

#[test]
fn continue_after_the_restart_of_the_owner() {
    for writer_index in [0, 1] {
        run_simulation(1, async |simulation| {
            let cluster = PinnedCluster::start(&simulation).await;
            assert_eq!(cluster.run_operation(0, Increment).await, Ok(1));
            cluster.nodes[0].host.crash_process();
            assert_eq!(
                cluster.run_operation(1, Increment).await.unwrap_err().code,
                ErrorCode::Unavailable
            );
            cluster.start_node(0).await;
            assert_eq!(cluster.run_operation(writer_index, Increment).await, Ok(2));
        });
    }
}

/// Most faults are shorter than `MAX_VALIDATION_AGE`, so the owner's clock hides none of them.
#[test]
fn read_no_stale_version_under_random_faults() {
    for seed in 0..4 {
        run_simulation(seed, async |simulation| {
            let cluster = PinnedCluster::start(&simulation).await;
            simulation.set_network_delay(Duration::from_millis(1)..=Duration::from_millis(8));
            (0..NODE_COUNT).for_each(|node_index| cluster.start_load(node_index));
            let mut random = SeededRandom::seed_from_u64(seed);
            for _ in 0..12 {
                time::sleep(Duration::from_millis(random.random_range(50..700))).await;
                let node_index = cluster.find_owner_index().await.unwrap_or(0);
                inject_random_faults(&simulation, &cluster, node_index, &mut random).await;
            }
            cluster.model.is_finished.store(true, SeqCst);
            let deadline = Instant::now() + RECOVERY_TIMEOUT;
            for node_index in 0..NODE_COUNT {
                while let Err(error) = cluster.run_operation(node_index, Increment).await {
                    assert!(Instant::now() < deadline, "seed={seed}: {error}");
                    let _ = cluster.create_branch().await;
                }
            }
            let commit_count = cluster.model.committed_versions.lock().len();
            assert!(commit_count > 30, "seed={seed} has commit_count={commit_count}");
        });
    }
}

async fn inject_random_faults(
    simulation: &Simulation,
    cluster: &PinnedCluster,
    node_index: usize,
    random: &mut SeededRandom,
) {
    let (fixture, host) = (&cluster.fixture, &cluster.nodes[node_index].host);
    let leader = fixture.find_leader(fixture.get_partition_ids()[0]).await;
    let duration = Duration::from_millis(random.random_range(50..2500));
    let mut other_hosts = list_hosts(&cluster.nodes);
    other_hosts.remove(node_index);
    for _ in 0..random.random_range(1..3) {
        match random.random_range(0..9) {
            0 | 1 => host.pause_process(),
            2 => host.crash_process(),
            3 => simulation.reset_connections(host),
            4 => simulation.delay_requests(host, &leader.host, duration),
            5 => simulation.delay_responses(host, &leader.host, duration),
            6 => simulation.partition_network(std::slice::from_ref(host), &other_hosts),
            7 => leader.host.pause_process(),
            _ => _ = fixture.move_tenant().await,
        }
    }
    if random.random_bool(0.3) {
        let _ = cluster.tenant.delete_branch(BRANCH_NAME).await;
        let _ = cluster.create_branch().await;
    }
    time::sleep(duration).await;
    simulation.heal_network();
    simulation.delay_requests(host, &leader.host, Duration::ZERO);
    simulation.delay_responses(host, &leader.host, Duration::ZERO);
    [host, &leader.host].into_iter().for_each(|host| host.resume_process());
    if !host.is_running() {
        cluster.start_node(node_index).await;
        cluster.start_load(node_index);
    }
    let _ = cluster.tenant.client.release_pinned_name(cluster.branch.tenant_id, BRANCH_NAME).await;
    let _ = cluster.create_branch().await;
}
