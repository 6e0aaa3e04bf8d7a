use std::{collections::BTreeSet, time::Duration};

use pagefork_catalog::{Command, RulesVersion, TrimPoint};
use pagefork_protocol::{
    record::{Commit, Record, RecordOutcome},
    storage::SegmentChange,
};
use pagefork_types::{ErrorCode, Lsn, SegmentIndex, SegmentKey, StageId, TenantId};

use crate::fixture::{Fixture, MAX_BACKLOG_BYTES, TENANT_ID, create_pages, get_error_code};

fn take_changes(fixture: &mut Fixture) -> Vec<(u32, SegmentChange)> {
    let records = fixture.effects.segment_records.drain(..);
    records.map(|(record, _)| (record.segment.index.0, record.change.clone())).collect()
}

fn stage_pages(fixture: &mut Fixture, page_numbers: &[u32]) -> StageId {
    let timeline_id = fixture.create_commit("main", 0).timeline_id;
    let Ok(RecordOutcome::StageBegun(stage_id)) =
        fixture.append_record(Record::BeginStage { timeline_id, may_use_storage_reserve: false })
    else {
        panic!("the stage did not begin");
    };
    fixture
        .append_record(Record::AddStageChunk {
            stage_id,
            pages: create_pages(page_numbers.to_vec()),
        })
        .unwrap();
    take_changes(fixture);
    stage_id
}

#[test]
fn accept_one_of_two_commits_on_the_same_base() {
    let mut fixture = Fixture::new();
    let commit = fixture.create_commit("main", 1);
    fixture.apply_commit(commit.clone()).unwrap();
    assert_eq!(get_error_code(fixture.apply_commit(commit)), ErrorCode::HeadMoved);
    assert_eq!(get_error_code(fixture.write_branch("main", 0)), ErrorCode::InvalidArgument);
}

#[test]
fn send_truncation_to_every_overlapped_segment() {
    let mut fixture = Fixture::new();
    fixture
        .apply_commit(Commit {
            pages: create_pages([0, 15, 45]),
            ..fixture.create_commit("main", 46)
        })
        .unwrap();
    for (_, replicas) in &fixture.effects.segment_records {
        assert_eq!(replicas.iter().map(|node_id| node_id.0 % 3).collect::<BTreeSet<_>>().len(), 3);
    }
    take_changes(&mut fixture);
    fixture.fork_branch("child", "main").unwrap();
    assert_eq!(take_changes(&mut fixture), []);

    fixture.write_branch("child", 12).unwrap();
    let discards: Vec<_> = (take_changes(&mut fixture).into_iter())
        .map(|(index, change)| match change {
            SegmentChange::Commit { discards, .. } => (index, discards.first().cloned()),
            change => panic!("unexpected change {change:?}"),
        })
        .collect();
    assert_eq!(discards, [(0, None), (1, Some(12..20)), (4, Some(40..46))]);
}

#[test]
fn send_commit_or_abort_to_every_staged_segment() {
    let mut fixture = Fixture::new();
    let stage_id = Some(stage_pages(&mut fixture, &[11, 32]));
    let overlapping_commit =
        Commit { stage_id, pages: create_pages([20]), ..fixture.create_commit("main", 40) };
    assert_eq!(
        get_error_code(fixture.apply_commit(overlapping_commit)),
        ErrorCode::InvalidArgument
    );
    fixture.apply_commit(Commit { stage_id, ..fixture.create_commit("main", 40) }).unwrap();
    let staged_indexes: Vec<_> = (take_changes(&mut fixture).into_iter())
        .filter(|(_, change)| matches!(change, SegmentChange::Commit { stage_id: id, .. } if *id == stage_id))
        .map(|(index, _)| index)
        .collect();
    assert_eq!(staged_indexes, [1, 3]);

    let stage_id = stage_pages(&mut fixture, &[25]);
    fixture.advance_time(Duration::from_secs(60));
    assert_eq!(take_changes(&mut fixture), [(2, SegmentChange::AbortStage { stage_id })]);
    let late_commit = Commit { stage_id: Some(stage_id), ..fixture.create_commit("main", 40) };
    assert_eq!(get_error_code(fixture.apply_commit(late_commit)), ErrorCode::InvalidArgument);
}

#[test]
fn refuse_only_the_tenant_with_the_large_backlog() {
    let mut fixture = Fixture::new();
    let error = loop {
        let commit = Commit { pages: create_pages(0..1000), ..fixture.create_commit("main", 1000) };
        if let Err(error) = fixture.apply_commit(commit) {
            break error;
        }
        assert!(fixture.catalog.get_backlog_bytes() < MAX_BACKLOG_BYTES);
    };
    assert_eq!(error.code, ErrorCode::QuotaExceeded);
    fixture.fork_branch("child", "main").unwrap();

    fixture.tenant_id = TenantId(2);
    fixture.create_tenant().unwrap();
    fixture.write_branch("main", 1).unwrap();

    fixture.tenant_id = TENANT_ID;
    let points = (0..100).map(|index| TrimPoint {
        segment: SegmentKey { tenant_id: TENANT_ID, index: SegmentIndex(index) },
        epoch: 0,
        durable_lsn: Lsn::MAX,
    });
    fixture
        .catalog
        .apply_command(Command::TrimBacklog(points.collect()), &mut fixture.effects)
        .unwrap();
    fixture.write_branch("main", 1).unwrap();
}

#[test]
fn drop_only_an_unconfirmed_staged_commit_and_its_dependents_in_a_recovery() {
    for (is_confirmed, expected_counts) in [(false, [5, 5, 7]), (true, [41, 42, 7])] {
        let mut fixture = Fixture::new();
        fixture.write_branch("main", 5).unwrap();
        fixture.fork_branch("sibling", "main").unwrap();
        let stage_id = Some(stage_pages(&mut fixture, &[11]));
        let segment = SegmentKey { tenant_id: TENANT_ID, index: SegmentIndex(1) };
        let trim =
            Command::TrimBacklog(vec![TrimPoint { segment, epoch: 0, durable_lsn: Lsn::MAX }]);
        fixture.catalog.apply_command(trim, &mut fixture.effects).unwrap();
        let commit = Commit { stage_id, ..fixture.create_commit("main", 40) };
        let mut command = fixture.create_command(Record::Commit(commit));
        command.request_id = Some(pagefork_protocol::record::RequestId {
            client_id: 1,
            sequence_number: 1,
            acknowledged_below: 0,
            generation: 0,
        });
        command.idempotency_key =
            Some(pagefork_protocol::record::IdempotencyKey { key_hash: 1, request_hash: 2 });
        fixture.apply_command(command.clone()).unwrap();
        if is_confirmed {
            let lsn = fixture.get_tenant().get_required_confirmation().unwrap();
            let confirmation = Command::ConfirmLsns(vec![(TENANT_ID, lsn)]);
            fixture.catalog.apply_command(confirmation, &mut fixture.effects).unwrap();
        }
        fixture.fork_branch("child", "main").unwrap();
        let names = ["main", "child", "sibling"];
        for (name, page_count) in names.into_iter().zip([41, 42, 7]) {
            fixture.write_branch(name, page_count).unwrap();
        }

        fixture.catalog.start_new_history(fixture.catalog.get_time(), &mut fixture.effects);
        let open_head =
            |name| fixture.open_snapshot(name, pagefork_protocol::tenant::Position::Head).unwrap();
        assert_eq!(names.map(|name| open_head(name).attributes.page_count), expected_counts);
        assert_eq!(fixture.apply_command(command).is_ok(), is_confirmed);
        let request = pagefork_protocol::record::FindOutcome {
            partition_id: TENANT_ID.get_initial_partition_id(),
            tenant_ids: vec![TENANT_ID],
            principal: fixture.principal,
            key_hash: 1,
        };
        assert_eq!(fixture.catalog.find_outcome(&request).unwrap().outcome.is_some(), is_confirmed);
        fixture.advance_time(Duration::from_secs(3600));
        assert!(fixture.catalog.find_outcome(&request).unwrap().outcome.is_none());
    }
}

#[test]
#[should_panic(expected = "the recovery trusted the commit")]
fn expect_failure_recovery_trusts_an_unconfirmed_staged_commit_of_earlier_rules() {
    let mut fixture = Fixture::with_rules(RulesVersion::PartitionOutcomes);
    fixture.write_branch("main", 5).unwrap();
    let stage_id = Some(stage_pages(&mut fixture, &[11]));
    let segment = SegmentKey { tenant_id: TENANT_ID, index: SegmentIndex(1) };
    let trim = Command::TrimBacklog(vec![TrimPoint { segment, epoch: 0, durable_lsn: Lsn::MAX }]);
    fixture.catalog.apply_command(trim, &mut fixture.effects).unwrap();
    let commit = Commit { stage_id, ..fixture.create_commit("main", 40) };
    fixture.append_record(Record::Commit(commit)).unwrap();

    fixture.set_rules(RulesVersion::CURRENT);
    fixture.catalog.start_new_history(fixture.catalog.get_time(), &mut fixture.effects);
    let head = fixture.open_snapshot("main", pagefork_protocol::tenant::Position::Head).unwrap();
    assert_eq!(head.attributes.page_count, 5, "the recovery trusted the commit");
}

#[test]
fn apply_a_group_up_to_its_first_unauthorized_commit() {
    use pagefork_protocol::tenant::{Position, Principal, TokenScope};
    use pagefork_types::TokenId;
    for (id, scope, expected_code) in [
        (TokenId(1), TokenScope::Read(None), ErrorCode::PermissionDenied),
        (TokenId(2), TokenScope::Tenant, ErrorCode::Unauthenticated),
    ] {
        let mut fixture = Fixture::new();
        fixture.append_record(Record::RevokeToken { token_id: TokenId(2) }).unwrap();
        let (admin, token) = (Principal::Admin, Principal::Token { id, scope });
        let commits = [(admin, 1), (admin, 2), (token, 3), (admin, 4)]
            .map(|(principal, page_count)| (principal, fixture.create_commit("main", page_count)));
        let record = Record::CommitGroup(commits.into());
        let outcome = fixture.append_record(record.clone()).unwrap();
        let RecordOutcome::GroupCommitted { lsns, rejection } = outcome else {
            panic!("outcome={outcome:?}")
        };
        assert_eq!(rejection.unwrap().code, expected_code);
        assert_eq!(lsns.len(), 2);
        let page_counts = [Position::Lsn(lsns[0]), Position::Lsn(lsns[1]), Position::Head]
            .map(|position| fixture.open_snapshot("main", position).unwrap().attributes.page_count);
        assert_eq!(page_counts, [1, 2, 2]);
        assert_eq!(get_error_code(fixture.append_record(record)), ErrorCode::HeadMoved);
    }
}
