//! The copies of the tenants that have moved away. One continues if the target's log loses the whole move.
//!
//! Invariant: a copy changes only by the removal of its backlog, so it equals the tenant on an old disk of the source.

use std::sync::Arc;

use pagefork_protocol::quota::UsageCounters;
use pagefork_types::{Lsn, Result, TenantId, TenantLocation, Timestamp, ensure, error};

use super::state::TenantCopy;
use crate::{Catalog, Effects, TrimPoint};

/// What a leader needs to decide whether a copy is still of use.
pub struct DepartedCopyInfo {
    pub tenant_id: TenantId,
    /// Storage nodes may collect the pages that the copy refers to from this time on.
    pub expires_at: Timestamp,
    /// The copy's last LSN, if it has a backlog.
    pub backlog_lsn: Option<Lsn>,
}

impl Catalog {
    pub fn list_departed_copies(&self) -> impl Iterator<Item = DepartedCopyInfo> {
        self.moves.departed_copies.iter().map(|(&tenant_id, copy)| DepartedCopyInfo {
            tenant_id,
            expires_at: copy.time + copy.tenant.get_retention_period(),
            backlog_lsn: (copy.tenant.get_backlog_bytes() > 0).then_some(copy.tenant.last_lsn),
        })
    }

    /// The catalog must hold the tenant.
    pub(super) fn copy_tenant(&self, tenant_id: TenantId) -> TenantCopy {
        TenantCopy {
            time: self.get_time(),
            tenant: self.tenants[&tenant_id].clone(),
            outcomes: self.outcomes.copy_tenant(tenant_id),
            rules_version: Some(self.rules_version),
        }
    }

    pub(super) fn keep_departed_copy(&mut self, tenant_id: TenantId) {
        if self.rules_version.keeps_departed_copies()
            && !self.tenants[&tenant_id].get_retention_period().is_zero()
        {
            let copy = self.copy_tenant(tenant_id);
            self.moves.departed_copies.insert(tenant_id, copy.into());
        }
    }

    pub(super) fn drop_departed_copy(&mut self, tenant_id: TenantId, effects: &mut Effects) {
        if let Some(copy) = self.moves.departed_copies.remove(&tenant_id) {
            self.discarded_tenants.push(copy.tenant.clone());
            effects.needs_erasure = true;
        }
    }

    pub(super) fn trim_departed_copy(
        &mut self,
        tenant_id: TenantId,
        durable_lsn: Lsn,
        effects: &mut Effects,
    ) {
        let Some(copy) = self.moves.departed_copies.get_mut(&tenant_id) else { return };
        let tenant = Arc::make_mut(&mut Arc::make_mut(copy).tenant);
        let points = Vec::from_iter(tenant.list_segments().map(|(key, segment)| TrimPoint {
            segment: key,
            epoch: segment.placement_epoch,
            durable_lsn,
        }));
        points.into_iter().for_each(|point| tenant.trim_backlog(point));
        effects.needs_erasure = true;
    }

    /// Continues the tenant from its copy, with a new history.
    pub(super) fn restore_departed_copy(
        &mut self,
        tenant_id: TenantId,
        location: TenantLocation,
        effects: &mut Effects,
    ) -> Result<()> {
        if location <= self.get_location(tenant_id) {
            return Ok(());
        }
        ensure!(
            !self.has_incoming_copy(tenant_id),
            Unavailable,
            "a move of tenant_id={tenant_id} awaits its decision"
        );
        let copy = (self.moves.departed_copies.get(&tenant_id).cloned())
            .ok_or_else(|| error!(Unavailable, "the copy of tenant_id={tenant_id} was dropped"))?;
        self.install_copy(&copy, location, UsageCounters::default(), effects);
        self.recover_tenant(tenant_id, self.get_time(), effects);
        Ok(())
    }
}
