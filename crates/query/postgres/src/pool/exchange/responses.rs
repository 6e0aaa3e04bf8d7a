//! The messages from a backend to its pooled client.

use std::mem;

use bytes::Bytes;
use pagefork_instance_memory::pool_messages::*;
use pagefork_types::{Result, ensure};

use super::{
    Exchange, OwnQuery, Request, Session, Statement, UNNAMED,
    requests::{encode_flush, encode_statement_message},
};
use crate::{
    message_types::*,
    pool::{settings::Settings, statements::hash_columns},
    wire::{DATA_ROW, ERROR_RESPONSE, READY_FOR_QUERY, encode_message, parse_error_message},
};

/// Exceeds the longest description of a statement.
const MAX_INSPECTED_BYTES: usize = 1 << 20;
const FIND_OBJECTS_SQL: &str = include_str!("../../../assets/find_session_objects.sql");
const UNKNOWN_STATEMENT_FIELD: &[u8] = b"C26000";
/// What a direct session gets. Drivers recognize it by its routine, and prepare the statement again.
const CHANGED_COLUMNS_ERROR: &[u8] =
    b"SERROR\0VERROR\0C0A000\0Mcached plan must not change result type\0RRevalidateCachedQuery\0\0";

#[derive(PartialEq, Eq)]
enum Action {
    Forward,
    Discard,
    ReportChangedColumns,
}

impl Exchange {
    pub(super) fn process_responses(&mut self) -> Result<()> {
        while let Some(header) = self.responses.peek_header()? {
            let Some(body) = self.responses.peek_body(header, MAX_INSPECTED_BYTES) else { break };
            let action = self.session.handle_response(header.message_type, body);
            if action == Action::Forward {
                self.responses.forward_message(header);
                continue;
            }
            ensure!(
                header.body_bytes <= MAX_INSPECTED_BYTES,
                TooLarge,
                "a response to the pooler exceeds {MAX_INSPECTED_BYTES} bytes"
            );
            self.responses.discard_message(header);
            if action == Action::ReportChangedColumns {
                self.responses.output.extend(encode_message(ERROR_RESPONSE, CHANGED_COLUMNS_ERROR));
            }
        }
        Ok(())
    }
}

impl Session {
    fn handle_response(&mut self, message_type: u8, body: &[u8]) -> Action {
        let action = match (message_type, self.backend.pending.front()) {
            (NOTIFICATION, _) => Action::Forward,
            (_, Some(&Request::Own(query))) => {
                self.handle_own_response(query, message_type, body);
                Action::Discard
            }
            (STATE_REPORT | DEALLOCATION, _) => {
                self.handle_library_message(message_type, body);
                Action::Discard
            }
            (ERROR_RESPONSE, _) => self.handle_error(body),
            (
                PARSE_COMPLETE | PARAMETER_DESCRIPTION | ROW_DESCRIPTION | NO_DATA,
                Some(Request::Parse { .. } | Request::Reparse(_)),
            ) => self.handle_preparation(message_type, body),
            (CLOSE_COMPLETE, Some(Request::CloseChanged)) => {
                self.backend.pending.pop_front();
                Action::Discard
            }
            _ => {
                self.handle_client_response(message_type, body);
                Action::Forward
            }
        };
        while self.backend.pending.pop_front_if(|it| matches!(it, Request::CopyEnd)).is_some() {}
        action
    }

    fn handle_own_response(&mut self, query: OwnQuery, message_type: u8, body: &[u8]) {
        let backend = &mut self.backend;
        match (message_type, query) {
            (STATE_REPORT, _) => backend.settings = parse_state_report(body).1,
            (DATA_ROW, OwnQuery::FindObjects) => backend.may_have_objects = true,
            (ERROR_RESPONSE, OwnQuery::FindObjects) => {
                (backend.may_have_objects, backend.must_check_objects) = (true, true);
            }
            (ERROR_RESPONSE, _) => backend.setup_error = Some(parse_error_message(body)),
            // Without a result it is the surplus one that `begin_copy` describes.
            (READY_FOR_QUERY, _) if mem::take(&mut backend.has_own_result) => {
                backend.pending.pop_front();
                if query == OwnQuery::Reset && backend.pending.is_empty() {
                    self.assign_settings();
                }
            }
            _ => {}
        }
        self.backend.has_own_result |= matches!(message_type, COMMAND_COMPLETE | ERROR_RESPONSE);
    }

    fn handle_library_message(&mut self, message_type: u8, body: &[u8]) {
        if message_type == STATE_REPORT {
            let flags;
            (flags, self.settings) = parse_state_report(body);
            self.backend.must_check_objects |= flags & HAS_CHANGED_OBJECTS != 0;
            self.backend.has_permanent_state |= flags & HAS_PERMANENT_STATE != 0;
        } else if body.is_empty() {
            self.statements.retain(|name, _| name.is_empty());
            self.unstored_names.retain(|name| name.is_empty());
        } else {
            self.remove_statement(body);
        }
    }

    fn handle_preparation(&mut self, message_type: u8, body: &[u8]) -> Action {
        match (message_type, self.backend.pending.front_mut()) {
            (PARSE_COMPLETE, Some(Request::Parse { name, .. })) => {
                self.statements.remove(name);
                self.unstored_names.insert(name.clone());
                return Action::Forward;
            }
            (PARAMETER_DESCRIPTION, Some(Request::Parse { parameter_types, .. })) => {
                *parameter_types = body.into();
            }
            (ROW_DESCRIPTION | NO_DATA, _) => self.finish_preparation(hash_columns(body)),
            _ => {}
        }
        Action::Discard
    }

    fn finish_preparation(&mut self, column_hash: u64) {
        let (backend, backend_number) = (&mut self.backend, self.backend_number);
        match backend.pending.pop_front() {
            Some(Request::Parse { name, text: Some(text), parameter_types }) => {
                let definition = self.store.create_definition(
                    text,
                    parameter_types,
                    column_hash,
                    !name.is_empty(),
                );
                if let Some(definition) = definition {
                    self.unstored_names.remove(&name);
                    self.statements.insert(name, Statement { definition, backend_number });
                }
            }
            Some(Request::Reparse(name)) => match self.statements.get_mut(&name) {
                Some(statement) if statement.definition.column_hash == column_hash => {
                    statement.backend_number = backend_number;
                }
                // The client's request then fails, which aborts its transaction.
                _ => {
                    backend.own_requests.extend(encode_statement_message(CLOSE, &name));
                    backend.own_requests.extend(encode_flush());
                    backend.pending.push_back(Request::CloseChanged);
                    backend.has_changed_columns = true;
                }
            },
            _ => {}
        }
    }

    fn handle_client_response(&mut self, message_type: u8, body: &[u8]) {
        let pending = &mut self.backend.pending;
        match (message_type, pending.front_mut()) {
            (READY_FOR_QUERY, _) => self.handle_ready_for_query(body == b"I"),
            (COPY_IN_RESPONSE, _) => self.begin_copy(),
            (
                COMMAND_COMPLETE | EMPTY_QUERY_RESPONSE | FUNCTION_CALL_RESPONSE,
                Some(Request::Simple { has_response, .. }),
            ) => *has_response = true,
            (
                BIND_COMPLETE | COMMAND_COMPLETE | EMPTY_QUERY_RESPONSE | NO_DATA
                | PORTAL_SUSPENDED | ROW_DESCRIPTION,
                Some(Request::Extended { .. }),
            ) => drop(pending.pop_front()),
            (CLOSE_COMPLETE, Some(Request::Close(_))) => {
                if let Some(Request::Close(Some(name))) = pending.pop_front() {
                    self.remove_statement(&name);
                }
            }
            _ => {}
        }
    }

    /// The backend ignores each `Sync` before the end of the data. If `COPY` fails before it has read one,
    /// that one gets a surplus `ReadyForQuery`.
    fn begin_copy(&mut self) {
        let mut is_copying_in = true;
        self.backend.pending.retain(|request| match request {
            Request::CopyEnd => !mem::take(&mut is_copying_in),
            Request::Sync => !is_copying_in,
            _ => true,
        });
        self.backend.is_copying_in = is_copying_in;
    }

    fn handle_error(&mut self, body: &[u8]) -> Action {
        let mut action = Action::Forward;
        self.backend.is_copying_in = false;
        match self.backend.pending.front_mut() {
            None | Some(Request::Sync) => return action,
            Some(Request::Simple { has_response, .. }) => {
                *has_response = true;
                return action;
            }
            Some(Request::Parse { name, .. }) if name.is_empty() => self.remove_statement(UNNAMED),
            Some(Request::Extended { has_changed_columns: true })
                if body.split(|&byte| byte == 0).any(|field| field == UNKNOWN_STATEMENT_FIELD) =>
            {
                action = Action::ReportChangedColumns;
            }
            Some(_) => {}
        }
        let backend = &mut self.backend;
        while backend.pending.pop_front_if(|it| !matches!(it, Request::Sync)).is_some() {}
        backend.is_skipping = backend.pending.is_empty();
        action
    }

    fn handle_ready_for_query(&mut self, is_idle: bool) {
        let is_complete = |request: &mut Request| {
            matches!(request, Request::Sync | Request::Simple { has_response: true, .. })
        };
        if let Some(Request::Simple { is_query: true, .. }) =
            self.backend.pending.pop_front_if(is_complete)
        {
            self.remove_statement(UNNAMED);
        }
        let is_pinned = self.is_pinned();
        let backend = &mut self.backend;
        backend.is_skipping = false;
        backend.is_in_transaction =
            !is_idle || backend.pending.iter().any(|it| !matches!(it, Request::CopyEnd));
        if !backend.is_in_transaction && !is_pinned && mem::take(&mut backend.must_check_objects) {
            backend.may_have_objects = false;
            self.send_query(OwnQuery::FindObjects, FIND_OBJECTS_SQL);
        }
    }
}

/// Returns the flags and the settings.
pub fn parse_state_report(body: &[u8]) -> (u8, Settings) {
    let (&flags, settings) = body.split_first().unwrap_or((&HAS_PERMANENT_STATE, b""));
    (flags, Settings(Bytes::copy_from_slice(settings)))
}
