//! Moves of tenants between log partitions.

mod balancing;
mod fixture;
mod instance_settings;
mod interruptions;
mod recoveries;
mod sessions;
