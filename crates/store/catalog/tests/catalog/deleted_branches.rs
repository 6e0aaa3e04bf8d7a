//! Restorable timelines in large numbers: their packed form, their limit and their bulk purge.

use std::time::Duration;

use pagefork_catalog::{Command, RecordCommand, RulesVersion, TrimPoint};
use pagefork_protocol::{
    history::ListHistory,
    record::{BulkPurge, Record, RecordOutcome},
    tenant::{BranchInfo, Position, Principal, TokenScope},
};
use pagefork_types::{ErrorCode, Lsn, TimelineId, Timestamp, TokenId, codec, mix_bits};

use crate::{
    fixture::*,
    quotas::{apply_record, set_quota},
};

fn fork_and_delete_branch(fixture: &mut Fixture, name: String) {
    apply_record(fixture, Record::Fork(create_fork(&name, "main")));
    apply_record(fixture, Record::DeleteBranch { name, purge: false });
}

fn create_undelete(name: &str) -> Record {
    Record::RestoreBranch { name: name.into(), timeline_id: None, new_name: None }
}

fn count_restorable_branches(fixture: &Fixture) -> u64 {
    fixture.get_tenant().describe_tenant(Principal::Admin).unwrap().0.restorable_branch_count
}

/// The rules of version 4 pack nothing, and are otherwise the same for branches without a TTL.
#[test]
fn answer_like_a_catalog_that_packs_no_timeline() {
    compare_with_unpacked_timelines(RulesVersion::DurableMoves, |_| {});
}

/// A reset chooses another parent since the rules of version 7.
#[test]
fn answer_like_a_catalog_that_packs_no_timeline_under_the_current_rules() {
    compare_with_unpacked_timelines(RulesVersion::CURRENT, |branch| {
        (branch.parent, branch.parent_id) = (None, None)
    });
}

fn compare_with_unpacked_timelines(
    rules_version: RulesVersion,
    normalize_branch: fn(&mut BranchInfo),
) {
    let mut fixtures = [RulesVersion::OutageDetection, rules_version].map(Fixture::with_rules);
    let mut undelete_count = 0;
    for step in 0..2500 {
        let generate_number = |salt: u64, bound: u64| mix_bits(step * 8 + salt) % bound;
        let [name, other_name] =
            [0, 1].map(|salt| ["main", "a", "b", "c"][generate_number(salt, 4) as usize]);
        let snapshot = fixtures[0].open_snapshot(name, Position::Head).ok();
        let record = match generate_number(2, 16) {
            0..6 if snapshot.is_some() => {
                let mut commit = fixtures[0].create_commit(name, 1 + generate_number(3, 3) as u32);
                commit.attributes.engine_tag = mix_bits(generate_number(4, 2));
                Record::Commit(commit)
            }
            0..3 => Record::Fork(create_fork(name, other_name)),
            3..9 => Record::RestoreBranch {
                name: other_name.into(),
                timeline_id: None,
                new_name: Some(name.into()),
            },
            9 => Record::ResetBranch {
                name: name.into(),
                source: other_name.into(),
                position: Position::Head,
            },
            10 => Record::PurgeBranch { name: name.into(), timeline_id: None },
            _ => Record::DeleteBranch { name: name.into(), purge: false },
        };
        let undelete_lsn = snapshot.and_then(|snapshot| snapshot.undelete_lsn);
        let [expected, actual] = fixtures.each_mut().map(|fixture| {
            fixture.advance_time(Duration::from_millis(generate_number(5, 3000)));
            let command = RecordCommand { undelete_lsn, ..fixture.create_command(record.clone()) };
            let mut outcome =
                fixture.catalog.apply_command(Command::Record(command), &mut fixture.effects);
            if let Ok(RecordOutcome::Branch { branch, .. }) = &mut outcome {
                normalize_branch(branch);
            }
            fixture.catalog.check_invariants();
            let (tenant, principal) = (fixture.get_tenant(), Principal::Admin);
            let request = ListHistory {
                tenant_id: TENANT_ID,
                principal,
                name: name.into(),
                before_lsn: None,
                limit: 100,
            };
            let lsn = Lsn(tenant.get_last_lsn().0.saturating_sub(generate_number(6, 40)));
            let timelines = Vec::from_iter(tenant.create_retention_snapshot().timelines.iter());
            let ancestry = tenant.list_ancestry(timelines[step as usize % timelines.len()].link.id);
            let mut deleted_branches = tenant.list_deleted_branches(principal, None, 1000);
            deleted_branches.iter_mut().flatten().for_each(|it| normalize_branch(&mut it.branch));
            (
                outcome,
                tenant.list_history(&request),
                fixture.open_snapshot(name, Position::Lsn(lsn)),
                deleted_branches,
                timelines,
                ancestry,
            )
        });
        assert_eq!(actual, expected, "step={step}, record={record:?}");
        undelete_count +=
            u32::from(actual.0.is_ok() && matches!(record, Record::RestoreBranch { .. }));
    }
    assert!(undelete_count > 100, "undelete_count={undelete_count}");
}

#[test]
fn store_a_deleted_branch_with_a_commit_in_under_70_bytes() {
    const BRANCH_COUNT: usize = 4000;
    for rules_version in [RulesVersion::OutageDetection, RulesVersion::CURRENT] {
        let mut fixture = Fixture::with_rules(rules_version);
        for name in (0..BRANCH_COUNT).map(|index| format!("run-{index}")) {
            apply_record(&mut fixture, Record::Fork(create_fork(&name, "main")));
            let commit = fixture.create_commit(&name, 2);
            apply_record(&mut fixture, Record::Commit(commit));
            fixture.advance_time(Duration::from_millis(5));
            apply_record(&mut fixture, Record::DeleteBranch { name, purge: false });
            let points = fixture.get_tenant().list_segments().map(|(key, segment)| TrimPoint {
                segment: key,
                epoch: segment.placement_epoch,
                durable_lsn: segment.last_write_lsn,
            });
            fixture
                .catalog
                .apply_command(Command::TrimBacklog(points.collect()), &mut fixture.effects)
                .unwrap();
        }
        fixture.set_rules(RulesVersion::CURRENT);
        let snapshot_bytes = codec::encode(&fixture.catalog).len();
        assert!(snapshot_bytes < 70 * BRANCH_COUNT, "snapshot_bytes={snapshot_bytes}");
        assert_eq!(count_restorable_branches(&fixture), BRANCH_COUNT as u64);
        assert_eq!(fixture.change_branch(create_undelete("run-7")).unwrap().logical_bytes, 128);
        fixture.advance_time(RETENTION);
        assert_eq!(count_restorable_branches(&fixture), 0);
    }
}

#[test]
fn fork_with_more_restorable_branches_than_max_branches() {
    let mut fixture = Fixture::new();
    set_quota(&mut fixture, "max_branches", 100_000);
    (0..100_001).for_each(|index| fork_and_delete_branch(&mut fixture, format!("run-{index}")));
    assert_eq!(count_restorable_branches(&fixture), 100_001);
}

#[test]
fn lease_a_packed_timeline_beyond_its_purge() {
    let mut fixture = Fixture::new();
    let timeline_id = fixture.fork_branch("a", "main").unwrap().timeline_id;
    let lsn = fixture.write_branch("a", 1).unwrap();
    fixture.delete_branch("a", false).unwrap();
    assert!(!fixture.get_tenant().is_timeline_purged(timeline_id));
    fixture
        .append_record(Record::SetLease { lease_id: 1, timeline_id, lsn, duration_seconds: 9 })
        .unwrap();
    fixture
        .append_record(Record::SetExportLease {
            lease_id: 2,
            timeline_id,
            lsn,
            duration_seconds: 9,
        })
        .unwrap();
    fixture.append_record(Record::PurgeBranch { name: "a".into(), timeline_id: None }).unwrap();
    assert_eq!(fixture.get_tenant().create_retention_snapshot().leases, [(timeline_id, lsn)]);
}

#[test]
fn undelete_onto_a_new_timeline_after_a_forced_recovery() {
    let mut fixture = Fixture::new();
    let timeline_id = fixture.fork_branch("a", "main").unwrap().timeline_id;
    let head_lsn = fixture.write_branch("a", 2).unwrap();
    fixture.delete_branch("a", false).unwrap();
    let confirmation = Command::ConfirmLsns(vec![(TENANT_ID, head_lsn)]);
    fixture.catalog.apply_command(confirmation, &mut fixture.effects).unwrap();
    let unconfirmed_id = fixture.fork_branch("b", "main").unwrap().timeline_id;
    fixture.write_branch("b", 3).unwrap();
    fixture.delete_branch("b", false).unwrap();
    fixture.catalog.start_new_history(fixture.catalog.get_time(), &mut fixture.effects);
    let entries = fixture.get_tenant().list_deleted_branches(Principal::Admin, None, 9).unwrap();
    assert_eq!(entries[0].branch.timeline_id, timeline_id);

    let branch = fixture.change_branch(create_undelete("a")).unwrap();
    let link = fixture.open_snapshot("a", Position::Head).unwrap().timeline;
    assert_eq!(
        (link.parent_id, link.fork_lsn, branch.logical_bytes),
        (Some(timeline_id), head_lsn, 128)
    );
    let branch = fixture.change_branch(create_undelete("b")).unwrap();
    let ancestry = fixture.get_tenant().list_ancestry(branch.timeline_id).unwrap();
    assert!(ancestry.iter().all(|link| link.id != unconfirmed_id), "ancestry={ancestry:?}");
}

#[test]
fn purge_in_batches_only_the_selected_timelines() {
    let mut fixture = Fixture::new();
    (0..300).for_each(|index| fork_and_delete_branch(&mut fixture, format!("ci/{}", index / 3)));
    for name in ["a", "staging"] {
        fork_and_delete_branch(&mut fixture, name.into());
    }
    fixture.fork_branch("ci/live", "main").unwrap();
    let purge = BulkPurge {
        name_prefix: "ci/".into(),
        max_deleted_at: Timestamp(u64::MAX),
        start: (String::new(), TimelineId(0)),
    };
    fixture.principal = Principal::Token { id: TokenId(1), scope: TokenScope::Fork(None) };
    let result = fixture.append_record(Record::PurgeDeletedBranches(purge.clone()));
    assert_eq!(get_error_code(result), ErrorCode::PermissionDenied);

    fixture.principal = Principal::Admin;
    let (mut next_purge, mut purged_counts) = (Some(Box::new(purge)), Vec::new());
    while let Some(purge) = next_purge {
        let outcome = fixture.append_record(Record::PurgeDeletedBranches(*purge)).unwrap();
        let RecordOutcome::BranchesPurged { purged_count, remainder } = outcome else {
            panic!("unexpected outcome {outcome:?}")
        };
        purged_counts.push(purged_count);
        next_purge = remainder;
        fixture.advance_time(Duration::from_millis(1));
        fork_and_delete_branch(&mut fixture, "ci/later".into());
    }
    assert_eq!(purged_counts, [128, 128, 44]);
    let entries = fixture.get_tenant().list_deleted_branches(Principal::Admin, None, 9).unwrap();
    let names = Vec::from_iter(entries.into_iter().map(|entry| entry.branch.name));
    assert_eq!(names, ["a", "ci/later", "ci/later", "ci/later", "staging"]);
    fixture.open_snapshot("ci/live", Position::Head).unwrap();
}
