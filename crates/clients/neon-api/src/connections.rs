//! The routes from which Neon's clients build a connection string. Its password is always a new `write` token
//! for the branch, and never the caller's own. `token_login.rs` of `pagefork-postgres` accepts both forms.

use axum::Json;
use pagefork_postgres::{ENDPOINT_OPTION, OWNER_USER_NAMES, TOKEN_ROLE_PREFIX};
use pagefork_postgres_transfer::convert_error;
use pagefork_sdk::{Branch, CreateTokenRequest, TokenAccess, encode_path_segment};
use serde_json::{Value, json};

use crate::{
    branch_id::format_branch_id,
    error::{NeonError, NeonResult},
    project::Project,
};

const LIST_DATABASES: &str =
    "SELECT datname FROM pg_catalog.pg_database WHERE NOT datistemplate ORDER BY oid";
/// Neon's clients have no parameter for it, and a request that only lists roles creates a token too.
const TOKEN_TTL_SECONDS: u64 = 7 * 24 * 60 * 60;

/// Returns the `HOST:PORT` and the rest of a branch's `url`.
fn split_url(branch: &Branch) -> (&str, &str) {
    branch.url.split_once('@').and_then(|(_, rest)| rest.split_once('/')).unwrap_or_default()
}

fn format_selector(project: &Project, branch: &Branch) -> String {
    format!("{}~{}", project.path.tenant, branch.name.replace('/', "~"))
}

/// Within ten minutes, the same caller gets the same token for the same `nonce`.
async fn create_token(project: &Project, branch: &Branch, nonce: u64) -> NeonResult<String> {
    let client = project
        .restrict_client(Some(branch), None)
        .with_idempotency_key(&format!("neon-{nonce}"))?;
    let request = CreateTokenRequest {
        access: TokenAccess::Write,
        branch: Some(branch.name.clone()),
        ttl_seconds: Some(TOKEN_TTL_SECONDS),
    };
    Ok(client.create_token(&project.path.tenant, &request).await?.token)
}

/// Returns a user name that permits SCRAM, and its token.
async fn create_login(
    project: &Project,
    branch: &Branch,
    nonce: u64,
) -> NeonResult<(String, String)> {
    let token = create_token(project, branch, nonce).await?;
    let (unsigned_token, _) = token.rsplit_once('.').unwrap_or_default();
    let selector = format_selector(project, branch);
    Ok((format!("{selector}~~{TOKEN_ROLE_PREFIX}{nonce}.{unsigned_token}"), token))
}

fn parse_nonce(user_name: &str) -> Option<u64> {
    let (_, role_name) = user_name.split_once("~~")?;
    role_name.strip_prefix(TOKEN_ROLE_PREFIX)?.split_once('.')?.0.parse().ok()
}

/// A client appends `-pooler` to the ID within `host`, and parses the result as the start of a URL. So a query
/// can carry the ID, and no name in DNS has to.
pub fn describe_endpoint(project: &Project, branch: &Branch) -> Value {
    let ((address, _), id) = (split_url(branch), format!("ep-{}-{}", branch.tenant_id, branch.id));
    json!({
        "id": id,
        "project_id": project.path.tenant,
        "branch_id": format_branch_id(branch),
        "host": format!("{address}?options={}{id}", encode_path_segment(ENDPOINT_OPTION)),
        "type": "read_write",
        "created_at": branch.created_at,
    })
}

pub async fn create_connection_uri(project: &Project, branch: &Branch) -> NeonResult<Value> {
    let token = create_token(project, branch, rand::random()).await?;
    let (address, rest) = split_url(branch);
    Ok(json!({
        "connection_uri": branch.url.replacen('@', &format!(":{}@", encode_path_segment(&token)), 1),
        "connection_parameters": {
            "host": address,
            "database": rest.split('?').next(),
            "role": format_selector(project, branch),
            "password": token,
        },
    }))
}

pub async fn list_endpoints(project: Project) -> NeonResult {
    Ok(Json(json!({ "endpoints": [describe_endpoint(&project, &project.fetch_branch().await?)] })))
}

async fn describe_databases(project: &Project) -> NeonResult<Vec<Value>> {
    let branch = project.fetch_branch().await?;
    let session = project.client.connect_postgres(&branch.url).await.map_err(convert_error)?;
    let names =
        session.query_scalar::<String, _>(LIST_DATABASES, &[]).await.map_err(convert_error)?;
    Ok(names
        .iter()
        .map(|name| json!({ "branch_id": project.path.branch_id, "name": name }))
        .collect())
}

pub async fn list_databases(project: Project) -> NeonResult {
    Ok(Json(json!({ "databases": describe_databases(&project).await? })))
}

pub async fn get_database(project: Project) -> NeonResult {
    let name = &project.path.name;
    let database = describe_databases(&project).await?.into_iter().find(|it| it["name"] == *name);
    let database = database.ok_or_else(|| {
        NeonError::create_not_found(format!("the branch has no database {name:.100}"))
    })?;
    Ok(Json(json!({ "database": database })))
}

pub async fn list_roles(project: Project) -> NeonResult {
    let (name, _) = create_login(&project, &project.fetch_branch().await?, rand::random()).await?;
    Ok(Json(json!({ "roles": [{ "branch_id": project.path.branch_id, "name": name }] })))
}

/// A token would give an application's role the owner's privileges.
fn create_role_error(name: &str) -> NeonError {
    NeonError::create_not_found(format!(
        "the password of role {name:.100} cannot be revealed; use {}, or run `pagefork branch url --role`",
        OWNER_USER_NAMES.join(" or ")
    ))
}

pub async fn get_role(project: Project) -> NeonResult {
    let name = &project.path.name;
    project.fetch_branch().await?;
    match OWNER_USER_NAMES.contains(&name.as_str()) || parse_nonce(name).is_some() {
        true => Ok(Json(json!({ "role": { "branch_id": project.path.branch_id, "name": name } }))),
        false => Err(create_role_error(name)),
    }
}

pub async fn reveal_password(project: Project) -> NeonResult {
    let (name, branch) = (&project.path.name, project.fetch_branch().await?);
    let password = if OWNER_USER_NAMES.contains(&name.as_str()) {
        let token = create_token(&project, &branch, rand::random()).await?;
        format!("{}~{token}", format_selector(&project, &branch))
    } else {
        let nonce = parse_nonce(name).ok_or_else(|| create_role_error(name))?;
        let (user_name, token) = create_login(&project, &branch, nonce).await?;
        if user_name != *name {
            return Err(NeonError::create_not_found(
                "the role is over ten minutes old, or another token has listed it; list the roles again",
            ));
        }
        token
    };
    Ok(Json(json!({ "password": password })))
}
