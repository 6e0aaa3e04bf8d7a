//! Advisory branch locks, granted first come, first served.

use std::collections::{VecDeque, hash_map::Entry};

use pagefork_protocol::lookup::{LOCK_LEASE_DURATION, LockOwner};
use pagefork_types::{Result, TenantId, TimelineId, ensure, error};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::{
    sync::oneshot,
    time::{self, Instant},
};

const MAX_WAITER_COUNT: usize = 10_000;

pub(crate) type LockKey = (TenantId, TimelineId);

#[derive(Default)]
pub(crate) struct LockTable(Mutex<Locks>);

#[derive(Default)]
struct Locks {
    by_key: FxHashMap<LockKey, Lock>,
    /// The lock that each owner holds or waits for.
    keys: FxHashMap<LockOwner, LockKey>,
}

struct Lock {
    holder: LockOwner,
    expires_at: Instant,
    waiters: VecDeque<(LockOwner, oneshot::Sender<()>)>,
}

impl LockTable {
    /// Fails with `LockTimeout` at `deadline`, and with `Unavailable` if the wait is cancelled.
    pub async fn acquire_lock(
        &self,
        key: LockKey,
        owner: LockOwner,
        deadline: Instant,
    ) -> Result<()> {
        let Some(grant) = self.0.lock().request_lock(key, owner)? else { return Ok(()) };
        match time::timeout_at(deadline, grant).await {
            Ok(Ok(())) => Ok(()),
            Ok(Err(_)) => Err(error!(Unavailable, "the wait for the branch lock was cancelled")),
            Err(_) => {
                self.release_lock(owner);
                Err(error!(LockTimeout, "another transaction holds the branch's write lock"))
            }
        }
    }

    pub fn renew_lock(&self, key: LockKey, owner: LockOwner) -> Result<()> {
        ensure!(
            self.0.lock().try_lock(key, owner),
            LockTimeout,
            "the branch lock has passed to another transaction"
        );
        Ok(())
    }

    /// Releases the lock that `owner` holds, or cancels its wait.
    pub fn release_lock(&self, owner: LockOwner) {
        self.0.lock().release_lock(owner);
    }

    pub fn release_expired_locks(&self) {
        let (mut locks, now) = (self.0.lock(), Instant::now());
        let holders: Vec<_> = locks
            .by_key
            .values()
            .filter(|lock| lock.expires_at <= now)
            .map(|lock| lock.holder)
            .collect();
        holders.into_iter().for_each(|holder| locks.release_lock(holder));
    }

    /// Drops every lock and cancels every wait.
    pub fn clear(&self) {
        *self.0.lock() = Locks::default();
    }
}

impl Locks {
    /// Takes or renews the lock, unless another owner holds it.
    fn try_lock(&mut self, key: LockKey, owner: LockOwner) -> bool {
        if self.keys.get(&owner).is_some_and(|previous_key| *previous_key != key) {
            self.release_lock(owner);
        }
        let expires_at = Instant::now() + LOCK_LEASE_DURATION;
        let lock = self.by_key.entry(key).or_insert_with(|| Lock {
            holder: owner,
            expires_at,
            waiters: VecDeque::new(),
        });
        if lock.holder == owner {
            lock.expires_at = expires_at;
            self.keys.insert(owner, key);
        }
        lock.holder == owner
    }

    /// Returns `None` if the lock was granted at once.
    fn request_lock(
        &mut self,
        key: LockKey,
        owner: LockOwner,
    ) -> Result<Option<oneshot::Receiver<()>>> {
        if self.try_lock(key, owner) {
            return Ok(None);
        }
        let waiters = &mut self.by_key.get_mut(&key).expect("another owner holds the lock").waiters;
        ensure!(
            waiters.len() < MAX_WAITER_COUNT,
            LockTimeout,
            "{MAX_WAITER_COUNT} transactions already wait for the branch's write lock"
        );
        let (sender, receiver) = oneshot::channel();
        if self.keys.insert(owner, key).is_some() {
            // A retried request keeps its position in the queue.
            waiters.iter_mut().find(|(waiter, _)| *waiter == owner).expect("the owner waits").1 =
                sender;
        } else {
            waiters.push_back((owner, sender));
        }
        Ok(Some(receiver))
    }

    fn release_lock(&mut self, owner: LockOwner) {
        let Some(Entry::Occupied(mut entry)) =
            self.keys.remove(&owner).map(|key| self.by_key.entry(key))
        else {
            return;
        };
        let lock = entry.get_mut();
        if lock.holder != owner {
            let index = lock.waiters.iter().position(|(waiter, _)| *waiter == owner);
            lock.waiters.remove(index.expect("the owner waits"));
        } else if let Some((waiter, sender)) = lock.waiters.pop_front() {
            (lock.holder, lock.expires_at) = (waiter, Instant::now() + LOCK_LEASE_DURATION);
            // A waiter that has just timed out releases the lock itself.
            let _ = sender.send(());
        } else {
            entry.remove();
        }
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
        let request_lock = |owner| table.0.lock().request_lock(KEY, owner).unwrap();
        assert!(request_lock(1).is_none());
        let [mut second, mut third, mut fourth] =
            [2, 3, 4].map(|owner| request_lock(owner).unwrap());

        table.release_lock(2);
        assert_eq!(second.try_recv(), Err(oneshot::error::TryRecvError::Closed));
        table.release_lock(1);
        assert_eq!(third.try_recv(), Ok(()));

        time::advance(LOCK_LEASE_DURATION / 2).await;
        table.renew_lock(KEY, 3).unwrap();
        time::advance(LOCK_LEASE_DURATION / 2).await;
        table.release_expired_locks();
        assert_eq!(fourth.try_recv(), Err(oneshot::error::TryRecvError::Empty));
        time::advance(LOCK_LEASE_DURATION / 2).await;
        table.release_expired_locks();
        assert_eq!(fourth.try_recv(), Ok(()));
        assert_eq!(table.renew_lock(KEY, 3).unwrap_err().code, ErrorCode::LockTimeout);

        let error =
            table.acquire_lock(KEY, 5, Instant::now() + Duration::from_secs(1)).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::LockTimeout);
        table.release_lock(4);
        let locks = table.0.lock();
        assert!(locks.by_key.is_empty() && locks.keys.is_empty());
    }
}
