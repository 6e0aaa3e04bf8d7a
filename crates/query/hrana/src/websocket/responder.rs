//! Sends the one message that answers a client's message.

use bytes::Bytes;
use pagefork_sqlite::SqlError;
use pagefork_types::Error;
use tokio::sync::{OwnedSemaphorePermit, mpsc};

use crate::{limits::Permit, output::JsonBuffer};

/// Holds the permits of its request until it is written.
pub struct OutgoingMessage {
    pub text: Bytes,
    _permits: (OwnedSemaphorePermit, Option<Permit>),
}

pub struct Responder {
    sender: mpsc::UnboundedSender<OutgoingMessage>,
    request_id: i32,
    request_permit: OwnedSemaphorePermit,
    pub memory_permit: Option<Permit>,
}

impl Responder {
    pub fn new(
        sender: mpsc::UnboundedSender<OutgoingMessage>,
        request_permit: OwnedSemaphorePermit,
    ) -> Self {
        Self { sender, request_id: 0, request_permit, memory_permit: None }
    }

    pub fn with_request_id(self, request_id: i32) -> Self {
        Self { request_id, ..self }
    }

    pub fn send_hello_result(self, error: Option<&Error>) {
        let mut json = JsonBuffer::default();
        match error {
            None => json.write_raw(r#"{"type":"hello_ok""#),
            Some(error) => {
                json.write_raw(r#"{"type":"hello_error","error":"#);
                json.write_error(&error.clone().into());
            }
        }
        json.write_raw("}");
        self.send_message(json.0.into());
    }

    /// The caller appends the response object and a closing brace.
    pub fn write_response_prefix(&self, json: &mut JsonBuffer) {
        json.write_raw(r#"{"type":"response_ok","request_id":"#);
        json.write_json(&self.request_id);
        json.write_raw(r#","response":"#);
    }

    /// Sends a response that has only a type.
    pub fn send_acknowledgement(self, response_type: &str) {
        let mut json = JsonBuffer::default();
        self.write_response_prefix(&mut json);
        json.write_raw(r#"{"type":"#);
        json.write_json(response_type);
        json.write_raw("}}");
        self.send_message(json.0.into());
    }

    pub fn send_error(self, error: impl Into<SqlError>) {
        let mut json = JsonBuffer::default();
        json.write_raw(r#"{"type":"response_error","request_id":"#);
        json.write_json(&self.request_id);
        json.write_raw(r#","error":"#);
        json.write_error(&error.into());
        json.write_raw("}");
        self.send_message(json.0.into());
    }

    pub fn send_message(self, json: Bytes) {
        let message =
            OutgoingMessage { text: json, _permits: (self.request_permit, self.memory_permit) };
        // Fails only if the socket has closed.
        let _ = self.sender.send(message);
    }
}
