//! The messages from a pooled client to its backend.

use std::mem;

use pagefork_types::Result;

use super::{Exchange, NextRequest, Request, Session};
use crate::{
    message_types::*,
    wire::{encode_message, split_string},
};

/// A longer `Parse` passes in parts, and its statement stays on its backend.
const MAX_PARSE_BYTES: usize = 4 << 20;
/// Of another message, this much is searched for the name of a statement.
const MAX_PREFIX_BYTES: usize = 1024;
/// The server ignores the rest of a statement's name.
const MAX_NAME_BYTES: usize = 63;
const MAX_PENDING_COUNT: usize = 16_384;

pub(super) fn encode_statement_message(message_type: u8, name: &[u8]) -> Vec<u8> {
    encode_message(message_type, &[b"S", name, b"\0"].concat())
}

pub(super) fn encode_flush() -> Vec<u8> {
    encode_message(FLUSH, b"")
}

fn find_statement_name(message_type: u8, body: &[u8]) -> Option<&[u8]> {
    let rest = match message_type {
        PARSE => body,
        BIND => split_string(body)?.1,
        CLOSE | DESCRIBE => body.strip_prefix(b"S")?,
        _ => return None,
    };
    rest[..rest.len().min(MAX_NAME_BYTES)].split(|&byte| byte == 0).next()
}

impl Exchange {
    pub(super) fn process_requests(&mut self) -> Result<NextRequest> {
        let result = self.forward_requests();
        self.insert_own_requests();
        result
    }

    fn insert_own_requests(&mut self) {
        if self.requests.is_between_messages() {
            let own_requests = mem::take(&mut self.session.backend.own_requests);
            self.requests.output.extend_from_slice(&own_requests);
        }
    }

    fn forward_requests(&mut self) -> Result<NextRequest> {
        while let Some(header) = self.requests.peek_header()? {
            if self.is_in_setup() {
                return Ok(NextRequest::Blocked);
            }
            self.insert_own_requests();
            let (session, message_type) = (&mut self.session, header.message_type);
            let max_bytes = match message_type {
                TERMINATE if session.backend.pending.is_empty() => {
                    return Ok(NextRequest::Terminate);
                }
                TERMINATE => return Ok(NextRequest::Blocked),
                PARSE if header.body_bytes <= MAX_PARSE_BYTES => MAX_PARSE_BYTES,
                _ => MAX_PREFIX_BYTES,
            };
            let Some(body) = self.requests.peek_body(header, max_bytes) else {
                return Ok(NextRequest::Incomplete);
            };
            let name = find_statement_name(message_type, body);
            let required_name = name.filter(|_| matches!(message_type, BIND | DESCRIBE));
            if session.backend.pending.len() >= MAX_PENDING_COUNT
                || required_name.is_some_and(|name| !session.poll_preparation(name))
            {
                return Ok(NextRequest::Blocked);
            }
            session.backend.has_sent_flush = false;
            session.record_request(message_type, name, body.get(..header.body_bytes));
            self.requests.forward_message(header);
        }
        Ok(NextRequest::Absent)
    }
}

impl Session {
    /// Returns whether a request for the statement can be sent. Otherwise a response is awaited.
    fn poll_preparation(&mut self, name: &[u8]) -> bool {
        let backend = &mut self.backend;
        let Some(statement) = self.statements.get(name) else { return true };
        // If such a `Parse` fails, the backend skips this request too.
        let is_being_replaced = || {
            (backend.pending.iter().rev())
                .take_while(|request| !matches!(request, Request::Sync))
                .any(|request| matches!(request, Request::Parse { name: it, .. } if **it == *name))
        };
        if statement.backend_number == self.backend_number
            || backend.is_skipping
            || backend.is_copying_in
            || (backend.has_changed_columns && backend.pending.is_empty())
            || is_being_replaced()
        {
            return true;
        }
        // A pending request may drop the statement, or fail.
        if backend.pending.is_empty() {
            backend.own_requests.extend(statement.definition.encode_parse(name));
            backend.own_requests.extend(encode_statement_message(DESCRIBE, name));
            backend.pending.push_back(Request::Reparse(name.into()));
            (backend.is_in_transaction, backend.has_sent_flush) = (true, false);
        }
        if !mem::replace(&mut backend.has_sent_flush, true) {
            backend.own_requests.extend(encode_flush());
        }
        false
    }

    /// `body` is absent if the message passes in parts.
    fn record_request(&mut self, message_type: u8, name: Option<&[u8]>, body: Option<&[u8]>) {
        let backend = &mut self.backend;
        let has_changed_columns = mem::take(&mut backend.has_changed_columns);
        let request = match message_type {
            SYNC if backend.is_copying_in => return,
            SYNC => Request::Sync,
            _ if backend.is_skipping => return,
            COPY_DONE | COPY_FAIL if mem::take(&mut backend.is_copying_in) => return,
            COPY_DONE | COPY_FAIL if !backend.pending.is_empty() => Request::CopyEnd,
            BIND | DESCRIBE | EXECUTE => Request::Extended { has_changed_columns },
            CLOSE => Request::Close(name.map(Into::into)),
            FUNCTION_CALL | QUERY => {
                Request::Simple { is_query: message_type == QUERY, has_response: false }
            }
            PARSE => {
                let name = name.unwrap_or_default();
                let text = body.and_then(|body| split_string(split_string(body)?.1));
                let text = text.and_then(|(text, _)| self.store.store_text(text, !name.is_empty()));
                backend.own_requests.extend(encode_statement_message(DESCRIBE, name));
                Request::Parse { name: name.into(), text, parameter_types: Box::default() }
            }
            _ => return,
        };
        backend.pending.push_back(request);
        (backend.is_in_transaction, backend.is_skipping) = (true, false);
    }
}
