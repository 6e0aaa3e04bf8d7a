//! Names the query node that commits a contended branch's writes; see [`pagefork_protocol::forwarding`].
//!
//! A branch gets a committer when a node that can forward finds its lock taken. That node is *active* while it
//! holds the lock or waits for it.

use std::time::Duration;

use pagefork_protocol::{
    forwarding::{COMMITTER_EXPIRY, COMMITTER_TIMEOUT, ReplaceCommitter},
    lookup::{LockOwner, LockRequest},
};
use pagefork_types::{NodeId, Result};
use tokio::time::Instant;

use super::{LockKey, LockTable, Locks};

pub(super) struct Committer {
    node_id: NodeId,
    /// That of the node's last request for the lock.
    owner: Option<LockOwner>,
    active_time: Instant,
}

impl LockTable {
    /// Returns the committer if the requesting node should forward to it. Otherwise like [`Self::try_new_lock`].
    pub fn lock_or_redirect(&self, key: LockKey, request: LockRequest) -> Result<Option<NodeId>> {
        if let Some(node_id) = request.node_id {
            let mut locks = self.locks.lock();
            let committer_id = locks.find_active_committer(key, COMMITTER_EXPIRY);
            if committer_id.is_some_and(|id| id != node_id) {
                // An earlier copy of the request may have been granted.
                locks.release_lock(request.owner);
                return Ok(committer_id);
            }
        }
        self.try_new_lock(key, request.owner, request.node_id).map(|()| None)
    }

    pub fn replace_committer(&self, request: ReplaceCommitter) -> NodeId {
        let ReplaceCommitter { tenant_id, timeline_id, previous_id, node_id, is_forced } = request;
        let (mut locks, key) = (self.locks.lock(), (tenant_id, timeline_id));
        let committer_id = match locks.find_active_committer(key, COMMITTER_EXPIRY) {
            Some(id) if id != previous_id => Some(id),
            _ => locks.find_active_committer(key, COMMITTER_TIMEOUT).filter(|_| !is_forced),
        };
        committer_id.unwrap_or_else(|| {
            let committer = Committer { node_id, owner: None, active_time: Instant::now() };
            locks.committers.insert(key, committer);
            node_id
        })
    }
}

impl Locks {
    /// Returns the committer if it has been active within `max_idle_duration`.
    fn find_active_committer(&self, key: LockKey, max_idle_duration: Duration) -> Option<NodeId> {
        let (committer, now) = (self.committers.get(&key)?, Instant::now());
        let has_lease = |owner| {
            self.by_key.get(&key).is_some_and(|lock| {
                lock.holder == Some(owner)
                    || lock.waiters.iter().any(|it| it.owner == owner && it.expires_at > now)
            })
        };
        (now - committer.active_time < max_idle_duration || committer.owner.is_some_and(has_lease))
            .then_some(committer.node_id)
    }

    pub(super) fn record_lock_request(
        &mut self,
        key: LockKey,
        owner: LockOwner,
        node_id: Option<NodeId>,
        is_granted: bool,
    ) {
        let Some(node_id) = node_id else { return };
        let committer_id = self.find_active_committer(key, COMMITTER_EXPIRY);
        if committer_id.map_or(!is_granted, |id| id == node_id) {
            let committer = Committer { node_id, owner: Some(owner), active_time: Instant::now() };
            self.committers.insert(key, committer);
        }
    }

    /// Precedes the release of the lock or the wait of `owner`, unless its lease has expired.
    pub(super) fn record_release(&mut self, owner: LockOwner) {
        let committer = self.keys.get(&owner).and_then(|key| self.committers.get_mut(key));
        if let Some(committer) = committer.filter(|it| it.owner == Some(owner)) {
            committer.active_time = Instant::now();
        }
    }

    pub(super) fn remove_expired_committers(&mut self) {
        let is_expired =
            |key: &LockKey| self.find_active_committer(*key, COMMITTER_EXPIRY).is_none();
        for key in Vec::from_iter(self.committers.keys().copied().filter(is_expired)) {
            self.committers.remove(&key);
        }
    }
}

#[cfg(test)]
mod tests {
    use pagefork_types::{TenantId, TimelineId};
    use tokio::time;

    use super::*;

    const KEY: LockKey = (TenantId(1), TimelineId(1));

    #[tokio::test(start_paused = true)]
    async fn name_a_committer_at_a_conflict_and_replace_an_inactive_one() {
        let table = LockTable::default();
        let request_lock = |owner, node_id: Option<_>| {
            let request = LockRequest {
                owner,
                timeout: Duration::ZERO,
                node_id: node_id.map(NodeId),
                commit_lsn: None,
            };
            table.lock_or_redirect(KEY, request).ok().map(|id| id.map(|id| id.0))
        };
        let replace_committer = |previous_id, node_id, is_forced| {
            let (previous_id, node_id) = (NodeId(previous_id), NodeId(node_id));
            let (tenant_id, timeline_id) = KEY;
            table
                .replace_committer(ReplaceCommitter {
                    tenant_id,
                    timeline_id,
                    previous_id,
                    node_id,
                    is_forced,
                })
                .0
        };
        assert_eq!(request_lock(10, Some(1)), Some(None));
        assert_eq!(request_lock(20, Some(2)), None);
        table.release_lock(10);
        assert_eq!(request_lock(11, Some(1)), Some(Some(2)));
        assert_eq!(request_lock(12, None), Some(None));
        table.release_lock(12);

        assert_eq!(request_lock(21, Some(2)), Some(None));
        time::advance(COMMITTER_EXPIRY).await;
        assert_eq!(replace_committer(2, 1, false), 2);
        table.release_lock(21);
        assert_eq!(replace_committer(2, 1, false), 2);
        time::advance(COMMITTER_TIMEOUT).await;
        assert_eq!(replace_committer(2, 1, false), 1);
        assert_eq!(replace_committer(2, 3, true), 1);
        assert_eq!(replace_committer(1, 3, true), 3);

        time::advance(COMMITTER_EXPIRY).await;
        table.release_expired_locks();
        assert!(table.locks.lock().committers.is_empty());
        assert_eq!(request_lock(13, Some(1)), Some(None));
    }
}
