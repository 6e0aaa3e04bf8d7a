//! The tokens that can be revoked by their own ID.
//!
//! Invariant: `dependents` has exactly the pairs that `list_dependencies` gives for the entries of `tokens`.

use std::ops::Bound;

use imbl::{OrdMap, OrdSet};
use pagefork_protocol::token_list::TokenInfo;
use pagefork_types::{BranchId, Result, Timestamp, TokenId, ensure};
use serde::{Deserialize, Serialize};

/// A tenant may have one more token for each of its live or restorable branches.
const BASE_TOKEN_LIMIT: u64 = 100_000;
/// Expired tokens are removed by later registrations, so they need no deadline.
const MAX_EXPIRIES_PER_REGISTRATION: usize = 16;

/// What ends a token, apart from its own revocation.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Dependency {
    /// The first variant, so that the earliest expiry is the minimum of `dependents`.
    Expiry(Timestamp),
    Branch(BranchId),
    Creator(TokenId),
}

fn list_dependencies(token: &TokenInfo) -> impl Iterator<Item = (Dependency, TokenId)> {
    (token.creators.list_ids().map(Dependency::Creator))
        .chain(token.expires_at.map(Dependency::Expiry))
        .chain(token.scope.get_branch_id().map(Dependency::Branch))
        .map(|dependency| (dependency, token.id))
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct TokenList {
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    tokens: OrdMap<TokenId, TokenInfo>,
    dependents: OrdSet<(Dependency, TokenId)>,
}

impl TokenList {
    pub fn add_token(&mut self, token: TokenInfo, branch_count: u64, now: Timestamp) -> Result<()> {
        let expired_entries =
            self.dependents.range(..=(Dependency::Expiry(now), TokenId(u64::MAX)));
        let expired_ids =
            Vec::from_iter(expired_entries.take(MAX_EXPIRIES_PER_REGISTRATION).map(|&(_, id)| id));
        let token_count = self.tokens.len() as u64;
        ensure!(
            token_count < BASE_TOKEN_LIMIT + branch_count || !expired_ids.is_empty(),
            QuotaExceeded,
            "the tenant has reached its limit of {token_count} valid tokens; revoke some, and create \
             tokens with ttl_seconds"
        );
        expired_ids.into_iter().for_each(|id| self.remove_token(id));
        self.insert_token(token);
        Ok(())
    }

    /// Ignores the limit.
    pub fn insert_token(&mut self, token: TokenInfo) {
        self.remove_token(token.id);
        self.dependents.extend(list_dependencies(&token));
        self.tokens.insert(token.id, token);
    }

    pub fn remove_token_with_descendants(&mut self, token_id: TokenId) {
        self.remove_token(token_id);
        self.remove_dependents(Dependency::Creator(token_id));
    }

    pub fn remove_tokens_of_branch(&mut self, branch_id: BranchId) {
        self.remove_dependents(Dependency::Branch(branch_id));
    }

    pub fn list_tokens(
        &self,
        after: Option<TokenId>,
        now: Timestamp,
    ) -> impl Iterator<Item = &TokenInfo> {
        (self.tokens.range((after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded)))
            .map(|(_, token)| token)
            .filter(move |token| token.expires_at.is_none_or(|time| now < time))
    }

    fn remove_dependents(&mut self, dependency: Dependency) {
        while let Some(&(next_dependency, token_id)) =
            self.dependents.get_next(&(dependency, TokenId(0)))
            && next_dependency == dependency
        {
            self.remove_token(token_id);
        }
    }

    fn remove_token(&mut self, token_id: TokenId) {
        if let Some(token) = self.tokens.remove(&token_id) {
            list_dependencies(&token).for_each(|entry| _ = self.dependents.remove(&entry));
        }
    }
}
