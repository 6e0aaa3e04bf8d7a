//! Installs the tokens of a backup's tenant in a restored one.

use pagefork_protocol::{
    backup::{BranchIdentity, MAX_TOKENS_PER_MESSAGE, TenantTokens},
    record::RecordOutcome,
    revocations::TokenOrigin,
};
use pagefork_types::{Result, TimelineId, Timestamp, ensure, mix_bits};

use crate::{RulesVersion, Tenant, branches::timeline::Branch, tokens::Tokens};

impl Tenant {
    pub fn get_token_origins(&self) -> &[TokenOrigin] {
        &self.extensions.token_origins
    }

    /// Takes time proportional to the number of listed tokens.
    pub(crate) fn compute_token_list_checksum(&self) -> Option<u64> {
        let tokens = self.token_list.list_tokens(None, Timestamp::default());
        tokens.map(|token| mix_bits(token.id.0)).reduce(u64::wrapping_add)
    }

    pub(super) fn restore_tokens(&mut self, tokens: TenantTokens) -> Result<RecordOutcome> {
        let token_count = tokens.revoked_ids.len().max(tokens.listed_tokens.len());
        ensure!(
            token_count <= MAX_TOKENS_PER_MESSAGE,
            TooLarge,
            "token_count={token_count} exceeds {MAX_TOKENS_PER_MESSAGE}"
        );
        ensure!(!tokens.origins.is_empty(), InvalidArgument, "origins must not be empty");
        self.tokens.restore_generation(tokens.min_generation, tokens.has_legacy_tokens);
        self.extensions.has_restored_legacy_tokens = tokens.has_legacy_tokens;
        self.extensions.token_origins = tokens.origins;
        tokens.revoked_ids.into_iter().for_each(|id| self.tokens.revoke_token(id));
        tokens.listed_tokens.into_iter().for_each(|token| self.token_list.insert_token(token));
        Ok(RecordOutcome::Done)
    }

    /// Undoes [`Self::restore_tokens`].
    pub(super) fn remove_restored_tokens(&mut self, rules_version: RulesVersion) {
        if !std::mem::take(&mut self.extensions.token_origins).is_empty() {
            (self.tokens, self.token_list) = (Tokens::new(rules_version), Default::default());
            self.extensions.has_restored_legacy_tokens = false;
        }
    }

    /// The timeline must have a branch.
    pub(super) fn restore_identity(&mut self, timeline_id: TimelineId, identity: BranchIdentity) {
        let BranchIdentity { id, creator_id, run_id } = identity;
        let branch = self.detach_branch(timeline_id);
        self.run_forks.remove(&branch.id);
        self.run_forks.extend(run_id.map(|run_id| (id, run_id)));
        if let Some(creator_id) = creator_id {
            self.token_list.add_fork(creator_id, id);
        }
        let creator = creator_id.map(|id| id.0).into();
        self.attach_branch(timeline_id, Branch { id, creator, ..branch });
    }
}
