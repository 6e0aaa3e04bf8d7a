//! Which routes each role of a named admin token may use. A new route is open only to the role `full`.

use axum::http::Method;
use pagefork_protocol::{backup::HTTP_PATH_PREFIX, keys::AdminRole};

/// `route` is a path's template.
pub(super) fn is_route_permitted(role: AdminRole, method: &Method, route: &str) -> bool {
    match (role, route) {
        (_, "/v1/token") => true,
        // The new credential would outlast this token's revocation.
        (AdminRole::Full, "/v1/keys" | "/v1/admin-tokens") => method.is_safe(),
        (AdminRole::Full, _) => true,
        (AdminRole::Backup, _) => route.starts_with(HTTP_PATH_PREFIX),
        (AdminRole::Metrics, "/metrics" | "/v1/cluster" | "/v1/cluster/metrics")
        | (_, "/v1/top" | "/v1/usage" | "/v1/usage/totals" | "/v1/tenants/{tenant}/usage") => {
            method.is_safe()
        }
        (
            AdminRole::Provisioning,
            "/v1/tenants" | "/v1/tenants/{tenant}" | "/v1/tenants/{tenant}/undelete",
        ) => true,
        _ => false,
    }
}

/// Returns the action in the audit log of an administrator's request that reveals a tenant's data.
pub(super) fn describe_data_read(method: &Method, route: &str) -> Option<&'static str> {
    match route.strip_prefix("/v1/tenants/{tenant}/").filter(|_| method.is_safe())? {
        "branches/{branch}/database" => Some("EXPORT"),
        "branches/{branch}/pages/{page_number}" => Some("READ PAGES"),
        "branches/{branch}/diff" => Some("DIFF"),
        "branches/{branch}/logs" => Some("READ LOGS"),
        "sessions" => Some("READ SESSIONS"),
        _ => None,
    }
}
