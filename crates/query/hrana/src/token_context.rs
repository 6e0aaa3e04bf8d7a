//! What the requests of one token share, so that each of them searches one map.
//!
//! Invariant: the cache saves searches, and no check. It returns a context only while
//! [`TokenLease::is_authenticated`] holds, and any other request is authenticated in full.

use std::sync::Arc;

use pagefork_auth::TokenLease;
use pagefork_protocol::tenant::Principal;
use pagefork_store_client::TenantQuota;
use pagefork_types::TenantId;
use quick_cache::sync::Cache;

use crate::Service;

/// A context stays for at most three seconds after its token's last revocation check.
const MAX_CONTEXT_COUNT: usize = 16_384;

/// An authenticated token within one tenant.
pub struct TokenContext {
    pub tenant_id: TenantId,
    pub(crate) principal: Principal,
    /// The name for which the token was authenticated. A context of a forwarded request has none, and is not cached.
    tenant_name: Option<Box<str>>,
    pub(crate) token: TokenLease,
    pub(crate) quota: TenantQuota,
}

impl TokenContext {
    pub(crate) fn has_tenant_name(&self, name: &str) -> bool {
        self.tenant_name.as_deref() == Some(name)
    }
}

pub(crate) struct TokenContexts(Cache<Box<str>, Arc<TokenContext>>);

impl TokenContexts {
    pub fn new() -> Self {
        Self(Cache::new(MAX_CONTEXT_COUNT))
    }

    pub fn find_context(&self, token: &str) -> Option<Arc<TokenContext>> {
        self.0.get(token).filter(|context| context.token.is_authenticated())
    }

    /// Lets the quota of an idle tenant be dropped.
    pub fn remove_stale_contexts(&self) {
        self.0.retain(|_, context| context.token.is_authenticated());
    }
}

impl Service {
    /// Performs no I/O. `token` has just been authenticated as `principal`: by this node for `tenant_name`, or else
    /// by the node that has forwarded the request.
    pub(crate) fn create_token_context(
        &self,
        token: &str,
        tenant_name: Option<&str>,
        tenant_id: TenantId,
        principal: Principal,
    ) -> Arc<TokenContext> {
        let context = Arc::new(TokenContext {
            tenant_id,
            principal,
            tenant_name: tenant_name.map(Box::from),
            token: self.authenticator.create_lease(token, tenant_id, principal),
            quota: self.engine.get_tenant_quota(tenant_id),
        });
        if tenant_name.is_some() && context.token.is_authenticated() {
            self.token_contexts.0.insert(token.into(), context.clone());
        }
        context
    }
}
