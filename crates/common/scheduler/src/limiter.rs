//! Divides a resource of one node, such as memory, between tenants.
//!
//! Invariants:
//! - No tenant holds more than `per_tenant`, and all together hold no more than `per_node`.
//! - A heavy tenant cannot grow into the last quarter of `per_node`. Heavy tenants therefore cannot
//!   make a light one fail, however many they are.
//! - Any other tenant leaves 8 times what it already holds, so that many that are almost heavy cannot
//!   fill that quarter either.

use std::sync::Arc;

use bytes::Bytes;
use pagefork_types::{Result, TenantId, ensure, error};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::{MemoryClass, MemoryShare, MemoryUsage, Refusal};

const SHARD_COUNT: usize = 32;
/// A tenant is heavy if it holds more than this fraction of `per_node`.
const HEAVY_TENANT_DIVISOR: usize = 32;
const RESERVE_DIVISOR: usize = 4;

#[derive(Clone, Copy)]
pub struct Limit {
    /// Follows an amount in an error message.
    pub unit: &'static str,
    pub per_tenant: usize,
    pub per_node: usize,
}

impl Limit {
    /// Returns the usage above which a tenant is heavy.
    pub fn get_heavy_tenant_threshold(&self) -> usize {
        self.per_node / HEAVY_TENANT_DIVISOR
    }

    /// Returns the part of `per_node` into which heavy tenants can grow.
    pub fn get_heavy_tenants_limit(&self) -> usize {
        self.per_node - self.per_node / RESERVE_DIVISOR
    }
}

/// Counts the use of one resource on this node. A tenant that uses none has no entry.
pub struct Limiter {
    limit: Limit,
    node_usage: Arc<MemoryShare>,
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
        Self::create_with_share(limit, Arc::default())
    }

    /// The share's account can refuse a permit too.
    pub fn create_with_share(limit: Limit, node_usage: Arc<MemoryShare>) -> Arc<Self> {
        Arc::new(Self { limit, node_usage, tenant_usage: Default::default() })
    }

    pub fn create_empty_permit(self: &Arc<Self>, tenant_id: TenantId) -> Permit {
        Permit { limiter: self.clone(), tenant_id, amount: 0 }
    }

    pub fn acquire_permit(self: &Arc<Self>, tenant_id: TenantId, amount: usize) -> Result<Permit> {
        let mut permit = self.create_empty_permit(tenant_id);
        permit.grow_to(amount)?;
        Ok(permit)
    }

    pub fn get_limit(&self) -> Limit {
        self.limit
    }

    fn get_shard(&self, tenant_id: TenantId) -> &Mutex<FxHashMap<TenantId, usize>> {
        &self.tenant_usage[tenant_id.0 as usize % SHARD_COUNT]
    }
}

impl MemoryUsage for Limiter {
    fn get_node_bytes(&self) -> usize {
        self.node_usage.get_used_bytes()
    }

    fn get_tenant_bytes(&self, tenant_id: TenantId) -> usize {
        *self.get_shard(tenant_id).lock().get(&tenant_id).unwrap_or(&0)
    }
}

impl Permit {
    pub fn get_amount(&self) -> usize {
        self.amount
    }

    /// Returns the amount of all tenants' permits.
    pub fn get_node_usage(&self) -> usize {
        self.limiter.get_node_bytes()
    }

    /// Returns the amount of all permits of this one's tenant.
    pub fn get_tenant_usage(&self) -> usize {
        self.limiter.get_tenant_bytes(self.tenant_id)
    }

    /// Has no effect if the permit already holds `amount`, or if it fails.
    pub fn grow_to(&mut self, amount: usize) -> Result<()> {
        self.grow_leaving(amount, 0)
    }

    /// Like [`Self::grow_to`], but leaves `headroom` of the tenant's limit to its other permits.
    pub fn grow_leaving(&mut self, amount: usize, headroom: usize) -> Result<()> {
        if amount <= self.amount {
            return Ok(());
        }
        let increase = amount - self.amount;
        let Limit { unit, per_tenant, mut per_node } = self.limiter.limit;
        let per_tenant = per_tenant - headroom;
        let mut shard = self.limiter.get_shard(self.tenant_id).lock();
        let tenant_usage = shard.get(&self.tenant_id).unwrap_or(&0) + increase;
        ensure!(
            tenant_usage <= per_tenant,
            QuotaExceeded,
            "the tenant has reached its limit of {per_tenant} {unit} on this query node"
        );
        let class = if tenant_usage > self.limiter.limit.get_heavy_tenant_threshold() {
            per_node = self.limiter.limit.get_heavy_tenants_limit();
            MemoryClass::Heavy
        } else {
            per_node -= (tenant_usage - increase) * (HEAVY_TENANT_DIVISOR / RESERVE_DIVISOR);
            MemoryClass::Light
        };
        let result = self.limiter.node_usage.try_add_bytes(increase, per_node, class);
        result.map_err(|refusal| match refusal {
            Refusal::ShareLimit => {
                error!(Unavailable, "this query node has reached its limit of {per_node} {unit}")
            }
            Refusal::AccountLimit => {
                error!(
                    Unavailable,
                    "this query node's memory budget has no room for {increase} {unit}"
                )
            }
        })?;
        shard.insert(self.tenant_id, tenant_usage);
        self.amount = amount;
        Ok(())
    }

    /// Has no effect if the permit holds no more than `amount`.
    pub fn shrink_to(&mut self, amount: usize) {
        if amount >= self.amount {
            return;
        }
        let decrease = std::mem::replace(&mut self.amount, amount) - amount;
        self.limiter.node_usage.remove_bytes(decrease);
        let mut shard = self.limiter.get_shard(self.tenant_id).lock();
        let usage = shard.get_mut(&self.tenant_id).expect("a tenant with a permit has an entry");
        *usage -= decrease;
        if *usage == 0 {
            shard.remove(&self.tenant_id);
        }
    }

    /// Returns `bytes`, which hold this permit until their last clone is dropped.
    pub fn attach_to_bytes(self, bytes: Bytes) -> Bytes {
        struct ChargedBytes {
            bytes: Bytes,
            _permit: Permit,
        }

        impl AsRef<[u8]> for ChargedBytes {
            fn as_ref(&self) -> &[u8] {
                &self.bytes
            }
        }

        Bytes::from_owner(ChargedBytes { bytes, _permit: self })
    }

    /// Moves the whole amount to a new permit.
    pub fn take_amount(&mut self) -> Self {
        let amount = std::mem::take(&mut self.amount);
        Self { limiter: self.limiter.clone(), tenant_id: self.tenant_id, amount }
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}

#[cfg(test)]
mod tests {
    use pagefork_types::ErrorCode;

    use super::*;

    #[test]
    fn leave_room_when_many_tenants_are_almost_heavy() {
        let limiter = Limiter::new(Limit { unit: "bytes", per_tenant: 1600, per_node: 3200 });
        let mut permits: Vec<_> =
            (0..40).map(|id| limiter.create_empty_permit(TenantId(id))).collect();
        for amount in 1..=100 {
            permits.iter_mut().for_each(|permit| drop(permit.grow_to(amount)));
        }
        let mut light_permit = limiter.acquire_permit(TenantId(99), 10).unwrap();
        light_permit.grow_to(20).unwrap();
    }

    #[test]
    fn serve_light_tenants_after_heavy_ones_are_refused() {
        let limiter = Limiter::new(Limit { unit: "bytes", per_tenant: 160, per_node: 320 });
        let mut first = limiter.acquire_permit(TenantId(1), 160).unwrap();
        assert_eq!(first.grow_to(161).unwrap_err().code, ErrorCode::QuotaExceeded);
        let mut second = limiter.acquire_permit(TenantId(2), 80).unwrap();
        assert_eq!(second.grow_to(81).unwrap_err().code, ErrorCode::Unavailable);
        let light_permits: Vec<_> =
            (3..).map_while(|id| limiter.acquire_permit(TenantId(id), 10).ok()).collect();
        assert_eq!(light_permits.len(), 8);

        drop(first.take_amount());
        second.grow_to(160).unwrap();
        drop((first, second, light_permits));
        assert_eq!(limiter.node_usage.get_used_bytes(), 0);
        assert!(limiter.tenant_usage.iter().all(|shard| shard.lock().is_empty()));
    }
}
