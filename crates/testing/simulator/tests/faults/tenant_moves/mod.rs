//! Moves of tenants between log partitions.

mod balancing;
mod cut_links;
mod fixture;
mod interruptions;
mod lost_moves;
mod recoveries;
mod replica_checks;
mod segment_counts;
mod sessions;
