//! Reads pages into the node's cache in the background. Neither a read nor another prefetch of the branch requests them
//! again meanwhile.

use std::{sync::Arc, time::Duration};

use pagefork_protocol::storage::MAX_PAGES_PER_READ;
use pagefork_store_client::Snapshot;
use pagefork_types::PageNumber;
use parking_lot::Mutex;
use tokio::time::{self, Instant};
use tokio_util::sync::CancellationToken;

use crate::cpu_meter::CpuMeter;

/// With this many requests of a branch in flight, further prefetches are omitted.
const MAX_PENDING_COUNT: usize = 128;
/// A prefetch is bulk work, which can be slow when small reads are not. No read waits for one that is older than this.
const MAX_AWAITED_AGE: Duration = Duration::from_millis(100);

struct Prefetch {
    /// Ascending.
    page_numbers: Vec<PageNumber>,
    start_time: Instant,
    /// Cancelled when the request has ended.
    completion: CancellationToken,
}

#[derive(Default)]
pub(crate) struct PendingPrefetches(Arc<Mutex<Vec<Arc<Prefetch>>>>);

fn find_prefetch(prefetches: &[Arc<Prefetch>], page_number: PageNumber) -> Option<&Arc<Prefetch>> {
    prefetches.iter().find(|it| it.page_numbers.binary_search(&page_number).is_ok())
}

impl PendingPrefetches {
    /// A read that needs the pages reports any error.
    pub fn start_prefetch(
        &self,
        snapshot: &Snapshot,
        meter: &Arc<CpuMeter>,
        mut page_numbers: Vec<PageNumber>,
    ) {
        page_numbers.retain(|&number| snapshot.get_cache_entry(number).is_none());
        page_numbers.sort_unstable();
        let prefetches = &mut *self.0.lock();
        page_numbers.retain(|&number| find_prefetch(prefetches, number).is_none());
        for chunk in
            page_numbers.chunks(MAX_PAGES_PER_READ).take(MAX_PENDING_COUNT - prefetches.len())
        {
            let prefetch = Prefetch {
                page_numbers: chunk.into(),
                start_time: Instant::now(),
                completion: CancellationToken::new(),
            };
            let prefetch = prefetches.push_mut(prefetch.into()).clone();
            let (prefetches, snapshot) = (self.0.clone(), snapshot.clone());
            tokio::spawn(meter.clone().measure_task(async move {
                let _completion_guard = prefetch.completion.drop_guard_ref();
                let _ = snapshot.read_pages(prefetch.page_numbers.clone()).await;
                prefetches.lock().retain(|other| !Arc::ptr_eq(other, &prefetch));
            }));
        }
    }

    /// Returns at once unless a prefetch has the page.
    pub async fn wait_for_page(&self, page_number: PageNumber) {
        let prefetch = find_prefetch(&self.0.lock(), page_number).cloned();
        if let Some(prefetch) = prefetch.filter(|it| it.start_time.elapsed() < MAX_AWAITED_AGE) {
            let deadline = prefetch.start_time + MAX_AWAITED_AGE;
            let _ = time::timeout_at(deadline, prefetch.completion.cancelled()).await;
        }
    }
}
