//! Writes the dirty pages beyond the memory budget to the node's disk. A stalled disk delays only the
//! requests that add such pages, and holds one blocking thread for each branch.

use pagefork_pagefs::Domain;
use tokio::task;

use crate::{branch::Branch, pinning::leave_pinned_thread};

impl Branch {
    /// Returns once the pages are within the budget, the disk has refused them, or the branch is fenced.
    pub async fn spill_pages(&self) {
        if self.state.lock().file_system.needs_spill() {
            leave_pinned_thread().await;
            self.fenced.run_until_cancelled(self.write_batches()).await;
        }
    }

    async fn write_batches(&self) {
        let _guard = self.spill_lock.lock().await;
        for domain in Domain::ALL {
            loop {
                let Some(mut batch) = self.state.lock().file_system.begin_spill(domain) else {
                    break;
                };
                let write = task::spawn_blocking(|| (batch.write_pages(), batch));
                // It fails only while the runtime shuts down.
                let Ok((is_written, batch)) = write.await else { return };
                self.state.lock().file_system.end_spill(domain, batch);
                if !is_written {
                    break;
                }
            }
        }
    }
}
