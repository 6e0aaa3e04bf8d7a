//! Bounds the sum of a node's buffers. Each kind of buffer has a [`MemoryShare`], whose own limit may assume that
//! the others are empty. The node's cache gets what the shares leave.
//!
//! Invariant: the account has granted each share at least what it uses, and at most three steps more. So most
//! changes touch only the share's own counter.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use tokio::sync::watch;

/// A request is refused if the grants of all shares would then exceed the limit of its class.
#[derive(Clone, Copy, Debug)]
pub struct AccountLimits {
    pub spillable_bytes: usize,
    pub heavy_bytes: usize,
    pub light_bytes: usize,
    /// Each grant is a multiple of it.
    pub step_bytes: usize,
}

#[derive(Clone, Copy)]
pub enum MemoryClass {
    /// Its user writes to a file instead, so a refusal fails nothing.
    Spillable,
    /// Its tenant already holds much of the share.
    Heavy,
    Light,
    /// It is already allocated, so it is never refused.
    Allocated,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Refusal {
    ShareLimit,
    AccountLimit,
}

/// Clones share the state.
#[derive(Clone, Debug)]
pub struct MemoryAccount {
    limits: AccountLimits,
    granted_bytes: watch::Sender<usize>,
}

/// The default one belongs to no account.
#[derive(Debug, Default)]
pub struct MemoryShare {
    used_bytes: AtomicUsize,
    /// Changes only under the account's lock.
    granted_bytes: AtomicUsize,
    account: Option<MemoryAccount>,
}

impl MemoryAccount {
    pub fn new(limits: AccountLimits) -> Self {
        Self { limits, granted_bytes: watch::Sender::new(0) }
    }

    pub fn create_share(&self) -> Arc<MemoryShare> {
        Arc::new(MemoryShare { account: Some(self.clone()), ..Default::default() })
    }

    /// Follows the sum of all grants.
    pub fn watch_granted_bytes(&self) -> watch::Receiver<usize> {
        self.granted_bytes.subscribe()
    }

    /// Makes the share's grant match its use. Returns false if that exceeds the limit of `class`.
    #[cold]
    fn adjust_grant(&self, share: &MemoryShare, class: MemoryClass) -> bool {
        let max_bytes = match class {
            MemoryClass::Spillable => self.limits.spillable_bytes,
            MemoryClass::Heavy => self.limits.heavy_bytes,
            MemoryClass::Light => self.limits.light_bytes,
            MemoryClass::Allocated => usize::MAX,
        };
        self.granted_bytes.send_if_modified(|total_bytes| {
            let old_bytes = share.granted_bytes.load(Relaxed);
            let new_bytes = share.get_used_bytes().next_multiple_of(self.limits.step_bytes);
            let new_total_bytes = *total_bytes - old_bytes + new_bytes;
            let is_granted = new_bytes <= old_bytes || new_total_bytes <= max_bytes;
            if is_granted {
                *total_bytes = new_total_bytes;
                share.granted_bytes.store(new_bytes, Relaxed);
            }
            is_granted
        })
    }
}

impl MemoryShare {
    pub fn get_used_bytes(&self) -> usize {
        self.used_bytes.load(Relaxed)
    }

    /// `max_bytes` bounds the share. Has no effect if it fails.
    pub fn try_add_bytes(
        &self,
        added_bytes: usize,
        max_bytes: usize,
        class: MemoryClass,
    ) -> Result<(), Refusal> {
        let add_bytes = |used_bytes| Some(used_bytes + added_bytes).filter(|&it| it <= max_bytes);
        let old_bytes = (self.used_bytes.try_update(Relaxed, Relaxed, add_bytes))
            .map_err(|_| Refusal::ShareLimit)?;
        if let Some(account) = &self.account
            && old_bytes + added_bytes > self.granted_bytes.load(Relaxed)
            && !account.adjust_grant(self, class)
        {
            self.remove_bytes(added_bytes);
            return Err(Refusal::AccountLimit);
        }
        Ok(())
    }

    pub fn add_allocated_bytes(&self, added_bytes: usize) {
        self.try_add_bytes(added_bytes, usize::MAX, MemoryClass::Allocated)
            .expect("neither limit applies");
    }

    pub fn remove_bytes(&self, removed_bytes: usize) {
        let used_bytes = self.used_bytes.fetch_sub(removed_bytes, Relaxed) - removed_bytes;
        if let Some(account) = &self.account
            && used_bytes + 3 * account.limits.step_bytes < self.granted_bytes.load(Relaxed)
        {
            account.adjust_grant(self, MemoryClass::Spillable);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{iter, thread};

    use super::{MemoryClass::*, *};

    const LIMITS: AccountLimits =
        AccountLimits { spillable_bytes: 400, heavy_bytes: 800, light_bytes: 1000, step_bytes: 10 };

    fn fill_share(share: &MemoryShare, class: MemoryClass) -> usize {
        iter::from_fn(|| share.try_add_bytes(1, 600, class).ok()).count()
    }

    #[test]
    fn refuse_each_class_at_its_own_sum() {
        let account = MemoryAccount::new(LIMITS);
        let [first, second] = [(); 2].map(|()| account.create_share());
        assert_eq!(fill_share(&first, Spillable), 400);
        assert_eq!(fill_share(&second, Heavy), 400);
        assert_eq!(fill_share(&second, Light), 200);
        assert_eq!(second.try_add_bytes(1, 600, Light), Err(Refusal::ShareLimit));
        assert_eq!(first.try_add_bytes(1, 600, Light), Err(Refusal::AccountLimit));
        first.add_allocated_bytes(95);
        assert_eq!(*account.watch_granted_bytes().borrow(), 1100);

        second.remove_bytes(600);
        assert_eq!(fill_share(&first, Light), 105);
    }

    #[test]
    fn return_the_grants_after_concurrent_use() {
        let account = MemoryAccount::new(LIMITS);
        let shares = [(); 2].map(|()| account.create_share());
        thread::scope(|scope| {
            for share in shares.iter().cycle().take(6) {
                scope.spawn(|| {
                    for _ in 0..200 {
                        share.remove_bytes(fill_share(share, Light));
                        assert!(*account.watch_granted_bytes().borrow() <= LIMITS.light_bytes);
                    }
                });
            }
        });
        assert!(*account.watch_granted_bytes().borrow() <= 2 * 3 * LIMITS.step_bytes);
    }
}
