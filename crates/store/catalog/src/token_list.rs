//! The tokens that can be revoked by their own ID.
//!
//! Invariant: `dependents` has exactly the pairs that `list_dependencies` gives for the entries of `tokens`,
//! except the purged branch of a `fork` or `run` token that still has `forks`.

use std::ops::Bound;

use imbl::{OrdMap, OrdSet};
use pagefork_protocol::{tenant::TokenScope, token_list::TokenInfo};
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
    /// The branches that were created with the ID of a `fork` or `run` token. It can use them after its own is purged.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<7, _, _>")]
    forks: OrdSet<(TokenId, BranchId)>,
    /// The revoked creators and purged branches whose dependents await `remove_ended_tokens`.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<8, _, _>")]
    ended_dependencies: OrdSet<Dependency>,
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
        self.ended_dependencies.insert(Dependency::Creator(token_id));
    }

    /// Removes up to `max_count` tokens that `list_tokens` already omits. Returns whether none remains.
    pub fn remove_ended_tokens(&mut self, max_count: usize) -> bool {
        for _ in 0..max_count {
            let Some(&dependency) = self.ended_dependencies.get_min() else { break };
            match (self.take_dependent(dependency), dependency) {
                (Some(id), Dependency::Branch(_)) => self.remove_token_without_forks(id),
                (Some(id), _) => self.remove_token(id),
                (None, _) => _ = self.ended_dependencies.remove(&dependency),
            }
        }
        self.ended_dependencies.is_empty()
    }

    pub fn add_fork(&mut self, creator_id: TokenId, branch_id: BranchId) {
        if self.get_parent_id(creator_id).is_some() {
            self.forks.insert((creator_id, branch_id));
        }
    }

    /// Removes the tokens that have no branch left after the purge of `branch_id`.
    pub fn remove_tokens_of_branch(&mut self, branch_id: BranchId, creator_id: Option<TokenId>) {
        self.ended_dependencies.insert(Dependency::Branch(branch_id));
        if let Some(token_id) = creator_id
            && self.forks.remove(&(token_id, branch_id)).is_some()
            && let Some(parent_id) = self.get_parent_id(token_id)
            && !self.dependents.contains(&(Dependency::Branch(parent_id), token_id))
        {
            self.remove_token_without_forks(token_id);
        }
    }

    pub fn list_tokens(
        &self,
        after: Option<TokenId>,
        now: Timestamp,
    ) -> impl Iterator<Item = &TokenInfo> {
        (self.tokens.range((after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded)))
            .map(|(_, token)| token)
            .filter(move |token| token.expires_at.is_none_or(|time| now < time))
            .filter(|token| !self.has_ended(token))
    }

    fn has_ended(&self, token: &TokenInfo) -> bool {
        list_dependencies(token).any(|(dependency, id)| {
            self.ended_dependencies.contains(&dependency)
                && !(matches!(dependency, Dependency::Branch(_)) && self.has_forks(id))
        })
    }

    fn has_forks(&self, token_id: TokenId) -> bool {
        self.forks.get_next(&(token_id, BranchId(0))).is_some_and(|&(id, _)| id == token_id)
    }

    fn get_parent_id(&self, token_id: TokenId) -> Option<BranchId> {
        match self.tokens.get(&token_id)?.scope {
            TokenScope::Run(id) | TokenScope::Fork(Some(id)) => Some(id),
            _ => None,
        }
    }

    fn take_dependent(&mut self, dependency: Dependency) -> Option<TokenId> {
        let &entry =
            self.dependents.get_next(&(dependency, TokenId(0))).filter(|it| it.0 == dependency)?;
        self.dependents.remove(&entry).map(|(_, token_id)| token_id)
    }

    fn remove_token_without_forks(&mut self, token_id: TokenId) {
        if !self.has_forks(token_id) {
            self.remove_token(token_id);
        }
    }

    fn remove_token(&mut self, token_id: TokenId) {
        if let Some(token) = self.tokens.remove(&token_id) {
            list_dependencies(&token).for_each(|entry| _ = self.dependents.remove(&entry));
        }
    }
}
