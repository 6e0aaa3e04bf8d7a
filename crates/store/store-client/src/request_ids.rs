//! Allocates the request IDs that make retries apply once.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use pagefork_protocol::record::{MIN_GENERATION_DURATION, RequestId, SessionGeneration};
use parking_lot::Mutex;
use tokio::time::Instant;

/// Leaves a request most of [`MIN_GENERATION_DURATION`] for its retries. A wrong clock can only make the
/// catalog refuse a request.
const MAX_GENERATION_AGE: Duration = Duration::from_secs(MIN_GENERATION_DURATION.as_secs() / 10);

/// The request IDs of this process for one partition.
pub(crate) struct RequestIds {
    client_id: u64,
    state: Mutex<SequenceNumbers>,
    /// The partition's generation, and when it was received.
    generation: Mutex<Option<(SessionGeneration, Instant)>>,
}

#[derive(Default)]
struct SequenceNumbers {
    next: u64,
    in_progress: BTreeSet<u64>,
}

/// A request that may still be retried. Dropping it acknowledges the request.
pub(crate) struct RequestGuard {
    pub request_id: RequestId,
    pub owner: Arc<RequestIds>,
}

impl RequestIds {
    pub fn new(client_id: u64) -> Self {
        Self { client_id, state: Mutex::default(), generation: Mutex::default() }
    }

    pub fn get_recent_generation(&self) -> Option<SessionGeneration> {
        let (generation, receive_time) = (*self.generation.lock())?;
        (receive_time.elapsed() < MAX_GENERATION_AGE).then_some(generation)
    }

    pub fn set_generation(&self, generation: SessionGeneration) {
        *self.generation.lock() = Some((generation, Instant::now()));
    }

    pub fn clear_generation(&self) {
        *self.generation.lock() = None;
    }

    pub fn begin_request(self: Arc<Self>, generation: SessionGeneration) -> RequestGuard {
        let mut state = self.state.lock();
        let sequence_number = state.next;
        state.next += 1;
        let acknowledged_below = state.in_progress.first().copied().unwrap_or(sequence_number);
        state.in_progress.insert(sequence_number);
        drop(state);
        let request_id = RequestId {
            client_id: self.client_id,
            sequence_number,
            acknowledged_below,
            generation,
        };
        RequestGuard { request_id, owner: self }
    }
}

impl Drop for RequestGuard {
    fn drop(&mut self) {
        self.owner.state.lock().in_progress.remove(&self.request_id.sequence_number);
    }
}
