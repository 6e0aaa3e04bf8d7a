//! A group's public handle.

use std::sync::Arc;

use pagefork_protocol::confirmation::Confirmation;
use pagefork_types::{Result, Timestamp, error};
use tokio::sync::watch;

use crate::{
    StateMachine, group_state::RequiredPeers, proposals::Proposer, raft_types::get_address,
};

/// One replicated state machine.
///
/// After `NotLeader`, `Unavailable`, `StorageFull` or `TooLarge`, a command is certainly not applied.
/// Every other failure is `OutcomeUnknown`.
pub struct Group<S: StateMachine> {
    pub(crate) proposer: Arc<Proposer<S>>,
}

impl<S: StateMachine> Clone for Group<S> {
    fn clone(&self) -> Self {
        Self { proposer: self.proposer.clone() }
    }
}

impl<S: StateMachine> Group<S> {
    /// Queues `command` before it returns, so commands that are applied are applied in call order.
    /// The future resolves once this node has applied it. Dropping the future does not withdraw it.
    pub fn propose(
        &self,
        command: S::Command,
    ) -> impl Future<Output = Result<S::Output>> + Send + use<S> {
        let receiver = self.proposer.queue_command(command);
        async move { receiver?.await.map_err(|_| error!(OutcomeUnknown, "the node is shutting down"))? }
    }

    /// After success, the state machine reflects every command that was acknowledged before the call.
    pub async fn confirm_leadership(&self) -> Result<()> {
        self.proposer.group.confirm_leadership().await
    }

    /// Like [`Self::confirm_leadership`], but asks no other node if the followers in `confirmation_ids` suffice.
    pub async fn confirm_with_followers(&self, confirmation_ids: &[u64]) -> Result<Confirmation> {
        self.proposer.group.confirm_with_followers(confirmation_ids).await
    }

    /// Fails as the proposal of a command without `StateMachine::may_use_disk_reserve` would.
    pub fn check_disk_space(&self) -> Result<()> {
        self.proposer.group.check_disk_space()
    }

    /// Reports this node's belief without asking any other.
    pub fn check_leadership(&self) -> Result<()> {
        self.proposer.group.get_leader_term().map(drop)
    }

    /// Holds the term while this node is leader, has applied its first entry and hears from a quorum.
    /// A term has one leader, and the same term can return after `None`.
    pub fn subscribe_to_leadership(&self) -> watch::Receiver<Option<u64>> {
        self.proposer.group.leadership.subscribe()
    }

    /// Makes this node, while it leads, hand the group to a voter that reaches more of `peers`, and not
    /// to a preferred member that reaches fewer.
    pub fn set_required_peers(&self, peers: RequiredPeers) {
        *self.proposer.group.required_peers.lock() = peers;
    }

    /// Returns a time that has passed, unless a majority's wall clocks are wrong. It is zero while the
    /// node knows too few of them.
    pub fn get_quorum_time(&self) -> Timestamp {
        self.proposer.group.get_time_bounds().earliest
    }

    /// Returns a time between the call and its return, as for an entry. Waits, or fails with `Unavailable`,
    /// while the clocks disagree.
    pub async fn wait_for_current_time(&self) -> Result<Timestamp> {
        self.proposer.group.wait_for_entry_time().await
    }

    /// Returns the addresses of the voters that this node knows of, sorted. They differ from the
    /// group's member list until the group has converged on it.
    pub fn list_voters(&self) -> Vec<String> {
        let replica = self.proposer.group.get_replica().ok();
        let Some(membership) = replica.and_then(|replica| replica.get_active_membership()) else {
            return Vec::new();
        };
        let get_voter_address = |id| Some(get_address(membership.membership(), id)?.to_owned());
        let mut addresses: Vec<_> = membership.voter_ids().filter_map(get_voter_address).collect();
        addresses.sort();
        addresses
    }
}
