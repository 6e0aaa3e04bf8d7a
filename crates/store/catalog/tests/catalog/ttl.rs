//! Which branches with a TTL stay restorable.

use std::time::Duration;

use pagefork_catalog::{Command, RulesVersion};
use pagefork_protocol::{
    record::{BranchCondition, BranchPrecondition, Fork, Record, RecordOutcome},
    tenant::{Position, Principal, TtlOrigin},
};
use pagefork_types::{ErrorCode, Timestamp};

use crate::fixture::*;

const TTL: Duration = Duration::from_secs(10);

fn create_throwaway_fork(name: &str) -> Fork {
    Fork { ttl_seconds: Some(TTL.as_secs()), ..create_fork(name, "main") }
}

fn set_ttl(fixture: &mut Fixture, name: &str, ttl: Option<Duration>) -> Option<TtlOrigin> {
    let ttl_seconds = Some(ttl.map(|ttl| ttl.as_secs()));
    let record = Record::UpdateBranch { name: name.into(), ttl_seconds, protected: Some(false) };
    fixture.change_branch(record).unwrap().ttl_origin
}

fn reset_branch(fixture: &mut Fixture) {
    let (name, source) = ("a".into(), "main".into());
    fixture.change_branch(Record::ResetBranch { name, source, position: Position::Head }).unwrap();
}

fn list_restorable_branches(fixture: &Fixture) -> Vec<(String, Timestamp)> {
    let entries = fixture.get_tenant().list_deleted_branches(Principal::Admin, None, 10).unwrap();
    entries.into_iter().map(|entry| (entry.branch.name, entry.restorable_until)).collect()
}

/// Has a branch `a` that was reset while it was permanent, and then got a TTL.
fn create_fixture_with_added_ttl(rules_version: RulesVersion) -> Fixture {
    let mut fixture = Fixture::with_rules(rules_version);
    fixture.fork_branch("a", "main").unwrap();
    reset_branch(&mut fixture);
    set_ttl(&mut fixture, "a", Some(TTL));
    fixture
}

#[test]
fn keep_an_expired_branch_and_its_replaced_timeline_if_the_ttl_was_added() {
    let mut fixture = create_fixture_with_added_ttl(RulesVersion::CURRENT);
    let head_lsn = fixture.write_branch("a", 3).unwrap();
    let end_time = fixture.catalog.get_time() + RETENTION;
    assert_eq!(list_restorable_branches(&fixture), [("a".into(), end_time)]);
    fixture.advance_time(TTL);
    let result = fixture.open_snapshot("a", Position::Head);
    assert_eq!(get_error_code(result), ErrorCode::BranchNotFound);
    let expected_branches = [("a".into(), end_time), ("a".into(), end_time + TTL)];
    assert_eq!(list_restorable_branches(&fixture), expected_branches);

    let record = Record::RestoreBranch { name: "a".into(), timeline_id: None, new_name: None };
    let branch = fixture.change_branch(record).unwrap();
    assert_eq!((branch.head_lsn, branch.expires_at), (head_lsn, None));
}

#[test]
fn purge_every_expired_branch_under_version_4() {
    let mut fixture = create_fixture_with_added_ttl(RulesVersion::OutageDetection);
    fixture.advance_time(TTL);
    assert_eq!(list_restorable_branches(&fixture), []);
}

#[test]
fn keep_a_deleted_or_replaced_branch_if_the_ttl_was_added() {
    let mut fixture = create_fixture_with_added_ttl(RulesVersion::CURRENT);
    let precondition =
        BranchPrecondition { condition: BranchCondition::IsRestorable, ..Default::default() };
    let deletion = Record::DeleteBranch { name: "a".into(), purge: false };
    let outcome = fixture.append_record(Record::Conditional((precondition, deletion).into()));
    assert_eq!(outcome, Ok(RecordOutcome::BranchDeleted { was_throwaway: false }));
    assert_eq!(list_restorable_branches(&fixture).len(), 2);

    let mut fixture = create_fixture_with_added_ttl(RulesVersion::CURRENT);
    fixture.change_branch(Record::ReplaceBranch(create_throwaway_fork("a"))).unwrap();
    assert_eq!(list_restorable_branches(&fixture).len(), 2);
}

#[test]
fn purge_only_throwaways_in_a_forced_recovery() {
    let mut fixture = create_fixture_with_added_ttl(RulesVersion::CURRENT);
    fixture.change_branch(Record::Fork(create_throwaway_fork("job"))).unwrap();
    fixture.catalog.start_new_history(fixture.catalog.get_time(), &mut fixture.effects);
    let has_branch = |name| fixture.get_tenant().get_timeline_id(name).is_some();
    assert_eq!(["a", "job"].map(has_branch), [true, false]);
    assert_eq!(list_restorable_branches(&fixture).len(), 1);
}

#[test]
fn remain_a_throwaway_until_the_ttl_is_removed() {
    let mut fixture = Fixture::new();
    for name in ["a", "kept", "a"] {
        let fork = Fork { if_not_exists: true, ..create_throwaway_fork(name) };
        fixture.change_branch(Record::Fork(fork)).unwrap();
        fixture.advance_time(Duration::from_secs(1));
    }
    reset_branch(&mut fixture);
    assert_eq!(set_ttl(&mut fixture, "a", Some(TTL)), Some(TtlOrigin::Creation));
    assert_eq!(set_ttl(&mut fixture, "kept", None), None);
    assert_eq!(set_ttl(&mut fixture, "kept", Some(TTL)), Some(TtlOrigin::Update));
    fixture.advance_time(TTL);
    let end_time = fixture.catalog.get_time() + RETENTION;
    assert_eq!(list_restorable_branches(&fixture), [("kept".into(), end_time)]);
}

#[test]
fn keep_a_branch_of_version_4_unless_its_ttl_began_at_its_creation() {
    let mut fixture = Fixture::with_rules(RulesVersion::OutageDetection);
    fixture.change_branch(Record::Fork(create_throwaway_fork("job"))).unwrap();
    fixture.advance_time(Duration::from_secs(1));
    set_ttl(&mut fixture, "main", Some(TTL));
    fixture.set_rules(RulesVersion::CURRENT);
    fixture.advance_time(TTL);
    let end_time = fixture.catalog.get_time() + RETENTION;
    assert_eq!(list_restorable_branches(&fixture), [("main".into(), end_time)]);
}

#[test]
fn keep_a_branch_of_version_4_whose_added_ttl_ends_during_the_upgrade() {
    // The entries that installed version 5 keep their effect.
    for (version, expected_count) in
        [(RulesVersion::PackedTimelines, 0), (RulesVersion::CURRENT, 2)]
    {
        let mut fixture = Fixture::with_rules(RulesVersion::OutageDetection);
        fixture.fork_branch("a", "main").unwrap();
        reset_branch(&mut fixture);
        fixture.advance_time(Duration::from_secs(1));
        set_ttl(&mut fixture, "a", Some(TTL));
        let time = fixture.catalog.get_time() + TTL * 2;
        fixture.catalog.start_entry(
            time,
            &[Command::SetRulesVersion(version)],
            &mut fixture.effects,
        );
        fixture.set_rules(version);
        assert_eq!(fixture.get_tenant().get_timeline_id("a"), None);
        assert_eq!(list_restorable_branches(&fixture).len(), expected_count, "{version:?}");
    }
}
