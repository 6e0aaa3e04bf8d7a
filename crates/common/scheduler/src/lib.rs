//! Divides shared resources between tenants. This crate performs no I/O.
//!
//! [`TokenBucket`] limits one tenant's rate. [`FairQueue`] orders the requests of many tenants by
//! the cost that each tenant has caused, and [`FairSemaphore`] grants permits in that order.
//! [`TenantCache`] divides cache space, and [`limiter::Limiter`] a share of a [`MemoryAccount`].
//! In an overload, [`ForkAdmission`] and [`PageReadAdmission`] refuse new jobs, and [`MemoryQueue`]
//! delays statements until their memory is free. [`TimedRequest`] measures what a request waits for.

mod adaptive_rate;
mod fair_queue;
mod fair_semaphore;
mod fork_admission;
pub mod limiter;
mod memory_account;
mod memory_queue;
mod page_read_admission;
mod stage_times;
mod stage_totals;
mod stages;
mod tenant_cache;
mod token_bucket;

pub use fair_queue::{FairQueue, Priority, QueueFull, QueueLimits};
pub use fair_semaphore::{FairSemaphore, Permit, PermitRequest, SemaphoreConfig};
pub use fork_admission::{ForkAdmission, ReadLoad};
pub use memory_account::{AccountLimits, MemoryAccount, MemoryClass, MemoryShare, Refusal};
pub use memory_queue::{
    MemoryQueue, MemoryQueueConfig, MemoryRequestKind, MemoryUsage, ReservationId,
};
pub use page_read_admission::PageReadAdmission;
pub use stage_times::{Stage, StageTimes};
pub use stage_totals::{RequestKind, StageTotal, list_stage_totals, record_request};
pub use stages::{StageFuture, StageFutureExt, StageMark, TimedRequest};
pub use tenant_cache::TenantCache;
pub use token_bucket::TokenBucket;

/// Whether a node protects tenants from each other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Isolation {
    #[default]
    Enabled,
    /// Queues are first in, first out, and no rate or connection quota applies. It gains nothing,
    /// and lets one tenant stall all others. Use it only as the control run of a benchmark
    /// (journal/decisions/quotas.md).
    Disabled,
}

impl Isolation {
    pub fn is_enabled(self) -> bool {
        self == Self::Enabled
    }
}
