//! Runs blocking jobs in steps, at a bounded rate.

use pagefork_layers::Job;
use pagefork_scheduler::Permit;
use pagefork_types::{Result, TenantId};

use crate::{node::Node, pacer::Pacer};

impl Node {
    /// Runs the blocking `step`, which returns its cost in bytes too, in the turn of `tenant_id`.
    /// Without a tenant, it waits for no turn.
    pub async fn run_step<T: Send + 'static>(
        &self,
        pacer: &Pacer,
        tenant_id: Option<TenantId>,
        step: impl FnOnce() -> Result<(T, u64)> + Send + 'static,
    ) -> Result<T> {
        self.run_admitted_step(pacer, tenant_id, None, step).await
    }

    async fn run_admitted_step<T: Send + 'static>(
        &self,
        pacer: &Pacer,
        tenant_id: Option<TenantId>,
        admission: Option<Permit>,
        step: impl FnOnce() -> Result<(T, u64)> + Send + 'static,
    ) -> Result<T> {
        let step_bytes = self.config.store.step_bytes as u64;
        let slot = match tenant_id {
            Some(id) => Some(self.scheduler.begin_background_step(id, step_bytes).await),
            None => None,
        };
        let (result, cost_bytes) = self.environment.run_blocking(step).await?;
        if let Some(mut slot) = slot {
            slot.admission = admission;
            slot.finish_step(cost_bytes);
        }
        pacer.pay_for_bytes(cost_bytes).await;
        Ok(result)
    }

    /// Returns the finished job. Each step is as in [`Self::run_step`].
    pub async fn run_job<J: Job>(
        &self,
        pacer: &Pacer,
        tenant_id: Option<TenantId>,
        mut job: J,
    ) -> Result<J> {
        let is_flush = std::ptr::eq(pacer, &self.flush_pacer);
        let _flush = tenant_id.filter(|_| is_flush).map(|id| self.scheduler.register_flush(id));
        // A job of one step yields to no flush.
        let mut admission = None;
        loop {
            let is_finished;
            let step = move || {
                let progress = job.run_step()?;
                Ok(((job, progress.is_finished), progress.cost_bytes))
            };
            (job, is_finished) =
                self.run_admitted_step(pacer, tenant_id, admission.take(), step).await?;
            if is_finished {
                return Ok(job);
            }
            if let Some(id) = tenant_id.filter(|_| !is_flush) {
                admission =
                    self.scheduler.yield_to_flushes(id, self.config.store.step_bytes as u64).await;
            }
        }
    }
}
