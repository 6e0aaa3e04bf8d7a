//! The limits on a partition's records in flight, and on those that wait.

use pagefork_scheduler::{FairSemaphore, Isolation, QueueLimits, SemaphoreConfig};

const MAX_IN_FLIGHT_BYTES: u64 = 2 << 20;
/// Light tenants may add this much without waiting for an entry to commit.
const RESERVED_BYTES: u64 = 2 << 20;
const MAX_LIGHT_COST_BYTES: u64 = 64 << 10;
const QUEUE_LIMITS: QueueLimits = QueueLimits { max_item_count: 32_768, max_cost: 64 << 20 };

pub(crate) struct Admission(pub(super) FairSemaphore);

impl Admission {
    pub fn new(isolation: Isolation) -> Self {
        Self(FairSemaphore::new(SemaphoreConfig {
            isolation,
            permit_count: MAX_IN_FLIGHT_BYTES,
            reserved_permit_count: RESERVED_BYTES,
            max_light_cost: MAX_LIGHT_COST_BYTES,
            queue_limits: QUEUE_LIMITS,
        }))
    }
}
