//! `openraft`'s outgoing requests.

use std::{
    collections::VecDeque,
    pin::Pin,
    sync::{Arc, atomic::Ordering},
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::Bytes;
use futures_util::{
    FutureExt, Stream, StreamExt,
    future::BoxFuture,
    stream::{self, BoxStream},
};
use openraft::{
    BasicNode, RaftNetworkFactory, RaftNetworkV2,
    errors::{RPCError, ReplicationClosed, StreamingError, Unreachable},
    network::RPCOption,
    raft::{
        AppendEntriesRequest, AppendResult, SnapshotResponse, TransferLeaderRequest,
        TransferLeaderResponse, VoteRequest, VoteResponse,
    },
    type_config::alias,
};
use pagefork_platform::AlignedBuffer;
use pagefork_protocol::Request;
use pagefork_rpc::RpcClient;
use pagefork_types::{Error, Result, error};
use tokio::time::{self, Instant, Sleep};

use crate::{
    background_io::BACKGROUND_CHUNK_BYTES,
    messages::{AppendEntries, ReplicaKey, RequestVote, SendSnapshotChunk, TransferLeadership},
    raft_types::{LogId, RaftTypes, ReplicaId, Vote},
    replica::{Replica, follower_pacing::DelayedEntries},
    snapshot_store::SnapshotFile,
    wal::is_corrupt,
};

const ELECTION_REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
/// A peer stores its vote before it responds.
const VOTE_TIMEOUT: Duration = Duration::from_secs(30);
/// The limits on one follower's unacknowledged appends.
const MAX_PIPELINED_BYTES: usize = 8 * 1024 * 1024;
const MAX_PIPELINED_REQUESTS: usize = 64;
/// A busy follower learns of commits only after one to two times this, or after this many bytes. The
/// entries that it then applies together share their misses in the CPU's cache.
const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(30);
const MAX_UNANNOUNCED_BYTES: usize = 4 * 1024 * 1024;

type RaftResult<T> = Result<T, RPCError<RaftTypes>>;

fn convert_error(error: Error) -> RPCError<RaftTypes> {
    RPCError::Unreachable(Unreachable::new(&error))
}

pub(crate) struct NetworkFactory(pub Arc<Replica>);

impl RaftNetworkFactory<RaftTypes> for NetworkFactory {
    type Network = Peer;

    async fn new_client(&mut self, replica_id: ReplicaId, node: &BasicNode) -> Peer {
        Peer {
            replica: self.0.clone(),
            target: ReplicaKey { group_id: self.0.group_id, replica_id },
            address: node.addr.clone(),
            append_rpc: self.0.node.append_rpc.clone(),
        }
    }

    /// Heartbeats do not queue behind entries.
    async fn new_heartbeat_client(&mut self, replica_id: ReplicaId, node: &BasicNode) -> Peer {
        Peer {
            append_rpc: self.0.node.control_rpc.clone(),
            ..self.new_client(replica_id, node).await
        }
    }
}

pub(crate) struct Peer {
    replica: Arc<Replica>,
    target: ReplicaKey,
    address: String,
    append_rpc: RpcClient,
}

impl Peer {
    /// Has no timeout: the RPC client fails the request when the peer stops responding.
    fn send_append(
        &self,
        request: AppendEntriesRequest<RaftTypes>,
    ) -> BoxFuture<'_, RaftResult<AppendResult<RaftTypes>>> {
        let generations = match self.replica.get_entry_generations(request.vote.leader_id.term) {
            Ok(generations) => generations,
            Err(error) => return Box::pin(std::future::ready(Err(convert_error(error)))),
        };
        let generation = generations.get_generation(self.target.replica_id);
        let request = AppendEntries { target: self.target, generations, request };
        let sent_at = Instant::now();
        let response = self.append_rpc.send_request(&self.address, &request);
        Box::pin(async move {
            let (result, peer_time, is_space_low) = response.await.map_err(convert_error)?;
            self.replica.low_space_peers.record_report(self.target.replica_id, is_space_low);
            self.replica.record_peer_time(self.target.replica_id, peer_time, sent_at);
            Ok(self
                .replica
                .unwrap_checked_response(self.target.replica_id, generation, result)
                .map_err(convert_error)?
                .into())
        })
    }

    async fn call_peer<R: Request>(&self, request: R) -> RaftResult<R::Response> {
        let rpc = &self.replica.node.control_rpc;
        rpc.call(&self.address, &request, ELECTION_REQUEST_TIMEOUT).await.map_err(convert_error)
    }

    async fn request_vote(
        &self,
        request: VoteRequest<RaftTypes>,
        is_pre_vote: bool,
    ) -> RaftResult<VoteResponse<RaftTypes>> {
        let generations = match is_pre_vote {
            true => {
                self.replica.check_pre_vote_allowed().map_err(convert_error)?;
                self.replica.log.get_generations()
            }
            false => self
                .replica
                .get_vote_generations(request.vote.leader_id.term)
                .map_err(convert_error)?,
        };
        let generation = generations.get_generation(self.target.replica_id);
        let request = RequestVote { target: self.target, generations, request, is_pre_vote };
        let timeout = if is_pre_vote { ELECTION_REQUEST_TIMEOUT } else { VOTE_TIMEOUT };
        let response = self.replica.node.control_rpc.call(&self.address, &request, timeout).await;
        self.replica
            .unwrap_checked_response(
                self.target.replica_id,
                generation,
                response.map_err(convert_error)?,
            )
            .map_err(convert_error)
    }

    async fn send_snapshot(
        &self,
        vote: Vote,
        snapshot: SnapshotFile,
    ) -> Result<SnapshotResponse<RaftTypes>> {
        let node = &self.replica.node;
        let transfer_id = node.environment.random.generate_u64();
        let (mut response, mut generation) = (None, 0);
        for offset in (0..snapshot.length).step_by(BACKGROUND_CHUNK_BYTES) {
            let length = (snapshot.length - offset).min(BACKGROUND_CHUNK_BYTES as u64);
            let file = snapshot.file.clone();
            let read = move || {
                let mut buffer = AlignedBuffer::new(length as usize);
                file.read_exact_at(&mut buffer, offset).map(|()| Bytes::copy_from_slice(&buffer))
            };
            let bytes = (node.environment.run_bulk_blocking(read).await)
                .map_err(|cause| error!(Corrupt, "cannot read the snapshot: {cause}"))?;
            let generations = self.replica.get_entry_generations(vote.leader_id.term)?;
            generation = generations.get_generation(self.target.replica_id);
            let installation = (offset + length == snapshot.length)
                .then(|| (vote, generations, snapshot.meta.clone()));
            let chunk =
                SendSnapshotChunk { target: self.target, transfer_id, offset, bytes, installation };
            response = node.snapshot_rpc.send_request(&self.address, &chunk).await?;
        }
        let response = response.ok_or_else(|| {
            error!(Internal, "node {} did not install the snapshot", self.address)
        })?;
        self.replica.unwrap_checked_response(self.target.replica_id, generation, response)
    }
}

struct PendingAppend<'a> {
    response: BoxFuture<'a, RaftResult<AppendResult<RaftTypes>>>,
    size: usize,
    send_time: Instant,
}

/// Sends appends without waiting for earlier responses, and yields the responses in order.
struct AppendPipeline<'a, S> {
    peer: &'a Peer,
    /// Absent once it has ended.
    requests: Option<S>,
    responses: VecDeque<PendingAppend<'a>>,
    delayed_entries: DelayedEntries,
    send_timer: Pin<Box<Sleep>>,
    pipelined_bytes: usize,
    last_queued_log_id: Option<LogId>,
    announced_commit: Option<LogId>,
    next_announcement_time: Instant,
    unannounced_bytes: usize,
}

impl<S: Stream<Item = AppendEntriesRequest<RaftTypes>> + Unpin> AppendPipeline<'_, S> {
    fn poll_response(
        &mut self,
        context: &mut Context<'_>,
    ) -> Poll<Option<RaftResult<AppendResult<RaftTypes>>>> {
        while self.pipelined_bytes < MAX_PIPELINED_BYTES
            && self.responses.len() < MAX_PIPELINED_REQUESTS
            && let Some(requests) = &mut self.requests
            && let Poll::Ready(request) = requests.poll_next_unpin(context)
        {
            match request {
                Some(request) => self.queue_request(request),
                None => self.requests = None,
            }
        }
        self.poll_delayed_entries(context);
        let Some(PendingAppend { response, size, send_time }) = self.responses.front_mut() else {
            return if self.requests.is_some() { Poll::Pending } else { Poll::Ready(None) };
        };
        let response = ready!(response.poll_unpin(context));
        self.pipelined_bytes -= *size;
        self.delayed_entries.record_response_time(send_time.elapsed());
        self.responses.pop_front();
        Poll::Ready(Some(response))
    }

    /// Skips a request that only announces a commit. A later entry or heartbeat announces it too,
    /// and no client waits for a follower to apply.
    fn queue_request(&mut self, request: AppendEntriesRequest<RaftTypes>) {
        self.delayed_entries.record_commit(request.leader_commit);
        let last_log_id = request.last_log_id();
        if request.entries.is_empty()
            && last_log_id.is_some()
            && last_log_id == self.last_queued_log_id
        {
            return;
        }
        self.last_queued_log_id = last_log_id;
        if !self.delayed_entries.can_merge(&request) {
            self.send_delayed_entries();
        }
        let is_delayed = !request.entries.is_empty()
            && self.peer.replica.follower_pacing.is_delayed(self.peer.target.replica_id);
        self.delayed_entries.add_request(request, Instant::now());
        if !is_delayed || self.delayed_entries.is_full() {
            self.send_delayed_entries();
        }
    }

    /// Sends the delayed entries if they are due, and otherwise sets the timer.
    fn poll_delayed_entries(&mut self, context: &mut Context<'_>) {
        let Some(send_time) = self.delayed_entries.get_send_time() else { return };
        if self.send_timer.deadline() != send_time {
            self.send_timer.as_mut().reset(send_time);
        }
        if self.requests.is_some() && self.send_timer.poll_unpin(context).is_pending() {
            return;
        }
        let Peer { replica, target, .. } = self.peer;
        // A follower with an unanswered request may be the slower one.
        if self.delayed_entries.get_commit_deadline().is_some_and(|time| time <= Instant::now())
            && self.responses.is_empty()
            && let Some(membership) = replica.get_active_membership()
            && membership.voter_ids().any(|id| id == target.replica_id)
        {
            let voter_count = membership.voter_ids().count();
            replica.follower_pacing.promote_follower(target.replica_id, voter_count);
        }
        self.send_delayed_entries();
    }

    fn send_delayed_entries(&mut self) {
        let Some((mut request, size)) = self.delayed_entries.take_request() else { return };
        self.pipelined_bytes += size;
        self.unannounced_bytes += size;
        let now = Instant::now();
        if now >= self.next_announcement_time || self.unannounced_bytes > MAX_UNANNOUNCED_BYTES {
            // Followers that apply at different times do not delay the same entry.
            let random_share = self.peer.replica.node.environment.random.generate_u64() as u8;
            let jitter = ANNOUNCEMENT_INTERVAL * u32::from(random_share) / 256;
            self.next_announcement_time = now + ANNOUNCEMENT_INTERVAL + jitter;
            (self.announced_commit, self.unannounced_bytes) = (request.leader_commit, 0);
        }
        request.leader_commit = self.announced_commit;
        let response = self.peer.send_append(request);
        self.responses.push_back(PendingAppend { response, size, send_time: now });
    }
}

impl RaftNetworkV2<RaftTypes> for Peer {
    type SnapshotData = SnapshotFile;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<RaftTypes>,
        _: RPCOption,
    ) -> RaftResult<AppendResult<RaftTypes>> {
        self.send_append(request).await
    }

    fn stream_append<'s, S>(
        &'s mut self,
        requests: S,
        _: RPCOption,
    ) -> BoxFuture<'s, RaftResult<BoxStream<'s, RaftResult<AppendResult<RaftTypes>>>>>
    where
        S: Stream<Item = AppendEntriesRequest<RaftTypes>> + Send + Unpin + 'static,
    {
        let mut pipeline = AppendPipeline {
            peer: self,
            requests: Some(requests),
            responses: VecDeque::new(),
            delayed_entries: DelayedEntries::default(),
            send_timer: Box::pin(time::sleep(Duration::ZERO)),
            pipelined_bytes: 0,
            last_queued_log_id: None,
            announced_commit: None,
            next_announcement_time: Instant::now(),
            unannounced_bytes: 0,
        };
        let replica_id = self.target.replica_id;
        let mut cancelled_followers = self.replica.cancelled_followers.subscribe();
        let mut cancellation = Box::pin(
            async move {
                while cancelled_followers.changed().await.is_ok()
                    && !cancelled_followers.borrow().contains(&replica_id)
                {}
                convert_error(error!(Unavailable, "replica_id={replica_id} lags behind the WAL"))
            }
            .fuse(),
        );
        let responses = stream::poll_fn(move |context| match cancellation.poll_unpin(context) {
            Poll::Ready(error) => Poll::Ready(Some(Err(error))),
            Poll::Pending => pipeline.poll_response(context),
        });
        Box::pin(async { Ok(responses.boxed()) })
    }

    async fn vote(
        &mut self,
        request: VoteRequest<RaftTypes>,
        _: RPCOption,
    ) -> RaftResult<VoteResponse<RaftTypes>> {
        self.request_vote(request, false).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<RaftTypes>,
        _: RPCOption,
    ) -> RaftResult<VoteResponse<RaftTypes>> {
        self.request_vote(request, true).await
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<RaftTypes>,
        _: RPCOption,
    ) -> RaftResult<TransferLeaderResponse<RaftTypes>> {
        self.call_peer(TransferLeadership { target: self.target, request }).await
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: alias::SnapshotOf<RaftTypes, SnapshotFile>,
        cancellation: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<RaftTypes>, StreamingError<RaftTypes>> {
        tokio::select! {
            biased;
            reason = cancellation => Err(reason.into()),
            result = self.send_snapshot(vote, snapshot.snapshot) => result.map_err(|error| {
                if is_corrupt(&error) {
                    self.replica.snapshots.needs_rebuild.store(true, Ordering::Relaxed);
                }
                convert_error(error).into()
            }),
        }
    }
}
