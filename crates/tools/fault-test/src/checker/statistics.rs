//! Counts that show how much a history exercised.

use std::collections::BTreeMap;

use serde::Serialize;

use super::TenantHistory;
use crate::{
    database::LARGE_COUNTER_COUNT,
    history::{History, Request},
};

#[derive(Default, Serialize)]
pub struct Statistics {
    pub fault_phase_seconds: u64,
    /// Excludes the faults that another program injected.
    pub fault_count: usize,
    pub operation_count: usize,
    /// By kind of operation.
    pub acknowledged_counts: BTreeMap<&'static str, usize>,
    /// By error code.
    pub error_counts: BTreeMap<String, usize>,
    /// Commits with an unknown outcome that a later read saw.
    pub applied_unknown_commit_count: usize,
    /// Page reads that were compared with an earlier read of the same version.
    pub compared_page_count: usize,
    pub max_fork_depth: usize,
    /// The longest time between two acknowledged commits of one tenant.
    pub max_commit_interval_ms: u64,
}

impl Statistics {
    pub(super) fn count_operations(history: &History, tenants: &[TenantHistory]) -> Self {
        let mut statistics = Self {
            fault_phase_seconds: history.faults_ended_us / 1_000_000,
            fault_count: history.fault_periods.len(),
            operation_count: history.operations.len(),
            max_fork_depth: tenants.iter().map(compute_max_depth).max().unwrap_or(0),
            ..Self::default()
        };
        let mut last_commit_times_us = vec![0; tenants.len()];
        for operation in &history.operations {
            if let Some(error) = &operation.reply.error {
                *statistics.error_counts.entry(error.code.clone()).or_default() += 1;
                continue;
            }
            *statistics.acknowledged_counts.entry(get_kind_name(operation.request)).or_default() +=
                1;
            if let Request::Append { .. } = operation.request {
                let last_time_us = &mut last_commit_times_us[operation.tenant_index];
                let interval_ms = operation.end_us.saturating_sub(*last_time_us) / 1000;
                statistics.max_commit_interval_ms =
                    statistics.max_commit_interval_ms.max(interval_ms);
                *last_time_us = operation.end_us;
            }
        }
        statistics
    }
}

fn get_kind_name(request: Request) -> &'static str {
    match request {
        Request::Append { counter_count: LARGE_COUNTER_COUNT, .. } => "large_commit",
        Request::Append { .. } => "small_commit",
        Request::Read { lsn: None } => "read_at_head",
        Request::Read { lsn: Some(_) } => "read_at_lsn",
        Request::RepeatRead { .. } => "repeated_read",
        Request::ReadPage { .. } => "page_read",
        Request::Fork { lsn: None, .. } => "fork_at_head",
        Request::Fork { lsn: Some(_), .. } => "fork_at_lsn",
        Request::Delete { .. } => "delete",
        Request::CheckIntegrity => "integrity_check",
        Request::ReadWithForeignToken => "read_with_foreign_token",
    }
}

fn compute_max_depth(branches: &TenantHistory) -> usize {
    let mut depths = BTreeMap::new();
    for (&number, branch) in branches.iter() {
        let fork = branch.fork.filter(|fork| fork.is_acknowledged());
        let parent_depth = fork.and_then(|fork| depths.get(&fork.branch));
        depths.insert(number, parent_depth.map_or(0, |depth| depth + 1));
    }
    depths.into_values().max().unwrap_or(0)
}
