//! Hides the erased tenants from every reader of a backup, because a root or a point never changes.

use std::collections::BTreeMap;

use anyhow::Result;
use object_store::{ObjectMeta, path::Path};

use crate::{
    Repository,
    format::{ERASURE_DIRECTORY, Erasure, FollowerId, ObjectId, Root},
    repository::ignore_damage,
};

impl Repository {
    pub(crate) async fn write_erasure(&self, erasure: &Erasure) -> Result<()> {
        self.write_value(
            &format!("{ERASURE_DIRECTORY}/{:032x}", rand::random::<ObjectId>()).into(),
            erasure,
        )
        .await
    }

    /// Reads the erasures that `cache` lacks, and returns the objects of all.
    async fn load_erasures(
        &self,
        cache: &mut Option<BTreeMap<Path, Erasure>>,
    ) -> Result<Vec<ObjectMeta>> {
        let (mut erasures, objects) =
            (cache.take().unwrap_or_default(), self.list_directory(ERASURE_DIRECTORY).await?);
        for ObjectMeta { location: path, .. } in &objects {
            if erasures.contains_key(path) {
                continue;
            }
            match ignore_damage(self.read_object(path).await)? {
                Some(erasure) => drop(erasures.insert(path.clone(), erasure)),
                None => self.warnings.add_message(format!(
                    "backup object {path} is damaged; remove it, and repeat its `backup erase`"
                )),
            }
        }
        *cache = Some(erasures);
        Ok(objects)
    }

    pub(crate) async fn refresh_erasures(&self) -> Result<()> {
        self.load_erasures(&mut *self.erasures.lock().await).await.map(drop)
    }

    /// Lists the location again.
    pub(crate) async fn find_erasures(
        &self,
        is_selected: impl Fn(&Erasure) -> bool,
    ) -> Result<Vec<ObjectMeta>> {
        let mut cache = self.erasures.lock().await;
        let mut objects = self.load_erasures(&mut cache).await?;
        objects.retain(|object| {
            cache.as_ref().and_then(|it| it.get(&object.location)).is_some_and(&is_selected)
        });
        Ok(objects)
    }

    pub(crate) async fn has_erasure(&self, follower_id: FollowerId) -> Result<bool> {
        Ok(!self
            .find_erasures(|erasure| erasure.follower_ids.contains(&follower_id))
            .await?
            .is_empty())
    }

    pub(crate) async fn apply_erasures(&self, backup_id: &str, mut root: Root) -> Result<Root> {
        let mut cache = self.erasures.lock().await;
        if cache.is_none() {
            self.load_erasures(&mut cache).await?;
        }
        for Erasure { keys, backup_ids, follower_ids } in cache.iter().flat_map(BTreeMap::values) {
            if backup_ids.contains(backup_id)
                || root.get_follower_id().is_some_and(|id| follower_ids.contains(&id))
            {
                root.erased_keys.extend(keys);
            }
        }
        root.tenants.retain(|entry| !root.erased_keys.contains(&entry.key));
        root.failed_tenants.retain(|tenant| !root.erased_keys.contains(&tenant.key));
        Ok(root)
    }
}
