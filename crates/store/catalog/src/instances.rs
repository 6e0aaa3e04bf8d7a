//! What a tenant stores about the instances that run its branches. `instance_records.rs` changes it.

use imbl::OrdMap;
use pagefork_protocol::instances::InstanceSettings;
use pagefork_types::BranchId;
use serde::{Deserialize, Serialize};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Instances {
    pub default_database: Option<String>,
    pub tenant_settings: InstanceSettings,
    /// Of the live and restorable branches that have a value.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    pub branch_settings: OrdMap<BranchId, InstanceSettings>,
}

impl Instances {
    pub fn get_own_settings(&self, branch_id: BranchId) -> InstanceSettings {
        self.branch_settings.get(&branch_id).copied().unwrap_or_default()
    }

    pub fn resolve_settings(&self, branch_id: BranchId) -> InstanceSettings {
        self.get_own_settings(branch_id).apply_defaults(self.tenant_settings)
    }
}
