//! Charges pooled clients to their tenant and to the node's memory account.
//!
//! Invariant: logins leave a part of the tenant's limit to the statements and buffers of its open clients. A client
//! whose statement does not fit keeps its backend, so a few of those would block all others.

use std::sync::Arc;

use pagefork_scheduler::{
    MemoryShare,
    limiter::{Limit, Limiter, Permit},
};
use pagefork_types::{Result, TenantId, error};

/// A client's state and the buffers of its relay. See journal/decisions/postgres-pooling.md.
const CLIENT_BYTES: usize = 24 << 10;
/// What the owner needs in addition for a client of another query node.
const FORWARDING_BYTES: usize = 24 << 10;
/// Logins leave this fraction of the tenant's limit.
const LOGIN_HEADROOM_DIVISOR: usize = 8;
/// Named statements leave this one. A client has one unnamed statement, which counts like a buffer.
const STATEMENT_HEADROOM_DIVISOR: usize = 32;

#[derive(Clone)]
pub struct PoolMemory(Arc<Limiter>);

impl PoolMemory {
    pub fn new(max_bytes: usize, share: Arc<MemoryShare>) -> Self {
        let limit = Limit {
            unit: "bytes for pooled clients",
            per_tenant: max_bytes / 2,
            per_node: max_bytes,
        };
        Self(Limiter::create_with_share(limit, share))
    }

    pub fn admit_client(&self, tenant_id: TenantId, is_forwarded: bool) -> Result<Permit> {
        let client_bytes = CLIENT_BYTES + usize::from(is_forwarded) * FORWARDING_BYTES;
        let headroom_bytes = self.0.get_limit().per_tenant / LOGIN_HEADROOM_DIVISOR;
        (self.acquire_bytes(tenant_id, client_bytes, headroom_bytes))
            .map_err(|cause| error!(QuotaExceeded, "too many pooled clients: {}", cause.message))
    }

    pub fn acquire_statement_bytes(
        &self,
        tenant_id: TenantId,
        size_bytes: usize,
        is_named: bool,
    ) -> Option<Permit> {
        let headroom_bytes = self.0.get_limit().per_tenant / STATEMENT_HEADROOM_DIVISOR;
        self.acquire_bytes(tenant_id, size_bytes, usize::from(is_named) * headroom_bytes).ok()
    }

    fn acquire_bytes(
        &self,
        tenant_id: TenantId,
        size_bytes: usize,
        headroom_bytes: usize,
    ) -> Result<Permit> {
        let mut permit = self.create_buffer_permit(tenant_id);
        permit.grow_leaving(size_bytes, headroom_bytes)?;
        Ok(permit)
    }

    pub fn create_buffer_permit(&self, tenant_id: TenantId) -> Permit {
        self.0.create_empty_permit(tenant_id)
    }
}
