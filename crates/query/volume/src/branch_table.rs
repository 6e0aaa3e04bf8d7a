//! The branches that are attached to the mount, by volume ID.

use std::sync::Arc;

use parking_lot::RwLock;
use rustc_hash::FxHashMap;

use crate::branch::Branch;

#[derive(Default)]
pub(crate) struct BranchTable(RwLock<FxHashMap<u64, Arc<Branch>>>);

impl BranchTable {
    pub fn insert_branch(&self, volume_id: u64, branch: Arc<Branch>) {
        self.0.write().insert(volume_id, branch);
    }

    pub fn remove_branch(&self, volume_id: u64) {
        self.0.write().remove(&volume_id);
    }

    pub fn get_branch(&self, volume_id: u64) -> Option<Arc<Branch>> {
        self.0.read().get(&volume_id).cloned()
    }
}
