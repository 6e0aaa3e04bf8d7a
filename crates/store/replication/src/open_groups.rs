//! The groups that are open on a node, by ID.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use pagefork_types::{Result, error};
use parking_lot::RwLock;
use tokio::sync::watch;

use crate::{group_state::GroupState, replica::Replica};

#[derive(Default)]
pub(crate) struct OpenGroups {
    pub groups: RwLock<BTreeMap<u32, Arc<GroupState>>>,
    pub requested_ids: watch::Sender<BTreeSet<u32>>,
}

impl OpenGroups {
    pub fn get_group(&self, group_id: u32) -> Result<Arc<GroupState>> {
        let group = self.groups.read().get(&group_id).cloned();
        group.ok_or_else(|| error!(Unavailable, "group {group_id} is not open on this node"))
    }

    /// Like [`Self::get_group`], and asks the host's owner to open a group that is not open.
    pub fn request_group(&self, group_id: u32) -> Result<Arc<GroupState>> {
        self.get_group(group_id).inspect_err(|_| {
            self.requested_ids.send_if_modified(|group_ids| group_ids.insert(group_id));
        })
    }

    pub fn list_groups(&self) -> Vec<Arc<GroupState>> {
        self.groups.read().values().cloned().collect()
    }

    /// Returns the groups in which this node was elected and has not voted since, with or without a lease.
    pub fn list_elected_ids(&self) -> Vec<u32> {
        let replicas = self.list_replicas().into_iter();
        replicas.filter(|it| it.is_elected_in(it.log.get_term())).map(|it| it.group_id).collect()
    }

    /// Omits the replicas that are being loaded or restarted.
    pub fn list_replicas(&self) -> Vec<Arc<Replica>> {
        self.list_groups().iter().filter_map(|group| group.get_replica().ok()).collect()
    }
}
