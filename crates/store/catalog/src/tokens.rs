//! Which tokens a tenant accepts. A rotation starts a new generation, and so revokes all earlier ones.
//!
//! A forced recovery can lose rotations whose tokens are in use. Those stay valid until the next rotation,
//! which must not issue one of them again, and after which only its own generation is accepted.

use std::time::Duration;

use imbl::OrdSet;
use pagefork_protocol::{revocations::Revocations, tenant::Principal};
use pagefork_types::{Result, Timestamp, TokenId, ensure, mix_bits};

use crate::RulesVersion;

/// Up to as many more are skipped at random, so that two recoveries from one copy diverge.
const MIN_SKIPPED_GENERATION_COUNT: u16 = 4096;
/// Separates the IDs of new tokens from those of 0.1.0. The next rotation skips beyond both.
const UPGRADE_GENERATION_OFFSET: u16 = MIN_SKIPPED_GENERATION_COUNT / 2;

/// A copy of the log that is younger than one window lacks the rotations of at most two, which the next rotation skips.
const MAX_ROTATIONS_PER_WINDOW: u16 = MIN_SKIPPED_GENERATION_COUNT / 2;
const ROTATION_WINDOW: Duration = Duration::from_secs(7 * 24 * 60 * 60);

/// The end of the current window, and the number of rotations in it.
pub(crate) type RotationWindow = (Timestamp, u16);

#[derive(Clone)]
pub(crate) struct Tokens {
    generation: u16,
    revoked_ids: OrdSet<TokenId>,
    /// Whether it is certain that no forced recovery has lost a rotation since `generation` began.
    is_generation_latest: bool,
    rotation_window: RotationWindow,
}

type StoredTokens = (u16, OrdSet<TokenId>, bool, RotationWindow);

/// How a tenant was created, which determines the generations that its tokens can have.
#[derive(Clone, Copy)]
pub(crate) struct TenantOrigin {
    /// By `Record::LegacyCreateTenant`.
    pub is_legacy: bool,
    /// From a backup.
    pub is_restored: bool,
}

/// The tokens that a tenant accepted at one position. It takes constant time to create.
pub struct TokenSnapshot(pub(crate) Tokens, pub(crate) TenantOrigin);

impl TokenSnapshot {
    pub fn is_revoked(&self, principal: Principal) -> bool {
        self.0.check_token(principal, self.1).is_err()
    }
}

impl Tokens {
    pub fn new(rules_version: RulesVersion) -> Self {
        Self {
            generation: 0,
            revoked_ids: OrdSet::new(),
            is_generation_latest: rules_version.skips_lost_token_generations(),
            rotation_window: RotationWindow::default(),
        }
    }

    pub fn from_stored(
        (generation, revoked_ids, is_generation_latest, rotation_window): StoredTokens,
    ) -> Self {
        Self { generation, revoked_ids, is_generation_latest, rotation_window }
    }

    pub fn into_stored(self) -> StoredTokens {
        (self.generation, self.revoked_ids, self.is_generation_latest, self.rotation_window)
    }

    pub fn get_generation(&self) -> u16 {
        self.generation
    }

    pub fn restore_generation(&mut self, generation: u16, has_legacy_tokens: bool) {
        (self.generation, self.is_generation_latest) = (generation, !has_legacy_tokens);
    }

    pub fn get_revoked_count(&self) -> usize {
        self.revoked_ids.len()
    }

    pub fn revoke_token(&mut self, token_id: TokenId) {
        self.revoked_ids.insert(token_id);
    }

    pub fn record_forced_recovery(&mut self) {
        self.is_generation_latest = false;
    }

    /// A cluster with the lost one's join secret can give a tenant its old ID. The old tokens, revoked
    /// ones too, must not become valid, so a restored tenant accepts only its own generation.
    pub fn randomize_generation(&mut self, now: Timestamp) {
        self.generation = (1 << 14) + (mix_bits(now.0) >> 49) as u16;
    }

    /// Fails if the principal's token, or one that it was created from, has been revoked.
    pub fn check_token(&self, principal: Principal, origin: TenantOrigin) -> Result<()> {
        let Some((id, _)) = principal.get_token() else { return Ok(()) };
        let is_revoked = id.get_generation() < self.generation
            || (id.get_generation() > self.generation
                && id.get_generation() != self.get_issuing_generation(origin)
                && (self.is_generation_latest || origin.is_restored))
            || self.revoked_ids.contains(&id);
        ensure!(!is_revoked, Unauthenticated, "the token has been revoked");
        ensure!(
            !principal.get_creators().list_ids().any(|id| self.revoked_ids.contains(&id)),
            Unauthenticated,
            "the token has been revoked, together with a token that it was created from"
        );
        Ok(())
    }

    /// The result refuses the tokens that [`Self::check_token`] refuses.
    pub fn describe_revocations(
        &self,
        tenant_created_at: Timestamp,
        origin: TenantOrigin,
    ) -> Revocations {
        let max_generation = match self.is_generation_latest || origin.is_restored {
            true => self.get_issuing_generation(origin),
            false => u16::MAX,
        };
        Revocations {
            tenant_created_at,
            valid_generations: self.generation..=max_generation,
            revoked_ids: self.revoked_ids.iter().copied().collect(),
            keys: None,
        }
    }

    /// Returns the generation of new tokens. It exceeds `generation` if that may have begun under 0.1.0,
    /// whose tokens do not record their creators. A restore begins at a random generation.
    pub fn get_issuing_generation(&self, origin: TenantOrigin) -> u16 {
        let has_legacy_tokens = origin.is_legacy
            && !self.is_generation_latest
            && (self.generation < MIN_SKIPPED_GENERATION_COUNT || origin.is_restored);
        let offset = if has_legacy_tokens { UPGRADE_GENERATION_OFFSET } else { 0 };
        self.generation + offset.min((u16::MAX - self.generation) / 2)
    }

    /// Returns whether 0.1.0 may have issued `token_id`, and no rotation has followed.
    pub fn may_have_legacy_descendants(&self, token_id: TokenId, origin: TenantOrigin) -> bool {
        (self.generation..self.get_issuing_generation(origin)).contains(&token_id.get_generation())
    }

    pub fn check_descendants_are_known(
        &self,
        token_id: TokenId,
        origin: TenantOrigin,
        rules_version: RulesVersion,
    ) -> Result<()> {
        let (is_refused, subject) = if rules_version.separates_legacy_tokens() {
            (self.may_have_legacy_descendants(token_id, origin), "token")
        } else {
            let generations = self.generation..MIN_SKIPPED_GENERATION_COUNT;
            let is_refused = origin.is_legacy
                && generations.contains(&token_id.get_generation())
                && !self.revoked_ids.contains(&token_id);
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

    pub fn rotate_tokens(&mut self, now: Timestamp, rules_version: RulesVersion) -> Result<()> {
        let remaining_count = u16::MAX - self.generation;
        ensure!(
            remaining_count > 0,
            TooLarge,
            "the tenant's tokens have been rotated {} times",
            u16::MAX
        );
        if rules_version.limits_token_rotations() {
            if self.rotation_window.0 <= now {
                self.rotation_window = (now + ROTATION_WINDOW, 0);
            }
            let (end_time, rotation_count) = &mut self.rotation_window;
            ensure!(
                *rotation_count < MAX_ROTATIONS_PER_WINDOW,
                QuotaExceeded,
                "the tenant's tokens have been rotated {MAX_ROTATIONS_PER_WINDOW} times within a week; \
                 revoke single tokens, or retry in {} seconds",
                end_time.get_duration_since(now).as_secs() + 1
            );
            *rotation_count += 1;
        }
        if !self.is_generation_latest && rules_version.skips_lost_token_generations() {
            let random_count = mix_bits(now.0) as u16 % MIN_SKIPPED_GENERATION_COUNT;
            self.generation +=
                (MIN_SKIPPED_GENERATION_COUNT + random_count).min(remaining_count / 2);
            self.is_generation_latest = true;
        }
        self.generation += 1;
        self.revoked_ids.clear();
        Ok(())
    }
}
