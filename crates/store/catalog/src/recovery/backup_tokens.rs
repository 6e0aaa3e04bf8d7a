//! Exports a tenant's tokens and revocations to a backup, and installs them in a restored tenant.

use std::ops::Bound;

use pagefork_protocol::{
    backup::{
        BranchIdentity, ExportTokens, MAX_TOKENS_PER_MESSAGE, TenantTokens, TokenOrigin,
        compute_checksum,
    },
    record::RecordOutcome,
};
use pagefork_types::{Result, Timestamp, ensure};

use crate::Tenant;

impl Tenant {
    pub fn get_token_origins(&self) -> &[TokenOrigin] {
        &self.token_origins
    }

    pub fn export_tokens(&self, request: &ExportTokens) -> TenantTokens {
        let start = request.last_revoked_id.map_or(Bound::Unbounded, Bound::Excluded);
        let revoked_ids = self.tokens.get_revoked_ids().range((start, Bound::Unbounded));
        let listed_tokens =
            self.token_list.list_tokens(request.last_listed_id, Timestamp::default());
        TenantTokens {
            min_generation: self.tokens.get_generation(),
            issuing_generation: self.tokens.get_issuing_generation(self.get_origin()),
            origins: self.token_origins.clone(),
            revoked_ids: revoked_ids.take(MAX_TOKENS_PER_MESSAGE).copied().collect(),
            listed_tokens: listed_tokens.take(MAX_TOKENS_PER_MESSAGE).cloned().collect(),
        }
    }

    /// Takes time proportional to the number of listed and revoked tokens.
    pub(crate) fn compute_token_checksum(&self) -> u64 {
        let listed_tokens = self.token_list.list_tokens(None, Timestamp::default());
        compute_checksum(
            &(self.tokens.get_generation(), self.tokens.get_revoked_ids()),
            listed_tokens.map(|token| token.id),
        )
    }

    pub(super) fn restore_tokens(&mut self, tokens: TenantTokens) -> Result<RecordOutcome> {
        let token_count = tokens.revoked_ids.len().max(tokens.listed_tokens.len());
        ensure!(
            token_count <= MAX_TOKENS_PER_MESSAGE,
            TooLarge,
            "token_count={token_count} exceeds {MAX_TOKENS_PER_MESSAGE}"
        );
        self.tokens.restore_generation(
            tokens.min_generation,
            tokens.issuing_generation != tokens.min_generation,
        );
        self.token_origins = tokens.origins;
        tokens.revoked_ids.into_iter().for_each(|id| self.tokens.revoke_token(id));
        tokens.listed_tokens.into_iter().for_each(|token| self.token_list.insert_token(token));
        Ok(RecordOutcome::Done)
    }

    pub(super) fn restore_identities(
        &mut self,
        identities: &[BranchIdentity],
    ) -> Result<RecordOutcome> {
        self.check_branches_exist(identities.iter().map(|identity| identity.timeline_id))?;
        for &BranchIdentity { timeline_id, id, creator_id, run_id } in identities {
            let branch = self.timelines.get_timeline_mut(timeline_id).branch.as_mut();
            let branch = branch.expect("the timeline has a branch");
            self.run_forks.remove(&std::mem::replace(&mut branch.id, id));
            branch.creator = creator_id.map(|id| id.0).into();
            self.run_forks.extend(run_id.map(|run_id| (id, run_id)));
        }
        Ok(RecordOutcome::Done)
    }
}
