//! Converts a snapshot of an earlier format version. The result is the state that a replay of its entries gives.

use pagefork_types::{Result, codec};

use crate::{Catalog, Effects, Tenant, branches::timeline::BranchState, tenant::Deadline};

impl Catalog {
    /// Decodes a snapshot of this or an earlier [`crate::FORMAT_VERSION`].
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
}

impl Tenant {
    /// Replaces the indexes and deadlines that restorable timelines have before format version 5.
    fn index_restorable_timelines(&mut self) {
        for (&timeline_id, timeline) in &self.timelines.get_unpacked().clone() {
            if let Some(branch) = &timeline.branch
                && let BranchState::Restorable { until, .. } = branch.state
            {
                self.deadlines.remove(&(until, Deadline::PurgeBranch(timeline_id)));
                self.names.insert_branch(timeline_id, branch);
            }
        }
    }
}
