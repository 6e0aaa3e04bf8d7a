//! Commits for a branch's owner, and recognizes its commit after the log has forgotten the request's outcome.
//!
//! Invariant: at most one change has an unknown outcome, and no other is sent meanwhile. Only the owner commits to an
//! owned branch, so a head that has moved under a valid claim is that change.

use pagefork_protocol::{
    ownership::OwnershipClaim,
    tenant::{Position, Principal, TimelineAttributes},
};
use pagefork_types::{ErrorCode, Result, ensure};

use crate::{BranchAddress, Client, CommitBuilder, Snapshot};

/// `Id` identifies a change, whose attempts must all write the same pages.
pub struct OwnerWriter<Id> {
    client: Client,
    claim: OwnershipClaim,
    branch: BranchAddress,
    unresolved_id: Option<Id>,
}

impl<Id: PartialEq> OwnerWriter<Id> {
    pub fn new(client: Client, claim: OwnershipClaim, branch_name: String) -> Self {
        let (tenant_id, principal) = (claim.tenant_id, Principal::Admin);
        let branch = BranchAddress { tenant_id, principal, name: branch_name };
        Self { client, claim, branch, unresolved_id: None }
    }

    /// After `OutcomeUnknown`, the caller repeats `change_id` on the same base. Until that succeeds, every other change
    /// fails with `Unavailable`.
    pub async fn commit_change(
        &mut self,
        change_id: Id,
        builder: CommitBuilder,
        attributes: TimelineAttributes,
    ) -> Result<Snapshot> {
        ensure!(
            self.unresolved_id.as_ref().is_none_or(|id| *id == change_id),
            Unavailable,
            "the outcome of the owner's previous commit is unknown"
        );
        let head = match builder.commit(attributes, None).await {
            Err(error) if error.code == ErrorCode::OutcomeUnknown => {
                self.unresolved_id = Some(change_id);
                return Err(error);
            }
            Err(error) if error.code == ErrorCode::HeadMoved && self.unresolved_id.is_some() => {
                self.open_owned_head().await?.ok_or(error)?
            }
            result => result?,
        };
        self.unresolved_id = None;
        Ok(head)
    }

    /// Returns `None` if the claim has ended. It never becomes valid again, so a check after the lookup suffices.
    async fn open_owned_head(&self) -> Result<Option<Snapshot>> {
        let head = self.client.open_snapshot(&self.branch, Position::Head).await;
        let is_owner = self.client.check_ownership(vec![self.claim]).await?[0];
        is_owner.then_some(head).transpose()
    }
}
