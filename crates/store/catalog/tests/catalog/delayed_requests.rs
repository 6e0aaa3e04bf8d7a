//! Copies of a request that arrive long after the original.

use pagefork_catalog::RecordCommand;
use pagefork_protocol::{
    backup::PinAction,
    record::{MIN_GENERATION_DURATION, Record, RequestId},
    tenant::{Engine, Position},
};
use pagefork_types::ErrorCode;

use crate::fixture::*;

fn create_request(fixture: &Fixture, client_id: u64, record: Record) -> RecordCommand {
    let generation = fixture.catalog.get_session_generation();
    let request_id = RequestId { client_id, sequence_number: 0, acknowledged_below: 0, generation };
    RecordCommand { request_id: Some(request_id), ..fixture.create_command(record) }
}

fn create_reset() -> Record {
    Record::ResetBranch { name: "a".into(), source: "main".into(), position: Position::Head }
}

#[test]
fn apply_a_request_once_however_late_its_copy_arrives() {
    for first_period_index in 0..2 {
        let mut fixture = Fixture::new();
        fixture.fork_branch("a", "main").unwrap();
        let reset = create_request(&fixture, 0, create_reset());
        let mut first_result = None;
        for period_index in 0..6 {
            if period_index >= first_period_index {
                let outcome = fixture.apply_command(reset.clone());
                let head = fixture.open_snapshot("a", Position::Head).unwrap();
                let (first_outcome, first_head) =
                    first_result.get_or_insert((outcome.clone(), head));
                assert_eq!(head, *first_head, "period_index={period_index}");
                assert!(first_outcome.is_ok());
                assert!(
                    outcome == *first_outcome
                        || get_error_code(outcome) == ErrorCode::OutcomeUnknown
                );
            }
            fixture.advance_time(MIN_GENERATION_DURATION);
            let commit = Record::Commit(fixture.create_commit("main", 1));
            fixture.apply_command(create_request(&fixture, 1 + period_index, commit)).unwrap();
        }
    }
}

#[test]
fn refuse_a_generation_that_the_log_has_not_reached() {
    let mut fixture = Fixture::new();
    fixture.fork_branch("a", "main").unwrap();
    let mut reset = create_request(&fixture, 0, create_reset());
    reset.request_id.as_mut().unwrap().generation += 1;
    assert_eq!(get_error_code(fixture.apply_command(reset)), ErrorCode::OutcomeUnknown);
}

#[test]
fn keep_the_position_of_a_pin_that_is_created_again() {
    let mut fixture = Fixture::new();
    let record = Record::ChangePin { pin_id: 7, action: PinAction::Create };
    fixture.append_record(record.clone()).unwrap();
    let description = fixture.get_tenant().describe_pin(7).unwrap();
    fixture.write_branch("main", 1).unwrap();
    fixture.append_record(record).unwrap();
    assert_eq!(fixture.get_tenant().describe_pin(7).unwrap(), description);
}

#[test]
fn refuse_another_tenant_with_an_existing_id() {
    let mut fixture = Fixture::new();
    fixture.create_tenant().unwrap();
    let (engine, settings) = (Engine::Sqlite, Default::default());
    let record = Record::CreateTenant { engine, layout: LAYOUT, settings, creation_nonce: 2 };
    assert_eq!(get_error_code(fixture.append_record(record)), ErrorCode::AlreadyExists);
}

/// Nothing tells a creation that an upgrade interrupted from a reuse of an older tenant's ID.
#[test]
fn refuse_a_creation_with_the_id_of_a_tenant_without_a_nonce() {
    let mut fixture = Fixture::new();
    fixture.tenant_id.0 += 1;
    let (engine, settings) = (Engine::Sqlite, Default::default());
    fixture.append_record(Record::LegacyCreateTenant { engine, layout: LAYOUT, settings }).unwrap();
    assert_eq!(get_error_code(fixture.create_tenant()), ErrorCode::AlreadyExists);
}
