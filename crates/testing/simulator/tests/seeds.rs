//! The quick, fixed set of seeds. `docs/internals/simulator.md` explains how to run more, and how to replay one.

use std::{collections::BTreeMap, ops::Range, path::Path};

use pagefork_simulator::{Mode, run_seed_in_process, run_seeds};

const EXECUTABLE: &str = env!("CARGO_BIN_EXE_pagefork-simulator");

/// Asserts that every seed passes, and that together they reached each of `expected_events`.
fn check_seeds(mode: Mode, seeds: Range<u64>, expected_events: &[&str]) {
    let job_count = std::thread::available_parallelism().map_or(1, usize::from).min(4);
    let (mut failures, mut counters) = (BTreeMap::new(), BTreeMap::new());
    run_seeds(Path::new(EXECUTABLE), mode, seeds, job_count, |seed, result| match result {
        Ok(report) => counters.extend(report.counters.into_iter().filter(|(_, count)| *count > 0)),
        Err(message) => drop(failures.insert(seed, message)),
    });
    assert!(failures.is_empty(), "seeds failed in mode={mode:?}: {failures:#?}");
    for event in expected_events {
        assert!(counters.contains_key(*event), "no seed reached event={event}: {counters:?}");
    }
}

#[test]
fn match_the_model_without_faults() {
    let expected_events = [
        "abandoned_stages",
        "branch_deletions",
        "branch_restorations",
        "conflicting_commits",
        "erased_log_pages",
        "forks",
        "late_reads",
        "positions_not_retained",
        "reads",
        "refused_late_reads",
        "removed_nodes",
        "resets",
        "safe_restarts",
        "staged_commits",
        "storage_collections",
        "storage_compactions",
        "synced_uploads",
        "tenant_moves",
        "tenant_restorations",
    ];
    check_seeds(Mode::Model, 0..16, &expected_events);
}

#[test]
fn keep_the_guarantees_under_faults() {
    let expected_events = [
        "commits",
        "erased_log_pages",
        "faults",
        "forks",
        "reads",
        "removed_nodes",
        "repeated_requests",
        "replaced_segment_replicas",
        "storage_repairs",
        "synced_uploads",
        "tenant_moves",
    ];
    check_seeds(Mode::Faults, 0..16, &expected_events);
}

#[test]
fn keep_the_guarantees_under_scripted_faults() {
    let expected_events = [
        "delayed_connections",
        "former_membership_disks",
        "late_reports",
        "returns_to_earlier_machines",
        "reused_addresses",
        "stale_dns_records",
        "stalled_disks",
    ];
    check_seeds(Mode::Scripts, 0..14, &expected_events);
}

#[test]
fn replay_a_seed_exactly() {
    for mode in [Mode::Model, Mode::Faults, Mode::Scripts] {
        let run_seed = || run_seed_in_process(Path::new(EXECUTABLE), mode, 1).unwrap();
        assert_eq!(run_seed(), run_seed(), "mode={mode:?}");
    }
}
