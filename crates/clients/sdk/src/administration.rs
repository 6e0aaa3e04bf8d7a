//! Typed calls for sessions, usage, keys, the audit log and the history of branches.

use http::Method;
use pagefork_api::*;

use crate::{
    ApiClient, Result,
    rest::{add_query, format_branch_path, format_tenant_path},
};

fn format_instance_path(tenant: &str, branch: Option<&str>) -> String {
    match branch {
        Some(branch) => format_branch_path(tenant, branch, "/instance"),
        None => format_tenant_path(tenant, "/instance"),
    }
}

impl ApiClient {
    pub async fn list_sessions(&self, tenant: &str) -> Result<SessionList> {
        self.get_json(&format_tenant_path(tenant, "/sessions")).await
    }

    /// Returns whether the session was open.
    pub async fn terminate_session(&self, tenant: &str, session_id: &str) -> Result<bool> {
        let suffix = format!("/sessions/{}", encode_path_segment(session_id));
        self.send_empty(Method::DELETE, &format_tenant_path(tenant, &suffix)).await?.parse_json()
    }

    pub async fn list_usage(&self, options: &PageOptions) -> Result<UsageList> {
        self.get_json(&add_query("/v1/usage", options)).await
    }

    pub async fn list_usage_totals(&self, options: &PageOptions) -> Result<UsageTotalsList> {
        self.get_json(&add_query("/v1/usage/totals", options)).await
    }

    pub async fn list_keys(&self) -> Result<Vec<Key>> {
        Ok(self.get_json::<KeyList>("/v1/keys").await?.keys)
    }

    pub async fn rotate_key(&self, request: &RotateKeyRequest) -> Result<RotatedKey> {
        self.send_json(Method::POST, "/v1/keys", request).await
    }

    pub async fn create_admin_token(
        &self,
        request: &CreateAdminTokenRequest,
    ) -> Result<AdminToken> {
        self.send_json(Method::POST, "/v1/admin-tokens", request).await
    }

    pub async fn list_admin_tokens(&self) -> Result<Vec<AdminToken>> {
        Ok(self.get_json::<AdminTokenList>("/v1/admin-tokens").await?.tokens)
    }

    pub async fn revoke_admin_token(&self, id: u64) -> Result<()> {
        self.send_delete(&format!("/v1/admin-tokens/{id}")).await
    }

    pub async fn retire_key(&self, key_id: u64) -> Result<()> {
        self.send_delete(&format!("/v1/keys/{key_id}")).await
    }

    pub async fn list_tokens(&self, tenant: &str, options: &PageOptions) -> Result<TokenList> {
        self.get_json(&add_query(&format_tenant_path(tenant, "/tokens"), options)).await
    }

    /// Revokes every token of `tenant`, and returns a new tenant token.
    pub async fn rotate_tokens(&self, tenant: &str) -> Result<Token> {
        let path = format_tenant_path(tenant, "/tokens/rotate");
        self.send_empty(Method::POST, &path).await?.parse_json()
    }

    pub async fn list_audit_events(&self, options: &AuditOptions) -> Result<AuditEventList> {
        self.get_json(&add_query("/v1/audit", options)).await
    }

    pub async fn list_history(
        &self,
        tenant: &str,
        branch: &str,
        options: &PageOptions,
    ) -> Result<History> {
        self.get_json(&add_query(&format_branch_path(tenant, branch, "/history"), options)).await
    }

    pub async fn list_logs(&self, tenant: &str, branch: &str) -> Result<BranchLogs> {
        self.get_json(&format_branch_path(tenant, branch, "/logs")).await
    }

    /// Without `branch`, it returns the settings of the tenant.
    pub async fn get_instance(
        &self,
        tenant: &str,
        branch: Option<&str>,
    ) -> Result<InstanceSettings> {
        self.get_json(&format_instance_path(tenant, branch)).await
    }

    pub async fn update_instance(
        &self,
        tenant: &str,
        branch: Option<&str>,
        request: &UpdateInstanceRequest,
    ) -> Result<InstanceSettings> {
        self.send_json(Method::PATCH, &format_instance_path(tenant, branch), request).await
    }

    pub async fn list_changed_pages(
        &self,
        tenant: &str,
        branch: &str,
        options: &ChangedPagesOptions,
    ) -> Result<ChangedPages> {
        self.get_json(&add_query(&format_branch_path(tenant, branch, "/changed-pages"), options))
            .await
    }

    /// Purges one batch of the deleted branches that `request` selects.
    pub async fn purge_deleted_branches(
        &self,
        tenant: &str,
        request: &PurgeBranchesRequest,
    ) -> Result<PurgeBranchesResponse> {
        let path = format_tenant_path(tenant, "/deleted-branches/purge");
        self.send_json(Method::POST, &path, request).await
    }

    /// Permanently deletes one entry of the list of deleted branches.
    pub async fn purge_timeline(&self, tenant: &str, branch: &str, timeline_id: u64) -> Result<()> {
        let options = DeleteBranchOptions { purge: true, timeline_id: Some(timeline_id) };
        self.send_delete(&add_query(&format_branch_path(tenant, branch, ""), &options)).await
    }
}
