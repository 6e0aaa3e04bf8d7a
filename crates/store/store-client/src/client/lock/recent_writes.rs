//! Applies the page writes of a lock's previous holders to this node's cached pages, so that its transaction does not
//! read them from storage while other writers wait.

use pagefork_protocol::lookup::SnapshotInfo;
use pagefork_types::{Lsn, PageBatch, TenantId, compute_page_checksum};
use rustc_hash::FxHashMap;

use crate::{CachedPage, Client, change_index::PagePosition, tenant_view::SharedTenantView};

struct PageVersion {
    position: PagePosition,
    page: Vec<u8>,
    checksum: u32,
}

impl Client {
    /// Skips a delta whose previous version is not cached.
    pub(crate) fn cache_recent_writes(
        &self,
        tenant_id: TenantId,
        view: &SharedTenantView,
        head: &SnapshotInfo,
        batches: &[(Lsn, PageBatch)],
    ) {
        let mut versions = FxHashMap::<_, PageVersion>::default();
        let writes =
            batches.iter().flat_map(|(lsn, batch)| batch.iter().map(|write| (*lsn, write)));
        for (lsn, write) in writes {
            let page_number = write.page_number;
            let previous_version = versions.remove(&page_number);
            let base_page = if write.is_image() {
                Some(vec![0; head.layout.page_size as usize])
            } else {
                let base = view.read().changes.resolve_position(
                    &head.timeline,
                    Lsn(lsn.0 - 1),
                    page_number,
                );
                match previous_version.filter(|version| version.position == base.position) {
                    Some(version) => Some(version.page),
                    None => self.0.cache.get(&(tenant_id, base.position)).map(|page| page.to_vec()),
                }
            };
            if let Some(mut page) = base_page
                && write.apply_to(&mut page).is_ok()
            {
                let position = PagePosition { timeline_id: head.timeline.id, lsn, page_number };
                versions
                    .insert(page_number, PageVersion { position, page, checksum: write.checksum });
            }
        }
        for PageVersion { position, page, checksum } in versions.into_values() {
            if compute_page_checksum(tenant_id, position.page_number, &page) == checksum {
                self.0.cache.insert(
                    (tenant_id, position),
                    CachedPage::new(head.engine, &page.into(), None),
                );
            }
        }
    }
}
