//! The last change of each tenant name, in order, for the directory mirrors of query nodes.

use imbl::OrdMap;
use pagefork_protocol::directory::DirectoryChanges;
use pagefork_types::TenantId;
use serde::{Deserialize, Serialize};

const MAX_CHANGES_PER_RESPONSE: usize = 4096;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct NameChanges {
    last_version: u64,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    by_version: OrdMap<u64, (String, Option<TenantId>)>,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    versions: OrdMap<String, u64>,
}

impl NameChanges {
    /// Replaces the previous change of `name`, and returns the new change's version.
    pub(super) fn add_change(&mut self, name: &str, tenant_id: Option<TenantId>) -> u64 {
        self.last_version += 1;
        if let Some(previous_version) = self.versions.insert(name.to_owned(), self.last_version) {
            self.by_version.remove(&previous_version);
        }
        self.by_version.insert(self.last_version, (name.to_owned(), tenant_id));
        self.last_version
    }

    pub(super) fn has_change(&self, name: &str) -> bool {
        self.versions.contains_key(name)
    }

    pub(super) fn get_version(&self, name: &str) -> Option<u64> {
        self.versions.get(name).copied()
    }

    pub(super) fn skip_versions(&mut self, min_version: u64) {
        self.last_version = self.last_version.max(min_version);
    }

    pub(super) fn remove_change(&mut self, version: u64) {
        if let Some((name, _)) = self.by_version.remove(&version) {
            self.versions.remove(&name);
        }
    }

    pub fn get_last_version(&self) -> u64 {
        self.last_version
    }

    /// Returns the version of the last change that is still listed, or 0.
    pub fn get_listed_version(&self) -> u64 {
        self.by_version.get_max().map_or(0, |&(version, _)| version)
    }

    /// Returns `None` if nothing changed after `known_version`.
    pub fn list_changes(&self, known_version: u64) -> Option<DirectoryChanges> {
        let mut version = None;
        let changes = self
            .by_version
            .range(known_version.saturating_add(1)..)
            .take(MAX_CHANGES_PER_RESPONSE)
            .map(|(&change_version, change)| {
                version = Some(change_version);
                change.clone()
            })
            .collect();
        Some(DirectoryChanges { version: version?, changes })
    }
}
