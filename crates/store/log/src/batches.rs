//! Answers a query node's batch of records, lookups and ownership checks.

use std::sync::Arc;

use futures_util::future::join_all;
use pagefork_protocol::batch::{Append, BatchResponse, PartitionBatch};
use pagefork_types::Result;
use tokio::time::Instant;

use crate::{
    admission::AdmissionMode, handlers::admit_and_append, node::LogNode,
    optimistic_commit::lock_and_append,
};

pub(crate) async fn answer_batch(
    node: Arc<LogNode>,
    batch: PartitionBatch,
) -> Result<BatchResponse> {
    let PartitionBatch { partition_id, sender_id, appends, reads } = batch;
    let start_time = Instant::now();
    let read_count =
        reads.as_ref().map_or(0, |reads| reads.lookups.len() + reads.claims.len().min(1));
    let partition = node.find_partition_for_batch(partition_id, read_count + appends.len())?;
    partition.check_is_serving()?;
    let reader_ids = reads.iter().flat_map(|reads| {
        let owner_ids = reads.claims.iter().map(|claim| claim.tenant_id);
        reads.lookups.iter().map(|lookup| lookup.tenant_id).chain(owner_ids)
    });
    let writer_ids = appends.iter().map(|append| append.get_record().tenant_id);
    partition.tenant_loads.count_requests(reader_ids.chain(writer_ids));
    let mode = AdmissionMode::Immediate;
    let appends = join_all(appends.into_iter().map(|append| async {
        match append {
            Append::Record(request) => admit_and_append(&node, &partition, request, mode).await,
            Append::WithLock(request) => lock_and_append(&node, &partition, request, mode).await,
        }
    }))
    .await;
    let is_confirmed = appends.iter().any(Result::is_ok);
    let reads = match reads {
        Some(reads) => match partition.answer_reads(reads, sender_id, is_confirmed).await {
            Err(error) if appends.is_empty() => return Err(error),
            // An error of the whole batch would mean that no record was applied.
            result => result.ok(),
        },
        None => None,
    };
    Ok(BatchResponse { appends, reads, duration: start_time.elapsed() })
}
