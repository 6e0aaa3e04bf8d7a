//! The figures of each phase, and their targets.

use std::collections::BTreeMap;

use serde::Serialize;

use super::{noise::Resource, options::Phase, quiet::QuietFigures};
use crate::{targets::Target, usage::MaintenanceCounts};

const MAX_P99_MS: f64 = 5.0;
const MAX_WORST_P99_MS: f64 = 20.0;
const MAX_ERROR_RATIO: f64 = 0.001;
const MIN_QUOTA_SHARE: f64 = 0.8;
const MAX_QUOTA_SHARE: f64 = 1.1;
/// Of the throughput at three times the capacity.
const MIN_OVERLOAD_THROUGHPUT: f64 = 0.8;

#[derive(Debug, Serialize)]
pub struct NoisyNeighborFigures {
    pub unmet_conditions: Vec<&'static str>,
    pub capacities: BTreeMap<Resource, Capacity>,
    pub phases: Vec<PhaseFigures>,
}

/// Per second, in the unit of the resource's quota.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Capacity {
    /// What one tenant without a quota reached on the whole cluster.
    pub cluster: f64,
    /// `--quota-fraction` of one node's part of it.
    pub quota: f64,
}

#[derive(Debug, Serialize)]
pub struct PhaseFigures {
    pub phase: Phase,
    pub seconds: f64,
    pub quiet: QuietFigures,
    pub noise: BTreeMap<Resource, NoiseFigures>,
    /// Only for a temporary cluster.
    pub nodes: Option<NodeFigures>,
}

/// The sum over the phase's loads of one resource.
#[derive(Debug, Default, Serialize)]
pub struct NoiseFigures {
    /// By the tenants' usage counters, after the initial burst.
    pub used_per_second: f64,
    /// By the requests that succeeded in the same time.
    pub completed_per_second: f64,
    pub errors: u64,
    pub last_error: Option<String>,
}

#[derive(Debug, Serialize)]
pub struct NodeFigures {
    /// The cores that all nodes of each role used.
    pub cores: BTreeMap<&'static str, f64>,
    /// The average over each role's nodes of the peak so far, as a fraction of the budget.
    pub peak_memory_ratios: BTreeMap<&'static str, f64>,
    pub disk_reads_per_page: f64,
    pub maintenance: MaintenanceCounts,
    pub congestion_events: u64,
    pub pending_jobs_at_end: u64,
}

impl PhaseFigures {
    pub fn print_progress(&self, capacities: &BTreeMap<Resource, Capacity>) {
        let Self { phase, quiet, .. } = self;
        let describe_noise = |(resource, noise): (&Resource, &NoiseFigures)| {
            let share = noise.used_per_second / capacities[resource].quota;
            format!(", {resource:?} {share:.2} quotas")
        };
        eprintln!(
            "{phase:?}: p99 page read {:.1} ms (worst tenant {:.1}), request {:.1} ({:.1}), \
             SQL {:.1}, commit {:.1}, {} errors{}",
            quiet.page_read.p99_ms,
            quiet.worst_tenant_p99_ms,
            quiet.page_request.p99_ms,
            quiet.worst_tenant_request_p99_ms,
            quiet.sql_read.p99_ms,
            quiet.commit.p99_ms,
            quiet.errors,
            self.noise.iter().map(describe_noise).collect::<String>()
        );
    }
}

impl NoisyNeighborFigures {
    /// Returns the phase's throughput as a multiple of the cluster's capacity, summed over resources.
    fn compute_utilization(&self, phase: Phase) -> Option<f64> {
        let noise = &self.phases.iter().find(|figures| figures.phase == phase)?.noise;
        let compute_share = |(resource, noise): (&Resource, &NoiseFigures)| {
            noise.completed_per_second / self.capacities[resource].cluster
        };
        Some(noise.iter().map(compute_share).sum())
    }

    pub fn list_targets(&self) -> Vec<Target> {
        let mut targets = Vec::new();
        for PhaseFigures { phase, quiet, noise, nodes, .. } in &self.phases {
            let is_above_capacity = matches!(phase, Phase::ManyTenants | Phase::Overload);
            let max_p99_ms = if is_above_capacity { MAX_WORST_P99_MS } else { MAX_P99_MS };
            let request_count = quiet.page_read.count + quiet.sql_read.count + quiet.commit.count;
            let mut add_limit = |name: &str, value, bound| {
                targets.push(Target::require_at_most(format!("{phase:?}: {name}"), value, bound));
            };
            add_limit("quiet p99 page read, ms", quiet.page_read.p99_ms, max_p99_ms);
            add_limit("worst tenant's p99, ms", quiet.worst_tenant_p99_ms, MAX_WORST_P99_MS);
            add_limit("quiet p99 page request, ms", quiet.page_request.p99_ms, MAX_WORST_P99_MS);
            add_limit("quiet errors", quiet.errors as f64 / request_count as f64, MAX_ERROR_RATIO);
            if let Some(nodes) = nodes.as_ref().filter(|_| *phase == Phase::Overload) {
                for (role, &ratio) in &nodes.peak_memory_ratios {
                    add_limit(&format!("peak memory of {role} nodes over budget"), ratio, 1.0);
                }
            }
            if let [(resource, noise)] = Vec::from_iter(noise)[..] {
                let share = noise.used_per_second / self.capacities[resource].quota;
                let name = format!("{phase:?}: share of its quota");
                targets.push(Target::require_at_least(&name, share, MIN_QUOTA_SHARE));
                targets.push(Target::require_at_most(name, share, MAX_QUOTA_SHARE));
            }
        }
        let utilizations = self
            .compute_utilization(Phase::Overload)
            .zip(self.compute_utilization(Phase::ManyTenants));
        targets.extend(utilizations.map(|(overload, reference)| {
            let name = "Overload: throughput over that of ManyTenants";
            Target::require_at_least(name, overload / reference, MIN_OVERLOAD_THROUGHPUT)
        }));
        targets
    }
}
