//! Replaces a segment with a peer's copy: on the log's request, or after finding a corrupt block.
//!
//! Invariant: a segment keeps serving what it can until a verified copy is durable, so a repair never
//! reduces the number of replicas of any block. The copy has every record that the segment has reported
//! as durable.

mod copy;
mod copy_queue;
mod copy_workers;
mod state;
mod write_limit;

use std::{sync::Arc, time::Duration};

use pagefork_layers::Job;
use pagefork_protocol::{
    cluster::NodeState,
    retention::ListReplicas,
    storage::{RepairSegments, SegmentRepair},
};
use pagefork_types::{Error, ErrorCode, Lsn, NodeId, Result, SegmentKey, TenantId, ensure, error};
use tokio::time;

pub(crate) use self::state::Repairs;
use crate::{
    disk_space::{Balance, Reservation, SpaceUse},
    node::Node,
    pacer::Pacer,
    work_scheduler::SHARED_TENANT_ID,
};

const MAX_QUEUED_REPAIRS: usize = 65_536;
/// A damaged segment that could not be repaired waits this many times `retry_interval`.
const DAMAGE_RETRY_FACTOR: u32 = 10;
/// The manifest describes every segment, so it is not read again for each one that is scrubbed.
const MIN_MANIFEST_SCRUB_INTERVAL: Duration = Duration::from_secs(1);
/// The refused segment may have been purged since.
const COPY_REFUSAL_TTL: Duration = Duration::from_secs(300);

/// Returns the tenant whose turns the transfer of the segments `keys` takes.
pub(crate) fn choose_paying_tenant(keys: impl Iterator<Item = SegmentKey>) -> TenantId {
    keys.map(|key| key.tenant_id)
        .reduce(|left, right| if left == right { left } else { SHARED_TENANT_ID })
        .unwrap_or(SHARED_TENANT_ID)
}

impl Node {
    /// Schedules a repair if `error`, which came from reading the segment, shows damage.
    pub fn report_error(&self, key: SegmentKey, error: &Error) {
        if error.code == ErrorCode::Corrupt && self.repairs.damaged_segments.lock().insert(key) {
            tracing::error!(%error, %key, "a segment is damaged");
        }
    }

    pub fn is_damaged(&self, key: SegmentKey) -> bool {
        self.repairs.damaged_segments.lock().contains(&key)
    }

    pub async fn run_repair_job<J: Job>(&self, key: SegmentKey, job: J) -> Result<J> {
        self.run_job(&self.repairs.pacer, Some(key.tenant_id), job).await
    }

    fn get_applied_lsn(&self, key: SegmentKey) -> Lsn {
        self.store.get_segment(key).map_or(Lsn::ZERO, |segment| segment.get_applied_lsn())
    }

    pub fn start_repairs(self: Arc<Self>, request: RepairSegments) -> Result<()> {
        self.cluster.get_map().check_log_leader(&request.leader_partition)?;
        request.repairs.into_iter().try_for_each(|repair| self.spawn_repair(repair))
    }

    fn spawn_repair(self: &Arc<Self>, repair: SegmentRepair) -> Result<()> {
        let SegmentRepair { segment: key, min_lsn, sources, is_move } = repair;
        self.removal_candidates.keep_segments([key]);
        let mut active_segments = self.repairs.active_segments.lock();
        ensure!(
            active_segments.len() < MAX_QUEUED_REPAIRS,
            Unavailable,
            "{MAX_QUEUED_REPAIRS} repairs are queued"
        );
        if self.get_applied_lsn(key) >= min_lsn || !active_segments.insert(key) {
            return Ok(());
        }
        let node = self.clone();
        self.environment.spawn_bulk(async move {
            if let Err(error) = node.copy_from_any_source(key, min_lsn, &sources, is_move).await {
                tracing::warn!(%error, %key, "cannot repair a segment");
            }
            node.repairs.active_segments.lock().remove(&key);
        });
        Ok(())
    }

    pub fn start_damage_repairs(self: &Arc<Self>) {
        let keys = self.repairs.damaged_segments.lock().clone();
        for key in keys.into_iter().filter(|&key| self.repairs.active_segments.lock().insert(key)) {
            let node = self.clone();
            tokio::spawn(async move {
                match Box::pin(node.repair_damage(key)).await {
                    Ok(()) => drop(node.repairs.damaged_segments.lock().remove(&key)),
                    Err(error) => {
                        tracing::error!(%error, %key, "cannot repair a damaged segment");
                        time::sleep(node.config.retry_interval * DAMAGE_RETRY_FACTOR).await;
                    }
                }
                node.repairs.active_segments.lock().remove(&key);
            });
        }
    }

    async fn repair_damage(self: &Arc<Self>, key: SegmentKey) -> Result<()> {
        let slot = self.repairs.scrub_slots.acquire().await;
        let Some(segment) = self.store.get_segment(key) else { return Ok(()) };
        // The error may have been transient, or in a layer that has since been replaced.
        if self.run_repair_job(key, segment.create_scrub()).await.is_ok() {
            return Ok(());
        }
        drop(slot);
        let sources = self.cluster.query_tenant(&ListReplicas { segment: key }).await?;
        self.copy_from_any_source(key, segment.get_applied_lsn(), &sources, false).await
    }

    async fn copy_from_any_source(
        self: &Arc<Self>,
        key: SegmentKey,
        min_lsn: Lsn,
        sources: &[NodeId],
        is_move: bool,
    ) -> Result<()> {
        self.check_fence(key)?;
        let map = self.cluster.get_map();
        let mut nodes: Vec<_> = (sources.iter())
            .filter_map(|&node_id| map.get_node(node_id))
            .filter(|node| node.descriptor.address != self.address)
            .collect();
        // A random first choice spreads the copies of a whole node over its peers.
        let first_index = self.environment.random.generate_u64() as usize % nodes.len().max(1);
        nodes.rotate_left(first_index);
        // An unreachable source occupies a repair slot until the connect timeout.
        nodes.sort_by_key(|node| node.state != NodeState::Healthy);
        let mut result = Err(error!(Unavailable, "segment {key} has no other known replica"));
        let min_lsn = {
            let mut copy_lsns = self.repairs.min_copy_lsns.lock();
            *copy_lsns.entry(key).or_insert(min_lsn.max(self.get_applied_lsn(key)))
        };
        for node in nodes {
            result = self.copy_segment(key, min_lsn, &node.descriptor.address, is_move).await;
            if result.is_ok() {
                break;
            }
        }
        self.repairs.min_copy_lsns.lock().remove(&key);
        result
    }

    /// Fails if this copy and the running ones would leave the tenants too little space to write.
    fn reserve_move_space(&self, balance: Balance, copy_bytes: u64) -> Result<Reservation> {
        if !balance.has_unrationed_space(copy_bytes) {
            *self.repairs.refused_copy.lock() = Some((copy_bytes, time::Instant::now()));
        }
        let reservation = self.ledger.reserve_space(SpaceUse::Move, copy_bytes);
        let added_bytes = reservation.get_cumulative_bytes();
        ensure!(
            balance.has_unrationed_space(added_bytes),
            StorageFull,
            "added_bytes={added_bytes} would reach the last tenth of the disk, with free_bytes={}",
            balance.free_bytes
        );
        Ok(reservation)
    }

    /// A replica that is damaged or behind is repaired even on a nearly full disk, so this fails only if the copy
    /// and the running ones would take the space of a flush.
    fn reserve_repair_space(&self, copy_bytes: u64) -> Result<Reservation> {
        let reservation = self.ledger.reserve_space(SpaceUse::Move, copy_bytes);
        let (added_bytes, limit_bytes) =
            (reservation.get_cumulative_bytes(), self.ledger.get_collection_limit_bytes());
        ensure!(
            added_bytes <= limit_bytes,
            StorageFull,
            "the running copies need added_bytes={added_bytes}, but the disk has limit_bytes={limit_bytes}"
        );
        Ok(reservation)
    }

    /// Returns whether a copy that was recently refused for its size still does not fit.
    pub fn lacks_move_space(&self) -> bool {
        let mut refused_copy = self.repairs.refused_copy.lock();
        refused_copy.take_if(|(bytes, time)| {
            time.elapsed() > COPY_REFUSAL_TTL
                || self.ledger.compute_balance().has_unrationed_space(*bytes)
        });
        refused_copy.is_some()
    }

    pub async fn scrub_manifest(&self) -> Result<()> {
        let mut scrub_time = self.repairs.manifest_scrub_time.lock().await;
        if scrub_time.is_some_and(|time| time.elapsed() < MIN_MANIFEST_SCRUB_INTERVAL) {
            return Ok(());
        }
        let store = self.store.clone();
        let result = self.environment.run_blocking(move || store.scrub_manifest()).await;
        *scrub_time = Some(time::Instant::now());
        result.inspect_err(|error| tracing::error!(%error, "the scrub of the manifest failed"))
    }

    /// Finds the corrupt blocks that no read touches.
    pub async fn run_scrubs(self: Arc<Self>) {
        let pacer = Pacer::new(self.config.scrub_bytes_per_second);
        loop {
            time::sleep(self.config.scrub_interval).await;
            let _ = self.scrub_manifest().await;
            let keys: Vec<_> =
                self.store.list_segments().iter().map(|segment| segment.key).collect();
            for key in keys {
                let scrub = self.store.get_segment(key).map(|segment| segment.create_scrub());
                if let Some(scrub) = scrub
                    && let Err(error) = self.run_job(&pacer, Some(key.tenant_id), scrub).await
                {
                    self.report_error(key, &error);
                }
            }
            // An erasure can rewrite as much as a scrub reads, so both have the same pace.
            self.swept_segments.request_erasure();
        }
    }
}
