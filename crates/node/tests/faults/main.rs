//! Runs whole clusters of real nodes in virtual time, with specific faults.

mod addresses;
mod admission;
mod bulk_load;
mod clocks;
mod cluster;
mod controllers;
mod disks;
mod partitions;
mod quotas;
mod tenant;
mod writers;
