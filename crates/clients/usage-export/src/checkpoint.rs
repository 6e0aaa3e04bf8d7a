//! Computes the differences between two listings of cumulative usage.
//!
//! Invariant: the lines of a tenant add up to the highest totals that a listing had for it. So no difference is
//! negative, and none is repeated, even if a forced recovery lowers a total or a listing omits the tenant.

use std::collections::BTreeMap;

use jiff::{SignedDuration, Timestamp};
use pagefork_sdk::{Engine, TenantState, UsageTotals};
use serde::{Deserialize, Serialize};

/// A tenant's totals are forgotten once listings have omitted it for this long.
const MAX_ABSENCE: SignedDuration = SignedDuration::from_hours(35 * 24);

/// One tenant's usage in one interval.
#[derive(Debug, Serialize, Deserialize)]
pub struct UsageLine {
    pub tenant_id: u64,
    pub tenant: Option<String>,
    pub engine: Engine,
    pub state: TenantState,
    pub created_at: Timestamp,
    pub start: Timestamp,
    pub end: Timestamp,
    /// The value at `end`.
    pub storage_bytes: u64,
    pub counters: BTreeMap<String, u128>,
}

#[derive(Serialize, Deserialize)]
struct ExportedTenant {
    totals: UsageTotals,
    listed_at: Timestamp,
    /// The end of its last line.
    exported_until: Timestamp,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Checkpoint {
    pub number: u64,
    pub end: Timestamp,
    pub lines: Vec<UsageLine>,
    tenants: Vec<ExportedTenant>,
}

impl Checkpoint {
    /// Returns the next checkpoint. `listing` is as of `time`.
    pub fn advance(self, time: Timestamp, listing: Vec<UsageTotals>) -> Self {
        let end = time.max(self.end);
        // Another cluster, such as one that was restored, gives the same IDs to other tenants.
        let get_key = |totals: &UsageTotals| (totals.id, totals.created_at);
        let mut tenants =
            BTreeMap::from_iter(self.tenants.into_iter().map(|it| (get_key(&it.totals), it)));
        let mut lines = Vec::new();
        for (key, mut totals) in
            BTreeMap::from_iter(listing.into_iter().map(|it| (get_key(&it), it)))
        {
            let previous = tenants.remove(&key);
            let was_purged =
                previous.as_ref().is_some_and(|it| it.totals.state == TenantState::Purged);
            let start =
                previous.as_ref().map_or(totals.created_at.min(end), |it| it.exported_until);
            let (previous_name, previous_values) =
                previous.map(|it| (it.totals.name, it.totals.counters)).unwrap_or_default();
            totals.name = totals.name.or(previous_name);
            let mut counters = BTreeMap::new();
            for (name, value) in &mut totals.counters {
                let previous_value = previous_values.get(name).copied().unwrap_or(0);
                *value = previous_value.max(*value);
                counters.insert(name.clone(), *value - previous_value);
            }
            let has_line = !was_purged || counters.values().any(|&value| value > 0);
            if has_line {
                let UsageTotals { id: tenant_id, engine, state, created_at, storage_bytes, .. } =
                    totals;
                let tenant = totals.name.clone();
                lines.push(UsageLine {
                    tenant_id,
                    tenant,
                    engine,
                    state,
                    created_at,
                    start,
                    end,
                    storage_bytes,
                    counters,
                });
            }
            let exported_until = if has_line { end } else { start };
            tenants.insert(key, ExportedTenant { totals, listed_at: end, exported_until });
        }
        tenants.retain(|_, tenant| end.duration_since(tenant.listed_at) < MAX_ABSENCE);
        Self { number: self.number + 1, end, lines, tenants: tenants.into_values().collect() }
    }
}

#[cfg(test)]
pub mod tests {
    use super::*;

    pub fn create_totals(created_at_seconds: i64, value: u128) -> UsageTotals {
        UsageTotals {
            id: 1,
            name: Some("acme".into()),
            engine: Engine::Sqlite,
            state: TenantState::Live,
            created_at: Timestamp::from_second(created_at_seconds).unwrap(),
            storage_bytes: 0,
            counters: [("value".into(), value)].into(),
        }
    }

    #[test]
    fn export_each_unit_once() {
        let create_purged =
            |value| UsageTotals { state: TenantState::Purged, ..create_totals(1, value) };
        let mut checkpoint = Checkpoint::default();
        // Each expected line has its start in seconds, and its difference.
        for (seconds, listing, expected_lines) in [
            (10, vec![create_totals(1, 5)], vec![(1, 5)]),
            (20, vec![], vec![]),
            (30, vec![create_totals(1, 6), create_totals(1, 8)], vec![(10, 3)]),
            (40, vec![create_totals(1, 2)], vec![(30, 0)]),
            (35, vec![create_totals(1, 9), create_totals(32, 4)], vec![(40, 1), (32, 4)]),
            (50, vec![create_purged(9)], vec![(40, 0)]),
            (60, vec![create_purged(9)], vec![]),
            (70, vec![create_purged(9 + (1 << 70))], vec![(50, 1 << 70)]),
        ] {
            let next = checkpoint.advance(Timestamp::from_second(seconds).unwrap(), listing);
            checkpoint = serde_json::from_slice(&serde_json::to_vec(&next).unwrap()).unwrap();
            let lines =
                checkpoint.lines.iter().map(|it| (it.start.as_second(), it.counters["value"]));
            assert_eq!(Vec::from_iter(lines), expected_lines, "seconds={seconds}");
        }
    }
}
