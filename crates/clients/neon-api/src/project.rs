//! What every route takes from its request.

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
};

use axum::{
    extract::{FromRequestParts, Path},
    http::{Method, header, request::Parts},
};
use pagefork_sdk::{ApiClient, ApiError, Branch, Precondition, is_postgres_url};
use parking_lot::Mutex;
use serde::Deserialize;

use crate::{
    branch_id::{format_branch_id, parse_branch_name},
    error::{NeonError, NeonResult},
};

type ClientFactory = dyn Fn(&str, &str) -> Result<ApiClient, ApiError> + Send + Sync;

pub struct State {
    pub create_client: Box<ClientFactory>,
    /// By tenant ID.
    pub schema_locks: Mutex<HashMap<u64, Weak<tokio::sync::Mutex<()>>>>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub struct PathParameters {
    pub tenant: String,
    pub branch_id: String,
    /// Of a database or a role.
    pub name: String,
}

pub struct Project {
    pub client: ApiClient,
    pub path: PathParameters,
}

impl FromRequestParts<Arc<State>> for Project {
    type Rejection = NeonError;

    async fn from_request_parts(parts: &mut Parts, state: &Arc<State>) -> NeonResult<Self> {
        let Path(path) = Path::from_request_parts(parts, state).await?;
        let get_header =
            |name| parts.headers.get(name).and_then(|it| it.to_str().ok()).unwrap_or_default();
        let token = get_header(header::AUTHORIZATION).strip_prefix("Bearer ").unwrap_or_default();
        let client = (state.create_client)(get_header(header::HOST), token)?;
        // No body is read without a valid token.
        if !parts.method.is_safe() {
            client.send_raw(Method::GET, "/v1/token", &[], "").await?.check_status()?;
        }
        Ok(Self { client, path })
    }
}

impl Project {
    pub async fn fetch_branch(&self) -> NeonResult<Branch> {
        self.fetch_branch_by_id(&self.path.branch_id).await
    }

    pub async fn fetch_branch_by_id(&self, id: &str) -> NeonResult<Branch> {
        let create_error =
            || NeonError::create_not_found(format!("no branch has the ID {id:.600}"));
        let branch =
            self.fetch_branch_by_name(&parse_branch_name(id).ok_or_else(create_error)?).await?;
        (format_branch_id(&branch) == id).then_some(branch).ok_or_else(create_error)
    }

    pub async fn fetch_branch_by_name(&self, name: &str) -> NeonResult<Branch> {
        let branch = self.client.get_branch(&self.path.tenant, name).await?;
        is_postgres_url(&branch.url)
            .then_some(branch)
            .ok_or_else(|| NeonError::create_invalid("Neon's API serves only PostgreSQL tenants"))
    }

    /// Returns a client whose changes fail if either branch has been created again since it was fetched.
    pub fn restrict_client(&self, branch: Option<&Branch>, source: Option<&Branch>) -> ApiClient {
        self.client.with_precondition(&Precondition {
            tenant_id: branch.or(source).map(|branch| branch.tenant_id),
            branch_id: branch.map(|branch| branch.id),
            source_timeline_id: source.map(|source| source.timeline_id),
            ..Precondition::default()
        })
    }
}
