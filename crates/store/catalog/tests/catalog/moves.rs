use std::time::Duration;

use pagefork_catalog::{Catalog, Command, MoveStep, RecordCommand, RulesVersion};
use pagefork_protocol::{
    backup::TenantStatus,
    record::{Fork, IdempotencyKey, Record, RequestId},
    tenant::Position,
    tenant_moves::{MoveDecision, TenantMove},
};
use pagefork_types::{ErrorCode, PartitionId, Result, TenantId, TenantLocation, codec, mix_bits};

use crate::fixture::{Fixture, TENANT_ID, create_fork, get_error_code};

/// Returns a catalog that has only another tenant.
fn create_target() -> Fixture {
    let mut target = Fixture::new();
    let mut catalog = Catalog::default();
    catalog.advance_time(target.catalog.get_time(), &mut target.effects);
    let command = Command::Configure(target.catalog.get_settings().clone());
    catalog.apply_command(command, &mut target.effects).unwrap();
    (target.catalog, target.tenant_id) = (catalog, TenantId(2));
    target.set_rules(RulesVersion::CURRENT);
    target.create_tenant().unwrap();
    Fixture { tenant_id: TENANT_ID, ..target }
}

fn create_move(epoch: u64) -> TenantMove {
    let destination =
        TenantLocation { epoch, reclaim_count: 0, partition_id: PartitionId(epoch as u32) };
    TenantMove { tenant_id: TENANT_ID, destination, source_id: PartitionId(0), nonce: 0 }
}

/// Continues from a snapshot, so that each step also tests the stored format.
fn apply_step(fixture: &mut Fixture, step: MoveStep) -> Result<()> {
    fixture.catalog = codec::decode(&codec::encode(&fixture.catalog)).unwrap();
    let result = fixture.catalog.apply_command(Command::MoveTenant(step), &mut fixture.effects);
    fixture.catalog.check_invariants();
    result.map(drop)
}

/// Returns the target's steps, of which the activation is the last.
fn commit_move(source: &mut Fixture, epoch: u64) -> Vec<MoveStep> {
    let tenant_move = create_move(epoch);
    apply_step(source, MoveStep::Freeze(tenant_move)).unwrap();
    let chunks = source.catalog.encode_frozen_tenant(tenant_move).unwrap();
    apply_step(source, MoveStep::Commit(tenant_move)).unwrap();
    assert_eq!(source.catalog.get_move_decision(tenant_move), MoveDecision::Committed);
    let activation = MoveStep::Activate {
        tenant_move,
        counters: Default::default(),
        meters: Default::default(),
    };
    chunks.into_iter().map(MoveStep::StoreChunk).chain([activation]).collect()
}

fn move_tenant(source: &mut Fixture, target: &mut Fixture, epoch: u64) {
    commit_move(source, epoch).into_iter().for_each(|step| apply_step(target, step).unwrap());
}

#[test]
fn move_the_whole_tenant_with_its_backlog_and_deadlines() {
    let (mut source, mut target) = (Fixture::new(), create_target());
    source.write_branch("main", 1).unwrap();
    let fork = Fork { ttl_seconds: Some(5), ..create_fork("job", "main") };
    source.change_branch(Record::Fork(fork)).unwrap();
    let (info, backlog_bytes) =
        (source.get_tenant().get_info(), source.catalog.get_backlog_bytes());
    move_tenant(&mut source, &mut target, 1);

    assert_eq!(target.get_tenant().get_info(), info);
    assert_eq!([&source, &target].map(|it| it.catalog.get_backlog_bytes()), [0, backlog_bytes]);
    assert_eq!(target.effects.segment_records, source.effects.segment_records);
    assert!(source.effects.needs_erasure);
    target.open_snapshot("job", Position::Head).unwrap();
    target.advance_time(Duration::from_secs(5));
    assert_eq!(
        get_error_code(target.open_snapshot("job", Position::Head)),
        ErrorCode::BranchNotFound
    );
}

#[test]
fn neither_purge_nor_create_a_tenant_of_another_partition() {
    let (mut source, mut target) = (Fixture::new(), create_target());
    let [chunk, activation] = commit_move(&mut source, 1).try_into().unwrap();
    apply_step(&mut target, chunk).unwrap();
    for fixture in [&mut source, &mut target] {
        let deletion = Record::DeleteTenant { directory_version: 2, purge: false };
        for result in [fixture.append_record(deletion), fixture.create_tenant()] {
            assert!(matches!(get_error_code(result), ErrorCode::TenantMoved { .. }));
        }
        assert!(!fixture.catalog.is_deleted(TENANT_ID));
    }
    apply_step(&mut target, activation).unwrap();
    target.write_branch("main", 1).unwrap();
}

#[test]
fn change_no_frozen_tenant_and_fence_a_cancelled_move() {
    let (mut source, tenant_move) = (Fixture::new(), create_move(1));
    let fork = Fork { ttl_seconds: Some(5), ..create_fork("job", "main") };
    source.change_branch(Record::Fork(fork)).unwrap();
    apply_step(&mut source, MoveStep::Freeze(tenant_move)).unwrap();
    let frozen_bytes = codec::encode(source.get_tenant());
    source.advance_time(Duration::from_secs(10));
    assert_eq!(get_error_code(source.write_branch("job", 1)), ErrorCode::Unavailable);
    assert_eq!(codec::encode(source.get_tenant()), frozen_bytes);

    apply_step(&mut source, MoveStep::Cancel { tenant_id: TENANT_ID, epoch: 1 }).unwrap();
    for delayed_step in [MoveStep::Commit(tenant_move), MoveStep::Freeze(tenant_move)] {
        apply_step(&mut source, delayed_step).unwrap_err();
        assert_eq!(source.catalog.get_move_decision(tenant_move), MoveDecision::Cancelled);
    }
    source.advance_time(Duration::ZERO);
    assert_eq!(
        get_error_code(source.open_snapshot("job", Position::Head)),
        ErrorCode::BranchNotFound
    );
    source.write_branch("main", 1).unwrap();
}

#[test]
fn ignore_a_delayed_duplicate_of_a_move() {
    let (mut source, mut target) = (Fixture::new(), create_target());
    let steps = commit_move(&mut source, 1);
    let apply_steps =
        |target: &mut Fixture| steps.iter().try_for_each(|it| apply_step(target, it.clone()));
    apply_steps(&mut target).unwrap();
    let lsn = target.write_branch("main", 1).unwrap();
    apply_steps(&mut target).unwrap_err();
    assert_eq!(target.open_snapshot("main", Position::Head).unwrap().lsn, lsn);
    move_tenant(&mut target, &mut source, 2);
    apply_steps(&mut target).unwrap_err();
    assert!(target.catalog.get_tenant(TENANT_ID).is_none());
}

#[test]
fn keep_the_outcome_of_each_request_id_when_the_tenant_leaves_and_returns() {
    let (mut source, mut target) = (Fixture::new(), create_target());
    let [applied, redirected] = [0, 1].map(|sequence_number| RecordCommand {
        request_id: Some(RequestId {
            client_id: 1,
            sequence_number,
            acknowledged_below: 0,
            generation: 0,
        }),
        ..source.create_command(Record::Fork(Fork { name: None, ..create_fork("", "main") }))
    });
    let outcome = source.apply_command(applied.clone()).unwrap();
    move_tenant(&mut source, &mut target, 1);
    assert_eq!(source.apply_command(applied), Ok(outcome));
    let redirect = source.apply_command(redirected.clone()).unwrap_err();
    move_tenant(&mut target, &mut source, 2);
    assert_eq!(source.apply_command(redirected), Err(redirect));
    assert_eq!(source.get_tenant().get_usage().fork_count, 1);
}

#[test]
fn keep_each_idempotency_key_until_its_original_expiry() {
    let (mut source, mut target) = (Fixture::new(), create_target());
    let command = RecordCommand {
        idempotency_key: Some(IdempotencyKey { key_hash: 1, request_hash: 1 }),
        ..source.create_command(Record::Fork(Fork { name: None, ..create_fork("", "main") }))
    };
    let outcome = source.apply_command(command.clone()).unwrap();
    [&mut source, &mut target].into_iter().for_each(|it| it.advance_time(Duration::from_secs(500)));
    let other_command = RecordCommand { tenant_id: TenantId(2), ..command.clone() };
    let other_outcome = target.apply_command(other_command.clone()).unwrap();
    move_tenant(&mut source, &mut target, 1);
    assert_eq!(target.apply_command(command.clone()).unwrap(), outcome);

    [&mut source, &mut target].into_iter().for_each(|it| it.advance_time(Duration::from_secs(100)));
    assert_ne!(target.apply_command(command).unwrap(), outcome);
    assert_eq!(target.apply_command(other_command).unwrap(), other_outcome);
}

#[test]
fn cancel_an_outgoing_move_only_when_the_rules_version_rises() {
    let (mut source, tenant_move) =
        (Fixture::with_rules(RulesVersion::PackedTimelines), create_move(1));
    apply_step(&mut source, MoveStep::Freeze(tenant_move)).unwrap();
    source.set_rules(RulesVersion::PackedTimelines);
    assert_eq!(source.catalog.get_move_decision(tenant_move), MoveDecision::Pending);
    source.set_rules(RulesVersion::CURRENT);
    assert_eq!(source.catalog.get_move_decision(tenant_move), MoveDecision::Cancelled);
    apply_step(&mut source, MoveStep::Freeze(tenant_move)).unwrap_err();
    source.write_branch("main", 1).unwrap();
}

fn is_undeleted(fixture: &Fixture) -> bool {
    matches!(fixture.get_tenant().compute_backup_status(), TenantStatus::Live(version) if version.is_undeleted)
}

#[test]
fn mark_a_tenant_as_undeleted_after_an_undelete_but_not_after_a_move() {
    let (mut source, mut target) = (Fixture::new(), create_target());
    move_tenant(&mut source, &mut target, 1);
    apply_step(&mut target, MoveStep::Cancel { tenant_id: TENANT_ID, epoch: 2 }).unwrap();
    assert!(!is_undeleted(&target));
    target.append_record(Record::DeleteTenant { directory_version: 3, purge: false }).unwrap();
    target.append_record(Record::RestoreTenant { directory_version: 4 }).unwrap();
    move_tenant(&mut target, &mut source, 5);
    assert!(is_undeleted(&source));
}

#[test]
fn keep_only_the_undelete_marks_that_precede_an_upgrade() {
    for has_undelete in [false, true] {
        let (mut source, mut target) =
            (Fixture::with_rules(RulesVersion::PackedTimelines), create_target());
        if has_undelete {
            source
                .append_record(Record::DeleteTenant { directory_version: 1, purge: false })
                .unwrap();
            source.append_record(Record::RestoreTenant { directory_version: 2 }).unwrap();
        }
        source.set_rules(RulesVersion::CURRENT);
        move_tenant(&mut source, &mut target, 3);
        assert_eq!(is_undeleted(&target), has_undelete);
    }
}

#[test]
fn estimate_the_copy_of_a_tenant_with_long_names() {
    for (name_bytes, is_deleted) in [(16, false), (16, true), (255, false), (255, true)] {
        let mut fixture = Fixture::new();
        let parent_name = "p".repeat(name_bytes);
        fixture.fork_branch(&parent_name, "main").unwrap();
        for index in 0..500 {
            let name = format!("{:016x}", mix_bits(index)).repeat(16)[..name_bytes].to_owned();
            fixture.fork_branch(&name, &parent_name).unwrap();
            if is_deleted {
                fixture.append_record(Record::DeleteBranch { name, purge: false }).unwrap();
            }
        }
        apply_step(&mut fixture, MoveStep::Freeze(create_move(1))).unwrap();
        let chunks = fixture.catalog.encode_frozen_tenant(create_move(1)).unwrap();
        let size_bytes: u64 = chunks.iter().map(|chunk| chunk.bytes.len() as u64).sum();
        let estimated_bytes = fixture.catalog.estimate_copy_bytes(TENANT_ID).unwrap();
        assert!(
            (size_bytes * 9 / 10..2 * size_bytes).contains(&estimated_bytes),
            "name_bytes={name_bytes}, size_bytes={size_bytes}, estimated_bytes={estimated_bytes}"
        );
    }
}
