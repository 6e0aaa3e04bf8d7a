//! `last_insert_rowid()`, `changes()` and `total_changes()`, which belong to the session and not to
//! the pooled connection. See journal/decisions/sqlite-equivalence.md.
//!
//! SQLite has a setter only for the first. The other two are adjacent fields of its connection object,
//! which this module locates and verifies at startup, so SQL calls SQLite's own functions.

use std::{slice, sync::OnceLock};

use pagefork_types::{Result, ensure, error};
use rusqlite::ffi;
use serde::{Deserialize, Serialize};

/// Leaves [`PROBE_COUNTS`] as the change count and the total.
const PROBE_SQL: &str = "CREATE TABLE t(a); INSERT INTO t VALUES (1), (2);
    WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < 211)
    INSERT INTO t SELECT i FROM n";
const PROBE_COUNTS: [i64; 2] = [211, 213];

/// The offset of the change count in a connection object, in words.
static FIELD_INDEX: OnceLock<usize> = OnceLock::new();

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SessionCounters {
    pub last_insert_rowid: i64,
    pub change_count: i64,
    pub total_change_count: i64,
}

/// Must succeed before [`load_counters`] is called.
pub(crate) fn locate_counter_fields() -> Result<()> {
    let connection = rusqlite::Connection::open_in_memory()
        .and_then(|connection| connection.execute_batch(PROBE_SQL).map(|()| connection))
        .map_err(|cause| error!(Internal, "cannot probe SQLite's change counters: {cause}"))?;
    // SAFETY: the connection is open and idle. Its object is one zeroed block of SQLite's allocator.
    let (database, indexes) = unsafe {
        let database = connection.handle();
        let word_count = ffi::sqlite3_msize(database.cast()) as usize / size_of::<i64>();
        let pairs = slice::from_raw_parts(database.cast::<i64>(), word_count).windows(2);
        let indexes = pairs.enumerate().filter(|(_, pair)| *pair == PROBE_COUNTS);
        (database, Vec::from_iter(indexes.map(|(index, _)| index)))
    };
    let message = "this version of SQLite does not store its change counters as expected";
    ensure!(indexes.len() == 1, Internal, "{message}: indexes={indexes:?}");
    FIELD_INDEX.get_or_init(|| indexes[0]);
    let expected = SessionCounters {
        last_insert_rowid: 1,
        change_count: 2 << 40,
        total_change_count: 3 << 40,
    };
    // SAFETY: the connection is open.
    let actual = unsafe {
        load_counters(database, expected);
        read_counters(database)
    };
    ensure!(actual == expected, Internal, "{message}: read {actual:?}, expected {expected:?}");
    Ok(())
}

pub(crate) unsafe fn load_counters(database: *mut ffi::sqlite3, counters: SessionCounters) {
    let index = *FIELD_INDEX.get().expect("the fields were located when the engine was created");
    // SAFETY: the caller passes an open connection, and all connections have the same layout.
    unsafe {
        ffi::sqlite3_set_last_insert_rowid(database, counters.last_insert_rowid);
        let fields = database.cast::<i64>().add(index).cast::<[i64; 2]>();
        fields.write([counters.change_count, counters.total_change_count]);
    }
}

pub(crate) unsafe fn read_counters(database: *mut ffi::sqlite3) -> SessionCounters {
    // SAFETY: the caller passes an open connection.
    unsafe {
        SessionCounters {
            last_insert_rowid: ffi::sqlite3_last_insert_rowid(database),
            change_count: ffi::sqlite3_changes64(database),
            total_change_count: ffi::sqlite3_total_changes64(database),
        }
    }
}
