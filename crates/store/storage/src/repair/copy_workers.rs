//! Starts the tasks that take batches from the copy queue.

use std::sync::Arc;

use pagefork_types::{Lsn, Result, SegmentKey, error};
use tokio::sync::oneshot;

use super::copy_queue::CopyRequest;
use crate::node::Node;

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
