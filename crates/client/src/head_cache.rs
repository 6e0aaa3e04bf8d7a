//! The heads of one partition as of a position in its leader's changes.

use std::hash::BuildHasher;

use pagefork_protocol::{
    lookup::{HeadChange, HeadChanges, HeadCursor, OpenSnapshot, SnapshotInfo},
    tenant::Principal,
};
use pagefork_types::{Lsn, TenantId, TimelineId};
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::tenant_view::SharedTenantView;

const MAX_HEAD_COUNT: usize = 4096;

struct CachedHead {
    name: String,
    principal: Principal,
    info: SnapshotInfo,
    min_lsn: Lsn,
    /// Keeps the tenant's view, which is complete up to `info.lsn`, from being replaced.
    _view: SharedTenantView,
}

#[derive(Default)]
pub(crate) struct HeadCache {
    pub cursor: HeadCursor,
    heads: FxHashMap<(TenantId, TimelineId), CachedHead>,
    /// By the hash of the tenant and the name.
    timeline_ids: FxHashMap<u64, TimelineId>,
}

fn hash_name(request: &OpenSnapshot) -> u64 {
    FxBuildHasher.hash_one((request.tenant_id, &request.branch))
}

impl HeadCache {
    pub fn get_head(&self, request: &OpenSnapshot) -> Option<SnapshotInfo> {
        let timeline_id = *self.timeline_ids.get(&hash_name(request))?;
        let head = self.heads.get(&(request.tenant_id, timeline_id))?;
        let is_valid = head.info.lsn >= head.min_lsn
            && head.principal == request.principal
            && head.name == request.branch;
        is_valid.then_some(head.info)
    }

    /// `info` must be the head at `self.cursor`.
    pub fn add_head(&mut self, request: OpenSnapshot, info: SnapshotInfo, view: SharedTenantView) {
        if self.timeline_ids.len().max(self.heads.len()) >= MAX_HEAD_COUNT {
            self.heads.clear();
            self.timeline_ids.clear();
        }
        self.timeline_ids.insert(hash_name(&request), info.timeline.id);
        let OpenSnapshot { tenant_id, principal, branch: name, .. } = request;
        let head = CachedHead { name, principal, info, min_lsn: info.lsn, _view: view };
        self.heads.insert((tenant_id, info.timeline.id), head);
    }

    pub fn add_commit(&mut self, tenant_id: TenantId, info: &SnapshotInfo) {
        let head = self.heads.get_mut(&(tenant_id, info.timeline.id));
        if let Some(head) = head.filter(|head| head.info.lsn < info.lsn) {
            (head.info.lsn, head.info.attributes) = (info.lsn, info.attributes);
        }
    }

    /// `update` answers a request that carried `start`.
    pub fn apply_changes(&mut self, start: HeadCursor, update: HeadChanges) {
        let is_adjacent =
            start.feed_id == self.cursor.feed_id && start.change_count <= self.cursor.change_count;
        let Some(changes) = update.changes.filter(|_| is_adjacent) else {
            self.heads.clear();
            self.cursor = update.end;
            return;
        };
        for HeadChange { tenant_id, timeline_id, min_lsn } in changes {
            let key = (tenant_id, timeline_id);
            match min_lsn {
                Some(lsn) => self
                    .heads
                    .get_mut(&key)
                    .into_iter()
                    .for_each(|head| head.min_lsn = head.min_lsn.max(lsn)),
                None => drop(self.heads.remove(&key)),
            }
        }
        self.cursor.change_count = self.cursor.change_count.max(update.end.change_count);
    }
}
