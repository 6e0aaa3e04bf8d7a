//! One tenant's token buckets, connection reservations and counters at its partition's leader.

use std::time::Duration;

use pagefork_catalog::Tenant;
use pagefork_protocol::{
    metering::Meters,
    quota::{PerRate, Quota, QuotaGrant, Rate, UsageCounters, UsageReport},
};
use pagefork_scheduler::TokenBucket;
use tokio::time::Instant;

const BURST_DURATION: Duration = Duration::from_secs(1);
/// A query node that has not reported for this long loses its shares and connections.
pub(super) const GRANT_TIMEOUT: Duration = Duration::from_secs(3);
/// The time constant with which a query node's past use is forgotten.
const DEMAND_DECAY_SECONDS: f32 = 0.5;
/// A smaller `max_connections` is exact, at the price of a round trip for most new connections.
const MIN_CONNECTIONS_FOR_SPARES: u64 = 256;
const SPARE_CONNECTION_DIVISOR: u64 = 32;

/// The state of one query node that uses the tenant.
struct ClientShare {
    client_id: u64,
    sequence_number: u64,
    reported_at: Instant,
    /// The exponentially weighted sum of its reported use, as of `reported_at`.
    demands: PerRate<f32>,
    open_connection_count: u64,
    reserved_connection_count: u64,
}

impl ClientShare {
    fn get_demands(&self, now: Instant) -> PerRate<f32> {
        let weight = (-(now - self.reported_at).as_secs_f32() / DEMAND_DECAY_SECONDS).exp();
        PerRate::from_fn(|rate| self.demands[rate] * weight)
    }
}

pub(super) struct Account {
    buckets: PerRate<TokenBucket>,
    clients: Vec<ClientShare>,
    /// Cumulative, and at least the catalog's.
    pub counters: UsageCounters,
    pub meters: Meters,
    /// The times and counters at the starts of the previous and the current window.
    window_starts: [(Instant, UsageCounters); 2],
    /// As of the last report. It describes a tenant that has moved, whose recent usage stays here.
    pub last_sizes: TenantSizes,
}

#[derive(Clone, Copy, Default)]
pub(super) struct TenantSizes {
    pub quota: Quota,
    pub branch_count: u64,
    pub storage_bytes: u64,
}

impl TenantSizes {
    pub fn new(tenant: &Tenant) -> Self {
        Self {
            quota: *tenant.get_quota(),
            branch_count: tenant.get_usage().branch_count,
            storage_bytes: tenant.get_storage_bytes(),
        }
    }
}

impl Account {
    pub fn new(quota: &Quota, (counters, meters): (UsageCounters, Meters), now: Instant) -> Self {
        let create_bucket =
            |rate| TokenBucket::new(quota.get_rate_limit(rate), BURST_DURATION, now);
        Self {
            buckets: PerRate::from_fn(create_bucket),
            clients: Vec::with_capacity(1),
            counters,
            meters,
            window_starts: [(now, counters); 2],
            last_sizes: TenantSizes::default(),
        }
    }

    /// Charges the report unless `sequence_number` shows that it is a retry. Query nodes that have not reported
    /// may hold `inherited_count` connections.
    pub fn apply_report(
        &mut self,
        (client_id, sequence_number): (u64, u64),
        report: &UsageReport,
        quota: Quota,
        inherited_count: u64,
        now: Instant,
    ) -> QuotaGrant {
        let index = self.clients.iter().position(|client| client.client_id == client_id);
        let mut client =
            index.map(|index| self.clients.swap_remove(index)).unwrap_or(ClientShare {
                client_id,
                sequence_number: 0,
                reported_at: now,
                demands: PerRate::default(),
                open_connection_count: 0,
                reserved_connection_count: 0,
            });
        self.remove_lapsed_clients(now);
        let is_new = sequence_number > client.sequence_number;
        let usage = if is_new { report.usage } else { UsageCounters::default() };
        self.counters = self.counters.combine_with(&usage, u64::saturating_add);
        if is_new {
            self.meters = self.meters.combine_with(&report.meters, u64::saturating_add);
        }
        (client.demands, client.reported_at) = (client.get_demands(now), now);
        for rate in Rate::ALL {
            let (limit, cost) = (quota.get_rate_limit(rate), usage.used[rate]);
            let scale = (limit as f64 / report.rate_limits[rate] as f64).min(1.0);
            self.buckets[rate].set_rate(limit, now);
            self.buckets[rate].consume_tokens((cost as f64 * scale) as u64, now);
            client.demands[rate] += cost as f32;
        }

        let max_connections = quota.max_connections;
        let other_count = inherited_count
            + self.clients.iter().map(|client| client.reserved_connection_count).sum::<u64>();
        let connection_count =
            report.requested_connection_count.min(max_connections.saturating_sub(other_count));
        if sequence_number >= client.sequence_number {
            client.sequence_number = sequence_number;
            client.open_connection_count = report.open_connection_count;
            client.reserved_connection_count = connection_count.max(report.open_connection_count);
        }
        let has_spares = max_connections >= MIN_CONNECTIONS_FOR_SPARES
            && other_count + client.reserved_connection_count <= max_connections / 2;

        let demands = client.demands;
        self.clients.push(client);
        let mut total_demands = PerRate([f32::MIN_POSITIVE; 4]);
        for other_demands in self.clients.iter().map(|client| client.get_demands(now)) {
            Rate::ALL.into_iter().for_each(|rate| total_demands[rate] += other_demands[rate]);
        }
        // The shares add up to less than 2. The common bucket takes back what is spent in excess.
        let equal_share = 1.0 / self.clients.len() as f32;
        QuotaGrant {
            quota,
            balances: PerRate::from_fn(|rate| self.buckets[rate].get_balance(now) as f32),
            shares: PerRate::from_fn(|rate| (demands[rate] / total_demands[rate]).max(equal_share)),
            connection_count,
            spare_connection_count: u64::from(has_spares) * max_connections
                / SPARE_CONNECTION_DIVISOR,
            storage_state: Default::default(),
            has_storage_write_limit: false,
        }
    }

    fn remove_lapsed_clients(&mut self, now: Instant) {
        self.clients.retain(|client| now < client.reported_at + GRANT_TIMEOUT);
    }

    pub fn list_reservations(&mut self, now: Instant) -> Vec<(u64, u64)> {
        self.remove_lapsed_clients(now);
        self.clients
            .iter()
            .map(|client| (client.client_id, client.reserved_connection_count))
            .collect()
    }

    pub fn count_connections(&mut self, now: Instant) -> u64 {
        self.remove_lapsed_clients(now);
        self.clients.iter().map(|client| client.open_connection_count).sum()
    }

    /// Returns the usage in the previous and the current window, and their length in seconds.
    pub fn get_recent_usage(&self, now: Instant) -> (UsageCounters, f64) {
        let (start_time, start_counters) = &self.window_starts[0];
        let usage = self.counters.combine_with(start_counters, u64::saturating_sub);
        (usage, (now - *start_time).max(BURST_DURATION).as_secs_f64())
    }

    pub fn start_window(&mut self, now: Instant) {
        self.window_starts = [self.window_starts[1], (now, self.counters)];
    }

    pub fn has_recent_usage(&self) -> bool {
        self.window_starts[0].1 != self.counters
    }

    /// Returns whether a new account with the same counters would behave like this one.
    pub fn is_idle(&mut self, now: Instant) -> bool {
        self.remove_lapsed_clients(now);
        self.clients.is_empty()
            && !self.has_recent_usage()
            && self.buckets.0.iter_mut().all(|bucket| bucket.is_full(now))
    }
}
