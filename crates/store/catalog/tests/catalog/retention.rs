use std::time::Duration;

use pagefork_protocol::{
    backup::{PIN_DURATION, PinAction},
    record::{Fork, Record},
    retention::{RETENTION_GRACE_PERIOD, RetentionSnapshot},
    tenant::{Position, TenantSettingsUpdate},
};
use pagefork_types::{ErrorCode, Lsn, TimelineId, Timestamp, codec};
use proptest::{collection::vec, prelude::*, sample::Index};

use crate::fixture::{Fixture, RETENTION, create_fork, get_error_code};

/// The cutoff trails by the grace period and at most one epoch.
const MAX_CUTOFF_DELAY: Duration = RETENTION_GRACE_PERIOD.saturating_add(Duration::from_secs(1));

/// A branch's name and timeline, and the time, LSN and page count of its fork and of each commit.
struct ModelBranch(String, TimelineId, Vec<(Timestamp, Lsn, u32)>);

fn is_covered(snapshot: &RetentionSnapshot, timeline_id: TimelineId, lsn: Lsn) -> bool {
    let timeline = snapshot.timelines.iter().find(|timeline| timeline.link.id == timeline_id);
    timeline
        .is_none_or(|timeline| lsn == timeline.link.fork_lsn || timeline.retained_from <= Some(lsn))
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    /// A position is readable, with its own size, until the commit that superseded it leaves the
    /// window, and not much longer. No earlier retention snapshot excludes a readable position.
    #[test]
    fn retain_exactly_the_window(operations in vec((any::<(Index, Index)>(), 0..5, 1..4u32, 0..6u32), 1..50)) {
        let mut fixture = Fixture::new();
        let mut branches = vec![ModelBranch("main".into(), TimelineId(1), vec![(fixture.catalog.get_time(), Lsn::ZERO, 0)])];
        let mut snapshots = Vec::new();
        for ((branch_index, state_index), kind, page_count, delay_exponent) in operations {
            fixture.advance_time(Duration::from_millis(40 * 4u64.pow(delay_exponent)));
            let now = fixture.catalog.get_time();
            let ModelBranch(name, _, states) = branch_index.get_mut(&mut branches);
            if kind > 0 {
                states.push((now, fixture.write_branch(name, page_count).unwrap(), page_count));
            } else {
                let (_, lsn, page_count) = *state_index.get(states);
                let fork = Fork { name: None, position: Position::Lsn(lsn), ..create_fork("", name) };
                if let Ok(branch) = fixture.change_branch(Record::Fork(fork)) {
                    branches.push(ModelBranch(branch.name, branch.timeline_id, vec![(now, lsn, page_count)]));
                }
            }
            snapshots.push(fixture.get_tenant().create_retention_snapshot());

            for ModelBranch(name, timeline_id, states) in &branches {
                for (index, &(_, lsn, page_count)) in states.iter().enumerate() {
                    let superseded_for = states.get(index + 1).filter(|_| index > 0).map(|next| now.get_duration_since(next.0));
                    match fixture.open_snapshot(name, Position::Lsn(lsn)) {
                        Ok(snapshot) => {
                            prop_assert_eq!(snapshot.attributes.page_count, page_count);
                            prop_assert!(superseded_for <= Some(RETENTION + MAX_CUTOFF_DELAY));
                            prop_assert!(snapshots.iter().all(|snapshot| is_covered(snapshot, *timeline_id, lsn)));
                        }
                        Err(error) => {
                            prop_assert_eq!(error.code, ErrorCode::PositionNotRetained);
                            prop_assert!(superseded_for >= Some(RETENTION + RETENTION_GRACE_PERIOD));
                        }
                    }
                }
            }
        }
    }
}

#[test]
fn keep_leased_position_until_the_lease_lapses() {
    let mut fixture = Fixture::new();
    let (timeline_id, lsn) = (TimelineId(1), fixture.write_branch("main", 1).unwrap());
    let set_lease =
        |lease_id| Record::SetLease { lease_id, timeline_id, lsn, duration_seconds: 100 };
    fixture.append_record(set_lease(1)).unwrap();
    fixture.write_branch("main", 1).unwrap();
    fixture.advance_time(RETENTION + MAX_CUTOFF_DELAY);

    assert_eq!(get_error_code(fixture.append_record(set_lease(2))), ErrorCode::PositionNotRetained);
    fixture.append_record(set_lease(1)).unwrap();
    fixture.advance_time(Duration::from_secs(99));
    assert_eq!(fixture.get_tenant().create_retention_snapshot().leases, [(timeline_id, lsn)]);
    fixture.advance_time(Duration::from_secs(1));
    assert_eq!(fixture.get_tenant().create_retention_snapshot().leases, []);
}

#[test]
fn resolve_timestamp_to_the_last_earlier_commit() {
    let mut fixture = Fixture::new();
    let start_time = fixture.catalog.get_time();
    let first_lsn = fixture.write_branch("main", 1).unwrap();
    fixture.advance_time(Duration::from_millis(10));
    fixture.write_branch("main", 1).unwrap();
    fixture.fork_branch("child", "main").unwrap();

    let resolve = |branch, time| {
        fixture.open_snapshot(branch, Position::Timestamp(time)).map(|snapshot| snapshot.lsn)
    };
    assert_eq!(resolve("main", start_time + Duration::from_millis(9)), Ok(first_lsn));
    assert_eq!(get_error_code(resolve("child", start_time)), ErrorCode::PositionNotRetained);
    assert_eq!(
        get_error_code(resolve("main", start_time - Duration::from_secs(1))),
        ErrorCode::PositionNotRetained
    );
    assert_eq!(
        get_error_code(resolve("main", start_time + Duration::from_secs(5))),
        ErrorCode::InvalidArgument
    );
}

#[test]
fn return_catalog_space_after_churn() {
    let mut fixture = Fixture::new();
    let mut measure_after_churn = |branch_count| {
        for index in 0..branch_count {
            let name = format!("branch{index}");
            fixture.fork_branch(&name, "main").unwrap();
            fixture
                .apply_commit(pagefork_protocol::record::Commit {
                    pages: Default::default(),
                    ..fixture.create_commit(&name, 1)
                })
                .unwrap();
            fixture.delete_branch(&name, false).unwrap();
            fixture.advance_time(Duration::from_millis(700));
        }
        fixture.advance_time(RETENTION + MAX_CUTOFF_DELAY);
        assert_eq!(fixture.catalog.get_next_deadline(), None);
        codec::encode(&fixture.catalog).len()
    };
    assert_eq!(measure_after_churn(200), measure_after_churn(200));
}

fn create_lease(lsn: Lsn) -> Record {
    Record::SetLease { lease_id: 1, timeline_id: TimelineId(1), lsn, duration_seconds: 30 }
}

/// Returns a position of `main` whose epoch has just closed.
fn write_superseded_position(fixture: &mut Fixture) -> Lsn {
    let lsn = fixture.write_branch("main", 1).unwrap();
    fixture.write_branch("main", 1).unwrap();
    fixture.advance_time(Duration::from_secs(1));
    lsn
}

/// No entry is appended for `seconds`.
fn simulate_outage(fixture: &mut Fixture, seconds: u64) {
    let time = fixture.catalog.get_time() + Duration::from_secs(seconds);
    fixture.catalog.advance_time(time, &mut fixture.effects);
}

#[test]
fn restart_the_grace_period_after_an_outage() {
    for outage_seconds in [9, 15, 1000] {
        let mut fixture = Fixture::new();
        let lsn = write_superseded_position(&mut fixture);
        fixture.advance_time(RETENTION);
        for _ in 0..2 {
            simulate_outage(&mut fixture, outage_seconds);
        }
        fixture.advance_time(Duration::from_secs(9));
        fixture.append_record(create_lease(lsn)).unwrap();
        fixture.advance_time(Duration::from_secs(1));
        fixture.open_snapshot("main", Position::Lsn(lsn)).unwrap_err();
    }
}

#[test]
fn keep_a_lease_for_a_grace_period_after_an_outage() {
    for outage_seconds in [29, 35, 1000] {
        let mut fixture = Fixture::new();
        let lsn = write_superseded_position(&mut fixture);
        fixture.append_record(create_lease(lsn)).unwrap();
        simulate_outage(&mut fixture, outage_seconds);
        fixture.advance_time(Duration::from_secs(9));
        assert_eq!(fixture.get_tenant().create_retention_snapshot().leases, [(TimelineId(1), lsn)]);
        fixture.advance_time(Duration::from_secs(1));
        assert_eq!(fixture.get_tenant().create_retention_snapshot().leases, []);
    }
}

#[test]
fn keep_a_pin_for_a_grace_period_after_an_outage() {
    let mut fixture = Fixture::new();
    fixture.append_record(Record::ChangePin { pin_id: 1, action: PinAction::Create }).unwrap();
    simulate_outage(&mut fixture, 2 * PIN_DURATION.as_secs());
    fixture.advance_time(Duration::from_secs(9));
    assert!(fixture.get_tenant().describe_pin(1).is_ok());
    fixture.advance_time(Duration::from_secs(1));
    assert!(fixture.get_tenant().describe_pin(1).is_err());
}

#[test]
fn start_a_grace_period_when_the_retention_is_lowered() {
    let mut fixture = Fixture::new();
    let lsn = write_superseded_position(&mut fixture);
    fixture.advance_time(RETENTION / 2);
    let update = TenantSettingsUpdate { retention_seconds: Some(1), ..Default::default() };
    fixture.append_record(Record::UpdateTenant(update)).unwrap();
    fixture.advance_time(Duration::from_secs(9));
    fixture.append_record(create_lease(lsn)).unwrap();
    fixture.advance_time(Duration::from_secs(1));
    fixture.open_snapshot("main", Position::Lsn(lsn)).unwrap_err();
}

#[test]
fn require_an_immediate_lease_only_in_the_grace_period() {
    let mut fixture = Fixture::new();
    let lsn = write_superseded_position(&mut fixture);
    fixture.write_branch("main", 1).unwrap();
    let needs_lease = |fixture: &Fixture, lsn| {
        fixture.open_snapshot("main", Position::Lsn(lsn)).unwrap().needs_lease
    };
    fixture.advance_time(RETENTION - Duration::from_secs(1));
    assert!(!needs_lease(&fixture, lsn));
    fixture.advance_time(Duration::from_secs(1));
    assert!(needs_lease(&fixture, lsn));
    assert!(!needs_lease(&fixture, Lsn(lsn.0 + 1)));
}

#[test]
fn renew_a_lease_of_a_restorable_tenant() {
    let mut fixture = Fixture::new();
    let lsn = write_superseded_position(&mut fixture);
    fixture.append_record(Record::DeleteTenant { directory_version: 1, purge: false }).unwrap();
    fixture.append_record(create_lease(lsn)).unwrap();
}

#[test]
fn keep_a_purged_timeline_until_its_export_ends() {
    for is_released in [true, false] {
        let mut fixture = Fixture::new();
        fixture.fork_branch("parent", "main").unwrap();
        fixture.write_branch("parent", 1).unwrap();
        let timeline_id = fixture.fork_branch("child", "parent").unwrap().timeline_id;
        let lsn = fixture.write_branch("child", 1).unwrap();
        let set_lease = |lease_id, duration_seconds| Record::SetExportLease {
            lease_id,
            timeline_id,
            lsn,
            duration_seconds,
        };
        fixture.append_record(set_lease(1, 30)).unwrap();
        fixture.delete_branch("parent", true).unwrap();
        fixture.delete_branch("child", true).unwrap();
        fixture.append_record(set_lease(2, 30)).unwrap_err();
        for _ in 0..10 {
            fixture.advance_time(Duration::from_secs(20));
            fixture.append_record(set_lease(1, 30)).unwrap();
        }
        let snapshot = fixture.get_tenant().create_retention_snapshot();
        assert_eq!((snapshot.timelines.len(), snapshot.leases), (3, vec![(timeline_id, lsn)]));
        assert!(fixture.get_tenant().get_storage_bytes() > 0);

        if is_released {
            fixture.append_record(set_lease(1, 0)).unwrap();
        }
        fixture.advance_time(Duration::from_secs(if is_released { 0 } else { 30 }));
        let snapshot = fixture.get_tenant().create_retention_snapshot();
        assert_eq!((snapshot.timelines.len(), snapshot.leases), (1, vec![]));
        assert_eq!(fixture.get_tenant().get_storage_bytes(), 0);
    }
}

#[test]
fn advance_the_cutoff_although_every_deadline_is_late() {
    let mut fixture = Fixture::new();
    let lsn = write_superseded_position(&mut fixture);
    fixture.append_record(create_lease(lsn)).unwrap();
    (0..100).for_each(|_| simulate_outage(&mut fixture, 4));
    fixture.open_snapshot("main", Position::Lsn(lsn)).unwrap_err();
    assert_eq!(fixture.get_tenant().create_retention_snapshot().leases, []);

    let lsn = write_superseded_position(&mut fixture);
    simulate_outage(&mut fixture, 1000);
    fixture.open_snapshot("main", Position::Lsn(lsn)).unwrap();
}
