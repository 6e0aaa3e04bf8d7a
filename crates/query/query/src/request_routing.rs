//! Passes an HTTP request to the SQL endpoints or to the REST API.

use std::sync::Arc;

use axum::{Router, extract::Request, response::Response};
use pagefork_hrana::{HranaService, TokenContext};
use tower::ServiceExt;

/// `context` is that of the request's token, if the caller has found one.
pub(crate) async fn route_request(
    hrana: &HranaService,
    router: &Router,
    request: Request,
    context: Option<Arc<TokenContext>>,
) -> Response {
    if HranaService::serves_path(request.uri().path()) {
        return hrana.handle_request(request, context).await;
    }
    let Ok(response) = router.clone().oneshot(expand_slash_substitutes(request)).await;
    response
}

/// A path can have `~` for the `/` of a branch name, because a proxy that removes a prefix decodes `%2F`.
fn expand_slash_substitutes(mut request: Request) -> Request {
    let (path, query) = (request.uri().path(), request.uri().query());
    if path.starts_with("/v1/tenants/") && path.contains('~') {
        let query = query.map(|query| format!("?{query}")).unwrap_or_default();
        // A path that becomes too long keeps its `~`, which no valid name has.
        if let Ok(uri) = (path.replace('~', "%2F") + &query).parse() {
            *request.uri_mut() = uri;
        }
    }
    request
}
