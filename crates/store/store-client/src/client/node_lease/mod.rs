//! Renews this query node's lease with the leader of each partition in which it runs or forwards to a branch.
//! One request covers all of the partition's branches and sessions. Other partitions get none.

mod ownership_watches;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use pagefork_protocol::ownership::{
    MAX_RENEWAL_GAP, NODE_LEASE_RENEWAL_INTERVAL, NodeCondition, OwnershipClaim, OwnershipCursor,
    RenewNodeLease, ReplicaReport,
};
use pagefork_types::{NodeId, PartitionId, TenantId};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::{
    sync::watch,
    time::{self, Instant},
};

use self::ownership_watches::OwnershipWatches;
use crate::Client;

/// Renewals continue this long after the last use. They expire a failed owner's lease even if every
/// login has a shorter timeout than that lease.
const IDLE_TIMEOUT: Duration = Duration::from_secs(20);
/// After an outage, the other nodes have this long to reconnect before this node's renewals expire their leases.
const RECOVERY_DURATION: Duration = Duration::from_secs(10);
/// An owner repeats a failed read at once, and the next timeout follows within this time.
const FAILED_READ_TTL: Duration = Duration::from_secs(11);
/// The MTU of jumbo frames.
const RENEWAL_PADDING_BYTES: usize = 9000;
const REPLICA_PING_TIMEOUT: Duration = Duration::from_secs(1);
const INBOUND_CHECK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct NodeLeases(Mutex<FxHashMap<PartitionId, Weak<LeaseState>>>);

/// The lease in one tenant's partition is renewed while a handle exists. The handle follows the tenant's moves.
pub struct NodeLease(watch::Receiver<Arc<LeaseState>>);

struct LeaseState {
    partition_id: PartitionId,
    address: String,
    /// The tenants that have handles.
    tenants: Mutex<BTreeMap<TenantId, Vec<watch::Sender<Arc<LeaseState>>>>>,
    last_use_time: Mutex<Instant>,
    /// For each watched address, the start of the last request that found its lease expired.
    expiry_times: Mutex<BTreeMap<String, watch::Sender<Option<Instant>>>>,
    /// When the partition's last read timed out, and its segment's replicas.
    failed_read: Mutex<Option<(Instant, Vec<NodeId>)>>,
    /// From the leader's last response.
    suspected_replica_ids: Mutex<Vec<NodeId>>,
    /// The result of the last round of pings, which each renewal carries.
    replica_report: Mutex<ReplicaReport>,
    /// The peers that the next renewal reports.
    unreachable_addresses: Mutex<BTreeSet<String>>,
    /// From the leader's last response.
    is_reported_unreachable: AtomicBool,
    /// Whether the last check has confirmed that report.
    is_inbound_blocked: AtomicBool,
    ownership_cursor: Mutex<Option<OwnershipCursor>>,
    ownership_watches: OwnershipWatches,
}

impl Client {
    /// `node_address` is this node's RPC address, and must be the same in all calls.
    pub fn hold_node_lease(&self, tenant_id: TenantId, node_address: &str) -> NodeLease {
        let state = self.get_lease_state(self.0.cluster.locate_tenant(tenant_id), node_address);
        let mut tenants = state.tenants.lock();
        let senders =
            tenants.entry(tenant_id).or_insert_with(|| vec![watch::Sender::new(state.clone())]);
        NodeLease(senders[0].subscribe())
    }

    /// Passes the handles of moved tenants to the leases of their new partitions, and forgets dropped handles.
    fn update_lease_tenants(&self, state: &LeaseState) {
        let mut moved_tenants = Vec::new();
        state.tenants.lock().retain(|&tenant_id, senders| {
            senders.retain(|sender| !sender.is_closed());
            let partition_id = self.0.cluster.locate_tenant(tenant_id);
            if partition_id != state.partition_id {
                moved_tenants
                    .extend(senders.drain(..).map(|sender| (tenant_id, partition_id, sender)));
            }
            !senders.is_empty()
        });
        for (tenant_id, partition_id, sender) in moved_tenants {
            let new_state = self.get_lease_state(partition_id, &state.address);
            sender.send_replace(new_state.clone());
            new_state.tenants.lock().entry(tenant_id).or_default().push(sender);
        }
    }

    fn get_lease_state(&self, partition_id: PartitionId, node_address: &str) -> Arc<LeaseState> {
        let mut leases = self.0.node_leases.0.lock();
        let entry = leases.entry(partition_id).or_default();
        entry.upgrade().unwrap_or_else(|| {
            let state = Arc::new(LeaseState {
                partition_id,
                address: node_address.to_owned(),
                tenants: Mutex::default(),
                last_use_time: Instant::now().into(),
                expiry_times: Mutex::default(),
                failed_read: Mutex::default(),
                suspected_replica_ids: Mutex::default(),
                replica_report: Mutex::default(),
                unreachable_addresses: Mutex::default(),
                is_reported_unreachable: AtomicBool::default(),
                is_inbound_blocked: AtomicBool::default(),
                ownership_cursor: Mutex::default(),
                ownership_watches: OwnershipWatches::default(),
            });
            *entry = Arc::downgrade(&state);
            self.0.runtime.spawn(maintain_lease(self.clone(), state.clone()));
            state
        })
    }

    /// Returns once `claim` is invalid. It asks the log at the start, and then only if a renewal of `lease`
    /// reports that the ownership may have ended.
    pub async fn wait_for_ownership_end(&self, lease: &NodeLease, claim: OwnershipClaim) {
        let wait_for_end = |state| self.watch_ownership(state, claim);
        lease.run_in_current_partition(wait_for_end).await
    }

    async fn watch_ownership(&self, state: Arc<LeaseState>, claim: OwnershipClaim) {
        let mut watch = state.ownership_watches.add_watch(claim);
        loop {
            match Box::pin(self.check_ownership(vec![claim])).await.as_deref() {
                Ok([true]) => watch.wait_for_report().await,
                Ok(_) => return,
                Err(_) => time::sleep(NODE_LEASE_RENEWAL_INTERVAL).await,
            }
        }
    }
}

impl NodeLeases {
    pub fn record_failed_read(&self, partition_id: PartitionId, replica_ids: &[NodeId]) {
        if let Some(state) = self.0.lock().get(&partition_id).and_then(Weak::upgrade) {
            *state.failed_read.lock() = Some((Instant::now(), replica_ids.to_vec()));
        }
    }

    fn remove_if_idle(&self, state: &Arc<LeaseState>) -> bool {
        let mut leases = self.0.lock();
        Arc::strong_count(state) == 1
            && state.last_use_time.lock().elapsed() >= IDLE_TIMEOUT
            && leases.remove(&state.partition_id).is_some()
    }
}

impl NodeLease {
    /// Makes the node at `address` check that it accepts connections. If it does not, it lets its lease expire.
    pub fn report_unreachable_peer(&self, address: &str) {
        self.0.borrow().unreachable_addresses.lock().insert(address.to_owned());
    }

    /// Returns once the leader has found the lease of the node at `address` expired, after this call.
    pub async fn wait_for_peer_expiry(&self, address: &str) {
        let start_time = Some(Instant::now());
        let wait_for_expiry = |state: Arc<LeaseState>| async move {
            let mut times =
                state.expiry_times.lock().entry(address.to_owned()).or_default().subscribe();
            times
                .wait_for(|&time| time >= start_time)
                .await
                .expect("a sender with a receiver is kept");
        };
        self.run_in_current_partition(wait_for_expiry).await
    }

    /// Starts `operation` again whenever the tenant has moved.
    async fn run_in_current_partition<F: Future>(&self, operation: impl Fn(Arc<LeaseState>) -> F) {
        let mut states = self.0.clone();
        loop {
            let state = states.borrow_and_update().clone();
            tokio::select! {
                biased;
                Ok(()) = states.changed() => {}
                _ = operation(state) => return,
            }
        }
    }
}

impl Drop for NodeLease {
    fn drop(&mut self) {
        *self.0.borrow().last_use_time.lock() = Instant::now();
    }
}

/// Pings run concurrently with renewals, so that a silent replica delays none.
async fn maintain_lease(client: Client, state: Arc<LeaseState>) {
    let run_pings = async {
        let mut ping_failure_times = BTreeMap::new();
        loop {
            client.update_lease_tenants(&state);
            let report = state.ping_replicas(&client, &mut ping_failure_times).await;
            *state.replica_report.lock() = report;
            time::sleep(NODE_LEASE_RENEWAL_INTERVAL).await;
        }
    };
    tokio::select! {
        biased;
        () = run_renewals(&client, &state) => {}
        () = run_pings => {}
        () = run_inbound_checks(&client, &state) => {}
    }
}

async fn run_inbound_checks(client: &Client, state: &LeaseState) {
    let LeaseState { partition_id, address, .. } = state;
    loop {
        time::sleep(INBOUND_CHECK_INTERVAL).await;
        let is_blocked = state.is_reported_unreachable.load(Ordering::Relaxed)
            && client.0.cluster.is_inbound_blocked(*partition_id, address).await;
        if !state.is_inbound_blocked.swap(is_blocked, Ordering::Relaxed) && is_blocked {
            tracing::warn!(%partition_id, "no log node can connect to this query node, so its lease will expire");
        }
    }
}

async fn run_renewals(client: &Client, state: &Arc<LeaseState>) {
    let (mut response_time, mut failure_time) = (Instant::now(), None);
    while !client.0.node_leases.remove_if_idle(state) {
        let storage = client.0.storage_monitor.get_reachability();
        failure_time = failure_time
            .max(storage.last_failure_time)
            .max(storage.is_unreachable.then(Instant::now));
        let condition = match failure_time {
            _ if storage.is_unreachable || state.is_inbound_blocked.load(Ordering::Relaxed) => {
                NodeCondition::CannotServe
            }
            Some(time) if time.elapsed() < RECOVERY_DURATION => NodeCondition::Recovering,
            _ => NodeCondition::Healthy,
        };
        let suspected_ids = state.send_renewal(client, condition).await;
        if suspected_ids.is_none() || response_time.elapsed() > MAX_RENEWAL_GAP {
            failure_time = Some(Instant::now());
        }
        response_time = Instant::now();
        *state.suspected_replica_ids.lock() = suspected_ids.unwrap_or_default();
        time::sleep(NODE_LEASE_RENEWAL_INTERVAL).await;
    }
}

impl LeaseState {
    /// Pings the replicas of this node's failed read, and the suspected ones. One of the latter counts as reached
    /// only `RECOVERY_DURATION` after its entry in `ping_failure_times`.
    async fn ping_replicas(
        &self,
        client: &Client,
        ping_failure_times: &mut BTreeMap<NodeId, Instant>,
    ) -> ReplicaReport {
        let required_ids = match &*self.failed_read.lock() {
            Some((time, replica_ids)) if time.elapsed() < FAILED_READ_TTL => replica_ids.clone(),
            _ => Vec::new(),
        };
        let mut suspected_ids = self.suspected_replica_ids.lock().clone();
        let monitor = &client.0.storage_monitor;
        let (silent_ids, failed_ids) = tokio::join!(
            monitor.list_silent_nodes(&required_ids, REPLICA_PING_TIMEOUT),
            monitor.list_silent_nodes(&suspected_ids, REPLICA_PING_TIMEOUT),
        );
        ping_failure_times.retain(|_, time| time.elapsed() < RECOVERY_DURATION);
        ping_failure_times.extend(failed_ids.into_iter().map(|node_id| (node_id, Instant::now())));
        suspected_ids.retain(|node_id| !ping_failure_times.contains_key(node_id));
        ReplicaReport { silent_ids, reached_ids: suspected_ids }
    }

    /// Returns the leader's `suspected_replica_ids`, or `None` if it has not responded.
    async fn send_renewal(&self, client: &Client, condition: NodeCondition) -> Option<Vec<NodeId>> {
        let (partition_id, start_time) = (self.partition_id, Instant::now());
        self.expiry_times.lock().retain(|_, sender| !sender.is_closed());
        let watched_addresses = self.expiry_times.lock().keys().cloned().collect();
        let request = RenewNodeLease {
            partition_id,
            address: self.address.clone(),
            condition,
            replicas: self.replica_report.lock().clone(),
            watched_addresses,
            unreachable_addresses: Vec::from_iter(std::mem::take(
                &mut *self.unreachable_addresses.lock(),
            )),
            cursor: *self.ownership_cursor.lock(),
            padding: " ".repeat(RENEWAL_PADDING_BYTES),
        };
        // A stalled commit must not delay the renewal, or an idle node would take over.
        let response =
            (client.0.storage_monitor.cluster.query_partition(partition_id, &request).await)
                .inspect_err(|error| tracing::debug!(%error, "cannot renew the node lease"))
                .ok()?;
        self.is_reported_unreachable.store(response.is_reported_unreachable, Ordering::Relaxed);
        *self.ownership_cursor.lock() = Some(response.cursor);
        self.ownership_watches.wake_watches(response.ended_ownerships);
        let expiry_times = self.expiry_times.lock();
        for sender in
            response.expired_addresses.iter().filter_map(|address| expiry_times.get(address))
        {
            sender.send_replace(Some(start_time));
        }
        Some(response.suspected_replica_ids)
    }
}
