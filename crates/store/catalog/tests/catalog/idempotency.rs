use std::time::Duration;

use pagefork_catalog::{Command, PartitionSettings, RecordCommand, RulesVersion};
use pagefork_protocol::{
    keys::AdminRole,
    record::{Fork, IdempotencyKey, Record, RecordOutcome},
    tenant::{Engine, Principal, TokenScope},
};
use pagefork_types::{ErrorCode, Result, TenantId, TokenId, codec};

use crate::{fixture::*, quotas::apply_record};

const WINDOW: Duration = Duration::from_secs(600);

/// Omits the fixture's snapshot round trip, whose time grows with the number of keys.
fn append_with_key(fixture: &mut Fixture, key_hash: u128, record: Record) -> Result<RecordOutcome> {
    let idempotency_key = Some(IdempotencyKey { key_hash, request_hash: u64::MAX });
    let command = RecordCommand { idempotency_key, ..fixture.create_command(record) };
    fixture.catalog.apply_command(Command::Record(command), &mut Default::default())
}

fn create_deletion(name: &str) -> Record {
    Record::DeleteBranch { name: name.into(), purge: false }
}

#[test]
fn keep_a_refusal_as_the_outcome_of_its_key() {
    let mut fixture = Fixture::new();
    let refusal = append_with_key(&mut fixture, 1, create_deletion("a")).unwrap_err();
    fixture.fork_branch("a", "main").unwrap();
    assert_eq!(append_with_key(&mut fixture, 1, create_deletion("a")), Err(refusal));
    fixture.advance_time(WINDOW);
    append_with_key(&mut fixture, 1, create_deletion("a")).unwrap();
}

#[test]
fn keep_the_outcomes_of_earlier_rules() {
    for rules_version in [RulesVersion::Initial, RulesVersion::BranchIdentity] {
        let mut fixture = Fixture::with_rules(rules_version);
        let fork = Record::Fork(create_fork("a", "main"));
        append_with_key(&mut fixture, 1, create_deletion("a")).unwrap_err();
        let outcome = append_with_key(&mut fixture, 2, fork.clone()).unwrap();
        append_with_key(&mut fixture, 1, create_deletion("a")).unwrap();
        fixture.set_rules(RulesVersion::CURRENT);
        assert_eq!(append_with_key(&mut fixture, 2, fork), Ok(outcome));
        fixture.advance_time(WINDOW);
    }
}

#[test]
fn replay_the_outcomes_of_shared_key_spaces_after_an_upgrade() {
    let token = Principal::Token { id: TokenId(1), scope: TokenScope::Tenant };
    let admin_token = Principal::AdminToken { key_id: 1, role: AdminRole::Full };
    for (former_principal, principal) in [(token, token), (Principal::Admin, admin_token)] {
        let mut fixture = Fixture::with_rules(RulesVersion::PackedTimelines);
        let fork_main = |fixture: &mut Fixture, principal| {
            let idempotency_key = Some(IdempotencyKey { key_hash: 1, request_hash: 1 });
            let command = fixture.create_command(Record::Fork(create_fork("a", "main")));
            let command = Command::Record(RecordCommand { principal, idempotency_key, ..command });
            fixture.catalog.apply_command(command, &mut Default::default()).unwrap()
        };
        let outcome = fork_main(&mut fixture, former_principal);
        fixture.set_rules(RulesVersion::CURRENT);
        assert_eq!(fork_main(&mut fixture, principal), outcome);
    }
}

/// The release that installed `AcyclicParents` refused them, and its log must replay to the same state.
#[test]
fn apply_keyed_records_directly_after_an_upgrade_from_earlier_rules() {
    for (rules_version, expected_code) in
        [(RulesVersion::AcyclicParents, Some(ErrorCode::Overloaded)), (RulesVersion::CURRENT, None)]
    {
        let mut fixture = Fixture::with_rules(RulesVersion::Initial);
        fixture.fork_branch("a", "main").unwrap();
        fixture.advance_time(Duration::ZERO);
        fixture.set_rules(rules_version);
        let result = append_with_key(&mut fixture, 1, create_deletion("a"));
        assert_eq!(result.err().map(|error| error.code), expected_code);
        fixture.fork_branch("b", "main").unwrap();
        fixture.advance_time(WINDOW);
        append_with_key(&mut fixture, 1, create_deletion("b")).unwrap();
    }
}

/// A refused lookup appends no entry, so only a deadline advances the time of an idle partition.
#[test]
fn schedule_the_end_of_the_refusals_after_two_consecutive_upgrades() {
    let mut fixture = Fixture::with_rules(RulesVersion::Initial);
    fixture.set_rules(RulesVersion::OutageDetection);
    fixture.set_rules(RulesVersion::CURRENT);
    append_with_key(&mut fixture, 1, create_deletion("a")).unwrap_err();
    fixture.fork_branch("a", "main").unwrap();
    let deadline = fixture.catalog.get_next_deadline().expect("the refusals have no deadline");
    assert!(deadline <= fixture.catalog.get_time() + WINDOW, "deadline={deadline:?}");
    fixture.catalog.advance_time(deadline, &mut Default::default());
    append_with_key(&mut fixture, 1, create_deletion("a")).unwrap();
}

#[test]
fn refuse_only_new_keys_of_the_tenant_that_exhausts_their_memory() {
    let mut fixture = Fixture::new();
    let update = Record::UpdateBranch { name: "main".into(), ttl_seconds: None, protected: None };
    let send_update = |fixture: &mut Fixture, key| append_with_key(fixture, key, update.clone());
    let refused_key = (0..100_000).find(|&key| send_update(&mut fixture, key).is_err()).unwrap();
    assert_eq!(get_error_code(send_update(&mut fixture, refused_key)), ErrorCode::QuotaExceeded);
    assert!((codec::encode(&fixture.catalog).len() as u64) < MAX_BACKLOG_BYTES);
    send_update(&mut fixture, 0).unwrap();
    fixture.append_record(update.clone()).unwrap();
    append_with_key(&mut fixture, refused_key + 1, Record::RevokeAllTokens).unwrap();

    fixture.tenant_id = TenantId(2);
    fixture.create_tenant().unwrap();
    (0..100).for_each(|key| drop(send_update(&mut fixture, key).unwrap()));
    fixture.tenant_id = TENANT_ID;
    fixture.advance_time(WINDOW);
    send_update(&mut fixture, refused_key).unwrap();
}

#[test]
fn keep_the_keys_of_500_branch_jobs_a_second_with_a_budget_of_256_mib() {
    let mut fixture = Fixture::new();
    let settings =
        PartitionSettings { max_backlog_bytes: 64 << 20, ..fixture.catalog.get_settings().clone() };
    fixture.catalog.apply_command(Command::Configure(settings), &mut fixture.effects).unwrap();
    // Current timestamps have longer encodings.
    fixture.advance_time(Duration::from_secs(1_800_000_000));
    for job_index in 0..500 * 620 {
        let name = format!("job-{job_index:032}");
        let fork = Fork { ttl_seconds: Some(3600), ..create_fork(&name, "main") };
        append_with_key(&mut fixture, 2 * job_index, Record::Fork(fork)).unwrap();
        append_with_key(&mut fixture, 2 * job_index + 1, create_deletion(&name)).unwrap();
        fixture.advance_time(Duration::from_millis(2));
    }
}

/// Sends keyed deletions of a missing branch, and returns how many were admitted.
fn count_admitted_deletions(fixture: &mut Fixture, keys: std::ops::Range<u128>) -> usize {
    keys.map(|key| get_error_code(append_with_key(fixture, key, create_deletion("missing"))))
        .take_while(|code| *code == ErrorCode::BranchNotFound)
        .count()
}

#[test]
fn store_no_refusal_of_a_request_outside_the_token_scope() {
    let mut fixture = Fixture::new();
    let expected_snapshot = codec::encode(&fixture.catalog);
    for scope in [TokenScope::Read(None), TokenScope::Write(None)] {
        fixture.principal = Principal::Token { id: TokenId(1), scope };
        append_with_key(&mut fixture, 1, create_deletion("a")).unwrap_err();
        append_with_key(&mut fixture, 2, Record::Fork(create_fork("a", "main"))).unwrap_err();
        append_with_key(&mut fixture, 3, Record::RevokeAllTokens).unwrap_err();
        assert!(codec::encode(&fixture.catalog) == expected_snapshot, "{scope:?}");
    }
}

#[test]
fn admit_a_wider_scope_after_a_token_exhausts_the_memory() {
    let mut fixture = Fixture::new();
    for principal in [
        Principal::Token { id: TokenId(1 << 20), scope: TokenScope::Fork(None) },
        Principal::Token { id: TokenId(2 << 20), scope: TokenScope::Tenant },
        Principal::Admin,
    ] {
        fixture.principal = principal;
        let admitted_count = count_admitted_deletions(&mut fixture, 0..100_000);
        assert!((100..100_000).contains(&admitted_count), "{principal:?}: {admitted_count}");
    }
}

#[test]
fn admit_a_quiet_tenant_beside_a_busy_and_many_idle_tenants() {
    let mut fixture = Fixture::new();
    for id in 2..=102 {
        fixture.tenant_id = TenantId(id);
        fixture.create_tenant().unwrap();
    }
    // Expiry must also free the reserve.
    for _ in 0..4 {
        fixture.tenant_id = TENANT_ID;
        assert!(count_admitted_deletions(&mut fixture, 0..100_000) < 100_000);
        for id in 2..=102 {
            fixture.tenant_id = TenantId(id);
            assert_eq!(count_admitted_deletions(&mut fixture, 0..1), 1);
        }
        let admitted_count = count_admitted_deletions(&mut fixture, 1..100_000);
        assert!((1000..5000).contains(&admitted_count), "{admitted_count}");
        fixture.advance_time(WINDOW);
    }
}

/// Each of `tenant_count` tenants sends keyed requests until its first refusal. Selects a further tenant.
fn create_fixture_after_bursts(tenant_count: u64) -> Fixture {
    let mut fixture = Fixture::new();
    for id in 2..=tenant_count + 1 {
        fixture.tenant_id = TenantId(id);
        let (engine, settings) = (Engine::Sqlite, Default::default());
        let record = Record::CreateTenant { engine, layout: LAYOUT, settings, creation_nonce: 1 };
        apply_record(&mut fixture, record);
    }
    for id in 1..=tenant_count {
        fixture.tenant_id = TenantId(id);
        assert!(count_admitted_deletions(&mut fixture, 0..100_000) < 100_000);
    }
    fixture.tenant_id = TenantId(tenant_count + 1);
    fixture
}

#[test]
fn admit_a_new_tenant_after_bursts_of_32_tenants() {
    assert_eq!(count_admitted_deletions(&mut create_fixture_after_bursts(32), 0..10), 10);
}

#[test]
fn admit_a_new_tenant_after_bursts_of_400_tenants() {
    let admitted_count = count_admitted_deletions(&mut create_fixture_after_bursts(400), 0..1000);
    assert!((40..100).contains(&admitted_count), "admitted_count={admitted_count}");
}

#[test]
fn isolate_tenant_token_revocations_from_admin_branch_operations() {
    let count_admitted_revocations = |fixture: &mut Fixture| {
        fixture.principal = Principal::Token { id: TokenId(1 << 20), scope: TokenScope::Tenant };
        let record = Record::RevokeToken { token_id: TokenId(7) };
        (0..100_000)
            .take_while(|&key| append_with_key(fixture, key, record.clone()).is_ok())
            .count()
    };
    let count_admin_deletions = |fixture: &mut Fixture| {
        fixture.principal = Principal::Admin;
        count_admitted_deletions(fixture, 0..100_000)
    };
    let mut bursts = [count_admitted_revocations, count_admin_deletions];
    let mut fixture = Fixture::new();
    // The second iteration also requires that expiry frees the reserve.
    for _ in 0..2 {
        for send_burst in bursts {
            let admitted_count = send_burst(&mut fixture);
            assert!((100..100_000).contains(&admitted_count), "admitted_count={admitted_count}");
        }
        fixture.advance_time(WINDOW);
        bursts.reverse();
    }
}

#[test]
fn report_discarded_outcomes_until_the_last_entry_of_earlier_rules_leaves_the_window() {
    use pagefork_protocol::{record::FindOutcome, tenant::Principal};

    let accepts_keys = |fixture: &Fixture| {
        let request = FindOutcome {
            partition_id: fixture.tenant_id.get_initial_partition_id(),
            tenant_ids: vec![fixture.tenant_id],
            principal: Principal::Admin,
            key_hash: 1,
        };
        !fixture.catalog.find_outcome(&request).unwrap().has_discarded_outcomes
    };
    for (rules, downtime, is_refused) in [
        (RulesVersion::Initial, WINDOW / 2, true),
        (RulesVersion::BranchIdentity, WINDOW / 2, true),
        (RulesVersion::BranchIdentity, WINDOW, false),
        (RulesVersion::PartitionOutcomes, WINDOW / 2, false),
    ] {
        let mut fixture = Fixture::with_rules(rules);
        // A later tenant of the same name looks its keys up in this one.
        let purge = Record::DeleteTenant { purge: true, directory_version: 1 };
        fixture.append_record(purge).unwrap();
        let (catalog, effects) = (&mut fixture.catalog, &mut Default::default());
        let upgrade_time = catalog.get_time() + downtime;
        catalog.advance_time(upgrade_time, effects);
        catalog.apply_command(Command::SetRulesVersion(RulesVersion::CURRENT), effects).unwrap();
        assert_eq!(accepts_keys(&fixture), !is_refused, "rules={rules:?}, downtime={downtime:?}");
        fixture.catalog.advance_time(upgrade_time + WINDOW / 2, effects);
        assert!(accepts_keys(&fixture));
    }
}
