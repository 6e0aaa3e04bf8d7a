//! The response to a pooled client's login, which is derived from a backend's.

use pagefork_instance_memory::pool_messages::STATE_REPORT;
use tokio::time::Instant;

use super::{exchange::parse_state_report, settings::Settings};
use crate::{
    message_types::PARAMETER_STATUS,
    wire::{
        BACKEND_KEY_DATA, CancelKey, ERROR_RESPONSE, READY_FOR_QUERY, encode_message, split_message,
    },
};

const TOO_MANY_CONNECTIONS_FIELD: &[u8] = b"C53300";

/// Returns the `ErrorResponse` of a refused login. A client that has logged in expects none of the other messages.
pub fn find_error_message(mut refusal: &[u8]) -> Vec<u8> {
    let messages = std::iter::from_fn(|| split_message(&mut refusal));
    let errors = messages.filter(|(message_type, _)| *message_type == ERROR_RESPONSE);
    errors.flat_map(|(message_type, body)| encode_message(message_type, body)).collect()
}

pub fn is_at_connection_limit(refusal: &[u8]) -> bool {
    refusal.split(|&byte| byte == 0).any(|field| field == TOO_MANY_CONNECTIONS_FIELD)
}

pub struct LoginResponse {
    /// The server has accepted the login after this time.
    pub start_time: Instant,
    pub settings: Settings,
    /// `AuthenticationOk`, each `ParameterStatus`, and any notices.
    messages: Vec<u8>,
}

impl LoginResponse {
    pub fn parse(response: Vec<u8>, start_time: Instant) -> Self {
        let mut login = Self { start_time, settings: Settings::default(), messages: Vec::new() };
        let mut bytes = &response[..];
        while let Some((message_type, body)) = split_message(&mut bytes) {
            match message_type {
                STATE_REPORT => login.settings = parse_state_report(body).1,
                BACKEND_KEY_DATA | READY_FOR_QUERY => {}
                _ => login.messages.extend(encode_message(message_type, body)),
            }
        }
        login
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
