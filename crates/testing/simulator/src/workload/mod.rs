//! Concurrent clients that run random operations, and record each one in its tenant's model.

mod branches;
mod commits;
mod group_commits;
mod late_reads;
mod reads;
mod tenants;
mod tokens;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use pagefork_membership::Cluster;
use pagefork_platform::Environment;
use pagefork_protocol::{
    record::{RequestId, SessionGeneration},
    tenant::Position,
};
use pagefork_simulated_platform::{SeededRandom, Simulation};
use pagefork_store_client::{BatchPacing, Client};
use pagefork_types::{Lsn, MAIN_BRANCH, PartitionId, Result, TenantId, Timestamp};
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use rand::{
    RngExt, SeedableRng,
    seq::{IndexedRandom, IteratorRandom},
};
use tokio::{sync::Notify, time};

use crate::{
    model::{ClientHostId, END_OF_TIME, FaultRecord, Interval, Tag, TenantModel, is_transient},
    operation_kinds::Operation,
    scenario::Scenario,
};

pub use reads::{OpenedSnapshot, assert_page_equals};

/// Every tenant uses the same branch names.
const BRANCH_NAME_COUNT: u32 = 10;
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// The state that all workers share.
pub struct Workload {
    pub scenario: Scenario,
    pub simulation: Simulation,
    pub faults: Arc<FaultRecord>,
    /// Every tenant that was ever created, oldest first.
    pub tenants: Mutex<Vec<Arc<Tenant>>>,
    /// How often each kind of event happened.
    pub counters: Mutex<BTreeMap<&'static str, u64>>,
    /// Signalled just before a commit or a branch record is sent.
    pub write_started: Notify,
    /// No worker starts an operation after this time.
    pub end_time: Mutex<Timestamp>,
    session_generations: Mutex<BTreeMap<PartitionId, SessionGeneration>>,
    /// Serializes changes to the tenant directory.
    directory_lock: tokio::sync::Mutex<()>,
    last_time: Mutex<Timestamp>,
    last_tag: Mutex<Tag>,
}

pub struct Tenant {
    pub id: TenantId,
    pub name: String,
    pub model: Mutex<TenantModel>,
    /// Serializes changes to branch names.
    branch_lock: tokio::sync::Mutex<()>,
    move_lock: tokio::sync::Mutex<()>,
}

impl Workload {
    pub fn new(scenario: Scenario, simulation: Simulation, outage_interval: Interval) -> Self {
        Self {
            scenario,
            simulation,
            faults: Arc::new(FaultRecord::new(outage_interval)),
            tenants: Mutex::default(),
            counters: Mutex::default(),
            write_started: Notify::new(),
            end_time: END_OF_TIME.into(),
            session_generations: Mutex::default(),
            directory_lock: tokio::sync::Mutex::default(),
            last_time: Mutex::default(),
            last_tag: Mutex::default(),
        }
    }

    /// Returns the true time, made unique so that it orders any two events.
    pub fn get_time(&self) -> Timestamp {
        let mut last_time = self.last_time.lock();
        *last_time = self.simulation.get_time().max(Timestamp(last_time.0 + 1));
        *last_time
    }

    pub fn count_event(&self, name: &'static str) {
        self.count_events(name, 1);
    }

    pub fn count_events(&self, name: &'static str, count: u64) {
        *self.counters.lock().entry(name).or_default() += count;
    }

    pub fn list_live_tenants(&self) -> Vec<Arc<Tenant>> {
        let tenants = self.tenants.lock();
        tenants.iter().filter(|tenant| !tenant.model.lock().is_deleted()).cloned().collect()
    }

    async fn measure_interval<T>(&self, operation: impl Future<Output = T>) -> (Interval, T) {
        let start = self.get_time();
        let output = operation.await;
        (Interval { start, end: self.get_time() }, output)
    }

    /// Repeats an idempotent request until its outcome is known. Only faults may delay it.
    pub async fn retry_until_definite<T, F: Future<Output = Result<T>>>(
        &self,
        send_request: impl Fn() -> F,
    ) -> (Interval, Result<T>) {
        self.measure_interval(async {
            loop {
                match self.measure_interval(send_request()).await {
                    (interval, Err(error)) if is_transient(&error) => assert!(
                        self.faults.is_caused_by_faults(&error, interval),
                        "a request in {interval:?} failed without a fault: {error:?}"
                    ),
                    (_, result) => return result,
                }
                self.count_event("repeated_requests");
                time::sleep(RETRY_DELAY).await;
            }
        })
        .await
    }
}

/// One sequential user of a client. The workers of a host start with the same client.
pub struct Worker {
    pub workload: Arc<Workload>,
    pub cluster: Cluster,
    host_id: ClientHostId,
    environment: Environment,
    client: Client,
    random: SeededRandom,
    last_request_id: Mutex<RequestId>,
    held_snapshots: Vec<OpenedSnapshot>,
    closed_snapshots: Vec<late_reads::ClosedSnapshot>,
}

fn create_client(environment: &Environment, cluster: &Cluster, cache_bytes: u64) -> Client {
    let client =
        Client::new(environment.clone(), cluster.clone(), cache_bytes, &mut Registry::default());
    // A client has too few workers to be busy by the default limit.
    let max_interval =
        Duration::from_millis([0, 4, 12][environment.random.generate_u64() as usize % 3]);
    client.set_batch_pacing(BatchPacing { max_interval, min_busy_request_count: 1 });
    client
}

impl Worker {
    /// Creates `count` workers that share one client.
    pub fn create_workers(
        workload: &Arc<Workload>,
        environment: &Environment,
        cluster: &Cluster,
        count: u32,
    ) -> Vec<Self> {
        let client = create_client(environment, cluster, workload.scenario.client_cache_bytes);
        let host_id = environment.random.generate_u64();
        let create_worker = |_| {
            let mut random = SeededRandom::seed_from_u64(environment.random.generate_u64());
            let client_id = random.random();
            Self {
                workload: workload.clone(),
                cluster: cluster.clone(),
                host_id,
                environment: environment.clone(),
                client: client.clone(),
                random,
                last_request_id: RequestId {
                    client_id,
                    sequence_number: 0,
                    acknowledged_below: 0,
                    generation: 0,
                }
                .into(),
                held_snapshots: Vec::new(),
                closed_snapshots: Vec::new(),
            }
        };
        (0..count).map(create_worker).collect()
    }

    /// Creates a worker on the same host, with its own client ID.
    pub fn create_sibling(&self) -> Self {
        Self::create_workers(&self.workload, &self.environment, &self.cluster, 1).remove(0)
    }

    /// Runs random operations until the workload's `end_time`, then reads and closes the held snapshots.
    pub async fn run_operations(&mut self) {
        while self.workload.get_time() < *self.workload.end_time.lock() {
            let scenario = &self.workload.scenario;
            let (operation, _) = *(scenario.operation_weights)
                .choose_weighted(&mut self.random, |(_, weight)| *weight)
                .expect("a weight is positive");
            time::sleep(self.random.random_range(Duration::ZERO..scenario.max_think_time)).await;
            self.run_operation(operation).await;
        }
        for snapshot in std::mem::take(&mut self.held_snapshots) {
            self.read_all_pages(&snapshot).await;
        }
        self.read_closed_snapshots().await;
    }

    async fn run_operation(&mut self, operation: Operation) {
        let tenant = self.choose_tenant();
        let name = self.choose_branch_name(&tenant);
        match operation {
            Operation::Read => self.read_branch(&tenant, &name).await,
            Operation::HoldSnapshot => self.hold_snapshot(&tenant, &name).await,
            Operation::ReadHeldSnapshot => self.read_held_snapshot().await,
            Operation::Commit => self.commit_to_branch(&tenant, &name, 1).await,
            Operation::CommitRepeatedly => {
                let commit_count = self.random.random_range(2..40);
                self.commit_to_branch(&tenant, &name, commit_count).await
            }
            Operation::CommitOnHeldSnapshot => self.commit_on_held_snapshot().await,
            Operation::CommitInGroups => self.commit_in_groups(&tenant, &name).await,
            Operation::Fork => self.fork_branch(&tenant, name).await,
            Operation::ForkChain => self.fork_chain(&tenant, name).await,
            Operation::UpdateBranch => self.update_branch(&tenant, name).await,
            Operation::ResetBranch => self.reset_branch(&tenant, name).await,
            Operation::DeleteBranch => self.delete_branch(&tenant, name).await,
            Operation::RestoreBranch => self.restore_branch(&tenant).await,
            Operation::ChangeTokens => self.change_tokens(&tenant, name).await,
            Operation::ChangeTenant => self.change_tenant(&tenant).await,
            Operation::MoveTenant => self.move_tenant(&tenant).await,
            Operation::ReplaceClient => self.replace_client(),
        }
    }

    fn record_acknowledgement(&self, tenant: &Tenant, interval: Interval) {
        self.workload.faults.add_acknowledged_record(tenant.id, self.host_id, interval);
    }

    /// Continues with an empty cache and no knowledge of any tenant.
    pub fn replace_client(&mut self) {
        let cache_bytes = self.workload.scenario.client_cache_bytes;
        self.client = create_client(&self.environment, &self.cluster, cache_bytes);
    }

    /// Occasionally returns a deleted tenant.
    fn choose_tenant(&mut self) -> Arc<Tenant> {
        let mut tenants = self.workload.list_live_tenants();
        if tenants.is_empty() || self.random.random_bool(0.02) {
            tenants = self.workload.tenants.lock().clone();
        }
        tenants.choose(&mut self.random).expect("a tenant was created").clone()
    }

    fn generate_branch_name(&mut self) -> String {
        format!("branch/{}", self.random.random_range(0..BRANCH_NAME_COUNT))
    }

    /// Prefers existing branches, and `main` most, so that writers conflict.
    fn choose_branch_name(&mut self, tenant: &Tenant) -> String {
        let model = tenant.model.lock();
        let now = self.workload.get_time();
        let bindings = model.list_live_bindings().filter(|binding| binding.get_end().end > now);
        match (self.random.random_range(0..100), bindings.choose(&mut self.random)) {
            (0..15, _) => MAIN_BRANCH.to_owned(),
            (15..95, Some(binding)) => binding.name.clone(),
            _ => self.generate_branch_name(),
        }
    }

    /// Prefers the boundaries: commits, fork points and the end of the retention window.
    fn choose_position(&mut self, tenant: &Tenant, name: &str) -> Position {
        let (model, random) = (tenant.model.lock(), &mut self.random);
        let Some(binding) = model.find_binding(name) else { return Position::Head };
        let fork_lsn = model.timelines[&binding.timeline_id].link.fork_lsn;
        let attempts = model.attempts.values();
        let attempt = attempts.filter(|it| it.timeline_id == binding.timeline_id).choose(random);
        let now = self.workload.get_time();
        match (random.random_range(0..100), attempt) {
            (0..1, _) => Position::Lsn(Lsn::MAX),
            (1..4, _) => Position::Lsn(Lsn(random.random_range(0..=model.max_known_lsn.0))),
            (4..10, _) => Position::Lsn(fork_lsn),
            (10..25, _) => {
                Position::Lsn(Lsn(random.random_range(fork_lsn.0..=model.max_known_lsn.0)))
            }
            (25..45, Some(attempt)) => Position::Lsn(attempt.base_lsn),
            (45..50, Some(attempt)) => Position::Timestamp(Timestamp(attempt.interval.start.0 - 1)),
            (50..55, _) => Position::Timestamp(Timestamp(
                random.random_range(binding.creation.start.0..=now.0),
            )),
            (55..58, _) => Position::Timestamp(now - model.retention.mul_f64(0.9)),
            _ => Position::Head,
        }
    }
}
