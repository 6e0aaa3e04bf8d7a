//! Runs the delivery tasks of one leader's term, and its checks of all replicas.

use std::{sync::Arc, time::Duration};

use pagefork_membership::Cluster;
use pagefork_types::PartitionId;
use rustc_hash::FxHashSet;
use tokio::{task::JoinSet, time};

use super::{
    Delivery, FULL_CHECK_INTERVAL, divergence, replacement, sender::Sender, trimmer, uploads,
};
use crate::{LogConfig, partition::Partition};

/// A periodic check is divided into slices, because a sender delivers no record while it polls.
const CHECK_SLICE_INTERVAL: Duration = Duration::from_millis(500);
const MIN_SEGMENTS_PER_CHECK_SLICE: usize = 512;
/// Keeps a periodic check shorter than `FULL_CHECK_INTERVAL`.
const MAX_CHECK_SLICE_COUNT: usize = 40;
const PEER_REPORT_INTERVAL: Duration = Duration::from_secs(1);

async fn track_segments_in_slices(partition: &Partition, delivery: &Delivery) {
    let keys: Vec<_> = {
        let catalog = partition.machine.0.read().catalog.clone();
        catalog.list_segments().map(|(key, _)| key).collect()
    };
    let slice_length = keys.len().div_ceil(MAX_CHECK_SLICE_COUNT).max(MIN_SEGMENTS_PER_CHECK_SLICE);
    let mut interval = time::interval(CHECK_SLICE_INTERVAL);
    for keys in keys.chunks(slice_length) {
        interval.tick().await;
        let catalog = &partition.machine.0.read().catalog;
        for &key in keys {
            catalog.get_segment(key).inspect(|segment| delivery.track_replicas(key, segment));
        }
    }
}

/// Runs until the returned future is dropped.
pub(crate) async fn run_delivery(
    partition: &Partition,
    delivery: Arc<Delivery>,
    cluster: &Cluster,
    partition_id: PartitionId,
    config: &LogConfig,
) {
    let track_all_segments = async || {
        let catalog = partition.machine.0.read().catalog.clone();
        for (key, segment) in catalog.list_segments() {
            delivery.track_replicas(key, segment);
            tokio::task::coop::consume_budget().await;
        }
    };
    // Each sender's first reports must cover all of its node's replicas.
    track_all_segments().await;
    let start_senders = async {
        let (mut senders, mut started_node_ids) = (JoinSet::new(), FxHashSet::default());
        loop {
            for (&node_id, queue) in delivery
                .queues
                .read()
                .iter()
                .filter(|(node_id, _)| started_node_ids.insert(**node_id))
            {
                let sender = Sender::new(
                    partition_id,
                    node_id,
                    queue.clone(),
                    delivery.clone(),
                    partition.machine.clone(),
                    cluster.clone(),
                    config.max_requested_repairs,
                );
                senders.spawn(pagefork_platform::follow_load(sender.run()));
            }
            delivery.queue_added.notified().await;
        }
    };
    let check_periodically = async || {
        loop {
            time::sleep(FULL_CHECK_INTERVAL).await;
            track_segments_in_slices(partition, &delivery).await;
        }
    };
    let check_all_segments = async {
        loop {
            tokio::select! {
                biased;
                () = delivery.full_check_requested.notified() => track_all_segments().await,
                _ = check_periodically() => {}
            }
        }
    };
    let report_peers = async {
        loop {
            partition.group.set_required_peers(delivery.list_required_peers(cluster));
            time::sleep(PEER_REPORT_INTERVAL).await;
        }
    };
    tokio::join!(biased; check_all_segments, start_senders, report_peers, divergence::run_fencing(partition, &delivery, cluster), uploads::run_aborts(partition, &delivery), trimmer::run_trimmer(partition, &delivery, cluster, config), replacement::run_replacements(partition, &delivery, cluster, partition_id));
}
