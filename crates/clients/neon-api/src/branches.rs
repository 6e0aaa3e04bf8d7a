use axum::{
    Json,
    extract::{
        Query,
        rejection::{JsonRejection, QueryRejection},
    },
    http::StatusCode,
};
use jiff::Timestamp;
use pagefork_sdk::{
    Branch, CreateBranchRequest, ListOptions, UpdateBranchRequest, UpdateInstanceRequest,
};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::{
    branch_id::{format_branch_id, format_parent_id, parse_branch_name},
    connections::{create_connection_uri, describe_endpoint},
    error::{NeonError, NeonResult},
    project::Project,
};

const DEFAULT_BRANCH: &str = "main";
const MAX_LIST_LIMIT: u32 = 5000;
/// Stands for Neon's -1, with which a compute never stops.
const MAX_IDLE_TIMEOUT_SECONDS: u64 = 7 * 24 * 60 * 60;

pub type Body<T> = Result<Json<T>, JsonRejection>;

#[derive(Deserialize)]
pub struct ListParameters {
    search: Option<String>,
    limit: Option<u32>,
    cursor: Option<String>,
}

/// Annotations are accepted, and not stored.
#[derive(Default, Deserialize)]
#[serde(default)]
pub struct CreateRequest {
    branch: NewBranch,
    endpoints: Vec<NewEndpoint>,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct NewBranch {
    name: Option<String>,
    parent_id: Option<String>,
    parent_timestamp: Option<Timestamp>,
    expires_at: Option<Timestamp>,
    protected: bool,
    init_source: Option<String>,
}

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
enum NewEndpoint {
    ReadWrite { suspend_timeout_seconds: Option<i64> },
}

#[derive(Deserialize)]
pub struct UpdateRequest {
    branch: BranchUpdate,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct BranchUpdate {
    #[serde(default, deserialize_with = "pagefork_sdk::deserialize_nullable")]
    expires_at: Option<Option<Timestamp>>,
    protected: Option<bool>,
}

fn describe_branch(project: &Project, branch: &Branch) -> Value {
    let mut description = json!({
        "id": format_branch_id(branch),
        "project_id": project.path.tenant,
        "parent_id": format_parent_id(branch),
        "name": branch.name,
        "current_state": "ready",
        "logical_size": branch.logical_bytes,
        "default": branch.name == DEFAULT_BRANCH,
        "protected": branch.protected,
        "created_at": branch.created_at,
        "expires_at": branch.expires_at,
    });
    description.as_object_mut().expect("it is an object").retain(|_, value| !value.is_null());
    description
}

/// A change is complete when it is answered, so there is no operation to wait for.
pub fn create_response(project: &Project, branch: &Branch) -> Json<Value> {
    Json(json!({ "branch": describe_branch(project, branch), "operations": [] }))
}

fn compute_ttl_seconds(expires_at: Option<Timestamp>) -> NeonResult<Option<u64>> {
    let Some(expires_at) = expires_at else { return Ok(None) };
    match expires_at.duration_since(Timestamp::now()).as_secs_f64().ceil() as u64 {
        0 => Err(NeonError::create_invalid(format!("expires_at={expires_at} is in the past"))),
        seconds => Ok(Some(seconds)),
    }
}

pub async fn list_branches(
    project: Project,
    parameters: Result<Query<ListParameters>, QueryRejection>,
) -> NeonResult {
    let Query(ListParameters { search, limit, cursor }) = parameters?;
    // A client that looks for one branch reads only the first page.
    let required_name = match &search {
        Some(text) => parse_branch_name(text).or_else(|| search.clone()),
        None => limit.is_none().then(|| DEFAULT_BRANCH.into()),
    };
    let required_name = required_name.filter(|name| cursor.is_none() && !name.is_empty());
    let limit = Some(limit.unwrap_or(MAX_LIST_LIMIT).min(MAX_LIST_LIMIT));
    let options = ListOptions { limit, cursor, deleted: false };
    let mut page = project.client.list_branches(&project.path.tenant, &options).await?;
    if let Some(name) = required_name
        && page.next_cursor.is_some()
        && page.branches.iter().all(|branch| branch.name != name)
    {
        match project.fetch_branch_by_name(&name).await {
            Err(error) if error.is_about_the_request() => {}
            result => page.branches.push(result?),
        }
    }
    let search = search.unwrap_or_default();
    let branches = (page.branches.iter())
        .filter(|branch| branch.name.contains(&search) || format_branch_id(branch) == search)
        .map(|branch| describe_branch(&project, branch));
    let pagination = page.next_cursor.map_or_else(|| json!({}), |cursor| json!({ "next": cursor }));
    Ok(Json(
        json!({ "branches": Vec::from_iter(branches), "annotations": {}, "pagination": pagination }),
    ))
}

pub async fn create_branch(
    project: Project,
    body: Body<CreateRequest>,
) -> NeonResult<(StatusCode, Json<Value>)> {
    let Json(CreateRequest { branch: options, endpoints }) = body?;
    if let Some(source) = options.init_source.filter(|source| source != "parent-data") {
        return Err(NeonError::create_invalid(format!(
            "init_source={source:.100} is not supported; run `pagefork branch create --schema-only` once, and \
             use the result as the parent"
        )));
    }
    let parent = match &options.parent_id {
        Some(id) => project.fetch_branch_by_id(id).await?,
        None => project.fetch_branch_by_name(DEFAULT_BRANCH).await?,
    };
    let request = CreateBranchRequest {
        name: options.name,
        parent: Some(parent.name.clone()),
        timestamp: options.parent_timestamp,
        ttl_seconds: compute_ttl_seconds(options.expires_at)?,
        ..CreateBranchRequest::default()
    };
    let tenant = &project.path.tenant;
    let branch =
        project.restrict_client(None, Some(&parent)).create_branch(tenant, &request).await?;
    let result =
        configure_new_branch(&project, branch.clone(), options.protected, endpoints.first()).await;
    if result.is_err() {
        project
            .restrict_client(Some(&branch), None)
            .delete_branch(tenant, &branch.name, true)
            .await?;
    }
    Ok((StatusCode::CREATED, result?))
}

async fn configure_new_branch(
    project: &Project,
    mut branch: Branch,
    is_protected: bool,
    endpoint: Option<&NewEndpoint>,
) -> NeonResult {
    let (tenant, mut uris) = (&project.path.tenant, Vec::new());
    if let Some(&NewEndpoint::ReadWrite { suspend_timeout_seconds }) = endpoint {
        if let Some(seconds) = suspend_timeout_seconds.filter(|&seconds| seconds != 0) {
            let idle_timeout_seconds =
                Some(Some(seconds.try_into().unwrap_or(MAX_IDLE_TIMEOUT_SECONDS)));
            let request = UpdateInstanceRequest { idle_timeout_seconds, ..Default::default() };
            project.client.update_instance(tenant, Some(&branch.name), &request).await?;
        }
        uris.push(create_connection_uri(project, &branch).await?);
    }
    if is_protected {
        let request = UpdateBranchRequest { protected: Some(true), ..Default::default() };
        branch = project
            .restrict_client(Some(&branch), None)
            .update_branch(tenant, &branch.name, &request)
            .await?;
    }
    let mut response = create_response(project, &branch);
    response["endpoints"] = endpoint.iter().map(|_| describe_endpoint(project, &branch)).collect();
    response["connection_uris"] = uris.into();
    Ok(response)
}

pub async fn get_branch(project: Project) -> NeonResult {
    Ok(create_response(&project, &project.fetch_branch().await?))
}

pub async fn update_branch(project: Project, body: Body<UpdateRequest>) -> NeonResult {
    let (BranchUpdate { expires_at, protected }, branch) =
        (body?.0.branch, project.fetch_branch().await?);
    let request = UpdateBranchRequest {
        ttl_seconds: expires_at.map(compute_ttl_seconds).transpose()?,
        protected,
    };
    let client = project.restrict_client(Some(&branch), None);
    Ok(create_response(
        &project,
        &client.update_branch(&project.path.tenant, &branch.name, &request).await?,
    ))
}

pub async fn delete_branch(project: Project) -> NeonResult {
    let branch = project.fetch_branch().await?;
    project
        .restrict_client(Some(&branch), None)
        .delete_branch(&project.path.tenant, &branch.name, false)
        .await?;
    Ok(create_response(&project, &branch))
}
