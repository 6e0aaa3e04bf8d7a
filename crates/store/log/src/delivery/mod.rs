//! Delivers committed records to the replicas of each segment, and trims the backlog once they are
//! durable there.
//!
//! Invariant: while a segment has a backlog, each of its replicas has a cursor, and a replica without
//! a recent report of its own counts as holding nothing. A report counts only in the placement epoch in
//! which it was requested: in another, the node may have deleted its copy since.
//!
//! Lock order: the partition's state, then `Delivery::queues`, then one queue's cursors.

mod cursors;
mod disk_space;
mod divergence;
mod limits;
mod pacing;
mod repair_queue;
mod repairs;
mod replacement;
mod route;
mod sender;
mod tasks;
mod trimmer;
mod unlisted;
mod uploads;

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
    time::Duration,
};

use pagefork_catalog::{Segment, Tenant};
use pagefork_membership::Cluster;
use pagefork_protocol::cluster::NodeState;
use pagefork_protocol::storage::SegmentRecord;
use pagefork_protocol::storage::{DiskSpaceStatus, IngestLimits};
use pagefork_replication::RequiredPeers;
use pagefork_scheduler::Isolation;
use pagefork_types::{NodeId, SegmentKey, TenantId};
use parking_lot::{Mutex, RwLock};
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::{sync::Notify, time};

use self::cursors::Cursors;
pub(crate) use self::{
    divergence::is_diverged, tasks::run_delivery, trimmer::MIN_DURABLE_REPLICA_COUNT,
    unlisted::approve_removals, uploads::add_routes,
};

/// Every replica of every segment is checked this often, so that a lost one is found and repaired
/// even if its tenant is idle.
const FULL_CHECK_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct Delivery {
    isolation: Isolation,
    queues: RwLock<FxHashMap<NodeId, Arc<NodeQueue>>>,
    /// The storage nodes that last reported low disk space.
    low_space_nodes: RwLock<FxHashMap<NodeId, (DiskSpaceStatus, time::Instant)>>,
    /// When a report that restricted the tenant was last replaced.
    last_restricted_times: Mutex<FxHashMap<TenantId, time::Instant>>,
    /// The replicas whose divergence is confirmed. Its lock is taken last.
    fenced_replicas: RwLock<FxHashSet<(SegmentKey, NodeId)>>,
    /// Its lock is taken last.
    initial_checks: RwLock<divergence::InitialChecks>,
    /// The segments of which a replica has reported untrimmed records as durable since the trimmer's
    /// last round. Its lock is taken last.
    trim_candidates: Mutex<BTreeSet<SegmentKey>>,
    /// Its locks are taken last.
    uploads: uploads::UploadTracker,
    queue_added: Notify,
    /// Set when a storage node restarts.
    full_check_requested: Notify,
    status_reported: Notify,
    divergence_reported: Notify,
    /// Set when a placement has changed outside a move.
    is_scan_requested: AtomicBool,
}

/// The work for one storage node.
struct NodeQueue {
    cursors: Mutex<Cursors>,
    work_added: Notify,
    /// The size of the records that were announced since the last batch was taken.
    unsent_bytes: AtomicUsize,
    /// Ends the pause between two batches.
    delivery_requested: Notify,
    is_status_requested: AtomicBool,
    /// Whether the last request to the node failed.
    is_failing: AtomicBool,
    is_relayed: AtomicBool,
    /// `None` until the node's first report. Its lock is taken last.
    limits: Mutex<Option<IngestLimits>>,
}

impl NodeQueue {
    fn request_status(&self) {
        self.is_status_requested.store(true, Ordering::Relaxed);
        self.work_added.notify_one();
        self.delivery_requested.notify_one();
    }
}

impl Delivery {
    pub fn new(isolation: Isolation) -> Self {
        Self { isolation, ..Self::default() }
    }

    /// Must be called in the same critical section in which the records entered the catalog.
    pub fn announce_records<R: AsRef<[NodeId]>>(&self, records: &[(Arc<SegmentRecord>, R)]) {
        for (record, replicas) in records {
            let size_bytes = record.get_size_bytes();
            for &node_id in replicas.as_ref() {
                let queue = self.get_queue(node_id);
                let mut cursors = queue.cursors.lock();
                cursors.track_segment(record.segment, record.previous_lsn);
                if cursors.mark_ready(record.segment) {
                    queue.work_added.notify_one();
                }
                let previous_bytes = queue.unsent_bytes.fetch_add(size_bytes, Ordering::Relaxed);
                if previous_bytes + size_bytes >= pacing::MAX_DELAYED_BYTES {
                    queue.delivery_requested.notify_one();
                }
            }
        }
    }

    /// Sends the records that `node_id` lacks without a pause.
    pub fn request_delivery(&self, node_id: NodeId) {
        self.queues.read().get(&node_id).inspect(|queue| queue.delivery_requested.notify_one());
    }

    pub fn request_placement_scan(&self) {
        self.is_scan_requested.store(true, Ordering::Relaxed);
    }

    /// Checks the replicas of a tenant that has arrived, at once. It may leave again before the next full check.
    pub fn request_tenant_check(&self, tenant: &Tenant) {
        for (key, segment) in tenant.list_segments() {
            self.track_replicas(key, segment);
            for queue in segment.replicas.iter().map(|&node_id| self.get_queue(node_id)) {
                queue.request_status();
            }
        }
    }

    /// Makes the next status reports check every replica of the segment.
    fn track_replicas(&self, key: SegmentKey, segment: &Segment) {
        for &node_id in &segment.replicas {
            self.get_queue(node_id).cursors.lock().track_segment(key, segment.last_write_lsn);
        }
    }

    /// Omits the nodes without heartbeats, which no other leader is likely to reach.
    fn list_required_peers(&self, cluster: &Cluster) -> RequiredPeers {
        let (map, mut peers) = (cluster.get_map(), RequiredPeers::default());
        for (&node_id, queue) in self.queues.read().iter() {
            if let Some(node) = map.get_node(node_id).filter(|it| it.state == NodeState::Healthy) {
                peers.addresses.push(node.descriptor.address.clone());
                peers.has_failure |= queue.is_failing.load(Ordering::Relaxed)
                    || queue.is_relayed.load(Ordering::Relaxed);
            }
        }
        peers
    }

    fn get_queue(&self, node_id: NodeId) -> Arc<NodeQueue> {
        let queue = self.queues.read().get(&node_id).cloned();
        queue.unwrap_or_else(|| {
            let cursors = Mutex::new(Cursors::new(self.isolation));
            let queue = Arc::new(NodeQueue {
                cursors,
                work_added: Notify::new(),
                unsent_bytes: AtomicUsize::new(0),
                delivery_requested: Notify::new(),
                is_status_requested: false.into(),
                is_failing: false.into(),
                is_relayed: false.into(),
                limits: Mutex::default(),
            });
            let queue = self.queues.write().entry(node_id).or_insert(queue).clone();
            self.queue_added.notify_one();
            queue
        })
    }
}

#[cfg(test)]
mod tests {
    use std::{
        pin::pin,
        task::{Context, Wake, Waker},
    };

    use super::*;

    /// Records what a task would see if another thread ran it as soon as it is woken.
    #[derive(Default)]
    struct QueueObserver {
        delivery: Delivery,
        queue_counts: Mutex<Vec<usize>>,
    }

    impl Wake for QueueObserver {
        fn wake(self: Arc<Self>) {
            self.queue_counts.lock().push(self.delivery.queues.read().len());
        }
    }

    #[test]
    fn insert_a_queue_before_the_notification() {
        let observer = Arc::<QueueObserver>::default();
        let waker = Waker::from(observer.clone());
        let mut notification = pin!(observer.delivery.queue_added.notified());
        assert!(notification.as_mut().poll(&mut Context::from_waker(&waker)).is_pending());
        observer.delivery.get_queue(NodeId(1));
        assert_eq!(*observer.queue_counts.lock(), [1]);
    }
}
