//! Moves of tenants between log partitions.

mod balancing;
mod cut_links;
mod departed_copies;
pub mod fixture;
mod instance_settings;
mod interruptions;
mod lost_moves;
mod recoveries;
mod relisted_tenants;
mod replica_checks;
mod segment_counts;
mod sessions;
