//! Sends the chunks of a transaction that is too large for one record, to storage nodes or through the log.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use futures_util::future::try_join_all;
use pagefork_protocol::{
    chunk::ChunkReference,
    record::{AppendRecord, Record, RecordOutcome},
    stage::{
        ListUploadTargets, SYNC_WAIT_DURATION, SyncProgress, SyncStage, UploadChunk,
        create_missing_stage_error,
    },
    tenant::Principal,
};
use pagefork_scheduler::{Priority, Stage, StageFutureExt};
use pagefork_types::{
    Error, ErrorCode, NodeId, PageBatch, Result, SegmentKey, StageId, TenantId, TenantLayout,
    ensure, error,
};
use tokio::{
    task::JoinSet,
    time::{self, Instant},
};

use crate::{
    Client, Snapshot, TenantQuota,
    client::{
        appends::{BACKPRESSURE_TIMEOUT, RETRY_DELAY, RetryPolicy},
        renewal::renew_stage,
        snapshot::SnapshotState,
    },
};

/// It includes the uploaded chunks whose references await the log. The staging permits bound the others.
const MAX_CHUNKS_IN_FLIGHT: usize = 32;
/// After this long, the chunk and the rest of its segment pass through the log.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(2);

/// How a chunk reaches its storage nodes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ChunkRoute {
    /// The commit then waits for no storage node, but each log node writes the chunk too.
    Log,
    /// Uploads it, if it is within one segment and all of its replicas accept it. Otherwise like `Log`.
    Direct,
}

/// An open stage. Dropping it aborts the stage, unless [`Self::mark_committed`] precedes that.
pub struct StageWriter {
    address: StageAddress,
    stage_id: StageId,
    layout: TenantLayout,
    quota: TenantQuota,
    priority: Priority,
    /// Renews the stage until the writer is dropped, however long its next chunk takes.
    _renewal: JoinSet<()>,
    /// Each returns whether its chunk was uploaded.
    chunks_in_flight: JoinSet<Result<bool>>,
    /// Those of the last direct chunk's segment.
    upload_targets: Option<Arc<UploadTargets>>,
    uploaded_chunk_count: u64,
    is_committed: bool,
}

#[derive(Clone)]
struct StageAddress {
    client: Client,
    tenant_id: TenantId,
    principal: Principal,
}

struct UploadTargets {
    segment: SegmentKey,
    node_ids: Vec<NodeId>,
    are_usable: AtomicBool,
}

impl StageWriter {
    /// Begins a stage on the timeline of `base`.
    pub async fn begin_stage(
        base: &Snapshot,
        principal: Principal,
        may_use_storage_reserve: bool,
    ) -> Result<Self> {
        let SnapshotState { client, tenant_id, info, .. } = &*base.0;
        let address = StageAddress { client: client.clone(), tenant_id: *tenant_id, principal };
        let record = Record::BeginStage { timeline_id: info.timeline.id, may_use_storage_reserve };
        let stage_id = match address.clone().append_record(record).await? {
            RecordOutcome::StageBegun(stage_id) => stage_id,
            outcome => return Err(error!(Internal, "BeginStage returned {outcome:?}")),
        };
        let mut renewal = JoinSet::new();
        renewal.spawn(renew_stage(client.clone(), *tenant_id, principal, stage_id));
        Ok(Self {
            address,
            stage_id,
            layout: info.layout,
            quota: base.get_quota().clone(),
            priority: base.get_priority(),
            _renewal: renewal,
            chunks_in_flight: JoinSet::new(),
            upload_targets: None,
            uploaded_chunk_count: 0,
            is_committed: false,
        })
    }

    pub fn get_stage_id(&self) -> StageId {
        self.stage_id
    }

    /// Starts to send page images that overlap no other chunk. After an error, drop the writer.
    pub async fn add_chunk(&mut self, pages: PageBatch, route: ChunkRoute) -> Result<()> {
        self.wait_for_chunks(MAX_CHUNKS_IN_FLIGHT - 1).await?;
        let (address, stage_id, layout) = (self.address.clone(), self.stage_id, self.layout);
        let tenant_id = address.tenant_id;
        let reference = ChunkReference::from_pages(tenant_id, layout, stage_id, &pages)?;
        let targets = match (route, reference.find_segment(tenant_id, layout)) {
            (ChunkRoute::Direct, Some(segment)) => Some(self.find_upload_targets(segment).await),
            _ => None,
        };
        let permit =
            self.quota.acquire_staging_permit(reference.size_bytes.into(), self.priority).await?;
        self.address.client.spawn_bulk_task(&mut self.chunks_in_flight, async move {
            let upload = UploadChunk { tenant_id, layout, stage_id, pages };
            let is_uploaded = match targets {
                Some(targets) => targets.upload_chunk(&address.client, &upload).await,
                None => false,
            };
            let (record, _permit) = match is_uploaded {
                true => {
                    drop((permit, upload));
                    (Record::AddUploadedChunk(reference), None)
                }
                false => (Record::AddStageChunk { stage_id, pages: upload.pages }, Some(permit)),
            };
            address.append_record(record).await.map(|_| is_uploaded)
        });
        Ok(())
    }

    /// Waits until every chunk is durable, as the stage's commit requires. Returns how many were uploaded.
    pub async fn sync_chunks(&mut self) -> Result<u64> {
        self.wait_for_chunks(0).await?;
        if self.uploaded_chunk_count > 0 {
            let result = self.sync_uploaded_chunks().count_as(Stage::Append).await;
            result.map_err(|error| self.convert_error(error))?;
        }
        Ok(self.uploaded_chunk_count)
    }

    pub fn mark_committed(mut self) {
        self.is_committed = true;
    }

    /// A stage is aborted during a long pause or outage, or when storage nodes lose a chunk. Nothing was
    /// applied, and a new stage can succeed.
    pub fn convert_error(&self, error: Error) -> Error {
        match error == create_missing_stage_error(self.stage_id) {
            true => error!(
                Unavailable,
                "stage_id={} of this large transaction was aborted after a timeout or the failure of storage \
                 nodes; nothing was committed, so retry it",
                self.stage_id
            ),
            false => error,
        }
    }

    async fn find_upload_targets(&mut self, segment: SegmentKey) -> Arc<UploadTargets> {
        if let Some(targets) = self.upload_targets.clone().filter(|it| it.segment == segment) {
            return targets;
        }
        let request = ListUploadTargets { segment };
        let response = self.address.client.0.cluster.query_tenant(&request);
        // The chunk's record reports a lasting failure of the log.
        let node_ids = response.count_as(Stage::Append).await.unwrap_or_default();
        let are_usable = AtomicBool::new(!node_ids.is_empty());
        self.upload_targets
            .insert(Arc::new(UploadTargets { segment, node_ids, are_usable }))
            .clone()
    }

    async fn wait_for_chunks(&mut self, max_remaining_count: usize) -> Result<()> {
        while self.chunks_in_flight.len() > max_remaining_count
            && let Some(result) = self.chunks_in_flight.join_next().count_as(Stage::Append).await
        {
            let is_uploaded = result
                .map_err(|cause| error!(Internal, "the task that staged a chunk failed: {cause}"))?
                .map_err(|error| self.convert_error(error))?;
            self.uploaded_chunk_count += u64::from(is_uploaded);
        }
        Ok(())
    }

    /// Waits for as long as the replicas make progress, so an overload slows the commit and does not fail it.
    async fn sync_uploaded_chunks(&self) -> Result<()> {
        let StageAddress { client, tenant_id, .. } = &self.address;
        let request = SyncStage { tenant_id: *tenant_id, stage_id: self.stage_id };
        let start_time = Instant::now();
        while let SyncProgress::Pending { stall_duration } =
            client.0.cluster.wait_on_tenant(&request, SYNC_WAIT_DURATION).await?
        {
            ensure!(
                stall_duration.min(start_time.elapsed()) < BACKPRESSURE_TIMEOUT,
                Unavailable,
                "too few storage replicas have flushed this large transaction within {BACKPRESSURE_TIMEOUT:?}, because \
                 storage nodes are down, unreachable or slow; nothing was committed, so retry it, and check \
                 `pagefork cluster status`"
            );
            time::sleep(RETRY_DELAY).await;
        }
        Ok(())
    }
}

impl Drop for StageWriter {
    fn drop(&mut self) {
        if !self.is_committed {
            // If the request fails, the catalog aborts the idle stage.
            let record = Record::AbortStage { stage_id: self.stage_id };
            self.address.client.0.runtime.spawn(self.address.clone().append_record(record));
        }
    }
}

impl UploadTargets {
    /// Returns whether every target has the chunk. Any one of them may then fail without failing the commit.
    async fn upload_chunk(&self, client: &Client, request: &UploadChunk) -> bool {
        if !self.are_usable.load(Ordering::Relaxed) {
            return false;
        }
        let uploads =
            self.node_ids.iter().map(|&id| client.0.bulk_cluster.send_to_node(id, request));
        let result = time::timeout(UPLOAD_TIMEOUT, try_join_all(uploads)).await;
        let is_uploaded = matches!(result, Ok(Ok(_)));
        if !is_uploaded && self.are_usable.swap(false, Ordering::Relaxed) {
            tracing::debug!(segment = %self.segment, ?result, "an upload failed; the segment's chunks pass through the log");
        }
        is_uploaded
    }
}

impl StageAddress {
    async fn append_record(self, record: Record) -> Result<RecordOutcome> {
        let request = AppendRecord {
            tenant_id: self.tenant_id,
            principal: self.principal,
            request_id: None,
            idempotency_key: None,
            record,
            undelete_lsn: None,
            release_lock: None,
            known_lsn: None,
            author_tokens: Vec::new(),
        };
        let response = self.client.send_append(request, None, RetryPolicy::Backpressure).await;
        response.map(|response| response.outcome).map_err(|error| match error.code {
            // Nothing is visible without the commit record, which will not be sent.
            ErrorCode::OutcomeUnknown => Error::new(ErrorCode::Unavailable, error.message),
            _ => error,
        })
    }
}
