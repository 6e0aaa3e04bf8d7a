//! Lists the tenants again that are live in their partition although the directory lacks them. A forced recovery
//! causes that if it loses a creation or an undelete in the controller, or a deletion in the log.

use std::collections::{BTreeMap, BTreeSet};

use pagefork_protocol::{
    cluster::ClusterMap,
    directory::{DirectoryEntry, LiveTenant},
};
use pagefork_types::{PartitionId, Result, TenantId};
use serde::{Deserialize, Serialize};

use super::{Directory, get_expiry_deadline};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct UnlistedTenant {
    pub entry: DirectoryEntry,
    /// Present if the directory lists the tenant as deleted.
    deletion_operation_id: Option<u64>,
}

/// Returns the name of a tenant whose own is unknown, or belongs to another tenant.
fn format_fallback_name(tenant_id: TenantId) -> String {
    format!("recovered-{}", tenant_id.0)
}

impl Directory {
    /// Returns the live entries that `tenants`, the live tenants of `partition_id`, contradict: the partition lacks
    /// them, or has another tenant with their name. Visits every tenant.
    pub fn list_contradicted_entries(
        &self,
        partition_id: PartitionId,
        tenants: &[LiveTenant],
        map: &ClusterMap,
    ) -> Vec<DirectoryEntry> {
        let ids = BTreeSet::from_iter(tenants.iter().map(|tenant| tenant.id));
        let names = BTreeSet::from_iter(tenants.iter().filter_map(|tenant| tenant.name.as_ref()));
        let is_contradicted = |entry: &&DirectoryEntry| {
            !ids.contains(&entry.id)
                && (map.locate_tenant(entry.id).partition_id == partition_id
                    || names.contains(&entry.name))
        };
        self.live_tenants.values().filter(is_contradicted).cloned().collect()
    }

    /// Returns `None` unless `entry` is live. Each undelete of it changes the version.
    pub fn get_live_version(&self, entry: &DirectoryEntry) -> Option<u64> {
        self.live_tenants.get(&entry.name).filter(|it| it.id == entry.id)?;
        Some(self.name_changes.get_version(&entry.name).unwrap_or(0))
    }

    /// Returns those of `tenants` that are not live here, and have no operation in progress. Visits every tenant.
    pub fn list_unlisted_tenants(&self, tenants: Vec<LiveTenant>) -> Vec<UnlistedTenant> {
        let entries =
            self.live_tenants.values().chain(self.operations.values().map(|it| &it.entry));
        let listed_ids = BTreeSet::from_iter(entries.map(|entry| entry.id));
        let deleted_tenants =
            BTreeMap::from_iter(self.deleted_tenants.values().map(|it| (it.entry.id, it)));
        let describe_tenant = |LiveTenant { id, name, engine, created_at }| {
            let deleted_tenant = deleted_tenants.get(&id);
            let entry = deleted_tenant.map(|it| it.entry.clone()).unwrap_or_else(|| {
                let name = name.unwrap_or_else(|| format_fallback_name(id));
                DirectoryEntry { id, name, engine, created_at, restorable_until: None }
            });
            let deletion_operation_id = deleted_tenant.map(|it| it.deletion_operation_id);
            UnlistedTenant { entry, deletion_operation_id }
        };
        tenants.into_iter().filter(|it| !listed_ids.contains(&it.id)).map(describe_tenant).collect()
    }

    /// Does nothing if the tenant's entry has changed since [`Self::list_unlisted_tenants`].
    pub(in crate::state) fn relist_tenant(
        &mut self,
        UnlistedTenant { mut entry, deletion_operation_id }: UnlistedTenant,
        map: &ClusterMap,
    ) -> Result<()> {
        let (key, fallback_name) = ((entry.name.clone(), entry.id), format_fallback_name(entry.id));
        self.check_name_is_unlocked(&entry.name)?;
        let is_live = |name| self.live_tenants.get(name).is_some_and(|it| it.id == entry.id);
        if is_live(&entry.name)
            || is_live(&fallback_name)
            || self.deleted_tenants.get(&key).map(|it| it.deletion_operation_id)
                != deletion_operation_id
        {
            return Ok(());
        }
        if self.live_tenants.contains_key(&entry.name) {
            self.check_name_is_unlocked(&fallback_name)?;
            self.check_name_is_free(&fallback_name)?;
            entry.name = fallback_name;
        }
        if let Some(deleted_tenant) = self.deleted_tenants.remove(&key) {
            let deadline = get_expiry_deadline(&deleted_tenant.entry);
            self.deadlines.remove(&deadline.expect("a deleted tenant has restorable_until"));
        } else {
            *self.tenant_counts.entry(map.locate_tenant(entry.id).partition_id).or_default() += 1;
        }
        entry.restorable_until = None;
        self.name_changes.add_change(&entry.name, Some(entry.id));
        self.live_tenants.insert(entry.name.clone(), entry);
        Ok(())
    }
}
