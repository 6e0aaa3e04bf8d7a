//! Serves the web console's files, which are compiled into the binary from `console/assets`.
//!
//! The files hold no data and need no token. Every URL in them and in a redirect is relative, so the
//! console also works behind a proxy that adds a path prefix.

use axum::{Router, http::header, response::Redirect, routing::get};

/// Allows only this origin's files and API, no inline code, no framing, and no parsing of a string as
/// HTML. `form-action` keeps a form that no script handles from putting the token in a URL.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; \
    frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'";

macro_rules! embed_files {
    ($($content_type:literal: [$($name:literal),+ $(,)?]),+ $(,)?) => {
        &[$($((
            concat!("/console/", $name),
            concat!($content_type, "; charset=utf-8"),
            include_str!(concat!("../../../../console/assets/", $name)),
        )),+),+]
    };
}

/// The path, content type and content of each file.
const FILES: &[(&str, &str, &str)] = embed_files![
    "text/html": ["index.html"],
    "text/css": ["base.css", "views.css"],
    "image/svg+xml": ["icon.svg"],
    "text/javascript": [
        "api.js",
        "branch-details.js",
        "branch-dialogs.js",
        "branch-page.js",
        "branch-tree.js",
        "branches-view.js",
        "cluster-view.js",
        "components.js",
        "deleted-view.js",
        "dialog.js",
        "diff-view.js",
        "format.js",
        "line-changes.js",
        "list-panel.js",
        "main.js",
        "postgres-client.js",
        "postgres-splitter.js",
        "sign-in-view.js",
        "sql-results.js",
        "sql-view.js",
        "sqlite-client.js",
        "tables-view.js",
        "tenants-view.js",
        "usage-views.js",
        "virtual-list.js",
    ],
];

pub(crate) fn create_router<S: Clone + Send + Sync + 'static>() -> Router<S> {
    let redirect = get(async || Redirect::temporary("console/"));
    let router = Router::new().route("/", redirect.clone()).route("/console", redirect);
    FILES.iter().fold(router, |router, &(path, content_type, content)| {
        let headers = [
            (header::CONTENT_TYPE, content_type),
            (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::REFERRER_POLICY, "no-referrer"),
            // A browser must not mix the modules of two versions after an upgrade.
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router.route(path.trim_end_matches("index.html"), get(async move || (headers, content)))
    })
}
