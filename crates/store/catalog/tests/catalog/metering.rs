use std::time::Duration;

use pagefork_catalog::{Command, RulesVersion, UsageUpdate};
use pagefork_protocol::{
    metering::Meters,
    record::{Fork, Record},
    usage_totals::{TenantState, UsageTotals},
};
use pagefork_types::TenantId;

use crate::fixture::{Fixture, create_fork};

const SECOND: Duration = Duration::from_secs(1);

fn find_totals(fixture: &Fixture) -> Option<UsageTotals> {
    fixture.catalog.list_usage_totals(TenantId(0), 10).pop()
}

/// Returns the throwaway and the permanent part.
fn get_byte_seconds(fixture: &Fixture) -> [u64; 2] {
    let micros = find_totals(fixture).unwrap().storage_byte_micros;
    [micros.throwaway, micros.permanent].map(|value| (value / 1_000_000) as u64)
}

fn create_throwaway(fixture: &mut Fixture, name: &str, ttl_seconds: u64) {
    let fork = Fork { ttl_seconds: Some(ttl_seconds), ..create_fork(name, "main") };
    fixture.append_record(Record::Fork(fork)).unwrap();
    fixture.write_branch(name, 1).unwrap();
}

#[test]
fn integrate_storage_by_kind_of_branch() {
    let mut fixture = Fixture::new();
    fixture.write_branch("main", 1).unwrap();
    let commit_bytes = fixture.get_tenant().get_storage_bytes();
    create_throwaway(&mut fixture, "expiring", 4);
    create_throwaway(&mut fixture, "kept", 100);
    fixture.advance_time(10 * SECOND);
    assert_eq!(get_byte_seconds(&fixture), [14 * commit_bytes, 10 * commit_bytes]);

    let update =
        Record::UpdateBranch { name: "kept".into(), ttl_seconds: Some(None), protected: None };
    fixture.append_record(update).unwrap();
    fixture.advance_time(10 * SECOND);
    assert_eq!(get_byte_seconds(&fixture), [14 * commit_bytes, 30 * commit_bytes]);
}

#[test]
fn begin_to_integrate_at_the_upgrade() {
    let mut fixture = Fixture::with_rules(RulesVersion::ProtectionEpochs);
    create_throwaway(&mut fixture, "job", 100);
    fixture.advance_time(10 * SECOND);
    fixture.set_rules(RulesVersion::CURRENT);
    fixture.advance_time(SECOND);
    assert_eq!(get_byte_seconds(&fixture), [fixture.get_tenant().get_storage_bytes(), 0]);
}

#[test]
fn keep_the_usage_of_a_purged_tenant_for_35_days() {
    const DAY: Duration = Duration::from_secs(24 * 60 * 60);
    let mut fixture = Fixture::new();
    fixture.write_branch("main", 1).unwrap();
    let commit_bytes = fixture.get_tenant().get_storage_bytes();
    for (directory_version, purge, expected_state) in
        [(1, false, TenantState::Deleted), (2, true, TenantState::Purged)]
    {
        fixture.advance_time(SECOND);
        fixture.append_record(Record::DeleteTenant { directory_version, purge }).unwrap();
        assert_eq!(find_totals(&fixture).unwrap().state, expected_state);
    }
    let mut meters = Meters::default();
    meters.throwaway.egress_bytes = 7;
    let command = Command::UpdateUsage(vec![(fixture.tenant_id, UsageUpdate::Meters(meters))]);
    fixture.catalog.apply_command(command, &mut fixture.effects).unwrap();

    fixture.advance_time(34 * DAY);
    assert_eq!(find_totals(&fixture).unwrap().meters, meters);
    assert_eq!(get_byte_seconds(&fixture), [0, 2 * commit_bytes]);
    fixture.advance_time(DAY);
    assert_eq!(find_totals(&fixture), None);
}
