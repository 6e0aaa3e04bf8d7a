//! The properties that the model does not cover.

use pagefork_pagefs::{ControlState, Domain, FileError, MemoryBudget, PAGE_SIZE};

use crate::fixture::{Fixture, Pages, SEGMENT_PATH};

fn create_file(fixture: &mut Fixture, path: &str, content: &[u8]) {
    fixture.create_file(path, false).unwrap();
    fixture.write_file(path, 0, content).unwrap();
}

#[test]
fn read_the_same_number_of_pages_with_any_number_of_files() {
    let mut fixture = Fixture::create();
    let read_counts = [0..10, 10..20_000].map(|numbers| {
        numbers.for_each(|number| create_file(&mut fixture, &format!("base/{number}"), b"row"));
        fixture.commit_all();
        let mut fork = fixture.reopen();
        let open_count = std::mem::take(&mut fork.read_count);
        assert_eq!(fork.read_file("base/7").unwrap(), b"row");
        (open_count, fork.read_count)
    });
    assert_eq!(read_counts[0], read_counts[1]);
    assert_eq!(fixture.reopen().read_tree().unwrap().len(), 20_003);
}

#[test]
fn list_each_entry_once_while_the_directory_grows() {
    let mut fixture = Fixture::create();
    let id = fixture.find_path("base").unwrap();
    (0..500).for_each(|number| create_file(&mut fixture, &format!("base/old{number}"), b""));
    let (mut position, mut old_names, mut new_count) = (0, Vec::new(), 0);
    while let Some(entry) =
        fixture.run_transaction(|files| files.list_directory(id, position)).unwrap().first()
    {
        position = entry.next_position;
        if entry.name.starts_with(b"old") {
            old_names.push(entry.name.clone());
            for _ in 0..4 {
                new_count += 1;
                create_file(&mut fixture, &format!("base/new{new_count}"), b"");
            }
        }
    }
    assert_eq!(old_names.len(), 500);
    old_names.sort();
    old_names.dedup();
    assert_eq!(old_names.len(), 500);
}

#[test]
fn free_a_removed_file_with_its_last_reference_or_after_a_crash() {
    let mut fixture = Fixture::create();
    create_file(&mut fixture, "base/x", &[7; 3 * PAGE_SIZE]);
    let id = fixture.find_path("base/x").unwrap();
    for _ in 0..2 {
        fixture
            .run_transaction(|files| {
                files.add_reference(id);
                Ok(())
            })
            .unwrap();
    }
    fixture.remove_file("base/x", false).unwrap();
    assert_ne!(fixture.create_file("base/x", false).unwrap(), id);
    fixture.run_transaction(|files| files.drop_reference(id)).unwrap();
    fixture.commit_all();
    assert!(fixture.read_inode(id).unwrap() == [7; 3 * PAGE_SIZE]);

    let mut fork = fixture.reopen();
    fork.commit_all();
    assert!(fixture.contains_run(7) && !fork.contains_run(7));
    fixture.run_transaction(|files| files.drop_reference(id)).unwrap();
    fixture.commit_all();
    assert!(!fixture.contains_run(7));
}

#[test]
fn commit_one_page_for_a_wal_write() {
    let mut fixture = Fixture::create();
    create_file(&mut fixture, SEGMENT_PATH, &[1; PAGE_SIZE]);
    fixture.set_file_size(SEGMENT_PATH, 16 << 20).unwrap();
    fixture.commit_all();
    let mut fixture = fixture.reopen();
    let mut page = [2; PAGE_SIZE];
    page[800..].fill(0);
    page[8..16].copy_from_slice(&(16u64 << 20).to_le_bytes());
    fixture.write_file(SEGMENT_PATH, 0, &page).unwrap();
    assert_eq!(fixture.freeze_changes(Domain::Wal).pages.list_page_numbers().count(), 1);
    assert_eq!(fixture.file_system.get_written_wal(), 16 << 20..(16 << 20) + 800);
}

#[test]
fn discard_the_wal_of_an_interrupted_initialization() {
    let mut fixture = Fixture::open(Pages::new()).unwrap();
    fixture.create_file("pg_wal", true).unwrap();
    create_file(&mut fixture, SEGMENT_PATH, &[7; PAGE_SIZE]);
    fixture.commit_domain(Domain::Wal);

    let mut fixture = fixture.reopen();
    assert!(fixture.file_system.is_new());
    fixture.create_file("pg_wal", true).unwrap();
    fixture.commit_all();
    assert_eq!(fixture.read_tree().unwrap().len(), 1);
    assert!(!fixture.contains_run(7) && !fixture.reopen().file_system.is_new());
}

#[test]
fn track_the_control_file() {
    let mut fixture = Fixture::create();
    let mut page = [0; PAGE_SIZE];
    (page[16], page[40]) = (1, 99);
    create_file(&mut fixture, "global/pg_control", &page);
    fixture.commit_all();
    let expected_state = ControlState {
        is_in_recovery: false,
        is_shut_down: true,
        is_shutting_down: false,
        is_in_production: false,
        redo_position: 99,
    };
    assert_eq!(fixture.file_system.get_control_state(), expected_state);
    assert_eq!(fixture.reopen().file_system.get_control_state(), expected_state);
}

#[test]
fn refuse_relation_growth_with_full_storage_except_during_recovery() {
    let mut fixture = Fixture::create();
    fixture.is_storage_full = true;
    create_file(&mut fixture, "base/1", &[1; 4 * PAGE_SIZE]);
    let mut page = [0; PAGE_SIZE];
    page[16] = 6;
    create_file(&mut fixture, "global/pg_control", &page);
    let result = fixture.write_file("base/1", 3 * PAGE_SIZE, &[2; 2 * PAGE_SIZE]);
    assert!(matches!(result, Err(FileError::NoSpace)), "{result:?}");
    assert!(fixture.read_file("base/1").unwrap() == [1; 4 * PAGE_SIZE]);
    fixture.write_file("base/1", 0, &[2; PAGE_SIZE]).unwrap();
    create_file(&mut fixture, "global/0000", &[1; PAGE_SIZE]);
    fixture.remove_file("base/1", false).unwrap();
}

#[test]
fn limit_the_size_of_temporary_files() {
    let mut fixture = Fixture::create();
    create_file(&mut fixture, "base/t1_1", b"");
    fixture.set_file_size("base/t1_1", 7 << 30).unwrap();
    let result = fixture.set_file_size("base/t1_1", 9 << 30);
    assert!(matches!(result, Err(FileError::NoSpace)), "{result:?}");
}

#[test]
fn reserve_memory_for_server_files_when_pages_cannot_spill() {
    let budget = MemoryBudget::new(0, "/dev/null".into());
    let mut fixture = Fixture::open_with_budget(Default::default(), budget).unwrap();
    for path in ["base", "base/pgsql_tmp", "base/pgsql_tmp/pgsql_tmp1.0.fileset", "pg_snapshots"] {
        fixture.create_file(path, true).unwrap();
    }
    create_file(&mut fixture, "base/t1_1", &vec![1; 1 << 20]);
    for path in
        ["base/t1_2", "base/pgsql_tmp/pgsql_tmp1.1", "base/pgsql_tmp/pgsql_tmp1.0.fileset/0.0"]
    {
        fixture.create_file(path, false).unwrap();
        let result = fixture.write_file(path, 0, b"x");
        assert!(matches!(result, Err(FileError::NoSpace)), "{path}: {result:?}");
    }
    create_file(&mut fixture, "base/pg_internal.init.1", b"x");
    create_file(&mut fixture, "pg_snapshots/0000", &vec![1; 64 << 20]);
    let result = fixture.write_file("pg_snapshots/0000", 64 << 20, b"x");
    assert!(matches!(result, Err(FileError::NoSpace)), "{result:?}");
}

#[test]
fn keep_the_reserve_from_notifications_and_permit_a_shutdown_without_it() {
    let budget = MemoryBudget::new(0, "/dev/null".into());
    let mut fixture = Fixture::open_with_budget(Default::default(), budget).unwrap();
    for path in ["global", "pg_notify", "pg_snapshots"] {
        fixture.create_file(path, true).unwrap();
    }
    for (path, size_bytes) in [("pg_notify/0000", 16 << 20), ("pg_snapshots/0000", 48 << 20)] {
        create_file(&mut fixture, path, &vec![1; size_bytes]);
        let result = fixture.write_file(path, size_bytes, b"x");
        assert!(matches!(result, Err(FileError::NoSpace)), "{path}: {result:?}");
    }
    let mut page = [0; PAGE_SIZE];
    page[16] = 3;
    create_file(&mut fixture, "global/pg_control", &page);
    fixture.write_file("pg_snapshots/0000", 48 << 20, b"x").unwrap();
}

/// The renamed directory has the role that earlier releases gave `pg_subtrans`.
#[test]
fn commit_subtransaction_state_when_pages_cannot_spill() {
    const SEGMENT_BYTES: usize = 256 << 10;
    for initial_name in ["pg_subtrans", "pg_snapshots"] {
        let budget = MemoryBudget::new(0, "/dev/null".into());
        let mut fixture = Fixture::open_with_budget(Default::default(), budget).unwrap();
        fixture.create_file(initial_name, true).unwrap();
        fixture.rename_file(initial_name, "pg_subtrans").unwrap();
        for segment_number in 0..(80 << 20) / SEGMENT_BYTES {
            let path = format!("pg_subtrans/{segment_number:04X}");
            create_file(&mut fixture, &path, &vec![1; SEGMENT_BYTES]);
            if fixture.file_system.requires_commit(Domain::Data) {
                fixture.commit_domain(Domain::Data);
            }
            assert!(fixture.file_system.get_dirty_pages(Domain::Data).get_size_bytes() < 2 << 20);
        }
        assert!(fixture.read_file("pg_subtrans/0000").unwrap() == [1; SEGMENT_BYTES]);
    }
}

#[test]
fn refuse_long_names_and_huge_offsets() {
    let mut fixture = Fixture::create();
    let result = fixture.create_file(&"n".repeat(256), false);
    assert!(matches!(result, Err(FileError::NameTooLong)), "{result:?}");
    fixture.create_file(&"n".repeat(255), false).unwrap();
    for offset in [1 << 40, usize::MAX] {
        let result = fixture.write_file(&"n".repeat(255), offset, b"x");
        assert!(matches!(result, Err(FileError::FileTooLarge)), "{result:?}");
    }
}
