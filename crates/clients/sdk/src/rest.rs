//! Typed calls of the REST API.

use std::time::Duration;

use bytes::Bytes;
use http::Method;
use pagefork_api::{MoveTenantRequest, *};
use serde::{Serialize, de::DeserializeOwned};

use crate::{ApiClient, RawResponse, Result, TopTenants};

/// A response covers at least one whole segment, with all its history.
const VERIFY_TIMEOUT: Duration = Duration::from_secs(3600);

impl ApiClient {
    pub async fn create_tenant(&self, request: &CreateTenantRequest) -> Result<CreatedTenant> {
        self.send_json(Method::POST, "/v1/tenants", request).await
    }

    pub async fn list_tenants(&self, options: &ListOptions) -> Result<TenantList> {
        self.get_json(&add_query("/v1/tenants", options)).await
    }

    /// Follows `next_cursor` to the last page.
    pub async fn list_all_tenants(&self, deleted: bool) -> Result<Vec<TenantSummary>> {
        let split_page = |page: TenantList| (page.tenants, page.next_cursor);
        self.list_all_pages("/v1/tenants", deleted, split_page).await
    }

    pub async fn get_tenant(&self, tenant: &str) -> Result<Tenant> {
        self.get_json(&format_tenant_path(tenant, "")).await
    }

    pub async fn update_tenant(
        &self,
        tenant: &str,
        request: &UpdateTenantRequest,
    ) -> Result<Tenant> {
        self.send_json(Method::PATCH, &format_tenant_path(tenant, ""), request).await
    }

    pub async fn delete_tenant(&self, tenant: &str, purge: bool) -> Result<()> {
        self.send_delete(&format_tenant_path(tenant, get_purge_query(purge))).await
    }

    /// Purges one of the deleted tenants called `tenant`.
    pub async fn purge_deleted_tenant(&self, tenant: &str, id: u64) -> Result<()> {
        let options = DeleteOptions { purge: true, id: Some(id) };
        self.send_delete(&add_query(&format_tenant_path(tenant, ""), &options)).await
    }

    pub async fn undelete_tenant(
        &self,
        tenant: &str,
        request: &UndeleteTenantRequest,
    ) -> Result<Tenant> {
        self.send_json(Method::POST, &format_tenant_path(tenant, "/undelete"), request).await
    }

    pub async fn move_tenant(&self, tenant: &str, request: &MoveTenantRequest) -> Result<Tenant> {
        self.send_json(Method::POST, &format_tenant_path(tenant, "/move"), request).await
    }

    pub async fn get_usage(&self, tenant: &str) -> Result<Usage> {
        self.get_json(&format_tenant_path(tenant, "/usage")).await
    }

    pub async fn list_top_tenants(&self, limit: u32) -> Result<TopTenants> {
        self.get_json(&format!("/v1/top?limit={limit}")).await
    }

    pub async fn create_token(&self, tenant: &str, request: &CreateTokenRequest) -> Result<Token> {
        self.send_json(Method::POST, &format_tenant_path(tenant, "/tokens"), request).await
    }

    pub async fn revoke_token(&self, tenant: &str, token_id: &str) -> Result<()> {
        let suffix = format!("/tokens/{}", encode_path_segment(token_id));
        self.send_delete(&format_tenant_path(tenant, &suffix)).await
    }

    /// Repeats the request while the query node is overloaded, for up to the client's timeout.
    pub async fn create_branch(
        &self,
        tenant: &str,
        request: &CreateBranchRequest,
    ) -> Result<Branch> {
        let uri = self.create_uri(&format_tenant_path(tenant, "/branches"))?;
        let request = self.create_json_request(Method::POST, &uri, request);
        self.send_until_admitted(request).await?.check_status()?.parse_json()
    }

    pub async fn claim_setup(&self, tenant: &str, request: &SetupRequest) -> Result<Setup> {
        let uri = self.create_uri(&format_tenant_path(tenant, "/setups"))?;
        let request = self.create_json_request(Method::POST, &uri, request);
        self.send_until_admitted(request).await?.check_status()?.parse_json()
    }

    /// The client's precondition must have the claimed branch's `timeline_id` as `source_timeline_id`.
    pub async fn complete_setup(&self, tenant: &str, request: &SetupRequest) -> Result<Setup> {
        self.send_json(Method::POST, &format_tenant_path(tenant, "/setups/complete"), request).await
    }

    pub async fn list_branches(&self, tenant: &str, options: &ListOptions) -> Result<BranchList> {
        self.get_json(&add_query(&format_tenant_path(tenant, "/branches"), options)).await
    }

    /// Follows `next_cursor` to the last page.
    pub async fn list_all_branches(&self, tenant: &str, deleted: bool) -> Result<Vec<Branch>> {
        let split_page = |page: BranchList| (page.branches, page.next_cursor);
        self.list_all_pages(&format_tenant_path(tenant, "/branches"), deleted, split_page).await
    }

    pub async fn get_branch(&self, tenant: &str, branch: &str) -> Result<Branch> {
        self.get_json(&format_branch_path(tenant, branch, "")).await
    }

    pub async fn update_branch(
        &self,
        tenant: &str,
        branch: &str,
        request: &UpdateBranchRequest,
    ) -> Result<Branch> {
        self.send_json(Method::PATCH, &format_branch_path(tenant, branch, ""), request).await
    }

    pub async fn reset_branch(
        &self,
        tenant: &str,
        branch: &str,
        request: &ResetBranchRequest,
    ) -> Result<Branch> {
        self.send_json(Method::POST, &format_branch_path(tenant, branch, "/reset"), request).await
    }

    pub async fn upgrade_branch(
        &self,
        tenant: &str,
        branch: &str,
        request: &UpgradeBranchRequest,
    ) -> Result<Branch> {
        self.send_json(Method::POST, &format_branch_path(tenant, branch, "/upgrade"), request).await
    }

    pub async fn delete_branch(&self, tenant: &str, branch: &str, purge: bool) -> Result<()> {
        self.send_delete(&format_branch_path(tenant, branch, get_purge_query(purge))).await
    }

    pub async fn undelete_branch(
        &self,
        tenant: &str,
        branch: &str,
        request: &UndeleteBranchRequest,
    ) -> Result<Branch> {
        let path = format_branch_path(tenant, branch, "/undelete");
        self.send_json(Method::POST, &path, request).await
    }

    /// Reads a page from a storage node, at `lsn` or else at the head.
    pub async fn read_page(
        &self,
        tenant: &str,
        branch: &str,
        page_number: u32,
        lsn: Option<u64>,
    ) -> Result<Bytes> {
        let suffix = add_query(&format!("/pages/{page_number}"), &ReadPageOptions { lsn });
        Ok(self.send_empty(Method::GET, &format_branch_path(tenant, branch, &suffix)).await?.body)
    }

    pub async fn get_cluster_status(&self) -> Result<ClusterStatus> {
        self.get_json("/v1/cluster").await
    }

    /// Returns once the drain has begun.
    pub async fn drain_node(&self, node_id: u32) -> Result<pagefork_api::NodeDrain> {
        let path = format!("/v1/cluster/nodes/{node_id}/drain");
        self.send_json(Method::POST, &path, &serde_json::Map::new()).await
    }

    pub async fn cancel_drain(&self, node_id: u32) -> Result<()> {
        self.send_delete(&format!("/v1/cluster/nodes/{node_id}/drain")).await
    }

    pub async fn remove_node(&self, node_id: u32) -> Result<()> {
        self.send_delete(&format!("/v1/cluster/nodes/{node_id}")).await
    }

    pub async fn list_releases(&self) -> Result<pagefork_api::ClusterReleases> {
        self.get_json("/v1/cluster/releases").await
    }

    pub async fn finalize_upgrade(&self) -> Result<pagefork_api::FinalizedUpgrade> {
        self.send_json(Method::POST, "/v1/cluster/finalize", &serde_json::Map::new()).await
    }

    /// Verifies every segment's replicas. Calls `report_progress` with the total after each response.
    pub async fn verify_cluster(
        &self,
        mut report_progress: impl FnMut(&Verification),
    ) -> Result<Verification> {
        let (client, mut total) = (self.with_timeout(VERIFY_TIMEOUT), Verification::default());
        loop {
            let options = VerifyOptions { cursor: total.next_cursor.take() };
            total.append_page(client.get_json(&add_query("/v1/cluster/verify", &options)).await?);
            report_progress(&total);
            if total.next_cursor.is_none() {
                return Ok(total);
            }
        }
    }

    /// Returns the query node's metrics in the OpenMetrics text format.
    pub async fn get_metrics(&self) -> Result<String> {
        let response = self.send_empty(Method::GET, "/metrics").await?;
        Ok(String::from_utf8_lossy(&response.body).into_owned())
    }

    /// Succeeds if the query node can serve requests.
    pub async fn check_health(&self) -> Result<()> {
        self.send_empty(Method::GET, "/healthz").await.map(drop)
    }

    async fn list_all_pages<Page: DeserializeOwned, Entry>(
        &self,
        path: &str,
        deleted: bool,
        split_page: fn(Page) -> (Vec<Entry>, Option<String>),
    ) -> Result<Vec<Entry>> {
        let mut options = ListOptions { deleted, ..ListOptions::default() };
        let mut entries = Vec::new();
        loop {
            let (page_entries, cursor) =
                split_page(self.get_json(&add_query(path, &options)).await?);
            entries.extend(page_entries);
            if cursor.is_none() {
                return Ok(entries);
            }
            options.cursor = cursor;
        }
    }

    pub(crate) async fn send_json<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: &impl Serialize,
    ) -> Result<T> {
        let request = self.create_json_request(method, &self.create_uri(path)?, body);
        self.send_request(request).await?.check_status()?.parse_json()
    }

    pub(crate) async fn get_json<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        self.send_empty(Method::GET, path).await?.parse_json()
    }

    pub(crate) async fn send_delete(&self, path: &str) -> Result<()> {
        self.send_empty(Method::DELETE, path).await.map(drop)
    }

    pub(crate) async fn send_empty(&self, method: Method, path: &str) -> Result<RawResponse> {
        self.send_raw(method, path, &[], Bytes::new()).await?.check_status()
    }
}

pub(crate) fn format_tenant_path(tenant: &str, suffix: &str) -> String {
    format!("/v1/tenants/{}{suffix}", encode_path_segment(tenant))
}

pub(crate) fn format_branch_path(tenant: &str, branch: &str, suffix: &str) -> String {
    let (tenant, branch) = (encode_path_segment(tenant), encode_path_segment(branch));
    // A proxy may decode `%2F`. The server refuses `%7E`, so an invalid name selects no other branch.
    let branch = branch.to_string().replace('~', "%7E").replace("%2F", "~");
    format!("/v1/tenants/{tenant}/branches/{branch}{suffix}")
}

fn get_purge_query(purge: bool) -> &'static str {
    if purge { "?purge=true" } else { "" }
}

pub(crate) fn add_query(path: &str, options: &impl Serialize) -> String {
    let query = serde_urlencoded::to_string(options).expect("options are flat structures");
    if query.is_empty() { path.to_owned() } else { format!("{path}?{query}") }
}
