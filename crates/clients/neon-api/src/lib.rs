//! The routes of Neon's API that `neonctl` and Neon's create-branch action use. A project is a tenant, and an
//! API key is a token. See journal/decisions/neon-api.md.
//!
//! Invariant: a handler only sends requests with its caller's token, so it permits nothing that the token does not.

mod branch_id;
mod branches;
mod connections;
mod error;
mod project;
mod restore;
mod schemas;

use std::sync::Arc;

use axum::{
    Router,
    extract::DefaultBodyLimit,
    http::{Method, StatusCode, Uri},
    routing::{get, post},
};
use pagefork_sdk::{ApiClient, ApiError};

use crate::{error::NeonError, project::State};

const MAX_BODY_BYTES: usize = 256 << 10;

/// `create_client` takes the request's `Host` and token.
pub fn create_neon_router(
    create_client: impl Fn(&str, &str) -> Result<ApiClient, ApiError> + Send + Sync + 'static,
) -> Router {
    let branch_routes = Router::new()
        .route(
            "/",
            get(branches::get_branch)
                .patch(branches::update_branch)
                .delete(branches::delete_branch),
        )
        .route("/restore", post(restore::restore_branch))
        .route("/endpoints", get(connections::list_endpoints))
        .route("/databases", get(connections::list_databases))
        .route("/databases/{name}", get(connections::get_database))
        .route("/roles", get(connections::list_roles))
        .route("/roles/{name}", get(connections::get_role))
        .route("/roles/{name}/reveal_password", get(connections::reveal_password))
        .route("/schema", get(schemas::get_schema));
    let routes = Router::new()
        .route(
            "/projects/{tenant}/branches",
            get(branches::list_branches).post(branches::create_branch),
        )
        .nest("/projects/{tenant}/branches/{branch_id}", branch_routes)
        .method_not_allowed_fallback(reject_route)
        .fallback(reject_route)
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES));
    let state = State { create_client: Box::new(create_client), schema_locks: Default::default() };
    Router::new().nest_service("/api/v2", routes.with_state(Arc::new(state)))
}

async fn reject_route(method: Method, uri: Uri) -> NeonError {
    let message = format!(
        "Pagefork does not serve {method} {:.500} of Neon's API; name a tenant as the project ID, and use the \
         commands for branches and connection strings",
        uri.path()
    );
    NeonError::new(StatusCode::NOT_FOUND, "route_not_found", message)
}
