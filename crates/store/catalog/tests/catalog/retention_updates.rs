use std::time::Duration;

use pagefork_catalog::{Command, Tenant};
use pagefork_protocol::{
    backup::PinAction,
    record::Record,
    retention::{RetentionCursor, RetentionSnapshot, SnapshotBuilder},
    tenant::Position,
};
use pagefork_types::{Timestamp, codec};
use proptest::{collection::vec, prelude::*};

use crate::fixture::{Fixture, RETENTION, create_fork};

/// Returns `None` if the tenant has not changed.
fn complete_snapshot(builder: &mut SnapshotBuilder, tenant: &Tenant) -> Option<RetentionSnapshot> {
    for _ in 0..1000 {
        let update = tenant.create_retention_update(builder.get_cursor(), 50)?;
        if let Some(snapshot) = builder.apply_update(update).unwrap() {
            return Some(snapshot);
        }
    }
    panic!("the transfer does not advance past {:?}", builder.get_cursor());
}

fn create_forks(fixture: &mut Fixture, count: usize) {
    for number in 0..count {
        let fork = create_fork(&format!("fork-{number}"), "main");
        let command = Command::Record(fixture.create_command(Record::Fork(fork)));
        fixture.catalog.apply_command(command, &mut fixture.effects).unwrap();
    }
}

fn check_snapshot(snapshot: &RetentionSnapshot, tenant: &Tenant) {
    assert_eq!(*snapshot, tenant.create_retention_snapshot());
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    /// The receivers ask at different intervals, and the tenant changes between any two messages.
    #[test]
    fn build_the_current_snapshot_from_updates(operations in vec((0..20, 0..6usize, 0..6usize, 0..8000u64), 150)) {
        let mut fixture = Fixture::new();
        let mut builders = [1, 3, 7, 40].map(|interval| (interval, SnapshotBuilder::default()));
        for (step, (kind, name_index, other_index, delay_millis)) in operations.into_iter().enumerate() {
            fixture.advance_time(Duration::from_millis(delay_millis));
            let [name, other_name] = [name_index, other_index].map(|index| ["main", "a", "b", "c", "d", "e"][index]);
            let record = match (kind, fixture.open_snapshot(name, Position::Head)) {
                (0..5, Err(_)) => Record::RestoreBranch { name: name.into(), timeline_id: None, new_name: None },
                (_, Err(_)) => Record::Fork(create_fork(name, other_name)),
                (0..6, _) => Record::DeleteBranch { name: name.into(), purge: kind < 3 },
                (6, _) => Record::ResetBranch { name: name.into(), source: other_name.into(), position: Position::Head },
                (7, _) => Record::ChangePin { pin_id: 1, action: PinAction::Create },
                (8, Ok(head)) => Record::SetExportLease { lease_id: step as u64, timeline_id: head.timeline.id, lsn: head.lsn, duration_seconds: 100 },
                _ => Record::Commit(fixture.create_commit(name, 2)),
            };
            // A rejected record changes nothing.
            let _ = fixture.append_record(record);
            if kind == 9 {
                fixture.catalog = codec::decode(&codec::encode(&fixture.catalog)).unwrap();
            }
            let tenant = fixture.get_tenant();
            for (interval, builder) in builders.iter_mut().filter(|(interval, _)| step % *interval == 0) {
                let update = tenant.create_retention_update(builder.get_cursor(), *interval);
                if let Some(snapshot) = update.and_then(|update| builder.apply_update(update).unwrap()) {
                    check_snapshot(&snapshot, tenant);
                }
            }
        }
        fixture.fork_branch("last", "main").unwrap();
        for (_, builder) in &mut builders {
            check_snapshot(&complete_snapshot(builder, fixture.get_tenant()).unwrap(), fixture.get_tenant());
        }
    }
}

#[test]
fn send_only_the_changed_timelines_even_during_a_backup() {
    let (mut fixture, mut builder) = (Fixture::new(), SnapshotBuilder::default());
    create_forks(&mut fixture, 1000);
    complete_snapshot(&mut builder, fixture.get_tenant()).unwrap();
    assert_eq!(complete_snapshot(&mut builder, fixture.get_tenant()), None);

    fixture.append_record(Record::ChangePin { pin_id: 1, action: PinAction::Create }).unwrap();
    fixture.fork_branch("new", "main").unwrap();
    fixture.delete_branch("fork-7", true).unwrap();
    let update = fixture.get_tenant().create_retention_update(builder.get_cursor(), 50).unwrap();
    assert!(codec::encode(&update).len() < 100, "{update:?}");
    check_snapshot(&builder.apply_update(update).unwrap().unwrap(), fixture.get_tenant());
}

#[test]
fn finish_a_transfer_after_the_last_command_has_overflowed_the_change_log() {
    let (mut fixture, mut builder) = (Fixture::new(), SnapshotBuilder::default());
    create_forks(&mut fixture, 60);
    let mut parent_name = fixture.fork_branch("chain", "main").unwrap().name;
    for depth in 0..100 {
        let name = fixture.fork_branch(&format!("chain-{depth}"), &parent_name).unwrap().name;
        fixture.delete_branch(&std::mem::replace(&mut parent_name, name), true).unwrap();
    }
    complete_snapshot(&mut builder, fixture.get_tenant()).unwrap();
    fixture.delete_branch(&parent_name, true).unwrap();
    let tenant = fixture.get_tenant();
    check_snapshot(&complete_snapshot(&mut builder, tenant).unwrap(), tenant);
}

#[test]
fn send_all_timelines_again_after_a_forced_recovery() {
    let (mut fixture, mut builder) = (Fixture::new(), SnapshotBuilder::default());
    create_forks(&mut fixture, 10);
    fixture.write_branch("fork-1", 1).unwrap();
    let surviving_catalog = fixture.catalog.clone();
    fixture.delete_branch("fork-0", true).unwrap();
    fixture.fork_branch("lost", "main").unwrap();
    fixture.advance_time(2 * RETENTION);
    complete_snapshot(&mut builder, fixture.get_tenant()).unwrap();

    fixture.catalog = surviving_catalog;
    fixture.catalog.start_new_history(Timestamp(1 << 51), &mut fixture.effects);
    let update = fixture.get_tenant().create_retention_update(builder.get_cursor(), 100).unwrap();
    assert_eq!(update.base_cursor, RetentionCursor::default());
    check_snapshot(&builder.apply_update(update).unwrap().unwrap(), fixture.get_tenant());
}

#[test]
fn release_the_history_of_a_deleted_branch_before_its_purge() {
    let (mut fixture, mut builder) = (Fixture::new(), SnapshotBuilder::default());
    let timeline_id = fixture.fork_branch("deleted", "main").unwrap().timeline_id;
    fixture.write_branch("deleted", 1).unwrap();
    let head_lsn = fixture.write_branch("deleted", 1).unwrap();
    fixture.advance_time(RETENTION);
    fixture.delete_branch("deleted", false).unwrap();
    complete_snapshot(&mut builder, fixture.get_tenant()).unwrap();

    fixture.advance_time(RETENTION / 2);
    let snapshot = complete_snapshot(&mut builder, fixture.get_tenant()).unwrap();
    assert_eq!(snapshot.timelines.get_timeline(timeline_id).unwrap().retained_from, Some(head_lsn));
}
