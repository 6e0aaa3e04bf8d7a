//! Allocates the request IDs that make retries apply once.

use std::{collections::BTreeSet, sync::Arc};

use pagefork_protocol::record::RequestId;
use parking_lot::Mutex;

/// The request IDs of this process for one partition.
pub(crate) struct RequestIds {
    client_id: u64,
    state: Mutex<SequenceNumbers>,
}

#[derive(Default)]
struct SequenceNumbers {
    next: u64,
    in_progress: BTreeSet<u64>,
}

/// A request that may still be retried. Dropping it acknowledges the request.
pub(crate) struct RequestGuard {
    pub request_id: RequestId,
    owner: Arc<RequestIds>,
}

impl RequestIds {
    pub fn new(client_id: u64) -> Self {
        Self { client_id, state: Mutex::default() }
    }

    pub fn count_pending_requests(&self) -> usize {
        self.state.lock().in_progress.len()
    }

    pub fn begin_request(self: Arc<Self>) -> RequestGuard {
        let mut state = self.state.lock();
        let sequence_number = state.next;
        state.next += 1;
        let acknowledged_below = state.in_progress.first().copied().unwrap_or(sequence_number);
        state.in_progress.insert(sequence_number);
        drop(state);
        let request_id =
            RequestId { client_id: self.client_id, sequence_number, acknowledged_below };
        RequestGuard { request_id, owner: self }
    }
}

impl Drop for RequestGuard {
    fn drop(&mut self) {
        self.owner.state.lock().in_progress.remove(&self.request_id.sequence_number);
    }
}
