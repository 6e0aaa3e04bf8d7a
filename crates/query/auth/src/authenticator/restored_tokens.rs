//! Finds the restored tenant that accepts a token of its source.
//!
//! Invariant: a token is valid in a tenant with another ID only if that tenant's origins name the token's cluster
//! and tenant ID. The tenant's name merely locates it.

use pagefork_protocol::{backup::ListTokenOrigins, keys::KeyKind, tenant::Principal};
use pagefork_types::{ErrorCode, Result, TenantId, error};
use parking_lot::Mutex;

use super::{Authenticator, create_missing_tenant_error};
use crate::{TenantGrant, token::VerifiedToken};

impl Authenticator {
    /// Returns the token's tenant and principal, and stores them for its later requests. `grant` is the one in its
    /// claims, and `missing_id` the tenant that it has just failed to find.
    pub(super) async fn find_restored_grant(
        &self,
        token: &VerifiedToken,
        grant: &TenantGrant,
        missing_id: Option<TenantId>,
    ) -> Result<(TenantId, Principal)> {
        let name = &grant.tenant_name;
        let cluster_id = match token.key.kind {
            KeyKind::Imported { cluster_id, .. } => cluster_id,
            // The token of a deleted tenant must not need the controller to be refused.
            _ if self.get_cached_tenant_id(name).is_none_or(|id| Some(id) == missing_id) => {
                return Err(create_missing_tenant_error(name));
            }
            // The restored tenant was deleted, and the token's own was undeleted.
            _ if self.get_cached_tenant_id(name) == Some(grant.tenant_id) => {
                return Ok(store_grant(token, (grant.tenant_id, grant.get_principal())));
            }
            _ => self.0.cluster.get_map().bootstrap_id,
        };
        let list_origins = async |tenant_id| {
            Ok((tenant_id, self.0.cluster.query_tenant(&ListTokenOrigins { tenant_id }).await?))
        };
        let (tenant_id, origins) = match self.run_with_tenant_id(name, list_origins).await {
            Err(error) if error.code == ErrorCode::TenantNotFound => {
                return Err(create_missing_tenant_error(name));
            }
            result => result?,
        };
        let origin = (origins
            .iter()
            .find(|it| (it.cluster_id, it.tenant_id) == (cluster_id, grant.tenant_id)))
        .ok_or_else(|| create_missing_tenant_error(name))?;
        let principal = origin.translate_principal(grant.get_principal()).ok_or_else(|| {
            error!(
                Unauthenticated,
                "the token is newer than the backup from which its tenant was restored"
            )
        })?;
        Ok(store_grant(token, (tenant_id, principal)))
    }
}

fn store_grant(token: &VerifiedToken, grant: (TenantId, Principal)) -> (TenantId, Principal) {
    *token.restored_grant.get_or_init(|| Box::new(Mutex::new(grant))).lock() = grant;
    grant
}
