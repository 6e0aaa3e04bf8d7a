//! The generations that bound the deduplication of requests.

use std::time::Duration;

/// Counts the times that a partition has forgotten its idle clients, which are at least
/// [`MIN_GENERATION_DURATION`] apart.
pub type SessionGeneration = u64;
pub const MIN_GENERATION_DURATION: Duration = Duration::from_secs(600);
