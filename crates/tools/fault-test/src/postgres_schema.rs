//! The schema of a PostgreSQL tenant. Its list, counters and checksum are those of [`crate::database`].
//! A counter's second copy ends its padding, which PostgreSQL stores out of line.

use crate::database::{COUNTER_COUNT, SUFFIX_OVERLAP};

pub const LOCK_FOR_WRITING: &str = "LOCK TABLE entries IN EXCLUSIVE MODE";

/// `marker` consists of ASCII letters, digits and hyphens.
pub fn format_schema(marker: &str) -> String {
    format!(
        "CREATE TABLE entries (position bigint PRIMARY KEY, value bigint, first_counter bigint,
           counter_count bigint, marker text);
         CREATE INDEX entries_by_counter ON entries (first_counter);
         CREATE TABLE counters (id bigint PRIMARY KEY, total bigint, marker text, padding bytea);
         CREATE FUNCTION create_padding(byte_count bigint, total bigint) RETURNS bytea LANGUAGE sql AS $$
           SELECT string_agg(sha512(float8send(random())), '') || int8send(total)
           FROM generate_series(1, byte_count / 64) $$;
         INSERT INTO counters SELECT id, 0, '{marker}', create_padding(4000, 0)
           FROM generate_series(1, {COUNTER_COUNT}) id;
         -- Takes the value, the first counter, the counter count and the marker. A procedure in SQL would
         -- take the weaker lock of its INSERT first, and deadlock.
         CREATE PROCEDURE append_value(bigint, bigint, bigint, text) LANGUAGE plpgsql AS $$ BEGIN
           {LOCK_FOR_WRITING};
           -- With an outdated snapshot, the conflict is a serialization failure.
           INSERT INTO entries SELECT count(*) + 1, $1, $2, $3, $4 FROM entries ON CONFLICT DO NOTHING;
           UPDATE counters SET total = total + $1,
             padding = create_padding(2000 + ($1 + id * 997) % 4000, total + $1)
           WHERE id >= $2 AND id < $2 + $3;
         END $$"
    )
}

pub fn format_snapshot_query(known_length: u64) -> String {
    format!(
        "SELECT length, list_checksum + counter_checksum, concat_ws(',', list_markers, counter_markers),
           (SELECT coalesce(string_agg(value::text, ',' ORDER BY position), '') FROM entries
            WHERE position > least({known_length}, length) - {SUFFIX_OVERLAP})
         FROM (SELECT count(*) AS length, coalesce(sum(position * value), 0) AS list_checksum,
                 string_agg(DISTINCT marker, ',') AS list_markers FROM entries) list,
              (SELECT sum(id * (total + ('x' || encode(substr(padding, length(padding) - 7), 'hex'))
                 ::bit(64)::bigint)) AS counter_checksum,
                 string_agg(DISTINCT marker, ',') AS counter_markers FROM counters) counters"
    )
}
