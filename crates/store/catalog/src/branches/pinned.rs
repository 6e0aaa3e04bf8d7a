//! The rules of pinned branches. `pagefork_protocol::pinned_branches` has their invariants.

use pagefork_protocol::{
    ownership::BranchOwner, pinned_branches::NAME_RESERVATION_DURATION, tenant::TtlOrigin,
};
use pagefork_types::{Lsn, Result, TimelineId, Timestamp, ensure};
use serde::{Deserialize, Serialize};

use crate::{
    Tenant,
    branches::timeline::{Branch, Timeline},
};

/// The owner of a deleted branch may still answer requests for its name.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct NameReservation {
    name: String,
    timeline_id: TimelineId,
    owner: BranchOwner,
    expires_at: Timestamp,
}

impl Branch {
    pub fn is_pinned(&self) -> bool {
        self.state.get_ttl_origin() == Some(TtlOrigin::Pinned)
    }

    /// `operation` completes the phrase "it cannot".
    pub fn check_is_unpinned(&self, operation: &str) -> Result<()> {
        ensure!(
            !self.is_pinned(),
            InvalidArgument,
            "branch {:?} is pinned, so it cannot {operation}; use a fork of it instead",
            self.name
        );
        Ok(())
    }
}

impl Timeline {
    pub fn is_pinned(&self) -> bool {
        self.branch.as_ref().is_some_and(Branch::is_pinned)
    }

    pub fn get_pinned_owner(&self) -> Option<&BranchOwner> {
        self.get_owner().filter(|_| self.is_pinned())
    }
}

impl Tenant {
    /// Returns whether the epoch of the timeline's owner fences other writers. Otherwise a new owner moves the head.
    pub(crate) fn is_fenced_by_epoch(&self, timeline: &Timeline) -> bool {
        timeline.is_pinned() && !self.get_policy().requires_owner
    }

    /// Precedes the purge of the timeline's branch.
    pub(crate) fn reserve_pinned_name(&mut self, timeline_id: TimelineId, now: Timestamp) {
        let (timeline, branch) = self.get_named_timeline(timeline_id);
        let Some(owner) = timeline.get_owner().filter(|_| self.is_fenced_by_epoch(timeline)) else {
            return;
        };
        let reservation = NameReservation {
            name: branch.name.to_string(),
            timeline_id,
            owner: owner.clone(),
            expires_at: now + NAME_RESERVATION_DURATION,
        };
        let reservations = &mut self.extensions.name_reservations;
        reservations.retain(|it| it.expires_at > now);
        reservations.push(reservation);
    }

    pub(crate) fn release_pinned_name(&mut self, timeline_id: TimelineId, epoch: Lsn) {
        let reservations = &mut self.extensions.name_reservations;
        reservations.retain(|it| (it.timeline_id, it.owner.epoch) != (timeline_id, epoch));
    }

    /// See `FindNameReservation`.
    pub fn find_name_reservation(
        &self,
        name: &str,
        now: Timestamp,
    ) -> Option<(TimelineId, BranchOwner)> {
        let mut reservations = self.extensions.name_reservations.iter();
        let reservation = reservations.find(|it| it.name == name && it.expires_at > now)?;
        Some((reservation.timeline_id, reservation.owner.clone()))
    }

    pub(crate) fn check_name_is_unreserved(&self, name: &str, now: Timestamp) -> Result<()> {
        ensure!(
            self.find_name_reservation(name, now).is_none(),
            LockTimeout,
            "the name {name:?} belonged to a pinned branch whose query node has not confirmed the deletion; \
             use another name, or wait until that node returns or restarts"
        );
        Ok(())
    }
}
