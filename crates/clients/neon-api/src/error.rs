use axum::{
    Json,
    extract::rejection::{JsonRejection, PathRejection, QueryRejection},
    http::{StatusCode, header},
    response::{IntoResponse, Response},
};
use pagefork_sdk::{ApiError, ErrorBody};

pub type NeonResult<T = Json<serde_json::Value>> = Result<T, NeonError>;

/// Neon's errors have the same two fields as those of the REST API.
pub struct NeonError(StatusCode, ErrorBody);

impl NeonError {
    pub fn new(status: StatusCode, code: &str, message: impl Into<String>) -> Self {
        Self(status, ErrorBody { code: code.into(), message: message.into() })
    }

    pub fn create_invalid(message: impl Into<String>) -> Self {
        Self::new(StatusCode::BAD_REQUEST, "invalid_argument", message)
    }

    pub fn create_not_found(message: impl Into<String>) -> Self {
        Self::new(StatusCode::NOT_FOUND, "not_found", message)
    }

    pub fn is_about_the_request(&self) -> bool {
        matches!(self.0, StatusCode::BAD_REQUEST | StatusCode::NOT_FOUND)
    }
}

impl From<ApiError> for NeonError {
    fn from(error: ApiError) -> Self {
        match error {
            ApiError::Response { status, code, message } => Self(
                StatusCode::from_u16(status).expect("a response had this status"),
                ErrorBody { code, message },
            ),
            ApiError::InvalidRequest(message) => Self::create_invalid(message),
            error => {
                Self::new(StatusCode::SERVICE_UNAVAILABLE, "outcome_unknown", error.to_string())
            }
        }
    }
}

impl From<anyhow::Error> for NeonError {
    fn from(error: anyhow::Error) -> Self {
        Self::new(StatusCode::UNPROCESSABLE_ENTITY, "query_failed", format!("{error:#}"))
    }
}

macro_rules! convert_rejections {
    ($($rejection:ty),*) => {$(
        impl From<$rejection> for NeonError {
            fn from(rejection: $rejection) -> Self {
                Self::create_invalid(rejection.body_text())
            }
        }
    )*};
}
convert_rejections!(JsonRejection, PathRejection, QueryRejection);

impl IntoResponse for NeonError {
    fn into_response(self) -> Response {
        let headers =
            (self.0 == StatusCode::TOO_MANY_REQUESTS).then_some([(header::RETRY_AFTER, "1")]);
        (self.0, headers, Json(self.1)).into_response()
    }
}
