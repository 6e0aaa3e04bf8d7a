//! Moves of tenants between log partitions.

mod balancing;
mod fixture;
mod interruptions;
mod recoveries;
mod sessions;
