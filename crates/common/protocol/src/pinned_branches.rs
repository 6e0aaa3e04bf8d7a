//! A pinned branch is a throwaway whose owner answers statements without a request to the log.
//!
//! Invariants:
//! - Only the owner commits to it, and it is never reset or replaced. So no newer data exists than the owner's.
//! - Its owner changes only after a release to which the node at that address has consented. A restarted node has no
//!   state, so it may consent, or take the ownership again.
//! - The name of a deleted SQLite branch is reserved until that release, because its requests name the branch.
//!
//! The owner notices a deletion, an expiry or a revocation within [`MAX_VALIDATION_AGE`].

use std::time::Duration;

use pagefork_types::{Error, TenantId, TimelineId, error};
use serde::{Deserialize, Serialize};

use crate::{define_request, define_tenant_request, ownership::BranchOwner};

/// The owner answers only this long after the start of a lookup that found the branch.
pub const MAX_VALIDATION_AGE: Duration = Duration::from_millis(3500);
/// A statement starts another lookup after this time, and does not wait for it.
pub const REVALIDATION_AGE: Duration = Duration::from_secs(1);
/// Ends the reservation of a name whose owner never returns.
pub const NAME_RESERVATION_DURATION: Duration = Duration::from_secs(24 * 3600);

/// Asks a query node to stop answering for a SQLite branch. It first waits up to `timeout` for the branch's
/// writer, and then fails with `LockTimeout`. After the response, any earlier epoch of that node may be released.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RequestHandover {
    pub tenant_id: TenantId,
    pub branch: String,
    pub timeout: Duration,
}
define_request!(281, RequestHandover => ());

/// Returns the deleted timeline, and its owner, for which `name` is reserved. A record that needs the name
/// fails with `LockTimeout`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindNameReservation {
    pub tenant_id: TenantId,
    pub name: String,
}
define_tenant_request!(282, FindNameReservation => Option<(TimelineId, BranchOwner)>);

pub fn create_unreachable_pinned_owner_error(branch_name: &str) -> Error {
    error!(
        Unavailable,
        "branch {branch_name:?} is pinned to a query node that is unreachable; wait until that node returns \
         or restarts, or use a fork of the branch, which has every commit"
    )
}
