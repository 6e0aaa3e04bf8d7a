//! Prepares the existing state for each rule that `Command::SetRulesVersion` enables.
//!
//! Old logs contain that command too, so the order and the effects of these steps must not change.

use std::{collections::BTreeSet, time::Duration};

use pagefork_protocol::tenant::TtlOrigin;

use crate::{
    Catalog, Effects, RulesVersion, Tenant, branches::timeline::BranchState, tenant::ApplyContext,
};

impl Catalog {
    pub(crate) fn raise_rules_version(&mut self, version: RulesVersion, effects: &mut Effects) {
        let (previous_version, time) = (self.rules_version, self.get_time());
        let is_new =
            |has_rule: fn(RulesVersion) -> bool| has_rule(version) && !has_rule(previous_version);
        if version <= previous_version {
            return;
        }
        self.cancel_outgoing_moves();
        if is_new(RulesVersion::tracks_name_history) {
            self.modify_all_tenants(effects, |tenant, _| tenant.invalidate_name_history(time));
        }
        if is_new(RulesVersion::purges_replaced_timelines_with_branch) {
            self.modify_all_tenants(effects, |tenant, _| tenant.extend_replaced_timelines());
        }
        if is_new(RulesVersion::records_parent_ids) {
            self.modify_all_tenants(effects, |tenant, _| tenant.infer_parent_ids(version));
        }
        if is_new(RulesVersion::tracks_generatable_names) {
            self.modify_all_tenants(effects, |tenant, _| tenant.invalidate_generatable_names(time));
        }
        if is_new(RulesVersion::limits_written_page_lists) {
            self.modify_all_tenants(effects, |tenant, _| tenant.timelines.charge_all_page_lists());
        }
        if is_new(RulesVersion::stores_outcomes_in_partition) {
            self.migrate_outcomes(effects);
            if version.marks_incomplete_outcomes() {
                self.mark_incomplete_outcomes(self.previous_entry_time);
            } else if version.waits_for_legacy_keys() {
                self.start_legacy_window(self.previous_entry_time);
            } else if version.marks_unknown_predecessors() {
                self.mark_unknown_predecessors();
            }
        } else if is_new(RulesVersion::marks_incomplete_outcomes) {
            self.outcomes.extend_legacy_window();
        }
        if is_new(RulesVersion::limits_size_history) {
            // The block boundaries of a replica depend on the snapshot that it has decoded.
            self.modify_all_tenants(effects, |tenant, _| tenant.retention.rebuild_head_index());
        }
        if is_new(RulesVersion::detects_outages) {
            self.modify_all_tenants(effects, |tenant, _| tenant.enable_outage_detection(time));
        }
        if is_new(RulesVersion::reconciles_measurements) {
            self.modify_all_tenants(effects, |tenant, _| {
                tenant.storage.initialize_collected_bytes()
            });
        }
        if is_new(RulesVersion::keeps_permanent_branches) {
            self.modify_all_tenants(effects, |tenant, _| tenant.identify_throwaway_branches());
        }
        self.rules_version = version;
        self.modify_all_tenants(effects, |tenant, context| {
            tenant.upgrade_rules(previous_version, context);
        });
    }
}

impl Tenant {
    /// Applies the last steps of an upgrade. A tenant that was moving at the time gets them at its activation, so
    /// every step after `RulesVersion::PackedTimelines` belongs here.
    pub(crate) fn upgrade_rules(
        &mut self,
        previous_version: RulesVersion,
        context: &mut ApplyContext,
    ) {
        let version = context.rules_version;
        let is_new =
            |has_rule: fn(RulesVersion) -> bool| has_rule(version) && !has_rule(previous_version);
        if is_new(RulesVersion::refills_storage_reserve) {
            self.storage.used_reserve_bytes = 0;
        }
        if is_new(RulesVersion::packs_restorable_timelines) {
            self.pack_all_timelines(version);
        }
        if is_new(RulesVersion::records_lsn_offset) {
            self.lsn_offset = self.last_lsn.0.saturating_sub(context.now.0);
            self.upgraded_at = context.now;
        }
        if is_new(RulesVersion::meters_usage) {
            self.start_storage_meter(context.now);
        }
    }

    /// Gives the full retention period to the timelines that `RulesVersion::Initial` limited to the TTL which
    /// their branch had at the reset.
    fn extend_replaced_timelines(&mut self) {
        if self.names.get_replaced().is_empty() {
            return;
        }
        let branches =
            self.timelines.get_unpacked().values().filter_map(|timeline| timeline.branch.as_ref());
        let branch_ids: BTreeSet<_> =
            branches.filter(|branch| !branch.state.is_replaced()).map(|branch| branch.id).collect();
        for (branch_id, timeline_id) in self.names.get_replaced().clone() {
            if let BranchState::Restorable { was_replaced, deleted_at, until } =
                self.get_named_timeline(timeline_id).1.state
                && branch_ids.contains(&branch_id)
            {
                let until = until.max(deleted_at + self.get_retention_period());
                let state = BranchState::Restorable { was_replaced, deleted_at, until };
                self.set_branch_state(timeline_id, state);
            }
        }
    }

    /// Earlier rules recorded no [`TtlOrigin`]. Only a TTL that began at the branch's creation proves it.
    fn identify_throwaway_branches(&mut self) {
        for &timeline_id in self.names.get_live().clone().values() {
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

    fn pack_all_timelines(&mut self, rules_version: RulesVersion) {
        for timeline_id in Vec::from_iter(self.timelines.get_unpacked().keys().copied()) {
            self.pack_timeline(timeline_id, rules_version);
        }
    }
}
