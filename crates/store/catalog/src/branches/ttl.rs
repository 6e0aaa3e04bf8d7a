//! TTLs, and which branches they make throwaways.
//!
//! Invariant: only a branch that has had a TTL since its creation is purged when it expires or is deleted.
//! Any other stays restorable for the retention period.

use std::time::Duration;

use pagefork_protocol::tenant::TtlOrigin;
use pagefork_types::{Result, Timestamp};

use crate::{RulesVersion, branches::timeline::BranchState, tenant::validate_duration};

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

impl BranchState {
    pub fn get_ttl_origin(self) -> Option<TtlOrigin> {
        match self {
            Self::Expiring { origin, .. } => Some(origin),
            _ => None,
        }
    }

    /// Returns whether the branch is known to have had a TTL since its creation.
    pub fn is_throwaway(self) -> bool {
        self.get_ttl_origin().is_some_and(TtlOrigin::is_throwaway)
    }

    /// Returns whether an expiry or a deletion purges the branch and the timelines that its resets replaced.
    pub fn is_purged_on_removal(self, rules_version: RulesVersion) -> bool {
        match rules_version.keeps_permanent_branches() {
            true => self.is_throwaway(),
            false => self.get_ttl_origin().is_some(),
        }
    }
}
