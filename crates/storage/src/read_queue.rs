//! Runs the reads that need the disk on a bounded number of threads, taking tenants in turn.
//!
//! A worker keeps taking reads until the queue is empty, so a busy node wakes no thread to start one.

use std::{collections::VecDeque, sync::Arc};

use pagefork_platform::Environment;
use pagefork_types::{Result, TenantId, ensure, error};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;

const MAX_QUEUED_READS: usize = 16_384;

type QueuedRead = Box<dyn FnOnce() + Send>;

#[derive(Default)]
struct QueueState {
    /// No queue is empty.
    tenant_queues: FxHashMap<TenantId, VecDeque<QueuedRead>>,
    /// The keys of `tenant_queues`, next first.
    tenant_order: VecDeque<TenantId>,
    read_count: usize,
    worker_count: usize,
}

impl QueueState {
    /// Returns `None`, and counts the calling worker as ended, if the queue is empty.
    fn take_read(&mut self) -> Option<QueuedRead> {
        let Some(tenant_id) = self.tenant_order.pop_front() else {
            self.worker_count -= 1;
            return None;
        };
        let reads = self.tenant_queues.get_mut(&tenant_id).expect("an ordered tenant has a queue");
        let read = reads.pop_front();
        if reads.is_empty() {
            self.tenant_queues.remove(&tenant_id);
        } else {
            self.tenant_order.push_back(tenant_id);
        }
        self.read_count -= 1;
        read
    }
}

pub(crate) struct ReadQueue {
    environment: Environment,
    max_worker_count: usize,
    state: Arc<Mutex<QueueState>>,
}

impl ReadQueue {
    pub fn new(environment: Environment, max_worker_count: usize) -> Self {
        assert!(max_worker_count > 0, "max_worker_count must not be 0");
        Self { environment, max_worker_count, state: Arc::default() }
    }

    /// Fails with `Unavailable` if the tenant already has as many queued reads as there is room left,
    /// so that the tenant with the most reads is refused first.
    pub async fn run_read<T: Send + 'static>(
        &self,
        tenant_id: TenantId,
        read: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T> {
        let (sender, receiver) = oneshot::channel();
        if self.queue_read(tenant_id, Box::new(move || drop(sender.send(read()))))? {
            let state = self.state.clone();
            self.environment.blocking_executor.spawn_job(Box::new(move || {
                let take_read = || state.lock().take_read();
                std::iter::from_fn(take_read).for_each(|read| read());
            }));
        }
        receiver.await.map_err(|_| error!(Internal, "a disk read ended without a result"))
    }

    /// Returns whether the caller must start a worker.
    fn queue_read(&self, tenant_id: TenantId, read: QueuedRead) -> Result<bool> {
        let mut state = self.state.lock();
        let queued_count = state.tenant_queues.get(&tenant_id).map_or(0, VecDeque::len);
        ensure!(
            queued_count < MAX_QUEUED_READS - state.read_count,
            Unavailable,
            "tenant_id={tenant_id} has {queued_count} disk reads queued"
        );
        if queued_count == 0 {
            state.tenant_order.push_back(tenant_id);
        }
        state.tenant_queues.entry(tenant_id).or_default().push_back(read);
        state.read_count += 1;
        let needs_worker = state.worker_count < self.max_worker_count;
        state.worker_count += usize::from(needs_worker);
        Ok(needs_worker)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn alternate_tenants_and_refuse_the_heaviest() {
        let queue = ReadQueue::new(Environment::from_os(), 1);
        let order = Arc::new(Mutex::new(Vec::new()));
        let queue_read = |number| {
            let order = order.clone();
            queue.queue_read(TenantId(number), Box::new(move || order.lock().push(number)))
        };
        let accepted_count = (0..MAX_QUEUED_READS).filter(|_| queue_read(1).is_ok()).count();
        assert_eq!(accepted_count, MAX_QUEUED_READS / 2);
        assert_eq!([queue_read(2), queue_read(2)], [Ok(false), Ok(false)]);
        std::iter::from_fn(|| queue.state.lock().take_read()).for_each(|read| read());
        assert_eq!(order.lock()[..6], [1, 2, 1, 2, 1, 1]);
        assert_eq!(queue_read(1), Ok(true));
    }
}
