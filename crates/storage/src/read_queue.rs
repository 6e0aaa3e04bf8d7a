//! Bounds the page reads that use the disk at once, and admits tenants in turn.

use std::collections::VecDeque;

use pagefork_types::{Result, TenantId, ensure};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;

const MAX_WAITING_READS: usize = 16_384;

#[derive(Default)]
struct QueueState {
    /// No queue is empty.
    tenant_queues: FxHashMap<TenantId, VecDeque<oneshot::Sender<()>>>,
    /// The keys of `tenant_queues`, next first.
    tenant_order: VecDeque<TenantId>,
    waiting_count: usize,
    /// Zero while any read waits.
    free_permit_count: usize,
}

impl QueueState {
    fn take_waiter(&mut self) -> Option<oneshot::Sender<()>> {
        let tenant_id = self.tenant_order.pop_front()?;
        let waiters =
            self.tenant_queues.get_mut(&tenant_id).expect("an ordered tenant has a queue");
        let waiter = waiters.pop_front();
        if waiters.is_empty() {
            self.tenant_queues.remove(&tenant_id);
        } else {
            self.tenant_order.push_back(tenant_id);
        }
        self.waiting_count -= 1;
        waiter
    }
}

pub(crate) struct ReadQueue(Mutex<QueueState>);

pub(crate) struct ReadPermit<'a>(&'a ReadQueue);

impl Drop for ReadPermit<'_> {
    fn drop(&mut self) {
        let mut state = self.0.0.lock();
        if !std::iter::from_fn(|| state.take_waiter()).any(|waiter| waiter.send(()).is_ok()) {
            state.free_permit_count += 1;
        }
    }
}

impl ReadQueue {
    pub fn new(permit_count: usize) -> Self {
        assert!(permit_count > 0, "permit_count must not be 0");
        Self(Mutex::new(QueueState { free_permit_count: permit_count, ..QueueState::default() }))
    }

    /// Fails with `Unavailable` if the tenant already has as many waiting reads as there is room left,
    /// so that the tenant with the most reads is refused first.
    ///
    /// Dropping the future can lose a permit. Request handlers always run to completion.
    pub async fn acquire_permit(&self, tenant_id: TenantId) -> Result<ReadPermit<'_>> {
        if let Some(receiver) = self.join_queue(tenant_id)? {
            receiver.await.expect("the queue outlives its waiters");
        }
        Ok(ReadPermit(self))
    }

    /// Returns `None` if it took a free permit.
    fn join_queue(&self, tenant_id: TenantId) -> Result<Option<oneshot::Receiver<()>>> {
        let mut state = self.0.lock();
        if state.free_permit_count > 0 {
            state.free_permit_count -= 1;
            return Ok(None);
        }
        let tenant_count = state.tenant_queues.get(&tenant_id).map_or(0, VecDeque::len);
        ensure!(
            tenant_count < MAX_WAITING_READS - state.waiting_count,
            Unavailable,
            "tenant_id={tenant_id} has {tenant_count} reads that wait for the disk"
        );
        if tenant_count == 0 {
            state.tenant_order.push_back(tenant_id);
        }
        let (sender, receiver) = oneshot::channel();
        state.tenant_queues.entry(tenant_id).or_default().push_back(sender);
        state.waiting_count += 1;
        Ok(Some(receiver))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn alternate_tenants_and_refuse_the_heaviest() {
        let queue = ReadQueue::new(1);
        assert!(queue.join_queue(TenantId(1)).unwrap().is_none());
        let join_queue = |number| Some((number, queue.join_queue(TenantId(number)).ok()??));
        let mut waiters: Vec<_> = std::iter::from_fn(|| join_queue(1)).collect();
        assert_eq!(waiters.len(), MAX_WAITING_READS / 2);
        waiters.extend([join_queue(2).unwrap(), join_queue(2).unwrap()]);
        for expected_number in [1, 2, 1, 2, 1, 1] {
            drop(ReadPermit(&queue));
            let admitted = waiters
                .iter_mut()
                .find_map(|(number, waiter)| waiter.try_recv().ok().and(Some(*number)));
            assert_eq!(admitted, Some(expected_number));
        }
        drop((waiters, ReadPermit(&queue)));
        assert!(queue.join_queue(TenantId(1)).unwrap().is_none());
    }
}
