use serde::{Deserialize, Serialize};

use crate::{TenantId, TenantLocation};

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// The error of every operation that can cross a process boundary.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    pub code: ErrorCode,
    pub message: String,
}

/// Classifies an error by the action that the caller should take.
///
/// After any error except `OutcomeUnknown`, the request was not applied.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ErrorCode {
    InvalidArgument,
    /// The request exceeds a documented size limit.
    TooLarge,
    /// The token is missing, malformed, expired or revoked.
    Unauthenticated,
    /// The token is valid, but its scope excludes the operation.
    PermissionDenied,
    TenantNotFound,
    BranchNotFound,
    NodeNotFound,
    AlreadyExists,
    /// The cluster cannot spare the node that the request would drain or remove.
    NodeRequired,
    /// The branch is protected from deletion and reset.
    Protected,
    /// The position is no longer retained, or precedes the branch's fork point.
    PositionNotRetained,
    /// Another commit moved the head. Restart the transaction on a new snapshot.
    HeadMoved,
    /// The branch was reset or deleted while the transaction was open.
    TimelineReplaced,
    /// Another writer held the branch's lock for the whole timeout.
    LockTimeout,
    /// The tenant is over a quota or has too large a backlog. Retry later.
    QuotaExceeded,
    /// The tenant is at `max_storage_bytes`. A retry fails until it frees space.
    StorageQuotaExceeded,
    /// Retry at `leader_address`, or at another replica.
    NotLeader {
        leader_address: Option<String>,
    },
    /// Retry, at another replica if one exists.
    Unavailable,
    /// The request may or may not have been applied.
    OutcomeUnknown,
    /// Stored or received bytes failed validation.
    Corrupt,
    /// A disk has no free space.
    StorageFull,
    Internal,
    /// A leader refused this attempt, and would refuse an immediate retry, as when its queue is full. The
    /// caller gets `Unavailable` without a retry, unless another attempt may be applied.
    Overloaded,
    /// The tenant or branch is no longer the one that the request describes.
    PreconditionFailed,
    /// The partition does not hold the tenant. Retry at `location`, or at a later one.
    TenantMoved {
        tenant_id: TenantId,
        location: TenantLocation,
    },
}

impl ErrorCode {
    /// Returns whether the error stays the outcome of its `Idempotency-Key`. Clients repeat a request under
    /// the same key after the other errors, and expect it to apply.
    pub fn is_final_refusal(&self) -> bool {
        matches!(
            self,
            Self::InvalidArgument
                | Self::TooLarge
                | Self::PermissionDenied
                | Self::BranchNotFound
                | Self::AlreadyExists
                | Self::Protected
                | Self::PositionNotRetained
                | Self::HeadMoved
                | Self::TimelineReplaced
                | Self::PreconditionFailed
        )
    }
}

impl Error {
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        Self { code, message: message.into() }
    }

    /// Prefixes the message with `context`, and keeps the code.
    pub fn add_context(self, context: impl std::fmt::Display) -> Self {
        Self::new(self.code, format!("{context}: {}", self.message))
    }
}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Self {
        let code = match error.kind() {
            std::io::ErrorKind::StorageFull => ErrorCode::StorageFull,
            _ => ErrorCode::Internal,
        };
        Self::new(code, error.to_string())
    }
}

/// Creates an [`Error`] from an [`ErrorCode`] variant name and a format string.
#[macro_export]
macro_rules! error {
    ($code:ident, $($format:tt)+) => {
        $crate::Error::new($crate::ErrorCode::$code, format!($($format)+))
    };
}

/// Returns an [`Error`] from the enclosing function unless the condition holds.
#[macro_export]
macro_rules! ensure {
    ($condition:expr, $code:ident, $($format:tt)+) => {
        if !$condition {
            return Err($crate::error!($code, $($format)+));
        }
    };
}
