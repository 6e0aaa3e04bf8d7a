use std::time::Duration;

use pagefork_catalog::RecordCommand;
use pagefork_protocol::{
    record::{Fork, IdempotencyKey, Record, RecordOutcome, RequestId},
    tenant::{Position, Principal, TokenScope},
};
use pagefork_types::{ErrorCode, TokenId};

use crate::fixture::{Fixture, RETENTION, TENANT_ID, create_fork, get_error_code};

fn restore_branch(name: &str, new_name: Option<&str>) -> Record {
    Record::RestoreBranch {
        name: name.into(),
        timeline_id: None,
        new_name: new_name.map(Into::into),
    }
}

#[test]
fn apply_retried_request_once() {
    let mut fixture = Fixture::new();
    let mut send_fork = |sequence_number, acknowledged_below| {
        let request_id =
            Some(RequestId { client_id: 9, sequence_number, acknowledged_below, generation: 0 });
        let record = Record::Fork(Fork { name: None, ..create_fork("", "main") });
        fixture.apply_command(RecordCommand { request_id, ..fixture.create_command(record) })
    };
    let first_outcome = send_fork(0, 0);
    assert_ne!(send_fork(1, 0), first_outcome);
    assert_eq!(send_fork(0, 0), first_outcome);
    send_fork(2, 1).unwrap();
    assert_eq!(get_error_code(send_fork(0, 0)), ErrorCode::OutcomeUnknown);
    assert_eq!(fixture.get_tenant().get_info().usage.fork_count, 3);
}

#[test]
fn replay_idempotency_key_within_its_window() {
    let mut fixture = Fixture::new();
    let send_fork = |fixture: &mut Fixture, request_hash| {
        let idempotency_key = Some(IdempotencyKey { key_hash: 5, request_hash });
        fixture.apply_command(RecordCommand {
            idempotency_key,
            ..fixture.create_command(Record::Fork(create_fork("a", "main")))
        })
    };
    let outcome = send_fork(&mut fixture, 1).unwrap();
    fixture.advance_time(Duration::from_secs(599));
    assert_eq!(send_fork(&mut fixture, 1), Ok(outcome));
    assert_eq!(get_error_code(send_fork(&mut fixture, 2)), ErrorCode::InvalidArgument);
    fixture.advance_time(Duration::from_secs(1));
    assert_eq!(get_error_code(send_fork(&mut fixture, 1)), ErrorCode::AlreadyExists);
}

#[test]
fn protect_an_undeleted_main() {
    let legacy_record =
        Record::LegacyRestoreBranch { name: "main".into(), timeline_id: None, new_name: None };
    for (record, is_protected) in [
        (restore_branch("main", None), true),
        (restore_branch("main", Some("old")), false),
        (legacy_record, false),
    ] {
        let mut fixture = Fixture::new();
        let (name, protected) = ("main".into(), Some(false));
        fixture.change_branch(Record::UpdateBranch { name, ttl_seconds: None, protected }).unwrap();
        fixture.delete_branch("main", false).unwrap();
        assert_eq!(fixture.change_branch(record).unwrap().protected, is_protected);
    }
}

#[test]
fn renew_ttl_and_expire_parent_under_its_child() {
    let mut fixture = Fixture::new();
    let fork = Fork { ttl_seconds: Some(10), if_not_exists: true, ..create_fork("a", "main") };
    let branch = fixture.change_branch(Record::Fork(fork.clone())).unwrap();
    fixture.fork_branch("child", "a").unwrap();
    fixture.advance_time(Duration::from_secs(9));
    assert_eq!(
        fixture.change_branch(Record::Fork(Fork { ttl_seconds: None, ..fork })).unwrap().id,
        branch.id
    );
    fixture.advance_time(Duration::from_secs(9));
    fixture.open_snapshot("a", Position::Head).unwrap();
    fixture.advance_time(Duration::from_secs(1));
    assert_eq!(
        get_error_code(fixture.open_snapshot("a", Position::Head)),
        ErrorCode::BranchNotFound
    );
    assert_eq!(
        get_error_code(fixture.append_record(restore_branch("a", None))),
        ErrorCode::BranchNotFound
    );

    assert_eq!(fixture.get_tenant().create_retention_snapshot().timelines.len(), 3);
    fixture.delete_branch("child", true).unwrap();
    assert_eq!(fixture.get_tenant().create_retention_snapshot().timelines.len(), 1);
}

#[test]
fn fence_writers_after_reset_and_restore_replaced_timeline() {
    let mut fixture = Fixture::new();
    let branch = fixture.fork_branch("a", "main").unwrap();
    let head_lsn = fixture.write_branch("a", 3).unwrap();
    let open_commit = fixture.create_commit("a", 3);
    let reset = |name: &str| Record::ResetBranch {
        name: name.into(),
        source: "main".into(),
        position: Position::Head,
    };
    assert_eq!(get_error_code(fixture.append_record(reset("main"))), ErrorCode::Protected);

    let reset_branch = fixture.change_branch(reset("a")).unwrap();
    assert_eq!((reset_branch.id, reset_branch.logical_bytes), (branch.id, 0));
    assert_eq!(get_error_code(fixture.apply_commit(open_commit)), ErrorCode::TimelineReplaced);

    assert_eq!(
        get_error_code(fixture.append_record(restore_branch("a", None))),
        ErrorCode::AlreadyExists
    );
    let restored_branch = fixture.change_branch(restore_branch("a", Some("old"))).unwrap();
    assert_eq!(restored_branch.head_lsn, head_lsn);
    assert_ne!(restored_branch.id, branch.id);
}

#[test]
fn refuse_positions_that_a_reset_replaced() {
    let mut fixture = Fixture::new();
    fixture.fork_branch("a", "main").unwrap();
    let fork_lsn = fixture.write_branch("a", 1).unwrap();
    let replaced_lsn = fixture.write_branch("a", 2).unwrap();
    fixture.advance_time(Duration::from_secs(1));
    let replaced_positions =
        [Position::Lsn(replaced_lsn), Position::Timestamp(fixture.catalog.get_time())];
    fixture.advance_time(Duration::from_secs(1));
    let position = Position::Lsn(fork_lsn);
    let reset = Record::ResetBranch { name: "a".into(), source: "a".into(), position };
    fixture.change_branch(reset).unwrap();
    fixture.change_branch(restore_branch("a", Some("old"))).unwrap();

    for position in replaced_positions {
        let code = get_error_code(fixture.open_snapshot("a", position));
        assert_eq!(code, ErrorCode::PositionNotRetained);
        assert_eq!(fixture.open_snapshot("old", position).unwrap().attributes.page_count, 2);
    }
    let last_lsn = fixture.get_tenant().get_last_lsn();
    let now = fixture.catalog.get_time();
    for position in [position, Position::Lsn(last_lsn), Position::Timestamp(now)] {
        assert_eq!(fixture.open_snapshot("a", position).unwrap().attributes.page_count, 1);
    }
}

#[test]
fn purge_replaced_timelines_but_not_an_earlier_branch_of_the_name() {
    let mut fixture = Fixture::new();
    let earlier_branch = fixture.fork_branch("a", "main").unwrap();
    fixture.delete_branch("a", false).unwrap();
    fixture.fork_branch("a", "main").unwrap();
    let reset =
        Record::ResetBranch { name: "a".into(), source: "main".into(), position: Position::Head };
    fixture.change_branch(reset).unwrap();
    fixture.delete_branch("a", true).unwrap();

    let restorable = fixture.get_tenant().list_deleted_branches(Principal::Admin, None, 9).unwrap();
    assert_eq!(Vec::from_iter(restorable.iter().map(|entry| &entry.branch)), [&earlier_branch]);
}

#[test]
fn restore_tenant_until_retention_ends() {
    let mut fixture = Fixture::new();
    fixture.append_record(Record::DeleteTenant { directory_version: 1, purge: false }).unwrap();
    assert_eq!(get_error_code(fixture.fork_branch("a", "main")), ErrorCode::TenantNotFound);
    fixture.append_record(Record::RestoreTenant { directory_version: 2 }).unwrap();
    let delayed_duplicate =
        fixture.append_record(Record::DeleteTenant { directory_version: 1, purge: true });
    assert_eq!(delayed_duplicate, Ok(RecordOutcome::TenantDeleted { restorable_until: None }));
    fixture.advance_time(RETENTION);
    fixture.fork_branch("a", "main").unwrap();

    fixture.append_record(Record::DeleteTenant { directory_version: 3, purge: false }).unwrap();
    fixture.advance_time(RETENTION);
    assert!(fixture.catalog.is_purged(TENANT_ID));
    assert_eq!(get_error_code(fixture.create_tenant()), ErrorCode::TenantNotFound);
}

#[test]
fn confine_fork_token_to_its_own_forks() {
    let mut fixture = Fixture::new();
    let parent = fixture.fork_branch("parent", "main").unwrap();
    fixture.fork_branch("other", "parent").unwrap();
    let token = Principal::Token { id: TokenId(4), scope: TokenScope::Fork(Some(parent.id)) };
    fixture.principal = token;

    fixture.fork_branch("own", "parent").unwrap();
    fixture.write_branch("own", 1).unwrap();
    assert_eq!(get_error_code(fixture.fork_branch("a", "main")), ErrorCode::BranchNotFound);
    assert_eq!(get_error_code(fixture.delete_branch("other", false)), ErrorCode::BranchNotFound);
    assert_eq!(get_error_code(fixture.delete_branch("parent", false)), ErrorCode::PermissionDenied);
    assert_eq!(
        get_error_code(fixture.open_snapshot("parent", Position::Head)),
        ErrorCode::PermissionDenied
    );

    fixture.principal = Principal::Admin;
    fixture.append_record(Record::RevokeToken { token_id: TokenId(4) }).unwrap();
    fixture.principal = token;
    assert_eq!(
        get_error_code(fixture.open_snapshot("own", Position::Head)),
        ErrorCode::Unauthenticated
    );
}

#[test]
fn refuse_a_name_that_is_a_directory_of_another() {
    let mut fixture = Fixture::new();
    for name in ["a/b/c", "a-b", "a/bc", "mainline/b"] {
        fixture.fork_branch(name, "main").unwrap();
    }
    for name in ["main/b", "main/at/5", "a", "a/b", "a/b/c/d"] {
        assert_eq!(get_error_code(fixture.fork_branch(name, "main")), ErrorCode::AlreadyExists);
    }

    fixture.delete_branch("a/b/c", false).unwrap();
    assert_eq!(get_error_code(fixture.fork_branch("a/b", "main")), ErrorCode::AlreadyExists);
    let result = fixture.append_record(restore_branch("a/b/c", Some("main/c")));
    assert_eq!(get_error_code(result), ErrorCode::AlreadyExists);
    fixture.append_record(Record::PurgeBranch { name: "a/b/c".into(), timeline_id: None }).unwrap();
    fixture.fork_branch("a/b", "main").unwrap();

    fixture.append_record(Record::LegacyFork(create_fork("main/b", "main"))).unwrap();
    fixture.write_branch("main/b", 1).unwrap();
}

#[test]
fn keep_a_replaced_timeline_beyond_the_ttl_of_a_renamed_branch() {
    let mut fixture = Fixture::new();
    fixture.fork_branch("a", "main").unwrap();
    let reset =
        Record::ResetBranch { name: "a".into(), source: "main".into(), position: Position::Head };
    fixture.change_branch(reset).unwrap();
    fixture.delete_branch("a", false).unwrap();
    let restore =
        Record::RestoreBranch { name: "a".into(), timeline_id: None, new_name: Some("b".into()) };
    fixture.change_branch(restore).unwrap();
    let update =
        Record::UpdateBranch { name: "b".into(), ttl_seconds: Some(Some(1)), protected: None };
    fixture.change_branch(update).unwrap();
    let restorable = fixture.get_tenant().list_deleted_branches(Principal::Admin, None, 9).unwrap();
    assert_eq!(restorable[0].restorable_until, fixture.catalog.get_time() + RETENTION);
}

/// A known issue.
#[test]
#[should_panic(expected = "the tenant keeps 100000 deleted or replaced branches")]
fn expect_failure_expired_self_resets_block_forks() {
    use pagefork_protocol::{quota::Quota, tenant::TenantSettingsUpdate};

    let mut fixture = Fixture::new();
    let quota = Quota::NAMES.map(|name| (name == "max_branches").then_some(10)).into();
    fixture
        .append_record(Record::UpdateTenant(TenantSettingsUpdate { quota, ..Default::default() }))
        .unwrap();
    fixture.fork_branch("a", "main").unwrap();
    let reset =
        Record::ResetBranch { name: "a".into(), source: "a".into(), position: Position::Head };
    for _ in 0..100_000 {
        for record in [Record::Commit(fixture.create_commit("a", 1)), reset.clone()] {
            // `Fixture::append_record` would encode a snapshot for each record.
            let command = pagefork_catalog::Command::Record(fixture.create_command(record));
            fixture.catalog.apply_command(command, &mut Default::default()).unwrap();
        }
        let points = fixture.get_tenant().list_segments().map(|(key, segment)| {
            pagefork_catalog::TrimPoint {
                segment: key,
                epoch: segment.placement_epoch,
                durable_lsn: segment.last_write_lsn,
            }
        });
        let command = pagefork_catalog::Command::TrimBacklog(points.collect());
        fixture.catalog.apply_command(command, &mut Default::default()).unwrap();
    }
    fixture.advance_time(2 * RETENTION);
    assert!(
        fixture.get_tenant().list_deleted_branches(Principal::Admin, None, 9).unwrap().is_empty()
    );
    fixture.fork_branch("b", "main").unwrap();
}
