//! Node settings so small that a short run flushes, compacts, collects, snapshots and trims many times.
//!
//! Each process draws its own, because no setting may change the result of a read.

use std::{sync::Arc, time::Duration};

use pagefork_controller::{ControllerConfig, PartitionCount};
use pagefork_log::LogConfig;
use pagefork_platform::DIRECT_IO_ALIGNMENT;
use pagefork_replication::ReplicationConfig;
use pagefork_simulated_platform::SeededRandom;
use pagefork_storage::{StorageConfig, StoreOptions};

use crate::{
    scenario::{Scenario, choose_value},
    timeouts::RUN_TIMEOUT,
};

fn choose_duration(millis: &[u64], random: &mut SeededRandom) -> Duration {
    Duration::from_millis(choose_value(millis, random))
}

fn create_replication_adjustment(
    unit_bytes: u64,
    random: &mut SeededRandom,
) -> Arc<dyn Fn(&mut ReplicationConfig) + Send + Sync> {
    let wal_segment_bytes = DIRECT_IO_ALIGNMENT as u64 * choose_value(&[4, 16, 64], random);
    let min_wal_retention_bytes = wal_segment_bytes * choose_value(&[1, 4], random);
    let entry_cache_bytes = (unit_bytes * choose_value(&[0, 1, 64], random)) as usize;
    let scrub_interval = choose_duration(&[3000, 10_000], random);
    let erasure_delay = choose_duration(&[0, 500, 3000], random);
    Arc::new(move |config| {
        config.erasure_delay = erasure_delay;
        config.scrub_interval = scrub_interval;
        config.wal_segment_bytes = wal_segment_bytes;
        config.min_wal_retention_bytes = min_wal_retention_bytes;
        config.entry_cache_bytes = entry_cache_bytes;
    })
}

pub fn create_controller_config(
    scenario: &Scenario,
    random: &mut SeededRandom,
) -> ControllerConfig {
    ControllerConfig {
        log_replica_count: scenario.log_replica_count,
        partition_count: scenario
            .partition_count
            .map_or(PartitionCount::PerNode, PartitionCount::Fixed),
        tenant_layout: scenario.layout,
        failure_timeout: choose_duration(&[2000, 5000], random),
        replacement_timeout: scenario.replacement_timeout.unwrap_or(RUN_TIMEOUT),
        adjust_replication: create_replication_adjustment(scenario.size_unit_bytes, random),
        ..ControllerConfig::default()
    }
}

pub fn create_log_config(scenario: &Scenario, random: &mut SeededRandom) -> LogConfig {
    LogConfig {
        adjust_replication: create_replication_adjustment(scenario.size_unit_bytes, random),
        replica_stall_timeout: choose_duration(&[1000, 5000], random),
        max_requested_repairs: choose_value(&[1, 4, 4096], random),
        max_new_timeline_count: choose_value(&[1, 4, 1000], random),
        checks_invariants: true,
        ..LogConfig::default()
    }
}

pub fn create_storage_config(scenario: &Scenario, random: &mut SeededRandom) -> StorageConfig {
    let unit_bytes = scenario.size_unit_bytes;
    let store = StoreOptions {
        max_open_files: choose_value(&[2, 64], random),
        step_bytes: DIRECT_IO_ALIGNMENT * choose_value(&[1, 16], random),
        index_block_entries: choose_value(&[2, 16], random),
        max_index_block_entries: choose_value(&[16, 256], random),
        max_run_deltas: choose_value(&[2, 5, 64], random),
        max_chain_runs: choose_value(&[2, 4], random),
        min_manifest_log_bytes: 4096,
        min_disjoint_layer_bytes: scenario.layout.page_size.into(),
        max_disjoint_layers: 4,
        ..StoreOptions::default()
    };
    // A scenario with small index blocks also has small batches of runs and discards, and few stored links.
    let (max_batch_runs, max_leaf_links) = (store.index_block_entries, store.index_block_entries);
    StorageConfig {
        store: StoreOptions {
            max_batch_runs,
            max_leaf_links,
            max_block_discards: max_batch_runs,
            ..store
        },
        cache_bytes: Some(unit_bytes * choose_value(&[1, 16, 1024], random)),
        flush_bytes: unit_bytes * choose_value(&[1, 4], random),
        flush_commit_count: choose_value(&[4, 64], random),
        flush_age: choose_duration(&[200, 1000, 4000], random),
        small_rewrite_bytes: unit_bytes * choose_value(&[1, 8], random),
        min_merge_layers: choose_value(&[2, 4], random),
        cheap_merge_bytes: 2 * unit_bytes,
        max_layers: choose_value(&[4, 10], random),
        sweep_interval: choose_duration(&scenario.sweep_intervals_millis, random),
        idle_duration: Duration::from_secs(5),
        scrub_interval: choose_duration(&[5000, 20_000], random),
        ..StorageConfig::default()
    }
}
