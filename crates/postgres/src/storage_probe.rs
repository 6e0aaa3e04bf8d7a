//! Distinguishes an owner that is cut off from storage from an outage of storage. A takeover ends the
//! branch's sessions and empties its unlogged tables, and helps only in the first case.

use std::{sync::Arc, time::Duration};

use futures_util::future::try_join_all;
use pagefork_client::BranchAddress;
use pagefork_protocol::{define_request, ownership::OwnershipClaim, tenant::Position};
use pagefork_rpc::Router;
use pagefork_types::{ErrorCode, PageNumber, Result, TenantId, TimelineId, error};
use quick_cache::sync::Cache;
use serde::{Deserialize, Serialize};
use tokio::time::{self, Instant};

use crate::Service;

pub const POLL_INTERVAL: Duration = Duration::from_millis(500);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// After an outage of storage, the owner has this long to complete its read.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_HISTORY_ENTRIES: usize = 4096;

/// What one login leaves for the next.
pub struct ProbeHistory {
    /// The timelines whose last attachment on this node failed with `Unavailable`.
    unavailable_timelines: Cache<(TenantId, TimelineId), ()>,
}

impl ProbeHistory {
    pub fn new() -> Self {
        Self { unavailable_timelines: Cache::new(MAX_HISTORY_ENTRIES) }
    }

    pub fn record_attachment<T>(&self, key: (TenantId, TimelineId), result: &Result<T>) {
        if result.as_ref().is_err_and(|error| error.code == ErrorCode::Unavailable) {
            self.unavailable_timelines.insert(key, ());
        } else {
            self.unavailable_timelines.remove(&key);
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct FindFailedRead(OwnershipClaim);
define_request!(427, FindFailedRead => Option<Vec<PageNumber>>);

pub fn add_routes(service: &Arc<Service>, router: &mut Router) {
    router.add_route(service.clone(), |service, FindFailedRead(claim)| async move {
        Ok(service.runtime.get().and_then(|runtime| runtime.mount.find_failed_read(claim)))
    });
}

/// Fails if the owner cannot read pages that this node reads both before and after [`RECOVERY_TIMEOUT`].
pub async fn check_owner_reads(
    service: &Service,
    owner_address: &str,
    branch: &BranchAddress,
    claim: OwnershipClaim,
) -> Result<()> {
    let find_failed_read = async || {
        let rpc_client = service.cluster.get_rpc_client();
        rpc_client.call(owner_address, &FindFailedRead(claim), PROBE_TIMEOUT).await.ok().flatten()
    };
    let Some(page_numbers) = find_failed_read().await else { return Ok(()) };
    if !can_read_pages(service, branch, &page_numbers).await {
        return Ok(());
    }
    let deadline = Instant::now() + RECOVERY_TIMEOUT;
    while let Some(page_numbers) = find_failed_read().await {
        if Instant::now() >= deadline {
            return match can_read_pages(service, branch, &page_numbers).await {
                true => Err(error!(Unavailable, "the owner is cut off from storage")),
                false => Ok(()),
            };
        }
        time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

async fn can_read_pages(
    service: &Service,
    branch: &BranchAddress,
    page_numbers: &[PageNumber],
) -> bool {
    let read = read_uncached_pages(service, branch, page_numbers);
    matches!(time::timeout(PROBE_TIMEOUT, read).await, Ok(Ok(())))
}

/// Fails if this node could not attach the timeline, and still cannot read it. As its owner, it would make
/// the logins through every other node fail too.
pub async fn check_own_reads(
    service: &Service,
    branch: &BranchAddress,
    timeline_id: TimelineId,
) -> Result<()> {
    if service.probe_history.unavailable_timelines.contains_key(&(branch.tenant_id, timeline_id))
        && let Err(error) = read_uncached_pages(service, branch, &[0]).await
        && error.code == ErrorCode::Unavailable
    {
        return Err(error);
    }
    Ok(())
}

async fn read_uncached_pages(
    service: &Service,
    branch: &BranchAddress,
    page_numbers: &[PageNumber],
) -> Result<()> {
    let snapshot = service.client.open_snapshot(branch, Position::Head).await?;
    try_join_all(page_numbers.iter().map(|&number| snapshot.read_page_uncached(number)))
        .await
        .map(drop)
}
