//! Checks that the log nodes' files keep no page of a purged tenant.

use std::collections::{BTreeSet, HashSet};

use pagefork_protocol::cluster::NodeRole;
use pagefork_types::{Result, ensure};

use crate::{cluster::Node, timeouts::wait_until, workload::Workload};

const MARKER_BYTES: usize = 16;
/// A marker follows the page's tag.
const MARKER_OFFSET: usize = 8;
/// Fewer distinct bytes can occur in other data, and compression would change them.
const MIN_DISTINCT_BYTE_COUNT: usize = 14;

type Marker = [u8; MARKER_BYTES];

/// Every deleted tenant must be purged, or be purged within the timeout.
pub async fn wait_for_log_erasure(workload: &Workload, nodes: &[Node]) {
    let markers = list_deleted_markers(workload);
    if !markers.is_empty() {
        workload.count_events("erased_log_pages", markers.len() as u64);
        wait_until("the log nodes erase purged tenants", async || check_files(nodes, &markers))
            .await;
    }
}

/// Returns a part of each random page that a client sent to a tenant that is now deleted.
fn list_deleted_markers(workload: &Workload) -> HashSet<Marker> {
    let mut markers = HashSet::<Marker>::new();
    for tenant in workload.tenants.lock().iter() {
        let model = tenant.model.lock();
        if model.is_deleted() {
            let pages = model.attempts.values().flat_map(|attempt| attempt.pages.iter());
            markers.extend(pages.filter_map(|page| page[MARKER_OFFSET..].first_chunk()));
        }
    }
    markers.retain(|marker| BTreeSet::from_iter(marker).len() >= MIN_DISTINCT_BYTE_COUNT);
    markers
}

fn check_files(nodes: &[Node], markers: &HashSet<Marker>) -> Result<()> {
    for node in nodes.iter().filter(|node| node.role == NodeRole::Log) {
        let disk = node.host.get_disk();
        for (path, _) in disk.list_files() {
            let content = disk.get_file_system().read_file(&path)?.unwrap_or_default();
            let offset = (content.array_windows())
                .position(|window| *window != [0; MARKER_BYTES] && markers.contains(window));
            ensure!(
                offset.is_none(),
                Internal,
                "{} of {} has a purged page at offset={offset:?}",
                path.display(),
                node.get_address()
            );
        }
    }
    Ok(())
}
