use std::time::Duration;

use serde::Deserialize;

pub type Result<T, E = ApiError> = std::result::Result<T, E>;

#[derive(Clone, Debug, PartialEq, Eq, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct SqlError {
    pub message: String,
    pub code: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ApiError {
    /// The URL, the token or a header is invalid. Nothing was sent.
    #[error("{0}")]
    InvalidRequest(String),
    /// Nothing was sent.
    #[error("cannot connect to {url}: {cause}")]
    Connect { url: String, cause: String },
    #[error("the connection failed before the response was complete: {0}")]
    Transport(String),
    #[error("no response within timeout={0:?}")]
    Timeout(Duration),
    #[error("invalid response: {0}")]
    InvalidResponse(String),
    /// The server answered with a status other than 2xx.
    #[error("{message} (HTTP {status}, {code})")]
    Response { status: u16, code: String, message: String },
    /// A status of 429 or 5xx without the API's error body. The proxy may have forwarded the request.
    #[error("a proxy answered HTTP {status} with body {body:?}")]
    Proxy { status: u16, body: String },
    /// A statement failed.
    #[error(transparent)]
    Sql(#[from] SqlError),
}

impl ApiError {
    pub fn get_status(&self) -> Option<u16> {
        match self {
            Self::Response { status, .. } | Self::Proxy { status, .. } => Some(*status),
            _ => None,
        }
    }

    /// Returns the server's error code, such as `branch_not_found` or `SQLITE_BUSY`.
    pub fn get_code(&self) -> Option<&str> {
        match self {
            Self::Response { code, .. } => Some(code),
            Self::Sql(error) => error.code.as_deref(),
            _ => None,
        }
    }

    /// Returns `false` only if the failed request or statement certainly had no effect.
    pub fn may_be_applied(&self) -> bool {
        match self {
            Self::InvalidRequest(_) | Self::Connect { .. } => false,
            Self::Transport(_)
            | Self::Timeout(_)
            | Self::InvalidResponse(_)
            | Self::Proxy { .. } => true,
            Self::Response { .. } | Self::Sql(_) => {
                self.get_code().is_some_and(|code| {
                    // A proxy may have repeated the request.
                    code == "BATON_REUSED" || code.eq_ignore_ascii_case("outcome_unknown")
                })
            }
        }
    }
}
