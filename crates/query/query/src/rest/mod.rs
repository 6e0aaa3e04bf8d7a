//! The REST API. The catalog makes every decision about branches, scopes and revocation, so a
//! handler only translates between JSON and one or two requests to it.

mod admin_roles;
mod admin_tokens;
mod audit;
mod audit_note;
mod audit_queue;
mod backup;
mod branch_upgrades;
mod branches;
mod bulk_purge;
mod changed_pages;
mod cluster_metrics;
mod diff;
mod error;
mod history;
mod idempotency;
mod import_key;
mod instances;
mod keys;
mod legacy_tokens;
mod logs;
mod nodes;
mod operations;
mod page_response;
mod paging;
mod replaced_positions;
mod request;
mod request_key;
mod routing;
mod sessions;
mod setups;
mod tenants;
mod time;
mod token_id;
mod token_list;
mod tokens;
mod transfer;
mod upgrades;
mod usage;
mod usage_totals;
mod verification;

use std::sync::{Arc, LazyLock};

use axum::{
    Router,
    http::{Method, StatusCode, Uri, header},
    middleware,
    response::IntoResponse,
};
use pagefork_api::ErrorBody;
use pagefork_auth::Authenticator;
use pagefork_membership::{Cluster, Homes};
use pagefork_platform::Environment;
use pagefork_postgres::PostgresService;
use pagefork_sqlite::SqliteEngine;
use pagefork_store_client::Client;
use prometheus_client::registry::Registry;
use utoipa::{
    OpenApi,
    openapi::{
        self, Content, Ref, ResponseBuilder,
        path::{ParameterBuilder, ParameterIn},
        security::{Http, HttpAuthScheme, SecurityScheme},
    },
};
use utoipa_axum::{
    router::{OpenApiRouter, UtoipaMethodRouterExt},
    routes,
};

pub use self::diff::{DiffFunction, DiffJob, DiffResult};
use self::error::RestError;
pub(crate) use self::{audit_queue::AuditQueue, diff::DiffRunner, routing::get_published_url};
use crate::{console, readiness::Readiness};

pub(crate) struct RestState {
    pub environment: Environment,
    pub cluster: Cluster,
    /// The address at which other nodes reach this one.
    pub address: String,
    pub client: Client,
    pub authenticator: Authenticator,
    pub audit_queue: Arc<AuditQueue>,
    pub diff_runner: Arc<DiffRunner>,
    pub engine: SqliteEngine,
    pub postgres: PostgresService,
    /// Without a trailing slash.
    pub public_url: Option<String>,
    /// `http://` or `https://`, for a `url` whose host comes from the request.
    pub url_prefix: &'static str,
    /// The URL that the node published at its start. After a removal, the cluster map lacks it.
    pub initial_url: Option<String>,
    pub homes: Arc<Homes>,
    pub registry: Registry,
    pub readiness: Arc<Readiness>,
}

#[derive(OpenApi)]
#[openapi(
    info(title = "Pagefork", description = "Tenants, branches and tokens of a Pagefork cluster"),
    components(schemas(ErrorBody)),
    security(("bearer" = []))
)]
struct ApiDocument;

fn create_routes() -> OpenApiRouter<Arc<RestState>> {
    OpenApiRouter::with_openapi(ApiDocument::openapi())
        .routes(routes!(tenants::create_tenant))
        .routes(routes!(tenants::list_tenants).layer(paging::create_compression_layer()))
        .routes(routes!(tenants::get_tenant, tenants::update_tenant, tenants::delete_tenant))
        .routes(routes!(tenants::undelete_tenant))
        .routes(routes!(tenants::move_tenant))
        .routes(routes!(usage::get_usage))
        .routes(routes!(sessions::list_sessions))
        .routes(routes!(sessions::terminate_session))
        .routes(routes!(usage::list_usage))
        .routes(routes!(usage_totals::list_usage_totals))
        .routes(routes!(usage::list_top_tenants))
        .routes(routes!(tokens::describe_token))
        .routes(routes!(tokens::create_token, token_list::list_tokens))
        .routes(routes!(tokens::revoke_token))
        .routes(routes!(tokens::rotate_tokens))
        .routes(routes!(keys::list_keys, keys::rotate_key))
        .routes(routes!(keys::retire_key))
        .routes(routes!(admin_tokens::create_admin_token, admin_tokens::list_admin_tokens))
        .routes(routes!(admin_tokens::revoke_admin_token))
        .routes(routes!(audit::list_audit_events))
        .routes(routes!(branches::create_branch))
        .routes(routes!(branches::list_branches).layer(paging::create_compression_layer()))
        .routes(routes!(branches::get_branch, branches::update_branch, branches::delete_branch))
        .routes(routes!(branches::reset_branch))
        .routes(routes!(branch_upgrades::upgrade_branch))
        .routes(routes!(branches::undelete_branch))
        .routes(routes!(setups::claim_setup))
        .routes(routes!(setups::complete_setup))
        .routes(routes!(bulk_purge::purge_deleted_branches))
        .routes(routes!(branches::read_page))
        .routes(routes!(transfer::import_database, transfer::export_database))
        .routes(routes!(history::list_history))
        .routes(routes!(instances::get_tenant_instance, instances::update_tenant_instance))
        .routes(routes!(instances::get_branch_instance, instances::update_branch_instance))
        .routes(routes!(logs::list_logs))
        .routes(routes!(diff::diff_branch))
        .routes(routes!(changed_pages::list_changed_pages))
        .routes(routes!(nodes::get_cluster_status))
        .routes(routes!(nodes::drain_node, nodes::cancel_drain))
        .routes(routes!(nodes::remove_node))
        .routes(routes!(upgrades::list_releases))
        .routes(routes!(upgrades::finalize_upgrade))
        .routes(routes!(verification::verify_cluster))
        .routes(routes!(operations::get_metrics))
        .routes(routes!(cluster_metrics::get_cluster_metrics))
        .routes(routes!(operations::check_health))
        .routes(routes!(get_document))
}

pub(crate) fn create_router(state: Arc<RestState>) -> Router {
    let auditor_state = state.clone();
    state.authenticator.set_read_auditor(Box::new(move |read| {
        Box::pin(audit::record_read(auditor_state.clone(), read))
    }));
    Router::from(create_routes())
        .merge(backup::create_routes(&state))
        .route_layer(middleware::from_fn_with_state(state.clone(), audit::audit_request))
        .merge(console::create_router())
        .method_not_allowed_fallback(reject_method)
        .fallback(reject_path)
        .with_state(state)
}

/// Get this document
#[utoipa::path(get, path = "/openapi.json", security(()),
    responses((status = 200, description = "The document", content_type = "application/json")))]
async fn get_document() -> impl IntoResponse {
    static DOCUMENT: LazyLock<String> = LazyLock::new(|| {
        let mut document = create_routes().into_openapi();
        add_common_definitions(&mut document);
        document.to_pretty_json().expect("the document is valid JSON")
    });
    ([(header::CONTENT_TYPE, "application/json")], DOCUMENT.as_str())
}

/// Adds what applies to every operation: authentication, errors and `Idempotency-Key`.
fn add_common_definitions(document: &mut openapi::OpenApi) {
    document.info.license = None;
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("bearer", scheme);
    let error_response = ResponseBuilder::new()
        .description("An error")
        .content("application/json", Content::new(Some(Ref::from_schema_name("ErrorBody"))))
        .build();
    let idempotency_key = ParameterBuilder::new()
        .name("Idempotency-Key")
        .parameter_in(ParameterIn::Header)
        .description(Some("A request repeated with this key within ten minutes is applied once."))
        .schema(Some(<String as utoipa::PartialSchema>::schema()))
        .build();
    for path in document.paths.paths.values_mut() {
        for operation in
            [&mut path.put, &mut path.post, &mut path.patch, &mut path.delete].into_iter().flatten()
        {
            operation.parameters.get_or_insert_default().push(idempotency_key.clone().into());
        }
        let operations =
            [&mut path.get, &mut path.put, &mut path.post, &mut path.patch, &mut path.delete];
        for operation in operations.into_iter().flatten() {
            operation.responses.responses.insert("default".into(), error_response.clone().into());
        }
    }
}

async fn reject_method(method: Method, uri: Uri) -> RestError {
    let message = format!("{} does not support {method}; see the Allow header", uri.path());
    RestError::new(StatusCode::METHOD_NOT_ALLOWED, "method_not_allowed", message)
}

async fn reject_path(uri: Uri) -> RestError {
    let message = format!(
        "no route has the path {:.500}; /openapi.json lists the routes, and a '/' in a branch name \
         must be written as ~ or %2F",
        uri.path()
    );
    RestError::new(StatusCode::NOT_FOUND, "route_not_found", message)
}
