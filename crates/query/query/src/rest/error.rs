use axum::{
    Extension, Json,
    http::{HeaderValue, StatusCode, header},
    response::{IntoResponse, Response},
};
use pagefork_api::ErrorBody;
use pagefork_auth::{get_http_status, get_public_code, redact_tokens};
use pagefork_protocol::record::RecordOutcome;
use pagefork_types::{Error, error};

pub(super) type RestResult<T> = Result<T, RestError>;

pub(super) struct RestError {
    status: StatusCode,
    code: &'static str,
    message: String,
}

/// The extension of an error response.
#[derive(Clone, Copy)]
pub(super) struct PublicCode(pub &'static str);

impl RestError {
    pub fn new(status: StatusCode, code: &'static str, message: String) -> Self {
        Self { status, code, message: redact_tokens(&message).into_owned() }
    }
}

impl From<Error> for RestError {
    fn from(error: Error) -> Self {
        let status = StatusCode::from_u16(get_http_status(&error.code));
        let status = status.expect("every error code has a valid status");
        Self::new(status, get_public_code(&error.code), error.message)
    }
}

impl IntoResponse for RestError {
    fn into_response(self) -> Response {
        if self.status == StatusCode::INTERNAL_SERVER_ERROR {
            tracing::error!(code = self.code, "request failed: {}", self.message);
        }
        let body = ErrorBody { code: self.code.to_owned(), message: self.message };
        let mut response =
            (self.status, Extension(PublicCode(self.code)), Json(body)).into_response();
        let (name, value) = match self.status {
            StatusCode::UNAUTHORIZED => (header::WWW_AUTHENTICATE, "Bearer"),
            StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE => {
                (header::RETRY_AFTER, "1")
            }
            // The rest of the request's body may be unread, which ends the connection.
            StatusCode::PAYLOAD_TOO_LARGE => (header::CONNECTION, "close"),
            _ => return response,
        };
        response.headers_mut().insert(name, HeaderValue::from_static(value));
        response
    }
}

pub(super) fn create_outcome_error(outcome: &RecordOutcome) -> Error {
    error!(OutcomeUnknown, "the catalog returned the unexpected outcome {outcome:?}")
}
