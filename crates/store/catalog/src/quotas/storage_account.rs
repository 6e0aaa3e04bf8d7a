//! The bytes that count against `max_storage_bytes`.
//!
//! They are the lower of two estimates, each of which counts branches and history, and counts shared data once:
//! - the bytes ever written to the timelines and stages that still exist, which drop at once when a
//!   branch is purged, and rise by what a measurement finds beyond the charged bytes;
//! - the last measurement on storage nodes plus the bytes written since, less what recent purges have released.
//!   They also drop when history is collected.
//!
//! A measurement does not tell which timeline its bytes belong to, so a release is only an estimate. It expires once
//! storage nodes have had the time to find the purged pages, and measurements then decide alone.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::RulesVersion;

/// A release lasts for one to two of these. An idle segment is collected after 60 s, and measured within 30 s.
const RELEASE_INTERVAL: Duration = Duration::from_secs(100);

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct StorageAccount {
    existing_bytes: u64,
    measured_bytes: u64,
    /// The writes since the last one that was within the quota, under the rules before `refills_storage_reserve`.
    pub used_reserve_bytes: u64,
    /// The part of `measured_bytes` that belongs to removed timelines and aborted stages.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<4, _, _>")]
    released_bytes: u64,
    /// The sum of all decreases of `measured_bytes` that no certain release explained.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<4, _, _>")]
    pub collected_bytes: u64,
    /// The releases since the pending `Deadline::ExpireReleasedBytes` was scheduled. `None` without that deadline.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<5, _, _>")]
    recently_released_bytes: Option<u64>,
    /// The part of `released_bytes` that compression may have freed before its release.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<5, _, _>")]
    uncertain_released_bytes: u64,
    /// The least storage that a write has found since the last one that was within the quota.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<7, _, _>")]
    pub reserve_base_bytes: Option<u64>,
}

/// What a removed timeline or an aborted stage was charged.
pub(crate) struct ReleasedCharge {
    pub written_bytes: u64,
    /// Any growth of `collected_bytes` since this value may have been its own history or compression.
    pub initial_collected_bytes: u64,
    /// Whether one of its commits has left the retention window.
    pub has_expired_history: bool,
}

impl StorageAccount {
    pub fn get_existing_bytes(&self) -> u64 {
        self.existing_bytes
    }

    pub fn get_measured_bytes(&self) -> u64 {
        self.measured_bytes
    }

    /// Subtracts at most `max_storage_bytes` of uncertain releases, which keeps the tenant below twice its quota.
    /// `released_bytes` has no such limit, or a measurement would add the excess to `existing_bytes` permanently.
    pub fn get_counted_bytes(&self, max_storage_bytes: u64) -> u64 {
        let excess_bytes = self.uncertain_released_bytes.saturating_sub(max_storage_bytes);
        let released_bytes = self.released_bytes - excess_bytes;
        self.existing_bytes.min(self.measured_bytes.saturating_sub(released_bytes))
    }

    pub fn charge_bytes(&mut self, bytes: u64) {
        self.existing_bytes += bytes;
        self.measured_bytes += bytes;
    }

    pub fn release_charge(&mut self, charge: ReleasedCharge, rules_version: RulesVersion) {
        let ReleasedCharge { written_bytes, initial_collected_bytes, has_expired_history } = charge;
        self.existing_bytes -= written_bytes;
        if !rules_version.reconciles_measurements() {
            return;
        }
        let mut stored_bytes =
            written_bytes.saturating_sub(self.collected_bytes - initial_collected_bytes);
        if rules_version.expires_released_bytes() && !has_expired_history {
            self.uncertain_released_bytes += written_bytes - stored_bytes;
            stored_bytes = written_bytes;
        }
        self.released_bytes += stored_bytes;
        self.limit_released_bytes(self.measured_bytes);
        if let Some(recent_bytes) = &mut self.recently_released_bytes {
            *recent_bytes += stored_bytes;
        }
    }

    pub fn apply_measurement(&mut self, measured_bytes: u64, rules_version: RulesVersion) {
        let expected_bytes = std::mem::replace(&mut self.measured_bytes, measured_bytes);
        if rules_version.reconciles_measurements() {
            let freed_bytes = expected_bytes.saturating_sub(measured_bytes);
            self.existing_bytes =
                self.existing_bytes.saturating_add(measured_bytes.saturating_sub(expected_bytes));
            let certain_bytes = self.released_bytes - self.uncertain_released_bytes;
            self.collected_bytes =
                self.collected_bytes.saturating_add(freed_bytes.saturating_sub(certain_bytes));
            self.limit_released_bytes(self.released_bytes.saturating_sub(freed_bytes));
        }
        if rules_version.expires_released_bytes() {
            if self.recently_released_bytes.is_none() {
                // The releases under earlier rules have no deadline.
                self.limit_released_bytes(0);
            }
            // A collection in the same interval can hide growth from the comparison with `expected_bytes`.
            self.existing_bytes =
                self.existing_bytes.max(measured_bytes.saturating_sub(self.released_bytes));
        }
    }

    pub fn expire_releases(&mut self) {
        let recent_bytes = self.recently_released_bytes.take().unwrap_or(0);
        self.limit_released_bytes(recent_bytes);
    }

    /// Returns the delay of the `Deadline::ExpireReleasedBytes` that the caller must schedule, if any.
    pub fn start_release_interval(&mut self) -> Option<Duration> {
        (self.released_bytes > 0 && self.recently_released_bytes.is_none()).then(|| {
            self.recently_released_bytes = Some(0);
            RELEASE_INTERVAL
        })
    }

    fn limit_released_bytes(&mut self, max_bytes: u64) {
        self.released_bytes = self.released_bytes.min(max_bytes);
        self.uncertain_released_bytes = self.uncertain_released_bytes.min(max_bytes);
    }

    /// Accounts for the history that was collected under the rules before `OutageDetection`.
    pub fn initialize_collected_bytes(&mut self) {
        self.collected_bytes = self.existing_bytes.saturating_sub(self.measured_bytes);
    }
}
