//! Neon, through version 2 of its REST API. A tenant is a project, and each branch has a compute.

use std::time::Duration;

use anyhow::{Context, Result};
use async_trait::async_trait;
use pagefork_sdk::{ApiClient, Method, RawResponse};
use pagefork_types::MAIN_BRANCH;
use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio_postgres::{Client, Config};

use super::{Login, PostgresOptions, PostgresServer};
use crate::{
    branch_jobs::{BranchRef, JobError},
    process_tree::measure_process_trees,
    usage::UsageSample,
};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);

pub struct NeonServer {
    client: ApiClient,
    major_version: u8,
    pids: Vec<u32>,
    /// By the names of the tenant and the branch.
    branches: RwLock<FxHashMap<(String, String), NeonBranch>>,
}

/// The response that creates a project or a branch.
#[derive(Clone, Deserialize)]
struct NeonBranch {
    branch: BranchIds,
    connection_uris: [ConnectionUri; 1],
}

#[derive(Clone, Deserialize)]
struct BranchIds {
    id: String,
    project_id: String,
}

#[derive(Clone, Deserialize)]
struct ConnectionUri {
    connection_uri: String,
}

impl BranchIds {
    fn format_path(&self) -> String {
        format!("/projects/{}/branches/{}", self.project_id, self.id)
    }
}

impl NeonServer {
    pub fn new(options: &PostgresOptions) -> Result<Self> {
        let url = options.neon_url.as_ref().context("Neon requires --neon-url")?;
        let client = ApiClient::new(url, options.neon_api_key.as_deref().unwrap_or_default())?;
        Ok(Self {
            client: client.with_timeout(REQUEST_TIMEOUT),
            major_version: options.find_installation()?.major_version,
            pids: options.neon_pids.clone(),
            branches: RwLock::default(),
        })
    }

    /// Deletes the projects that this object created.
    pub async fn delete_tenants(&self) -> Result<()> {
        let branches = std::mem::take(&mut *self.branches.write());
        for (_, main) in branches.into_iter().filter(|((_, name), _)| name == MAIN_BRANCH) {
            let path = format!("/projects/{}", main.branch.project_id);
            self.send_request(Method::DELETE, &path, String::new()).await?;
        }
        Ok(())
    }

    async fn send_request(
        &self,
        method: Method,
        path: &str,
        body: String,
    ) -> Result<RawResponse, JobError> {
        let headers = [("content-type", "application/json")];
        let response = self.client.send_raw(method, path, &headers, body).await?;
        let message = || format!("{path}: {}", String::from_utf8_lossy(&response.body));
        match response.status.as_u16() {
            200..300 => Ok(response),
            404 => Err(JobError::BranchNotFound(message())),
            status => Err(JobError::Failure(format!("HTTP {status} from {}", message()))),
        }
    }

    async fn create_branch(&self, key: [&str; 2], path: &str, body: Value) -> Result<(), JobError> {
        let branch = self.send_request(Method::POST, path, body.to_string()).await?.parse_json()?;
        self.branches.write().insert(key.map(str::to_owned).into(), branch);
        Ok(())
    }

    fn get_branch(&self, tenant: &str, name: &str) -> Result<NeonBranch, JobError> {
        let branch = self.branches.read().get(&(tenant.to_owned(), name.to_owned())).cloned();
        branch.ok_or_else(|| JobError::Failure(format!("{tenant}/{name} was never created")))
    }
}

#[async_trait]
impl PostgresServer for NeonServer {
    async fn create_tenant(&self, name: &str) -> Result<(), JobError> {
        let body = json!({"project": {"name": name, "pg_version": self.major_version}});
        self.create_branch([name, MAIN_BRANCH], "/projects", body).await
    }

    async fn fork_branch(
        &self,
        branch: BranchRef<'_>,
        parent: &str,
        ttl: Option<Duration>,
    ) -> Result<usize, JobError> {
        let BranchIds { id, project_id } = self.get_branch(branch.tenant, parent)?.branch;
        let expires_at = ttl.map(|ttl| jiff::Timestamp::now() + ttl);
        let body = json!({
            "branch": {"name": branch.name, "parent_id": id, "expires_at": expires_at},
            "endpoints": [{"type": "read_write"}],
        });
        let path = format!("/projects/{project_id}/branches");
        self.create_branch([branch.tenant, branch.name], &path, body).await?;
        Ok(branch.node_index)
    }

    async fn delete_branch(&self, branch: BranchRef<'_>) -> Result<(), JobError> {
        let path = self.get_branch(branch.tenant, branch.name)?.branch.format_path();
        self.send_request(Method::DELETE, &path, String::new()).await.map(drop)
    }

    fn get_login(&self, branch: BranchRef<'_>) -> Result<Login, JobError> {
        let [uri] = self.get_branch(branch.tenant, branch.name)?.connection_uris;
        Ok(Login { url: uri.connection_uri, password: None })
    }

    /// A connection's error does not tell whether the branch exists, so the API is asked.
    async fn open_connection(&self, branch: BranchRef<'_>) -> Result<Client, JobError> {
        let url = self.get_login(branch)?.url;
        let password = url.parse::<Config>()?.get_password().unwrap_or_default().to_vec();
        let client = self.client.with_token(&String::from_utf8_lossy(&password))?;
        match client.connect_postgres(&url).await {
            Ok(connection) => Ok(connection),
            Err(error) => {
                let path = self.get_branch(branch.tenant, branch.name)?.branch.format_path();
                self.send_request(Method::GET, &path, String::new()).await?;
                Err(error.into())
            }
        }
    }

    async fn sample_usage(&self) -> Result<UsageSample> {
        Ok(UsageSample::from_role("neon", measure_process_trees(self.pids.clone()).await?))
    }
}
