//! Reads pages from whichever replica of a segment answers first.
//!
//! Bulk reads have their own connections, hedge credits and demotions, so that a scan neither delays
//! small reads with its frames nor uses up their hedges.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use futures_util::{FutureExt, StreamExt, stream::FuturesUnordered};
use pagefork_membership::Cluster;
use pagefork_protocol::storage::{MAX_PAGES_PER_READ, ReadPages};
use pagefork_types::{
    ErrorCode, NodeId, PageBatch, Result, TenantLayout, ensure, error, verify_page_checksum,
};
use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use tokio::time::{self, Instant};

use crate::metrics::ClientMetrics;

const READ_TIMEOUT: Duration = Duration::from_secs(10);
/// An unanswered read is also sent to the next replica after this delay.
const HEDGE_DELAY: Duration = Duration::from_millis(5);
const HEDGE_DELAY_PER_PAGE: Duration = Duration::from_micros(100);
/// Each read earns one credit, and a hedge costs this many. Without this limit, an overload would
/// make every read slow, and hedging would then triple the load.
const HEDGE_COST: u32 = 20;
const MAX_HEDGE_CREDITS: u32 = 200 * HEDGE_COST;
/// A read that is unanswered for this long is hedged without credits.
const UNPAID_HEDGE_DELAY: Duration = Duration::from_millis(250);
/// The same for a bulk read, while its node keeps answering others. It is waiting for its turn, and a
/// hedge would only add to the overload.
const QUEUED_HEDGE_DELAY: Duration = Duration::from_secs(3);
/// The delay before another round, once every replica has been tried.
const RETRY_DELAY: Duration = Duration::from_millis(50);
/// A replica that failed, or lost to a hedged read, is tried last for this long.
const DEMOTION_DURATION: Duration = Duration::from_millis(250);

static ZERO_BYTES: [u8; TenantLayout::MAX_PAGE_SIZE as usize] =
    [0; TenantLayout::MAX_PAGE_SIZE as usize];

pub(crate) fn get_zero_page(layout: TenantLayout) -> Bytes {
    Bytes::from_static(&ZERO_BYTES[..layout.page_size as usize])
}

pub(crate) struct StorageReader {
    small_reads: ReadChannel,
    bulk_reads: ReadChannel,
}

impl StorageReader {
    pub fn new(cluster: Cluster, metrics: ClientMetrics) -> Self {
        let metrics = Arc::new(metrics);
        let bulk_rpc = cluster.get_rpc_client().create_separate_client();
        let bulk_cluster = cluster.with_rpc_client(bulk_rpc);
        let [small_reads, bulk_reads] = [cluster, bulk_cluster].map(|cluster| ReadChannel {
            cluster,
            metrics: metrics.clone(),
            hedge_credits: MAX_HEDGE_CREDITS.into(),
            demoted_until: RwLock::default(),
            response_times: RwLock::default(),
        });
        Self { small_reads, bulk_reads }
    }

    /// Returns the verified pages in request order. Reorders `replicas`.
    pub async fn read_pages(
        &self,
        request: &ReadPages,
        layout: TenantLayout,
        replicas: &mut [NodeId],
    ) -> Result<Vec<Bytes>> {
        let channel = if request.is_bulk() { &self.bulk_reads } else { &self.small_reads };
        channel.read_pages(request, layout, replicas).await
    }
}

struct ReadChannel {
    cluster: Cluster,
    metrics: Arc<ClientMetrics>,
    hedge_credits: AtomicU32,
    demoted_until: RwLock<FxHashMap<NodeId, Instant>>,
    /// When each node last answered a bulk read.
    response_times: RwLock<FxHashMap<NodeId, Instant>>,
}

impl ReadChannel {
    async fn read_pages(
        &self,
        request: &ReadPages,
        layout: TenantLayout,
        replicas: &mut [NodeId],
    ) -> Result<Vec<Bytes>> {
        let start_time = Instant::now();
        self.update_hedge_credits(|credits| (credits < MAX_HEDGE_CREDITS).then_some(credits + 1));
        // Each replica is the first choice for a fixed share of the pages, so their caches hold
        // different pages.
        let stripe_index = request.page_numbers[0] as usize / MAX_PAGES_PER_READ;
        replicas.rotate_left(
            (request.segment.tenant_id.0 as usize).wrapping_add(stripe_index) % replicas.len(),
        );
        {
            let demoted_until = self.demoted_until.read();
            replicas.sort_by_key(|node_id| {
                demoted_until.get(node_id).is_some_and(|&time| time > start_time)
            });
        }
        let result = self.race_replicas(request, layout, replicas, start_time + READ_TIMEOUT).await;
        self.metrics.storage_read_seconds.observe(start_time.elapsed().as_secs_f64());
        self.metrics.storage_read_pages.inc_by(request.page_numbers.len() as u64);
        result
    }

    async fn race_replicas(
        &self,
        request: &ReadPages,
        layout: TenantLayout,
        replicas: &[NodeId],
        deadline: Instant,
    ) -> Result<Vec<Bytes>> {
        let hedge_delay = HEDGE_DELAY + HEDGE_DELAY_PER_PAGE * request.page_numbers.len() as u32;
        let mut attempts = FuturesUnordered::new();
        let mut pending_node_ids = Vec::new();
        let mut last_error = None;

        for (index, &node_id) in
            replicas.iter().enumerate().cycle().take_while(|_| Instant::now() < deadline)
        {
            if !pending_node_ids.contains(&node_id) {
                if !pending_node_ids.is_empty() {
                    self.metrics.hedged_reads.inc();
                }
                pending_node_ids.push(node_id);
                attempts.push(
                    self.cluster
                        .send_to_node(node_id, request)
                        .map(move |result| (node_id, result)),
                );
            }
            let is_last_replica = index + 1 == replicas.len();
            let (mut may_hedge, send_time) = (false, Instant::now());
            let mut wake_time = send_time + if is_last_replica { RETRY_DELAY } else { hedge_delay };
            loop {
                let (node_id, response) = tokio::select! {
                    biased;
                    Some(attempt) = attempts.next() => attempt,
                    () = time::sleep_until(wake_time) => {
                        may_hedge &= !self.is_queued(node_id, send_time);
                        if may_hedge || attempts.is_empty() || self.update_hedge_credits(|credits| credits.checked_sub(HEDGE_COST)) {
                            break;
                        }
                        (may_hedge, wake_time) = (true, wake_time + UNPAID_HEDGE_DELAY);
                        continue;
                    }
                };
                match response.and_then(|batch| decode_pages(request, layout, &batch)) {
                    Ok(pages) => {
                        if request.is_bulk() {
                            self.response_times.write().insert(node_id, Instant::now());
                        }
                        let slower_node_ids =
                            pending_node_ids.iter().take_while(|&&other_id| other_id != node_id);
                        slower_node_ids.for_each(|&slower_id| self.demote_node(slower_id));
                        return Ok(pages);
                    }
                    Err(error) if error.code == ErrorCode::PositionNotRetained => {
                        return Err(error);
                    }
                    Err(error) => {
                        self.demote_node(node_id);
                        pending_node_ids.retain(|&pending_id| pending_id != node_id);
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

    fn is_queued(&self, node_id: NodeId, send_time: Instant) -> bool {
        let response_time = self.response_times.read().get(&node_id).copied();
        response_time.is_some_and(|time| time.elapsed() < UNPAID_HEDGE_DELAY)
            && send_time.elapsed() < QUEUED_HEDGE_DELAY
    }

    /// Returns whether `update` produced a new value.
    fn update_hedge_credits(&self, update: impl Fn(u32) -> Option<u32>) -> bool {
        self.hedge_credits.try_update(Ordering::Relaxed, Ordering::Relaxed, update).is_ok()
    }

    fn demote_node(&self, node_id: NodeId) {
        self.demoted_until.write().insert(node_id, Instant::now() + DEMOTION_DURATION);
    }
}

fn decode_pages(
    request: &ReadPages,
    layout: TenantLayout,
    batch: &PageBatch,
) -> Result<Vec<Bytes>> {
    batch.validate(layout.page_size)?;
    let mut writes = batch.iter().peekable();
    let mut pages = Vec::with_capacity(request.page_numbers.len());
    for &page_number in &request.page_numbers {
        pages.push(match writes.next_if(|write| write.page_number == page_number) {
            None => get_zero_page(layout),
            Some(write) => {
                let mut page = vec![0; layout.page_size as usize];
                write.apply_to(&mut page)?;
                verify_page_checksum(
                    request.segment.tenant_id,
                    page_number,
                    &page,
                    write.checksum,
                )?;
                page.into()
            }
        });
    }
    ensure!(
        writes.next().is_none(),
        Corrupt,
        "the response contains a page that was not requested"
    );
    Ok(pages)
}
