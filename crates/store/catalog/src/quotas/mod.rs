//! The quotas `max_branches` and `max_storage_bytes`, and the durable copy of the usage counters.

pub(crate) mod storage_account;

use pagefork_protocol::{
    metering::Meters,
    quota::{Quota, StorageState},
    record::Record,
    storage::{SegmentChange, SegmentRecord},
    tenant::{Principal, TenantUsage, TimelineAttributes},
};
use pagefork_types::{PageBatch, Result, ensure};

use crate::{
    RulesVersion, Tenant, UsageUpdate,
    access::Permission,
    branches::timeline::BranchState,
    quotas::storage_account::ReleasedCharge,
    tenant::{ApplyContext, Deadline},
};

/// A tenant may have this many unpacked timelines without a live branch, or `max_branches` if that is more.
const MIN_RETIRED_TIMELINE_LIMIT: u64 = if cfg!(test) { 10 } else { 100_000 };
/// It may have this many times more packed ones, which take less than a tenth of the memory.
const PACKED_TIMELINE_LIMIT_FACTOR: u64 = 6;
/// The factor for forks with a TTL. The unpacked timelines can add two to the factor above, so only a tenant that
/// keeps removing the TTLs of new branches reaches this one.
const THROWAWAY_FORK_LIMIT_FACTOR: u64 = PACKED_TIMELINE_LIMIT_FACTOR + 2;
const MAX_REVOKED_TOKEN_COUNT: usize = 1_000_000;
/// Beyond its storage quota, a tenant can write this much plus twice its storage to delete data.
const MIN_STORAGE_RESERVE_BYTES: u64 = 64 << 20;
/// A storage node stores about one in this many deltas of a page as an image, or more.
const DELTAS_PER_IMAGE: u64 = 128;
/// A tenant's `HeadIndex` may have this size, or its share of `max_storage_bytes` if that is more.
const MIN_HEAD_INDEX_LIMIT_BYTES: u64 = 64 << 20;
const STORAGE_BYTES_PER_HEAD_INDEX_BYTE: u64 = 1 << 16;

impl Tenant {
    pub fn get_quota(&self) -> &Quota {
        &self.settings.quota
    }

    pub fn get_usage(&self) -> &TenantUsage {
        &self.usage
    }

    pub fn get_meters(&self) -> Meters {
        self.extensions.meters
    }

    /// Returns what counts against `max_storage_bytes`.
    pub fn get_storage_bytes(&self) -> u64 {
        self.storage.get_counted_bytes(self.settings.quota.max_storage_bytes)
    }

    /// Returns the last measurement plus the charges since.
    pub fn get_measured_bytes(&self) -> u64 {
        self.storage.get_measured_bytes()
    }

    /// Returns what the current rules charge for the pages of `record`.
    pub fn compute_record_charge(&self, record: &SegmentRecord) -> u64 {
        match &record.change {
            SegmentChange::Commit { pages, .. } | SegmentChange::StageChunk { pages, .. } => {
                self.compute_charge(pages, RulesVersion::CURRENT)
            }
            change => change.get_page_bytes() as u64,
        }
    }

    fn compute_charge(&self, pages: &PageBatch, rules_version: RulesVersion) -> u64 {
        let encoded_bytes = pages.as_bytes().len() as u64;
        if !rules_version.charges_deltas_for_images() {
            return encoded_bytes;
        }
        let delta_count = pages.iter().filter(|write| !write.is_image()).count() as u64;
        encoded_bytes + delta_count * (u64::from(self.layout.page_size) / DELTAS_PER_IMAGE)
    }

    pub fn get_storage_state(&self) -> StorageState {
        match self.get_page_storage_state() {
            _ if !self.has_head_index_capacity(true) => StorageState::ReserveExhausted,
            StorageState::WithinQuota if !self.has_head_index_capacity(false) => {
                StorageState::QuotaReached
            }
            state => state,
        }
    }

    fn has_head_index_capacity(&self, may_use_reserve: bool) -> bool {
        let max_bytes = (self.settings.quota.max_storage_bytes / STORAGE_BYTES_PER_HEAD_INDEX_BYTE)
            .max(MIN_HEAD_INDEX_LIMIT_BYTES);
        let reserve_bytes = if may_use_reserve { max_bytes / 8 } else { 0 };
        self.retention.get_head_index_bytes() < max_bytes + reserve_bytes
    }

    /// Without `tolerates_io_errors`, the query node refuses statements instead, by `get_storage_state`.
    pub(crate) fn check_head_index_size(&self, may_use_reserve: bool) -> Result<()> {
        ensure!(
            !self.get_policy().tolerates_io_errors || self.has_head_index_capacity(may_use_reserve),
            StorageQuotaExceeded,
            "the tenant's history of size and schema changes occupies {} bytes, the most that its quota \
             max_storage_bytes={} allows; lower retention_seconds, or purge branches",
            self.retention.get_head_index_bytes(),
            self.settings.quota.max_storage_bytes
        );
        Ok(())
    }

    fn get_page_storage_state(&self) -> StorageState {
        if self.get_storage_bytes() < self.settings.quota.max_storage_bytes {
            StorageState::WithinQuota
        } else if self.get_used_reserve_bytes() < self.get_reserve_bytes() {
            StorageState::QuotaReached
        } else {
            StorageState::ReserveExhausted
        }
    }

    fn get_used_reserve_bytes(&self) -> u64 {
        match self.storage.reserve_base_bytes {
            Some(base_bytes) => self.get_storage_bytes().saturating_sub(base_bytes),
            None => self.storage.used_reserve_bytes,
        }
    }

    fn get_reserve_bytes(&self) -> u64 {
        let base_bytes = self.get_storage_bytes().saturating_sub(self.get_used_reserve_bytes());
        MIN_STORAGE_RESERVE_BYTES + 2 * base_bytes
    }

    /// Returns whether the tenant is so close to its storage quota that a precise value matters.
    pub fn needs_storage_measurement(&self) -> bool {
        self.get_storage_bytes() > self.settings.quota.max_storage_bytes / 2
    }

    /// Returns whether `record` writes to a protected branch.
    pub fn is_protected_write(&self, record: &Record) -> bool {
        let timeline_id = match record {
            _ if record.is_commit() => {
                record.list_commits().next().map(|commit| commit.timeline_id)
            }
            Record::BeginStage { timeline_id, .. } => Some(*timeline_id),
            _ => self.find_chunk_stage(record).map(|stage| stage.timeline_id),
        };
        (timeline_id.and_then(|timeline_id| {
            self.timelines.get_unpacked().get(&timeline_id)?.branch.as_ref()
        }))
        .is_some_and(|branch| matches!(branch.state, BranchState::Protected))
    }

    pub(crate) fn apply_usage_update(&mut self, update: UsageUpdate, rules_version: RulesVersion) {
        update.raise_counters(&mut self.usage.counters, &mut self.extensions.meters);
        if let UsageUpdate::Storage { physical_bytes, written_bytes } = update {
            let later_bytes = self.usage.written_bytes.saturating_sub(written_bytes);
            self.storage
                .apply_measurement(physical_bytes.saturating_add(later_bytes), rules_version);
        }
    }

    pub(crate) fn release_storage(&mut self, charge: ReleasedCharge, context: &ApplyContext) {
        self.storage.release_charge(charge, context.rules_version);
        self.schedule_release_expiry(context);
    }

    pub(crate) fn expire_released_bytes(&mut self, context: &ApplyContext) {
        self.storage.expire_releases();
        self.schedule_release_expiry(context);
    }

    fn schedule_release_expiry(&mut self, context: &ApplyContext) {
        if context.rules_version.expires_released_bytes()
            && let Some(delay) = self.storage.start_release_interval()
        {
            self.deadlines.insert((context.now + delay, Deadline::ExpireReleasedBytes));
        }
    }

    fn get_retired_timeline_limit(&self) -> u64 {
        self.settings.quota.max_branches.max(MIN_RETIRED_TIMELINE_LIMIT)
    }

    pub(crate) fn get_packed_timeline_limit(&self) -> u64 {
        self.get_retired_timeline_limit().saturating_mul(PACKED_TIMELINE_LIMIT_FACTOR)
    }

    /// Such a fork leaves no restorable timeline, unless its TTL is removed.
    fn is_throwaway_fork(&self, record: &Record) -> bool {
        let (Record::Fork(fork)
        | Record::PinnedFork(fork)
        | Record::ReplaceBranch(fork)
        | Record::CreateOrphan { fork, .. }) = record
        else {
            return false;
        };
        fork.ttl_seconds.or(self.settings.default_ttl_seconds).is_some()
    }

    /// Fails if `record` would add a live branch, a timeline or a revocation beyond its limit.
    pub(crate) fn check_catalog_limits(
        &self,
        principal: Principal,
        record: &Record,
        rules_version: RulesVersion,
    ) -> Result<()> {
        let (adds_branch, adds_timeline) = match record {
            Record::Fork(fork)
            | Record::LegacyFork(fork)
            | Record::PinnedFork(fork)
            | Record::ReplaceBranch(fork)
            | Record::CreateOrphan { fork, .. } => {
                if rules_version.authorizes_forks_before_quotas()
                    && self.find_branch(principal, &fork.parent, Permission::Fork).is_err()
                {
                    // The record can add nothing, and a quota error would reveal whether `fork.name` exists.
                    return Ok(());
                }
                let is_new = fork
                    .name
                    .as_deref()
                    .is_none_or(|name| !self.names.get_live().contains_key(name));
                (is_new, is_new || matches!(record, Record::ReplaceBranch(_)))
            }
            Record::ResetBranch { .. }
            | Record::ResetToParent { .. }
            | Record::UpgradeBranch { .. } => (false, true),
            Record::RestoreBranch { .. } | Record::LegacyRestoreBranch { .. } => (true, false),
            Record::RevokeToken { .. } if !principal.is_admin() => {
                ensure!(
                    self.tokens.get_revoked_count() < MAX_REVOKED_TOKEN_COUNT,
                    QuotaExceeded,
                    "the tenant has revoked {MAX_REVOKED_TOKEN_COUNT} tokens; only the administrator \
                     can revoke more, or all at once"
                );
                return Ok(());
            }
            _ => return Ok(()),
        };
        let max_branches = self.settings.quota.max_branches;
        ensure!(
            !adds_branch || self.usage.branch_count < max_branches,
            QuotaExceeded,
            "the tenant has reached its quota max_branches={max_branches}; delete a branch first"
        );
        let retired_count = self.timelines.get_unpacked().len() as u64 - self.usage.branch_count;
        ensure!(
            !adds_timeline || retired_count < self.get_retired_timeline_limit(),
            QuotaExceeded,
            "the tenant keeps {retired_count} deleted or replaced branches, the most that its quota \
             max_branches={max_branches} allows; give throwaway branches a TTL, or purge them"
        );
        let packed_count = self.timelines.get_packed_count();
        let (factor, advice) = match self.is_throwaway_fork(record) {
            true => (THROWAWAY_FORK_LIMIT_FACTOR, ""),
            false => (PACKED_TIMELINE_LIMIT_FACTOR, "fork with a TTL, or "),
        };
        ensure!(
            !adds_timeline
                || packed_count < self.get_retired_timeline_limit().saturating_mul(factor),
            QuotaExceeded,
            "the tenant keeps {packed_count} restorable branches, the most that its quota \
             max_branches={max_branches} allows; {advice}run `pagefork branch purge`"
        );
        Ok(())
    }

    /// Fails if a database would grow beyond the storage quota, however well it compresses.
    pub(crate) fn check_database_size(
        &self,
        base_attributes: TimelineAttributes,
        attributes: TimelineAttributes,
        may_use_reserve: bool,
    ) -> Result<()> {
        // A deletion can add pages, as in a full-text index.
        let reserve_bytes = if may_use_reserve { self.get_reserve_bytes() } else { 0 };
        let max_bytes = self.settings.quota.max_storage_bytes;
        let logical_bytes = self.get_logical_bytes(attributes);
        ensure!(
            !self.get_policy().tolerates_io_errors
                || attributes.page_count <= base_attributes.page_count
                || logical_bytes <= max_bytes.saturating_add(reserve_bytes),
            StorageQuotaExceeded,
            "a database of {logical_bytes} bytes would exceed the tenant's quota \
             max_storage_bytes={max_bytes}"
        );
        Ok(())
    }

    /// Returns the charged bytes, or fails and changes nothing. No later step of its record may fail.
    pub(crate) fn charge_storage(
        &mut self,
        pages: &PageBatch,
        may_use_reserve: bool,
        rules_version: RulesVersion,
    ) -> Result<u64> {
        let bytes = self.compute_charge(pages, rules_version);
        self.charge_bytes(bytes, pages.as_bytes().len() as u64, may_use_reserve, rules_version)?;
        Ok(bytes)
    }

    /// Like [`Self::charge_storage`], for a charge of `bytes` and pages of `encoded_bytes`.
    pub(crate) fn charge_bytes(
        &mut self,
        bytes: u64,
        encoded_bytes: u64,
        may_use_reserve: bool,
        rules_version: RulesVersion,
    ) -> Result<()> {
        // Without `tolerates_io_errors`, the query node refuses statements instead, by `get_storage_state`.
        let is_admitted =
            !self.get_policy().tolerates_io_errors && rules_version.grants_unlimited_reserve();
        let reserve_bytes = if is_admitted { u64::MAX } else { self.get_reserve_bytes() };
        let (stored_bytes, max_bytes) =
            (self.get_storage_bytes(), self.settings.quota.max_storage_bytes);
        let used_reserve_bytes = self.get_used_reserve_bytes();
        let account = &mut self.storage;
        if stored_bytes.saturating_add(bytes) <= max_bytes {
            (account.used_reserve_bytes, account.reserve_base_bytes) = (0, None);
        } else if bytes > 0 {
            ensure!(
                may_use_reserve && used_reserve_bytes + bytes <= reserve_bytes,
                StorageQuotaExceeded,
                "the tenant stores {stored_bytes} bytes, history included, and this write would \
                 exceed its quota max_storage_bytes={max_bytes}; delete branches, or delete data and \
                 lower retention_seconds"
            );
            if rules_version.refills_storage_reserve() {
                account.reserve_base_bytes =
                    Some(account.reserve_base_bytes.unwrap_or(u64::MAX).min(stored_bytes));
            } else {
                account.used_reserve_bytes += bytes;
            }
        }
        account.charge_bytes(bytes);
        self.usage.written_bytes += encoded_bytes;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use pagefork_protocol::{
        record::Fork,
        tenant::{Engine, Position, TenantSettings},
    };
    use pagefork_types::{ErrorCode, TenantId, TenantLayout, Timestamp};

    use super::*;
    use crate::tenant::ApplyContext;

    #[test]
    fn limit_restorable_branches_that_were_forked_with_a_ttl() {
        let context = &mut ApplyContext {
            now: Timestamp(1),
            rules_version: RulesVersion::CURRENT,
            settings: &Default::default(),
            effects: &mut Default::default(),
        };
        let layout = TenantLayout { page_size: 64, pages_per_segment: 10 };
        let settings = TenantSettings {
            quota: Quota { max_branches: 10, ..Default::default() },
            ..Default::default()
        };
        let mut tenant =
            Tenant::new(TenantId(1), Engine::Sqlite, layout, settings, context).unwrap();
        for (ttl_seconds, expected_count) in [(None, 60), (Some(9), 80)] {
            let fork = Fork {
                name: Some("a".into()),
                parent: "main".into(),
                position: Position::Head,
                ttl_seconds,
                if_not_exists: false,
            };
            let records = [
                Record::Fork(fork),
                Record::UpdateBranch { name: "a".into(), ttl_seconds: Some(None), protected: None },
                Record::DeleteBranch { name: "a".into(), purge: false },
            ];
            let error = (records.into_iter().cycle().take(1000))
                .find_map(|record| tenant.dispatch_record(Principal::Admin, record, context).err());
            assert_eq!(error.map(|error| error.code), Some(ErrorCode::QuotaExceeded));
            assert_eq!(tenant.timelines.get_packed_count(), expected_count);
        }
    }
}
