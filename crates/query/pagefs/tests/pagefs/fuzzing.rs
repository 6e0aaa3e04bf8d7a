//! Opens, reads and changes file systems whose stored pages are corrupt.

use pagefork_fuzz::{overwrite_bytes, run_cases};
use pagefork_pagefs::{FileResult, PAGE_SIZE};
use rand::{RngExt, seq::IteratorRandom};

use crate::fixture::{Fixture, Pages, SEGMENT_PATH};

fn exercise_file_system(pages: Pages) -> FileResult<()> {
    let mut fixture = Fixture::open(pages)?;
    fixture.read_tree()?;
    for path in ["base/new", "base/t1_1", "pg_wal/new"] {
        fixture.create_file(path, false)?;
        fixture.write_file(path, 100, &[1; 3 * PAGE_SIZE])?;
    }
    fixture.write_file("base/1", 5 * PAGE_SIZE, b"row")?;
    fixture.set_file_size("base/1", 10)?;
    fixture.rename_file("base/1", "global/pg_control")?;
    fixture.remove_file(SEGMENT_PATH, false)?;
    fixture.run_transaction(|files| files.purge_wal_segment(&SEGMENT_PATH.as_bytes()[7..]))
}

#[test]
fn fuzz_stored_pages() {
    let mut fixture = Fixture::create();
    for path in ["base/1", "base/2", "base/3", "global/pg_control", SEGMENT_PATH] {
        fixture.create_file(path, false).unwrap();
        fixture.write_file(path, 0, &[0xee; PAGE_SIZE + 1]).unwrap();
    }
    let orphan_id = fixture.find_path("base/3").unwrap();
    fixture
        .run_transaction(|files| {
            files.add_reference(orphan_id);
            Ok(())
        })
        .unwrap();
    ["base/2", "base/3"].into_iter().for_each(|path| fixture.remove_file(path, false).unwrap());
    fixture.commit_all();
    run_cases("page file system", 10_000, |random| {
        let mut pages = fixture.pages.clone();
        for _ in 0..random.random_range(1..4) {
            let page = pages.values_mut().filter(|page| page[0] != 0xee).choose(random).unwrap();
            let (mut bytes, last_index) = (page.to_vec(), page.iter().rposition(|&byte| byte != 0));
            overwrite_bytes(&mut bytes[..last_index.unwrap_or(0) + 8], random);
            *page = bytes.into();
        }
        exercise_file_system(pages).is_ok()
    });
}
