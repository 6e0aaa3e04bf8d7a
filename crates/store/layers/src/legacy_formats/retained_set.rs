//! Reads the retained set that manifests up to version 3 stored in place of a collected set. It listed
//! every readable position of the tenant, so its complement is a valid collected set.

use pagefork_types::{Lsn, Result, TimelineId, codec};
use serde::{Deserialize, Serialize};

use crate::position::{Position, PositionRange};

#[derive(Serialize, Deserialize)]
pub(crate) struct LegacyRetainedSet {
    /// Timelines with a greater ID were not collected.
    pub lsn: Lsn,
    /// Each live timeline, with the LSN from which all its positions are retained. Its positions up to
    /// its ID, which equal its fork point, are retained too.
    pub intervals: Vec<Position>,
    /// Leases, and the fork points of live timelines.
    pub points: Vec<Position>,
}

/// Numbers the positions consecutively.
fn convert_to_number((id, lsn): Position) -> u128 {
    u128::from(id.0) << u64::BITS | u128::from(lsn.0)
}

fn convert_to_position(number: u128) -> Position {
    (TimelineId((number >> u64::BITS) as u64), Lsn(number as u64))
}

/// Returns the positions that the set in `block` does not retain.
pub(crate) fn decode_legacy_ranges(block: &[u8]) -> Result<Vec<PositionRange>> {
    let LegacyRetainedSet { lsn, intervals, points } = codec::decode(block)?;
    let mut retained_ranges = Vec::from_iter(points.into_iter().map(|point| [point, point]));
    for (id, min_lsn) in intervals {
        retained_ranges.push([(id, Lsn::ZERO), (id, Lsn(id.0))]);
        retained_ranges.push([(id, min_lsn), (id, Lsn::MAX)]);
    }
    let first_new_id = TimelineId(lsn.0.saturating_add(1));
    retained_ranges.push([(first_new_id, Lsn::ZERO), convert_to_position(u128::MAX)]);
    retained_ranges.sort_unstable();

    let (mut ranges, mut next_number) = (Vec::new(), 0);
    for [first, last] in retained_ranges.into_iter().map(|range| range.map(convert_to_number)) {
        if next_number < first {
            let [first, last] = [next_number, first - 1].map(convert_to_position);
            ranges.push(PositionRange { first, last });
        }
        next_number = next_number.max(last.saturating_add(1));
    }
    Ok(ranges)
}
