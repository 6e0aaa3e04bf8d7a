//! The response to a pooled client's login, which is derived from a backend's.

use pagefork_types::Error;
use tokio::time::Instant;

use super::{exchange::parse_state_report, layout::STATE_REPORT, settings::Settings};
use crate::message_types::PARAMETER_STATUS;
use crate::wire::{
    BACKEND_KEY_DATA, CancelKey, ERROR_RESPONSE, READY_FOR_QUERY, encode_message, split_message,
};

const TOO_MANY_CONNECTIONS_FIELD: &[u8] = b"C53300";

pub enum AcquireError {
    /// `response` is the server's `ErrorResponse` to the login.
    Refused {
        response: Vec<u8>,
        is_at_limit: bool,
    },
    Failed(Error),
}

impl From<Error> for AcquireError {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

pub struct LoginResponse {
    /// The server has accepted the login after this time.
    pub start_time: Instant,
    pub settings: Settings,
    /// `AuthenticationOk`, each `ParameterStatus`, and any notices.
    messages: Vec<u8>,
}

impl LoginResponse {
    pub fn parse(response: Vec<u8>, start_time: Instant) -> Result<Self, AcquireError> {
        let mut login = Self { start_time, settings: Settings::default(), messages: Vec::new() };
        let mut bytes = &response[..];
        while let Some((message_type, body)) = split_message(&mut bytes) {
            match message_type {
                ERROR_RESPONSE => {
                    let is_at_limit =
                        body.split(|&byte| byte == 0).any(|it| it == TOO_MANY_CONNECTIONS_FIELD);
                    let response = encode_message(message_type, body);
                    return Err(AcquireError::Refused { response, is_at_limit });
                }
                STATE_REPORT => login.settings = parse_state_report(body).1,
                BACKEND_KEY_DATA | READY_FOR_QUERY => {}
                _ => login.messages.extend(encode_message(message_type, body)),
            }
        }
        Ok(login)
    }

    pub fn encode_response(&self, application_name: Option<&[u8]>, key: CancelKey) -> Vec<u8> {
        let encode_status = |name: &[u8]| {
            encode_message(PARAMETER_STATUS, &[b"application_name\0", name, b"\0"].concat())
        };
        [
            self.messages.clone(),
            application_name.map(encode_status).unwrap_or_default(),
            encode_message(BACKEND_KEY_DATA, &key),
            encode_message(READY_FOR_QUERY, b"I"),
        ]
        .concat()
    }
}
