//! Starts a new generation of a tenant's tokens.
//!
//! A forced recovery can lose rotations whose tokens are in use. Those stay valid until the next rotation,
//! which must not issue one of them again, and after which only its own generation is accepted.

use pagefork_types::{Result, TokenId, ensure, mix_bits};

use crate::{RulesVersion, Tenant, tenant::ApplyContext};

/// Up to as many more are skipped at random, so that two recoveries from one copy diverge.
const MIN_SKIPPED_GENERATION_COUNT: u16 = 4096;
/// Separates the IDs of new tokens from those of 0.1.0. The next rotation skips beyond both.
const UPGRADE_GENERATION_OFFSET: u16 = MIN_SKIPPED_GENERATION_COUNT / 2;

impl Tenant {
    /// Returns the generation of new tokens. It exceeds `token_generation` if that may have begun under 0.1.0,
    /// whose tokens do not record their creators. A restore begins at a random generation.
    pub(crate) fn get_issuing_generation(&self) -> u16 {
        let has_legacy_tokens = self.creation_nonce.is_none()
            && !self.is_token_generation_latest
            && (self.token_generation < MIN_SKIPPED_GENERATION_COUNT
                || self.last_restore.is_some());
        let offset = if has_legacy_tokens { UPGRADE_GENERATION_OFFSET } else { 0 };
        self.token_generation + offset.min((u16::MAX - self.token_generation) / 2)
    }

    /// Returns whether 0.1.0 may have issued `token_id`, and no rotation has followed.
    pub fn may_have_legacy_descendants(&self, token_id: TokenId) -> bool {
        (self.token_generation..self.get_issuing_generation()).contains(&token_id.get_generation())
    }

    pub(crate) fn check_descendants_are_known(
        &self,
        token_id: TokenId,
        rules_version: RulesVersion,
    ) -> Result<()> {
        let (is_refused, subject) = if rules_version.separates_legacy_tokens() {
            (self.may_have_legacy_descendants(token_id), "token")
        } else {
            let generations = self.token_generation..MIN_SKIPPED_GENERATION_COUNT;
            let is_refused = self.creation_nonce.is_none()
                && generations.contains(&token_id.get_generation())
                && !self.revoked_tokens.contains(&token_id);
            (is_refused, "tenant token")
        };
        ensure!(
            !is_refused,
            InvalidArgument,
            "nothing was revoked: this {subject} precedes an upgrade, so the tokens that it created may not \
             record their creator; revoke it together with all of them by `pagefork token rotate`"
        );
        Ok(())
    }

    pub(crate) fn rotate_tokens(&mut self, context: &ApplyContext) -> Result<()> {
        let remaining_count = u16::MAX - self.token_generation;
        ensure!(
            remaining_count > 0,
            TooLarge,
            "the tenant's tokens have been rotated {} times",
            u16::MAX
        );
        if !self.is_token_generation_latest && context.rules_version.skips_lost_token_generations()
        {
            let random_count = mix_bits(context.now.0) as u16 % MIN_SKIPPED_GENERATION_COUNT;
            self.token_generation +=
                (MIN_SKIPPED_GENERATION_COUNT + random_count).min(remaining_count / 2);
            self.is_token_generation_latest = true;
        }
        self.token_generation += 1;
        self.revoked_tokens.clear();
        Ok(())
    }
}
