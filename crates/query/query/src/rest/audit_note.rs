//! The part of an audit event that only the handler knows.

use std::sync::OnceLock;

/// What a handler adds to its request's event. Bodies are not recorded, because one may hold a secret.
#[derive(Default)]
pub(super) struct AuditNote {
    /// For a request whose path names no tenant.
    pub tenant: OnceLock<String>,
    pub detail: OnceLock<String>,
    pub is_exempt: OnceLock<()>,
}
