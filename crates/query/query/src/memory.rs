//! Divides a query node's memory budget. See journal/decisions/query-memory-account.md.
//!
//! Invariant: the fixed parts, the page cache and the grants of the account add up to at most the budget, unless
//! connections alone exceed it, or it is too small for the largest request.

use std::{fmt, sync::Arc};

use pagefork_hrana::create_memory_limit;
use pagefork_scheduler::{AccountLimits, MemoryAccount, MemoryShare};
use pagefork_store_client::Client;
use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, EncodeMetric},
    metrics::{MetricType, gauge::ConstGauge},
};

/// The other constants count these parts of the budget.
const PART_COUNT: u64 = 32;
/// The page cache's indexes take 3, SQLite's idle connections 3, and comparisons of branches 1.
const FIXED_PARTS: u64 = 7;
pub const PAGE_CACHE_PARTS: u64 = 12;
const MIN_PAGE_CACHE_PARTS: u64 = 2;
/// Heavy tenants leave these to the others.
const RESERVED_PARTS: u64 = 3;
// The limits of single shares. The account bounds their sum.
pub const SQLITE_PARTS: u64 = 12;
pub const POSTGRES_PAGE_PARTS: u64 = 12;
pub const POSTGRES_POOL_PARTS: u64 = 18;
pub const REQUEST_PARTS: u64 = 5;
const STEPS_PER_PART: u64 = 16;

#[derive(Clone, Debug)]
pub struct NodeMemory {
    pub budget_bytes: u64,
    account: MemoryAccount,
    pub connections: Arc<MemoryShare>,
    pub postgres_pages: Arc<MemoryShare>,
    pub postgres_pools: Arc<MemoryShare>,
    pub requests: Arc<MemoryShare>,
    pub sqlite: Arc<MemoryShare>,
}

/// Returns the sum of the grants above which the page cache shrinks.
fn get_uncontended_bytes(budget_bytes: u64) -> u64 {
    budget_bytes / PART_COUNT * (PART_COUNT - FIXED_PARTS - PAGE_CACHE_PARTS)
}

fn create_limits(budget_bytes: u64) -> AccountLimits {
    let part_bytes = budget_bytes / PART_COUNT;
    let request_bytes = part_bytes * REQUEST_PARTS;
    let extra_bytes = create_memory_limit(request_bytes).per_node as u64 - request_bytes;
    let light_bytes = part_bytes * (PART_COUNT - FIXED_PARTS - MIN_PAGE_CACHE_PARTS) + extra_bytes;
    AccountLimits {
        spillable_bytes: get_uncontended_bytes(budget_bytes) as usize,
        heavy_bytes: (light_bytes - part_bytes * RESERVED_PARTS) as usize,
        light_bytes: light_bytes as usize,
        step_bytes: (part_bytes / STEPS_PER_PART).max(1) as usize,
    }
}

fn get_cache_capacity(budget_bytes: u64, max_cache_bytes: u64, granted_bytes: u64) -> u64 {
    let excess_bytes = granted_bytes.saturating_sub(get_uncontended_bytes(budget_bytes));
    (max_cache_bytes.saturating_sub(excess_bytes))
        .max(max_cache_bytes / PAGE_CACHE_PARTS * MIN_PAGE_CACHE_PARTS)
}

impl NodeMemory {
    pub fn new(budget_bytes: u64) -> Self {
        let account = MemoryAccount::new(create_limits(budget_bytes));
        let [connections, postgres_pages, postgres_pools, requests, sqlite] =
            std::array::from_fn(|_| account.create_share());
        Self {
            budget_bytes,
            account,
            connections,
            postgres_pages,
            postgres_pools,
            requests,
            sqlite,
        }
    }

    pub fn get_part_bytes(&self, part_count: u64) -> u64 {
        self.budget_bytes / PART_COUNT * part_count
    }

    /// Evicts in a task of its own, because a share can grow while its user holds locks.
    pub async fn resize_page_cache(self, client: Client, max_cache_bytes: u64) {
        let (mut grants, mut old_bytes) = (self.account.watch_granted_bytes(), max_cache_bytes);
        while grants.changed().await.is_ok() {
            let granted_bytes = *grants.borrow_and_update() as u64;
            let new_bytes = get_cache_capacity(self.budget_bytes, max_cache_bytes, granted_bytes);
            if std::mem::replace(&mut old_bytes, new_bytes) != new_bytes {
                client.set_cache_capacity(new_bytes);
            }
        }
    }
}

impl Collector for NodeMemory {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let (name, help) = ("pagefork_query_memory_bytes", "Memory that is charged to the budget");
        let mut encoder = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
        for (name, share) in [
            ("connections", &self.connections),
            ("postgres_pages", &self.postgres_pages),
            ("postgres_pools", &self.postgres_pools),
            ("requests", &self.requests),
            ("sqlite", &self.sqlite),
        ] {
            ConstGauge::new(share.get_used_bytes() as i64)
                .encode(encoder.encode_family(&[("share", name)])?)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::iter;

    use pagefork_scheduler::MemoryClass;

    use super::*;

    #[test]
    fn stay_within_the_budget_while_all_shares_fill() {
        let memory = NodeMemory::new(1 << 30);
        let max_cache_bytes = memory.get_part_bytes(PAGE_CACHE_PARTS);
        let mut cache_bytes = max_cache_bytes;
        for (share, part_count, class) in [
            (&memory.postgres_pages, POSTGRES_PAGE_PARTS, MemoryClass::Spillable),
            (&memory.sqlite, SQLITE_PARTS, MemoryClass::Heavy),
            (&memory.requests, REQUEST_PARTS, MemoryClass::Light),
        ] {
            let max_bytes = memory.get_part_bytes(part_count) as usize;
            for () in iter::from_fn(|| share.try_add_bytes(1 << 20, max_bytes, class).ok()) {
                let granted_bytes = *memory.account.watch_granted_bytes().borrow() as u64;
                cache_bytes =
                    get_cache_capacity(memory.budget_bytes, max_cache_bytes, granted_bytes);
                let total_bytes = memory.get_part_bytes(FIXED_PARTS) + cache_bytes + granted_bytes;
                assert!(total_bytes <= memory.budget_bytes, "total_bytes={total_bytes}");
            }
        }
        assert_eq!(memory.requests.get_used_bytes() as u64, memory.get_part_bytes(RESERVED_PARTS));
        assert_eq!(cache_bytes, memory.get_part_bytes(MIN_PAGE_CACHE_PARTS));
    }
}
