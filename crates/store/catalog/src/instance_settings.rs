//! The records and lookups of a tenant's instance settings.
//!
//! Invariant: only the administrator changes `memory_bytes`.

use pagefork_protocol::{
    instances::{InstanceSettings, InstanceSettingsUpdate},
    record::RecordOutcome,
    tenant::Principal,
};
use pagefork_types::{BranchId, Result};

use crate::{
    Tenant,
    access::{Permission, require_admin, require_tenant_scope},
};

impl Tenant {
    pub(crate) fn configure_instances(
        &mut self,
        principal: Principal,
        branch_name: Option<&str>,
        update: InstanceSettingsUpdate,
    ) -> Result<RecordOutcome> {
        if update.memory_bytes.is_some() {
            require_admin(principal)?;
        }
        if let Some(name) = branch_name {
            let branch_id = self.find_branch(principal, name, Permission::Delete)?.1.id;
            let settings = self.get_own_instance_settings(branch_id).apply_update(update)?;
            self.set_own_instance_settings(branch_id, settings);
        } else {
            require_tenant_scope(principal)?;
            let settings = &mut self.extensions.instance_settings;
            *settings = settings.apply_update(update)?;
        }
        Ok(RecordOutcome::Done)
    }

    pub fn get_instance_settings(
        &self,
        principal: Principal,
        branch_name: Option<&str>,
    ) -> Result<InstanceSettings> {
        let Some(name) = branch_name else {
            return require_tenant_scope(principal).map(|()| self.extensions.instance_settings);
        };
        let (_, branch) = self.find_branch(principal, name, Permission::Describe)?;
        Ok(self.resolve_instance_settings(branch.id))
    }

    pub(crate) fn resolve_instance_settings(&self, branch_id: BranchId) -> InstanceSettings {
        self.get_own_instance_settings(branch_id).apply_defaults(self.extensions.instance_settings)
    }

    pub(crate) fn get_own_instance_settings(&self, branch_id: BranchId) -> InstanceSettings {
        self.extensions.branch_instance_settings.get(&branch_id).copied().unwrap_or_default()
    }

    pub(crate) fn set_own_instance_settings(&mut self, id: BranchId, settings: InstanceSettings) {
        if settings == InstanceSettings::default() {
            self.extensions.branch_instance_settings.remove(&id);
        } else {
            self.extensions.branch_instance_settings.insert(id, settings);
        }
    }
}
