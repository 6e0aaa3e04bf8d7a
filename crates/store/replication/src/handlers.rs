//! Answers the requests of other replicas.

use std::sync::Arc;

use futures_util::TryFutureExt;
use openraft::raft::{SnapshotResponse, TransferLeaderResponse, VoteResponse};
use pagefork_rpc::Router;
use pagefork_types::{Result, Timestamp, ensure, error};
use tokio::{sync::oneshot, time::Instant};

use crate::{
    generations::CheckedResponse,
    group_state::ResetRequest,
    group_status::DISK_PROBE_TIMEOUT,
    messages::{
        AppendEntries, AppendResponse, CheckRemoval, CountReachablePeers, GetReplicaStatus,
        GetTerm, GetTime, ProbeDisk, ProbeLatency, RecordGeneration, ReplicaKey, RequestVote,
        ResetReplica, SendSnapshotChunk, TransferLeadership, Trust,
    },
    open_groups::OpenGroups,
    raft_types::{RaftTypes, ReplicaId},
    replica::{Replica, convert_raft_error},
    snapshot_store::RECEIVING_EXTENSION,
};

pub(crate) fn add_routes(router: &mut Router, groups: &Arc<OpenGroups>) {
    router.add_inline_route(groups.clone(), append_entries);
    router.add_route(groups.clone(), request_vote);
    router.add_route(groups.clone(), transfer_leadership);
    router.add_route(groups.clone(), receive_snapshot_chunk);
    router.add_route(groups.clone(), reset_replica);
    router.add_inline_route(groups.clone(), async |groups, GetTerm(target)| {
        let replica = groups.get_group(target.group_id)?.get_replica()?;
        ensure!(
            replica.get_trust() == Trust::Verified
                && replica.get_confirmation_id(replica.id) == target.replica_id,
            Unavailable,
            "the follower {target:?} is not on this node, or has not caught up"
        );
        Ok(replica.log.get_term())
    });
    router.add_route(groups.clone(), async |groups, GetTime(target)| {
        Ok(get_replica(&groups, target)?.node.environment.clock.get_time())
    });
    router.add_route(groups.clone(), async |groups, ProbeDisk(target)| {
        let wal = get_replica(&groups, target)?.node.wal.clone();
        // The timeout keeps the requests to a stalled disk from accumulating.
        (tokio::time::timeout(DISK_PROBE_TIMEOUT, wal.probe_disk()).await).map_err(|_| {
            error!(Unavailable, "the WAL was not synced within {DISK_PROBE_TIMEOUT:?}")
        })
    });
    router.add_route(groups.clone(), async |groups, ProbeLatency { group_ids }| {
        let estimate_latency = |group_id| {
            let replica = groups.get_group(group_id).ok()?.get_replica().ok()?;
            Some((group_id, replica.estimate_leader_latency()?))
        };
        Ok(group_ids.into_iter().filter_map(estimate_latency).collect())
    });
    router.add_route(groups.clone(), async |groups, request: CountReachablePeers| {
        Ok(groups.get_group(request.group_id)?.node.count_reachable_peers(&request.addresses).await)
    });
    router.add_route(groups.clone(), async |groups, request: GetReplicaStatus| {
        let group = groups.request_group(request.group_id)?;
        if request.leader_address.is_some() {
            *group.leader_hint.write() = request.leader_address;
        }
        group.get_status()
    });
    router.add_route(groups.clone(), async |groups, CheckRemoval(key)| {
        let (membership, proof) = groups.get_group(key.group_id)?.confirm_membership().await?;
        // The initial membership has removed no replica.
        let is_initial = proof.membership_log_id.is_none_or(|log_id| log_id.index == 0);
        Ok((!is_initial && membership.get_node(&key.replica_id).is_none()).then_some(proof))
    });
    router.add_route(groups.clone(), async |groups, request: RecordGeneration| {
        let replica = get_replica(&groups, request.target)?;
        replica.record_generation(request.replica_id, request.generation).await
    });
}

fn get_replica(groups: &OpenGroups, target: ReplicaKey) -> Result<Arc<Replica>> {
    let replica = groups.get_group(target.group_id)?.get_replica()?;
    ensure!(replica.id == target.replica_id, Unavailable, "{target:?} is not on this node");
    Ok(replica)
}

fn get_verified_replica(groups: &OpenGroups, target: ReplicaKey) -> Result<Arc<Replica>> {
    let replica = get_replica(groups, target)?;
    ensure!(replica.get_trust() == Trust::Verified, Unavailable, "{target:?} has not caught up");
    Ok(replica)
}

async fn append_entries(
    groups: Arc<OpenGroups>,
    AppendEntries { target, generations, request }: AppendEntries,
) -> Result<(CheckedResponse<AppendResponse>, Timestamp, bool)> {
    let replica = get_replica(&groups, target)?;
    if !request.entries.is_empty() {
        replica.node.wal.check_writable()?;
    }
    let raft = replica.get_raft()?;
    // A cooperative yield before the request reaches Raft would let the next request overtake it.
    let append =
        tokio::task::unconstrained(raft.append_entries(request)).map_err(convert_raft_error);
    Ok((
        replica.handle_checked_request(&generations, append).await?.map(AppendResponse::from),
        replica.node.environment.clock.get_time(),
        replica.node.is_space_low(),
    ))
}

async fn request_vote(
    groups: Arc<OpenGroups>,
    RequestVote { target, generations, request, is_pre_vote }: RequestVote,
) -> Result<CheckedResponse<VoteResponse<RaftTypes>>> {
    let replica = get_replica(&groups, target)?;
    let raft = replica.get_raft()?;
    let fence = *replica.fence.lock();
    ensure!(
        request.last_log_id >= fence,
        Unavailable,
        "{target:?} may have acknowledged entries up to {fence:?}, which the candidate lacks"
    );
    if is_pre_vote {
        replica.check_pre_vote_allowed()?;
    }
    let vote =
        async { if is_pre_vote { raft.pre_vote(request).await } else { raft.vote(request).await } };
    replica.handle_checked_request(&generations, vote.map_err(convert_raft_error)).await
}

async fn transfer_leadership(
    groups: Arc<OpenGroups>,
    TransferLeadership { target, request }: TransferLeadership,
) -> Result<TransferLeaderResponse<RaftTypes>> {
    let raft = get_verified_replica(&groups, target)?.get_raft()?;
    raft.handle_transfer_leader(request).await.map_err(convert_raft_error)
}

async fn receive_snapshot_chunk(
    groups: Arc<OpenGroups>,
    chunk: SendSnapshotChunk,
) -> Result<Option<CheckedResponse<SnapshotResponse<RaftTypes>>>> {
    let replica = get_replica(&groups, chunk.target)?;
    let mut incoming_snapshot = replica.incoming_snapshot.lock().await;
    let (raft, snapshots) = (replica.get_raft()?, &replica.snapshots);
    *snapshots.last_chunk_time.lock() = Some(Instant::now());
    if chunk.offset == 0 {
        incoming_snapshot.take();
        *incoming_snapshot =
            Some((chunk.transfer_id, snapshots.create_partial(RECEIVING_EXTENSION).await?));
    }
    let (transfer_id, mut partial) = incoming_snapshot
        .take_if(|(id, partial)| *id == chunk.transfer_id && partial.length == chunk.offset)
        .ok_or_else(|| error!(Unavailable, "no snapshot transfer is at offset {}", chunk.offset))?;
    snapshots.append_bytes(&mut partial, &chunk.bytes).await?;
    let Some((vote, generations, meta)) = chunk.installation else {
        *incoming_snapshot = Some((transfer_id, partial));
        return Ok(None);
    };
    let snapshot = snapshots.sync_partial(partial, meta).await?;
    snapshots.read_content(snapshot.file.clone()).await?;
    let install = raft.install_full_snapshot(vote, snapshot.into()).map_err(convert_raft_error);
    replica.handle_checked_request(&generations, install).await.map(Some)
}

async fn reset_replica(
    groups: Arc<OpenGroups>,
    ResetReplica { target: key, proof, expected_last_log_id }: ResetReplica,
) -> Result<ReplicaId> {
    let group = groups.get_group(key.group_id)?;
    let replica = get_replica(&groups, key)?;
    replica.check_removal_proof(&proof)?;
    ensure!(
        replica.log.get_last_log_id() == expected_last_log_id,
        Unavailable,
        "the log of {key:?} no longer ends at {expected_last_log_id:?}"
    );
    // The node's own member list is not consulted: a new controller learns it only from the group.
    let (responder, receiver) = oneshot::channel();
    // A full channel drops the responder, which fails this request.
    let _ = group.reset_requests.try_send(ResetRequest {
        replica_id: key.replica_id,
        proof,
        responder,
    });
    receiver.await.map_err(|_| error!(Unavailable, "{key:?} is not on this node, or is busy"))
}
