//! Reports the tenants that a restore of the newest backup omits because another cluster wrote that backup.
//!
//! `create` cannot always tell a replacement cluster's deletion from the end of a test restore. This check reads only
//! roots, so it depends neither on that decision nor on the release that made it.

use anyhow::Result;
use rustc_hash::FxHashSet;

use crate::Repository;

impl Repository {
    /// Adds a warning for each backup of a whole cluster before `backup_id` that shares no tenant with a newer one,
    /// and has names that no newer one has.
    pub(crate) async fn report_omitted_tenants(&self, backup_id: &str) -> Result<()> {
        let (mut newer_keys, mut newer_names) = (FxHashSet::default(), FxHashSet::default());
        for id in self.list_backup_ids().await?.into_iter().skip_while(|id| id != backup_id) {
            let root = match self.read_root(&id).await {
                Ok(root) if root.selection.is_empty() => root,
                Ok(_) => continue,
                Err(error) if id == backup_id => return Err(error),
                Err(error) => {
                    self.warnings.add_message(format!(
                        "cannot compare the tenants of backup {backup_id} with those of backup {id}: {error}"
                    ));
                    continue;
                }
            };
            let copies = root.tenants.into_iter().map(|it| (it.key, it.name));
            let failures = root.failed_tenants.into_iter().map(|it| (it.key, it.name));
            let (keys, mut names): (Vec<_>, Vec<_>) = copies.chain(failures).unzip();
            let is_continued = id == backup_id || keys.iter().any(|key| newer_keys.contains(key));
            newer_keys.extend(keys);
            names.retain(|name| newer_names.insert(name.clone()));
            if !is_continued && !names.is_empty() {
                self.warnings.add_message(format!(
                    "backup {backup_id} lacks the tenants {names:?} of backup {id}, which may be the last of \
                     another cluster; `backup restore LOCATION {id} --tenant NAME` restores one"
                ));
            }
        }
        Ok(())
    }
}
