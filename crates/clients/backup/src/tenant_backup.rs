//! Copies what the previous backup of one tenant lacks, and writes the tenant's manifest.

use std::{collections::BTreeMap, sync::Arc};

use anyhow::{Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use pagefork_protocol::backup::{PinDescription, TenantSummary};
use pagefork_types::{Lsn, SegmentIndex};

use crate::{
    digests::DigestPlan,
    expiry::is_tenant_continued,
    format::{Manifest, ManifestExtensions, ObjectKind, SegmentReference, TenantEntry, TenantKey},
    job::BackupJob,
    pin::run_with_pin,
    repository::is_damage,
    spawn_task,
    tree::Tree,
};

const MAX_CONCURRENT_SEGMENTS: usize = 4;

#[derive(Debug, thiserror::Error)]
#[error("its log may have been rolled back or recovered by force")]
pub(crate) struct Discontinuity;

pub(crate) struct TenantCopy {
    pub entry: TenantEntry,
    /// Whether an undelete preceded the copy. A rollback can revive the deletion before it.
    pub is_undeleted: bool,
}

pub(crate) struct PinnedTenant {
    pub job: Arc<BackupJob>,
    pub key: TenantKey,
    pub pin: Arc<PinDescription>,
    pub tree: Tree,
    pub digest_plan: DigestPlan,
    pub previous: Option<PreviousCopy>,
}

pub(crate) struct PreviousCopy {
    pub manifest: Manifest,
    pub tree: Tree,
    /// See [`Tree::is_covered_by`].
    is_covering: bool,
}

impl BackupJob {
    pub async fn back_up_tenant(
        self: Arc<Self>,
        summary: TenantSummary,
        previous: Option<TenantEntry>,
    ) -> Result<TenantCopy> {
        let (job, summary) = (&self, &summary);
        let copy_pinned_tenant = |pin| async move {
            let pin = Arc::new(pin);
            let entry = match job.copy_tenant(summary, &pin, previous).await {
                Err(error) if is_damage(&error) => {
                    job.report_unusable_copy(&summary.name, &error);
                    job.copy_tenant(summary, &pin, None).await?
                }
                result => result?,
            };
            Ok(TenantCopy { entry, is_undeleted: pin.version.is_undeleted })
        };
        run_with_pin(&self.client, summary.id, copy_pinned_tenant).await
    }

    async fn copy_tenant(
        self: &Arc<Self>,
        summary: &TenantSummary,
        pin: &Arc<PinDescription>,
        previous_entry: Option<TenantEntry>,
    ) -> Result<TenantEntry> {
        let (key, description) = (TenantKey::from(summary), &pin.tenant);
        let tree = Tree::new(description)?;
        let mut digest_plan = DigestPlan::new(&tree);
        let (mut previous, mut verified_at) = (None, self.start_time);
        if let Some(entry) = previous_entry {
            let manifest = self.repository.read_manifest(&entry).await?;
            ensure!(
                !self.requires_continuity || is_tenant_continued(&manifest, pin.lsn, description),
                Discontinuity
            );
            // A tenant whose log has gone back may have reused LSNs.
            if description.pin_history.contains_history(&manifest.description.pin_history)
                == Some(true)
            {
                let previous_tree = Tree::new(&manifest.description)?;
                let is_covering = tree.is_covered_by(
                    description,
                    manifest.lsn,
                    &manifest.description,
                    &previous_tree,
                );
                digest_plan.add_previous_backup(&tree, &manifest, &previous_tree);
                previous = Some(PreviousCopy { manifest, tree: previous_tree, is_covering });
                verified_at = entry.verified_at;
            }
        }
        let previous_manifest = previous.as_ref().map(|previous| &previous.manifest);
        let token_list_id = self.copy_token_list(key, description, previous_manifest).await?;
        let job = self.clone();
        let tenant =
            Arc::new(PinnedTenant { job, key, pin: pin.clone(), tree, digest_plan, previous });
        let segments: BTreeMap<_, _> = stream::iter(description.segments.clone())
            .map(move |(index, lsn)| spawn_task(tenant.clone().back_up_segment(index, lsn)))
            .buffer_unordered(MAX_CONCURRENT_SEGMENTS)
            .try_collect()
            .await?;

        let manifest = Manifest {
            lsn: pin.lsn,
            description: description.clone(),
            segments,
            extensions: ManifestExtensions { token_list_id },
        };
        Ok(TenantEntry {
            name: summary.name.clone(),
            key,
            fingerprint: pin.version.fingerprint,
            manifest_id: self
                .repository
                .write_object(key, ObjectKind::Manifest, self.object_tag, &manifest)
                .await?,
            branch_count: description.timelines.iter().filter(|it| it.branch.is_some()).count()
                as u64,
            verified_at,
        })
    }
}

impl PinnedTenant {
    /// Returns the previous backup's index if it is still right, and holds no page after a timeline's last position.
    pub fn find_unchanged_segment(
        &self,
        index: SegmentIndex,
        last_write_lsn: Lsn,
    ) -> Option<&SegmentReference> {
        let previous = (self.previous.as_ref())
            .filter(|previous| previous.is_covering && last_write_lsn <= previous.manifest.lsn)?;
        previous.manifest.segments.get(&index).filter(|reference| {
            reference.timeline_ids.iter().all(|&id| {
                let last_lsn = self.tree.find_last_lsn(id);
                last_lsn.is_some() && last_lsn >= previous.tree.find_last_lsn(id)
            })
        })
    }
}
