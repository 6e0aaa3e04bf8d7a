//! Reads pages from whichever replica of a segment answers first.
//!
//! Bulk reads have their own connections and hedging state, so that a scan neither delays small reads
//! with its frames nor uses up their hedges.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use futures_util::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use pagefork_membership::Cluster;
use pagefork_protocol::storage::{MAX_PAGES_PER_READ, ReadPages, parse_applied_lsn};
use pagefork_scheduler::PageReadAdmission;
use pagefork_types::{
    ErrorCode, NodeId, PageBatch, Result, SegmentKey, TenantId, TenantLayout, ensure, error,
    verify_page_checksum,
};
use parking_lot::Mutex;
use smallvec::SmallVec;
use tokio::{
    sync::{mpsc, oneshot},
    time::{self, Instant},
};

use crate::{
    hedge_policy::{DEMOTION_DURATION, HedgePolicy, UNPAID_HEDGE_DELAY},
    metrics::ClientMetrics,
};

/// It restarts whenever a replica that lacks records has applied more of them.
const READ_TIMEOUT: Duration = Duration::from_secs(10);
/// The delay before another round, once every replica has been tried.
const RETRY_DELAY: Duration = Duration::from_millis(50);
/// A replica that lost a race is demoted unless it answers within this time. Most losses are short
/// stalls, and a read from another replica usually needs its disk.
const DEMOTION_DELAY: Duration = Duration::from_millis(10);

static ZERO_BYTES: [u8; TenantLayout::MAX_PAGE_SIZE as usize] =
    [0; TenantLayout::MAX_PAGE_SIZE as usize];

pub(crate) fn get_zero_page(layout: TenantLayout) -> Bytes {
    Bytes::from_static(&ZERO_BYTES[..layout.page_size as usize])
}

pub(crate) struct DecodedPage {
    pub page: Bytes,
    /// The LZ4 block that the page was sent as. It keeps the whole response in memory.
    pub compressed_page: Option<Bytes>,
}

impl DecodedPage {
    pub fn create_zero_page(layout: TenantLayout) -> Self {
        Self { page: get_zero_page(layout), compressed_page: None }
    }
}

pub(crate) struct StorageReader {
    small_reads: ReadChannel,
    bulk_reads: ReadChannel,
    /// Measures only small reads, because a scan waits for its turn.
    admission: Mutex<PageReadAdmission>,
}

impl StorageReader {
    pub fn new(cluster: Cluster, bulk_cluster: Cluster, metrics: ClientMetrics) -> Self {
        let metrics = Arc::new(metrics);
        let [small_reads, bulk_reads] = [cluster, bulk_cluster].map(|cluster| {
            let (hedge_deadlines, receiver) = mpsc::unbounded_channel();
            tokio::spawn(signal_deadlines(receiver));
            ReadChannel {
                cluster,
                metrics: metrics.clone(),
                policy: Arc::default(),
                hedge_deadlines,
            }
        });
        Self { small_reads, bulk_reads, admission: PageReadAdmission::new(Instant::now()).into() }
    }

    pub fn try_admit_fork(&self, tenant_id: TenantId) -> bool {
        self.admission.lock().try_admit_fork(Instant::now(), tenant_id)
    }

    pub fn get_slow_read_latency(&self) -> Duration {
        self.small_reads.policy.lock().get_slow_read_latency()
    }

    /// Returns when a part of a response to a bulk read last arrived from one of `replicas`.
    pub fn get_bulk_transfer_time(&self, replicas: &[NodeId]) -> Option<Instant> {
        let (map, rpc) =
            (self.bulk_reads.cluster.get_map(), self.bulk_reads.cluster.get_rpc_client());
        let nodes = replicas.iter().filter_map(|&node_id| map.get_node(node_id));
        nodes.filter_map(|node| rpc.get_partial_response_time(&node.descriptor.address)).max()
    }

    /// Returns the verified pages in request order. Reorders `replicas`.
    pub async fn read_pages(
        &self,
        request: &ReadPages,
        decoder: PageDecoder<'_>,
        replicas: &mut [NodeId],
    ) -> Result<Vec<DecodedPage>> {
        replicas.sort_unstable();
        replicas.rotate_left(compute_replica_offset(request) % replicas.len());
        let channel = if request.is_bulk() { &self.bulk_reads } else { &self.small_reads };
        let start_time = Instant::now();
        let result = channel.read_pages(request, decoder, replicas, start_time).await;
        let now = Instant::now();
        channel.metrics.storage_read_seconds.observe((now - start_time).as_secs_f64());
        channel.metrics.storage_read_pages.inc_by(request.page_numbers.len() as u64);
        // Fewer forks would not end an outage.
        if !request.is_bulk() && result.is_ok() {
            self.admission.lock().record_latency(now, request.segment.tenant_id, now - start_time);
        }
        result
    }
}

/// All small reads of a segment prefer one replica, so that no block or index is cached twice. A scan,
/// which caches little, uses all replicas in turn.
fn compute_replica_offset(request: &ReadPages) -> usize {
    let index = match request.is_bulk() {
        true => request.page_numbers[0] as usize / MAX_PAGES_PER_READ,
        false => request.segment.index.0 as usize,
    };
    (request.segment.tenant_id.0 as usize).wrapping_add(index)
}

type Deadline = (Instant, oneshot::Sender<()>);

/// Signals the deadlines in arrival order. Most reads end before their turn, and so need no timer.
async fn signal_deadlines(mut receiver: mpsc::UnboundedReceiver<Deadline>) {
    while let Some((deadline, sender)) = receiver.recv().await {
        if !sender.is_closed() {
            time::sleep_until(deadline).await;
            let _ = sender.send(());
        }
    }
}

type Attempt = BoxFuture<'static, (NodeId, Result<PageBatch>)>;

struct ReadChannel {
    cluster: Cluster,
    metrics: Arc<ClientMetrics>,
    policy: Arc<Mutex<HedgePolicy>>,
    hedge_deadlines: mpsc::UnboundedSender<Deadline>,
}

impl ReadChannel {
    async fn read_pages(
        &self,
        request: &ReadPages,
        decoder: PageDecoder<'_>,
        replicas: &mut [NodeId],
        start_time: Instant,
    ) -> Result<Vec<DecodedPage>> {
        let (hedge_delay, caching_id) =
            self.policy.lock().begin_read(request, replicas, start_time);
        let (mut attempt, (sender, hedge_signal)) = (
            self.send_attempt(replicas[0], request, replicas[0] != caching_id),
            oneshot::channel(),
        );
        let _ = self.hedge_deadlines.send((start_time + hedge_delay, sender));
        tokio::select! {
            biased;
            (node_id, response) = &mut attempt => {
                let decode = |batch: &PageBatch| decoder.decode_pages(request, batch);
                if let Ok(Ok(pages)) = response.as_ref().map(decode) {
                    self.policy.lock().record_response(request, node_id, start_time);
                    return Ok(pages);
                }
                attempt = std::future::ready((node_id, response)).boxed();
            }
            _ = hedge_signal => {}
        }
        Box::pin(self.race_replicas(request, decoder, replicas, attempt, start_time, hedge_delay))
            .await
    }

    fn send_attempt(&self, node_id: NodeId, request: &ReadPages, is_fallback: bool) -> Attempt {
        let fallback_request = is_fallback.then(|| ReadPages { is_fallback, ..request.clone() });
        let request = fallback_request.as_ref().unwrap_or(request);
        self.cluster.send_to_node(node_id, request).map(move |result| (node_id, result)).boxed()
    }

    /// Continues a read whose `first_attempt`, at `replicas[0]`, has failed or is late.
    async fn race_replicas(
        &self,
        request: &ReadPages,
        decoder: PageDecoder<'_>,
        replicas: &[NodeId],
        first_attempt: Attempt,
        start_time: Instant,
        hedge_delay: Duration,
    ) -> Result<Vec<DecodedPage>> {
        let mut attempts = FuturesUnordered::from_iter([first_attempt]);
        // The node and the send time of each attempt, oldest first.
        let mut pending_sends = SmallVec::<[_; 4]>::from_iter([(replicas[0], start_time)]);
        let (mut last_error, mut round_time) = (None, Some(start_time));
        let (mut progress_time, mut applied_lsns) = (start_time, BTreeMap::new());

        for (index, &node_id) in replicas.iter().enumerate().cycle() {
            if progress_time.elapsed() >= READ_TIMEOUT {
                break;
            }
            let send_time = round_time.take().unwrap_or_else(Instant::now);
            if pending_sends.iter().all(|&(pending_id, _)| pending_id != node_id) {
                if !pending_sends.is_empty() {
                    self.metrics.hedged_reads.inc();
                }
                pending_sends.push((node_id, send_time));
                attempts.push(self.send_attempt(node_id, request, true));
            }
            let is_last_replica = index + 1 == replicas.len();
            let mut may_hedge = false;
            let mut wake_time = send_time + if is_last_replica { RETRY_DELAY } else { hedge_delay };
            loop {
                let (node_id, response) = tokio::select! {
                    biased;
                    Some(attempt) = attempts.next() => attempt,
                    () = wait_until(wake_time) => {
                        let mut policy = self.policy.lock();
                        may_hedge &= !policy.is_queued(node_id, send_time);
                        if may_hedge || attempts.is_empty() || policy.pay_for_hedge() {
                            break;
                        }
                        (may_hedge, wake_time) = (true, wake_time + UNPAID_HEDGE_DELAY);
                        continue;
                    }
                };
                let send_index = pending_sends.iter().position(|&(id, _)| id == node_id);
                let send_index = send_index.expect("each attempt is in pending_sends");
                let (_, send_time) = pending_sends.remove(send_index);
                match response.and_then(|batch| decoder.decode_pages(request, &batch)) {
                    Ok(pages) => {
                        self.policy.lock().record_response(request, node_id, send_time);
                        let late_node_ids = pending_sends[..send_index].iter().map(|&(id, _)| id);
                        self.demote_until_answered(
                            request.segment,
                            late_node_ids.collect(),
                            attempts,
                        );
                        return Ok(pages);
                    }
                    Err(error) if error.code == ErrorCode::PositionNotRetained => {
                        return Err(error);
                    }
                    Err(error) => {
                        self.policy.lock().demote_replica(
                            node_id,
                            request.segment,
                            DEMOTION_DURATION,
                        );
                        if let Some(lsn) = parse_applied_lsn(&error)
                            && applied_lsns
                                .insert(node_id, lsn)
                                .is_some_and(|last_lsn| last_lsn < lsn)
                        {
                            progress_time = Instant::now();
                        }
                        last_error = Some(error);
                        if !is_last_replica {
                            break;
                        }
                    }
                }
            }
        }
        let cause =
            last_error.map_or_else(|| "no replica responded".to_owned(), |error| error.message);
        Err(error!(
            Unavailable,
            "cannot read segment {} within {READ_TIMEOUT:?}: {cause}", request.segment
        ))
    }

    /// Demotes the nodes that lost a race until their `attempts` end, so that no read has to probe a
    /// paused node.
    fn demote_until_answered(
        &self,
        segment: SegmentKey,
        mut node_ids: Vec<NodeId>,
        mut attempts: FuturesUnordered<Attempt>,
    ) {
        if node_ids.is_empty() {
            return;
        }
        let policy = self.policy.clone();
        let demote_node = move |id, duration| policy.lock().demote_replica(id, segment, duration);
        tokio::spawn(async move {
            for (timeout, next_duration) in
                [(DEMOTION_DELAY, READ_TIMEOUT), (READ_TIMEOUT, DEMOTION_DURATION)]
            {
                let deadline = Instant::now() + timeout;
                while !node_ids.is_empty()
                    && let Ok(Some((node_id, response))) =
                        time::timeout_at(deadline, attempts.next()).await
                {
                    node_ids.retain(|&id| id != node_id);
                    demote_node(node_id, response.map_or(DEMOTION_DURATION, |_| Duration::ZERO));
                }
                node_ids.iter().for_each(|&node_id| demote_node(node_id, next_duration));
            }
        });
    }
}

/// Unlike a timer, which waits for its next tick, returns at once if `time` has passed.
async fn wait_until(time: Instant) {
    if Instant::now() < time {
        time::sleep_until(time).await;
    }
}

#[derive(Clone, Copy)]
pub(crate) struct PageDecoder<'a> {
    pub layout: TenantLayout,
    /// The content of each of the request's `fork_point_pages` that is cached.
    pub base_pages: &'a [Option<Bytes>],
}

impl PageDecoder<'_> {
    fn decode_pages(self, request: &ReadPages, batch: &PageBatch) -> Result<Vec<DecodedPage>> {
        batch.validate(self.layout.page_size)?;
        let mut writes = batch.iter().peekable();
        let mut pages = Vec::with_capacity(request.page_numbers.len());
        for (index, &page_number) in request.page_numbers.iter().enumerate() {
            let Some(write) = writes.next_if(|write| write.page_number == page_number) else {
                pages.push(DecodedPage::create_zero_page(self.layout));
                continue;
            };
            let mut page = match self.base_pages.get(index) {
                Some(Some(base_page)) if !write.is_image() => base_page.to_vec(),
                _ => vec![0; self.layout.page_size as usize],
            };
            write.apply_to(&mut page)?;
            verify_page_checksum(request.segment.tenant_id, page_number, &page, write.checksum)?;
            let compressed_page =
                write.get_compressed_image().map(|it| batch.as_bytes().slice_ref(it));
            pages.push(DecodedPage { page: page.into(), compressed_page });
        }
        ensure!(
            writes.next().is_none(),
            Corrupt,
            "the response contains a page that was not requested"
        );
        Ok(pages)
    }
}
