//! Receives the writes that other nodes forward to this one.

use std::time::Duration;

use pagefork_protocol::forwarding::{
    ForwardWrite, ForwardedReply, ProbeCommitter, StopForwardedWrite,
};
use pagefork_rpc::Router;
use pagefork_types::{Error, ErrorCode, NodeId, Result, error};
use tokio::{
    sync::oneshot,
    time::{self, Instant},
};

use crate::{BranchAddress, Client};

/// Only its sender checks a write's token for expiry, so the write ends when that node has been silent for this long.
const SENDER_TIMEOUT: Duration = Duration::from_secs(2);

/// Removes a write from `Forwarding::running_writes`.
struct RunningWrite {
    client: Client,
    request_key: (u64, u64),
}

impl RunningWrite {
    async fn wait_for_silence(&self, sender_id: NodeId) {
        let mut contact_time = Some(Instant::now());
        while let Some(time) = contact_time.filter(|time| time.elapsed() < SENDER_TIMEOUT) {
            time::sleep_until(time + SENDER_TIMEOUT).await;
            contact_time = self.client.0.forwarding.probe_times.lock().get(&sender_id).copied();
        }
    }
}

impl Drop for RunningWrite {
    fn drop(&mut self) {
        self.client.0.forwarding.running_writes.lock().remove(&self.request_key);
    }
}

impl Client {
    /// Lets the node at `node_address`, which is this one, forward writes and be their committer.
    ///
    /// `run_write` must pass the write's ID and result to [`crate::CommitBuilder::set_forwarded_result`], and may
    /// fail only if that commit may be applied. Its future is dropped when the sender stops waiting or fails.
    pub fn enable_forwarding<F: Future<Output = Result<ForwardedReply>> + Send + 'static>(
        &self,
        node_address: String,
        router: &mut Router,
        run_write: impl Fn(BranchAddress, ForwardWrite) -> F + Send + Sync + 'static,
    ) {
        self.0.forwarding.node_address.get_or_init(|| node_address);
        router.add_inline_route(self.clone(), move |client, write: ForwardWrite| {
            let request_id = write.id.request_id;
            let request_key = (request_id.client_id, request_id.sequence_number);
            let ForwardWrite { tenant_id, principal, sender_id, .. } = write;
            let branch = BranchAddress { tenant_id, principal, name: write.branch.clone() };
            let reply = client.find_immediate_reply(&branch, &write);
            let execution = reply.map_or_else(|| Ok(run_write(branch, write)), Err);
            let (stop_sender, stop_receiver) = oneshot::channel();
            client.0.forwarding.running_writes.lock().insert(request_key, stop_sender);
            let running_write = RunningWrite { client, request_key };
            async move {
                let execution = match execution {
                    Ok(execution) => execution,
                    Err(reply) => return Ok(reply),
                };
                tokio::select! {
                    biased;
                    _ = stop_receiver => Err(error!(OutcomeUnknown, "the write was stopped")),
                    () = running_write.wait_for_silence(sender_id) => {
                        Err(error!(OutcomeUnknown, "the write's sender was silent for {SENDER_TIMEOUT:?}"))
                    }
                    // `Unavailable` would mean that the request was not sent.
                    result = execution => {
                        result.map_err(|cause| Error::new(ErrorCode::OutcomeUnknown, cause.message))
                    }
                }
            }
        });
        router.add_route(self.clone(), async |client: Self, ProbeCommitter { sender_id }| {
            client.0.forwarding.probe_times.lock().insert(sender_id, Instant::now());
            Ok(())
        });
        router.add_route(self.clone(), async |client: Self, StopForwardedWrite(request_id)| {
            let request_key = (request_id.client_id, request_id.sequence_number);
            client.0.forwarding.running_writes.lock().remove(&request_key);
            Ok(())
        });
    }

    fn find_immediate_reply(
        &self,
        branch: &BranchAddress,
        write: &ForwardWrite,
    ) -> Option<ForwardedReply> {
        self.find_obstacle(branch, write).or_else(|| {
            let queue = self.0.write_queues.get_queue(branch);
            let is_main_writer = queue.route.lock().count_forwarded_write(write.sender_id);
            is_main_writer.then_some(ForwardedReply::HandedOver)
        })
    }

    /// Returns the reply to `write` if this node should not make another attempt to commit it.
    pub fn find_obstacle(
        &self,
        branch: &BranchAddress,
        write: &ForwardWrite,
    ) -> Option<ForwardedReply> {
        let committer_id = self.0.write_queues.get_queue(branch).route.lock().get_committer_id();
        if let Some(committer_id) = committer_id {
            Some(ForwardedReply::Redirected(committer_id))
        } else if !self.is_log_reachable() || !self.is_storage_reachable() {
            Some(ForwardedReply::HandedOver)
        } else {
            let has_moved = self.locate_tenant(write.tenant_id) != write.id.partition_id;
            has_moved.then_some(ForwardedReply::Refused)
        }
    }
}
