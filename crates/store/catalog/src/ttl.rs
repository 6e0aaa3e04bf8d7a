//! TTLs, and which branches they make throwaways.
//!
//! Invariant: only a branch that has had a TTL since its creation is purged when it expires or is deleted.
//! Any other stays restorable for the retention period.

use std::time::Duration;

use pagefork_protocol::tenant::TtlOrigin;
use pagefork_types::{Result, Timestamp};

use crate::{RulesVersion, Tenant, tenant::validate_duration, timelines::BranchState};

pub(crate) fn create_unprotected_state(
    ttl_seconds: Option<u64>,
    origin: TtlOrigin,
    now: Timestamp,
    rules_version: RulesVersion,
) -> Result<BranchState> {
    let Some(ttl_seconds) = ttl_seconds else { return Ok(BranchState::Permanent) };
    validate_duration("ttl_seconds", ttl_seconds, 1)?;
    Ok(BranchState::Expiring {
        ttl_seconds: ttl_seconds as u32,
        expires_at: now + Duration::from_secs(ttl_seconds),
        origin: if rules_version.keeps_permanent_branches() { origin } else { TtlOrigin::Unknown },
    })
}

impl RulesVersion {
    /// Returns whether a branch that got its TTL after its creation stays restorable.
    pub(crate) fn keeps_permanent_branches(self) -> bool {
        self >= Self::V5
    }
}

impl BranchState {
    pub fn get_ttl_origin(self) -> Option<TtlOrigin> {
        match self {
            Self::Expiring { origin, .. } => Some(origin),
            _ => None,
        }
    }

    /// Returns whether the branch is known to have had a TTL since its creation.
    pub fn is_throwaway(self) -> bool {
        self.get_ttl_origin() == Some(TtlOrigin::Creation)
    }

    /// Returns whether an expiry or a deletion purges the branch and the timelines that its resets replaced.
    pub fn is_purged_on_removal(self, rules_version: RulesVersion) -> bool {
        match rules_version.keeps_permanent_branches() {
            true => self.is_throwaway(),
            false => self.get_ttl_origin().is_some(),
        }
    }
}

impl Tenant {
    /// Earlier rules recorded no [`TtlOrigin`]. Only a TTL that began at the branch's creation proves it.
    pub(crate) fn identify_throwaway_branches(&mut self) {
        for &timeline_id in self.live_branches.clone().values() {
            let (_, branch) = self.get_named_timeline(timeline_id);
            if let BranchState::Expiring { ttl_seconds, expires_at, .. } = branch.state
                && expires_at == branch.created_at + Duration::from_secs(ttl_seconds.into())
            {
                let origin = TtlOrigin::Creation;
                let state = BranchState::Expiring { ttl_seconds, expires_at, origin };
                self.set_branch_state(timeline_id, state);
            }
        }
    }
}
