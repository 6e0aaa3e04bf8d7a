//! The requests of the query nodes that own branches. None of them appends a record.

use std::sync::Arc;

use pagefork_protocol::{
    ownership::{
        BranchOwner, FindOwner, ForwardRenewal, NodeCondition, NodeLeaseResponse, NodeLeaseState,
        OwnerInfo, OwnershipClaim, OwnershipCursor, RenewNodeLease, TakeOwnership,
    },
    pinned_branches::FindNameReservation,
    record::{AppendResponse, Record},
    routing::Routed,
    tenant::Principal,
};
use pagefork_rpc::Router;
use pagefork_types::{ErrorCode, Result, TimelineId, ensure, error};

use crate::{
    admission::AdmissionMode,
    handlers::admit_and_append,
    node::LogNode,
    partition::{Partition, PartitionState},
    tenant_routes::{Consistency, add_tenant_route},
};

pub(crate) fn add_routes(node: &Arc<LogNode>, router: &mut Router) {
    add_tenant_route(node, router, Consistency::Linearizable, find_owner);
    add_tenant_route(node, router, Consistency::Linearizable, |_, state, request| {
        state.catalog.check_password(&request)
    });
    add_tenant_route(node, router, Consistency::Linearizable, find_name_reservation);
    router.add_route(node.clone(), renew_node_lease);
    router.add_route(node.clone(), take_ownership);
    router.add_route(node.clone(), receive_forwarded_renewal);
}

fn find_owner(
    partition: &Partition,
    state: &PartitionState,
    request: FindOwner,
) -> Result<OwnerInfo> {
    let mut info = state.catalog.find_owner(request)?;
    if let Some(owner) = &info.owner {
        info.owner_lease = partition.locks.node_leases.get_lease_state(&owner.address);
    }
    Ok(info)
}

fn find_name_reservation(
    _: &Partition,
    state: &PartitionState,
    FindNameReservation { tenant_id, name }: FindNameReservation,
) -> Result<Option<(TimelineId, BranchOwner)>> {
    let tenant = state.catalog.find_tenant(tenant_id, Principal::Admin)?;
    Ok(tenant.find_name_reservation(&name, state.catalog.get_time()))
}

async fn renew_node_lease(
    node: Arc<LogNode>,
    request: RenewNodeLease,
) -> Result<NodeLeaseResponse> {
    let RenewNodeLease {
        padding: _,
        partition_id,
        address,
        condition,
        replicas,
        mut watched_addresses,
        unreachable_addresses,
        cursor,
    } = request;
    let partition = node.find_partition(partition_id)?;
    if let Err(error) = partition.group.check_leadership() {
        if let ErrorCode::NotLeader { leader_address: Some(leader_address) } = &error.code
            && condition != NodeCondition::CannotServe
        {
            let request =
                ForwardRenewal { partition_id, address, silent_replica_ids: replicas.silent_ids };
            // The request is queued at once, and nothing depends on its response.
            drop(node.context.cluster.get_rpc_client().send_request(leader_address, &request));
        }
        return Err(error);
    }
    let leases = &partition.locks.node_leases;
    let suspected_replica_ids = leases.record_replica_report(&replicas);
    leases.renew_unless_cut_off(&address, condition, &replicas.silent_ids);
    watched_addresses.retain(|address| leases.get_lease_state(address) == NodeLeaseState::Expired);
    let state = partition.machine.0.read();
    let leader = state.leader.as_ref();
    let leader = leader
        .ok_or_else(|| error!(Unavailable, "partition {partition_id} has no serving leader"))?;
    let (term_nonce, ended_count) = (leader.term_nonce, leader.ended_ownerships.get_total_count());
    Ok(NodeLeaseResponse {
        expired_addresses: watched_addresses,
        suspected_replica_ids,
        is_reported_unreachable: leases.record_unreachable_owners(&address, unreachable_addresses),
        ended_ownerships: (cursor.filter(|cursor| cursor.term_nonce == term_nonce))
            .and_then(|cursor| leader.ended_ownerships.list_entries(cursor.ended_count)),
        cursor: OwnershipCursor { term_nonce, ended_count },
    })
}

async fn receive_forwarded_renewal(node: Arc<LogNode>, request: ForwardRenewal) -> Result<()> {
    let ForwardRenewal { partition_id, address, silent_replica_ids } = request;
    let partition = node.find_partition(partition_id)?;
    partition.group.check_leadership()?;
    let leases = &partition.locks.node_leases;
    leases.renew_unless_cut_off(&address, NodeCondition::Recovering, &silent_replica_ids);
    Ok(())
}

/// A refusal can follow an earlier attempt that is still applied. The caller's next lookup then names it as the owner.
async fn take_ownership(
    node: Arc<LogNode>,
    Routed { partition_id, request: TakeOwnership { append } }: Routed<TakeOwnership>,
) -> Result<AppendResponse> {
    let Record::AcquireOwnership { timeline_id, previous_epoch, ref address } = append.record
    else {
        return Err(error!(InvalidArgument, "TakeOwnership requires an AcquireOwnership record"));
    };
    let partition = node.find_led_partition(partition_id)?;
    // The check below needs an arriving tenant's owner.
    partition.wait_for_move(append.tenant_id).await;
    let leases = &partition.locks.node_leases;
    let claim = previous_epoch.map(|epoch| OwnershipClaim {
        tenant_id: append.tenant_id,
        timeline_id,
        epoch,
    });
    if let Some(claim) = claim
        && let Some(owner_address) = partition.machine.0.read().catalog.find_owner_address(claim)
    {
        ensure!(
            owner_address == address
                || leases.get_lease_state(owner_address) == NodeLeaseState::Expired,
            HeadMoved,
            "the lease of the branch's owner {owner_address} has not expired"
        );
    }
    // The new owner's first renewal may arrive after another node's lookup.
    leases.renew_lease(address, NodeCondition::Recovering);
    admit_and_append(&node, &partition, append, AdmissionMode::Wait).await
}
