//! Routes the requests of one WebSocket to the tasks of its streams and cursors.
//!
//! The queues are unbounded, because each job holds one of the socket's request permits.

use std::sync::Arc;

use bytes::Bytes;
use pagefork_sqlite::{SessionState, SqlError, SqlResult};
use pagefork_store_client::ConnectionPermit;
use pagefork_types::{Error, ErrorCode, Result, ensure, error};
use rustc_hash::FxHashMap;
use tokio::{sync::mpsc, task::JoinSet};
use tokio_util::sync::CancellationToken;

use super::{
    message::{Command, Route},
    responder::Responder,
    round_trip::RoundTrips,
    tasks::{CursorJob, JobQueue, StreamAction, StreamJob, run_cursor_jobs, run_stream_jobs},
};
use crate::{
    Service, Target,
    client_kind::ClientKind,
    cursor::Cursor,
    limits::{MAX_STREAMS_PER_SOCKET, REQUEST_OVERHEAD_BYTES},
    output::Output,
    sql_store::SqlStore,
    stream::Stream,
};

pub struct Dispatcher {
    service: Arc<Service>,
    /// Replaced when the client authenticates again.
    pub target: Arc<Target>,
    token_replacement: CancellationToken,
    /// Copied on write, so that a queued request sees the texts as of its arrival.
    store: Arc<SqlStore>,
    streams: FxHashMap<i32, StreamHandle>,
    tasks: JoinSet<()>,
    round_trips: Arc<RoundTrips>,
    client_kind: ClientKind,
    /// Set when a text was refused for lack of memory. The socket must then close: `@libsql/client` would fail each
    /// later use of that text without a request, so a transaction could commit without its `ROLLBACK TO`.
    pub store_refusal: Option<Error>,
    _connection_permit: ConnectionPermit,
}

struct StreamHandle {
    jobs: mpsc::UnboundedSender<StreamJob>,
    cursor: Option<(i32, mpsc::UnboundedSender<CursorJob>)>,
}

/// What remains to be done for a request that was accepted.
enum Delivery {
    Acknowledge(&'static str),
    ToStream(mpsc::UnboundedSender<StreamJob>, StreamAction),
    ToCursor(mpsc::UnboundedSender<CursorJob>, Option<u32>),
}

impl Dispatcher {
    pub async fn new(
        service: Arc<Service>,
        target: Arc<Target>,
        round_trips: Arc<RoundTrips>,
        client_kind: ClientKind,
    ) -> Result<Self> {
        Ok(Self {
            _connection_permit: target.context.quota.acquire_connection().await?,
            service,
            target,
            token_replacement: CancellationToken::new(),
            store: Arc::default(),
            streams: FxHashMap::default(),
            tasks: JoinSet::new(),
            round_trips,
            client_kind,
            store_refusal: None,
        })
    }

    pub fn replace_target(&mut self, target: Arc<Target>) {
        self.target = target;
        std::mem::take(&mut self.token_replacement).cancel();
    }

    pub fn dispatch_request(
        &mut self,
        request: Bytes,
        route: Result<Route>,
        mut responder: Responder,
    ) {
        while self.tasks.try_join_next().is_some() {}
        let may_have_prerequisite = route.as_ref().is_ok_and(|route| route.may_have_prerequisite);
        let undelivered_responder = match self.accept_request(request.len(), route, &mut responder)
        {
            Err(error) => return responder.send_error(error),
            Ok(Delivery::Acknowledge(response_type)) => {
                return responder.send_acknowledgement(response_type);
            }
            Ok(Delivery::ToStream(jobs, action)) => {
                let (target, store) = (self.target.clone(), self.store.clone());
                // No permit covers a refused request.
                let request =
                    if matches!(action, StreamAction::Refuse(_)) { Bytes::new() } else { request };
                let job = StreamJob {
                    action,
                    request,
                    may_have_prerequisite,
                    pong_number: self.round_trips.get_pong_number(),
                    target,
                    token_replacement: self.token_replacement.clone(),
                    store,
                    responder,
                };
                jobs.send(job).err().map(|error| error.0.responder)
            }
            Ok(Delivery::ToCursor(jobs, max_count)) => {
                jobs.send(CursorJob { max_count, responder }).err().map(|error| error.0.responder)
            }
        };
        if let Some(responder) = undelivered_responder {
            responder.send_error(error!(Internal, "the stream's task has failed"));
        }
    }

    fn accept_request(
        &mut self,
        length: usize,
        route: Result<Route>,
        responder: &mut Responder,
    ) -> SqlResult<Delivery> {
        let Route { stream_id, command, may_have_prerequisite } = route?;
        let tenant_id = self.target.branch.tenant_id;
        let stream_id =
            stream_id.ok_or_else(|| error!(InvalidArgument, "missing field `stream_id`"));
        let memory_limiter = &self.service.memory_limiter;
        if matches!(command, Command::RunSql | Command::OpenCursor { .. }) {
            match memory_limiter.acquire_permit(tenant_id, REQUEST_OVERHEAD_BYTES + length) {
                Ok(permit) => responder.memory_permit = Some(permit),
                Err(error) if may_have_prerequisite => {
                    let jobs = self.get_stream_without_cursor(stream_id?)?.jobs.clone();
                    return Ok(Delivery::ToStream(jobs, StreamAction::Refuse(error)));
                }
                Err(error) => return Err(error.into()),
            }
        }
        Ok(match command {
            Command::OpenStream => {
                self.open_stream(stream_id?)?;
                Delivery::Acknowledge("open_stream")
            }
            Command::CloseStream => match self.streams.remove(&stream_id?) {
                Some(stream) => Delivery::ToStream(stream.jobs, StreamAction::Close),
                None => Delivery::Acknowledge("close_stream"),
            },
            Command::RunSql => {
                let jobs = self.get_stream_without_cursor(stream_id?)?.jobs.clone();
                Delivery::ToStream(jobs, StreamAction::RunOperation)
            }
            Command::StoreSql { sql_id, sql } => {
                let store = Arc::make_mut(&mut self.store);
                let result = store.store_sql(&self.service, &self.target, sql_id, sql);
                if let Err(SqlError::Store(error)) = &result
                    && error.code != ErrorCode::TooLarge
                {
                    self.store_refusal = Some(error.clone());
                }
                result?;
                Delivery::Acknowledge("store_sql")
            }
            Command::CloseSql { sql_id } => {
                Arc::make_mut(&mut self.store).remove_sql(sql_id);
                Delivery::Acknowledge("close_sql")
            }
            Command::OpenCursor { cursor_id } => self.open_cursor(stream_id?, cursor_id)?,
            Command::FetchCursor { cursor_id, max_count } => {
                let cursor = self.find_cursor(cursor_id).and_then(|cursor| cursor.clone());
                let (_, jobs) = cursor
                    .ok_or_else(|| error!(InvalidArgument, "cursor_id={cursor_id} is not open"))?;
                Delivery::ToCursor(jobs, Some(max_count))
            }
            Command::CloseCursor { cursor_id } => {
                match self.find_cursor(cursor_id).and_then(Option::take) {
                    Some((_, jobs)) => Delivery::ToCursor(jobs, None),
                    None => Delivery::Acknowledge("close_cursor"),
                }
            }
        })
    }

    fn open_stream(&mut self, stream_id: i32) -> Result<()> {
        ensure!(
            !self.streams.contains_key(&stream_id),
            InvalidArgument,
            "stream_id={stream_id} is already in use"
        );
        ensure!(
            self.streams.len() < MAX_STREAMS_PER_SOCKET,
            QuotaExceeded,
            "a WebSocket can have at most {MAX_STREAMS_PER_SOCKET} open streams"
        );
        let mut stream = Stream::open(&self.service, &self.target, SessionState::default(), None)?;
        stream.set_lacks_get_autocommit(self.client_kind.get_behavior().lacks_get_autocommit);
        let (jobs, receiver) = mpsc::unbounded_channel();
        let queue = JobQueue::new(receiver, self.round_trips.clone());
        self.tasks.spawn(run_stream_jobs(self.service.clone(), stream, queue));
        self.streams.insert(stream_id, StreamHandle { jobs, cursor: None });
        Ok(())
    }

    fn open_cursor(&mut self, stream_id: i32, cursor_id: i32) -> SqlResult<Delivery> {
        if self.find_cursor(cursor_id).is_some() {
            return Err(error!(InvalidArgument, "cursor_id={cursor_id} is already in use").into());
        }
        let permit = self.service.memory_limiter.create_empty_permit(self.target.branch.tenant_id);
        let (cursor, reader) = Cursor::new(Output::new(permit));
        let (cursor_jobs, receiver) = mpsc::unbounded_channel();
        let stream = self.get_stream_without_cursor(stream_id)?;
        stream.cursor = Some((cursor_id, cursor_jobs));
        let delivery = Delivery::ToStream(stream.jobs.clone(), StreamAction::RunCursor(cursor));
        self.tasks.spawn(run_cursor_jobs(self.target.clone(), reader, receiver));
        Ok(delivery)
    }

    fn get_stream_without_cursor(&mut self, stream_id: i32) -> SqlResult<&mut StreamHandle> {
        let (code, problem) = match self.streams.get_mut(&stream_id) {
            Some(stream) if stream.cursor.is_none() => return Ok(stream),
            Some(_) => ("CURSOR_OPEN", "has an open cursor"),
            None => ("STREAM_CLOSED", "is not open"),
        };
        Err(SqlError::Sql { code, message: format!("stream_id={stream_id} {problem}") })
    }

    fn find_cursor(
        &mut self,
        cursor_id: i32,
    ) -> Option<&mut Option<(i32, mpsc::UnboundedSender<CursorJob>)>> {
        let mut cursors = self.streams.values_mut().map(|stream| &mut stream.cursor);
        cursors.find(|cursor| cursor.as_ref().is_some_and(|(id, _)| *id == cursor_id))
    }
}
