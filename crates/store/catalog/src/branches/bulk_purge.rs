//! Purges many restorable timelines, in records of bounded work.

use pagefork_protocol::{
    record::{BulkPurge, RecordOutcome},
    tenant::Principal,
};
use pagefork_types::{Result, TimelineId};

use crate::{Tenant, access::require_tenant_scope, tenant::ApplyContext};

/// The timelines that one record inspects. A purge takes some tens of microseconds, for which other tenants wait.
const MAX_INSPECTED_COUNT: usize = 128;

impl Tenant {
    pub(crate) fn purge_deleted_branches(
        &mut self,
        principal: Principal,
        purge: BulkPurge,
        context: &mut ApplyContext,
    ) -> Result<RecordOutcome> {
        require_tenant_scope(principal)?;
        let BulkPurge { name_prefix, max_deleted_at, start } = purge;
        let max_deleted_at = max_deleted_at.min(context.now);
        let (start_name, start_id) = start.max((name_prefix.clone(), TimelineId(0)));
        let mut entries: Vec<_> = (self.names.get_restorable().list_entries(&start_name, start_id))
            .take_while(|entry| entry.name.starts_with(&name_prefix))
            .take(MAX_INSPECTED_COUNT + 1)
            .collect();
        let next_entry = if entries.len() > MAX_INSPECTED_COUNT { entries.pop() } else { None };
        entries.retain(|entry| entry.deleted_at <= max_deleted_at);
        entries.iter().for_each(|entry| self.purge_branch(entry.timeline_id, context));
        let remainder = next_entry.map(|entry| {
            Box::new(BulkPurge {
                name_prefix,
                max_deleted_at,
                start: (entry.name, entry.timeline_id),
            })
        });
        Ok(RecordOutcome::BranchesPurged { purged_count: entries.len() as u64, remainder })
    }
}
