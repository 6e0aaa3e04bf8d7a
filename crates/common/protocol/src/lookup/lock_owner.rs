//! The identity of the holder of a branch lock.

/// A random number that identifies one holder of a branch lock.
///
/// The lock is advisory: it orders writers first come, first served, so that a long transaction is
/// not starved. It lives in the leader's memory. Safety depends only on `Commit::base_lsn`.
pub type LockOwner = u64;
