//! The repairs that one storage node has been asked for, and those that wait.

use std::collections::BTreeSet;

use pagefork_types::SegmentKey;
use tokio::time::Instant;

#[derive(Clone, Copy)]
pub(super) struct RepairRequest {
    pub first_time: Instant,
    pub last_time: Instant,
}

/// The idle segments that the node lacked at their last report. They are taken round-robin.
#[derive(Default)]
pub(super) struct WaitingRepairs {
    pub keys: BTreeSet<SegmentKey>,
    last_key: Option<SegmentKey>,
}

impl WaitingRepairs {
    pub fn take_next_key(&mut self) -> Option<SegmentKey> {
        let next_key = (self.last_key)
            .and_then(|last_key| self.keys.range(last_key..).find(|&&key| key != last_key));
        let key = *next_key.or(self.keys.first())?;
        self.last_key = self.keys.take(&key);
        self.last_key
    }
}
