//! A branch is not its name or its timeline, each of which can pass to another branch.

use std::time::Duration;

use pagefork_catalog::{RecordCommand, RulesVersion};
use pagefork_protocol::{
    ownership::OwnershipClaim,
    record::{Fork, Record, RecordOutcome},
    tenant::{DeletedBranchInfo, Position, Principal, TenantSettingsUpdate},
};
use pagefork_types::{BranchId, ErrorCode, Lsn, Result};

use crate::{fixture::*, quotas::apply_record};

const TTL_SECONDS: u64 = 5;

fn reset_branch(fixture: &mut Fixture) {
    let (name, source) = ("a".into(), "main".into());
    fixture.change_branch(Record::ResetBranch { name, source, position: Position::Head }).unwrap();
}

fn undelete_branch(fixture: &mut Fixture, new_name: &str) {
    let (name, new_name) = ("a".into(), Some(new_name.into()));
    fixture.change_branch(Record::RestoreBranch { name, timeline_id: None, new_name }).unwrap();
}

fn create_ttl_update(ttl_seconds: Option<u64>) -> Record {
    Record::UpdateBranch { name: "a".into(), ttl_seconds: Some(ttl_seconds), protected: None }
}

fn create_expiring_fork(ttl_seconds: u64) -> Record {
    let ttl_seconds = Some(ttl_seconds);
    Record::Fork(Fork { ttl_seconds, if_not_exists: true, ..create_fork("a", "main") })
}

fn list_deleted_branches(fixture: &Fixture) -> Vec<DeletedBranchInfo> {
    fixture.get_tenant().list_deleted_branches(Principal::Admin, None, 1000).unwrap()
}

#[test]
fn fence_earlier_writers_after_an_undelete() {
    for (is_reset, new_name) in [(true, "rescue"), (false, "rescue"), (false, "a")] {
        let mut fixture = Fixture::new();
        let timeline_id = fixture.fork_branch("a", "main").unwrap().timeline_id;
        let acquisition =
            Record::AcquireOwnership { timeline_id, previous_epoch: None, address: "q".into() };
        let Ok(RecordOutcome::OwnershipAcquired { epoch, .. }) =
            fixture.append_record(acquisition.clone())
        else {
            panic!("the branch has no owner yet");
        };
        let open_commit = Record::Commit(fixture.create_commit("a", 1));
        if is_reset {
            reset_branch(&mut fixture);
        } else {
            fixture.delete_branch("a", false).unwrap();
        }
        undelete_branch(&mut fixture, new_name);

        for record in [open_commit, acquisition] {
            assert_eq!(get_error_code(fixture.append_record(record)), ErrorCode::TimelineReplaced);
        }
        assert!(
            fixture
                .catalog
                .find_claimed_head(OwnershipClaim { tenant_id: TENANT_ID, timeline_id, epoch })
                .is_none()
        );

        // A change of the TTL ends no transaction.
        let undelete_lsn = fixture.open_snapshot(new_name, Position::Head).unwrap().undelete_lsn;
        let command = fixture.create_command(Record::Commit(fixture.create_commit(new_name, 1)));
        let (name, ttl_seconds) = (new_name.into(), Some(Some(TTL_SECONDS)));
        fixture.change_branch(Record::UpdateBranch { name, ttl_seconds, protected: None }).unwrap();
        fixture.apply_command(RecordCommand { undelete_lsn, ..command }).unwrap();
    }
}

#[test]
fn keep_a_replaced_timeline_after_a_ttl_change() {
    let protection =
        Record::UpdateBranch { name: "a".into(), ttl_seconds: None, protected: Some(true) };
    for record in [create_ttl_update(None), create_expiring_fork(3600), protection] {
        for rules_at_reset in [RulesVersion::CURRENT, RulesVersion::Initial] {
            let mut fixture = Fixture::with_rules(rules_at_reset);
            let branch = fixture.change_branch(create_expiring_fork(TTL_SECONDS)).unwrap();
            reset_branch(&mut fixture);
            fixture.set_rules(RulesVersion::CURRENT);
            assert_eq!(
                Some(list_deleted_branches(&fixture)[0].restorable_until),
                branch.expires_at
            );
            fixture.append_record(record.clone()).unwrap();
            fixture.advance_time(RETENTION - Duration::from_secs(1));
            assert_eq!(list_deleted_branches(&fixture).len(), 1, "{record:?}, {rules_at_reset:?}");
            fixture.advance_time(Duration::from_secs(1));
            assert_eq!(list_deleted_branches(&fixture), []);
        }
    }
}

#[test]
fn purge_replaced_timelines_when_their_branch_expires() {
    let mut fixture = Fixture::new();
    fixture.change_branch(create_expiring_fork(3600)).unwrap();
    // More than one deadline purges.
    (0..300).for_each(|_| reset_branch(&mut fixture));
    undelete_branch(&mut fixture, "rescue");
    fixture.append_record(create_ttl_update(Some(TTL_SECONDS))).unwrap();
    fixture.advance_time(Duration::from_secs(TTL_SECONDS));
    assert_eq!(list_deleted_branches(&fixture).len(), 0);
    fixture.open_snapshot("rescue", Position::Head).unwrap();
}

#[test]
fn purge_replaced_timelines_with_a_renamed_branch() {
    let mut fixture = Fixture::new();
    fixture.fork_branch("a", "main").unwrap();
    reset_branch(&mut fixture);
    fixture.delete_branch("a", false).unwrap();
    undelete_branch(&mut fixture, "renamed");
    let successor = fixture.fork_branch("a", "main").unwrap();
    reset_branch(&mut fixture);
    fixture.delete_branch("renamed", true).unwrap();
    let deleted_branches = list_deleted_branches(&fixture).into_iter().map(|info| info.branch);
    assert_eq!(Vec::from_iter(deleted_branches), [successor]);
}

#[test]
fn refuse_positions_of_a_former_branch_with_the_same_name() {
    let mut fixture = Fixture::new();
    let fork_lsn = fixture.write_branch("main", 1).unwrap();
    fixture.fork_branch("a", "main").unwrap();
    let former_lsn = fixture.write_branch("a", 2).unwrap();
    fixture.advance_time(Duration::from_secs(1));
    let former_time = fixture.catalog.get_time();
    fixture.advance_time(Duration::from_secs(1));
    fixture.delete_branch("a", true).unwrap();
    let created_at = fixture.fork_branch("a", "main").unwrap().created_at;

    for position in [Position::Lsn(former_lsn), Position::Timestamp(former_time)] {
        let fork = Record::Fork(Fork { position, ..create_fork("b", "a") });
        assert_eq!(get_error_code(fixture.append_record(fork)), ErrorCode::PositionNotRetained);
        assert_eq!(
            get_error_code(fixture.open_snapshot("a", position)),
            ErrorCode::PositionNotRetained
        );
    }
    for position in [Position::Lsn(fork_lsn), Position::Timestamp(created_at)] {
        assert_eq!(fixture.open_snapshot("a", position).unwrap().lsn, fork_lsn);
    }
}

#[test]
fn resolve_positions_at_which_the_name_had_no_other_timeline() {
    let mut fixture = Fixture::new();
    let fork_lsn = fixture.write_branch("main", 1).unwrap();
    for name in ["reused", "other"] {
        fixture.fork_branch(name, "main").unwrap();
    }
    fixture.delete_branch("reused", true).unwrap();
    let lsn = fixture.write_branch("other", 2).unwrap();
    fixture.advance_time(Duration::from_secs(2));
    let time = fixture.catalog.get_time();
    fixture.advance_time(Duration::from_secs(2));
    fixture.delete_branch("other", true).unwrap();
    for name in ["unused", "reused"] {
        fixture.fork_branch(name, "main").unwrap();
        fixture.write_branch(name, 3).unwrap();
        for (position, expected_lsn) in
            [(Position::Lsn(lsn), lsn), (Position::Timestamp(time), fork_lsn)]
        {
            let fork = Record::Fork(Fork { name: None, position, ..create_fork("", name) });
            let branch = fixture.change_branch(fork).unwrap();
            assert_eq!((branch.fork_lsn, branch.logical_bytes), (expected_lsn, 64));
        }
    }
}

#[test]
fn resolve_positions_before_an_undelete_under_the_same_name() {
    let mut fixture = Fixture::new();
    fixture.fork_branch("a", "main").unwrap();
    fixture.write_branch("a", 1).unwrap();
    let live_lsn = fixture.write_branch("main", 2).unwrap();
    fixture.delete_branch("a", false).unwrap();
    let deleted_lsn = fixture.write_branch("main", 3).unwrap();
    let time = fixture.catalog.get_time();
    fixture.advance_time(Duration::from_secs(2));
    undelete_branch(&mut fixture, "a");
    for position in [Position::Lsn(live_lsn), Position::Lsn(deleted_lsn), Position::Timestamp(time)]
    {
        assert_eq!(fixture.open_snapshot("a", position).unwrap().attributes.page_count, 1);
    }
}

/// More names than a tenant's history of names holds outside its archive.
const OVERFLOW_NAME_COUNT: u64 = 5200;

/// Returns an LSN after the head of `main`.
fn fork_and_purge_branches(fixture: &mut Fixture, branch_count: u64) -> Position {
    let lsn = Lsn(fixture.get_tenant().get_info().last_lsn.0 + 1);
    for name in (0..branch_count).map(|index| format!("other{index}")) {
        apply_record(fixture, Record::Fork(create_fork(&name, "main")));
        apply_record(fixture, Record::DeleteBranch { name, purge: true });
    }
    Position::Lsn(lsn)
}

#[test]
fn refuse_positions_of_a_generated_name_only_if_a_client_used_it() {
    let generate_name = |former_name: &str, rules_version| {
        let mut fixture = Fixture::with_rules(rules_version);
        fixture.fork_branch(former_name, "main").unwrap();
        let position = Position::Lsn(fixture.write_branch(former_name, 1).unwrap());
        fixture.delete_branch(former_name, true).unwrap();
        fixture.set_rules(RulesVersion::CURRENT);
        fork_and_purge_branches(&mut fixture, OVERFLOW_NAME_COUNT);
        let fork = Record::Fork(Fork { name: None, ..create_fork("", "main") });
        let name = fixture.change_branch(fork).unwrap().name;
        (fixture.open_snapshot(&name, position), name)
    };
    let (result, name) = generate_name("a", RulesVersion::CURRENT);
    result.unwrap();
    for rules_version in [RulesVersion::BranchIdentity, RulesVersion::CURRENT] {
        let (result, reused_name) = generate_name(&name, rules_version);
        assert_eq!((get_error_code(result), &reused_name), (ErrorCode::PositionNotRetained, &name));
    }
}

fn read_before_creation_of_an_unused_name(
    rules_version: RulesVersion,
    purge_count: u64,
) -> Result<()> {
    let mut fixture = Fixture::with_rules(rules_version);
    let position = fork_and_purge_branches(&mut fixture, purge_count);
    fixture.set_rules(RulesVersion::CURRENT);
    fixture.fork_branch("unused", "main").unwrap();
    fixture.open_snapshot("unused", position).map(drop)
}

/// `RulesVersion::Initial` recorded no released names, so any name may have had other data.
#[test]
fn refuse_positions_of_an_unused_name_before_an_upgrade() {
    let result = read_before_creation_of_an_unused_name(RulesVersion::Initial, 1);
    assert_eq!(get_error_code(result), ErrorCode::PositionNotRetained);
}

#[test]
fn resolve_positions_of_an_unused_name_before_many_deletions() {
    read_before_creation_of_an_unused_name(RulesVersion::CURRENT, OVERFLOW_NAME_COUNT).unwrap();
}

#[test]
fn resolve_positions_of_an_undeleted_branch_before_many_deletions() {
    for name in [Some("a".to_owned()), None] {
        let mut fixture = Fixture::new();
        let name = fixture
            .change_branch(Record::Fork(Fork { name, ..create_fork("", "main") }))
            .unwrap()
            .name;
        fixture.delete_branch(&name, false).unwrap();
        let position = fork_and_purge_branches(&mut fixture, OVERFLOW_NAME_COUNT);
        fixture
            .change_branch(Record::RestoreBranch {
                name: name.clone(),
                timeline_id: None,
                new_name: None,
            })
            .unwrap();
        fixture.open_snapshot(&name, position).unwrap();
    }
}

#[test]
fn refuse_positions_of_a_reused_name_before_many_deletions() {
    for (name, delay) in
        [(Some("a"), Duration::ZERO), (Some("a"), 2 * RETENTION), (None, Duration::ZERO)]
    {
        let mut fixture = Fixture::new();
        let fork = Fork { name: name.map(str::to_owned), ..create_fork("", "main") };
        let name = fixture.change_branch(Record::Fork(fork)).unwrap().name;
        let position = Position::Lsn(fixture.write_branch(&name, 1).unwrap());
        fixture.delete_branch(&name, true).unwrap();
        fork_and_purge_branches(&mut fixture, OVERFLOW_NAME_COUNT);
        fixture.advance_time(delay);
        fixture.fork_branch(&name, "main").unwrap();
        assert_eq!(
            get_error_code(fixture.open_snapshot(&name, position)),
            ErrorCode::PositionNotRetained
        );
    }
}

#[test]
fn refuse_positions_of_an_expired_name_after_its_eviction_or_an_upgrade() {
    for (rules_version, other_name_count) in [
        (RulesVersion::Initial, 0),
        (RulesVersion::BranchIdentity, 0),
        (RulesVersion::BranchIdentity, 1030),
    ] {
        let mut fixture = Fixture::with_rules(rules_version);
        fixture.change_branch(create_expiring_fork(TTL_SECONDS)).unwrap();
        let position = Position::Lsn(fixture.write_branch("a", 1).unwrap());
        fixture.advance_time(Duration::from_secs(TTL_SECONDS));
        fixture.set_rules(RulesVersion::BranchIdentity);
        for name in (0..other_name_count).map(|index| format!("other{index}")) {
            fixture.fork_branch(&name, "main").unwrap();
            fixture.delete_branch(&name, true).unwrap();
        }
        fixture.fork_branch("a", "main").unwrap();
        assert_eq!(
            get_error_code(fixture.open_snapshot("a", position)),
            ErrorCode::PositionNotRetained
        );
    }
}

#[test]
fn refuse_positions_of_another_timeline_between_a_deletion_and_its_undelete() {
    for (new_name, expected_error) in [("a", Some(ErrorCode::PositionNotRetained)), ("b", None)] {
        let mut fixture = Fixture::new();
        fixture.fork_branch("a", "main").unwrap();
        let head_lsn = fixture.write_branch("a", 1).unwrap();
        fixture.delete_branch("a", false).unwrap();
        fixture.fork_branch("a", "main").unwrap();
        let lsn = fixture.write_branch("a", 2).unwrap();
        fixture.advance_time(Duration::from_secs(2));
        let time = fixture.catalog.get_time();
        fixture.advance_time(Duration::from_secs(2));
        fixture.delete_branch("a", true).unwrap();
        undelete_branch(&mut fixture, new_name);
        let undelete_time = fixture.catalog.get_time();
        fixture.advance_time(Duration::from_secs(2));
        let undelete_lsn = fixture.open_snapshot(new_name, Position::Head).unwrap().undelete_lsn;
        let command = fixture.create_command(Record::Commit(fixture.create_commit(new_name, 3)));
        fixture.apply_command(RecordCommand { undelete_lsn, ..command }).unwrap();
        for position in [Position::Lsn(lsn), Position::Timestamp(time)] {
            let error = fixture.open_snapshot(new_name, position).err();
            assert_eq!(error.map(|error| error.code), expected_error);
        }
        for position in [Position::Lsn(head_lsn), Position::Timestamp(undelete_time)] {
            let snapshot = fixture.open_snapshot(new_name, position).unwrap();
            assert_eq!(snapshot.attributes.page_count, 1);
            assert_eq!(fixture.open_snapshot(new_name, Position::Lsn(snapshot.lsn)), Ok(snapshot));
        }
    }
}

#[test]
fn resolve_a_timestamp_to_an_lsn_that_can_be_requested() {
    let mut fixture = Fixture::new();
    fixture.fork_branch("a", "main").unwrap();
    fixture.write_branch("a", 1).unwrap();
    reset_branch(&mut fixture);
    let time = fixture.catalog.get_time();
    fixture.advance_time(Duration::from_secs(1));
    fixture.write_branch("a", 2).unwrap();
    let snapshot = fixture.open_snapshot("a", Position::Timestamp(time)).unwrap();
    assert_eq!(fixture.open_snapshot("a", Position::Lsn(snapshot.lsn)), Ok(snapshot));
}

/// Returns the IDs of a reset and a deleted parent, and the `parent_id`s of their children and of a purged
/// parent's child.
fn upgrade_parents_from_version_1(
    rules_version: RulesVersion,
) -> ([BranchId; 2], [Option<BranchId>; 3]) {
    let mut fixture = Fixture::with_rules(RulesVersion::Initial);
    let [reset_id, deleted_id, _] = ["a", "deleted", "purged"].map(|name| {
        let parent_id = fixture.fork_branch(name, "main").unwrap().id;
        fixture.fork_branch(&format!("{name}-child"), name).unwrap();
        parent_id
    });
    reset_branch(&mut fixture);
    fixture.advance_time(2 * RETENTION);
    for (name, purge) in [("deleted", false), ("purged", true)] {
        fixture.delete_branch(name, purge).unwrap();
        fixture.fork_branch(name, "main").unwrap();
    }
    fixture.set_rules(rules_version);
    let parent_ids = ["a-child", "deleted-child", "purged-child"]
        .map(|name| fixture.get_tenant().get_branch(fixture.principal, name).unwrap().parent_id);
    ([reset_id, deleted_id], parent_ids)
}

#[test]
fn infer_the_parents_of_branches_from_version_1() {
    let ([reset_id, deleted_id], parent_ids) =
        upgrade_parents_from_version_1(RulesVersion::BranchIdentity);
    assert_eq!(parent_ids, [Some(reset_id), Some(deleted_id), None]);
    let ([_, deleted_id], parent_ids) = upgrade_parents_from_version_1(RulesVersion::CURRENT);
    assert_eq!(parent_ids, [None, Some(deleted_id), None]);
}

#[test]
fn infer_no_parent_from_a_reused_name() {
    let mut fixture = Fixture::with_rules(RulesVersion::Initial);
    let unrelated_id = fixture.fork_branch("a", "main").unwrap().id;
    fixture.delete_branch("a", false).unwrap();
    fixture.fork_branch("a", "main").unwrap();
    fixture.fork_branch("child", "a").unwrap();
    fixture.delete_branch("a", true).unwrap();
    undelete_branch(&mut fixture, "a");
    fixture.set_rules(RulesVersion::CURRENT);
    let child = fixture.get_tenant().get_branch(fixture.principal, "child").unwrap();
    assert_eq!(child.parent_id, None, "unrelated_id={unrelated_id}");
}

#[test]
fn resolve_a_time_between_a_reset_and_its_timelines_undelete() {
    let mut fixture = Fixture::new();
    fixture.fork_branch("a", "main").unwrap();
    let times = [(); 2].map(|()| {
        reset_branch(&mut fixture);
        fixture.advance_time(Duration::from_secs(1));
        let time = fixture.catalog.get_time();
        fixture.advance_time(Duration::from_secs(1));
        time
    });
    fixture.delete_branch("a", false).unwrap();
    undelete_branch(&mut fixture, "b");
    undelete_branch(&mut fixture, "a");
    let [own_time, other_time] =
        times.map(|it| fixture.open_snapshot("a", Position::Timestamp(it)));
    own_time.unwrap();
    assert_eq!(get_error_code(other_time), ErrorCode::PositionNotRetained);
}

#[test]
fn keep_a_replaced_timeline_beyond_the_shorter_retention_of_its_deleted_branch() {
    let mut fixture = Fixture::new();
    fixture.fork_branch("a", "main").unwrap();
    reset_branch(&mut fixture);
    let expected_branches = list_deleted_branches(&fixture);
    let update = TenantSettingsUpdate { retention_seconds: Some(2), ..Default::default() };
    fixture.append_record(Record::UpdateTenant(update)).unwrap();
    fixture.delete_branch("a", false).unwrap();
    fixture.advance_time(RETENTION - Duration::from_secs(1));
    assert_eq!(list_deleted_branches(&fixture), expected_branches);
    fixture.advance_time(Duration::from_secs(1));
    assert_eq!(list_deleted_branches(&fixture), []);
}
