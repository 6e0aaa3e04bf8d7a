//! Finds missing and truncated packs from a listing of the location, without downloading any.

use anyhow::{Result, anyhow};
use futures_util::TryStreamExt;
use object_store::{ObjectMeta, path::Path};
use rustc_hash::FxHashMap;

use crate::{
    Repository,
    format::{ObjectId, ObjectKind, SegmentContent, TenantKey, parse_object_id},
    repository::{DamagedObject, MissingObject},
};

#[derive(Default)]
pub(crate) struct ObjectSizes(FxHashMap<ObjectId, u64>);

impl ObjectSizes {
    pub fn add_objects(&mut self, objects: &[(ObjectId, ObjectMeta)]) {
        self.0.extend(objects.iter().map(|(id, object)| (*id, object.size)));
    }

    /// Fails if a pack of `content` was not listed, or ends before one of its blocks does.
    pub fn check_packs(&self, key: TenantKey, content: &SegmentContent) -> Result<()> {
        for (block, _) in content.list_blocks() {
            let format_path = || key.format_path(ObjectKind::Pack, block.pack_id);
            let size = *self.0.get(&block.pack_id).ok_or_else(|| MissingObject(format_path()))?;
            let end_offset = u64::from(block.offset) + u64::from(block.length);
            if size < end_offset {
                let cause =
                    anyhow!("it is truncated to size={size}, expected at least {end_offset}");
                return Err(cause.context(DamagedObject(format_path())));
            }
        }
        Ok(())
    }
}

impl Repository {
    /// Returns the manifests, indexes and packs below `directory`.
    pub(crate) async fn list_tenant_objects(
        &self,
        directory: &Path,
    ) -> Result<Vec<(ObjectId, ObjectMeta)>> {
        let objects = self.store.list(Some(directory)).try_filter_map(|object| {
            std::future::ready(Ok(parse_object_id(&object.location).map(|id| (id, object))))
        });
        objects.try_collect().await.map_err(|error| anyhow!("cannot list {directory}: {error}"))
    }
}
