//! The tasks that run the requests of one stream, or of one cursor, in order.

use std::{pin::pin, sync::Arc};

use bytes::{Buf, Bytes};
use pagefork_sqlite::Interrupt;
use pagefork_types::{Error, Result, error};
use tokio::{sync::mpsc, time};
use tokio_util::sync::CancellationToken;

use super::{responder::Responder, round_trip::RoundTrips};
use crate::{
    Service, Target,
    client_kind::is_javascript_batch,
    cursor::{Chunk, ChunkReader, Cursor},
    limits::{LOCK_IDLE_TIMEOUT, TRANSACTION_IDLE_TIMEOUT},
    output::{JsonBuffer, Output},
    request::{Operation, Request, parse_json},
    sql_store::SqlStore,
    stream::Stream,
    supervision::interrupt_task,
};

pub struct StreamJob {
    pub action: StreamAction,
    /// Parsed a second time by the task, because the parsed form borrows from it.
    pub request: Bytes,
    pub may_have_prerequisite: bool,
    /// Of the last pong that preceded the request.
    pub pong_number: u64,
    pub target: Arc<Target>,
    /// Cancelled by the next `hello`.
    pub token_replacement: CancellationToken,
    pub store: Arc<SqlStore>,
    pub responder: Responder,
}

pub enum StreamAction {
    RunOperation,
    RunCursor(Cursor),
    Refuse(Error),
    Close,
}

pub struct CursorJob {
    /// The most entries to fetch. `None` closes the cursor.
    pub max_count: Option<u32>,
    pub responder: Responder,
}

/// The requests of one stream.
pub struct JobQueue {
    jobs: mpsc::UnboundedReceiver<StreamJob>,
    /// Precedes `jobs`.
    next_job: Option<Box<StreamJob>>,
    round_trips: Arc<RoundTrips>,
    /// The client sent the requests before the pong of this ping without knowing of a failed prerequisite.
    failure_ping_number: Option<u64>,
    has_finished_job: bool,
}

impl JobQueue {
    pub fn new(jobs: mpsc::UnboundedReceiver<StreamJob>, round_trips: Arc<RoundTrips>) -> Self {
        Self {
            jobs,
            next_job: None,
            round_trips,
            failure_ping_number: None,
            has_finished_job: false,
        }
    }

    /// Returns whether the client's next request closes the stream.
    async fn is_closing(&mut self) -> bool {
        // A client sends `close_stream` without waiting for the response to its last request.
        if self.jobs.is_empty() {
            Box::pin(self.round_trips.wait_for_pong()).await;
        }
        self.next_job = self.jobs.try_recv().ok().map(Box::new);
        self.next_job.as_ref().is_some_and(|job| matches!(job.action, StreamAction::Close))
    }

    /// Precedes the response to each request.
    async fn finish_job(&mut self, stream: &mut Stream) {
        self.has_finished_job = true;
        if stream.has_prerequisite_error() && self.failure_ping_number.is_none() {
            self.failure_ping_number = Some(Box::pin(self.round_trips.wait_for_pong()).await);
        }
    }
}

pub async fn run_stream_jobs(service: Arc<Service>, mut stream: Stream, mut queue: JobQueue) {
    while let Some(job) = receive_job(&mut stream, &mut queue).await {
        if matches!(job.action, StreamAction::Close) {
            drop(stream);
            return job.responder.send_acknowledgement("close_stream");
        }
        if queue.failure_ping_number.take_if(|number| *number <= job.pong_number).is_some() {
            stream.acknowledge_prerequisite_error();
        }
        let target = job.target.clone();
        let refusal = match &job.action {
            StreamAction::Refuse(error) => Some(error.clone()),
            // An open transaction is only slowed, so that it can end.
            _ => service
                .admit_websocket_request(&target)
                .await
                .err()
                .filter(|_| stream.is_autocommit()),
        };
        if let Some(error) = refusal {
            if job.may_have_prerequisite {
                stream.fail_prerequisite(&error.clone().into()).await;
            }
            queue.finish_job(&mut stream).await;
            job.responder.send_error(error);
            continue;
        }
        let task = run_job(service.clone(), stream, queue, job);
        (stream, queue) =
            service.engine.run_task(target.branch.tenant_id, &target.context.quota, task).await;
    }
}

async fn run_job(
    service: Arc<Service>,
    mut stream: Stream,
    mut queue: JobQueue,
    job: StreamJob,
) -> (Stream, JobQueue) {
    let StreamJob { action, request, target, token_replacement, store, mut responder, .. } = job;
    stream.set_target(&target).await;
    stream.abort_if_terminated().await;
    let request: Request<'_> = parse_json(&request).expect("the request was parsed before");
    let interrupt = stream.get_interrupt();
    match (action, &request.operation) {
        (StreamAction::RunOperation, Operation::Sql(operation)) => {
            let permit = service.memory_limiter.create_empty_permit(target.branch.tenant_id);
            let mut output = Output::new(permit);
            responder.write_response_prefix(&mut output.json);
            let is_only_request = !queue.has_finished_job && is_javascript_batch(operation, &store);
            let is_closing = async { is_only_request || queue.is_closing().await };
            let task = stream.run_operation(operation, &store, &mut output, is_closing);
            let result = supervise_job(&target, &token_replacement, &interrupt, pin!(task)).await;
            if let Err(error) = &result {
                Box::pin(abort_stopped_job(&mut stream, &request, &store, error)).await;
            }
            queue.finish_job(&mut stream).await;
            let result = result.unwrap_or_else(|error| Err(error.into()));
            match result.and_then(|()| Ok(output.charge_errors()?)) {
                Ok(()) => {
                    output.json.write_raw("}");
                    responder.send_message(output.take_bytes());
                }
                Err(error) => responder.send_error(error),
            }
        }
        (StreamAction::RunCursor(mut cursor), Operation::OpenCursor { batch, .. }) => {
            let _request_permit = responder.memory_permit.take();
            responder.send_acknowledgement("open_cursor");
            let mut begin_streaming = |_| CancellationToken::new();
            let task = cursor.run_batch(&mut stream, &store, batch, true, &mut begin_streaming);
            let result = supervise_job(&target, &token_replacement, &interrupt, pin!(task)).await;
            let result = result.and_then(|is_complete| match is_complete {
                true => Ok(()),
                false => Err(error!(Unavailable, "a cursor was closed during its statement")),
            });
            if let Err(error) = &result {
                Box::pin(abort_stopped_job(&mut stream, &request, &store, error)).await;
            }
            queue.finish_job(&mut stream).await;
            if result.is_ok() {
                cursor.send_last_chunk();
            }
        }
        _ => unreachable!("the dispatcher chose the action from the operation"),
    }
    (stream, queue)
}

/// The socket watches only its latest token.
async fn supervise_job<T>(
    target: &Target,
    token_replacement: &CancellationToken,
    interrupt: &Interrupt,
    mut task: impl Future<Output = T> + Unpin,
) -> Result<T> {
    let result = tokio::select! {
        biased;
        output = &mut task => Ok(output),
        () = token_replacement.cancelled() => target.run_while_authorized(&mut task).await,
    };
    if result.is_err() {
        interrupt_task(interrupt, task).await;
    }
    result
}

async fn abort_stopped_job(
    stream: &mut Stream,
    request: &Request<'_>,
    store: &SqlStore,
    cause: &Error,
) {
    stream.abort_stopped_request(cause.message.to_string(), request.may_commit(store)).await;
    if request.operation.list_sources().iter().any(|source| source.is_prerequisite(store)) {
        let error = error!(Unavailable, "an earlier request failed: {}", cause.message);
        stream.fail_prerequisite(&error.into()).await;
    }
}

/// Releases the lock of an idle transaction, and later aborts it.
async fn receive_job(
    stream: &mut Stream,
    JobQueue { jobs, next_job, .. }: &mut JobQueue,
) -> Option<StreamJob> {
    if let Some(job) = next_job.take() {
        return Some(*job);
    }
    if stream.has_transaction() {
        if let Ok(job) = time::timeout(LOCK_IDLE_TIMEOUT, jobs.recv()).await {
            return job;
        }
        stream.release_lock();
        if let Ok(job) =
            time::timeout(TRANSACTION_IDLE_TIMEOUT - LOCK_IDLE_TIMEOUT, jobs.recv()).await
        {
            return job;
        }
        stream.abort_transaction(format!("it was idle for {TRANSACTION_IDLE_TIMEOUT:?}")).await;
    }
    jobs.recv().await
}

pub async fn run_cursor_jobs(
    target: Arc<Target>,
    mut reader: ChunkReader,
    mut jobs: mpsc::UnboundedReceiver<CursorJob>,
) {
    let mut chunk = Chunk { bytes: Bytes::new(), is_last: false };
    while let Some(CursorJob { max_count, responder }) = jobs.recv().await {
        let Some(max_count) = max_count else {
            reader.close_cursor().await;
            return responder.send_acknowledgement("close_cursor");
        };
        if chunk.bytes.is_empty() && !chunk.is_last {
            match reader.read_chunk().await {
                Ok(next_chunk) => chunk = next_chunk,
                Err(error) => {
                    responder.send_error(error);
                    continue;
                }
            }
        }
        if let Err(error) = target.context.token.confirm_token().await {
            responder.send_error(error!(
                OutcomeUnknown,
                "the cursor's entries are withheld, and its statements may have committed: {error}"
            ));
            continue;
        }
        let mut json = JsonBuffer::default();
        responder.write_response_prefix(&mut json);
        json.write_raw(r#"{"type":"fetch_cursor","entries":["#);
        let mut consumed_bytes = 0;
        for line in chunk.bytes.split_inclusive(|&byte| byte == b'\n').take(max_count as usize) {
            json.write_separator();
            json.0.extend_from_slice(line.trim_ascii_end());
            consumed_bytes += line.len();
        }
        // Keeps the tenant charged for the entries until they are written.
        let charged_bytes = chunk.bytes.clone();
        chunk.bytes.advance(consumed_bytes);
        json.write_raw(r#"],"done":"#);
        json.write_json(&(chunk.is_last && chunk.bytes.is_empty()));
        json.write_raw("}}");
        responder.send_message(Bytes::from_owner(FetchResponse { json, _chunk: charged_bytes }));
    }
}

struct FetchResponse {
    json: JsonBuffer,
    _chunk: Bytes,
}

impl AsRef<[u8]> for FetchResponse {
    fn as_ref(&self) -> &[u8] {
        &self.json.0
    }
}
