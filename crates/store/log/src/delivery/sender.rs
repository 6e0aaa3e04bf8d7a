//! The task that talks to one storage node. It has one request in flight, so the records that commit
//! meanwhile form the next batch, and a status report never races with an ingest.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use futures_util::FutureExt;
use pagefork_membership::Cluster;
use pagefork_protocol::{
    Request,
    cluster::LeaderPartition,
    storage::{GetSegmentStatus, Incarnation, IngestRecords, RepairSegments},
};
use pagefork_types::{NodeId, PartitionId, Result, SegmentKey, error};
use tokio::time::{self, Instant};

use super::{
    Delivery, FULL_CHECK_INTERVAL, NodeQueue, cursors::Report, is_diverged, pacing::DeliveryPacing,
    route::NodeRoute,
};
use crate::partition::PartitionMachine;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const FAILURE_RETRY_DELAY: Duration = Duration::from_millis(100);
const INITIAL_CHECK_POLL_INTERVAL: Duration = Duration::from_millis(10);
const STATUS_INTERVAL: Duration = Duration::from_millis(500);
/// The interval while a tenant's backlog is large, or after the node rejected records.
const URGENT_STATUS_INTERVAL: Duration = Duration::from_millis(40);
/// The backlog share from which the node is asked to flush a tenant's segments.
const FLUSH_BACKLOG_SHARE: f64 = 0.35;
const MAX_SEGMENTS_PER_STATUS_REQUEST: usize = 8192;
/// A batch of this size suggests a bulk load, whose backlog can fill within one `STATUS_INTERVAL`.
const BULK_BATCH_BYTES: usize = 128 * 1024;

pub(super) struct Sender {
    partition_id: PartitionId,
    node_id: NodeId,
    queue: Arc<NodeQueue>,
    delivery: Arc<Delivery>,
    machine: Arc<PartitionMachine>,
    cluster: Cluster,
    max_requested_repairs: usize,
    incarnation: Option<Incarnation>,
    next_status_time: Instant,
    pacing: DeliveryPacing,
    route: NodeRoute,
    /// When the node last had a cursor, as each of its segments has at every full check.
    last_use_time: Instant,
    /// Set once `Delivery::may_start_delivery` has returned true.
    is_delivering: bool,
}

impl Sender {
    pub fn new(
        partition_id: PartitionId,
        node_id: NodeId,
        queue: Arc<NodeQueue>,
        delivery: Arc<Delivery>,
        machine: Arc<PartitionMachine>,
        cluster: Cluster,
        max_requested_repairs: usize,
    ) -> Self {
        Self {
            partition_id,
            node_id,
            queue,
            delivery,
            machine,
            cluster,
            max_requested_repairs,
            incarnation: None,
            next_status_time: Instant::now(),
            pacing: DeliveryPacing::new(Instant::now()),
            route: NodeRoute::new(partition_id, node_id),
            last_use_time: Instant::now(),
            is_delivering: false,
        }
    }

    pub async fn run(mut self) {
        let mut is_failing = false;
        loop {
            let is_status_requested = self.queue.is_status_requested.swap(false, Ordering::Relaxed);
            let result = if is_status_requested || Instant::now() >= self.next_status_time {
                self.poll_status().await
            } else {
                self.send_batch().await
            };
            if let Err(error) = &result {
                if !is_failing {
                    tracing::warn!(node_id = %self.node_id, %error, "cannot deliver records to a storage node");
                }
                self.queue.cursors.lock().void_reports();
                // The next report rewinds the cursors past whatever was lost.
                self.next_status_time = Instant::now();
                time::sleep(FAILURE_RETRY_DELAY).await;
            }
            is_failing = result.is_err();
            self.queue.is_failing.store(is_failing, Ordering::Relaxed);
            self.route.update_route(&self.cluster, is_failing);
            self.queue.is_relayed.store(self.route.relayed_address.is_some(), Ordering::Relaxed);
        }
    }

    fn send_request<R: Request>(&self, request: &R) -> impl Future<Output = Result<R::Response>> {
        match &self.route.relayed_address {
            None => self.cluster.send_to_node(self.node_id, request).left_future(),
            Some(address) => {
                self.cluster.get_rpc_client().send_request(address, request).right_future()
            }
        }
    }

    async fn call_node<R: Request>(&self, request: &R) -> Result<R::Response> {
        time::timeout(REQUEST_TIMEOUT, self.send_request(request))
            .await
            .map_err(|_| error!(Unavailable, "no response within {REQUEST_TIMEOUT:?}"))?
    }

    fn get_leader_partition(&self) -> LeaderPartition {
        self.cluster.get_map().get_partition(self.partition_id).cloned()
    }

    /// Sends the next batch, or waits until there is one or a report is due.
    async fn send_batch(&mut self) -> Result<()> {
        self.is_delivering = self.is_delivering
            || self.delivery.may_start_delivery(&self.machine.0.read().catalog, self.node_id);
        if !self.is_delivering {
            time::sleep(INITIAL_CHECK_POLL_INTERVAL).await;
            return Ok(());
        }
        let records = {
            let state = self.machine.0.read();
            // This batch serves every earlier request, unless it is a bulk batch, which no pause follows.
            self.queue.delivery_requested.notified().now_or_never();
            self.queue.unsent_bytes.store(0, Ordering::Relaxed);
            self.queue.cursors.lock().take_batch(&state.catalog)
        };
        if records.is_empty() {
            let _ = time::timeout_at(self.next_status_time, self.queue.work_added.notified()).await;
            return Ok(());
        }
        let leader_partition = self.get_leader_partition();
        let request = IngestRecords { records, leader_partition };
        let response = self.call_node(&request).await?;
        self.observe_incarnation(response.incarnation);
        let batch_bytes: usize = request.records.iter().map(|record| record.get_size_bytes()).sum();
        let is_bulk_batch = batch_bytes > BULK_BATCH_BYTES;
        if is_bulk_batch || !response.rejected.is_empty() {
            self.next_status_time =
                self.next_status_time.min(Instant::now() + URGENT_STATUS_INTERVAL);
        }
        for (key, _) in response.rejected {
            self.queue.cursors.lock().suspend_segment(key);
        }
        for chunk in response.missing_chunks {
            let catalog = &self.machine.0.read().catalog;
            self.delivery.handle_missing_chunk(catalog, self.node_id, chunk);
        }
        if !is_bulk_batch {
            let end_time = self.pacing.record_batch(Instant::now()).min(self.next_status_time);
            let _ = time::timeout_at(end_time, self.queue.delivery_requested.notified()).await;
        }
        Ok(())
    }

    /// A restart voids the node's reports, and may have lost segments that have no cursor.
    fn observe_incarnation(&mut self, incarnation: Incarnation) {
        if self.incarnation.replace(incarnation).is_some_and(|previous| previous != incarnation) {
            self.queue.cursors.lock().void_reports();
            self.delivery.full_check_requested.notify_one();
        }
    }

    async fn poll_status(&mut self) -> Result<()> {
        if !self.queue.cursors.lock().by_segment.is_empty() {
            self.last_use_time = Instant::now();
        } else if self.last_use_time.elapsed() > FULL_CHECK_INTERVAL * 2 {
            // Every segment has moved away from the node, so it is no longer a peer.
            self.delivery.record_disk_space(self.node_id, Default::default());
            *self.queue.limits.lock() = None;
            self.next_status_time = Instant::now() + STATUS_INTERVAL;
            return Ok(());
        }
        if self.queue.is_failing.load(Ordering::Relaxed) {
            // A failing node accumulates a cursor for every segment, so a retry must not list them.
            self.request_status(&[], false).await?;
        }
        let keys: Vec<_> = self.queue.cursors.lock().by_segment.keys().copied().collect();
        let (urgent_keys, other_keys): (Vec<_>, Vec<_>) = {
            let catalog = &self.machine.0.read().catalog;
            let awaited_keys = self.delivery.uploads.list_awaited_segments(catalog);
            keys.into_iter().partition(|key| {
                catalog.get_backlog_share(key.tenant_id) >= FLUSH_BACKLOG_SHARE
                    || awaited_keys.contains_key(key)
            })
        };
        if !urgent_keys.is_empty() {
            self.request_status(&urgent_keys, true).await?;
        }
        // An empty request still reveals a restart.
        for keys in other_keys
            .chunks(MAX_SEGMENTS_PER_STATUS_REQUEST)
            .chain(other_keys.is_empty().then_some(&[][..]))
        {
            self.request_status(keys, false).await?;
        }
        self.next_status_time = Instant::now()
            + if urgent_keys.is_empty() { STATUS_INTERVAL } else { URGENT_STATUS_INTERVAL };
        self.delivery.complete_initial_check(self.node_id, &self.queue.cursors.lock());
        self.delivery.status_reported.notify_one();
        self.request_repairs();
        Ok(())
    }

    async fn request_status(&mut self, keys: &[SegmentKey], request_flush: bool) -> Result<()> {
        let epochs: Vec<_> = {
            let catalog = &self.machine.0.read().catalog;
            keys.iter().map(|&key| Some(catalog.get_segment(key)?.placement_epoch)).collect()
        };
        let response =
            self.call_node(&GetSegmentStatus { segments: keys.to_vec(), request_flush }).await?;
        self.observe_incarnation(response.incarnation);
        self.delivery.record_disk_space(self.node_id, response.disk_space);
        *self.queue.limits.lock() = Some(response.limits);
        let catalog = &self.machine.0.read().catalog;
        let mut cursors = self.queue.cursors.lock();
        for ((&key, status), placement_epoch) in keys.iter().zip(response.statuses).zip(epochs) {
            let segment =
                catalog.get_segment(key).filter(|segment| segment.replicas.contains(&self.node_id));
            if segment.is_some_and(|segment| status.durable_lsn > segment.trimmed_lsn) {
                self.delivery.trim_candidates.lock().insert(key);
            }
            let is_diverged = is_diverged(catalog, key, &status);
            cursors.apply_status(key, Report { status, placement_epoch, is_diverged }, segment);
            if is_diverged && !status.is_fenced {
                self.delivery.divergence_reported.notify_one();
            } else {
                self.delivery.record_fence(key, self.node_id, is_diverged);
            }
        }
        Ok(())
    }

    /// Asks the node to copy segments for which it lacks trimmed records.
    fn request_repairs(&self) {
        let repairs = {
            let catalog = &self.machine.0.read().catalog;
            self.queue.cursors.lock().plan_repairs(
                catalog,
                self.node_id,
                self.max_requested_repairs,
            )
        };
        if !repairs.is_empty() {
            let leader_partition = self.get_leader_partition();
            let request = RepairSegments { repairs, leader_partition };
            // The next reports show whether the repairs succeeded.
            drop(self.send_request(&request));
        }
    }
}
