//! The source's part of a move: it freezes the tenant, copies it to the target, and decides.

use std::{collections::btree_map::Entry, sync::Arc, time::Duration};

use futures_util::{StreamExt, TryStreamExt, stream};
use pagefork_catalog::{MoveStep, RulesVersion};
use pagefork_membership::{Cluster, NodeContext};
use pagefork_protocol::{
    routing::Routed,
    tenant_moves::{GetMoveDecision, ResolveMove, TenantMove, TransferTenant, VolatileTenantState},
};
use pagefork_rpc::Router;
use pagefork_types::{Error, ErrorCode, PartitionId, Result, TenantId, ensure, error};
use tokio::time::{self, Instant};

use super::{
    query_peer,
    replica_checks::{wait_for_ready_replicas, wait_for_replication},
    target::{PrepareMove, read_partition_time},
};
use crate::{node::LogNode, partition::Partition, replica_status::request_flushes};

/// A move must not expire a tenant's data early, or advance the target's time by much.
const MAX_TIME_DIFFERENCE: Duration = Duration::from_secs(1);
/// The backlog is copied while the tenant is frozen, so storage nodes first flush a larger one.
const FLUSHED_BACKLOG_BYTES: u64 = 2 << 20;
const MAX_BACKLOG_BYTES: u64 = 32 << 20;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);
const FLUSH_INTERVAL: Duration = Duration::from_millis(250);
const MAX_CHUNKS_IN_FLIGHT: usize = 8;

pub(super) fn add_routes(node: &Arc<LogNode>, router: &mut Router) {
    router.add_route(node.clone(), async |node, request| {
        // The move continues if the controller's connection closes.
        let task = tokio::spawn(transfer_tenant(node, request));
        task.await.map_err(|cause| error!(OutcomeUnknown, "the task of a move failed: {cause}"))?
    });
    router.add_route(node.clone(), async |node: Arc<LogNode>, GetMoveDecision(tenant_move)| {
        // A partition that awaits its location check answers too, because that check waits for the target.
        let partition = node.find_partition(tenant_move.source_id)?;
        partition.group.confirm_leadership().await?;
        let decision = partition.machine.0.read().catalog.get_move_decision(tenant_move);
        Ok((decision, partition.get_volatile_state(tenant_move.tenant_id)))
    });
}

impl Partition {
    fn get_volatile_state(&self, tenant_id: TenantId) -> VolatileTenantState {
        let (counters, meters) = self.accounts.get_counters(tenant_id);
        VolatileTenantState {
            lock_holders: self.locks.list_holders(tenant_id),
            counters,
            meters,
            reservations: self.accounts.list_reservations(tenant_id),
        }
    }
}

async fn transfer_tenant(
    node: Arc<LogNode>,
    Routed { partition_id, request }: Routed<TransferTenant>,
) -> Result<Result<()>> {
    let TransferTenant { tenant_id, destination } = request;
    let partition = node.confirm_partition(partition_id).await?;
    {
        let catalog = &partition.machine.0.read().catalog;
        catalog.check_residence(tenant_id)?;
        if catalog.get_tenant(tenant_id).is_none() {
            return Ok(Err(error!(TenantNotFound, "the tenant does not exist")));
        }
    }
    if partition_id == destination.partition_id {
        return Ok(Ok(()));
    }
    let nonce = node.context.environment.random.generate_u64();
    let tenant_move = TenantMove { tenant_id, destination, source_id: partition_id, nonce };
    match partition.running_moves.lock().entry(tenant_id) {
        Entry::Vacant(entry) => _ = entry.insert(tenant_move),
        Entry::Occupied(_) => return Err(error!(Unavailable, "the tenant's move is in progress")),
    }
    let result = perform_move(&partition, &node.context, tenant_move).await;
    partition.running_moves.lock().remove(&tenant_id);
    if result.is_err() {
        cancel_move(&partition, tenant_move).await?;
    }
    // The log has decided. After a commit, this sends the caller to the target.
    partition.machine.0.read().catalog.check_residence(tenant_id)?;
    let cause =
        result.err().ok_or_else(|| error!(Unavailable, "the tenant has already returned"))?;
    tracing::warn!(%tenant_id, ?destination, %cause, "cancelled the move of a tenant");
    let code = match cause.code {
        ErrorCode::PreconditionFailed => ErrorCode::PreconditionFailed,
        _ => ErrorCode::Unavailable,
    };
    Ok(Err(Error::new(code, format!("the tenant stays in partition {partition_id}: {cause}"))))
}

/// Has no effect if the move is committed.
pub(super) async fn cancel_move(partition: &Partition, tenant_move: TenantMove) -> Result<()> {
    let TenantMove { tenant_id, destination, .. } = tenant_move;
    partition.propose_move_step(MoveStep::Cancel { tenant_id, epoch: destination.epoch }).await
}

async fn perform_move(
    partition: &Partition,
    context: &NodeContext,
    tenant_move: TenantMove,
) -> Result<()> {
    let NodeContext { cluster, environment, .. } = context;
    let (tenant_id, target_id) = (tenant_move.tenant_id, tenant_move.destination.partition_id);
    let epoch = tenant_move.destination.epoch;
    ensure!(
        !partition.machine.0.read().catalog.is_move_epoch_used(tenant_id, epoch),
        PreconditionFailed,
        "the move with epoch={epoch} was interrupted"
    );
    partition.machine.check_divergence()?;
    wait_for_ready_replicas(cluster, partition.id, target_id).await?;
    reduce_backlog(partition, cluster, tenant_id).await?;
    partition.install_rules().await?;
    let rules_version = partition.machine.0.read().catalog.get_rules_version();
    prepare_target(partition, cluster, target_id, rules_version).await?;

    let freeze_time = Instant::now();
    partition.propose_move_step(MoveStep::Freeze(tenant_move)).await?;
    let catalog = partition.machine.0.read().catalog.clone();
    ensure!(
        catalog.get_rules_version() == rules_version,
        Unavailable,
        "an upgrade was finalized during the move; repeat it"
    );
    let chunks =
        environment.run_bulk_blocking(move || catalog.encode_frozen_tenant(tenant_move)).await?;
    let size_bytes: usize = chunks.iter().map(|chunk| chunk.bytes.len()).sum();
    let store_chunk = |chunk| async move { query_peer(cluster, target_id, &chunk).await };
    stream::iter(chunks).map(Ok).try_for_each_concurrent(MAX_CHUNKS_IN_FLIGHT, store_chunk).await?;
    wait_for_replication(partition).await?;
    partition.propose_move_step(MoveStep::Commit(tenant_move)).await?;

    // Without this request, the target asks for the decision by itself.
    let request = ResolveMove(tenant_move, partition.get_volatile_state(tenant_id));
    let is_active = query_peer(cluster, target_id, &request).await.is_ok();
    partition.locks.remove_tenant(tenant_id);
    let pause = freeze_time.elapsed();
    tracing::info!(%tenant_id, %target_id, size_bytes, ?pause, is_active, "moved a tenant");
    Ok(())
}

async fn reduce_backlog(
    partition: &Partition,
    cluster: &Cluster,
    tenant_id: TenantId,
) -> Result<()> {
    let deadline = Instant::now() + FLUSH_TIMEOUT;
    loop {
        let tenant = partition.machine.0.read().catalog.get_tenant(tenant_id).cloned();
        let Some(tenant) = tenant.filter(|it| it.get_backlog_bytes() > FLUSHED_BACKLOG_BYTES)
        else {
            return Ok(());
        };
        if Instant::now() >= deadline {
            let backlog_bytes = tenant.get_backlog_bytes();
            ensure!(
                backlog_bytes <= MAX_BACKLOG_BYTES,
                Unavailable,
                "its backlog_bytes={backlog_bytes} exceeds {MAX_BACKLOG_BYTES}; retry when its bulk load \
                 has ended and its storage nodes are healthy"
            );
            return Ok(());
        }
        request_flushes(cluster, tenant.list_segments().collect()).await;
        time::sleep(FLUSH_INTERVAL).await;
    }
}

/// This also keeps the tenant from being frozen for a target without a leader, or without a route to the source.
/// Fails if the partitions' times differ.
async fn prepare_target(
    partition: &Partition,
    cluster: &Cluster,
    target_id: PartitionId,
    rules_version: RulesVersion,
) -> Result<()> {
    let request = PrepareMove { partition_id: target_id, source_id: partition.id, rules_version };
    let start_time = read_partition_time(partition).await?;
    let target_time = query_peer(cluster, target_id, &request).await?;
    let end_time = read_partition_time(partition).await?;
    let difference =
        start_time.get_duration_since(target_time).max(target_time.get_duration_since(end_time));
    ensure!(
        difference <= MAX_TIME_DIFFERENCE,
        Unavailable,
        "the time of partition {target_id} differs by {difference:?}; correct the clocks of the log nodes"
    );
    Ok(())
}
