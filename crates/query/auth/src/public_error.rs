//! How an [`ErrorCode`] appears in the public API.

use pagefork_types::ErrorCode;

pub fn get_http_status(code: &ErrorCode) -> u16 {
    get_public_form(code).0
}

/// Returns the `code` field of an error response.
pub fn get_public_code(code: &ErrorCode) -> &'static str {
    get_public_form(code).1
}

fn get_public_form(code: &ErrorCode) -> (u16, &'static str) {
    match code {
        ErrorCode::InvalidArgument => (400, "invalid_argument"),
        ErrorCode::Unauthenticated => (401, "unauthenticated"),
        ErrorCode::PermissionDenied => (403, "permission_denied"),
        ErrorCode::TenantNotFound => (404, "tenant_not_found"),
        ErrorCode::BranchNotFound => (404, "branch_not_found"),
        ErrorCode::NodeNotFound => (404, "node_not_found"),
        ErrorCode::NodeRequired => (409, "node_required"),
        ErrorCode::AlreadyExists => (409, "already_exists"),
        ErrorCode::Protected => (409, "protected"),
        ErrorCode::HeadMoved => (409, "head_moved"),
        ErrorCode::TimelineReplaced => (409, "timeline_replaced"),
        ErrorCode::LockTimeout => (409, "lock_timeout"),
        ErrorCode::PositionNotRetained => (410, "position_not_retained"),
        ErrorCode::PreconditionFailed => (412, "precondition_failed"),
        ErrorCode::TooLarge => (413, "too_large"),
        ErrorCode::QuotaExceeded | ErrorCode::StorageQuotaExceeded => (429, "quota_exceeded"),
        ErrorCode::Corrupt => (500, "corrupt"),
        ErrorCode::Internal => (500, "internal"),
        ErrorCode::NotLeader { .. }
        | ErrorCode::Unavailable
        | ErrorCode::Overloaded
        | ErrorCode::TenantMoved { .. } => (503, "unavailable"),
        ErrorCode::OutcomeUnknown => (503, "outcome_unknown"),
        ErrorCode::StorageFull => (507, "storage_full"),
    }
}
