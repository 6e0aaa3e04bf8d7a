//! The target's part of a move: it stores the copy, and activates or discards it as the source has decided.

use std::sync::Arc;

use pagefork_catalog::{IncomingCopy, MoveStep, RulesVersion};
use pagefork_membership::NodeContext;
use pagefork_protocol::{
    define_request,
    ownership::NodeCondition,
    record::GetSessionGeneration,
    tenant_moves::{
        GetMoveDecision, MoveDecision, ResolveMove, StoreTenantChunk, TenantMove,
        VolatileTenantState,
    },
};
use pagefork_rpc::Router;
use pagefork_types::{PartitionId, Result, Timestamp};
use serde::{Deserialize, Serialize};

use super::{query_peer, replica_checks::wait_for_replication};
use crate::{node::LogNode, partition::Partition};

/// Returns the partition's current time, once it has shown that it can ask `source_id` for a [`MoveDecision`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct PrepareMove {
    pub partition_id: PartitionId,
    pub source_id: PartitionId,
    /// The source's rules. The target installs them, because its map may precede a finalized upgrade.
    pub rules_version: RulesVersion,
}
define_request!(291, PrepareMove => Timestamp);

pub(super) fn add_routes(node: &Arc<LogNode>, router: &mut Router) {
    router.add_route(node.clone(), async |node: Arc<LogNode>, request: PrepareMove| {
        let partition = node.confirm_partition(request.partition_id).await?;
        partition.machine.check_divergence()?;
        partition.machine.allow_rules_version(request.rules_version);
        partition.install_rules().await?;
        let probe = GetSessionGeneration { partition_id: request.source_id };
        query_peer(&node.context.cluster, request.source_id, &probe).await?;
        read_partition_time(&partition).await
    });
    router.add_route(node.clone(), store_chunk);
    router.add_route(node.clone(), async |node: Arc<LogNode>, ResolveMove(tenant_move, state)| {
        let partition = node.find_led_partition(tenant_move.destination.partition_id)?;
        activate_tenant(&partition, &node.context, tenant_move, state).await
    });
}

pub(super) async fn read_partition_time(partition: &Partition) -> Result<Timestamp> {
    let current_time = partition.group.wait_for_current_time().await?;
    Ok(current_time.max(partition.machine.0.read().catalog.get_time()))
}

async fn store_chunk(node: Arc<LogNode>, chunk: StoreTenantChunk) -> Result<()> {
    let tenant_move = chunk.tenant_move;
    let partition = node.find_led_partition(tenant_move.destination.partition_id)?;
    partition.install_rules().await?;
    partition.propose_move_step(MoveStep::StoreChunk(chunk)).await?;
    let copy = partition.machine.0.read().catalog.get_incoming_copy(tenant_move);
    let Some(copy) = copy.filter(IncomingCopy::is_complete) else { return Ok(()) };
    // The account from the tenant's previous time in this partition has outdated counters.
    if partition.machine.0.read().catalog.get_tenant(tenant_move.tenant_id).is_none() {
        partition.accounts.remove_tenant(tenant_move.tenant_id);
    }
    let decoding =
        node.context.environment.run_bulk_blocking(move || copy.decode_tenant().map(drop));
    tokio::try_join!(biased; decoding, wait_for_replication(&partition)).map(drop)
}

/// Does nothing while the source has not decided.
pub(super) async fn resolve_move(
    partition: &Partition,
    context: &NodeContext,
    tenant_move: TenantMove,
) -> Result<()> {
    let request = GetMoveDecision(tenant_move);
    // A route through a relay can take longer to find than `REQUEST_TIMEOUT`.
    match context.cluster.query_partition(tenant_move.source_id, &request).await? {
        (MoveDecision::Pending, _) => Ok(()),
        (MoveDecision::Cancelled, _) => {
            partition.propose_move_step(MoveStep::Discard(tenant_move)).await
        }
        (MoveDecision::Committed, state) => {
            activate_tenant(partition, context, tenant_move, state).await
        }
    }
}

async fn activate_tenant(
    partition: &Partition,
    context: &NodeContext,
    tenant_move: TenantMove,
    VolatileTenantState { lock_holders, counters, meters, reservations }: VolatileTenantState,
) -> Result<()> {
    let copy = partition.machine.0.read().catalog.get_incoming_copy(tenant_move);
    let list_owners = move || {
        let tenant = copy?.decode_tenant().ok()?;
        Some(Vec::from_iter(tenant.list_owner_addresses().into_iter().map(str::to_owned)))
    };
    let owner_addresses = context.environment.run_blocking(list_owners).await;
    {
        // After a concurrent activation, the holders may have released their locks.
        let catalog = &partition.machine.0.read().catalog;
        if catalog.get_location(tenant_move.tenant_id) < tenant_move.destination {
            // The holders and owners get one lease duration to find this partition.
            for (timeline_id, owner) in lock_holders {
                let _ = partition.locks.try_lock((tenant_move.tenant_id, timeline_id), owner);
            }
            partition.accounts.inherit_reservations(tenant_move.tenant_id, reservations);
            for address in owner_addresses.unwrap_or_default() {
                partition.locks.node_leases.renew_lease(&address, NodeCondition::Recovering);
            }
        }
    }
    partition.propose_move_step(MoveStep::Activate { tenant_move, counters, meters }).await?;
    // The partition may be in another cell than the source.
    if let Some(leader) = &partition.machine.0.read().leader {
        leader.delivery.request_placement_scan();
    }
    Ok(())
}
