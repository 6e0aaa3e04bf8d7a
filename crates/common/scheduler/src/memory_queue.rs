//! Orders the statements that need memory while it is short. Otherwise all would grow together until none could
//! finish. See journal/decisions/overload-admission.md.
//!
//! A statement gets a *reservation* before it allocates, and keeps it until it ends. A reservation only delays
//! others: the memory limits are enforced elsewhere.
//!
//! Invariants:
//! - Tenants take turns. Within a tenant, the statements that have come furthest go first.
//! - A reservation expires, so a statement that does not end blocks nobody.
//! - A tenant below `heavy_tenant_bytes` waits only for reservations, never for memory that others keep.
//! - A request that cannot be granted is released without a reservation after [`STALL_TIMEOUT`].

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use pagefork_types::TenantId;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

/// Applies to a statement that gets no CPU or no pages. Any other one ends its own reservation earlier. It is below
/// [`STALL_TIMEOUT`], so that the waiters behind such statements start a few at a time.
const RESERVATION_DURATION: Duration = Duration::from_secs(8);
/// Counts from the request, or from the last grant to a request of the same tenant and at least its priority.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);

/// In the order of priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MemoryRequestKind {
    /// A running statement has outgrown a small reservation, and needs a large one.
    Growth,
    /// A later statement of an open transaction needs a small reservation.
    Statement,
    /// The first statement of a transaction needs a small reservation.
    Transaction,
}

use MemoryRequestKind::{Growth, Statement, Transaction};

#[derive(Clone, Copy, Debug)]
pub struct MemoryQueueConfig {
    pub max_node_bytes: usize,
    pub max_tenant_bytes: usize,
    /// A tenant that uses less than this can also allocate beyond `max_node_bytes`.
    pub heavy_tenant_bytes: usize,
    pub small_reservation_bytes: usize,
    pub large_reservation_bytes: usize,
    /// Beyond this many waiting `Growth` requests, their tenants start no statement, because waiters hold memory too.
    pub max_growth_waiter_count: usize,
}

/// The memory that is allocated now.
pub trait MemoryUsage {
    fn get_node_bytes(&self) -> usize;
    fn get_tenant_bytes(&self, tenant_id: TenantId) -> usize;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ReservationId(u64);

struct Reservation {
    tenant_id: TenantId,
    size_bytes: usize,
    expiry_time: Instant,
}

/// The requests of one tenant and kind, each with its arrival time.
struct WaitList<T> {
    waiters: VecDeque<(Instant, T)>,
    grant_time: Instant,
}

pub struct MemoryQueue<T> {
    config: MemoryQueueConfig,
    /// Indexed by [`MemoryRequestKind`]. Only the tenants in `tenant_order` have an entry.
    wait_lists: FxHashMap<TenantId, [WaitList<T>; 3]>,
    tenant_order: VecDeque<TenantId>,
    growth_waiter_count: usize,
    /// The first one expires first.
    reservations: BTreeMap<ReservationId, Reservation>,
    next_reservation_id: u64,
    reserved_bytes: usize,
    tenant_reserved_bytes: FxHashMap<TenantId, usize>,
}

impl<T> MemoryQueue<T> {
    pub fn new(config: MemoryQueueConfig) -> Self {
        Self {
            config,
            wait_lists: FxHashMap::default(),
            tenant_order: VecDeque::new(),
            growth_waiter_count: 0,
            reservations: BTreeMap::new(),
            next_reservation_id: 0,
            reserved_bytes: 0,
            tenant_reserved_bytes: FxHashMap::default(),
        }
    }

    pub fn has_waiters(&self) -> bool {
        !self.tenant_order.is_empty()
    }

    pub fn push_waiter(
        &mut self,
        now: Instant,
        tenant_id: TenantId,
        kind: MemoryRequestKind,
        waiter: T,
    ) {
        let lists = self.wait_lists.entry(tenant_id).or_insert_with(|| {
            self.tenant_order.push_back(tenant_id);
            std::array::from_fn(|_| WaitList { waiters: VecDeque::new(), grant_time: now })
        });
        lists[kind as usize].waiters.push_back((now, waiter));
        self.growth_waiter_count += usize::from(kind == Growth);
    }

    /// Returns the next waiter whose reservation fits.
    pub fn grant_reservation(
        &mut self,
        now: Instant,
        usage: &impl MemoryUsage,
    ) -> Option<(T, ReservationId)> {
        let (index, kind) = self.find_grantable_request(usage)?;
        let tenant_id = self.tenant_order.remove(index).expect("the index was found");
        let lists = self.wait_lists.get_mut(&tenant_id).expect("an ordered tenant has lists");
        let (_, waiter) = lists[kind as usize].waiters.pop_front().expect("the request was found");
        lists[kind as usize..].iter_mut().for_each(|list| list.grant_time = now);
        if lists.iter().all(|list| list.waiters.is_empty()) {
            self.wait_lists.remove(&tenant_id);
        } else {
            self.tenant_order.push_back(tenant_id);
        }
        self.growth_waiter_count -= usize::from(kind == Growth);
        Some((waiter, self.add_reservation(now, tenant_id, kind)))
    }

    /// Bypasses the queue, to renew the reservation of a statement that is still growing into it.
    pub fn add_reservation(
        &mut self,
        now: Instant,
        tenant_id: TenantId,
        kind: MemoryRequestKind,
    ) -> ReservationId {
        let (id, size_bytes) = (ReservationId(self.next_reservation_id), self.get_size_bytes(kind));
        self.next_reservation_id += 1;
        let expiry_time = now + RESERVATION_DURATION;
        self.reservations.insert(id, Reservation { tenant_id, size_bytes, expiry_time });
        self.reserved_bytes += size_bytes;
        *self.tenant_reserved_bytes.entry(tenant_id).or_default() += size_bytes;
        id
    }

    /// Has no effect if the reservation has expired.
    pub fn release_reservation(&mut self, id: ReservationId) {
        let Some(Reservation { tenant_id, size_bytes, .. }) = self.reservations.remove(&id) else {
            return;
        };
        self.reserved_bytes -= size_bytes;
        let tenant_bytes = self.tenant_reserved_bytes.entry(tenant_id).or_default();
        *tenant_bytes -= size_bytes;
        if *tenant_bytes == 0 {
            self.tenant_reserved_bytes.remove(&tenant_id);
        }
    }

    /// Must precede [`Self::grant_reservation`].
    pub fn release_expired_reservations(&mut self, now: Instant) {
        while let Some((&id, reservation)) = self.reservations.first_key_value()
            && reservation.expiry_time <= now
        {
            self.release_reservation(id);
        }
    }

    /// Returns the waiters that must continue without a reservation.
    pub fn remove_stalled_waiters(&mut self, now: Instant) -> Vec<T> {
        let mut stalled_waiters = Vec::new();
        self.wait_lists.retain(|_, lists| {
            for (index, WaitList { waiters, grant_time }) in lists.iter_mut().enumerate() {
                let count = waiters
                    .partition_point(|&(time, _)| time.max(*grant_time) + STALL_TIMEOUT <= now);
                stalled_waiters.extend(waiters.drain(..count).map(|(_, waiter)| waiter));
                self.growth_waiter_count -= if index == Growth as usize { count } else { 0 };
            }
            lists.iter().any(|list| !list.waiters.is_empty())
        });
        self.tenant_order.retain(|tenant_id| self.wait_lists.contains_key(tenant_id));
        stalled_waiters
    }

    /// Returns an index of `tenant_order`, and the kind of that tenant's request.
    fn find_grantable_request(
        &self,
        usage: &impl MemoryUsage,
    ) -> Option<(usize, MemoryRequestKind)> {
        let free_node_bytes = self.config.max_node_bytes.saturating_sub(usage.get_node_bytes());
        for (index, tenant_id) in self.tenant_order.iter().enumerate() {
            let tenant_bytes = usage.get_tenant_bytes(*tenant_id);
            let free_bytes = self.config.max_tenant_bytes.saturating_sub(tenant_bytes);
            let reserved_bytes = self.tenant_reserved_bytes.get(tenant_id).copied().unwrap_or(0);
            for (kind, list) in
                [Growth, Statement, Transaction].into_iter().zip(&self.wait_lists[tenant_id])
            {
                if list.waiters.is_empty() {
                    continue;
                }
                // The waiters themselves hold the tenant's memory, so only the end of one can free any.
                let is_deadlocked = kind == Growth
                    && reserved_bytes == 0
                    && list.waiters.len() > self.config.max_growth_waiter_count;
                if is_deadlocked || self.has_room(kind, free_bytes, reserved_bytes) {
                    if self.has_room(kind, free_node_bytes, self.reserved_bytes) {
                        return Some((index, kind));
                    }
                    // The tenant keeps its turn while a running statement can free memory.
                    if self.reserved_bytes > 0 {
                        return None;
                    }
                    if tenant_bytes < self.config.heavy_tenant_bytes {
                        return Some((index, kind));
                    }
                }
                if kind == Growth && self.growth_waiter_count > self.config.max_growth_waiter_count
                {
                    break;
                }
            }
        }
        None
    }

    fn get_size_bytes(&self, kind: MemoryRequestKind) -> usize {
        match kind {
            Growth => self.config.large_reservation_bytes,
            Statement | Transaction => self.config.small_reservation_bytes,
        }
    }

    /// Small reservations leave room for one large one, so that some statement can finish. Further large ones
    /// leave room for small ones, so that a tenant's point reads pass its sorts.
    fn has_room(&self, kind: MemoryRequestKind, free_bytes: usize, reserved_bytes: usize) -> bool {
        let large_bytes = self.config.large_reservation_bytes;
        let margin_bytes = match kind {
            _ if reserved_bytes == 0 => 0,
            Statement => large_bytes * 2,
            Transaction => large_bytes * 3,
            Growth => large_bytes * 4,
        };
        reserved_bytes + self.get_size_bytes(kind) + margin_bytes <= free_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CONFIG: MemoryQueueConfig = MemoryQueueConfig {
        max_node_bytes: 300,
        max_tenant_bytes: 200,
        heavy_tenant_bytes: 12,
        small_reservation_bytes: 1,
        large_reservation_bytes: 8,
        max_growth_waiter_count: 2,
    };

    /// Indexed by tenant ID.
    impl<const TENANT_COUNT: usize> MemoryUsage for [usize; TENANT_COUNT] {
        fn get_node_bytes(&self) -> usize {
            self.iter().sum()
        }

        fn get_tenant_bytes(&self, tenant_id: TenantId) -> usize {
            self[tenant_id.0 as usize]
        }
    }

    /// Each waiter is its index in `requests`.
    fn create_queue(now: Instant, requests: &[(u64, MemoryRequestKind)]) -> MemoryQueue<usize> {
        let mut queue = MemoryQueue::new(CONFIG);
        for (index, &(tenant_id, kind)) in requests.iter().enumerate() {
            queue.push_waiter(now, TenantId(tenant_id), kind, index);
        }
        queue
    }

    fn grant_all(
        queue: &mut MemoryQueue<usize>,
        now: Instant,
        usage: impl MemoryUsage,
    ) -> Vec<usize> {
        queue.release_expired_reservations(now);
        std::iter::from_fn(|| Some(queue.grant_reservation(now, &usage)?.0)).collect()
    }

    #[test]
    fn alternate_between_tenants_and_prefer_started_work() {
        let now = Instant::now();
        let requests = [(0, Transaction), (0, Statement), (0, Growth), (1, Transaction)];
        let queue = &mut create_queue(now, &requests);
        assert_eq!(grant_all(queue, now, [100, 100]), [2, 3, 1, 0]);
        assert!(!queue.has_waiters());
    }

    #[test]
    fn grant_one_reservation_at_a_time_near_the_limit_until_it_expires() {
        let now = Instant::now();
        let queue = &mut create_queue(now, &[(0, Growth), (1, Growth), (0, Growth)]);
        let (_, id) = queue.grant_reservation(now, &[145, 145]).unwrap();
        assert_eq!(grant_all(queue, now, [145, 145]), []);
        queue.release_reservation(id);
        assert_eq!(grant_all(queue, now, [145, 145]), [1]);
        assert_eq!(grant_all(queue, now + RESERVATION_DURATION, [145, 145]), [2]);
    }

    #[test]
    fn grant_to_a_light_tenant_while_idle_transactions_of_others_fill_the_node() {
        let now = Instant::now();
        for kind in [Growth, Statement, Transaction] {
            let queue = &mut create_queue(now, &[(0, kind), (2, kind)]);
            assert_eq!(grant_all(queue, now, [150, 150, 7]), [1], "kind={kind:?}");
        }
    }

    #[test]
    fn skip_a_tenant_at_its_limit_until_the_timeout() {
        let now = Instant::now();
        let queue = &mut create_queue(now, &[(0, Growth), (0, Transaction), (1, Growth)]);
        assert_eq!(grant_all(queue, now, [195, 0]), [1, 2]);
        assert_eq!(queue.remove_stalled_waiters(now + STALL_TIMEOUT / 2), []);
        assert_eq!(queue.remove_stalled_waiters(now + STALL_TIMEOUT), [0]);
        assert!(!queue.has_waiters());
    }

    #[test]
    fn keep_new_transactions_queued_while_started_ones_progress() {
        let mut now = Instant::now();
        let queue = &mut create_queue(now, &[(0, Transaction)]);
        for index in 1..3 * STALL_TIMEOUT.as_secs() as usize {
            now += RESERVATION_DURATION;
            queue.push_waiter(now, TenantId(0), Growth, index);
            assert_eq!(grant_all(queue, now, [190, 0]), [index]);
            assert_eq!(queue.remove_stalled_waiters(now), [], "index={index}");
        }
        assert_eq!(queue.remove_stalled_waiters(now + STALL_TIMEOUT), [0]);
    }

    #[test]
    fn start_no_statement_of_a_tenant_behind_many_waiters_that_hold_memory() {
        let now = Instant::now();
        let requests = [(0, Growth), (0, Growth), (0, Growth), (0, Transaction), (1, Transaction)];
        assert_eq!(grant_all(&mut create_queue(now, &requests), now, [195, 0]), [0, 4]);
    }

    #[test]
    fn resume_one_waiter_at_a_time_if_waiters_hold_all_memory_of_their_tenant() {
        let now = Instant::now();
        let queue = &mut create_queue(now, &[(0, Growth); 5]);
        assert_eq!(grant_all(queue, now, [195, 0]), [0]);
        assert_eq!(grant_all(queue, now + RESERVATION_DURATION, [195, 0]), [1]);
    }

    #[test]
    fn bound_grants_while_statements_are_stalled() {
        let now = Instant::now();
        let queue = &mut create_queue(now, &[(0, Statement); 200]);
        let grant_count: usize = (0..3)
            .map(|index| grant_all(queue, now + Duration::from_secs(index), [100, 0]).len())
            .sum();
        assert!(grant_count <= 100, "the grants exceed the free memory");
    }
}
