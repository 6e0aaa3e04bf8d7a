//! Limits the lookups of verifiers that a client without a password causes on the other nodes.

use std::{convert::Infallible, net::IpAddr, sync::Arc, time::Duration};

use pagefork_types::{Result, TenantId, ensure};
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tokio::time::{self, Instant};

const LOOKUP_INTERVAL: Duration = Duration::from_millis(50);
/// Admits 100 lookups without a delay.
const BURST_DURATION: Duration = Duration::from_secs(5);
const QUEUE_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_BUCKET_COUNT: usize = 65_536;

/// Maps a tenant and a client's address to the time at which their lookups have expired. The tenants
/// that the node has not resolved share `None`. Clients behind a load balancer share an address, so
/// a limit without the tenant would let one tenant's failures delay the others.
pub struct LookupLimit(Cache<(Option<TenantId>, IpAddr), Arc<Mutex<Instant>>>);

pub struct LookupPermit(Arc<Mutex<Instant>>);

impl LookupLimit {
    pub fn new() -> Self {
        Self(Cache::new(MAX_BUCKET_COUNT))
    }

    /// Returns `None` once `is_exempt` holds.
    pub async fn acquire_permit(
        &self,
        tenant_id: Option<TenantId>,
        client_ip: IpAddr,
        is_exempt: impl Fn() -> bool,
    ) -> Result<Option<LookupPermit>> {
        let deadline = Instant::now() + QUEUE_TIMEOUT;
        while !is_exempt() {
            let now = Instant::now();
            let create_bucket = || Ok::<_, Infallible>(Arc::new(Mutex::new(now)));
            let Ok(bucket) = self.0.get_or_insert_with(&(tenant_id, client_ip), create_bucket);
            if let mut refill_time = bucket.lock()
                && *refill_time < now + BURST_DURATION
            {
                *refill_time = now.max(*refill_time) + LOOKUP_INTERVAL;
                return Ok(Some(LookupPermit(bucket.clone())));
            }
            ensure!(
                now < deadline,
                QuotaExceeded,
                "too many failed logins from {client_ip}; retry later"
            );
            time::sleep(LOOKUP_INTERVAL).await;
        }
        Ok(None)
    }
}

impl LookupPermit {
    /// A successful login does not count.
    pub fn refund_lookup(self) {
        *self.0.lock() -= LOOKUP_INTERVAL;
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn count_only_failed_logins_of_one_address() {
        let limit = LookupLimit::new();
        let acquire_permit = async |index: u8, is_exempt: bool| {
            limit.acquire_permit(None, IpAddr::from([127, 0, 0, index]), || is_exempt).await
        };
        for _ in 0..1000 {
            acquire_permit(1, false).await.unwrap().unwrap().refund_lookup();
        }
        let results = join_all((0..1000).map(|_| acquire_permit(1, false))).await;
        assert_eq!(results.iter().flatten().count(), 160);
        let start_time = Instant::now();
        assert!(acquire_permit(1, true).await.is_ok() && acquire_permit(2, false).await.is_ok());
        assert_eq!(start_time.elapsed(), Duration::ZERO);
    }
}
