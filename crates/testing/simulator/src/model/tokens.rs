//! The registered `run` tokens, and the branch records that each must be refused.

use pagefork_protocol::{
    record::Record,
    tenant::{Principal, TokenScope},
    token_list::TokenInfo,
};
use pagefork_types::ErrorCode;

use super::{Binding, Certainty, Interval, TenantModel};

pub struct TokenModel {
    pub info: TokenInfo,
    pub is_revoked: bool,
}

impl TenantModel {
    /// Returns the errors that the token of `principal` can cause. If there is one, `record` must fail.
    pub(super) fn list_denials(&self, principal: Principal, record: &Record) -> Vec<ErrorCode> {
        let Some((id, scope)) = principal.get_token() else { return Vec::new() };
        if self.tokens[&id].is_revoked {
            return vec![ErrorCode::Unauthenticated];
        }
        let is_own_fork = |binding: &Binding| binding.creator == principal;
        let is_in_scope = |binding: &Binding| scope == TokenScope::Run(binding.branch_id);
        let find_denial = |name: &String, is_change: bool| match self.find_binding(name)? {
            binding if is_own_fork(binding) => None,
            binding if is_in_scope(binding) => is_change.then_some(ErrorCode::PermissionDenied),
            _ => Some(ErrorCode::BranchNotFound),
        };
        let denials = match record {
            Record::Fork(fork) => [find_denial(&fork.parent, false), None],
            Record::ResetBranch { name, source, .. } => {
                [find_denial(name, true), find_denial(source, false)]
            }
            Record::ResetToParent { name } | Record::DeleteBranch { name, .. } => {
                [find_denial(name, true), None]
            }
            _ => unreachable!("the workload sends {record:?} only as the admin"),
        };
        denials.into_iter().flatten().collect()
    }

    /// A token of a deleted branch is listed until that branch is purged.
    pub fn check_token_list(&self, listed_tokens: &[TokenInfo], interval: Interval) {
        for token in listed_tokens {
            let TokenModel { info, is_revoked } = &self.tokens[&token.id];
            assert!(token == info && !is_revoked, "tenant_id={} lists {token:?}", self.id);
        }
        for TokenModel { info, is_revoked } in self.tokens.values() {
            let has_branch = self.list_live_bindings().any(|binding| {
                info.scope == TokenScope::Run(binding.branch_id)
                    && self.has_branch(&binding.name, interval) == Certainty::Yes
            });
            assert!(
                *is_revoked || !has_branch || listed_tokens.contains(info),
                "tenant_id={} does not list {info:?}",
                self.id
            );
        }
    }
}
