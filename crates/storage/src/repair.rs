//! Replaces a segment with a peer's copy: on the log's request, or after finding a corrupt block.
//!
//! Invariant: a segment keeps serving what it can until a verified copy is durable, so a repair never
//! reduces the number of replicas of any block. The copy has every record that the segment has reported
//! as durable.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use pagefork_layers::{Job, SegmentImport, SegmentManifest};
use pagefork_platform::Environment;
use pagefork_protocol::{cluster::NodeState, retention::ListReplicas, storage::RepairSegment};
use pagefork_rpc::RpcClient;
use pagefork_types::{Error, ErrorCode, Lsn, NodeId, Result, SegmentKey, ensure, error};
use parking_lot::Mutex;
use tokio::{sync::Semaphore, time};

use crate::{
    StorageConfig,
    export::{BeginExport, EndExport, ReadExport},
    node::Node,
    pacer::Pacer,
};

const MAX_QUEUED_REPAIRS: usize = 65_536;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(20);
/// A damaged segment that could not be repaired waits this many times `retry_interval`.
const DAMAGE_RETRY_FACTOR: u32 = 10;
/// The manifest describes every segment, so it is not read again for each one that is scrubbed.
const MIN_MANIFEST_SCRUB_INTERVAL: Duration = Duration::from_secs(1);
/// A copy that took this long is followed by a copy of the objects that the source has added since.
const MIN_CATCH_UP_DURATION: Duration = Duration::from_millis(250);
/// The refused segment may have been purged since.
const COPY_REFUSAL_TTL: Duration = Duration::from_secs(300);
const MAX_CATCH_UP_COUNT: usize = 16;
/// A repair that starts within this time of the segment's previous one resumes its write limit.
const LAST_ROUND_TTL: Duration = Duration::from_secs(60);

pub(crate) struct Repairs {
    pub damaged_segments: Mutex<BTreeSet<SegmentKey>>,
    /// The LSN that each running copy is known to reach. The copy replaces whatever is flushed
    /// meanwhile, so the segment reports no higher durable LSN.
    pub min_copy_lsns: Mutex<BTreeMap<SegmentKey, Lsn>>,
    /// Paces the bytes that this node sends, receives and verifies.
    pub pacer: Pacer,
    /// The segments whose repair is queued or running.
    active_segments: Mutex<BTreeSet<SegmentKey>>,
    /// The size of each running copy for a move.
    reserved_bytes: Mutex<BTreeMap<SegmentKey, u64>>,
    /// The size of the last copy for a move that did not fit by itself, and the time of its refusal.
    refused_copy: Mutex<Option<(u64, time::Instant)>>,
    /// The index of the last catch-up round of each recent repair, and the time of its installation.
    last_rounds: Mutex<BTreeMap<SegmentKey, (usize, time::Instant)>>,
    slots: Semaphore,
    manifest_scrub_time: tokio::sync::Mutex<Option<time::Instant>>,
    /// Has its own connections, so that copies do not delay other requests.
    rpc: RpcClient,
}

impl Repairs {
    pub fn new(environment: &Environment, config: &StorageConfig) -> Self {
        Self {
            damaged_segments: Mutex::default(),
            min_copy_lsns: Mutex::default(),
            pacer: Pacer::new(config.repair_bytes_per_second),
            active_segments: Mutex::default(),
            reserved_bytes: Mutex::default(),
            manifest_scrub_time: Default::default(),
            refused_copy: Mutex::default(),
            last_rounds: Mutex::default(),
            slots: Semaphore::new(config.repair_concurrency),
            rpc: RpcClient::new(environment.network.clone()),
        }
    }

    fn take_last_round_index(&self, key: SegmentKey) -> Option<usize> {
        let mut last_rounds = self.last_rounds.lock();
        last_rounds.retain(|_, (_, install_time)| install_time.elapsed() < LAST_ROUND_TTL);
        last_rounds.remove(&key).map(|(round_index, _)| round_index)
    }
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

    pub fn start_repair(self: Arc<Self>, request: RepairSegment) -> Result<()> {
        let RepairSegment { segment: key, min_lsn, sources, is_move, leader_partition } = request;
        self.cluster.get_map().check_log_leader(&leader_partition)?;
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
        tokio::spawn(async move {
            let _slot = node.repairs.slots.acquire().await;
            if node.get_applied_lsn(key) < min_lsn
                && let Err(error) =
                    Box::pin(node.copy_from_any_source(key, min_lsn, &sources, is_move)).await
            {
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

    async fn repair_damage(&self, key: SegmentKey) -> Result<()> {
        let _slot = self.repairs.slots.acquire().await;
        let Some(segment) = self.store.get_segment(key) else { return Ok(()) };
        // The error may have been transient, or in a layer that has since been replaced.
        if self.run_repair_job(key, segment.create_scrub()).await.is_ok() {
            return Ok(());
        }
        let (partition_id, request) =
            (key.tenant_id.get_partition_id(), ListReplicas { segment: key });
        let sources = self.cluster.query_partition(partition_id, &request).await?;
        self.copy_from_any_source(key, segment.get_applied_lsn(), &sources, false).await
    }

    async fn copy_from_any_source(
        &self,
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
            result = self.copy_from_source(key, min_lsn, &node.descriptor.address, is_move).await;
            self.repairs.reserved_bytes.lock().remove(&key);
            if result.is_ok() {
                break;
            }
        }
        self.repairs.min_copy_lsns.lock().remove(&key);
        self.write_limits.remove_repair_limit(key);
        result
    }

    async fn copy_from_source(
        &self,
        key: SegmentKey,
        min_lsn: Lsn,
        address: &str,
        is_move: bool,
    ) -> Result<()> {
        // If the backlog did not reach the previous copy, unlimited writes would outrun this one too.
        let mut round_index = self.repairs.take_last_round_index(key);
        if let Some(round_index) = round_index {
            self.set_repair_limit(key, round_index);
        }
        let mut start_time = time::Instant::now();
        let mut import = self.copy_export(key, min_lsn, address, is_move, None).await?;
        // The log retains only a bounded backlog, which must reach back to the copy's LSN.
        for _ in 0..MAX_CATCH_UP_COUNT {
            if start_time.elapsed() < MIN_CATCH_UP_DURATION {
                break;
            }
            start_time = time::Instant::now();
            let next_round_index = round_index.map_or(0, |index| index + 1);
            self.set_repair_limit(key, next_round_index);
            round_index = Some(next_round_index);
            match self
                .copy_export(key, import.get_manifest().lsn, address, is_move, Some(&import))
                .await
            {
                Ok(next_import) => import = next_import,
                Err(error) => {
                    tracing::debug!(%error, %key, "installing a copy without the newest layers");
                    break;
                }
            }
        }
        let SegmentManifest { layout, lsn, .. } = *import.get_manifest();

        self.store.get_or_create_segment(key, layout)?;
        let Some(guard) = self.lock_segment(key).await else { return Ok(()) };
        if guard.get_applied_lsn() >= lsn && !self.is_damaged(key) {
            return Ok(());
        }
        guard.check_fence()?;
        if self.environment.run_blocking(move || import.install_copy(&guard)).await? {
            self.change_incarnation();
        }
        if let Some(round_index) = round_index {
            self.repairs.last_rounds.lock().insert(key, (round_index, time::Instant::now()));
        }
        self.signal_progress(key);
        self.counters.repair_count.fetch_add(1, Ordering::Relaxed);
        Ok(())
    }

    /// Fails if this copy and the running ones would leave the tenants too little space to write.
    async fn reserve_copy_space(&self, key: SegmentKey, copy_bytes: u64) -> Result<()> {
        let reserved_bytes = {
            let mut reservations = self.repairs.reserved_bytes.lock();
            reservations.insert(key, copy_bytes);
            reservations.values().copied().fold(0, u64::saturating_add)
        };
        let result = self.check_unrationed_space(reserved_bytes).await;
        if self.check_measured_space(copy_bytes).is_err() {
            *self.repairs.refused_copy.lock() = Some((copy_bytes, time::Instant::now()));
        }
        result
    }

    /// Returns whether a copy that was recently refused for its size still does not fit.
    pub fn lacks_move_space(&self) -> bool {
        let mut refused_copy = self.repairs.refused_copy.lock();
        refused_copy.take_if(|(bytes, time)| {
            time.elapsed() > COPY_REFUSAL_TTL || self.check_measured_space(*bytes).is_ok()
        });
        refused_copy.is_some()
    }

    /// Returns a synced and verified copy of the source's durable state. It reuses the objects of
    /// `previous_import`; see [`SegmentImport::create_increment`].
    async fn copy_export(
        &self,
        key: SegmentKey,
        min_lsn: Lsn,
        address: &str,
        is_move: bool,
        previous_import: Option<&SegmentImport>,
    ) -> Result<SegmentImport> {
        let (rpc, request) = (&self.repairs.rpc, BeginExport { segment: key, min_lsn });
        let (export_id, manifest) = rpc.call(address, &request, REQUEST_TIMEOUT).await?;
        let download = async {
            let import = match previous_import {
                Some(import) => import.create_increment(manifest)?,
                None => SegmentImport::new(self.store.clone(), manifest),
            };
            if is_move {
                self.reserve_copy_space(key, import.compute_missing_bytes()).await?;
            }
            self.download_export(address, export_id, import).await
        };
        let import = download.await;
        // The export expires by itself if this request is lost.
        drop(rpc.send_request(address, &EndExport { export_id }));
        let mut import = import?;

        let finish_file = move || import.finish_file().map(|scrub| (import, scrub));
        let (import, scrub) = self.environment.run_blocking(finish_file).await?;
        self.run_repair_job(key, scrub).await?;
        Ok(import)
    }

    async fn download_export(
        &self,
        address: &str,
        export_id: u64,
        mut import: SegmentImport,
    ) -> Result<SegmentImport> {
        let tenant_id = Some(import.get_manifest().key.tenant_id);
        while let Some((object_index, offset)) = import.get_next_position() {
            let request = ReadExport { export_id, object_index, offset };
            let part = self.repairs.rpc.call(address, &request, REQUEST_TIMEOUT).await?;
            let append_part =
                move || import.append_part(&part).map(|()| (import, part.len() as u64));
            import = self.run_step(&self.repairs.pacer, tenant_id, append_part).await?;
        }
        Ok(import)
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
        }
    }
}
