//! The options that select a position in a branch's history.

use clap::Args;

use super::duration::parse_time;

#[derive(Args)]
pub struct PositionOptions {
    /// Use this position of the history instead of the head.
    #[arg(long)]
    pub lsn: Option<u64>,
    /// Use the position at this time, such as 2027-01-06T08:00:00Z or '10 minutes ago'.
    #[arg(long, conflicts_with = "lsn", value_parser = parse_time)]
    pub timestamp: Option<jiff::Timestamp>,
}
