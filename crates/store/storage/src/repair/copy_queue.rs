//! Groups the copies that wait for the same source into batches, so that small segments share their
//! requests, their file and its syncs.

use std::collections::VecDeque;

use pagefork_types::{Lsn, Result, SegmentKey};
use parking_lot::Mutex;
use tokio::sync::oneshot;

/// A batch is chosen among this many of the oldest requests.
const MAX_EXAMINED_REQUESTS: usize = 1024;

pub(super) struct CopyRequest {
    pub key: SegmentKey,
    pub min_lsn: Lsn,
    pub source_address: String,
    pub is_move: bool,
    pub result_sender: oneshot::Sender<Result<()>>,
}

impl CopyRequest {
    pub fn send_result(self, result: Result<()>) {
        let _ = self.result_sender.send(result);
    }
}

#[derive(Default)]
pub(super) struct QueueState {
    pub requests: VecDeque<CopyRequest>,
    pub worker_count: usize,
}

impl QueueState {
    pub fn prepend_requests(&mut self, requests: Vec<CopyRequest>) {
        requests.into_iter().rev().for_each(|request| self.requests.push_front(request));
    }
}

#[derive(Default)]
pub(super) struct CopyQueue(pub Mutex<QueueState>);

impl CopyQueue {
    /// Returns the oldest request and others with its source. After `None`, the calling worker must end.
    pub fn take_batch(&self) -> Option<Vec<CopyRequest>> {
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
