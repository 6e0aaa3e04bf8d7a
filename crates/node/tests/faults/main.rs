//! Runs whole clusters of real nodes in virtual time, with specific faults.

mod cluster;
mod controllers;
mod disks;
mod tenant;
mod writers;
