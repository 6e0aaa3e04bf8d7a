use std::time::Duration;

use pagefork_catalog::{Command, UsageUpdate};
use pagefork_protocol::{
    quota::Quota,
    record::{Commit, Fork, Record, RecordOutcome},
    tenant::{Engine, Position, TenantSettingsUpdate},
};
use pagefork_types::{ErrorCode, TenantId, TenantLayout};

use crate::fixture::{Fixture, create_fork, create_pages, get_error_code};

fn set_quota(fixture: &mut Fixture, name: &str, value: u64) {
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

/// A known issue: no quota counts the history that these commits leave in every log node's memory.
#[test]
#[should_panic(expected = "uncharged bytes")]
fn expect_failure_growing_commits_exhaust_log_memory() {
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
    assert!(added_bytes < COMMIT_COUNT as usize, "the commits left {added_bytes} uncharged bytes");
}
