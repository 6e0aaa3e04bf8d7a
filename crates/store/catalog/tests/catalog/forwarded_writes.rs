//! The outcomes of forwarded writes, and their cancellation.

use pagefork_catalog::{Command, RecordCommand};
use pagefork_protocol::{
    forwarding::MAX_FORWARDED_RESULT_BYTES,
    record::{
        Commit, FinishedWrite, ForwardedGroup, ForwardedResult, ForwardedWriteId,
        MIN_GENERATION_DURATION, Record, RecordOutcome, RequestId,
    },
    tenant::Position,
};
use pagefork_types::{ErrorCode, PartitionId, Result};

use crate::fixture::*;

fn create_id(client_id: u64, sequence_number: u64) -> RequestId {
    RequestId { client_id, sequence_number, acknowledged_below: 0, generation: 0 }
}

/// Each commit with a request ID is a forwarded write.
fn create_group(fixture: &Fixture, request_ids: &[Option<RequestId>], result: &[u8]) -> Record {
    let create_result = |(commit_index, request_id): (usize, &Option<RequestId>)| {
        let write_id =
            ForwardedWriteId { partition_id: PartitionId(1), request_id: (*request_id)? };
        Some(ForwardedResult { commit_index, write_id, result: result.to_vec().into() })
    };
    let commit =
        (fixture.principal, Commit { pages: create_pages([]), ..fixture.create_commit("main", 1) });
    Record::ForwardedGroup(ForwardedGroup {
        commits: vec![commit; request_ids.len()],
        results: request_ids.iter().enumerate().filter_map(create_result).collect(),
    })
}

fn append_group(fixture: &mut Fixture, request_ids: &[Option<RequestId>]) -> Result<RecordOutcome> {
    fixture.append_record(create_group(fixture, request_ids, b"result"))
}

fn cancel_write(fixture: &mut Fixture, request_id: RequestId) -> Result<RecordOutcome> {
    let command = fixture.create_command(Record::CancelForwardedWrite);
    fixture.apply_command(RecordCommand { request_id: Some(request_id), ..command })
}

#[test]
fn apply_a_forwarded_write_once_unless_it_was_cancelled() {
    let mut fixture = Fixture::new();
    let [first, cancelled, last] = [0, 1, 2].map(|number| create_id(1, number));
    assert_eq!(cancel_write(&mut fixture, cancelled), Ok(RecordOutcome::Done));
    let outcome = append_group(&mut fixture, &[None, Some(first), Some(cancelled), Some(last)]);
    let Ok(RecordOutcome::GroupCommitted { lsns, rejection }) = outcome else {
        panic!("outcome={outcome:?}")
    };
    assert_eq!((lsns.len(), rejection.unwrap().code), (2, ErrorCode::PreconditionFailed));
    assert_eq!(fixture.open_snapshot("main", Position::Head).unwrap().lsn, lsns[1]);

    let write = FinishedWrite { commit_lsn: Some(lsns[1]), result: b"result"[..].into() };
    assert_eq!(
        cancel_write(&mut fixture, first),
        Ok(RecordOutcome::ForwardedWriteCommitted(write))
    );
    for request_id in [first, cancelled] {
        let outcome = append_group(&mut fixture, &[Some(request_id)]);
        assert_eq!(get_error_code(outcome), ErrorCode::PreconditionFailed);
    }
    // A commit that was not applied leaves no outcome, so the committer can run its write again.
    let outcome = append_group(&mut fixture, &[Some(last), Some(last)]).unwrap();
    assert!(matches!(outcome, RecordOutcome::GroupCommitted { lsns, .. } if lsns.len() == 1));
}

#[test]
fn refuse_a_forwarded_write_whose_cancellation_was_forgotten() {
    for is_acknowledged in [true, false] {
        let (mut fixture, cancelled) = (Fixture::new(), create_id(1, 0));
        cancel_write(&mut fixture, cancelled).unwrap();
        if is_acknowledged {
            cancel_write(&mut fixture, RequestId { acknowledged_below: 1, ..create_id(1, 1) })
                .unwrap();
        }
        for client_id in (2..5).filter(|_| !is_acknowledged) {
            fixture.advance_time(MIN_GENERATION_DURATION);
            let generation = fixture.catalog.get_session_generation();
            cancel_write(&mut fixture, RequestId { generation, ..create_id(client_id, 0) })
                .unwrap();
        }
        let outcome = append_group(&mut fixture, &[Some(cancelled)]);
        assert_eq!(get_error_code(outcome), ErrorCode::PreconditionFailed);
    }
}

#[test]
fn bound_the_stored_results() {
    let mut fixture = Fixture::new();
    // This skips the fixture's copy of the catalog for each record.
    let append_write = |fixture: &mut Fixture, request_id, result_bytes| {
        let generation = fixture.catalog.get_session_generation();
        let request_ids = [Some(RequestId { generation, ..request_id })];
        let record = create_group(fixture, &request_ids, &vec![0; result_bytes]);
        let command = Command::Record(fixture.create_command(record));
        fixture.catalog.apply_command(command, &mut fixture.effects).map(drop)
    };
    let append_large_write = |fixture: &mut Fixture, request_id| {
        append_write(fixture, request_id, MAX_FORWARDED_RESULT_BYTES)
    };
    let stored_count = (0..20_000)
        .take_while(|&number| append_large_write(&mut fixture, create_id(1, number)).is_ok())
        .count() as u64;
    assert_eq!(stored_count * MAX_FORWARDED_RESULT_BYTES as u64, 64 << 20);
    assert_eq!(
        get_error_code(append_large_write(&mut fixture, create_id(2, 0))),
        ErrorCode::TooLarge
    );

    let acknowledgement = RequestId { acknowledged_below: 1, ..create_id(1, stored_count) };
    append_write(&mut fixture, acknowledgement, 10).unwrap();
    append_large_write(&mut fixture, create_id(2, 0)).unwrap();
    append_large_write(&mut fixture, create_id(2, 1)).unwrap_err();
    for client_id in 3..5 {
        fixture.advance_time(MIN_GENERATION_DURATION);
        append_write(&mut fixture, create_id(client_id, 0), 10).unwrap();
    }
    append_large_write(&mut fixture, create_id(5, 0)).unwrap();
}
