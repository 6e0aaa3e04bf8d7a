//! The limits that docs/clients.md states, and the accounting of those that tenants share.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use pagefork_types::{Result, TenantId, ensure, error};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

const MIB: usize = 1024 * 1024;

/// Of an HTTP body or a WebSocket message.
pub const MAX_REQUEST_BYTES: usize = 16 * MIB;
/// What a WebSocket may send up to the end of its first hello message.
pub const MAX_UNAUTHENTICATED_BYTES: usize = 32 * 1024;
/// Of a response, or of the part of a cursor that is buffered.
pub const MAX_RESPONSE_BYTES: usize = 32 * MIB;
/// Pipeline requests and batch steps together, in one HTTP body or WebSocket message.
pub const MAX_OPERATION_COUNT: usize = 100_000;
/// Per HTTP stream or per WebSocket.
pub const MAX_STORED_SQL_COUNT: usize = 1024;
pub const MAX_STREAMS_PER_SOCKET: usize = 256;
/// A WebSocket is not read while this many of its requests are unanswered.
pub const MAX_REQUESTS_PER_SOCKET: usize = 256;
/// Per tenant and node: idle HTTP streams outside a transaction that no baton can describe.
pub const MAX_IDLE_PINNED_STREAMS: usize = 256;

/// Applies to an open transaction, and to a cursor that its client does not read.
pub const TRANSACTION_IDLE_TIMEOUT: Duration = Duration::from_secs(90);
/// Applies to the streams that [`MAX_IDLE_PINNED_STREAMS`] counts.
pub const PINNED_STREAM_IDLE_TIMEOUT: Duration = Duration::from_secs(3600);

/// What a request is charged in addition to its length. It covers a response of this size, and
/// makes [`MEMORY_LIMIT`] bound the number of requests too.
pub const REQUEST_OVERHEAD_BYTES: usize = 16 * 1024;

pub const STREAM_LIMIT: Limit =
    Limit { unit: "open streams and WebSockets", per_tenant: 4096, per_node: 32_768 };
pub const MEMORY_LIMIT: Limit = Limit {
    unit: "bytes of requests, responses and stored SQL",
    per_tenant: 256 * MIB,
    per_node: 2048 * MIB,
};

const SHARD_COUNT: usize = 32;

pub struct Limit {
    unit: &'static str,
    per_tenant: usize,
    per_node: usize,
}

/// Counts the use of one resource on this node. A tenant that uses none has no entry.
pub struct Limiter {
    limit: Limit,
    node_usage: AtomicUsize,
    tenant_usage: [Mutex<FxHashMap<TenantId, usize>>; SHARD_COUNT],
}

/// An amount of a resource, released on drop.
pub struct Permit {
    limiter: Arc<Limiter>,
    tenant_id: TenantId,
    amount: usize,
}

impl Limiter {
    pub fn new(limit: Limit) -> Arc<Self> {
        Arc::new(Self { limit, node_usage: AtomicUsize::new(0), tenant_usage: Default::default() })
    }

    pub fn create_empty_permit(self: &Arc<Self>, tenant_id: TenantId) -> Permit {
        Permit { limiter: self.clone(), tenant_id, amount: 0 }
    }

    pub fn acquire_permit(self: &Arc<Self>, tenant_id: TenantId, amount: usize) -> Result<Permit> {
        let mut permit = self.create_empty_permit(tenant_id);
        permit.grow_to(amount)?;
        Ok(permit)
    }

    fn get_shard(&self, tenant_id: TenantId) -> &Mutex<FxHashMap<TenantId, usize>> {
        &self.tenant_usage[tenant_id.0 as usize % SHARD_COUNT]
    }
}

impl Permit {
    /// Has no effect if the permit already holds `amount`.
    pub fn grow_to(&mut self, amount: usize) -> Result<()> {
        if amount <= self.amount {
            return Ok(());
        }
        let increase = amount - self.amount;
        let Limit { unit, per_tenant, per_node } = self.limiter.limit;
        let mut shard = self.limiter.get_shard(self.tenant_id).lock();
        let tenant_usage = shard.get(&self.tenant_id).unwrap_or(&0) + increase;
        ensure!(
            tenant_usage <= per_tenant,
            QuotaExceeded,
            "the tenant has reached its limit of {per_tenant} {unit} on this query node"
        );
        let add_increase = |usage| Some(usage + increase).filter(|&usage| usage <= per_node);
        self.limiter
            .node_usage
            .fetch_update(Ordering::Relaxed, Ordering::Relaxed, add_increase)
            .map_err(|_| {
                error!(Unavailable, "this query node has reached its limit of {per_node} {unit}")
            })?;
        shard.insert(self.tenant_id, tenant_usage);
        self.amount = amount;
        Ok(())
    }

    /// Moves the whole amount to a new permit.
    pub fn take_amount(&mut self) -> Self {
        let amount = std::mem::take(&mut self.amount);
        Self { limiter: self.limiter.clone(), tenant_id: self.tenant_id, amount }
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        if self.amount == 0 {
            return;
        }
        self.limiter.node_usage.fetch_sub(self.amount, Ordering::Relaxed);
        let mut shard = self.limiter.get_shard(self.tenant_id).lock();
        let usage = shard.get_mut(&self.tenant_id).expect("a tenant with a permit has an entry");
        *usage -= self.amount;
        if *usage == 0 {
            shard.remove(&self.tenant_id);
        }
    }
}

#[cfg(test)]
mod tests {
    use pagefork_types::ErrorCode;

    use super::*;

    #[test]
    fn enforce_tenant_and_node_limits() {
        let limiter = Limiter::new(Limit { unit: "bytes", per_tenant: 10, per_node: 15 });
        let mut permit = limiter.acquire_permit(TenantId(1), 10).unwrap();
        assert_eq!(permit.grow_to(11).unwrap_err().code, ErrorCode::QuotaExceeded);
        let mut other_permit = limiter.acquire_permit(TenantId(2), 5).unwrap();
        assert_eq!(other_permit.grow_to(6).unwrap_err().code, ErrorCode::Unavailable);

        drop(permit.take_amount());
        other_permit.grow_to(10).unwrap();
        drop((permit, other_permit));
        assert_eq!(limiter.node_usage.load(Ordering::Relaxed), 0);
        assert!(limiter.tenant_usage.iter().all(|shard| shard.lock().is_empty()));
    }
}
