//! The schema and statements of the workload.
//!
//! A branch holds one list, and each commit appends one unique value to it. A trigger adds that value
//! to a range of counters and replaces their random padding, so commits overwrite, split and free
//! pages. A counter is stored before and after its padding, which often puts the second copy on an
//! overflow page. A snapshot's checksum covers every row, so one stale page changes it.

use pagefork_sdk::{ApiError, Statement, StatementResult, Value};

use crate::history::Snapshot;

pub const COUNTER_COUNT: u64 = 400;
/// Their padding is about 1.3 MB and incompressible, so the commit is staged.
pub const LARGE_COUNTER_COUNT: u64 = 330;
/// The entries before the known length that a snapshot repeats.
pub const SUFFIX_OVERLAP: u64 = 2;

/// `marker` consists of ASCII letters, digits and hyphens.
pub fn format_schema(marker: &str) -> String {
    format!(
        "BEGIN;
         CREATE TABLE entries (position INTEGER PRIMARY KEY, value, first_counter, counter_count, marker);
         CREATE INDEX entries_by_counter ON entries (first_counter);
         CREATE TABLE counters (id INTEGER PRIMARY KEY, total, marker, padding, total_copy);
         WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids WHERE id < {COUNTER_COUNT})
           INSERT INTO counters SELECT id, 0, '{marker}', randomblob(4000), 0 FROM ids;
         CREATE TRIGGER update_counters AFTER INSERT ON entries BEGIN
           UPDATE counters SET total = total + new.value, total_copy = total_copy + new.value,
             padding = randomblob(2000 + (new.value + id * 997) % 4000)
           WHERE id >= new.first_counter AND id < new.first_counter + new.counter_count;
         END;
         COMMIT;"
    )
}

pub fn create_append_statement(
    value: u64,
    first_counter: u64,
    counter_count: u64,
    marker: &str,
) -> Statement {
    let integers = [value, first_counter, counter_count].map(|integer| (integer as i64).into());
    Statement::new(
        "INSERT INTO entries (value, first_counter, counter_count, marker) VALUES (?, ?, ?, ?)",
        integers.into_iter().chain([marker.into()]).collect::<Vec<Value>>(),
    )
}

/// `known_length` is the length of a prefix of this branch's list that the history already has.
pub fn create_snapshot_statement(known_length: u64) -> Statement {
    Statement::new(
        "SELECT length, list_checksum + counter_checksum, concat_ws(',', list_markers, counter_markers),
           (SELECT coalesce(group_concat(value ORDER BY position), '') FROM entries
            WHERE position > min(?, length) - ?)
         FROM (SELECT count(*) AS length, coalesce(sum(position * value), 0) AS list_checksum,
                 group_concat(DISTINCT marker) AS list_markers FROM entries),
              (SELECT sum(id * (total + total_copy)) AS counter_checksum,
                 group_concat(DISTINCT marker) AS counter_markers FROM counters)",
        [(known_length as i64).into(), (SUFFIX_OVERLAP as i64).into()],
    )
}

/// Returns how much the append of `value` at `position` (from 1) adds to the checksum.
pub fn compute_checksum_increment(
    position: u64,
    value: u64,
    first_counter: u64,
    counter_count: u64,
) -> u64 {
    let counter_ids =
        (1..=COUNTER_COUNT).filter(|id| id.wrapping_sub(first_counter) < counter_count);
    value.wrapping_mul(position.wrapping_add(2 * counter_ids.sum::<u64>()))
}

/// Returns the snapshot and the distinct markers.
pub fn parse_snapshot(result: &StatementResult) -> Result<(Snapshot, Vec<String>), ApiError> {
    let parse_row = || {
        let [row] = &result.rows[..] else { return None };
        let [length, checksum, markers, suffix] = &row[..] else { return None };
        let suffix = suffix.as_text()?.split_terminator(',').map(|value| value.parse().ok());
        let snapshot = Snapshot {
            length: length.as_integer()? as u64,
            suffix: suffix.collect::<Option<_>>()?,
            checksum: checksum.as_integer()? as u64,
        };
        let mut markers: Vec<_> = markers.as_text()?.split(',').map(str::to_owned).collect();
        markers.dedup();
        Some((snapshot, markers))
    };
    parse_row().ok_or_else(|| ApiError::InvalidResponse(format!("rows={:?}", result.rows)))
}
