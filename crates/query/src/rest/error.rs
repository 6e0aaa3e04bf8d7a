use axum::{
    Json,
    http::{HeaderValue, StatusCode, header},
    response::{IntoResponse, Response},
};
use pagefork_api::ErrorBody;
use pagefork_auth::{get_http_status, get_public_code};
use pagefork_protocol::record::RecordOutcome;
use pagefork_types::{Error, error};

pub(super) type RestResult<T> = Result<T, RestError>;

pub(super) struct RestError {
    status: StatusCode,
    body: ErrorBody,
}

impl RestError {
    pub fn new(status: StatusCode, code: &str, message: String) -> Self {
        Self { status, body: ErrorBody { code: code.to_owned(), message } }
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
            tracing::error!(code = self.body.code, "request failed: {}", self.body.message);
        }
        let mut response = (self.status, Json(self.body)).into_response();
        let (name, value) = match self.status {
            StatusCode::UNAUTHORIZED => (header::WWW_AUTHENTICATE, "Bearer"),
            StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE => {
                (header::RETRY_AFTER, "1")
            }
            _ => return response,
        };
        response.headers_mut().insert(name, HeaderValue::from_static(value));
        response
    }
}

pub(super) fn create_outcome_error(outcome: &RecordOutcome) -> Error {
    error!(OutcomeUnknown, "the catalog returned the unexpected outcome {outcome:?}")
}
