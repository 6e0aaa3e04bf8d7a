//! Derives a run's topology, sizes, workload mix and fault mix from its seed.
//!
//! Each seed disables or amplifies a random subset of the operations and faults, because a uniform mix
//! rarely reaches the states that need a long run of one kind.

use std::time::Duration;

use pagefork_simulated_platform::SeededRandom;
use pagefork_types::TenantLayout;
use rand::{RngExt, seq::IndexedRandom};

use crate::{
    fault_kinds::{FAULT_WEIGHTS, Fault},
    operation_kinds::{OPERATION_WEIGHTS, Operation},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Mode {
    /// No faults: every operation must succeed or be refused for a documented reason.
    Model,
    /// Crashes, pauses, partitions, clock jumps and disk faults.
    Faults,
    /// One long, ordered combination of faults and membership changes in each seed.
    Scripts,
}

#[derive(Clone, Debug)]
pub struct Scenario {
    /// The first three found the cluster.
    pub controller_count: u32,
    pub log_node_count: u32,
    pub log_replica_count: u32,
    /// `None` adds a partition for each log node.
    pub partition_count: Option<u32>,
    pub storage_node_count: u32,
    pub client_count: u32,
    pub workers_per_client: u32,
    pub tenant_count: u32,
    /// `None` never replaces a node.
    pub replacement_timeout: Option<Duration>,
    /// An operator drains, removes, adds and restarts nodes during the workload.
    pub has_operator: bool,

    pub layout: TenantLayout,
    pub max_page_count: u32,
    pub client_cache_bytes: u64,
    /// Scales the buffers, files and budgets of the nodes.
    pub size_unit_bytes: u64,
    /// The smallest budgets cause backpressure.
    pub memory_budget_units: u64,
    /// Each storage process chooses one.
    pub sweep_intervals_millis: [u64; 2],

    pub workload_duration: Duration,
    pub max_think_time: Duration,
    pub operation_weights: Vec<(Operation, u32)>,
    /// Zero lets faults meet the founding of the cluster.
    pub first_fault_time: Duration,
    pub max_fault_gap: Duration,
    /// Empty in a run without random faults.
    pub fault_weights: Vec<(Fault, u32)>,
    pub script: Option<Script>,
    /// No bit is flipped in a file whose name starts with one of these.
    pub intact_file_prefixes: &'static [&'static str],
}

pub fn choose_value<T: Copy>(values: &[T], random: &mut SeededRandom) -> T {
    *values.choose(random).expect("values is not empty")
}

/// The first entry keeps its weight, so that the sum is positive.
fn scale_weights<T: Copy>(
    weights: &[(T, u32)],
    factors: &[u32],
    random: &mut SeededRandom,
) -> Vec<(T, u32)> {
    let scaled =
        weights[1..].iter().map(|&(item, weight)| (item, weight * choose_value(factors, random)));
    weights[..1].iter().copied().chain(scaled).filter(|&(_, weight)| weight > 0).collect()
}

impl Scenario {
    pub fn generate(mode: Mode, seed: u64, random: &mut SeededRandom) -> Self {
        let (log_node_count, log_replica_count) =
            choose_value(&[(3, 3), (3, 3), (3, 3), (4, 3), (5, 5)], random);
        // Only the largest pages fill a record, so that `CommitBuilder` stages chunks.
        let has_large_pages = random.random_bool(0.03);
        let page_size = match has_large_pages {
            true => TenantLayout::MAX_PAGE_SIZE,
            false => choose_value(&[64, 128, 256, 1024], random),
        };
        let pages_per_segment = choose_value(&[3, 8, 16, 64], random);
        let max_page_count = if has_large_pages { 80 } else { choose_value(&[6, 20, 50], random) };
        let think_millis =
            if has_large_pages { 1500 } else { choose_value(&[100, 300, 1000], random) };
        let mut scenario = Self {
            controller_count: 3,
            log_node_count,
            log_replica_count,
            partition_count: Some(choose_value(&[1, 2, 2, 3], random)),
            has_operator: random.random_bool(0.4),
            storage_node_count: random.random_range(3..=5),
            client_count: random.random_range(2..=3),
            workers_per_client: random.random_range(1..=2),
            tenant_count: random.random_range(1..=3),
            replacement_timeout: choose_value(&[Some(3), Some(8), None], random)
                .map(Duration::from_secs),
            layout: TenantLayout { page_size, pages_per_segment },
            max_page_count,
            client_cache_bytes: u64::from(page_size) * choose_value(&[4, 64, 4096], random),
            size_unit_bytes: u64::from(page_size.max(256)) * choose_value(&[4, 16, 128], random),
            memory_budget_units: choose_value(&[16, 256, 256], random),
            sweep_intervals_millis: [500, 3000],
            workload_duration: Duration::from_secs(random.random_range(20..50)),
            max_think_time: Duration::from_millis(think_millis),
            operation_weights: scale_weights(&OPERATION_WEIGHTS, &[0, 1, 1, 1, 1, 1, 2, 5], random),
            first_fault_time: Duration::from_secs(choose_value(&[0, 4, 4], random)),
            max_fault_gap: Duration::from_millis(choose_value(&[1000, 3000, 8000], random)),
            fault_weights: match mode {
                Mode::Model | Mode::Scripts => Vec::new(),
                Mode::Faults => scale_weights(&FAULT_WEIGHTS, &[0, 0, 1, 1, 4], random),
            },
            script: (mode == Mode::Scripts).then(|| Script::from_seed(seed)),
            intact_file_prefixes: &[],
        };
        if let Some(script) = scenario.script {
            script.adjust_scenario(&mut scenario);
        }
        if scenario.has_operator {
            scenario.controller_count += random.random_range(0..=1);
            scenario.log_node_count += random.random_range(1..=2);
            scenario.storage_node_count += random.random_range(1..=2);
            scenario.partition_count.take_if(|_| random.random_bool(0.3));
        }
        // A node whose identity and WAL are both corrupt may have held a group. Beside two empty disks
        // that cannot be told from the loss of all data, so the founding waits for the operator.
        if scenario.first_fault_time.is_zero() || scenario.partition_count.is_none() {
            scenario.intact_file_prefixes =
                choose_value(&[&["group-"][..], &["wal-", "disk"]], random);
        }
        scenario
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Script {
    StaleDns,
    ReusedAddress,
    FormerMembership,
    EarlierMachine,
    StalledRemoval,
    LateReport,
    DelayedRequests,
}

impl Script {
    /// Consecutive seeds run the scripts in turn.
    pub fn from_seed(seed: u64) -> Self {
        use Script::*;
        let scripts = [
            StaleDns,
            ReusedAddress,
            FormerMembership,
            EarlierMachine,
            StalledRemoval,
            LateReport,
            DelayedRequests,
        ];
        scripts[(seed % scripts.len() as u64) as usize]
    }

    /// Gives `scenario` the nodes that the script needs.
    pub fn adjust_scenario(self, scenario: &mut Scenario) {
        scenario.has_operator = false;
        if self == Self::StaleDns {
            return;
        }
        (scenario.partition_count, scenario.replacement_timeout) = (Some(1), None);
        match self {
            Self::ReusedAddress => scenario.log_node_count = scenario.log_replica_count + 1,
            Self::FormerMembership => {
                scenario.controller_count = 5;
                (scenario.log_node_count, scenario.log_replica_count) = (5, 3);
            }
            Self::EarlierMachine => (scenario.log_node_count, scenario.log_replica_count) = (3, 3),
            Self::StalledRemoval | Self::LateReport => {
                scenario.storage_node_count = 4;
                scenario.sweep_intervals_millis = [200, 500];
                // A purge would delete the segments that the script observes.
                scenario.operation_weights.retain(|&(it, _)| it != Operation::ChangeTenant);
            }
            Self::StaleDns | Self::DelayedRequests => {}
        }
    }

    /// Returns whether the workers run during the script. Otherwise they start after it.
    pub fn choose_concurrency(self, random: &mut SeededRandom) -> bool {
        match self {
            // A worker repeats a request without limit, which is safe only within the deduplication window.
            Self::DelayedRequests => false,
            // A flush postpones a segment's removal, and an ingest postpones a node's report.
            Self::StalledRemoval | Self::LateReport => random.random_bool(0.3),
            _ => true,
        }
    }
}
