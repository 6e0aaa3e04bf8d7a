//! Advisory branch locks, granted first come, first served.
//!
//! Invariant: a waiter has a lease too, and a grant does not extend it. However many waiters a failed
//! client leaves, they delay other writers for at most one `LOCK_LEASE_DURATION` after its failure.

mod committers;
mod node_leases;

use std::{collections::VecDeque, time::Duration};

use pagefork_protocol::lookup::{LOCK_LEASE_DURATION, LockOwner};
use pagefork_types::{Error, NodeId, Result, TenantId, TimelineId, ensure, error};
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::{
    sync::oneshot,
    time::{self, Instant},
};

use self::{committers::Committer, node_leases::NodeLeaseTable};

const MAX_WAITER_COUNT: usize = 10_000;
/// A holder renews its lock within this time after an election.
const RESERVATION_DURATION: Duration = Duration::from_millis(1500);

pub(crate) type LockKey = (TenantId, TimelineId);

/// What the query nodes hold in one term of a partition's leader.
#[derive(Default)]
pub(crate) struct LockTable {
    locks: Mutex<Locks>,
    pub node_leases: NodeLeaseTable,
}

#[derive(Default)]
struct Locks {
    by_key: FxHashMap<LockKey, Lock>,
    /// The lock that each owner holds or waits for.
    keys: FxHashMap<LockOwner, LockKey>,
    /// Until this time, a holder from the previous term may not have renewed its lock yet.
    reservation_end: Option<Instant>,
    /// The locks that were granted or reserved before `reservation_end`.
    known_keys: FxHashSet<LockKey>,
    committers: FxHashMap<LockKey, Committer>,
}

struct Lock {
    /// `None` while the lock is reserved for its holder from the previous term.
    holder: Option<LockOwner>,
    expires_at: Instant,
    waiters: VecDeque<Waiter>,
}

struct Waiter {
    owner: LockOwner,
    expires_at: Instant,
    grant: oneshot::Sender<()>,
}

impl Lock {
    fn find_waiter_index(&self, owner: LockOwner) -> usize {
        self.waiters.iter().position(|waiter| waiter.owner == owner).expect("the owner waits")
    }
}

fn create_timeout_error() -> Error {
    error!(LockTimeout, "another transaction holds the branch's write lock")
}

impl LockTable {
    /// Fails with `LockTimeout` at `deadline`, and with `Unavailable` if the wait is cancelled.
    pub async fn acquire_lock(
        &self,
        key: LockKey,
        owner: LockOwner,
        deadline: Instant,
    ) -> Result<()> {
        let Some(grant) = self.locks.lock().request_lock(key, owner)? else { return Ok(()) };
        match time::timeout_at(deadline, grant).await {
            Ok(Ok(())) => Ok(()),
            Ok(Err(_)) => Err(error!(Unavailable, "the wait for the branch lock was cancelled")),
            Err(_) => {
                self.release_lock(owner);
                Err(create_timeout_error())
            }
        }
    }

    /// Takes or renews a lock that `owner` was granted before, also if it is reserved. Fails with `LockTimeout` if
    /// another owner holds it.
    pub fn try_lock(&self, key: LockKey, owner: LockOwner) -> Result<()> {
        let mut locks = self.locks.lock();
        if !locks.keys.contains_key(&owner)
            && let Some(lock) = locks.by_key.get_mut(&key)
        {
            lock.holder.get_or_insert(owner);
        }
        locks.try_lock(key, owner).then_some(()).ok_or_else(create_timeout_error)
    }

    /// Like [`Self::try_lock`], for a new transaction. It also fails if the lock is reserved.
    pub fn try_new_lock(
        &self,
        key: LockKey,
        owner: LockOwner,
        node_id: Option<NodeId>,
    ) -> Result<()> {
        let mut locks = self.locks.lock();
        let is_granted = locks.try_lock(key, owner);
        locks.record_lock_request(key, owner, node_id, is_granted);
        is_granted.then_some(()).ok_or_else(create_timeout_error)
    }

    /// Extends the lease of a waiter, which may have been granted the lock meanwhile.
    pub fn renew_wait(&self, owner: LockOwner) -> Result<()> {
        let Locks { by_key, keys, .. } = &mut *self.locks.lock();
        let lock = (keys.get(&owner).and_then(|key| by_key.get_mut(key)))
            .ok_or_else(|| error!(LockTimeout, "owner={owner} does not wait for a branch lock"))?;
        let expires_at = Instant::now() + LOCK_LEASE_DURATION;
        if lock.holder == Some(owner) {
            lock.expires_at = expires_at;
        } else {
            let index = lock.find_waiter_index(owner);
            lock.waiters[index].expires_at = expires_at;
        }
        Ok(())
    }

    /// Releases the lock that `owner` holds, or cancels its wait.
    pub fn release_lock(&self, owner: LockOwner) {
        let mut locks = self.locks.lock();
        locks.record_release(owner);
        locks.release_lock(owner);
    }

    pub fn release_expired_locks(&self) {
        let (mut locks, now) = (self.locks.lock(), Instant::now());
        let expired_locks = locks.by_key.iter().filter(|(_, lock)| lock.expires_at <= now);
        for key in Vec::from_iter(expired_locks.map(|(&key, _)| key)) {
            locks.pass_lock(key);
        }
        locks.remove_expired_committers();
    }

    /// Ends the reservation of a lock, because its holder has committed.
    pub fn end_reservation(&self, key: LockKey) {
        let mut locks = self.locks.lock();
        locks.record_known_key(key);
        if locks.by_key.get(&key).is_some_and(|lock| lock.holder.is_none()) {
            locks.pass_lock(key);
        }
    }

    pub fn list_holders(&self, tenant_id: TenantId) -> Vec<(TimelineId, LockOwner)> {
        let locks = self.locks.lock();
        let tenant_locks = locks.by_key.iter().filter(|(key, _)| key.0 == tenant_id);
        tenant_locks.filter_map(|(key, lock)| Some((key.1, lock.holder?))).collect()
    }

    /// Drops the tenant's locks, and cancels their waits.
    pub fn remove_tenant(&self, tenant_id: TenantId) {
        let Locks { by_key, keys, .. } = &mut *self.locks.lock();
        by_key.retain(|key, _| key.0 != tenant_id);
        keys.retain(|_, key| key.0 != tenant_id);
    }

    /// Fails the waiting requests, so that their clients find the leader again. Each keeps its position.
    pub fn interrupt_waits(&self) {
        for waiter in self.locks.lock().by_key.values_mut().flat_map(|lock| &mut lock.waiters) {
            waiter.grant = oneshot::channel().0;
        }
    }

    /// Extends the lease of every holder and waiter by the `duration` in which none could renew it.
    pub fn extend_leases(&self, duration: time::Duration) {
        for lock in self.locks.lock().by_key.values_mut() {
            lock.expires_at += duration;
            lock.waiters.iter_mut().for_each(|waiter| waiter.expires_at += duration);
        }
    }

    /// Drops every lock, and cancels every wait. It starts a term, in which the previous leader's holders may return.
    pub fn clear(&self, may_have_holders: bool) {
        let reservation_end = may_have_holders.then(|| Instant::now() + RESERVATION_DURATION);
        *self.locks.lock() = Locks { reservation_end, ..Default::default() };
    }
}

impl Locks {
    /// Returns `reservation_end` if that has not passed, and this term has not seen `key` before.
    fn record_known_key(&mut self, key: LockKey) -> Option<Instant> {
        if self.reservation_end.take_if(|time| *time <= Instant::now()).is_some() {
            self.known_keys = FxHashSet::default();
        }
        self.reservation_end.filter(|_| self.known_keys.insert(key))
    }

    /// Takes or renews the lock, unless another owner holds it.
    fn try_lock(&mut self, key: LockKey, owner: LockOwner) -> bool {
        if self.keys.get(&owner).is_some_and(|previous_key| *previous_key != key) {
            self.release_lock(owner);
        }
        let expires_at = Instant::now() + LOCK_LEASE_DURATION;
        self.record_known_key(key);
        let lock = self.by_key.entry(key).or_insert_with(|| Lock {
            holder: Some(owner),
            expires_at,
            waiters: VecDeque::new(),
        });
        if lock.holder == Some(owner) {
            lock.expires_at = expires_at;
            self.keys.insert(owner, key);
        }
        lock.holder == Some(owner)
    }

    /// Returns `None` if the lock was granted at once.
    fn request_lock(
        &mut self,
        key: LockKey,
        owner: LockOwner,
    ) -> Result<Option<oneshot::Receiver<()>>> {
        // A client waits only after it has found the lock taken, so a previous leader has granted an unknown one.
        if let Some(expires_at) = self.record_known_key(key) {
            self.by_key.insert(key, Lock { holder: None, expires_at, waiters: VecDeque::new() });
        }
        if self.try_lock(key, owner) {
            return Ok(None);
        }
        let lock = self.by_key.get_mut(&key).expect("another owner holds the lock");
        ensure!(
            lock.waiters.len() < MAX_WAITER_COUNT,
            LockTimeout,
            "{MAX_WAITER_COUNT} transactions already wait for the branch's write lock"
        );
        let (grant, receiver) = oneshot::channel();
        let waiter = Waiter { owner, expires_at: Instant::now() + LOCK_LEASE_DURATION, grant };
        if self.keys.insert(owner, key).is_some() {
            // A retried request keeps its position in the queue.
            let index = lock.find_waiter_index(owner);
            lock.waiters[index] = waiter;
        } else {
            lock.waiters.push_back(waiter);
        }
        Ok(Some(receiver))
    }

    fn release_lock(&mut self, owner: LockOwner) {
        let Some(key) = self.keys.remove(&owner) else { return };
        match self.by_key.get_mut(&key) {
            Some(lock) if lock.holder != Some(owner) => {
                lock.waiters.remove(lock.find_waiter_index(owner));
            }
            _ => self.pass_lock(key),
        }
    }

    /// Takes the lock from its holder, and grants it to the next waiter.
    fn pass_lock(&mut self, key: LockKey) {
        let Some(lock) = self.by_key.get_mut(&key) else { return };
        if let Some(holder) = lock.holder {
            self.keys.remove(&holder);
        }
        while let Some(waiter) = lock.waiters.pop_front() {
            if waiter.expires_at > Instant::now() {
                (lock.holder, lock.expires_at) = (Some(waiter.owner), waiter.expires_at);
                // A waiter that has just timed out releases the lock itself.
                let _ = waiter.grant.send(());
                return;
            }
            // This cancels the wait. A client that is still running requests the lock again.
            self.keys.remove(&waiter.owner);
        }
        self.by_key.remove(&key);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use pagefork_types::ErrorCode;

    use super::*;

    const KEY: LockKey = (TenantId(1), TimelineId(1));

    #[tokio::test(start_paused = true)]
    async fn grant_in_arrival_order_and_expire_abandoned_locks() {
        let table = LockTable::default();
        let request_lock = |owner| table.locks.lock().request_lock(KEY, owner).unwrap();
        assert!(request_lock(1).is_none());
        let [mut second, mut third, mut fourth] =
            [2, 3, 4].map(|owner| request_lock(owner).unwrap());

        table.release_lock(2);
        assert_eq!(second.try_recv(), Err(oneshot::error::TryRecvError::Closed));
        table.release_lock(1);
        assert_eq!(third.try_recv(), Ok(()));

        time::advance(LOCK_LEASE_DURATION / 2).await;
        table.try_lock(KEY, 3).unwrap();
        time::advance(LOCK_LEASE_DURATION / 2).await;
        table.renew_wait(4).unwrap();
        table.release_expired_locks();
        assert_eq!(fourth.try_recv(), Err(oneshot::error::TryRecvError::Empty));
        time::advance(LOCK_LEASE_DURATION / 2).await;
        table.release_expired_locks();
        assert_eq!(fourth.try_recv(), Ok(()));
        assert_eq!(table.try_lock(KEY, 3).unwrap_err().code, ErrorCode::LockTimeout);

        let error =
            table.acquire_lock(KEY, 5, Instant::now() + Duration::from_secs(1)).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::LockTimeout);
        table.release_lock(4);
        let locks = table.locks.lock();
        assert!(locks.by_key.is_empty() && locks.keys.is_empty());
    }
}
