//! Start-time fair queueing between tenants.
//!
//! Each tenant has a start tag, which grows by the cost of its items. The tenant with the lowest tag
//! is served next. A tenant that was idle starts at the tag of the item served last, so it precedes
//! every tenant above its share, and cannot save up credit.

use std::collections::{BTreeMap, VecDeque};

use pagefork_types::{Error, ErrorCode, TenantId};
use rustc_hash::FxHashMap;

use crate::Isolation;

/// A tenant's `Low` item is served after at most this many of its `High` items.
const MAX_HIGH_PRIORITY_RUN: u32 = 8;
const MIN_PRUNE_THRESHOLD: usize = 64;

/// The order of items within one tenant. It has no effect on other tenants.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// For example, work on a protected branch.
    High,
    Low,
}

impl Priority {
    pub fn from_protection(is_protected: bool) -> Self {
        if is_protected { Self::High } else { Self::Low }
    }
}

/// A tenant is refused once it occupies as much of a limit as is still free. The heaviest tenant is
/// therefore refused first, and a tenant with no queued item only when `max_item_count` is reached.
#[derive(Clone, Copy, Debug)]
pub struct QueueLimits {
    pub max_item_count: usize,
    pub max_cost: u64,
}

impl QueueLimits {
    pub const fn from_item_count(max_item_count: usize) -> Self {
        Self { max_item_count, max_cost: u64::MAX }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct QueueFull {
    pub tenant_id: TenantId,
    /// The tenant's queued items.
    pub item_count: usize,
}

impl From<QueueFull> for Error {
    fn from(QueueFull { tenant_id, item_count }: QueueFull) -> Self {
        let message = format!(
            "the node is overloaded, and tenant_id={tenant_id} has {item_count} queued requests"
        );
        Error::new(ErrorCode::Unavailable, message)
    }
}

struct TenantQueue<T> {
    start_tag: u128,
    /// Orders tenants with equal tags by arrival.
    sequence_number: u64,
    /// Costs and items, indexed by `Priority`.
    items: [VecDeque<(u64, T)>; 2],
    queued_cost: u64,
    high_priority_run: u32,
}

impl<T> TenantQueue<T> {
    fn get_item_count(&self) -> usize {
        self.items[0].len() + self.items[1].len()
    }

    fn get_next_priority(&self) -> Priority {
        let [high_items, low_items] = &self.items;
        let is_low_next = !low_items.is_empty()
            && (high_items.is_empty() || self.high_priority_run >= MAX_HIGH_PRIORITY_RUN);
        if is_low_next { Priority::Low } else { Priority::High }
    }

    fn pop_item(&mut self) -> (u64, T) {
        let priority = self.get_next_priority();
        let has_skipped_low =
            priority == Priority::High && !self.items[Priority::Low as usize].is_empty();
        self.high_priority_run = if has_skipped_low { self.high_priority_run + 1 } else { 0 };
        self.items[priority as usize].pop_front().expect("an ordered tenant has an item")
    }
}

/// A tenant's items of one priority leave in the order of their arrival. The unit of cost is the
/// caller's choice.
pub struct FairQueue<T> {
    isolation: Isolation,
    limits: QueueLimits,
    /// The start tag of the item served last. No tenant with an item has a lower tag.
    virtual_time: u128,
    /// The tenants that have items or a tag above `virtual_time`, and others until they are pruned.
    tenants: FxHashMap<TenantId, TenantQueue<T>>,
    /// The tenants that have items, by start tag and sequence number.
    tenant_order: BTreeMap<(u128, u64), TenantId>,
    next_sequence_number: u64,
    item_count: usize,
    queued_cost: u64,
    prune_threshold: usize,
}

impl<T> FairQueue<T> {
    pub fn new(isolation: Isolation, limits: QueueLimits) -> Self {
        Self {
            isolation,
            limits,
            virtual_time: 0,
            tenants: FxHashMap::default(),
            tenant_order: BTreeMap::new(),
            next_sequence_number: 0,
            item_count: 0,
            queued_cost: 0,
            prune_threshold: MIN_PRUNE_THRESHOLD,
        }
    }

    pub fn get_item_count(&self) -> usize {
        self.item_count
    }

    pub fn is_empty(&self) -> bool {
        self.item_count == 0
    }

    /// Queues `item`. Its `cost` is charged when it is popped, and counts as at least 1.
    pub fn push_item(
        &mut self,
        tenant_id: TenantId,
        priority: Priority,
        cost: u64,
        item: T,
    ) -> Result<(), QueueFull> {
        let free_item_count = self.limits.max_item_count - self.item_count;
        let free_cost = self.limits.max_cost.saturating_sub(self.queued_cost);
        let priority = if self.isolation.is_enabled() { priority } else { Priority::High };
        let (key, sequence_number) = (self.get_key(tenant_id), self.take_sequence_number());
        let cost = cost.max(1);
        let tenant = self.get_tenant(key);
        let item_count = tenant.get_item_count();
        if item_count >= free_item_count || (item_count > 0 && tenant.queued_cost >= free_cost) {
            return Err(QueueFull { tenant_id, item_count });
        }
        tenant.items[priority as usize].push_back((cost, item));
        tenant.queued_cost += cost;
        if item_count == 0 {
            tenant.sequence_number = sequence_number;
            let start_tag = tenant.start_tag;
            self.tenant_order.insert((start_tag, sequence_number), key);
        }
        self.item_count += 1;
        self.queued_cost += cost;
        Ok(())
    }

    /// Like [`Self::push_item`] with `Priority::High`, but `item` precedes the tenant's other items of that priority.
    pub fn push_first_item(
        &mut self,
        tenant_id: TenantId,
        cost: u64,
        item: T,
    ) -> Result<(), QueueFull> {
        self.push_item(tenant_id, Priority::High, cost, item)?;
        if self.isolation.is_enabled() {
            self.get_tenant(tenant_id).items[Priority::High as usize].rotate_right(1);
        }
        Ok(())
    }

    /// Returns the item that [`Self::pop_item`] would remove.
    pub fn peek_item(&self) -> Option<&T> {
        let tenant = &self.tenants[self.tenant_order.first_key_value()?.1];
        tenant.items[tenant.get_next_priority() as usize].front().map(|(_, item)| item)
    }

    /// Removes the next item, and charges its cost.
    pub fn pop_item(&mut self) -> Option<T> {
        let ((start_tag, _), key) = self.tenant_order.pop_first()?;
        self.virtual_time = start_tag;
        let sequence_number = self.take_sequence_number();
        let tenant = self.tenants.get_mut(&key).expect("an ordered tenant has a queue");
        let (cost, item) = tenant.pop_item();
        tenant.queued_cost -= cost;
        tenant.start_tag += u128::from(cost);
        if tenant.get_item_count() > 0 {
            tenant.sequence_number = sequence_number;
            self.tenant_order.insert((tenant.start_tag, sequence_number), key);
        }
        self.item_count -= 1;
        self.queued_cost -= cost;
        Some(item)
    }

    /// Charges work that was not queued, or whose cost was known only afterwards.
    pub fn charge_tenant(&mut self, tenant_id: TenantId, cost: u64) {
        let key = self.get_key(tenant_id);
        let tenant = self.get_tenant(key);
        let (start_tag, sequence_number) = (tenant.start_tag, tenant.sequence_number);
        tenant.start_tag += u128::from(cost);
        if tenant.get_item_count() > 0 {
            self.tenant_order.remove(&(start_tag, sequence_number));
            self.tenant_order.insert((start_tag + u128::from(cost), sequence_number), key);
        }
    }

    /// Has the effect of pushing and popping an item. The queue must be empty.
    pub fn charge_uncontended(&mut self, tenant_id: TenantId, cost: u64) {
        assert!(self.is_empty(), "item_count={} must be 0", self.item_count);
        let tenant = self.get_tenant(self.get_key(tenant_id));
        let start_tag = tenant.start_tag;
        tenant.start_tag += u128::from(cost.max(1));
        self.virtual_time = start_tag;
    }

    /// Returns whether the tenant has no queued item, and would be at most `max_lead` ahead of its
    /// share after work of `cost`.
    pub fn is_light_tenant(&self, tenant_id: TenantId, cost: u64, max_lead: u64) -> bool {
        let (item_count, lead) = self.tenants.get(&tenant_id).map_or((0, 0), |tenant| {
            (tenant.get_item_count(), tenant.start_tag.saturating_sub(self.virtual_time))
        });
        self.isolation.is_enabled()
            && item_count == 0
            && lead + u128::from(cost) <= u128::from(max_lead)
    }

    fn get_key(&self, tenant_id: TenantId) -> TenantId {
        if self.isolation.is_enabled() { tenant_id } else { TenantId(0) }
    }

    fn take_sequence_number(&mut self) -> u64 {
        self.next_sequence_number += 1;
        self.next_sequence_number
    }

    /// Returns the tenant's queue, with a start tag of at least `virtual_time`.
    fn get_tenant(&mut self, key: TenantId) -> &mut TenantQueue<T> {
        let virtual_time = self.virtual_time;
        if self.tenants.len() >= self.prune_threshold {
            self.tenants
                .retain(|_, tenant| tenant.start_tag > virtual_time || tenant.get_item_count() > 0);
            self.prune_threshold = MIN_PRUNE_THRESHOLD.max(2 * self.tenants.len());
        }
        let tenant = self.tenants.entry(key).or_insert_with(|| TenantQueue {
            start_tag: 0,
            sequence_number: 0,
            items: [VecDeque::new(), VecDeque::new()],
            queued_cost: 0,
            high_priority_run: 0,
        });
        tenant.start_tag = tenant.start_tag.max(virtual_time);
        tenant
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_queue(isolation: Isolation) -> FairQueue<u64> {
        FairQueue::new(isolation, QueueLimits::from_item_count(10_000))
    }

    fn push_items(queue: &mut FairQueue<u64>, tenant: u64, cost: u64, item_count: usize) {
        for _ in 0..item_count {
            queue.push_item(TenantId(tenant), Priority::Low, cost, tenant).unwrap();
        }
    }

    fn pop_items(queue: &mut FairQueue<u64>, item_count: usize) -> Vec<u64> {
        (0..item_count).map(|_| queue.pop_item().unwrap()).collect()
    }

    #[test]
    fn divide_by_cost_and_not_by_item_count() {
        let mut queue = create_queue(Isolation::Enabled);
        push_items(&mut queue, 1, 100, 1_000);
        push_items(&mut queue, 2, 10, 1_000);
        let items = pop_items(&mut queue, 550);
        assert_eq!(items.iter().filter(|&&tenant| tenant == 1).count(), 50);
    }

    #[test]
    fn serve_a_light_tenant_first_only_with_isolation() {
        for (isolation, expected_tenant) in [(Isolation::Enabled, 99), (Isolation::Disabled, 3)] {
            let mut queue = create_queue(isolation);
            (1..=20).for_each(|tenant| push_items(&mut queue, tenant, 100, 10));
            pop_items(&mut queue, 20);
            push_items(&mut queue, 99, 1, 1);
            assert_eq!(queue.pop_item(), Some(expected_tenant));
        }
    }

    #[test]
    fn count_a_late_charge_and_forgive_the_use_of_idle_capacity() {
        let mut queue = create_queue(Isolation::Enabled);
        (0..1_000).for_each(|_| queue.charge_uncontended(TenantId(1), 10));
        push_items(&mut queue, 1, 10, 10);
        push_items(&mut queue, 2, 10, 10);
        assert_eq!(pop_items(&mut queue, 4), [2, 1, 2, 1]);
        queue.charge_tenant(TenantId(2), 35);
        assert_eq!(pop_items(&mut queue, 4), [1, 1, 1, 2]);
    }

    #[test]
    fn prefer_high_priority_without_starving_low_priority() {
        let mut queue = create_queue(Isolation::Enabled);
        push_items(&mut queue, 1, 1, 2);
        (0..20).for_each(|_| queue.push_item(TenantId(1), Priority::High, 1, 0).unwrap());
        assert_eq!(pop_items(&mut queue, 10), [0, 0, 0, 0, 0, 0, 0, 0, 1, 0]);
    }

    #[test]
    fn refuse_the_heaviest_tenant_first() {
        let limits = QueueLimits { max_item_count: 100, max_cost: 1_000 };
        let mut queue = FairQueue::new(Isolation::Enabled, limits);
        let mut fill_queue = |tenant, cost| {
            (0..).find(|_| queue.push_item(TenantId(tenant), Priority::Low, cost, ()).is_err())
        };
        assert_eq!(fill_queue(1, 1), Some(50));
        assert_eq!(fill_queue(2, 100), Some(5));
        assert_eq!(fill_queue(3, 5_000), Some(1));
        assert_eq!(fill_queue(4, 1), Some(1));
    }

    #[test]
    fn prune_idle_tenants() {
        let mut queue = create_queue(Isolation::Enabled);
        for tenant in 1..10_000 {
            queue.charge_uncontended(TenantId(0), 10);
            queue.charge_uncontended(TenantId(tenant), 10);
        }
        assert!(queue.tenants.len() <= MIN_PRUNE_THRESHOLD);
    }
}
