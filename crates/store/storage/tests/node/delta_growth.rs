//! Small deltas stay small in flushes, merges and collections.

use pagefork_layers::tenant_model::ROOT_TIMELINE_ID;
use pagefork_simulated_platform::{Simulation, run_simulation};
use pagefork_storage::admin::{CompactEverything, FlushEverything};
use pagefork_types::TimelineId;

use crate::cluster::{LAYOUT, TestCluster};

const PAGE_COUNT: u32 = 128;
const FORK_COUNT: usize = 64;
/// The size of one image of each page in each fork.
const IMAGE_BYTES: u64 = FORK_COUNT as u64 * (PAGE_COUNT * LAYOUT.page_size) as u64;

async fn start_cluster(simulation: &Simulation) -> TestCluster {
    let cluster =
        TestCluster::start(simulation, |config| config.max_unflushed_bytes = Some(64 << 20)).await;
    cluster.overwrite_pages(0, 0..PAGE_COUNT);
    flush_records(&cluster).await;
    cluster
}

async fn flush_records(cluster: &TestCluster) {
    cluster.deliver_records(0, 0).await;
    cluster.call(0, &FlushEverything).await.unwrap();
}

fn fork_and_edit(cluster: &TestCluster, parent_id: TimelineId) -> TimelineId {
    let mut model = cluster.get_tenant(0);
    let head = model.get_head(parent_id);
    let id = model.fork_timeline(head);
    model.edit_pages(id, 0..PAGE_COUNT);
    id
}

async fn check_size_and_content(cluster: &TestCluster) {
    let live_bytes = cluster.get_statistics(0).await.store.live_bytes;
    assert!(live_bytes < IMAGE_BYTES / 3, "live_bytes={live_bytes}");
    cluster.restart_node(0).await;
    cluster.check_retained_positions(0, 0).await;
}

#[test]
fn flush_the_deltas_of_many_forks_of_a_deep_parent() {
    run_simulation(1, async |simulation| {
        let cluster = start_cluster(&simulation).await;
        let parent_id = (0..3).fold(ROOT_TIMELINE_ID, |id, _| fork_and_edit(&cluster, id));
        flush_records(&cluster).await;
        (0..FORK_COUNT).for_each(|_| _ = fork_and_edit(&cluster, parent_id));
        flush_records(&cluster).await;
        check_size_and_content(&cluster).await;
    });
}

#[test]
fn flush_the_second_deltas_of_many_forks() {
    run_simulation(1, async |simulation| {
        let cluster = start_cluster(&simulation).await;
        let ids = [(); FORK_COUNT].map(|()| fork_and_edit(&cluster, ROOT_TIMELINE_ID));
        flush_records(&cluster).await;
        ids.iter().for_each(|&id| _ = cluster.get_tenant(0).edit_pages(id, 0..PAGE_COUNT));
        flush_records(&cluster).await;
        check_size_and_content(&cluster).await;
    });
}

#[test]
fn collect_many_deleted_parents_that_wrote_deltas() {
    for (is_flushed, is_base_retained) in
        [(true, true), (true, false), (false, true), (false, false)]
    {
        run_simulation(1, async |simulation| {
            let cluster = start_cluster(&simulation).await;
            let ids = [(); FORK_COUNT].map(|()| fork_and_edit(&cluster, ROOT_TIMELINE_ID));
            if is_flushed {
                flush_records(&cluster).await;
            }
            for id in ids {
                let mut model = cluster.get_tenant(0);
                let head = model.get_head(id);
                model.fork_timeline(head);
                model.set_retained_from(id, None);
            }
            if !is_base_retained {
                cluster.get_tenant(0).set_retained_from(ROOT_TIMELINE_ID, None);
            }
            flush_records(&cluster).await;
            cluster.call(0, &CompactEverything).await.unwrap();
            check_size_and_content(&cluster).await;
        });
    }
}

#[test]
fn keep_one_base_for_two_deleted_parents() {
    run_simulation(1, async |simulation| {
        let cluster = start_cluster(&simulation).await;
        for id in [(); 2].map(|()| fork_and_edit(&cluster, ROOT_TIMELINE_ID)) {
            fork_and_edit(&cluster, id);
            cluster.get_tenant(0).set_retained_from(id, None);
        }
        flush_records(&cluster).await;
        let initial_bytes = cluster.get_statistics(0).await.store.live_bytes;
        cluster.get_tenant(0).set_retained_from(ROOT_TIMELINE_ID, None);
        cluster.call(0, &CompactEverything).await.unwrap();
        assert!(cluster.get_statistics(0).await.store.live_bytes < initial_bytes * 11 / 10);
        check_size_and_content(&cluster).await;
    });
}
