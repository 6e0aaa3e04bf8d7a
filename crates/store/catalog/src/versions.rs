//! What lets this release continue the log and the snapshots of an earlier one.
//!
//! Invariant: an entry has the same effect in every release that applies it.
//!
//! | Change | What it requires |
//! |---|---|
//! | A record or deadline gets another effect | A test of `ApplyContext::rules_version` that keeps the former effect |
//! | A struct of the snapshot gains a field | `codec::deserialize_since` with [`FORMAT_VERSION`]. Under earlier rules, the field must keep the value that [`Catalog::decode_snapshot`] gives it |
//! | A struct of a command gains a field | A new variant at the end of `Command` or `Record`, because entries have no version |
//!
//! The first such change after a release adds a version. Later ones share it until the next release.

use pagefork_types::{Result, codec};
use serde::{Deserialize, Serialize};

use crate::{Catalog, Effects, Tenant, deadlines::Deadline, timelines::BranchState};

/// The version of the serialized [`Catalog`].
pub const FORMAT_VERSION: u32 = 5;

/// Selects the effects of records and deadlines. A log begins under the first version, and
/// `Command::SetRulesVersion` raises it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RulesVersion {
    #[default]
    V1,
    /// - An undelete fences the timeline's earlier writers and its owner.
    /// - A replaced timeline is purged with its branch, whatever name and TTL that has by then.
    /// - A position before a fork's creation or an undelete is refused if the name may have had other data.
    /// - A rotation of the tokens skips the generations that lost entries may have used.
    /// - A repeated `PinAction::Create` keeps the pin's position.
    /// - A branch records its parent's ID, and a reset from a descendant keeps the parent.
    /// - A fork with `if_not_exists` renews an existing branch whose parent is deleted.
    V2,
    /// - A generated name does not count as reused because other names were released.
    /// - The partition keeps the outcomes of idempotency keys, final refusals too, within a memory limit.
    /// - The end of a deleted branch's retention period spares the timelines that its resets replaced.
    /// - A tenant's lists of written pages have a limit on their total length.
    /// - A commit that may use the storage reserve has a limit on the database's size.
    /// - A fork's authorization precedes its quota check.
    V3,
    /// - A tenant with tokens of 0.1.0 issues new ones in a separate generation.
    /// - Each tenant may keep a minimum of outcomes, even if its partition's memory for them is used up.
    /// - A tenant's history of sizes has a limit.
    /// - A log outage or a shorter retention period postpones the cutoff and the expiry of leases and pins.
    /// - A restorable tenant's leases can be renewed.
    /// - A forced recovery drops an unconfirmed staged commit that it cannot replay.
    /// - A delta is charged its share of an image, a larger measurement counts, and a purge lowers a measurement.
    /// - The TTLs of a restored tenant start when its restore ends.
    /// - A tenant's pin history has up to 512 terms.
    /// - An upgrade from the rules before V3 marks the tenants whose predecessors only the directory knows.
    V4,
    /// - Only a branch that has had a TTL since its creation is purged by its expiry or deletion.
    /// - An upgrade from V1 or a restore sets only the `parent_id`s that the timeline tree proves.
    /// - A restorable timeline without children is packed, counts against a separate limit, and keeps its ID in a
    ///   forced recovery.
    /// - A tenant archives the name releases of its retention period.
    /// - A forced recovery leaves the charge for a timeline's pages with the timeline that holds them.
    /// - After an upgrade from the rules before V3, keys are refused until the last earlier entry is ten minutes old.
    /// - A purge releases the whole charge of a timeline without expired history, and each release expires.
    /// - A forced recovery gives the replayed records consecutive LSNs.
    V5,
}

impl RulesVersion {
    /// A leader commits this version before it proposes a record.
    pub const CURRENT: Self = Self::V5;

    pub(crate) fn waits_for_legacy_keys(self) -> bool {
        self >= Self::V5
    }

    pub(crate) fn compacts_replayed_lsns(self) -> bool {
        self >= Self::V5
    }

    pub(crate) fn keeps_charges_in_recovery(self) -> bool {
        self >= Self::V5
    }
}

impl Catalog {
    /// Decodes a snapshot of this or an earlier [`FORMAT_VERSION`].
    pub fn decode_snapshot(format_version: u32, bytes: &[u8]) -> Result<Self> {
        let mut catalog: Self = codec::decode_version(bytes, format_version)?;
        if format_version < 5 {
            catalog.outcomes.convert_outcomes(format_version)?;
            catalog.modify_all_tenants(&mut Effects::default(), |tenant, _| {
                tenant.index_restorable_timelines();
            });
        }
        if format_version < 4 {
            catalog.modify_all_tenants(&mut Effects::default(), |tenant, _| {
                tenant.retention.rebuild_head_index();
            });
        }
        Ok(catalog)
    }

    pub fn get_rules_version(&self) -> RulesVersion {
        self.rules_version
    }

    pub(crate) fn raise_rules_version(&mut self, version: RulesVersion, effects: &mut Effects) {
        if self.rules_version < RulesVersion::V2 && version >= RulesVersion::V2 {
            let time = self.get_time();
            self.modify_all_tenants(effects, |tenant, _| {
                tenant.invalidate_name_history(time);
                tenant.extend_replaced_timelines();
                tenant.infer_parent_ids(version);
            });
        }
        if self.rules_version < RulesVersion::V3 && version >= RulesVersion::V3 {
            let time = self.get_time();
            self.modify_all_tenants(effects, |tenant, _| {
                tenant.invalidate_generatable_names(time);
                tenant.charge_all_page_lists();
            });
            self.migrate_outcomes(effects);
            if version.waits_for_legacy_keys() {
                self.start_legacy_window(self.previous_entry_time);
            } else if version == RulesVersion::V4 {
                self.mark_unknown_predecessors();
            }
        }
        if self.rules_version < RulesVersion::V4 && version >= RulesVersion::V4 {
            // The block boundaries of a replica depend on the snapshot that it has decoded.
            self.modify_all_tenants(effects, |tenant, _| tenant.retention.rebuild_head_index());
            let time = self.get_time();
            self.modify_all_tenants(effects, |tenant, _| tenant.enable_outage_detection(time));
        }
        if self.rules_version < RulesVersion::V4 && version >= RulesVersion::V4 {
            self.modify_all_tenants(effects, |tenant, _| {
                tenant.storage.initialize_collected_bytes()
            });
        }
        if !self.rules_version.keeps_permanent_branches() && version.keeps_permanent_branches() {
            self.modify_all_tenants(effects, |tenant, _| tenant.identify_throwaway_branches());
        }
        if !self.rules_version.packs_restorable_timelines() && version.packs_restorable_timelines()
        {
            self.modify_all_tenants(effects, |tenant, _| tenant.pack_all_timelines(version));
        }
        self.rules_version = self.rules_version.max(version);
    }
}

impl Tenant {
    /// Replaces the indexes and deadlines that restorable timelines have before format version 5.
    fn index_restorable_timelines(&mut self) {
        self.legacy_restorable_branches.clear();
        self.legacy_deletion_order.clear();
        for (&timeline_id, timeline) in &self.timelines.clone() {
            if let Some(branch) = &timeline.branch
                && let BranchState::Restorable { until, .. } = branch.state
            {
                self.deadlines.remove(&(until, Deadline::PurgeBranch(timeline_id)));
                self.index_restorable_timeline(timeline_id, branch);
            }
        }
    }
}
