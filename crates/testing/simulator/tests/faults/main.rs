//! Runs whole clusters of real nodes in virtual time, with specific faults.

mod addresses;
mod admission;
mod batched_repair;
mod batches;
mod bootstrap;
mod bulk_load;
mod cached_maps;
mod clocks;
mod cluster;
mod controllers;
mod disks;
mod group_commits;
mod late_changes;
mod log_disk_use;
mod moves;
mod node_leases;
mod partitions;
mod quotas;
mod revivals;
mod segment_replicas;
mod tenant;
mod tenant_moves;
mod token_keys;
mod upgrades;
mod writers;
mod written_pages;
