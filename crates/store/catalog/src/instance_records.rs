//! The records and lookups of a tenant's default database and instance settings.
//!
//! Invariant: only the administrator changes `memory_bytes`.

use imbl::OrdMap;
use pagefork_protocol::{
    instances::{
        DefaultDatabase, InstanceSettings, InstanceSettingsUpdate, InstancesDescription,
        validate_database_name,
    },
    record::RecordOutcome,
    tenant::Principal,
};
use pagefork_types::{Result, ensure};

use crate::{
    Tenant,
    access::{Permission, require_admin, require_tenant_scope},
    branches::timeline::TimelineMap,
    instances::Instances,
};

/// A restore sets them all in one record.
const MAX_CONFIGURED_BRANCH_COUNT: usize = 2048;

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
        let Some(name) = branch_name else {
            require_tenant_scope(principal)?;
            self.instances.tenant_settings = self.instances.tenant_settings.apply_update(update)?;
            return Ok(RecordOutcome::Done);
        };
        let branch_id = self.find_branch(principal, name, Permission::Delete)?.1.id;
        let settings = self.instances.get_own_settings(branch_id).apply_update(update)?;
        let by_branch = &mut self.instances.branch_settings;
        if settings == InstanceSettings::default() {
            by_branch.remove(&branch_id);
            return Ok(RecordOutcome::Done);
        }
        ensure!(
            by_branch.len() < MAX_CONFIGURED_BRANCH_COUNT || by_branch.contains_key(&branch_id),
            InvalidArgument,
            "{MAX_CONFIGURED_BRANCH_COUNT} live or restorable branches already have their own instance \
             settings; change those of the tenant, or purge deleted branches"
        );
        by_branch.insert(branch_id, settings);
        Ok(RecordOutcome::Done)
    }

    pub fn get_instance_settings(
        &self,
        principal: Principal,
        branch_name: Option<&str>,
    ) -> Result<InstanceSettings> {
        let Some(name) = branch_name else {
            return require_tenant_scope(principal).map(|()| self.instances.tenant_settings);
        };
        let (_, branch) = self.find_branch(principal, name, Permission::Describe)?;
        Ok(self.instances.resolve_settings(branch.id))
    }

    pub fn get_default_database(&self) -> DefaultDatabase {
        let name = self.instances.default_database.clone();
        DefaultDatabase { is_final: name.is_some() || self.usage.commit_count > 0, name }
    }

    pub(crate) fn set_default_database(
        &mut self,
        principal: Principal,
        name: String,
    ) -> Result<RecordOutcome> {
        require_admin(principal)?;
        validate_database_name(&name)?;
        let current = self.get_default_database();
        ensure!(
            !current.is_final || current.name.as_ref() == Some(&name),
            InvalidArgument,
            "the default database can be set only once, before the tenant's first commit"
        );
        self.instances.default_database = Some(name);
        Ok(RecordOutcome::Done)
    }

    pub(crate) fn describe_instances(&self, timelines: &TimelineMap) -> InstancesDescription {
        let Instances { default_database, tenant_settings, branch_settings } =
            self.instances.clone();
        let branch_settings = (timelines.values().filter_map(|timeline| timeline.branch.as_ref()))
            .filter(|branch| branch.state.is_live())
            .filter_map(|branch| {
                branch_settings.get(&branch.id).map(|&it| (branch.name.to_string(), it))
            })
            .take(branch_settings.len())
            .collect();
        InstancesDescription { default_database, tenant_settings, branch_settings }
    }

    pub(crate) fn restore_instances(
        &mut self,
        description: InstancesDescription,
    ) -> Result<RecordOutcome> {
        let mut branch_settings = OrdMap::new();
        for (name, settings) in description.branch_settings {
            let (_, branch) = self.find_branch(Principal::Admin, &name, Permission::Describe)?;
            branch_settings.insert(branch.id, settings);
        }
        let InstancesDescription { default_database, tenant_settings, .. } = description;
        self.instances = Instances { default_database, tenant_settings, branch_settings };
        Ok(RecordOutcome::Done)
    }
}
