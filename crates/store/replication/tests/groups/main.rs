//! Groups of simulated nodes, in virtual time. Set `RUST_LOG=info` to see the nodes' logs.

mod cluster;
mod consensus;
mod disks;
mod forced_recovery;
mod format_versions;
mod membership;
mod old_disks;
mod random_faults;
mod reachability;
mod rejoin;
mod removal;
mod scrubbing;
mod slow_disks;
mod slow_leaders;
