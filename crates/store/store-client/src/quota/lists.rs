//! Bounds the list entries that a tenant has in flight through this node, and with them the responses
//! that this node and the log's leader buffer.

use std::time::Duration;

use pagefork_scheduler::{
    FairSemaphore, Isolation, Permit, PermitRequest, Priority, SemaphoreConfig,
};
use pagefork_types::{Result, error};
use parking_lot::Mutex;
use tokio::time::{self, Instant};

use super::TenantQuota;

/// An entry takes up to about 2 KiB.
const MAX_ENTRY_COUNT: u64 = 16_000;
const MAX_WAITER_COUNT: usize = 256;
/// Counts from the last grant before the wait, so that no list waits behind stalled responses.
const WAIT_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) struct ListPermits {
    /// One permit per requested entry.
    semaphore: FairSemaphore,
    granted_at: Mutex<Instant>,
}

#[must_use]
pub struct ListPermit {
    permit: Permit,
    /// Prevents the eviction of the tenant's semaphore.
    _quota: TenantQuota,
}

impl ListPermit {
    /// Releases the permits of the requested entries that a response of `entry_count` entries lacks.
    pub fn set_entry_count(&mut self, entry_count: usize) {
        self.permit.release_excess(entry_count as u64 + 1);
    }
}

impl TenantQuota {
    /// Precedes the request for a list of up to `entry_count` entries. The permit must last until the
    /// client has received them.
    pub async fn acquire_list_permit(self, entry_count: u32) -> Result<ListPermit> {
        let config = SemaphoreConfig::new(Isolation::Enabled, MAX_ENTRY_COUNT, MAX_WAITER_COUNT);
        let permits = self.0.list_permits.get_or_init(|| ListPermits {
            semaphore: FairSemaphore::new(config),
            granted_at: Instant::now().into(),
        });
        let (tenant_id, cost) = (self.0.tenant_id, entry_count.into());
        let request =
            PermitRequest { tenant_id, priority: Priority::Low, cost, permit_count: cost };
        let deadline = *permits.granted_at.lock() + WAIT_TIMEOUT;
        match time::timeout_at(deadline, permits.semaphore.acquire_permit(request)).await {
            Ok(Ok(permit)) => {
                *permits.granted_at.lock() = Instant::now();
                Ok(ListPermit { permit, _quota: self })
            }
            _ => Err(error!(
                QuotaExceeded,
                "the tenant's lists in progress request {MAX_ENTRY_COUNT} entries, the most that one query \
                 node allows; retry later"
            )),
        }
    }
}
