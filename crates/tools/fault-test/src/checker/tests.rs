//! Each test adds one anomaly to a valid history, and expects exactly its violations.

use super::{ViolationKind::*, *};
use crate::{
    database::compute_checksum_increment,
    history::{FORMAT_VERSION, Header, OperationError, Reply, Snapshot, TransactionMode},
};

const APPEND: Request =
    Request::Append { mode: TransactionMode::Batch, first_counter: 1, counter_count: 2 };
const HEAD_READ: Request = Request::Read { lsn: None };
const SECOND_US: u64 = 1_000_000;

/// Operations run one after another, one per second. A commit's ID, value and LSN are equal.
struct TestHistory(History);

impl TestHistory {
    /// `main` has the list `[10, 20]`, and branch 1 has `[10, 30]` and was forked at LSN 10.
    fn new() -> Self {
        let header = Header {
            format_version: FORMAT_VERSION,
            started_at: jiff::Timestamp::UNIX_EPOCH,
            urls: vec!["http://query-1".into()],
            retention_seconds: 5,
            markers: vec!["own".into()],
            engines: vec![Engine::Sqlite],
        };
        let (operations, fault_periods, node_exits) = Default::default();
        let mut history =
            Self(History { header, operations, fault_periods, node_exits, faults_ended_us: 0 });
        history.add_commit(0, &[], 10);
        history.add_fork(0, 1, None, 10);
        history.add_commit(0, &[10], 20);
        history.add_commit(1, &[10], 30);
        history
    }

    fn add_operation(&mut self, branch: u64, request: Request) -> &mut Operation {
        let index = self.0.operations.len() as u64;
        let start_us = index * SECOND_US;
        self.0.operations.push_mut(Operation {
            id: 1000 + index,
            tenant_index: 0,
            branch,
            url_index: 0,
            start_us,
            end_us: start_us + 1,
            request,
            reply: Reply::default(),
        })
    }

    fn add_operation_at(&mut self, request: Request, start_seconds: u64) -> &mut Operation {
        let operation = self.add_operation(0, request);
        operation.start_us = start_seconds * SECOND_US;
        operation.end_us = operation.start_us + 1;
        operation
    }

    fn add_fault(&mut self, start_seconds: u64, end_seconds: u64) {
        self.0.fault_periods.push(start_seconds * SECOND_US..end_seconds * SECOND_US);
        self.0.faults_ended_us = end_seconds * SECOND_US;
    }

    fn add_commit(&mut self, branch: u64, read_list: &[u64], value: u64) -> &mut Operation {
        let operation = self.add_read(branch, APPEND, read_list);
        (operation.id, operation.reply.lsn) = (value, Some(value));
        operation
    }

    fn add_read(&mut self, branch: u64, request: Request, list: &[u64]) -> &mut Operation {
        let operation = self.add_operation(branch, request);
        operation.reply.snapshots.push(create_snapshot(list));
        operation.reply.lsn = Some(list.last().copied().unwrap_or(0));
        operation
    }

    fn add_fork(&mut self, parent: u64, child: u64, lsn: Option<u64>, fork_lsn: u64) {
        self.add_operation(parent, Request::Fork { child, lsn }).reply.lsn = Some(fork_lsn);
    }

    fn add_page_read(&mut self, branch: u64, lsn: u64, hash: u64) {
        let request = Request::ReadPage { page_number: 0, lsn };
        self.add_operation(branch, request).reply.page_hash = Some(hash);
    }

    /// Ignores `NoProgress`, because these histories have no final operations.
    #[track_caller]
    fn assert_violations(&self, expected_kinds: &[ViolationKind]) {
        let mut violations = check_history(&self.0).violations;
        violations.remove(&NoProgress);
        let kinds: Vec<_> = violations.keys().copied().collect();
        assert_eq!(kinds, expected_kinds, "{}", serde_json::to_string_pretty(&violations).unwrap());
    }
}

fn create_snapshot(list: &[u64]) -> Snapshot {
    let increments = list.iter().zip(1..);
    let checksum = increments
        .map(|(&value, position)| compute_checksum_increment(position, value, 1, 2))
        .sum();
    Snapshot { length: list.len() as u64, suffix: list.to_vec(), checksum }
}

fn set_error(operation: &mut Operation, code: &str) {
    let may_be_applied = code == "outcome_unknown";
    operation.reply.lsn = None;
    operation.reply.error =
        Some(OperationError { code: code.into(), message: String::new(), may_be_applied });
}

#[test]
fn accept_concurrent_reads_and_unknown_outcomes() {
    let mut history = TestHistory::new();
    history.add_read(0, HEAD_READ, &[10]).start_us = 2 * SECOND_US;
    set_error(history.add_commit(0, &[10, 20], 40), "outcome_unknown");
    set_error(history.add_commit(0, &[10, 20], 50), "outcome_unknown");
    history.add_read(0, HEAD_READ, &[10, 20]);
    history.add_read(0, HEAD_READ, &[10, 20, 40]).reply.snapshots[0].suffix.remove(0);
    history.add_read(0, Request::Read { lsn: Some(19) }, &[10]);
    history.assert_violations(&[]);
}

#[test]
fn detect_stale_read() {
    let mut history = TestHistory::new();
    history.add_read(0, HEAD_READ, &[10]);
    history.assert_violations(&[RealTimeOrder]);
}

#[test]
fn detect_lost_autocommit_write() {
    let mut history = TestHistory::new();
    history.add_commit(0, &[], 40).reply.snapshots.clear();
    history.assert_violations(&[]);
    history.add_read(0, HEAD_READ, &[10, 20]);
    history.assert_violations(&[RealTimeOrder]);
}

#[test]
fn detect_commit_that_disappears_after_it_was_read() {
    let mut history = TestHistory::new();
    set_error(history.add_commit(0, &[10, 20], 40), "outcome_unknown");
    history.add_read(0, HEAD_READ, &[10, 20, 40]);
    history.add_read(0, HEAD_READ, &[10, 20]);
    history.assert_violations(&[RealTimeOrder]);
}

#[test]
fn detect_read_of_future_commit() {
    let mut history = TestHistory::new();
    history.add_read(0, HEAD_READ, &[10, 20, 40]);
    history.add_commit(0, &[], 40).reply.snapshots.clear();
    history.assert_violations(&[RealTimeOrder]);
}

#[test]
fn detect_lost_update() {
    let mut history = TestHistory::new();
    history.add_commit(0, &[10], 40).start_us = 2 * SECOND_US;
    history.assert_violations(&[DivergentHistory, LsnOrder]);
}

#[test]
fn detect_non_repeatable_read() {
    let mut history = TestHistory::new();
    let read = history.add_read(0, Request::RepeatRead { delay_ms: 0 }, &[10, 20]);
    read.reply.snapshots.push(create_snapshot(&[10]));
    history.assert_violations(&[DivergentHistory]);
}

#[test]
fn detect_duplicate_reordered_and_invented_values() {
    for list in [&[10, 20, 20][..], &[20, 10], &[10, 20, 99]] {
        let mut history = TestHistory::new();
        history.add_read(0, HEAD_READ, list).start_us = 0;
        assert!(check_history(&history.0).violations.contains_key(&InvalidList), "{list:?}");
    }
}

#[test]
fn detect_partial_commit() {
    let mut history = TestHistory::new();
    history.add_read(0, HEAD_READ, &[10, 20]).reply.snapshots[0].checksum -= 20;
    history.assert_violations(&[WrongChecksum]);
}

#[test]
fn detect_applied_commit_after_refusal() {
    let mut history = TestHistory::new();
    set_error(history.add_commit(0, &[10, 20], 40), "unavailable");
    history.add_read(0, HEAD_READ, &[10, 20, 40]);
    history.assert_violations(&[RefusedOperationApplied]);
}

#[test]
fn detect_applied_fork_and_deletion_after_refusal() {
    let mut history = TestHistory::new();
    set_error(history.add_operation(0, Request::Fork { child: 2, lsn: None }), "unavailable");
    history.add_read(2, HEAD_READ, &[10, 20]);
    set_error(history.add_operation(1, Request::Delete { purge: true }), "unavailable");
    set_error(history.add_operation(1, HEAD_READ), "branch_not_found");
    history.assert_violations(&[RefusedOperationApplied, LostBranch]);
}

#[test]
fn detect_older_and_newer_content_at_lsn() {
    for (lsn, list) in [(20, &[10][..]), (25, &[10]), (19, &[10, 20]), (10, &[10, 20])] {
        let mut history = TestHistory::new();
        history.add_read(0, Request::Read { lsn: Some(lsn) }, list);
        history.assert_violations(&[LsnOrder]);
    }
}

#[test]
fn detect_fork_without_acknowledged_commit() {
    let mut history = TestHistory::new();
    history.add_fork(0, 2, None, 10);
    history.add_read(2, HEAD_READ, &[10]);
    history.assert_violations(&[RealTimeOrder]);
}

#[test]
fn detect_inexact_fork_at_lsn_of_deleted_parent() {
    for (fork_lsn, list, expected_kinds) in
        [(29, &[10][..], &[][..]), (29, &[10, 30], &[LsnOrder]), (28, &[10], &[InexactFork])]
    {
        let mut history = TestHistory::new();
        history.add_fork(1, 2, Some(29), fork_lsn);
        history.add_operation(1, Request::Delete { purge: true });
        history.add_read(2, HEAD_READ, list);
        history.assert_violations(expected_kinds);
    }
}

#[test]
fn detect_later_parent_write_in_child() {
    let mut history = TestHistory::new();
    history.add_fork(0, 2, None, 20);
    history.add_commit(0, &[10, 20], 40);
    history.add_read(2, HEAD_READ, &[10, 20, 40]);
    history.assert_violations(&[RealTimeOrder, LsnOrder]);
}

#[test]
fn detect_child_write_in_parent_or_sibling() {
    for branch in [0, 3] {
        let mut history = TestHistory::new();
        history.add_fork(0, 2, None, 20);
        history.add_fork(0, 3, None, 20);
        history.add_commit(2, &[10, 20], 40);
        history.add_read(branch, HEAD_READ, &[10, 20, 40]);
        let violations = check_history(&history.0).violations;
        assert!(violations.contains_key(&InexactFork), "branch={branch}");
    }
}

#[test]
fn detect_access_to_deleted_branch() {
    let mut history = TestHistory::new();
    history.add_operation(1, Request::Delete { purge: false });
    set_error(history.add_operation(1, HEAD_READ), "branch_not_found");
    history.assert_violations(&[]);
    history.add_read(1, HEAD_READ, &[10, 30]);
    history.assert_violations(&[DeletedBranchAccessible]);
}

#[test]
fn detect_changed_page_on_branch_or_fork() {
    for branch in [0, 1] {
        let mut history = TestHistory::new();
        history.add_read(1, Request::Read { lsn: Some(10) }, &[10]);
        history.add_page_read(0, 10, 1);
        history.add_page_read(0, 20, 2);
        history.assert_violations(&[]);
        history.add_page_read(branch, 10, 2);
        history.assert_violations(&[PageChanged]);
    }
}

#[test]
fn detect_refusal_of_recent_position_and_fork_point() {
    for (branch, lsn, end_seconds, expected_kinds) in [
        (0, 20, 6, &[RetainedPositionRefused][..]),
        (0, 10, 6, &[]),
        (1, 10, 60, &[RetainedPositionRefused]),
    ] {
        let mut history = TestHistory::new();
        let read = history.add_operation(branch, Request::Read { lsn: Some(lsn) });
        read.end_us = end_seconds * SECOND_US + 2;
        set_error(read, "position_not_retained");
        history.assert_violations(expected_kinds);
    }
}

#[test]
fn detect_lost_head_snapshot_unless_purge_is_concurrent() {
    for (purge, start_seconds, expected_kinds) in
        [(true, 4, &[][..]), (true, 5, &[UnexpectedError]), (false, 4, &[UnexpectedError])]
    {
        let mut history = TestHistory::new();
        history.add_operation(1, Request::Delete { purge });
        let read = history.add_operation(1, HEAD_READ);
        read.start_us = start_seconds * SECOND_US;
        set_error(read, "position_not_retained");
        history.assert_violations(expected_kinds);
    }
}

#[test]
fn detect_lost_head_snapshot_until_a_deleted_branch_expires() {
    // The deletion is sent after 4 s, and the retention is 5 s.
    for (start_us, end_us, expected_kinds) in [
        (4 * SECOND_US, 9 * SECOND_US, &[][..]),
        (4 * SECOND_US, 9 * SECOND_US - 1, &[UnexpectedError]),
        (5 * SECOND_US, 20 * SECOND_US, &[UnexpectedError]),
    ] {
        let mut history = TestHistory::new();
        history.add_operation(1, Request::Delete { purge: false });
        let read = history.add_operation(1, HEAD_READ);
        (read.start_us, read.end_us) = (start_us, end_us);
        set_error(read, "position_not_retained");
        history.assert_violations(expected_kinds);
    }
}

#[test]
fn detect_postgres_shutdown_unless_a_query_node_stops() {
    for (outage_seconds, faults_ended_seconds, fault_count, expected_kinds) in [
        (6, 100, 0, &[][..]),
        (35, 100, 0, &[UnexpectedError]),
        (6, 4, 0, &[UnexpectedError]),
        (6, 100, 1, &[UnexpectedError]),
    ] {
        let mut history = TestHistory::new();
        history.0.fault_periods = vec![0..u64::MAX; fault_count];
        history.0.faults_ended_us = faults_ended_seconds * SECOND_US;
        set_error(history.add_operation(0, HEAD_READ), "57P01");
        let unanswered_read = history.add_operation(0, HEAD_READ);
        unanswered_read.end_us = outage_seconds * SECOND_US;
        set_error(unanswered_read, "no_response");
        history.assert_violations(expected_kinds);
    }
}

#[test]
fn detect_foreign_marker_and_accepted_foreign_token() {
    for (request, marker) in [(HEAD_READ, "other"), (Request::ReadWithForeignToken, "own")] {
        let mut history = TestHistory::new();
        history.add_read(0, request, &[10, 20]).reply.markers = vec![marker.into()];
        history.assert_violations(&[ForeignData]);
    }
}

#[test]
fn detect_corruption_and_node_exit() {
    let mut history = TestHistory::new();
    history.add_operation(0, Request::CheckIntegrity).reply.integrity_result =
        Some("Page 7: never used".into());
    set_error(history.add_operation(0, HEAD_READ), "SQLITE_CORRUPT");
    history.0.node_exits.push("log node exited".into());
    history.assert_violations(&[IntegrityCheckFailed, UnexpectedError, NodeExit]);
}

#[test]
fn detect_missing_progress() {
    let mut history = TestHistory::new();
    history.add_operation(1, Request::Delete { purge: true });
    history.0.faults_ended_us = 5 * SECOND_US;
    history.add_commit(0, &[10, 20], 40);
    history.add_fork(0, 2, None, 40);
    history.add_operation(0, Request::CheckIntegrity);
    set_error(history.add_operation(0, HEAD_READ), "unavailable");
    assert_eq!(check_history(&history.0).violations[&NoProgress].count, 1);
    history.add_read(0, HEAD_READ, &[10, 20, 40]);
    assert!(check_history(&history.0).violations.is_empty());
}

#[test]
fn apply_postgres_rules_only_to_postgres_tenants() {
    for (engine, expected_kinds) in
        [(Engine::Postgres, vec![LostBranch]), (Engine::Sqlite, vec![LsnOrder, LostBranch])]
    {
        let mut history = TestHistory::new();
        history.0.header.engines = vec![engine];
        history.add_commit(0, &[10, 20], 40).reply.lsn = None;
        let error =
            OperationError { code: "3D000".into(), message: String::new(), may_be_applied: false };
        history.add_operation(0, HEAD_READ).reply.error = Some(error);
        history.assert_violations(&expected_kinds);
    }
}

#[test]
fn detect_error_that_no_fault_explains() {
    for (code, start_seconds, expected_kinds) in [
        ("unavailable", 9, &[UnexpectedError][..]),
        ("unavailable", 10, &[]),
        ("no_response", 49, &[]),
        ("no_response", 50, &[UnexpectedError]),
        ("storage_full", 15, &[UnexpectedError]),
        ("SQLITE_BUSY", 15, &[UnexpectedError]),
    ] {
        let mut history = TestHistory::new();
        history.add_fault(10, 20);
        set_error(history.add_operation_at(HEAD_READ, start_seconds), code);
        history.assert_violations(expected_kinds);
    }
}

#[test]
fn detect_conflict_without_concurrent_writer() {
    // `main` commits after 2 s, and another branch after 3 s.
    for (start_seconds, expected_kinds) in [(2, &[][..]), (3, &[UnexpectedError])] {
        let mut history = TestHistory::new();
        history.add_fault(10, 20);
        for _ in 0..2 {
            set_error(history.add_operation_at(APPEND, start_seconds), "SQLITE_BUSY");
        }
        history.assert_violations(expected_kinds);
    }
}

#[test]
fn detect_stall_that_spans_faults() {
    for (stall_seconds, commit_seconds, expected_kinds) in
        [(55, None, &[][..]), (90, None, &[Stall]), (90, Some(55), &[])]
    {
        let mut history = TestHistory::new();
        for seconds in 10..10 + stall_seconds {
            if seconds % 2 == 0 {
                history.add_fault(seconds, seconds + 1);
            }
            let append = history.add_operation_at(APPEND, seconds);
            if commit_seconds == Some(seconds) {
                append.reply.lsn = Some(40);
            } else {
                set_error(append, "unavailable");
            }
        }
        history.assert_violations(expected_kinds);
    }
}

#[test]
fn detect_ended_session_unless_its_branch_is_deleted() {
    for (branch, expected_kinds) in [(1, &[][..]), (0, &[UnexpectedError])] {
        let mut history = TestHistory::new();
        history.add_fault(10, 20);
        history.add_operation(1, Request::Delete { purge: false });
        set_error(history.add_operation(branch, HEAD_READ), "08006");
        history.assert_violations(expected_kinds);
    }
}
