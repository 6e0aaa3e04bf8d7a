//! Checks that the digests and deltas which a replica computes for a backup agree with its pages.

use pagefork_membership::Cluster;
use pagefork_protocol::{
    backup::{
        BlockRead, ComparePositions, Comparison, PagePosition, ReadBlocks, compute_page_digest,
    },
    retention::GetAncestry,
    storage::ReadPages,
    verification::DigestRange,
};
use pagefork_types::{Lsn, NodeId, PageBatch, PageNumber, Result};

type Pages = std::collections::BTreeMap<PageNumber, Vec<u8>>;

fn apply_batch(mut pages: Pages, batch: &PageBatch, page_size: u32) -> Pages {
    for write in batch.iter() {
        let page = pages.entry(write.page_number).or_insert_with(|| vec![0; page_size as usize]);
        write.apply_to(page).expect("the replica sends valid writes");
    }
    pages
}

/// `images` is the replica's response to `read`, which covers a whole segment of a live branch.
pub async fn check_backup_reads(
    cluster: &Cluster,
    node_id: NodeId,
    read: &ReadPages,
    images: &PageBatch,
    page_size: u32,
) -> Result<()> {
    let ReadPages { segment, timeline, lsn, wait_lsn, .. } = *read;
    let (tenant_id, position) = (segment.tenant_id, PagePosition { timeline, lsn });
    let fork_point = PagePosition { timeline, lsn: timeline.fork_lsn };
    let request = fork_point.create_read(segment, wait_lsn, read.page_numbers.clone());
    let base_pages =
        apply_batch(Pages::new(), &cluster.send_to_node(node_id, &request).await?, page_size);
    let pages = apply_batch(Pages::new(), images, page_size);

    let request = GetAncestry { tenant_id, timeline_id: timeline.id };
    let links = cluster.query_tenant(&request).await?;
    let end_lsns = std::iter::once(lsn).chain(links.iter().map(|link| link.fork_lsn));
    let path: Vec<_> = (links.iter().zip(end_lsns))
        .map(|(&timeline, lsn)| DigestRange { timeline, base_lsn: Some(Lsn(timeline.id.0)), lsn })
        .collect();
    let comparisons = vec![
        Comparison { position, base: Some(fork_point), path: path[..1].to_vec() },
        Comparison { position, base: None, path },
    ];
    let request = ComparePositions {
        segment,
        wait_lsn,
        checksum_tenant_id: tenant_id,
        is_pinned: false,
        pages: 0..PageNumber::MAX,
        comparisons,
    };
    let [digest, base_digest] = [&pages, &base_pages].map(|pages| -> u64 {
        pages.iter().map(|(&number, page)| compute_page_digest(tenant_id, number, page)).sum()
    });
    assert_eq!(
        cluster.send_to_node(node_id, &request).await?.differences,
        [Some(digest.wrapping_sub(base_digest)), Some(digest)],
        "node_id={node_id}: {request:?}"
    );

    let page_numbers = pages.keys().copied().collect();
    let reads = vec![BlockRead { position, delta_base: Some(fork_point), page_numbers }];
    let request = ReadBlocks { segment, wait_lsn, reads };
    let blocks = cluster.send_to_node(node_id, &request).await?.into_verified_blocks()?;
    let mut decoded_pages = apply_batch(base_pages, &blocks[0], page_size);
    decoded_pages.retain(|page_number, _| pages.contains_key(page_number));
    assert!(decoded_pages == pages, "node_id={node_id} returned wrong deltas for {request:?}");
    Ok(())
}
