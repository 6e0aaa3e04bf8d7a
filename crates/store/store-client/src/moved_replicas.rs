//! Follows a segment whose replicas move while a snapshot is open. Only the opening of a snapshot
//! updates the tenant's view, so a long transaction can outlive every replica that it knows.
//!
//! The same periodic check gives a fork's ancestry to replicas that may be unable to fetch it.

use std::time::Duration;

use bytes::Bytes;
use pagefork_protocol::{
    retention::{GetAncestry, ListReplicas},
    storage::{ProvideAncestry, ReadPages},
};
use pagefork_types::{ErrorCode, NodeId, Result};
use smallvec::SmallVec;
use tokio::time;

use crate::{
    Snapshot,
    storage_reader::{DecodedPage, PageDecoder},
};

/// While a read is unanswered, the log is asked for the segment's replicas this often.
const CHECK_INTERVAL: Duration = Duration::from_millis(300);
const CHECKS_PER_ANCESTRY: u32 = 6;

type Replicas = SmallVec<[NodeId; 4]>;

impl Snapshot {
    pub(crate) async fn read_from_current_replicas(
        &self,
        request: &ReadPages,
        base_pages: &[Option<Bytes>],
        mut replicas: Replicas,
    ) -> Result<Vec<DecodedPage>> {
        let reader = &self.0.client.0.storage_reader;
        let decoder = PageDecoder { layout: self.0.info.layout, base_pages };
        loop {
            let known_replicas = replicas.clone();
            let wait_for_move = async {
                // Most reads end at their second poll, and so need no timer here. The hedge deadline
                // ensures that there is a second poll.
                futures_util::pending!();
                Box::pin(self.wait_for_new_replica(request, &known_replicas)).await
            };
            replicas = tokio::select! {
                biased;
                result = reader.read_pages(request, decoder, &mut replicas) => {
                    if result.as_ref().is_err_and(|error| error.code == ErrorCode::Unavailable) {
                        let partition_id = self.0.client.0.cluster.locate_tenant(self.0.tenant_id);
                        self.0.client.0.node_leases.record_failed_read(partition_id, &known_replicas);
                    }
                    return result;
                }
                replicas = wait_for_move => replicas,
            };
        }
    }

    /// Returns the segment's replicas, and stores them in the view, once one is not in `known_replicas`.
    async fn wait_for_new_replica(&self, read: &ReadPages, known_replicas: &[NodeId]) -> Replicas {
        let segment = read.segment;
        let (cluster, request) = (&self.0.client.0.cluster, ListReplicas { segment });
        let mut check_count = 0;
        loop {
            time::sleep(CHECK_INTERVAL).await;
            if read.is_bulk() {
                self.record_bulk_progress(known_replicas);
            }
            let response = cluster.query_tenant(&request);
            let replicas = Replicas::from(response.await.unwrap_or_default());
            if replicas.iter().any(|node_id| !known_replicas.contains(node_id)) {
                let segments = &mut self.0.view.write().segments;
                segments.entry(segment.index).and_modify(|it| it.replicas.clone_from(&replicas));
                return replicas;
            }
            check_count += 1;
            if check_count % CHECKS_PER_ANCESTRY == 0 && read.timeline.parent_id.is_some() {
                self.provide_ancestry(read, known_replicas).await;
            }
        }
    }

    async fn provide_ancestry(&self, read: &ReadPages, replicas: &[NodeId]) {
        let (cluster, tenant_id) = (&self.0.client.0.cluster, self.0.tenant_id);
        let request = GetAncestry { tenant_id, timeline_id: read.timeline.id };
        if let Ok(links) = cluster.query_tenant(&request).await {
            let request = ProvideAncestry { tenant_id, links };
            // The read's own response shows whether this has succeeded.
            replicas.iter().for_each(|&node_id| drop(cluster.send_to_node(node_id, &request)));
        }
    }
}
