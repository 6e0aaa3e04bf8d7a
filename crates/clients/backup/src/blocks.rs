//! Reads pages from the cluster or from a pack, and checks each against its writer's checksum.

use anyhow::{Context, Result};
use bytes::Bytes;
use pagefork_protocol::storage::ReadPages;
use pagefork_sdk::ApiClient;
use pagefork_types::{
    PageBatch, PageNumber, PageWrite, TenantId, TenantLayout, verify_page_checksum,
};
use roaring::RoaringBitmap;

use crate::{
    cluster::send_read,
    format::{BlockLocation, ObjectKind, TenantKey, VersionList},
};

/// The pages to take from one block.
#[derive(Clone)]
pub struct BlockPart {
    pub location: BlockLocation,
    pub page_numbers: RoaringBitmap,
}

impl BlockPart {
    pub fn new(location: BlockLocation, versions: &VersionList) -> Self {
        let mut page_numbers: RoaringBitmap = versions.list_versions().map(|it| it.0).collect();
        page_numbers.optimize();
        Self { location, page_numbers }
    }

    /// `batch` is the block's content. `find_base` returns a page at the fork point of the block's timeline.
    pub fn visit_pages(
        &self,
        batch: &PageBatch,
        key: TenantKey,
        layout: TenantLayout,
        find_base: impl FnMut(PageNumber) -> Option<Bytes>,
        visit: impl FnMut(PageWrite<'_>, &[u8]),
    ) -> Result<()> {
        visit_batch(batch, key.id, layout, self.page_numbers.iter(), find_base, visit).with_context(
            || {
                let path = key.format_path(ObjectKind::Pack, self.location.pack_id);
                format!("backup object {path} is damaged")
            },
        )
    }
}

/// Fails unless every requested page has a version.
pub async fn visit_cluster_pages(
    client: &ApiClient,
    request: &ReadPages,
    layout: TenantLayout,
    visit: impl FnMut(PageWrite<'_>, &[u8]),
) -> Result<()> {
    let batch = send_read(client, request).await?;
    let page_numbers = request.page_numbers.iter().copied();
    visit_batch(&batch, request.segment.tenant_id, layout, page_numbers, |_| None, visit)
        .with_context(|| format!("segment {} returned wrong pages", request.segment))
}

/// Calls `visit` with the entry and the content of each of the ascending `page_numbers`.
fn visit_batch(
    batch: &PageBatch,
    tenant_id: TenantId,
    layout: TenantLayout,
    page_numbers: impl Iterator<Item = PageNumber>,
    mut find_base: impl FnMut(PageNumber) -> Option<Bytes>,
    mut visit: impl FnMut(PageWrite<'_>, &[u8]),
) -> Result<()> {
    let (mut writes, mut page) = (batch.iter(), vec![0; layout.page_size as usize]);
    for page_number in page_numbers {
        let write = writes.find(|write| write.page_number == page_number);
        let write = write.with_context(|| format!("page_number={page_number} is missing"))?;
        if !write.is_image() {
            let base = find_base(page_number)
                .with_context(|| format!("the delta of page_number={page_number} has no base"))?;
            page.copy_from_slice(&base);
        }
        write.apply_to(&mut page)?;
        verify_page_checksum(tenant_id, page_number, &page, write.checksum)?;
        visit(write, &page);
    }
    Ok(())
}
