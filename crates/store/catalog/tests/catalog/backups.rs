use std::time::Duration;

use pagefork_catalog::Command;
use pagefork_protocol::{
    backup::{BranchDescription, PIN_DURATION, PinAction, RestoreStep, TenantStatus},
    record::{Commit, Record, RecordOutcome},
    tenant::{Engine, Position, TenantSettings},
};
use pagefork_types::{ErrorCode, TenantId, Timestamp};

use crate::fixture::*;

#[test]
fn retain_pinned_positions_until_pin_lapses() {
    let mut fixture = Fixture::new();
    let fork_lsn = fixture.write_branch("main", 1).unwrap();
    let fork_id = fixture.fork_branch("fork", "main").unwrap().timeline_id;
    let head_lsn = fixture.write_branch("fork", 2).unwrap();
    let status = fixture.get_tenant().compute_backup_status();
    let change_pin = |action| Record::ChangePin { pin_id: 7, action };
    fixture.append_record(change_pin(PinAction::Create)).unwrap();
    assert_eq!(fixture.get_tenant().compute_backup_status(), status);
    fixture.write_branch("fork", 3).unwrap();
    fixture.delete_branch("fork", true).unwrap();
    assert_ne!(fixture.get_tenant().compute_backup_status(), status);

    fixture.advance_time(PIN_DURATION / 2);
    fixture.append_record(change_pin(PinAction::Renew)).unwrap();
    fixture.advance_time(PIN_DURATION / 2);
    let tenant = fixture.get_tenant();
    assert_eq!(TenantStatus::Live(tenant.describe_pin(7).unwrap().version), status);
    let (snapshot, links) =
        (tenant.create_retention_snapshot(), tenant.list_ancestry(fork_id).unwrap());
    assert_eq!(snapshot.timelines.get_timeline(fork_id).unwrap().link, links[0]);
    assert!(
        [(fork_id, head_lsn), (links[1].id, fork_lsn)]
            .iter()
            .all(|it| snapshot.leases.contains(it))
    );

    fixture.advance_time(PIN_DURATION / 2);
    let later_snapshot = fixture.get_tenant().create_retention_snapshot();
    assert!(later_snapshot.version > snapshot.version && later_snapshot.leases.is_empty());
    assert_eq!(later_snapshot.timelines.len(), 1);
    let result = fixture.append_record(change_pin(PinAction::Release));
    assert_eq!(get_error_code(result), ErrorCode::PositionNotRetained);
}

#[test]
fn fence_earlier_restore_and_hide_incomplete_tenant() {
    let mut fixture = Fixture::new();
    let (engine, page_size) = (Engine::Sqlite, LAYOUT.page_size);
    let begin = |source| RestoreStep::Begin { source, engine, page_size };
    let apply_step =
        |fixture: &mut Fixture, step| fixture.append_record(Record::RestoreBackup(step));
    assert_eq!(get_error_code(apply_step(&mut fixture, begin(1))), ErrorCode::AlreadyExists);

    fixture.tenant_id = TenantId(2);
    let settings = TenantSettings { is_restoring: true, ..Default::default() };
    fixture
        .append_record(Record::CreateTenant { engine, layout: LAYOUT, settings, creation_nonce: 1 })
        .unwrap();
    let [(old_attempt, _), (attempt, timeline_id)] = [1, 2].map(|source| {
        let Ok(RecordOutcome::RestoreBegun { attempt, .. }) =
            apply_step(&mut fixture, begin(source))
        else {
            panic!("the restore has not begun")
        };
        let step = RestoreStep::CreateTimelines { attempt, parent_id: None, count: 1 };
        let Ok(RecordOutcome::TimelinesCreated(ids)) = apply_step(&mut fixture, step) else {
            panic!("no timeline was created")
        };
        (attempt, ids[0])
    });
    let finish = |attempt| RestoreStep::Finish { attempt, settings: Default::default() };
    assert_eq!(
        get_error_code(apply_step(&mut fixture, finish(attempt))),
        ErrorCode::InvalidArgument
    );
    let branch = BranchDescription {
        name: "main".into(),
        parent_name: None,
        created_at: Timestamp(5),
        is_protected: false,
        ttl_seconds: Some(60),
    };
    let timelines = vec![(timeline_id, Some(branch))];
    apply_step(&mut fixture, RestoreStep::CompleteTimelines { attempt, timelines }).unwrap();
    assert!(fixture.open_snapshot("main", Position::Head).is_err());
    assert!(fixture.fork_branch("fork", "main").is_err());
    assert_eq!(
        get_error_code(apply_step(&mut fixture, finish(old_attempt))),
        ErrorCode::TimelineReplaced
    );

    apply_step(&mut fixture, finish(attempt)).unwrap();
    fixture.write_branch("main", 1).unwrap();
    assert_eq!(apply_step(&mut fixture, begin(2)), Ok(RecordOutcome::Done));
    assert_eq!(get_error_code(apply_step(&mut fixture, begin(1))), ErrorCode::AlreadyExists);
}

#[test]
fn start_ttls_at_the_end_of_a_restore() {
    let mut fixture = Fixture::new();
    let (engine, page_size) = (Engine::Sqlite, LAYOUT.page_size);
    let apply_step =
        |fixture: &mut Fixture, step| fixture.append_record(Record::RestoreBackup(step)).unwrap();
    fixture.tenant_id = TenantId(2);
    let settings = TenantSettings { is_restoring: true, ..Default::default() };
    let record = Record::CreateTenant { engine, layout: LAYOUT, settings, creation_nonce: 1 };
    fixture.append_record(record).unwrap();
    let step = RestoreStep::Begin { source: 1, engine, page_size };
    let RecordOutcome::RestoreBegun { attempt, .. } = apply_step(&mut fixture, step) else {
        panic!("the restore has not begun")
    };
    let step = RestoreStep::CreateTimelines { attempt, parent_id: None, count: 2 };
    let RecordOutcome::TimelinesCreated(ids) = apply_step(&mut fixture, step) else {
        panic!("no timeline was created")
    };
    let branches = ["parent", "job"].map(|name| {
        Some(BranchDescription {
            name: name.into(),
            parent_name: None,
            created_at: Timestamp(5),
            is_protected: false,
            ttl_seconds: Some(60),
        })
    });
    let timelines = ids.iter().copied().zip(branches).collect();
    apply_step(&mut fixture, RestoreStep::CompleteTimelines { attempt, timelines });
    fixture.advance_time(Duration::from_secs(100));
    apply_step(
        &mut fixture,
        RestoreStep::SetParents { attempt, branch_parents: vec![(ids[1], ids[0])] },
    );
    apply_step(
        &mut fixture,
        RestoreStep::FinishWithKnownParents { attempt, settings: Default::default() },
    );
    for expected_count in [2, 0] {
        fixture.advance_time(Duration::from_secs(59));
        assert_eq!(fixture.get_tenant().get_usage().branch_count, expected_count);
    }
}

#[test]
fn charge_the_pages_that_a_child_reads_after_a_recovery_and_a_purge() {
    let mut fixture = Fixture::new();
    fixture.fork_branch("template", "main").unwrap();
    let commit = Commit { pages: create_pages(0..50), ..fixture.create_commit("template", 50) };
    fixture.apply_commit(commit).unwrap();
    fixture.fork_branch("child", "template").unwrap();
    let confirmation =
        Command::ConfirmLsns(vec![(TENANT_ID, fixture.get_tenant().get_info().last_lsn)]);
    fixture.catalog.apply_command(confirmation, &mut fixture.effects).unwrap();
    fixture.write_branch("template", 50).unwrap();
    let expected_bytes = fixture.get_tenant().get_storage_bytes();

    fixture.catalog.start_new_history(fixture.catalog.get_time(), &mut fixture.effects);
    fixture.delete_branch("template", true).unwrap();
    assert_eq!(fixture.get_tenant().get_storage_bytes(), expected_bytes);
    fixture.delete_branch("child", true).unwrap();
    assert_eq!(fixture.get_tenant().get_storage_bytes(), 0);
}

#[test]
fn keep_the_storage_charge_through_repeated_recoveries() {
    // Each of three recoveries has two bits, which select a confirmation and a commit before it.
    for step_mask in 0..64 {
        let mut fixture = Fixture::new();
        fixture.fork_branch("template", "main").unwrap();
        fixture.write_branch("template", 50).unwrap();
        fixture.fork_branch("child", "template").unwrap();
        for steps in [step_mask, step_mask >> 2, step_mask >> 4] {
            if steps & 1 != 0 {
                let lsns = vec![(TENANT_ID, fixture.get_tenant().get_info().last_lsn)];
                fixture
                    .catalog
                    .apply_command(Command::ConfirmLsns(lsns), &mut fixture.effects)
                    .unwrap();
            }
            if steps & 2 != 0 {
                fixture.write_branch("template", 50).unwrap();
            }
            let expected_bytes = fixture.get_tenant().get_storage_bytes();
            fixture.catalog.start_new_history(fixture.catalog.get_time(), &mut fixture.effects);
            assert_eq!(
                fixture.get_tenant().get_storage_bytes(),
                expected_bytes,
                "step_mask={step_mask}"
            );
        }
        fixture.delete_branch("template", true).unwrap();
        assert_ne!(fixture.get_tenant().get_storage_bytes(), 0, "step_mask={step_mask}");
        fixture.delete_branch("child", true).unwrap();
        assert_eq!(fixture.get_tenant().get_storage_bytes(), 0, "step_mask={step_mask}");
    }
}
