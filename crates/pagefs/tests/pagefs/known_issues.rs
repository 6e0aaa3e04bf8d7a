//! Expected failures for the README's known issues.

use pagefork_pagefs::MemoryBudget;

use crate::fixture::Fixture;

/// PostgreSQL cannot truncate `pg_subtrans` while an old transaction is open, and cannot assign
/// transaction IDs without extending it.
#[test]
#[should_panic(expected = "cannot extend pg_subtrans: NoSpace")]
fn expect_failure_subtransaction_state_exhausts_the_reserve_of_a_full_disk() {
    const SEGMENT_BYTES: usize = 256 << 10;
    let budget = MemoryBudget::new(0, "/dev/null".into());
    let mut fixture = Fixture::open_with_budget(Default::default(), budget).unwrap();
    fixture.create_file("pg_subtrans", true).unwrap();
    for segment_number in 0..(80 << 20) / SEGMENT_BYTES {
        let path = format!("pg_subtrans/{segment_number:04X}");
        fixture.create_file(&path, false).unwrap();
        fixture.write_file(&path, 0, &vec![1; SEGMENT_BYTES]).expect("cannot extend pg_subtrans");
    }
}
