//! Refuses a commit that arrives long after its token's revocation, because a network or a queue has delayed it.
//!
//! The catalog refuses a record whose principal the tenant has revoked. It knows neither the cluster's keys, nor the
//! tokens whose transactions are in a commit of a PostgreSQL branch's owner. So the leader checks those.
//!
//! Invariant: no commit is proposed with a token that this node has known as revoked for 4.75 s.

use std::cell::LazyCell;

use pagefork_catalog::RecordCommand;
use pagefork_protocol::{
    record::{ForwardedGroup, Record},
    revocations::TokenIdentity,
    tenant::{Principal, TokenScope},
};
use pagefork_types::{TokenId, error};

use crate::{node::LogNode, partition::Partition};

/// Changes `command` so that the catalog rejects its commits of revoked tokens. It directly precedes the proposal.
/// Only the catalog may refuse a record, because an earlier copy may have been applied.
pub(crate) fn fence_revoked_commits(
    node: &LogNode,
    partition: &Partition,
    command: &mut RecordCommand,
    author_tokens: &[TokenIdentity],
) {
    let RecordCommand { tenant_id, principal, ref mut record, .. } = *command;
    // The first time is zero while the node knows too few clocks.
    let now = LazyCell::new(|| {
        partition.group.get_quorum_time().max(partition.machine.0.read().catalog.get_time())
    });
    let has_ended = |principal| {
        let token = author_tokens.iter().find(|token| token.principal == principal);
        node.delayed_keys.is_revoked(principal, token.map(|token| token.key_id), *now)
    };
    let is_author_revoked = |&TokenIdentity { principal, key_id }: &TokenIdentity| {
        let (now, state) = (*now, partition.machine.0.read());
        let is_revoked = (state.catalog.get_tenant(tenant_id))
            .is_some_and(|tenant| tenant.capture_tokens().is_revoked(principal));
        (is_revoked && !state.recent_revocations.is_in_grace_period(tenant_id, principal, now))
            || node.delayed_keys.is_revoked(principal, Some(key_id), now)
    };
    match record {
        Record::Commit(_)
            if has_ended(principal)
                || (principal == Principal::Admin
                    && author_tokens.iter().any(is_author_revoked)) =>
        {
            let error = error!(
                Unauthenticated,
                "a commit was discarded, because it arrived after its token's revocation"
            );
            *record = Record::StoreOutcome(Err(error).into());
        }
        // The group's earlier commits must apply, so this one only loses its permission to write.
        Record::CommitGroup(commits) | Record::ForwardedGroup(ForwardedGroup { commits, .. }) => {
            for (principal, _) in commits.iter_mut().filter(|(principal, _)| has_ended(*principal))
            {
                *principal = Principal::Token { id: TokenId(0), scope: TokenScope::Read(None) };
            }
        }
        _ => {}
    }
}
