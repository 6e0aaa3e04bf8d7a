//! Orders the polls of tasks on one runtime thread.
//!
//! Polls pass without a lock until together they have used [`IO_INTERVAL`]. One task then lets the
//! runtime poll its sockets, and the others queue by their tenant's cost meanwhile. I/O and a light
//! tenant therefore wait for one slice, however many tasks are runnable.

use std::{
    cell::OnceCell,
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use pagefork_scheduler::{
    FairSemaphore, Isolation, Permit, PermitRequest, Priority, SemaphoreConfig,
};
use pagefork_types::TenantId;

use super::MAX_WAITER_COUNT;

const IO_INTERVAL: Duration = Duration::from_micros(500);

/// Shared only with the tasks that a runtime moves to another thread while they wait.
pub(super) struct RuntimeGate {
    semaphore: FairSemaphore,
    /// The tasks that hold or wait for `semaphore`.
    queued_count: AtomicUsize,
    nanos_since_io: AtomicU64,
}

thread_local! {
    static GATE: OnceCell<Arc<RuntimeGate>> = const { OnceCell::new() };
}

/// The right to poll one task.
pub(super) struct Turn {
    gate: Arc<RuntimeGate>,
    is_queued: bool,
    permit: Option<Permit>,
}

impl RuntimeGate {
    pub async fn wait_for_turn(
        isolation: Isolation,
        tenant_id: TenantId,
        priority: Priority,
    ) -> Turn {
        let create_gate = || {
            let semaphore =
                FairSemaphore::new(SemaphoreConfig::new(isolation, 1, MAX_WAITER_COUNT));
            Arc::new(Self { semaphore, queued_count: 0.into(), nanos_since_io: 0.into() })
        };
        let gate = GATE.with(|gate| gate.get_or_init(create_gate).clone());
        let is_queued = gate.is_io_due() || gate.queued_count.load(Relaxed) > 0;
        let mut turn = Turn { gate, is_queued, permit: None };
        if is_queued {
            turn.gate.queued_count.fetch_add(1, Relaxed);
            let request = PermitRequest::new(tenant_id, priority, 0);
            turn.permit = turn.gate.semaphore.acquire_permit(request).await.ok();
            if turn.gate.is_io_due() {
                // Tokio polls its sockets and timers before it resumes a task that yielded.
                tokio::task::yield_now().await;
                turn.gate.nanos_since_io.store(0, Relaxed);
            }
        }
        turn
    }

    fn is_io_due(&self) -> bool {
        self.nanos_since_io.load(Relaxed) >= IO_INTERVAL.as_nanos() as u64
    }
}

impl Turn {
    pub fn finish_poll(mut self, duration: Duration) {
        self.gate.nanos_since_io.fetch_add(duration.as_nanos() as u64, Relaxed);
        if let Some(permit) = &mut self.permit {
            permit.add_cost(duration.as_micros() as u64);
        }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        if self.is_queued {
            self.gate.queued_count.fetch_sub(1, Relaxed);
        }
    }
}
