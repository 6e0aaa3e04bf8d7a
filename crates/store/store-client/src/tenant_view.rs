//! What this node knows about each tenant: segment placement and recent changes.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use pagefork_protocol::lookup::{SegmentInfo, TenantUpdate, TimelineEvent, WrittenPages};
use pagefork_types::{Lsn, PageRange, SegmentIndex, TenantId, TimelineId};
use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use crate::{
    change_index::{ChangeIndex, PagePosition},
    page_cache::PageCache,
};

/// A view without a snapshot or an update for this long is dropped before the map of views grows. Its
/// tenant may have been purged.
const IDLE_TIMEOUT: Duration = Duration::from_secs(3600);

pub(crate) type SharedTenantView = Arc<RwLock<TenantView>>;

#[derive(Default)]
pub(crate) struct TenantView {
    /// `changes` has been given the tenant's events up to this LSN.
    pub known_lsn: Lsn,
    /// `segments` is complete up to this LSN, which is at least `known_lsn`.
    pub segment_lsn: Lsn,
    pub segments: FxHashMap<SegmentIndex, SegmentInfo>,
    pub changes: ChangeIndex,
    update_time: Option<Instant>,
    /// Held while written pages are requested, so that concurrent misses send one request.
    pub written_pages_lock: Arc<tokio::sync::Mutex<()>>,
}

impl TenantView {
    fn add_changes(&mut self, update: TenantUpdate, mut evict_page: impl FnMut(PagePosition)) {
        if update.last_lsn > self.segment_lsn {
            self.segments.extend(update.segments.into_iter().map(|it| (it.index, it)));
            (self.segment_lsn, self.update_time) = (update.last_lsn, Some(Instant::now()));
        }
        for event in update.events {
            // A repeated event could revive a removed timeline.
            let is_repeated = match &event {
                TimelineEvent::Created(link) => link.id.0 <= self.known_lsn.0,
                TimelineEvent::Committed { lsn, .. } => *lsn <= self.known_lsn,
                TimelineEvent::Removed(_) => false,
            };
            if !is_repeated {
                self.changes.apply_event(event, &mut evict_page);
            }
        }
    }
}

pub(crate) struct TenantViews {
    views: RwLock<FxHashMap<TenantId, SharedTenantView>>,
    index_bytes: AtomicUsize,
    max_index_bytes: usize,
    eviction_lock: Mutex<()>,
}

impl TenantViews {
    pub fn new(max_index_bytes: usize) -> Self {
        Self {
            views: RwLock::default(),
            index_bytes: AtomicUsize::new(0),
            max_index_bytes,
            eviction_lock: Mutex::new(()),
        }
    }

    pub fn get_view(&self, tenant_id: TenantId) -> SharedTenantView {
        let view = self.views.read().get(&tenant_id).cloned();
        view.unwrap_or_else(|| {
            let mut views = self.views.write();
            if views.len() == views.capacity() {
                views.retain(|_, view| !self.release_if_idle(view));
                let view_count = views.len();
                views.reserve(view_count);
            }
            views.entry(tenant_id).or_default().clone()
        })
    }

    fn release_if_idle(&self, view: &SharedTenantView) -> bool {
        let is_idle = Arc::strong_count(view) == 1
            && view.read().update_time.is_none_or(|time| time.elapsed() >= IDLE_TIMEOUT);
        if is_idle {
            self.modify_view(view, std::mem::take);
        }
        is_idle
    }

    /// `update` must answer a request that carried a `known_lsn` of this `view`.
    pub fn apply_update(
        &self,
        tenant_id: TenantId,
        view: &SharedTenantView,
        update: TenantUpdate,
        cache: &PageCache,
    ) {
        let known_lsn = view.read().known_lsn;
        if update.last_lsn <= known_lsn {
            return;
        }
        for event in &update.events {
            if let TimelineEvent::Committed { timeline_id, lsn, writes, .. } = event
                && *lsn > known_lsn
            {
                cache.add_writes(tenant_id, *timeline_id, *lsn, writes);
            }
        }
        let mut evicted_pages = Vec::new();
        self.modify_view(view, |view| {
            let last_lsn = update.last_lsn;
            view.add_changes(update, |position| evicted_pages.push(position));
            view.known_lsn = view.known_lsn.max(last_lsn);
        });
        for position in evicted_pages {
            cache.remove(&(tenant_id, position));
        }
        self.enforce_budget();
    }

    /// `update` has only commits of one timeline. It must answer a commit or a wait for a lock that carried
    /// a `segment_lsn` or `known_lsn` of this `view`.
    pub fn apply_commit_update(&self, view: &SharedTenantView, update: TenantUpdate) {
        self.modify_view(view, |view| view.add_changes(update, |_| ()));
        self.enforce_budget();
    }

    /// See [`ChangeIndex::narrow_last_commit`].
    pub fn narrow_last_commit(
        &self,
        view: &SharedTenantView,
        timeline_id: TimelineId,
        lsn: Lsn,
        ranges: &[PageRange],
    ) {
        self.modify_view(view, |view| view.changes.narrow_last_commit(timeline_id, lsn, ranges));
        self.enforce_budget();
    }

    pub fn add_written_pages(&self, view: &SharedTenantView, timelines: Vec<WrittenPages>) {
        self.modify_view(view, |view| {
            timelines.into_iter().rev().for_each(|pages| view.changes.add_written_pages(pages))
        });
        self.enforce_budget();
    }

    fn modify_view<T>(
        &self,
        view: &SharedTenantView,
        modify: impl FnOnce(&mut TenantView) -> T,
    ) -> T {
        let mut view = view.write();
        let previous_bytes = view.changes.get_size_bytes();
        let output = modify(&mut view);
        let added_bytes = view.changes.get_size_bytes().wrapping_sub(previous_bytes);
        self.index_bytes.fetch_add(added_bytes, Ordering::Relaxed);
        output
    }

    /// Evicts the largest indexes if all together exceed the budget.
    fn enforce_budget(&self) {
        if self.index_bytes.load(Ordering::Relaxed) <= self.max_index_bytes {
            return;
        }
        let Some(_guard) = self.eviction_lock.try_lock() else { return };
        let mut views: Vec<_> = self.views.read().values().cloned().collect();
        views.sort_by_cached_key(|view| view.read().changes.get_size_bytes());
        while self.index_bytes.load(Ordering::Relaxed) > self.max_index_bytes / 4 * 3
            && let Some(view) = views.pop()
        {
            self.modify_view(&view, |view| std::mem::take(&mut view.changes));
        }
    }
}

#[cfg(test)]
mod tests {
    use pagefork_protocol::retention::TimelineLink;

    use super::*;
    use crate::page_cache::create_page_cache;

    #[tokio::test]
    async fn receive_the_events_that_a_commit_skipped_and_keep_its_segments() {
        let (views, cache) = (TenantViews::new(usize::MAX), create_page_cache(1 << 20));
        let (view, index) = (views.get_view(TenantId(1)), SegmentIndex(0));
        let create_update = |lsn, timeline_id| TenantUpdate {
            last_lsn: lsn,
            generation: 0,
            segments: vec![SegmentInfo {
                index,
                last_write_lsn: lsn,
                replicas: Default::default(),
            }],
            events: vec![TimelineEvent::Committed {
                timeline_id,
                base_lsn: Lsn(3),
                lsn,
                pages: Default::default(),
                ranges: Vec::new(),
                writes: Default::default(),
            }],
        };
        views.apply_commit_update(&view, create_update(Lsn(9), TimelineId(1)));
        views.apply_update(TenantId(1), &view, create_update(Lsn(8), TimelineId(2)), &cache);
        let view = view.read();
        assert_eq!((view.known_lsn, view.segments[&index].last_write_lsn), (Lsn(8), Lsn(9)));
        let change_lsns = [1, 2].map(|id| view.changes.get_last_change_lsn(TimelineId(id)));
        assert_eq!(change_lsns, [Some(Lsn(9)), Some(Lsn(8))]);
    }

    #[tokio::test(start_paused = true)]
    async fn drop_only_idle_views() {
        let (views, cache) = (TenantViews::new(usize::MAX), create_page_cache(1 << 20));
        let update_view = |tenant_id| {
            let view = views.get_view(TenantId(tenant_id));
            let link = TimelineLink { id: TimelineId(1), parent_id: None, fork_lsn: Lsn::ZERO };
            let events = vec![TimelineEvent::Created(link)];
            let update = TenantUpdate { last_lsn: Lsn(1), events, ..TenantUpdate::default() };
            views.apply_update(TenantId(tenant_id), &view, update, &cache);
            view
        };
        let view_in_use = update_view(0);
        let view_bytes = views.index_bytes.load(Ordering::Relaxed);
        for tenant_id in 1..10_000 {
            tokio::time::advance(IDLE_TIMEOUT / 10).await;
            update_view(tenant_id);
        }
        let view_count = views.views.read().len();
        assert!((11..100).contains(&view_count), "view_count={view_count}");
        assert_eq!(views.index_bytes.load(Ordering::Relaxed), view_count * view_bytes);
        assert!(Arc::ptr_eq(&view_in_use, &views.get_view(TenantId(0))));
    }
}
