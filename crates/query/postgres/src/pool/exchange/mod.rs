//! Follows the messages of one pooled client, and decides when it no longer needs its backend. It
//! performs no I/O.
//!
//! Invariant: `pending` lists, in order, the requests that the backend will still respond to.

mod requests;
mod responses;

use std::{
    collections::{HashMap, HashSet, VecDeque},
    sync::Arc,
};

use pagefork_types::Result;

pub use self::responses::parse_state_report;
use super::{
    pipe::MessagePipe,
    settings::Settings,
    statements::{Definition, ENTRY_BYTES, QueryText, StatementStore},
};
use crate::wire::encode_query;

/// Before 15.9, 16.5 and 17.1, `DISCARD ALL` does not restore a role that the login has selected.
const RESET_QUERIES: [&str; 2] = ["DISCARD ALL", "RESET ROLE"];
const UNNAMED: &[u8] = b"";

type StatementName = Box<[u8]>;

pub struct Exchange {
    pub requests: MessagePipe,
    pub responses: MessagePipe,
    session: Session,
}

/// Why the client's next request has not been forwarded.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum NextRequest {
    Absent,
    /// Its header has arrived.
    Incomplete,
    /// It waits for a response.
    Blocked,
    Terminate,
}

struct Session {
    store: Arc<StatementStore>,
    statements: HashMap<StatementName, Statement>,
    /// The statements that exceed the store. They exist only on the current backend.
    unstored_names: HashSet<StatementName>,
    settings: Settings,
    /// Counts the changes of the backend.
    backend_number: u64,
    backend: BackendState,
}

struct Statement {
    definition: Definition,
    /// Of the backend that has it. 0 stands for none.
    backend_number: u64,
}

#[derive(Default)]
struct BackendState {
    pending: VecDeque<Request>,
    /// The pooler's own requests, until they join those of the client.
    own_requests: Vec<u8>,
    /// Its first pending query has completed or failed.
    has_own_result: bool,
    settings: Settings,
    is_in_transaction: bool,
    /// After an error, the backend ignores every request before the next `Sync`.
    is_skipping: bool,
    /// During `COPY FROM STDIN`, it ignores each `Sync`.
    is_copying_in: bool,
    /// Since the last request, the pooler has asked for the pending responses.
    has_sent_flush: bool,
    may_have_objects: bool,
    must_check_objects: bool,
    has_permanent_state: bool,
    /// The statement that the next request names now has other columns, and was closed again.
    has_changed_columns: bool,
    setup_error: Option<String>,
}

enum Request {
    /// A client's `Parse`, and the pooler's `Describe` that follows it.
    Parse {
        name: StatementName,
        text: Option<Arc<QueryText>>,
        parameter_types: Box<[u8]>,
    },
    /// It has no name if it closes a portal.
    Close(Option<StatementName>),
    /// `Bind`, `Describe` or `Execute`.
    Extended {
        has_changed_columns: bool,
    },
    /// `Query` or `FunctionCall`.
    Simple {
        is_query: bool,
        has_response: bool,
    },
    Sync,
    /// `CopyDone` or `CopyFail`, which a client has sent before the `CopyInResponse`. It has no response.
    CopyEnd,
    /// The pooler's `Parse` and `Describe` of a statement from another backend.
    Reparse(StatementName),
    /// The pooler's `Close` of such a statement.
    CloseChanged,
    Own(OwnQuery),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum OwnQuery {
    Reset,
    AssignSettings,
    FindObjects,
}

impl Exchange {
    pub fn new(store: Arc<StatementStore>, settings: Settings) -> Self {
        let session = Session {
            store,
            statements: HashMap::new(),
            unstored_names: HashSet::new(),
            settings,
            backend_number: 0,
            backend: BackendState::default(),
        };
        Self { requests: MessagePipe::default(), responses: MessagePipe::default(), session }
    }

    /// Continues on a backend that lacks this client's state. `is_new` is whether no client has used it.
    pub fn change_backend(&mut self, is_new: bool) {
        let session = &mut self.session;
        self.requests.output.clear();
        self.responses.input.clear();
        session.backend_number += 1;
        session.backend = BackendState::default();
        match is_new {
            true => session.assign_settings(),
            false => RESET_QUERIES.iter().for_each(|sql| session.send_query(OwnQuery::Reset, sql)),
        }
    }

    /// Moves what it can from the inputs to the outputs.
    pub fn process_messages(&mut self) -> Result<NextRequest> {
        self.process_responses()?;
        self.process_requests()
    }

    /// Returns why the backend could not take the client's state. It has received no request of the client.
    pub fn take_setup_error(&mut self) -> Option<String> {
        self.session.backend.setup_error.take()
    }

    pub fn is_in_setup(&self) -> bool {
        let backend = &self.session.backend;
        backend.setup_error.is_some()
            || matches!(
                backend.pending.front(),
                Some(Request::Own(OwnQuery::Reset | OwnQuery::AssignSettings))
            )
    }

    /// Returns the memory that it uses beyond its stored statements.
    pub fn count_bytes(&self) -> usize {
        let Session { backend, settings, unstored_names, .. } = &self.session;
        self.requests.get_capacity_bytes()
            + self.responses.get_capacity_bytes()
            + (backend.pending.len() + unstored_names.len()) * ENTRY_BYTES
            + settings.0.len()
            + backend.settings.0.len()
    }

    /// Follows the release of the backend.
    pub fn free_empty_buffers(&mut self) {
        self.requests.free_empty_buffers();
        self.responses.free_empty_buffers();
        self.session.backend.pending.shrink_to_fit();
    }

    pub fn can_release_backend(&self) -> bool {
        let backend = &self.session.backend;
        backend.pending.is_empty()
            && !(backend.is_in_transaction || backend.may_have_objects || self.session.is_pinned())
            && self.requests.output.is_empty()
            && self.responses.input.is_empty()
            && self.requests.is_between_messages()
            && self.responses.is_between_messages()
    }
}

impl Session {
    fn is_pinned(&self) -> bool {
        self.backend.has_permanent_state || !self.unstored_names.is_empty()
    }

    fn assign_settings(&mut self) {
        if let Some(sql) = self.settings.format_assignments(&self.backend.settings) {
            self.send_query(OwnQuery::AssignSettings, &sql);
        }
    }

    fn send_query(&mut self, query: OwnQuery, sql: &str) {
        self.backend.own_requests.extend(encode_query(sql.as_bytes()));
        self.backend.pending.push_back(Request::Own(query));
        // Every `Query` drops the unnamed statement.
        if let Some(statement) = self.statements.get_mut(UNNAMED) {
            statement.backend_number = 0;
        }
    }

    fn remove_statement(&mut self, name: &[u8]) {
        self.statements.remove(name);
        self.unstored_names.remove(name);
    }
}
