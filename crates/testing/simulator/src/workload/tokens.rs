//! Registers, revokes and lists `run` tokens, and chooses one for a branch record.

use pagefork_protocol::{
    record::{Fork, Record},
    tenant::{Principal, TokenScope},
    token_list::{ListTokens, TokenInfo},
};
use pagefork_types::{ErrorCode, TokenId};
use rand::{RngExt, seq::IteratorRandom};

use super::{Tenant, Worker};
use crate::model::{Certainty, TokenModel};

impl Worker {
    pub(super) async fn change_tokens(&mut self, tenant: &Tenant, name: String) {
        let _guard = tenant.branch_lock.lock().await;
        match self.random.random_bool(0.8) {
            true => self.register_token(tenant, name).await,
            false => self.revoke_token(tenant).await,
        }
        let (tenant_id, now) = (tenant.id, self.workload.get_time());
        let request = ListTokens {
            tenant_id,
            principal: Principal::Admin,
            now,
            after: None,
            limit: u32::MAX,
        };
        let list_tokens = || self.cluster.query_tenant(&request);
        let (interval, result) = self.workload.retry_until_definite(list_tokens).await;
        let mut model = tenant.model.lock();
        model.accesses.push((interval, result.is_ok()));
        match result {
            Ok(tokens) => model.check_token_list(&tokens, interval),
            Err(error) => assert_eq!(error.code, ErrorCode::TenantNotFound),
        }
    }

    async fn register_token(&mut self, tenant: &Tenant, name: String) {
        let Some(branch_id) = tenant.model.lock().find_binding(&name).map(|it| it.branch_id) else {
            return;
        };
        let info = TokenInfo {
            id: TokenId::new(0, self.random.random()),
            scope: TokenScope::Run(branch_id),
            branch_name: Some(name.clone()),
            creators: Default::default(),
            created_at: self.workload.get_time(),
            expires_at: None,
        };
        let record = Record::RegisterToken(info.clone().into());
        let (interval, result) = self.append_once(tenant, Principal::Admin, &record, None).await;
        let mut model = tenant.model.lock();
        let has_branch = model.has_branch(&name, interval);
        match result.map_err(|error| error.code) {
            Ok(_) if has_branch != Certainty::No => {
                self.workload.count_event("registered_tokens");
                model.tokens.insert(info.id, TokenModel { info, is_revoked: false });
            }
            Err(ErrorCode::BranchNotFound) if has_branch != Certainty::Yes => {}
            Err(ErrorCode::TenantNotFound) => model.accesses.push((interval, false)),
            result => panic!("{record:?} returned {result:?} with has_branch={has_branch:?}"),
        }
    }

    async fn revoke_token(&mut self, tenant: &Tenant) {
        let token_id = tenant.model.lock().tokens.keys().copied().choose(&mut self.random);
        let Some(token_id) = token_id else { return };
        let record = Record::RevokeToken { token_id };
        let (interval, result) = self.append_once(tenant, Principal::Admin, &record, None).await;
        let mut model = tenant.model.lock();
        model.accesses.push((interval, result.is_ok()));
        match result {
            Ok(_) => model.tokens.get_mut(&token_id).expect("it is registered").is_revoked = true,
            Err(error) => assert_eq!(error.code, ErrorCode::TenantNotFound),
        }
    }

    /// Returns the admin, the creator of the record's branch, or a run on that branch or on another one.
    pub(super) fn choose_principal(&mut self, tenant: &Tenant, record: &Record) -> Principal {
        let (Record::Fork(Fork { parent: name, .. })
        | Record::ResetBranch { name, .. }
        | Record::ResetToParent { name }
        | Record::DeleteBranch { name, .. }) = record
        else {
            return Principal::Admin;
        };
        let model = tenant.model.lock();
        let binding = model.find_binding(name);
        let run_binding = match self.random.random_range(0..100) {
            0..30 => return binding.map_or(Principal::Admin, |binding| binding.creator),
            30..60 if matches!(record, Record::Fork(_)) => binding,
            60..63 => model.list_live_bindings().choose(&mut self.random),
            _ => None,
        };
        let token = model.tokens.keys().choose(&mut self.random).zip(run_binding);
        token.map_or(Principal::Admin, |(&id, binding)| Principal::Token {
            id,
            scope: TokenScope::Run(binding.branch_id),
        })
    }
}
