use std::time::Duration;

use pagefork_catalog::{Command, RulesVersion, UsageUpdate};
use pagefork_protocol::{
    quota::Quota,
    record::{Commit, Fork, Record, RecordOutcome},
    tenant::{Engine, Position, Principal, TenantSettingsUpdate, TokenScope},
};
use pagefork_types::{ErrorCode, Lsn, PageBatchBuilder, TenantId, TenantLayout, TokenId};

use crate::fixture::{Fixture, RETENTION, create_fork, create_pages, get_error_code};

pub fn set_quota(fixture: &mut Fixture, name: &str, value: u64) {
    let quota = Quota::NAMES.map(|other_name| (other_name == name).then_some(value)).into();
    let update = TenantSettingsUpdate { quota, ..Default::default() };
    fixture.append_record(Record::UpdateTenant(update)).unwrap();
}

/// Skips the fixture's checks, whose time grows with the catalog.
pub fn apply_record(fixture: &mut Fixture, record: Record) {
    let command = Command::Record(fixture.create_command(record));
    fixture.catalog.apply_command(command, &mut fixture.effects).unwrap();
}

#[test]
fn limit_live_branches_on_fork_and_restore() {
    let mut fixture = Fixture::new();
    set_quota(&mut fixture, "max_branches", 2);
    fixture.fork_branch("a", "main").unwrap();
    let error = fixture.fork_branch("b", "main").unwrap_err();
    assert!(error.code == ErrorCode::QuotaExceeded && error.message.contains("max_branches=2"));
    let renewal = Fork { if_not_exists: true, ..create_fork("a", "main") };
    fixture.append_record(Record::Fork(renewal)).unwrap();

    fixture.delete_branch("a", false).unwrap();
    fixture.fork_branch("b", "main").unwrap();
    let restore = Record::RestoreBranch { name: "a".into(), timeline_id: None, new_name: None };
    assert_eq!(get_error_code(fixture.append_record(restore)), ErrorCode::QuotaExceeded);
}

#[test]
fn replace_a_branch_atomically_at_max_branches() {
    let mut fixture = Fixture::new();
    set_quota(&mut fixture, "max_branches", 3);
    let fork = Fork { ttl_seconds: Some(60), ..create_fork("a", "main") };
    let foreign_fork = Fork { name: Some("foreign".into()), ..fork.clone() };
    fixture.change_branch(Record::Fork(foreign_fork.clone())).unwrap();
    let record = Record::ReplaceBranch(create_fork("main", "foreign"));
    assert_eq!(get_error_code(fixture.append_record(record)), ErrorCode::PreconditionFailed);
    let record = Record::ReplaceBranch(Fork { name: None, ..fork.clone() });
    assert_eq!(get_error_code(fixture.append_record(record)), ErrorCode::InvalidArgument);

    fixture.principal =
        Principal::from_token(TokenId(1), TokenScope::Fork(None), Default::default());
    let original = fixture.change_branch(Record::ReplaceBranch(fork.clone())).unwrap();
    let lsn = fixture.write_branch("a", 1).unwrap();
    // The fixture checks that a refused record changes nothing.
    for (fork, expected_code) in [
        (foreign_fork, ErrorCode::AlreadyExists),
        (create_fork("b", "main"), ErrorCode::QuotaExceeded),
        (create_fork("a", "missing"), ErrorCode::BranchNotFound),
        (create_fork("a", "a"), ErrorCode::InvalidArgument),
        (Fork { if_not_exists: true, ..fork.clone() }, ErrorCode::InvalidArgument),
        (Fork { ttl_seconds: Some(0), ..fork.clone() }, ErrorCode::InvalidArgument),
        (Fork { position: Position::Lsn(Lsn::MAX), ..fork.clone() }, ErrorCode::InvalidArgument),
    ] {
        assert_eq!(
            get_error_code(fixture.append_record(Record::ReplaceBranch(fork))),
            expected_code
        );
    }
    let successor = fixture.change_branch(Record::ReplaceBranch(fork)).unwrap();
    assert!(successor.id != original.id && successor.logical_bytes == 0);
    assert_eq!(
        get_error_code(fixture.open_snapshot("a", Position::Lsn(lsn))),
        ErrorCode::PositionNotRetained
    );
}

#[test]
fn limit_the_written_page_lists_of_a_tenant() {
    const PAGE_COUNT: u32 = 60_000;
    let truncate_fork = |fixture: &mut Fixture, name: &str, page_count| {
        apply_record(fixture, Record::Fork(create_fork(name, "main")));
        let commit = fixture.create_commit(name, page_count);
        apply_record(fixture, Record::Commit(commit));
    };
    let get_list_length = |fixture: &Fixture, name: &str| {
        let timeline_id = fixture.open_snapshot(name, Position::Head).unwrap().timeline.id;
        fixture.get_tenant().list_written_pages(timeline_id)[0].page_numbers.as_ref().map(Vec::len)
    };
    for rules_version in [RulesVersion::BranchIdentity, RulesVersion::CURRENT] {
        let mut fixture = Fixture::with_rules(rules_version);
        fixture.write_branch("main", PAGE_COUNT).unwrap();
        let names = Vec::from_iter((0..50).map(|index| format!("job{index}")));
        names.iter().for_each(|name| truncate_fork(&mut fixture, name, 1));
        fixture.set_rules(RulesVersion::CURRENT);
        let page_count: usize =
            names.iter().filter_map(|name| get_list_length(&fixture, name)).sum();
        assert!((1 << 20..=1 << 21).contains(&page_count), "page_count={page_count}");
        truncate_fork(&mut fixture, "small", PAGE_COUNT - 1);
        assert_eq!(get_list_length(&fixture, "small"), Some(2));

        apply_record(&mut fixture, Record::DeleteBranch { name: "job0".into(), purge: true });
        truncate_fork(&mut fixture, "large", 1);
        assert_eq!(get_list_length(&fixture, "large"), Some(PAGE_COUNT as usize));
    }
}

#[test]
fn limit_the_database_size_of_a_commit_that_may_use_the_reserve() {
    for (rules_version, expected_code) in [
        (RulesVersion::BranchIdentity, None),
        (RulesVersion::CURRENT, Some(ErrorCode::StorageQuotaExceeded)),
    ] {
        let mut fixture = Fixture::with_rules(rules_version);
        set_quota(&mut fixture, "max_storage_bytes", 1 << 20);
        let page_size = fixture.get_tenant().get_info().layout.page_size;
        let mut resize_database = |logical_bytes: u32| {
            let commit = fixture.create_commit("main", logical_bytes / page_size);
            fixture.apply_commit(Commit { may_use_storage_reserve: true, ..commit })
        };
        resize_database(60 << 20).unwrap();
        assert_eq!(resize_database(70 << 20).err().map(|error| error.code), expected_code);
    }
}

#[test]
fn return_freed_storage_to_the_reserve() {
    for rules_version in [RulesVersion::PackedTimelines, RulesVersion::CURRENT] {
        let mut fixture = Fixture::with_rules(rules_version);
        fixture.tenant_id = TenantId(2);
        let (layout, settings) =
            (TenantLayout { page_size: 4096, pages_per_segment: 256 }, Default::default());
        apply_record(
            &mut fixture,
            Record::CreateTenant { engine: Engine::Sqlite, layout, settings, creation_nonce: 1 },
        );
        let page = Vec::from_iter((0..4096).map(|index| pagefork_types::mix_bits(index) as u8));
        let mut builder = PageBatchBuilder::default();
        (0..256)
            .for_each(|page_number| builder.add_page(fixture.tenant_id, page_number, &page, None));
        let pages = builder.take_batch();
        let mut settings = fixture.catalog.get_settings().clone();
        settings.max_backlog_bytes = 1 << 30;
        fixture.catalog.apply_command(Command::Configure(settings), &mut fixture.effects).unwrap();
        let commit_deletion = |fixture: &mut Fixture| {
            let commit = fixture.create_commit("main", 256);
            fixture.apply_commit(Commit {
                pages: pages.clone(),
                may_use_storage_reserve: true,
                ..commit
            })
        };
        let count_deletions = |fixture: &mut Fixture| {
            (0..100).take_while(|_| commit_deletion(fixture).is_ok()).count()
        };
        set_quota(&mut fixture, "max_storage_bytes", 1);
        assert_eq!(count_deletions(&mut fixture), 63);
        apply_measurement(&mut fixture, 2);
        if rules_version != RulesVersion::CURRENT {
            assert_eq!(count_deletions(&mut fixture), 0);
            fixture.set_rules(RulesVersion::CURRENT);
        }
        assert_eq!(count_deletions(&mut fixture), 63);
    }
}

#[test]
fn admit_a_database_of_one_tebibyte_by_default() {
    const TEBIBYTE_PAGE_COUNT: u32 = 1 << 28;
    let mut fixture = Fixture::new();
    fixture.tenant_id = TenantId(2);
    let layout = TenantLayout { page_size: 4096, pages_per_segment: 1 << 18 };
    let settings = Default::default();
    apply_record(
        &mut fixture,
        Record::CreateTenant { engine: Engine::Sqlite, layout, settings, creation_nonce: 1 },
    );
    fixture.write_branch("main", TEBIBYTE_PAGE_COUNT).unwrap();
    for name in ["a", "b", "c", "d", "e"] {
        fixture.fork_branch(name, "main").unwrap();
        fixture.write_branch(name, TEBIBYTE_PAGE_COUNT + 1).unwrap();
    }
    let result = fixture.write_branch("main", 5 * TEBIBYTE_PAGE_COUNT);
    assert_eq!(get_error_code(result), ErrorCode::StorageQuotaExceeded);
}

#[test]
fn count_branches_and_history_as_storage_but_not_forks() {
    let mut fixture = Fixture::new();
    let commit_bytes = create_pages([0]).as_bytes().len() as u64;
    set_quota(&mut fixture, "max_storage_bytes", 10 * commit_bytes);
    (0..5).for_each(|_| assert!(fixture.write_branch("main", 1).is_ok()));
    fixture.fork_branch("a", "main").unwrap();
    assert_eq!(fixture.get_tenant().get_storage_bytes(), 5 * commit_bytes);
    (0..5).for_each(|_| assert!(fixture.write_branch("a", 1).is_ok()));
    assert_eq!(get_error_code(fixture.write_branch("main", 1)), ErrorCode::StorageQuotaExceeded);

    fixture.fork_branch("b", "a").unwrap();
    fixture.delete_branch("a", true).unwrap();
    assert_eq!(get_error_code(fixture.write_branch("main", 1)), ErrorCode::StorageQuotaExceeded);
    let deletion = Commit { may_use_storage_reserve: true, ..fixture.create_commit("main", 1) };
    fixture.apply_commit(deletion).unwrap();
    fixture.delete_branch("b", true).unwrap();
    assert_eq!(fixture.get_tenant().get_storage_bytes(), 6 * commit_bytes);
    assert_eq!(fixture.catalog.list_tenants_to_measure().len(), 1);

    // The measurement was taken before the last commit.
    let update = UsageUpdate::Storage { physical_bytes: 1, written_bytes: 10 * commit_bytes };
    let command = Command::UpdateUsage(vec![(fixture.tenant_id, update)]);
    fixture.catalog.apply_command(command, &mut fixture.effects).unwrap();
    assert_eq!(fixture.get_tenant().get_storage_bytes(), 1 + commit_bytes);
    assert!(fixture.catalog.list_tenants_to_measure().is_empty());
    assert_eq!(get_error_code(fixture.write_branch("main", 999)), ErrorCode::StorageQuotaExceeded);
}

/// Returns the tenant's storage after the measurement.
fn apply_measurement(fixture: &mut Fixture, physical_bytes: u64) -> u64 {
    let written_bytes = fixture.get_tenant().get_usage().written_bytes;
    let update = UsageUpdate::Storage { physical_bytes, written_bytes };
    let command = Command::UpdateUsage(vec![(fixture.tenant_id, update)]);
    fixture.catalog.apply_command(command, &mut fixture.effects).unwrap();
    fixture.get_tenant().get_storage_bytes()
}

/// Returns the charge of one commit, after 20 of them on `main` and 5 on its fork `job`.
fn write_main_and_job(fixture: &mut Fixture) -> u64 {
    (0..20).for_each(|_| assert!(fixture.write_branch("main", 1).is_ok()));
    fixture.fork_branch("job", "main").unwrap();
    (0..5).for_each(|_| assert!(fixture.write_branch("job", 1).is_ok()));
    create_pages([0]).as_bytes().len() as u64
}

#[test]
fn release_a_purged_branch_once_after_history_was_collected() {
    for is_fork_collected in [false, true] {
        let mut fixture = Fixture::new();
        let commit_bytes = create_pages([0]).as_bytes().len() as u64;
        (0..20).for_each(|_| assert!(fixture.write_branch("main", 1).is_ok()));
        apply_measurement(&mut fixture, 10 * commit_bytes);
        fixture.fork_branch("job", "main").unwrap();
        (0..5).for_each(|_| assert!(fixture.write_branch("job", 1).is_ok()));
        if is_fork_collected {
            fixture.advance_time(2 * RETENTION);
        }
        let physical_bytes = if is_fork_collected { 11 } else { 15 } * commit_bytes;
        apply_measurement(&mut fixture, physical_bytes);
        fixture.delete_branch("job", true).unwrap();
        assert_eq!(fixture.get_tenant().get_storage_bytes(), 10 * commit_bytes);
        // Before and after storage nodes have collected the branch.
        assert_eq!(apply_measurement(&mut fixture, physical_bytes), 10 * commit_bytes);
        assert_eq!(apply_measurement(&mut fixture, 10 * commit_bytes), 10 * commit_bytes);
    }
}

#[test]
fn release_a_purged_branch_although_other_history_was_collected_during_its_life() {
    for (rules_version, expected_count) in
        [(RulesVersion::OutageDetection, 15), (RulesVersion::CURRENT, 10)]
    {
        let mut fixture = Fixture::with_rules(rules_version);
        let commit_bytes = write_main_and_job(&mut fixture);
        apply_measurement(&mut fixture, 15 * commit_bytes);
        fixture.delete_branch("job", true).unwrap();
        assert_eq!(fixture.get_tenant().get_storage_bytes(), expected_count * commit_bytes);
    }
}

#[test]
fn expire_a_release_whose_collection_coincided_with_other_growth() {
    for (rules_version, expected_count) in
        [(RulesVersion::OutageDetection, 10), (RulesVersion::CURRENT, 15)]
    {
        let mut fixture = Fixture::with_rules(rules_version);
        let commit_bytes = write_main_and_job(&mut fixture);
        apply_measurement(&mut fixture, 10 * commit_bytes);
        fixture.fork_branch("a", "main").unwrap();
        (0..5).for_each(|_| assert!(fixture.write_branch("a", 1).is_ok()));
        fixture.delete_branch("a", true).unwrap();
        apply_measurement(&mut fixture, 15 * commit_bytes);
        fixture.advance_time(Duration::from_secs(200));
        assert_eq!(fixture.get_tenant().get_storage_bytes(), expected_count * commit_bytes);
    }
}

#[test]
fn count_growth_beyond_the_charges_that_coincided_with_a_collection() {
    for (rules_version, expected_count) in
        [(RulesVersion::OutageDetection, 20), (RulesVersion::CURRENT, 24)]
    {
        let mut fixture = Fixture::with_rules(rules_version);
        let commit_bytes = write_main_and_job(&mut fixture);
        fixture.delete_branch("job", true).unwrap();
        fixture.advance_time(Duration::from_secs(200));
        assert_eq!(
            apply_measurement(&mut fixture, 24 * commit_bytes),
            expected_count * commit_bytes
        );
    }
}

/// Returns the commits that `main` stores under a quota of 10 commits, while compressible branches are purged.
fn count_commits_beside_compressible_branches() -> usize {
    let mut fixture = Fixture::new();
    let max_bytes = 10 * create_pages([0]).as_bytes().len() as u64;
    set_quota(&mut fixture, "max_storage_bytes", max_bytes);
    let fill_quota = |fixture: &mut Fixture, name: &str| {
        std::iter::from_fn(|| fixture.write_branch(name, 1).ok()).count()
    };
    let names = ["a", "b", "c", "d", "e"];
    for name in names {
        fixture.fork_branch(name, "main").unwrap();
        fill_quota(&mut fixture, name);
        apply_measurement(&mut fixture, 0);
    }
    let mut commit_count = fill_quota(&mut fixture, "main");
    for name in names {
        // The new branch's compression looks like the collection of the purged one.
        fixture.delete_branch(name, true).unwrap();
        fixture.fork_branch(name, "main").unwrap();
        fill_quota(&mut fixture, name);
        apply_measurement(&mut fixture, max_bytes);
    }
    for name in names {
        fixture.delete_branch(name, true).unwrap();
        commit_count += fill_quota(&mut fixture, "main");
    }
    commit_count
}

#[test]
fn release_at_most_one_quota_too_much_for_compressible_branches() {
    assert_eq!(count_commits_beside_compressible_branches(), 20);
}

/// A known issue: a purge releases the branch's charge, although the measurement counted its compressed size.
#[test]
#[should_panic(expected = "the tenant exceeds its quota")]
fn expect_failure_purges_of_compressible_branches_release_too_much() {
    assert!(count_commits_beside_compressible_branches() <= 10, "the tenant exceeds its quota");
}

/// Runs jobs that write 40% of the quota each, two at a time. Only the first ten are compressible, and a purged
/// branch is collected three jobs later. Before them, storage nodes collect `collected_commit_count` commits.
fn run_overlapping_jobs(collected_commit_count: usize) {
    let mut fixture = Fixture::new();
    let commit_bytes = create_pages([0]).as_bytes().len() as u64;
    (0..collected_commit_count).for_each(|_| assert!(fixture.write_branch("main", 1).is_ok()));
    apply_measurement(&mut fixture, 0);
    set_quota(&mut fixture, "max_storage_bytes", 10 * commit_bytes);
    for job_index in 0..30_usize {
        let name = ["a", "b"][job_index % 2];
        if job_index >= 2 {
            fixture.delete_branch(name, true).unwrap();
        }
        fixture.fork_branch(name, "main").unwrap();
        for _ in 0..4 {
            fixture.write_branch(name, 1).expect("the live branches fit the quota");
        }
        let stored_bytes = (job_index.saturating_sub(4)..=job_index)
            .map(|index| commit_bytes * if index < 10 { 2 } else { 4 });
        apply_measurement(&mut fixture, stored_bytes.sum());
    }
}

#[test]
fn accept_overlapping_jobs_whose_purged_branches_exceed_the_quota() {
    run_overlapping_jobs(0);
}

/// A known issue: only the measured estimate is below the quota, and its uncertain releases are limited.
#[test]
#[should_panic(expected = "the live branches fit the quota")]
fn expect_failure_overlapping_jobs_are_refused_after_a_quota_of_collected_history() {
    run_overlapping_jobs(10);
}

/// A known issue: a measurement does not tell whose small updates took more than their charge.
#[test]
#[should_panic(expected = "the purged branch still counts")]
fn expect_failure_measured_excess_of_a_branch_delays_its_release() {
    let mut fixture = Fixture::new();
    fixture.fork_branch("job", "main").unwrap();
    fixture.write_branch("job", 1).unwrap();
    let charged_bytes = fixture.get_tenant().get_storage_bytes();
    apply_measurement(&mut fixture, 2 * charged_bytes);
    fixture.delete_branch("job", true).unwrap();
    assert_eq!(fixture.get_tenant().get_storage_bytes(), 0, "the purged branch still counts");
}

#[test]
fn count_the_stored_size_of_deltas() {
    for rules_version in [RulesVersion::PartitionOutcomes, RulesVersion::CURRENT] {
        let mut fixture = Fixture::with_rules(rules_version);
        fixture.tenant_id = TenantId(2);
        let (layout, settings) =
            (TenantLayout { page_size: 4096, pages_per_segment: 16 }, Default::default());
        apply_record(
            &mut fixture,
            Record::CreateTenant { engine: Engine::Sqlite, layout, settings, creation_nonce: 1 },
        );
        let base_page = Vec::from_iter((0..4096u32).map(|index| (index * index / 7) as u8));
        let (page, mut builder) = ([&[9], &base_page[1..]].concat(), PageBatchBuilder::default());
        builder.add_page(fixture.tenant_id, 0, &page, Some(&base_page));
        let commit = Commit { pages: builder.take_batch(), ..fixture.create_commit("main", 1) };
        let encoded_bytes = commit.pages.as_bytes().len() as u64;
        fixture.apply_commit(commit).unwrap();
        let sizes =
            [fixture.get_tenant().get_storage_bytes(), apply_measurement(&mut fixture, 4096)];
        let is_current = rules_version == RulesVersion::CURRENT;
        assert_eq!(sizes, if is_current { [encoded_bytes + 32, 4096] } else { [encoded_bytes; 2] });
    }
}

#[test]
fn count_a_stage_as_storage_until_it_is_aborted() {
    let mut fixture = Fixture::new();
    let chunk_bytes = create_pages(0..5).as_bytes().len() as u64;
    set_quota(&mut fixture, "max_storage_bytes", chunk_bytes);
    let timeline_id = fixture.open_snapshot("main", Position::Head).unwrap().timeline.id;
    let record = Record::BeginStage { timeline_id, may_use_storage_reserve: false };
    let Ok(RecordOutcome::StageBegun(stage_id)) = fixture.append_record(record) else { panic!() };
    fixture.append_record(Record::AddStageChunk { stage_id, pages: create_pages(0..5) }).unwrap();
    let result =
        fixture.append_record(Record::AddStageChunk { stage_id, pages: create_pages([5]) });
    assert_eq!(get_error_code(result), ErrorCode::StorageQuotaExceeded);
    fixture.append_record(Record::AbortStage { stage_id }).unwrap();
    assert_eq!(fixture.get_tenant().get_storage_bytes(), 0);
}

#[test]
fn expire_a_light_tenant_s_branch_during_another_s_mass_expiry() {
    let mut fixture = Fixture::new();
    let tenant_ids = [fixture.tenant_id, TenantId(2)];
    for (tenant_id, branch_count, ttl_seconds) in [(tenant_ids[0], 5_000, 1), (tenant_ids[1], 1, 2)]
    {
        fixture.tenant_id = tenant_id;
        fixture.create_tenant().unwrap();
        for index in 0..branch_count {
            let fork = create_fork(&index.to_string(), "main");
            apply_record(
                &mut fixture,
                Record::Fork(Fork { ttl_seconds: Some(ttl_seconds), ..fork }),
            );
        }
    }
    let time = fixture.catalog.get_time() + Duration::from_secs(3);
    fixture.catalog.advance_time(time, &mut fixture.effects);
    let count_branches = |fixture: &Fixture| {
        tenant_ids.map(|id| fixture.catalog.get_tenant(id).unwrap().get_usage().branch_count)
    };
    assert!(matches!(count_branches(&fixture), [4_800..5_000, 1]));
    fixture.advance_time(Duration::ZERO);
    assert_eq!(count_branches(&fixture), [1, 1]);
}

#[test]
fn purge_a_branch_with_many_resets_in_slices() {
    let mut fixture = Fixture::new();
    fixture.fork_branch("a", "main").unwrap();
    for _ in 0..2_000 {
        let (name, source) = ("a".to_owned(), "a".to_owned());
        apply_record(&mut fixture, Record::ResetBranch { name, source, position: Position::Head });
    }
    let count_timelines =
        |fixture: &Fixture| fixture.get_tenant().create_retention_snapshot().timelines.len();
    fixture.delete_branch("a", true).unwrap();
    assert!(count_timelines(&fixture) > 1_000);
    fixture.advance_time(Duration::ZERO);
    assert_eq!(count_timelines(&fixture), 1);
}

#[test]
fn compress_the_history_of_growing_commits() {
    const COMMIT_COUNT: u32 = 500;
    let measure_catalog = |get_page_count: fn(u32) -> u32| {
        let mut fixture = Fixture::new();
        for index in 1..=COMMIT_COUNT {
            let mut commit = fixture.create_commit("main", 1);
            commit.attributes.page_count = get_page_count(index);
            fixture.apply_commit(commit).unwrap();
        }
        pagefork_types::codec::encode(fixture.get_tenant()).len()
    };
    let added_bytes =
        measure_catalog(|index| index).saturating_sub(measure_catalog(|_| COMMIT_COUNT));
    assert!(added_bytes < COMMIT_COUNT as usize, "the commits left {added_bytes} bytes");
}

fn assert_fork_hides_branch_names(max_branches: u64, create_record: fn(Fork) -> Record) {
    let mut fixture = Fixture::new();
    set_quota(&mut fixture, "max_branches", max_branches);
    let branch_id = Some(fixture.fork_branch("visible", "main").unwrap().id);
    fixture.fork_branch("invisible", "main").unwrap();
    for (scope, parent, expected_code) in [
        (TokenScope::Read(branch_id), "main", ErrorCode::BranchNotFound),
        (TokenScope::Write(branch_id), "visible", ErrorCode::PermissionDenied),
        (TokenScope::Fork(branch_id), "main", ErrorCode::BranchNotFound),
    ] {
        fixture.principal = Principal::Token { id: TokenId(1), scope };
        for name in ["invisible", "missing"] {
            let result = fixture.append_record(create_record(create_fork(name, parent)));
            assert_eq!(get_error_code(result), expected_code, "scope={scope:?}, name={name}");
        }
    }
}

#[test]
fn authorize_a_replacement_before_the_name_lookup() {
    assert_fork_hides_branch_names(100, Record::ReplaceBranch);
}

#[test]
fn authorize_a_fork_before_the_max_branches_check() {
    assert_fork_hides_branch_names(3, Record::Fork);
    assert_fork_hides_branch_names(3, Record::ReplaceBranch);
}
