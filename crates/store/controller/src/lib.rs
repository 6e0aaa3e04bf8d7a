//! The controller: replicated membership, placement of log partitions, and the tenant directory.
//!
//! Invariants:
//! - It is never on the path of a read, commit or fork. Nodes cache the cluster map.
//! - Only changes are replicated. A heartbeat of a healthy node touches the leader's memory alone.
//! - `state` is deterministic and performs no I/O. The other modules serve requests and propose
//!   commands.

mod access_service;
mod bootstrap;
mod directory_service;
mod load_tracker;
mod membership_service;
mod partition_count;
mod partition_moves;
mod reported_members;
mod state;
mod state_machine;
mod tenant_balancing;
mod tenant_relisting;
mod ticket_service;

use std::{path::PathBuf, sync::Arc, time::Duration};

use pagefork_membership::{Cluster, SharedBootstrapId};
use pagefork_platform::{Clock, Environment, RandomSource};
use pagefork_protocol::cluster_version::ClusterVersion;
use pagefork_replication::{Group, ReplicationConfig, ReplicationHost};
use pagefork_rpc::{Router, RpcClient};
use pagefork_types::{BootstrapId, NodeId, Result, TenantLayout, ensure, error};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::{runtime::Handle, sync::watch};

pub use crate::partition_count::PartitionCount;
use crate::{
    load_tracker::LoadTracker, reported_members::ReportedMembers, state::ClusterSettings,
    state_machine::ControllerStateMachine,
};

const GROUP_ID: u32 = 0;
const PAGE_SIZE: u32 = 4096;

#[derive(Clone)]
pub struct ControllerConfig {
    /// The address at which other nodes reach this controller.
    pub address: String,
    /// The first controllers all list each other and themselves. A controller that is not in its own
    /// list joins an existing cluster.
    pub join_addresses: Vec<String>,
    pub data_directory: PathBuf,
    /// The version with which a new cluster starts.
    pub initial_cluster_version: ClusterVersion,
    /// Fixed when the cluster is created.
    pub log_replica_count: u32,
    /// Fixed when the cluster is created.
    pub storage_replica_count: u32,
    /// Also counts the log nodes that join later. Fixed when the cluster is created.
    pub partition_count: PartitionCount,
    /// Applies to new tenants.
    pub tenant_layout: TenantLayout,
    /// A node is unreachable after this long without a heartbeat. It grows with the heartbeat interval.
    pub failure_timeout: Duration,
    /// A node is lost, and its replicas are replaced, after it has been unreachable for this long.
    pub replacement_timeout: Duration,
    /// Tenants move away from a partition only above this many requests a second for each core of its leader.
    pub min_balanced_request_rate: f64,
    /// Runs Raft, so that the requests of many nodes cause no election. `None` selects the caller's runtime.
    pub raft_runtime: Option<Handle>,
    /// Adjusts the replication settings, for tests and for the operator's override.
    pub adjust_replication: Arc<dyn Fn(&mut ReplicationConfig) + Send + Sync>,
}

impl Default for ControllerConfig {
    fn default() -> Self {
        Self {
            address: String::new(),
            join_addresses: Vec::new(),
            data_directory: PathBuf::new(),
            initial_cluster_version: ClusterVersion::default(),
            log_replica_count: 3,
            storage_replica_count: 3,
            partition_count: PartitionCount::default(),
            tenant_layout: TenantLayout {
                page_size: PAGE_SIZE,
                pages_per_segment: (256 << 20) / PAGE_SIZE,
            },
            failure_timeout: Duration::from_secs(5),
            replacement_timeout: Duration::from_secs(5 * 60),
            min_balanced_request_rate: 2000.0,
            raft_runtime: None,
            adjust_replication: Arc::new(|_| ()),
        }
    }
}

/// The worker threads of each log node. A node without an entry takes no part in balancing.
type LogCapacities = FxHashMap<NodeId, u32>;

struct Controller {
    state_machine: Arc<ControllerStateMachine>,
    group: Group<ControllerStateMachine>,
    /// Routes records to log partitions by this replica's own map.
    cluster: Cluster,
    /// Takes effect only if this replica is the cluster's first leader.
    initial_settings: ClusterSettings,
    config: ControllerConfig,
    clock: Arc<dyn Clock>,
    random: Arc<dyn RandomSource>,
    bootstrap_id: SharedBootstrapId,
    /// By address, what the log and storage nodes have reported while the cluster's ID was `Legacy`.
    reported_bootstrap_ids: Mutex<FxHashMap<String, BootstrapId>>,
    /// On the leader, the number of failure checks since each node's last heartbeat.
    missed_check_counts: Mutex<FxHashMap<NodeId, u32>>,
    /// On the leader, what the heartbeats have reported.
    load_tracker: Mutex<LoadTracker>,
    /// What the log nodes have reported in this replica's terms.
    log_capacities: watch::Sender<LogCapacities>,
    reported_members: Arc<Mutex<ReportedMembers>>,
    /// On the leader, the number from which its term assigns tenant IDs, once it is chosen.
    min_tenant_number: Mutex<Option<u32>>,
    /// The last term in which this replica has asked every partition for unlisted tenants.
    relisted_term: watch::Sender<Option<u64>>,
    /// The last term in which every partition has also answered.
    compared_term: Mutex<Option<u64>>,
}

/// Opens this replica of the controller and registers its routes. Does not wait for its peers.
pub async fn start_controller(
    environment: Environment,
    config: ControllerConfig,
    bootstrap_id: SharedBootstrapId,
    router: &mut Router,
) -> Result<()> {
    config.tenant_layout.validate()?;
    ensure!(!config.join_addresses.is_empty(), InvalidArgument, "join_addresses is empty");
    let mut controller_addresses = config.join_addresses.clone();
    controller_addresses.sort();
    controller_addresses.dedup();
    let initial_settings = ClusterSettings {
        controller_addresses: controller_addresses.clone(),
        log_replica_count: config.log_replica_count,
        storage_replica_count: config.storage_replica_count,
        partition_count: config.partition_count,
    };
    initial_settings.validate()?;

    let founding_check = bootstrap::create_founding_check(
        bootstrap_id.clone(),
        controller_addresses.len() == 1,
        router.subscribe_to_member_requests(),
    );
    let state_machine =
        Arc::new(ControllerStateMachine::new(controller_addresses, bootstrap_id.clone()));
    let rpc = RpcClient::new(environment.network.clone());
    let mut replication_config =
        ReplicationConfig::new(config.address.clone(), config.data_directory.join("replication"));
    (config.adjust_replication)(&mut replication_config);
    let reported_members = Arc::<Mutex<ReportedMembers>>::default();
    let (member_source, settings) = (reported_members.clone(), initial_settings.clone());
    let (raft_environment, machine) = (environment.clone(), state_machine.clone());
    let raft_runtime = config.raft_runtime.clone().unwrap_or_else(Handle::current);
    let start_raft = raft_runtime.spawn(async move {
        let mut raft_router = Router::default();
        let host =
            ReplicationHost::open(raft_environment, replication_config, &mut raft_router).await?;
        host.set_founding_check(founding_check);
        host.set_member_source(move || member_source.lock().list_addresses(&settings));
        let members = machine.subscribe_to_members();
        host.open_group(GROUP_ID, machine, members).await.map(|group| (group, raft_router))
    });
    let (group, raft_router) =
        start_raft.await.map_err(|cause| error!(Internal, "cannot start Raft: {cause}"))??;
    router.add_routes_on_runtime(raft_router, &raft_runtime);
    let controller = Arc::new(Controller {
        cluster: Cluster::new(rpc, Vec::new(), state_machine.subscribe_to_map()),
        state_machine,
        group,
        initial_settings,
        config,
        clock: environment.clock,
        random: environment.random,
        bootstrap_id,
        reported_bootstrap_ids: Mutex::default(),
        missed_check_counts: Mutex::default(),
        load_tracker: Mutex::default(),
        log_capacities: watch::Sender::default(),
        reported_members,
        min_tenant_number: Mutex::default(),
        relisted_term: watch::Sender::default(),
        compared_term: Mutex::default(),
    });
    membership_service::add_routes(&controller, router);
    directory_service::add_routes(&controller, router);
    access_service::add_routes(&controller, router);
    pagefork_membership::add_probe_route(router);
    router.add_route(controller.clone(), Controller::issue_ticket);
    tokio::spawn(controller.clone().fetch_reported_maps());
    tokio::spawn(run_leader_tasks(controller));
    Ok(())
}

/// Starts the leader's background work anew in each term that this replica leads.
async fn run_leader_tasks(controller: Arc<Controller>) {
    let mut leadership = controller.group.subscribe_to_leadership();
    loop {
        let term = *leadership.borrow_and_update();
        controller.min_tenant_number.lock().take();
        let lead = async {
            tracing::info!(term, "leading the controller");
            tokio::join!(
                biased;
                controller.detect_failures(),
                controller.publish_loads(),
                controller.found_partitions(),
                controller.move_partitions(),
                controller.balance_tenants(),
                controller.complete_operations(),
                controller.expire_deadlines(),
                controller.relist_lost_tenants(term),
            )
        };
        tokio::select! {
            biased;
            result = leadership.changed() => if result.is_err() { return },
            _ = lead, if term.is_some() => {}
        }
    }
}
