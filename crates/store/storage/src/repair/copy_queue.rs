//! Groups the copies that wait for the same source into batches, so that small segments share their
//! requests, their file and its syncs.

use std::{collections::VecDeque, sync::Arc};

use pagefork_types::{Lsn, Result, SegmentKey, error};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::node::Node;

/// A batch is chosen among this many of the oldest requests.
const MAX_EXAMINED_REQUESTS: usize = 1024;

pub(super) struct CopyRequest {
    pub key: SegmentKey,
    pub min_lsn: Lsn,
    pub source_address: String,
    pub is_move: bool,
    result_sender: oneshot::Sender<Result<()>>,
}

impl CopyRequest {
    pub fn send_result(self, result: Result<()>) {
        let _ = self.result_sender.send(result);
    }
}

#[derive(Default)]
struct QueueState {
    requests: VecDeque<CopyRequest>,
    worker_count: usize,
}

impl QueueState {
    fn prepend_requests(&mut self, requests: Vec<CopyRequest>) {
        requests.into_iter().rev().for_each(|request| self.requests.push_front(request));
    }
}

#[derive(Default)]
pub(super) struct CopyQueue(Mutex<QueueState>);

impl CopyQueue {
    /// Returns the oldest request and others with its source. After `None`, the calling worker must end.
    fn take_batch(&self) -> Option<Vec<CopyRequest>> {
        let mut state = self.0.lock();
        let Some(address) = state.requests.front().map(|it| it.source_address.clone()) else {
            state.worker_count -= 1;
            return None;
        };
        let examined_count = state.requests.len().min(MAX_EXAMINED_REQUESTS);
        let (batch, others) =
            state.requests.drain(..examined_count).partition(|it| it.source_address == address);
        state.prepend_requests(others);
        Some(batch)
    }
}

impl Node {
    /// Replaces the segment with the copy at `source_address`, which must have reached `min_lsn`.
    pub(super) async fn copy_segment(
        self: &Arc<Self>,
        key: SegmentKey,
        min_lsn: Lsn,
        source_address: &str,
        is_move: bool,
    ) -> Result<()> {
        let (result_sender, result_receiver) = oneshot::channel();
        let source_address = source_address.to_owned();
        let request = CopyRequest { key, min_lsn, source_address, is_move, result_sender };
        self.repairs.copy_queue.0.lock().requests.push_back(request);
        self.start_copy_worker();
        (result_receiver.await)
            .map_err(|_| error!(Internal, "the copy of segment {key} ended without a result"))?
    }

    /// Returns `requests` to the front of the queue.
    pub(super) fn defer_copies(self: &Arc<Self>, requests: Vec<CopyRequest>) {
        self.repairs.copy_queue.0.lock().prepend_requests(requests);
        self.start_copy_worker();
    }

    fn start_copy_worker(self: &Arc<Self>) {
        let mut state = self.repairs.copy_queue.0.lock();
        if state.requests.is_empty() || state.worker_count >= self.config.repair_concurrency {
            return;
        }
        state.worker_count += 1;
        let node = self.clone();
        tokio::spawn(async move {
            while let Some(batch) = node.repairs.copy_queue.take_batch() {
                Box::pin(node.copy_batch(batch)).await;
            }
        });
    }
}
