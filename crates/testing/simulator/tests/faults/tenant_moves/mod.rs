//! Moves of a tenant between two partitions that share no log node.

mod fixture;
mod interruptions;
mod recoveries;
mod sessions;
